//! Epoch transitions, and the chain of them that derives every validator set from genesis.

use crate::codec::write_varint;
use crate::{
    Decode, DecodeError, Encode, Epoch, FileKind, Finalization, Genesis, Header, Height,
    MAX_VALIDATORS, ProofError, Protocol, ProtocolVersion, Reader, Validator, ValidatorId,
    ValidatorSet, ValidatorSetFields, VerifiedFinalization, define_format_version,
    impl_struct_codec,
};

/// Largest number of transitions in a chain file.
pub const MAX_TRANSITIONS: usize = 1 << 20;

// The byte that precedes the protocol of a transition, in a file of version 2.
const VERSION_1_PROTOCOL_KIND: u8 = 0;
const PROTOCOL_KIND: u8 = 1;
const BLOCK_LIMIT_PROTOCOL_KIND: u8 = 2;

define_format_version! {
    ChainFileVersion("transition chain version") {
        /// Every transition leads to protocol version 1.
        V1 = 1,
        V2 = 2,
    }
}

impl ChainFileVersion {
    fn for_transitions(transitions: &[Transition]) -> Self {
        let is_version_1 = |transition: &Transition| {
            transition.next_validators.protocol_version() == ProtocolVersion::V1
        };
        if transitions.iter().all(is_version_1) {
            Self::V1
        } else {
            Self::V2
        }
    }
}

/// The finalization of an epoch's last block, and the validator set that this block names.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transition {
    pub finalization: Finalization,
    pub next_validators: ValidatorSet,
}

impl_struct_codec!(Transition {
    finalization,
    next_validators
});

impl Transition {
    /// Checks that the trusted set `current` appointed `next_validators` as its successor.
    pub fn verify(&self, current: &ValidatorSet) -> Result<(), ProofError> {
        VerifiedFinalization::new(&self.finalization, current)?;
        let next = &self.next_validators;
        let reason = if self.finalization.header.next_validator_set != next.digest() {
            "the next set's digest differs from the header's next_validator_set"
        } else if current.epoch().0.checked_add(1) != Some(next.epoch().0) {
            "the next set's epoch is not the following one"
        } else if next.network_id() != current.network_id() {
            "the next set belongs to another network"
        } else if next.protocol_version() < current.protocol_version() {
            "the next set has an earlier protocol version"
        } else {
            return Ok(());
        };
        Err(ProofError::InvalidTransition {
            epoch: current.epoch(),
            reason,
        })
    }
}

/// A genesis and consecutive transitions. The encoding is the transition chain file.
///
/// [`Self::push`] and decoding verify every transition, so a chain is as trustworthy as its genesis.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TransitionChain {
    genesis: Genesis,
    transitions: Vec<Transition>,
}

impl TransitionChain {
    pub fn new(genesis: Genesis) -> Self {
        Self {
            genesis,
            transitions: Vec::new(),
        }
    }

    /// Verifies and appends the transition that ends the latest epoch.
    pub fn push(&mut self, mut transition: Transition) -> Result<(), ProofError> {
        transition.verify(self.latest_validator_set())?;
        self.check_epoch_range(&transition.finalization.header)?;
        transition.next_validators = transition
            .next_validators
            .inherit_parameters(self.genesis.validator_set());
        self.transitions.push(transition);
        Ok(())
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The transition with index `e` ends epoch `e`.
    pub fn transitions(&self) -> &[Transition] {
        &self.transitions
    }

    pub fn latest_validator_set(&self) -> &ValidatorSet {
        self.transitions
            .last()
            .map_or(self.genesis.validator_set(), |transition| {
                &transition.next_validators
            })
    }

    pub fn get_validator_set(&self, epoch: Epoch) -> Option<&ValidatorSet> {
        match epoch {
            Epoch(0) => Some(self.genesis.validator_set()),
            _ => Some(&self.get_transition(epoch.previous())?.next_validators),
        }
    }

    fn get_transition(&self, epoch: Epoch) -> Option<&Transition> {
        self.transitions.get(usize::try_from(epoch.0).ok()?)
    }

    /// Checks that `header` follows the previous epoch's last block and, if its own epoch has
    /// ended, is that epoch's last block or an ordinary block before it.
    pub fn check_epoch_range(&self, header: &Header) -> Result<(), ProofError> {
        let (height, epoch) = (header.height, header.epoch);
        let get_last_header = |epoch| Some(&self.get_transition(epoch)?.finalization.header);
        let previous_height = match epoch {
            Epoch(0) => Height(0),
            _ => {
                get_last_header(epoch.previous())
                    .ok_or(ProofError::UnknownEpoch(epoch))?
                    .height
            }
        };
        let is_within_end = get_last_header(epoch).is_none_or(|last| {
            header == last || (height < last.height && !header.is_epoch_boundary())
        });
        if height <= previous_height || !is_within_end {
            return Err(ProofError::OutsideEpoch { height, epoch });
        }
        Ok(())
    }
}

impl Encode for TransitionChain {
    fn encode(&self, output: &mut Vec<u8>) {
        write_transition_chain(output, &self.genesis, &self.transitions);
    }
}

/// Appends the chain file of `genesis` and `transitions` without verifying them.
pub fn write_transition_chain(output: &mut Vec<u8>, genesis: &Genesis, transitions: &[Transition]) {
    let writer = TransitionChainWriter(ChainFileVersion::for_transitions(transitions));
    writer.write_prefix(output, genesis, transitions.len());
    let mut previous = genesis.validator_set();
    for transition in transitions {
        writer.write_transition(output, previous, transition);
        previous = &transition.next_validators;
    }
}

/// Writes a chain file in parts, for a caller that does not hold all transitions in memory.
#[derive(Clone, Copy)]
pub struct TransitionChainWriter(ChainFileVersion);

impl TransitionChainWriter {
    /// `last_transition` suffices, because the protocol version never decreases.
    pub fn new(last_transition: Option<Transition>) -> Self {
        Self(ChainFileVersion::for_transitions(
            last_transition.as_slice(),
        ))
    }

