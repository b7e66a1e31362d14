//! `keyturn terms`: payments among several accounts that settle together or not at all.

mod check;

use std::path::PathBuf;
use std::time::Duration;

use keyturn_chain::Height;
use keyturn_payments::terms::Terms;
use keyturn_payments::{Purpose, Run, Sending};

use super::payment::{Acting, write_draft};
use super::transfer::hold_blocks;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::Report;
use crate::party::Party;
use crate::paying::Results;
use crate::source::{Roots, Source};
use crate::timeout::seconds;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write terms from a CSV file, for all their parties. It asks no node
    Draw(Draw),
    /// List the legs of terms, and prove which of their holds are in place
    Check(Named),
    /// Reserve a payer's part, so that it moves only with all the others. It is safe to run again
    Hold(Hold),
    /// Settle all legs in one order, or none. It is safe to run again
    Settle(Settle),
}

#[derive(Debug, clap::Args)]
pub struct Draw {
    /// CSV with the columns from,to,amount
    file: PathBuf,
    /// A name that no earlier terms of these parties had. All their references come from it
    #[arg(long, value_name = "TEXT")]
    name: String,
    /// The account that will settle them
    #[arg(long, value_name = "ACCOUNT")]
    settler: Party,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    roots: Roots,
}

#[derive(Debug, clap::Args)]
pub struct Named {
    /// A file from `terms draw`
    file: PathBuf,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
#[command(mut_arg("reference", |it| it.hide(true).conflicts_with("file")))]
#[command(mut_arg("created", |it| it.hide(true).conflicts_with("file")))]
#[command(mut_arg("memo", |it| it.hide(true).conflicts_with("file")))]
pub struct Hold {
    /// The payer: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// The money comes back unless the terms settle within this time
    #[arg(long, value_parser = seconds)]
    seconds: Duration,
    /// The leg's number, if this account pays several
    #[arg(long, value_name = "N")]
    leg: Option<u64>,
    #[command(flatten)]
    acting: Acting,
    #[command(flatten)]
    named: Named,
}

#[derive(Debug, clap::Args)]
pub struct Settle {
    /// The settler: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// A rejected attempt stays rejected, so give the next number to try again
    #[arg(long, value_name = "N", default_value_t = 1)]
    attempt: u32,
    /// Send nothing, and write the order to this file for `payment sign`
    #[arg(long, value_name = "FILE")]
    draft: Option<PathBuf>,
    #[command(flatten)]
    named: Named,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Draw(draw) => draw.run(),
            Self::Check(named) => check::check(&named.read()?, &named.source),
            Self::Hold(hold) => hold.run(),
            Self::Settle(settle) => settle.run(),
        }
    }
}

impl Named {
    fn read(&self) -> Result<Terms> {
        Ok(Terms::read(&self.file, self.source.roots.genesis()?.hash())?)
    }
}

impl Draw {
    fn run(self) -> Result<Report> {
        let out = Destination::new(&self.out)?.apart_from(&self.file)?;
        let (network, settler) =
            (self.roots.genesis()?.hash(), self.settler.id_alone(&self.roots)?);
        let terms = Terms::from_csv(network, &self.name, settler, &self.file)?;
        out.write_json(&terms)?;
        Ok(check::unchecked(&terms))
    }
}

impl Hold {
    fn run(mut self) -> Result<Report> {
        let (terms, source) = (self.named.read()?, &self.named.source);
        let from = self.from.id(&source.roots)?;
        let (number, part) = terms.hold_of(from, self.leg)?;
        let blocks =
            source.run("the nodes", async |light| hold_blocks(&light, self.seconds).await)?;
        self.acting.sending.reference = Some(terms.hold_reference(number));
        self.acting.run(source, &self.from, terms.hold(part, blocks))
    }
}

impl Settle {
    fn run(self) -> Result<Report> {
        let (terms, source) = (self.named.read()?, &self.named.source);
        let settler = terms.settler();
        if self.from.id(&source.roots)? != settler {
            return Err(failure(BAD_INPUT, format_args!("only {settler} can settle these terms")));
        }
        let settlement = async |light| Ok(terms.settlement(&light, self.attempt).await?);
        let payroll = source.run("the earlier attempts", settlement)?;
        if let Some(path) = &self.draft {
            return write_draft(source, &self.from, &payroll, Purpose::Sign, path);
        }
        let run = Run::new(payroll, settler, self.from.search(Height::GENESIS)?);
        let report = Results::new(run, &self.named.file, None)?.run(source, async |light| {
            Ok(Sending::Sign(self.from.payer(&source.roots, light).await?.into()))
        })?;
        Ok(match report.is_ok() {
            true => report.with_field("state", "settled"),
            false => report.headed(
                "if this attempt is rejected, the next needs another --attempt, and the same terms",
            ),
        })
    }
}
