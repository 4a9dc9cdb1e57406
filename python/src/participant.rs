//! Calls that sign.

use std::path::PathBuf;
use std::sync::Arc;

use pyo3::prelude::*;
use saltmarsh_client::api::files::ClientFile;
use saltmarsh_client::types::BatchContent;
use saltmarsh_client::{
    AccountId, Height, HoldCursor, Outcome, ParticipantId, Resolution, SubmitError, TransferReceipt,
};

use crate::client::{Client, convert_timeout};
use crate::convert::{extract_payment, extract_transfers, parse_argument, parse_public_key};
use crate::error::{IntoException, build_config_error};
use crate::executor::Executor;
use crate::feed::convert_entries;
use crate::keys::{Key, SIGNER_INTERRUPT, extract_signer};
use crate::receipts::ReceiptFactory;

#[pyclass(frozen, module = "saltmarsh._native")]
pub struct Participant {
    pub inner: saltmarsh_client::Participant,
    pub executor: Arc<Executor>,
    /// Whether the key is in a token. No signal interrupts its calls, unlike those of a Python signer.
    has_token: bool,
}

/// The results of consecutive transfers, so that their receipts share Python objects.
#[derive(IntoPyObject)]
enum ResultGroup<'py> {
    /// The batch ID, height, timestamp and outcomes of one batch.
    Final(String, u64, u64, Vec<Bound<'py, pyo3::types::PyString>>),
    /// An exception, and the number of transfers to which it applies.
    Failed(PyErr, usize),
}

#[pymethods]
impl Participant {
    #[new]
    fn new(
        client: &Client,
        config_file: PathBuf,
        signer: Option<&Bound<'_, PyAny>>,
        py: Python<'_>,
    ) -> PyResult<Self> {
        let connection = client.inner.clone();
        let inner = match signer {
            Some(signer) => {
                let file = ClientFile::read(&config_file).map_err(build_config_error)?;
                let id = file.participant.unwrap_or(ParticipantId::AUTHORITY);
                saltmarsh_client::Participant::new(connection, id, extract_signer(signer)?)
            }
            None => py
                .detach(|| saltmarsh_client::Participant::from_client(connection, &config_file))
                .map_err(build_config_error)?,
        };
        Ok(Self {
            has_token: inner.has_blocking_signer()
                && signer.is_none_or(|signer| signer.is_instance_of::<Key>()),
            inner,
            executor: client.executor.clone(),
        })
    }

    fn get_id(&self) -> u32 {
        self.inner.id().0
    }

    fn sign_transfers(
        &self,
        py: Python<'_>,
        batch_id: &str,
        transfers: &Bound<'_, PyAny>,
    ) -> PyResult<Vec<u8>> {
        let (batch_id, transfers) = (
            parse_argument("batch_id", batch_id)?,
            extract_transfers(transfers)?,
        );
        if self.has_token {
            let signing =
                (self.inner).sign_in_background(batch_id, BatchContent::Transfers(transfers));
            return Ok(self.executor.block_on(py, signing)?.encoding().to_vec());
        }
        let batch = py.detach(|| self.inner.sign_transfers(batch_id, &transfers));
        Ok(batch
            .map_err(|error| {
                SIGNER_INTERRUPT
                    .take()
                    .unwrap_or_else(|| error.into_exception())
            })?
            .encoding()
            .to_vec())
    }

