//! Predicts whether a quorum of the next validator set can vote. The validators' answers are not
//! authenticated, so this protects against mistakes only, and is no validity rule.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::future::join_all;
use saltmarsh_api::{IdentityResponse, MemberParticipation, VersionRange};
use saltmarsh_client::Client;
use saltmarsh_crypto::hash_bytes;
use saltmarsh_types::{Digest, TransitionChain, Validator, ValidatorId, ValidatorSet};

use crate::connection::ConnectionArguments;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// After an epoch change or a restart, a member needs some views to appear as voting.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MISSING_KEYS: &str = "runs without its next keys in its key_directory";
const UNSUPPORTED_PROTOCOL: &str = "runs a release that does not support the next protocol version";

/// What one validator states about itself and its peers.
struct Response {
    validator: ValidatorId,
    key_digests: Option<Vec<Digest>>,
    members: Vec<MemberParticipation>,
}

/// Fails unless a quorum of `next` votes now and has its next keys. Warns about each other member.
pub async fn check_next_quorum(
    connection: &ConnectionArguments,
    client: &Client,
    chain: &TransitionChain,
    next: &ValidatorSet,
) -> Result<()> {
    let current = chain.latest_validator_set();
    let (deadline, quorum) = (Instant::now() + RETRY_TIMEOUT, next.quorum());
    loop {
        let responses = collect_responses(client).await;
        let describe_member = async |member: &Validator| {
            let voting_error = match current.find_member(member.id) {
                Some(entry) => find_voting_error(entry, member, next, &responses)?,
                None => {
                    let identity = fetch_identity(connection, member).await;
                    let epoch = identity
                        .as_ref()
                        .and_then(|identity| identity.initial_peer_epoch);
                    let known_set = epoch.and_then(|epoch| chain.get_validator_set(epoch));
                    find_candidate_error(member, next, identity)
                        .or_else(|| find_peer_error(known_set?, current, next, &responses))?
                }
            };
            Some(format!(
                "validator {} ({:?}) {voting_error}",
                member.id, member.name
            ))
        };
        let voting_errors = join_all(next.members().iter().map(describe_member)).await;
        let voting_errors: Vec<_> = voting_errors.into_iter().flatten().collect();
        let voter_count = next.validator_count() - voting_errors.len();
        if voter_count >= quorum {
            voting_errors
                .iter()
                .for_each(|voting_error| print_diagnostic!("warning: {voting_error}"));
            return Ok(());
        }
        if Instant::now() >= deadline {
            bail!(
                "the change was not submitted, because it would stop finality: {voter_count} of the next {} validators could vote, and the quorum is {quorum}\n  {}\nResolve that first, or pass --allow-stall",
                next.validator_count(),
                voting_errors.join("\n  ")
            );
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn collect_responses(client: &Client) -> Vec<Response> {
    let query_validator = async |validator| {
        let client = client.pin_validator(validator);
        let queries = async { tokio::join!(client.get_status(), client.get_participation()) };
        let (status, participation) = tokio::time::timeout(RESPONSE_TIMEOUT, queries).await.ok()?;
        Some(Response {
            validator,
            key_digests: status.ok()?.key_digests,
            members: participation.map_or(Vec::new(), |response| response.validators),
        })
    };
    let responses = join_all(client.list_validators().into_iter().map(query_validator)).await;
    responses.into_iter().flatten().collect()
}

async fn fetch_identity(
    connection: &ConnectionArguments,
    candidate: &Validator,
) -> Option<IdentityResponse> {
    let client = connection.build_candidate_client(candidate).ok()?;
    let result = tokio::time::timeout(RESPONSE_TIMEOUT, client.get_identity()).await;
    result.ok()?.ok()
}

fn list_keys(member: &Validator) -> [Digest; 2] {
    [member.voting_key.as_bytes(), &member.transport_key].map(hash_bytes)
}

fn supports_protocol(versions: VersionRange, next: &ValidatorSet) -> bool {
    (versions.min..=versions.max).contains(&next.protocol_version().0)
}

/// Returns why the process with `identity` cannot vote as the new member `candidate` of `next`.
fn find_candidate_error(
    candidate: &Validator,
    next: &ValidatorSet,
    identity: Option<IdentityResponse>,
) -> Option<&'static str> {
    let Some(identity) = identity else {
        return Some("is new and does not answer at its api_url; start it with validator_id set");
    };
    if identity.network_id != *next.network_id() {
        Some("runs with the genesis_file of another network")
    } else if identity.validator != candidate.id {
        Some("runs with another validator_id")
    } else if !list_keys(candidate)
        .iter()
        .all(|key| identity.key_digests.contains(key))
    {
        Some(MISSING_KEYS)
    } else if !supports_protocol(identity.protocol_versions, next) {
        Some(UNSUPPORTED_PROTOCOL)
    } else if identity.was_admitted {
        Some(
            "has a chain whose admission of it a restart has reversed, so it will lose its WAL; to vote at once, it needs empty directories, `validator init` and a new descriptor",
        )
    } else {
        match identity.is_wal_lost {
            Some(false) => None,
            Some(true) => Some(
                "runs without the WAL that `validator init` created for its keys, so it votes only after a quorum of others has; to vote at once, it needs empty directories, `validator init` and a new descriptor",
            ),
            None => Some("runs a release that does not report whether its WAL is lost"),
        }
    }
}

/// A new member whose peers are those of `known_set` learns of its admission only from a running
/// validator that still has its transport key of that set.
fn find_peer_error(
    known_set: &ValidatorSet,
    current: &ValidatorSet,
    next: &ValidatorSet,
    responses: &[Response],
) -> Option<&'static str> {
    let mut reports = responses.iter().flat_map(|response| &response.members);
    let has_peer = reports.any(|reported| {
        let entry = next
            .find_member(reported.id)
            .or(current.find_member(reported.id));
        let entries = entry.zip(known_set.find_member(reported.id));
        reported.is_connected
            && entries.is_some_and(|(entry, known)| entry.transport_key == known.transport_key)
    });
    (!has_peer).then_some(
        "knows the transport key of no running validator; start it with a current transition_chain_file",
    )
}

/// Returns why `member` of the next set, which is `current_entry` now, may be unable to vote.
fn find_voting_error(
    current_entry: &Validator,
    member: &Validator,
    next: &ValidatorSet,
    responses: &[Response],
) -> Option<&'static str> {
    let next_keys = list_keys(member);
    let key_digests = responses
        .iter()
        .find(|response| response.validator == member.id)
        .and_then(|response| response.key_digests.as_ref());
    let reports = responses
        .iter()
        .flat_map(|response| &response.members)
        .filter(|reported| reported.id == member.id && reported.is_connected);
    let is_voting = reports.clone().any(|reported| reported.is_voting);
    let mut versions = reports.filter_map(|reported| reported.protocol_versions);
    let is_supported = versions.any(|versions| supports_protocol(versions, next));
    match key_digests {
        Some(digests) if !next_keys.iter().all(|key| digests.contains(key)) => Some(MISSING_KEYS),
        _ if !is_voting => Some("is not voting"),
        _ if !is_supported => Some(UNSUPPORTED_PROTOCOL),
        None if list_keys(current_entry) != next_keys => {
            Some("did not confirm that it has its next keys; configure an endpoint for it")
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::testing::{TestConfig, TestNetwork};

    use super::*;

    #[test]
    fn candidate_must_match_in_every_field_of_its_identity() {
        let network = TestNetwork::new(&TestConfig::default());
        let (next, candidate) = (network.validators(), &network.validators().members()[1]);
        let find_voting_error = |edit_identity: fn(&mut IdentityResponse)| {
            let mut identity = IdentityResponse {
                address_proof: None,
                network_id: *next.network_id(),
                validator: candidate.id,
                key_digests: list_keys(candidate).into(),
                is_wal_lost: Some(false),
                was_admitted: false,
                initial_peer_epoch: Some(next.epoch()),
                protocol_versions: VersionRange {
                    min: 1,
                    max: next.protocol_version().0,
                },
            };
            edit_identity(&mut identity);
            find_candidate_error(candidate, next, Some(identity)).unwrap_or_default()
        };
        assert_eq!(find_voting_error(|_| {}), "");
        assert!(
            find_voting_error(|identity| identity.network_id.0.0[0] ^= 1).contains("genesis_file")
        );
        assert!(find_voting_error(|identity| identity.was_admitted = true).contains("reversed"));
        assert!(find_voting_error(|identity| identity.validator.0 += 1).contains("validator_id"));
        assert!(find_voting_error(|identity| identity.key_digests[0].0[0] ^= 1).contains("keys"));
        assert!(find_voting_error(|identity| identity.key_digests[1].0[0] ^= 1).contains("keys"));
        assert!(
            find_voting_error(|identity| identity.protocol_versions.max -= 1).contains("release")
        );
        assert!(
            find_voting_error(|identity| identity.is_wal_lost = Some(true))
                .contains("without the WAL")
        );
        assert!(
            find_voting_error(|identity| identity.is_wal_lost = None).contains("does not report")
        );
    }
}
