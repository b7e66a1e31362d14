//! An audit from genesis, or of a range.
//!
//! The handovers come first and give the whole schedule. Then a window of epochs at a time is
//! checked in parallel, and joined to the chain in order.

use std::collections::BTreeMap;
use std::time::Instant;

use keyturn_chain::{
    Checkpoint, Epochs, Era, Format, Genesis, Header, Height, History, Rejection, Schedule,
};
use keyturn_crypto::Hash;
use keyturn_ledger::{Redo, State};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use crate::epoch::Epoch;
use crate::lead_in::{LeadIn, is_of_lost_block, last_unexecuted, lead_in, load_snapshot};
use crate::replay::Replay;
use crate::{
    BlockTally, DatedEra, Depth, EpochRoots, Failure, Fault, Meter, Report, Seam, Source, Stretch,
};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Options {
    pub depth: Depth,
    /// A block that the history must include.
    pub checkpoint: Option<Checkpoint>,
    /// Another, which is not above that one.
    pub earlier_checkpoint: Option<Checkpoint>,
    pub range: Option<Stretch>,
}

impl Options {
    pub(crate) fn checkpoints(self) -> impl Iterator<Item = Checkpoint> {
        self.checkpoint.into_iter().chain(self.earlier_checkpoint)
    }
}

/// Checks all that `source` holds against `genesis`. `progress` is called every few seconds.
pub fn audit(
    genesis: &Genesis,
    source: &dyn Source,
    options: Options,
    progress: &(dyn Fn(BlockTally) + Sync),
) -> Report {
    let start = Instant::now();
    let Stretch { from, to } = options.range.unwrap_or(Stretch { from: FIRST, to: None });
    let mut audit = Audit {
        genesis,
        source,
        options,
        from,
        to,
        base: Height::GENESIS,
        meter: Meter::new(to.unwrap_or(source.head()).next().since(from), progress),
        history: None,
        last: None,
        schedule: None,
        redo: None,
        replay: None,
        head: Head::genesis(genesis),
        start_times: BTreeMap::from([(Height::GENESIS, genesis.time_ms)]),
        parent_hash: (from == FIRST).then(|| genesis.hash()),
        sealed: BTreeMap::new(),
    };
    let failure = audit.run().err();
    Report { seconds: start.elapsed().as_secs_f64(), ..audit.report(failure) }
}

const FIRST: Height = Height(1);

struct Audit<'a> {
    genesis: &'a Genesis,
    source: &'a dyn Source,
    options: Options,
    from: Height,
    to: Option<Height>,
    /// The block after which it starts: the one before `from`, or an earlier one with a snapshot.
    base: Height,
    meter: Meter<'a>,
    /// The end of the headers that are joined to genesis, if it has started with the first epoch.
    history: Option<History>,
    /// The last header that is joined.
    last: Option<Header>,
    schedule: Option<Schedule>,
    /// The state on its way from a snapshot to the range. Then `replay` takes it over.
    redo: Option<Box<Redo>>,
    replay: Option<Replay>,
    /// The last block that is proved at this depth.
    head: Head,
    /// The time of each joined committee's first block, and of the range's.
    start_times: BTreeMap<Height, u64>,
    parent_hash: Option<Hash>,
    /// For a range, the joined epochs by their last heights.
    sealed: BTreeMap<Height, EpochRoots>,
}

#[derive(Clone, Copy)]
struct Head {
    height: Height,
    hash: Hash,
    time: u64,
    earlier_epochs: Option<Hash>,
}

impl Head {
    fn genesis(genesis: &Genesis) -> Self {
        let (hash, time) = (genesis.hash(), genesis.time_ms);
        Self { height: Height::GENESIS, hash, time, earlier_epochs: None }
    }

    fn of(header: &Header) -> Self {
        let (height, earlier_epochs) = (header.height, Some(header.earlier_epochs));
        Self { height, hash: header.hash(), time: header.time_ms, earlier_epochs }
    }
}

/// The first handover that could not be added to the schedule.
struct BadHandover {
    first_height: Option<Height>,
    fault: Fault,
}

