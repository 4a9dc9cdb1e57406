//! The reference model of execution. It shares no logic with the ledger that it checks.

use std::collections::BTreeMap;

use crate::{
    AccountId, AccountRestrictions, AccountStatus, BatchContent, Cursor, Genesis, Height,
    Operation, Outcome, ParticipantId, ProtocolVersion, Resolution, Transfer,
};

/// Sequential execution of transfers, linked groups, holds, issuance, redemption, the opening and the
/// restrictions of accounts, and the authority's suspensions.
#[derive(Debug, Clone)]
pub struct LedgerModel {
    /// Indexed by account, like `balances`.
    owners: Vec<ParticipantId>,
    balances: Vec<u64>,
    restrictions: BTreeMap<AccountId, AccountRestrictions>,
    participant_count: usize,
    supply: u128,
    /// The height of each suspension in force.
    suspensions: BTreeMap<ParticipantId, Height>,
    /// `suspensions` before the current block.
    parent_suspensions: BTreeMap<ParticipantId, Height>,
    /// The open holds.
    holds: BTreeMap<Cursor, Transfer>,
    /// The sum of `holds` by payer, and their number by signer.
    held_amounts: BTreeMap<AccountId, u64>,
    hold_counts: BTreeMap<ParticipantId, usize>,
    /// The number of receipts that the current block has so far.
    receipt_count: usize,
    height: Height,
    timestamp_ms: u64,
    version: ProtocolVersion,
}

impl LedgerModel {
    pub fn new(genesis: &Genesis) -> Self {
        let accounts = genesis.fields().accounts.iter().flat_map(|range| {
            std::iter::repeat_n(
                (range.owner, range.initial_balance),
                range.account_count as usize,
            )
        });
        let (owners, balances): (_, Vec<u64>) = accounts.unzip();
        Self {
            owners,
            participant_count: genesis.fields().participants.len(),
            supply: balances.iter().copied().map(u128::from).sum(),
            balances,
            restrictions: BTreeMap::new(),
            suspensions: BTreeMap::new(),
            parent_suspensions: BTreeMap::new(),
            holds: BTreeMap::new(),
            held_amounts: BTreeMap::new(),
            hold_counts: BTreeMap::new(),
            receipt_count: 0,
            height: Height(0),
            timestamp_ms: genesis.fields().timestamp_ms,
            version: genesis.fields().protocol_version,
        }
    }

    /// Sets the block in which the following batches execute.
    pub fn start_block(&mut self, height: Height, timestamp_ms: u64, version: ProtocolVersion) {
        (self.height, self.timestamp_ms, self.version) = (height, timestamp_ms, version);
        self.parent_suspensions.clone_from(&self.suspensions);
        self.receipt_count = 0;
        let holds = self.holds.iter();
        let expired = holds.filter(|(_, hold)| hold.options.deadline_ms < Some(timestamp_ms));
        for cursor in Vec::from_iter(expired.map(|(&cursor, _)| cursor)) {
            self.remove_hold(cursor);
        }
    }

    fn insert_hold(&mut self, cursor: Cursor, hold: &Transfer) {
        let owner = self.owners[hold.payer.0 as usize];
        *self.held_amounts.entry(hold.payer).or_default() += hold.amount;
        *self.hold_counts.entry(owner).or_default() += 1;
        self.holds.insert(cursor, hold.clone());
    }

    fn remove_hold(&mut self, cursor: Cursor) {
        let hold = self.holds.remove(&cursor).expect("the hold is open");
        let owner = self.owners[hold.payer.0 as usize];
        *self.held_amounts.entry(hold.payer).or_default() -= hold.amount;
        *self.hold_counts.entry(owner).or_default() -= 1;
    }

    /// The open holds.
    pub fn holds(&self) -> &BTreeMap<Cursor, Transfer> {
        &self.holds
    }

    pub fn get_held_amount(&self, account: AccountId) -> u64 {
        self.held_amounts.get(&account).copied().unwrap_or(0)
    }

    pub fn get_owner(&self, account: AccountId) -> Option<ParticipantId> {
        self.owners.get(account.0 as usize).copied()
    }

    pub fn get_restrictions(&self, account: AccountId) -> AccountRestrictions {
        self.restrictions.get(&account).copied().unwrap_or_default()
    }

    /// Returns the height of the suspension of `participant` that is in force.
    pub fn get_suspension_height(&self, participant: ParticipantId) -> Option<Height> {
        self.suspensions.get(&participant).copied()
    }

    /// Indexed by account.
    pub fn balances(&self) -> &[u64] {
        &self.balances
    }

    /// The opening balances plus issuances minus redemptions.
    pub fn supply(&self) -> u128 {
        self.supply
    }

