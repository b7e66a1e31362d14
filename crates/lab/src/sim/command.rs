//! `keyturn-lab sim`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{iter, thread};

use keyturn::failure::Result;
use keyturn::output::{Report, progress};
use keyturn_chain::control::{Request, Word};
use keyturn_chain::{Action, Body, Height};
use keyturn_crypto::ProtocolVersion;
use parking_lot::Mutex;
use serde::Serialize;

use super::versions::{Orders5, Version4};
use super::{Aftershock, Finding, Inclusion, Promise, Schemes, Seed, Simulation, Trace};

/// The most violations that a report lists.
const MAX_LISTED: usize = 20;
const PROGRESS_EVERY: u64 = 1000;
/// In real time. A seed takes about a second, and the slowest under a minute.
const SEED_PATIENCE: Duration = Duration::from_secs(900);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The seeds to run, as A..B with B excluded
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// What to tell on standard error. Seeds then run one at a time
    #[arg(long, value_enum, default_value = "nothing")]
    trace: Trace,
    /// No liar fills blocks with payments in the trial of P7. Seeds then take about half the time
    #[arg(long)]
    no_full_blocks: bool,
    /// How many seeds run at once [default: the number of cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
}

/// How seeds are run.
#[derive(Debug, Clone, Copy)]
pub struct Manner {
    trace: Trace,
    has_full_blocks: bool,
}

impl From<Trace> for Manner {
    fn from(trace: Trace) -> Self {
        Self { trace, has_full_blocks: true }
    }
}

/// Claims that are not lost reach a block well before this many.
const LONG_VACANT_BLOCKS: u64 = 20;

/// What one seed came to. The same seed always comes to the same.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Run {
    pub finding: Option<Finding>,
    pub blocks: u64,
    pub handovers: u64,
    pub acknowledged: u64,
    pub simulated_seconds: u64,
    pub has_real_schemes: bool,
    /// Whether a forger got to work.
    pub has_forger: bool,
    /// The blocks before the first that has a claim to a seat.
    pub blocks_with_vacant_seats: u64,
    pub ends_in_newest_version: bool,
    pub ends_hash_based: bool,
    /// How often a validator, and an account, took up keys that a proposal had granted.
    pub claimed_seats: u64,
    pub claimed_accounts: u64,
    pub version_4: Version4,
    pub orders_5: Orders5,
    pub trial: Trial,
    pub aftershock: Option<Aftershock>,
    /// Depends on the time and order of every event, and on the chain.
    pub fingerprint: u64,
}

/// What the trials of P7 came to.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Trial {
    /// How many transfers and control messages waited for each number of honest leaders' blocks.
    pub transfer_waits: BTreeMap<u64, u64>,
    pub control_waits: BTreeMap<u64, u64>,
    /// How often a transfer had to be sent again.
    pub resends: u64,
    /// The fewest blocks that honest validators led of any 100.
    pub fewest_led: Option<usize>,
}

impl Trial {
    fn of(seen: &Inclusion) -> Self {
        let count = |waits: &[u64]| {
            let mut counts = BTreeMap::new();
            waits.iter().for_each(|wait| *counts.entry(*wait).or_default() += 1);
            counts
        };
        Self {
            transfer_waits: count(&seen.transfer_waits),
            control_waits: count(&seen.control_waits),
            resends: seen.resends,
            fewest_led: seen.led_of_each_run().min(),
        }
    }

