//! Maps accounts to their owners, and confirms a payee's name.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use saltmarsh_types::{AccountId, Genesis, ParticipantId};
use tokio::time::Instant;

use crate::ClientError;
use crate::institution::{Institution, is_number, normalize_name};

/// The owners of all accounts at one time. Fewer than `confirmation_count` validators may have stated
/// the later ones, so they can only refuse a name.
pub(crate) struct RecentOwners {
    pub directory: OwnerDirectory,
    pub requested_at: Instant,
}

/// The owners of the accounts from 0 up to some account.
#[derive(Debug, Clone, Default)]
pub struct OwnerDirectory {
    /// The exclusive end and the owner of each range, in ascending order.
    ranges: Vec<(u32, ParticipantId)>,
    institutions: HashMap<ParticipantId, Institution>,
    /// The first owner with each normalized name.
    first_owners: HashMap<String, ParticipantId>,
    /// For each owner whose name is not unique, another owner with that name.
    duplicate_owners: HashMap<ParticipantId, ParticipantId>,
}

impl OwnerDirectory {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let (fields, mut directory) = (genesis.fields(), Self::default());
        for range in &fields.accounts {
            let name = &fields.participants[range.owner.0 as usize].name;
            directory.append_range(range.account_count, range.owner, name);
        }
        directory
    }

    pub(crate) fn count_accounts(&self) -> u32 {
        self.ranges.last().map_or(0, |range| range.0)
    }

    pub(crate) fn append_range(
        &mut self,
        account_count: u32,
        participant: ParticipantId,
        name: &str,
    ) {
        self.ranges
            .push((self.count_accounts() + account_count, participant));
        let Entry::Vacant(entry) = self.institutions.entry(participant) else {
            return;
        };
        entry.insert(Institution {
            participant,
            name: name.into(),
        });
        let first_owner = *self
            .first_owners
            .entry(normalize_name(name))
            .or_insert(participant);
        if first_owner != participant {
            self.duplicate_owners
                .extend([(participant, first_owner), (first_owner, participant)]);
        }
    }

    pub fn get_owner(&self, account: AccountId) -> Result<&Institution, ClientError> {
        let index = self.ranges.partition_point(|range| range.0 <= account.0);
        let (_, owner) = self
            .ranges
            .get(index)
            .ok_or(ClientError::UnknownAccount(account))?;
        Ok(&self.institutions[owner])
    }

    /// Fails unless `expected` is the number or the name of the owner of `account`. Letter case,
    /// repeated spaces and Unicode normalization do not matter. A name that several owners in this
    /// directory have identifies none of them.
    pub fn confirm_payee(&self, account: AccountId, expected: &str) -> Result<(), ClientError> {
        match self.get_owner(account)? {
            owner if owner.is_identified_by(expected) => {
                match self.duplicate_owners.get(&owner.participant) {
                    Some(&other) if !is_number(expected) => Err(ClientError::AmbiguousPayee {
                        name: expected.into(),
                        participants: [owner.participant.min(other), owner.participant.max(other)],
                    }),
                    _ => Ok(()),
                }
            }
            owner => Err(ClientError::PayeeMismatch {
                account,
                owner: owner.clone(),
                expected: expected.into(),
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_of_two_owners_confirms_neither() {
        let mut directory = OwnerDirectory::default();
        for (number, name) in [(0, "Bank A"), (1, "Bank B"), (2, "BANK  a"), (1, "Bank B")] {
            directory.append_range(1, ParticipantId(number), name);
        }
        for account in [0, 2] {
            let error = directory
                .confirm_payee(AccountId(account), "Bank A")
                .unwrap_err();
            assert!(
                error.to_string().contains("participants 0 and 2"),
                "{error}"
            );
            directory
                .confirm_payee(AccountId(account), &account.to_string())
                .unwrap();
        }
        directory.confirm_payee(AccountId(3), "Bank B").unwrap();
    }

    #[test]
    fn identifies_an_institution_by_its_number_or_whole_name() {
        for (number, name, matches, mismatches) in [
            (
                7,
                "Bank Müller",
                &["7", " 007", "7.0", "BANK  MU\u{308}LLER "][..],
                &["", "70", "Bank", "Bank Muller"][..],
            ),
            (0, "12", &["0", "00", "0.0"], &["", " ", "12"]),
        ] {
            let institution = Institution {
                participant: ParticipantId(number),
                name: name.into(),
            };
            for text in matches.iter().chain(mismatches) {
                assert_eq!(
                    institution.is_identified_by(text),
                    matches.contains(text),
                    "{text:?}"
                );
            }
        }
    }
}
