//! Finds the validators whose admission a restart would reverse.
//!
//! They can continue the reversed chain while they reach no signer, so operators must stop them.

use anyhow::{Result, ensure};
use saltmarsh_engine::restart::{RestartPlan, StoppedValidator};
use saltmarsh_node::{KeyDirectory, NodeConfig, read_later_peers, read_reversed_peers};
use saltmarsh_types::ValidatorSet;

/// Returns the set in the key directory that `plan` reverses, with the IDs of the members that the
/// validator's set lacks, if there are any.
fn find_added_members(
    validator: &StoppedValidator,
    config: &NodeConfig,
    plan: &RestartPlan,
) -> Option<(ValidatorSet, Vec<u32>)> {
    let (keys, current) = (
        KeyDirectory::new(&config.key_directory),
        validator.validators(),
    );
    let later = read_later_peers(&keys, current)
        .or_else(|| read_reversed_peers(&keys, current))
        .filter(|set| {
            set.epoch() >= current.epoch() && set.digest() != plan.header().next_validator_set
        })?;
    let ids = later.members().iter().map(|member| member.id);
    let added_ids = Vec::from_iter(
        ids.filter(|&id| current.find_member(id).is_none())
            .map(|id| id.0),
    );
    (!added_ids.is_empty()).then_some((later, added_ids))
}

pub fn print_warning(
    validator: &StoppedValidator,
    config: &NodeConfig,
    plan: &RestartPlan,
) -> Result<()> {
    let Some((later, added_ids)) = find_added_members(validator, config, plan) else {
        return Ok(());
    };
    print_line!(
        "WARNING: epoch {} had validators {added_ids:?}, which this restart does not keep as members. \
         Their operators must stop them for good. Every other member of that epoch that does not sign \
         must stay stopped until it has the restart records (docs/operators/recovery.md).",
        later.epoch()
    )
}

/// Fails if the added members alone are a quorum of their set, unless `stopped_ids` lists them all.
pub fn check_confirmation(
    validator: &StoppedValidator,
    config: &NodeConfig,
    plan: &RestartPlan,
    stopped_ids: &[u32],
) -> Result<()> {
    let Some((later, added_ids)) = find_added_members(validator, config, plan) else {
        return Ok(());
    };
    ensure!(
        added_ids.len() < later.quorum() || added_ids.iter().all(|id| stopped_ids.contains(id)),
        "validators {added_ids:?} are a quorum of epoch {}, and can continue the reversed chain. \
         Once their operators have stopped them for good, add --confirm-stopped {}",
        later.epoch(),
        Vec::from_iter(added_ids.iter().map(u32::to_string)).join(",")
    );
    Ok(())
}

/// Explains why validators whose backups predate the cached set cannot copy each other's history.
pub fn print_cache_advice(validator: &StoppedValidator, config: &NodeConfig) {
    let (keys, current) = (
        KeyDirectory::new(&config.key_directory),
        validator.validators(),
    );
    if let Some(later) = read_later_peers(&keys, current) {
        print_diagnostic!(
            "note: keys/peers.json is of epoch {0}, and the history is in epoch {1}, so members of epoch {1} may count as retired peers. \
             If no disk or backup of any operator has reached epoch {0}, everyone renames that file to reversed-peers.json, and returns to step 1",
            later.epoch(),
            current.epoch()
        );
    }
}
