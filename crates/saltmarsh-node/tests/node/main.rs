//! Tests of validators with real keys, files and sockets, through their HTTP API.

mod access;
mod address_proofs;
mod batch_stream;
mod configuration;
mod connections;
mod epochs;
mod feed;
mod limits;
mod memory;
mod monitoring;
mod peers;
mod proofs;
mod proxy;
mod reads;
mod recovery;
mod references;
mod rejections;
mod sessions;
mod submission;
mod support;
