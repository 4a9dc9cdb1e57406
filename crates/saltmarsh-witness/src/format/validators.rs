//! Genesis and validator sets (section 4), finalizations (section 5) and transitions (section 7).

use anyhow::{Context, Result, bail, ensure};
use fn_dsa::{DOMAIN_NONE, HASH_ID_ORIGINAL_FALCON, VerifyingKey, VerifyingKey512};
use serde::{Deserialize, Deserializer, de::Error as _};

use super::block::Header;
use super::codec::{Reader, write_bytes, write_list};
use super::operation::Authority;
use super::protocol::{Parameters, Protocol};
use super::{Digest, hash_parts};

const FALCON_SCHEME: u8 = 1;
const ML_DSA_SCHEME: u8 = 2;
const FALCON_1024_SCHEME: u8 = 3;
const FINALIZE_KIND: u8 = 2;
pub const FALCON_SIGNATURE_BYTES: usize = 666;

pub fn compute_quorum(validator_count: usize) -> usize {
    validator_count - validator_count.saturating_sub(1) / 3
}

/// Deserializes a decimal string of minor units.
pub fn deserialize_amount<
    'de,
    D: Deserializer<'de>,
    T: std::str::FromStr<Err = std::num::ParseIntError>,
>(
    deserializer: D,
) -> Result<T, D::Error> {
    String::deserialize(deserializer)?
        .parse()
        .map_err(D::Error::custom)
}

/// The scheme byte, then the key.
#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct PublicKey(Vec<u8>);

impl TryFrom<String> for PublicKey {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let (scheme, key) = match text.split_once(':') {
            Some(("falcon-512", key)) => (FALCON_SCHEME, key),
            Some(("ml-dsa-44", key)) => (ML_DSA_SCHEME, key),
            Some(("falcon-1024", key)) => (FALCON_1024_SCHEME, key),
            _ => bail!("public key {text:.20} has an unknown scheme"),
        };
        Ok(Self([vec![scheme], hex::decode(key)?].concat()))
    }
}

impl PublicKey {
    pub fn decode(reader: &mut Reader) -> Result<Self> {
        let start = reader.remaining;
        match reader.read_u8()? {
            FALCON_SCHEME => reader.read_slice(897)?,
            ML_DSA_SCHEME => reader.read_slice(1312)?,
            FALCON_1024_SCHEME => reader.read_slice(1793)?,
            scheme => bail!("scheme {scheme} is unknown"),
        };
        Ok(Self(reader.get_consumed_bytes(start).to_vec()))
    }

    pub fn verify_signature(&self, message: &[u8], signature: &[u8]) -> bool {
        self.0[0] == FALCON_SCHEME
            && VerifyingKey512::decode(&self.0[1..]).is_some_and(|key| {
                key.verify(signature, &DOMAIN_NONE, &HASH_ID_ORIGINAL_FALCON, message)
            })
    }
}

fn read_falcon_scheme(reader: &mut Reader) -> Result<()> {
    let scheme = reader.read_u8()?;
    ensure!(
        scheme == FALCON_SCHEME,
        "scheme {scheme} is not falcon-512, the only supported voting scheme"
    );
    Ok(())
}

#[derive(Clone, Deserialize)]
pub struct Validator {
    pub id: u32,
    name: String,
    administration_key: PublicKey,
    voting_key: PublicKey,
    #[serde(with = "hex")]
    transport_key: Vec<u8>,
    peer_address: String,
    pub api_url: String,
    changed_height: u64,
}

impl Validator {
    fn decode(reader: &mut Reader) -> Result<Self> {
        let read_string =
            |reader: &mut Reader| anyhow::Ok(str::from_utf8(reader.read_bytes(255)?)?.to_owned());
        Ok(Self {
            id: reader.read_u32()?,
            name: read_string(reader)?,
            administration_key: PublicKey::decode(reader)?,
            voting_key: PublicKey::decode(reader)?,
            transport_key: reader.read_bytes(1312)?.to_vec(),
            peer_address: read_string(reader)?,
            api_url: read_string(reader)?,
            changed_height: reader.read_u64()?,
        })
    }

    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.id.to_be_bytes());
        write_bytes(output, self.name.as_bytes());
        output.extend(&self.administration_key.0);
        output.extend(&self.voting_key.0);
        write_bytes(output, &self.transport_key);
        write_bytes(output, self.peer_address.as_bytes());
        write_bytes(output, self.api_url.as_bytes());
        output.extend(self.changed_height.to_be_bytes());
    }
}

