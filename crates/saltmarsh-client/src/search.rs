//! Finds transfers by their reference.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use saltmarsh_api::{ClaimRequest, ErrorCode, FeedEntry, MAX_BUNDLE_CLAIMS, StatusResponse, paths};
use saltmarsh_types::{Height, Outcome, ParticipantId, Reference, ValidatorId};

use crate::confirmation::{Confirmation, Demand};
use crate::reads::SCAN_SERVICE_TIME;
use crate::{CheckedProof, Client, ClientError, FeedOptions, Request, Response};

/// The transfers with one reference that the access token may see.
#[derive(Debug, Clone)]
pub struct FoundTransfers {
    /// Settled and rejected transfers, in ledger order. Any participant can use any reference, so
    /// check the signer, the accounts and the amount.
    pub entries: Vec<FeedEntry>,
    /// Proves all of `entries`; `None` if there are none.
    pub proof: Option<CheckedProof>,
    /// The first block searched. It is above 0 if the validators have pruned the earlier ones.
    pub from_height: Height,
    /// The last block searched.
    pub to_height: Height,
}

impl FoundTransfers {
    /// Tells whether a payment has settled only for a result of [`Client::find_payment`]. After
    /// [`Client::find_transfers`], the settled entry can be any participant's.
    pub fn has_settled_entry(&self) -> bool {
        self.entries.iter().any(|entry| entry.outcome.is_settled())
    }

    /// Returns the hold with the latest deadline among those without a closing resolution. It is open or
    /// has expired, which [`Participant::wait_for_hold`](crate::Participant::wait_for_hold) decides.
    pub fn find_unresolved_hold(&self) -> Option<&FeedEntry> {
        // A resolution that only its signer sees leaves the hold open.
        let is_resolved = |cursor| {
            (self.entries.iter())
                .any(|entry| entry.hold_cursor == Some(cursor) && entry.outcome.is_shared())
        };
        (self.entries.iter())
            .filter(|entry| entry.outcome == Outcome::Held && !is_resolved(entry.cursor))
            .max_by_key(|entry| entry.deadline_ms)
    }
}

/// Selects the transfers of a search. Only a selected transfer that has settled ends it early.
#[derive(Clone, Copy)]
struct SearchKey {
    reference: Reference,
    signer: Option<ParticipantId>,
}

impl Client {
    /// Returns the final attempts of one payment, which are the transfers that `signer` has signed
    /// with `reference` and the resolutions that closed them, and their proof.
    ///
    /// A result without a settled transfer covers the whole ledger, and `confirmation_count`
    /// validators agree with it, unless the client is pinned. A pending transfer or an open
    /// hold can still settle.
    ///
    /// # Errors
    /// Fails with `history_pruned` if a settled transfer could be in pruned blocks only.
    pub async fn find_payment(
        &self,
        signer: ParticipantId,
        reference: Reference,
    ) -> Result<FoundTransfers, ClientError> {
        let signer = Some(signer);
        self.search_ledger(SearchKey { reference, signer }).await
    }

    /// Like [`Self::find_payment`], for all signers together. A result with one signer's settled
    /// transfer can lack another's, so it does not show that a payment is unpaid.
    pub async fn find_transfers(
        &self,
        reference: Reference,
    ) -> Result<FoundTransfers, ClientError> {
        let signer = None;
        self.search_ledger(SearchKey { reference, signer }).await
    }

    async fn search_ledger(&self, key: SearchKey) -> Result<FoundTransfers, ClientError> {
        let to_height = self.confirm_finalized_height().await?;
        let mut found = match self.search_blocks(key, Height(0), to_height).await {
            Err(error) if is_pruned(&error) => {
                let search = self.search_retained_blocks(key, to_height);
                Box::pin(search).await?.ok_or(error)?
            }
            result => result?,
        };
        if !found.entries.is_empty() {
            let claims = Vec::from_iter(found.entries.iter().map(ClaimRequest::from));
            found.proof = Some(self.get_proof(&claims).await?);
        }
        if found
            .entries
            .iter()
            .any(|entry| entry.is_hold || entry.hold_cursor.is_some())
        {
            self.prepare_hold_cursors().await?;
        }
        Ok(found)
    }

