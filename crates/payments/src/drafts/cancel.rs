//! Withdraws a draft, by orders that use up its references.

use keyturn_chain::{Amount, Outcome, Reason, Transfer};
use keyturn_client::{Fate, Light, Paid, Payment, Record, Search};

use super::document::{Document, Form, Line};
use super::request::longest_life;
use crate::{Error, Payroll, Result};

/// What became of the attempt to withdraw one payment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Withdrawal {
    /// It is proved that the payment has had no outcome, and never will.
    Done,
    /// This order had used the reference first. A hold that has ended has the outcome of its end.
    TooLate(Record),
    Unknown(keyturn_client::Error),
}

impl From<Paid> for Withdrawal {
    fn from(paid: Paid) -> Self {
        match paid {
            Paid::Now(record) | Paid::Before(record) | Paid::Conflict(record) => {
                let is_cancelled = record.outcome == Outcome::Rejected(Reason::Cancelled);
                if is_cancelled { Self::Done } else { Self::TooLate(record) }
            }
            Paid::Refused(keyturn_client::Error::TooOld) => Self::Done,
            Paid::Refused(error) => Self::Unknown(error),
        }
    }
}

impl Document {
    /// An unsigned draft that withdraws this one, and lasts as long as any order can.
    pub async fn cancellation(&self, light: &Light) -> Result<Self> {
        if self.format == Form::Early {
            // The chain would also cancel a reference that was paid before version 5.
            let cause = "only a draft of protocol version 5 can be withdrawn. An earlier one expires \
                         within a window, or is voided by that version or by any other order";
            return Err(Error::Refused(cause.into()));
        }
        light.require_live().await?;
        let (account, height) = light.account(self.sender).await.map_err(Error::of_sender)?;

        let change = self.rekey.as_ref().map(|it| it.reference);
        let change = change.or(self.claim.as_ref().map(|it| it.reference)).map(|reference| Line {
            line: 1,
            to: self.sender,
            amount: Amount(0),
            reference: reference.to_string(),
            memo: String::new(),
            created_ms: None,
            act: None,
        });
        let empty = Self::empty(light, self.sender, account.keys, height);
        Ok(Self {
            cancel: true,
            last_valid: height + longest_life(light),
            payments: self
                .payments
                .iter()
                .map(|line| Line { act: None, ..line.clone() })
                .chain(change)
                .collect(),
            ..empty
        })
    }

    /// Sends the `transfers` of a cancellation, and returns what became of each of its rows.
    pub async fn withdraw(
        &self,
        light: &Light,
        payroll: &Payroll,
        transfers: Vec<Transfer>,
        mut on_result: impl FnMut() + Send,
    ) -> Result<Vec<Withdrawal>> {
        let search = self.search(&transfers, light.genesis().window_blocks);
        let paid = self.send(light, &payroll.payments, transfers, &mut |_, _| on_result()).await?;
        let mut ends = Vec::from_iter(paid.into_iter().map(Withdrawal::from));
        self.heed_other_names(light, payroll, &search, &mut ends).await?;
        for end in &mut ends {
            if let Withdrawal::TooLate(first) = end {
                first.outcome = light.end_of(first).await?.map_or(first.outcome, |it| it.outcome);
            }
        }
        Ok(ends)
    }

    /// A cancellation takes only the draft's own spelling, so the payment may have been made under another.
    async fn heed_other_names(
        &self,
        light: &Light,
        payroll: &Payroll,
        search: &Search,
        ends: &mut [Withdrawal],
    ) -> Result<()> {
        let (mut named, mut open) = (Vec::new(), Vec::new());
        for ((row, order), end) in payroll.rows.iter().zip(&payroll.payments).zip(ends) {
            let names = light.names(&row.reference);
            let has_others = !names.usual_in_log().is_empty() || names.namesake().is_some();
            let is_unpaid = match &*end {
                Withdrawal::Done => true,
                Withdrawal::TooLate(first) => first.outcome.is_rejected(),
                Withdrawal::Unknown(_) => false,
            };
            if has_others && is_unpaid {
                named.push(Payment { name: row.reference.clone().into(), ..order.clone() });
                open.push(end);
            }
        }
        if named.is_empty() {
            return Ok(());
        }
        let attempts = light.known_attempts(self.sender, &named, search).await;
        for (end, fate) in open.into_iter().zip(attempts.map_err(Error::of_search)?.fates) {
            match fate {
                Fate::Taken(paid) if !paid.outcome.is_rejected() => {
                    *end = Withdrawal::TooLate(paid)
                }
                Fate::Hidden(cause) => *end = Withdrawal::Unknown(cause),
                _ => {}
            }
        }
        Ok(())
    }
}
