//! `keyturn load`.

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use keyturn_chain::{AccountKind, Order};
use keyturn_crypto::Suite;
use rayon::prelude::*;

use super::block_on;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, USAGE, failure};
use crate::files::directory_of;
use crate::load::{Endpoints, Load, Monitor, Payees, Plan, Resends, Row, Step, nearest_rank};
use crate::output::{Report, progress};
use crate::timeout::seconds;

const PROGRESS_PERIOD: Duration = Duration::from_secs(2);
/// Accounts of another suite have to be opened first, so a run uses fewer by default.
const DEFAULT_OPENED_ACCOUNTS: u64 = 10_000;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The test network's network.json
    #[arg(long, value_name = "FILE", env = "KEYTURN_NETWORK")]
    network: PathBuf,
    /// Transfers a second. Several rates, separated by commas, follow one another
    #[arg(long, requires = "seconds", required_unless_present = "trace")]
    #[arg(value_delimiter = ',', value_parser = rate)]
    rate: Vec<f64>,
    /// For how long to send at each rate
    #[arg(long, requires = "rate", value_delimiter = ',', value_parser = seconds)]
    seconds: Vec<Duration>,
    /// Also resend each transfer through random nodes, at once and after 0.3, 1 and 3 seconds
    #[arg(long, requires = "rate")]
    storm: bool,
    /// Send only the rows that enter at these validators. Runs with the same seed can send the rest
    #[arg(long, value_name = "INDEX", value_delimiter = ',', conflicts_with = "urls")]
    entries: Option<Vec<usize>>,
    /// Let the client choose near nodes, in place of each row's own
    #[arg(long, conflicts_with_all = ["urls", "storm"])]
    near: bool,
    /// Give up a row that no node has taken after this long [default: never]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    give_up: Option<Duration>,
    /// Fixes the accounts, amounts and entry nodes [default: a random one]
    #[arg(long, requires = "rate")]
    seed: Option<u64>,
    /// Send the rows of this CSV file: at_ms,from,to,amount,entry,resend_of
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rate", "seconds", "seed", "storm"])]
    trace: Option<PathBuf>,
    /// Write one JSON line for each row to this file
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// The accounts' suite. Accounts of any but the classical one are opened first
    #[arg(long, default_value = "classical")]
    suite: Suite,
    /// Pay between dated accounts, which are opened first. It needs protocol version 5
    #[arg(long)]
    dated: bool,
    /// Open no accounts, since an earlier run has
    #[arg(long)]
    opened: bool,
    /// When the first row is due, in seconds since 1970, so that several runs begin together
    #[arg(long, value_name = "TIME")]
    start_at: Option<u32>,
    /// Let each signature cover this many payments of one sender. It needs protocol version 3
    #[arg(long, value_name = "N", default_value = "1", conflicts_with_all = ["trace", "storm"])]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=Order::MAX_MEMBERS as i64))]
    bulk: u16,
    /// Use only the first N test accounts [default: all, or 10,000 if they are opened first]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    accounts: Option<u64>,
    /// Wait this long for receipts after the last row was due
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    timeout: Duration,
    /// Send each payment as a pacs.008 to another gateway's bank, and accept it from that one's inbox. With no
    /// --gateway, it uses those of `localnet up --banks`
    #[arg(long, conflicts_with_all = ["entries", "near"])]
    credit_transfers: bool,
    /// Pay all banks of the register, for which other runs then have to answer
    #[arg(long, requires = "credit_transfers")]
    all_banks: bool,
    #[command(flatten)]
    gateways: Endpoints,
}

