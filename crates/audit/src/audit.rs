//! An audit from genesis.
//!
//! The handovers come first and give the whole schedule. Then a window of epochs at a time is
//! checked in parallel, and joined to the chain in order.

use std::collections::BTreeMap;
use std::time::Instant;

use keyturn_chain::{Checkpoint, Era, Genesis, Header, Height, History, Schedule};
use keyturn_crypto::Hash;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::epoch::Epoch;
use crate::replay::Replay;
use crate::{BlockTally, DatedEra, Depth, Failure, Fault, Meter, Report, Source};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Options {
    pub depth: Depth,
    /// A block that the history must include.
    pub checkpoint: Option<Checkpoint>,
}

/// Checks all that `source` holds against `genesis`. `progress` is called every few seconds.
pub fn audit(
    genesis: &Genesis,
    source: &dyn Source,
    options: Options,
    progress: &(dyn Fn(BlockTally) + Sync),
) -> Report {
    let start = Instant::now();
    let mut audit = Audit {
        genesis,
        source,
        options,
        meter: Meter::new(source.head().0, progress),
        history: History::new(genesis.epochs(), genesis.hash()),
        next_committee: genesis.committee().hash(),
        schedule: None,
        replay: None,
        head: Head::genesis(genesis),
        start_times: BTreeMap::from([(Height::GENESIS, genesis.time_ms)]),
    };
    let failure = audit.run().err();
    let Audit { schedule, replay, head, start_times, .. } = audit;
    let (Options { depth, checkpoint }, blocks) = (options, head.height);
    let has_each = depth.includes(Depth::Certificates) || blocks == Height::GENESIS;
    let is_left_out = |other: &Depth| !depth.includes(*other) && source.has_data_for(*other);
    let eras = schedule.map(|schedule| schedule.eras(blocks)).unwrap_or_default();
    let start_time = |era: &Era| start_times[&era.from_height];
    let ends = eras.iter().skip(1).map(start_time).chain([head.time]);
    let dated = |(&era, to_time)| DatedEra { era, from_time: start_time(&era), to_time };
    Report {
        ok: failure.is_none(),
        depth,
        tool_version: env!("CARGO_PKG_VERSION"),
        network: genesis.hash(),
        network_name: genesis.name.clone(),
        blocks,
        head_hash: head.hash,
        head_time: head.time,
        may_be_behind: source.may_be_behind(),
        checkpoint,
        anchored: checkpoint.is_some_and(|checkpoint| checkpoint.height <= blocks),
        certificates_checked: if has_each { blocks.0 } else { genesis.epochs().of(blocks) + 1 },
        transfers_checked: replay.as_ref().map_or(0, |replay| replay.transfers),
        unchecked: [Depth::Certificates, Depth::Transfers]
            .into_iter()
            .filter(is_left_out)
            .collect(),
        era_times: eras.iter().zip(ends).map(dated).collect(),
        eras,
        changes: replay.map(|replay| replay.changes),
        seconds: start.elapsed().as_secs_f64(),
        failure,
    }
}

const FIRST: Height = Height(1);

struct Audit<'a> {
    genesis: &'a Genesis,
    source: &'a dyn Source,
    options: Options,
    meter: Meter<'a>,
    /// The end of the headers that are joined to genesis.
    history: History,
    /// The committee that the last of them names.
    next_committee: Hash,
    schedule: Option<Schedule>,
    replay: Option<Replay>,
    /// The last block that is proved at this depth.
    head: Head,
    /// The time of each joined committee's first block.
    start_times: BTreeMap<Height, u64>,
}

#[derive(Clone, Copy)]
struct Head {
    height: Height,
    hash: Hash,
    time: u64,
}

impl Head {
    fn genesis(genesis: &Genesis) -> Self {
        Self { height: Height::GENESIS, hash: genesis.hash(), time: genesis.time_ms }
    }

    fn of(header: &Header) -> Self {
        Self { height: header.height, hash: header.hash(), time: header.time_ms }
    }
}

/// The first handover that could not be added to the schedule.
struct BadHandover {
    first_height: Option<Height>,
    fault: Fault,
}

