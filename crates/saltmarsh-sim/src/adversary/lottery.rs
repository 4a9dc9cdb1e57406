//! Attacks on the selection and the judgement of leaders (L1, L3, L7).

use rand::Rng;
use saltmarsh_consensus::{Body, LotteryEntry, Message, Status, Term, TicketGenerator};
use saltmarsh_types::{Digest, Epoch, NetworkId};

use super::{Adversary, Behavior};
use crate::{Cluster, NodeIndex, SentMessage};

impl Adversary {
    /// Returns the tickets that the faulty `owner` shows `recipient`. If it equivocates, nodes with
    /// odd indexes get those of a second hash chain.
    fn select_tickets(
        &self,
        cluster: &Cluster,
        owner: NodeIndex,
        recipient: NodeIndex,
        epoch: Epoch,
    ) -> Option<TicketGenerator> {
        let equivocates = self.probabilities.contains_key(&Behavior::FalseCommitment);
        let network_id = match recipient % 2 {
            1 if equivocates => NetworkId(Digest::ZERO),
            _ => *cluster.test_network().genesis.network_id(),
        };
        let key = cluster.find_voting_key(owner, epoch)?;
        Some(TicketGenerator::new(
            &network_id,
            cluster.get_id(owner),
            &key,
        ))
    }

    pub(super) fn rewrite_lottery_message(
        &mut self,
        cluster: &mut Cluster,
        sender: NodeIndex,
        recipient: NodeIndex,
        Message { status, body }: &mut Message,
    ) {
        match body {
            Body::LotteryEntry(entry) => {
                let is_revealed = (entry.ticket.is_some()
                    || self.draw_behavior(cluster, Behavior::NoAbstention))
                    && (self.random.random()
                        || !self.draw_behavior(cluster, Behavior::HiddenTicket));
                let tickets = self.select_tickets(cluster, sender, recipient, status.epoch);
                entry.ticket = tickets
                    .filter(|_| is_revealed)
                    .map(|tickets| tickets.derive_ticket(entry.term));
            }
            Body::Commitments(message)
                if self.draw_behavior(cluster, Behavior::FalseCommitment) =>
            {
                let members = cluster.chain().get_validator_set(status.epoch).members();
                for echo in &mut message.echoes {
                    let owners = cluster.find_nodes(members[echo.owner.as_usize()].id);
                    let tickets = owners
                        .iter()
                        .find(|owner| self.nodes.contains(owner))
                        .and_then(|&owner| {
                            self.select_tickets(cluster, owner, recipient, status.epoch)
                        });
                    match tickets {
                        Some(tickets) => {
                            echo.commitment = tickets.derive_commitment(message.period)
                        }
                        None => echo.commitment.0[0] ^= 1,
                    }
                }
            }
            _ => {}
        }
        if self.draw_behavior(cluster, Behavior::FalseSuspicion) {
            status.suspects_leader = self.has_honest_leader(cluster, recipient);
        }
        if self.draw_behavior(cluster, Behavior::FalseDistance) {
            status.quorum_round_trip_ms = 1;
        }
    }

    fn has_honest_leader(&self, cluster: &Cluster, node: NodeIndex) -> bool {
        cluster
            .get_leader(node)
            .is_some_and(|leader| !cluster.checker.is_byzantine(leader))
    }

    /// Answers an honest validator's lottery entry with the faulty validators' entries for that term
    /// or a later one, so that its timers start before those of its peers.
    pub(super) fn answer_lottery_entry(&mut self, cluster: &mut Cluster, sent: &SentMessage) {
        let Some(Message {
            status: Status { epoch, .. },
            body: Body::LotteryEntry(entry),
        }) = sent.payload.message
        else {
            return;
        };
        if !self.draw_behavior(cluster, Behavior::SplitHandover) {
            return;
        }
        let term = Term(entry.term.0 + self.random.random_range(0..3));
        for node in self.list_members(cluster, epoch) {
            let tickets = self.select_tickets(cluster, node, sent.sender, epoch);
            let ticket = tickets.map(|tickets| tickets.derive_ticket(term));
            let body = Body::LotteryEntry(LotteryEntry { term, ticket });
            self.send_body(cluster, node, sent.sender, epoch, body);
        }
    }
}
