//! Adds followers to a generated network.

use std::path::{Path, PathBuf};

use saltmarsh_api::files::{
    ClientFile, FileError, FollowerEntry, read_text, read_toml, replace_file, write_secret_key,
};
use saltmarsh_crypto::{Scheme, SecretKey};
use saltmarsh_node::{FollowersConfig, NodeConfig, REPLICATION_KEY_FILE_NAME, SourceConfig};
use saltmarsh_storage::create_private_directory;
use saltmarsh_types::json::format_public_key;

use crate::credentials::distribute_operator_token;
use crate::endpoints::Endpoints;
use crate::error::{DevnetError, Result};
use crate::layout::{DATA_DIRECTORY_NAME, KEY_DIRECTORY_NAME, NetworkLayout};

/// A node of a generated network that serves followers.
#[derive(Debug, Clone)]
pub struct Source {
    /// The node's layout and its index there.
    layout: NetworkLayout,
    index: usize,
    address: String,
}

/// Writes the key of a node unless it exists, and returns the file of its public half.
fn create_replication_key(layout: &NetworkLayout, index: usize) -> Result<PathBuf> {
    let key_file = layout
        .get_key_directory(index)
        .join(REPLICATION_KEY_FILE_NAME);
    let public_key_file = key_file.with_added_extension("pub");
    if !key_file.exists() {
        let key = SecretKey::generate(Scheme::ml_dsa44());
        create_private_directory(&layout.get_key_directory(index))?;
        let text = format_public_key(key.public_key()) + "\n";
        replace_file(&public_key_file, text.as_bytes())?;
        write_secret_key(&key_file, &key)?;
    }
    Ok(public_key_file)
}

fn copy_public_key(source_file: &Path, destination_file: &Path) -> Result<(), FileError> {
    replace_file(destination_file, read_text(source_file)?.as_bytes())
}

impl Source {
    /// Makes node `index` of `layout` serve followers at the peer addresses of `endpoints`, from its next start.
    pub fn enable(layout: &NetworkLayout, index: usize, endpoints: &Endpoints) -> Result<Self> {
        create_replication_key(layout, index)?;
        let source = Self {
            layout: layout.clone(),
            index,
            address: endpoints.peer_address.clone(),
        };
        create_private_directory(&source.get_follower_directory())?;
        let config_file = layout.get_node_config_file(index);
        let mut config: NodeConfig = read_toml(&config_file)?;
        config.followers = Some(FollowersConfig {
            listen_address: endpoints.peer_listen_address,
            ..FollowersConfig::default()
        });
        config.save(&config_file)?;
        Ok(source)
    }

    /// Returns the directory of the public keys of this source's followers.
    pub fn get_follower_directory(&self) -> PathBuf {
        let directory = self.layout.get_validator_directory(self.index);
        directory.join(FollowersConfig::default().public_key_directory)
    }
}

/// Generates the next follower of the network at `layout`, lists it at `sources`, and returns its index
/// in [`NetworkLayout::to_follower_layout`]. It has the settings of validator 0, and a loopback API.
pub fn generate_follower(
    layout: &NetworkLayout,
    sources: &[Source],
    api_port: u16,
) -> Result<usize> {
    let followers = layout.to_follower_layout();
    let index = followers.count_validators();
    if sources.is_empty() {
        return Err(DevnetError::Config(format!(
            "follower {index} has no sources"
        )));
    }
    let public_key_file = create_replication_key(&followers, index)?;
    let endpoints = Endpoints::new("127.0.0.1", 0, api_port);
    let mut config = NodeConfig {
        key_directory: KEY_DIRECTORY_NAME.into(),
        data_directory: DATA_DIRECTORY_NAME.into(),
        validator_id: None,
        peer: Default::default(),
        followers: None,
        ..read_toml(&layout.get_node_config_file(0))?
    };
    config.api.listen_address = endpoints.api_listen_address;
    (config.api.tls_certificate_file, config.api.tls_key_file) = (None, None);
    for (source_index, source) in sources.iter().enumerate() {
        let listed_file = source.get_follower_directory().join(format!("{index}.pub"));
        copy_public_key(&public_key_file, &listed_file)?;
        let file_name = PathBuf::from(format!("source-{source_index}.pub"));
        copy_public_key(
            &create_replication_key(&source.layout, source.index)?,
            &followers.get_validator_directory(index).join(&file_name),
        )?;
        config.sources.push(SourceConfig {
            address: source.address.clone(),
            public_key_file: file_name,
        });
    }
    config.save(&followers.get_node_config_file(index))?;
    distribute_operator_token(&followers)?;

    let root = NetworkLayout::new("../..");
    let client_file = ClientFile {
        genesis_file: root.get_genesis_file(),
        key_file: Some(root.get_participant_key_file(Default::default())),
        participant: Some(Default::default()),
        confirmation_count: Some(std::num::NonZeroUsize::MIN),
        followers: vec![FollowerEntry {
            url: endpoints.get_api_url(),
            token_file: Some(root.get_operator_token_file()),
        }],
        ..ClientFile::default()
    };
    client_file.write(&followers.get_follower_client_file(index))?;
    Ok(index)
}
