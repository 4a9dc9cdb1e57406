//! Requests for proofs. A proof is accepted only if it is valid and proves what was requested.

use std::collections::HashSet;

use bytes::Bytes;
use std::collections::BTreeSet;

use saltmarsh_api::{BundleRequest, ClaimRequest, JSON_CONTENT_TYPE, ProofQuery, paths};
use saltmarsh_types::{
    Header, HeaderVersion, MAX_PROOF_FILE_BYTES, NOMINAL_BLOCK_INTERVAL_MS, Parameters, Proof,
    ProtocolVersion, VerifiedBlock, VerifiedFinalization, VerifiedProof,
};

use crate::hedge::ReadPolicy;
use crate::reads::{MAX_BULK_RESPONSE_BYTES, SCAN_SERVICE_TIME};
use crate::{Client, ClientError, Request, Response};

/// A proof file and its authenticated contents.
#[derive(Debug, Clone)]
pub struct CheckedProof {
    pub file: Bytes,
    pub contents: VerifiedProof,
}

impl Client {
    /// Returns one verified proof of all `claims`, whatever the value of `verify_proofs`.
    pub async fn get_proof(&self, claims: &[ClaimRequest]) -> Result<CheckedProof, ClientError> {
        let request = self.build_file_request(claims);
        let min_height = request.get_min_height();
        self.execute_read(&request, ReadPolicy::default(), |response| async move {
            let proof: Proof = response.decode_body()?;
            let finalization = self
                .verify_finalization(&proof.finalization, &response)
                .await?;
            let contents = finalization
                .verify_claims(&proof.claims)
                .map_err(|error| response.build_error(error))?;
            check_coverage(&contents, claims, &response)?;
            // An old proof of a balance is valid too.
            check_checkpoint_heights(&contents, self.genesis().parameters())
                .map_err(|reason| response.build_error(reason))?;
            self.accept_height(finalization.header().height, min_height, &response)
                .await?;
            Ok(CheckedProof {
                file: response.body,
                contents,
            })
        })
        .await
    }

    /// Returns the proof file of `claims` without checking it.
    pub async fn get_unverified_proof(
        &self,
        claims: &[ClaimRequest],
    ) -> Result<Bytes, ClientError> {
        self.execute_read(
            &self.build_file_request(claims),
            ReadPolicy::default(),
            |response| async move { Ok(response.body) },
        )
        .await
    }

    /// Proves `claims`, which `source` states, under `finalization`, without another certificate.
    pub(crate) async fn prove_claims(
        &self,
        claims: &[ClaimRequest],
        finalization: &VerifiedFinalization,
        source: &Response,
    ) -> Result<VerifiedProof, ClientError> {
        let query = ProofQuery {
            certified_height: Some(finalization.header().height),
            ..ProofQuery::default()
        };
        let request = build_proof_request(claims, query);
        let check_response = |response: Response| async move {
            let contents = finalization
                .verify_claims(&response.decode_body()?)
                .map_err(|error| response.build_error(error))?;
            check_coverage(&contents, claims, &response)?;
            Ok(contents)
        };
        self.execute_read(
            &request,
            ReadPolicy::for_source(source.validator),
            check_response,
        )
        .await
        .map_err(|error| match error {
            ClientError::ChainReplaced(_) => error,
            _ => source.build_error(format!("no proof confirms it ({error})")),
        })
    }

    fn build_file_request(&self, claims: &[ClaimRequest]) -> Request {
        build_proof_request(
            claims,
            ProofQuery {
                min_height: self.get_read_height(),
                ..ProofQuery::default()
            },
        )
    }
}

fn build_proof_request(claims: &[ClaimRequest], query: ProofQuery) -> Request {
    match claims {
        [
            ClaimRequest::Transfer {
                participant,
                batch_id,
                index,
            },
        ] => Request::new(
            paths::TRANSFER_PROOF,
            &[participant, batch_id, index],
            query,
        ),
        [
            ClaimRequest::Batch {
                participant,
                batch_id,
            },
        ] => Request::new(paths::BATCH_PROOF, &[participant, batch_id], query),
        [ClaimRequest::Block { height }] => Request::new(paths::BLOCK_PROOF, &[height], query),
        [ClaimRequest::Balance { account }] => {
            Request::new(paths::BALANCE_PROOF, &[account], query)
        }
        _ => {
            let body = serde_json::to_vec(&BundleRequest {
                claims: claims.to_vec(),
            })
            .expect("claims are serializable");
            return Request::new(paths::BUNDLE_PROOF, &[], query)
                .with_body(JSON_CONTENT_TYPE, body.into())
                .with_bulk_lane(MAX_PROOF_FILE_BYTES)
                .with_service_time(SCAN_SERVICE_TIME);
        }
    }
    .with_bulk_lane(MAX_BULK_RESPONSE_BYTES)
}

