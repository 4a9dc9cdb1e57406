//! Secret keys and access tokens, in files that only their owner can access.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use saltmarsh_crypto::{Scheme, SecretKey};
use zeroize::Zeroizing;

use super::{FileError, write_secret_file};

const SECRET_KEY_PREFIX: &str = "saltmarsh-secret-key-v1:";

/// Reads the file at `path`, which only its owner may be able to access.
pub fn read_secret_file(path: &Path) -> Result<Zeroizing<String>, FileError> {
    let wrap_error = |cause| FileError::io("read", path, cause);
    let contents = Zeroizing::new(fs::read_to_string(path).map_err(wrap_error)?);
    let mode = fs::metadata(path).map_err(wrap_error)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(FileError::Permissions {
            path: path.into(),
            mode,
        });
    }
    Ok(contents)
}

/// Creates a key file: the line `saltmarsh-secret-key-v1:SCHEME:HEXADECIMAL`.
pub fn write_secret_key(path: &Path, secret_key: &SecretKey) -> Result<(), FileError> {
    let digits = Zeroizing::new(hex::encode(&*secret_key.to_bytes()));
    let line = Zeroizing::new(
        [
            SECRET_KEY_PREFIX,
            secret_key.scheme().name(),
            ":",
            &digits,
            "\n",
        ]
        .concat(),
    );
    write_secret_file(path, line.as_bytes())
}

/// Reads a file written by [`write_secret_key`].
pub fn read_secret_key(path: &Path) -> Result<SecretKey, FileError> {
    let parse_key = |line: &str| {
        let (name, digits) = line.strip_prefix(SECRET_KEY_PREFIX)?.split_once(':')?;
        let bytes = Zeroizing::new(hex::decode(digits).ok()?);
        SecretKey::decode(Scheme::from_name(name)?, &bytes).ok()
    };
    parse_key(read_secret_file(path)?.trim()).ok_or_else(|| {
        FileError::invalid(
            path,
            format!(
                "expected a complete secret key of the form {SECRET_KEY_PREFIX}SCHEME:HEXADECIMAL"
            ),
        )
    })
}
