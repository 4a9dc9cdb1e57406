//! Decodes a file, and refuses identifiers that another encoding would spell differently.

use std::borrow::Cow;

use anyhow::{Result, ensure};
use encoding_rs::{Encoding, UTF_8, WINDOWS_1252};

pub struct DecodedText<'a> {
    /// Invalid bytes are U+FFFD, which no account, amount or reference accepts.
    pub text: Cow<'a, str>,
    pub checker: EncodingChecker,
}

impl<'a> DecodedText<'a> {
    /// A byte order mark overrides `encoding`.
    pub fn new(contents: &'a [u8], encoding: &'static Encoding) -> Self {
        let (text, encoding, _) = encoding.decode(contents);
        let is_also_utf_8 = encoding != UTF_8 && str::from_utf8(contents).is_ok();
        let checker = EncodingChecker {
            encoding,
            is_also_utf_8,
        };
        Self { text, checker }
    }
}

/// A legacy encoding accepts nearly all bytes, so decoding alone does not reveal UTF-8.
#[derive(Clone, Copy)]
pub struct EncodingChecker {
    encoding: &'static Encoding,
    /// Whether the whole file is valid UTF-8, although it was decoded otherwise.
    is_also_utf_8: bool,
}

impl EncodingChecker {
    /// Fails if `field`, a reference or run ID in the row with `row_text`, can be misread UTF-8. That
    /// includes UTF-8 which another program has read as windows-1252, and saved again.
    pub fn check_identifier(self, field: &str, row_text: &str) -> Result<()> {
        if field.is_ascii() {
            return Ok(());
        }
        let encoding = match self.encoding.is_single_byte() {
            true => self.encoding,
            false => WINDOWS_1252,
        };
        let decode_again = |text: &str| {
            let (bytes, _, has_unmappable_characters) = encoding.encode(text);
            String::from_utf8(bytes.into_owned())
                .ok()
                .filter(|_| !has_unmappable_characters)
        };
        // Valid text such as `TVÅ–1` can spell one foreign character, so that needs the whole row.
        let is_plausible = |text: String| {
            text.chars()
                .filter(|character| !character.is_ascii())
                .count()
                > 1
                || !encoding.encode(&text).2
        };
        ensure!(
            !self.is_also_utf_8
                && decode_again(row_text).is_none()
                && !decode_again(field).is_some_and(is_plausible),
            "{field:?} can be UTF-8 that was read in another encoding, which would make it another identifier; \
             the file was read as {}. Export it in the encoding of the mapping, or correct that setting. \
             If earlier files were paid with this spelling, also remove their rows",
            self.encoding.name()
        );
        Ok(())
    }
}
