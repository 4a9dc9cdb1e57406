//! Signed restart records.

use super::find_validator_keys;
use crate::{Header, RestartHistory, RestartRecord, ValidatorSet};

/// Returns the record that follows `history`, for the restart block `header`.
pub fn build_restart_record(history: &RestartHistory, header: &Header) -> RestartRecord {
    RestartRecord {
        number: history.records().len() as u64 + 1,
        previous: history.get_incarnation(),
        epoch: header.epoch,
        height: header.height,
        view: header.view,
        block_digest: header.compute_digest(),
        is_retroactive: false,
        window_root: None,
    }
}

/// Returns `history` extended by `record`, which the first quorum of `validators` signs.
pub fn certify_restart(
    history: &RestartHistory,
    record: RestartRecord,
    validators: &ValidatorSet,
) -> RestartHistory {
    let members = validators.list_indexes().zip(validators.members());
    let signatures = members.take(validators.quorum()).map(|(index, member)| {
        record.sign(validators, index, &find_validator_keys(member).voting_key)
    });
    let records = [history.records(), &[record]].concat();
    RestartHistory::assemble(records, validators, signatures).expect("the record follows `history`")
}
