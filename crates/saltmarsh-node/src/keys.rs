//! A validator's key directory: `voting-N.key`, `transport-N.key` and `wal-owner`.
//!
//! It may hold several generations of keys, of which the validator set selects one. It never holds
//! the administration key. `wal-owner` ties the directory to its WAL across key rotations.
//! `validator-id` identifies the validator once the keys that genesis names are deleted.

mod voting_keys;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use saltmarsh_api::files::{
    read_secret_key, read_text, sync_parent_directory, write_secret_file, write_secret_key,
};
use saltmarsh_crypto::{Digest, Scheme, SecretKey, hash_bytes};
use saltmarsh_storage::{DiskFileSystem, Wal, create_private_directory};
use saltmarsh_types::{Validator, ValidatorId, ValidatorKeys};

use crate::error::{IoContext, NodeError, Result};

const VOTING_PREFIX: &str = "voting-";
const TRANSPORT_PREFIX: &str = "transport-";
const KEY_SUFFIX: &str = ".key";
const WAL_OWNER_FILE_NAME: &str = "wal-owner";
const VALIDATOR_ID_FILE_NAME: &str = "validator-id";

/// One generation of the keys that a running validator needs.
#[derive(Debug, Clone)]
pub struct NodeKeys {
    pub voting_key: SecretKey,
    /// Always of the scheme ML-DSA-44.
    pub transport_key: SecretKey,
}

impl NodeKeys {
    fn generate(scheme: Scheme) -> Self {
        Self {
            voting_key: SecretKey::generate(scheme),
            transport_key: SecretKey::generate(Scheme::ml_dsa44()),
        }
    }

    /// Returns the three keys that sign a descriptor.
    pub fn with_administration_key(self, administration_key: SecretKey) -> ValidatorKeys {
        ValidatorKeys {
            administration_key,
            voting_key: self.voting_key,
            transport_key: self.transport_key,
        }
    }
}

/// The result of [`KeyDirectory::remove_retired_keys`].
#[derive(Debug, Default)]
pub struct KeyRetirement {
    pub removed_files: Vec<PathBuf>,
    /// Older files that are unreadable or match no earlier key. A pending change may name them.
    pub unmatched_files: Vec<PathBuf>,
}

/// The path of a key directory. Every method reads the directory again.
#[derive(Debug, Clone)]
pub struct KeyDirectory(PathBuf);