fn rate(text: &str) -> Result<f64, &'static str> {
    let rate = text.parse().ok().filter(|rate: &f64| rate.is_finite() && *rate > 0.0);
    rate.ok_or("expected a number above 0")
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let load = self.load()?;
        // A path that cannot be written should fail before the run, not after it.
        let history = Destination::optional(self.history.as_deref())?;
        let outcome = block_on(async {
            let live = Monitor::default();
            tokio::spawn(show_progress(live.clone()));
            load.run(&live).await
        })?;
        if let Some(file) = history {
            write_history(&file, &outcome.rows)?;
        }
        let Resends { sent, answered } = outcome.resends;
        if sent > 0 {
            progress(format_args!("{answered} of {sent} planned resends got a receipt"));
        }
        if let Some(warning) = outcome.warning {
            progress(format_args!("warning: {warning}"));
        }
        if let Some(cause) = &outcome.first_bad {
            progress(format_args!("error: a receipt failed verification: {cause}"));
        }
        Ok(Report::new(&outcome.summary, &outcome.summary).ok_if(outcome.first_bad.is_none()))
    }

    fn plan(&self) -> Result<Plan> {
        if let Some(path) = &self.trace {
            return Ok(Plan::Trace(path.clone()));
        }
        if self.rate.len() != self.seconds.len() {
            return Err(failure(USAGE, "--rate and --seconds must have equally many values"));
        }
        let step = |(&rate, time): (_, &Duration)| Step { rate, seconds: time.as_secs_f64() };
        let steps = self.rate.iter().zip(&self.seconds).map(step).collect();
        let seed = self.seed.unwrap_or_else(rand::random);
        Ok(if self.storm { Plan::Storm { steps, seed } } else { Plan::Steps { steps, seed } })
    }

    fn load(&self) -> Result<Load> {
        let mut load = Load::new(&self.network, self.plan()?)?;
        let nodes = load.nodes.len();
        if let Some(index) = self.entries.iter().flatten().find(|&&index| index >= nodes) {
            let cause = format!("--entries has {index}, but there are {nodes} validators, from 0");
            return Err(failure(BAD_INPUT, cause));
        }
        let funded = load.accounts.count;
        let default = if self.suite == Suite::CLASSICAL && !self.dated {
            funded
        } else {
            DEFAULT_OPENED_ACCOUNTS
        };
        if self.accounts.is_some_and(|wanted| wanted > funded) {
            return Err(failure(BAD_INPUT, format_args!("the network has {funded} test accounts")));
        }
        load.accounts.count = self.accounts.unwrap_or(default.min(funded));
        let payees = if self.all_banks { Payees::All } else { Payees::Own };
        Ok(Load {
            gateways: match self.credit_transfers {
                true => self.gateways.read_or_banks(directory_of(&self.network))?,
                false => self.gateways.read()?,
            },
            credit_transfers: self.credit_transfers.then_some(payees),
            entries: self.entries.clone(),
            near: self.near,
            are_opened: self.opened,
            start_at: self.start_at.map(|time| UNIX_EPOCH + Duration::from_secs(time.into())),
            busy_patience: self.give_up,
            suite: self.suite,
            kind: if self.dated { AccountKind::Dated } else { AccountKind::Lasting },
            bulk: self.bulk.into(),
            keep_rows: self.history.is_some(),
            patience: self.timeout,
            ..load
        })
    }
}

async fn show_progress(live: Monitor) {
    loop {
        tokio::time::sleep(PROGRESS_PERIOD).await;
        let Some(start) = live.start() else {
            progress("waiting for the network");
            continue;
        };
        let (counts, height, mut waits) = (live.counts(), live.height(), live.take_waits());
        let [p50, p99] = [50, 99].map(|percent| {
            nearest_rank(&mut waits, percent).map_or("-".to_owned(), |ms| format!("{ms:.0} ms"))
        });
        let (at, done) = (start.elapsed().as_secs(), counts.settled + counts.rejected);
        let offered = counts.offered;
        progress(format_args!(
            "{at:4} s  height {height}  {done} of {offered} done  p50 {p50}  p99 {p99}"
        ));
    }
}

fn write_history(to: &Destination, rows: &[Row]) -> Result<()> {
    let mut file = BufWriter::new(to.start()?);
    let lines = |rows: &[Row]| {
        rows.iter().try_fold(Vec::new(), |mut text, row| {
            serde_json::to_writer(&mut text, row)?;
            text.push(b'\n');
            serde_json::Result::Ok(text)
        })
    };
    // On one core, a fast run's history takes a tenth as long to write as the run took.
    for piece in rows.chunks(1 << 18) {
        for text in piece.par_chunks(1 << 12).map(lines).collect::<Vec<_>>() {
            to.blame(file.write_all(&text?))?;
        }
    }
    to.blame(file.into_inner().map_err(|error| error.into_error()))?.finish()
}
