//! An order and its outcome, as fields and as lines of text.

use keyturn_api::{DetailsRecord, OutcomeKind, TransferSummary};
use keyturn_chain::{
    AccountId, Action, Amendment, Checkpoint, Details, Fact, Header, Height, LogReceipt, Order,
    Outcome, Pledge, Purpose, ReasonCode, Reference, Subject, Suspension, Transfer, Verdict,
};
use keyturn_client::{Paid, Record};
use keyturn_payments::judge;
use serde_json::{Value, json};

use super::order_of_fact;
use crate::period::format_time;

pub(super) fn describe(subject: &Subject) -> (Value, String) {
    match subject {
        Subject::Block(header) => {
            let (Checkpoint { height, hash }, time) = (Checkpoint::of(header), header.time_ms);
            let text = format!("block {height}: {hash}\ntime       {}", format_time(time));
            (json!({"height": height, "hash": hash, "time": time}), text)
        }
        Subject::Transfer(receipt) => {
            let order = receipt.transfer.order.clone();
            with_header(describe_order(order, &Record::of(receipt)), &receipt.header)
        }
        Subject::Logged(receipt) => describe_entry(receipt),
        Subject::Fact(fact) => {
            let record = Record::logged(&fact.inclusion.entry);
            let (mut fields, text) = describe_order(order_of_fact(fact), &record);
            if let Fact::Order(_) = fact.fact {
                return (fields, text);
            }
            (fields["id"], fields["ended_by"]) = (Value::Null, Value::Null);
            (fields, text.replacen(&format!("\nid         {}", record.id), "", 1))
        }
    }
}

fn describe_entry(LogReceipt { proof, order, .. }: &LogReceipt) -> (Value, String) {
    let record @ Record { id, height, outcome } = Record::logged(&proof.entry);
    if let Some(order) = order {
        return describe_order(order.clone(), &record);
    }
    let (sender, reference) = (proof.sender_id(), proof.entry.key.reference);
    let (said, (outcome, reason)) = (describe_outcome(&record), OutcomeKind::split(outcome));
    let fields = json!({
        "id": id, "sender": sender, "reference": reference, "outcome": outcome, "reason": reason,
        "height": height,
    });
    (fields, format!("{said}\nid         {id}\nfrom       {sender}\nreference  {reference}"))
}

pub(super) fn with_header((mut fields, text): (Value, String), header: &Header) -> (Value, String) {
    (fields["hash"], fields["time"]) = (json!(header.hash()), json!(header.time_ms));
    (fields, format!("{text}\ntime       {}", format_time(header.time_ms)))
}

/// Each detail that is there, with its name. A memo is quoted, so it cannot pass for another line.
pub fn describe_details(details: &Details) -> impl Iterator<Item = (&'static str, String)> {
    let DetailsRecord { memo, created, .. } = details.into();
    let created = created.map(|time| ("created", format_time(time)));
    created.into_iter().chain(memo.map(|text| ("memo", format!("{text:?}"))))
}

pub fn detail_lines(details: &Details) -> String {
    String::from_iter(describe_details(details).map(|(name, value)| format!("\n{name:<11}{value}")))
}

