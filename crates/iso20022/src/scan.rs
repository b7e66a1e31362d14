//! One pass over the XML of a pacs.008, which keeps only the fields that decide a payment.

use std::collections::BTreeMap;

use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesRef, BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

use crate::{Error, Result};

pub const MAX_BYTES: usize = 16 << 20;
pub const MAX_DEPTH: usize = 32;
pub const MAX_TRANSACTIONS: usize = 10_000;
/// The longest tag with its attributes, and the longest field with its white space.
const MAX_PIECE_BYTES: usize = 16 << 10;
/// The type `Max35Text`. Of the other fields that are kept, only a UETR needs more.
const MAX_FIELD_CHARS: usize = 35;

pub(crate) const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";
const BODY: &str = "FIToFICstmrCdtTrf";
const COPY_MARK: &str = "/AppHdr/CpyDplct";

/// The paths that are kept, below `GrpHdr` or `CdtTrfTxInf`. Version 2 has `BIC` for `BICFI`.
const KEPT: [&str; 20] = [
    "MsgId",
    "NbOfTxs",
    "CtrlSum",
    "TtlIntrBkSttlmAmt",
    "PmtId/InstrId",
    "PmtId/EndToEndId",
    "PmtId/TxId",
    "PmtId/UETR",
    "IntrBkSttlmAmt",
    "IntrBkSttlmDt",
    "SttlmTmReq/FrTm",
    "InstdAgt/FinInstnId/BICFI",
    "InstdAgt/FinInstnId/BIC",
    "InstdAgt/FinInstnId/ClrSysMmbId/MmbId",
    "DbtrAgt/FinInstnId/BICFI",
    "DbtrAgt/FinInstnId/BIC",
    "DbtrAgt/FinInstnId/ClrSysMmbId/MmbId",
    "CdtrAgt/FinInstnId/BICFI",
    "CdtrAgt/FinInstnId/BIC",
    "CdtrAgt/FinInstnId/ClrSysMmbId/MmbId",
];

/// The group header, or one transaction.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Fields {
    texts: BTreeMap<&'static str, String>,
    /// That of its amount.
    pub currency: String,
    /// An instructed agent may be named in a way that is not kept.
    pub has_instructed_agent: bool,
}

