//! Verifies the acknowledgement of one block, and completes all its submissions at once.

use std::sync::Arc;

use saltmarsh_api::stream::Acknowledgement;
use saltmarsh_api::{BatchResponse, BatchStatus, Execution};
use saltmarsh_dispatch::COPY_ANSWER_DELAY;

use super::{LONG_POLL_TIME, StreamEntry};
use crate::endpoint::Endpoint;
use crate::mailbox::Event;
use crate::{Client, ClientError, Response, TransportError};

/// Dropping it fails the attempts, which happens only if its runtime shuts down.
pub(super) struct AcknowledgedEntries {
    pub acknowledgement: Acknowledgement,
    /// In the order of `acknowledgement.batches`.
    pub entries: Vec<StreamEntry>,
    pub endpoint: Arc<Endpoint>,
    /// Represents the acknowledgement to the observer.
    pub response: Response,
}

enum Verdict {
    /// Verified, unless verification is off.
    Accepted,
    /// The validator no longer retains the certificate, so each batch needs another proof.
    Unproven,
}

impl AcknowledgedEntries {
    pub async fn complete_submissions(mut self, client: Client) {
        let mut is_attachment_expected = true;
        if self.list_awaited_entries().all(|entry| entry.is_copy) {
            if self.list_awaited_entries().next().is_some() {
                let local_delay = client.shared.dispatch.get_local_delay();
                tokio::time::sleep(COPY_ANSWER_DELAY + local_delay).await;
            }
            if self.list_awaited_entries().next().is_none() {
                return self.entries.clear();
            }
            is_attachment_expected = false;
        }
        let verification = self.verify(&client, is_attachment_expected);
        let result = tokio::time::timeout(LONG_POLL_TIME, verification).await;
        let result = result.unwrap_or_else(|_| {
            let reason = format!("no certificate confirms it after {LONG_POLL_TIME:?}");
            Err(self.response.build_error(reason))
        });
        let entries = std::mem::take(&mut self.entries);
        match result {
            Ok((Verdict::Accepted, executions)) => {
                let dispatch = &client.shared.dispatch;
                dispatch.complete_submissions(entries.iter().map(|entry| entry.id));
                for (entry, (_, execution)) in entries.into_iter().zip(executions) {
                    entry.mailbox.report_result(entry.id, Ok(&self.response));
                    self.response
                        .attachment
                        .iter_mut()
                        .for_each(bytes::Bytes::clear);
                    entry.mailbox.send_event(Event::Executed(execution));
                }
            }
            Ok((Verdict::Unproven, executions)) => {
                self.response.attachment = None;
                for (entry, (_, execution)) in entries.into_iter().zip(executions) {
                    let status = BatchResponse {
                        status: BatchStatus::Final(execution),
                        claims: Default::default(),
                        finalized_height: self.acknowledgement.certified_height,
                    };
                    let result = Ok((status, self.response.clone()));
                    entry.send_result(&self.endpoint, result, Some(&self.response));
                }
            }
            Err(error) => {
                for entry in entries {
                    entry.send_result(&self.endpoint, Err(error.clone()), None);
                }
            }
        }
    }

    fn list_awaited_entries(&self) -> impl Iterator<Item = &StreamEntry> {
        let entries = self.entries.iter();
        entries.filter(|entry| !entry.mailbox.is_closed())
    }

    /// Returns one execution per entry.
    async fn verify(
        &self,
        client: &Client,
        is_attachment_expected: bool,
    ) -> Result<(Verdict, Vec<(u64, Execution)>), ClientError> {
        let (acknowledgement, height) =
            (&self.acknowledgement, self.acknowledgement.certified_height);
        let mut finalization = None;
        if client.shared.options.verify_proofs {
            let claim = Response {
                attachment: None,
                ..self.response.clone()
            };
            let claim = match is_attachment_expected {
                true => client.expect_attachment(claim),
                false => claim,
            };
            finalization = Some(client.get_finalization(height, &claim).await?);
        }
        let mut entries = acknowledgement.batches.iter().zip(&self.entries);
        let get_batch = |sequence| {
            let (stated, entry) = entries.next()?;
            (stated.sequence == sequence).then(|| entry.batch())
        };
        let (verdict, result) = match finalization {
            Some(finalization) if finalization.header().height == height => (
                Verdict::Accepted,
                acknowledgement.verify(&finalization, get_batch),
            ),
            Some(_) => (
                Verdict::Unproven,
                acknowledgement.list_unverified_executions(get_batch),
            ),
            None => (
                Verdict::Accepted,
                acknowledgement.list_unverified_executions(get_batch),
            ),
        };
        Ok((
            verdict,
            result.map_err(|error| self.response.build_error(error))?,
        ))
    }
}

impl Drop for AcknowledgedEntries {
    fn drop(&mut self) {
        for entry in self.entries.drain(..) {
            let error = ClientError::Transport {
                validator: self.endpoint.validator,
                cause: TransportError::Stream("its runtime has shut down".into()),
            };
            entry.send_result(&self.endpoint, Err(error), None);
        }
    }
}
