//! What clients can read from a node: heights (P2, P4), proofs (P3) and balances (P6).

use rand::Rng;
use rand::seq::IndexedRandom;
use saltmarsh_engine::Services;
use saltmarsh_ledger::{ExecutionStatus, FinalizedState};
use saltmarsh_storage::{BlockStore, Lookup, StorageError};
use saltmarsh_types::{
    AccountId, ClaimsBuilder, Decode, Encode, Finalization, Height, Proof, get_max_proof_bytes,
};

use super::Checker;
use crate::NodeIndex;
use crate::coverage::CodePath;

/// One in this many served heights is followed by a historical read with a proof.
const PROOF_SAMPLE_INTERVAL: u32 = 8;

fn get_available<T>(result: saltmarsh_storage::Result<Lookup<T>>) -> Option<T> {
    match result {
        Ok(lookup) => lookup.into_option(),
        // A read that rebuilds an index entry writes, and so can hit an injected disk fault.
        Err(StorageError::Io { .. } | StorageError::DiskFull { .. }) => None,
        Err(error) => panic!("P4: a read of the block store fails: {error}"),
    }
}

impl Checker {
    /// Checks the finalized state of `node` if it has changed.
    pub fn check_state(&mut self, node: NodeIndex, services: &Services) {
        if self.is_outdated(node) {
            return;
        }
        let (height, is_serving) = (
            services.ledger.get_finalized_height(),
            services.is_serving(),
        );
        let checked_state = Some((height, is_serving));
        if std::mem::replace(&mut self.nodes[node].checked_state, checked_state) == checked_state {
            return;
        }
        // A step that fails reports no blocks, although it may have stored them.
        let (store, state) = (&services.block_store, services.ledger.get_state());
        let tip = store.get_tip();
        while self.chain.get_height() < tip.height
            && let Some(block) = get_available(store.get_block(self.chain.get_height().next()))
        {
            self.chain.check_block(node, &block, &mut self.coverage);
        }
        self.chain.check_header(node, &tip);
        self.chain.check_header(node, state.header());
        if is_serving && !self.is_byzantine(node) {
            self.check_served_state(node, &state, store);
        }
    }

    fn check_served_state(&mut self, node: NodeIndex, state: &FinalizedState, store: &BlockStore) {
        let height = state.height();
        let earlier_height = std::mem::replace(&mut self.nodes[node].served_height, height);
        assert!(
            height >= earlier_height,
            "P4: node {node} serves height {height} after height {earlier_height}"
        );
        self.check_balances(node, state);
        if height == Height(0) {
            return;
        }
        let finalization = store
            .get_latest_finalization()
            .filter(|latest| latest.header.height >= height);
        let finalization = finalization.unwrap_or_else(|| {
            panic!("P2: node {node} serves height {height} without a finalization")
        });
        self.check_finalization(node, &finalization);
        if self.random.random_ratio(1, PROOF_SAMPLE_INTERVAL) {
            let sampled_height = Height(self.random.random_range(1..=height.0));
            self.check_batch_status(node, state, store, sampled_height);
            let permanent = get_available(store.find_permanent_finalization(sampled_height));
            let finalization = permanent
                .filter(|_| self.random.random())
                .unwrap_or(finalization);
            self.check_proof(node, store, sampled_height, &finalization);
        }
    }

    fn check_balances(&self, node: NodeIndex, state: &FinalizedState) {
        let (height, expected) = (state.height(), self.chain.get_accounts(state.height()));
        let balances: Vec<u64> = (0..state.account_count())
            .filter_map(|account| Some(state.get_account(AccountId(account))?.balance))
            .collect();
        assert!(
            balances == expected.balances(),
            "P6: node {node} has balances {balances:?} at height {height}; expected {:?}",
            expected.balances()
        );
        for account in (0..state.account_count()).map(AccountId) {
            let actual = state.get_account(account).map(|value| value.restrictions);
            assert!(
                actual == Some(expected.get_restrictions(account)),
                "P6: node {node} has {actual:?} for account {account} at height {height}"
            );
            let actual = state.get_account(account).map(|value| value.held_amount);
            assert!(
                actual == Some(expected.get_held_amount(account)),
                "P6: node {node} has the held amount {actual:?} for account {account} at height {height}"
            );
        }
        let totals = [
            balances.iter().copied().map(u128::from).sum(),
            state.supply().get_total(),
        ];
        assert!(
            totals == [expected.supply(); 2],
            "P6: node {node} has balance sum and supply {totals:?} at height {height}; expected {}",
            expected.supply()
        );
    }

