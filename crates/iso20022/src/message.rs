//! A pacs.008, and the checks that need nothing but the message.

use keyturn_chain::AccountId;

use crate::money::Decimal;
use crate::plan::{only_transaction, paid_agent, senders};
use crate::report::{Code, Fault};
use crate::scan::{Fields, Scanned};
use crate::tree::Document;
use crate::{Directory, Error, Kind, Result, Submission};

const FOREIGN: &str =
    "neither InstgAgt nor DbtrAgt is an agent that the directory gives this gateway's account";
const MOVED: &str = "one of its agents has moved from this gateway's account to another, which may \
                     have sent it. Send it from that account";

/// A customer credit transfer, bare or in an envelope.
#[derive(Debug, Clone)]
pub struct Message(pub(crate) Scanned, Box<[u8]>);

/// Two are equal if they read alike.
impl PartialEq for Message {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Message {
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        match Submission::parse(bytes)? {
            Submission::Transfers(message) => Ok(message),
            Submission::Other(..) => Err(Error::new("it is no pacs.008")),
        }
    }

    pub(crate) fn new(scanned: Scanned, bytes: &[u8]) -> Result<Self> {
        match ["MsgId", "NbOfTxs"].into_iter().find(|it| scanned.header.get(it).is_none()) {
            Some(missing) => Err(Error::new(format_args!("GrpHdr has no {missing}"))),
            None => Ok(Self(scanned, bytes.into())),
        }
    }

    /// All of it, which only a transaction that is delivered needs.
    pub(crate) fn document(&self) -> Result<Document> {
        Document::parse(&self.1, Kind::Transfer)
    }

    /// Why no order may be sent, if `directory` leaves open which bank a transaction is for, or shows that
    /// one is not from the account `sender`.
    fn doubt(&self, directory: &Directory, sender: &AccountId) -> Option<Error> {
        let Scanned { header, transactions, .. } = &self.0;
        let names_sender =
            |fields: &Fields| fields.senders.iter().any(|id| directory.may_be_of(sender, id));
        let is_sent = names_sender(header);
        transactions.iter().enumerate().find_map(|(at, fields)| {
            let must_name = || {
                directory.has_agent(sender)
                    || directory.is_anothers(sender, &senders(header, fields))
            };
            let foreign =
                (!is_sent && !names_sender(fields) && must_name()).then(|| FOREIGN.to_owned());
            let moved =
                || directory.has_left(sender, &senders(header, fields)).then(|| MOVED.to_owned());
            let cause =
                foreign.or_else(moved).or_else(|| directory.doubt(&paid_agent(header, fields)))?;
            Some(Error::new(cause).in_transaction(at))
        })
    }

    /// Why `sender` may send no order for this message. Its transactions may still have outcomes to report.
    pub fn objection_of(&self, sender: &AccountId, directory: &Directory) -> Option<Error> {
        let unknown = self.0.objection.clone();
        unknown.or_else(|| self.doubt(directory, sender)).or_else(|| self.objection())
    }

    /// What the commitment of its one transaction covers.
    pub fn only_content(&self) -> Result<String> {
        Ok(only_transaction(self)?.content)
    }

    /// How many transactions it has.
    pub fn count(&self) -> usize {
        self.0.transactions.len()
    }

    /// Why nobody may send an order for this message.
    pub(crate) fn objection(&self) -> Option<Error> {
        let Scanned { header, transactions, objection, .. } = &self.0;
        let skips_an_agent = |it: &Fields| it.has_intermediary && !it.has_instructed_agent;
        objection.clone().or_else(|| {
            if header.get("SttlmInf/SttlmMtd").is_some_and(|it| it.eq_ignore_ascii_case("COVE")) {
                Some(Error::new("SttlmMtd is COVE, so another message is to move the money"))
            } else if !header.has_instructed_agent && transactions.iter().any(skips_an_agent) {
                Some(Error::new("with IntrmyAgt1, 2 or 3, name the bank to be paid in InstdAgt"))
            } else {
                let at = transactions.iter().position(|it| !it.has_debtor || !it.has_creditor)?;
                Some(Error::new(format_args!("transaction {}: it needs a Dbtr and a Cdtr", at + 1)))
            }
        })
    }

    /// Whether the group header's count and sums are those of the transactions.
    pub(crate) fn check_totals(&self) -> Result<(), Fault> {
        let Scanned { header, transactions, .. } = &self.0;
        let count = transactions.len();
        if header.get("NbOfTxs").and_then(|it| it.parse().ok()) != Some(count) {
            return Err(Code::WrongCount.because(format_args!("NbOfTxs should be {count}")));
        }
        let add =
            |sum: Decimal, it: &Fields| sum.checked_add(Decimal::parse(it.get("IntrBkSttlmAmt")?)?);
        let sum = transactions.iter().try_fold(Decimal::default(), add);
        for name in ["CtrlSum", "TtlIntrBkSttlmAmt"] {
            if header.get(name).is_some_and(|it| sum.is_none() || Decimal::parse(it) != sum) {
                return Err(
                    Code::WrongSum.because(format_args!("the amounts do not add up to {name}"))
                );
            }
        }
        let has_total = header.get("TtlIntrBkSttlmAmt").is_some();
        if has_total && transactions.iter().any(|it| it.currency != header.currency) {
            return Err(Code::WrongSum.because("not all amounts are in the total's currency"));
        }
        Ok(())
    }
}
