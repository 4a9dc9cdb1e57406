//! No honest validator reveals a lottery ticket earlier than one term ahead, or two tickets for one
//! term in one epoch (L1).

use std::collections::BTreeMap;

use saltmarsh_consensus::{Consensus, LotteryEntry, Status, Term, TermLayout, Ticket};
use saltmarsh_types::{Epoch, ValidatorIndex};

use super::Checker;
use crate::NodeIndex;
use crate::coverage::CodePath;

#[derive(Default)]
pub(super) struct LeaderModel {
    tickets: BTreeMap<(NodeIndex, Epoch, Term), Ticket>,
    /// The first honest opinion on each term's leader.
    leaders: BTreeMap<(Epoch, Term), ValidatorIndex>,
}

impl Checker {
    pub(super) fn check_lottery_entry(
        &mut self,
        node: NodeIndex,
        entry: &LotteryEntry,
        status: &Status,
    ) {
        let Some(ticket) = entry.ticket.filter(|_| self.are_rules_checked) else {
            return;
        };
        let term =
            TermLayout::new(self.chain.get_validator_set(status.epoch)).get_term(status.view);
        assert!(
            entry.term <= term.next(),
            "L1: node {node} reveals its ticket for term {} in term {}",
            entry.term.0,
            term.0
        );
        let earlier = self
            .leaders
            .tickets
            .insert((node, status.epoch, entry.term), ticket);
        assert!(
            earlier.is_none_or(|earlier| earlier == ticket),
            "L1: node {node} has two tickets for term {}",
            entry.term.0
        );
    }

    /// Counts the paths of the leader rules that the honest validator of `consensus` is on.
    pub(super) fn record_leadership(&mut self, epoch: Epoch, consensus: &Consensus) {
        let leadership = consensus.get_leadership();
        if let Some(leader) = leadership.leader {
            let first_leader = *self
                .leaders
                .leaders
                .entry((epoch, leadership.term))
                .or_insert(leader);
            self.coverage
                .record_event_if(leader != first_leader, CodePath::LeaderDisagreement);
        }
        let base_timeout_ms = self
            .chain
            .get_validator_set(epoch)
            .parameters()
            .view_timeout_ms;
        let is_raised = consensus.get_timeouts().view_timeout.as_millis() > base_timeout_ms.into();
        self.coverage
            .record_event_if(is_raised, CodePath::RaisedTimeout);
    }
}
