//! Open-loop load: each transfer is sent when it is due, and each receipt is verified.

mod gateways;
mod monitor;
mod opening;
mod pile;
mod plan;
mod record;
mod run;
mod signing;

use std::path::Path;
use std::time::{Duration, SystemTime};

use keyturn_chain::{AccountKind, Checkpoint, Genesis, Height};
use keyturn_client::{Client, Light, Options};
use keyturn_crypto::Suite;

pub use self::gateways::{Endpoint, Endpoints, Payees};
pub use self::monitor::Monitor;
pub use self::plan::{Plan, Step};
pub use self::record::{Fate, Resends, Row, Summary, Timed, Timing, nearest_rank};
use self::signing::Signing;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::files;
use crate::network::Network;
use crate::source::GivenCheckpoints;
use crate::test_accounts::TestAccounts;

/// How long a run waits to learn the height that it signs for.
const FIRST_BLOCK: Duration = Duration::from_secs(15);
/// From this many payments a second on, a run derives its accounts' keys before it begins.
const FAST_RATE: f64 = 20_000.0;

/// A load run that is ready to start.
pub struct Load {
    pub plan: Plan,
    pub genesis: Genesis,
    /// Spares it the handovers before that block, which on an old chain outlast its patience.
    pub checkpoint: Option<Checkpoint>,
    /// Base URLs. A row's `entry` is a place in this list.
    pub nodes: Vec<String>,
    /// If there are any, each row is a request to one, and a row's `entry` is a place in this list.
    pub gateways: Vec<Endpoint>,
    /// If given, each of those requests is a credit transfer.
    pub credit_transfers: Option<Payees>,
    /// If given, only the rows that enter at one of these are sent. Other runs can send the rest.
    pub entries: Option<Vec<usize>>,
    /// Whether the client chooses each row's node itself.
    pub near: bool,
    /// Lower its `count` to use only the first accounts.
    pub accounts: TestAccounts,
    /// The accounts' suite. Accounts of any but the classical one are opened first.
    pub suite: Suite,
    /// Dated accounts are opened first too, and need protocol version 5.
    pub kind: AccountKind,
    /// Whether an earlier run has opened the accounts.
    pub are_opened: bool,
    /// When the first row is due, unless that is as soon as possible.
    pub start_at: Option<SystemTime>,
    /// How many payments one signature covers. Those share a sender, an entry node and a due time.
    /// More than one needs protocol version 3, and a plan of rates.
    pub bulk: usize,
    /// Whether [`Outcome::rows`] is filled, at about 160 bytes a row.
    pub keep_rows: bool,
    /// How long after the last due time a receipt may still come.
    pub patience: Duration,
    /// A row that no node has taken after this long is given up. Without that, the backlog
    /// of an overload is itself an overload.
    pub busy_patience: Option<Duration>,
}

/// What a run saw.
#[derive(Debug, Clone)]
pub struct Outcome {
    pub summary: Summary,
    /// The original rows, in order.
    pub rows: Vec<Row>,
    /// The rows that repeat an original one.
    pub resends: Resends,
    /// Each new height, and when the client learnt of it, in milliseconds since the run began.
    pub commits: Vec<(Height, f64)>,
    /// Why the first bad receipt was bad, if there was one.
    pub first_bad: Option<String>,
    /// Why nodes first dropped a transfer, or why none could be reached at the end.
    pub warning: Option<String>,
}

impl Load {
    /// Reads `network_file`, its genesis, and the test accounts' seed beside it.
    pub fn new(network_file: &Path, plan: Plan) -> Result<Self> {
        let network = Network::read(network_file)?;
        let genesis = files::read_genesis(&network.genesis)?;
        Ok(Self {
            plan,
            checkpoint: GivenCheckpoints::read(&genesis, &network.genesis, None)?.blocks().latest,
            genesis,
            nodes: network.apis(),
            gateways: Vec::new(),
            credit_transfers: None,
            entries: None,
            near: false,
            accounts: TestAccounts::read(files::directory_of(network_file))?,
            suite: Suite::CLASSICAL,
            kind: AccountKind::Lasting,
            are_opened: false,
            start_at: None,
            bulk: 1,
            keep_rows: true,
            patience: Duration::from_secs(30),
            busy_patience: None,
        })
    }

    /// Runs to the end of the plan, or until `monitor` is stopped.
    pub async fn run(self, monitor: &Monitor) -> Result<Outcome> {
        let is_plain =
            self.bulk == 1 && matches!(self.plan, Plan::Rate { .. } | Plan::Steps { .. });
        let entries = match self.gateways.len() {
            0 => self.nodes.len(),
            gateways if is_plain => gateways,
            _ => return Err(failure(BAD_INPUT, "gateways take no bulks, storm or trace")),
        };
        let mut rows =
            self.plan.rows(self.accounts.count, entries, self.entries.clone(), self.bulk)?;
        if self.near {
            rows = Box::new(rows.map(|row| plan::Planned { entry: None, ..row }));
        }
        let (client, sort) = (self.prepare().await?, (self.suite, self.kind));
        let mut signing = Signing::new(self.accounts, sort, self.bulk, client.light().clone());
        if self.plan.peak_rate() >= FAST_RATE || self.start_at.is_some() {
            signing = tokio::task::spawn_blocking(|| {
                signing.derive_ahead();
                signing
            })
            .await?;
        }
        if !self.gateways.is_empty() {
            let callers = gateways::Callers::connect(self.gateways, signing, self.patience).await?;
            let callers =
                callers.making(self.credit_transfers, client.light(), self.patience).await?;
            let lead = lead_until(self.start_at, Duration::ZERO)?;
            let run = run::Run::new(monitor.clone(), true, self.busy_patience, lead);
            return Ok(callers.offer(run, &client, rows, self.patience).await);
        }
        let lead = lead_until(self.start_at, signing.lead())?;
        let run = run::Run::new(monitor.clone(), self.keep_rows, self.busy_patience, lead);
        Ok(run.offer(&client, signing, rows, self.patience).await)
    }

    /// Reaches the network, and opens the accounts that need it. A run begins with this.
    pub async fn prepare(&self) -> Result<Client> {
        // A test network is not worth remembering.
        let options =
            Options { anchors: None, passes: self.accounts.passes(), ..Options::default() };
        let client = Client::start(Light::with_options(
            self.genesis.clone(),
            self.checkpoint,
            &self.nodes,
            options,
        )?);
        // A network that is down is a result, not an error: its rows are unanswered.
        tokio::select! {
            _ = tokio::time::timeout(self.patience.min(FIRST_BLOCK), client.height()) => {}
            Ok(_) = client.light().tip() => {}
        }
        let (light, is_reached) = (client.light(), client.light().height() > Height::GENESIS);
        if is_reached {
            light.require_live().await?;
        }
        let sort = (self.suite, self.kind);
        if sort != (Suite::CLASSICAL, AccountKind::Lasting) && !self.are_opened {
            opening::open(&client, &self.accounts, sort, self.patience).await?;
        }
        Ok(client)
    }
}

/// The time until the first row is due, which is at least `least`.
fn lead_until(start_at: Option<SystemTime>, least: Duration) -> Result<Duration> {
    let Some(start) = start_at else { return Ok(least) };
    let lead = start.duration_since(SystemTime::now()).ok().filter(|&lead| lead >= least);
    lead.ok_or_else(|| failure(BAD_INPUT, "the load was not ready by --start-at"))
}
