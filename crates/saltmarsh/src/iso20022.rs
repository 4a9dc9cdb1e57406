//! The options with which `statement` and `feed` print ISO 20022 messages.

use std::io::{self, BufWriter, Stdout};
use std::path::PathBuf;

use anyhow::Result;
use saltmarsh_iso20022::Mapping;

use crate::output::OutputClosed;

#[derive(clap::Args)]
pub struct MappingArgument {
    /// With --format, name accounts by their IBANs in this mapping
    #[arg(long, value_name = "FILE", requires = "format")]
    mapping: Option<PathBuf>,
}

impl MappingArgument {
    pub fn read_mapping(&self) -> Result<Mapping> {
        Mapping::read(self.mapping.as_deref())
    }
}

pub fn open_buffered_stdout() -> BufWriter<Stdout> {
    BufWriter::new(io::stdout())
}

/// Gives a message whose reader has exited the same exit code as other output.
pub fn detect_closed_output(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref().map(io::Error::kind) {
        Some(io::ErrorKind::BrokenPipe) => anyhow::Error::msg(OutputClosed),
        _ => error,
    }
}
