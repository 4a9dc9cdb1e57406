//! Clients that open holds, and resolve those of the final chain.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use saltmarsh_types::testing::build_hold;
use saltmarsh_types::{AccountId, Batch, BatchContent, Height, ParticipantId, Resolution};

use super::{Run, choose_value};

impl Run {
    /// Returns a batch of holds or of resolutions. One in ten has a random signer.
    pub(super) fn build_hold_batch(&mut self) -> Batch {
        let id = self.draw_batch_id(0);
        let (account, content) = match self.draw_resolutions() {
            Some(resolutions) => resolutions,
            None => self.draw_holds(id.timestamp_ms()),
        };
        let participant_count = self.cluster.config().genesis.participant_count;
        let signer = (self
            .cluster
            .chain()
            .get_accounts(Height(0))
            .get_owner(account))
        .filter(|_| self.random.random_ratio(9, 10))
        .unwrap_or_else(|| ParticipantId(self.random.random_range(0..participant_count)));
        self.cluster.test_network().sign_batch(signer, id, &content)
    }

    /// Also returns their payer. Some expire within a few blocks, and some exceed the longest duration.
    fn draw_holds(&mut self, id_time_ms: u64) -> (AccountId, BatchContent) {
        let (genesis, random) = (&self.cluster.config().genesis, &mut self.random);
        let (payer, ttl_ms) = (
            random.random_range(0..genesis.account_count),
            genesis.parameters.batch_ttl_ms,
        );
        let holds = (0..random.random_range(1..=3)).map(|_| {
            let timeout_ms = match random.random_range(0..40) {
                0 => ttl_ms + 1,
                1..10 => ttl_ms,
                _ => random.random_range(0..3000),
            };
            let payee = random.random_range(0..=genesis.account_count);
            let max_amount = choose_value(random, [10, 500, 2000]);
            let amount = random.random_range(0..=max_amount);
            build_hold(payer, payee, amount, id_time_ms + timeout_ms)
        });
        (AccountId(payer), BatchContent::Transfers(holds.collect()))
    }

    /// Returns one or two resolutions of a hold that was open in a recent block, with its payee.
    fn draw_resolutions(&mut self) -> Option<(AccountId, BatchContent)> {
        let (chain, random) = (self.cluster.chain(), &mut self.random);
        let age = choose_value(random, [0, 0, 0, 5]);
        let accounts = chain.get_accounts(Height(chain.get_height().0.saturating_sub(age)));
        let (&cursor, hold) =
            (accounts.holds().iter().choose(random)).filter(|_| random.random_ratio(3, 5))?;
        let reasons = [None, None, "AC04".parse().ok()];
        let resolutions = (0..random.random_range(1..=2)).map(|_| {
            let mut transfer = hold.clone();
            transfer.amount += u64::from(random.random_ratio(1, 20));
            Resolution::new(cursor, transfer, reasons.choose(random).copied().flatten())
        });
        Some((hold.payee, BatchContent::Resolutions(resolutions.collect())))
    }
}
