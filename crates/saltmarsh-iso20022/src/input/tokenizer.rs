//! Splits XML into tokens on its own thread, because that is half of the work of parsing a message.

use std::sync::mpsc;
use std::thread::Scope;

use anyhow::{Result, anyhow, bail, ensure};
use quick_xml::NsReader;
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::ResolveResult;

const MAX_DEPTH: u16 = 64;
const MAX_TAG_BYTES: usize = 4096;
const TOKENS_PER_CHUNK: usize = 4096;
const MAX_QUEUED_CHUNKS: usize = 8;

pub struct Token<'a> {
    pub event: Result<Event<'a>>,
    /// The namespace of a start tag, if it differs from that of the previous one. It is empty for an
    /// element without a namespace, and initially.
    pub changed_namespace: Option<Box<str>>,
    pub end_offset: usize,
}

/// Returns the tokens of `text`, up to `Eof` or the first error. Dropping the iterator ends the thread.
pub fn spawn_tokenizer<'scope, 'a: 'scope>(
    scope: &'scope Scope<'scope, '_>,
    text: &'a str,
) -> Tokens<'a> {
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_CHUNKS);
    scope.spawn(move || {
        let mut reader = NsReader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        let mut tokenizer = Tokenizer {
            reader,
            namespace: String::new(),
        };
        let mut is_finished = false;
        while !is_finished {
            let mut chunk = Vec::with_capacity(TOKENS_PER_CHUNK);
            while !is_finished && chunk.len() < TOKENS_PER_CHUNK {
                let token = tokenizer.read_token();
                is_finished = matches!(token.event, Ok(Event::Eof) | Err(_));
                chunk.push(token);
            }
            is_finished |= sender.send(chunk).is_err();
        }
    });
    receiver.into_iter().flatten()
}

pub type Tokens<'a> = std::iter::Flatten<mpsc::IntoIter<Vec<Token<'a>>>>;

struct Tokenizer<'a> {
    reader: NsReader<&'a [u8]>,
    /// The namespace of the latest start tag.
    namespace: String,
}

impl<'a> Tokenizer<'a> {
    fn read_token(&mut self) -> Token<'a> {
        let mut event =
            (self.reader.read_event()).map_err(|error| anyhow!("the XML is malformed: {error}"));
        let mut changed_namespace = None;
        if let Ok(Event::Start(start)) = &event {
            match self.resolve_namespace(start) {
                Ok(namespace) => changed_namespace = namespace,
                Err(error) => event = Err(error),
            }
        }
        // Indentation then causes no token. White space after a tag is never part of a value.
        self.reader.config_mut().trim_text_start =
            matches!(event, Ok(Event::Start(_) | Event::End(_)));
        Token {
            event,
            changed_namespace,
            end_offset: self.reader.buffer_position() as usize,
        }
    }

    /// Checks the limits of a start tag, and returns [`Token::changed_namespace`].
    fn resolve_namespace(&mut self, start: &BytesStart<'_>) -> Result<Option<Box<str>>> {
        let resolver = self.reader.resolver();
        ensure!(
            resolver.level() <= MAX_DEPTH,
            "the nesting exceeds the limit of {MAX_DEPTH} elements"
        );
        ensure!(
            start.len() <= MAX_TAG_BYTES,
            "a tag exceeds the limit of {MAX_TAG_BYTES} bytes"
        );
        let namespace = match resolver.resolve_element(start.name()).0 {
            ResolveResult::Bound(namespace) => namespace.0,
            ResolveResult::Unbound => "",
            ResolveResult::Unknown(prefix) => bail!("the prefix {prefix:?} has no namespace"),
        };
        if namespace == self.namespace {
            return Ok(None);
        }
        namespace.clone_into(&mut self.namespace);
        Ok(Some(namespace.into()))
    }
}
