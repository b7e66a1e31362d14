//! `keyturn receipt`.

use std::fmt::Display;
use std::path::PathBuf;

use keyturn_api::{OutcomeKind, TransferSummary};
use keyturn_chain::{
    AccountId, Action, Amount, Checkpoint, Height, Order, Outcome, Receipt, Subject, Support,
    TransferId,
};
use keyturn_client::{Light, Lookup, Paid, Record, ReferenceText};
use keyturn_payments::judge;
use serde_json::{Value, json};

use crate::destination::Destination;
use crate::failure::{Result, failure};
use crate::files;
use crate::output::Report;
use crate::party::Party;
use crate::period::format_time;
use crate::source::{Roots, Source, verified_report};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Look up a transfer by its id, or by sender and reference
    Get(Get),
    /// Check a receipt file offline
    Verify(Verify),
}

#[derive(Debug, clap::Args)]
pub struct Get {
    /// The transfer's id
    #[arg(required_unless_present = "from", conflicts_with_all = ["from", "reference"])]
    id: Option<TransferId>,
    /// The sender
    #[arg(long, value_name = "ACCOUNT", requires = "reference")]
    from: Option<Party>,
    /// The sender's reference
    #[arg(long, value_name = "TEXT", requires = "from")]
    reference: Option<ReferenceText>,
    /// Search the sender's statement from this height on
    #[arg(long, value_name = "HEIGHT", default_value = "0", requires = "reference")]
    since: Height,
    /// Write the receipt to this file
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
pub struct Verify {
    /// A file from `transfer --receipt`, `receipt get` or `checkpoint prove`
    file: PathBuf,
    /// Fail unless the receipt is of a transfer with this reference
    #[arg(long, value_name = "TEXT")]
    reference: Option<ReferenceText>,
    /// Fail unless this account sent it
    #[arg(long, value_name = "ACCOUNT")]
    from: Option<Party>,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    pub roots: Roots,
}

/// What a receipt must say. A true receipt may be of any payment, since the payer chooses the reference.
#[derive(Debug, clap::Args)]
struct Expected {
    /// Fail unless it pays this account
    #[arg(long, value_name = "ACCOUNT")]
    to: Option<Party>,
    /// Fail unless it pays exactly this amount
    #[arg(long)]
    amount: Option<Amount>,
    /// Exit with 0 also if the ledger rejected the transfer, so that no money moved
    #[arg(long)]
    allow_rejected: bool,
}

impl Expected {
    /// Fails if `subject` is of another payment, and otherwise says whether its outcome will do.
    fn judge(&self, subject: &Subject, roots: &Roots) -> Result<bool> {
        if let Some(to) = &self.to {
            require_same("receiver", payment_of(subject)?.0, to.id(roots)?)?;
        }
        if let Some(amount) = self.amount {
            require_same("amount", payment_of(subject)?.1, amount)?;
        }
        let is_rejected =
            matches!(subject, Subject::Transfer(it) if it.outcome != Outcome::Settled);
        Ok(self.allow_rejected || !is_rejected)
    }
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Get(get) => get.run(),
            Self::Verify(verify) => verify.run(),
        }
    }
}

impl Get {
    fn run(self) -> Result<Report> {
        let out = Destination::optional(self.out.as_deref())?;
        self.source.run("the receipt", async |light| {
            let Some((sender, text)) = self.from.as_ref().zip(self.reference.as_ref()) else {
                let receipt = light.receipt(self.id.expect("clap requires an id or a sender"));
                let subject = Subject::Transfer(receipt.await?.into());
                let ok = self.expected.judge(&subject, &self.source.roots)?;
                return Ok(report_subject(&light, subject, out.as_ref()).await?.ok_if(ok));
            };
            let references = [vec![text.reference()], light.former(text)].concat();
            let (id, search) = (sender.id(&self.source.roots)?, sender.search(self.since)?);
            match light
                .outcomes(id, &references, &search)
                .await
                .map_err(keyturn_payments::Error::of_search)?
            {
                (Lookup::Found(receipt), all) => {
                    self.report(&light, receipt, all, out.as_ref()).await
                }
                (Lookup::Absent { through }, _) => {
                    let time = format_time(light.time(through).await?);
                    let range = format!("from height {} through {through}, of {time}", self.since);
                    let proved = "the statement proves that no transfer had this reference";
                    Err(failure("absent", format_args!("{proved} {range}")))
                }
            }
        })
    }

