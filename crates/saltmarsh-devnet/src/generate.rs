//! Writes every file of a network: genesis, keys, WALs and configurations.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use saltmarsh_api::files::{ClientFile, EndpointEntry, write_json, write_secret_key};
use saltmarsh_crypto::{Scheme, SecretKey};
use saltmarsh_node::{KeyDirectory, NodeConfig, read_clocks};
use saltmarsh_storage::create_private_directory;
use saltmarsh_types::{
    AccountRange, DescriptorFields, Genesis, GenesisFields, Height, MAX_PARTICIPANTS,
    MAX_VALIDATORS, Parameters, Participant, ParticipantId, ProtocolVersion, ValidatorId,
    ValidatorKeys,
};

use crate::credentials::{CertificateAuthority, distribute_operator_token, generate_access_tokens};
use crate::endpoints::{Endpoints, PortReservation};
use crate::error::{DevnetError, Result};
use crate::layout::{
    DATA_DIRECTORY_NAME, KEY_DIRECTORY_NAME, NetworkLayout, format_participant_name,
};

/// Input of [`generate_network`].
#[derive(Debug, Clone)]
pub struct NetworkSpec {
    /// It is created if necessary, and must not contain a network.
    pub output_directory: PathBuf,
    pub validator_count: usize,
    /// One entry per validator. `None` reserves loopback ports.
    pub endpoints: Option<Vec<Endpoints>>,
    /// Whether participants have their own access tokens on loopback too, instead of the operator's.
    pub has_loopback_tokens: bool,
    pub network_name: String,
    /// The genesis block's Unix time.
    pub timestamp_ms: u64,
    pub currency: String,
    pub currency_scale: u8,
    pub scheme: Scheme,
    pub protocol_version: ProtocolVersion,
    pub parameters: Parameters,
    pub participant_count: u32,
    /// The participants own consecutive ranges of accounts, whose sizes differ by at most 1.
    pub account_count: u32,
    pub initial_balance: u64,
    /// The settings of every validator. Its paths and listen addresses are replaced.
    pub node_config: NodeConfig,
}

impl NetworkSpec {
    /// Returns the specification of a loopback network with 4 participants and 1,000 accounts.
    pub fn new(output_directory: impl Into<PathBuf>, validator_count: usize) -> Self {
        Self {
            output_directory: output_directory.into(),
            validator_count,
            endpoints: None,
            has_loopback_tokens: false,
            network_name: "devnet".to_owned(),
            timestamp_ms: read_clocks().unix_ms,
            currency: "EUR".to_owned(),
            currency_scale: 2,
            scheme: Scheme::falcon512(),
            protocol_version: ProtocolVersion::LATEST,
            parameters: Parameters::for_new_network(),
            participant_count: 4,
            account_count: 1000,
            initial_balance: 100_000_000,
            node_config: NodeConfig::default(),
        }
    }

    fn validate(&self) -> Result<()> {
        let max_participants = MAX_PARTICIPANTS.min(self.account_count as usize);
        let validator_count = self.validator_count;
        let endpoint_count = self.endpoints.as_ref().map_or(validator_count, Vec::len);
        for (field, value, range) in [
            ("validator_count", validator_count, 1..=MAX_VALIDATORS),
            (
                "the length of endpoints",
                endpoint_count,
                validator_count..=validator_count,
            ),
            (
                "participant_count, which account_count limits,",
                self.participant_count as usize,
                1..=max_participants,
            ),
        ] {
            if !range.contains(&value) {
                let (minimum, maximum) = range.into_inner();
                return Err(DevnetError::Config(format!(
                    "{field} is {value}, outside the range {minimum} to {maximum}"
                )));
            }
        }
        Ok(())
    }
}

/// Output of [`generate_network`]. Everything but the port reservation is also on disk.
#[derive(Debug)]
pub struct GeneratedNetwork {
    pub layout: NetworkLayout,
    pub genesis: Genesis,
    pub authority_key: SecretKey,
    pub participant_keys: Vec<SecretKey>,
    pub validator_keys: Vec<ValidatorKeys>,
    /// Present unless the specification had `endpoints`. Keep it while the validators run.
    pub port_reservation: Option<PortReservation>,
}

