//! Tests of the program and the SDK against real validator processes.

mod administration;
mod local_network;
mod payments;
mod sdk;
mod support;
mod verify;
