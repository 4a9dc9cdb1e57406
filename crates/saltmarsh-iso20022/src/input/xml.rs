//! Reads XML one subtree at a time, so that memory does not grow with the number of transactions.

use std::thread::Scope;

use anyhow::{Context, Result, anyhow, bail, ensure};
use quick_xml::XmlVersion;
use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesStart, Event};

use super::tokenizer::{Tokens, spawn_tokenizer};

/// The limit of one header or transaction, with all of its descendants.
const MAX_SUBTREE_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub struct Element {
    /// The local name. Outside the namespace of the message, `{NAMESPACE}` precedes it.
    pub name: String,
    pub children: Vec<Element>,
    text: String,
    /// The attribute `Ccy`.
    pub currency: Option<String>,
}

impl Element {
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
pub struct Start {
    pub element: Element,
    pub line_number: usize,
}

pub struct XmlReader<'a> {
    tokens: Tokens<'a>,
    /// The end of the latest token in `text`.
    offset: usize,
    /// The namespace of the latest start tag.
    element_namespace: Box<str>,
    text: &'a str,
    depth: usize,
    /// The namespace of the message, once it is known.
    namespace: Option<String>,
    /// An offset in `text`, and its line number.
    position: (usize, usize),
}

impl<'a> XmlReader<'a> {
    pub fn new<'scope>(scope: &'scope Scope<'scope, '_>, text: &'a str) -> Self
    where
        'a: 'scope,
    {
        Self {
            tokens: spawn_tokenizer(scope, text),
            offset: 0,
            element_namespace: Box::default(),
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
        let end = self.offset.clamp(start, self.text.len());
        let line_breaks = memchr::memchr_iter(b'\n', &self.text.as_bytes()[start..end]);
        self.position = (end, line_number + line_breaks.count());
        self.position.1
    }

    /// Returns the next child of the current element, or `None` at the end of that element or the text.
    pub fn read_start(&mut self) -> Result<Option<Start>> {
        let mut text = String::new();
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
    pub fn read_subtree(&mut self, mut element: Element) -> Result<Element> {
        let end_offset = self.offset + MAX_SUBTREE_BYTES;
        self.read_content(&mut element, end_offset)?;
        Ok(element)
    }

    fn read_content(&mut self, element: &mut Element, end_offset: usize) -> Result<()> {
        loop {
            let child = self.read_child(&mut element.text)?;
            ensure!(
                self.offset <= end_offset,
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
    fn read_child(&mut self, text: &mut String) -> Result<Option<Element>> {
        loop {
            let token = self.tokens.next().context("the XML has no further token")?;
            self.offset = token.end_offset;
            if let Some(namespace) = token.changed_namespace {
                self.element_namespace = namespace;
            }
            match token.event? {
                Event::Start(start) | Event::Empty(start) => {
                    return self.start_element(&start).map(Some);
                }
                Event::End(_) => {
                    self.depth -= 1;
                    return Ok(None);
                }
                Event::Text(content) => text.push_str(&content.xml10_content()),
                Event::CData(content) => text.push_str(&content.xml10_content()),
                Event::GeneralRef(reference) => {
                    match reference.resolve_char_ref()? {
                        Some(character) => text.push(character),
                        None => text.push_str(resolve_xml_entity(&reference).context(
                            "the XML has an unknown entity; write an ampersand as &amp;",
                        )?),
                    }
                }
                Event::DocType(_) => bail!("a message must not have a DTD (DOCTYPE)"),
                Event::Comment(_) | Event::Decl(_) | Event::PI(_) => {}
                Event::Eof if self.depth == 0 => return Ok(None),
                Event::Eof => bail!("the file ends inside an element, so it is incomplete"),
            }
        }
    }

    fn start_element(&mut self, start: &BytesStart<'_>) -> Result<Element> {
        self.depth += 1;
        let (namespace, local_name) = (&self.element_namespace, start.local_name().into_inner());
        let name = match !namespace.is_empty() && self.namespace.as_deref() == Some(namespace) {
            true => local_name.to_owned(),
            false => format!("{{{namespace}}}{local_name}"),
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
}
