//! The operators' part in a migration run.

use std::fmt;
use std::time::Duration;

use keyturn::failure::{BAD_INPUT, Result, failure};
use keyturn::localnet::Localnet;
use keyturn::operator::{self, OperatorClient, Terms};
use keyturn::output::progress;
use keyturn_chain::Height;
use keyturn_chain::control::Change;
use keyturn_crypto::{ProtocolVersion, Scheme, Suite};
use tokio::time::{Instant, sleep_until};

use super::laggards::{self, LATE_EPOCHS, Laggards, RETURN_EPOCHS};

/// Registering, proposing, approving and reporting ready each take a block or two.
const LEAST_NOTICE_EPOCHS: u64 = 2;
const NOTICE_EPOCHS: u64 = 4;

/// What the operators mean to do.
#[derive(Debug, Clone, Default)]
pub struct Intent {
    /// When each of the first [`MIGRATIONS`] is to activate, from the start of the run.
    pub times: Vec<Duration>,
    /// When the newest protocol version is to activate, if all validators are ready for it by then.
    pub raise_at: Option<Duration>,
    /// Validators that take no step.
    pub absent: Vec<usize>,
    /// Validators that take none until hybrid has activated.
    pub laggards: Vec<usize>,
}

#[derive(Debug, Clone, Copy)]
pub enum Activation {
    Suite(Suite),
    Retirement(Scheme),
    Raise,
}

/// The way from classical signatures to lattices, and on to hashes.
pub const MIGRATIONS: [Activation; 5] = [
    Activation::Suite(Suite::HYBRID),
    Activation::Suite(Suite::LATTICE),
    Activation::Suite(Suite::LATTICE_AND_HASH),
    Activation::Retirement(Scheme::ML_DSA_65),
    Activation::Suite(Suite::HASH_BASED),
];

impl fmt::Display for Activation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Suite(suite) => suite.fmt(f),
            Self::Retirement(scheme) => write!(f, "the retirement of {scheme}"),
            Self::Raise => write!(f, "protocol version {}", ProtocolVersion::newest()),
        }
    }
}

/// The heights at which the migrations are to activate.
#[derive(Debug, Clone)]
pub struct Timetable {
    intent: Intent,
    start: Instant,
    /// A moment, and the chain's height then.
    seen: (Instant, Height),
    block: Duration,
    pub activations: Vec<(Activation, Height)>,
}

impl Timetable {
    /// Picks the epochs that begin nearest to the intended times, and leave room for every step.
    pub async fn new(localnet: &Localnet, intent: Intent, start: Instant) -> Result<Self> {
        let mut named = intent.absent.iter().chain(&intent.laggards);
        named.try_for_each(|&index| localnet.node(index).map(drop))?;
        let present = localnet.all().into_iter().find(|index| !intent.absent.contains(index));
        let present = present.ok_or_else(|| failure(BAD_INPUT, "every validator is absent"))?;
        let (genesis, first) =
            (localnet.genesis()?, localnet.node(present)?.status().await?.height);
        let (epochs, block) = (genesis.epochs(), Duration::from_millis(genesis.block_ms.into()));
        let lag = if intent.laggards.is_empty() { 0 } else { LATE_EPOCHS + RETURN_EPOCHS };
        let mut free_from = epochs.of(first);
        let mut height_at = |time: Duration| {
            let nearest = epochs.of(first + time.div_duration_f64(block) as u64 + epochs.0 / 2);
            let epoch = nearest.max(free_from + LEAST_NOTICE_EPOCHS);
            free_from = epoch + lag;
            epochs.start(epoch)
        };
        let mut timed: Vec<_> = MIGRATIONS.into_iter().zip(intent.times.iter().copied()).collect();
        if let Some(time) = intent.raise_at {
            let place = timed.iter().take_while(|(_, other)| *other <= time).count();
            timed.insert(place, (Activation::Raise, time));
        }
        let activations = timed.into_iter().map(|(what, time)| (what, height_at(time))).collect();
        Ok(Self { intent, start, seen: (Instant::now(), first), block, activations })
    }

    fn time_of(&self, height: Height) -> Instant {
        self.seen.0 + self.block * height.since(self.seen.1) as u32
    }

    /// Refuses a run that would end before its last era, and so say nothing about it.
    pub fn require_within(&self, length: Duration) -> Result<()> {
        let is_late = |&&(_, at): &&(Activation, Height)| self.time_of(at) >= self.start + length;
        let Some((what, at)) = self.activations.iter().find(is_late) else { return Ok(()) };
        let due = (self.time_of(*at) - self.start).as_secs();
        Err(failure(BAD_INPUT, format_args!("{what} would activate at {due} s: raise --seconds")))
    }

    /// Takes the migrations with `min_ready` 0.67.
    pub async fn migrate(&self, localnet: &Localnet) -> Result<Option<Laggards>> {
        let Intent { absent, laggards, .. } = &self.intent;
        let operator_clients = |are_late: bool| {
            let present = localnet.network.validators.iter().filter(|v| !absent.contains(&v.index));
            let chosen = present.filter(|each| laggards.contains(&each.index) == are_late);
            // The first one proposes and watches, and no wave takes the last validators down.
            chosen
                .rev()
                .map(|each| OperatorClient::open(&each.home, Some(&each.api)))
                .collect::<Result<Vec<_>>>()
        };
        let (mut operator_clients, mut late) = (operator_clients(false)?, operator_clients(true)?);
        let (epoch_blocks, mut returned) = (localnet.genesis()?.epoch_blocks, None);
        let mut reached = Height(0);
        for &(what, at) in &self.activations {
            sleep_until(self.time_of(at.back(NOTICE_EPOCHS * epoch_blocks))).await;
            // An earlier one that was postponed may have taken this one's height.
            let at = Some(at).filter(|&at| at > reached + epoch_blocks);
            let terms = Terms { at, min_ready: Some("0.67".parse()?), deadline: None };
            let height = match what {
                Activation::Suite(suite) => {
                    operator::migrate(&operator_clients, suite, terms).await?
                }
                Activation::Retirement(scheme) => {
                    operator::enact(&operator_clients, Change::Retire([scheme].into()), terms)
                        .await?
                }
                Activation::Raise => {
                    // A validator on an older build would stop, so this waits until all are ready.
                    let all = absent.is_empty() && late.is_empty();
                    let min_ready = if all { Some("1".parse()?) } else { terms.min_ready };
                    let change = Change::Version(ProtocolVersion::newest());
                    operator::enact(&operator_clients, change, Terms { min_ready, ..terms }).await?
                }
            };
            reached = height;
            let now = self.start.elapsed().as_secs_f64();
            progress(format_args!("{now:4.0} s  {what} from height {height}"));
            if !late.is_empty() && matches!(what, Activation::Suite(_)) {
                let register_at = height + LATE_EPOCHS * epoch_blocks;
                returned = Some(laggards::bring_back(&late, register_at, self.start).await?);
                operator_clients.append(&mut late);
            }
        }
        Ok(returned)
    }
}