/// Requires balances of the certified header's checkpoint or of the previous one, which a validator
/// serves while its latest snapshot is unfinished or damaged.
fn check_checkpoint_heights(proof: &VerifiedProof, parameters: &Parameters) -> Result<(), String> {
    let certified = proof.finalization().header();
    let schedule = parameters.get_checkpoint_schedule(ProtocolVersion::V4);
    let min_height = certified
        .checkpoint_height
        .0
        .saturating_sub(schedule.interval_blocks);
    // Fast blocks skip checkpoint heights, so the previous checkpoint is then recognized by time:
    // two periods, each below twice the minimum. At constant block time, only `max_interval_blocks`
    // excludes earlier checkpoints.
    let min_recent_height = certified
        .checkpoint_height
        .0
        .saturating_sub(schedule.max_interval_blocks);
    let is_recent = |header: &Header| {
        let age_ms = certified.timestamp_ms.saturating_sub(header.timestamp_ms);
        let age_blocks = certified.height.0 - header.height.0;
        certified.version != HeaderVersion::V1
            && header.checkpoint_height.0 >= min_recent_height
            && age_ms < 4 * schedule.min_interval_ms
            && age_ms < age_blocks.saturating_mul(NOMINAL_BLOCK_INTERVAL_MS)
    };
    let headers = proof.blocks().iter().filter_map(VerifiedBlock::header);
    let recent_heights: BTreeSet<_> = headers
        .filter(|header| is_recent(header))
        .map(|header| header.checkpoint_height)
        .collect();
    match proof
        .list_balances()
        .map(|balance| balance.checkpoint_height())
        .filter(|height| !recent_heights.contains(height))
        .min()
    {
        Some(height) if height.0 < min_height => Err(format!(
            "checkpoint_height {height} of a balance is below the minimum {min_height}"
        )),
        _ => Ok(()),
    }
}

fn check_coverage(
    proof: &VerifiedProof,
    claims: &[ClaimRequest],
    response: &Response,
) -> Result<(), ClientError> {
    let transfers = proof.list_receipts().map(|verified| {
        ClaimRequest::for_transfer(verified.receipt().batch_key, verified.receipt().index)
    });
    let batches = proof
        .list_batches()
        .map(|batch| ClaimRequest::for_batch(batch.key()));
    let blocks = proof.blocks().iter().filter_map(|block| {
        Some(ClaimRequest::Block {
            height: block.header()?.height,
        })
    });
    let balances = proof.list_balances().map(|balance| ClaimRequest::Balance {
        account: balance.record().account,
    });
    let proven: HashSet<_> = transfers
        .chain(batches)
        .chain(blocks)
        .chain(balances)
        .collect();
    match claims.iter().find(|claim| !proven.contains(claim)) {
        Some(claim) => Err(response.build_error(format!(
            "the proof does not contain the requested claim {claim:?}"
        ))),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::Height;
    use saltmarsh_types::testing::SampleHistory;

    use super::*;

    #[test]
    fn accepts_balances_of_the_latest_two_checkpoints_only() {
        let mut sample = SampleHistory::build();
        let error = "checkpoint_height 4 of a balance is below the minimum 8";
        for (checkpoint_height, expected) in [(4, Ok(())), (8, Ok(())), (12, Err(error.into()))] {
            let certified = sample
                .chain
                .append_block_with(Vec::new(), Vec::new(), |header| {
                    header.checkpoint_height = Height(checkpoint_height);
                });
            let certified_height = certified.header.height.0;
            let proof = sample.prove_balances(certified_height, 6, &[3]);
            let verified = proof.verify(sample.chain.validators()).unwrap();
            assert_eq!(
                check_checkpoint_heights(&verified, sample.network.genesis.parameters()),
                expected
            );
        }
    }

    #[test]
    fn accepts_a_recent_checkpoint_after_fast_blocks_skipped_heights() {
        let mut sample = SampleHistory::build();
        let claimed_ms = sample.chain.blocks[6].header.timestamp_ms;
        for (age_ms, is_accepted) in [(8 * 50, true), (9 * 400, false)] {
            let certified = sample
                .chain
                .append_block_with(Vec::new(), Vec::new(), |header| {
                    header.checkpoint_height = Height(8192);
                    header.timestamp_ms = claimed_ms + age_ms;
                });
            let certified_height = certified.header.height.0;
            let proof = sample.prove_balances(certified_height, 6, &[3]);
            let verified = proof.verify(sample.chain.validators()).unwrap();
            let result = check_checkpoint_heights(&verified, &Parameters::default());
            assert_eq!(result.is_ok(), is_accepted);
        }
    }

    #[test]
    fn accepts_only_the_previous_checkpoint_at_constant_block_time() {
        let mut sample = SampleHistory::build();
        let claimed_ms = sample.chain.blocks[6].header.timestamp_ms;
        for (period_count, is_accepted) in [(1, true), (2, false)] {
            let certified = sample
                .chain
                .append_block_with(Vec::new(), Vec::new(), |header| {
                    header.checkpoint_height = Height(4 + period_count * 32 * 1024);
                    header.timestamp_ms = claimed_ms;
                });
            let certified_height = certified.header.height.0;
            let proof = sample.prove_balances(certified_height, 6, &[3]);
            let verified = proof.verify(sample.chain.validators()).unwrap();
            let result = check_checkpoint_heights(&verified, &Parameters::default());
            assert_eq!(result.is_ok(), is_accepted);
        }
    }
}