#[derive(Deserialize)]
pub struct Participant {
    name: String,
    pub public_key: PublicKey,
}

#[derive(Deserialize)]
pub struct AccountRange {
    pub owner: u32,
    pub account_count: u32,
    #[serde(deserialize_with = "deserialize_amount")]
    pub initial_balance: u64,
}

#[derive(Deserialize)]
pub struct Genesis {
    #[serde(with = "hex")]
    pub network_id: Digest,
    network_name: String,
    pub timestamp_ms: u64,
    currency: String,
    currency_scale: u8,
    /// `None` in version 1.
    pub protocol_version: Option<u16>,
    pub parameters: Parameters,
    authority_key: Option<PublicKey>,
    authority: Option<Authority>,
    pub validators: Vec<Validator>,
    pub participants: Vec<Participant>,
    pub accounts: Vec<AccountRange>,
}

impl Genesis {
    /// Parses a generated `genesis.json`, and recomputes its `network_id`.
    pub fn from_json(json: &[u8]) -> Result<Self> {
        let genesis: Self = serde_json::from_slice(json)?;
        ensure!(
            hash_parts(&[b"SM1:GENS", &genesis.encode()]) == genesis.network_id,
            "network_id is not the hash of this genesis with the scheme falcon-512"
        );
        Ok(genesis)
    }

    pub fn get_authority(&self) -> Option<Authority> {
        let single_key = self.authority_key.clone().map(Authority::from_key);
        single_key.or_else(|| self.authority.clone())
    }

    fn get_protocol(&self) -> Option<Protocol> {
        self.protocol_version.map(|version| Protocol {
            version,
            parameters: self.parameters.clone(),
        })
    }

    fn encode(&self) -> Vec<u8> {
        let mut output = vec![Protocol::get_format_version(self.get_protocol().as_ref())];
        write_bytes(&mut output, self.network_name.as_bytes());
        output.extend(self.timestamp_ms.to_be_bytes());
        write_bytes(&mut output, self.currency.as_bytes());
        output.push(self.currency_scale);
        match self.get_protocol() {
            Some(protocol) => protocol.encode(&mut output),
            None => self.parameters.encode(5, &mut output),
        }
        output.extend(self.authority_key.iter().flat_map(|key| &key.0));
        if let Some(authority) = &self.authority {
            output.extend([0, authority.threshold]);
            write_list(&mut output, &authority.keys, |key, output| {
                output.extend(&key.0)
            });
        }
        output.push(FALCON_SCHEME);
        write_list(&mut output, &self.validators, Validator::encode);
        write_list(&mut output, &self.participants, |participant, output| {
            write_bytes(output, participant.name.as_bytes());
            output.extend(&participant.public_key.0);
        });
        write_list(&mut output, &self.accounts, |range, output| {
            output.extend(range.owner.to_be_bytes());
            output.extend(range.account_count.to_be_bytes());
            output.extend(range.initial_balance.to_be_bytes());
        });
        output
    }

    /// Yields the range of each account, in account order.
    pub fn list_accounts(&self) -> impl Iterator<Item = &AccountRange> {
        self.accounts
            .iter()
            .flat_map(|range| std::iter::repeat_n(range, range.account_count as usize))
    }

    pub fn build_validator_set(&self) -> ValidatorSet {
        ValidatorSet {
            network_id: self.network_id,
            epoch: 0,
            protocol: self.get_protocol(),
            membership_revision: 0,
            next_validator_id: self.validators.len() as u32,
            members: self.validators.clone(),
        }
    }
}

#[derive(Deserialize)]
pub struct ValidatorSet {
    #[serde(with = "hex")]
    network_id: Digest,
    pub epoch: u64,
    /// `None` in version 1.
    pub protocol: Option<Protocol>,
    membership_revision: u32,
    next_validator_id: u32,
    pub members: Vec<Validator>,
}