/// Generates a network with new random keys in `spec.output_directory`.
pub fn generate_network(spec: &NetworkSpec) -> Result<GeneratedNetwork> {
    spec.validate()?;
    let layout = NetworkLayout::new(&spec.output_directory);
    if layout.get_genesis_file().exists() || layout.get_participant_directory().exists() {
        return Err(DevnetError::Config(format!(
            "output_directory {} already contains a network",
            spec.output_directory.display()
        )));
    }
    let (endpoints, port_reservation) = match &spec.endpoints {
        Some(endpoints) => (endpoints.clone(), None),
        None => {
            let reservation = PortReservation::new(2 * spec.validator_count)?;
            (reservation.list_endpoints(), Some(reservation))
        }
    };

    create_private_directory(&layout.get_participant_directory())?;
    create_private_directory(&layout.get_administration_directory())?;
    let has_tls = endpoints.iter().any(Endpoints::requires_tls);
    let has_participant_tokens = has_tls || spec.has_loopback_tokens;
    let mut signers: Vec<_> = (0..spec.participant_count).map(ParticipantId).collect();
    signers.push(ParticipantId::AUTHORITY);
    let participant_keys = signers.par_iter().map(|&signer| {
        let key = SecretKey::generate(spec.scheme);
        write_secret_key(&layout.get_participant_key_file(signer), &key)?;
        let config_file = layout.get_participant_config_file(signer);
        let root = NetworkLayout::new(if signer == ParticipantId::AUTHORITY {
            ""
        } else {
            ".."
        });
        let token_file = match has_participant_tokens {
            true => root.get_participant_token_file(signer),
            false => root.get_operator_token_file(),
        };
        build_client_file(spec, &root, signer, &token_file, has_tls).write(&config_file)?;
        Ok(key)
    });
    let mut participant_keys: Vec<_> = participant_keys.collect::<Result<_>>()?;
    let authority_key = participant_keys
        .pop()
        .expect("signers ends with the authority");

    let mut issuer = None;
    if has_participant_tokens {
        generate_access_tokens(&layout, &signers)?;
    }
    if has_tls {
        issuer = Some(CertificateAuthority::generate(&layout.get_tls_ca_file())?);
    }
    let validator_keys = endpoints.par_iter().enumerate().map(|(index, endpoints)| {
        let issuer = issuer.as_ref().filter(|_| endpoints.requires_tls());
        generate_validator(spec, &layout, index, endpoints, issuer)
    });
    let validator_keys: Vec<_> = validator_keys.collect::<Result<_>>()?;

    distribute_operator_token(&layout)?;

    let genesis = build_genesis(
        spec,
        &endpoints,
        &validator_keys,
        &participant_keys,
        &authority_key,
    )?;
    write_json(&layout.get_genesis_file(), &genesis)?;
    let root = NetworkLayout::new("");
    build_client_file(
        spec,
        &root,
        ParticipantId(0),
        &root.get_operator_token_file(),
        has_tls,
    )
    .write(&layout.get_client_config_file())?;
    Ok(GeneratedNetwork {
        layout,
        genesis,
        authority_key,
        participant_keys,
        validator_keys,
        port_reservation,
    })
}

/// `root` is the network's directory relative to the file.
fn build_client_file(
    spec: &NetworkSpec,
    root: &NetworkLayout,
    signer: ParticipantId,
    token_file: &Path,
    has_tls: bool,
) -> ClientFile {
    ClientFile {
        confirmation_count: None,
        genesis_file: root.get_genesis_file(),
        participant: (signer != ParticipantId::AUTHORITY).then_some(signer),
        key_file: Some(root.get_participant_key_file(signer)),
        key_uri: None,
        passphrase_file: None,
        ca_file: has_tls.then(|| root.get_tls_ca_file()),
        endpoints: (0..spec.validator_count as u32)
            .map(|id| EndpointEntry {
                validator: ValidatorId(id),
                url: None,
                token_file: Some(token_file.to_owned()),
            })
            .collect(),
        followers: Vec::new(),
    }
}

fn generate_validator(
    spec: &NetworkSpec,
    layout: &NetworkLayout,
    index: usize,
    endpoints: &Endpoints,
    issuer: Option<&CertificateAuthority>,
) -> Result<ValidatorKeys> {
    let node_keys = KeyDirectory::new(layout.get_key_directory(index))
        .initialize(spec.scheme, &layout.get_data_directory(index))?;
    let administration_key = SecretKey::generate(spec.scheme);
    write_secret_key(
        &layout.get_administration_key_file(index),
        &administration_key,
    )?;

    let relative_layout = NetworkLayout::new("../..");
    let mut config = NodeConfig {
        genesis_file: relative_layout.get_genesis_file(),
        key_directory: KEY_DIRECTORY_NAME.into(),
        data_directory: DATA_DIRECTORY_NAME.into(),
        validator_id: Some(ValidatorId(index as u32)),
        ..spec.node_config.clone()
    };
    config.peer.listen_address = endpoints.peer_listen_address;
    config.api.listen_address = endpoints.api_listen_address;
    if let Some(issuer) = issuer {
        let directory = layout.get_validator_directory(index);
        issuer.issue_certificate(endpoints, &directory, &mut config.api)?;
    }
    if issuer.is_some() || spec.has_loopback_tokens {
        config.api.access_tokens_file = Some(relative_layout.get_access_tokens_file());
    }
    config.validate()?;
    config.save(&layout.get_node_config_file(index))?;
    Ok(node_keys.with_administration_key(administration_key))
}

fn build_genesis(
    spec: &NetworkSpec,
    endpoints: &[Endpoints],
    validator_keys: &[ValidatorKeys],
    participant_keys: &[SecretKey],
    authority_key: &SecretKey,
) -> Result<Genesis> {
    let validators = (0..)
        .zip(endpoints)
        .zip(validator_keys)
        .map(|((id, endpoints), keys)| {
            let name = format!("validator-{id}");
            DescriptorFields::new(
                &name,
                &endpoints.peer_address,
                &endpoints.get_api_url(),
                keys,
            )
            .into_validator(ValidatorId(id), Height(0))
        });
    let min_account_count = spec.account_count / spec.participant_count;
    let larger_range_count = spec.account_count % spec.participant_count;
    let (participants, accounts) = (0..)
        .zip(participant_keys)
        .map(|(id, key)| {
            let owner = ParticipantId(id);
            let participant = Participant {
                name: format_participant_name(owner),
                public_key: key.public_key().clone(),
            };
            let accounts = AccountRange {
                owner,
                account_count: min_account_count + u32::from(id < larger_range_count),
                initial_balance: spec.initial_balance,
            };
            (participant, accounts)
        })
        .unzip();
    Ok(Genesis::new(GenesisFields {
        network_name: spec.network_name.clone(),
        timestamp_ms: spec.timestamp_ms,
        currency: spec.currency.clone(),
        currency_scale: spec.currency_scale,
        protocol_version: spec.protocol_version,
        parameters: spec.parameters,
        authority: authority_key.public_key().clone().into(),
        scheme: spec.scheme,
        validators: validators.collect(),
        participants,
        accounts,
    })?)
}
