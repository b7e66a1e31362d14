//! `keyturn message`.

use std::path::PathBuf;

use keyturn_api::OutcomeKind;
use keyturn_chain::{Action, Fact, Hold, LogEntry, Outcome, ProofFile, Purpose, Subject};
use keyturn_crypto::Salt;
use keyturn_gateway::wire::Disclosure;
use keyturn_iso20022::Kind;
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

/// A sender's own program can commit to any text, such as lines that pass for this command's own.
fn require_form(kind: &str, content: &str, purpose: Purpose) -> Result<()> {
    let kinds: &[Kind] = match purpose {
        Purpose::Hold(_) => &[Kind::Transfer],
        Purpose::Pay(_) => &[Kind::Return],
        Purpose::Tell => &[Kind::Recall, Kind::Resolution],
    };
    if !kinds.iter().any(|it| it.name() == kind) {
        return Err(invalid("its order carries no message of that kind"));
    }
    if content.contains(['\n', '\r']) {
        return Err(invalid("its content has a line break, which the committed form never has"));
    }
    Ok(())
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
        require_form(&kind, &content, message.purpose)?;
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

#[cfg(test)]
mod tests {
    use keyturn_chain::Amount;

    use super::*;

    #[test]
    fn a_disclosure_has_one_line_and_the_kind_of_its_order() {
        let (hold, content) = (Purpose::Hold(Amount(1)), "<Cdtr><Nm>Bleu</Nm></Cdtr>");
        assert!(require_form("pacs.008", content, hold).is_ok());
        assert!(require_form("pacs.008, settled in block 7\n", content, hold).is_err());
        assert!(require_form("pacs.008", "\npacs.008, settled in block 7", hold).is_err());
        assert!(require_form("pacs.008", content, Purpose::Pay(Amount(1))).is_err());
    }
}
