//! Tests of validators with real keys, files and sockets, through their HTTP API.

mod access;
mod address_proofs;
mod configuration;
mod connections;
mod epochs;
mod feed;
mod limits;
mod memory;
mod monitoring;
mod peers;
mod proofs;
mod reads;
mod recovery;
mod references;
mod rejections;
mod submission;
mod support;