    /// Executes a valid batch of `signer`, and returns one outcome per receipt.
    ///
    /// # Panics
    /// Panics on a registration, a key rotation or a guard, because the model has no keys or logs.
    /// Also panics on a field that the block's protocol version lacks.
    pub fn execute_batch(&mut self, signer: ParticipantId, content: &BatchContent) -> Vec<Outcome> {
        assert!(
            content.get_min_protocol_version() <= self.version,
            "version {} executes {content:?}",
            self.version
        );
        let first_index = self.receipt_count;
        self.receipt_count += content.receipt_count();
        match content {
            BatchContent::GuardedTransfers { .. } => panic!("the model does not support guards"),
            _ if self.parent_suspensions.contains_key(&signer) => {
                vec![Outcome::ParticipantSuspended; content.receipt_count()]
            }
            BatchContent::Transfers(transfers) => {
                let mut outcomes = Vec::with_capacity(transfers.len());
                for (index, transfer) in transfers.iter().enumerate() {
                    match &transfers[outcomes.len()..=index] {
                        _ if transfer.options.is_linked => {}
                        [hold] if hold.options.is_hold => {
                            outcomes.push(self.execute_hold(signer, hold, first_index + index));
                        }
                        [single] => outcomes.push(self.execute_transfer(signer, single)),
                        group => outcomes.extend(self.execute_group(signer, group)),
                    }
                }
                outcomes
            }
            BatchContent::Operation(operation) => vec![self.execute_operation(signer, operation)],
            BatchContent::Resolutions(list) => Vec::from_iter(
                (list.to_vec().iter())
                    .map(|resolution| self.execute_resolution(signer, resolution)),
            ),
        }
    }

    /// Reserves the amount if the same transfer would settle, or fail only at the payee's balance.
    fn execute_hold(&mut self, signer: ParticipantId, hold: &Transfer, index: usize) -> Outcome {
        match self.execute_transfer(signer, hold) {
            Outcome::Settled if hold.payer != hold.payee => {
                self.balances[hold.payee.0 as usize] -= hold.amount;
                self.balances[hold.payer.0 as usize] += hold.amount;
            }
            Outcome::Settled | Outcome::Overflow => {}
            rejection => return rejection,
        }
        if self.hold_counts.get(&signer).copied().unwrap_or(0) >= 262_144 - self.holds.len() {
            return Outcome::Overflow;
        }
        let (height, index) = (self.height, index as u16);
        self.insert_hold(Cursor { height, index }, hold);
        Outcome::Held
    }

    /// An acceptance releases the amount, and executes the transfer on behalf of the payer's owner.
    fn execute_resolution(&mut self, signer: ParticipantId, resolution: &Resolution) -> Outcome {
        let (hold, cursor) = (&resolution.transfer, resolution.decision.hold_cursor);
        if self.get_owner(hold.payee) != Some(signer) {
            return Outcome::NotAuthorized;
        }
        if self.holds.get(&cursor) != Some(hold) {
            return Outcome::HoldNotOpen;
        }
        self.remove_hold(cursor);
        let owner = self.owners[hold.payer.0 as usize];
        let outcome = match resolution.decision.rejection_reason {
            Some(_) => return Outcome::HoldRejected,
            None if self.parent_suspensions.contains_key(&owner) => Outcome::PayerBlocked,
            None => self.execute_transfer(owner, hold),
        };
        if !outcome.is_settled() {
            self.insert_hold(cursor, hold);
        }
        outcome
    }

    fn execute_group(&mut self, signer: ParticipantId, group: &[Transfer]) -> Vec<Outcome> {
        let accounts = group.iter().flat_map(|item| [item.payer, item.payee]);
        let save_balance = |AccountId(number)| Some((number, *self.balances.get(number as usize)?));
        let (saved_balances, saved_supply) = (
            Vec::from_iter(accounts.filter_map(save_balance)),
            self.supply,
        );
        for (index, transfer) in group.iter().enumerate() {
            let outcome = self.execute_transfer(signer, transfer);
            if !outcome.is_settled() {
                for (number, balance) in saved_balances {
                    self.balances[number as usize] = balance;
                }
                self.supply = saved_supply;
                let mut outcomes = vec![Outcome::LinkedFailed; group.len()];
                outcomes[index] = outcome;
                return outcomes;
            }
        }
        vec![Outcome::Settled; group.len()]
    }