impl Audit<'_> {
    fn run(&mut self) -> Result<(), Failure> {
        let mut schedule = Schedule::new(self.genesis).map_err(|bad| Fault::from(bad).at(FIRST))?;
        let network = self.source.network().map_err(|fault| fault.at(FIRST))?;
        if network != *schedule.network() {
            let cause = format!("the source is of another network, {network}");
            return Err(Fault::bad(cause).at(FIRST));
        }
        let bad_handover = follow_handovers(self.source, &mut schedule);
        let result = self.check_epochs(&schedule, bad_handover.as_ref());
        self.schedule = Some(schedule);
        result?;
        let next = self.head.height.next();
        match (bad_handover, self.options.checkpoint) {
            (Some(BadHandover { fault, .. }), _) => Err(fault.at(next)),
            (_, Some(checkpoint)) if checkpoint.height >= next => {
                Err(Fault::missing("the history ends below the checkpoint").at(next))
            }
            _ => Ok(()),
        }
    }

    fn check_epochs(
        &mut self,
        schedule: &Schedule,
        bad_handover: Option<&BadHandover>,
    ) -> Result<(), Failure> {
        let Self { source, options, .. } = *self;
        if options.depth.includes(Depth::Transfers) {
            let replay = Replay::from_genesis(source, self.genesis);
            self.replay = Some(replay.map_err(|fault| fault.of("the genesis accounts").at(FIRST))?);
        }
        if source.head() == Height::GENESIS {
            return Ok(());
        }
        // At depth `seals` an epoch leaves only a few hashes behind, so a window can be long.
        let per_thread = if options.depth == Depth::Seals { 16 } else { 2 };
        let (window, last) =
            (per_thread * rayon::current_num_threads(), schedule.epochs().of(source.head()));
        for first in (0..=last).step_by(window) {
            let check = |epoch| Epoch::check(source, schedule, options, &self.meter, epoch);
            let epochs = first..last.min(first + window as u64 - 1) + 1;
            let checked: Vec<_> = epochs.into_par_iter().map(check).collect();
            let mut joined = Vec::new();
            let result = (first..).zip(checked).try_for_each(|(number, epoch)| {
                self.require_ready(schedule, bad_handover, number)?;
                self.join(schedule, epoch, &mut joined)
            });
            self.prove(&joined, result)?;
        }
        Ok(())
    }

    /// Fails unless the chain so far reaches the start of `epoch`, and the schedule holds its
    /// committee. Without that committee its seal cannot verify, and would be blamed unjustly.
    fn require_ready(
        &self,
        schedule: &Schedule,
        bad_handover: Option<&BadHandover>,
        epoch: u64,
    ) -> Result<(), Failure> {
        let next = self.history.cursor().next_height();
        if next != schedule.epochs().first_header(epoch) {
            return Err(Fault::missing("the headers stop before the end of the epoch").at(next));
        }
        let is_scheduled = self.next_committee == schedule.committee_at(next).hash();
        let is_to_blame =
            |bad: &&BadHandover| bad.first_height.map_or(!is_scheduled, |at| at <= next);
        match bad_handover.filter(is_to_blame) {
            Some(BadHandover { fault, .. }) => Err(fault.clone().at(next)),
            None if is_scheduled => Ok(()),
            None => Err(Fault::missing(format_args!("the committee of epoch {epoch}")).at(next)),
        }
    }

    fn join(
        &mut self,
        schedule: &Schedule,
        epoch: Result<Epoch, Fault>,
        joined: &mut Vec<Epoch>,
    ) -> Result<(), Failure> {
        let next = self.history.cursor().next_height();
        let epoch = epoch.map_err(|fault| fault.at(next))?;
        self.history.extend(&epoch.run).map_err(|rejection| Fault::from(rejection).at(next))?;
        if schedule.committee_at(next).first_height == next {
            self.start_times.insert(next, epoch.first_time);
        }
        self.next_committee = epoch.run.last().next_committee;
        if let Some(Checkpoint { height, hash }) = self.options.checkpoint
            && let Some(found) = epoch.hash_at(height).filter(|&found| found != hash)
        {
            // A forger's history may part from the true one anywhere below, so none of it stands.
            let cause = format!("block {height} has the hash {found}, not that of the checkpoint");
            return Err(Fault::bad(cause).at(FIRST));
        }
        let uncertified = epoch.uncertified.clone();
        joined.push(epoch);
        uncertified.map_or(Ok(()), Err)
    }

    /// Executes the joined epochs if the depth asks for it, and moves the head as far as they are
    /// proved. `result` is that of joining them.
    fn prove(&mut self, joined: &[Epoch], mut result: Result<(), Failure>) -> Result<(), Failure> {
        if result.as_ref().is_err_and(|failure| failure.first_bad_height == FIRST) {
            self.head = Head::genesis(self.genesis);
            return result;
        }
        let first_bad = |result: &Result<(), Failure>| {
            result.as_ref().err().map_or(Height(u64::MAX), |failure| failure.first_bad_height)
        };
        if let Some(replay) = &mut self.replay {
            result =
                replay.execute(self.source, &self.meter, joined, first_bad(&result)).and(result);
        }
        let mut lasts = joined.iter().map(|epoch| &**epoch.run.last());
        let mut headers = joined.iter().flat_map(|epoch| &epoch.headers);
        let is_proved = |header: &&Header| header.height < first_bad(&result);
        let proved = headers.rfind(is_proved).into_iter().chain(lasts.rfind(is_proved));
        self.head = proved.max_by_key(|header| header.height).map_or(self.head, Head::of);
        result
    }
}

fn follow_handovers(source: &dyn Source, schedule: &mut Schedule) -> Option<BadHandover> {
    source.handovers().find_map(|(first_height, handover)| {
        let number = schedule.newest().number + 1;
        let fault = handover.and_then(|handover| {
            if handover.committee.number > number {
                return Err(Fault::missing("the source lacks it"));
            }
            Ok(schedule.hand_over(&handover)?)
        });
        let fault = fault.err()?.of(format_args!("the handover to committee {number}"));
        Some(BadHandover { first_height, fault })
    })
}
