//! Reads the XML of any message: its text, and all that lies around its body.

use std::borrow::Cow;
use std::fmt::Display;

use quick_xml::NsReader;
use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesDecl, BytesRef, BytesStart, Event};
use quick_xml::name::{NamespaceResolver, ResolveResult};

use crate::{Error, Kind, Result};

pub const MAX_BYTES: usize = 16 << 20;
pub const MAX_DEPTH: usize = 32;
pub(crate) const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";
/// How the name of a message is built of letters and digits.
const FORM: &str = "aaaa.000.000.00";
/// No longer one is searched for that name, since each element would repeat the search.
const MAX_NAMESPACE_BYTES: usize = 256;
/// Outside a body, each of these shows that the document is more than one message in an envelope.
#[rustfmt::skip]
const PARTS_OF_A_BODY: [&str; 8] =
    ["GrpHdr", "Assgnmt", "CdtTrfTxInf", "TxInf", "TxInfAndSts", "Undrlyg", "CxlDtls", "SplmtryData"];
/// How the name of an element begins that is about an earlier message.
const QUOTE: &str = "Orgnl";

/// Takes what a message's body holds, from its own start tag to its end tag.
pub(crate) trait Body {
    fn open(&mut self, spaces: &NamespaceResolver, tag: &BytesStart) -> Result<()>;
    fn text(&mut self, spaces: &NamespaceResolver, text: &str) -> Result<()>;
    fn close(&mut self) -> Result<()>;
}

/// What lies around a body.
#[derive(Debug, Default)]
pub(crate) struct Envelope {
    /// Why the body may be no order, as when another message only quotes it. An earlier release may have
    /// acted on it, so its transactions can still have outcomes.
    pub objection: Option<Error>,
    /// Why its text may have been misread, which matters only to a bank that gets it.
    pub garbling: Option<Error>,
}

struct Reading<B, F> {
    begin: F,
    body: Option<B>,
    /// How many elements of the body are open.
    inner: usize,
    /// The names of the open elements around it.
    outer: Vec<String>,
    has_root: bool,
    /// The text since the last start tag outside the body.
    text: String,
    /// The kind that the body, or else the envelope, has named first.
    kind: Option<Kind>,
    /// An element outside the body that is about an earlier message.
    quote: Option<String>,
    envelope: Envelope,
}

/// Reads the one message in `bytes`, bare or in an envelope. `begin` gives the reader of its kind of body.
pub(crate) fn read<B: Body>(
    bytes: &[u8],
    begin: impl FnMut(Kind) -> Result<B>,
) -> Result<(B, Envelope)> {
    let text = decoded(bytes)?;
    let mut reader = NsReader::from_str(&text);
    reader.config_mut().expand_empty_elements = true;
    let (body, inner, outer, has_root, own, kind, quote, envelope) = Default::default();
    let mut reading =
        Reading { begin, body, inner, outer, has_root, text: own, kind, quote, envelope };
    reading.read(&mut reader, &text).map_err(|cause| {
        let read = text.bytes().take(reader.buffer_position() as usize);
        Error::new(format_args!("line {}: {cause}", 1 + read.filter(|&it| it == b'\n').count()))
    })?;
    // Every other kind is itself about an earlier message, which its envelope may name.
    if let (Some(Kind::Transfer), Some(name)) = (reading.kind, reading.quote.take()) {
        reading.object(format_args!("has {name} outside its body"));
    }
    let unknown = "it is no pacs.008, pacs.002, pacs.004, pacs.028, camt.056 or camt.029";
    Ok((reading.body.ok_or_else(|| Error::new(unknown))?, reading.envelope))
}

