//! Times blocks that open, pass, accept and expire 160,000 holds.

use saltmarsh_ledger::Ledger;
use saltmarsh_types::testing::build_hold;
use saltmarsh_types::*;

use crate::Timings;
use crate::hash_scheme::register_hash_scheme;
use crate::traffic::{Guards, Traffic};

const ACCOUNT_COUNT: u32 = 2_000_000;
const BLOCK_COUNT: usize = 40;
const BATCH_SIZE: usize = 40;

struct Chain {
    traffic: Traffic,
    leader: Ledger,
    follower: Ledger,
    timings: Timings,
    now_ms: u64,
}

impl Chain {
    fn append_block(&mut self, name: &'static str, batches: &[Batch]) -> Vec<Outcome> {
        let parent = self.leader.get_finalized_digest();
        let view = self.leader.get_finalized_header().view.next();
        let block = (self.leader)
            .build_block_from_batches(&parent, view, self.now_ms, batches)
            .unwrap();
        // Finalizing frees what only the parent's state has.
        let executed = self.timings.measure_call(name, || {
            self.follower.validate_block(&block).unwrap();
            self.follower.finalize_block(&block.header.compute_digest())
        });
        self.leader.replay_block(&executed).unwrap();
        executed.outcomes.clone()
    }

    fn generate_batches(&mut self) -> Vec<Batch> {
        let generate_batch = |_| self.traffic.generate_batch(self.now_ms, BATCH_SIZE);
        Vec::from_iter((0..MAX_TRANSFERS / BATCH_SIZE).map(generate_batch))
    }

    fn append_plain_blocks(&mut self, name: &'static str) {
        for _ in 0..BLOCK_COUNT {
            let batches = self.generate_batches();
            self.append_block(name, &batches);
        }
    }

    /// Returns holds that exceed most balances, so that no debit can skip the lookup of its held amount.
    fn sign_large_holds(&self, deadline_ms: u64) -> Vec<Batch> {
        let network = &self.traffic.network;
        let range = network.genesis.fields().accounts[0];
        let sign_hold = |owner| {
            let payer = (owner + 1) * range.account_count - 2;
            let hold = build_hold(payer, 0, range.initial_balance, deadline_ms);
            let id = BatchId::new(self.now_ms, rand::random());
            network.sign_transfers(ParticipantId(owner), id, vec![hold])
        };
        Vec::from_iter((0..ACCOUNT_COUNT / range.account_count).map(sign_hold))
    }

    /// Returns the batches that accept them. The accounts of each belong to one participant.
    fn open_holds(&mut self, deadline_ms: u64) -> Vec<Batch> {
        let (mut holds, mut acceptances) = (Vec::new(), Vec::new());
        let height = self.leader.get_finalized_header().height.next();
        let mut cursors = (0..).map(|index| Cursor { height, index });
        for batch in self.generate_batches() {
            let BatchKey { participant, id } = batch.key();
            let payee = batch.transfers()[0].payer.0;
            let convert =
                |item: &Transfer| build_hold(item.payer.0, payee, item.amount, deadline_ms);
            let transfers = Vec::from_iter(batch.transfers().iter().map(convert));
            let pairs = transfers.iter().cloned().zip(&mut cursors);
            let resolutions = pairs.map(|(hold, cursor)| Resolution::new(cursor, hold, None));
            let content = BatchContent::Resolutions(resolutions.collect());
            let (network, other_id) = (
                &self.traffic.network,
                BatchId::new(self.now_ms, rand::random()),
            );
            acceptances.push(network.sign_batch(participant, other_id, &content));
            holds.push(network.sign_transfers(participant, id, transfers));
        }
        assert_eq!(
            self.append_block("holds", &holds),
            [Outcome::Held; MAX_TRANSFERS]
        );
        acceptances
    }
}

pub fn run_holds() {
    println!("holds: validation and finalization of blocks of {MAX_TRANSFERS} receipts");
    let (scheme, parameters) = (register_hash_scheme(), Parameters::default());
    let traffic = Traffic::new(scheme, ACCOUNT_COUNT, parameters, Guards::Unused);
    let mut chain = Chain {
        leader: traffic.build_ledger(),
        follower: traffic.build_ledger(),
        timings: Timings::default(),
        now_ms: traffic.network.genesis.fields().timestamp_ms,
        traffic,
    };
    let deadline_ms = chain.now_ms + 1000;
    chain.append_plain_blocks("transfers without open holds");
    let acceptances = Vec::from_iter((0..BLOCK_COUNT).map(|_| chain.open_holds(deadline_ms)));
    chain.append_plain_blocks("transfers with 160,000 open holds");
    for batches in acceptances {
        assert_eq!(
            chain.append_block("acceptances", &batches),
            [Outcome::Settled; MAX_TRANSFERS]
        );
    }
    for _ in 0..BLOCK_COUNT {
        chain.open_holds(deadline_ms);
    }
    let large_holds = chain.sign_large_holds(deadline_ms);
    chain.append_block("one large hold of each participant", &large_holds);
    chain.append_plain_blocks("transfers that each need a lookup");
    chain.now_ms = deadline_ms + 1;
    chain.append_block("expiry of 160,000 holds", &[]);
    chain.append_plain_blocks("transfers after the expiry");
    chain.timings.print_summary();
}
