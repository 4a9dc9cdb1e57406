//! Secret keys and access tokens, in files that only their owner and its group can read.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Gid, getegid, getgroups};
use saltmarsh_crypto::{Scheme, SecretKey};
use zeroize::Zeroizing;

use super::{FileError, read_text, write_secret_file};

/// The token of an API without `api.access_tokens_file`. A validator has it in its `key_directory`,
/// and a development network also beside its genesis file.
pub const OPERATOR_TOKEN_FILE_NAME: &str = "operator.token";
const SECRET_KEY_PREFIX: &str = "saltmarsh-secret-key-v1:";

/// Reads the file at `path`. Besides its owner, only a group of this process may be able to read it,
/// and only if it is read-only, which is how Kubernetes mounts a secret for a pod's `fsGroup`.
pub fn read_secret_file(path: &Path) -> Result<Zeroizing<String>, FileError> {
    let contents = Zeroizing::new(read_text(path)?);
    let metadata = fs::metadata(path).map_err(|cause| FileError::io("read", path, cause))?;
    let (mode, group) = (metadata.mode() & 0o777, Gid::from_raw(metadata.gid()));
    let is_own_group =
        group == getegid() || getgroups().is_ok_and(|groups| groups.contains(&group));
    let forbidden_bits = if is_own_group && mode & 0o222 == 0 {
        0o037
    } else {
        0o077
    };
    if mode & forbidden_bits != 0 {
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
    parse_secret_key(path, &read_secret_file(path)?)
}

/// Parses the `contents` of such a file at `path`.
pub fn parse_secret_key(path: &Path, contents: &str) -> Result<SecretKey, FileError> {
    let parse_key = |line: &str| {
        let (name, digits) = line.strip_prefix(SECRET_KEY_PREFIX)?.split_once(':')?;
        let bytes = Zeroizing::new(hex::decode(digits).ok()?);
        SecretKey::decode(Scheme::from_name(name)?, &bytes).ok()
    };
    parse_key(contents.trim()).ok_or_else(|| {
        FileError::invalid(
            path,
            format!(
                "expected a complete secret key of the form {SECRET_KEY_PREFIX}SCHEME:HEXADECIMAL"
            ),
        )
    })
}