    /// Returns the unverified first height of each validator's history, in ascending order. It
    /// includes every validator that answers in time, because each has its own retention.
    pub(crate) async fn list_history_starts(
        &self,
    ) -> Result<Vec<(Height, ValidatorId)>, ClientError> {
        let request = Request::new(paths::STATUS, &[], ()).with_service_time(SCAN_SERVICE_TIME);
        let check_response = |response: Response| async move {
            let status: StatusResponse = response.parse_json()?;
            Ok((status.first_available_height, response.validator))
        };
        let get_demand = |starts: &[_], required_count: usize| match starts.len() {
            count if count < required_count => Demand::Required(required_count - count),
            count => Demand::Optional(self.list_validators().len().saturating_sub(count)),
        };
        // A false start can only cause a gap, so a client with only untrusted followers asks those.
        let policy = match self.list_confirming_validators().is_empty() {
            true => Confirmation::None.into(),
            false => Confirmation::Configured.into(),
        };
        let (mut starts, _) = self
            .collect_on_demand(&request, policy, check_response, get_demand)
            .await?;
        starts.sort();
        Ok(starts)
    }

    /// Returns a result with a settled transfer from the longest history that enough validators have,
    /// or else from the longer history of a single one.
    async fn search_retained_blocks(
        &self,
        key: SearchKey,
        to_height: Height,
    ) -> Result<Option<FoundTransfers>, ClientError> {
        let mut starts = self.list_history_starts().await?;
        let required_count = self.get_required_count(Confirmation::Configured);
        let shared_starts = starts.iter().skip(required_count.min(starts.len()) - 1);
        for from_height in BTreeSet::from_iter(shared_starts.map(|&(height, _)| height)) {
            match self.search_blocks(key, from_height, to_height).await {
                Ok(found) if found.has_settled_entry() => return Ok(Some(found)),
                Ok(_) | Err(ClientError::Unconfirmed { .. }) => {
                    starts.retain(|&(height, _)| height < from_height);
                    break;
                }
                Err(error) if is_pruned(&error) => {}
                Err(error) => return Err(error),
            }
        }
        let mut searches = FuturesUnordered::new();
        for (from_height, validator) in starts {
            let client = self.pin_validator(validator);
            searches.push(async move {
                let search = client.search_blocks(key, from_height, to_height);
                tokio::time::timeout(client.shared.options.read_timeout, search).await
            });
        }
        let mut outage_error = None;
        while let Some(result) = searches.next().await {
            match result {
                Ok(Ok(found)) if found.has_settled_entry() => return Ok(Some(found)),
                Ok(Err(error)) if error.is_history_unavailable() => {
                    outage_error = Some(error);
                }
                // Any other result leaves the caller with `history_pruned`.
                _ => {}
            }
        }
        outage_error.map_or(Ok(None), Err)
    }

    /// A validator that hid a settled transfer could cause a second payment.
    async fn search_blocks(
        &self,
        key: SearchKey,
        from_height: Height,
        to_height: Height,
    ) -> Result<FoundTransfers, ClientError> {
        let heights = from_height..=to_height;
        let (found, is_confirmed) = self.collect_entries(key, &heights, false).await?;
        let is_confirmed = is_confirmed && self.shared.options.verify_proofs;
        if found.has_settled_entry() || is_confirmed || self.pinned_validator.is_some() {
            return Ok(found);
        }
        Ok(self.collect_entries(key, &heights, true).await?.0)
    }

    /// Also returns whether `confirmation_count` validators supplied every page.
    async fn collect_entries(
        &self,
        key: SearchKey,
        heights: &RangeInclusive<Height>,
        confirm_completeness: bool,
    ) -> Result<(FoundTransfers, bool), ClientError> {
        let (&from_height, &to_height) = (heights.start(), heights.end());
        let mut feed = self.open_internal_feed(FeedOptions {
            cursor: from_height.into(),
            reference: Some(key.reference),
            include_rejected: true,
            confirm_completeness,
            ..FeedOptions::default()
        });
        let mut entries = Vec::new();
        while feed.position().height <= to_height {
            for entry in feed.next_page(false).await? {
                // A resolution belongs to the payment of its hold, whoever has signed it.
                let is_selected = match entry.hold_cursor {
                    Some(cursor) => {
                        entry.outcome.is_shared()
                            && (key.signer.is_none()
                                || entries
                                    .binary_search_by_key(&cursor, |hold: &FeedEntry| hold.cursor)
                                    .is_ok())
                    }
                    None => key.signer.is_none_or(|signer| entry.participant == signer),
                };
                entries.extend(is_selected.then_some(entry));
            }
            if entries.len() > MAX_BUNDLE_CLAIMS {
                return Err(ClientError::TooManyMatches(key.reference));
            }
        }
        let found = FoundTransfers {
            to_height: entries
                .last()
                .map_or(to_height, |entry| entry.cursor.height.max(to_height)),
            entries,
            proof: None,
            from_height,
        };
        Ok((found, feed.is_confirmed()))
    }
}

fn is_pruned(error: &ClientError) -> bool {
    error.code() == Some(ErrorCode::HistoryPruned)
}
