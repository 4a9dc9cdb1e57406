//! Agreement on each validator's ticket commitment, by echo broadcast (L1).
//!
//! An honest validator echoes one commitment per owner and period, and only one that it received
//! before the period's seed could be known. Two quorums of echoes share an honest validator, so an
//! owner can neither give peers different commitments nor choose one that fits the seed.

use std::collections::BTreeMap;
use std::time::Duration;

use saltmarsh_types::codec::write_list;
use saltmarsh_types::{
    Bitmap, Decode, DecodeError, Encode, MAX_VALIDATORS, Reader, ValidatorIndex, ValidatorSet,
    impl_struct_codec,
};

use super::{Period, Ticket, get_seeded_period};
use crate::{Offense, Term};

/// A new process cannot know what came in time, so it echoes every commitment until it has voted
/// for this long. That also starts the lottery after genesis or a restart of all validators.
const STARTUP_DURATION: Duration = Duration::from_secs(60);
/// Echoes within this time share a message.
const ECHO_INTERVAL: Duration = Duration::from_millis(250);
/// The current period and the next one.
const RETAINED_PERIOD_COUNT: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Echo {
    pub owner: ValidatorIndex,
    pub commitment: Ticket,
}

impl_struct_codec!(Echo { owner, commitment });

/// Commitments that the sender has received from their owners, or made itself.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Commitments {
    pub period: Period,
    pub echoes: Vec<Echo>,
}

impl Encode for Commitments {
    fn encode(&self, output: &mut Vec<u8>) {
        self.period.encode(output);
        write_list(output, &self.echoes);
    }
}

impl Decode for Commitments {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            period: reader.read()?,
            echoes: reader.read_list("echo count", MAX_VALIDATORS)?,
        })
    }
}

pub(crate) struct CommitmentStore {
    validators: ValidatorSet,
    /// What this validator echoes, by owner: the first timely commitment of its highest periods.
    received: Vec<BTreeMap<Period, Ticket>>,
    /// What each peer has echoed for its highest periods, by owner.
    peer_echoes: Vec<BTreeMap<Period, Vec<Option<Ticket>>>>,
    /// The owners whose commitments this validator has broadcast.
    broadcast_owners: BTreeMap<Period, Bitmap>,
    next_echo_at: Duration,
    startup_ends_at: Option<Duration>,
}

impl CommitmentStore {
    pub fn new(validators: ValidatorSet) -> Self {
        Self {
            received: vec![BTreeMap::new(); validators.validator_count()],
            peer_echoes: vec![BTreeMap::new(); validators.validator_count()],
            validators,
            broadcast_owners: BTreeMap::new(),
            next_echo_at: Duration::ZERO,
            startup_ends_at: None,
        }
    }

    /// Takes over what this process received in the previous epoch.
    pub fn inherit_commitments(&mut self, previous: &Self) {
        self.startup_ends_at = previous.startup_ends_at;
        for (member, received) in previous.validators.members().iter().zip(&previous.received) {
            if let Some(owner) = self.validators.find_index(member.id) {
                self.received[owner.as_usize()].clone_from(received);
            }
        }
    }

    /// Records that this validator votes at `now`.
    pub fn record_voting(&mut self, now: Duration) {
        self.startup_ends_at.get_or_insert(now + STARTUP_DURATION);
    }

    /// Stores the result of `get_commitment`, unless `owner` already has a commitment for `period`.
    pub fn insert_commitment(
        &mut self,
        owner: ValidatorIndex,
        period: Period,
        get_commitment: impl FnOnce() -> Ticket,
    ) {
        let received = &mut self.received[owner.as_usize()];
        received.entry(period).or_insert_with(get_commitment);
        discard_lowest_periods(received);
    }

    /// Handles a message that arrives from `sender` while this validator is in `term`.
    pub fn handle_commitments(
        &mut self,
        now: Duration,
        term: Term,
        sender: ValidatorIndex,
        message: &Commitments,
    ) -> Result<(), Offense> {
        let is_timely = self.startup_ends_at.is_none_or(|time| now < time)
            || message.period > get_seeded_period(term);
        let tables = &mut self.peer_echoes[sender.as_usize()];
        let table = tables
            .entry(message.period)
            .or_insert_with(|| vec![None; self.received.len()]);
        let result = message.echoes.iter().try_for_each(|echo| {
            let slot = table.get_mut(echo.owner.as_usize());
            *slot.ok_or(Offense::MalformedMessage)? = Some(echo.commitment);
            Ok(())
        });
        let own_commitment = table[sender.as_usize()].filter(|_| is_timely);
        discard_lowest_periods(tables);
        if let Some(commitment) = own_commitment {
            self.insert_commitment(sender, message.period, || commitment);
        }
        result
    }

    /// Whether a quorum has echoed `commitment` as that of `owner` for `period`.
    pub fn is_established(
        &self,
        owner: ValidatorIndex,
        period: Period,
        commitment: Ticket,
    ) -> bool {
        let own_echo = self.received[owner.as_usize()].get(&period).copied();
        let echoes = self
            .peer_echoes
            .iter()
            .filter_map(|tables| tables.get(&period)?[owner.as_usize()])
            .chain(own_echo);
        echoes.filter(|&echo| echo == commitment).count() >= self.validators.quorum()
    }

    /// Whether `peer` has echoed fewer commitments for `period` than any voting validator holds.
    pub fn lacks_echoes(&self, peer: ValidatorIndex, period: Period) -> bool {
        let table = self.peer_echoes[peer.as_usize()].get(&period);
        table.is_none_or(|table| table.iter().flatten().count() < self.validators.quorum())
    }

    /// Returns this validator's echoes for `period` and the next one.
    pub fn list_echoes(&self, period: Period) -> [Commitments; RETAINED_PERIOD_COUNT] {
        [period, period.next()].map(|period| {
            let echoes = self.validators.list_indexes().filter_map(|owner| {
                let commitment = *self.received[owner.as_usize()].get(&period)?;
                Some(Echo { owner, commitment })
            });
            Commitments {
                period,
                echoes: echoes.collect(),
            }
        })
    }

    /// Returns the part of [`Self::list_echoes`] that is due to be broadcast.
    pub fn take_new_echoes(&mut self, now: Duration, period: Period) -> Vec<Commitments> {
        if now < self.next_echo_at {
            return Vec::new();
        }
        self.next_echo_at = now + ECHO_INTERVAL;
        self.broadcast_owners = self.broadcast_owners.split_off(&period);
        let mut messages = self.list_echoes(period).to_vec();
        messages.retain_mut(|message| {
            let owners = self.broadcast_owners.entry(message.period).or_default();
            message.echoes.retain(|echo| !owners.contains(echo.owner));
            message
                .echoes
                .iter()
                .for_each(|echo| owners.insert(echo.owner));
            !message.echoes.is_empty()
        });
        messages
    }
}

/// A peer can be one period ahead, so one more than its own two is kept.
fn discard_lowest_periods<T>(periods: &mut BTreeMap<Period, T>) {
    while periods.len() > RETAINED_PERIOD_COUNT + 1 {
        periods.pop_first();
    }
}
