//! The feed. Its entries become Python values without JSON, which would dominate their cost.

use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use pyo3::types::PyString;
use saltmarsh_client::api::{FeedEntry, MAX_PAGE_ENTRIES};
use saltmarsh_client::{ClientError, Cursor, FeedOptions, Outcome};
use tokio::task::JoinHandle;

use crate::client::Client;
use crate::convert::parse_argument;
use crate::executor::Executor;

/// The entries and the next cursor.
type PageResult = Result<(Vec<FeedEntry>, Cursor), ClientError>;

#[pyclass(frozen, module = "saltmarsh._native")]
pub struct Feed {
    client: saltmarsh_client::Client,
    options: FeedOptions,
    /// After a full page, the next one is downloaded while Python processes the entries.
    prefetch: Mutex<Option<(Cursor, JoinHandle<PageResult>)>>,
    executor: Arc<Executor>,
}

impl Feed {
    pub fn new(client: &Client, options: FeedOptions) -> Self {
        Self {
            client: client.inner.clone(),
            options,
            prefetch: Mutex::default(),
            executor: client.executor.clone(),
        }
    }

    fn download_page(
        &self,
        cursor: Cursor,
        should_wait: bool,
    ) -> impl Future<Output = PageResult> + use<> {
        let mut feed = self.client.open_feed(FeedOptions {
            cursor,
            ..self.options
        });
        async move { Ok((feed.next_page(should_wait).await?, feed.cursor())) }
    }
}

#[pymethods]
impl Feed {
    /// Returns the entries at `cursor`, and the next cursor.
    fn read_page<'py>(
        &self,
        py: Python<'py>,
        cursor: &str,
        should_wait: bool,
    ) -> PyResult<(Vec<Bound<'py, PyAny>>, String)> {
        let cursor = parse_argument("cursor", cursor)?;
        let prefetch = self.prefetch.lock().expect("no holder panics").take();
        let request = async {
            // An empty or failed prefetch may be outdated.
            if let Some((_, task)) = prefetch.filter(|prefetch| prefetch.0 == cursor)
                && let Ok(Ok(page)) = task.await
                && !page.0.is_empty()
            {
                return Ok(page);
            }
            self.download_page(cursor, should_wait).await
        };
        let (entries, next_cursor) = self.executor.block_on(py, request)?;
        if entries.len() == MAX_PAGE_ENTRIES as usize {
            let task = self
                .executor
                .get_runtime()?
                .spawn(self.download_page(next_cursor, false));
            *self.prefetch.lock().expect("no holder panics") = Some((next_cursor, task));
        }
        Ok((convert_entries(py, &entries)?, next_cursor.to_string()))
    }
}

/// Returns a `saltmarsh.FeedEntry` for each of `entries`. Those of one batch share their values.
pub fn convert_entries<'py>(
    py: Python<'py>,
    entries: &[FeedEntry],
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let class = py.import("saltmarsh.models")?.getattr("FeedEntry")?;
    let outcome_names = Outcome::ALL.map(|outcome| PyString::intern(py, &outcome.to_string()));
    let create_uuid = build_uuid_factory(py)?;
    let mut objects = Vec::with_capacity(entries.len());
    let get_key = |entry: &FeedEntry| (entry.timestamp_ms, entry.batch_id);
    for group in entries.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let timestamp_ms = group[0].timestamp_ms.into_pyobject(py)?;
        let batch_id = create_uuid(group[0].batch_id.as_bytes())?;
        for entry in group {
            objects.push(
                class.call1((
                    entry.cursor.to_string(),
                    &timestamp_ms,
                    entry.participant.0,
                    &batch_id,
                    entry.transfer_index,
                    entry.payer.0,
                    entry.payee.0,
                    entry.amount,
                    entry
                        .reference
                        .map(|reference| create_uuid(reference.0.as_bytes()))
                        .transpose()?,
                    &outcome_names[entry.outcome as usize],
                ))?,
            );
        }
    }
    Ok(objects)
}

/// Creates `uuid.UUID` objects as unpickling does, because their constructor takes a microsecond.
pub fn build_uuid_factory<'py>(
    py: Python<'py>,
) -> PyResult<impl Fn(&[u8; 16]) -> PyResult<Bound<'py, PyAny>>> {
    let (module, object) = (py.import("uuid")?, py.get_type::<PyAny>());
    let class = module.getattr("UUID")?;
    let safety = module.getattr("SafeUUID")?.getattr("unknown")?;
    let (create_object, set_attribute) =
        (object.getattr("__new__")?, object.getattr("__setattr__")?);
    Ok(move |bytes: &[u8; 16]| {
        let uuid = create_object.call1((&class,))?;
        set_attribute.call1((&uuid, pyo3::intern!(py, "int"), u128::from_be_bytes(*bytes)))?;
        set_attribute.call1((&uuid, pyo3::intern!(py, "is_safe"), &safety))?;
        Ok(uuid)
    })
}
