//! Records for the restarts that releases without records have made.

use std::collections::BTreeMap;

use saltmarsh_consensus::TermLayout;
use saltmarsh_storage::{BlockStore, Lookup};
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    Decode, DecodeError, Digest, Encode, Header, Height, MAX_RESTART_RECORDS, Reader,
    RestartHistory, RestartRecord, RestartSignature,
};

use super::plan::{build_record, get_restart_view};
use super::{RestartError, StoppedValidator};

/// All records of a network, and one validator's signature of the last.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignedRecords {
    pub records: Vec<RestartRecord>,
    signature: RestartSignature,
}

impl Encode for SignedRecords {
    fn encode(&self, output: &mut Vec<u8>) {
        write_list(output, &self.records);
        self.signature.encode(output);
    }
}

impl Decode for SignedRecords {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            records: reader.read_list("restart record count", MAX_RESTART_RECORDS)?,
            signature: reader.read()?,
        })
    }
}

fn read_header(store: &BlockStore, height: Height) -> Result<Header, RestartError> {
    let header = store.get_header(height)?.into_option();
    header.ok_or(RestartError::MissingHeader(height))
}

/// Fails unless the block at `height` was finalized after the view gap of a restart (R6). A record
/// of any other block would be irrevocable, and would vouch for reversed ones.
fn read_restart_header(store: &BlockStore, height: Height) -> Result<Header, RestartError> {
    let header = read_header(store, height)?;
    let parent = read_header(store, Height(height.0.saturating_sub(1)))?;
    let end = store.get_epoch_finalization(header.epoch)?.into_option();
    let end = end.filter(|end| end.header == header);
    let view = end.map_or(header.view, |end| end.certificate.vote.view);
    let validators = store.get_validator_set(header.epoch)?.into_option();
    let layout = validators.as_ref().map(TermLayout::new);
    match layout
        .is_some_and(|layout| view >= get_restart_view(layout, layout.get_term(parent.view)))
    {
        true => Ok(header),
        false => Err(RestartError::NotRestartBlock(height)),
    }
}

impl StoppedValidator {
    /// Signs a record for the restart block at each of `heights`. `store` is this validator's, with
    /// its archive if it has one.
    pub fn sign_earlier_restarts(
        &self,
        store: &BlockStore,
        heights: &[Height],
    ) -> Result<SignedRecords, RestartError> {
        let mut headers = BTreeMap::new();
        for &height in heights {
            let header = read_restart_header(store, height)?;
            // The reversed chain can contain the last block of an epoch, but not its child.
            if header.is_epoch_boundary() {
                headers.insert(height.next(), read_header(store, height.next())?);
            }
            headers.insert(height, header);
        }
        let mut records = self.restart_history().records().to_vec();
        for header in headers.values() {
            let latest = records.last();
            let min_height = latest.map_or(Height(1), |record| record.height.next());
            if header.height < min_height {
                let height = header.height;
                return Err(RestartError::RecordedHeight { height, min_height });
            }
            records.push(RestartRecord {
                is_retroactive: true,
                window_root: self.find_window_root(header.height)?,
                ..build_record(&records, header, header.view)
            });
        }
        let latest = records.last().ok_or(RestartError::NotSigned)?;
        let signature = latest.sign(self.validators(), self.own_index, &self.voting_key);
        Ok(SignedRecords { records, signature })
    }

    /// Returns the history that a quorum of `signed` states. The caller stores it with the keys.
    pub fn assemble_earlier_restarts(
        &self,
        signed: &[SignedRecords],
    ) -> Result<RestartHistory, RestartError> {
        let records = signed.first().map_or(&[][..], |first| &first.records);
        if signed.iter().any(|other| other.records != records)
            || !records.starts_with(self.restart_history().records())
        {
            return Err(RestartError::DifferentRecords);
        }
        // A peer can prune the headers of a complete window at any time.
        for record in &records[self.restart_history().records().len()..] {
            if record.window_root.is_none() && self.find_window_root(record.height)?.is_some() {
                return Err(RestartError::CompletedWindow(record.height));
            }
        }
        let signatures = signed.iter().map(|signed| signed.signature.clone());
        Ok(RestartHistory::assemble(
            records.to_vec(),
            self.validators(),
            signatures,
        )?)
    }

    /// Returns `None` if the window that contains `height` is incomplete.
    fn find_window_root(&self, height: Height) -> Result<Option<Digest>, RestartError> {
        match self.block_store().get_window_root(height)? {
            Lookup::Available(root) => Ok(Some(root)),
            Lookup::AboveTip => Ok(None),
            _ => Err(RestartError::MissingWindow(height)),
        }
    }
}