    /// A reference can be used again once its hold has lapsed, so one receipt may not be all.
    async fn report(
        &self,
        light: &Light,
        receipt: Box<Receipt>,
        all: Option<Vec<Record>>,
        out: Option<&Destination>,
    ) -> Result<Report> {
        let (id, height, outcome) =
            (receipt.transfer.order.id(), receipt.header.height, receipt.outcome);
        let subject = Subject::Transfer(receipt);
        let ok = self.expected.judge(&subject, &self.source.roots)?;
        let (mut fields, mut text) = describe_and_write(light, subject, out).await?;
        fields["complete"] = json!(all.is_some());
        if all.is_none() {
            text +=
                "\nno node holds the whole statement, so this reference may have other outcomes";
        }
        let all = all.unwrap_or_else(|| vec![Record { id, height, outcome }]);
        let mut outcomes = Vec::new();
        for record @ &Record { id, outcome, .. } in &all {
            let ((kind, reason), height) = (OutcomeKind::split(outcome), record.proved_height());
            let time = match height {
                Some(height) => Some(light.time(height).await?),
                None => None,
            };
            outcomes.push(json!({"id": id, "height": height, "time": time, "outcome": kind, "reason": reason}));
        }
        if all.len() > 1 {
            text += &format!("\nthis reference has had {} outcomes:", all.len());
            for record in all {
                let outcome = match record.proved_height() {
                    Some(height) => outcome_in_block(record.outcome, height),
                    None => format!("{}, in a block that is pruned", judge(&Paid::Now(record)).0),
                };
                text += &format!("\n  {} {outcome}", record.id);
            }
        }
        fields["outcomes"] = outcomes.into();
        Ok(verified_report(light.checkpoint(), fields, text).ok_if(ok))
    }
}

impl Verify {
    pub fn run(self) -> Result<Report> {
        let (mut trust, proof) = (self.roots.trust()?, files::read_proof(&self.file)?);
        let header = proof.verify(&mut trust)?;
        let (mut fields, mut text) = describe(&proof.subject);
        if let Some(expected) = &self.reference {
            require_reference(&proof.subject, expected)?;
            fields["reference_text"] = json!(expected.as_str());
            text += &format!("\nthe reference is that of {:?}", expected.as_str());
        }
        if let Some(from) = &self.from {
            require_same("sender", order_of(&proof.subject)?.sender, from.id(&self.roots)?)?;
        }
        let ok = self.expected.judge(&proof.subject, &self.roots)?;
        let (proved_by, how) = match proof.support {
            Support::Checkpoint(_) => ("hashes", "by hashes alone".to_owned()),
            Support::Certificate { .. } => {
                let mut carried = proof.handovers.iter().map(|handover| &handover.committee);
                let own = carried.find(|next| next.hash() == header.committee);
                let suite = own.unwrap_or(trust.schedule().committee_at(header.height)).suite;
                fields["suite"] = json!(suite);
                ("certificate", format!("by a certificate under {suite}"))
            }
        };
        (fields["ok"], fields["proved_by"]) = (json!(ok), json!(proved_by));
        Ok(verified_report(trust.checkpoint(), fields, format_args!("{text}\nverified {how}"))
            .ok_if(ok))
    }
}

fn order_of(subject: &Subject) -> Result<&Order> {
    match subject {
        Subject::Transfer(receipt) => Ok(&receipt.transfer.order),
        Subject::Block(_) => Err(failure("invalid", "the file proves a block, and no transfer")),
    }
}

