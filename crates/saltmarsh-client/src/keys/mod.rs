//! Signing keys in files, in PKCS#11 tokens, or behind any other [`Signer`].

#[cfg(feature = "pkcs11")]
mod exit_guard;
mod pem;
#[cfg(feature = "pkcs11")]
mod pkcs11;
mod uri;

use std::path::Path;
use std::sync::Arc;

use saltmarsh_api::files::{
    FileError, parse_secret_key, read_secret_file, write_secret_file, write_secret_key,
};
pub use saltmarsh_crypto::Zeroizing;
use saltmarsh_crypto::{PublicKey, SecretKey, Signature};

pub use self::pem::{format_public_key_pem, parse_public_key};
#[cfg(feature = "pkcs11")]
pub use self::pkcs11::Pkcs11Signer;
pub use self::uri::Pkcs11Uri;
use crate::{ConfigError, SubmitError};

pub type SignerError = Box<dyn std::error::Error + Send + Sync>;
/// The passphrase of a key file, or the PIN of a token.
pub type Passphrase = Zeroizing<String>;

const REJECTED_PIN: &str = "the token has rejected the PIN";

/// Whether `error` has a cause that must not be tried again, because that would lock a token.
pub(crate) fn is_pin_rejection(error: &impl ToString) -> bool {
    error.to_string().contains(REJECTED_PIN)
}

/// A key whose secret part need not be in this process.
pub trait Signer: Send + Sync + 'static {
    fn public_key(&self) -> &PublicKey;

    /// Signs `message`. For ML-DSA-44, that is the pure mode of FIPS 204 with an empty context.
    ///
    /// It may block, and several threads may call it at once.
    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError>;

    /// Whether [`Self::sign_message`] can wait for a device, a service or a lock. Each call then gets its own
    /// thread and a timeout. A signer that only computes returns false, and runs on the runtime's blocking pool.
    fn can_block(&self) -> bool {
        true
    }
}

impl Signer for SecretKey {
    fn public_key(&self) -> &PublicKey {
        self.public_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        Ok(self.sign(message).into())
    }

    fn can_block(&self) -> bool {
        false
    }
}

impl<T: Signer + ?Sized> Signer for Arc<T> {
    fn public_key(&self) -> &PublicKey {
        T::public_key(self)
    }

    fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, SignerError> {
        T::sign_message(self, message)
    }

    fn can_block(&self) -> bool {
        T::can_block(self)
    }
}

/// Returns a valid signature of `message`, so that a faulty `signer` fails before anything is sent.
pub fn sign_and_verify(signer: &dyn Signer, message: &[u8]) -> Result<Signature, SubmitError> {
    match signer.sign_message(message) {
        Ok(signature) if signer.public_key().verify(message, &signature) => Ok(signature.into()),
        Ok(signature) => Err(SubmitError::Signer(format!(
            "its signature of {} bytes does not verify under its {} public key",
            signature.len(),
            signer.public_key().scheme()
        ))),
        Err(error) => Err(SubmitError::Signer(error.to_string())),
    }
}

/// Opens the key at `location`, which is a file or a PKCS#11 URI. It calls `get_passphrase` only
/// for an encrypted file or a token.
pub fn load_signer(
    location: &Path,
    get_passphrase: impl FnOnce() -> Result<Passphrase, ConfigError>,
) -> Result<Arc<dyn Signer>, ConfigError> {
    Ok(match Pkcs11Uri::parse_location(location)? {
        #[cfg(feature = "pkcs11")]
        Some(uri) => Arc::new(Pkcs11Signer::open(uri, &get_passphrase()?)?),
        #[cfg(not(feature = "pkcs11"))]
        Some(_) => {
            let reason = "a PKCS#11 URI requires the feature pkcs11 of saltmarsh-client";
            return Err(ConfigError::Key(reason.into()));
        }
        None => Arc::new(read_key_file(location, get_passphrase)?),
    })
}

/// Reads a file of [`write_key_file`], or an ML-DSA-44 key in PKCS#8 PEM that includes its seed.
pub fn read_key_file(
    path: &Path,
    get_passphrase: impl FnOnce() -> Result<Passphrase, ConfigError>,
) -> Result<SecretKey, ConfigError> {
    let contents = read_secret_file(path)?;
    let result = match pem::find_label(&contents) {
        None => return Ok(parse_secret_key(path, &contents)?),
        Some(pem::ENCRYPTED_LABEL) => pem::decrypt_secret_key(&contents, &get_passphrase()?),
        Some(_) => pem::parse_secret_key(&contents),
    };
    Ok(result.map_err(|reason| FileError::invalid(path, reason))?)
}

/// Creates a key file with mode 0600. With a `passphrase`, it is encrypted PKCS#8 PEM.
pub fn write_key_file(
    path: &Path,
    key: &SecretKey,
    passphrase: Option<&str>,
) -> Result<(), ConfigError> {
    let text = match passphrase {
        None => return Ok(write_secret_key(path, key)?),
        Some("") => Err("the passphrase is empty".into()),
        Some(passphrase) => pem::encrypt_secret_key(key, passphrase),
    };
    let text =
        text.map_err(|reason| ConfigError::Key(format!("cannot encrypt the key: {reason}")))?;
    Ok(write_secret_file(path, text.as_bytes())?)
}

/// Returns the first line of the file at `path`, which must have mode 0600.
pub fn read_passphrase_file(path: &Path) -> Result<Passphrase, ConfigError> {
    match read_secret_file(path)?.lines().next() {
        None | Some("") => Err(FileError::invalid(path, "its first line is empty").into()),
        Some(line) => Ok(line.to_owned().into()),
    }
}
