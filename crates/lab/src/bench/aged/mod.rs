//! `bench aged`: real nodes continue a generated chain under load, and restart and join on it.
//! Then clients read and pay on it.

mod byte_counter;
mod clients;
mod program;

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use keyturn::commands::block_on;
use keyturn::failure::{Result, USAGE, failure};
use keyturn::load::{Load, Row, Summary, Timed, nearest_rank};
use keyturn::localnet::{Localnet, Owned};
use keyturn::output::{Report, progress};
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::{Checkpoint, Height};
use keyturn_crypto::ProtocolVersion;
use serde::Serialize;
use tokio::time::sleep;

use super::{background, homes, scratch, table};
use crate::history::{Continuation, Plan, Shape, Size};
use crate::probe::{Started, peak_rss_mb};

/// The one that restarts, and is wiped. Those before it serve the load and the clients.
const RETURNING: usize = 4;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    size: Size,
    /// The validators that run. Unless that is all, they outweigh the rest, so certificates are small
    #[arg(long, value_name = "N", default_value_t = RETURNING + 1)]
    running: usize,
    /// The time between blocks. Slower ones let one machine run more validators
    #[arg(long, value_name = "MS", default_value_t = 500)]
    block_ms: u32,
    /// The number of funded accounts
    #[arg(long, value_name = "A", default_value_t = 10_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(2..=100_000_000))]
    accounts: u64,
    /// Transfers a second
    #[arg(long, value_name = "R", default_value_t = 3000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// The load before anything is restarted, which gives the usual wait
    #[arg(long, value_name = "S", default_value_t = 10)]
    warm_seconds: u64,
    /// Each node's threads for checking epochs [default: a node's own default]
    #[arg(long, value_name = "THREADS")]
    workers: Option<NonZeroUsize>,
    /// Where to make the temporary directory, which takes the history twice [default: the system's]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    clients: clients::ClientArgs,
}

/// Seconds count from the start of a node's process.
#[derive(Debug, Serialize)]
struct Times {
    /// A killed validator has its state back, and votes.
    loaded_s: f64,
    restart_s: f64,
    /// A new node that knows only genesis has caught up.
    follow_s: f64,
    /// A wiped validator votes, and has checked every header.
    vote_s: f64,
    verified_s: f64,
    peak_rss_mb: u64,
}

#[derive(Debug, Serialize)]
struct Figures {
    blocks: Height,
    committee_changes: u32,
    #[serde(flatten)]
    times: Times,
    /// Of the transfers that were due before the first restart, and while the past was checked.
    usual_p99_ms: Option<f64>,
    checking_p99_ms: Option<f64>,
    #[serde(flatten)]
    load: Summary,
    #[serde(flatten)]
    clients: clients::Figures,
}

/// When the usual load and the check of the past began and ended.
type Spans = [[SystemTime; 2]; 2];

impl Args {
    pub fn run(self) -> Result<Report> {
        let (dir, shape) = (scratch(self.dir.as_deref())?, self.size.shape()?);
        if self.running <= RETURNING || self.running > shape.validators as usize {
            let least = RETURNING + 1;
            return Err(failure(USAGE, format!("--running must be from {least} to --validators")));
        }
        let (nodes, head) = self.lay_out(dir.path(), shape)?;
        let nodes = Owned(nodes);
        let validators = Vec::from_iter(0..self.running);
        block_on(async {
            nodes.start(&validators)?;
            nodes.wait_until_voting(&validators).await?;
            let plan = background::plan(self.rate, shape.seed);
            let mut load =
                Load { checkpoint: Some(head), ..Load::new(&nodes.network_file(), plan)? };
            load.nodes.truncate(RETURNING);
            let ((times, spans), outcome) = background::beside(load, self.measure(&nodes)).await?;
            let [usual_p99_ms, checking_p99_ms] =
                spans.map(|span| p99_within(&outcome.rows, outcome.summary.started_ms, span));
            let clients = self.clients.measure(&nodes, head).await?;
            let Shape { head: blocks, committee_changes, .. } = shape;
            table(&Figures {
                blocks,
                committee_changes,
                times,
                usual_p99_ms,
                checking_p99_ms,
                load: outcome.summary,
                clients,
            })
        })
    }

    /// Also gives the last generated block.
    fn lay_out(&self, dir: &Path, shape: Shape) -> Result<(Localnet, Checkpoint)> {
        progress(format_args!("generating {} blocks", shape.head));
        let funded = TestAccounts::generate(self.accounts);
        let continuation = Continuation {
            running: self.running,
            accounts: homes::allocation(&funded),
            head_time_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            block_ms: self.block_ms,
            version: ProtocolVersion::usual(),
        };
        let plan = Plan::new(shape, Some(continuation))?;
        funded.write(dir)?;
        homes::continuing(dir, &plan, shape, self.running, self.workers)
    }

    async fn measure(&self, nodes: &Localnet) -> Result<(Times, Spans)> {
        let warm_from = SystemTime::now();
        sleep(Duration::from_secs(self.warm_seconds)).await;
        let usual = [warm_from, SystemTime::now()];

        nodes.kill(&[RETURNING])?;
        let restart = Started::now(nodes, RETURNING)?;
        let (loaded_s, _) =
            restart.until("got a state", |now| now.height > Height::GENESIS).await?;
        let (restart_s, _) = restart.until("voted", |now| now.voting).await?;

        let follower = self.running;
        let (follow_s, _) =
            Started::now(nodes, follower)?.until("followed", |now| now.caught_up).await?;
        nodes.kill(&[follower, RETURNING])?;
        for index in [follower, RETURNING] {
            fs::remove_dir_all(nodes.home(index).data_dir())?;
        }
        let wiped = Started::now(nodes, RETURNING)?;
        let (vote_s, _) = wiped.until("voted", |now| now.voting).await?;
        let checking_from = SystemTime::now();
        let (verified_s, _) =
            wiped.until("checked the past", |now| now.earliest.headers == Height(1)).await?;
        let spans = [usual, [checking_from, SystemTime::now()]];
        let peak_rss_mb = peak_rss_mb(nodes, RETURNING).await?;
        Ok((Times { loaded_s, restart_s, follow_s, vote_s, verified_s, peak_rss_mb }, spans))
    }
}

fn p99_within(rows: &[Row], started_ms: u64, span: [SystemTime; 2]) -> Option<f64> {
    let since_1970 =
        |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let [from, to] = span.map(|time| since_1970(time).as_millis() as f64 - started_ms as f64);
    let due = rows.iter().filter(|row| (from..to).contains(&row.due_ms));
    nearest_rank(&mut due.map(Row::wait_ms).collect::<Vec<_>>(), 99)
}