/// The receiver and the amount.
fn payment_of(subject: &Subject) -> Result<(AccountId, Amount)> {
    let order = order_of(subject)?;
    if !matches!(order.action, Action::Pay { .. } | Action::Open { .. }) {
        return Err(failure("invalid", "the receipt is of an order that pays nobody"));
    }
    let (_, receiver, amount) = order.effect();
    Ok((receiver, amount))
}

fn require_same<T: PartialEq + Display>(name: &str, found: T, expected: T) -> Result<()> {
    if found != expected {
        let cause = format_args!("the receipt has the {name} {found}, not {expected}");
        return Err(failure("invalid", cause));
    }
    Ok(())
}

fn require_reference(subject: &Subject, expected: &ReferenceText) -> Result<()> {
    let (found, text) = (order_of(subject)?.reference, expected.as_str());
    let mut former = expected.former().into_iter().chain(expected.in_columns());
    if found != expected.reference() && !former.any(|it| it == found) {
        let cause = format_args!("the receipt has the reference {found}, not that of {text:?}");
        return Err(failure("invalid", cause));
    }
    Ok(())
}

/// Reports a verified receipt, and writes it to `out` with its proof.
pub async fn report_receipt(
    light: &Light,
    receipt: Receipt,
    out: Option<&Destination>,
) -> Result<Report> {
    report_subject(light, Subject::Transfer(receipt.into()), out).await
}

/// As [`report_receipt`], for a block too.
pub async fn report_subject(
    light: &Light,
    subject: Subject,
    out: Option<&Destination>,
) -> Result<Report> {
    let (fields, text) = describe_and_write(light, subject, out).await?;
    Ok(verified_report(light.checkpoint(), fields, text))
}

async fn describe_and_write(
    light: &Light,
    subject: Subject,
    out: Option<&Destination>,
) -> Result<(Value, String)> {
    let (mut fields, mut text) = describe(&subject);
    if let Some(to) = out {
        let bytes = light.prove(subject).await?.to_bytes();
        to.write(&bytes)?;
        let path = to.path();
        text += &format!("\nwrote {} ({} bytes)", path.display(), bytes.len());
        (fields["file"], fields["bytes"]) = (json!(path.to_string_lossy()), json!(bytes.len()));
    }
    Ok((fields, text))
}

fn describe(subject: &Subject) -> (Value, String) {
    let Checkpoint { height, hash } = Checkpoint::of(subject.header());
    let time = subject.header().time_ms;
    let Subject::Transfer(receipt) = subject else {
        let text = format!("block {height}: {hash}\ntime       {}", format_time(time));
        return (json!({"height": height, "hash": hash, "time": time}), text);
    };
    let order = &receipt.transfer.order;
    let mut fields = json!(TransferSummary::new(&receipt.transfer, receipt.outcome));
    (fields["height"], fields["hash"], fields["time"]) = (json!(height), json!(hash), json!(time));
    let outcome = outcome_in_block(receipt.outcome, height);
    let (_, other, amount) = order.effect();
    let action = match &order.action {
        Action::Pay { .. } | Action::Bulk { .. } => {
            format!("to         {other}\namount     {amount}")
        }
        Action::Cancel => "cancels    its reference".to_owned(),
        Action::Open { .. } => format!("opens      {other}\namount     {amount}"),
        Action::Rekey { keys, .. } | Action::Claim { keys, .. } => {
            format!(
                "new keys   {}",
                keys.suite().map_or("none".to_owned(), |suite| suite.to_string())
            )
        }
    };
    let (id, sender, reference) = (order.id(), order.sender, order.reference);
    (
        fields,
        format!(
            "{outcome}\nid         {id}\nfrom       {sender}\n{action}\nreference  {reference}\ntime       {}",
            format_time(time)
        ),
    )
}

fn outcome_in_block(outcome: Outcome, height: Height) -> String {
    match outcome {
        Outcome::Settled => format!("settled in block {height}"),
        Outcome::Rejected(reason) => format!("rejected in block {height}: {reason}"),
    }
}
