//! The paths of a generated network. Its files refer to each other by relative paths, so the
//! directory can be copied to other machines.

use std::path::{Path, PathBuf};

use saltmarsh_api::files::OPERATOR_TOKEN_FILE_NAME;
use saltmarsh_types::ParticipantId;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NetworkLayout {
    directory: PathBuf,
    /// Whether the indexes of nodes are those of followers instead of validators.
    pub(crate) has_follower_indexes: bool,
}

impl NetworkLayout {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            has_follower_indexes: false,
        }
    }

    /// Returns a layout whose methods for validators, and whose [`LocalCluster`](crate::LocalCluster),
    /// apply to the network's followers.
    pub fn to_follower_layout(&self) -> Self {
        Self {
            has_follower_indexes: true,
            ..self.clone()
        }
    }

    /// Returns the client configuration of participant 0 that uses only follower `index`.
    pub fn get_follower_client_file(&self, index: usize) -> PathBuf {
        let directory = self.to_follower_layout().get_validator_directory(index);
        directory.join("client.toml")
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_genesis_file(&self) -> PathBuf {
        self.directory.join("genesis.json")
    }

    /// Returns the client configuration of participant 0, with the operator's access token.
    pub fn get_client_config_file(&self) -> PathBuf {
        self.directory.join("client.toml")
    }

    pub fn get_participant_directory(&self) -> PathBuf {
        self.directory.join("participants")
    }

    /// Here and below, `participant` may be [`ParticipantId::AUTHORITY`].
    pub fn get_participant_key_file(&self, participant: ParticipantId) -> PathBuf {
        match participant {
            ParticipantId::AUTHORITY => self.directory.join("authority.key"),
            _ => self
                .get_participant_directory()
                .join(format!("{participant}.key")),
        }
    }

    pub fn get_participant_config_file(&self, participant: ParticipantId) -> PathBuf {
        self.get_participant_key_file(participant)
            .with_extension("toml")
    }

    /// Returns the directory of the administration keys, which no validator process reads.
    pub fn get_administration_directory(&self) -> PathBuf {
        self.directory.join("administration")
    }

    pub fn get_administration_key_file(&self, index: usize) -> PathBuf {
        self.get_administration_directory()
            .join(format!("{index}.key"))
    }

    /// The file exists only in a network with TLS or `has_loopback_tokens`.
    pub fn get_participant_token_file(&self, participant: ParticipantId) -> PathBuf {
        self.get_participant_key_file(participant)
            .with_extension("token")
    }

    pub fn get_operator_token_file(&self) -> PathBuf {
        self.directory.join(OPERATOR_TOKEN_FILE_NAME)
    }

    pub fn get_access_tokens_file(&self) -> PathBuf {
        self.directory.join("access-tokens.toml")
    }

    pub fn get_tls_ca_file(&self) -> PathBuf {
        self.directory.join("tls-ca.pem")
    }

    pub fn get_validator_directory(&self, index: usize) -> PathBuf {
        let name = if self.has_follower_indexes {
            "followers"
        } else {
            "validators"
        };
        self.directory.join(name).join(index.to_string())
    }

    pub fn get_node_config_file(&self, index: usize) -> PathBuf {
        self.get_validator_directory(index).join("node.toml")
    }

    pub fn get_key_directory(&self, index: usize) -> PathBuf {
        self.get_validator_directory(index).join(KEY_DIRECTORY_NAME)
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.get_validator_directory(index)
            .join(DATA_DIRECTORY_NAME)
    }

    pub fn get_log_file(&self, index: usize) -> PathBuf {
        self.get_validator_directory(index).join("node.log")
    }

    /// Counts the consecutive validators, from index 0, that have a configuration file.
    pub fn count_validators(&self) -> usize {
        (0..)
            .take_while(|&index| self.get_node_config_file(index).exists())
            .count()
    }
}

pub(crate) const KEY_DIRECTORY_NAME: &str = "keys";
pub(crate) const DATA_DIRECTORY_NAME: &str = "data";

pub(crate) fn format_participant_name(participant: ParticipantId) -> String {
    match participant {
        ParticipantId::AUTHORITY => "authority".to_owned(),
        _ => format!("participant-{participant}"),
    }
}
