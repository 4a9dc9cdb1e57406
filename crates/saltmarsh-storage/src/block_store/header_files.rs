//! The headers by height.
//!
//! One slot file has the fields of fixed size, and another the leader state since version 2,
//! and a third the two roots of version 3. A state that exceeds its slot is appended to an overflow file, to which the slot points.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use saltmarsh_types::{
    Decode, Encode, FEED_ROOTS_BYTES, HEADER_BYTES, Header, HeaderVersion, Reader,
    impl_struct_codec,
};

use super::MUTABLE_DIRECTORY;
use super::slot_file::SlotFile;
use crate::envelope::{CHECKSUM_BYTES, DataDirectory, compute_checksum};
use crate::{File, FileSystem, Result, reject_newer_format};

const PATH: &str = "blocks/headers";
/// Release 0.2.0 wrote the states of all heights here, so it is never removed.
const FIRST_OVERFLOW_PATH: &str = "blocks/leader-states.overflow";
const HEIGHTS_PER_OVERFLOW_FILE: u64 = 1 << 16;
const INLINE_STATE_BYTES: usize = 38;

#[derive(Clone, Copy)]
struct StateSlot {
    length: u16,
    /// The state, or its offset in the overflow file and its checksum; then zeros.
    contents: [u8; INLINE_STATE_BYTES],
}

impl_struct_codec!(StateSlot { length, contents });

fn get_overflow_path(height: u64) -> String {
    match height / HEIGHTS_PER_OVERFLOW_FILE {
        0 => FIRST_OVERFLOW_PATH.to_owned(),
        file_index => format!("{FIRST_OVERFLOW_PATH}.{file_index}"),
    }
}

pub(super) struct HeaderFiles {
    fixed_fields: SlotFile,
    states: SlotFile,
    feed_roots: SlotFile,
    file_system: Arc<dyn FileSystem>,
    /// The overflow files that have unsynced writes, by path.
    unsynced_overflow: Mutex<BTreeMap<String, Box<dyn File>>>,
    /// Receives the writes if the directory is read-only.
    overlay: Option<Mutex<BTreeMap<u64, Header>>>,
}

impl HeaderFiles {
    pub fn open(directory: &DataDirectory) -> Result<Self> {
        let file_system = &directory.file_system;
        let slot_bytes = size_of::<u16>() + INLINE_STATE_BYTES;
        let feed_roots = SlotFile::open(
            directory,
            "blocks/feed-roots",
            b"SM5:ROOT",
            FEED_ROOTS_BYTES,
        )?;
        if !feed_roots.was_initialized && !file_system.is_read_only() {
            // The store of an earlier release has just gained this file.
            file_system.sync_directory(MUTABLE_DIRECTORY)?;
        }
        Ok(Self {
            fixed_fields: SlotFile::open(directory, PATH, b"SM1:HDRS", HEADER_BYTES)?,
            states: SlotFile::open(directory, "blocks/leader-states", b"SM2:LEAD", slot_bytes)?,
            feed_roots,
            file_system: file_system.clone(),
            unsynced_overflow: Mutex::default(),
            overlay: file_system.is_read_only().then(Mutex::default),
        })
    }

    pub fn list_slot_files(&self) -> impl Iterator<Item = &SlotFile> {
        [&self.fixed_fields, &self.states, &self.feed_roots].into_iter()
    }

    pub fn is_empty(&self) -> Result<bool> {
        Ok(self.fixed_fields.get_slot_count()? == 0)
    }

    /// Returns `None` if any part of the header is absent or damaged.
    pub fn read_header(&self, height: u64) -> Result<Option<Header>> {
        let overlay = self.overlay.as_ref();
        if let Some(header) = overlay.and_then(|overlay| overlay.lock().get(&height).cloned()) {
            return Ok(Some(header));
        }
        let Some(fixed) = self.fixed_fields.read_slot::<[u8; HEADER_BYTES]>(height)? else {
            return Ok(None);
        };
        let mut encoding = fixed.to_vec();
        let version = reject_newer_format(PATH, fixed[0].try_into())?;
        if version != Ok(HeaderVersion::V1) {
            let Some(slot) = self.states.read_slot::<StateSlot>(height)? else {
                return Ok(None);
            };
            slot.length.encode(&mut encoding);
            encoding.extend(self.read_state(height, &slot)?.unwrap_or_default());
        }
        if version.is_ok_and(HeaderVersion::has_entries) {
            let roots = self
                .feed_roots
                .read_slot::<[u8; FEED_ROOTS_BYTES]>(height)?;
            encoding.extend(roots.iter().flatten());
        }
        Ok(Header::from_bytes(encoding).ok())
    }

