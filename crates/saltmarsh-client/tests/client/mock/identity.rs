//! The identity of a mock validator, and its proof of its address.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use saltmarsh_api::{AddressProof, IdentityQuery, IdentityResponse, VersionRange};
use saltmarsh_types::testing::find_validator_keys;

use super::{Behavior, MockValidator};

/// A mock at a previous address answers as if it had relayed the request to the current one.
pub(super) async fn get_identity(
    State(validator): State<Arc<MockValidator>>,
    Query(query): Query<IdentityQuery>,
) -> Json<IdentityResponse> {
    *validator.proof_count.lock() += 1;
    let (state, behavior) = (validator.ledger.state(), validator.get_behavior());
    let genesis = state.chain.transitions.genesis();
    let set = match behavior {
        Behavior::SignGenesisAddress | Behavior::MissKeyRotation => genesis.validator_set(),
        _ => state.chain.validators(),
    };
    let member = set
        .members()
        .iter()
        .find(|member| member.api_url == validator.url);
    let member = member.unwrap_or_else(|| &set.members()[validator.index]);
    let nonce = match behavior {
        Behavior::OmitAddressProof => None,
        Behavior::ReplayAddressProof => Some(Default::default()),
        _ => query.nonce,
    };
    let key_holder = match (behavior, query.key_digest) {
        (Behavior::MissKeyRotation, Some(_)) => {
            state.chain.validators().find_member(member.id).unwrap()
        }
        _ => member,
    };
    let (network_id, key) = (
        genesis.network_id(),
        find_validator_keys(key_holder).transport_key,
    );
    Json(IdentityResponse {
        network_id: *network_id,
        validator: member.id,
        key_digests: Vec::new(),
        protocol_versions: VersionRange { min: 1, max: 1 },
        is_wal_lost: None,
        was_admitted: true,
        initial_peer_epoch: None,
        address_proof: nonce
            .map(|nonce| AddressProof::sign(network_id, &nonce, set.epoch(), member, &key)),
    })
}
