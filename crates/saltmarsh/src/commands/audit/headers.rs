//! Determines which stored headers are certified: those from which parent digests lead, without a
//! gap, to a block with a valid certificate.

use anyhow::Result;
use saltmarsh_types::{Height, PinnedCheckpoint, TransitionChain};

use super::certificates::collect_certified_digests;
use super::report::{Finding, FindingKind, Report, classify_lookup};
use super::{History, start_progress_bar};

const UNCERTIFIED: &str = "no valid certificate is linked to these headers";

/// Sets `report.certified_ranges` from `first_height` on.
pub(super) fn check_headers(
    history: &History,
    chain: &TransitionChain,
    first_height: Height,
    report: &mut Report,
) -> Result<()> {
    let certified_digests = collect_certified_digests(history, chain, report)?;
    let progress_bar = start_progress_bar("headers", report.tip_height.0, "blocks");
    let mut previous_digest =
        (first_height == Height(1)).then(|| history.genesis.build_block().digest);
    // The headers from this height to the previous one are linked, but not yet certified.
    let mut first_linked_height = first_height.0;
    let mut heights = first_height.0..=report.tip_height.0;
    while let Some(height) = heights.next() {
        progress_bar.set_position(height);
        let header = match classify_lookup(history.blocks.get_header(Height(height))?) {
            Ok(header) => header,
            Err(kind) => {
                report.add_unverified_range(first_linked_height..height, UNCERTIFIED);
                let next_height = history.blocks.skip_missing_headers(Height(height));
                report.add_finding(Finding::for_range(
                    kind,
                    Height(height)..=next_height.previous(),
                    history.describe_item("the header", "blocks/headers"),
                ));
                (previous_digest, first_linked_height) = (None, next_height.0);
                heights = next_height.0..=report.tip_height.0;
                continue;
            }
        };
        let digest = header.compute_digest();
        if previous_digest
            .replace(digest)
            .is_some_and(|previous| previous != header.parent)
        {
            let description = "the header's parent is not the digest of the previous stored header";
            report.add_finding(Finding::new(
                FindingKind::Corrupt,
                Height(height),
                description,
            ));
            report.add_unverified_range(first_linked_height..height, UNCERTIFIED);
            first_linked_height = height;
        }
        match certified_digests.get(&Height(height)) {
            Some(&certified) if certified == digest => {
                report
                    .certified_ranges
                    .insert(first_linked_height..height + 1);
                report.certificate_count += 1;
                report.pin = Some(
                    PinnedCheckpoint {
                        height: Height(height),
                        digest,
                    }
                    .to_string(),
                );
                first_linked_height = height + 1;
            }
            Some(certified) => {
                let description = format!(
                    "the stored header has digest {digest}, but the certificate is for {certified}"
                );
                report.add_finding(Finding::new(
                    FindingKind::Corrupt,
                    Height(height),
                    description,
                ));
            }
            None => {}
        }
    }
    report.add_unverified_range(first_linked_height..report.tip_height.next().0, UNCERTIFIED);
    Ok(())
}

/// Checks the contents and the parent digests of [`super::Source::list_unreplayed_heights`].
pub(super) fn check_unreplayed_blocks(history: &History, report: &mut Report) -> Result<()> {
    let heights = history.blocks.list_unreplayed_heights();
    for height in heights.into_iter().flatten().map(Height) {
        let block = match history.blocks.get_block(height)? {
            Ok(block) => block,
            Err((kind, description)) => {
                report.add_finding(Finding::new(kind, height, description));
                continue;
            }
        };
        let is_linked = match height {
            Height(0) => block.digest == history.genesis.build_block().digest,
            _ => {
                let parent = history.blocks.get_header(height.previous())?.into_option();
                // A lower view starts the windows that a restart by release 0.4.0 has reversed.
                parent.is_none_or(|parent| {
                    parent.compute_digest() == block.header.parent
                        || block.header.view < parent.view
                })
            }
        };
        if !is_linked || block.verify_contents().is_err() {
            let description = history.describe_item("the block", "segments/");
            report.add_finding(Finding::new(FindingKind::Corrupt, height, description));
        }
    }
    Ok(())
}

/// Reports each of `pins` that is not a certified block of `history`.
pub(super) fn check_pins(
    history: &History,
    pins: &[PinnedCheckpoint],
    report: &mut Report,
) -> Result<()> {
    for &PinnedCheckpoint { height, digest } in pins {
        let is_certified = height == Height(0) || report.certified_ranges.contains(&height.0);
        let header = history
            .blocks
            .get_header(height)?
            .into_option()
            .filter(|_| is_certified);
        let (kind, description) = match header.map(|header| header.compute_digest()) {
            Some(actual) if actual == digest => continue,
            Some(actual) => (
                FindingKind::Invalid,
                format!("the certified block {actual} conflicts with the pin {digest}"),
            ),
            None => (
                FindingKind::Missing,
                "the pinned block is not among the certified headers".to_owned(),
            ),
        };
        report.add_finding(Finding::new(kind, height, description));
    }
    Ok(())
}
