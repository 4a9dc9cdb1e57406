//! Identifies a participant by its number or its name.

use saltmarsh_types::ParticipantId;
use unicode_normalization::UnicodeNormalization;

use crate::reference::normalize_number;

/// The participant that owns an account.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Institution {
    pub participant: ParticipantId,
    pub name: String,
}

impl Institution {
    /// A number means the participant with that number, even if another one has it as its name.
    pub(crate) fn is_identified_by(&self, text: &str) -> bool {
        match normalize_number(text.trim()) {
            "" => text.contains('0') && self.participant == ParticipantId(0),
            digits if digits.bytes().all(|byte| byte.is_ascii_digit()) => {
                digits.parse() == Ok(self.participant.0)
            }
            name => name == self.name || normalize_name(name) == normalize_name(&self.name),
        }
    }
}

pub(crate) fn is_number(text: &str) -> bool {
    let digits = normalize_number(text.trim());
    digits.bytes().all(|byte| byte.is_ascii_digit())
}

pub(crate) fn normalize_name(name: &str) -> String {
    let name = String::from_iter(name.nfkc()).to_uppercase();
    Vec::from_iter(name.split_whitespace()).join(" ")
}
