//! What a transaction says, in one form however it is written. Its commitment covers that.
//!
//! Payments keep their commitments for ever, so no rule here may change
//! (docs/specification/clients.md, "The commitment").

use std::fmt::Write;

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

/// The outermost elements of a group header or a transaction, each with its name.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Content(Vec<(String, String)>);

impl Content {
    /// All that a transaction with this content says, in a message with that `header`.
    pub fn canonical(&self, header: &Self, has_uetr: bool) -> String {
        let inherited = header.0.iter().filter(|it| self.0.iter().all(|own| own.0 != it.0));
        let all = self.0.iter().chain(inherited).filter(|it| !(has_uetr && it.0 == DATE));
        all.sorted_by_key(|it| &it.0).map(|it| it.1.as_str()).collect()
    }

    /// Leaves a group header's only what its transactions take over, and gives the size of that.
    pub fn keep_inherited(&mut self) -> usize {
        self.0.retain(|it| INHERITED.contains(&it.0.as_str()));
        self.0.iter().map(|it| it.1.len()).sum()
    }
}

/// Writes the elements below a group header or a transaction as they are read.
#[derive(Default)]
pub(crate) struct Writer {
    xml: String,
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
        let mixed = self.take_text();
        escape(&mixed, &mut self.xml);
        let start = self.xml.len();
        self.xml.extend(["<", modern(name)]);
        let (bare, mut is_amount) = (self.xml.len(), false);
        let mut attributes = tag.attributes();
        let attributes = attributes.with_checks(false).map_while(Result::ok);
        for attribute in attributes.sorted_by_key(|it| it.key.into_inner()) {
            let key = attribute.key.into_inner();
            if key != "xmlns" && !key.contains(':') {
                let value = attribute.normalized_value(XmlVersion::default());
                self.xml.extend([" ", key, "=\""]);
                escape(&collapsed(value.as_deref().unwrap_or(&attribute.value)), &mut self.xml);
                self.xml.push('"');
                is_amount |= key == "Ccy";
            }
        }
        let empty_end = (self.xml.len() == bare).then_some(bare + 1);
        self.xml.push('>');
        self.open.push(Open { start, empty_end, is_amount });
    }

    pub fn text(&mut self, text: &str) {
        if !self.open.is_empty() {
            self.text.push_str(text);
        }
    }

    /// Ends the element at `path`, and gives its text. An outermost one is added to `content`.
    pub fn close(&mut self, path: &str, content: &mut Content) -> String {
        let Open { start, empty_end, is_amount } = self.open.pop().expect("it was opened");
        let (name, text) = (modern(path.rsplit('/').next().unwrap_or(path)), self.take_text());
        let normal = match name {
            "BICFI" | "MmbId" => Some(normal_agent(&text)),
            "UETR" => Uuid::try_parse(&text).ok().map(|it| it.to_string()),
            _ if is_amount => Decimal::parse(&text).map(|it| it.to_string()),
            _ => None,
        };
        let text = normal.unwrap_or(text);
        escape(&text, &mut self.xml);
        if FREE.contains(&path) || empty_end == Some(self.xml.len()) {
            self.xml.truncate(start);
        } else {
            write!(self.xml, "</{name}>").expect("it is written to memory");
        }
        if self.open.is_empty() && !self.xml.is_empty() {
            content.0.push((name.to_owned(), std::mem::take(&mut self.xml)));
        }
        text
    }

    fn take_text(&mut self) -> String {
        let text = collapsed(&self.text);
        self.text.clear();
        text
    }
}

/// Versions 1 and 2 have `BIC` for `BICFI`.
fn modern(name: &str) -> &str {
    if name == "BIC" { "BICFI" } else { name }
}

/// With one space for each run of XML's white space, and none at the ends.
fn collapsed(text: &str) -> String {
    text.split([' ', '\t', '\r', '\n']).filter(|word| !word.is_empty()).join(" ")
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
