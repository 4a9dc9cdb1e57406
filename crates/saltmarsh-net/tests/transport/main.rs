//! Tests of the transport over loopback sockets.

mod authentication;
mod configuration;
mod delivery;
mod limits;
mod reconnection;
mod support;
