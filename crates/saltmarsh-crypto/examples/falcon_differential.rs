//! Compares every Falcon backend with the library on boundary and mutated signatures.
//!
//! Usage: `falcon_differential [MUTATED_COUNT] [THREAD_COUNT]`. The defaults are 10,000,000 and 4.

#[path = "../tests/crypto/falcon_cases.rs"]
mod falcon_cases;

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use saltmarsh_crypto::{FalconBackend, Scheme, SecretKey};

fn parse_argument(index: usize, name: &str, default: usize) -> Result<usize, String> {
    std::env::args().nth(index).map_or(Ok(default), |text| {
        text.parse()
            .map(NonZeroUsize::get)
            .map_err(|error| format!("invalid {name} {text}: {error}"))
    })
}

fn main() -> Result<(), String> {
    let mutated_count = parse_argument(1, "MUTATED_COUNT", 10_000_000)?;
    let thread_count = parse_argument(2, "THREAD_COUNT", 4)?;
    let (input_count, accepted_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                let secret_key = SecretKey::generate(Scheme::falcon512());
                while input_count.load(Relaxed) / 2 < mutated_count {
                    let results = falcon_cases::compare_backends(rand::random(), &secret_key);
                    input_count.fetch_add(results.len(), Relaxed);
                    accepted_count.fetch_add(results.into_iter().map(usize::from).sum(), Relaxed);
                }
            });
        }
    });
    let backends: Vec<_> = FalconBackend::detect_all()
        .map(FalconBackend::name)
        .collect();
    println!("{backends:?} agree with the library on {input_count:?} inputs, half of them mutated");
    println!("{accepted_count:?} inputs were accepted");
    Ok(())
}
