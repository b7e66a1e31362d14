//! `keyturn payment`: paying with keys that are never on a machine with a network, or that several
//! holders keep.

mod act;
mod cancel;
mod sign;
mod summary;

use std::fmt::Write;
use std::path::PathBuf;

use keyturn_chain::{Action, Amount, Height};
use keyturn_client::{AccountFile, Light, ReferenceText};
use keyturn_payments::drafts::{Document, Drafted, Form, NewKeys, Request};
use keyturn_payments::{Payroll, Purpose, Run, Sending};
use serde_json::json;

use self::act::Single;
pub use self::act::{Acting, write_draft};
use super::rekeyed::report_change_of_keys;
use super::sending::report_paid;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::operator::grants;
use crate::output::{Report, progress};
use crate::party::Party;
use crate::paying::{DetailOptions, FileOptions, Results, notices};
use crate::source::{Source, verified_report};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write the payments that have not been made yet to a file, unsigned. It needs no key
    Draft(Box<Draft>),
    /// Say in plain words what such a file orders, and who has signed it. It asks no node
    Show(summary::Show),
    /// Check such a file, and add one holder's signatures. It needs no node
    Sign(sign::Sign),
    /// Send a signed file, and wait for the verified receipts. It is safe to run again
    Submit(Submit),
    /// Write a draft that withdraws another. It needs protocol version 5
    Cancel(cancel::Cancel),
}

#[derive(Debug, clap::Args)]
pub struct Draft {
    /// CSV with the columns to,amount,reference
    #[arg(required_unless_present_any = ["to", "new_keys"], conflicts_with_all = ["to", "amount", "reference", "again", "memo", "created"])]
    file: Option<PathBuf>,
    /// The sender: an account id, an account file, a wallet, or test:N
    #[arg(long, value_name = "ACCOUNT")]
    from: Party,
    /// The receiver of a single payment
    #[arg(long, value_name = "ACCOUNT", requires = "amount")]
    to: Option<Party>,
    /// Its amount
    #[arg(long, requires = "to")]
    amount: Option<Amount>,
    /// Its reference. It needs this or --again, unless it is from a test account
    #[arg(long, value_name = "TEXT", requires = "to")]
    reference: Option<ReferenceText>,
    /// Draw a new reference, so that each draft is another payment
    #[arg(long, requires = "to", conflicts_with = "reference")]
    again: bool,
    #[command(flatten)]
    details: DetailOptions,
    /// In place of payments, give the account the keys or the holders of this account.json
    #[arg(long, value_name = "FILE", conflicts_with_all = ["file", "to", "memo", "created"])]
    new_keys: Option<PathBuf>,
    /// The list of grants, from which a frozen account claims the new keys
    #[arg(long, value_name = "FILE", requires = "new_keys")]
    grant_keys: Option<PathBuf>,
    /// You know that no new holder has held the account before. It is needed if the statement is pruned
    /// or has over 100,000 entries
    #[arg(long, requires = "new_keys")]
    never_held: bool,
    /// Stay valid this long, or for 512 windows if that is less. Before protocol version 5, any other
    /// order of the account then voids the draft [default: 24 for several holders, else one window]
    #[arg(long, value_name = "HOURS", value_parser = clap::value_parser!(u32).range(1..))]
    valid_hours: Option<u32>,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    options: FileOptions,
    #[command(flatten)]
    source: Source,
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
            Self::Show(show) => show.run(),
            Self::Sign(sign) => sign.run(),
            Self::Submit(submit) => submit.run(),
            Self::Cancel(cancel) => cancel.run(),
        }
    }
}

impl Draft {
    fn run(self) -> Result<Report> {
        let (mut payroll, mut out) = (Payroll::default(), Destination::new(&self.out)?);
        let mut purpose = Purpose::SignNew;
        if let Some(path) = &self.file {
            purpose = self.options.purpose();
            out = out.apart_from(path)?;
            payroll = self.options.read(self.from.id(&self.source.roots)?, path)?;
        }
        if let (Some(to), Some(amount)) = (&self.to, self.amount) {
            if amount == Amount(0) {
                return Err(failure(BAD_INPUT, "the amount is zero"));
            }
            let single = Single {
                reference: self.reference.clone(),
                again: self.again,
                action: Action::Pay { receiver: to.id_alone(&self.source.roots)?, amount },
                details: self.details.details(),
            };
            (payroll, purpose) = single.name(&self.source, &self.from)?;
        }
        self.options.expected.figures().check(&payroll)?;
        self.source
            .run("the nodes", async |light| self.write(&light, &payroll, purpose, &out).await)
    }

