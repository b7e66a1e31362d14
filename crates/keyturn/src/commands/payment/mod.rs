//! `keyturn payment`: paying with keys that are never on a machine with a network, or that several
//! holders keep.

mod document;
mod holders;

use std::fmt::Write;
use std::path::PathBuf;

use keyturn_chain::{Amount, Format, Height, Order, Reference};
use keyturn_client::{
    AccountFile, Attempt, Client, Light, Payments, ReferenceText, Search, Signed, Wallet,
};
use keyturn_crypto::{Owner, Rule};
use keyturn_signer::local_store;
use serde_json::json;

use self::document::{Document, Line, Rekey};
use self::holders::Approvals;
use super::account::joint;
use super::pay::file::{Expected, Payroll, Row};
use super::pay::forecast::Forecast;
use super::pay::results::{LISTED_ROWS, Results};
use super::transfer::{explain_pruned, report_paid};
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::output::{Report, progress};
use crate::party::Party;
use crate::source::{Roots, Source, verified_report};

/// How long the holders of a joint account have to sign, unless the draft says otherwise.
const JOINT_HOURS: u32 = 24;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write the payments that have not been made yet to a file, unsigned. It needs no key
    Draft(Draft),
    /// Show such a file, and add one holder's signatures. It asks no node
    Sign(Sign),
    /// Send a signed file, and wait for the verified receipts. It is safe to run again
    Submit(Submit),
}

#[derive(Debug, clap::Args)]
pub struct Draft {
    /// CSV with the columns to,amount,reference
    #[arg(required_unless_present_any = ["to", "new_keys"], conflicts_with_all = ["to", "amount", "reference"])]
    file: Option<PathBuf>,
    /// The sender: an account id, an account file, a wallet, or test:N
    #[arg(long, value_name = "ACCOUNT")]
    from: Party,
    /// The receiver of a single payment
    #[arg(long, value_name = "ACCOUNT", requires_all = ["amount", "reference"])]
    to: Option<Party>,
    /// Its amount
    #[arg(long, requires = "to")]
    amount: Option<Amount>,
    /// Its reference
    #[arg(long, value_name = "TEXT", requires = "to")]
    reference: Option<ReferenceText>,
    /// In place of payments, give the account the keys or the holders of this account.json
    #[arg(long, value_name = "FILE", conflicts_with_all = ["file", "to"])]
    new_keys: Option<PathBuf>,
    /// Stay valid this long, or for 512 windows if that is less. Any other order of the account
    /// then voids the draft [default: 24 for several holders, else one window]
    #[arg(long, value_name = "HOURS", value_parser = clap::value_parser!(u32).range(1..))]
    valid_hours: Option<u32>,
    /// Look for earlier attempts from this height on. It must not be after the first attempt
    #[arg(long, value_name = "HEIGHT", default_value = "0")]
    since: Height,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    source: Source,
}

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
    /// Sign references that this holder has signed in another draft. Use it on a draft of your own
    #[arg(long)]
    again: bool,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    roots: Roots,
}

#[derive(Debug, clap::Args)]
pub struct Submit {
    /// A file from `payment sign`
    file: PathBuf,
    /// Write each payment's outcome to this CSV file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    #[command(flatten)]
    source: Source,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Draft(draft) => draft.run(),
            Self::Sign(sign) => sign.run(),
            Self::Submit(submit) => submit.run(),
        }
    }
}

impl Draft {
    fn run(self) -> Result<Report> {
        let (mut payroll, mut out) = (Payroll::default(), Destination::new(&self.out)?);
        if let Some(path) = &self.file {
            out = out.apart_from(path)?;
            payroll = Payroll::read(path, self.from.id(&self.source.roots)?)?;
        }
        if let (Some(to), Some(amount), Some(reference)) = (&self.to, self.amount, &self.reference)
        {
            let (to, reference) = (to.id(&self.source.roots)?, reference.clone());
            payroll.push(Row { line: 1, reference, to, amount });
        }
        self.expected.check(&payroll)?;
        self.source.run("the nodes", async |light| self.write(&light, &payroll, &out).await)
    }