    /// Writes what precedes the transitions.
    pub fn write_prefix(self, output: &mut Vec<u8>, genesis: &Genesis, transition_count: usize) {
        FileKind::TransitionChain.write_prefix(self.0, output);
        genesis.encode(output);
        write_varint(output, transition_count as u64);
    }

    /// Writes the `transition` that ends the epoch of `previous`.
    pub fn write_transition(
        self,
        output: &mut Vec<u8>,
        previous: &ValidatorSet,
        transition: &Transition,
    ) {
        transition.finalization.encode(output);
        write_set_delta(output, self.0, previous, &transition.next_validators);
    }
}

impl Decode for TransitionChain {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let version = FileKind::TransitionChain.read_prefix(reader)?;
        let mut chain = Self::new(reader.read()?);
        for _ in 0..reader.read_count("transition count", MAX_TRANSITIONS)? {
            let current = chain.latest_validator_set();
            let epoch = current.epoch();
            let transition = Transition {
                finalization: reader.read()?,
                next_validators: read_set_delta(reader, version, current)?,
            };
            chain.push(transition).map_err(|error| {
                DecodeError::invalid(
                    "transition chain",
                    format!("at the end of epoch {epoch}, {error}"),
                )
            })?;
        }
        if version != ChainFileVersion::for_transitions(&chain.transitions) {
            let reason = "it is 2 exactly if a transition leads to a protocol version above 1";
            return Err(DecodeError::invalid("transition chain version", reason));
        }
        Ok(chain)
    }
}

/// Writes `next` with each unchanged member as its ID: a full set is seven times a certificate.
fn write_set_delta(
    output: &mut Vec<u8>,
    version: ChainFileVersion,
    previous: &ValidatorSet,
    next: &ValidatorSet,
) {
    if version == ChainFileVersion::V2 {
        let protocol = &next.fields().protocol;
        if protocol.version == ProtocolVersion::V1 {
            output.push(VERSION_1_PROTOCOL_KIND);
        } else {
            output.push(match protocol.parameters.has_block_limit() {
                false => PROTOCOL_KIND,
                true => BLOCK_LIMIT_PROTOCOL_KIND,
            });
            protocol.encode(output);
        }
    }
    next.scheme().encode(output);
    next.fields().membership_revision.encode(output);
    next.fields().next_validator_id.encode(output);
    write_varint(output, next.validator_count() as u64);
    for member in next.members() {
        let is_changed = previous.find_member(member.id) != Some(member);
        is_changed.encode(output);
        if is_changed {
            member.encode(output);
        } else {
            member.id.encode(output);
        }
    }
}

fn read_set_delta(
    reader: &mut Reader,
    version: ChainFileVersion,
    previous: &ValidatorSet,
) -> Result<ValidatorSet, DecodeError> {
    let protocol_kind = match version {
        ChainFileVersion::V1 => VERSION_1_PROTOCOL_KIND,
        ChainFileVersion::V2 => reader.read()?,
    };
    ValidatorSet::new(ValidatorSetFields {
        network_id: *previous.network_id(),
        epoch: previous.epoch().next(),
        protocol: match protocol_kind {
            VERSION_1_PROTOCOL_KIND => Protocol::build_default_version_1(),
            PROTOCOL_KIND => Protocol::decode_after_version_1(reader)?,
            BLOCK_LIMIT_PROTOCOL_KIND => Protocol::decode_with_block_limit(reader)?,
            kind => return Err(DecodeError::unsupported("protocol kind", kind)),
        },
        scheme: reader.read()?,
        membership_revision: reader.read()?,
        next_validator_id: reader.read()?,
        members: (0..reader.read_count("validator_count", MAX_VALIDATORS)?)
            .map(|_| read_member_delta(reader, previous))
            .collect::<Result<_, _>>()?,
    })
    .map_err(|error| DecodeError::invalid("validator set", error))
}

fn read_member_delta(
    reader: &mut Reader,
    previous: &ValidatorSet,
) -> Result<Validator, DecodeError> {
    let reason = if reader.read()? {
        let member: Validator = reader.read()?;
        if previous.find_member(member.id) != Some(&member) {
            return Ok(member);
        }
        format!("unchanged validator {} is written in full", member.id)
    } else {
        let id: ValidatorId = reader.read()?;
        if let Some(member) = previous.find_member(id) {
            return Ok(member.clone());
        }
        format!("validator {id} is not in the previous set")
    };
    Err(DecodeError::invalid("validator set delta", reason))
}
