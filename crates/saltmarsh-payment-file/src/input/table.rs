//! The records of a CSV file as spreadsheets save it, with their line numbers.

use std::io::{Read, Take};

use anyhow::{Result, ensure};
use csv::StringRecord;

pub const DELIMITERS: [u8; 4] = *b",;\t|";
/// The reader needs 8 bytes for each field, however short.
const MAX_RECORD_BYTES: u64 = 1 << 20;
/// The header is among this many leading nonempty records.
pub const MAX_HEADER_RECORDS: usize = 100;

/// How a field is written. The CSV reader accepts all four forms silently.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Quoting {
    Unquoted,
    Closed,
    /// The file ends before the closing quote.
    Unclosed,
    /// Text follows the closing quote.
    Continued,
}

pub struct Table<'a> {
    pub delimiter: u8,
    /// The record of the last [`Self::read_record`] call.
    pub record: StringRecord,
    /// The line on which `record` starts, from 1.
    pub line_number: usize,
    line_offset: usize,
    text: &'a str,
    reader: csv::Reader<Take<&'a [u8]>>,
}

impl<'a> Table<'a> {
    fn new(text: &'a str, delimiter: u8) -> Self {
        Self {
            delimiter,
            record: StringRecord::new(),
            line_number: 1,
            line_offset: 0,
            text,
            reader: csv::ReaderBuilder::new()
                .delimiter(delimiter)
                .has_headers(false)
                .flexible(true)
                .from_reader(text.as_bytes().take(0)),
        }
    }

    /// Returns a table that reads the same text from its start.
    pub fn rewind(&self) -> Self {
        Self::new(self.text, self.delimiter)
    }

    /// Returns a table of the text after the current record.
    pub fn open_remainder(&self) -> Self {
        Self::new(
            &self.text[self.reader.position().byte() as usize..],
            self.delimiter,
        )
    }

    /// Returns the first nonempty field with `index` after the current record.
    pub fn find_first_value(&self, index: usize) -> Option<String> {
        let mut table = self.open_remainder();
        while table.read_record().ok()? {
            if !table.get_field(index).is_empty() && table.record != self.record {
                return Some(table.get_field(index).into());
            }
        }
        None
    }

    /// Returns the table at the first record for which `is_header` holds under any delimiter.
    pub fn find_header(text: &'a str, is_header: impl Fn(&Self) -> bool) -> Option<Self> {
        let find_with_delimiter = |delimiter| {
            let mut table = Self::new(text, delimiter);
            for _ in 0..MAX_HEADER_RECORDS {
                if table.read_record().ok()? && is_header(&table) {
                    return Some(table);
                }
            }
            None
        };
        DELIMITERS
            .into_iter()
            .filter_map(find_with_delimiter)
            .min_by_key(|table| table.line_number)
    }

    /// Advances to the next record that has a nonempty field. Returns false at the end.
    pub fn read_record(&mut self) -> Result<bool> {
        loop {
            let start_offset = self.reader.position().byte() as usize;
            self.reader.get_mut().set_limit(MAX_RECORD_BYTES);
            let has_record = self.reader.read_record(&mut self.record)?;
            ensure!(
                self.reader.get_ref().limit() > 0,
                "a row after line {} exceeds the limit of {MAX_RECORD_BYTES} bytes; a closing quote may be missing",
                self.line_number
            );
            if !has_record {
                return Ok(false);
            }
            if self.record.iter().any(|field| !field.trim().is_empty()) {
                self.count_lines(start_offset);
                return Ok(true);
            }
        }
    }

    /// The reader's own line number ignores CR, and the line breaks that precede a record.
    fn count_lines(&mut self, start_offset: usize) {
        let text = self.text.as_bytes();
        while self.line_offset < start_offset || b"\r\n".contains(&text[self.line_offset]) {
            self.line_number += match text[self.line_offset..] {
                [b'\r', b'\n', ..] => 0,
                [b'\r' | b'\n', ..] => 1,
                _ => 0,
            };
            self.line_offset += 1;
        }
    }

    /// Returns the text of the current record, with its line break.
    pub fn get_text(&self) -> &'a str {
        &self.text[self.line_offset..self.reader.position().byte() as usize]
    }

    /// Whether a line break ends the current record.
    pub fn is_terminated(&self) -> bool {
        self.get_text().ends_with(['\r', '\n'])
    }

    /// Returns the quoting of each field of the current record, or nothing if it has no quotes.
    pub fn list_quotings(&self) -> Vec<Quoting> {
        let text = self.get_text();
        if !text.contains('"') {
            return Vec::new();
        }
        let mut quotings = Vec::new();
        let mut current = None;
        for byte in text.bytes() {
            current = match (current, byte) {
                (Some(Quoting::Unclosed), b'"') => Some(Quoting::Closed),
                (Some(Quoting::Unclosed), _) => current,
                _ if byte == self.delimiter => {
                    quotings.push(current.unwrap_or(Quoting::Unquoted));
                    None
                }
                (None | Some(Quoting::Closed), b'"') => Some(Quoting::Unclosed),
                (None, _) => Some(Quoting::Unquoted),
                (Some(Quoting::Closed), _) if !byte.is_ascii_whitespace() => {
                    Some(Quoting::Continued)
                }
                _ => current,
            };
        }
        quotings.push(current.unwrap_or(Quoting::Unquoted));
        quotings
    }

    /// Returns the trimmed field, which is empty beyond the end of the record.
    pub fn get_field(&self, index: usize) -> &str {
        self.record.get(index).unwrap_or_default().trim()
    }
}