    fn read_state(&self, height: u64, slot: &StateSlot) -> Result<Option<Vec<u8>>> {
        if let Some(state) = slot.contents.get(..slot.length.into()) {
            return Ok(Some(state.to_vec()));
        }
        let mut reader = Reader::new(Bytes::copy_from_slice(&slot.contents));
        let (Ok(offset), Ok(checksum)) = (reader.read(), reader.read::<[u8; CHECKSUM_BYTES]>())
        else {
            return Ok(None);
        };
        for path in [&get_overflow_path(height), FIRST_OVERFLOW_PATH] {
            if let Some(file) = self.file_system.open_file(path)? {
                let state = file.read_at(offset, slot.length.into())?;
                if compute_checksum(&[&state]) == checksum {
                    return Ok(Some(state));
                }
            }
        }
        Ok(None)
    }

    /// Frees the disk space of the headers at `heights`.
    pub fn remove_headers(&self, heights: Range<u64>) -> Result<()> {
        let file_indexes = heights.start.div_ceil(HEIGHTS_PER_OVERFLOW_FILE)
            ..heights.end / HEIGHTS_PER_OVERFLOW_FILE;
        for name in self.file_system.list_directory(MUTABLE_DIRECTORY)? {
            let path = format!("{MUTABLE_DIRECTORY}/{name}");
            if let Some((FIRST_OVERFLOW_PATH, index)) = path.rsplit_once('.')
                && index
                    .parse()
                    .is_ok_and(|index| file_indexes.contains(&index))
            {
                self.file_system.remove_file(&path)?;
            }
        }
        let mut files = self.list_slot_files();
        files.try_for_each(|file| file.remove_slots(heights.clone()))
    }

    /// Only one thread writes at a time.
    pub fn write_headers(&self, headers: &BTreeMap<u64, Header>) -> Result<()> {
        if let Some(overlay) = &self.overlay {
            overlay.lock().extend(headers.clone());
            return Ok(());
        }
        let (mut fixed_fields, mut states) = (BTreeMap::new(), BTreeMap::new());
        let (mut feed_roots, mut previous) = (BTreeMap::new(), None);
        for (&height, header) in headers {
            let encoding = header.to_bytes();
            if header.version.has_entries() {
                let roots = encoding.last_chunk::<FEED_ROOTS_BYTES>().copied();
                feed_roots.insert(height, roots.expect("version 3 ends with the roots"));
            }
            let fixed = encoding.first_chunk::<HEADER_BYTES>().copied();
            fixed_fields.insert(
                height,
                fixed.expect("every version starts with these fields"),
            );
            if header.version != HeaderVersion::V1 {
                let key = (height / HEIGHTS_PER_OVERFLOW_FILE, &header.leader_state);
                let slot = match previous {
                    Some((previous_key, slot)) if previous_key == key => slot,
                    _ => self.store_state(height, &header.leader_state)?,
                };
                previous = Some((key, slot));
                states.insert(height, slot);
            }
        }
        self.states.write_slots(&states)?;
        self.feed_roots.write_slots(&feed_roots)?;
        self.fixed_fields.write_slots(&fixed_fields)
    }

    fn store_state(&self, height: u64, state: &[u8]) -> Result<StateSlot> {
        let mut contents = state.to_vec();
        if state.len() > INLINE_STATE_BYTES {
            let path = get_overflow_path(height);
            let file = match self.file_system.open_file(&path)? {
                Some(file) => file,
                None => {
                    let file = self.file_system.create_file(&path)?;
                    self.file_system.sync_directory(MUTABLE_DIRECTORY)?;
                    file
                }
            };
            let offset = file.get_size()?;
            file.write_at(offset, state)?;
            self.unsynced_overflow.lock().entry(path).or_insert(file);
            contents = [offset.to_bytes(), compute_checksum(&[state]).to_vec()].concat();
        }
        contents.resize(INLINE_STATE_BYTES, 0);
        Ok(StateSlot {
            length: state.len() as u16,
            contents: contents
                .try_into()
                .expect("it has INLINE_STATE_BYTES bytes"),
        })
    }

    pub fn sync(&self) -> Result<()> {
        while let Some((_, file)) = self.unsynced_overflow.lock().pop_first() {
            file.sync()?;
        }
        // That file is empty before protocol version 5.
        if self.feed_roots.get_slot_count()? > 0 {
            self.feed_roots.sync()?;
        }
        self.fixed_fields.sync()?;
        self.states.sync()
    }
}
