//! One pass over the body of a pacs.008, which keeps the fields that decide a payment, and notes any
//! element that it does not know.

use std::collections::BTreeMap;
use std::fmt::Display;

use keyturn_names::normal_agent;
use quick_xml::XmlVersion;
use quick_xml::events::BytesStart;
use quick_xml::name::{NamespaceResolver, ResolveResult};

use crate::content::{Content, Writer};
use crate::elements::{self, Kind, Text};
use crate::envelope::{Body, Envelope, definition};
use crate::{Error, Result};

pub const MAX_TRANSACTIONS: usize = 10_000;
/// The longest tag with its attributes, and the longest field with its white space.
const MAX_PIECE_BYTES: usize = 16 << 10;
/// The type `Max35Text`. Of the other fields that are kept, only a UETR needs more.
pub(crate) const MAX_FIELD_CHARS: usize = 35;

/// The group header, or one transaction.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Fields {
    texts: BTreeMap<String, String>,
    /// That of its amount.
    pub currency: String,
    /// An instructed agent may be named in a way that is not kept.
    pub has_instructed_agent: bool,
    pub has_intermediary: bool,
    pub has_debtor: bool,
    pub has_creditor: bool,
    /// The ids of the agents that may have sent it.
    pub senders: Vec<String>,
    pub content: Content,
}

impl Fields {
    /// Those of another kind of message, which has only this settlement date.
    pub fn settling_on(day: Option<&str>) -> Self {
        let texts = day.map(|it| ("IntrBkSttlmDt".to_owned(), it.to_owned()));
        Self { texts: texts.into_iter().collect(), ..Self::default() }
    }

    /// The trimmed text at `path`, unless that is empty.
    pub fn get(&self, path: &str) -> Option<&str> {
        let kind = || elements::in_header(path).or(elements::in_transaction(path));
        debug_assert!(matches!(kind(), Some(Kind::Text(_))), "{path} is not kept");
        self.texts.get(path).map(String::as_str).filter(|text| !text.is_empty())
    }