impl<B: Body, F: FnMut(Kind) -> Result<B>> Reading<B, F> {
    fn read(&mut self, reader: &mut NsReader<&[u8]>, whole: &str) -> Result<()> {
        loop {
            match reader.read_event().map_err(Error::new)? {
                Event::Start(tag) => self.open(reader.resolver(), &tag)?,
                Event::End(_) => self.close()?,
                Event::Text(text) => self.text(reader.resolver(), &text.xml10_content())?,
                Event::CData(text) => self.text(reader.resolver(), &text.xml10_content())?,
                Event::GeneralRef(name) => self.text(reader.resolver(), &resolved(&name)?)?,
                Event::Decl(it) if self.depth() == 0 && !self.has_root => {
                    self.envelope.garbling = other_encoding(&it, whole);
                }
                Event::DocType(_) => return Err(Error::new("a DTD is not allowed")),
                Event::Eof if self.depth() > 0 => return Err(Error::new("it is cut short")),
                Event::Eof => return Ok(()),
                Event::Empty(_) => unreachable!("the reader expands empty elements"),
                Event::Comment(_) | Event::Decl(_) | Event::PI(_) => {}
            }
        }
    }

    fn depth(&self) -> usize {
        self.outer.len() + self.inner
    }

    fn open_body(&mut self) -> Option<&mut B> {
        self.body.as_mut().filter(|_| self.inner > 0)
    }

    fn open(&mut self, spaces: &NamespaceResolver, tag: &BytesStart) -> Result<()> {
        if self.depth() == MAX_DEPTH {
            return Err(too_deep());
        } else if self.depth() == 0 && std::mem::replace(&mut self.has_root, true) {
            return Err(Error::new("a second document follows the first"));
        }
        if self.inner == 0 {
            let (space, name) = spaces.resolve_element(tag.name());
            let name = name.into_inner();
            match (Kind::of_body(name), &self.body) {
                (Some(kind), None) => {
                    if let Some(outer) = self.outer.iter().find(|it| it.starts_with(QUOTE)).cloned()
                    {
                        self.object(format_args!("has its body within {outer}"));
                    }
                    self.name_kind(Some(kind), format_args!("has {name}"));
                    (self.kind, self.body) = (Some(kind), Some((self.begin)(kind)?));
                }
                (Some(kind), Some(_)) if self.kind == Some(kind) => {
                    return Err(Error::new(format_args!("send one {kind} in each request")));
                }
                _ => {
                    self.open_outer(name, definition(&space));
                    return Ok(());
                }
            }
        }
        self.inner += 1;
        self.open_body().expect("it has begun").open(spaces, tag)
    }

    fn open_outer(&mut self, name: &str, definition: Option<&str>) {
        let is_header = |it: &&str| it.starts_with("head.") || it.starts_with("nvlp.");
        if let Some(definition) = definition.filter(|it| !is_header(it)) {
            self.name_kind(
                Kind::within(definition),
                format_args!("has {name:.40} of {definition}"),
            );
        }
        if name.starts_with(QUOTE) {
            self.quote = Some(format!("{name:.40}"));
        }
        if PARTS_OF_A_BODY.contains(&name) || Kind::of_body(name).is_some() {
            self.object(format_args!("has {name:.40} outside its body"));
        }
        self.outer.push(format!("{name:.40}"));
        self.text.clear();
    }

    /// All that names a kind of message must name the same one. `None` is any that is not taken.
    fn name_kind(&mut self, named: Option<Kind>, how: impl Display) {
        match (self.kind, named) {
            (None, Some(_)) => self.kind = named,
            (Some(kind), _) if named != self.kind => {
                self.object(format_args!("{how} beside a {kind}"))
            }
            (None, None) => self.object(how),
            (Some(_), _) => {}
        }
    }

    fn object(&mut self, cause: impl Display) {
        let cause =
            || Error::new(format_args!("it is more than one plain message, since it {cause}"));
        self.envelope.objection.get_or_insert_with(cause);
    }

    fn text(&mut self, spaces: &NamespaceResolver, text: &str) -> Result<()> {
        if let Some(body) = self.open_body() {
            return body.text(spaces, text);
        } else if self.outer.is_empty() && !text.trim().is_empty() {
            return Err(Error::new("it is not XML"));
        }
        self.text.push_str(text);
        Ok(())
    }