    fn add(&mut self, other: Self) {
        for (all, more) in [
            (&mut self.transfer_waits, other.transfer_waits),
            (&mut self.control_waits, other.control_waits),
        ] {
            more.into_iter().for_each(|(wait, count)| *all.entry(wait).or_default() += count);
        }
        self.resends += other.resends;
        self.fewest_led = self.fewest_led.into_iter().chain(other.fewest_led).min();
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Summary {
    pub runs: u64,
    pub violations: u64,
    /// Runs that ended early, since their faults came to a third of the weight.
    pub beyond_fault_bound: u64,
    /// Runs that ended early, since the chain needed liars and they halted it.
    pub without_honest_quorum: u64,
    pub with_real_schemes: u64,
    pub with_forger: u64,
    /// Runs in which every seat stayed vacant for `LONG_VACANT_BLOCKS`.
    pub with_vacant_seats: u64,
    pub through_five_eras: u64,
    pub in_newest_version: u64,
    pub claimed_seats: u64,
    pub claimed_accounts: u64,
    pub version_4: Version4,
    pub orders_5: Orders5,
    pub blocks: u64,
    pub handovers: u64,
    pub acknowledged: u64,
    pub simulated_seconds: u64,
    pub trial: Trial,
    pub aftershocks: BTreeMap<Aftershock, u64>,
    pub fingerprint: String,
    pub failures: Vec<Failure>,
}

#[derive(Debug, Serialize)]
pub struct Failure {
    pub seed: u64,
    pub violation: String,
    pub replay: String,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let wrong = || anyhow::anyhow!("expected two whole numbers A..B, with A below B");
    let (start, end) = text.split_once("..").ok_or_else(wrong)?;
    let seeds = start.parse().map_err(|_| wrong())?..end.parse().map_err(|_| wrong())?;
    if seeds.is_empty() { Err(wrong()) } else { Ok(seeds) }
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let threads = if self.trace == Trace::Nothing { self.threads.unwrap_or(0) } else { 1 };
        let started = Instant::now();
        let manner = Manner { trace: self.trace, has_full_blocks: !self.no_full_blocks };
        let summary = Summary::of(self.seeds, manner, threads.into())?;
        let text = format!("{summary}It took {:.1} s.", started.elapsed().as_secs_f64());
        Ok(Report::new(&summary, text).ok_if(summary.violations == 0))
    }
}

impl Run {
    pub fn of(seed: Seed, manner: impl Into<Manner>) -> Self {
        let Manner { trace, has_full_blocks } = manner.into();
        let mut world = Simulation::draw(seed, trace);
        world.has_full_blocks = has_full_blocks;
        let verdict = catch_unwind(AssertUnwindSafe(|| world.play())).unwrap_or_else(|panic| {
            let words = panic.downcast_ref::<String>().map(String::as_str);
            let words = words.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            Err(Finding::Violation(Promise::Soundness, format!("a panic: {words}")))
        });
        let tip = world.judge.hashes().last().and_then(|hash| hash.0.first_chunk().copied());
        let blocks = (1..).map_while(|height| world.judge.block(Height(height)));
        let bodies = || blocks.clone().map(|(_, body)| body);
        let requests = bodies().flat_map(|body| &body.controls).map(|(it, _)| &it.request);
        let actions = bodies().flat_map(|body| &body.transfers).map(|(it, _)| &it.order.action);
        let claims_a_seat = |body: &Body| {
            let mut notices = body.controls.iter().filter_map(|(it, _)| it.notice());
            notices.any(|it| matches!(it.word, Word::Seat { .. }))
        };
        Self {
            finding: verdict.err(),
            blocks_with_vacant_seats: bodies().take_while(|it| !claims_a_seat(it)).count() as u64,
            trial: Trial::of(&world.judge.tried),
            aftershock: world.aftershock,
            claimed_seats: requests.filter(|it| matches!(it, Request::Claim(..))).count() as u64,
            claimed_accounts: actions.filter(|it| matches!(it, Action::Claim { .. })).count()
                as u64,
            version_4: Version4::of(&world),
            orders_5: Orders5::of(&world),
            blocks: world.judge.height().0,
            handovers: world.judge.committee().number.into(),
            acknowledged: world.clients.acknowledged.len() as u64,
            simulated_seconds: world.now.as_secs(),
            has_real_schemes: world.setup.schemes == Schemes::Real,
            ends_hash_based: world.judge.committee().suite == keyturn_crypto::Suite::HASH_BASED,
            has_forger: world.is_forger_at_work(),
            ends_in_newest_version: world.judge.committee().version == ProtocolVersion::newest(),
            fingerprint: world.fingerprint ^ tip.map_or(0, u64::from_le_bytes),
        }
    }
}

/// The count of events cannot end an event that never returns. Its thread is left running.
fn run_or_abandon(seed: Seed, manner: Manner) -> Run {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(Run::of(seed, manner)).is_ok());
    // A trace waits for its reader.
    let patience = if manner.trace == Trace::Nothing { SEED_PATIENCE } else { Duration::MAX };
    receiver.recv_timeout(patience).unwrap_or_else(|error| {
        let finding = Finding::Violation(Promise::Soundness, format!("no verdict came: {error}"));
        Run { finding: Some(finding), ..Run::default() }
    })
}

