//! Tests of the SDK against mock validators that fail or lie.

mod chain_time;
mod configuration;
mod confirmations;
mod failover;
mod feed;
mod incarnations;
mod ingress;
mod lying;
mod mock;
mod moves;
mod outages;
mod overload;
mod reads;
mod restarts;
mod retries;
mod signers;
mod streams;
mod support;
