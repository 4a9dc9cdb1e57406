//! Tests of the SDK against mock validators that fail or lie.

mod configuration;
mod failover;
mod feed;
mod lying;
mod mock;
mod reads;
mod support;
