//! Decides whether a run measured the product, or the limits of the benchmark itself.

use super::{EmulatorReport, Latency};
use crate::history::History;

const MAX_GENERATOR_DELAY_P99_MS: f64 = 50.0;

/// Returns one message for each generator whose participants shared SDK clients.
pub(super) fn list_shared_clients(history: &History) -> impl Iterator<Item = String> {
    let counts = history.clients.iter().map(|client| client.counts);
    counts
        .filter(|counts| counts.client_count < counts.required_count)
        .map(|counts| {
            format!(
                "participants shared {} clients instead of {}, because the generator lacks connections; raise `ulimit -Hn` or add generators",
                counts.client_count, counts.required_count
            )
        })
}

pub(super) fn list_void_reasons(
    history: &History,
    generator_delay_ms: Latency,
    emulator: Option<&EmulatorReport>,
) -> Vec<String> {
    let mut reasons = Vec::from_iter(list_shared_clients(history));
    if generator_delay_ms.p99 > MAX_GENERATOR_DELAY_P99_MS {
        reasons.push(format!(
            "the generator delay has a p99 of {:.0} ms, above {MAX_GENERATOR_DELAY_P99_MS} ms",
            generator_delay_ms.p99
        ));
    }
    if let Some(emulator) = emulator.filter(|emulator| emulator.is_overloaded) {
        reasons.push(format!(
            "the emulator was overloaded: lateness p99 {:.0} ms, {} dropped packets",
            emulator.lateness_ms.p99, emulator.overload_drop_count
        ));
    }
    reasons
}
