//! Derives the validator sets from genesis, and verifies stored finalizations under them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use saltmarsh_storage::Lookup;
use saltmarsh_types::{
    Digest, Finalization, Height, ProofError, TransitionChain, VerifiedFinalization,
};

use super::report::{Finding, FindingKind, Report};
use super::source::Source;
use super::{History, start_progress_bar};

/// Returns the epoch of the tip's child.
fn get_last_epoch(source: &dyn Source) -> u64 {
    let tip = source.get_tip();
    tip.epoch.0.saturating_add(tip.is_epoch_boundary().into())
}

/// Extends `chain` by the valid stored transitions, and reports why it ends early.
pub(super) fn verify_transitions(
    source: &dyn Source,
    chain: &mut TransitionChain,
    report: &mut Report,
) -> Result<()> {
    let tip = source.get_tip();
    report.epoch = chain.latest_validator_set().epoch();
    while report.epoch.0 < get_last_epoch(source) {
        let previous = chain.transitions().last();
        let first_height = previous.map_or(Height(1), |previous| {
            previous.finalization.header.height.next()
        });
        let next_epoch = report.epoch.next();
        let transition = source.get_transition(report.epoch, first_height)?;
        let (kind, description) = match transition.map(|transition| chain.push(transition)) {
            Err(finding) => finding,
            Ok(Err(error)) => (
                FindingKind::Corrupt,
                format!("the transition to epoch {next_epoch}: {error}"),
            ),
            Ok(Ok(())) => {
                report.epoch = next_epoch;
                continue;
            }
        };
        report.add_finding(Finding::for_range(
            kind,
            first_height..=tip.height,
            description,
        ));
        break;
    }
    Ok(())
}

/// Verifies every stored finalization, and returns the digests of their blocks by height.
pub(super) fn collect_certified_digests(
    history: &History,
    chain: &TransitionChain,
    report: &mut Report,
) -> Result<BTreeMap<Height, Digest>> {
    let boundaries = chain
        .transitions()
        .iter()
        .map(|transition| &transition.finalization.header);
    let mut digests: BTreeMap<_, _> = boundaries
        .map(|header| (header.height, header.compute_digest()))
        .collect();
    let is_chain_complete = report.epoch.0 >= get_last_epoch(history.blocks);
    let mut add_finalization = |finalization: &Finalization, report: &mut Report| {
        let (height, digest) = (
            finalization.header.height,
            finalization.header.compute_digest(),
        );
        match verify_finalization(chain, finalization) {
            // `verify_transitions` has reported the cause.
            Err(ProofError::UnknownEpoch(_)) if !is_chain_complete => {}
            Err(error) => report.add_finding(Finding::new(
                FindingKind::Corrupt,
                height,
                format!("the certificate: {error}"),
            )),
            Ok(()) => {
                if let Some(other) = digests
                    .insert(height, digest)
                    .filter(|&other| other != digest)
                {
                    let description = format!("both {digest} and {other} have a valid certificate");
                    report.add_finding(Finding::new(FindingKind::Invalid, height, description));
                }
            }
        }
    };
    let progress_bar = start_progress_bar("votes", report.tip_height.0, "blocks");
    let min_height = report.start_height;
    let mut visit = |height: Height, lookup: Lookup<Arc<Finalization>>| {
        progress_bar.set_position(height.0);
        match lookup {
            Lookup::Available(finalization) => add_finalization(&finalization, report),
            Lookup::Corrupt => report.add_finding(Finding::new(
                FindingKind::Corrupt,
                height,
                history.describe_item("the checkpoint's certificate", "finalizations/"),
            )),
            _ => {}
        }
    };
    history
        .blocks
        .visit_finalizations(history.genesis, min_height, &mut visit)?;
    Ok(digests)
}

fn verify_finalization(
    chain: &TransitionChain,
    finalization: &Finalization,
) -> Result<(), ProofError> {
    let epoch = finalization.header.epoch;
    let validators = chain
        .get_validator_set(epoch)
        .ok_or(ProofError::UnknownEpoch(epoch))?;
    VerifiedFinalization::new(finalization, validators)?;
    chain.check_epoch_range(&finalization.header)
}
