//! Reads XML one subtree at a time, so that memory does not grow with the number of transactions.

use std::borrow::Cow;

use anyhow::{Context, Result, anyhow, bail, ensure};
use encoding_rs::{Encoding, UTF_8};
use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

const MAX_DEPTH: usize = 64;
const MAX_TAG_BYTES: usize = 4096;
/// The limit of one header or transaction, with all of its descendants.
const MAX_SUBTREE_BYTES: u64 = 1 << 20;

/// Decodes `contents` as its byte order mark or its declaration states, or else as UTF-8.
pub fn decode_text(contents: &[u8]) -> Result<Cow<'_, str>> {
    let (encoding, bytes) = match Encoding::for_bom(contents) {
        Some((encoding, length)) => (encoding, &contents[length..]),
        None if contents.is_ascii() => (UTF_8, contents),
        None => (find_declared_encoding(contents)?, contents),
    };
    (encoding.decode_without_bom_handling_and_without_replacement(bytes)).with_context(|| {
        format!(
            "the XML is not valid {}; declare its encoding, or save it as UTF-8",
            encoding.name()
        )
    })
}

/// `contents` is not ASCII, and has no byte order mark.
fn find_declared_encoding(contents: &[u8]) -> Result<&'static Encoding> {
    let start = String::from_utf8_lossy(&contents[..contents.len().min(MAX_TAG_BYTES)]);
    let label = match NsReader::from_str(start.trim_start()).read_event() {
        Ok(Event::Decl(declaration)) => declaration.encoding().transpose()?.map(Cow::into_owned),
        _ => None,
    };
    let label = label.as_deref().unwrap_or("UTF-8");
    // UTF-16 needs a byte order mark, so `output_encoding` replaces that label with UTF-8.
    let encoding = Encoding::for_label_no_replacement(label.as_bytes())
        .with_context(|| format!("the XML has the unknown encoding {label:?}; save it as UTF-8"))?
        .output_encoding();
    ensure!(
        encoding == UTF_8 || str::from_utf8(contents).is_err(),
        "the XML declares the encoding {label:?}, but is also valid UTF-8; correct the declaration"
    );
    Ok(encoding)
}

#[derive(Debug, Default, Hash)]
pub struct Element<'a> {
    /// The local name. Outside the namespace of the message, `{NAMESPACE}` precedes it.
    pub name: Cow<'a, str>,
    pub children: Vec<Self>,
    text: Cow<'a, str>,
    /// The attribute `Ccy`.
    pub currency: Option<String>,
}

impl Element<'_> {
    /// Follows `path`, whose names are separated by slashes. Fails if an element on it is repeated.
    pub fn find_element(&self, path: &str) -> Result<Option<&Self>> {
        let mut element = self;
        for name in path.split('/') {
            let mut matches = element.children.iter().filter(|child| child.name == name);
            let Some(child) = matches.next() else {
                return Ok(None);
            };
            ensure!(
                matches.next().is_none(),
                "{} has more than one {name}",
                element.name
            );
            element = child;
        }
        Ok(Some(element))
    }

    pub fn get_element(&self, path: &str) -> Result<&Self> {
        (self.find_element(path)?).with_context(|| format!("{} lacks {path}", self.name))
    }

    pub fn find_text(&self, path: &str) -> Result<Option<&str>> {
        self.find_element(path)?.map(Self::get_text).transpose()
    }

    pub fn get_text(&self) -> Result<&str> {
        ensure!(
            self.children.is_empty(),
            "{} has elements instead of a value",
            self.name
        );
        Ok(self.text.trim())
    }
}

/// An element whose content has not been read.
pub struct Start<'a> {
    pub element: Element<'a>,
    pub line_number: usize,
}

pub struct XmlReader<'a> {
    reader: NsReader<&'a [u8]>,
    text: &'a str,
    depth: usize,
    /// The namespace of the message, once it is known.
    namespace: Option<String>,
    /// An offset in `text`, and its line number.
    position: (usize, usize),
}

impl<'a> XmlReader<'a> {
    pub fn new(text: &'a str) -> Self {
        let mut reader = NsReader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        Self {
            reader,
            text,
            depth: 0,
            namespace: None,
            position: (0, 1),
        }
    }

    pub fn set_namespace(&mut self, namespace: Option<&str>) {
        self.namespace = namespace.map(str::to_owned);
    }

    pub fn depth(&self) -> usize {
        self.depth
    }

    pub fn get_line_number(&mut self) -> usize {
        let (start, line_number) = self.position;
        let end = (self.reader.buffer_position() as usize).clamp(start, self.text.len());
        let line_breaks = memchr::memchr_iter(b'\n', &self.text.as_bytes()[start..end]);
        self.position = (end, line_number + line_breaks.count());
        self.position.1
    }

