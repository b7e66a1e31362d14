//! What one or more copies of an archive hold, by their manifests, and which history a reader gets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use itertools::Itertools;
use keyturn_chain::{Checkpoint, Epochs, Genesis, Handover, HeaderRun, Height};
use keyturn_crypto::Hash;

use crate::errors::{absent, first_good};
use crate::names::{MANIFESTS, NODES, PARTS, parse_label};
use crate::old_layout::{INDEX, OldRun};
use crate::{Archive, Kind, RunId, Series, Supply, if_intact};

mod branches;
mod summary;

pub use summary::Inventory;

/// It verifies nothing. Each thing is read from the first copy that has it intact.
#[derive(Debug, Clone)]
pub struct Catalog {
    copies: Vec<Archive>,
    first_committee: Hash,
    is_of_nodes: bool,
    /// The reader has named a block of this epoch, which fixes all earlier ones.
    chosen_below: u64,
    /// By epoch, the longest first. The list is empty for an epoch that is only in the old layout.
    runs: BTreeMap<u64, Vec<RunId>>,
    /// By the height of the block before each. The list has that block's hash, as for `runs`.
    handovers: BTreeMap<Height, Vec<Hash>>,
    snapshots: BTreeMap<Height, Vec<Hash>>,
}

impl Catalog {
    /// Lists the manifests of at least one copy.
    pub fn read(copies: Vec<Archive>, genesis: &Genesis) -> io::Result<Self> {
        let (runs, handovers, snapshots) = Default::default();
        let first_committee = genesis.committee().hash();
        let mut this = Self {
            copies,
            first_committee,
            is_of_nodes: false,
            chosen_below: 0,
            runs,
            handovers,
            snapshots,
        };
        let (epochs, mut old_runs) = (this.epochs(), Vec::new());
        for copy in this.copies.clone() {
            this.is_of_nodes |= copy.top_names()?.iter().any(|name| name == NODES || name == INDEX);
            copy.bucket().list(MANIFESTS)?.iter().for_each(|name| this.add(name));
            // Headers come first, since a node that uploads meanwhile writes them last.
            old_runs.extend(copy.old_numbers(Kind::Headers)?.iter().map(|&it| (it, copy.clone())));
            for epoch in copy.old_numbers(Kind::Handovers)? {
                this.handovers.entry(epochs.start(epoch).back(1)).or_default();
            }
            for height in copy.old_numbers(Kind::Snapshots)? {
                this.snapshots.entry(Height(height)).or_default();
            }
        }
        for (epoch, copy) in old_runs {
            let ids = this.runs.entry(epoch).or_default();
            if !ids.is_empty() {
                // If it cannot be read, the manifest stands for the epoch alone.
                ids.extend(copy.old_run(epoch).intact().map(|run| RunId::of(epochs, &run)));
            }
        }
        for ids in this.runs.values_mut() {
            ids.sort_by_key(|id| (Reverse(id.last.height), id.last.hash, id.parent));
            ids.dedup();
        }
        Ok(this)
    }

    fn add(&mut self, name: &str) {
        if let Some(id) = RunId::parse(name) {
            self.runs.entry(self.epochs().of(id.last.height)).or_default().push(id);
        }
        let lists =
            [(Kind::Handovers, &mut self.handovers), (Kind::Snapshots, &mut self.snapshots)];
        for (kind, listed) in lists {
            if let Some(Checkpoint { height, hash }) = kind.stem(name).and_then(parse_label) {
                let hashes = listed.entry(height).or_default();
                hashes.extend((!hashes.contains(&hash)).then_some(hash));
            }
        }
    }

    pub(crate) fn copies(&self) -> &[Archive] {
        &self.copies
    }

    /// The first copy.
    pub fn archive(&self) -> &Archive {
        &self.copies[0]
    }

    pub fn epochs(&self) -> Epochs {
        self.archive().epochs()
    }

    /// The epochs that have headers, rising.
    pub fn listed_epochs(&self) -> Vec<u64> {
        self.runs.keys().copied().collect()
    }

    /// The epochs that start with a handover in any history, rising.
    pub fn handover_epochs(&self) -> Vec<u64> {
        self.handovers.keys().map(|height| self.epochs().of(height.next())).collect()
    }

    /// The heights that have a snapshot in any history, rising.
    pub fn snapshot_heights(&self) -> Vec<Height> {
        self.snapshots.keys().copied().collect()
    }

    /// Whether a snapshot is listed that is, or may be, the one at `block`.
    pub(crate) fn lists_snapshot(&self, block: Checkpoint) -> bool {
        self.snapshots
            .get(&block.height)
            .is_some_and(|it| it.is_empty() || it.contains(&block.hash))
    }

    /// The runs of `epoch` that may be of one history, the longest first.
    fn ids(&self, epoch: u64) -> io::Result<Vec<RunId>> {
        self.require_one_history(epoch)?;
        let ids = self.runs.get(&epoch).ok_or_else(|| {
            absent(&format!("{MANIFESTS}/{:012}-*.headers", self.epochs().last(epoch).0))
        })?;
        Ok(ids.iter().copied().filter(|id| id.parent == ids[0].parent).collect())
    }

    /// The epoch's headers, as far as the archive has had any.
    pub fn run(&self, epoch: u64) -> io::Result<HeaderRun> {
        match self.ids(epoch)?.first() {
            Some(&id) => self.run_by(id),
            None => self.longest_old_run(epoch, OldRun::whole),
        }
    }

    /// The same, but only up to any hole or damage. It fails if that leaves no header.
    pub fn intact_run(&self, epoch: u64) -> io::Result<HeaderRun> {
        match &self.ids(epoch)?[..] {
            [] => self.longest_old_run(epoch, OldRun::intact),
            ids => first_good(ids.iter().map(|&id| self.run_by(id))),
        }
    }

