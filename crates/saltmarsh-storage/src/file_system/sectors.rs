//! Reads and writes that treat an unreadable sector as damaged contents instead of as an error.
//!
//! Every stored value has a checksum, so the rules for damage then apply: the value is never used,
//! and it is recomputed or downloaded again.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::StorageError;

/// The unit in which the page cache reads, and therefore fails.
const PAGE_BYTES: u64 = 4096;
/// Replaces unreadable bytes. Zeros would look like space that was never written.
const DAMAGE_BYTE: u8 = 0xdb;
/// A transient error must not count as damage.
const READ_ATTEMPT_COUNT: usize = 3;

static UNREADABLE_PAGE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns how often this process has treated an unreadable page as damaged.
pub(crate) fn count_unreadable_pages() -> u64 {
    UNREADABLE_PAGE_COUNT.load(Ordering::Relaxed)
}

/// Whether the device, or a checksumming layer below, failed to return the stored data.
pub(super) fn is_media_error(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EIO | libc::EBADMSG | libc::EILSEQ | libc::ENODATA)
    )
}

/// Fails if a page of `contents`, the whole file at `path`, was unreadable. Call it where recovery
/// from damage would overwrite the only copy of the data, because the error may be temporary.
pub(crate) fn check_readable(path: &str, contents: &[u8]) -> Result<(), StorageError> {
    let mut pages = contents.chunks(PAGE_BYTES as usize);
    let Some(index) = pages.position(|page| page.iter().all(|&byte| byte == DAMAGE_BYTE)) else {
        return Ok(());
    };
    let cause = io::Error::other(format!(
        "the page at offset {} fails with I/O errors; restart when the disk works or, if the error is permanent, delete this file, which counts as the loss of the WAL",
        index as u64 * PAGE_BYTES
    ));
    Err(StorageError::from_io("read", path, cause))
}

/// Fills `buffer` from `offset`. Returns its length, or less at the end of the file.
fn read_fully(file: &impl FileExt, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    let mut read_bytes = 0;
    while read_bytes < buffer.len() {
        match file.read_at(&mut buffer[read_bytes..], offset + read_bytes as u64) {
            Ok(0) => break,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => read_bytes += result?,
        }
    }
    Ok(read_bytes)
}

/// Returns `length` bytes at `offset`, or fewer at the end of the file, and whether any of them was
/// unreadable.
pub(super) fn read_sectors(
    file: &impl FileExt,
    get_size: impl Fn() -> io::Result<u64>,
    offset: u64,
    length: usize,
) -> io::Result<(Vec<u8>, bool)> {
    let mut bytes = vec![0; length];
    match read_fully(file, &mut bytes, offset) {
        Err(error) if is_media_error(&error) => {}
        result => {
            bytes.truncate(result?);
            return Ok((bytes, false));
        }
    }
    bytes.truncate(get_size()?.saturating_sub(offset) as usize);
    let (mut remainder, mut position, mut is_damaged) = (&mut bytes[..], offset, false);
    while !remainder.is_empty() {
        let page_length = remainder
            .len()
            .min((PAGE_BYTES - position % PAGE_BYTES) as usize);
        let page;
        (page, remainder) = remainder.split_at_mut(page_length);
        let mut results = (0..READ_ATTEMPT_COUNT).map(|_| read_fully(file, page, position));
        match results.find(|result| !result.as_ref().is_err_and(is_media_error)) {
            Some(result) => drop(result?),
            None => {
                page.fill(DAMAGE_BYTE);
                UNREADABLE_PAGE_COUNT.fetch_add(1, Ordering::Relaxed);
                is_damaged = true;
            }
        }
        position += page_length as u64;
    }
    Ok((bytes, is_damaged))
}

/// Copies the result of [`read_sectors`] at `offsets`, which are within `source`, and returns its size.
pub(super) fn copy_sectors(
    source: &impl FileExt,
    destination: &impl FileExt,
    offsets: Range<u64>,
) -> io::Result<u64> {
    const STEP_BYTES: usize = 1 << 20;
    for offset in offsets.clone().step_by(STEP_BYTES) {
        let length = STEP_BYTES.min((offsets.end - offset) as usize);
        let (bytes, _) = read_sectors(source, || Ok(offsets.end), offset, length)?;
        destination.write_all_at(&bytes, offset)?;
    }
    Ok(offsets.end - offsets.start)
}

