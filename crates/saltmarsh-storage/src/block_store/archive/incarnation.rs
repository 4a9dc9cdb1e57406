//! Keeps the objects of each incarnation under its own prefix, so that no restart overwrites one.
//!
//! A window belongs to the incarnation that made its last block. The first one has no prefix.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltmarsh_types::{Decode, Encode, Incarnation, RestartHistory, RestartRecord};

use super::identity::DIRECTORY as IDENTITY_DIRECTORY;
use super::window::{parse_directory, read_whole_object};
use super::{ObjectStore, get_window_heights};
use crate::file_system::split_path;
use crate::{IndexWindow, Result, StorageError};

/// Precedes `NUMBER.INCARNATION` in the name of an incarnation's directory.
pub const INCARNATION_PREFIX: &str = "incarnation.";
/// Precedes `NUMBER.INCARNATION` in the name of a history's object.
const HISTORY_PREFIX: &str = "history.";
/// Release 0.4.0 would take the reversed chain for the current one. Its validators refuse an archive
/// with the first of these objects, and its audit fails on the second.
const REFUSAL_NAMES: [&str; 2] = [
    "identity/restart.0.18446744073709551615.0",
    "999999998976/999999998976-999999998976.finalization",
];
const REFUSAL_CONTENTS: &[u8] = b"This archive needs release 0.5.0 or later.";

fn format_incarnation(record: &RestartRecord) -> String {
    format!("{}.{}", record.number, record.compute_incarnation())
}

/// Returns `name` under the prefix of the incarnation that `record` begins, or of the first one.
pub(super) fn add_prefix(record: Option<&RestartRecord>, name: &str) -> String {
    let Some(record) = record else {
        return name.to_owned();
    };
    let prefixed_name = format!("{INCARNATION_PREFIX}{}/{name}", format_incarnation(record));
    prefixed_name.trim_end_matches('/').to_owned()
}

/// Returns the incarnations that can have the objects of the window at `height`, its own first.
/// An earlier release has written the objects of a retroactive one under the previous prefix.
fn list_incarnations(records: &[RestartRecord], height: u64) -> Vec<Option<&RestartRecord>> {
    let end_height = get_window_heights(height).end;
    let mut incarnations = Vec::new();
    for record in records.iter().rev() {
        if record.height.0 < end_height {
            incarnations.push(Some(record));
            if !record.is_retroactive {
                return incarnations;
            }
        }
    }
    incarnations.push(None);
    incarnations
}

/// Returns the windows of the chain of `history` that have a directory, in ascending order.
pub fn list_archived_windows(
    objects: &dyn ObjectStore,
    history: &RestartHistory,
) -> Result<Vec<IndexWindow>> {
    let (records, mut windows) = (history.records(), Vec::new());
    for record in records.iter().map(Some).chain([None]) {
        let names = objects.list_directory(&add_prefix(record, ""))?.into_keys();
        let listed_windows = names.filter_map(|name| parse_directory(&name));
        windows.extend(listed_windows.filter(|window| {
            list_incarnations(records, window.heights().start.0).contains(&record)
        }));
    }
    windows.sort_unstable();
    windows.dedup();
    Ok(windows)
}

/// The window objects of one chain, by their names without a prefix.
pub(super) struct WindowObjects {
    objects: Arc<dyn ObjectStore>,
    records: Vec<RestartRecord>,
}

impl WindowObjects {
    pub fn new(objects: Arc<dyn ObjectStore>, records: &[RestartRecord]) -> Self {
        let records = records.to_vec();
        Self { objects, records }
    }

    /// Calls `request` for each of `items` through [`ObjectStore::run_requests`].
    pub fn map_requests<T: Sync, R: Send>(
        &self,
        items: &[T],
        request: impl Fn(&T) -> R + Sync,
    ) -> Vec<R> {
        let (mut results, request) = (Vec::from_iter(items.iter().map(|_| None)), &request);
        let slots = items.iter().zip(&mut results);
        let mut tasks =
            Vec::from_iter(slots.map(|(item, result)| move || *result = Some(request(item))));
        let mut requests = Vec::from_iter(
            tasks
                .iter_mut()
                .map(|task| task as &mut (dyn FnMut() + Send)),
        );
        self.objects.run_requests(&mut requests);
        let results = results.into_iter();
        results
            .map(|result| result.expect("every request has run"))
            .collect()
    }