    async fn write(&self, light: &Light, payroll: &Payroll, out: &Destination) -> Result<Report> {
        let (sender, search) = (self.from.id(&self.source.roots)?, self.from.search(self.since)?);
        let forecast = Forecast::ask(light, payroll, sender, &search, &self.source).await?;
        if let Some((code, cause)) = forecast.obstacle(payroll) {
            return Err(failure(code, cause));
        }
        let (earlier, unpaid_through) = (forecast.ended(), forecast.through);
        let open = payroll.rows.iter().zip(&forecast.earlier).filter(|(_, paid)| paid.is_none());
        let payments: Vec<_> = open.map(|(row, _)| Line::of(row)).collect();
        let rekey = self.rekey(light, &forecast.keys)?;
        let long_blocks = self.long_blocks(light, &forecast.keys)?;
        let last_valid =
            long_blocks.map_or(light.last_valid(unpaid_through), |it| unpaid_through + it);
        let rows = payments.len();
        let total: u128 = payments.iter().map(|line| u128::from(line.amount.0)).sum();
        let document = Document {
            format: Format,
            network: light.network(),
            sender,
            since: self.since,
            unpaid_through,
            last_valid,
            after: long_blocks.map(|_| forecast.sent),
            bulk_size: light.bulk_size(),
            payments,
            rekey,
            approvals: Approvals::default(),
            keys: forecast.keys,
            signatures: Vec::new(),
        };
        out.write_json(&document)?;
        let seconds = light.block_time().mul_f64(last_valid.since(light.height()) as f64).as_secs();
        let fields = json!({
            "rows": rows, "total": total.to_string(), "earlier": earlier,
            "last_valid": last_valid, "seconds_left": seconds, "long": long_blocks.is_some(),
        });
        let out = self.out.display();
        let mut text = match document.rekey {
            Some(_) => format!("the change of keys is in {out}; the new holders sign first\n"),
            None => format!(
                "{rows} payments, {total} in all, are in {out}; {earlier} were settled before\n"
            ),
        };
        write!(text, "sign and submit them by height {last_valid}, in about {seconds} s")?;
        text.extend(long_blocks.map(|_| VOIDING));
        Ok(verified_report(light.checkpoint(), fields, text))
    }

    fn rekey(&self, light: &Light, present: &Owner) -> Result<Option<Rekey>> {
        let Some(path) = &self.new_keys else { return Ok(None) };
        let keys = AccountFile::read(path)?.keys;
        if keys.sole().is_none() {
            require(light, Rule::JointAccounts, "an account of several holders")?;
        }
        let strength = |owner: &Owner| owner.suite().map(|suite| suite.strength());
        if strength(&keys) < strength(present) {
            let cause = "an account is as strong as its weakest holder, and may not get weaker";
            return Err(failure("rejected", cause));
        }
        Ok(Some(Rekey { reference: Reference(rand::random()), keys, proofs: Approvals::default() }))
    }

    /// For how many blocks the orders are valid, if they are long.
    fn long_blocks(&self, light: &Light, owner: &Owner) -> Result<Option<u64>> {
        let is_joint = owner.sole().is_none()
            || (self.new_keys.is_some() && light.version().has(Rule::LongOrders));
        let Some(hours) = self.valid_hours.or(is_joint.then_some(JOINT_HOURS)) else {
            return Ok(None);
        };
        require(light, Rule::LongOrders, "--valid-hours")?;
        let blocks = (f64::from(hours) * 3600.0 / light.block_time().as_secs_f64()) as u64;
        // One window is left, so that a node that lags a little accepts them too.
        Ok(Some(blocks.min((Order::LONG_WINDOWS - 1) * light.genesis().window_blocks)))
    }
}

const VOIDING: &str = "\nany other order of this account that comes first voids this file";

fn require(light: &Light, rule: Rule, what: &str) -> Result<()> {
    let cause = format!("{what} needs protocol version {}, which is not in force", rule.since());
    if light.version().has(rule) { Ok(()) } else { Err(failure("refused", cause)) }
}

