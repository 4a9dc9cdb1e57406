//! `saltmarsh key`: participant, authority and administration keys.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use saltmarsh_client::Signer;
use saltmarsh_client::keys::{
    Pkcs11Signer, Pkcs11Uri, format_public_key_pem, read_key_file, write_key_file,
};
use saltmarsh_crypto::{Scheme, SecretKey};
use saltmarsh_types::json::{format_public_key, parse_scheme};

use crate::files::write_file;
use crate::keys::{open_signer, read_new_passphrase, read_passphrase};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a new secret key to FILE with mode 0600, and its public key to FILE.pub
    Generate {
        /// The file to create; it must not exist. A PKCS#11 URI generates the key in that token, and prints the public key
        #[arg(long, short, value_name = "FILE_OR_URI")]
        output: PathBuf,
        /// falcon-512, falcon-1024 or ml-dsa-44 [default: falcon-512, and ml-dsa-44 in a token]
        #[arg(long, value_parser = parse_scheme)]
        scheme: Option<Scheme>,
        /// Encrypt the file with a passphrase from the terminal or SALTMARSH_PASSPHRASE_FILE
        #[arg(long)]
        encrypt: bool,
    },
    /// Write an encrypted copy of a key file, also to change its passphrase
    Encrypt {
        file: PathBuf,
        /// The file to create; it must not exist
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print the public key of a secret key file or a PKCS#11 URI
    Public {
        #[arg(value_name = "FILE_OR_URI")]
        location: PathBuf,
        /// Print standard PEM, which only ml-dsa-44 has
        #[arg(long)]
        pem: bool,
    },
}

pub fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Generate {
            output,
            scheme,
            encrypt,
        } => {
            let Some(uri) = Pkcs11Uri::parse_location(&output)? else {
                let key = SecretKey::generate(scheme.unwrap_or_else(Scheme::falcon512));
                return write_key_pair(&output, &key, encrypt);
            };
            ensure!(
                !encrypt && scheme.is_none_or(|scheme| scheme == Scheme::ml_dsa44()),
                "a key in a token has the scheme ml-dsa-44, and --encrypt does not apply to it"
            );
            let signer = Pkcs11Signer::generate(uri, &read_passphrase(&output)?)?;
            print_line!("{}", format_public_key(signer.public_key()))
        }
        Action::Encrypt { file, output } => {
            write_key_pair(
                &output,
                &read_key_file(&file, || read_passphrase(&file))?,
                true,
            )?;
            print_line!(
                "{} is unchanged; delete it once the copy works.",
                file.display()
            )
        }
        Action::Public {
            location,
            pem: false,
        } => {
            print_line!(
                "{}",
                format_public_key(open_signer(&location)?.public_key())
            )
        }
        Action::Public {
            location,
            pem: true,
        } => {
            let text = format_public_key_pem(open_signer(&location)?.public_key());
            print_line!(
                "{}",
                text.context("only ml-dsa-44 keys have a standard PEM form")?
                    .trim_end()
            )
        }
    }
}

fn write_key_pair(path: &Path, key: &SecretKey, should_encrypt: bool) -> Result<()> {
    let passphrase = should_encrypt
        .then(|| read_new_passphrase(path))
        .transpose()?;
    write_key_file(path, key, passphrase.as_ref().map(|text| text.as_str()))?;
    let public_file = path.with_added_extension("pub");
    write_file(
        &public_file,
        (format_public_key(key.public_key()) + "\n").as_bytes(),
    )?;
    print_line!(
        "Wrote the secret key to {} and the public key to {}",
        path.display(),
        public_file.display()
    )
}
