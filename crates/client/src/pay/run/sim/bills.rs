//! What the account's owner means to pay, and the names under which it asks for that.

use std::sync::Arc;

use keyturn_chain::{Action, Amount, Details, Memo, Message, Order, Purpose, Reference};
use keyturn_crypto::{Hash, ProtocolVersion};
use keyturn_names::TransactionName;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::World;
use super::chain::{BLOCK_MS, Chain};
use crate::{Form, Letter, Name, Payment, ReferenceText};

/// Each bill must be paid at most once. Its amount is its number, so that tells its orders under any name.
pub const BILLS: u64 = 24;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Text,
    Hold,
    /// A transaction of a BIC, which is also asked for as a text.
    Bic,
    /// One that is not, and that release 0.4.1 may pay under the short BIC at any moment.
    Contested,
    MemberId,
    /// Two such bills are paid as one.
    Leg,
}

pub fn kind_of(bill: u64) -> Kind {
    [Kind::Text, Kind::Hold, Kind::Bic, Kind::Contested, Kind::MemberId, Kind::Leg]
        [bill as usize % 6]
}

/// `None` for a claim.
pub fn bill_of(order: &Order) -> Option<u64> {
    let amount = order.pays(0).or(order.holds(0))?.1;
    (amount.0 > 0).then_some(amount.0)
}

fn text(text: String) -> ReferenceText {
    text.parse().unwrap()
}

impl World {
    fn pay(&self, bill: u64) -> Action {
        Action::Pay { receiver: self.chain.shop, amount: Amount(bill) }
    }

    /// An order of an earlier release, which hashed any spelling.
    pub fn old_order(&mut self, bill: u64) -> Order {
        let takes_quotes =
            self.chain.version() <= ProtocolVersion::V5 && self.random.random_bool(0.5);
        let spelling = match kind_of(bill) {
            Kind::Text | Kind::Hold | Kind::Leg if takes_quotes => format!("\"bill {bill}\""),
            Kind::Text | Kind::Hold | Kind::Leg => format!("bill {bill}"),
            Kind::Bic => {
                let agents = ["AAAADEFF/", "aaaadeff/", "AaaaDEffxXx/", "AAAADEFF / "];
                format!("{}{bill}", agents.choose(&mut self.random).unwrap())
            }
            Kind::Contested => format!("AAAADEFF/{bill}"),
            Kind::MemberId => format!("alder/{bill}"),
        };
        let (reference, last_valid) =
            (text(spelling).reference(), self.chain.height() + super::WINDOW);
        Order::new(self.chain.payer, reference, last_valid, self.pay(bill))
    }

    /// The bill as a caller may ask for it now. Only one that `is_shared` can be a transaction.
    pub fn payment(&mut self, bill: u64, is_shared: bool) -> Option<Payment> {
        let is_transaction = is_shared && self.random.random_bool(0.5);
        let is_paid = self.chain.orders.iter().any(|it| bill_of(&it.0) == Some(bill));
        let is_made = is_paid && self.is_transaction(bill);
        let mut any =
            |all: &[&str]| all.choose(&mut self.random).unwrap().replace('#', &bill.to_string());
        let spelling = match kind_of(bill) {
            Kind::Bic | Kind::Contested if is_transaction => {
                return Some(self.transaction(bill, "AAAADEFF"));
            }
            Kind::MemberId if is_transaction => return Some(self.transaction(bill, "ALDER")),
            Kind::Contested => return None,
            Kind::Text | Kind::Hold => any(&["bill #", "bill #", " bill #", "\"bill #\""]),
            Kind::Leg => any(&["bill #"]),
            Kind::Bic => any(&["AAAADEFFXXX/#", "AAAADEFFXXX/#", "AAAADEFF/#", "aaaadeff/#"]),
            // Two spellings of a word are two payments, unless a transaction has made one of them.
            Kind::MemberId if is_made => any(&["alder/#", "aLDer /#"]),
            Kind::MemberId => any(&["alder/#"]),
        };
        // Release 0.4.0 paid a text in quotes, so a retry in quotes finds only that.
        let quoted = text(format!("\"bill {bill}\"")).reference();
        if spelling.starts_with('"')
            && is_paid
            && !self.chain.orders.iter().any(|it| it.0.reference == quoted)
        {
            return None;
        }
        let action = match (kind_of(bill), self.random.random_range(500..502)) {
            (Kind::Hold, blocks) => Action::Hold {
                receiver: self.chain.shop,
                amount: Amount(bill),
                blocks,
                terms: None,
            },
            _ => self.pay(bill),
        };
        let details = Details { created: self.created(bill), ..Details::NONE };
        Some(Payment { details, ..Payment::new(text(spelling), action) })
    }

    fn is_transaction(&self, bill: u64) -> bool {
        let right = text(format!("ALDER/{bill}")).reference();
        self.chain.orders.iter().any(|it| it.0.reference == right)
    }

    /// A retry mostly keeps its first time, however old that is.
    fn created(&mut self, bill: u64) -> Option<u64> {
        self.chain.sender(0).floor()?;
        let now = Chain::time_at(self.chain.height());
        let first = *self.first_created.entry(bill).or_insert(now);
        Some(if kind_of(bill) != Kind::Leg && self.random.random_bool(0.3) { now } else { first })
    }

    fn transaction(&mut self, bill: u64, agent: &str) -> Payment {
        let id = bill.to_string();
        let name = TransactionName::new(agent, &id).unwrap();
        let (claim, mut spellings): (Option<Reference>, _) =
            (name.claimed(), name.other_spellings());
        spellings.retain(|it| Some(*it) != claim);
        let memo = Memo::new(format!("EUR {bill} BBBBFRPPXXX ~00").as_bytes()).unwrap();
        let direct = Form { action: self.pay(bill), details: Details { created: None, memo } };
        let (receiver, purpose) = (self.chain.shop, Purpose::Hold(Amount(bill)));
        let message = Message { receiver, commitment: Hash::default(), purpose };
        let held = Form { action: Action::Message(message.into()), details: Details::NONE };
        let is_held = self.chain.version() >= ProtocolVersion::V7 && self.random.random_bool(0.7);
        let (Form { action, details }, other) =
            if is_held { (held, direct) } else { (direct, held) };
        let key = || Arc::new(self.chain.shops_secret.message_key());
        let letter = is_held.then(|| Letter { key: key(), plaintext: [0; 128].into() });
        let deadline =
            Chain::time_at(self.chain.height()) + BLOCK_MS * self.random.random_range(0..40);
        Payment {
            name: Name::transaction(name.text(), claim, spellings),
            deadline: self.random.random_bool(0.5).then_some(deadline),
            other_forms: vec![other],
            action,
            details,
            letter,
        }
    }
}
