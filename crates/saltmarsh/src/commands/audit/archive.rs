//! Reads the history directly from an archive.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use anyhow::{Result, bail};
use rangemap::RangeSet;
use saltmarsh_storage::{
    ArchiveWindow, IndexWindow, Lookup, ObjectStore, StorageError, list_archived_windows,
};
use saltmarsh_types::{Epoch, Finalization, Genesis, Header, Height, RestartHistory};

use super::report::{FindingKind, classify_lookup};
use super::source::{Source, StoredBlock, StoredTransition};

/// The replay reads one window and looks for a state root in the next.
const MAX_OPEN_WINDOWS: usize = 3;

pub struct ArchiveSource {
    objects: Arc<dyn ObjectStore>,
    restarts: RestartHistory,
    windows: BTreeSet<IndexWindow>,
    /// The most recently used is last.
    open_windows: RefCell<VecDeque<(IndexWindow, ArchiveWindow)>>,
    finalization_heights: Vec<Height>,
    transition_heights: BTreeSet<Height>,
    /// The heights that have metadata.
    described_heights: RangeSet<u64>,
    /// The header of the highest finalization.
    tip: Header,
}

impl ArchiveSource {
    /// Ignores the certificates of the windows below `min_height`.
    pub fn open(
        objects: Arc<dyn ObjectStore>,
        restarts: &RestartHistory,
        min_height: Height,
    ) -> Result<Self> {
        let mut source = Self {
            windows: BTreeSet::from_iter(list_archived_windows(&*objects, restarts)?),
            restarts: restarts.clone(),
            objects,
            open_windows: RefCell::default(),
            finalization_heights: Vec::new(),
            transition_heights: BTreeSet::new(),
            described_heights: RangeSet::new(),
            tip: Header::default(),
        };
        for &window in source.windows.range(IndexWindow::from_height(min_height)..) {
            let window = ArchiveWindow::open(source.objects.clone(), restarts, window)?;
            source
                .finalization_heights
                .extend(window.list_finalization_heights());
            source
                .transition_heights
                .extend(window.list_transition_heights());
            source
                .described_heights
                .extend(window.list_described_heights());
        }
        for &height in source.finalization_heights.iter().rev() {
            if let Lookup::Available(finalization) = source.get_finalization(height)? {
                source.tip = finalization.header.clone();
                return Ok(source);
            }
        }
        bail!("the archive has no certificate of this network above height {min_height}")
    }

    fn read_window<T>(
        &self,
        height: Height,
        read: impl FnOnce(&mut ArchiveWindow) -> Result<Lookup<T>, StorageError>,
    ) -> Result<Lookup<T>> {
        let key = IndexWindow::from_height(height);
        if !self.windows.contains(&key) {
            return Ok(Lookup::Missing);
        }
        let mut open_windows = self.open_windows.borrow_mut();
        let index = open_windows.iter().position(|(other, _)| *other == key);
        let mut window = match index.and_then(|index| open_windows.remove(index)) {
            Some((_, window)) => window,
            None => ArchiveWindow::open(self.objects.clone(), &self.restarts, key)?,
        };
        let lookup = read(&mut window)?;
        open_windows.push_back((key, window));
        if open_windows.len() > MAX_OPEN_WINDOWS {
            open_windows.pop_front();
        }
        Ok(lookup)
    }

    fn get_finalization(&self, height: Height) -> Result<Lookup<Arc<Finalization>>> {
        let lookup = self.read_window(height, |window| window.get_finalization(height))?;
        Ok(match lookup.into_option() {
            Some(finalization) if finalization.header.height == height => {
                Lookup::Available(Arc::new(finalization))
            }
            _ => Lookup::Corrupt,
        })
    }
}

impl Source for ArchiveSource {
    fn get_tip(&self) -> Header {
        self.tip.clone()
    }

    fn get_header(&self, height: Height) -> Result<Lookup<Header>> {
        self.read_window(height, |window| window.get_header(height))
    }

    fn skip_missing_headers(&self, height: Height) -> Height {
        let window = self
            .windows
            .range(IndexWindow::from_height(height)..)
            .next();
        window
            .map_or(height, |window| window.heights().start)
            .max(height.next())
    }

    fn get_block(&self, height: Height) -> Result<StoredBlock> {
        let lookup = self.read_window(height, |window| {
            window.get_block(height).map(Lookup::Available)
        })?;
        Ok(match lookup.into_option() {
            None => Err((FindingKind::Missing, "the block in the archive".to_owned())),
            Some(block) => block.map_err(|fault| {
                let kind = match fault.is_missing {
                    true => FindingKind::Missing,
                    false => FindingKind::Corrupt,
                };
                (
                    kind,
                    format!("the block in the archive ({})", fault.description),
                )
            }),
        })
    }

    /// Those are the genesis block and the blocks above the last certificate, with the gaps between those.
    fn list_unreplayed_heights(&self) -> RangeSet<u64> {
        let mut heights = self.described_heights.clone();
        if self.tip.height > Height(0) {
            let end_height = heights.last().map_or(0, |range| range.end);
            heights.insert(1..end_height.max(2));
            heights.remove(1..self.tip.height.next().0);
        }
        heights
    }

    fn get_transition(&self, epoch: Epoch, first_height: Height) -> Result<StoredTransition> {
        let lookup = match self.transition_heights.range(first_height..).next() {
            Some(&height) => self.read_window(height, |window| window.get_transition(height))?,
            None => Lookup::Missing,
        };
        let transition = match classify_lookup(lookup) {
            Ok(transition) if transition.finalization.header.epoch > epoch => {
                Err(FindingKind::Missing)
            }
            transition => transition,
        };
        Ok(transition.map_err(|kind| {
            (
                kind,
                format!("the transition to epoch {} in the archive", epoch.next()),
            )
        }))
    }

    fn visit_finalizations(
        &self,
        _genesis: &Genesis,
        _min_height: Height,
        visit: &mut dyn FnMut(Height, Lookup<Arc<Finalization>>),
    ) -> Result<()> {
        for &height in &self.finalization_heights {
            visit(height, self.get_finalization(height)?);
        }
        Ok(())
    }

    fn describe_location(&self, _path: &'static str) -> &'static str {
        "the archive"
    }
}
