//! A draft in plain words: the payer, the payees, the amounts, who has signed, and how long it lasts.

use std::fmt::Write;
use std::path::PathBuf;

use keyturn_api::TransferSummary;
use keyturn_chain::{Action, Outcome, Transfer};
use keyturn_crypto::Owner;
use keyturn_payments::drafts::{Approvals, Cleared, Document, Form, Rekey};
use keyturn_payments::{Payroll, Row};
use serde_json::json;

use crate::commands::joint;
use crate::commands::receipt::{describe_action, describe_details};
use crate::failure::Result;
use crate::output::Report;
use crate::source::Roots;

const VOIDING: &str = "\nany other order of this account that comes first voids this file";

#[derive(Debug, clap::Args)]
pub struct Show {
    /// A file from `payment draft` or `payment sign`
    file: PathBuf,
    #[command(flatten)]
    roots: Roots,
}

pub struct Summary<'a> {
    pub document: &'a Document,
    pub payroll: &'a Payroll,
    /// What the signer has seen, if this is a signer's.
    pub cleared: Option<Cleared>,
}

impl Show {
    pub fn run(self) -> Result<Report> {
        let ((document, payroll), genesis) = (&Document::read(&self.file)?, &self.roots.genesis()?);
        document.require_network(genesis.hash())?;
        document.check_signatures(payroll)?;
        Summary { document, payroll, cleared: None }.report("it orders", usize::MAX)
    }
}

impl Summary<'_> {
    pub fn report(&self, verb: &str, most_rows: usize) -> Result<Report> {
        let Self { document, payroll, cleared, .. } = *self;
        let is_proved = cleared.is_some_and(Cleared::is_proved);
        let Document { sender, last_valid, keys, .. } = document;
        let (rows, total) = (payroll.rows.len(), payroll.total);
        let act = payroll.payments.first().filter(|_| document.format == Form::Act);
        let act = act.map(|act| act.order(*sender, *last_valid));
        let mut text = format!("from {sender}\n");
        for (row, payment) in payroll.rows.iter().zip(&payroll.payments).take(most_rows) {
            let Row { to, amount, reference, .. } = row;
            match &act {
                Some(order) => {
                    write!(text, "{}\nreference  {}", describe_action(order), reference.as_str())?
                }
                None => write!(text, "  to {to}  {amount:>16}  {}", reference.as_str())?,
            }
            if let (Action::Accept(hold), None) = (&payment.action, &act) {
                write!(text, "  from the hold {} of {}", hold.reference, hold.sender)?;
            }
            text.extend(
                describe_details(&payment.details).map(|(name, it)| format!("  {name} {it}")),
            );
            text.push('\n');
        }
        if rows > most_rows {
            writeln!(text, "  and {} more, which `keyturn payment show` lists", rows - most_rows)?;
        }
        match document.new_keys() {
            Some(new) => {
                let new = joint::describe(new).unwrap_or_else(|| joint::names(new)[0].to_string());
                write!(text, "{verb} a change of keys: the account and all its money go to {new}")?;
            }
            None if document.cancel => {
                write!(text, "{verb} the withdrawal of these {rows} payments, and moves no money")?
            }
            None if act.is_some() => write!(text, "{verb} this, and nothing else")?,
            None => write!(text, "{verb} {rows} payments, {total} in all")?,
        }
        text.extend(payroll.is_atomic().then_some("; all settle together, or none"));
        write!(text, "\nvalid through height {last_valid}, {}", self.life())?;
        text.extend(document.after.map(|_| VOIDING));
        if rows > 0 && !document.cancel {
            text += match is_proved {
                true if cleared.and_then(Cleared::seconds_left).is_none() => {
                    "\nit is proved that this file repeats no payment. Only nodes can tell whether \
                     these have been made since it was drafted"
                }
                true => "\nit is proved that none of these payments has been made",
                false if cleared.is_some() => {
                    "\nthese payments may have been made with another `created`. Only a signer that \
                     names nodes can tell"
                }
                false => "\n`payment sign` checks whether these payments have been made",
            };
        }
        let mut lacking = 0;
        if let Some(Rekey { keys, proofs, .. }) = &document.rekey {
            lacking += list_signers(&mut text, "new holder", keys, proofs)?;
            if lacking > 0 {
                text +=
                    "\nthe present holders sign after that, also those who sign now as new ones";
            }
        }
        if keys.sole().is_none() {
            lacking += list_signers(&mut text, "holder", keys, &document.approvals)?;
        } else if document.signatures.is_empty() && !document.is_empty() {
            text += "\nthe account's owner has yet to sign";
            lacking += 1;
        }
        if lacking == 0 {
            text += "\nit is ready for `keyturn payment submit`";
        }
        let action = match (&document.rekey, &document.claim) {
            (Some(_), _) => "rekey",
            (_, Some(_)) => "claim",
            _ if document.cancel => "cancel",
            _ => "pay",
        };
        let mut fields = json!({
            "sender": sender, "rows": rows, "total": total.to_string(),
            "signatures": document.signatures.len(), "last_valid": last_valid,
            "signed_by": document.approvals.signers(keys), "lacking": lacking,
            "checked": is_proved, "action": action, "atomic": payroll.is_atomic(),
        });
        if let Some(order) = act {
            fields["action"] =
                json!(TransferSummary::new(&Transfer::bare(order), Outcome::Settled).action);
        }
        if let Some(new) = document.new_keys() {
            fields["new_holders"] = json!(joint::names(new));
            fields["new_threshold"] = json!(new.threshold());
        }
        Ok(Report::new(&fields, text))
    }

    fn life(&self) -> String {
        let blocks = self.document.last_valid.since(self.document.unpaid_through);
        match self.cleared.and_then(Cleared::seconds_left) {
            Some(seconds) => format!("for about {} more", span(seconds)),
            // Operators may have changed the time between blocks, which only nodes can tell.
            None => format!("{blocks} blocks from its drafting, by its drafter's word"),
        }
    }
}

/// Names the holders of `owner` that have signed, and says how many more must.
fn list_signers(
    text: &mut String,
    role: &str,
    owner: &Owner,
    approvals: &Approvals,
) -> Result<usize> {
    let (signers, lacking) = (approvals.signers(owner), approvals.lacking(owner));
    signers.iter().try_for_each(|holder| write!(text, "\n{role} {holder} has signed"))?;
    if lacking > 0 {
        write!(text, "\n{lacking} more of the {} {role}s must sign", owner.holders().len())?;
    }
    Ok(lacking)
}

pub fn span(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} s"),
        120..7200 => format!("{} minutes", seconds / 60),
        _ => format!("{:.1} hours", seconds as f64 / 3600.0),
    }
}
