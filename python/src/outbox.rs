//! The outbox for an event loop. Payments run on the runtime's worker, which never takes the GIL: it
//! queues their results and makes a socket readable.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use saltmarsh_client::Height;
use saltmarsh_client::outbox::{OutboxOptions, PaymentRequest, PaymentResult};

use crate::convert::{extract_payment, extract_reference, parse_argument};
use crate::error::IntoException;
use crate::executor::Executor;
use crate::keys::extract_signer;
use crate::participant::Participant;
use crate::receipts::ReceiptFactory;

/// A block finalizes hundreds of payments at once. The callers that have waited longest resume after
/// this many conversions, instead of after all of them.
const MAX_RESULTS_PER_CALLBACK: usize = 32;

#[derive(IntoPyObject)]
enum ResultObject<'py> {
    Final(Bound<'py, PyAny>),
    Failed(PyErr),
}

fn build_request(
    transfer: &Bound<'_, PyAny>,
    rejected_batch_id: Option<&str>,
    allow_duplicate: bool,
) -> PyResult<PaymentRequest> {
    Ok(PaymentRequest {
        payment: extract_payment(transfer)?,
        rejected_batch_id: rejected_batch_id
            .map(|text| parse_argument("rejected_batch_id", text))
            .transpose()?,
        allow_duplicate,
    })
}

/// Invariant: `reader` is readable whenever `results` is not empty.
struct ResultQueue {
    /// By request ID, which ascends with time.
    results: Mutex<BTreeMap<u64, PaymentResult>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl ResultQueue {
    fn push_result(&self, request_id: u64, result: PaymentResult) {
        let mut results = self.results.lock().expect("no holder panics");
        if results.is_empty() {
            (&self.writer)
                .write_all(&[0])
                .expect("the socket is open and empty");
        }
        results.insert(request_id, result);
    }

    fn take_results(&self) -> std::io::Result<Vec<(u64, PaymentResult)>> {
        let mut results = self.results.lock().expect("no holder panics");
        if (1..=MAX_RESULTS_PER_CALLBACK).contains(&results.len()) {
            (&self.reader).read_exact(&mut [0])?;
        }
        let oldest_first = std::iter::from_fn(|| results.pop_first());
        Ok(oldest_first.take(MAX_RESULTS_PER_CALLBACK).collect())
    }
}

#[pyclass(frozen, module = "saltmarsh._native")]
pub struct Outbox {
    inner: saltmarsh_client::outbox::Outbox,
    queue: Arc<ResultQueue>,
    executor: Arc<Executor>,
}

#[pymethods]
impl Outbox {
    #[new]
    fn new(
        py: Python<'_>,
        participant: &Participant,
        state_directory: Option<PathBuf>,
        accepted_pruned_height: Option<u64>,
    ) -> PyResult<Self> {
        let options = OutboxOptions {
            state_directory,
            accepted_pruned_height: accepted_pruned_height.map(Height),
        };
        let executor = participant.executor.clone();
        let (reader, writer) = UnixStream::pair()?;
        let request = saltmarsh_client::outbox::Outbox::open(participant.inner.clone(), options);
        Ok(Self {
            inner: executor.block_on(py, request)?,
            queue: Arc::new(ResultQueue {
                results: Mutex::default(),
                reader,
                writer,
            }),
            executor,
        })
    }

    fn fileno(&self) -> RawFd {
        self.queue.reader.as_raw_fd()
    }

    fn start_payment(
        &self,
        request_id: u64,
        transfer: &Bound<'_, PyAny>,
        rejected_batch_id: Option<&str>,
        allow_duplicate: bool,
        payee_institution: Option<String>,
    ) -> PyResult<()> {
        let request = build_request(transfer, rejected_batch_id, allow_duplicate)?;
        let (outbox, queue) = (self.inner.clone(), self.queue.clone());
        self.executor.get_runtime()?.spawn(async move {
            let result = match payee_institution {
                Some(institution) => outbox.send_payment_to(request, &institution).await,
                None => outbox.send_payment(request).await,
            };
            queue.push_result(request_id, result);
        });
        Ok(())
    }

    /// The results have consecutive request IDs.
    fn start_linked_payments(
        &self,
        first_request_id: u64,
        transfers: Vec<Bound<'_, PyAny>>,
        rejected_batch_ids: Vec<Option<String>>,
    ) -> PyResult<()> {
        let requests = (transfers.iter().zip(&rejected_batch_ids))
            .map(|(transfer, batch_id)| build_request(transfer, batch_id.as_deref(), false))
            .collect::<PyResult<Vec<_>>>()?;
        let (outbox, queue) = (self.inner.clone(), self.queue.clone());
        self.executor.get_runtime()?.spawn(async move {
            let request_count = requests.len();
            let results = match outbox.send_linked_payments(requests).await {
                Ok(receipts) => receipts.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error); request_count],
            };
            for (request_id, result) in (first_request_id..).zip(results) {
                queue.push_result(request_id, result);
            }
        });
        Ok(())
    }

    fn take_results<'py>(&self, py: Python<'py>) -> PyResult<Vec<(u64, ResultObject<'py>)>> {
        let factory = ReceiptFactory::new(py)?;
        let convert_result = |(request_id, result): (u64, PaymentResult)| match result {
            Ok(paid) => Ok((
                request_id,
                ResultObject::Final(factory.create_payment_receipt(paid)?),
            )),
            Err(error) => Ok((request_id, ResultObject::Failed(error.into_exception()))),
        };
        let results = self.queue.take_results()?;
        results.into_iter().map(convert_result).collect()
    }

    fn find_payment<'py>(
        &self,
        py: Python<'py>,
        reference: &Bound<'_, PyAny>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let references = [extract_reference(reference, "reference")?];
        let receipts = self
            .executor
            .block_on(py, self.inner.find_payments(&references))?;
        let create_receipt = |paid| ReceiptFactory::new(py)?.create_payment_receipt(paid);
        receipts[0].map(create_receipt).transpose()
    }

    fn rotate_key(&self, py: Python<'_>, new_key: &Bound<'_, PyAny>) -> PyResult<()> {
        let new_key = extract_signer(new_key)?;
        self.executor
            .block_on(py, self.inner.rotate_key(new_key))
            .map(drop)
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.executor.block_on(py, self.inner.close())
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        // In a forked child, stopping the outbox would use the parent's runtime.
        if self.executor.get_runtime().is_err() {
            std::mem::forget(self.inner.clone());
        }
    }
}
