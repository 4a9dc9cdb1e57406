//! The feed. Its entries become Python values without JSON, which would dominate their cost.

use std::fmt::Write;
use std::sync::{Arc, Mutex};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyTuple};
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

/// Returns a `saltmarsh.FeedEntry` for each of `entries`.
pub fn convert_entries<'py>(
    py: Python<'py>,
    entries: &[FeedEntry],
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let class = py.import("saltmarsh.models")?.getattr("FeedEntry")?;
    let create_uuid = build_uuid_factory(py)?;
    // Collections during a page would promote its entries, which soon causes collections of the
    // whole heap. No bytecode runs meanwhile, so no other thread observes the setting.
    let collector = py.import("gc")?;
    let was_enabled = collector.call_method0("isenabled")?.is_truthy()?;
    collector.call_method0("disable")?;
    let objects = create_entries(&class, create_uuid, entries);
    if was_enabled {
        collector.call_method0("enable")?;
    }
    objects
}

/// Sets the slots directly, because `__init__` is bytecode. Entries of one batch share their values.
fn create_entries<'py>(
    class: &Bound<'py, PyAny>,
    create_uuid: impl Fn(&[u8; 16]) -> PyResult<Bound<'py, PyAny>>,
    entries: &[FeedEntry],
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let py = class.py();
    let (create_object, arguments) = (class.getattr("__new__")?, PyTuple::new(py, [class])?);
    let outcome_names = Outcome::ALL.map(|outcome| PyString::intern(py, &outcome.to_string()));
    let (mut objects, mut cursor) = (Vec::with_capacity(entries.len()), String::new());
    let get_key = |entry: &FeedEntry| (entry.timestamp_ms, entry.batch_id);
    for group in entries.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let timestamp_ms = group[0].timestamp_ms.into_pyobject(py)?;
        let batch_id = create_uuid(group[0].batch_id.as_bytes())?;
        for entry in group {
            cursor.clear();
            write!(cursor, "{}", entry.cursor).expect("a String accepts any text");
            let reference = entry
                .reference
                .map(|reference| create_uuid(reference.0.as_bytes()));
            let outcome = &outcome_names[entry.outcome as usize];
            let object = create_object.call1(&arguments)?;
            object.setattr(intern!(py, "cursor"), &cursor)?;
            object.setattr(intern!(py, "timestamp_ms"), &timestamp_ms)?;
            object.setattr(intern!(py, "participant"), entry.participant.0)?;
            object.setattr(intern!(py, "batch_id"), &batch_id)?;
            object.setattr(intern!(py, "transfer_index"), entry.transfer_index)?;
            object.setattr(intern!(py, "payer"), entry.payer.0)?;
            object.setattr(intern!(py, "payee"), entry.payee.0)?;
            object.setattr(intern!(py, "amount"), entry.amount)?;
            object.setattr(intern!(py, "reference"), reference.transpose()?)?;
            object.setattr(intern!(py, "outcome"), outcome)?;
            let digest = entry.message_digest.map(|digest| digest.to_string());
            let original = entry
                .original_reference
                .map(|reference| create_uuid(reference.0.as_bytes()));
            object.setattr(intern!(py, "deadline_ms"), entry.deadline_ms)?;
            object.setattr(intern!(py, "message_digest"), digest)?;
            object.setattr(intern!(py, "original_reference"), original.transpose()?)?;
            object.setattr(intern!(py, "is_linked"), entry.is_linked)?;
            object.setattr(intern!(py, "is_hold"), entry.is_hold)?;
            let hold_cursor = entry.hold_cursor.map(|cursor| cursor.to_string());
            object.setattr(intern!(py, "hold_cursor"), hold_cursor)?;
            let reason = entry.rejection_reason.map(|reason| reason.to_string());
            object.setattr(intern!(py, "rejection_reason"), reason)?;
            objects.push(object);
        }
    }
    Ok(objects)
}

/// Creates `uuid.UUID` objects by setting their slots, because their constructor takes a microsecond.
pub fn build_uuid_factory<'py>(
    py: Python<'py>,
) -> PyResult<impl Fn(&[u8; 16]) -> PyResult<Bound<'py, PyAny>>> {
    let module = py.import("uuid")?;
    let class = module.getattr("UUID")?;
    let safety = module.getattr("SafeUUID")?.getattr("unknown")?;
    let (create_object, arguments) = (class.getattr("__new__")?, PyTuple::new(py, [&class])?);
    let get_setter = |slot| class.getattr(slot)?.getattr("__set__");
    let (set_integer, set_safety) = (get_setter("int")?, get_setter("is_safe")?);
    Ok(move |bytes: &[u8; 16]| {
        let uuid = create_object.call1(&arguments)?;
        set_integer.call1((&uuid, u128::from_be_bytes(*bytes)))?;
        set_safety.call1((&uuid, &safety))?;
        Ok(uuid)
    })
}
