//! The figures of a timed run.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use keyturn_chain::Height;
use keyturn_crypto::Suite;
use serde::Serialize;

use super::client::{Experience, Passage};
use super::conductor::Cue;
use super::cpu::Thread;
use super::load::Row;
use super::node::{Diary, Moment, Usage};
use super::stage::Stage;

const WINDOW: Duration = Duration::from_secs(10);
/// Waits are normal while each second's p99 is under this, as in `bench capacity`.
const NORMAL_MS: f64 = 1500.0;
const STAGES: [&str; 5] =
    ["to the node", "until its block is due", "to the decision", "to the disk", "to the receipt"];

/// Times are in milliseconds, and moments in seconds from when the clients began.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Prediction {
    pub transfers: usize,
    /// Those with no receipt when the run ended, which count as waiting until then.
    pub unanswered: usize,
    pub resent: u64,
    pub wait: Spread,
    /// From when the node that gave the receipt took a transfer, until it had stored the block.
    pub held: Spread,
    /// The p99 of the transfers that were due in each ten seconds.
    pub windows: Vec<f64>,
    pub worst_window: f64,
    pub longest_gap: f64,
    pub blocks_a_second: f64,
    /// The mean time of each stage, for all transfers and for the slowest 2%.
    pub stages: Vec<(&'static str, f64, f64)>,
    pub recovery: Option<Recovery>,
    pub eras: Vec<Era>,
    pub waves: Vec<WaveFigures>,
    pub blocks: Vec<BlockFigures>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// How the network came through a halt or an overload.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Recovery {
    /// While it lasted, but for its first quarter.
    pub receipts_a_second: f64,
    /// The p99 of the transfers that were due in each second after its end.
    pub seconds: Vec<f64>,
    /// From this second on, all of those were normal.
    pub normal_from: usize,
}

