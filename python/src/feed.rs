//! Converts feed entries to Python values without JSON, which would dominate their cost.

use pyo3::prelude::*;
use pyo3::types::PyString;
use saltmarsh_client::Outcome;
use saltmarsh_client::api::FeedEntry;

/// Returns a `saltmarsh.FeedEntry` for each of `entries`. Those of one batch share their values.
pub fn convert_entries<'py>(
    py: Python<'py>,
    entries: &[FeedEntry],
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let class = py.import("saltmarsh.models")?.getattr("FeedEntry")?;
    let outcome_names = Outcome::ALL.map(|outcome| PyString::intern(py, &outcome.to_string()));
    let mut objects = Vec::with_capacity(entries.len());
    let get_key = |entry: &FeedEntry| (entry.timestamp_ms, entry.batch_id);
    for group in entries.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let timestamp_ms = group[0].timestamp_ms.into_pyobject(py)?;
        let batch_id = uuid::Uuid::from_bytes(*group[0].batch_id.as_bytes()).into_pyobject(py)?;
        for entry in group {
            objects.push(class.call1((
                entry.cursor.to_string(),
                &timestamp_ms,
                entry.participant.0,
                &batch_id,
                entry.transfer_index,
                entry.payer.0,
                entry.payee.0,
                entry.amount,
                entry.reference.map(|reference| reference.0),
                &outcome_names[entry.outcome as usize],
            ))?);
        }
    }
    Ok(objects)
}
