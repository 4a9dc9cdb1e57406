//! The message, such as an invoice, that a transfer's `message_digest` binds.

use std::path::PathBuf;

use anyhow::Result;
use bytes::Bytes;
use saltmarsh_payment_file::input::MAX_INPUT_BYTES;
use saltmarsh_types::{Digest, Reference, compute_message_digest, derive_message_salt};

use crate::files::read_file;

#[derive(clap::Args, Default)]
pub struct MessageArguments {
    /// The file, such as an invoice, whose exact bytes the transfer's message digest binds
    #[arg(long, value_name = "FILE")]
    message: Option<PathBuf>,
    /// The 32 bytes that hide the message [default: derived from the reference and the message]
    #[arg(long, value_name = "HEXADECIMAL", requires = "message")]
    message_salt: Option<Digest>,
}

impl MessageArguments {
    pub fn read_message(&self) -> Result<Option<Message>> {
        let Some(path) = &self.message else {
            return Ok(None);
        };
        Ok(Some(Message {
            path: path.clone(),
            contents: read_file(path, MAX_INPUT_BYTES)?,
            salt: self.message_salt,
        }))
    }
}

pub struct Message {
    pub path: PathBuf,
    contents: Bytes,
    salt: Option<Digest>,
}

impl Message {
    /// Returns the salt and the digest for a transfer with `reference`, or `None` if there is
    /// neither a salt nor a reference.
    pub fn compute_digest(&self, reference: Option<Reference>) -> Option<(Digest, Digest)> {
        let derive_salt = || Some(derive_message_salt(reference?, &self.contents));
        let salt = self.salt.or_else(derive_salt)?;
        Some((salt, compute_message_digest(&salt, &self.contents)))
    }
}