/// Usage is the mean of one validator for one block.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Era {
    pub suite: Suite,
    pub blocks: usize,
    /// The blocks that were first proposed after the first round.
    pub later_rounds: usize,
    pub wait: Spread,
    pub cpu: f64,
    pub cpu_by_thread: BTreeMap<Thread, f64>,
    pub sent_bytes: f64,
    /// The number and the bytes of the messages.
    pub sent_by_kind: BTreeMap<String, (f64, f64)>,
    pub pulled_batches: f64,
    pub timeouts: f64,
    /// Its clients' payments that missed no block, one, or more, and those that it sent again.
    pub by_misses: [f64; 3],
    pub requeued: f64,
    /// How long after a block was due the median validator got how far.
    pub moments: BTreeMap<Moment, Spread>,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct WaveFigures {
    pub cue: Cue,
    pub down_at: f64,
    pub started_at: Option<f64>,
    /// From the start until its validators voted.
    pub returns: Spread,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct BlockFigures {
    pub height: Height,
    pub round: u32,
    pub suite: Suite,
    pub transfers: usize,
    pub due_at: f64,
    pub moments: BTreeMap<Moment, f64>,
    pub longest_wait: f64,
    /// The validator whose prepare vote made a quorum, and its own moments.
    pub last_voter: Option<(usize, BTreeMap<Moment, f64>)>,
}

fn millis(span: Duration) -> f64 {
    span.as_secs_f64() * 1000.0
}

impl Spread {
    fn of(values: impl IntoIterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.into_iter().collect();
        values.sort_unstable_by(f64::total_cmp);
        let at = |percent: usize| {
            let rank = (values.len() * percent).div_ceil(100).saturating_sub(1);
            values.get(rank).copied().unwrap_or_default()
        };
        Self { p50: at(50), p99: at(99), max: at(100) }
    }
}

impl Prediction {
    pub(super) fn of(stage: &Stage, diaries: &[Diary], experience: Experience) -> Self {
        let Experience { rows, resent, waves, ended } = experience;
        let wait = |row: &Row| millis(row.done.map_or(ended, |(done, _)| done) - row.due);
        let held = |it: Passage| millis(it.durable.saturating_sub(it.admitted));
        let length = stage.scenario.length;
        let warm_up = stage.scenario.warm_up();
        let moment = |time: Duration| time.as_secs_f64() - warm_up.as_secs_f64();
        let mut blocks = blocks(stage, diaries, moment);
        for row in &rows {
            if let Some(block) = row.done.and_then(|(_, height)| blocks.get_mut(&height)) {
                block.longest_wait = block.longest_wait.max(wait(row));
            }
        }
        blocks.retain(|_, block| block.due_at >= 0.0);
        let durable =
            |block: &BlockFigures| block.due_at + block.moments[&Moment::Durable] / 1000.0;
        let commits: Vec<_> = blocks.values().map(durable).collect();
        let window = |row: &Row| (row.due - warm_up).as_secs() / WINDOW.as_secs();
        let windows = rows.chunk_by(|a, b| window(a) == window(b));
        let windows: Vec<_> = windows.map(|rows| Spread::of(rows.iter().map(wait)).p99).collect();
        let blocks: Vec<_> = blocks.into_values().collect();
        let era = |blocks: &[BlockFigures]| {
            let heights = blocks[0].height..=blocks[blocks.len() - 1].height;
            let own =
                rows.iter().filter(|row| row.done.is_some_and(|(_, at)| heights.contains(&at)));
            Era::of(blocks, diaries, Spread::of(own.map(wait)))
        };
        let wave = |wave: super::conductor::Wave| WaveFigures {
            cue: wave.cue,
            down_at: moment(wave.down_at),
            started_at: wave.started_at.map(moment),
            returns: Spread::of(wave.returns.into_iter().map(millis)),
        };
        let in_time = commits.iter().filter(|&&at| at < length.as_secs_f64()).count();
        let recovery = stage.scenario.ordeal().map(|Range { start, end }| {
            let steady = warm_up + start + (end - start) / 4..warm_up + end;
            let receipts =
                rows.iter().filter(|it| it.done.is_some_and(|it| steady.contains(&it.0)));
            let after = &rows[rows.partition_point(|row| row.due < steady.end)..];
            let second = |row: &Row| (row.due - steady.end).as_secs();
            let seconds = after.chunk_by(|a, b| second(a) == second(b));
            let seconds: Vec<_> =
                seconds.map(|rows| Spread::of(rows.iter().map(wait)).p99).collect();
            Recovery {
                receipts_a_second: receipts.count() as f64
                    / (steady.end - steady.start).as_secs_f64(),
                normal_from: seconds
                    .iter()
                    .rposition(|p99| *p99 >= NORMAL_MS)
                    .map_or(0, |at| at + 1),
                seconds,
            }
        });
        Self {
            recovery,
            transfers: rows.len(),
            unanswered: rows.iter().filter(|row| row.done.is_none()).count(),
            resent,
            wait: Spread::of(rows.iter().map(wait)),
            held: Spread::of(rows.iter().filter_map(|row| row.passage).map(held)),
            worst_window: Spread::of(windows.iter().copied()).max,
            windows,
            longest_gap: Spread::of(commits.windows(2).map(|pair| pair[1] - pair[0])).max * 1000.0,
            blocks_a_second: in_time as f64 / length.as_secs_f64(),
            stages: stages(&rows),
            eras: blocks.chunk_by(|a, b| a.suite == b.suite).map(era).collect(),
            waves: waves.into_iter().map(wave).collect(),
            blocks,
        }
    }
}

/// Every committed block. Its moments are the medians of the validators that saw it decided.
fn blocks(
    stage: &Stage,
    diaries: &[Diary],
    moment: impl Fn(Duration) -> f64,
) -> BTreeMap<Height, BlockFigures> {
    let mut times = BTreeMap::<Height, BTreeMap<Moment, Vec<f64>>>::new();
    let mut chain = BTreeMap::new();
    for diary in diaries {
        for (height, block) in &diary.blocks {
            let first = *chain.entry(*height).or_insert(block);
            assert_eq!(first.hash, block.hash, "validators disagree on block {height}");
        }
        for (&(height, at), &time) in &diary.moments {
            if diary.moments.contains_key(&(height, Moment::Decided)) {
                times.entry(height).or_default().entry(at).or_default().push(moment(time));
            }
        }
    }
    let figures = |(height, times): (Height, BTreeMap<Moment, Vec<f64>>)| {
        let (block, _) = (chain.get(&height)?, times.get(&Moment::Durable)?);
        let medians = times.into_iter().map(|(at, times)| (at, Spread::of(times).p50));
        let mut moments: BTreeMap<_, _> = medians.collect();
        let due_at = moments.remove(&Moment::Due)?;
        moments.values_mut().for_each(|time| *time = (*time - due_at) * 1000.0);
        let (round, suite, transfers) = (block.round.0, block.suite, block.transfers);
        let after_due = |(&(_, at), &time)| (at, (moment(time) - due_at) * 1000.0);
        let last_voter = last_voter(stage, diaries, height).map(|diary| {
            let own = diary.moments.range((height, Moment::Due)..=(height, Moment::PrepareSigned));
            (diary.validator, own.map(after_due).collect())
        });
        let longest_wait = 0.0;
        Some((
            height,
            BlockFigures {
                height,
                round,
                suite,
                transfers,
                due_at,
                moments,
                longest_wait,
                last_voter,
            },
        ))
    };
    times.into_iter().filter_map(figures).collect()
}

fn last_voter<'a>(stage: &Stage, diaries: &'a [Diary], height: Height) -> Option<&'a Diary> {
    let signed = |it: &'a Diary| Some((*it.moments.get(&(height, Moment::PrepareSigned))?, it));
    let mut voters = Vec::from_iter(diaries.iter().filter_map(signed));
    voters.sort_by_key(|(time, _)| *time);
    let mut share = 0.0;
    voters.into_iter().map(|(_, diary)| diary).find(|diary| {
        share += stage.scenario.topology.share(&[diary.validator]);
        3.0 * share > 2.0
    })
}