    fn send_transfers<'py>(
        &self,
        py: Python<'py>,
        transfers: &Bound<'py, PyAny>,
    ) -> PyResult<Vec<ResultGroup<'py>>> {
        let transfers = extract_transfers(transfers)?;
        let submission =
            async { Ok::<_, SubmitError>(self.inner.send_transfers(&transfers).await) };
        let results = self.executor.block_on(py, submission)?;
        let outcome_names =
            Outcome::ALL.map(|outcome| pyo3::types::PyString::intern(py, &outcome.to_string()));
        let convert_group = |group: &[Result<TransferReceipt, SubmitError>]| match &group[0] {
            Ok(first) => ResultGroup::Final(
                first.batch_key.id.to_string(),
                first.cursor.height.0,
                first.timestamp_ms,
                group
                    .iter()
                    .flatten()
                    .map(|receipt| outcome_names[receipt.outcome as usize].clone())
                    .collect(),
            ),
            Err(error) => ResultGroup::Failed(error.clone().into_exception(), group.len()),
        };
        let groups = results.chunk_by(|first, second| match (first, second) {
            (Ok(first), Ok(second)) => first.batch_key == second.batch_key,
            _ => first == second,
        });
        Ok(groups.map(convert_group).collect())
    }

    fn send_hold<'py>(
        &self,
        py: Python<'py>,
        transfer: &Bound<'py, PyAny>,
        timeout_s: f64,
    ) -> PyResult<(Bound<'py, PyAny>, String)> {
        let hold = self.inner.send_hold(
            extract_payment(transfer)?.into(),
            convert_timeout("timeout_s", timeout_s)?,
        );
        let receipt = self.executor.block_on(py, hold)?;
        Ok((
            ReceiptFactory::new(py)?.create_receipt(receipt)?,
            (self.inner.client().get_hold_cursor(receipt.cursor)).to_string(),
        ))
    }

    fn wait_for_hold<'py>(&self, py: Python<'py>, cursor: &str) -> PyResult<Bound<'py, PyAny>> {
        let wait = self.inner.wait_for_hold(parse_argument("cursor", cursor)?);
        ReceiptFactory::new(py)?.create_hold_outcome(self.executor.block_on(py, wait)?)
    }

    fn list_incoming_holds<'py>(
        &self,
        py: Python<'py>,
    ) -> PyResult<(Vec<Bound<'py, PyAny>>, String)> {
        let (holds, cursor) = self
            .executor
            .block_on(py, self.inner.list_incoming_holds())?;
        Ok((
            convert_entries(py, self.inner.client(), &holds)?,
            cursor.to_string(),
        ))
    }

    fn resolve_hold<'py>(
        &self,
        py: Python<'py>,
        cursor: &str,
        transfer: &Bound<'py, PyAny>,
        reason: Option<&str>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let cursor: HoldCursor = parse_argument("hold.cursor", cursor)?;
        let resolutions = [Resolution::new(
            cursor.position(),
            extract_payment(transfer)?.into(),
            reason
                .map(|text| parse_argument("reason", text))
                .transpose()?,
        )];
        let request = async {
            let check = self.inner.client().check_hold_cursor(cursor);
            check.await.map_err(SubmitError::NotSent)?;
            self.inner.resolve_holds(&resolutions).await.remove(0)
        };
        ReceiptFactory::new(py)?.create_hold_outcome(self.executor.block_on(py, request)?)
    }

    fn register_participant(&self, py: Python<'_>, name: &str, public_key: &str) -> PyResult<u32> {
        let public_key = parse_public_key(public_key)?;
        let (participant, _) = self
            .executor
            .block_on(py, self.inner.register_participant(name, &public_key))?;
        Ok(participant.0)
    }

    fn open_accounts(&self, py: Python<'_>, owner: u32, account_count: u32) -> PyResult<u32> {
        let (first_account, _) = self.executor.block_on(
            py,
            self.inner
                .open_accounts(ParticipantId(owner), account_count),
        )?;
        Ok(first_account.0)
    }

    fn rotate_own_key(&self, py: Python<'_>, new_key: &Bound<'_, PyAny>) -> PyResult<()> {
        let new_key = extract_signer(new_key)?;
        self.executor
            .block_on(py, self.inner.rotate_own_key(&new_key))
            .map(drop)
    }

    fn rotate_key(&self, py: Python<'_>, participant: u32, public_key: &str) -> PyResult<()> {
        let public_key = parse_public_key(public_key)?;
        self.executor
            .block_on(
                py,
                self.inner
                    .rotate_key(ParticipantId(participant), &public_key),
            )
            .map(drop)
    }

    fn set_offline_key(&self, py: Python<'_>, participant: u32, public_key: &str) -> PyResult<()> {
        let (participant, public_key) = (ParticipantId(participant), parse_public_key(public_key)?);
        self.executor
            .block_on(py, self.inner.set_offline_key(participant, &public_key))
            .map(drop)
    }

    fn set_account_status(&self, py: Python<'_>, account: u32, status: &str) -> PyResult<()> {
        let operation = self
            .inner
            .set_account_status(AccountId(account), parse_argument("status", status)?);
        self.executor.block_on(py, operation).map(drop)
    }

    fn set_account_frozen(&self, py: Python<'_>, account: u32, is_frozen: bool) -> PyResult<()> {
        let operation = self.inner.set_account_frozen(AccountId(account), is_frozen);
        self.executor.block_on(py, operation).map(drop)
    }

    fn suspend_participant(&self, py: Python<'_>, participant: u32) -> PyResult<u64> {
        let suspension = self.inner.suspend_participant(ParticipantId(participant));
        Ok(self.executor.block_on(py, suspension)?.cursor.height.0)
    }

    fn resume_participant(
        &self,
        py: Python<'_>,
        participant: u32,
        suspension_height: u64,
    ) -> PyResult<()> {
        let resumption = self
            .inner
            .resume_participant(ParticipantId(participant), Height(suspension_height));
        self.executor.block_on(py, resumption).map(drop)
    }
}