    fn execute_operation(&mut self, signer: ParticipantId, operation: &Operation) -> Outcome {
        match (signer, operation) {
            (ParticipantId::GOVERNANCE, Operation::ChangeValidators(_)) => {}
            (
                ParticipantId::AUTHORITY,
                &Operation::OpenAccounts {
                    owner,
                    first_account,
                    account_count,
                },
            ) => {
                if owner.0 as usize >= self.participant_count {
                    return Outcome::UnknownParticipant;
                }
                if first_account.0 as usize != self.owners.len() {
                    return Outcome::NumberMismatch;
                }
                self.owners
                    .resize(self.owners.len() + account_count as usize, owner);
                self.balances.resize(self.owners.len(), 0);
            }
            (_, &Operation::SetAccountStatus { account, status }) => {
                match self.owners.get(account.0 as usize) {
                    None => return Outcome::UnknownAccount,
                    Some(&owner) if owner != signer => return Outcome::NotAuthorized,
                    Some(_) => self.restrictions.entry(account).or_default().status = status,
                }
            }
            (ParticipantId::AUTHORITY, &Operation::SetAccountFrozen { account, is_frozen }) => {
                if account.0 as usize >= self.owners.len() {
                    return Outcome::UnknownAccount;
                }
                self.restrictions.entry(account).or_default().is_frozen = is_frozen;
            }
            (
                ParticipantId::AUTHORITY,
                Operation::SuspendParticipant { participant }
                | Operation::ResumeParticipant { participant, .. },
            ) if participant.0 as usize >= self.participant_count => {
                return Outcome::UnknownParticipant;
            }
            (ParticipantId::AUTHORITY, &Operation::SuspendParticipant { participant }) => {
                self.suspensions.insert(participant, self.height);
            }
            (
                ParticipantId::AUTHORITY,
                &Operation::ResumeParticipant {
                    participant,
                    suspension_height,
                },
            ) => {
                if suspension_height >= self.height
                    || self.get_suspension_height(participant) != Some(suspension_height)
                {
                    return Outcome::SuspensionMismatch;
                }
                self.suspensions.remove(&participant);
            }
            (
                _,
                Operation::OpenAccounts { .. }
                | Operation::ChangeValidators(_)
                | Operation::SetAccountFrozen { .. },
            ) => {
                return Outcome::NotAuthorized;
            }
            _ => panic!("the model does not support {operation:?}"),
        }
        Outcome::Settled
    }

    pub fn execute_transfer(&mut self, signer: ParticipantId, transfer: &Transfer) -> Outcome {
        let Transfer {
            payer,
            payee,
            amount,
            ..
        } = *transfer;
        let (debited, credited) = match (signer, payer, payee, self.owners.get(payer.0 as usize)) {
            (ParticipantId::AUTHORITY, AccountId::ISSUANCE, _, _) => (None, Some(payee)),
            (ParticipantId::AUTHORITY, _, AccountId::ISSUANCE, _) => (Some(payer), None),
            (_, AccountId::ISSUANCE, _, _) => return Outcome::PayerNotOwned,
            (_, _, _, None) => return Outcome::UnknownAccount,
            (_, _, _, Some(&owner)) if owner != signer => return Outcome::PayerNotOwned,
            (_, _, AccountId::ISSUANCE, _) => return Outcome::NotAuthorized,
            _ => (Some(payer), Some(payee)),
        };
        let [debited, credited] = [debited, credited].map(|account| Some(account?.0 as usize));
        if debited.max(credited) >= Some(self.balances.len()) {
            return Outcome::UnknownAccount;
        }
        if transfer.options.deadline_ms.unwrap_or(u64::MAX) < self.timestamp_ms {
            return Outcome::DeadlinePassed;
        }
        if let (Some(_), Some(payee_index)) = (debited, credited)
            && payer != payee
            && self.version >= ProtocolVersion::V5
        {
            let (restrictions, owner) = (self.get_restrictions(payee), self.owners[payee_index]);
            let rules = [
                (
                    self.get_restrictions(payer).is_frozen,
                    Outcome::PayerBlocked,
                ),
                (restrictions.is_frozen, Outcome::PayeeBlocked),
                (
                    self.parent_suspensions.contains_key(&owner),
                    Outcome::PayeeBlocked,
                ),
                (
                    restrictions.status == AccountStatus::Closed,
                    Outcome::PayeeClosed,
                ),
                (
                    restrictions.status == AccountStatus::AcceptanceRequired
                        && owner != signer
                        && !transfer.options.is_hold,
                    Outcome::AcceptanceRequired,
                ),
            ];
            if let Some((_, outcome)) = rules.into_iter().find(|rule| rule.0) {
                return outcome;
            }
        }
        if debited.is_some_and(|index| self.balances[index] - self.get_held_amount(payer) < amount)
        {
            return Outcome::InsufficientFunds;
        }
        if payer != payee && credited.is_some_and(|index| self.balances[index] > u64::MAX - amount)
        {
            return Outcome::Overflow;
        }
        match debited {
            Some(index) => self.balances[index] -= amount,
            None => self.supply += u128::from(amount),
        }
        match credited {
            Some(index) => self.balances[index] += amount,
            None => self.supply -= u128::from(amount),
        }
        Outcome::Settled
    }
}
