//! A generated network directory, and the validator sets derived from its genesis.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::format::codec::Reader;
use crate::format::validators::{Genesis, ValidatorSet};
use crate::http::{Endpoint, build_client};

#[derive(Deserialize)]
struct ClientConfig {
    ca_file: Option<PathBuf>,
    #[serde(default)]
    endpoint: Vec<EndpointConfig>,
    #[serde(default)]
    follower: Vec<FollowerConfig>,
}

#[derive(Deserialize)]
struct FollowerConfig {
    url: String,
    token_file: Option<PathBuf>,
}

#[derive(Deserialize)]
struct EndpointConfig {
    validator: u32,
    url: Option<String>,
    token_file: Option<PathBuf>,
}

fn read_text(path: &Path) -> Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim().to_owned())
}

pub fn load_genesis(network_directory: &Path) -> Result<Genesis> {
    let genesis =
        Genesis::from_json(read_text(&network_directory.join("genesis.json"))?.as_bytes())
            .context("genesis.json is invalid")?;
    ensure!(
        !genesis.validators.is_empty() && genesis.list_accounts().next().is_some(),
        "genesis.json has no validator or no account"
    );
    Ok(genesis)
}

pub struct Network {
    directory: PathBuf,
    pub genesis: Genesis,
    /// The members of genesis, indexed by ID, and then the followers of `client.toml`.
    pub endpoints: Vec<Endpoint>,
    /// Verified sets, indexed by epoch.
    validator_sets: Mutex<Vec<Arc<ValidatorSet>>>,
}

impl Network {
    pub fn load(directory: &Path) -> Result<Self> {
        let genesis = load_genesis(directory)?;
        let config: ClientConfig = toml::from_str(&read_text(&directory.join("client.toml"))?)
            .context("client.toml is invalid")?;
        let read_optional_file = |path: Option<&PathBuf>| {
            path.map(|path| read_text(&directory.join(path)))
                .transpose()
        };
        let ca_pem = read_optional_file(config.ca_file.as_ref())?;
        let ca_pem = ca_pem.as_deref().map(str::as_bytes);
        let (interactive_client, download_client) = (build_client(ca_pem)?, build_client(ca_pem)?);
        let mut endpoints = Vec::new();
        for validator in &genesis.validators {
            let entry = config
                .endpoint
                .iter()
                .find(|entry| entry.validator == validator.id);
            endpoints.push(Endpoint {
                url: entry
                    .and_then(|entry| entry.url.as_ref())
                    .unwrap_or(&validator.api_url)
                    .clone(),
                token: read_optional_file(entry.and_then(|entry| entry.token_file.as_ref()))?,
                interactive_client: interactive_client.clone(),
                download_client: download_client.clone(),
            });
        }
        for follower in &config.follower {
            endpoints.push(Endpoint {
                url: follower.url.clone(),
                token: read_optional_file(follower.token_file.as_ref())?,
                ..endpoints[0].clone()
            });
        }
        let validator_sets = Mutex::new(vec![Arc::new(genesis.build_validator_set())]);
        Ok(Self {
            directory: directory.to_owned(),
            genesis,
            endpoints,
            validator_sets,
        })
    }

    pub fn is_follower(&self, server: u32) -> bool {
        server as usize >= self.genesis.validators.len()
    }

    pub fn read_participant_key(&self, participant: u32) -> Result<Vec<u8>> {
        let path = self
            .directory
            .join(format!("participants/{participant}.key"));
        let text = read_text(&path)?;
        let key = text
            .strip_prefix("saltmarsh-secret-key-v1:falcon-512:")
            .and_then(|key| hex::decode(key).ok());
        key.with_context(|| format!("{} is not a Falcon-512 secret key", path.display()))
    }

    /// Returns the set of `epoch`, after downloading any missing transition from `validator`.
    ///
    /// Returns `None` if a download fails, and an error if a transition is invalid.
    pub async fn fetch_validator_set(
        &self,
        epoch: u64,
        validator: u32,
    ) -> Result<Option<Arc<ValidatorSet>>> {
        loop {
            let latest_set = {
                let sets = self.validator_sets.lock();
                Arc::clone(&sets[(epoch as usize).min(sets.len() - 1)])
            };
            if latest_set.epoch == epoch {
                return Ok(Some(latest_set));
            }
            let path = format!("/v1/transitions/{}", latest_set.epoch);
            let Ok(transition) = self.endpoints[validator as usize]
                .download_body(&path)
                .await
            else {
                return Ok(None);
            };
            let next_set =
                Reader::decode_all(&transition, |reader| latest_set.verify_transition(reader))?;
            let mut sets = self.validator_sets.lock();
            if sets.len() as u64 == next_set.epoch {
                sets.push(Arc::new(next_set));
            }
        }
    }
}
