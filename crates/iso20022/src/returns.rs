//! A pacs.004, which pays a settled payment back.

use keyturn_chain::{
    AccountId, Action, Amount, Details, Message, Pledge, Purpose, Reference, format_time,
};
use keyturn_crypto::MemberSecret;

use crate::answer::each;
use crate::directory::Agent;
use crate::money::Decimal;
use crate::original::Sum;
use crate::summary::{Summary, mark_of};
use crate::tree::Document;
use crate::{Currency, Directory, Error, Kind, Original, Plaintext, Result};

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

/// One transaction of a pacs.004.
#[derive(Debug, Clone)]
pub struct Return {
    pub original: Original,
    /// Its `RtrId`.
    pub id: Option<String>,
    pub(crate) sum: Sum,
    pub(crate) instructed: Agent,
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

    pub fn parse(bytes: &[u8]) -> Result<Vec<Self>> {
        Self::all_of(Document::parse(bytes, Kind::Return)?)
    }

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
        let returns = each(transactions, |transaction| {
            let instructed = match transaction.find("InstdAgt")? {
                Some(_) => Agent::at(&transaction, "InstdAgt")?,
                None => Agent::at(body, "GrpHdr/InstdAgt")?,
            };
            let sum = Sum::at(&transaction, AMOUNTS[0])?;
            Ok(Self {
                original: Original::read(&transaction, body.find("OrgnlGrpInf")?)?,
                id: transaction.field("RtrId")?.map(str::to_owned),
                sum: sum.ok_or_else(|| Error::new("it needs RtrdIntrBkSttlmAmt"))?,
                instructed,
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
        let (currency, sum) = (currency.code().to_owned(), self.sum.value);
        let summary = Summary { currency, sum, agent: "RETURN".to_owned(), mark: None };
        let (content, xml) = (document.canonical(&FREE), document.write());
        Ok(Repayment { payment: payment.clone(), amount, summary, xml, content })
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
        let (reference, receiver, amount) = (self.reference(number), self.payer(), self.amount);
        let salt = secret.salt(&self.payment.receiver.0, &reference.0);
        let commitment = salt.commit(Kind::Return.name(), &self.content);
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