    /// Returns the next child of the current element, or `None` at the end of that element or the text.
    pub fn read_start(&mut self) -> Result<Option<Start<'a>>> {
        let mut text = Cow::default();
        let element = self.read_child(&mut text)?;
        ensure!(
            text.trim().is_empty(),
            "there is text where an element is expected"
        );
        Ok(element.map(|element| Start {
            element,
            line_number: self.get_line_number(),
        }))
    }

    /// Reads the content of `element`, whose start was the last event.
    pub fn read_subtree(&mut self, mut element: Element<'a>) -> Result<Element<'a>> {
        let end_offset = self.reader.buffer_position() + MAX_SUBTREE_BYTES;
        self.read_content(&mut element, end_offset)?;
        Ok(element)
    }

    fn read_content(&mut self, element: &mut Element<'a>, end_offset: u64) -> Result<()> {
        loop {
            let child = self.read_child(&mut element.text)?;
            ensure!(
                self.reader.buffer_position() <= end_offset,
                "a header or transaction exceeds the limit of {MAX_SUBTREE_BYTES} bytes in {}",
                element.name
            );
            let Some(mut child) = child else {
                return Ok(());
            };
            self.read_content(&mut child, end_offset)?;
            element.children.push(child);
        }
    }

    /// Appends the character data before the next start or end tag to `text`.
    fn read_child(&mut self, text: &mut Cow<'a, str>) -> Result<Option<Element<'a>>> {
        loop {
            // Indentation then causes no event. `Element::get_text` would trim it anyway.
            self.reader.config_mut().trim_text_start = text.is_empty();
            let event = self.reader.read_event();
            match event.map_err(|error| anyhow!("the XML is malformed: {error}"))? {
                Event::Start(start) | Event::Empty(start) => {
                    return self.start_element(&start).map(Some);
                }
                Event::End(_) => {
                    self.depth -= 1;
                    return Ok(None);
                }
                Event::Text(content) => *text += content.xml10_content(),
                Event::CData(content) => *text += content.xml10_content(),
                Event::GeneralRef(reference) => match reference.resolve_char_ref()? {
                    Some(character) => text.to_mut().push(character),
                    None => {
                        text.to_mut()
                            .push_str(resolve_xml_entity(&reference).context(
                                "the XML has an unknown entity; write an ampersand as &amp;",
                            )?)
                    }
                },
                Event::DocType(_) => bail!("a message must not have a DTD (DOCTYPE)"),
                Event::Comment(_) | Event::Decl(_) | Event::PI(_) => {}
                Event::Eof if self.depth == 0 => return Ok(None),
                Event::Eof => bail!("the file ends inside an element, so it is incomplete"),
            }
        }
    }

    fn start_element(&mut self, start: &BytesStart<'_>) -> Result<Element<'a>> {
        self.depth += 1;
        ensure!(
            self.depth <= MAX_DEPTH,
            "the nesting exceeds the limit of {MAX_DEPTH} elements"
        );
        ensure!(
            start.len() <= MAX_TAG_BYTES,
            "a tag exceeds the limit of {MAX_TAG_BYTES} bytes"
        );
        let (namespace, local_name) = self.reader.resolver().resolve_element(start.name());
        let local_name = local_name.into_inner();
        let name = match namespace {
            ResolveResult::Bound(namespace) if self.namespace.as_deref() == Some(namespace.0) => {
                self.borrow_from_text(local_name)
            }
            ResolveResult::Bound(namespace) => format!("{{{}}}{local_name}", namespace.0).into(),
            ResolveResult::Unbound => format!("{{}}{local_name}").into(),
            ResolveResult::Unknown(prefix) => bail!("the prefix {prefix:?} has no namespace"),
        };
        let mut currency = None;
        for attribute in start.attributes() {
            let attribute = attribute.map_err(|error| anyhow!("{local_name}: {error}"))?;
            if attribute.key.0 == "Ccy" {
                currency = Some(attribute.normalized_value(XmlVersion::Implicit1_0)?.into());
            }
        }
        Ok(Element {
            name,
            currency,
            ..Element::default()
        })
    }

    /// `quick-xml` returns a name with the lifetime of its event, although it is a slice of `text`.
    fn borrow_from_text(&self, name: &str) -> Cow<'a, str> {
        let offset = name.as_ptr().addr().wrapping_sub(self.text.as_ptr().addr());
        let slice = (self.text.get(offset..)).and_then(|rest| rest.get(..name.len()));
        slice.map_or_else(|| name.to_owned().into(), Cow::Borrowed)
    }
}