    /// Returns the full names of the object or directory `name`, in the order of reads.
    pub fn list_full_names(&self, name: &str) -> Vec<String> {
        let window = name.split('/').next().and_then(parse_directory);
        let height = window.map_or(0, |window| window.heights().start.0);
        let incarnations = list_incarnations(&self.records, height).into_iter();
        incarnations
            .map(|record| add_prefix(record, name))
            .collect()
    }
}

impl ObjectStore for WindowObjects {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> Result<Bytes> {
        let mut names = self.list_full_names(name);
        let last_name = names.pop().expect("every window has an incarnation");
        // A failed read would not show whether the object is absent.
        for name in names {
            let (directory, last_component) = split_path(&name);
            if self
                .objects
                .list_directory(directory)?
                .contains_key(last_component)
            {
                return self.objects.read_object(&name, offsets);
            }
        }
        self.objects.read_object(&last_name, offsets)
    }

    fn write_object(&self, name: &str, contents: Bytes) -> Result<()> {
        let names = self.list_full_names(name);
        self.objects.write_object(&names[0], contents)
    }

    fn list_directory(&self, directory: &str) -> Result<BTreeMap<String, u64>> {
        let mut listing = BTreeMap::new();
        for name in self.list_full_names(directory).iter().rev() {
            listing.extend(self.objects.list_directory(name)?);
        }
        Ok(listing)
    }
}

fn format_history_name(latest: &RestartRecord) -> String {
    format!("{HISTORY_PREFIX}{}", format_incarnation(latest))
}

/// Returns the number and the incarnation in the name of a history's object.
fn parse_history_name(name: &str) -> Option<(u64, Incarnation)> {
    let (number, incarnation) = name.strip_prefix(HISTORY_PREFIX)?.split_once('.')?;
    Some((number.parse().ok()?, incarnation.parse().ok()?))
}

/// Returns the latest history that validators have written to `objects`. No signature is verified.
pub fn read_archived_history(objects: &dyn ObjectStore) -> Result<RestartHistory> {
    let entries = objects.list_directory(IDENTITY_DIRECTORY)?.into_iter();
    let entries = entries.filter_map(|entry| Some((parse_history_name(&entry.0)?.0, entry)));
    let Some((_, (name, size_bytes))) = entries.max() else {
        return Ok(RestartHistory::default());
    };
    let path = format!("{IDENTITY_DIRECTORY}/{name}");
    let history = RestartHistory::from_bytes(read_whole_object(objects, &path, size_bytes)?);
    let history = history.map_err(|error| StorageError::archive(&path, error))?;
    match history.records().last().map(format_history_name) == Some(name) {
        true => Ok(history),
        false => Err(StorageError::archive(&path, "it has another incarnation")),
    }
}

/// Fails if the `listing` of the identity directory names a restart that `history` lacks.
pub(super) fn check_listed_histories(
    listing: &BTreeMap<String, u64>,
    history: &RestartHistory,
) -> Result<()> {
    let unknown_name = listing.keys().find(|name| {
        parse_history_name(name)
            .is_some_and(|(_, incarnation)| history.list_records_after(incarnation).is_none())
    });
    let reason = "it names a restart that this validator has not learned from its peers. If that \
                  restart was abandoned, and this persists on all validators, delete the object";
    unknown_name.map_or(Ok(()), |name| {
        let name = format!("{IDENTITY_DIRECTORY}/{name}");
        Err(StorageError::archive(&name, reason))
    })
}

/// Makes `objects` name `history`, and repairs a damaged copy of it.
pub(super) fn store_history(objects: &dyn ObjectStore, history: &RestartHistory) -> Result<()> {
    let Some(latest) = history.records().last() else {
        return Ok(());
    };
    if read_archived_history(objects).is_ok_and(|stored| stored.records() == history.records()) {
        return Ok(());
    }
    if history
        .records()
        .iter()
        .any(|record| !record.is_retroactive)
    {
        for name in REFUSAL_NAMES {
            objects.write_object(name, REFUSAL_CONTENTS.into())?;
        }
    }
    let name = format!("{IDENTITY_DIRECTORY}/{}", format_history_name(latest));
    objects.write_object(&name, history.to_bytes().into())
}
