//! `keyturn payment sign`, and what a holder checks before signing.

use std::path::PathBuf;

use keyturn_chain::{AccountId, Height, Order};
use keyturn_client::{Attempt, Error, Light, Signed, Wallet};
use keyturn_signer::local_store;

use super::document::Document;
use super::summary::Summary;
use crate::commands::pay::file::{Expected, Payroll};
use crate::commands::pay::results::LISTED_ROWS;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::output::{Report, progress};
use crate::party::Party;
use crate::source::Source;

#[derive(Debug, clap::Args)]
pub struct Sign {
    /// A file from `payment draft`
    file: PathBuf,
    /// The wallet of the sender or of one of its holders, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Do not have the named nodes check the draft of an account with several holders
    #[arg(long)]
    offline: bool,
    /// Sign unchecked references that this holder has signed before. Use it on a draft of your own
    #[arg(long)]
    again: bool,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    source: Source,
}

impl Sign {
    pub fn run(self) -> Result<Report> {
        let (out, roots) = (Destination::new(&self.out)?, &self.source.roots);
        let (mut document, payroll) = Document::read(&self.file)?;
        self.expected.check(&payroll)?;
        let (genesis, sender) = (roots.genesis()?, document.sender);
        document.require_network(genesis.hash())?;
        let is_sole = document.keys.sole().is_some() && document.new_keys().is_none();
        // An account that was given another wallet's keys has an id of its own.
        if is_sole && ![sender, AccountId::of_owner(&document.keys)].contains(&self.from.id(roots)?)
        {
            let cause = format!("the payments are from another account, {sender}");
            return Err(failure(BAD_INPUT, cause));
        }
        if document.after.is_none() && document.keys.sole().is_none() {
            // Its drafter could date it so that it wakes after the payment was made another way.
            let cause = "a draft of a joint account must be long, and this one has no `after`";
            return Err(failure(BAD_INPUT, cause));
        }
        if document.after.is_none()
            && document.last_valid > document.unpaid_through + genesis.window_blocks
        {
            let cause =
                "they would be valid for longer than a reference is held, and could be paid twice";
            return Err(failure(BAD_INPUT, cause));
        }
        let keyring = match &self.from {
            Party::Path(file) if !file.is_dir() => {
                let cause =
                    format!("{} is no wallet; give the directory with the keys", file.display());
                return Err(failure(BAD_INPUT, cause));
            }
            Party::Path(wallet) => {
                local_store(wallet).and_then(|keys| keys.keyring()).code(BAD_INPUT)?
            }
            other => other.keyring(roots)?,
        };
        let seconds_left = if is_sole { None } else { self.check(&document, &payroll)? };
        let signers = document.approvals.signers(&document.keys);
        document.sign(&payroll, &keyring)?;
        let is_new_holder = signers != document.approvals.signers(&document.keys);
        if let Party::Path(wallet) = &self.from {
            let signed = Wallet::open(wallet)?.signed_for(document.network, sender);
            if is_new_holder && seconds_left.is_none() && !self.again {
                refuse_second_approval(&signed, &payroll)?;
            }
            note_signing(&signed, &document, &payroll)?;
        }
        out.write_json(&document)?;
        let (document, payroll, genesis) = (&document, &payroll, &genesis);
        Summary { document, payroll, genesis, seconds_left }.report("signed", LISTED_ROWS)
    }

    /// Refuses a draft that the chain proves wrong. If it proves it right, gives its seconds left.
    fn check(&self, document: &Document, payroll: &Payroll) -> Result<Option<u64>> {
        if self.offline || !self.source.has_nodes() {
            return Ok(None);
        }
        let check = async |light: Light| Ok(verdict(&light, document, payroll).await?);
        match self.source.run("the account", check) {
            Ok(verdict) => verdict.map(Some),
            Err(error) => {
                progress(format_args!("warning: the nodes cannot check this draft: {error:#}"));
                Ok(None)
            }
        }
    }
}

/// The seconds that a right draft has left, or why it is wrong. Nothing in it is taken on trust.
async fn verdict(
    light: &Light,
    document: &Document,
    payroll: &Payroll,
) -> Result<Result<u64>, Error> {
    let Document { sender, after, last_valid, .. } = *document;
    let (mut account, mut height) = light.account(sender).await?;
    if height < document.unpaid_through {
        // The drafter's node may be a moment ahead of these.
        tokio::time::sleep(2 * light.block_time()).await;
        (account, height) = light.account(sender).await?;
    }
    // A hash that is still to come could follow another draft of the same payments.
    if after.is_some_and(|after| after != account.sent().hash) {
        let cause = "the account has sent another order since this draft, or this very one; a new \
                     draft leaves out what is paid";
        return Ok(Err(failure("voided", format_args!("it is void: {cause}"))));
    }
    if document.claim.is_none() && document.keys != account.keys {
        return Ok(Err(failure(BAD_INPUT, "the account has other keys or holders than it names")));
    }
    if last_valid <= height {
        return Ok(Err(failure(
            "expired",
            format!("it was valid through height {last_valid}; draft it again"),
        )));
    }
    let windows = if after.is_some() { Order::LONG_WINDOWS } else { 1 };
    if last_valid > height + windows * light.genesis().window_blocks {
        let cause = "it is dated so far ahead that it would lie dormant, and wake later";
        return Ok(Err(failure(BAD_INPUT, cause)));
    }
    if !payroll.rows.is_empty() {
        let search = light.search_of(sender, Height::GENESIS);
        let (earlier, _) = light.earlier_attempts(sender, payroll.payments(&search)).await?;
        if let Some(place) = earlier.iter().position(Option::is_some) {
            let reference = payroll.rows[place].reference.as_str();
            let cause = format!("the account has used the reference {reference:?} already");
            return Ok(Err(failure(
                "conflict",
                format_args!("{cause}, so it would be paid twice"),
            )));
        }
    }
    Ok(Ok(light.block_time().mul_f64(last_valid.since(height) as f64).as_secs()))
}

/// That an unchecked draft's payments are unpaid is its drafter's word, and one holder must not be able to have
/// another approve a payment twice.
fn refuse_second_approval(signed: &Signed, payroll: &Payroll) -> Result<()> {
    let references = payroll.payments.iter().map(|payment| payment.reference);
    let Some(Attempt { reference, .. }) =
        signed.missed(references, Height(u64::MAX)).code(BAD_INPUT)?
    else {
        return Ok(());
    };
    let cause = format!(
        "this wallet has signed the reference {reference} in another draft, so it may be paid. Name \
         nodes that can check this draft, or make it yourself and sign it with --again"
    );
    Err(failure(BAD_INPUT, cause))
}

/// Refuses a draft whose search started after one of this wallet's own signatures, and records the rest.
fn note_signing(signed: &Signed, document: &Document, payroll: &Payroll) -> Result<()> {
    let references = || payroll.payments.iter().map(|payment| payment.reference);
    let missed = signed.missed(references(), document.since).code(BAD_INPUT)?;
    if let Some(Attempt { reference, after }) = missed {
        return Err(failure(
            BAD_INPUT,
            format_args!(
                "this wallet signed the reference {reference} after height {after}, and the draft looked \
             for it only from {}, so it may be paid. Draft again with --since {after}",
                document.since
            ),
        ));
    }
    if !signed.add(references(), document.unpaid_through).code(BAD_INPUT)? {
        progress("warning: the wallet is read-only, so it keeps no record of these payments");
    }
    Ok(())
}
