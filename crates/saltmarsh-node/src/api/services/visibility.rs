//! Who may see a transfer and its outcome. Every route that returns another signer's transfer asks here.

use saltmarsh_ledger::FinalizedMetadata;
use saltmarsh_types::{Outcome, ParticipantId, Transfer};

use crate::access::AccessScope;

/// Whether `scope` includes the signer or, if `outcome` is shared, the owner of one of its accounts.
///
/// A rejection changes no account, and its outcome describes the signer, such as its lack of funds.
pub fn may_see_transfer(
    scope: AccessScope,
    state: &FinalizedMetadata,
    signer: ParticipantId,
    transfer: &Transfer,
    outcome: Outcome,
) -> bool {
    let mut owners = [transfer.payer, transfer.payee]
        .into_iter()
        .filter_map(|account| state.get_owner(account));
    scope.includes_participant(signer)
        || (outcome.is_shared() && owners.any(|owner| scope.includes_participant(owner)))
}
