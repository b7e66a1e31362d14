//! A message as a tree, which can be changed and written again. All that it writes is well-formed.

use std::fmt::Display;

use quick_xml::escape::{escape, partial_escape};
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::{NamespaceResolver, ResolveResult};
use quick_xml::{NsReader, XmlVersion};

use crate::content::{Content, Writer};
use crate::plaintext::{MAX_DOCUMENT_BYTES, TOO_LONG};
use crate::scan::{MAX_FIELD_CHARS, NAMESPACE, at_line, decoded, definition, resolved};
use crate::{Error, Kind, MAX_BYTES, MAX_DEPTH, Result};

/// What a tree may take in memory. One namespace can be repeated in every element.
const MAX_TREE_BYTES: usize = 12 * MAX_BYTES;
const MAX_ATTRIBUTES: usize = 32;
/// Its attributes only guide a validator, and may name prefixes that are not kept.
const SCHEMA_INSTANCE: &str = "http://www.w3.org/2001/XMLSchema-instance";

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Element {
    pub name: String,
    /// `None` is the message's own.
    pub space: Option<String>,
    pub attributes: Vec<(String, String)>,
    pub nodes: Vec<Node>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Node {
    Text(String),
    Element(Element),
}

/// A message without its envelope.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Document {
    pub kind: Kind,
    /// Such as `pacs.008.001.08`.
    pub definition: String,
    pub body: Element,
}

impl Document {
    /// Reads the one message of this `kind`, bare or in an envelope.
    pub fn parse(bytes: &[u8], kind: Kind) -> Result<Self> {
        let text = decoded(bytes)?;
        let mut reader = NsReader::from_str(&text);
        reader.config_mut().expand_empty_elements = true;
        let mut builder = Builder::new(kind);
        builder.read(&mut reader).map_err(|cause| at_line(&text, &reader, cause))?;
        let body = builder.body.ok_or_else(|| Error::new(format_args!("it is no {kind}")))?;
        Ok(Self { kind, definition: builder.definition, body })
    }

