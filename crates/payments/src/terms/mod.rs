//! Terms: payments among several accounts that settle together or not at all. One account, the
//! settler, sends them as an atomic bulk. Each other payer first holds its part, bound to their digest.

mod attempts;
mod hold_states;
mod review;

use std::path::Path;

use keyturn_chain::{AccountId, Action, Amount, Details, Leg, Order, Pledge};
use keyturn_client::ReferenceText;
use keyturn_crypto::Hash;
use keyturn_files::files;
use serde::{Deserialize, Serialize};

pub use self::review::{LegReview, Review};
use crate::csv::table::{self, Columns};
use crate::{Error, Result};

const COLUMNS: [&str; 3] = ["from", "to", "amount"];
const LEGS_AT_ONCE: usize = 16;

/// The file that all parties get. Its digest is computed from these fields each time.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    kind: Kind,
    network: Hash,
    name: String,
    settler: AccountId,
    legs: Vec<Part>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
enum Kind {
    #[serde(rename = "keyturn-terms")]
    Terms,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
}

impl Terms {
    /// The settler's own payments come last, so that the holds can fund them.
    pub fn draw(
        network: Hash,
        name: &str,
        settler: AccountId,
        mut legs: Vec<Part>,
    ) -> Result<Self> {
        legs.sort_by_key(|part| part.from == settler);
        let terms = Self { kind: Kind::Terms, network, name: name.to_owned(), settler, legs }
            .checked(network)?;
        // No client would make its holds.
        let right = terms.holds().find_map(|(at, _)| terms.hold_reference(at).right_spelling());
        match right {
            Some(right) => Err(Error::BadInput(format!(
                "the name gives a hold another spelling of {right}, which names an ISO 20022 \
                 transaction; choose a name that is no BIC"
            ))),
            None => Ok(terms),
        }
    }

    /// As [`Self::draw`], with the legs of a CSV file.
    pub fn from_csv(network: Hash, name: &str, settler: AccountId, csv: &Path) -> Result<Self> {
        let columns = Columns { required: &COLUMNS, quantity: Some("amount") };
        let legs = table::read(csv, columns, |row| {
            row.require_only(&COLUMNS)?;
            row.require_uncut(|last| last == "amount")?;
            Ok(Part { from: row.get("from")?, to: row.get("to")?, amount: row.get("amount")? })
        })?;
        Self::draw(network, name, settler, legs)
    }

    pub fn read(path: &Path, network: Hash) -> Result<Self> {
        files::read_json::<Self>(path, "a file from `terms draw`")?.checked(network)
    }

    /// As [`Self::read`], from that file's bytes.
    pub fn parse(bytes: &[u8], network: Hash) -> Result<Self> {
        let terms = serde_json::from_slice::<Self>(bytes);
        let other = |it| Error::BadInput(format!("it is not a file from `terms draw`: {it}"));
        terms.map_err(other)?.checked(network)
    }

    fn checked(self, network: Hash) -> Result<Self> {
        self.name
            .parse::<ReferenceText>()
            .map_err(|it| Error::BadInput(format!("the name: {it}")))?;
        let cause = if self.network != network {
            "the terms are for another network"
        } else if self.legs.len() > Order::MAX_MEMBERS {
            "terms have at most 256 legs"
        } else if self.legs.iter().any(|it| it.amount == Amount(0)) {
            "a leg's amount is zero"
        } else if self.holds().next().is_none() {
            // Only an acceptance tells their bulk from a longer one.
            "terms need a payer other than their settler. For its own payments, use `pay --atomic`"
        } else {
            return Ok(self);
        };
        Err(Error::bad_input(cause))
    }

    pub fn name(&self) -> &str {
        self.name.trim()
    }

    pub fn settler(&self) -> AccountId {
        self.settler
    }

    /// Each leg after its number.
    pub fn legs(&self) -> impl Iterator<Item = (u64, Part)> {
        (1..).zip(self.legs.iter().copied())
    }

    /// The legs that need a hold.
    pub fn holds(&self) -> impl Iterator<Item = (u64, Part)> {
        self.legs().filter(|(_, part)| part.from != self.settler)
    }

    /// The one leg that `payer` must hold, or the one with the number `leg`.
    pub fn hold_of(&self, payer: AccountId, leg: Option<u64>) -> Result<(u64, Part)> {
        let own =
            self.holds().filter(|(at, it)| it.from == payer && leg.is_none_or(|it| it == *at));
        match Vec::from_iter(own)[..] {
            [only] => Ok(only),
            [] => Err(Error::bad_input("the terms ask this account for no such hold")),
            _ => Err(Error::bad_input(
                "this account pays several legs, so name the leg of each hold",
            )),
        }
    }

    /// The order that reserves `part` for these terms alone.
    pub fn hold(&self, part: Part, blocks: u32) -> Action {
        let terms = Some(self.digest().into());
        Action::Hold { receiver: part.to, amount: part.amount, blocks, terms }
    }

    /// The place of the leg at which a settler that starts with `funds` runs short.
    fn first_unfunded(&self, funds: Amount) -> Option<usize> {
        let mut left = i128::from(funds.0);
        self.legs.iter().position(|Part { from, to, amount }| {
            let [paid, got] =
                [from, to].map(|it| i128::from(amount.0) * i128::from(*it == self.settler));
            let is_short = left < paid;
            left += got - paid;
            is_short
        })
    }

    pub fn hold_reference(&self, number: u64) -> ReferenceText {
        self.reference(&number.to_string())
    }

    fn reference(&self, ending: &str) -> ReferenceText {
        format!("{}/{ending}", self.name()).parse().expect("the name is checked")
    }

    /// It has no `created`, so its reference is used for ever in a dated account too.
    pub fn pledge(&self, number: u64, Part { from, to, amount }: Part) -> Pledge {
        Pledge {
            sender: from,
            reference: self.hold_reference(number).reference(),
            receiver: to,
            amount,
            details: Details::NONE,
        }
    }

    fn leg(&self, (number, part): (u64, Part)) -> Leg {
        match part.from == self.settler {
            true => Leg::Pay { receiver: part.to, amount: part.amount },
            false => Leg::Accept(self.pledge(number, part).into()),
        }
    }

    pub fn digest(&self) -> Hash {
        let legs = self.legs().map(|it| self.leg(it)).collect();
        keyturn_chain::Terms { sender: self.settler, legs }.digest()
    }
}
