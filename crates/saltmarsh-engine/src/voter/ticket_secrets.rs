//! The lottery secrets of this validator's replaced voting keys (L1).

use saltmarsh_consensus::{Consensus, Period, ReplacedKey, TermLayout};
use saltmarsh_storage::FileSystem;
use saltmarsh_types::{Epoch, Height, ValidatorId};

use crate::{Chain, EngineError, VotingKeyLookup};

/// Holds `Consensus::export_ticket_secrets`. Its loss costs only this validator's lottery wins.
const TICKET_SECRETS_PATH: &str = "ticket-secrets";

/// Gives the new state machine `consensus` the `replaced_keys` and their stored secrets, and stores
/// those that it has inherited.
pub(super) fn synchronize_ticket_secrets(
    consensus: &mut Consensus,
    replaced_keys: &[ReplacedKey],
    file_system: &dyn FileSystem,
) -> Result<(), EngineError> {
    for key in replaced_keys {
        consensus.insert_replaced_key(key);
    }
    let stored_bytes = file_system
        .read_file(TICKET_SECRETS_PATH)?
        .unwrap_or_default();
    consensus.import_ticket_secrets(&stored_bytes);
    let bytes = consensus.export_ticket_secrets();
    if !bytes.is_empty() && bytes != stored_bytes && !file_system.is_read_only() {
        file_system.replace_file(TICKET_SECRETS_PATH, &bytes)?;
    }
    Ok(())
}

/// Returns the keys from which tickets of the tip's period or a later one derive, the most
/// recently replaced first. A missing or damaged transition counts as the change of an unknown key.
pub(super) fn list_replaced_keys(
    chain: &Chain,
    own_id: ValidatorId,
    find_voting_key: &VotingKeyLookup,
) -> Result<Vec<ReplacedKey>, EngineError> {
    let (store, tip) = (chain.block_store(), chain.get_finalized_header());
    let layout = TermLayout::new(chain.validators());
    let tip_period = Period::from_term(layout.get_term(tip.view));
    let mut keys = Vec::new();
    let mut member = chain.validators().find_member(own_id).cloned();
    // The view of the boundary of `epoch`, or an upper bound of it.
    let mut view = tip.view;
    for epoch in (0..chain.validators().epoch().0).rev().map(Epoch) {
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
                secret_key: find_voting_key(key),
            });
        }
    }
    Ok(keys)
}
