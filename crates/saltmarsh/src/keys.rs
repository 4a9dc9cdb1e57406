//! Opens keys, with the passphrase or PIN from a file or the terminal.

use std::io::IsTerminal;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use saltmarsh_api::files::read_text;
use saltmarsh_client::keys::{Passphrase, load_signer, parse_public_key, read_passphrase_file};
use saltmarsh_client::{ConfigError, PublicKey, Signer};

const PASSPHRASE_FILE_VARIABLE: &str = "SALTMARSH_PASSPHRASE_FILE";

/// Opens a key file or a PKCS#11 URI.
pub fn open_signer(location: &Path) -> Result<Arc<dyn Signer>> {
    Ok(load_signer(location, || read_passphrase(location))?)
}

pub fn read_public_key(path: &Path) -> Result<PublicKey> {
    parse_public_key(&read_text(path)?)
        .with_context(|| format!("{} is not a public key file", path.display()))
}

/// Returns the passphrase or PIN of the key at `location`.
pub fn read_passphrase(location: &Path) -> Result<Passphrase, ConfigError> {
    request_passphrase(location, || {
        prompt_user(&format!("Passphrase or PIN of {}: ", location.display()))
    })
}

pub fn read_new_passphrase(location: &Path) -> Result<Passphrase, ConfigError> {
    request_passphrase(location, || {
        let passphrase = prompt_user(&format!("New passphrase of {}: ", location.display()))?;
        match passphrase == prompt_user("Repeat it: ")? {
            true => Ok(passphrase),
            false => Err(ConfigError::Key("the passphrases differ".into())),
        }
    })
}

fn request_passphrase(
    location: &Path,
    read_terminal: impl FnOnce() -> Result<Passphrase, ConfigError>,
) -> Result<Passphrase, ConfigError> {
    match std::env::var_os(PASSPHRASE_FILE_VARIABLE).filter(|path| !path.is_empty()) {
        Some(path) => read_passphrase_file(path.as_ref()),
        None if std::io::stdin().is_terminal() => read_terminal(),
        None => Err(ConfigError::Key(format!(
            "{} needs a passphrase or PIN: use a terminal, or set {PASSPHRASE_FILE_VARIABLE}",
            location.display()
        ))),
    }
}

fn prompt_user(prompt: &str) -> Result<Passphrase, ConfigError> {
    rpassword::prompt_password(prompt)
        .map(Passphrase::new)
        .map_err(|error| ConfigError::Key(format!("cannot read the passphrase: {error}")))
}