    fn close(&mut self) -> Result<()> {
        if let Some(body) = self.open_body() {
            body.close()?;
            self.inner -= 1;
            return Ok(());
        }
        let name = self.outer.pop().expect("the reader matches each end tag");
        let text = std::mem::take(&mut self.text);
        match (self.outer.last().map(String::as_str), &*name, text.trim()) {
            // That is the header of an earlier message.
            (Some("Rltd"), ..) | (.., "") => {}
            (Some("AppHdr"), "CpyDplct", "COPY" | "CODU") => {
                return Err(Error::new("it is marked as a copy for information"));
            }
            (_, "CpyDplct", "COPY" | "CODU") => self.object("is marked as a copy for information"),
            (Some("AppHdr"), "MsgDefIdr", id) => {
                let kind = Kind::within(&id.to_ascii_lowercase());
                self.name_kind(kind, format_args!("has the MsgDefIdr {id:.40}"));
            }
            _ => {}
        }
        Ok(())
    }
}

pub(crate) fn too_deep() -> Error {
    Error::new(format_args!("elements may be nested {MAX_DEPTH} deep"))
}

/// The text of a document in UTF-8 or UTF-16.
fn decoded(bytes: &[u8]) -> Result<Cow<'_, str>> {
    if bytes.len() > MAX_BYTES {
        return Err(Error::new(format_args!("a message may have {MAX_BYTES} bytes")));
    }
    // XML fixes a document's first character, so that shows UTF-16 where no byte order mark does.
    let encoding = match bytes {
        [b'<', 0, ..] => encoding_rs::UTF_16LE,
        [0, b'<', ..] => encoding_rs::UTF_16BE,
        _ => encoding_rs::UTF_8,
    };
    Ok(encoding.decode(bytes).0)
}

/// The bytes of another encoding can be valid UTF-8, and then stand for other letters.
fn other_encoding(declaration: &BytesDecl, text: &str) -> Option<Error> {
    let name = declaration.encoding()?.ok()?;
    (!name.to_ascii_uppercase().starts_with("UTF") && !text.is_ascii())
        .then(|| Error::new(format_args!("it is declared as {name:.40}, so send it as UTF-8")))
}

/// The ISO 20022 message that has this namespace, such as `pacs.008.001.08`. A scheme's own namespace
/// has that name among other words, as in `urn:iso:std:iso:20022:tech:xsd:sct:pacs.008.001.08`.
pub(crate) fn definition<'a>(space: &ResolveResult<'a>) -> Option<&'a str> {
    let ResolveResult::Bound(space) = space else { return None };
    let space = space.into_inner();
    let fits = |(byte, form): (u8, u8)| match form {
        b'a' => byte.is_ascii_lowercase(),
        b'0' => byte.is_ascii_digit(),
        _ => byte == form,
    };
    let is_edge = |at: Option<usize>| {
        at.and_then(|at| space.as_bytes().get(at)).is_none_or(|it| !it.is_ascii_alphanumeric())
    };
    let name_before = |(dot, _): (usize, &str)| {
        let start = dot.checked_sub("pacs".len())?;
        let (name, end) = (space.get(start..start + FORM.len())?, start + FORM.len());
        let is_whole = is_edge(start.checked_sub(1)) && is_edge(Some(end));
        (is_whole && name.bytes().zip(FORM.bytes()).all(fits)).then_some(name)
    };
    let named = (space.len() <= MAX_NAMESPACE_BYTES)
        .then(|| space.match_indices('.').find_map(name_before));
    named.flatten().or_else(|| space.strip_prefix(NAMESPACE))
}

/// Only characters' numbers and XML's own five entities are known.
fn resolved(name: &BytesRef) -> Result<String> {
    let letter = name.resolve_char_ref().map_err(Error::new)?.map(String::from);
    let text = letter.or_else(|| resolve_xml_entity(name).map(String::from));
    text.ok_or_else(|| Error::new(format_args!("the entity &{:.40}; is not allowed", &**name)))
}
