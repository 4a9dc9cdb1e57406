//! Access tokens of the HTTP API. `api.access_tokens_file` has only their SHA-256 digests.

use std::collections::BTreeMap;
use std::path::Path;

use saltmarsh_api::files::{read_secret_file, read_toml, write_secret_file, write_toml};
use saltmarsh_crypto::{Digest, Zeroizing, generate_seed, hash_bytes};
use saltmarsh_types::ParticipantId;
use serde::{Deserialize, Serialize};
use subtle::{ConditionallySelectable, ConstantTimeEq};

use crate::error::{NodeError, Result};

/// A truncated file must not yield a token that can be guessed.
const MIN_OPERATOR_TOKEN_BYTES: usize = 32;

/// What the holder of a token may see.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AccessScope {
    /// Everything. It is for operators and auditors.
    Operator,
    /// The metrics and the validator's status, but no payment data.
    Metrics,
    /// One participant's accounts, batches and proofs, and data that names no participant.
    Participant(ParticipantId),
}

impl AccessScope {
    /// Whether the scope includes the data of `participant`. A participant's scope includes its
    /// offline signer.
    pub fn includes_participant(self, participant: ParticipantId) -> bool {
        self == Self::Operator
            || self == Self::Participant(participant)
            || Some(self) == participant.get_offline_key_owner().map(Self::Participant)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenEntry {
    name: String,
    sha256: Digest,
    scope: AccessScope,
}

/// The content of `api.access_tokens_file`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AccessTokens {
    #[serde(rename = "token")]
    entries: Vec<TokenEntry>,
}

impl AccessTokens {
    pub fn load(path: &Path) -> Result<Self> {
        check_regular_file(path)?;
        let tokens: Self = read_toml(path)?;
        // Deleting or narrowing one of two entries would otherwise leave the token valid.
        let mut names = BTreeMap::new();
        for entry in &tokens.entries {
            if let Some(name) = names.insert(entry.sha256, &entry.name) {
                let reason = format!("tokens {name:?} and {:?} have the same sha256", entry.name);
                return Err(NodeError::from_invalid_file(path, reason));
            }
        }
        Ok(tokens)
    }

    /// Reads one operator token from `path`, which is created with mode 0600 if it is missing.
    pub fn load_operator_token(path: &Path) -> Result<Self> {
        check_regular_file(path)?;
        if !path.exists() {
            write_secret_file(path, generate_secret().as_bytes())?;
        }
        let contents = read_secret_file(path)?;
        let token = contents.trim();
        if token.len() < MIN_OPERATOR_TOKEN_BYTES {
            let reason = format!(
                "the token has {} bytes, expected at least {MIN_OPERATOR_TOKEN_BYTES}; delete the \
                 file to generate a new one",
                token.len()
            );
            return Err(NodeError::from_invalid_file(path, reason));
        }
        let mut tokens = Self::default();
        tokens.add_token("operator", token, AccessScope::Operator);
        Ok(tokens)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(write_toml(path, self)?)
    }

    /// Adds a random 256-bit token and returns it. It cannot be recovered later.
    pub fn generate_token(&mut self, name: &str, scope: AccessScope) -> Zeroizing<String> {
        let token = generate_secret();
        self.add_token(name, &token, scope);
        token
    }

    fn add_token(&mut self, name: &str, token: &str, scope: AccessScope) {
        self.entries.push(TokenEntry {
            name: name.to_owned(),
            sha256: hash_bytes(token.as_bytes()),
            scope,
        });
    }

    /// Returns the scope of the token whose SHA-256 digest is `digest`. The comparisons take the
    /// same time for every `digest`.
    pub fn find_scope(&self, digest: &Digest) -> Option<AccessScope> {
        let words = split_digest(digest);
        let mut matching_index = u32::MAX;
        for (index, entry) in (0..).zip(&self.entries) {
            matching_index.conditional_assign(&index, split_digest(&entry.sha256).ct_eq(&words));
        }
        self.entries
            .get(matching_index as usize)
            .map(|entry| entry.scope)
    }
}

fn generate_secret() -> Zeroizing<String> {
    Zeroizing::new(hex::encode(generate_seed()))
}

/// Fails for a pipe or a device. Reading one can block forever, and no later revocation would apply.
pub(crate) fn check_regular_file(path: &Path) -> Result<()> {
    match path.exists() && !path.is_file() {
        true => Err(NodeError::from_invalid_file(
            path,
            "expected a regular file",
        )),
        false => Ok(()),
    }
}

fn split_digest(digest: &Digest) -> [u128; 2] {
    let (halves, _) = digest.as_bytes().as_chunks();
    [halves[0], halves[1]].map(u128::from_le_bytes)
}
