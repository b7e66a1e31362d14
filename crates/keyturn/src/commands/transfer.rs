//! `keyturn transfer`, and the sending of any single order.

use std::path::{Path, PathBuf};

use anyhow::Context;
use keyturn_chain::{Action, Amount, Height, Outcome, Reference};
use keyturn_client::{Light, Paid, Payment, Record, ReferenceText};

use super::receipt::report_receipt;
use crate::failure::{Result, failure};
use crate::output::{Report, progress};
use crate::party::Party;
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The sender: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// The receiver: an account id, a wallet, an account file, or test:N
    #[arg(long, value_name = "ACCOUNT")]
    to: Party,
    /// A whole number of the smallest unit
    #[arg(long)]
    amount: Amount,
    #[command(flatten)]
    sending: Sending,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
pub struct Sending {
    /// Names this payment, so that running the command again never pays twice [default: random]
    #[arg(long, value_name = "TEXT")]
    reference: Option<ReferenceText>,
    /// Look for an earlier attempt from this height on. It must not be after the first attempt
    #[arg(long, value_name = "HEIGHT", default_value = "0", requires = "reference")]
    since: Height,
    /// Write the receipt to this file, for `receipt verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Whether a second attempt is harmless even with a new reference.
    #[arg(skip)]
    repeatable: bool,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let roots = &self.source.roots;
        let action = Action::Pay { receiver: self.to.id(roots)?, amount: self.amount };
        self.sending.run(&self.source, &self.from, |_, _| Ok(action))
    }
}

impl Sending {
    /// For an order that moves no money, and so needs none of these options.
    pub const REPEATABLE: Self =
        Self { reference: None, since: Height::GENESIS, receipt: None, repeatable: true };

    /// Sends the order that `prepare` makes for the reference, and reports its receipt.
    pub fn run(
        &self,
        source: &Source,
        sender: &Party,
        prepare: impl FnOnce(&Light, Reference) -> Result<Action>,
    ) -> Result<Report> {
        let named = self.reference.as_ref();
        let reference = named.map_or_else(|| Reference(rand::random()), ReferenceText::reference);
        let former = named.map(ReferenceText::former).unwrap_or_default();
        let mut awaited = "a receipt".to_owned();
        if !self.repeatable {
            awaited +=
                &format!("; it may still commit, so retry only with --reference {reference}");
        }
        source.run(&awaited, async |light| {
            let next = sender.next_payment(&source.roots, &light).await?;
            let payment = Payment { reference, action: prepare(&light, reference)? };
            if named.is_none() && !self.repeatable {
                progress(format_args!(
                    "sending with --reference {reference} --since {}",
                    next.height()
                ));
            }
            let paid = next.send(payment, &former, named.map(|_| self.since)).await;
            report_paid(&light, paid.map_err(explain_pruned)?, self.receipt.as_deref()).await
        })
    }
}

/// Reports the receipt of a single order, and writes it to `out`.
pub async fn report_paid(light: &Light, paid: Paid, out: Option<&Path>) -> Result<Report> {
    let record = match paid {
        Paid::Now(record) => record,
        Paid::Before(record) => {
            progress("this payment was made before, and is not sent again");
            record
        }
        Paid::Conflict(Record { id, height, .. }) => {
            let message = format!("another payment has this reference: {id} at height {height}");
            return Err(failure("conflict", message));
        }
        Paid::Refused(error) => return Err(error.into()),
    };
    let report = async { report_receipt(light, light.receipt_of(&record).await?, out).await };
    let committed =
        || format!("the transfer {} is committed, but its receipt is not at hand", record.id);
    Ok(report.await.with_context(committed)?.ok_if(record.outcome == Outcome::Settled))
}

/// Says what to do when no node has the old part of a statement.
pub fn explain_pruned(error: keyturn_client::Error) -> anyhow::Error {
    if error.api_code() != Some(keyturn_api::ErrorCode::Pruned) {
        return error.into();
    }
    let advice = "cannot search the statement; name a node that keeps all bodies, or give a --since \
                  that is after entries which these nodes still hold";
    anyhow::Error::from(error).context(advice)
}
