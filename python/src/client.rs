//! Reads, submissions of signed batches, and the feed.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pyo3::prelude::*;
use saltmarsh_client::api::files::ClientFile;
use saltmarsh_client::api::report::ProofReport;
use saltmarsh_client::api::{BatchQuery, ClaimRequest, StatementQuery};
use saltmarsh_client::types::{Encode, RangeSubject};
use saltmarsh_client::{
    AccountId, BatchKey, CheckedProof, ClientOptions, Cursor, FeedOptions, Height, ParticipantId,
    RangeEnd, RangeStart, ValidatorId, read_genesis,
};

use crate::convert::{
    build_value_error, decode_batch, extract_reference, format_json, parse_argument, parse_json,
};
use crate::error::build_config_error;
use crate::executor::Executor;
use crate::feed::{Feed, convert_entries};
use crate::keys::extract_signer;

const MAX_TIMEOUT_S: f64 = 1e9;

/// The proof file and its report.
type ProofFields = (Vec<u8>, String);
/// The fields of `FoundTransfers`.
type FoundFields<'py> = (Vec<Bound<'py, PyAny>>, Option<ProofFields>, u64, u64);

#[pyclass(frozen, module = "saltmarsh._native")]
pub struct Client {
    pub inner: saltmarsh_client::Client,
    pub executor: Arc<Executor>,
}

pub fn convert_timeout(name: &str, timeout_s: f64) -> PyResult<Duration> {
    if timeout_s > 0.0 && timeout_s <= MAX_TIMEOUT_S {
        return Ok(Duration::from_secs_f64(timeout_s));
    }
    Err(build_value_error(
        name,
        format!("{timeout_s} is not above 0 and at most {MAX_TIMEOUT_S}"),
    ))
}

