//! Sends any single order, and reports its receipt.

use anyhow::Context;
use futures_util::FutureExt;
use keyturn_chain::{Action, Height, Order, Outcome, Reason, Subject};
use keyturn_client::Error::TooOld;
use keyturn_client::{
    Client, Light, Name, Paid, PayOptions, Payment, Record, ReferenceText, Standing, Teller,
    Together, Wallet,
};
use keyturn_payments::{Error, judge};
use std::path::PathBuf;

use super::interruptible;
use super::receipt::{report_receipt, report_subject, report_without_receipt, with_end_of_hold};
use super::unfinished::Unfinished;
use crate::destination::Destination;
use crate::failure::{Result, USAGE, code_of, failure};
use crate::output::{Report, progress};
use crate::party::Party;
use crate::paying::{DetailOptions, warn_of_frozen};
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Sending {
    /// Names this payment, so that running the command again never pays twice. A payment
    /// needs this or --again, unless it is from a test account
    #[arg(long, value_name = "TEXT", value_parser = ReferenceText::ordinary)]
    pub reference: Option<ReferenceText>,
    /// Draw a new reference, so that each run is another payment
    #[arg(long, conflicts_with = "reference")]
    pub again: bool,
    #[command(flatten)]
    pub details: DetailOptions,
    /// Write the receipt to this file, for `receipt verify`
    #[arg(long, value_name = "FILE")]
    pub receipt: Option<PathBuf>,
}

impl Sending {
    /// Sends an order for `action`, and reports its receipt.
    pub fn run(&self, source: &Source, sender: &Party, action: Action) -> Result<Report> {
        let out = Destination::optional(self.receipt.as_deref())?;
        let named = self.reference.as_ref();
        require_named(sender, &action, named.is_some() || self.again)?;
        let mut in_doubt = None;
        let mut work = async |light: Light| {
            let unfinished = match (sender, &action) {
                (
                    Party::Path(wallet),
                    &(Action::Pay { receiver, amount } | Action::Hold { receiver, amount, .. }),
                ) => Some(Unfinished::new(
                    &light,
                    wallet,
                    Wallet::open(wallet)?.id,
                    receiver,
                    amount,
                )),
                _ => None,
            };
            let notes = unfinished.as_ref().filter(|_| named.is_none());
            // An outage must not hide the reference that finishes an earlier run.
            notes.map(Unfinished::require_none).transpose()?;
            let name = named.map_or_else(Name::drawn, |text| text.clone().into());
            let (reference, details) = (name.reference(), self.details.details());
            let payer = sender.payer(&source.roots, &light).await?;
            let teller = Teller::of_payer(&Client::start_briefly(light.clone()), payer);
            let payment = [Payment { details, ..Payment::new(name, action.clone()) }];
            teller.require_fit(&payment).await?;
            let running = notes.map(|it| it.begin(reference)).transpose()?;
            in_doubt = Some(reference);

            let order = payment[0].order(teller.account(), Height::GENESIS);
            if named.is_none() {
                progress(format_args!("sending with --reference {reference}"));
            }
            let search = Some(&sender.search(Height::GENESIS)?);
            let paid = teller.pay(&payment, PayOptions { search, ..Together::Alone.into() }).await;
            let paid = paid.map_err(Error::of_search)?.remove(0);
            let is_finished = paid == Paid::Refused(TooOld)
                || (named.is_some() && !matches!(paid, Paid::Refused(_)));
            let report = report_paid(&light, order, paid, out.as_ref()).await;
            let end = move || {
                unfinished.inspect(|it| it.end(reference));
                drop(running);
            };
            if report.is_err() && is_finished {
                end();
                return report;
            }
            Ok(report?.once_printed(end))
        };
        let sent = source.run("a receipt", async |light| {
            // A warning is worth no wait.
            let warning = check_receiver(&light, &action).then(|()| std::future::pending());
            tokio::select! {
                biased;
                never = warning => never,
                report = interruptible(work(light.clone())) => report,
            }
        });
        sent.map_err(|error| {
            let code = code_of(&error);
            // With no reference of the user's, the same command may be another payment.
            let is_cut_short = ["interrupted", "timeout"].contains(&code.as_str());
            // The text also finds the payment under a former spelling, which its hash does not.
            let name = match (named, in_doubt) {
                (Some(text), _) if is_cut_short => shell_word(text.as_given()),
                (None, Some(reference)) if code != TooOld.code() => reference.to_string(),
                (None, _) if is_cut_short => {
                    return failure(&code, format_args!("{error:#}. This run sent nothing"));
                }
                _ => return error,
            };
            let doubt = format!("it may still commit, so retry only with --reference {name}");
            failure(&code, format_args!("{error:#}; {doubt}"))
        })
    }
}

