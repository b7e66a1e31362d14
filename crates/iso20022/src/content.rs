//! What a transaction says, in one form however it is written. Its commitment covers that.
//!
//! Payments keep their commitments for ever, so no rule here may change
//! (docs/specification/clients.md, "The commitment").

use itertools::Itertools;
use keyturn_names::normal_agent;
use quick_xml::XmlVersion;
use quick_xml::events::BytesStart;
use uuid::Uuid;

use crate::money::Decimal;

/// What a resend may change in a transaction: the ids of one hop, and when it is to settle.
const FREE: [&str; 9] = [
    "PmtId/InstrId",
    "PmtId/ClrSysRef",
    "SttlmPrty",
    "SttlmTmIndctn",
    "SttlmTmReq",
    "AccptncDtTm",
    "PoolgAdjstmntDt",
    "AddtlDtTm",
    "PmtSgntr",
];
/// A `TxId` need be unique only for a time, so with no UETR this tells two transactions apart.
const DATE: &str = "IntrBkSttlmDt";
/// What a group header says for each transaction that does not say it itself.
const INHERITED: [&str; 4] = ["InstgAgt", "InstdAgt", "PmtTpInf", DATE];

const WHITE_SPACE: [char; 4] = [' ', '\t', '\r', '\n'];

/// The outermost elements of a group header or a transaction, one after another.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Content {
    xml: String,
    /// Where each ends.
    ends: Vec<usize>,
}

impl Content {
    /// All that a transaction with this content says, in a message with that `header`.
    pub fn canonical(&self, header: &Self, has_uetr: bool) -> String {
        let mut all = Vec::from_iter(self.elements());
        let lacked = INHERITED.map(|name| all.iter().all(|own| own.0 != name).then_some(name));
        all.extend(header.elements().filter(|it| lacked.contains(&Some(it.0))));
        all.retain(|it| !(has_uetr && it.0 == DATE));
        all.sort_by_key(|it| it.0);
        let mut xml = String::with_capacity(self.xml.len() + header.xml.len());
        xml.extend(all.into_iter().map(|it| it.1));
        xml
    }

    /// Leaves a group header's only what its transactions take over, and gives the size of that.
    pub fn keep_inherited(&mut self) -> usize {
        let mut kept = Self::default();
        for (_, element) in self.elements().filter(|it| INHERITED.contains(&it.0)) {
            kept.xml.push_str(element);
            kept.ends.push(kept.xml.len());
        }
        *self = kept;
        self.xml.len()
    }

    /// Each one's name, and all of it.
    fn elements(&self) -> impl Iterator<Item = (&str, &str)> {
        let starts = [&0].into_iter().chain(&self.ends);
        starts.zip(&self.ends).map(|(&start, &end)| {
            let element = &self.xml[start..end];
            (element[1..].split([' ', '>']).next().unwrap_or_default(), element)
        })
    }
}

/// Writes the elements below a group header or a transaction as they are read.
#[derive(Default)]
pub(crate) struct Writer {
    /// It keeps its memory from one transaction to the next.
    content: Content,
    /// What has come since the last tag.
    text: String,
    open: Vec<Open>,
}

struct Open {
    /// Where its tag begins.
    start: usize,
    /// How long the output is while it says nothing. `None` if it has an attribute.
    empty_end: Option<usize>,
    is_amount: bool,
}

impl Writer {
    pub fn open(&mut self, name: &str, tag: &BytesStart) {
        self.write_text();
        let start = self.content.xml.len();
        self.content.xml.extend(["<", modern(name)]);
        let (bare, mut is_amount) = (self.content.xml.len(), false);
        let mut attributes = tag.attributes();
        let attributes = attributes.with_checks(false).map_while(Result::ok);
        for attribute in attributes.sorted_by_key(|it| it.key.into_inner()) {
            let key = attribute.key.into_inner();
            if key != "xmlns" && !key.contains(':') {
                let value = attribute.normalized_value(XmlVersion::default());
                self.content.xml.extend([" ", key, "=\""]);
                write_text(value.as_deref().unwrap_or(&attribute.value), &mut self.content.xml);
                self.content.xml.push('"');
                is_amount |= key == "Ccy";
            }
        }
        let empty_end = (self.content.xml.len() == bare).then_some(bare + 1);
        self.content.xml.push('>');
        self.open.push(Open { start, empty_end, is_amount });
    }

    pub fn text(&mut self, text: &str) {
        if !self.open.is_empty() {
            self.text.push_str(text);
        }
    }

    /// What the open element has held since its last tag.
    pub fn last_text(&self) -> &str {
        self.text.trim_matches(WHITE_SPACE)
    }

    /// Ends the element at `path`.
    pub fn close(&mut self, path: &str) {
        let Open { start, empty_end, is_amount } = self.open.pop().expect("it was opened");
        let (name, text) = (modern(path.rsplit('/').next().unwrap_or(path)), self.last_text());
        let normal = match name {
            "BICFI" | "MmbId" => Some(normal_agent(text)),
            "UETR" => Uuid::try_parse(text).ok().map(|it| it.to_string()),
            _ if is_amount => Decimal::parse(text).map(|it| it.to_string()),
            _ => None,
        };
        normal.inspect(|normal| self.text.clone_from(normal));
        self.write_text();
        let Content { xml, ends } = &mut self.content;
        if FREE.contains(&path) || empty_end == Some(xml.len()) {
            xml.truncate(start);
        } else {
            xml.extend(["</", name, ">"]);
            ends.extend(self.open.is_empty().then_some(xml.len()));
        }
    }

    /// All elements since the last call, which have all ended.
    pub fn finish(&mut self) -> Content {
        let content = self.content.clone();
        self.content.xml.clear();
        self.content.ends.clear();
        content
    }

    fn write_text(&mut self) {
        write_text(&self.text, &mut self.content.xml);
        self.text.clear();
    }
}

/// Versions 1 and 2 have `BIC` for `BICFI`.
fn modern(name: &str) -> &str {
    if name == "BIC" { "BICFI" } else { name }
}

/// Writes `text` with one space for each run of white space, and none at its ends.
fn write_text(text: &str, to: &mut String) {
    for (place, word) in text.split(WHITE_SPACE).filter(|word| !word.is_empty()).enumerate() {
        to.extend((place > 0).then_some(' '));
        escape(word, to);
    }
}

fn escape(text: &str, to: &mut String) {
    for letter in text.chars() {
        match letter {
            '&' => to.push_str("&amp;"),
            '<' => to.push_str("&lt;"),
            '>' => to.push_str("&gt;"),
            '"' => to.push_str("&quot;"),
            _ => to.push(letter),
        }
    }
}