impl Fields {
    /// The trimmed text at `path`, unless that is empty.
    pub fn get(&self, path: &str) -> Option<&str> {
        debug_assert!(KEPT.contains(&path), "{path} is not kept");
        self.texts.get(path).map(String::as_str).filter(|text| !text.is_empty())
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Scanned {
    /// Such as `pacs.008.001.08`.
    pub definition: String,
    pub header: Fields,
    pub transactions: Vec<Fields>,
}

#[derive(Default)]
struct Scanner {
    /// The local names of the open elements, each after a slash.
    path: String,
    depth: usize,
    has_root: bool,
    place: Place,
    /// The kept element that is open, with its text so far.
    field: Option<(&'static str, String)>,
    definition: String,
    /// The group header, and then the transactions.
    parts: Vec<Fields>,
}

/// The lengths are those of the path at the body, and at the open part.
#[derive(Default, Clone, Copy)]
enum Place {
    #[default]
    BeforeBody,
    InBody {
        body: usize,
    },
    InPart {
        body: usize,
        part: usize,
    },
    InSupplement {
        body: usize,
    },
    AfterBody,
}

pub(crate) fn scan(bytes: &[u8]) -> Result<Scanned> {
    if bytes.len() > MAX_BYTES {
        return Err(Error::new(format_args!("a message may have {MAX_BYTES} bytes")));
    }
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    let (mut reader, mut scanner) = (NsReader::from_str(&text), Scanner::default());
    reader.config_mut().expand_empty_elements = true;
    scanner.read(&mut reader).map_err(|cause| {
        let read = text.bytes().take(reader.buffer_position() as usize);
        Error::new(format_args!("line {}: {cause}", 1 + read.filter(|&it| it == b'\n').count()))
    })?;
    let Scanner { definition, mut parts, .. } = scanner;
    if parts.len() < 2 {
        return Err(Error::new("it is no pacs.008, since it has no FIToFICstmrCdtTrf/CdtTrfTxInf"));
    }
    Ok(Scanned { definition, header: parts.remove(0), transactions: parts })
}

impl Scanner {
    fn read(&mut self, reader: &mut NsReader<&[u8]>) -> Result<()> {
        loop {
            match reader.read_resolved_event().map_err(Error::new)? {
                (space, Event::Start(tag)) => self.open(&space, &tag)?,
                (_, Event::End(_)) => self.close()?,
                (_, Event::Text(text)) => self.text(&text)?,
                (_, Event::CData(text)) => self.text(&text)?,
                (_, Event::GeneralRef(name)) => self.text(&resolved(&name)?)?,
                (_, Event::DocType(_)) => return Err(Error::new("a DTD is not allowed")),
                (_, Event::Eof) if self.depth > 0 => return Err(Error::new("it is cut short")),
                (_, Event::Eof) => return Ok(()),
                (_, Event::Empty(_)) => unreachable!("the reader expands empty elements"),
                (_, Event::Comment(_) | Event::Decl(_) | Event::PI(_)) => {}
            }
        }
    }

    fn open(&mut self, space: &ResolveResult, tag: &BytesStart) -> Result<()> {
        let name = tag.local_name().into_inner();
        if let Some((field, _)) = self.field {
            return Err(Error::new(format_args!("{field} must hold only text")));
        } else if self.depth == MAX_DEPTH {
            return Err(Error::new(format_args!("elements may be nested {MAX_DEPTH} deep")));
        } else if tag.len() > MAX_PIECE_BYTES || name.contains('/') {
            return Err(Error::new("a tag is malformed, or longer than 16 KiB"));
        } else if self.depth == 0 && std::mem::replace(&mut self.has_root, true) {
            return Err(Error::new("a second document follows the first"));
        }
        self.depth += 1;
        self.path.extend(["/", name]);
        match self.place {
            Place::BeforeBody if name == BODY => {
                self.place = Place::InBody { body: self.path.len() }
            }
            _ if name == BODY => return Err(Error::new("send one pacs.008 in each request")),
            Place::InBody { body } if name == "SplmtryData" => {
                self.place = Place::InSupplement { body }
            }
            Place::InBody { body } => {
                self.begin_part(space, name)?;
                self.place = Place::InPart { body, part: self.path.len() };
            }
            Place::InPart { part, .. } => self.begin_field(part, tag)?,
            _ if self.path.ends_with(COPY_MARK) => self.field = Some((COPY_MARK, String::new())),
            _ => {}
        }
        Ok(())
    }

    fn begin_part(&mut self, space: &ResolveResult, name: &str) -> Result<()> {
        let expected = if self.parts.is_empty() { "GrpHdr" } else { "CdtTrfTxInf" };
        if name != expected {
            return Err(Error::new(format_args!("expected {expected}, and found {name:.40}")));
        } else if self.parts.len() > MAX_TRANSACTIONS {
            return Err(Error::new(format_args!("it may have {MAX_TRANSACTIONS} transactions")));
        }
        let definition = match space {
            ResolveResult::Bound(space) => space.into_inner().strip_prefix(NAMESPACE),
            _ => None,
        };
        let is_version = |it: &str| it.len() == 2 && it.bytes().all(|it| it.is_ascii_digit());
        definition
            .filter(|it| it.strip_prefix("pacs.008.001.").is_some_and(is_version))
            .ok_or_else(|| Error::new(format_args!("{name} is not in a namespace of pacs.008")))?
            .clone_into(&mut self.definition);
        self.parts.push(Fields::default());
        Ok(())
    }

    fn begin_field(&mut self, part: usize, tag: &BytesStart) -> Result<()> {
        let (path, fields) = (&self.path[part + 1..], self.parts.last_mut().expect("one is open"));
        fields.has_instructed_agent |= path == "InstdAgt";
        self.field = KEPT.into_iter().find(|&it| it == path).map(|it| (it, String::new()));
        if self.field.is_some() && path.ends_with("Amt") {
            for attribute in tag.attributes() {
                let attribute = attribute.map_err(Error::new)?;
                if attribute.key.into_inner() == "Ccy" {
                    let code = attribute.normalized_value(XmlVersion::default());
                    // A second one makes a code that no currency has.
                    fields.currency += code.map_err(Error::new)?.trim();
                }
            }
        }
        Ok(())
    }

    fn text(&mut self, text: &str) -> Result<()> {
        match &mut self.field {
            Some((field, all)) if all.len() + text.len() > MAX_PIECE_BYTES => Err(too_long(field)),
            Some((_, all)) => {
                all.push_str(text);
                Ok(())
            }
            None if self.depth == 0 && !text.trim().is_empty() => Err(Error::new("it is not XML")),
            None => Ok(()),
        }
    }

    fn close(&mut self) -> Result<()> {
        if let Some((field, text)) = self.field.take() {
            self.keep(field, text.trim())?;
        }
        self.path.truncate(self.path.rfind('/').expect("the reader matches each end tag"));
        self.depth -= 1;
        self.place = match self.place {
            Place::InBody { .. } => Place::AfterBody,
            Place::InPart { body, .. } | Place::InSupplement { body }
                if body == self.path.len() =>
            {
                Place::InBody { body }
            }
            same => same,
        };
        Ok(())
    }

    fn keep(&mut self, field: &'static str, text: &str) -> Result<()> {
        if field == COPY_MARK {
            let is_copy = matches!(text, "COPY" | "CODU");
            return if is_copy {
                Err(Error::new("it is marked as a copy for information"))
            } else {
                Ok(())
            };
        } else if field != "PmtId/UETR" && text.chars().count() > MAX_FIELD_CHARS {
            return Err(too_long(field));
        } else if text.contains(|it: char| it.is_control() || it == char::REPLACEMENT_CHARACTER) {
            return Err(Error::new(format_args!("{field} is not one line of UTF-8 text")));
        }
        match self.parts.last_mut().expect("one is open").texts.insert(field, text.to_owned()) {
            Some(_) => Err(Error::new(format_args!("{field} is given twice"))),
            None => Ok(()),
        }
    }
}

fn too_long(field: &str) -> Error {
    Error::new(format_args!("{field} may have {MAX_FIELD_CHARS} characters"))
}

/// Only characters' numbers and XML's own five entities are known.
fn resolved(name: &BytesRef) -> Result<String> {
    let letter = name.resolve_char_ref().map_err(Error::new)?.map(String::from);
    let text = letter.or_else(|| resolve_xml_entity(name).map(String::from));
    text.ok_or_else(|| Error::new(format_args!("the entity &{:.40}; is not allowed", &**name)))
}
