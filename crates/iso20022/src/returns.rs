//! A pacs.004, which pays a settled payment back.

use jiff::ZonedDateTime;
use keyturn_chain::{
    AccountId, Action, Amount, Details, Message, Order, Pledge, Purpose, Reference, TransferId,
    format_time,
};
use keyturn_crypto::MemberSecret;
use keyturn_names::ReferenceText;

use crate::answer::each;
use crate::directory::Agent;
use crate::money::Decimal;
use crate::original::Sum;
use crate::scan::Fields;
use crate::summary::{Summary, mark_of};
use crate::tree::Document;
use crate::{Currency, Directory, Error, Kind, Original, Plaintext, Result, due};

/// What a resend may change. No commitment covers these, and this list never changes.
pub(crate) const FREE: [&str; 6] = [
    "GrpHdr",
    "SplmtryData",
    "TxInf/IntrBkSttlmDt",
    "TxInf/SttlmPrty",
    "TxInf/SttlmTmIndctn",
    "TxInf/ClrSysRef",
];
const AMOUNTS: [&str; 2] = ["RtrdIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"];
const BEFORE_REFERENCE: [&str; 6] =
    ["RtrId", "OrgnlGrpInf", "OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"];

/// The references under which a bank publishes a secret that replaces another, each under the first
/// that is free. So the log tells since when it has had its present one.
pub fn secret_changes() -> Vec<ReferenceText> {
    let text = |number| format!("keyturn/secret-change/{number}").parse().expect("it is short");
    (1..=64).map(text).collect()
}

/// One transaction of a pacs.004.
#[derive(Debug, Clone)]
pub struct Return {
    pub original: Original,
    /// Its `RtrId`.
    pub id: Option<String>,
    pub(crate) sum: Sum,
    pub(crate) instructing: Agent,
    pub(crate) instructed: Agent,
    /// The `IntrBkSttlmDt` of its group header, and its own.
    days: [Option<String>; 2],
    /// That of its group header's total, if it has one.
    total_currency: Option<String>,
    /// The `MsgId` and the version of its message.
    message: (String, String),
    /// It as a message of its own. A tree would take many times as much while it waits.
    xml: String,
}

/// A return that is ready to be ordered, under any attempt's reference.
#[derive(Debug, Clone)]
pub struct Repayment {
    payment: Pledge,
    amount: Amount,
    summary: Summary,
    xml: String,
    content: String,
    /// If it has no `RtrId`: the content that release 0.5.0 gave it, which lacks the `MsgId`.
    old_content: Option<String>,
    /// Why it may not be sent. It may still have an outcome to report.
    pub objection: Option<Error>,
}

/// The two forms that one attempt can have.
#[derive(Debug, Clone)]
pub struct Attempt {
    pub reference: Reference,
    pub message: Action,
    pub plaintext: Plaintext,
    /// For a bank with no mailbox.
    pub direct: (Action, Details),
}

impl Return {
    /// A payment can have no more, since its receiver finds the number by trying each.
    pub const MAX_ATTEMPTS: u32 = 64;

    pub(crate) fn all_of(document: Document) -> Result<Vec<Self>> {
        let (shell, transactions) = document.split("TxInf");
        shell.require_copies(transactions.len())?;
        let Document { body, definition, .. } = &shell.document;
        let message = (body.required("GrpHdr/MsgId")?.to_owned(), definition.clone());
        if matches!(body.field("GrpHdr/GrpRtr")?, Some("true" | "1")) {
            return Err(Error::new("GrpRtr is not taken, so name each payment in a TxInf"));
        } else if body.field("GrpHdr/SttlmInf/SttlmMtd")? == Some("COVE") {
            return Err(Error::new("SttlmMtd is COVE, so another message is to move the money"));
        }
        let total = body.find(&format!("GrpHdr/{}", AMOUNTS[1]))?;
        let total_currency = total.and_then(|it| it.attribute("Ccy")).map(str::to_owned);
        let returns = each(transactions, |transaction| {
            let days = [body.field("GrpHdr/IntrBkSttlmDt")?, transaction.field("IntrBkSttlmDt")?];
            let sum = Sum::at(&transaction, AMOUNTS[0])?;
            Ok(Self {
                original: Original::read(&transaction, body.find("OrgnlGrpInf")?)?,
                id: transaction.field("RtrId")?.map(str::to_owned),
                sum: sum.ok_or_else(|| Error::new("it needs RtrdIntrBkSttlmAmt"))?,
                instructing: Agent::inherited(&transaction, body, "InstgAgt").unwrap_or_default(),
                instructed: Agent::inherited(&transaction, body, "InstdAgt")?,
                days: days.map(|it| it.map(str::to_owned)),
                total_currency: total_currency.clone(),
                message: message.clone(),
                xml: shell.around(transaction, AMOUNTS).write_to_deliver()?,
            })
        })?;
        if body.required("GrpHdr/NbOfTxs")?.parse() != Ok(returns.len()) {
            return Err(Error::new(format_args!("NbOfTxs should be {}", returns.len())));
        }
        let sum =
            returns.iter().try_fold(Decimal::default(), |sum, it| sum.checked_add(it.sum.value));
        for name in ["CtrlSum", AMOUNTS[1]] {
            if body.field(&format!("GrpHdr/{name}"))?.is_some_and(|it| Decimal::parse(it) != sum) {
                return Err(Error::new(format_args!("the amounts do not add up to {name}")));
            }
        }
        Ok(returns)
    }

