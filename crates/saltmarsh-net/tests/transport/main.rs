//! Tests of the transport over loopback sockets.

mod authentication;
mod backlog;
mod configuration;
mod delegation;
mod delivery;
mod identity;
mod limits;
mod reconnection;
mod support;
