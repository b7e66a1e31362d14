//! Writes a message's elements, with any text kept as text.

use std::fmt::Display;

use keyturn_chain::{Amount, TransferId, format_time};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event};
use uuid::{Uuid, Variant};

use crate::envelope::NAMESPACE;
use crate::{Currency, Result};

pub(crate) struct Xml {
    writer: Writer<Vec<u8>>,
    body: &'static str,
}

impl Xml {
    /// Begins a message, and writes its group header.
    pub fn document(definition: &str, body: &'static str, id: u128, now_ms: u64) -> Self {
        let mut xml = Self { writer: Writer::new_with_indent(Vec::new(), b' ', 1), body };
        let space = [NAMESPACE, definition].concat();
        xml.put(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)));
        xml.put(Event::Start(BytesStart::new("Document").with_attributes([("xmlns", &*space)])));
        xml.put(Event::Start(BytesStart::new(body)));
        xml.within("GrpHdr", |xml| {
            xml.text("MsgId", format_args!("{id:032x}"));
            xml.text("CreDtTm", format_time(now_ms));
        });
        xml
    }

    /// Writes `inner` inside the elements of `path`, which slashes separate.
    pub fn within<T>(&mut self, path: &str, inner: impl FnOnce(&mut Self) -> T) -> T {
        path.split('/').for_each(|name| self.put(Event::Start(BytesStart::new(name))));
        let result = inner(self);
        path.rsplit('/').for_each(|name| self.end(name));
        result
    }

    /// A character that XML cannot hold becomes U+FFFD.
    pub fn text(&mut self, path: &str, text: impl Display) {
        let is_unfit = |it: char| it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}');
        let text = text.to_string().replace(is_unfit, "\u{fffd}");
        self.within(path, |xml| xml.put(Event::Text(BytesText::new(&text))));
    }

    pub fn optional(&mut self, path: &str, text: Option<impl Display>) {
        if let Some(text) = text {
            self.text(path, text);
        }
    }

    pub fn amount(&mut self, currency: &Currency, amount: Amount) -> Result<()> {
        self.put(Event::Start(BytesStart::new("Amt").with_attributes([("Ccy", currency.code())])));
        self.put(Event::Text(BytesText::new(&currency.format(amount)?)));
        self.end("Amt");
        Ok(())
    }

    /// The field has room for half of an id. The first half begins with a height.
    pub fn order_id(&mut self, id: TransferId, suffix: &str) {
        self.text("AcctSvcrRef", format_args!("{}{suffix}", &id.to_string()[32..]));
    }

    pub fn finish(mut self) -> String {
        self.end(self.body);
        self.end("Document");
        String::from_utf8(self.writer.into_inner()).expect("only text was written") + "\n"
    }

    fn end(&mut self, name: &str) {
        self.put(Event::End(BytesEnd::new(name)));
    }

    fn put(&mut self, event: Event) {
        self.writer.write_event(event).expect("memory takes any bytes");
    }
}

/// The schemas take only a random UUID as a UETR.
pub(crate) fn uetr(uuid: Uuid) -> Option<Uuid> {
    (uuid.get_version_num() == 4 && uuid.get_variant() == Variant::RFC4122).then_some(uuid)
}
