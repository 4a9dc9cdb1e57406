//! Payloads and executed blocks.

use bytes::Bytes;
use saltmarsh_crypto::{Digest, hash_bytes, merkle};

use crate::codec::{check_limit, write_bytes, write_varint};
use crate::{
    Batch, Decode, DecodeError, Encode, EntryValues, Header, Outcome, Reader, hash_receipts,
};

/// Largest payload, in bytes: it holds 4,000 batches of one transfer under any signature scheme,
/// or the largest validator set change.
pub const MAX_PAYLOAD_BYTES: usize = 12 << 20;
/// Largest `max_block_transfers`, and thus the largest receipt count that any block's format allows.
pub const MAX_BLOCK_TRANSFERS: usize = 32_000;
// A receipt's index in its block has 16 bits, and so does the index after the last receipt.
const _: () = assert!(MAX_BLOCK_TRANSFERS <= u16::MAX as usize);

/// Returns the payload for `batches`: the concatenation of their encodings.
pub fn encode_payload(batches: &[Batch]) -> Bytes {
    let encodings: Vec<&[u8]> = batches
        .iter()
        .map(|batch| batch.encoding().as_ref())
        .collect();
    encodings.concat().into()
}

/// Decodes the batches of `payload`, which have at most [`MAX_BLOCK_TRANSFERS`] receipts in total.
pub fn decode_payload(payload: &Bytes) -> Result<Vec<Batch>, DecodeError> {
    decode_payload_with_limit(payload, MAX_BLOCK_TRANSFERS)
}

/// Decodes the batches of `payload`, which have at most `max_receipt_count` receipts in total.
pub fn decode_payload_with_limit(
    payload: &Bytes,
    max_receipt_count: usize,
) -> Result<Vec<Batch>, DecodeError> {
    check_limit("payload_size", payload.len(), MAX_PAYLOAD_BYTES)?;
    let mut reader = Reader::new(payload.clone());
    let mut batches = Vec::new();
    let mut receipt_count = 0;
    while reader.remaining() > 0 {
        let batch: Batch = reader.read()?;
        receipt_count = check_limit(
            "receipt_count",
            receipt_count + batch.receipt_count(),
            max_receipt_count,
        )?;
        batches.push(batch);
    }
    Ok(batches)
}

/// A header and its payload of `header.payload_size` bytes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block {
    pub header: Header,
    pub payload: Bytes,
}

impl Encode for Block {
    fn encode(&self, output: &mut Vec<u8>) {
        self.header.encode(output);
        output.extend_from_slice(&self.payload);
    }
}

impl Decode for Block {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let header: Header = reader.read()?;
        let payload_size = check_limit(
            "payload_size",
            header.payload_size as usize,
            MAX_PAYLOAD_BYTES,
        )?;
        Ok(Self {
            header,
            payload: reader.read_raw(payload_size)?,
        })
    }
}

/// A block with its decoded batches and one outcome per receipt.
///
/// The encoding is the block followed by the outcomes as maximal (length, outcome) runs, and since
/// header version 3 by `entry_values`, if it has receipts.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ExecutedBlock {
    pub header: Header,
    /// The digest of `header`.
    pub digest: Digest,
    pub payload: Bytes,
    pub batches: Vec<Batch>,
    pub outcomes: Vec<Outcome>,
    pub entry_values: EntryValues,
}

/// One batch of an [`ExecutedBlock`].
#[derive(Debug, Clone, Copy)]
pub struct ExecutedBatch<'a> {
    pub batch: &'a Batch,
    /// The index of the batch's first receipt in the block.
    pub first_receipt_index: usize,
    pub outcomes: &'a [Outcome],
}

impl ExecutedBlock {
    pub fn list_batches(&self) -> impl Iterator<Item = ExecutedBatch<'_>> {
        self.batches.iter().scan(0, |next_index, batch| {
            let first_receipt_index = *next_index;
            *next_index += batch.receipt_count();
            let outcomes = &self.outcomes[first_receipt_index..*next_index];
            Some(ExecutedBatch {
                batch,
                first_receipt_index,
                outcomes,
            })
        })
    }

    /// Checks that the header commits to the payload, the outcomes and the entry values.
    /// Decoding does not.
    pub fn verify_contents(&self) -> Result<(), DecodeError> {
        if hash_bytes(&self.payload) != self.header.payload_digest {
            return Err(DecodeError::invalid(
                "payload",
                "its hash differs from payload_digest",
            ));
        }
        if merkle::compute_root(&hash_receipts(&self.batches, &self.outcomes))
            != self.header.receipts_root
        {
            return Err(DecodeError::invalid(
                "outcomes",
                "their root differs from receipts_root",
            ));
        }
        if self.header.version.has_entries() {
            self.build_entries_tree()?;
        }
        Ok(())
    }

    /// Appends the part of the encoding that follows the payload.
    pub fn encode_results(&self, output: &mut Vec<u8>) {
        write_outcomes(output, &self.outcomes);
        if has_entry_values(&self.header) {
            write_bytes(output, self.entry_values.as_bytes());
        }
    }

    /// The size of the payload and the entry values, which is most of the encoding.
    pub fn get_body_bytes(&self) -> usize {
        self.payload.len() + self.entry_values.as_bytes().len()
    }
}

/// The encoding of an empty block is its header, so the block store keeps nothing else for it.
fn has_entry_values(header: &Header) -> bool {
    header.version.has_entries() && header.receipt_count > 0
}

/// Appends `outcomes` as maximal runs of (varint length, outcome).
pub fn write_outcomes(output: &mut Vec<u8>, outcomes: &[Outcome]) {
    for run in outcomes.chunk_by(PartialEq::eq) {
        write_varint(output, run.len() as u64);
        run[0].encode(output);
    }
}

/// Reads `receipt_count` outcomes written by [`write_outcomes`].
pub fn read_outcomes(
    reader: &mut Reader,
    receipt_count: usize,
) -> Result<Vec<Outcome>, DecodeError> {
    let mut outcomes = Vec::with_capacity(check_limit(
        "receipt_count",
        receipt_count,
        MAX_BLOCK_TRANSFERS,
    )?);
    while outcomes.len() < receipt_count {
        let run_length = reader.read_count("outcome run length", receipt_count - outcomes.len())?;
        let outcome = reader.read()?;
        if run_length == 0 || outcomes.last() == Some(&outcome) {
            return Err(DecodeError::invalid(
                "outcome run",
                "it is empty or not maximal",
            ));
        }
        outcomes.resize(outcomes.len() + run_length, outcome);
    }
    Ok(outcomes)
}

impl Encode for ExecutedBlock {
    fn encode(&self, output: &mut Vec<u8>) {
        self.header.encode(output);
        output.extend_from_slice(&self.payload);
        self.encode_results(output);
    }
}

impl Decode for ExecutedBlock {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let Block { header, payload } = reader.read()?;
        let batches = decode_payload(&payload)?;
        let receipt_count = batches.iter().map(Batch::receipt_count).sum();
        if header.receipt_count as usize != receipt_count {
            let reason = format!(
                "the header has {}, the payload {receipt_count}",
                header.receipt_count
            );
            return Err(DecodeError::invalid("receipt_count", reason));
        }
        let outcomes = read_outcomes(reader, receipt_count)?;
        let entry_values = match has_entry_values(&header) {
            true => EntryValues::read(reader, receipt_count)?,
            false => EntryValues::default(),
        };
        Ok(Self {
            entry_values,
            digest: header.compute_digest(),
            header,
            payload,
            batches,
            outcomes,
        })
    }
}