    /// Checks that a batch that executed at `height` is not reported as absent or as elsewhere.
    fn check_batch_status(
        &mut self,
        node: NodeIndex,
        state: &FinalizedState,
        store: &BlockStore,
        height: Height,
    ) {
        let Some(batch) = self
            .chain
            .get_block(height)
            .batches
            .choose(&mut self.random)
        else {
            return;
        };
        let status = state.find_batch(&batch.key()).status;
        let stored_height =
            get_available(store.find_batch(batch.key(), Height(1)..=state.height()))
                .map(|found| found.map(|found| found.block.header.height));
        assert!(
            [
                ExecutionStatus::Executed(height),
                ExecutionStatus::OutsideWindow
            ]
            .contains(&status)
                && stored_height.is_none_or(|stored_height| stored_height == Some(height)),
            "P2: node {node} has status {status:?} and stored height {stored_height:?} for a batch of height {height}"
        );
    }

    /// Builds a proof from `store`, if it has the data, and verifies its encoding.
    fn check_proof(
        &mut self,
        node: NodeIndex,
        store: &BlockStore,
        height: Height,
        finalization: &Finalization,
    ) {
        let certified = &finalization.header;
        let path = if height == certified.height {
            Some(Vec::new())
        } else {
            get_available(store.get_history_path(height, certified.height.0))
        };
        let Some((block, path)) = get_available(store.get_block(height)).zip(path) else {
            return;
        };
        self.chain.check_block(node, &block, &mut self.coverage);
        let mut builder = ClaimsBuilder::new(certified);
        let result = match block.outcomes.len() {
            0 => builder.add_block(&block.header, &path),
            count => builder.add_receipt(&block, &path, self.random.random_range(0..count), None),
        };
        result.unwrap_or_else(|error| {
            panic!("P3: node {node} cannot prove height {height}: {error}")
        });
        let bytes = Proof {
            finalization: finalization.clone(),
            claims: builder.build(),
        }
        .to_bytes();
        let validators = self.chain.get_validator_set(certified.epoch);
        let limit = get_max_proof_bytes(
            validators.validator_count(),
            validators.scheme(),
            validators.protocol_version(),
        );
        assert!(
            bytes.len() <= limit,
            "P3: proof size {} of node {node} exceeds {limit}",
            bytes.len()
        );
        if let Err(error) = Proof::from_bytes(bytes)
            .expect("P3: a proof decodes")
            .verify(validators)
        {
            panic!("P3: the proof of height {height} from node {node} is invalid: {error}");
        }
        self.record_path(node, CodePath::VerifiedProof);
    }

    pub(super) fn check_finalization(&self, node: NodeIndex, finalization: &Finalization) {
        self.chain.check_header(node, &finalization.header);
        self.check_signer_count(node, &finalization.certificate);
        if let Err(error) =
            finalization.verify(self.chain.get_validator_set(finalization.header.epoch))
        {
            panic!(
                "P3: node {node} has an invalid finalization of height {}: {error}",
                finalization.header.height
            );
        }
    }

    /// Checks all stored blocks and evidence of `node`. Returns whether nothing awaits repair
    /// except payloads for which `is_payload_lost` holds.
    pub fn check_history(
        &mut self,
        node: NodeIndex,
        services: &Services,
        is_payload_lost: impl Fn(Height) -> bool,
    ) -> bool {
        for evidence in services.evidence.list_evidence() {
            // A restart can have reversed the validator set of earlier votes.
            if self
                .restart
                .is_some_and(|record| evidence.first.vote.view < record.view)
            {
                continue;
            }
            let result = evidence.verify(self.chain.get_validator_set(evidence.first.vote.epoch));
            assert!(result.is_ok(), "C8: node {node} has invalid {evidence:?}");
            self.record_path(node, CodePath::Evidence);
        }
        let has_pruning_node = self.nodes.iter().any(|model| {
            let archiver = &model.config.archiver;
            archiver.max_payload_age.is_some() || archiver.max_payload_bytes.is_some()
        });
        let mut is_complete = true;
        for height in (1..=services.block_store.get_tip().height.0).map(Height) {
            match services.block_store.get_block(height) {
                Ok(Lookup::Available(block)) => {
                    self.chain.check_block(node, &block, &mut self.coverage)
                }
                Ok(Lookup::Pruned) if has_pruning_node => {}
                Ok(Lookup::Missing | Lookup::Corrupt) => {
                    is_complete = is_complete && is_payload_lost(height)
                }
                result => panic!("P2: node {node} reads {result:?} at height {height}"),
            }
        }
        let missing = services.block_store.list_missing_ranges();
        is_complete
            && missing.headers.is_empty()
            && missing.validator_sets.is_empty()
            && missing.epoch_finalizations.is_empty()
            && missing
                .payloads
                .iter()
                .all(|gap| is_payload_lost(*gap.start()))
    }
}
