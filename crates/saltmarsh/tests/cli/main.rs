//! Tests of the program and the SDK against real validator processes.

mod administration;
mod api_limits;
mod archive;
mod compatibility;
mod data_directory;
mod disk_loss;
mod earlier_files;
mod file_sequences;
mod find;
mod host_faults;
mod keys;
mod leaders;
mod local_network;
mod old_journals;
mod outbox;
mod output_files;
mod payees;
mod payment_files;
mod payments;
mod recovery;
mod references;
mod sdk;
mod streams;
mod support;
mod truncated_files;
mod verify;
