//! A validator's signed statement of its `api_url`, which a client checks before it sends a token.

use bytes::Bytes;
use saltmarsh_crypto::{Digest, PublicKey, Scheme, SecretKey, hash_parts};
use saltmarsh_types::{Epoch, NetworkId, Validator, json};
use serde::{Deserialize, Serialize};

#[cfg(feature = "openapi")]
use crate::schema::*;

/// No vote, descriptor or TLS handshake message starts with it.
const ADDRESS_TAG: &[u8; 8] = b"SM5:ADDR";

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct IdentityQuery {
    /// 32 random bytes. With them, a member's response has `address_proof`.
    pub nonce: Option<Digest>,
    /// The SHA-256 digest of the transport key to sign with, for a validator that has not yet learned
    /// of its key rotation. By default the key in its latest validator set.
    pub key_digest: Option<Digest>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AddressProof {
    /// The latest epoch whose validator set the validator knows.
    pub epoch: Epoch,
    /// The ML-DSA-44 signature of `"SM5:ADDR" || SHA-256(network_id || nonce || epoch || validator
    /// || api_url)`, with the transport key and the `api_url` of the validator's entry in that set.
    /// `epoch` has 8 bytes and `validator` 4, in big-endian order.
    #[serde(with = "json::hex_bytes")]
    pub signature: Bytes,
}

impl AddressProof {
    /// `member` is the signer's entry in the validator set of `epoch`.
    pub fn sign(
        network_id: &NetworkId,
        nonce: &Digest,
        epoch: Epoch,
        member: &Validator,
        transport_key: &SecretKey,
    ) -> Self {
        let signature = transport_key.sign(&build_message(network_id, nonce, epoch, member));
        Self { epoch, signature }
    }

    /// Whether the transport key of `member` has signed `nonce` and the `api_url` of `member`.
    pub fn verify(&self, network_id: &NetworkId, nonce: &Digest, member: &Validator) -> bool {
        let message = build_message(network_id, nonce, self.epoch, member);
        PublicKey::decode(Scheme::ml_dsa44(), &member.transport_key)
            .is_ok_and(|key| key.verify(&message, &self.signature))
    }
}

fn build_message(
    network_id: &NetworkId,
    nonce: &Digest,
    epoch: Epoch,
    member: &Validator,
) -> Vec<u8> {
    let digest = hash_parts(&[
        network_id.0.as_bytes(),
        nonce.as_bytes(),
        &epoch.0.to_be_bytes(),
        &member.id.0.to_be_bytes(),
        member.api_url.as_bytes(),
    ]);
    [ADDRESS_TAG.as_slice(), digest.as_bytes()].concat()
}
