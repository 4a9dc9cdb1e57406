//! Writes the elements that all reports share. Paths have names that are separated by slashes.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::Write;

use anyhow::{Result, ensure};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event};
use saltmarsh_payment_file::input::AmountFormat;
use saltmarsh_types::Reference;
use uuid::{Uuid, Variant, Version};

use crate::input::NAMESPACE_PREFIX;

/// The limit of `Max35Text`, the type of identifiers.
const MAX_ID_CHARACTERS: usize = 35;

pub struct XmlWriter<W: Write> {
    writer: Writer<W>,
    body_name: &'static str,
}

impl<W: Write> XmlWriter<W> {
    /// Writes everything up to the end of `GrpHdr`. `message_name` is such as `pacs.002.001.10`.
    pub fn start_message(output: W, message_name: &str, body_name: &'static str) -> Result<Self> {
        let mut writer = Writer::new(output);
        writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        let namespace = format!("{NAMESPACE_PREFIX}{message_name}");
        let root = BytesStart::new("Document").with_attributes([("xmlns", namespace.as_str())]);
        writer.write_event(Event::Start(root))?;
        let mut xml = Self { writer, body_name };
        xml.open_elements(body_name)?;
        xml.write_parent("GrpHdr", |xml| {
            xml.write_value("MsgId", Uuid::from_u128(rand::random()).simple())?;
            xml.write_value("CreDtTm", format_args!("{:.3}", jiff::Timestamp::now()))
        })?;
        Ok(xml)
    }

    pub fn finish_message(mut self) -> Result<()> {
        self.close_elements(self.body_name)?;
        self.close_elements("Document")?;
        let output = self.writer.get_mut();
        output.write_all(b"\n")?;
        Ok(output.flush()?)
    }

    pub fn write_parent(
        &mut self,
        path: &str,
        write_children: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.open_elements(path)?;
        write_children(self)?;
        self.close_elements(path)
    }

    pub fn write_value(&mut self, path: &str, value: impl Display) -> Result<()> {
        self.write_parent(path, |xml| xml.write_text(&value.to_string()))
    }

    /// Writes a user's identifier, unless it is empty. A character that XML excludes becomes U+FFFD.
    pub fn write_id(&mut self, path: &str, id: &str) -> Result<()> {
        let is_excluded = |character: char| {
            character.is_control() || matches!(character, '\u{fffe}' | '\u{ffff}')
        };
        let id = String::from_iter(id.chars().take(MAX_ID_CHARACTERS));
        match id.is_empty() {
            true => Ok(()),
            false => self.write_value(path, id.replace(is_excluded, "\u{fffd}")),
        }
    }

    /// Fails if the schemas cannot represent the amount or its currency.
    pub fn write_amount(
        &mut self,
        name: &str,
        format: AmountFormat<'_>,
        minor_units: u128,
    ) -> Result<()> {
        let text = format.format_amount(minor_units);
        let (number, currency) = text.split_once(' ').unwrap_or_default();
        let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
        let fraction = fraction.trim_end_matches('0');
        ensure!(
            fraction.len() <= 5
                && integer.len() + fraction.len() <= 18
                && currency.len() == 3
                && currency.bytes().all(|byte| byte.is_ascii_uppercase()),
            "ISO 20022 cannot represent {text}: it allows 18 digits, 5 decimals and a currency of three letters"
        );
        (self.writer.create_element(name))
            .with_attribute(("Ccy", currency))
            .write_text_content(BytesText::new(number))?;
        Ok(())
    }

    fn write_text(&mut self, text: &str) -> Result<()> {
        Ok(self.writer.write_event(Event::Text(BytesText::new(text)))?)
    }

    fn open_elements(&mut self, path: &str) -> Result<()> {
        let mut tags = path.split('/').map(BytesStart::new);
        Ok(tags.try_for_each(|tag| self.writer.write_event(Event::Start(tag)))?)
    }

    fn close_elements(&mut self, path: &str) -> Result<()> {
        let mut tags = path.rsplit('/').map(BytesEnd::new);
        Ok(tags.try_for_each(|tag| self.writer.write_event(Event::End(tag)))?)
    }
}

/// Replaces the end of an `id` that is too long with `suffix`, which keeps it distinct from other IDs.
pub fn shorten_id(id: &str, suffix: impl Display) -> Cow<'_, str> {
    if id.chars().count() <= MAX_ID_CHARACTERS {
        return id.into();
    }
    let suffix = format!("~{suffix}");
    (id.chars()
        .take(MAX_ID_CHARACTERS - suffix.len())
        .chain(suffix.chars()))
    .collect()
}

/// The schemas accept only a UUID of version 4 as a UETR.
pub fn is_uetr(Reference(uuid): &Reference) -> bool {
    uuid.get_version() == Some(Version::Random) && uuid.get_variant() == Variant::RFC4122
}