impl ValidatorSet {
    pub fn compute_digest(&self) -> Digest {
        let mut output = vec![Protocol::get_format_version(self.protocol.as_ref())];
        output.extend(self.network_id);
        output.extend(self.epoch.to_be_bytes());
        if let Some(protocol) = &self.protocol {
            protocol.encode(&mut output);
        }
        output.push(FALCON_SCHEME);
        output.extend(self.membership_revision.to_be_bytes());
        output.extend(self.next_validator_id.to_be_bytes());
        write_list(&mut output, &self.members, Validator::encode);
        hash_parts(&[b"SM1:VSET", &output])
    }

    /// Reads a `Finalization`, verifies it under this set, and returns the certified header.
    pub fn verify_finalization(&self, reader: &mut Reader) -> Result<Header> {
        let header = Header::decode(reader)?;
        let height = header.height;
        ensure!(
            header.epoch == self.epoch && header.validator_set == self.compute_digest(),
            "header {height} does not name the set of epoch {}",
            self.epoch
        );
        let vote_start = reader.remaining;
        let (epoch, kind, view) = (reader.read_u64()?, reader.read_u8()?, reader.read_u64()?);
        ensure!(
            epoch == self.epoch && kind == FINALIZE_KIND,
            "the vote for header {height} has epoch {epoch} and kind {kind}"
        );
        ensure!(
            reader.read_array()? == header.compute_digest(),
            "the vote is not for the digest of header {height}"
        );
        ensure!(
            view == header.view || (view > header.view && header.is_boundary()),
            "vote view {view} differs from header view {}",
            header.view
        );
        let message = [
            b"SM1:VOTE",
            self.network_id.as_slice(),
            reader.get_consumed_bytes(vote_start),
        ]
        .concat();
        read_falcon_scheme(reader)?;
        let bitmap = reader.read_bytes(125)?;
        ensure!(
            bitmap.last() != Some(&0),
            "the signer bitmap ends in a zero byte"
        );
        let signers: Vec<_> = (0..bitmap.len() * 8)
            .filter(|index| bitmap[index / 8] >> (index % 8) & 1 == 1)
            .collect();
        let quorum = compute_quorum(self.members.len());
        ensure!(
            signers.len() == quorum,
            "signer count {} is not the quorum {quorum}",
            signers.len()
        );
        for index in signers {
            let member = self
                .members
                .get(index)
                .with_context(|| format!("signer {index} is not a member"))?;
            ensure!(
                member
                    .voting_key
                    .verify_signature(&message, reader.read_slice(FALCON_SIGNATURE_BYTES)?),
                "the signature of signer {index} for header {height} is invalid"
            );
        }
        Ok(header)
    }

    /// Verifies the response of `GET /v1/transitions/{epoch}` for this epoch, which is
    /// `Finalization || ValidatorSet`, and returns the next set.
    pub fn verify_transition(&self, reader: &mut Reader) -> Result<Self> {
        let boundary = self.verify_finalization(reader)?;
        let version = reader.read_u8()?;
        ensure!(
            matches!(version, 1..=3),
            "validator set version {version} is not 1, 2 or 3"
        );
        let (network_id, epoch) = (reader.read_array()?, reader.read_u64()?);
        ensure!(
            network_id == self.network_id && epoch == self.epoch + 1,
            "the set of epoch {epoch} does not follow epoch {} of this network",
            self.epoch
        );
        let protocol = (version >= 2)
            .then(|| Protocol::decode(reader, version == 3))
            .transpose()?;
        read_falcon_scheme(reader)?;
        let next_set = Self {
            network_id,
            epoch,
            protocol,
            membership_revision: reader.read_u32()?,
            next_validator_id: reader.read_u32()?,
            members: reader.read_list(1000, Validator::decode)?,
        };
        ensure!(
            next_set.compute_digest() == boundary.next_validator_set,
            "the set of epoch {} does not match next_validator_set",
            next_set.epoch
        );
        Ok(next_set)
    }
}