    /// The `MsgId` and the version of its message.
    pub fn message(&self) -> (&str, &str) {
        (&self.message.0, &self.message.1)
    }

    /// The accounts that may have made the original, by the agents that it names.
    pub fn payers(&self, directory: &Directory) -> Vec<AccountId> {
        [directory.accounts_ever(&self.instructed), self.original.payers(directory)].concat()
    }

    /// The original's, or else its own, which is right if it returns all.
    pub fn original_amount(&self, currency: &Currency) -> Option<Amount> {
        self.original.amount(currency).or(self.sum.units(currency))
    }

    /// It as a return of `payment`, whose settlement the caller has proved.
    pub fn of(
        &self,
        payment: &Pledge,
        currency: &Currency,
        directory: &Directory,
        now: &ZonedDateTime,
    ) -> Result<Repayment> {
        let amount = self.sum.units(currency).filter(|it| *it <= payment.amount);
        let Some(amount) = amount else {
            let (code, most) = (currency.code(), currency.format(payment.amount)?);
            return Err(Error::new(format_args!("{} must be up to {code} {most}", AMOUNTS[0])));
        };
        if directory.denies(&self.instructed, &payment.sender) {
            return Err(Error::new("InstdAgt is not the bank that made the payment"));
        }
        let mut document = Document::parse(self.xml.as_bytes(), Kind::Return)?;
        if self.original.ids.uetr.is_none() {
            let transaction = document.body.child_mut("TxInf").expect("it has one");
            transaction.put("OrgnlClrSysRef", payment.reference, &BEFORE_REFERENCE);
        }
        if let Some(created) = payment.details.created {
            let own = document.body.find("TxInf/OrgnlGrpInf")?.is_some();
            let outer =
                if own { document.body.child_mut("TxInf") } else { Some(&mut document.body) };
            let group = outer.and_then(|it| it.child_mut("OrgnlGrpInf"));
            let group = group.ok_or_else(|| Error::new("it needs OrgnlGrpInf"))?;
            group.put("OrgnlCreDtTm", format_time(created), &["OrgnlMsgId", "OrgnlMsgNmId"]);
        }
        // Nothing else that is committed would tell it from a second return of the same amount.
        let old_content = self.id.is_none().then(|| document.canonical(&FREE));
        if self.id.is_none() {
            document.body.child_mut("TxInf").expect("it has one").put(
                "RtrId",
                &self.message.0,
                &[],
            );
        }
        let objection = self.require_payable(payment, currency, now).err();
        let (currency, sum) = (currency.code().to_owned(), self.sum.value);
        let summary = Summary { currency, sum, agent: "RETURN".to_owned(), mark: None };
        let (content, xml) = (document.canonical(&FREE), document.write());
        Ok(Repayment {
            payment: payment.clone(),
            amount,
            summary,
            xml,
            content,
            old_content,
            objection,
        })
    }

    fn require_payable(
        &self,
        payment: &Pledge,
        currency: &Currency,
        now: &ZonedDateTime,
    ) -> Result<()> {
        let [header, own] = self.days.each_ref().map(|it| Fields::settling_on(it.as_deref()));
        due::require(now, &header, &own).map_err(|fault| Error::new(fault.cause))?;
        if self.total_currency.as_ref().is_some_and(|it| *it != self.sum.currency) {
            return Err(Error::new(format_args!("it is not in the currency of {}", AMOUNTS[1])));
        }
        match self.original.has_amount() && self.original.amount(currency) != Some(payment.amount) {
            true => Err(Error::new("OrgnlIntrBkSttlmAmt is not that of the payment")),
            false => Ok(()),
        }
    }
}

impl Repayment {
    /// The account that made the payment, and gets the money back.
    pub fn payer(&self) -> AccountId {
        self.payment.sender
    }

    /// `number` counts from 1.
    pub fn reference(&self, number: u32) -> Reference {
        let Pledge { sender, reference, ref details, .. } = self.payment;
        Reference::of_return(sender, reference, details.created, number)
    }

    pub fn attempt(&self, number: u32, secret: &MemberSecret) -> Attempt {
        self.attempt_with(&self.content, number, secret)
    }

    /// Whether the order `id` is that attempt, in any form that a release has sent.
    pub fn is_attempt(&self, number: u32, secret: &MemberSecret, id: TransferId) -> bool {
        [&self.content].into_iter().chain(&self.old_content).any(|content| {
            let Attempt { reference, message, direct, .. } =
                self.attempt_with(content, number, secret);
            [(message, Details::NONE), direct].into_iter().any(|(action, details)| {
                let bare = Order::new(self.payment.receiver, reference, id.last_valid(), action);
                Order { details, ..bare }.id() == id
            })
        })
    }

    fn attempt_with(&self, content: &str, number: u32, secret: &MemberSecret) -> Attempt {
        let (reference, receiver, amount) = (self.reference(number), self.payer(), self.amount);
        let salt = secret.salt(&self.payment.receiver.0, &reference.0);
        let commitment = salt.commit(Kind::Return.name(), content);
        let memo = Summary { mark: Some(mark_of(commitment)), ..self.summary.clone() }.memo();
        let message = Message { receiver, commitment, purpose: Purpose::Pay(amount) };
        Attempt {
            reference,
            message: Action::Message(message.into()),
            plaintext: Plaintext::of(salt, Kind::Return, self.xml.clone()),
            direct: (Action::Pay { receiver, amount }, Details { created: None, memo }),
        }
    }
}