    fn run_by(&self, id: RunId) -> io::Result<HeaderRun> {
        let old = self.copies.iter().filter_map(|copy| {
            let run = copy.old_run(self.epochs().of(id.last.height)).intact().ok()?;
            (RunId::of(self.epochs(), &run) == id).then_some(Ok(run))
        });
        first_good(self.copies.iter().map(|copy| copy.run(id)).chain(old))
    }

    fn longest_old_run(
        &self,
        epoch: u64,
        take: fn(OldRun) -> io::Result<HeaderRun>,
    ) -> io::Result<HeaderRun> {
        let runs = self.copies.iter().map(|copy| take(copy.old_run(epoch)));
        first_good(runs.sorted_by_key(|run| Reverse(run.as_ref().map_or(0, |it| it.headers.len()))))
    }

    /// The committee of `epoch` as the header before it names it, if the archive has that header.
    /// A handover is written before its headers, so one may be left of blocks that all nodes then lost.
    pub fn named_committee(&self, epoch: u64) -> io::Result<Option<Hash>> {
        let Some(before) = epoch.checked_sub(1) else { return Ok(None) };
        let run = if_intact(self.run(before))?;
        let has_ended = |run: &_| self.epochs().is_last(RunId::of(self.epochs(), run).last.height);
        Ok(run.filter(has_ended).map(|run| run.next_committee))
    }

    /// The handover to the committee that starts with `epoch`.
    pub fn handover(&self, epoch: u64) -> io::Result<Handover> {
        let height = self.epochs().start(epoch).back(1);
        let mut blocks = self.named_blocks(&self.handovers, height);
        if !blocks.is_empty() {
            let ends = if_intact(self.blocks(self.epochs().of(height)))?.unwrap_or_default();
            let own = ends.first().filter(|block| block.height == height);
            blocks.retain(|block| own.is_none_or(|own| own == block));
        }
        let named = blocks.iter().cartesian_product(&self.copies);
        let old = self.copies.iter().map(|copy| copy.old_handover(epoch));
        first_good(named.map(|(&block, copy)| copy.handover(block)).chain(old))
    }

    fn named_blocks(
        &self,
        listed: &BTreeMap<Height, Vec<Hash>>,
        height: Height,
    ) -> Vec<Checkpoint> {
        listed.get(&height).into_iter().flatten().map(|&hash| Checkpoint { height, hash }).collect()
    }

    /// The blocks whose folders have the parts of `epoch`: its last, and those of earlier exports.
    pub fn blocks(&self, epoch: u64) -> io::Result<Vec<Checkpoint>> {
        let mut ids = self.ids(epoch)?;
        if ids.is_empty() {
            ids.extend(if_intact(self.intact_run(epoch))?.map(|it| RunId::of(self.epochs(), &it)));
        }
        Ok(ids.into_iter().map(|id| id.last).collect())
    }

    fn series_in(&self, kind: Kind, height: Height, blocks: &[Checkpoint]) -> io::Result<Series> {
        self.copies.iter().map(|copy| copy.series(kind, height, blocks)).collect()
    }

    /// The bodies or certificates of `epoch`.
    pub fn series(&self, kind: Kind, epoch: u64) -> io::Result<Series> {
        self.series_in(kind, self.epochs().start(epoch), &self.blocks(epoch)?)
    }

    /// The same, or a snapshot, for a reader that knows the last block itself and checks each frame.
    /// It needs no manifest, and gets the frames of every history that may share them.
    pub fn series_for(&self, kind: Kind, block: Checkpoint) -> io::Result<Series> {
        let listed = self.runs.get(&self.epochs().of(block.height)).into_iter().flatten();
        let others = listed.map(|id| id.last).filter(|&it| it != block && kind != Kind::Snapshots);
        self.series_in(kind, block.height, &Vec::from_iter([block].into_iter().chain(others)))
    }

    /// The same as a supply, which lists nothing until it is asked for a key.
    pub fn supply(&self, kind: Kind, block: Checkpoint) -> Supply<'_> {
        let mut opened = None;
        Box::new(move |key, check| match &mut opened {
            None => opened.insert(self.series_for(kind, block)?.into_supply())(key, check),
            Some(supply) => supply(key, check),
        })
    }

    /// The parts of the snapshot at `height`. Each chunk matches the first part.
    pub fn snapshot(
        &self,
        height: Height,
    ) -> io::Result<impl Iterator<Item = io::Result<Vec<u8>>> + use<>> {
        self.snapshot_series(height).map(Series::snapshot_parts)
    }

    pub fn snapshot_series(&self, height: Height) -> io::Result<Series> {
        let mut blocks = self.named_blocks(&self.snapshots, height);
        if blocks.is_empty() && self.snapshots.contains_key(&height) {
            // One in the old layout has no manifest that names its block, and its repairs are under that.
            let own = || self.block_in(&self.run(self.epochs().of(height))?, height);
            blocks.extend(match height {
                Height::GENESIS => Some(self.archive().block_of_state(None)),
                _ => if_intact(own())?.flatten(),
            });
        } else if blocks.len() > 1 {
            let run = self.run(self.epochs().of(height))?;
            let own = self.block_in(&run, height)?;
            blocks.retain(|&block| Some(block) == own);
        }
        self.series_in(Kind::Snapshots, height, &blocks)
    }

    /// The heights that have a folder of parts in any copy.
    fn folders(&self) -> io::Result<BTreeSet<Height>> {
        let names: Vec<_> = self.copies.iter().map(|it| it.bucket().list(PARTS)).try_collect()?;
        Ok(names.iter().flatten().filter_map(|name| Some(parse_label(name)?.height)).collect())
    }
}
