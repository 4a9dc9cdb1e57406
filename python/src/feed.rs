//! The feed. Its entries become Python values without JSON, which would dominate their cost.

use std::fmt::Write;
use std::sync::{Arc, Mutex};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyTuple};
use saltmarsh_client::api::{FeedEntry, MAX_PAGE_ENTRIES};
use saltmarsh_client::types::RestartHistory;
use saltmarsh_client::{ClientError, FeedCursor, FeedOptions, HoldCursor, Outcome};
use tokio::task::JoinHandle;

use crate::client::Client;
use crate::convert::parse_argument;
use crate::executor::Executor;

/// The entries, and the feed after them.
type PageResult = Result<(Vec<FeedEntry>, saltmarsh_client::Feed), ClientError>;

/// How the page at the previous page's next cursor is read.
enum Continuation {
    Idle(Box<saltmarsh_client::Feed>),
    /// After a full page, the next one is downloaded while Python processes the entries.
    Prefetch(JoinHandle<PageResult>),
}

/// Python keeps the cursor, so that an exception loses no entry. A new feed then starts there.
#[pyclass(frozen, module = "saltmarsh._native")]
pub struct Feed {
    client: saltmarsh_client::Client,
    options: FeedOptions,
    continuation: Mutex<Option<(FeedCursor, Continuation)>>,
    /// The records of the chain that has the previous page.
    restarts: Mutex<Arc<RestartHistory>>,
    executor: Arc<Executor>,
}

impl Feed {
    pub fn new(client: &Client, options: FeedOptions) -> Self {
        Self {
            client: client.inner.clone(),
            options,
            continuation: Mutex::default(),
            restarts: Mutex::default(),
            executor: client.executor.clone(),
        }
    }

    fn take_continuation(&self) -> Option<(FeedCursor, Continuation)> {
        self.continuation.lock().expect("no holder panics").take()
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        // In a forked child, closing the feed's stream would use the parent's runtime.
        if self.executor.get_runtime().is_err() {
            std::mem::forget(self.take_continuation());
        }
    }
}

async fn download_page(mut feed: saltmarsh_client::Feed, should_wait: bool) -> PageResult {
    Ok((feed.next_page(should_wait).await?, feed))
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
        let runtime = self.executor.get_runtime()?;
        let continuation = self.take_continuation().filter(|(next, _)| *next == cursor);
        let request = async {
            match continuation {
                Some((_, Continuation::Idle(feed))) => {
                    return download_page(*feed, should_wait).await;
                }
                // An empty or failed prefetch may be outdated.
                Some((_, Continuation::Prefetch(task))) => match task.await {
                    Ok(Ok(page)) if !page.0.is_empty() && !self.is_chain_replaced() => {
                        return Ok(page);
                    }
                    _ => {}
                },
                None => {}
            }
            let options = FeedOptions {
                cursor,
                ..self.options
            };
            download_page(self.client.open_feed(options), should_wait).await
        };
        let (entries, feed) = self.executor.block_on(py, request)?;
        let next_cursor = feed.cursor();
        *self.restarts.lock().expect("no holder panics") = feed.get_restart_history();
        let continuation = match entries.len() == MAX_PAGE_ENTRIES as usize {
            true => Continuation::Prefetch(runtime.spawn(download_page(feed, false))),
            false => Continuation::Idle(Box::new(feed)),
        };
        *self.continuation.lock().expect("no holder panics") = Some((next_cursor, continuation));
        Ok((
            convert_entries(py, &self.client, &entries)?,
            next_cursor.to_string(),
        ))
    }

    /// Whether a restart has reversed a block that the client has seen. Reading a page then fails.
    fn is_chain_replaced(&self) -> bool {
        self.client.check_chain().is_err()
    }

    /// Returns the cursor that continues at `position`, which is that of an entry of the previous page.
    fn format_cursor(&self, position: &str) -> PyResult<String> {
        let position = parse_argument::<HoldCursor>("position", position)?.position();
        let restarts = self.restarts.lock().expect("no holder panics");
        Ok(FeedCursor::new(position, &restarts).to_string())
    }
}

/// Returns a `saltmarsh.FeedEntry` for each of `entries`.
pub fn convert_entries<'py>(
    py: Python<'py>,
    client: &saltmarsh_client::Client,
    entries: &[FeedEntry],
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let class = py.import("saltmarsh.models")?.getattr("FeedEntry")?;
    let create_uuid = build_uuid_factory(py)?;
    // Collections during a page would promote its entries, which soon causes collections of the
    // whole heap. No bytecode runs meanwhile, so no other thread observes the setting.
    let collector = py.import("gc")?;
    let was_enabled = collector.call_method0("isenabled")?.is_truthy()?;
    collector.call_method0("disable")?;
    let objects = create_entries(&class, create_uuid, client, entries);
    if was_enabled {
        collector.call_method0("enable")?;
    }
    objects
}

/// Sets the slots directly, because `__init__` is bytecode. Entries of one batch share their values.
fn create_entries<'py>(
    class: &Bound<'py, PyAny>,
    create_uuid: impl Fn(&[u8; 16]) -> PyResult<Bound<'py, PyAny>>,
    client: &saltmarsh_client::Client,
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
            let result = match entry.outcome {
                Outcome::Held => write!(cursor, "{}", client.get_hold_cursor(entry.cursor)),
                _ => write!(cursor, "{}", entry.cursor),
            };
            result.expect("a String accepts any text");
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
            let hold_cursor = entry
                .hold_cursor
                .map(|position| client.get_hold_cursor(position).to_string());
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
