//! The cursor that a feed's consumer saves: a position, and the chain on which it was reached.

use std::fmt;
use std::str::FromStr;

use saltmarsh_types::{Cursor, DecodeError, Height, Incarnation, RestartHistory, RestartRecord};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The position at which a feed continues. A restart with data loss reuses positions, so it also names
/// the incarnation of the blocks before that position.
///
/// | Text | Chain |
/// |---|---|
/// | `HEIGHT:INDEX` | The one that starts at genesis |
/// | `HEIGHT:INDEX@TAG` | The incarnation whose digest starts with these 16 hexadecimal digits |
/// | `HEIGHT` | The current one. A feed never returns this form. |
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FeedCursor {
    pub position: Cursor,
    /// `None` stands for the current incarnation.
    tag: Option<u64>,
}

const FIRST_TAG: u64 = 0;
const TAG_DIGIT_COUNT: usize = 16;

fn get_tag(incarnation: Incarnation) -> u64 {
    let prefix = incarnation.0.as_bytes().first_chunk();
    u64::from_be_bytes(*prefix.expect("a digest has 32 bytes"))
}

/// Returns the height of the last block that a feed at `position` has read, wholly or in part.
fn get_last_read_height(position: Cursor) -> Height {
    match position.index {
        0 => Height(position.height.0.saturating_sub(1)),
        _ => position.height,
    }
}

/// The reason why a feed cannot continue at a saved cursor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum StaleCursorError {
    #[error(
        "the cursor is of a chain that a restart has replaced from height {height} on; discard the \
         entries from that height on, and resume at cursor {resume_cursor}. Only if the entries before \
         the cursor were all read after the network's latest restart, keep them and resume at cursor \
         {current_cursor}",
        height = resume_cursor.position.height
    )]
    Reversed {
        /// The start of the first block that differs.
        resume_cursor: FeedCursor,
        /// The position of the saved cursor on the current chain.
        current_cursor: FeedCursor,
    },
    #[error(
        "cursor {0} names an incarnation that the restart records lack: the server has missed a restart, \
         or the cursor is of another network or of an abandoned restart; use another server, or \
         reconcile and resume at a cursor of the form HEIGHT"
    )]
    UnknownIncarnation(FeedCursor),
    #[error(
        "cursor {cursor} is of a chain that a restart has replaced from height {height} on, so its hold is \
         reversed, and another one can have its position; list the holds again. Only if the hold was made \
         after the network's latest restart, use cursor {current_cursor}"
    )]
    ReversedHold {
        cursor: HoldCursor,
        height: Height,
        current_cursor: HoldCursor,
    },
}

impl FeedCursor {
    /// Returns `position` on the chain that `history` describes.
    pub fn new(position: Cursor, history: &RestartHistory) -> Self {
        let record = history.find_record_at(get_last_read_height(position));
        let incarnation = record.map_or(Incarnation::FIRST, RestartRecord::compute_incarnation);
        let tag = Some(get_tag(incarnation));
        Self { position, tag }
    }

    /// Fails unless the chain that `history` describes has every block before this cursor.
    pub fn check_chain(self, history: &RestartHistory) -> Result<(), StaleCursorError> {
        let Some(tag) = (self.tag).filter(|&tag| tag != get_tag(history.get_incarnation())) else {
            return Ok(());
        };
        let later_records =
            (history.records().iter()).skip_while(|record| get_tag(record.previous) != tag);
        let restart_height = (later_records.map(|record| record.height).min())
            .ok_or(StaleCursorError::UnknownIncarnation(self))?;
        if get_last_read_height(self.position) < restart_height {
            return Ok(());
        }
        Err(StaleCursorError::Reversed {
            resume_cursor: Self::new(Cursor::from_height(restart_height), history),
            current_cursor: Self::new(self.position, history),
        })
    }
}

/// The position of a hold, and the incarnation of its block. Its text has the forms of a [`FeedCursor`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldCursor(FeedCursor);

impl HoldCursor {
    /// Returns `position` on the chain that `history` describes.
    pub fn new(position: Cursor, history: &RestartHistory) -> Self {
        let tag = FeedCursor::new(get_block_end(position), history).tag;
        Self(FeedCursor { position, tag })
    }

    /// The position does not name its chain, so don't save it.
    pub fn position(self) -> Cursor {
        self.0.position
    }

    /// Fails unless the chain that `history` describes has the hold's block.
    pub fn check_chain(self, history: &RestartHistory) -> Result<(), StaleCursorError> {
        let position = get_block_end(self.position());
        let result = FeedCursor { position, ..self.0 }.check_chain(history);
        result.map_err(|error| match error {
            StaleCursorError::Reversed { resume_cursor, .. } => StaleCursorError::ReversedHold {
                cursor: self,
                height: resume_cursor.position.height,
                current_cursor: Self::new(self.position(), history),
            },
            _ => StaleCursorError::UnknownIncarnation(self.0),
        })
    }
}

/// Returns a position at which a feed has read the block of `position`.
fn get_block_end(position: Cursor) -> Cursor {
    let index = u16::MAX;
    Cursor { index, ..position }
}

impl fmt::Display for HoldCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for HoldCursor {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        text.parse().map(Self)
    }
}

impl Default for FeedCursor {
    fn default() -> Self {
        Cursor::default().into()
    }
}

/// A bare position names no restart, so it is valid only up to the lowest restart height.
impl From<Cursor> for FeedCursor {
    fn from(position: Cursor) -> Self {
        let tag = Some(FIRST_TAG);
        Self { position, tag }
    }
}

