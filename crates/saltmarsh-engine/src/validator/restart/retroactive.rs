//! Records for the restarts that releases without records have made.

use saltmarsh_storage::Lookup;
use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    Decode, DecodeError, Digest, Encode, Header, Height, MAX_RESTART_RECORDS, Reader,
    RestartHistory, RestartRecord, RestartSignature,
};

use super::plan::build_record;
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

impl StoppedValidator {
    /// Signs a record for the restart block of each of `headers`, which are in the stored chain.
    pub fn sign_earlier_restarts(&self, headers: &[Header]) -> Result<SignedRecords, RestartError> {
        let mut records = self.restart_history().records().to_vec();
        for header in headers {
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
