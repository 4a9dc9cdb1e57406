//! The JSON forms of [`Genesis`] and [`ValidatorSet`].
//!
//! Each states its own hash for human comparison. The hash is optional on input, and a stated hash
//! must equal the computed one.

use saltmarsh_crypto::{Digest, PublicKey, Scheme};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{
    AccountRange, Epoch, FormatVersion, Genesis, GenesisFields, NetworkId, Parameters, Participant,
    Validator, ValidatorId, ValidatorSet, ValidatorSetFields, json,
};

fn check_stated_digest<E: Error>(
    field: &str,
    stated: Option<Digest>,
    computed: Digest,
) -> Result<(), E> {
    match stated {
        Some(stated) if stated != computed => Err(E::custom(format!(
            "the stated {field} {stated} differs from {computed}, the hash of the contents"
        ))),
        _ => Ok(()),
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GenesisFile {
    version: FormatVersion,
    network_id: Option<Digest>,
    network_name: String,
    timestamp_ms: u64,
    currency: String,
    currency_scale: u8,
    parameters: Parameters,
    #[serde(with = "json::public_key")]
    authority_key: PublicKey,
    #[serde(with = "json::scheme")]
    scheme: Scheme,
    validators: Vec<Validator>,
    participants: Vec<Participant>,
    accounts: Vec<AccountRange>,
}

impl Serialize for Genesis {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = self.fields().clone();
        GenesisFile {
            version: FormatVersion,
            network_id: Some(self.network_id().0),
            network_name: fields.network_name,
            timestamp_ms: fields.timestamp_ms,
            currency: fields.currency,
            currency_scale: fields.currency_scale,
            parameters: fields.parameters,
            authority_key: fields.authority_key,
            scheme: fields.scheme,
            validators: fields.validators,
            participants: fields.participants,
            accounts: fields.accounts,
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Genesis {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let file = GenesisFile::deserialize(deserializer)?;
        let genesis = Self::new(GenesisFields {
            network_name: file.network_name,
            timestamp_ms: file.timestamp_ms,
            currency: file.currency,
            currency_scale: file.currency_scale,
            parameters: file.parameters,
            authority_key: file.authority_key,
            scheme: file.scheme,
            validators: file.validators,
            participants: file.participants,
            accounts: file.accounts,
        })
        .map_err(D::Error::custom)?;
        check_stated_digest("network_id", file.network_id, genesis.network_id().0)?;
        Ok(genesis)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ValidatorSetFile {
    version: FormatVersion,
    digest: Option<Digest>,
    network_id: NetworkId,
    epoch: Epoch,
    #[serde(with = "json::scheme")]
    scheme: Scheme,
    membership_revision: u32,
    next_validator_id: ValidatorId,
    members: Vec<Validator>,
}

impl Serialize for ValidatorSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = self.fields().clone();
        ValidatorSetFile {
            version: FormatVersion,
            digest: Some(self.digest()),
            network_id: fields.network_id,
            epoch: fields.epoch,
            scheme: fields.scheme,
            membership_revision: fields.membership_revision,
            next_validator_id: fields.next_validator_id,
            members: fields.members,
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ValidatorSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let file = ValidatorSetFile::deserialize(deserializer)?;
        let validators = Self::new(ValidatorSetFields {
            network_id: file.network_id,
            epoch: file.epoch,
            scheme: file.scheme,
            membership_revision: file.membership_revision,
            next_validator_id: file.next_validator_id,
            members: file.members,
        })
        .map_err(D::Error::custom)?;
        check_stated_digest("digest", file.digest, validators.digest())?;
        Ok(validators)
    }
}
