//! What the faulty validators reveal in each term's lottery, to whom, and when (L1).

use std::collections::BTreeMap;

use saltmarsh_consensus::{Body, LotteryEntry, Message, Term, Ticket, TicketGenerator};
use saltmarsh_types::Epoch;
use strum::VariantArray;

use super::tactics::falsify_status;
use crate::checker::{compute_fault_budget, compute_quorum};
use crate::{Cluster, NodeIndex, SentMessage};

#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray)]
pub(super) enum LotteryTactic {
    /// They enter when an honest validator would, but never abstain.
    Reveal,
    /// They wait for a quorum of honest entries, and then reveal only a ticket that beats those. So
    /// each lottery stays open until its timeout.
    Delay,
    /// The same, but f honest validators do not see that ticket, and follow the best honest one.
    Split,
}

#[derive(Default)]
pub(super) struct FaultyLottery {
    generators: BTreeMap<NodeIndex, TicketGenerator>,
    honest_entries: BTreeMap<Term, BTreeMap<NodeIndex, Option<Ticket>>>,
}

impl FaultyLottery {
    pub fn new(cluster: &Cluster, faulty_nodes: &[NodeIndex]) -> Self {
        let network_id = cluster.test_network().genesis.network_id();
        let generators = faulty_nodes.iter().filter_map(|&node| {
            let key = cluster.find_voting_key(node, Epoch(0))?;
            Some((
                node,
                TicketGenerator::new(network_id, cluster.get_id(node), &key),
            ))
        });
        Self {
            generators: generators.collect(),
            honest_entries: BTreeMap::new(),
        }
    }

    pub fn build_entry(&self, faulty_node: NodeIndex, term: Term) -> Body {
        let ticket = Some(self.generators[&faulty_node].derive_ticket(term));
        Body::LotteryEntry(LotteryEntry { term, ticket })
    }

    /// Gives all faulty entries to the sender of `sent`, if that is the honest entry number f + 1 of its
    /// term. Call it after [`Self::handle_honest_message`].
    pub fn complete_quorum(&self, cluster: &mut Cluster, sent: &SentMessage) -> Option<()> {
        let Message {
            status,
            body: Body::LotteryEntry(entry),
        } = sent.payload.message.as_ref()?
        else {
            return None;
        };
        if self.honest_entries[&entry.term].len()
            == compute_fault_budget(cluster.list_nodes().len()) + 1
        {
            for &node in self.generators.keys() {
                let (status, body) = (falsify_status(*status), self.build_entry(node, entry.term));
                cluster.inject_message(node, sent.sender, Message { status, body });
            }
        }
        Some(())
    }

    /// Reveals the winning faulty ticket, if `tactic` says so and `sent` completes a quorum of entries.
    pub fn handle_honest_message(
        &mut self,
        cluster: &mut Cluster,
        sent: &SentMessage,
        tactic: LotteryTactic,
    ) -> Option<()> {
        let &Body::LotteryEntry(LotteryEntry { term, ticket }) = sent.payload.get_body()? else {
            return None;
        };
        let (entries, node_count) = (
            self.honest_entries.entry(term).or_default(),
            cluster.list_nodes().len(),
        );
        if entries.insert(sent.sender, ticket).is_some()
            || entries.len() != compute_quorum(node_count)
            || tactic == LotteryTactic::Reveal
        {
            return None;
        }
        let seed = cluster.get_consensus(sent.sender)?.get_lottery_seed(term);
        let honest_ranks = entries
            .iter()
            .filter_map(|(&node, &ticket)| Some((ticket?.compute_rank(seed), node)));
        let faulty_ranks = self
            .generators
            .iter()
            .map(|(&node, tickets)| (tickets.derive_ticket(term).compute_rank(seed), node));
        let (honest_rank, runner_up) = honest_ranks.min()?;
        let (_, winner) = faulty_ranks.min().filter(|entry| entry.0 < honest_rank)?;
        let mut recipients = Vec::from_iter(cluster.list_nodes().filter(|&node| node != winner));
        if tactic == LotteryTactic::Split {
            recipients.sort_by_key(|node| (self.generators.contains_key(node), *node != runner_up));
            recipients.drain(..compute_fault_budget(node_count));
        }
        let status = falsify_status(cluster.get_consensus(winner)?.get_status());
        for recipient in recipients {
            let body = self.build_entry(winner, term);
            cluster.inject_message(winner, recipient, Message { status, body });
        }
        Some(())
    }
}