impl Sign {
    fn run(self) -> Result<Report> {
        let out = Destination::new(&self.out)?;
        let (mut document, payroll) = Document::read(&self.file)?;
        self.expected.check(&payroll)?;
        let (genesis, sender) = (self.roots.genesis()?, document.sender);
        document.require_network(genesis.hash())?;
        let is_sole = document.keys.sole().is_some() && document.rekey.is_none();
        if is_sole && self.from.id(&self.roots)? != sender {
            return Err(failure(
                BAD_INPUT,
                format!("the payments are from another account, {sender}"),
            ));
        }
        if document.after.is_none()
            && document.last_valid > document.unpaid_through + genesis.window_blocks
        {
            let cause =
                "they would be valid for longer than a reference is held, and could be paid twice";
            return Err(failure(BAD_INPUT, cause));
        }
        let keyring = match &self.from {
            Party::Path(wallet) => {
                local_store(wallet).and_then(|keys| keys.keyring()).code(BAD_INPUT)?
            }
            other => other.keyring(&self.roots)?,
        };
        let signers = document.approvals.signers(&document.keys);
        document.sign(&payroll, &keyring)?;
        let is_new_holder = signers != document.approvals.signers(&document.keys);
        if let Party::Path(wallet) = &self.from {
            let signed = Wallet::open(wallet)?.signed_for(document.network, sender);
            if is_new_holder && !self.again {
                refuse_second_approval(&signed, &payroll)?;
            }
            note_signing(&signed, &document, &payroll)?;
        }
        out.write_json(&document)?;

        let (rows, total, last_valid) = (payroll.rows.len(), payroll.total, document.last_valid);
        let mut text = format!("from {sender}\n");
        for Row { to, amount, reference, .. } in payroll.rows.iter().take(LISTED_ROWS) {
            writeln!(text, "  to {to}  {amount:>16}  {}", reference.as_str())?;
        }
        if rows > LISTED_ROWS {
            writeln!(text, "  and {} more", rows - LISTED_ROWS)?;
        }
        let mut lacking = 0;
        if let Some(Rekey { keys, proofs, .. }) = &document.rekey {
            let new = joint::describe(keys).unwrap_or_else(|| joint::names(keys)[0].to_string());
            writeln!(text, "  the account and all its money go to the keys of {new}")?;
            lacking += proofs.lacking(keys);
            writeln!(text, "{lacking} more of those must sign first")?;
        }
        let seconds =
            last_valid.since(document.unpaid_through) as f64 * f64::from(genesis.block_ms) / 1000.0;
        write!(text, "signed {rows} payments, {total} in all, valid through height {last_valid}")?;
        if document.after.is_some() {
            write!(text, ", which its drafter says is in {:.1} hours{VOIDING}", seconds / 3600.0)?;
        }
        let signers = document.approvals.signers(&document.keys);
        if document.keys.sole().is_some() {
            lacking += usize::from(document.rekey.is_some() && document.signatures.is_empty());
        } else {
            let more = document.approvals.lacking(&document.keys);
            signers.iter().try_for_each(|holder| write!(text, "\nholder {holder} has signed"))?;
            write!(text, "\n{more} more of the account's holders must sign")?;
            lacking += more;
        }
        let fields = json!({
            "sender": sender, "rows": rows, "total": total.to_string(),
            "signatures": document.signatures.len(), "last_valid": last_valid,
            "signed_by": signers, "lacking": lacking,
        });
        Ok(Report::new(&fields, text))
    }
}

/// That a draft's payments are unpaid is its drafter's word, and one holder must not be able to have
/// another approve a payment twice.
fn refuse_second_approval(signed: &Signed, payroll: &Payroll) -> Result<()> {
    let references = payroll.payments.iter().map(|payment| payment.reference);
    let Some(Attempt { reference, .. }) =
        signed.missed(references, Height(u64::MAX)).code(BAD_INPUT)?
    else {
        return Ok(());
    };
    let cause = format!(
        "this wallet has signed the reference {reference} in another draft, so it may be paid. Make \
         the new draft yourself, and sign it with --again"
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

impl Submit {
    fn run(self) -> Result<Report> {
        let (document, payroll) = Document::read(&self.file)?;
        document.require_network(self.source.roots.genesis()?.hash())?;
        let transfers = document.transfers(&payroll)?;
        let search = Search::since(document.unpaid_through.next());
        if let Some(change) = document.change_of_keys()? {
            let payments = Payments { list: &[change], former: &[], search: Some(&search) };
            return self.source.run("a receipt", async |light| {
                let client = Client::start_briefly(light.clone());
                let paid = client.pay_signed(transfers, payments, |_, _| ()).await;
                report_paid(&light, paid.map_err(explain_pruned)?.remove(0), None).await
            });
        }
        let results = Results::new(document.sender, &self.file, self.results.as_deref())?;
        results.run(payroll, &search, &self.source, async |client, payments, note| {
            client.pay_signed(transfers, payments, note).await.map_err(explain_pruned)
        })
    }
}
