//! Ranges of an audit: how a history is divided between machines, and how their reports are joined.

use std::collections::BTreeSet;
use std::str::FromStr;

use keyturn_chain::merkle::{self, Frontier};
use keyturn_chain::{Era, Format, Genesis, Height};
use keyturn_crypto::{Hash, Retired};
use serde::{Deserialize, Serialize};

use crate::{ApprovedChange, Backing, Failure, Fault, Report};

/// The blocks to audit. The ones before them are taken on trust, until reports are [joined](join).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stretch {
    pub from: Height,
    /// With none, it goes on to the source's last block.
    pub to: Option<Height>,
}

/// What ties the report of a range to those beside it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seam {
    /// That of the whole report, which is kept in a file until it is joined.
    pub format: Format,
    pub from: Height,
    /// The hash of the block before `from`, unless the audit failed before it got there.
    pub parent_hash: Option<Hash>,
    /// The epochs that end in the range.
    pub epochs: Vec<EpochRoots>,
    /// The tree of earlier epochs, as its last block has it.
    pub earlier_epochs: Option<Hash>,
    /// For a change that activates in a later range.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub backings: BTreeSet<Backing>,
    /// Those of earlier ranges that a replacement of keys has voided.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub erased: BTreeSet<Backing>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRoots {
    /// What its headers claim of the epochs before it, which only the join can check.
    pub earlier_epochs: Hash,
    pub root: Hash,
}

/// One of several parts with equal numbers of blocks, as in `3/16`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Part {
    number: u64,
    count: u64,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |text: &str| text.parse::<u32>().ok().map(u64::from);
        let numbers = text.split_once('/').and_then(|(one, of)| parse(one).zip(parse(of)));
        let part = numbers.map(|(number, count)| Self { number, count });
        part.filter(|it| (1..=it.count).contains(&it.number))
            .ok_or("expected I/N, with I from 1 to N")
    }
}

impl Part {
    /// Its share of the blocks up to `last`. It depends on no source, so parts from any sources meet.
    pub fn of(self, last: Height) -> Stretch {
        let cut = |parts: u64| {
            Height((u128::from(last.0) * u128::from(parts) / u128::from(self.count)) as u64)
        };
        Stretch { from: cut(self.number - 1).next(), to: Some(cut(self.number)) }
    }
}

/// The report of one audit of all the ranges, in whatever order they come. It fails where they do
/// not meet, and unless they reach `last`. The reports themselves are trusted.
///
/// An error means that they are not reports of ranges of one audit.
pub fn join(genesis: &Genesis, mut reports: Vec<Report>, last: Height) -> Result<Report, String> {
    let first = reports.first().ok_or("there is no report")?.clone();
    for report in &reports {
        if report.network != genesis.hash() {
            return Err(format!("a report is of another network, {}", report.network));
        } else if report.range.is_none() {
            return Err("a report is of a whole audit, and not of a range".to_owned());
        } else if (report.depth, report.checkpoint) != (first.depth, first.checkpoint) {
            return Err("the reports differ in their depth or checkpoint".to_owned());
        }
    }
    reports.sort_by_key(|report| (report.range.as_ref().map(|seam| seam.from), report.blocks));
    let mut whole = Report::empty(genesis, first.depth, first.checkpoint);
    (whole.tool_version, whole.unchecked) = (first.tool_version, first.unchecked);
    // Only the range that has that block can have checked it.
    let checked = |report: &Report| {
        let heights = report.range.as_ref()?.from..=report.blocks;
        report.earlier_checkpoint.filter(|it| !report.ok || heights.contains(&it.height))
    };
    let earlier_checkpoint = reports.iter().find_map(checked);
    whole.seconds = reports.iter().map(|report| report.seconds).fold(0.0, f64::max);
    let mut sealed = Frontier::default();
    let seams = reports.iter().filter_map(|report| report.range.as_ref());
    let backings = seams.fold(BTreeSet::new(), |all, seam| &(&all - &seam.erased) | &seam.backings);
    let joined = reports.into_iter().try_for_each(|report| whole.append(report, &mut sealed));
    let credited = |all: Vec<_>| {
        all.into_iter().map(|it| ApprovedChange::with_backings(it, &backings, Height(1)))
    };
    whole.changes = whole.changes.map(|all| credited(all).collect());
    let (next, wanted) =
        (whole.blocks.next(), first.checkpoint.map_or(last, |it| it.height.max(last)));
    let short = || Fault::missing(format_args!("no report covers block {next}")).at(next);
    whole.failure = joined.err().or_else(|| (next <= wanted).then(short));
    whole.ok = whole.failure.is_none();
    if whole.failure.as_ref().is_some_and(|failure| failure.first_bad_height < next) {
        // Another block stands at the checkpoint's height, so none of them is proved.
        let empty = Report::empty(genesis, whole.depth, whole.checkpoint);
        whole = Report { ok: false, failure: whole.failure, ..empty };
    }
    Ok(Report { earlier_checkpoint, ..whole })
}

impl Report {
    fn append(&mut self, later: Self, sealed: &mut Frontier) -> Result<(), Failure> {
        let (next, seam) = (self.blocks.next(), later.range.expect("it is of a range"));
        if seam.from != next {
            let what = if seam.from > next { "no report covers" } else { "two reports cover" };
            let block = next.min(seam.from);
            return Err(Fault::missing(format_args!("{what} block {block}")).at(next));
        }
        if later.blocks < next {
            return later.failure.map_or(Ok(()), Err);
        }
        let mut continues = seam.parent_hash == Some(self.head_hash);
        let mut before_last = sealed.root();
        for EpochRoots { earlier_epochs, root } in &seam.epochs {
            before_last = sealed.root();
            continues &= *earlier_epochs == before_last;
            sealed.push(merkle::leaf(root));
        }
        let ends_epoch = (later.blocks.0 + 1).is_multiple_of(self.epoch_blocks);
        continues &=
            seam.earlier_epochs == Some(if ends_epoch { before_last } else { sealed.root() });
        if !continues {
            let cause = format_args!("the range from {next} does not continue the one before it");
            return Err(Fault::bad(cause).at(next));
        }
        (self.blocks, self.head_hash, self.head_time) =
            (later.blocks, later.head_hash, later.head_time);
        (self.eras, self.holdings, self.assets) = (later.eras, later.holdings, later.assets);
        self.may_be_behind = later.may_be_behind;
        self.anchored |= later.anchored;
        // Release 0.3 wrote no `least_checkpoint`, and knew no retirement.
        let by_eras = Era::least_checkpoint(&self.eras, &Retired::new());
        self.judge_checkpoint(later.least_checkpoint.or(by_eras));
        self.certificates_checked += later.certificates_checked;
        self.transfers_checked += later.transfers_checked;
        self.changes.iter_mut().zip(later.changes).for_each(|(all, more)| all.extend(more));
        self.claims.iter_mut().zip(later.claims).for_each(|(all, more)| all.extend(more));
        for dated in later.era_times {
            let last = self.era_times.last_mut().expect("genesis starts an era");
            if last.era == dated.era {
                last.to_time = dated.to_time;
            } else {
                last.to_time = dated.from_time;
                self.era_times.push(dated);
            }
        }
        later.failure.map_or(Ok(()), Err)
    }
}
