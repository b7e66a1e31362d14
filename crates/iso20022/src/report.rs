//! The status report, pacs.002.001.10.

use std::fmt::Display;

use crate::scan::Fields;
use crate::xml::{Xml, uetr};
use crate::{Message, Proved};

/// The type `Max105Text`.
const NOTE_CHARS: usize = 105;

/// A transaction's last word.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Status {
    Settled(Proved),
    /// With the order that has its reference, if one has.
    Rejected(Fault, Option<Proved>),
}

/// Why a transaction is not paid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fault {
    /// One of ISO's external status reasons.
    pub code: &'static str,
    pub cause: String,
}

#[derive(Clone, Copy)]
pub(crate) enum Code {
    WrongCurrency,
    InsufficientFunds,
    Duplicate,
    WrongSum,
    WrongAmount,
    WrongCount,
    TooManyDecimals,
    UnknownAgent,
    WrongDate,
    TooLate,
    Narrative,
}

impl Code {
    pub fn because(self, cause: impl Display) -> Fault {
        let code = match self {
            Self::WrongCurrency => "AM03",
            Self::InsufficientFunds => "AM04",
            Self::Duplicate => "AM05",
            Self::WrongSum => "AM10",
            Self::WrongAmount => "AM12",
            Self::WrongCount => "AM18",
            Self::TooManyDecimals => "CH20",
            Self::UnknownAgent => "CNOR",
            Self::WrongDate => "DT01",
            Self::TooLate => "TM01",
            Self::Narrative => "NARR",
        };
        Fault { code, cause: cause.to_string() }
    }
}

impl Message {
    /// The answer to this message. `statuses` are in the order of its transactions, and `id` is random.
    pub fn report(&self, statuses: &[Status], id: u128, now_ms: u64) -> String {
        let (header, transactions) = (&self.0.header, &self.0.transactions);
        assert_eq!(statuses.len(), transactions.len(), "each transaction has a status");
        let mut xml = Xml::document("pacs.002.001.10", "FIToFIPmtStsRpt", id, now_ms);
        xml.within("OrgnlGrpInfAndSts", |xml| {
            xml.text("OrgnlMsgId", header.get("MsgId").expect("a message has one"));
            xml.text("OrgnlMsgNmId", &self.0.definition);
        });
        for (fields, status) in transactions.iter().zip(statuses) {
            xml.within("TxInfAndSts", |xml| transaction(xml, fields, status));
        }
        xml.finish()
    }
}

fn transaction(xml: &mut Xml, fields: &Fields, status: &Status) {
    for name in ["InstrId", "EndToEndId", "TxId"] {
        xml.optional(&format!("Orgnl{name}"), fields.get(&format!("PmtId/{name}")));
    }
    xml.optional("OrgnlUETR", fields.get("PmtId/UETR").and_then(|it| uetr(it.parse().ok()?)));
    match status {
        Status::Settled(proved) => {
            xml.text("TxSts", "ACSC");
            xml.order_id(proved.id, "");
        }
        Status::Rejected(Fault { code, cause }, proved) => {
            xml.text("TxSts", "RJCT");
            xml.within("StsRsnInf", |xml| {
                xml.text("Rsn/Cd", code);
                xml.text("AddtlInf", format_args!("{cause:.NOTE_CHARS$}"));
                xml.optional(
                    "AddtlInf",
                    proved.map(|it| format!("order {} at height {}", it.id, it.height)),
                );
            });
        }
    }
}
