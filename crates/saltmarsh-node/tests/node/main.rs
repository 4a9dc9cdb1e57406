//! Tests of validators with real keys, files and sockets, through their HTTP API.

mod submission;
mod support;
