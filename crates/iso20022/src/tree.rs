//! A message as a tree, which can be changed and written again. All that it writes is well-formed.

use std::fmt::Display;

use quick_xml::escape::{escape, partial_escape};
use quick_xml::events::BytesStart;

use crate::builder::Builder;
use crate::content::{Content, Writer};
use crate::envelope::{self, NAMESPACE};
use crate::plaintext::{MAX_DOCUMENT_BYTES, TOO_LONG};
use crate::scan::MAX_FIELD_CHARS;
use crate::{Error, Kind, MAX_BYTES, Result};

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
    /// Why it would say something else to the bank that gets it.
    pub loss: Option<Error>,
}

impl Document {
    /// Reads the one message of this `kind`, bare or in an envelope.
    pub fn parse(bytes: &[u8], kind: Kind) -> Result<Self> {
        let begin = |found| match found == kind {
            true => Ok(Builder::new(kind)),
            false => Err(Error::new(format_args!("it is no {kind}"))),
        };
        let (builder, envelope) = envelope::read(bytes, begin)?;
        Ok(builder.finish(envelope.garbling))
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
}