/// The start of the current chain's block at this height. Save [`FeedCursor`]s, and not heights.
impl From<Height> for FeedCursor {
    fn from(height: Height) -> Self {
        Self {
            position: Cursor::from_height(height),
            tag: None,
        }
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.tag {
            None if self.position.index == 0 => self.position.height.fmt(formatter),
            None | Some(FIRST_TAG) => self.position.fmt(formatter),
            Some(tag) => write!(formatter, "{}@{tag:0TAG_DIGIT_COUNT$x}", self.position),
        }
    }
}

impl FromStr for FeedCursor {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let cursor = match text.split_once('@') {
            Some((position, tag)) => (position.parse().ok())
                .zip(u64::from_str_radix(tag, 16).ok())
                .filter(|_| tag.len() == TAG_DIGIT_COUNT)
                .map(|(position, tag)| Self {
                    position,
                    tag: Some(tag),
                }),
            None if text.contains(':') => text.parse::<Cursor>().ok().map(Self::from),
            None => text.parse::<Height>().ok().map(Self::from),
        };
        cursor.ok_or_else(|| {
            let reason = format!("{text:?} is not HEIGHT or HEIGHT:INDEX or HEIGHT:INDEX@TAG");
            DecodeError::invalid("cursor", reason)
        })
    }
}

impl Serialize for FeedCursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for FeedCursor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use saltmarsh_types::Header;
    use saltmarsh_types::testing::{
        TestConfig, TestNetwork, build_restart_record, certify_restart,
    };

    use super::*;

    fn build_history(restart_heights: &[u64]) -> RestartHistory {
        let genesis = TestNetwork::new(&TestConfig::default()).genesis;
        let append_record = |history: RestartHistory, &height| {
            let header = Header {
                height: Height(height),
                ..Header::default()
            };
            let record = build_restart_record(&history, &header);
            certify_restart(&history, record, genesis.validator_set())
        };
        (restart_heights.iter()).fold(RestartHistory::default(), append_record)
    }

    #[test]
    fn saved_cursor_is_refused_exactly_if_a_later_restart_replaced_a_block_before_it() {
        for (saved_heights, current_heights, position, expected_height) in [
            (&[][..], &[][..], "500:3", None),
            (&[], &[100], "100:0", None),
            (&[], &[100], "100:1", Some(100)),
            (&[], &[100], "101:0", Some(100)),
            (&[100], &[100], "500:3", None),
            (&[100], &[100, 200], "200:0", None),
            (&[100], &[100, 200], "200:1", Some(200)),
            (&[], &[100, 200], "500:3", Some(100)),
            (&[100], &[100, 50], "70:0", Some(50)),
            (&[100], &[100, 50], "500:3", Some(50)),
            (&[100, 50], &[100, 50], "500:3", None),
        ] {
            let saved = FeedCursor::new(position.parse().unwrap(), &build_history(saved_heights));
            let history = build_history(current_heights);
            let loaded: FeedCursor = saved.to_string().parse().unwrap();
            let actual_height = loaded.check_chain(&history).err().map(|error| {
                let StaleCursorError::Reversed {
                    resume_cursor,
                    current_cursor,
                } = error
                else {
                    panic!("{error}")
                };
                assert_eq!(resume_cursor.check_chain(&history), Ok(()));
                assert_eq!(current_cursor.check_chain(&history), Ok(()));
                resume_cursor.position.height.0
            });
            assert_eq!(
                actual_height, expected_height,
                "{saved} {current_heights:?}"
            );
        }
    }

    #[test]
    fn hold_cursor_is_refused_exactly_if_a_later_restart_replaced_its_block() {
        for (saved_heights, current_heights, position, is_valid) in [
            (&[][..], &[100][..], "99:7", true),
            (&[], &[100], "100:0", false),
            (&[100], &[100], "100:0", true),
            (&[100], &[100, 200], "199:0", true),
            (&[100], &[100, 50], "101:0", false),
            (&[100], &[], "101:0", false),
        ] {
            let saved = HoldCursor::new(position.parse().unwrap(), &build_history(saved_heights));
            let loaded: HoldCursor = saved.to_string().parse().unwrap();
            let result = loaded.check_chain(&build_history(current_heights));
            assert_eq!(result.is_ok(), is_valid, "{saved} {current_heights:?}");
        }
    }

    #[test]
    fn cursor_of_a_later_or_competing_incarnation_is_refused() {
        let cursor = FeedCursor::new("500:3".parse().unwrap(), &build_history(&[100]));
        for heights in [&[][..], &[101]] {
            assert_eq!(
                cursor.check_chain(&build_history(heights)),
                Err(StaleCursorError::UnknownIncarnation(cursor))
            );
        }
    }

    /// A cursor without a tag can have been saved between two restarts.
    #[test]
    fn error_offers_the_second_cursor_only_for_entries_from_after_the_latest_restart() {
        let cursor: FeedCursor = "500:3".parse().unwrap();
        let error = cursor.check_chain(&build_history(&[100, 200])).unwrap_err();
        let message = error.to_string();
        assert!(message.contains("resume at cursor 100:0."), "{message}");
        assert!(
            message.contains("all read after the network's latest restart"),
            "{message}"
        );
    }

    #[test]
    fn height_alone_is_valid_on_every_chain() {
        let cursor: FeedCursor = "500".parse().unwrap();
        assert_eq!(cursor.check_chain(&build_history(&[100])), Ok(()));
    }

    #[test]
    fn text_form_round_trips_and_a_truncated_one_is_invalid() {
        for text in ["7", "7:0", "7:3@00ab45cd89ef0123"] {
            assert_eq!(text.parse::<FeedCursor>().unwrap().to_string(), text);
        }
        for text in ["", "7:", "7:3@", "7:3@00ab45cd", "@00ab45cd89ef0123"] {
            assert!(text.parse::<FeedCursor>().is_err(), "{text}");
        }
    }
}