/// What `order` does, in lines of a name and a value.
pub fn describe_action(order: &Order) -> String {
    let (_, other, amount) = order.effect();
    let ends = |verb: &str, hold: &Pledge| {
        let Pledge { sender, reference, .. } = hold;
        format!(
            "{verb:<11}the hold {reference} of {sender}\nto         {other}\namount     {amount}{}",
            detail_lines(&hold.details)
        )
    };
    match &order.action {
        Action::Pay { .. } | Action::Bulk { .. } | Action::Atomic { .. } | Action::Dispatch(_) => {
            format!("to         {other}\namount     {amount}")
        }
        Action::Cancel => "cancels    its reference".to_owned(),
        Action::Hold { blocks, terms, .. } => {
            let bound =
                terms.as_ref().map(|terms| format!("\nbound to   {terms}")).unwrap_or_default();
            format!("holds for  {other}\namount     {amount}\nblocks     {blocks}{bound}")
        }
        Action::Accept(hold) => ends("accepts", hold),
        Action::Decline(hold) => ends("declines", hold),
        Action::Expire(hold) => ends("returns", hold),
        Action::End(end) => match end.verdict {
            Verdict::Accept => ends("accepts", &end.pledge),
            Verdict::Decline(ReasonCode::NONE) => ends("declines", &end.pledge),
            Verdict::Decline(code) => {
                format!("{}\nbecause    {code}", ends("declines", &end.pledge))
            }
        },
        Action::Message(message) => {
            let money = match message.purpose {
                Purpose::Pay(_) => format!("to         {other}\namount     {amount}"),
                Purpose::Hold(_) => format!("holds for  {other}\namount     {amount}"),
                Purpose::Tell => format!("tells      {other}"),
            };
            format!("{money}\nmessage    {}", message.commitment)
        }
        Action::Amend(amendment) => match &**amendment {
            Amendment::Add { agent, may_move, .. } => {
                let moves = if *may_move { "\nmoves it   from any other account" } else { "" };
                format!("lists      {other}\nas         {agent}{moves}")
            }
            Amendment::Remove(agent) => format!("removes    {agent}"),
            Amendment::Forget(agent) => format!("forgets    {agent}"),
            Amendment::Start => "starts     the register".to_owned(),
        },
        Action::Publish(it) => format!("publishes  the message key {}", it.key.fingerprint()),
        Action::Lock { is_locked: true, .. } => format!("locks      {other}"),
        Action::Lock { is_locked: false, .. } => format!("unlocks    {other}"),
        Action::Issue { .. } => format!("issues     {amount}"),
        Action::Redeem { .. } => format!("redeems    {amount}"),
        Action::Suspend { suspension: Suspension::None, .. } => format!("reinstates {other}"),
        Action::Suspend { suspension, .. } => {
            format!("suspends   {other}\nstops      {suspension}")
        }
        Action::Open { .. } => format!("opens      {other}\namount     {amount}"),
        Action::Rekey { keys, .. } | Action::Claim { keys, .. } => {
            format!(
                "new keys   {}",
                keys.suite().map_or("none".to_owned(), |suite| suite.to_string())
            )
        }
    }
}

/// The sender and the reference of the payment. For the end of a hold they are the hold's, since anyone
/// could otherwise show it for an invoice of their own. But anyone can have an end of a made-up hold rejected.
pub(super) fn payer_of(order: &Order, is_rejected: bool) -> (AccountId, Reference) {
    order.pledge(0).filter(|_| !is_rejected).map_or((order.sender, order.reference), Pledge::name)
}

pub(super) fn describe_order(
    order: Order,
    record @ &Record { id, .. }: &Record,
) -> (Value, String) {
    let (outcome, action) = (describe_outcome(record), describe_action(&order));
    let (sender, reference) = payer_of(&order, record.outcome.is_rejected());
    let ender =
        order.pledge(0).map(|_| json!({"sender": order.sender, "reference": order.reference}));
    let mut text = format!(
        "{outcome}\nid         {id}\nfrom       {sender}\n{action}\nreference  {reference}"
    );
    if ender.is_none() {
        text += &detail_lines(&order.details);
    }
    let mut fields = json!(TransferSummary::new(&Transfer::bare(order), record.outcome));
    (fields["id"], fields["height"]) = (json!(id), json!(record.proved_height()));
    if let Some(ender) = ender {
        (fields["sender"], fields["reference"], fields["ended_by"]) =
            (json!(sender), json!(reference), ender);
    }
    (fields, text)
}

pub(super) fn describe_outcome(record: &Record) -> String {
    match record.proved_height() {
        Some(height) => outcome_in_block(record.outcome, height),
        None => format!("{}, in a block that is pruned", judge(&Paid::Now(*record)).0),
    }
}

pub(super) fn outcome_in_block(outcome: Outcome, height: Height) -> String {
    match outcome {
        Outcome::Settled => format!("settled in block {height}"),
        Outcome::Held => format!("held in block {height}, which does not show how the hold ends"),
        Outcome::Declined => format!("declined in block {height}, so the held money is back"),
        Outcome::Expired => format!("expired in block {height}, so the held money is back"),
        Outcome::Delivered => format!("delivered in block {height}, which pays nobody"),
        Outcome::Rejected(reason) => format!("rejected in block {height}: {reason}"),
    }
}
