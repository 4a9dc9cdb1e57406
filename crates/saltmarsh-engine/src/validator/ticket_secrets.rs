//! The lottery secrets of this validator's replaced voting keys (L1).

use saltmarsh_consensus::{Period, ReplacedKey, TermLayout};
use saltmarsh_types::{Epoch, Height};

use super::Validator;
use crate::EngineError;

/// Holds `Consensus::export_ticket_secrets`. Its loss costs only this validator's lottery wins.
const TICKET_SECRETS_PATH: &str = "ticket-secrets";

impl Validator {
    /// Gives a new state machine the replaced keys and their stored secrets, and stores those that
    /// it has inherited.
    pub(super) fn synchronize_ticket_secrets(&mut self) -> Result<(), EngineError> {
        if self.consensus.is_err() {
            return Ok(());
        }
        let replaced_keys = self.list_replaced_keys()?;
        let Ok(consensus) = &mut self.consensus else {
            return Ok(());
        };
        for key in &replaced_keys {
            consensus.insert_replaced_key(key);
        }
        let stored_bytes = self
            .file_system
            .read_file(TICKET_SECRETS_PATH)?
            .unwrap_or_default();
        consensus.import_ticket_secrets(&stored_bytes);
        let bytes = consensus.export_ticket_secrets();
        if !bytes.is_empty() && bytes != stored_bytes && !self.file_system.is_read_only() {
            self.file_system.replace_file(TICKET_SECRETS_PATH, &bytes)?;
        }
        Ok(())
    }

    /// Returns the keys from which tickets of the tip's period or a later one derive, the most
    /// recently replaced first. A missing or damaged transition counts as the change of an unknown key.
    fn list_replaced_keys(&self) -> Result<Vec<ReplacedKey>, EngineError> {
        let (store, tip) = (
            &self.services.block_store,
            self.ledger.get_finalized_header(),
        );
        let layout = TermLayout::new(&self.validators);
        let tip_period = Period::from_term(layout.get_term(tip.view));
        let mut keys = Vec::new();
        let mut member = self.validators.find_member(self.config.own_id).cloned();
        // The view of the boundary of `epoch`, or an upper bound of it.
        let mut view = tip.view;
        for epoch in (0..self.validators.epoch().0).rev().map(Epoch) {
            let Some(later) = member
                .clone()
                .filter(|later| later.changed_height > Height(0))
            else {
                break;
            };
            let finalization = store.get_epoch_finalization(epoch)?.into_option();
            let boundary = finalization.as_ref().map(|last| &last.header);
            let boundary = boundary.or((tip.epoch == epoch).then_some(tip));
            view = boundary.map_or(view, |header| header.view);
            // The next epoch starts in the next term, whose period and its successor are committed.
            let last_period = Period::from_term(layout.get_term(view).next()).next();
            if last_period < tip_period {
                break;
            }
            if boundary.is_some_and(|header| header.height > later.changed_height) {
                continue;
            }
            let validators = store.get_validator_set(epoch)?.into_option();
            let Some(validators) = validators.filter(|_| boundary.is_some()) else {
                keys.push(ReplacedKey {
                    last_period,
                    public_key: None,
                    secret_key: None,
                });
                break;
            };
            member = validators.find_member(later.id).cloned();
            if let Some(key) = member.as_ref().map(|earlier| &earlier.voting_key)
                && *key != later.voting_key
            {
                keys.push(ReplacedKey {
                    last_period,
                    public_key: Some(key.clone()),
                    secret_key: (self.config.find_voting_key)(key),
                });
            }
        }
        Ok(keys)
    }
}
