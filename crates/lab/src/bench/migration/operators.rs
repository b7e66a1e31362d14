//! The operators' part in a migration run.

use std::time::Duration;

use keyturn::failure::{BAD_INPUT, Result, failure};
use keyturn::localnet::Localnet;
use keyturn::operator::{self, OperatorClient, Terms};
use keyturn::output::progress;
use keyturn_chain::Height;
use keyturn_crypto::Suite;
use tokio::time::{Instant, sleep_until};

use super::laggards::{self, LATE_EPOCHS, Laggards, RETURN_EPOCHS};

/// Registering, proposing, approving and reporting ready each take a block or two.
const LEAST_NOTICE_EPOCHS: u64 = 2;
const NOTICE_EPOCHS: u64 = 4;

/// What the operators mean to do.
#[derive(Debug, Clone, Default)]
pub struct Intent {
    /// When hybrid is to activate, and then lattice, from the start of the run.
    pub times: Vec<Duration>,
    /// Validators that take no step.
    pub absent: Vec<usize>,
    /// Validators that take none until hybrid has activated.
    pub laggards: Vec<usize>,
}

/// The heights at which the migrations are to activate.
#[derive(Debug, Clone)]
pub struct Timetable {
    intent: Intent,
    start: Instant,
    /// A moment, and the chain's height then.
    seen: (Instant, Height),
    block: Duration,
    pub activations: Vec<(Suite, Height)>,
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
        let height_at = |time: &Duration| {
            let nearest = epochs.of(first + time.div_duration_f64(block) as u64 + epochs.0 / 2);
            let epoch = nearest.max(free_from + LEAST_NOTICE_EPOCHS);
            free_from = epoch + lag;
            epochs.start(epoch)
        };
        let suites = [Suite::HYBRID, Suite::LATTICE].into_iter();
        let activations = suites.zip(intent.times.iter().map(height_at)).collect();
        Ok(Self { intent, start, seen: (Instant::now(), first), block, activations })
    }

    fn time_of(&self, height: Height) -> Instant {
        self.seen.0 + self.block * height.since(self.seen.1) as u32
    }

    /// Refuses a run that would end before its last era, and so say nothing about it.
    pub fn require_within(&self, length: Duration) -> Result<()> {
        let is_late = |&&(_, at): &&(Suite, Height)| self.time_of(at) >= self.start + length;
        let Some((suite, at)) = self.activations.iter().find(is_late) else { return Ok(()) };
        let due = (self.time_of(*at) - self.start).as_secs();
        Err(failure(BAD_INPUT, format_args!("{suite} would activate at {due} s: raise --seconds")))
    }

    /// Takes the migrations with `min_ready` 0.67.
    pub async fn migrate(&self, localnet: &Localnet) -> Result<Option<Laggards>> {
        let Intent { absent, laggards, .. } = &self.intent;
        let operator_clients = |are_late: bool| {
            let present = localnet.network.validators.iter().filter(|v| !absent.contains(&v.index));
            let chosen = present.filter(|each| laggards.contains(&each.index) == are_late);
            chosen
                .map(|each| OperatorClient::open(&each.home, Some(&each.api)))
                .collect::<Result<Vec<_>>>()
        };
        let (mut operator_clients, mut late) = (operator_clients(false)?, operator_clients(true)?);
        let (epoch_blocks, mut returned) = (localnet.genesis()?.epoch_blocks, None);
        for &(suite, at) in &self.activations {
            sleep_until(self.time_of(at.back(NOTICE_EPOCHS * epoch_blocks))).await;
            let terms = Terms { at: Some(at), min_ready: Some("0.67".parse()?), deadline: None };
            let height = operator::migrate(&operator_clients, suite, terms).await?;
            let now = self.start.elapsed().as_secs_f64();
            progress(format_args!("{now:4.0} s  {suite} from height {height}"));
            if !late.is_empty() {
                let register_at = height + LATE_EPOCHS * epoch_blocks;
                returned = Some(laggards::bring_back(&late, register_at, self.start).await?);
                operator_clients.append(&mut late);
            }
        }
        Ok(returned)
    }
}
