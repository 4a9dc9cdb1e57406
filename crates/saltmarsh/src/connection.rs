//! The arguments with which commands reach a network.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result};
use saltmarsh_api::files::ClientFile;
use saltmarsh_client::keys::Passphrase;
use saltmarsh_client::{Client, ClientOptions, EndpointOptions, Participant, read_genesis};
use saltmarsh_types::{Genesis, Height, ParticipantId, Validator, ValidatorId};

use crate::deadline::Deadline;

const DEFAULT_CONFIG_FILES: [&str; 2] = ["client.toml", "devnet/client.toml"];

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// Client configuration [default: client.toml, or else devnet/client.toml]
    #[arg(
        long,
        global = true,
        help_heading = "Connection",
        env = "SALTMARSH_CONFIG",
        value_name = "FILE"
    )]
    config: Option<PathBuf>,
    /// Read from this validator only, and submit to it first
    #[arg(long, global = true, help_heading = "Connection", value_name = "ID")]
    pub validator: Option<ValidatorId>,
    /// Read only from a validator that has finalized this height
    #[arg(
        long,
        global = true,
        help_heading = "Connection",
        value_name = "HEIGHT",
        conflicts_with = "validator"
    )]
    min_height: Option<Height>,
    /// Timeout of each step, including retries. For `hold` and a single payment, also of the whole command [default: 15 per read, 120 per submission]
    #[arg(long, global = true, help_heading = "Connection", value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    timeout_s: Option<u32>,
    /// A command with several clients prompts once.
    #[arg(skip)]
    passphrase: OnceLock<Passphrase>,
}

impl ConnectionArguments {
    pub fn build_client(&self) -> Result<Client> {
        let (genesis, options) = self.read_options()?;
        let has_session_key = options.uses_sessions() && options.session_key.is_some();
        let client = self.create_client(genesis, options)?;
        // A prompt for the key's passphrase must not count toward a request's timeout.
        match has_session_key {
            true => Ok(self.load_participant(client)?.client().clone()),
            false => Ok(client),
        }
    }

    /// Call it after the key is loaded, because a prompt for its passphrase must not count.
    pub fn start_deadline(&self) -> Deadline {
        Deadline::start(
            self.timeout_s
                .map(|timeout_s| Duration::from_secs(timeout_s.into())),
        )
    }

    /// Returns a client that does not load the configured key, for a signer with another one.
    pub fn build_keyless_client(&self) -> Result<Client> {
        let (genesis, mut options) = self.read_options()?;
        options.session_key = None;
        self.create_client(genesis, options)
    }

    fn create_client(&self, genesis: Genesis, options: ClientOptions) -> Result<Client> {
        let client = Client::new(genesis, options)?;
        client.raise_min_height(self.min_height.unwrap_or_default());
        Ok(self
            .validator
            .map_or(client.clone(), |validator| client.pin_validator(validator)))
    }

    /// Returns a client without a token for `validator`, at its own API URL.
    pub fn build_candidate_client(&self, validator: &Validator) -> Result<Client> {
        let (genesis, mut options) = self.read_options()?;
        options.session_key = None;
        options.endpoints = vec![EndpointOptions {
            validator: validator.id,
            url: Some(validator.api_url.clone()),
            token: None,
        }];
        Ok(Client::new(genesis, options)?.pin_validator(validator.id))
    }

    pub fn build_participant(&self) -> Result<Participant> {
        self.load_participant(self.build_keyless_client()?)
    }

    fn load_participant(&self, client: Client) -> Result<Participant> {
        let get_passphrase = |location: &Path| {
            if let Some(passphrase) = self.passphrase.get() {
                return Ok(passphrase.clone());
            }
            let passphrase = crate::keys::read_passphrase(location)?;
            Ok(self.passphrase.get_or_init(|| passphrase).clone())
        };
        let config_file = self.find_config_file()?;
        Ok(Participant::from_client_with_prompt(
            client,
            config_file,
            get_passphrase,
        )?)
    }

    /// Returns the configured participant, or the authority for a key without a participant.
    pub fn find_signer(&self) -> Result<Option<ParticipantId>> {
        let file = ClientFile::read(self.find_config_file()?)?;
        Ok(file
            .participant
            .or(file.get_key_location().map(|_| ParticipantId::AUTHORITY)))
    }

    pub fn get_signer(&self) -> Result<ParticipantId> {
        self.find_signer()?
            .context("the configuration names no participant; pass --participant")
    }

    fn read_options(&self) -> Result<(Genesis, ClientOptions)> {
        let file = ClientFile::read(self.find_config_file()?)?;
        let mut options = ClientOptions::from_file(&file)?;
        if let Some(timeout_s) = self.timeout_s {
            options.read_timeout = Duration::from_secs(timeout_s.into());
            options.submit_timeout = options.read_timeout;
        }
        Ok((read_genesis(&file.genesis_file)?, options))
    }

    fn find_config_file(&self) -> Result<&Path> {
        self.config
            .as_deref()
            .or_else(|| DEFAULT_CONFIG_FILES.into_iter().map(Path::new).find(|path| path.exists()))
            .context("no client configuration: pass --config FILE, set SALTMARSH_CONFIG, or run `saltmarsh devnet` in this directory")
    }
}

/// Runs `future` on a new single-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .context("cannot start the runtime")?;
    let result = runtime.block_on(future);
    // A pending name lookup for an unused validator must not delay the exit.
    runtime.shutdown_background();
    result
}