    /// As [`Self::get`], for an id that a bank must fill even if it has none.
    pub fn provided(&self, path: &str) -> Option<&str> {
        self.get(path).filter(|it| !it.eq_ignore_ascii_case("NOTPROVIDED"))
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Scanned {
    /// Such as `pacs.008.001.08`.
    pub definition: String,
    pub header: Fields,
    pub transactions: Vec<Fields>,
    /// The first element that a payment would pass over.
    pub objection: Option<Error>,
}

#[derive(Default)]
pub(crate) struct Scanner {
    /// The local names of the open elements, each after a slash.
    path: String,
    depth: usize,
    place: Place,
    field: Option<Field>,
    objection: Option<Error>,
    definition: String,
    writer: Writer,
    /// The group header, and then the transactions.
    parts: Vec<Fields>,
}

/// The kept element that is open.
struct Field {
    path: String,
    kind: Text,
    depth: usize,
    text: String,
}

/// The lengths are those of the path at the body, and at the open part.
#[derive(Default, Clone, Copy)]
enum Place {
    #[default]
    Outside,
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
}

impl Body for Scanner {
    fn open(&mut self, spaces: &NamespaceResolver, tag: &BytesStart) -> Result<()> {
        let (space, name) = spaces.resolve_element(tag.name());
        let name = name.into_inner();
        if let Some(Field { path, kind: Text::Essential, .. }) = &self.field {
            return Err(Error::new(format_args!("{path} must hold only text")));
        } else if tag.len() > MAX_PIECE_BYTES || name.contains('/') {
            return Err(Error::new("a tag is malformed, or longer than 16 KiB"));
        }
        self.depth += 1;
        self.path.extend(["/", name]);
        match self.place {
            Place::Outside => self.place = Place::InBody { body: self.path.len() },
            _ if crate::Kind::of_body(name) == Some(crate::Kind::Transfer) => {
                return Err(Error::new("send one pacs.008 in each request"));
            }
            Place::InBody { body } if name == "SplmtryData" => {
                self.place = Place::InSupplement { body }
            }
            Place::InBody { body } => {
                self.begin_part(&space, name)?;
                self.place = Place::InPart { body, part: self.path.len() };
            }
            Place::InPart { part, .. } => self.begin_element(part, &space, tag)?,
            Place::InSupplement { .. } => {}
        }
        Ok(())
    }

    fn text(&mut self, _: &NamespaceResolver, text: &str) -> Result<()> {
        self.writer.text(text);
        match (&mut self.field, self.place) {
            (Some(field), _) if field.text.len() + text.len() > MAX_PIECE_BYTES => {
                return Err(too_long(&field.path));
            }
            (Some(field), _) => field.text.push_str(text),
            _ if text.trim().is_empty() => {}
            (_, Place::InPart { part, .. }) if self.objection.is_none() => {
                if let (path, Some(Kind::Group)) = self.element(part) {
                    self.object(format!("{path} must hold only elements"));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn close(&mut self) -> Result<()> {
        if let Some(field) = self.field.take_if(|it| it.depth == self.depth) {
            match (field.kind, self.keep(field)) {
                (Text::Condition, Err(cause)) => self.object(cause),
                (_, kept) => kept?,
            }
        }
        if let Place::InPart { part, .. } = self.place {
            let fields = self.parts.last_mut().expect("one is open");
            match self.path.get(part + 1..) {
                Some(path) => {
                    let id = elements::may_name_sender(path).then(|| self.writer.last_text());
                    fields.senders.extend(id.map(normal_agent));
                    self.writer.close(path);
                }
                None => fields.content = self.writer.finish(),
            }
        }
        self.path.truncate(self.path.rfind('/').expect("the reader matches each end tag"));
        self.depth -= 1;
        self.place = match self.place {
            Place::InBody { .. } => Place::Outside,
            Place::InPart { body, .. } | Place::InSupplement { body }
                if body == self.path.len() =>
            {
                Place::InBody { body }
            }
            same => same,
        };
        Ok(())
    }
}

impl Scanner {
    /// All of the body, which `envelope` was around.
    pub fn finish(self, envelope: Envelope) -> Result<Scanned> {
        let Self { definition, mut parts, objection, .. } = self;
        if parts.len() < 2 {
            return Err(Error::new("it is no pacs.008, since it has no CdtTrfTxInf"));
        }
        let mut header = parts.remove(0);
        // Each transaction's commitment hashes these again.
        if header.content.keep_inherited() > MAX_PIECE_BYTES {
            return Err(Error::new("the agents and PmtTpInf of GrpHdr may have 16 KiB"));
        }
        let objection = envelope.objection.or(objection);
        Ok(Scanned { definition, header, transactions: parts, objection })
    }

    fn begin_part(&mut self, space: &ResolveResult, name: &str) -> Result<()> {
        let expected = if self.parts.is_empty() { "GrpHdr" } else { "CdtTrfTxInf" };
        if name != expected {
            return Err(Error::new(format_args!("expected {expected}, and found {name:.40}")));
        } else if self.parts.len() > MAX_TRANSACTIONS {
            return Err(Error::new(format_args!("it may have {MAX_TRANSACTIONS} transactions")));
        }
        let is_version = |it: &str| it.len() == 2 && it.bytes().all(|it| it.is_ascii_digit());
        definition(space)
            .filter(|it| it.strip_prefix("pacs.008.001.").is_some_and(is_version))
            .ok_or_else(|| Error::new(format_args!("{name} is not in a namespace of pacs.008")))?
            .clone_into(&mut self.definition);
        self.parts.push(Fields::default());
        Ok(())
    }

    /// The open element's path below the part that ends at `part`, and its kind.
    fn element(&self, part: usize) -> (&str, Option<Kind>) {
        match self.path.get(part + 1..) {
            None => (&self.path, Some(Kind::Group)),
            Some(path) if self.parts.len() == 1 => (path, elements::in_header(path)),
            Some(path) => (path, elements::in_transaction(path)),
        }
    }

    fn object(&mut self, cause: impl Display) {
        self.objection.get_or_insert_with(|| match (self.place, self.parts.len()) {
            (Place::InPart { .. }, 1) => Error::new(format_args!("GrpHdr: {cause}")),
            (Place::InPart { .. }, n) => Error::new(format_args!("transaction {}: {cause}", n - 1)),
            _ => Error::new(cause),
        });
    }

    fn begin_element(
        &mut self,
        part: usize,
        space: &ResolveResult,
        tag: &BytesStart,
    ) -> Result<()> {
        let is_foreign =
            *space != ResolveResult::Unbound && definition(space) != Some(&self.definition);
        let (path, kind) = self.element(part);
        let is_inner_harmless = kind == Some(Kind::Harmless) && path.contains('/');
        if self.objection.is_none() && (kind.is_none() || (is_foreign && !is_inner_harmless)) {
            self.object(format!("the gateway cannot act on {path}, and does not pass over it"));
        }
        if let Some(Kind::Text(kind)) = kind {
            let path = self.path[part + 1..].to_owned();
            self.field = Some(Field { path, kind, depth: self.depth, text: String::new() });
        }
        self.writer.open(tag.local_name().into_inner(), tag);
        let (path, fields) = (&self.path[part + 1..], self.parts.last_mut().expect("one is open"));
        fields.has_instructed_agent |= path == "InstdAgt";
        fields.has_debtor |= path == "Dbtr";
        fields.has_creditor |= path == "Cdtr";
        fields.has_intermediary |= matches!(path, "IntrmyAgt1" | "IntrmyAgt2" | "IntrmyAgt3");
        if kind == Some(Kind::Text(Text::Essential)) && path.ends_with("Amt") {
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

    fn keep(&mut self, Field { path, kind, text, .. }: Field) -> Result<()> {
        let text = text.trim();
        let texts = &mut self.parts.last_mut().expect("one is open").texts;
        if kind == Text::Customer {
            let plain = text.chars().filter(|&it| {
                it.is_ascii_alphanumeric() || (it > '\u{ff}' && it != char::REPLACEMENT_CHARACTER)
            });
            texts.entry(path).or_default().extend(plain.map(|it| it.to_ascii_uppercase()));
        } else if path != "PmtId/UETR" && text.chars().count() > MAX_FIELD_CHARS {
            return Err(too_long(&path));
        } else if text.contains(|it: char| it.is_control() || it == char::REPLACEMENT_CHARACTER) {
            return Err(Error::new(format_args!("{path} is not one line of UTF-8 text")));
        } else if texts.insert(path.clone(), text.to_owned()).is_some() {
            return Err(Error::new(format_args!("{path} is given twice")));
        }
        Ok(())
    }
}

fn too_long(field: &str) -> Error {
    Error::new(format_args!("{field} may have {MAX_FIELD_CHARS} characters"))
}
