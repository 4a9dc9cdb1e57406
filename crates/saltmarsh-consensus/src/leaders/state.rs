//! The contents of a header's `leader_state` (L1).

use saltmarsh_types::{Decode, DecodeError, Encode, Header, Reader, ValidatorId};

/// The bit of the first byte that marks the last block of a term.
const LAST_BLOCK_FLAG: u8 = 0x80;
/// The encoding of an absent `fallback`.
const NO_VALIDATOR: ValidatorId = ValidatorId(u32::MAX);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LeaderState {
    /// Whether the leader marked the block as the last of its term.
    pub is_last: bool,
    /// The proposer of every block of the term.
    pub leader: ValidatorId,
    /// A few bits from each of the latest terms. It becomes the next period's `seed`.
    pub entropy: u32,
    /// The value that this period's lottery tickets are mixed with.
    pub seed: u32,
    /// Who leads next if this term fails early. In the term that results, it equals `leader`.
    pub fallback: Option<ValidatorId>,
}

impl LeaderState {
    /// Returns `None` for a header without a state: the genesis block, one of protocol version 1,
    /// or one of a coordinated restart.
    ///
    /// The longer states of release 0.2.0 start with the same flag and leader, so trailing bytes
    /// are ignored.
    pub fn from_header(header: &Header) -> Option<Self> {
        Reader::new(header.leader_state.clone()).read().ok()
    }

    pub fn is_marked_last(encoding: &[u8]) -> bool {
        encoding
            .first()
            .is_some_and(|flags| flags & LAST_BLOCK_FLAG != 0)
    }
}

impl Encode for LeaderState {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push(if self.is_last { LAST_BLOCK_FLAG } else { 0 });
        self.leader.encode(output);
        self.entropy.encode(output);
        self.seed.encode(output);
        self.fallback.unwrap_or(NO_VALIDATOR).encode(output);
    }
}

impl Decode for LeaderState {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            is_last: Self::is_marked_last(reader.read_slice(1)?),
            leader: reader.read()?,
            entropy: reader.read()?,
            seed: reader.read()?,
            fallback: Some(reader.read()?).filter(|&id| id != NO_VALIDATOR),
        })
    }
}