impl Audit<'_> {
    fn report(self, failure: Option<Failure>) -> Report {
        let Self { genesis, source, from, head, start_times, .. } = self;
        let (Options { depth, checkpoint, earlier_checkpoint, range }, blocks) =
            (self.options, head.height);
        let certificates_up_to = |height: Height| {
            let has_each = depth.includes(Depth::Certificates) || height == Height::GENESIS;
            if has_each { height.0 } else { genesis.epochs().of(height) + 1 }
        };
        let is_left_out = |other: &Depth| !depth.includes(*other) && source.has_data_for(*other);
        let schedule = self.schedule.as_ref();
        let eras = schedule.map(|schedule| schedule.eras(blocks)).unwrap_or_default();
        // A range has no times for the eras before it, and its own first block dates the one it is in.
        let shown = &eras[eras.partition_point(|era| era.from_height <= from).saturating_sub(1)..];
        let start_time = |era: &Era| {
            let first = if from == FIRST { era.from_height } else { era.from_height.max(from) };
            start_times.get(&first).copied().unwrap_or(head.time)
        };
        let ends = shown.iter().skip(1).map(start_time).chain([head.time]);
        let dated = |(&era, to_time)| DatedEra { era, from_time: start_time(&era), to_time };
        let sealed = self.sealed.into_iter().filter(|(last, _)| (from..=blocks).contains(last));
        let seam = Seam {
            format: Format,
            from,
            parent_hash: self.parent_hash,
            epochs: sealed.map(|(_, roots)| roots).collect(),
            earlier_epochs: head.earlier_epochs,
            backings: self.replay.as_ref().map(|it| it.backings.clone()).unwrap_or_default(),
            erased: self.replay.as_ref().map(|it| it.erased.clone()).unwrap_or_default(),
        };
        let replay = self.replay.as_ref();
        let mut report = Report {
            ok: failure.is_none(),
            blocks,
            head_hash: head.hash,
            head_time: head.time,
            may_be_behind: source.may_be_behind(),
            anchored: checkpoint.is_some_and(|it| (from..=blocks).contains(&it.height.max(FIRST))),
            certificates_checked: certificates_up_to(blocks)
                .saturating_sub(certificates_up_to(from.back(1))),
            transfers_checked: replay.map_or(0, |replay| replay.transfers),
            unchecked: [Depth::Certificates, Depth::Transfers]
                .into_iter()
                .filter(is_left_out)
                .collect(),
            era_times: shown.iter().zip(ends).map(dated).collect(),
            eras,
            changes: replay.map(|replay| replay.changes.clone()),
            claims: replay.map(|replay| replay.claims.clone()),
            assets: replay.map(Replay::assets),
            holdings: replay.map(Replay::holdings),
            range: range.map(|_| seam),
            earlier_checkpoint,
            failure,
            ..Report::empty(genesis, depth, checkpoint)
        };
        report.judge_checkpoint(schedule.and_then(Schedule::least_checkpoint));
        report
    }

    fn run(&mut self) -> Result<(), Failure> {
        let Self { from, to, .. } = *self;
        let mut schedule = Schedule::new(self.genesis).map_err(|bad| Fault::from(bad).at(from))?;
        let network = self.source.network().map_err(|fault| fault.at(from))?;
        if network != *schedule.network() {
            let cause = format!("the source is of another network, {network}");
            return Err(Fault::bad(cause).at(from));
        }
        if to.is_some_and(|to| to < from) {
            return Ok(());
        }
        let mut bad_handover = follow_handovers(self.source, &mut schedule);
        let begun = self.begin(schedule.epochs());
        let mut result = begun.and_then(|()| self.check_epochs(&schedule, bad_handover.as_ref()));
        while result.is_ok() && bad_handover.is_none() && self.source.await_more() {
            bad_handover = follow_handovers(self.source, &mut schedule);
            result = self.check_epochs(&schedule, bad_handover.as_ref());
        }
        self.schedule = Some(schedule);
        result?;
        let next = self.head.height.next().max(from);
        let ends_below =
            |what| Err(Fault::missing(format_args!("the history ends below {what}")).at(next));
        match (to, bad_handover, self.options.checkpoint) {
            (Some(to), ..) if to < next => Ok(()),
            (_, Some(BadHandover { fault, .. }), _) => Err(fault.at(next)),
            (Some(_), ..) => ends_below("the end of the range"),
            _ if from > FIRST && next == from => ends_below("the range"),
            (.., Some(checkpoint)) if checkpoint.height >= next => ends_below("the checkpoint"),
            _ => Ok(()),
        }
    }

    /// Chooses the block after which it starts.
    fn begin(&mut self, epochs: Epochs) -> Result<(), Failure> {
        let Self { source, options, from, .. } = *self;
        self.base = from.back(1);
        if options.depth.includes(Depth::Transfers) {
            let snapshots = source.snapshots().map_err(|fault| fault.at(from))?;
            let latest = last_unexecuted(epochs, from);
            let is_lost = |it| is_of_lost_block(source, self.genesis, it);
            let base = snapshots.into_iter().rfind(|&it| it <= latest && !is_lost(it));
            self.base = base.unwrap_or_default();
            if self.base == Height::GENESIS {
                self.load_state(None)?;
            }
        }
        self.history =
            (epochs.of(self.base) == 0).then(|| History::new(epochs, self.genesis.hash()));
        Ok(())
    }

    /// Checks those up to the source's head that are not joined yet.
    fn check_epochs(
        &mut self,
        schedule: &Schedule,
        bad_handover: Option<&BadHandover>,
    ) -> Result<(), Failure> {
        let (source, options, epochs) = (self.source, self.options, schedule.epochs());
        if source.head() == Height::GENESIS {
            return Ok(());
        }
        let after_joined = self.last.as_ref().map(|last| epochs.of(last.height) + 1);
        let lowest = after_joined.unwrap_or(epochs.of(self.base));
        let last = epochs.of(self.end().back(1).min(source.head()));
        // At depth `seals` an epoch leaves only a few hashes behind, so a window can be long.
        let per_thread = if options.depth == Depth::Seals { 16 } else { 2 };
        let window = per_thread * rayon::current_num_threads();
        for first in (lowest..=last).step_by(window) {
            let check = |epoch| Epoch::check(source, schedule, options, &self.meter, epoch);
            let numbers = first..last.min(first + window as u64 - 1) + 1;
            let checked: Vec<_> = numbers.into_par_iter().map(check).collect();
            let mut joined = Vec::new();
            let result = (first..).zip(checked).try_for_each(|(number, epoch)| {
                self.require_ready(schedule, bad_handover, (number, epoch.is_err()))?;
                self.join(schedule, number, epoch, &mut joined)
            });
            self.prove(&joined, result)?;
        }
        Ok(())
    }

    /// The height after the last that is asked for.
    fn end(&self) -> Height {
        self.to.map_or(Height(u64::MAX), Height::next)
    }

    fn load_state(&mut self, base: Option<&Header>) -> Result<(), Failure> {
        let state = load_snapshot(self.source, self.genesis, base);
        let state = state.map_err(|fault| fault.at(self.from))?;
        if state.height() == last_unexecuted(self.genesis.epochs(), self.from) {
            return self.start_replay(state);
        }
        self.redo = Some(Redo::new(state).into());
        Ok(())
    }

    fn start_replay(&mut self, state: State) -> Result<(), Failure> {
        let replay = Replay::new(self.source, (state, self.base), self.genesis.epochs(), self.from);
        self.replay = Some(replay.map_err(|fault| fault.at(self.from))?);
        Ok(())
    }

    /// Brings the state through the blocks of `joined` below `end`, if the depth asks for one.
    fn execute(&mut self, joined: &[Epoch], end: Height) -> Result<(), Failure> {
        if let Some(redo) = self.redo.take() {
            let last = last_unexecuted(self.genesis.epochs(), self.from);
            match lead_in(redo, self.source, joined, last)? {
                LeadIn::Going(redo) => self.redo = Some(redo),
                LeadIn::Arrived(state) => self.start_replay(*state)?,
            }
        }
        let replay = self.replay.as_mut();
        replay.map_or(Ok(()), |replay| replay.execute(self.source, &self.meter, joined, end))
    }

    /// Fails unless the chain so far reaches the start of `epoch`, and the schedule holds its
    /// committee. Without that committee its seal cannot verify, and would be blamed unjustly.
    fn require_ready(
        &self,
        schedule: &Schedule,
        bad_handover: Option<&BadHandover>,
        (epoch, has_failed): (u64, bool),
    ) -> Result<(), Failure> {
        let first = schedule.epochs().first_header(epoch);
        let (last, committee) = (self.last.as_ref(), schedule.committee_at(first).hash());
        let next = last.map_or(first, |last| last.height.next());
        let at = next.max(self.from);
        if next != first {
            return Err(Fault::missing("the headers stop before the end of the epoch").at(at));
        }
        // A range has no verified header before it. An unverified one only words the failure.
        let before = || self.source.run(epoch.checked_sub(1)?).ok().map(|it| it.next_committee);
        let named = last.map(|it| it.next_committee).or_else(|| has_failed.then(before)?);
        let is_scheduled = named.is_none_or(|named| named == committee);
        let is_to_blame =
            |bad: &&BadHandover| bad.first_height.map_or(!is_scheduled, |at| at <= next);
        match bad_handover.filter(is_to_blame) {
            Some(BadHandover { fault, .. }) => Err(fault.clone().at(at)),
            None if is_scheduled => Ok(()),
            None => Err(Fault::missing(format_args!("the committee of epoch {epoch}")).at(at)),
        }
    }

    fn join(
        &mut self,
        schedule: &Schedule,
        number: u64,
        epoch: Result<Epoch, Fault>,
        joined: &mut Vec<Epoch>,
    ) -> Result<(), Failure> {
        let (next, from) = (schedule.epochs().first_header(number), self.from);
        let epoch = epoch.map_err(|fault| fault.at(next.max(from)))?;
        let broken = |rejection| Fault::from(rejection).at(next.max(from));
        if let Some(history) = &mut self.history {
            history.extend(&epoch.run).map_err(broken)?;
        } else if self.last.as_ref().is_some_and(|last| last.hash() != epoch.parent) {
            return Err(broken(Rejection::BrokenChain(next)));
        }
        if schedule.committee_at(next).first_height == next {
            self.start_times.insert(next, epoch.first_time);
        }
        let last = self.last.insert(Header::clone(epoch.run.last()));
        if self.options.range.is_some() && schedule.epochs().is_last(last.height) {
            let roots =
                EpochRoots { earlier_epochs: last.earlier_epochs, root: epoch.run.end().root() };
            self.sealed.insert(last.height, roots);
        }
        self.parent_hash = epoch.header(from.back(1)).map(Header::hash).or(self.parent_hash);
        self.start_times.extend(epoch.header(from).map(|first| (from, first.time_ms)));
        for Checkpoint { height, hash } in self.options.checkpoints() {
            if let Some(found) = epoch.header(height).map(Header::hash).filter(|&it| it != hash) {
                // A forger's history may part from the true one anywhere below, so none of it stands.
                let cause =
                    format!("block {height} has the hash {found}, not that of the checkpoint");
                return Err(Fault::bad(cause).at(FIRST));
            }
        }
        if self.options.depth.includes(Depth::Transfers)
            && let Some(base) = epoch.header(self.base)
        {
            self.load_state(Some(base))?;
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
        let end = self.end();
        let first_bad = |result: &Result<(), Failure>| {
            result.as_ref().err().map_or(end, |failure| failure.first_bad_height.min(end))
        };
        result = self.execute(joined, first_bad(&result)).and(result);
        let mut lasts = joined.iter().map(|epoch| &**epoch.run.last());
        let mut headers = joined.iter().flat_map(|epoch| &epoch.headers);
        let is_proved = |header: &&Header| header.height < first_bad(&result);
        let proved = headers.rfind(is_proved).into_iter().chain(lasts.rfind(is_proved));
        self.head = proved.max_by_key(|header| header.height).map_or(self.head, Head::of);
        // A fault in the blocks that lead up to the range leaves the whole range unproved.
        result.map_err(|it| Failure { first_bad_height: it.first_bad_height.max(self.from), ..it })
    }
}

/// Passes over one where the headers keep the committee. If they lie, their epoch fails its check.
fn follow_handovers(source: &dyn Source, schedule: &mut Schedule) -> Option<BadHandover> {
    source.handovers_after(schedule.newest().number).find_map(|(first_height, handover)| {
        let number = schedule.newest().number + 1;
        let named = first_height.map_or(Ok(None), |first| source.named_committee(first));
        let fault = named.and_then(|named| {
            if named == Some(schedule.newest().hash()) {
                return Ok(());
            }
            let handover = handover?;
            if handover.committee.number > number {
                return Err(Fault::missing("the source lacks it"));
            }
            Ok(schedule.hand_over(&handover)?)
        });
        let fault = fault.err()?.of(format_args!("the handover to committee {number}"));
        Some(BadHandover { first_height, fault })
    })
}
