//! Reads a message's body into a tree, and takes only what can be written again.

use quick_xml::XmlVersion;
use quick_xml::events::BytesStart;
use quick_xml::name::{NamespaceResolver, QName, ResolveResult};

use crate::envelope::{Body, definition, too_deep};
use crate::tree::{Document, Element, Node};
use crate::{Error, Kind, MAX_BYTES, MAX_DEPTH, Result};

/// What a tree may take in memory. One namespace can be repeated in every element.
const MAX_TREE_BYTES: usize = 12 * MAX_BYTES;
const MAX_ATTRIBUTES: usize = 32;
/// Its attributes guide a validator, and may name prefixes that are not kept.
const SCHEMA_INSTANCE: &str = "http://www.w3.org/2001/XMLSchema-instance";
/// It holds a supplement, which is free XML.
const SUPPLEMENT: &str = "Envlp";

pub(crate) struct Builder {
    kind: Kind,
    definition: String,
    /// From the body inwards.
    open: Vec<Element>,
    body: Element,
    loss: Option<Error>,
    bytes: usize,
}

impl Body for Builder {
    fn open(&mut self, spaces: &NamespaceResolver, tag: &BytesStart) -> Result<()> {
        let (space, name) = spaces.resolve_element(tag.name());
        let name = name.into_inner();
        // A body is written below `Document`, also if it came with none.
        if self.open.len() + 1 == MAX_DEPTH {
            return Err(too_deep());
        }
        let is_free = self.is_in_supplement();
        match self.open.last_mut() {
            Some(_) if is_free => self.loss = self.loss.take().or_else(|| lost_type(spaces, tag)),
            Some(parent) => drop(parent.nodes.pop_if(|it| is_blank(it))),
            None => self.begin(&space)?,
        }
        let space = match space {
            _ if definition(&space) == Some(&self.definition) => None,
            ResolveResult::Bound(it) => Some(fit_space(it.into_inner())?.to_owned()),
            ResolveResult::Unbound => is_free.then(String::new),
            ResolveResult::Unknown(_) => return Err(unbound(name)),
        };
        let (name, attributes) = (fit_name(name)?.to_owned(), attributes(spaces, tag)?);
        let held = attributes.iter().map(|it| size_of_val(it) + it.0.len() + it.1.len());
        let held = held.chain(space.as_ref().map(String::len)).sum::<usize>();
        self.take(size_of::<Node>() + name.len() + held)?;
        self.open.push(Element { name, space, attributes, nodes: Vec::new() });
        Ok(())
    }

    fn text(&mut self, spaces: &NamespaceResolver, text: &str) -> Result<()> {
        let is_free = self.is_in_supplement();
        let nodes = &mut self.open.last_mut().expect("the body is open").nodes;
        match nodes.last_mut() {
            Some(Node::Text(earlier)) => earlier.push_str(fit_text(text)?),
            _ => nodes.push(Node::Text(fit_text(text)?.to_owned())),
        }
        if is_free && self.loss.is_none() {
            self.loss = lost_prefix(spaces, text);
        }
        self.take(text.len())
    }

    fn close(&mut self) -> Result<()> {
        let is_free = self.is_in_supplement();
        let mut element = self.open.pop().expect("the body is open");
        // White space only indents the children, unless a supplement has words between them.
        let has_words = element.nodes.iter().any(|it| matches!(it, Node::Text(_)) && !is_blank(it));
        if element.children().next().is_some() && !(is_free && has_words) {
            element.nodes.retain(|it| !is_blank(it));
        }
        element.nodes.shrink_to_fit();
        match self.open.last_mut() {
            Some(parent) => parent.nodes.push(Node::Element(element)),
            None => self.body = element,
        }
        Ok(())
    }
}

impl Builder {
    pub fn new(kind: Kind) -> Self {
        let (definition, open, body, loss, bytes) = Default::default();
        Self { kind, definition, open, body, loss, bytes }
    }

    /// The body has ended. `garbling` is that of its envelope.
    pub fn finish(self, garbling: Option<Error>) -> Document {
        let Self { kind, definition, body, loss, .. } = self;
        Document { kind, definition, body, loss: garbling.or(loss) }
    }

    fn is_in_supplement(&self) -> bool {
        self.open.iter().any(|it| it.is(SUPPLEMENT))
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
}

fn is_blank(node: &Node) -> bool {
    matches!(node, Node::Text(it) if it.trim_ascii().is_empty())
}

/// A supplement's `xsi:type` and `xsi:nil` say what its values mean, and no gateway hands them on.
fn lost_type(spaces: &NamespaceResolver, tag: &BytesStart) -> Option<Error> {
    let mut all = tag.attributes();
    let all = all.with_checks(false).map_while(Result::ok);
    all.filter(|it| it.key.as_namespace_binding().is_none()).find_map(|attribute| {
        match spaces.resolve_attribute(attribute.key) {
            (ResolveResult::Bound(space), name) if space.into_inner() == SCHEMA_INSTANCE => {
                let name = Some(name.into_inner()).filter(|it| matches!(*it, "type" | "nil"))?;
                Some(Error::new(format_args!("xsi:{name} in SplmtryData cannot be delivered")))
            }
            _ => lost_prefix(spaces, &attribute.value),
        }
    })
}

/// Prefixes are not kept, so a `value` that is a qualified name would lose its namespace.
fn lost_prefix(spaces: &NamespaceResolver, value: &str) -> Option<Error> {
    let name = value.trim_ascii();
    let (prefix, local) = name.split_once(':')?;
    let is_name = prefix != "xml" && fit_name(prefix).is_ok() && fit_name(local).is_ok();
    (is_name && matches!(spaces.resolve_element(QName(name)).0, ResolveResult::Bound(_))).then(
        || {
            Error::new(format_args!(
                "a value with the prefix {prefix:.40} in SplmtryData cannot be delivered"
            ))
        },
    )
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
