//! Finds the final blocks in the archive that a restart would reverse.
//!
//! Operators can have different archives, so the result never changes the restart block.

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result};
use saltmarsh_engine::restart::{RestartPlan, StoppedValidator};
use saltmarsh_node::{ArchiveConfig, ArchiveStore};
use saltmarsh_storage::{
    ArchiveWindow, IndexWindow, Lookup, ObjectStore, list_archived_windows, read_archived_history,
};
use saltmarsh_types::{Header, VerifiedFinalization};

use crate::output::format_timestamp;

/// What the archive has after the last block that a plan keeps.
pub enum ArchiveStatus {
    Unreadable(anyhow::Error),
    Empty,
    NoLaterBlock,
    /// The highest certified block that the plan does not keep.
    LaterBlock(Box<Header>),
}

impl fmt::Display for ArchiveStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreadable(error) => {
                write!(
                    formatter,
                    "unreadable, and may have later blocks: {error:#}"
                )
            }
            Self::Empty => write!(formatter, "empty; check that it is mounted"),
            Self::NoLaterBlock => write!(formatter, "no later certified block"),
            Self::LaterBlock(header) => write!(
                formatter,
                "certified to height {}, view {}, {}",
                header.height,
                header.view,
                format_timestamp(header.timestamp_ms)
            ),
        }
    }
}

/// Compares the archive at `config` with `plan`, which `validator` has built.
pub fn read_archive_status(
    config: &ArchiveConfig,
    validator: &StoppedValidator,
    plan: &RestartPlan,
) -> Result<ArchiveStatus> {
    let validators = validator.validators();
    let objects: Arc<dyn ObjectStore> =
        Arc::new(ArchiveStore::open(config, validators.network_id())?);
    let restart = plan.header();
    // Unlike the listing of the root, this request has a short timeout.
    let history = read_archived_history(&*objects)?;
    if !(validator.restart_history().records()).starts_with(history.records()) {
        (validator.block_store().verify_restart_history(&history)?)
            .context("its restart records are not those of this validator")?;
    }
    let mut window = ArchiveWindow::open(
        objects.clone(),
        &history,
        IndexWindow::from_height(restart.height),
    )?;
    // Other signers may have finished already. A block that ends an epoch is in a reversed chain too.
    if (!restart.is_epoch_boundary() || plan.check_completeness().is_ok())
        && window.get_header(restart.height)?.into_option().as_ref() == Some(restart)
    {
        return Ok(ArchiveStatus::NoLaterBlock);
    }
    let indexes = list_archived_windows(&*objects, &history)?;
    if indexes.is_empty() {
        return Ok(ArchiveStatus::Empty);
    }
    for index in indexes.into_iter().rev() {
        let mut window = ArchiveWindow::open(objects.clone(), &history, index)?;
        for height in window.list_finalization_heights().into_iter().rev() {
            let Lookup::Available(finalization) = window.get_finalization(height)? else {
                continue;
            };
            let header = &finalization.header;
            // For another epoch, a second copy of the header shows that it is not damaged.
            if VerifiedFinalization::new(&finalization, validators).is_err()
                && window.get_header(height)?.into_option().as_ref() != Some(header)
            {
                continue;
            }
            // A restart by an earlier release can leave reversed windows, which are behind in view or in time.
            if header.view > plan.certified_view()
                && header.timestamp_ms >= plan.last_timestamp_ms()
            {
                return Ok(ArchiveStatus::LaterBlock(Box::new(finalization.header)));
            }
            if height < restart.height {
                return Ok(ArchiveStatus::NoLaterBlock);
            }
        }
    }
    Ok(ArchiveStatus::NoLaterBlock)
}