/// Writes `bytes` at `offset`. The kernel must read a page to modify a part of it, so an unreadable
/// page is replaced as a whole, and the rest of it stays damaged. That includes the part beyond the
/// end of the file, which `set_size` removes again.
pub(super) fn write_sectors(
    file: &impl FileExt,
    get_size: impl Fn() -> io::Result<u64>,
    set_size: impl Fn(u64) -> io::Result<()>,
    offset: u64,
    bytes: &[u8],
) -> io::Result<()> {
    let error = match file.write_all_at(bytes, offset) {
        Err(error) if is_media_error(&error) => error,
        result => return result,
    };
    let end_offset = offset + bytes.len() as u64;
    let start_offset = offset - offset % PAGE_BYTES;
    let padded_end_offset = end_offset.next_multiple_of(PAGE_BYTES);
    let size_bytes = get_size()?.max(end_offset);
    let mut pages = vec![0; (padded_end_offset - start_offset) as usize];
    let mut has_damage = false;
    for position in [0, pages.len() - PAGE_BYTES as usize] {
        let page_offset = start_offset + position as u64;
        let (page, is_damaged) = read_sectors(file, &get_size, page_offset, PAGE_BYTES as usize)?;
        pages[position..][..page.len()].copy_from_slice(&page);
        has_damage |= is_damaged;
    }
    if !has_damage {
        return Err(error);
    }
    pages[(offset - start_offset) as usize..][..bytes.len()].copy_from_slice(bytes);
    file.write_all_at(&pages, start_offset)?;
    if size_bytes < padded_end_offset && get_size()? == padded_end_offset {
        set_size(size_bytes)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    const FILE_BYTES: usize = 3 * PAGE_BYTES as usize - 100;

    /// A file of ones whose second page fails like one in the page cache of Linux.
    struct BadSectorFile {
        contents: RefCell<Vec<u8>>,
        errno: i32,
        remaining_failure_count: Cell<usize>,
    }

    impl BadSectorFile {
        fn new(errno: i32, failure_count: usize) -> Self {
            Self {
                contents: RefCell::new(vec![1; FILE_BYTES]),
                errno,
                remaining_failure_count: Cell::new(failure_count),
            }
        }

        fn read_page(&self, offset: u64) -> io::Result<()> {
            let count = &self.remaining_failure_count;
            if offset / PAGE_BYTES == 1 && count.replace(count.get().saturating_sub(1)) > 0 {
                return Err(io::Error::from_raw_os_error(self.errno));
            }
            Ok(())
        }

        fn read_all(&self) -> io::Result<(Vec<u8>, bool)> {
            read_sectors(self, || self.get_size(), 0, 2 * FILE_BYTES)
        }

        fn get_size(&self) -> io::Result<u64> {
            Ok(self.contents.borrow().len() as u64)
        }

        fn write_twos(&self, offset: usize) -> io::Result<()> {
            let set_size = |size_bytes| {
                self.contents.borrow_mut().truncate(size_bytes as usize);
                Ok(())
            };
            write_sectors(self, || self.get_size(), set_size, offset as u64, &[2; 200])
        }
    }

    fn limit_to_page(offset: u64, length: usize) -> std::ops::Range<usize> {
        let page_end = (offset + 1).next_multiple_of(PAGE_BYTES) as usize;
        offset as usize..(offset as usize + length).min(page_end)
    }

    impl FileExt for BadSectorFile {
        fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
            self.read_page(offset)?;
            let remaining_bytes = self.get_size()?.saturating_sub(offset) as usize;
            let range = limit_to_page(offset, buffer.len().min(remaining_bytes));
            buffer[..range.len()].copy_from_slice(&self.contents.borrow()[range.clone()]);
            Ok(range.len())
        }

        fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
            let range = limit_to_page(offset, bytes.len());
            if range.len() < PAGE_BYTES as usize {
                self.read_page(offset)?;
            } else if offset == PAGE_BYTES {
                self.remaining_failure_count.set(0);
            }
            let mut contents = self.contents.borrow_mut();
            let size_bytes = contents.len().max(range.end);
            contents.resize(size_bytes, 0);
            contents[range.clone()].copy_from_slice(&bytes[..range.len()]);
            Ok(range.len())
        }
    }

    fn build_damaged_contents() -> Vec<u8> {
        let mut contents = vec![1; FILE_BYTES];
        contents[4096..8192].fill(DAMAGE_BYTE);
        contents
    }

    #[test]
    fn only_a_persistently_unreadable_page_reads_as_damaged() {
        let read_file = |errno, failure_count| BadSectorFile::new(errno, failure_count).read_all();
        for errno in [libc::EIO, libc::EBADMSG] {
            assert_eq!(
                read_file(errno, usize::MAX).unwrap(),
                (build_damaged_contents(), true)
            );
        }
        assert_eq!(
            read_file(libc::EIO, 3).unwrap(),
            (vec![1; FILE_BYTES], false)
        );
        assert!(read_file(libc::ENOMEM, usize::MAX).is_err());
    }

    #[test]
    fn write_into_an_unreadable_page_replaces_it() {
        for offset in [4000, 4096, 5000, 8100] {
            let file = BadSectorFile::new(libc::EIO, usize::MAX);
            file.write_twos(offset).unwrap();
            let mut expected = build_damaged_contents();
            expected[offset..offset + 200].fill(2);
            assert_eq!(file.read_all().unwrap(), (expected, false));
        }
    }

    #[test]
    fn write_into_an_unreadable_last_page_replaces_it_and_adds_no_padding() {
        for offset in [4000, 4096, 4900, 5000] {
            let file = BadSectorFile::new(libc::EIO, usize::MAX);
            file.contents.borrow_mut().truncate(5000);
            file.write_twos(offset).unwrap();
            let mut expected = build_damaged_contents();
            expected[offset..offset + 200].fill(2);
            expected.truncate(5000.max(offset + 200));
            assert_eq!(file.read_all().unwrap(), (expected, false));
        }
    }

    #[test]
    fn copy_has_every_readable_page() {
        let source = BadSectorFile::new(libc::EIO, usize::MAX);
        let destination = BadSectorFile::new(0, 0);
        destination.contents.borrow_mut().clear();
        copy_sectors(&source, &destination, 0..FILE_BYTES as u64).unwrap();
        assert_eq!(destination.contents.take(), build_damaged_contents());
    }

    #[test]
    fn other_failed_writes_stay_errors() {
        let file = BadSectorFile::new(libc::EIO, 1);
        assert!(file.write_twos(5000).is_err());
    }
}
