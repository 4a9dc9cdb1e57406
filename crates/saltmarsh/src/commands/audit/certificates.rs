//! Derives the validator sets from genesis, and verifies stored finalizations under them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use saltmarsh_storage::Lookup;
use saltmarsh_types::{
    Digest, Finalization, Height, ProofError, Transition, TransitionChain, VerifiedFinalization,
};

use super::report::{Finding, FindingKind, Report, classify_lookup};
use super::{History, start_progress_bar};

/// Returns the longest valid chain of the stored transitions, and reports why it ends early.
pub(super) fn verify_transitions(
    history: &History,
    report: &mut Report,
) -> Result<TransitionChain> {
    let mut chain = TransitionChain::new((*history.genesis).clone());
    let tip = history.blocks.get_tip();
    let transition_count = tip.epoch.0.saturating_add(tip.is_epoch_boundary().into());
    let mut first_height = Height(1);
    for _ in 0..transition_count {
        let (epoch, next_epoch) = (report.epoch, report.epoch.next());
        let finalization = classify_lookup(history.blocks.get_epoch_finalization(epoch)?);
        let next_validators = classify_lookup(history.blocks.get_validator_set(next_epoch)?);
        let (kind, description) = match (finalization, next_validators) {
            (Err(kind), _) => (
                kind,
                format!("the last certificate of epoch {epoch} in finalizations/"),
            ),
            (_, Err(kind)) => (
                kind,
                format!("the set of epoch {next_epoch} in validator-sets/"),
            ),
            (Ok(finalization), Ok(next_validators)) => {
                let last_height = finalization.header.height;
                let finalization = Arc::unwrap_or_clone(finalization);
                match chain.push(Transition {
                    finalization,
                    next_validators,
                }) {
                    Err(error) => (
                        FindingKind::Corrupt,
                        format!("the transition to epoch {next_epoch}: {error}"),
                    ),
                    Ok(()) => {
                        (report.epoch, first_height) = (next_epoch, last_height.next());
                        continue;
                    }
                }
            }
        };
        report.add_finding(Finding::for_range(
            kind,
            first_height..=tip.height,
            description,
        ));
        break;
    }
    Ok(chain)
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
    let mut add_finalization = |finalization: &Finalization, report: &mut Report| {
        let (height, digest) = (
            finalization.header.height,
            finalization.header.compute_digest(),
        );
        match verify_finalization(chain, finalization) {
            // `verify_transitions` has reported the cause.
            Err(ProofError::UnknownEpoch(_)) => {}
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
    let interval_blocks = history.genesis.parameters().checkpoint_interval_blocks;
    let progress_bar = start_progress_bar("votes", report.tip_height.0, "blocks");
    for height in (0..=report.tip_height.0)
        .step_by(interval_blocks as usize)
        .map(Height)
    {
        progress_bar.set_position(height.0);
        match history.blocks.get_checkpoint_finalization(height)? {
            Lookup::Available(finalization) => add_finalization(&finalization, report),
            Lookup::Corrupt => report.add_finding(Finding::new(
                FindingKind::Corrupt,
                height,
                "the checkpoint's certificate in finalizations/",
            )),
            _ => {}
        }
    }
    if let Some(finalization) = history.blocks.get_latest_finalization() {
        add_finalization(&finalization, report);
    }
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