    async fn write(
        &self,
        light: &Light,
        payroll: &Payroll,
        purpose: Purpose,
        out: &Destination,
    ) -> Result<Report> {
        let (sender, search) =
            (self.from.id(&self.source.roots)?, self.from.search(Height::GENESIS)?);
        let request = Request {
            sender,
            search: &search,
            payroll,
            purpose,
            new_keys: self.new_keys()?,
            valid_hours: self.valid_hours,
        };
        let Drafted { document, earlier, needs_nodes } =
            request.draft(light, &notices(&self.source)).await?;
        let Document { payments, last_valid, .. } = &document;
        if needs_nodes {
            progress(
                "warning: its signers must name nodes, since the draft cannot show them which \
                 references the account has used",
            );
        }
        let rows = payments.len();
        let total: u128 = payments.iter().map(|line| u128::from(line.amount.0)).sum();
        out.write_json(&document)?;
        let seconds = light.block_time().mul_f64(last_valid.since(light.height()) as f64).as_secs();
        let fields = json!({
            "rows": rows, "total": total.to_string(), "earlier": earlier,
            "last_valid": last_valid, "seconds_left": seconds, "long": document.is_long(),
        });
        let out = self.out.display();
        let mut text = match self.new_keys {
            Some(_) => format!("the change of keys is in {out}; the new holders sign first\n"),
            None => format!(
                "{rows} payments, {total} in all, are in {out}; {earlier} were settled before\n"
            ),
        };
        if document.is_empty() {
            text += "nothing is left to sign";
        } else {
            let span = summary::span(seconds);
            write!(text, "sign and submit them by height {last_valid}, in about {span}")?;
        }
        Ok(verified_report(light.checkpoint_status(), fields, text))
    }

    fn new_keys(&self) -> Result<Option<NewKeys>> {
        let Some(path) = &self.new_keys else { return Ok(None) };
        let keys = AccountFile::read_for_new_use(path)?.keys;
        Ok(Some(NewKeys {
            keys,
            grants: self.grant_keys.as_deref().map(grants::read).transpose()?,
            never_held: self.never_held,
        }))
    }
}

impl Submit {
    fn run(self) -> Result<Report> {
        let (document, payroll) = Document::read(&self.file)?;
        let genesis = self.source.roots.genesis()?;
        document.require_network(genesis.hash())?;
        let transfers = document.transfers(&payroll)?;
        if let Some(change) = document.change_of_keys()? {
            return self.source.run("a receipt", async |light| {
                let paid = document.change_keys(&light, transfers).await?;
                report_change_of_keys(&light, document.sender, &change, paid).await
            });
        }
        if let (Form::Act, [act]) = (document.format, &payroll.payments[..]) {
            if self.results.is_some() {
                return Err(failure(BAD_INPUT, "the file has no payments, so it has no --results"));
            }
            return self.source.run("a receipt", async |light| {
                let paid = document.send_one(&light, act.clone(), transfers).await?;
                report_paid(&light, act.order(document.sender, Height::GENESIS), paid, None).await
            });
        }
        if document.cancel && self.results.is_some() {
            return Err(failure(BAD_INPUT, "the file withdraws payments, so it has no --results"));
        } else if document.cancel {
            return cancel::submit(&self.source, &document, &payroll, transfers);
        }
        let search = document.search(&transfers, genesis.window_blocks);
        let run = Run::new(payroll, document.sender, search).with_purpose(Purpose::Submit);
        let results = Results::new(run, &self.file, self.results.as_deref())?;
        results.run(&self.source, async |_| Ok(Sending::Signed(transfers)))
    }
}
