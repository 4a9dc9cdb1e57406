//! TLS certificates and access tokens for a generated network.

use std::path::Path;

use rayon::prelude::*;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
};
use saltmarsh_api::files::{FileError, read_secret_file, replace_file, write_secret_file};
use saltmarsh_node::{AccessScope, AccessTokens, ApiConfig, NodeConfig};
use saltmarsh_types::ParticipantId;

use crate::endpoints::Endpoints;
use crate::error::{DevnetError, Result};
use crate::layout::{KEY_DIRECTORY_NAME, NetworkLayout, format_participant_name};

/// The library's default, P-384, makes each handshake several times as expensive.
const CERTIFICATE_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

/// Every generated certificate is also valid for this name, which readiness probes use.
pub(crate) const LOCAL_SERVER_NAME: &str = "localhost";

/// A certificate authority whose key is never written to disk.
pub(crate) struct CertificateAuthority(CertifiedIssuer<'static, KeyPair>);

impl CertificateAuthority {
    /// Generates the authority and writes its certificate to `certificate_file`.
    pub fn generate(certificate_file: &Path) -> Result<Self> {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters
            .distinguished_name
            .push(DnType::CommonName, "Saltmarsh API CA");
        let issuer = KeyPair::generate_for(CERTIFICATE_ALGORITHM)
            .and_then(|key| CertifiedIssuer::self_signed(parameters, key))
            .map_err(|error| FileError::invalid(certificate_file, error))?;
        replace_file(certificate_file, issuer.pem().as_bytes())?;
        Ok(Self(issuer))
    }

    /// Writes a key and a certificate chain for `endpoints` under `validator_directory`, and sets their
    /// relative paths in `config`.
    pub fn issue_certificate(
        &self,
        endpoints: &Endpoints,
        validator_directory: &Path,
        config: &mut ApiConfig,
    ) -> Result<()> {
        let host = &endpoints.api_host;
        let (key, chain) = self.sign_certificate(endpoints).map_err(|error| {
            DevnetError::Config(format!(
                "cannot issue a certificate for api_host {host:?}: {error}"
            ))
        })?;
        let key_file = config
            .tls_key_file
            .insert(Path::new(KEY_DIRECTORY_NAME).join("tls-key.pem"));
        write_secret_file(
            &validator_directory.join(key_file),
            key.serialize_pem().as_bytes(),
        )?;
        let chain_file = config
            .tls_certificate_file
            .insert("tls-certificate.pem".into());
        Ok(replace_file(
            &validator_directory.join(chain_file),
            chain.as_bytes(),
        )?)
    }

    fn sign_certificate(&self, endpoints: &Endpoints) -> Result<(KeyPair, String), rcgen::Error> {
        let key = KeyPair::generate_for(CERTIFICATE_ALGORITHM)?;
        let host = endpoints.api_host.as_str();
        let mut names = vec![host.to_owned(), LOCAL_SERVER_NAME.to_owned()];
        names.extend_from_slice(&endpoints.api_aliases);
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, host);
        parameters.use_authority_key_identifier_extension = true;
        let chain = parameters.signed_by(&key, &self.0)?.pem() + &self.0.pem();
        Ok((key, chain))
    }
}

/// Writes one token for the operator and one for each of `participants`, and the file of digests.
pub(crate) fn generate_access_tokens(
    layout: &NetworkLayout,
    participants: &[ParticipantId],
) -> Result<()> {
    let mut access_tokens = AccessTokens::load_operator_token(&layout.get_operator_token_file())?;
    let mut token_files = Vec::new();
    for &participant in participants {
        let name = format_participant_name(participant);
        token_files.push((
            layout.get_participant_token_file(participant),
            access_tokens.generate_token(&name, AccessScope::Participant(participant)),
        ));
    }
    token_files
        .par_iter()
        .try_for_each(|(path, token)| write_secret_file(path, token.as_bytes()))?;
    Ok(access_tokens.save(&layout.get_access_tokens_file())?)
}

/// Copies the network's operator token, which is generated if necessary, to each validator that
/// has no token yet.
pub fn distribute_operator_token(layout: &NetworkLayout) -> Result<()> {
    AccessTokens::load_operator_token(&layout.get_operator_token_file())?;
    let token = read_secret_file(&layout.get_operator_token_file())?;
    (0..layout.count_validators())
        .into_par_iter()
        .try_for_each(|index| {
            let config = NodeConfig::load(&layout.get_node_config_file(index))?;
            if config.api.access_tokens_file.is_none() && !config.get_token_file().exists() {
                write_secret_file(&config.get_token_file(), token.as_bytes())?;
            }
            Ok(())
        })
}