impl KeyDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Generates a new validator's first keys, and its empty WAL in `data_directory` (R1).
    ///
    /// # Errors
    /// Fails if this directory already has keys, or `data_directory` already has a WAL.
    pub fn initialize(&self, scheme: Scheme, data_directory: &Path) -> Result<NodeKeys> {
        create_private_directory(&self.0)?;
        let owner_file = self.0.join(WAL_OWNER_FILE_NAME);
        if self.get_next_generation()? > 0 || owner_file.exists() {
            return Err(NodeError::Config(format!(
                "key_directory {} already belongs to a validator",
                self.0.display()
            )));
        }
        let keys = NodeKeys::generate(scheme);
        let owner = hash_bytes(keys.voting_key.public_key().as_bytes());
        Wal::create(Arc::new(DiskFileSystem::open(data_directory)?), owner)?;
        write_secret_file(&owner_file, format!("{owner}\n").as_bytes())?;
        self.add_keys(&keys)?;
        Ok(keys)
    }

    /// Adds a generation of keys for a rotation. A running node uses them from the first epoch
    /// whose validator set names them.
    pub fn generate_next_keys(&self, scheme: Scheme) -> Result<NodeKeys> {
        let keys = NodeKeys::generate(scheme);
        self.record_origin(&keys.voting_key)?;
        self.add_keys(&keys)?;
        Ok(keys)
    }

    /// Adds a generation that has only a voting key.
    pub fn generate_voting_key(&self, scheme: Scheme) -> Result<SecretKey> {
        let key = SecretKey::generate(scheme);
        self.record_origin(&key)?;
        self.add_generation(&[(VOTING_PREFIX, &key)])?;
        Ok(key)
    }

    /// Returns the keys of the highest generation.
    pub fn read_latest_keys(&self) -> Result<NodeKeys> {
        self.check_key_files()?;
        let take_latest_key = |mut keys: Vec<SecretKey>| keys.pop().expect("keys is not empty");
        Ok(NodeKeys {
            voting_key: take_latest_key(self.read_voting_keys()?),
            transport_key: take_latest_key(self.read_transport_keys()?),
        })
    }

    /// Returns the two keys that `member` names, if this directory has both.
    pub fn find_keys(&self, member: &Validator) -> Result<Option<NodeKeys>> {
        let voting = self.find_key(VOTING_PREFIX, member.voting_key.as_bytes())?;
        let transport = self.find_key(TRANSPORT_PREFIX, &member.transport_key)?;
        Ok(voting
            .zip(transport)
            .map(|((_, voting_key), (_, transport_key))| NodeKeys {
                voting_key,
                transport_key,
            }))
    }

    /// Deletes the generations other than those that `member` names, if `earlier_key_digests` has the
    /// SHA-256 digest of their public key and no entry of `later_entries` names them.
    pub fn remove_retired_keys(
        &self,
        member: &Validator,
        earlier_key_digests: &BTreeSet<Digest>,
        later_entries: &[Validator],
    ) -> Result<KeyRetirement> {
        if self.read_validator_id()?.is_none() {
            write_secret_file(
                &self.0.join(VALIDATOR_ID_FILE_NAME),
                format!("{}\n", member.id).as_bytes(),
            )?;
        }
        let mut retirement = KeyRetirement::default();
        for prefix in [VOTING_PREFIX, TRANSPORT_PREFIX] {
            let find_generation = |entry: &Validator| -> Result<_> {
                let public_key = match prefix {
                    VOTING_PREFIX => entry.voting_key.as_bytes(),
                    _ => &entry.transport_key,
                };
                Ok(self
                    .find_key(prefix, public_key)?
                    .map(|(generation, _)| generation))
            };
            let Some(current_generation) = find_generation(member)? else {
                continue;
            };
            let mut key_files = self.list_key_files(prefix)?;
            key_files.remove(&current_generation);
            for entry in later_entries {
                if let Some(generation) = find_generation(entry)? {
                    key_files.remove(&generation);
                }
            }
            // A replacement can make a lower generation current after a higher one.
            for (&generation, path) in &key_files {
                let is_retired = read_secret_key(path).is_ok_and(|key| {
                    earlier_key_digests.contains(&hash_bytes(key.public_key().as_bytes()))
                });
                if !is_retired {
                    if generation < current_generation {
                        retirement.unmatched_files.push(path.clone());
                    }
                    continue;
                }
                fs::remove_file(path).add_file_context("remove", path)?;
                sync_parent_directory(path)?;
                retirement.removed_files.push(path.clone());
            }
        }
        Ok(retirement)
    }

    /// Returns the usable voting keys, at least one, in ascending order of generation.
    pub fn read_voting_keys(&self) -> Result<Vec<SecretKey>> {
        self.read_keys(VOTING_PREFIX)
    }

    /// Returns the usable transport keys, at least one, in ascending order of generation.
    pub fn read_transport_keys(&self) -> Result<Vec<SecretKey>> {
        self.read_keys(TRANSPORT_PREFIX)
    }

    /// Fails if any key file is unusable. Other methods skip such a file if they find their key.
    pub fn check_key_files(&self) -> Result<()> {
        for prefix in [VOTING_PREFIX, TRANSPORT_PREFIX] {
            for path in self.list_key_files(prefix)?.values() {
                read_key_file(prefix, path)?;
            }
        }
        Ok(())
    }

    /// Returns the SHA-256 digest of each voting and transport public key that the validator can
    /// read. Only a new or changed file is decoded.
    pub fn list_key_digests(&self) -> Vec<Digest> {
        type ChangeTime = (i64, i64);
        static DIGESTS: Mutex<BTreeMap<PathBuf, (ChangeTime, Digest)>> =
            Mutex::new(BTreeMap::new());
        let get_digest = |path: PathBuf| {
            // Unlike the modification time, this also changes with the owner and the mode.
            let metadata = path.metadata().ok()?;
            let changed_at = (metadata.ctime(), metadata.ctime_nsec());
            let mut digests = DIGESTS.lock();
            if digests.get(&path).is_none_or(|entry| entry.0 != changed_at) {
                let digest = hash_bytes(read_secret_key(&path).ok()?.public_key().as_bytes());
                digests.insert(path.clone(), (changed_at, digest));
            }
            Some(digests[&path].1)
        };
        [VOTING_PREFIX, TRANSPORT_PREFIX]
            .into_iter()
            .flat_map(|prefix| {
                self.list_key_files(prefix)
                    .unwrap_or_default()
                    .into_values()
            })
            .filter_map(get_digest)
            .collect()
    }

    /// Returns the `owner` of this validator's WAL: the hash of its first voting public key.
    pub fn read_wal_owner(&self) -> Result<Digest> {
        let path = self.0.join(WAL_OWNER_FILE_NAME);
        let owner = read_text(&path)?.trim().parse();
        owner.map_err(|error| NodeError::from_invalid_file(&path, error))
    }

    /// Returns the ID that [`Self::remove_retired_keys`] recorded, if any.
    pub(crate) fn read_validator_id(&self) -> Result<Option<ValidatorId>> {
        let path = self.0.join(VALIDATOR_ID_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        let id = read_text(&path)?.trim().parse().map(Some);
        id.map_err(|error| NodeError::from_invalid_file(&path, error))
    }

    fn add_keys(&self, keys: &NodeKeys) -> Result<()> {
        self.add_generation(&[
            (VOTING_PREFIX, &keys.voting_key),
            (TRANSPORT_PREFIX, &keys.transport_key),
        ])
    }

    fn add_generation(&self, keys_by_prefix: &[(&str, &SecretKey)]) -> Result<()> {
        let generation = self.get_next_generation()?;
        for (prefix, key) in keys_by_prefix {
            write_secret_key(
                &self.0.join(format!("{prefix}{generation}{KEY_SUFFIX}")),
                key,
            )?;
        }
        Ok(())
    }

    /// Returns the generation and the secret key of `public_key`.
    fn find_key(&self, prefix: &str, public_key: &[u8]) -> Result<Option<(u32, SecretKey)>> {
        let mut result = Ok(None);
        for (generation, path) in self.list_key_files(prefix)? {
            match read_key_file(prefix, &path) {
                Ok(key) if key.public_key().as_bytes() == public_key => {
                    return Ok(Some((generation, key)));
                }
                Ok(_) => {}
                Err(error) => result = result.and(Err(error)),
            }
        }
        result
    }

    fn get_next_generation(&self) -> Result<u32> {
        let mut files = self.list_key_files(VOTING_PREFIX)?;
        files.extend(self.list_key_files(TRANSPORT_PREFIX)?);
        Ok(files
            .pop_last()
            .map_or(0, |(generation, _)| generation.saturating_add(1)))
    }

    fn read_keys(&self, prefix: &str) -> Result<Vec<SecretKey>> {
        let files = self.list_key_files(prefix)?;
        let (keys, errors): (Vec<_>, Vec<_>) = files
            .values()
            .map(|path| read_key_file(prefix, path))
            .partition(Result::is_ok);
        if keys.is_empty() {
            errors.into_iter().next().transpose()?;
            let reason = format!("it has no {prefix}N{KEY_SUFFIX}");
            return Err(NodeError::from_invalid_file(&self.0, reason));
        }
        keys.into_iter().collect()
    }

    /// Returns the key files that start with `prefix`, by generation.
    fn list_key_files(&self, prefix: &str) -> Result<BTreeMap<u32, PathBuf>> {
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(&self.0).add_file_context("list", &self.0)? {
            let entry = entry.add_file_context("list", &self.0)?;
            let generation = entry.file_name().to_str().and_then(|name| {
                name.strip_prefix(prefix)?
                    .strip_suffix(KEY_SUFFIX)?
                    .parse()
                    .ok()
            });
            files.extend(generation.map(|generation: u32| (generation, entry.path())));
        }
        Ok(files)
    }
}

fn read_key_file(prefix: &str, path: &Path) -> Result<SecretKey> {
    let (key, expected) = (read_secret_key(path)?, Scheme::ml_dsa44());
    if prefix == TRANSPORT_PREFIX && key.scheme() != expected {
        let reason = format!(
            "a transport key has scheme {}, expected {expected}",
            key.scheme()
        );
        return Err(NodeError::from_invalid_file(path, reason));
    }
    Ok(key)
}