/// Only its sender knows whether a payment repeats an equal one (journal/bugs/unnamed-transfer-paid-twice.md).
pub fn require_named(sender: &Party, action: &Action, is_named: bool) -> Result<()> {
    let pays = matches!(action, Action::Pay { .. } | Action::Hold { .. });
    if is_named || !pays || matches!(sender, Party::Test(_)) {
        return Ok(());
    }
    let cause = "a payment needs a --reference of your own, such as its invoice's number, so that a \
                 repeat of the command pays nothing. With --again, each run is another payment";
    Err(failure(USAGE, cause))
}

/// `text` as one word for any POSIX shell. A message cannot hold control characters such as a
/// carriage return, so `printf` makes those.
fn shell_word(text: &str) -> String {
    let quote = |letter: char| match letter {
        '\'' => r"'\''".to_owned(),
        // A shell would drop a line's end from what `printf` gives.
        _ if letter.is_control() && letter != '\n' => {
            let octal = Vec::from_iter(letter.to_string().bytes().map(|it| format!("\\{it:03o}")));
            format!(r#"'"$(printf '{}')"'"#, octal.concat())
        }
        _ => letter.to_string(),
    };
    format!("'{}'", text.chars().map(quote).collect::<String>())
}

async fn check_receiver(light: &Light, action: &Action) {
    if let Action::Pay { receiver, .. } = *action
        && let Ok(Standing::Frozen) = light.said_standing(receiver).await
    {
        warn_of_frozen(receiver);
    }
}

/// Reports the receipt of a single payment, which is `order` but for its life, and writes it to `out`.
pub async fn report_paid(
    light: &Light,
    order: Order,
    paid: Paid,
    out: Option<&Destination>,
) -> Result<Report> {
    let is_earlier = matches!(paid, Paid::Before(_));
    let record = match paid {
        Paid::Now(record) | Paid::Before(record) => record,
        Paid::Conflict(Record { id, outcome, .. }) => {
            let message = match outcome {
                Outcome::Rejected(Reason::Cancelled) => {
                    format!("this reference is cancelled: {id}")
                }
                _ => format!("another payment has this reference: {id}"),
            };
            return Err(failure("conflict", message));
        }
        Paid::Refused(error) if error.api_code().is_none() => return Err(error.into()),
        Paid::Refused(error) => {
            let doubt = "its outcome is unknown, so repeat it only as it stands";
            return Err(anyhow::Error::from(error).context(doubt));
        }
    };
    let with_receipt = async |out: Option<&Destination>| match light.receipt_of(&record).await {
        Err(error) if error.is_pruned() && out.is_none() => {
            Ok(report_without_receipt(light, order, &record).await)
        }
        Err(error) if error.is_pruned() => {
            let logged = light.log_receipt(order.sender, order.reference).await.ok();
            let own = logged.filter(|it| it.proof.entry.transfer == record.id).ok_or(error)?;
            report_subject(light, Subject::Logged(own.naming(&order).into()), out).await
        }
        receipt => report_receipt(light, receipt?, out).await,
    };
    let outcome = judge(&Paid::Now(record)).0;
    let when = if is_earlier { " since before this run" } else { "" };
    let committed = || {
        format!(
            "the transfer {} is committed and {outcome}{when}, but its receipt is not at hand",
            record.id
        )
    };
    let report = async |out: Option<&Destination>| {
        let report = with_receipt(out).await.with_context(committed)?;
        Ok(report.with_field("earlier", is_earlier).ok_if(!record.outcome.is_rejected()))
    };
    if !is_earlier {
        return report(out).await;
    }
    let repeat = async |out: Option<&Destination>| {
        Ok(report(out).await?.headed("this payment was made before, and is not made again"))
    };
    with_end_of_hold(light, &record, out, repeat).await
}