fn stages(rows: &[Row]) -> Vec<(&'static str, f64, f64)> {
    let spans = |row: &Row| {
        let (it, (done, _)) = (row.passage?, row.done?);
        let times = [row.due, it.admitted, it.due, it.decided, it.durable, done].map(millis);
        Some(std::array::from_fn(|stage| times[stage + 1] - times[stage]))
    };
    let mut all: Vec<[f64; STAGES.len()]> = rows.iter().filter_map(spans).collect();
    all.sort_unstable_by(|a, b| a.iter().sum::<f64>().total_cmp(&b.iter().sum()));
    let mean = |of: &[[f64; STAGES.len()]], stage: usize| {
        of.iter().map(|spans| spans[stage]).sum::<f64>() / of.len().max(1) as f64
    };
    let slowest = &all[all.len() * 98 / 100..];
    (0..).zip(STAGES).map(|(at, name)| (name, mean(&all, at), mean(slowest, at))).collect()
}

impl Era {
    fn of(blocks: &[BlockFigures], diaries: &[Diary], wait: Spread) -> Self {
        // Only blocks that a validator decided itself, after one that it decided too.
        let in_step = |diary: &Diary, height: Height| {
            [height, height.back(1)]
                .iter()
                .all(|&it| diary.moments.contains_key(&(it, Moment::Due)))
        };
        let usages = diaries.iter().flat_map(|diary| {
            let decided = blocks.iter().filter(move |block| in_step(diary, block.height));
            decided.filter_map(|block| Some(&diary.blocks.get(&block.height)?.usage))
        });
        let usages: Vec<&Usage> = usages.collect();
        let count = usages.len().max(1) as f64;
        let mean = |of: &dyn Fn(&Usage) -> f64| usages.iter().map(|it| of(it)).sum::<f64>() / count;
        let cpu = |thread: Thread| (thread, mean(&|usage| millis(usage.cpu[thread as usize])));
        let cpu_by_thread = BTreeMap::from(Thread::ALL.map(cpu));
        let mut sent_by_kind = BTreeMap::<_, (f64, f64)>::new();
        for (kind, (messages, bytes)) in usages.iter().flat_map(|usage| &usage.sent) {
            let sum = sent_by_kind.entry(*kind).or_default();
            *sum = (sum.0 + *messages as f64 / count, sum.1 + *bytes as f64 / count);
        }
        let mut moments = BTreeMap::<_, Vec<_>>::new();
        for (at, time) in blocks.iter().flat_map(|block| &block.moments) {
            moments.entry(*at).or_default().push(*time);
        }
        let named = |(kind, sum)| (format!("{kind:?}").to_lowercase(), sum);
        Self {
            suite: blocks[0].suite,
            blocks: blocks.len(),
            later_rounds: blocks.iter().filter(|block| block.round > 0).count(),
            wait,
            cpu: cpu_by_thread.values().sum(),
            cpu_by_thread,
            sent_bytes: sent_by_kind.values().map(|(_, bytes)| bytes).sum(),
            sent_by_kind: sent_by_kind.into_iter().map(named).collect(),
            pulled_batches: mean(&|usage| usage.counts.pulled_batches as f64),
            by_misses: [0, 1, 2].map(|it| mean(&|usage| usage.by_misses[it] as f64)),
            requeued: mean(&|usage| usage.requeued as f64),
            timeouts: mean(&|usage| usage.counts.timeouts as f64),
            moments: moments.into_iter().map(|(at, times)| (at, Spread::of(times))).collect(),
        }
    }
}

