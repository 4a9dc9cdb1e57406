//! Tests of whole networks in virtual time.

mod censorship;
mod disturbances;
mod durability;
mod faults_under_load;
mod known_failures;
mod large_blocks;
mod leaders;
mod regressions;
mod repair_sources;
mod restart;
mod scenarios;
mod scripting;
mod sdk;
mod seeds;
mod slow_links;
mod withheld_finalizations;
mod wrong_clocks;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
