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
        let decoded_field = decode_again(field);
        // `CAFÉ–12` would be `CAFɖ12`.
        if has_only_pairs(field, "–—’№\u{a0}")
            && (decoded_field.as_ref()).is_some_and(|text| {
                (text.chars()).all(|character| character.is_ascii() || is_rare_character(character))
            })
        {
            return Ok(());
        }
        // Valid text can spell one foreign character, as Cyrillic `Р–15` spells `Ж15`, so that needs the whole row.
        let is_plausible = |text: String| {
            let characters = Vec::from_iter(text.chars().filter(|character| !character.is_ascii()));
            match characters[..] {
                ['\u{400}'..='\u{4ff}'] if has_only_pairs(field, "–№") => false,
                [_] => !encoding.encode(&text).2,
                _ => true,
            }
        };
        ensure!(
            !self.is_also_utf_8
                && decode_again(row_text).is_none()
                && !decoded_field.is_some_and(is_plausible),
            "{field:?} can be UTF-8 that was read in another encoding, which would make it another identifier; \
             the file was read as {}. Export it in the encoding of the mapping, or correct that setting. \
             If earlier files were paid with this spelling, also remove their rows",
            self.encoding.name()
        );
        Ok(())
    }
}

/// Whether every second non-ASCII character of `field` is in `punctuation`.
fn has_only_pairs(field: &str, punctuation: &str) -> bool {
    (field.chars().filter(|character| !character.is_ascii()))
        .skip(1)
        .step_by(2)
        .all(|character| punctuation.contains(character))
}

/// Whether `character` has two bytes in UTF-8, and is obsolete, phonetic, an annotation or of a rare script.
fn is_rare_character(character: char) -> bool {
    matches!(
        character,
        'Ŗ' | 'ŗ'
            | '\u{1c0}'..='\u{217}'
            | '\u{21c}'..='\u{2af}'
            | '\u{4c0}'..='\u{52f}'
            | '\u{590}'..='\u{5cf}'
            | '\u{600}'..='\u{61f}'
            | '\u{700}'..='\u{77f}'
            | '\u{7c0}'..='\u{7ff}'
    )
}
