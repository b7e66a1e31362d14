//! `keyturn receipt`.

mod describe;

use std::fmt::Display;
use std::path::PathBuf;

use anyhow::Context;
use keyturn_api::OutcomeKind;
use keyturn_chain::{
    AccountId, Action, Amount, CheckpointStatus, End, Fact, Height, LogEntry, LogFact, LogReceipt,
    Order, Outcome, ProofFile, Purpose, Receipt, Reference, Subject, Support, TransferId, Trust,
    Verdict,
};
use keyturn_client::{HoldState, Light, Lookup, Paid, Record, ReferenceText};
use keyturn_names::{Names, is_of_transaction};
use keyturn_payments::judge;
use serde_json::{Value, json};

use self::describe::{
    describe, describe_order, describe_outcome, outcome_in_block, payer_of, with_header,
};
pub use self::describe::{describe_action, describe_details, detail_lines};
use crate::destination::Destination;
use crate::failure::{Result, failure};
use crate::files;
use crate::output::{Report, progress};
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
    /// Exit with 0 also if the transfer paid nobody, such as one that is rejected or only held
    #[arg(long)]
    allow_rejected: bool,
}

impl Expected {
    /// Fails if `subject` is of another payment, and otherwise says whether its outcome will do.
    fn judge(&self, subject: &Subject, roots: &Roots) -> Result<bool> {
        if let Some(to) = &self.to {
            require_same("receiver", payment_of(subject)?.0, to.id_alone(roots)?)?;
        }
        if let Some(amount) = self.amount {
            require_same("amount", payment_of(subject)?.1, amount)?;
        }
        let is_rejected = record_of(subject).is_some_and(|it| it.outcome != Outcome::Settled);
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
            let (id, search) = (sender.id(&self.source.roots)?, sender.search(self.since)?);
            match light
                .outcomes_as(id, text, &search)
                .await
                .map_err(keyturn_payments::Error::of_search)?
            {
                (Lookup::Found(receipt), all) => {
                    self.report(&light, Subject::Transfer(receipt), all, out.as_ref()).await
                }
                (Lookup::Logged(receipt), all) => {
                    self.report(&light, self.named(*receipt)?, all, out.as_ref()).await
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

    async fn report(
        &self,
        light: &Light,
        subject: Subject,
        all: Option<Vec<Record>>,
        out: Option<&Destination>,
    ) -> Result<Report> {
        let record = record_of(&subject).expect("a look-up finds no bare block");
        let ends_a_hold = order_of(&subject).is_ok_and(|order| order.pledge(0).is_some());
        if ends_a_hold && (self.expected.to.is_some() || self.expected.amount.is_some()) {
            let cause = "this reference ended a hold, and is not that of the payment";
            return Err(failure("invalid", cause));
        }
        let ok = self.expected.judge(&subject, &self.source.roots)?;
        let report = async |out: Option<&Destination>| {
            let described = describe_and_write(light, subject, out).await?;
            Ok(Self::report_all(light, described, record, all).await?.ok_if(ok))
        };
        let report = with_end_of_hold(light, &record, out, report).await?;
        let ok = report.is_ok() || self.expected.allow_rejected;
        Ok(report.ok_if(ok))
    }

    /// The log proves an outcome, and the payment only to whoever names all of it.
    fn named(&self, mut receipt: LogReceipt) -> Result<Subject> {
        let LogEntry { key, height, transfer: id, outcome, .. } = receipt.proof.entry;
        let (Expected { to, amount, .. }, sender) = (&self.expected, receipt.proof.sender_id());
        if let (Some(to), &Some(amount)) = (to, amount) {
            let pay = Action::Pay { receiver: to.id_alone(&self.source.roots)?, amount };
            receipt = receipt.naming(&Order::new(sender, key.reference, height, pay));
        }
        if receipt.order.is_none() && (to.is_some() || amount.is_some()) {
            let cause = format!(
                "the transfer {id} was {}, but no node has that block, and --to and --amount do \
                 not give its id",
                outcome_in_block(outcome, height)
            );
            return Err(failure("pruned", cause));
        }
        Ok(Subject::Logged(receipt.into()))
    }

    /// Before protocol version 5, or in a dated account, a reference can have further outcomes.
    async fn report_all(
        light: &Light,
        (mut fields, mut text): (Value, String),
        shown: Record,
        all: Option<Vec<Record>>,
    ) -> Result<Report> {
        fields["complete"] = json!(all.is_some());
        if all.is_none() {
            text +=
                "\nno node holds the whole statement, so this reference may have other outcomes";
        }
        let all = all.unwrap_or_else(|| vec![shown]);
        let mut outcomes = Vec::new();
        for record @ &Record { id, outcome, .. } in &all {
            let ((kind, reason), height) = (OutcomeKind::split(outcome), record.proved_height());
            let time = match height {
                Some(height) => light.time(height).await.ok(),
                None => None,
            };
            outcomes.push(json!({"id": id, "height": height, "time": time, "outcome": kind, "reason": reason}));
        }
        if all.len() > 1 {
            text += &format!("\nthis reference has had {} outcomes:", all.len());
            for record in all {
                text += &format!("\n  {} {}", record.id, describe_outcome(&record));
            }
        }
        fields["outcomes"] = outcomes.into();
        Ok(verified_report(light.checkpoint_status(), fields, text))
    }
}

impl Verify {
    pub fn run(self) -> Result<Report> {
        let proof = files::read_proof(&self.file)?;
        let (status, trust) = verify_proof(&proof, &self.roots)?;
        let header = proof.subject.header();
        let (mut fields, mut text) = describe(&proof.subject);
        if let Some(expected) = &self.reference {
            require_reference(&proof.subject, expected)?;
            fields["reference_text"] = json!(expected.as_str());
            text += &format!("\nthe reference is that of {:?}", expected.as_str());
        }
        if let Some(from) = &self.from {
            require_same("sender", name_of(&proof.subject)?.0, from.id(&self.roots)?)?;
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
        Ok(verified_report(status, fields, format_args!("{text}\nverified {how}")).ok_if(ok))
    }
}

/// Checks all of `proof`, and warns if it is not anchored.
pub fn verify_proof(proof: &ProofFile, roots: &Roots) -> Result<(CheckpointStatus, Trust)> {
    let mut trust = roots.trust_for(proof)?;
    proof.verify(&mut trust)?;
    let status = match proof.support {
        // No key can forge a hash path, so the checkpoint is never too old for one.
        Support::Checkpoint(_) => CheckpointStatus::of(trust.checkpoint(), None),
        Support::Certificate { .. } => trust.checkpoint_status(),
    };
    if let Some(warning) = status.warning() {
        progress(format_args!("warning: {warning}"));
    }
    Ok((status, trust))
}

fn record_of(subject: &Subject) -> Option<Record> {
    match subject {
        Subject::Transfer(receipt) => Some(Record::of(receipt)),
        Subject::Logged(receipt) => Some(Record::logged(&receipt.proof.entry)),
        Subject::Fact(fact) => Some(Record::logged(&fact.inclusion.entry)),
        Subject::Block(_) => None,
    }
}

fn is_rejected(subject: &Subject) -> bool {
    record_of(subject).is_some_and(|record| record.outcome.is_rejected())
}

/// The sender and the reference.
fn name_of(subject: &Subject) -> Result<(AccountId, Reference)> {
    match subject {
        Subject::Logged(it) if it.order.is_none() => {
            Ok((it.proof.sender_id(), it.proof.entry.key.reference))
        }
        _ => Ok(payer_of(&order_of(subject)?, is_rejected(subject))),
    }
}

fn order_of(subject: &Subject) -> Result<Order> {
    match subject {
        Subject::Logged(receipt) => receipt.order.clone().ok_or_else(|| {
            failure("invalid", "the file proves an outcome, but no receiver or amount")
        }),
        Subject::Transfer(receipt) => Ok(receipt.transfer.order.clone()),
        Subject::Fact(fact) => Ok(order_of_fact(fact)),
        Subject::Block(_) => Err(failure("invalid", "the file proves a block, and no transfer")),
    }
}

/// The log does not say which order has ended a hold, so one with the same effect stands for that.
fn order_of_fact(LogFact { fact, inclusion, .. }: &LogFact) -> Order {
    let (pledge, entry) = match fact {
        Fact::Order(order) => return order.clone(),
        Fact::End(pledge) => (pledge.clone(), &inclusion.entry),
    };
    let verdict = match entry.outcome {
        Outcome::Settled => Verdict::Accept,
        _ => Verdict::Decline(entry.reason_code()),
    };
    let order = End { pledge: pledge.clone(), verdict }.order(entry.height);
    let is_expiry = entry.outcome == Outcome::Expired;
    if is_expiry { Order { action: Action::Expire(pledge.into()), ..order } } else { order }
}

/// The receiver and the amount.
fn payment_of(subject: &Subject) -> Result<(AccountId, Amount)> {
    let order = order_of(subject)?;
    let names_a_payment = match &order.action {
        Action::Pay { .. } | Action::Open { .. } | Action::Hold { .. } => true,
        Action::Message(message) => message.purpose != Purpose::Tell,
        Action::Accept(_) => !is_rejected(subject),
        Action::End(end) => end.verdict == Verdict::Accept && !is_rejected(subject),
        _ => false,
    };
    if !names_a_payment {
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
    let (found, text) = (name_of(subject)?.1, expected.as_str());
    let names = Names::of(expected, Names::ANY_NETWORK);
    let is_named = match names.namesake() == Some(found) {
        true => order_of(subject).is_ok_and(|it| is_of_transaction(&it, Names::ANY_NETWORK)),
        false => names.all().contains(&found),
    };
    if !is_named {
        let cause = format_args!("the receipt has the reference {found}, not that of {text:?}");
        return Err(failure("invalid", cause));
    }
    Ok(())
}

/// The `report` of `record`, brought up to date if that made a hold which has ended since. It writes the
/// receipt to `out`, unless the hold is accepted: only the receipt of that acceptance shows a payment.
pub async fn with_end_of_hold(
    light: &Light,
    record: &Record,
    out: Option<&Destination>,
    report: impl AsyncFnOnce(Option<&Destination>) -> Result<Report>,
) -> Result<Report> {
    let end = light.end_of(record).await;
    let acceptance = end.iter().flatten().find(|it| it.outcome == Outcome::Settled).zip(out);
    let mut report = report(out.filter(|_| acceptance.is_none())).await?;
    if let Some((end, to)) = acceptance {
        let receipt = light.receipt_of(&Record::of_entry(end)).await?;
        let bytes = write_proof(light, Subject::Transfer(receipt.into()), to).await?;
        report = report
            .headed(&format!("wrote the receipt of its acceptance to {}", to.path().display()))
            .with_field("file", to.path().to_string_lossy())
            .with_field("bytes", bytes);
    }
    let unknown = || format!("the hold {} was made before, and may have ended", record.id);
    let Some(end) = end.with_context(unknown)? else { return Ok(report) };
    let (outcome, state) = (end.outcome, HoldState::Ended(end));
    Ok(report
        .headed(&format!("the hold is {} since block {}", state.name(), state.height()))
        .with_field("state", state.name())
        .with_field("outcome", judge(&Paid::Now(Record { outcome, ..*record })).0)
        .ok_if(outcome == Outcome::Settled))
}

/// Returns the size of the file.
async fn write_proof(light: &Light, subject: Subject, to: &Destination) -> Result<usize> {
    let bytes = light.prove(subject).await?.to_bytes();
    to.write(&bytes)?;
    Ok(bytes.len())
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
    Ok(verified_report(light.checkpoint_status(), fields, text))
}

pub async fn describe_and_write(
    light: &Light,
    subject: Subject,
    out: Option<&Destination>,
) -> Result<(Value, String)> {
    record_of(&subject).inspect(|record| light.note_acknowledged(record.height));
    let (mut fields, mut text) = describe(&subject);
    if let Subject::Logged(receipt) = &subject {
        let record = Record::logged(&receipt.proof.entry);
        (fields, text) = with_block(light, (fields, text), &record).await;
    }
    if let Some(to) = out {
        let (bytes, path) = (write_proof(light, subject, to).await?, to.path());
        text += &format!("\nwrote {} ({bytes} bytes)", path.display());
        (fields["file"], fields["bytes"]) = (json!(path.to_string_lossy()), json!(bytes));
    }
    Ok((fields, text))
}

/// Reports the verified outcome of a payment whose block no node has. It is `order` but for its life.
pub async fn report_without_receipt(light: &Light, order: Order, record: &Record) -> Report {
    let (fields, text) = with_block(light, describe_order(order, record), record).await;
    verified_report(light.checkpoint_status(), fields, text)
}

/// Adds the hash and the time of the block of `record`, if a node still proves its header.
async fn with_block(light: &Light, described: (Value, String), record: &Record) -> (Value, String) {
    if let Some(height) = record.proved_height()
        && let Ok(header) = light.header(height).await
    {
        return with_header(described, &header);
    }
    described
}