fn parse_batch_key(participant: u32, batch_id: &str) -> PyResult<BatchKey> {
    Ok(BatchKey {
        id: parse_argument("batch_id", batch_id)?,
        participant: ParticipantId(participant),
    })
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python<'_>,
        config_file: PathBuf,
        verify_proofs: bool,
        read_timeout_s: f64,
        submit_timeout_s: f64,
    ) -> PyResult<Self> {
        py.detach(|| {
            let file = ClientFile::read(&config_file).map_err(build_config_error)?;
            let options = ClientOptions {
                verify_proofs,
                read_timeout: convert_timeout("read_timeout_s", read_timeout_s)?,
                submit_timeout: convert_timeout("submit_timeout_s", submit_timeout_s)?,
                ..ClientOptions::from_file(&file).map_err(build_config_error)?
            };
            let genesis = read_genesis(&file.genesis_file).map_err(build_config_error)?;
            let inner =
                saltmarsh_client::Client::new(genesis, options).map_err(build_config_error)?;
            Ok(Self {
                executor: Arc::new(Executor::new(inner.clone())?),
                inner,
            })
        })
    }

    fn pin_validator(&self, validator: u32) -> Self {
        Self {
            inner: self.inner.pin_validator(ValidatorId(validator)),
            executor: self.executor.clone(),
        }
    }

    /// Returns the network ID, currency and currency scale.
    fn describe_network(&self) -> (String, &str, u8) {
        let genesis = self.inner.genesis();
        (
            genesis.network_id().to_string(),
            &genesis.fields().currency,
            genesis.fields().currency_scale,
        )
    }

    fn get_min_height(&self) -> u64 {
        self.inner.min_height().0
    }

    fn raise_min_height(&self, height: u64) {
        self.inner.raise_min_height(Height(height));
    }

    fn generate_batch_id(&self, py: Python<'_>) -> PyResult<String> {
        self.executor
            .block_on(py, self.inner.generate_batch_id())
            .map(|id| id.to_string())
    }

    fn compute_deadline_ms(&self, py: Python<'_>, timeout_s: f64) -> PyResult<u64> {
        let timeout = Duration::try_from_secs_f64(timeout_s)
            .map_err(|cause| build_value_error("timeout_s", cause))?;
        self.executor
            .block_on(py, self.inner.compute_deadline_ms(timeout))
    }

    fn get_account(&self, py: Python<'_>, account: u32) -> PyResult<String> {
        self.executor
            .block_on(py, self.inner.get_account(AccountId(account)))
            .map(format_json)
    }

    fn get_participant(&self, py: Python<'_>, participant: u32) -> PyResult<String> {
        self.executor
            .block_on(py, self.inner.get_participant(ParticipantId(participant)))
            .map(format_json)
    }

    fn get_supply(&self, py: Python<'_>) -> PyResult<String> {
        self.executor
            .block_on(py, self.inner.get_supply())
            .map(format_json)
    }

    fn get_status(&self, py: Python<'_>) -> PyResult<String> {
        self.executor
            .block_on(py, self.inner.get_status())
            .map(format_json)
    }

    fn get_statement(
        &self,
        py: Python<'_>,
        account: u32,
        query: &str,
        as_csv: bool,
    ) -> PyResult<String> {
        let request = self
            .inner
            .get_statement(AccountId(account), parse_json("range", query)?);
        let statement = self.executor.block_on(py, request)?;
        Ok(py.detach(|| {
            if as_csv {
                statement.format_csv()
            } else {
                format_json(statement)
            }
        }))
    }

    fn get_range_proof(
        &self,
        py: Python<'_>,
        account: Option<u32>,
        participant: Option<u32>,
        bounds: &str,
    ) -> PyResult<ProofFields> {
        let subject = match (account, participant) {
            (Some(account), None) => RangeSubject::Account(AccountId(account)),
            (None, Some(participant)) => RangeSubject::Feed(ParticipantId(participant)),
            _ => {
                return Err(build_value_error(
                    "subject",
                    "expected either account or participant",
                ));
            }
        };
        let bounds: StatementQuery = parse_json("range", bounds)?;
        let start = match (bounds.from_height, bounds.from_time_ms) {
            (height, None) => RangeStart::Cursor(Cursor::from_height(height.unwrap_or_default())),
            (None, Some(time_ms)) => RangeStart::TimeMs(time_ms),
            _ => {
                return Err(build_value_error(
                    "range",
                    "from_height excludes from_time_ms",
                ));
            }
        };
        let end = match (bounds.to_height, bounds.to_time_ms) {
            (Some(height), None) => RangeEnd::Height(height),
            (None, Some(time_ms)) => RangeEnd::TimeMs(time_ms),
            _ => {
                return Err(build_value_error(
                    "range",
                    "expected either to_height or to_time_ms",
                ));
            }
        };
        let request = self.inner.get_range_proof(subject, start, end);
        let proof = self.executor.block_on(py, request)?;
        Ok(py.detach(|| {
            (
                proof.file.into(),
                format_json(ProofReport::from_range(&proof.contents)),
            )
        }))
    }

    fn get_batch_status(
        &self,
        py: Python<'_>,
        participant: u32,
        batch_id: &str,
    ) -> PyResult<String> {
        let request = self.inner.get_batch_status(
            parse_batch_key(participant, batch_id)?,
            BatchQuery::default(),
        );
        self.executor.block_on(py, request).map(format_json)
    }

    fn wait_for_batch(&self, py: Python<'_>, participant: u32, batch_id: &str) -> PyResult<String> {
        self.executor
            .block_on(
                py,
                self.inner
                    .wait_for_batch(parse_batch_key(participant, batch_id)?),
            )
            .map(format_json)
    }

    fn submit_batch(&self, py: Python<'_>, encoding: &[u8]) -> PyResult<String> {
        self.executor
            .block_on(py, self.inner.submit_batch(&decode_batch(encoding)?))
            .map(format_json)
    }

    fn suspend_with_offline_key(
        &self,
        participant: u32,
        offline_key: &Bound<'_, PyAny>,
    ) -> PyResult<u64> {
        let participant = ParticipantId(participant);
        let signer = saltmarsh_client::Participant::new(
            self.inner.clone(),
            participant.get_offline_signer(),
            extract_signer(offline_key)?,
        );
        let suspension = signer.suspend_participant(participant);
        let receipt = self.executor.block_on(offline_key.py(), suspension)?;
        Ok(receipt.cursor.height.0)
    }

    fn get_proof(&self, py: Python<'_>, claims: &str) -> PyResult<ProofFields> {
        let claims: Vec<ClaimRequest> = parse_json("claims", claims)?;
        self.executor
            .block_on(py, self.inner.get_proof(&claims))
            .map(convert_proof)
    }

    fn export_chain(&self, py: Python<'_>) -> PyResult<Vec<u8>> {
        Ok(self
            .executor
            .block_on(py, self.inner.sync_transitions())?
            .to_bytes())
    }

    fn get_owner(&self, py: Python<'_>, account: u32) -> PyResult<String> {
        self.executor
            .block_on(py, self.inner.get_owner(AccountId(account)))
            .map(format_json)
    }

    fn confirm_payee(&self, py: Python<'_>, account: u32, institution: &str) -> PyResult<()> {
        self.executor.block_on(
            py,
            self.inner.confirm_payee(AccountId(account), institution),
        )
    }

    fn find_transfers<'py>(
        &self,
        reference: &Bound<'py, PyAny>,
        signer: Option<u32>,
    ) -> PyResult<FoundFields<'py>> {
        let parsed_reference = extract_reference(reference, "reference")?;
        let found = self.executor.block_on(reference.py(), async {
            match signer.map(ParticipantId) {
                Some(signer) => self.inner.find_payment(signer, parsed_reference).await,
                None => self.inner.find_transfers(parsed_reference).await,
            }
        })?;
        Ok((
            convert_entries(reference.py(), &self.inner, &found.entries)?,
            found.proof.map(convert_proof),
            found.from_height.0,
            found.to_height.0,
        ))
    }

    /// `filter` has the remaining fields of `FeedOptions`.
    fn open_feed(
        &self,
        filter: (Option<u32>, Option<u32>, bool, bool, bool),
        reference: Option<&Bound<'_, PyAny>>,
        original_reference: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Feed> {
        let (participant, account, include_rejected, include_holds, confirm_completeness) = filter;
        let options = FeedOptions {
            participant: participant.map(ParticipantId),
            account: account.map(AccountId),
            reference: reference
                .map(|value| extract_reference(value, "reference"))
                .transpose()?,
            original_reference: original_reference
                .map(|value| extract_reference(value, "original_reference"))
                .transpose()?,
            include_rejected,
            include_holds,
            confirm_completeness,
            ..FeedOptions::default()
        };
        Ok(Feed::new(self, options))
    }
}

fn convert_proof(proof: CheckedProof) -> ProofFields {
    (
        proof.file.into(),
        format_json(ProofReport::new(&proof.contents)),
    )
}
