//! Tells apart the texts that decoding makes equal, by replacing each invalid byte with U+FFFD.

use super::file::PaymentFile;

/// Returns the lines of `contents`, which end with CR, LF or both.
fn split_lines(contents: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lines = contents.split(|&byte| byte == b'\n');
    lines.flat_map(|line| {
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        line.split(|&byte| byte == b'\r')
    })
}

/// Covers the runs of non-ASCII bytes in `lines`, in any order.
fn compute_checksum<'a>(lines: impl Iterator<Item = &'a [u8]>) -> u32 {
    let runs = lines.flat_map(|line| line.split(u8::is_ascii));
    let checksums = runs.filter(|run| !run.is_empty()).map(crc32fast::hash);
    checksums.fold(0, u32::wrapping_add)
}

impl PaymentFile {
    /// Sets [`Self::raw_checksums`] from the `contents` that the file was decoded from.
    pub fn set_raw_checksums(&mut self, contents: &[u8]) {
        let row_indexes = 0..self.transfers.len();
        // The lines of UTF-16 do not end in single bytes.
        if contents.contains(&0)
            || !row_indexes
                .clone()
                .any(|index| self.has_invalid_bytes(index))
        {
            return;
        }
        let lines = Vec::from_iter(split_lines(contents));
        let list_lines = |line_number: usize, line_count| {
            lines.iter().copied().skip(line_number - 1).take(line_count)
        };
        let title_lines = self.invalid_title_lines.iter();
        let title_checksum =
            compute_checksum(title_lines.flat_map(|&(number, count)| list_lines(number, count)));
        let compute_row_checksum = |index: usize| {
            let line_count = count_lines(self.list_extra_fields(index));
            let start_index = self.line_numbers[index] - 1;
            let lines = lines[start_index..].iter().copied().take(line_count);
            (self.has_invalid_bytes(index))
                .then(|| compute_checksum(lines).wrapping_add(title_checksum))
        };
        self.raw_checksums = row_indexes.map(compute_row_checksum).collect();
    }

    pub fn get_raw_checksum(&self, row_index: usize) -> Option<u32> {
        *self.raw_checksums.get(row_index)?
    }

    /// Whether the row's invalid bytes, if it has any, are those of a stored row with `raw_checksum`.
    pub fn has_equal_bytes(&self, row_index: usize, raw_checksum: Option<u32>) -> bool {
        !self.has_invalid_bytes(row_index)
            || raw_checksum.is_some() && raw_checksum == self.get_raw_checksum(row_index)
    }

    fn has_invalid_bytes(&self, row_index: usize) -> bool {
        let is_invalid = |value: &str| value.contains(char::REPLACEMENT_CHARACTER);
        !self.invalid_title_lines.is_empty() || self.list_details(row_index).any(is_invalid)
    }
}

/// Returns the number of lines of a record with `fields`.
pub fn count_lines<'a>(fields: impl IntoIterator<Item = &'a str>) -> usize {
    let count_breaks = |field: &str| split_lines(field.as_bytes()).count() - 1;
    1 + fields.into_iter().map(count_breaks).sum::<usize>()
}