/// On plain threads: one of a pool could take up another seed, and its schemes, while it waits.
fn run_all(seeds: Range<u64>, manner: Manner, threads: usize) -> BTreeMap<u64, Run> {
    let (seeds, runs) = (Mutex::new(seeds), Mutex::new(BTreeMap::new()));
    let work = || {
        for seed in iter::from_fn(|| seeds.lock().next()) {
            let run = run_or_abandon(Seed(seed), manner);
            runs.lock().insert(seed, run);
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    runs.into_inner()
}

impl Summary {
    /// Runs `seeds` on this many threads, or with 0 on one for each core.
    pub fn of(seeds: Range<u64>, manner: impl Into<Manner>, threads: usize) -> Result<Self> {
        keyturn_accelerator::install();
        let manner = manner.into();
        let threads = if threads == 0 { thread::available_parallelism()?.get() } else { threads };
        let (mut summary, mut fingerprint) = (Self::default(), 0_u64);
        for first in seeds.clone().step_by(PROGRESS_EVERY as usize) {
            let part = first..seeds.end.min(first.saturating_add(PROGRESS_EVERY));
            for (seed, run) in run_all(part.clone(), manner, threads) {
                fingerprint = fingerprint.rotate_left(1) ^ run.fingerprint;
                summary.add(seed, run, manner);
            }
            if part.end < seeds.end {
                progress(format_args!("{} runs, {} violations", summary.runs, summary.violations));
            }
        }
        Ok(Self { fingerprint: format!("{fingerprint:016x}"), ..summary })
    }

    fn add(&mut self, seed: u64, run: Run, manner: Manner) {
        self.runs += 1;
        self.with_real_schemes += u64::from(run.has_real_schemes);
        self.through_five_eras += u64::from(run.ends_hash_based);
        self.with_forger += u64::from(run.has_forger);
        self.in_newest_version += u64::from(run.ends_in_newest_version);
        self.with_vacant_seats += u64::from(run.blocks_with_vacant_seats >= LONG_VACANT_BLOCKS);
        self.claimed_seats += run.claimed_seats;
        self.claimed_accounts += run.claimed_accounts;
        self.version_4.add(run.version_4);
        self.orders_5.add(run.orders_5);
        run.aftershock.into_iter().for_each(|it| *self.aftershocks.entry(it).or_default() += 1);
        self.blocks += run.blocks;
        self.handovers += run.handovers;
        self.acknowledged += run.acknowledged;
        self.simulated_seconds += run.simulated_seconds;
        self.trial.add(run.trial);
        match run.finding {
            None => {}
            Some(Finding::BeyondBound(_)) => self.beyond_fault_bound += 1,
            Some(Finding::NoHonestQuorum(_)) => self.without_honest_quorum += 1,
            Some(violation) => {
                self.violations += 1;
                let option = if manner.has_full_blocks { "" } else { " --no-full-blocks" };
                let replay =
                    format!("keyturn-lab sim --seeds {seed}..{}{option} --trace story", seed + 1);
                let failure = Failure { seed, violation: violation.to_string(), replay };
                self.failures.extend((self.failures.len() < MAX_LISTED).then_some(failure));
            }
        }
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for Failure { seed, violation, replay } in &self.failures {
            writeln!(f, "Seed {seed} breaks {violation}\n    replay: {replay}")?;
        }
        let Self { runs, violations, with_real_schemes, beyond_fault_bound, .. } = self;
        writeln!(f, "{runs} runs, {violations} violations.")?;
        writeln!(
            f,
            "{with_real_schemes} used the real schemes. {beyond_fault_bound} ended early beyond the fault bound, and {} with no honest quorum.",
            self.without_honest_quorum
        )?;
        let Self { with_forger, in_newest_version, .. } = self;
        writeln!(
            f,
            "{with_forger} had a forger at work, and {in_newest_version} ended in the newest protocol version."
        )?;
        writeln!(f, "{} went through all five eras.", self.through_five_eras)?;
        let Self { claimed_seats, claimed_accounts, with_vacant_seats, .. } = self;
        writeln!(f, "In {with_vacant_seats} runs all seats stayed vacant for long.")?;
        writeln!(f, "{claimed_seats} seats and {claimed_accounts} accounts came back by a grant.")?;
        writeln!(f, "{}", self.version_4)?;
        writeln!(f, "{}", self.orders_5)?;
        let Self { blocks, handovers, acknowledged, simulated_seconds, fingerprint, .. } = self;
        writeln!(
            f,
            "{blocks} blocks, {handovers} handovers and {acknowledged} acknowledgements in {simulated_seconds} simulated seconds."
        )?;
        let Trial { transfer_waits, control_waits, resends, fewest_led } = &self.trial;
        writeln!(
            f,
            "P7, by honest blocks waited: transfers {transfer_waits:?} with {resends} resends, control messages {control_waits:?}."
        )?;
        if let Some(fewest) = fewest_led {
            writeln!(f, "Honest validators led at least {fewest} of any 100 blocks.")?;
        }
        writeln!(f, "Last faults: {:?}.", self.aftershocks)?;
        writeln!(f, "Fingerprint {fingerprint}.")
    }
}
