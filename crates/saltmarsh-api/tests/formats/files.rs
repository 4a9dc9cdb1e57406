//! Key files and client configuration files.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use saltmarsh_api::files::*;
use saltmarsh_crypto::{Scheme, SecretKey};
use tempfile::TempDir;

#[test]
fn key_file_is_private_and_is_never_overwritten() {
    let directory = TempDir::new().unwrap();
    for scheme in [
        Scheme::falcon512(),
        Scheme::ml_dsa44(),
        Scheme::falcon1024(),
    ] {
        let (path, key) = (
            directory.path().join(scheme.name()),
            SecretKey::generate(scheme),
        );
        write_secret_key(&path, &key).unwrap();
        write_secret_key(&path, &SecretKey::generate(scheme)).unwrap_err();
        assert_eq!(
            read_secret_key(&path).unwrap().public_key(),
            key.public_key()
        );
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o777,
            0o600
        );
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        assert!(
            read_secret_key(&path)
                .unwrap_err()
                .to_string()
                .contains("chmod 600")
        );
    }
}

#[test]
fn error_for_a_truncated_key_does_not_quote_it() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("bank.key");
    write_secret_file(&path, b"saltmarsh-secret-key-v1:falcon-512:59abcdef").unwrap();
    let message = read_secret_key(&path).unwrap_err().to_string();
    assert!(
        message.contains("bank.key") && !message.contains("59abcdef"),
        "{message}"
    );
}

#[test]
fn config_resolves_relative_paths_and_rejects_unknown_keys() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("client.toml");
    let text = "genesis_file = '/network/genesis.json'\r\n[[endpoint]]\r\nvalidator = 3\r\ntoken_file = 'tokens/3'\r\n";
    fs::write(&path, text).unwrap();
    let file = ClientFile::read(&path).unwrap();
    assert_eq!(file.genesis_file.to_str(), Some("/network/genesis.json"));
    assert_eq!(
        file.endpoints[0].token_file,
        Some(directory.path().join("tokens/3"))
    );

    fs::write(&path, format!("{text}token = 'hunter2'")).unwrap();
    let message = ClientFile::read(&path).unwrap_err().to_string();
    assert!(
        message.contains("line 5: unknown field `token`") && !message.contains("hunter2"),
        "{message}"
    );
}

#[test]
fn replacement_is_atomic_and_keeps_the_mode_and_symbolic_links() {
    let directory = TempDir::new().unwrap();
    let [path, link] = ["tokens.toml", "link"].map(|name| directory.path().join(name));
    replace_file(&path, b"old").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    std::os::unix::fs::symlink(&path, &link).unwrap();

    let concurrent_reader = fs::File::open(&path).unwrap();
    replace_file(&link, b"new").unwrap();
    assert_eq!(std::io::read_to_string(concurrent_reader).unwrap(), "old");
    assert_eq!(read_text(&path).unwrap(), "new");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    assert!(link.is_symlink());

    write_secret_file(&path, b"secret").unwrap_err();
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
}

#[test]
fn error_for_a_key_file_read_as_a_configuration_does_not_quote_it() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("voting-0.key");
    write_secret_file(&path, b"saltmarsh-secret-key-v1:falcon-512:59abcdef").unwrap();
    for result in [read_toml::<ClientFile>(&path), read_json(&path)] {
        let message = result.unwrap_err().to_string();
        assert!(
            message.contains("line 1") && !message.contains("59abcdef"),
            "{message}"
        );
    }
}

#[test]
fn reads_a_read_only_secret_that_only_the_own_group_shares() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("token");
    write_secret_file(&path, b"secret").unwrap();
    for (mode, is_accepted) in [(0o440, true), (0o400, true), (0o444, false), (0o460, false)] {
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        assert_eq!(
            saltmarsh_api::files::read_secret_file(&path).is_ok(),
            is_accepted,
            "{mode:o}"
        );
    }
}