    pub fn write(&self) -> String {
        let space = format!("{NAMESPACE}{}", self.definition);
        let mut xml = String::with_capacity(2 << 10);
        xml.extend([r#"<?xml version="1.0" encoding="UTF-8"?><Document xmlns=""#, &space, "\">"]);
        self.body.write(&space, &space, &mut xml);
        xml + "</Document>"
    }

    /// It fails unless the other bank's gateway will take it.
    pub fn write_to_deliver(&mut self) -> Result<String> {
        self.conform()?;
        Some(self.write())
            .filter(|it| it.len() <= MAX_DOCUMENT_BYTES)
            .ok_or_else(|| Error::new(TOO_LONG))
    }

    /// What it says, in one form however it is written, less the elements at the paths `free`.
    pub fn canonical(&self, free: &[&str]) -> String {
        let mut writer = Writer::default();
        self.body.children().for_each(|it| it.tell(&it.name, free, &mut writer));
        writer.finish().canonical(&Content::default(), false)
    }

    /// Takes out its transactions, which are the elements `name` of its body.
    pub fn split(mut self, name: &str) -> (Shell, Vec<Element>) {
        let (place, transactions) = self.body.take_all(name);
        (Shell { document: self, place }, transactions)
    }
}

/// What all transactions of a message share.
#[derive(Debug, Clone)]
pub(crate) struct Shell {
    pub document: Document,
    place: usize,
}

impl Shell {
    /// Fails unless `count` copies of it are not much longer than any message.
    pub fn require_copies(&self, count: usize) -> Result<()> {
        match count < 2 || self.document.write().len() * count <= MAX_BYTES {
            true => Ok(()),
            false => Err(Error::new(
                "each transaction is delivered with the group header, which is too long for so many",
            )),
        }
    }

    /// The message that has only `transaction`.
    pub fn with(&self, transaction: Element) -> Document {
        let mut document = self.document.clone();
        document.body.nodes.insert(self.place, Node::Element(transaction));
        document
    }

    /// The message that has only `transaction`, whose `amount` is then the header's `total`.
    pub fn around(&self, transaction: Element, [amount, total]: [&str; 2]) -> Document {
        let amount = transaction.all(amount).next().cloned();
        let mut document = self.with(transaction);
        if let Some(header) = document.body.child_mut("GrpHdr") {
            header.set_text("NbOfTxs", 1);
            header.remove("CtrlSum");
            if let Some((total, amount)) = header.child_mut(total).zip(amount) {
                *total = Element { name: total.name.clone(), ..amount };
            }
        }
        document
    }
}

impl Element {
    pub fn is(&self, name: &str) -> bool {
        self.name == name && self.space.is_none()
    }

    pub fn children(&self) -> impl Iterator<Item = &Self> {
        self.nodes.iter().filter_map(|it| if let Node::Element(it) = it { Some(it) } else { None })
    }

    pub fn children_mut(&mut self) -> impl Iterator<Item = &mut Self> {
        self.nodes
            .iter_mut()
            .filter_map(|it| if let Node::Element(it) = it { Some(it) } else { None })
    }

    pub fn all<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Self> {
        self.children().filter(move |it| it.is(name))
    }

    /// The element at `path`, which slashes separate. It fails if there are two, since another reader
    /// might take the other.
    pub fn find(&self, path: &str) -> Result<Option<&Self>> {
        let mut found = self;
        for name in path.split('/') {
            let mut named = found.children().filter(|it| it.name == name);
            match (named.next(), named.next()) {
                (None, _) => return Ok(None),
                (Some(only), None) if only.space.is_none() => found = only,
                _ => return Err(Error::new(format_args!("{path} is given twice, or is foreign"))),
            }
        }
        Ok(Some(found))
    }

    /// The trimmed id, code, amount or time at `path`, unless that is empty.
    pub fn field(&self, path: &str) -> Result<Option<&str>> {
        let text = match self.find(path)?.map(|it| &it.nodes[..]) {
            None | Some([]) => return Ok(None),
            Some([Node::Text(text)]) => text.trim(),
            Some(_) => return Err(Error::new(format_args!("{path} must hold only text"))),
        };
        let most = MAX_FIELD_CHARS + usize::from(path.ends_with("UETR"));
        if text.chars().count() > most || text.contains(char::is_control) {
            return Err(Error::new(format_args!("{path} may have one line of {most} characters")));
        }
        Ok(Some(text).filter(|it| !it.is_empty()))
    }

    pub fn required(&self, path: &str) -> Result<&str> {
        self.field(path)?.ok_or_else(|| Error::new(format_args!("it needs {path}")))
    }

    pub fn attribute(&self, key: &str) -> Option<&str> {
        self.attributes.iter().find(|it| it.0 == key).map(|it| it.1.trim())
    }

    pub fn child_mut(&mut self, name: &str) -> Option<&mut Self> {
        self.children_mut().find(|it| it.is(name))
    }

    /// It does nothing unless it has the child `name`.
    pub fn set_text(&mut self, name: &str, text: impl Display) {
        if let Some(child) = self.child_mut(name) {
            child.nodes = vec![Node::Text(text.to_string())];
        }
    }

    /// Gives it the child `name`, after those that its schema puts `before` that.
    pub fn put(&mut self, name: &str, text: impl Display, before: &[&str]) {
        self.remove(name);
        let is_before = |it: &Node| matches!(it, Node::Element(it) if before.contains(&&*it.name));
        let place = self.nodes.iter().rposition(is_before).map_or(0, |it| it + 1);
        let nodes = vec![Node::Text(text.to_string())];
        self.nodes
            .insert(place, Node::Element(Self { name: name.into(), nodes, ..Self::default() }));
    }

    /// Takes out its children `name`, and says where the first one was.
    pub fn take_all(&mut self, name: &str) -> (usize, Vec<Self>) {
        let is_one = |it: &Node| matches!(it, Node::Element(it) if it.is(name));
        let place = self.nodes.iter().position(is_one).unwrap_or_default();
        let taken = self.nodes.extract_if(.., |it| is_one(it)).filter_map(|it| match it {
            Node::Element(it) => Some(it),
            Node::Text(_) => None,
        });
        (place, taken.collect())
    }

    pub fn remove(&mut self, name: &str) {
        self.nodes.retain(|node| !matches!(node, Node::Element(it) if it.is(name)));
    }

    fn write(&self, own: &str, outer: &str, xml: &mut String) {
        let space = self.space.as_deref().unwrap_or(own);
        xml.extend(["<", &self.name]);
        let declared = (space != outer).then_some(("xmlns", space));
        for (key, value) in self.attributes.iter().map(|it| (&*it.0, &*it.1)).chain(declared) {
            xml.extend([" ", key, "=\"", &escape(value), "\""]);
        }
        xml.push('>');
        for node in &self.nodes {
            match node {
                Node::Text(text) => xml.push_str(&partial_escape(text)),
                Node::Element(inner) => inner.write(own, space, xml),
            }
        }
        xml.extend(["</", &self.name, ">"]);
    }

    fn tell(&self, path: &str, free: &[&str], writer: &mut Writer) {
        if free.contains(&path) {
            return;
        }
        let attributes = self.attributes.iter().map(|it| (&*it.0, &*it.1));
        writer.open(&self.name, &BytesStart::new(&self.name).with_attributes(attributes));
        for node in &self.nodes {
            match node {
                Node::Text(text) => writer.text(text),
                Node::Element(it) => it.tell(&format!("{path}/{}", it.name), free, writer),
            }
        }
        writer.close(path);
    }

    /// Drops the white space that only indents its children.
    fn end_text(&mut self) {
        self.nodes.pop_if(|it| matches!(it, Node::Text(it) if it.trim_ascii().is_empty()));
    }
}

struct Builder {
    kind: Kind,
    definition: String,
    /// The names of the open elements of the envelope.
    outer: Vec<String>,
    has_root: bool,
    /// From the body inwards.
    open: Vec<Element>,
    body: Option<Element>,
    bytes: usize,
}

impl Builder {
    fn new(kind: Kind) -> Self {
        let (outer, open, definition) = Default::default();
        Self { kind, definition, outer, has_root: false, open, body: None, bytes: 0 }
    }

    fn read(&mut self, reader: &mut NsReader<&[u8]>) -> Result<()> {
        loop {
            match reader.read_event().map_err(Error::new)? {
                Event::Start(tag) => self.open(reader.resolver(), &tag)?,
                Event::End(_) => self.close(),
                Event::Text(text) => self.text(&text)?,
                Event::CData(text) => self.text(&text)?,
                Event::GeneralRef(name) => self.text(&resolved(&name)?)?,
                Event::DocType(_) => return Err(Error::new("a DTD is not allowed")),
                Event::Eof if self.depth() > 0 => return Err(Error::new("it is cut short")),
                Event::Eof => return Ok(()),
                Event::Empty(_) => unreachable!("the reader expands empty elements"),
                Event::Comment(_) | Event::Decl(_) | Event::PI(_) => {}
            }
        }
    }

    fn depth(&self) -> usize {
        self.outer.len() + self.open.len()
    }

    fn open(&mut self, spaces: &NamespaceResolver, tag: &BytesStart) -> Result<()> {
        let (space, name) = spaces.resolve_element(tag.name());
        let name = name.into_inner();
        // A body is written below `Document`, also if it came with none.
        if self.depth() == MAX_DEPTH || self.open.len() + 1 == MAX_DEPTH {
            return Err(Error::new(format_args!("elements may be nested {MAX_DEPTH} deep")));
        } else if self.depth() == 0 && std::mem::replace(&mut self.has_root, true) {
            return Err(Error::new("a second document follows the first"));
        }
        match (self.open.last_mut(), Kind::of_body(name)) {
            (Some(parent), _) => parent.end_text(),
            (None, None) => {
                self.outer.push(name.chars().take(MAX_FIELD_CHARS).collect());
                return Ok(());
            }
            (None, Some(kind)) if kind == self.kind && self.body.is_none() => self.begin(&space)?,
            (None, Some(_)) => return Err(Error::new("send one message in each request")),
        }
        let space = match space {
            _ if definition(&space) == Some(&self.definition) => None,
            ResolveResult::Bound(it) => Some(fit_space(it.into_inner())?.to_owned()),
            ResolveResult::Unbound => self.open.iter().any(|it| it.is("Envlp")).then(String::new),
            ResolveResult::Unknown(_) => return Err(unbound(name)),
        };
        let (name, attributes) = (fit_name(name)?.to_owned(), attributes(spaces, tag)?);
        let held = attributes.iter().map(|it| size_of_val(it) + it.0.len() + it.1.len());
        let held = held.chain(space.as_ref().map(String::len)).sum::<usize>();
        self.take(size_of::<Node>() + name.len() + held)?;
        self.open.push(Element { name, space, attributes, nodes: Vec::new() });
        Ok(())
    }

    fn begin(&mut self, space: &ResolveResult) -> Result<()> {
        let kind = self.kind;
        let is_version = |it: &str| it.len() == 2 && it.bytes().all(|it| it.is_ascii_digit());
        let version =
            |it: &'_ str| it.strip_prefix(kind.name())?.strip_prefix(".001.").map(is_version);
        definition(space)
            .filter(|it| version(it) == Some(true))
            .ok_or_else(|| Error::new(format_args!("it is not in a namespace of {kind}")))?
            .clone_into(&mut self.definition);
        Ok(())
    }

    fn take(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        match self.bytes <= MAX_TREE_BYTES {
            true => Ok(()),
            false => Err(Error::new("it has too many elements, so send it in parts")),
        }
    }

    fn text(&mut self, text: &str) -> Result<()> {
        let is_mark = self.outer.last().is_some_and(|it| it == "CpyDplct");
        match self.open.last_mut().map(|it| &mut it.nodes) {
            Some(nodes) => match nodes.last_mut() {
                Some(Node::Text(earlier)) => earlier.push_str(fit_text(text)?),
                _ => nodes.push(Node::Text(fit_text(text)?.to_owned())),
            },
            None if text.trim().is_empty() => {}
            None if self.outer.is_empty() => return Err(Error::new("it is not XML")),
            None if is_mark && matches!(text.trim(), "COPY" | "CODU") => {
                return Err(Error::new("it is marked as a copy for information"));
            }
            None => {}
        }
        self.take(text.len())
    }

    fn close(&mut self) {
        let Some(mut element) = self.open.pop() else { return drop(self.outer.pop()) };
        if element.nodes.len() > 1 {
            element.end_text();
        }
        element.nodes.shrink_to_fit();
        match self.open.last_mut() {
            Some(parent) => parent.nodes.push(Node::Element(element)),
            None => self.body = Some(element),
        }
    }
}

/// Each that has a prefix comes with the declaration of that.
fn attributes(spaces: &NamespaceResolver, tag: &BytesStart) -> Result<Vec<(String, String)>> {
    let mut kept = Vec::<(String, String)>::new();
    for (count, attribute) in tag.attributes().enumerate() {
        let attribute = attribute.map_err(Error::new)?;
        if count == MAX_ATTRIBUTES {
            return Err(Error::new(format_args!("an element may have {count} attributes")));
        } else if attribute.key.as_namespace_binding().is_some() {
            continue;
        }
        let (space, name) = spaces.resolve_attribute(attribute.key);
        let (name, value) = (name.into_inner(), attribute.normalized_value(XmlVersion::default()));
        let value = fit_text(&value.map_err(Error::new)?)?.to_owned();
        let key = match (space, attribute.key.prefix()) {
            (ResolveResult::Unbound, None) => fit_name(name)?.to_owned(),
            (ResolveResult::Bound(it), _) if it.into_inner() == SCHEMA_INSTANCE => continue,
            (_, Some(prefix)) if prefix.is_xml() => format!("xml:{}", fit_name(name)?),
            (ResolveResult::Bound(space), _) => {
                let space = fit_space(space.into_inner())?;
                let declared = kept.iter().find(|it| it.0.starts_with("xmlns:") && it.1 == space);
                let declaration = declared.map(|it| it.0.clone()).unwrap_or_else(|| {
                    kept.push((format!("xmlns:n{}", kept.len()), space.to_owned()));
                    kept[kept.len() - 1].0.clone()
                });
                format!("{}:{}", &declaration["xmlns:".len()..], fit_name(name)?)
            }
            _ => return Err(unbound(name)),
        };
        if kept.iter().any(|it| it.0 == key) || kept.len() + 2 > MAX_ATTRIBUTES {
            return Err(Error::new("an element has an attribute twice, or has too many"));
        }
        kept.push((key, value));
    }
    Ok(kept)
}

fn unbound(name: &str) -> Error {
    Error::new(format_args!("the prefix of {name:.40} is not declared"))
}

fn fit_name(name: &str) -> Result<&str> {
    let starts =
        |it: char| it.is_ascii_alphabetic() || it == '_' || (it >= 'À' && it.is_alphabetic());
    let goes_on = |it: char| starts(it) || it.is_ascii_digit() || matches!(it, '-' | '.');
    match name.starts_with(starts) && name.chars().all(goes_on) {
        true => Ok(name),
        false => Err(Error::new(format_args!("{name:.40} is no name in XML"))),
    }
}

/// The reader leaves entities in a namespace as they are, and XML keeps two namespaces for itself.
fn fit_space(space: &str) -> Result<&str> {
    let is_plain = space.bytes().all(|it| it.is_ascii_graphic() && !b"&<>\"'".contains(&it));
    let is_kept = ["http://www.w3.org/XML/1998/namespace", "http://www.w3.org/2000/xmlns/"];
    match is_plain && !is_kept.contains(&space) {
        true => Ok(space),
        false => Err(Error::new(format_args!("the namespace {space:.60} cannot be delivered"))),
    }
}

/// U+FFFD stands for bytes of another encoding, which would reach the other bank garbled.
fn fit_text(text: &str) -> Result<&str> {
    let is_unfit = |it: char| {
        (it < ' ' && !matches!(it, '\t' | '\n' | '\r')) || ('\u{fffd}'..='\u{ffff}').contains(&it)
    };
    match text.contains(is_unfit) {
        true => Err(Error::new("it has a control character, or text that is not UTF-8")),
        false => Ok(text),
    }
}
