//! Access tokens of the HTTP API. `api.access_tokens_file` has only their SHA-256 digests.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use saltmarsh_api::files::{
    read_participant_toml, read_secret_file, write_secret_file, write_toml,
};
use saltmarsh_crypto::{Digest, Zeroizing, generate_seed, hash_bytes, hash_parts};
use saltmarsh_types::ParticipantId;
use serde::{Deserialize, Serialize};

use crate::error::{NodeError, Result};

/// A truncated file must not yield a token that can be guessed.
const MIN_OPERATOR_TOKEN_BYTES: usize = 32;

/// What the holder of a token may see.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AccessScope {
    /// Everything.
    Operator,
    /// Everything except submissions.
    Auditor,
    /// The metrics and the validator's status, but no payment data.
    Metrics,
    /// One participant's accounts, batches and proofs, and data that names no participant.
    Participant(ParticipantId),
}

impl AccessScope {
    pub fn includes_all_participants(self) -> bool {
        matches!(self, Self::Operator | Self::Auditor)
    }

    /// Whether the scope includes the data of `participant`. A participant's scope includes its
    /// offline signer.
    pub fn includes_participant(self, participant: ParticipantId) -> bool {
        self.includes_all_participants()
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
        let tokens: Self = read_participant_toml(path)?;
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

    pub(crate) fn build_index(&self) -> TokenIndex {
        let mut index = TokenIndex {
            salt: generate_seed(),
            scopes: HashMap::new(),
        };
        for entry in &self.entries {
            index
                .scopes
                .insert(index.derive_key(&entry.sha256), entry.scope);
        }
        index
    }
}

/// The scopes by token. Its keys have a secret salt, so the time of a lookup reveals no stored digest.
pub(crate) struct TokenIndex {
    salt: [u8; 32],
    scopes: HashMap<Digest, AccessScope>,
}

impl TokenIndex {
    /// Returns the scope of the token whose SHA-256 digest is `digest`.
    pub fn find_scope(&self, digest: &Digest) -> Option<AccessScope> {
        self.scopes.get(&self.derive_key(digest)).copied()
    }

    fn derive_key(&self, digest: &Digest) -> Digest {
        hash_parts(&[&self.salt, digest.as_bytes()])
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