fn listed<T>(items: impl IntoIterator<Item = T>, words: impl Fn(T) -> String) -> String {
    items.into_iter().map(words).collect::<Vec<_>>().join(", ")
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p50 {:.0}, p99 {:.0}, most {:.0} ms", self.p50, self.p99, self.max)
    }
}

impl fmt::Display for Era {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { suite, blocks, later_rounds, wait, cpu, pulled_batches, timeouts, .. } = self;
        writeln!(f, "{suite}: {blocks} blocks, {later_rounds} of a later round. Wait: {wait}")?;
        let moment = |(at, it): (_, &Spread)| format!("{at:?} {:.0}/{:.0}", it.p50, it.p99);
        writeln!(f, "  ms after due, p50/p99: {}", listed(&self.moments, moment))?;
        let threads = listed(&self.cpu_by_thread, |(thread, cpu)| format!("{thread:?} {cpu:.1}"));
        writeln!(f, "  CPU a validator a block: {cpu:.1} ms ({threads})")?;
        let kind = |(kind, (count, bytes)): (_, &(f64, f64))| {
            format!("{count:.1} {kind} {:.0} KB", bytes / 1e3)
        };
        writeln!(
            f,
            "  sent: {:.2} MB ({})",
            self.sent_bytes / 1e6,
            listed(&self.sent_by_kind, kind)
        )?;
        let [none, one, more] = self.by_misses;
        write!(f, "  payments that missed no block {none:.1}, one {one:.1}, more {more:.1}; ")?;
        writeln!(f, "sent again {:.1}", self.requeued)?;
        writeln!(f, "  pulled batches {pulled_batches:.2}, timeouts {timeouts:.3}")
    }
}

impl fmt::Display for Prediction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for block in &self.blocks {
            let BlockFigures { height, round, transfers, due_at, longest_wait, .. } = block;
            let moments =
                |of| listed(of, |(at, time): (&Moment, &f64)| format!("{at:?} {time:.0}"));
            write!(f, "{due_at:7.2} s  {height}/{round}: {transfers} transfers, ")?;
            writeln!(f, "longest wait {longest_wait:.0}; {}", moments(&block.moments))?;
            if let Some((validator, own)) = &block.last_voter {
                writeln!(f, "           the quorum waited for {validator}: {}", moments(own))?;
            }
        }
        let Self { transfers, unanswered, resent, wait, worst_window, longest_gap, .. } = self;
        writeln!(
            f,
            "{transfers} transfers, {unanswered} unanswered, {resent} resent. Wait: {wait}"
        )?;
        writeln!(f, "Held by the node that answered: {}", self.held)?;
        write!(f, "Worst ten-second p99 {worst_window:.0} ms, longest gap {longest_gap:.0} ms, ")?;
        writeln!(f, "{:.2} blocks a second", self.blocks_a_second)?;
        writeln!(
            f,
            "p99 of each ten seconds: {}",
            listed(&self.windows, |p99| format!("{p99:.0}"))
        )?;
        let stage = |(name, all, slowest): &(_, f64, f64)| format!("{name} {all:.0}/{slowest:.0}");
        writeln!(f, "Mean ms, all/slowest 2%: {}", listed(&self.stages, stage))?;
        if let Some(Recovery { receipts_a_second, seconds, normal_from }) = &self.recovery {
            let seconds = listed(seconds, |p99| format!("{p99:.0}"));
            write!(f, "{receipts_a_second:.0} receipts a second in the trouble, ")?;
            writeln!(f, "and normal waits {normal_from} s after it. p99 by second: {seconds}")?;
        }
        self.eras.iter().try_for_each(|era| era.fmt(f))?;
        for WaveFigures { cue, down_at, started_at, returns } in &self.waves {
            let started = started_at.map_or("never".to_owned(), |at| format!("at {at:.0} s"));
            writeln!(f, "{cue:?} at {down_at:.0} s, started {started}, voting after: {returns}")?;
        }
        Ok(())
    }
}
