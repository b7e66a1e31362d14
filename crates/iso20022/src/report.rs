//! The status report, pacs.002.001.10.

use std::fmt::Display;

use itertools::Itertools;
use keyturn_chain::{Outcome, Reason, ReasonCode, Reference};

use crate::plan::reference_of;
use crate::xml::{Xml, uetr};
use crate::{Ids, Message, Proved};

/// The type `Max105Text`.
const NOTE_CHARS: usize = 105;

/// What is known of a transaction. All but `Pending` are final.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Status {
    Settled(Proved),
    /// With the order that has its reference, if one has.
    Rejected(Fault, Option<Proved>),
    /// It is a credit transfer, whose hold has ended. With the order that made that, if it is known.
    Ended(HoldEnd, Option<Proved>),
    /// It is a message with no money.
    Delivered(Proved),
    /// With the cause.
    Pending(&'static str),
}

/// How a hold has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HoldEnd {
    /// `Settled`, `Declined` or `Expired`.
    pub outcome: Outcome,
    pub code: ReasonCode,
}

impl Status {
    /// That of an order which is known to be the transaction's own. `None` while it is held.
    pub fn of_order(order: Proved) -> Option<Self> {
        Some(match order.outcome {
            Outcome::Held => return None,
            Outcome::Settled => Self::Settled(order),
            Outcome::Delivered => Self::Delivered(order),
            Outcome::Rejected(reason) => Self::Rejected(Fault::of(reason), Some(order)),
            outcome => Self::Ended(HoldEnd { outcome, code: ReasonCode::NONE }, Some(order)),
        })
    }
}

/// Why a transaction is not paid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fault {
    /// One of ISO's external status reasons.
    pub code: &'static str,
    pub cause: String,
}

impl Fault {
    pub(crate) fn of(reason: Reason) -> Self {
        match reason {
            Reason::InsufficientFunds => Code::InsufficientFunds,
            Reason::UnknownReceiver => Code::UnknownAgent,
            Reason::Late => Code::TimedOut,
            _ => Code::Narrative,
        }
        .because(reason)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Code {
    TimedOut,
    Offline,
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
            Self::TimedOut => "AB05",
            Self::Offline => "AB08",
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

/// One transaction of a report.
#[derive(Debug, Clone)]
pub struct Reported<'a> {
    /// The id and the version of the message that had it.
    pub message: (&'a str, &'a str),
    pub ids: Ids,
    pub reference: Option<Reference>,
    pub status: &'a Status,
}

impl Message {
    /// The answer to this message. `statuses` are in the order of its transactions, and `id` is random.
    pub fn report(&self, statuses: &[Status], id: u128, now_ms: u64) -> String {
        let (header, transactions) = (&self.0.header, &self.0.transactions);
        assert_eq!(statuses.len(), transactions.len(), "each transaction has a status");
        let message = (header.get("MsgId").expect("a message has one"), &*self.0.definition);
        let reported = |(fields, status)| Reported {
            message,
            ids: Ids::of(fields),
            reference: reference_of(fields),
            status,
        };
        write_report(&Vec::from_iter(transactions.iter().zip(statuses).map(reported)), id, now_ms)
    }
}

/// A pacs.002. It names their message once if all `transactions` have the same.
pub fn write_report(transactions: &[Reported<'_>], id: u128, now_ms: u64) -> String {
    let mut xml = Xml::document("pacs.002.001.10", "FIToFIPmtStsRpt", id, now_ms);
    let name = |xml: &mut Xml, path, (id, definition): (&str, &str)| {
        xml.within(path, |xml| {
            xml.text("OrgnlMsgId", id);
            xml.text("OrgnlMsgNmId", definition);
        });
    };
    let shared = transactions.iter().map(|it| it.message).all_equal_value().ok();
    shared.inspect(|&message| name(&mut xml, "OrgnlGrpInfAndSts", message));
    for reported in transactions {
        xml.within("TxInfAndSts", |xml| {
            if shared.is_none() {
                name(xml, "OrgnlGrpInf", reported.message);
            }
            transaction(xml, reported);
        });
    }
    xml.finish()
}

fn transaction(xml: &mut Xml, Reported { ids, reference, status, .. }: &Reported<'_>) {
    for (name, text) in Ids::NAMES.iter().zip(&ids.texts) {
        xml.optional(&format!("Orgnl{name}"), text.as_ref());
    }
    xml.optional("OrgnlUETR", ids.uetr.and_then(uetr));
    match **status {
        Status::Settled(order) => succeeded(xml, "ACSC", Some(order)),
        Status::Delivered(order) => succeeded(xml, "ACTC", Some(order)),
        Status::Rejected(Fault { code, ref cause }, order) => rejected(xml, code, cause, order),
        Status::Ended(HoldEnd { outcome, ref code }, hold) => match outcome {
            Outcome::Settled => succeeded(xml, "ACSC", hold),
            Outcome::Declined => {
                let code = if *code == ReasonCode::NONE { "MS03" } else { code.as_str() };
                rejected(xml, code, "the paid bank has declined it", hold);
            }
            _ => rejected(xml, "AB05", "the paid bank has not accepted it in time", hold),
        },
        Status::Pending(cause) => {
            xml.text("TxSts", "PDNG");
            xml.text("StsRsnInf/AddtlInf", format_args!("{cause:.NOTE_CHARS$}"));
        }
    }
    xml.optional("ClrSysRef", *reference);
}

fn succeeded(xml: &mut Xml, status: &str, order: Option<Proved>) {
    xml.text("TxSts", status);
    order.inspect(|it| xml.order_id(it.id, ""));
}

fn rejected(xml: &mut Xml, code: &str, cause: &str, order: Option<Proved>) {
    xml.text("TxSts", "RJCT");
    xml.within("StsRsnInf", |xml| {
        xml.text("Rsn/Cd", code);
        xml.text("AddtlInf", format_args!("{cause:.NOTE_CHARS$}"));
        xml.optional(
            "AddtlInf",
            order.map(|it| format!("order {} at height {}", it.id, it.height)),
        );
    });
}
