//! `keyturn payment`: paying with keys that are never on a machine with a network.

mod document;

use std::fmt::Write;
use std::path::PathBuf;

use keyturn_api::Encoded;
use keyturn_chain::{Amount, Format, Height, Transfer};
use keyturn_client::{Attempt, Light, ReferenceText, Search, Wallet};
use keyturn_signer::local_store;
use rayon::prelude::*;
use serde_json::json;

use self::document::{Document, Line};
use super::pay::file::{Expected, Payroll, Row};
use super::pay::forecast::Forecast;
use super::pay::results::{LISTED_ROWS, Results};
use super::transfer::explain_pruned;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::operator::signed;
use crate::output::{Report, progress};
use crate::party::Party;
use crate::source::{Roots, Source, verified_report};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write the payments that have not been made yet to a file, unsigned. It needs no key
    Draft(Draft),
    /// Show and sign such a file. It asks no node
    Sign(Sign),
    /// Send a signed file, and wait for the verified receipts. It is safe to run again
    Submit(Submit),
}

#[derive(Debug, clap::Args)]
pub struct Draft {
    /// CSV with the columns to,amount,reference
    #[arg(required_unless_present = "to", conflicts_with_all = ["to", "amount", "reference"])]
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
    /// The sender's wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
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
        let (rows, last_valid) = (payments.len(), light.last_valid(unpaid_through));
        let total: u128 = payments.iter().map(|line| u128::from(line.amount.0)).sum();
        let document = Document {
            format: Format,
            network: light.network(),
            sender,
            since: self.since,
            unpaid_through,
            last_valid,
            bulk_size: light.bulk_size(),
            payments,
            keys: forecast.keys,
            signatures: Vec::new(),
        };
        out.write_json(&document)?;
        let seconds = light.block_time().mul_f64(last_valid.since(light.height()) as f64).as_secs();
        let fields = json!({
            "rows": rows, "total": total.to_string(), "earlier": earlier,
            "last_valid": last_valid, "seconds_left": seconds,
        });
        let text = format!(
            "{rows} payments, {total} in all, are in {}; {earlier} were settled before\n\
             sign and submit them by height {last_valid}, in about {seconds} s",
            self.out.display()
        );
        Ok(verified_report(light.checkpoint(), fields, text))
    }
}

impl Sign {
    fn run(self) -> Result<Report> {
        let out = Destination::new(&self.out)?;
        let (mut document, payroll) = Document::read(&self.file)?;
        self.expected.check(&payroll)?;
        let (genesis, sender) = (self.roots.genesis()?, document.sender);
        document.require_network(genesis.hash())?;
        if self.from.id(&self.roots)? != sender {
            return Err(failure(
                BAD_INPUT,
                format!("the payments are from another account, {sender}"),
            ));
        }
        if document.last_valid > document.unpaid_through + genesis.window_blocks {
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
        let signer = keyring.signer(&document.keys).code("missing_key")?;
        let sign = |order| signed(|| Encoded(signer.sign(&document.network, order)));
        let signatures = document.orders(&payroll).par_iter().map(sign).collect::<Result<_>>()?;
        document.signatures = signatures;
        if let Party::Path(wallet) = &self.from {
            note_signing(&Wallet::open(wallet)?, &document, &payroll)?;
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
        write!(text, "signed {rows} payments, {total} in all, valid through height {last_valid}")?;
        let fields = json!({
            "sender": sender, "rows": rows, "total": total.to_string(),
            "signatures": document.signatures.len(), "last_valid": last_valid,
        });
        Ok(Report::new(&fields, text))
    }
}

/// Refuses a draft whose search started after one of this wallet's own signatures, and records the rest.
fn note_signing(wallet: &Wallet, document: &Document, payroll: &Payroll) -> Result<()> {
    let signed = wallet.signed(document.network);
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
        let (mut document, payroll) = Document::read(&self.file)?;
        document.require_network(self.source.roots.genesis()?.hash())?;
        let (orders, signatures) =
            (document.orders(&payroll), std::mem::take(&mut document.signatures));
        let is_complete = orders.len() == signatures.len();
        let signed = orders.into_iter().zip(signatures);
        let transfers: Vec<_> =
            signed.map(|(order, Encoded(signatures))| Transfer { order, signatures }).collect();
        let is_valid = |it: &Transfer| {
            document.keys.verify(&document.network, &it.order, &it.signatures).is_ok()
        };
        if !is_complete || !transfers.par_iter().all(is_valid) {
            return Err(failure(BAD_INPUT, "the file is not signed, or was changed afterwards"));
        }
        let search = Search::since(document.unpaid_through.next());
        let results = Results::new(document.sender, &self.file, self.results.as_deref())?;
        results.run(payroll, &search, &self.source, async |client, payments, note| {
            client.pay_signed(transfers, payments, note).await.map_err(explain_pruned)
        })
    }
}
