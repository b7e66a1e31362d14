//! `keyturn message`.

use std::path::PathBuf;

use keyturn_api::OutcomeKind;
use keyturn_chain::{Action, Fact, Hold, LogEntry, Outcome, ProofFile, Subject};
use keyturn_crypto::Salt;
use keyturn_gateway::wire::Disclosure;
use serde_json::json;

use super::receipt::verify_proof;
use crate::failure::{Result, failure};
use crate::files;
use crate::output::Report;
use crate::source::{Roots, verified_report};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Check offline that a disclosed message is the one to which its order has committed
    Verify(Verify),
}

#[derive(Debug, clap::Args)]
pub struct Verify {
    /// A file from a gateway's /v1/iso20022/messages/{id} or /v1/iso20022/disclose
    file: PathBuf,
    #[command(flatten)]
    roots: Roots,
}

fn invalid(cause: &str) -> anyhow::Error {
    failure("invalid", cause)
}

/// The fact of a proof file in hex, which is not verified yet.
fn fact_in(text: &str) -> Result<(ProofFile, Fact, LogEntry)> {
    let proof =
        ProofFile::from_bytes(&hex::decode(text).map_err(|_| invalid("a proof is not in hex"))?)?;
    let Subject::Fact(fact) = proof.subject.clone() else {
        return Err(invalid("a proof is of no entry of the log"));
    };
    Ok((proof, fact.fact, fact.inclusion.entry))
}

impl Command {
    pub fn run(self) -> Result<Report> {
        let Self::Verify(Verify { file, roots }) = self;
        let Disclosure { kind, content, salt, receipt, end } =
            files::read_json(&file, "a disclosed message")?;
        let (proof, fact, entry) = fact_in(&receipt)?;
        let (status, _) = verify_proof(&proof, &roots)?;
        let Fact::Order(order) = fact else { return Err(invalid("its receipt is of no order")) };
        let Action::Message(message) = &order.action else {
            return Err(invalid("its order has no message"));
        };
        let salt = keyturn_crypto::parse_hex(&salt)
            .map_err(|_| invalid("its salt is not 64 hex digits"))?;
        if Salt(salt).commit(&kind, &content) != message.commitment {
            return Err(invalid("this is not the message to which the order has committed"));
        }
        let mut last = entry;
        if let Some(end) = end {
            let (proof, fact, entry) = fact_in(&end)?;
            verify_proof(&proof, &roots)?;
            if Some(fact) != Hold::of(&order, last.height, 0).map(|it| Fact::End(it.pledge)) {
                return Err(invalid("its end is that of another hold"));
            }
            last = entry;
        }
        let ((outcome, reason), code) =
            (OutcomeKind::split(last.outcome), last.reason_code().to_string());
        let (from, to, amount) =
            (order.sender, message.receiver, message.purpose.amount().unwrap_or_default());
        let fields = json!({
            "ok": true, "kind": kind, "id": order.id(), "from": from, "to": to, "amount": amount,
            "reference": order.reference, "outcome": outcome, "reason": reason,
            "code": Some(&code).filter(|it| !it.is_empty()), "height": last.height, "content": content,
        });
        let state = [fields["outcome"].as_str().unwrap_or_default(), &code].join(" ");
        let open = if last.outcome == Outcome::Held {
            ", which does not show how the hold ends"
        } else {
            ""
        };
        let text = format!(
            "{kind}, {} in block {}{open}\nfrom       {from}\nto         {to}\namount     {amount}\nreference  {}\n\
             {content}\nthe order has committed to this message",
            state.trim(),
            last.height,
            order.reference,
        );
        Ok(verified_report(status, fields, text))
    }
}
