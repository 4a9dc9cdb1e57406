//! The model of keys, suspensions and the authority, from `docs/reference/ledger.md` and `docs/operators/authority.md`.

use anyhow::{Result, bail};

use crate::format::batch::{
    AUTHORITY_PARTICIPANT, Batch, FIRST_OFFLINE_SIGNER, GOVERNANCE_PARTICIPANT, NOT_AUTHORIZED,
    Outcome, SETTLED, SUSPENSION_MISMATCH, UNKNOWN_PARTICIPANT,
};
use crate::format::operation::{Authority, Operation};
use crate::format::validators::{Genesis, PublicKey};

#[derive(Clone, Default)]
struct Participant {
    offline_key: Option<PublicKey>,
    /// The height of each suspension, and of the resumption or later suspension that ended it.
    suspensions: Vec<(u64, Option<u64>)>,
}

impl Participant {
    fn end_suspension(&mut self, height: u64) {
        if let Some((_, end_height)) = self.suspensions.last_mut() {
            end_height.get_or_insert(height);
        }
    }
}

pub struct Registry<'a> {
    genesis: &'a Genesis,
    authority: Option<Authority>,
    pub authority_revision: u64,
    participants: Vec<Participant>,
}

impl<'a> Registry<'a> {
    pub fn new(genesis: &'a Genesis) -> Self {
        Self {
            genesis,
            authority: genesis.get_authority(),
            authority_revision: 0,
            participants: vec![Participant::default(); genesis.participants.len()],
        }
    }

    /// Whether `signer` was suspended after the block at `height`.
    pub fn is_suspended(&self, signer: u32, height: u64) -> bool {
        let participant = self.participants.get(signer as usize);
        participant.is_some_and(|participant| {
            participant
                .suspensions
                .iter()
                .any(|&(start_height, end_height)| {
                    (start_height..end_height.unwrap_or(u64::MAX)).contains(&height)
                })
        })
    }

    /// Whether the current keys authorize `batch` in a block with `timestamp_ms`.
    pub fn is_authorized(&self, batch: &Batch, timestamp_ms: u64) -> bool {
        let (signer, network_id) = (batch.key.participant, &self.genesis.network_id);
        let Some(authority) = &self.authority else {
            return false;
        };
        if let Some((proposal_digest, authorization)) = &batch.proposal {
            let approvals = &authorization.approvals;
            let message = [b"SM1:APPR".as_slice(), proposal_digest].concat();
            return signer == AUTHORITY_PARTICIPANT
                && batch.signature.is_empty()
                && authorization.network_id == *network_id
                && authorization.authority_revision == self.authority_revision
                && authorization.valid_until_ms >= timestamp_ms
                && approvals.len() >= authority.threshold.into()
                && approvals.is_sorted_by(|first, second| first.key_index < second.key_index)
                && approvals.iter().all(|approval| {
                    let key = authority.keys.get(approval.key_index as usize);
                    approval.proposal_digest == *proposal_digest
                        && key
                            .is_some_and(|key| key.verify_signature(&message, &approval.signature))
                });
        }
        let key = match signer {
            GOVERNANCE_PARTICIPANT => {
                return batch.transfers.is_empty() && batch.signature.is_empty();
            }
            AUTHORITY_PARTICIPANT => authority.keys.first().filter(|_| authority.keys.len() == 1),
            FIRST_OFFLINE_SIGNER.. => self
                .participants
                .get((signer - FIRST_OFFLINE_SIGNER) as usize)
                .and_then(|participant| participant.offline_key.as_ref()),
            _ => self
                .genesis
                .participants
                .get(signer as usize)
                .map(|participant| &participant.public_key),
        };
        key.is_some_and(|key| {
            key.verify_signature(&batch.build_signed_message(network_id), &batch.signature)
        })
    }

    /// Returns the outcome of `operation`, or an error if the model does not support it.
    pub fn execute_operation(
        &mut self,
        signer: u32,
        operation: &Operation,
        height: u64,
    ) -> Result<Outcome> {
        let is_authority = signer == AUTHORITY_PARTICIPANT;
        match *operation {
            Operation::Other if signer == GOVERNANCE_PARTICIPANT => {}
            Operation::Other => bail!(
                "block {height} has an operation of signer {signer} that the model does not support"
            ),
            // The policy is part of the signer's reference log.
            Operation::SetGuardPolicy { .. } => {}
            Operation::SetAuthority(ref authority) if is_authority => {
                self.authority = Some(authority.clone());
                self.authority_revision += 1;
            }
            Operation::SetOfflineKey {
                participant,
                ref key,
            } if is_authority || signer == participant => {
                let Some(entry) = self.participants.get_mut(participant as usize) else {
                    return Ok(UNKNOWN_PARTICIPANT);
                };
                if (entry.offline_key.is_some() && !is_authority)
                    || *key == self.genesis.participants[participant as usize].public_key
                {
                    return Ok(NOT_AUTHORIZED);
                }
                entry.offline_key = Some(key.clone());
            }
            Operation::Suspend { participant }
                if is_authority
                    || signer.checked_sub(FIRST_OFFLINE_SIGNER) == Some(participant) =>
            {
                let Some(entry) = self.participants.get_mut(participant as usize) else {
                    return Ok(UNKNOWN_PARTICIPANT);
                };
                entry.end_suspension(height);
                entry.suspensions.push((height, None));
            }
            Operation::Resume {
                participant,
                suspension_height,
            } if is_authority => {
                let Some(entry) = self.participants.get_mut(participant as usize) else {
                    return Ok(UNKNOWN_PARTICIPANT);
                };
                if entry.suspensions.last() != Some(&(suspension_height, None))
                    || suspension_height == height
                {
                    return Ok(SUSPENSION_MISMATCH);
                }
                entry.end_suspension(height);
            }
            _ => return Ok(NOT_AUTHORIZED),
        }
        Ok(SETTLED)
    }
}
