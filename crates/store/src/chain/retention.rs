//! What a node keeps, and the record of that.

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::Height;
use keyturn_crypto::Hash;
use keyturn_storage::{ChainReader, KeptBlocks, Proofs};
use rangemap::RangeSet;

use super::ChainStore;
use crate::durable;
use crate::frame::Preamble;
use crate::layout::{Folder, HANDOVERS};
use crate::small_files::ValueFile;

/// Release 0.2 recorded no retention. A node of it that prunes certificates has two files of them,
/// and a few more if it was stopped while it caught up.
const MOST_FILES_WHILE_PRUNING: usize = 8;

/// What a node keeps. Headers, seals, committees and the genesis accounts are always kept.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retention {
    /// Keep every block's own certificate, not only those of the current and the previous epoch.
    pub keep_certificates: bool,
    /// Keep the bodies and indexes of at least this many recent blocks, or with `None` of all.
    /// Those within the transfer window, or after a kept snapshot, stay in any case.
    pub body_blocks: Option<u64>,
    /// The same for the signatures of their transfers, from protocol version 3 on.
    pub signature_blocks: Option<u64>,
    /// It has a file of its own, which earlier releases do not read.
    #[borsh(skip)]
    pub keeper: Custodian,
}

/// Who must hold bodies and signatures before a node prunes them, from the least sure to the most.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Custodian {
    /// The node needs the word of one keeper if it names any, and otherwise may discard the last copy.
    Nobody,
    /// Two peers say that they keep them for good. One may lie, or lose its disk.
    #[default]
    Peer,
    /// The node has just read them back from its archive.
    Archive,
}

impl Retention {
    /// Makes this the retention of the data directory, whatever that has kept so far. Another
    /// network's directory is refused.
    pub fn record(self, data: &Path, network: Hash) -> io::Result<()> {
        let handovers = Folder::new(data, network, HANDOVERS);
        for path in handovers.numbers()?.into_iter().map(|number| handovers.path(number)) {
            handovers.preamble.require_owner(&path, &Preamble::bytes_of(&path)?)?;
        }
        durable::create_dir(data)?;
        keeper_file(data, network).write(&self.keeper)?;
        file(data, network).write(&self)
    }

    pub fn blocks(self, window: u64) -> KeptBlocks {
        KeptBlocks { bodies: self.body_blocks, signatures: self.signature_blocks, window }
    }

    /// The name of a setting by which it keeps less than `earlier`.
    fn keeps_less_than(self, earlier: Self) -> Option<&'static str> {
        let bodies = |it: Self| it.body_blocks.unwrap_or(u64::MAX);
        let signatures = |it: Self| it.signature_blocks.unwrap_or(u64::MAX).min(bodies(it));
        let is_less_sure = signatures(self) < u64::MAX && self.keeper < earlier.keeper;
        let settings = [
            ("retention.keep_certificates", earlier.keep_certificates && !self.keep_certificates),
            ("retention.body_blocks", bodies(self) < bodies(earlier)),
            ("retention.signature_blocks", signatures(self) < signatures(earlier)),
            ("archive", is_less_sure && earlier.keeper == Custodian::Archive),
            ("retention.discard_last_copy", is_less_sure),
        ];
        settings.into_iter().find_map(|(name, is_less)| is_less.then_some(name))
    }
}

fn file(data: &Path, network: Hash) -> ValueFile<Retention> {
    ValueFile::new(data.join("retention.record"), Preamble::new(*b"keep", network))
}

fn keeper_file(data: &Path, network: Hash) -> ValueFile<Custodian> {
    ValueFile::new(data.join("keeper.record"), Preamble::new(*b"kper", network))
}

impl ChainStore {
    /// Records `retention`, unless it would delete what the store has kept so far. Then this names
    /// the setting, and only [`Retention::record`] makes the change.
    ///
    /// Earlier releases recorded no keeper, so `likely_keeper` stands in.
    pub fn adopt_retention(
        &self,
        retention: Retention,
        likely_keeper: Custodian,
    ) -> io::Result<Result<(), &'static str>> {
        let adopted = self.record_unless_less(retention, likely_keeper)?;
        Ok(adopted.inspect(|()| self.resume_retention(retention)))
    }

    /// Goes on with a `retention` that was adopted before, and leaves the record as it is.
    pub fn resume_retention(&self, retention: Retention) {
        // The first upkeep waits for the start, and whoever releases need not wait for that.
        self.plan_pruning(retention);
    }

    fn record_unless_less(
        &self,
        retention: Retention,
        likely_keeper: Custodian,
    ) -> io::Result<Result<(), &'static str>> {
        let (data, network) = (&self.0.data, self.0.network);
        let (recorded, keeper) = (file(data, network).read()?, keeper_file(data, network).read()?);
        if recorded.zip(keeper).map(|(it, keeper)| Retention { keeper, ..it }) == Some(retention) {
            return Ok(Ok(()));
        }
        let certified_epochs = self.0.headers.certified_epochs()?.len();
        let earlier = recorded.unwrap_or_else(|| self.shown_retention(retention, certified_epochs));
        let earlier = Retention { keeper: keeper.unwrap_or(likely_keeper), ..earlier };
        let has_history = certified_epochs > 0 || self.extent().headers > Height::GENESIS;
        match retention.keeps_less_than(earlier).filter(|_| has_history) {
            Some(setting) => Ok(Err(setting)),
            None => retention.record(data, network).map(Ok),
        }
    }

    /// With no record, a setting counts as new if the disk holds what it would have pruned by now.
    fn shown_retention(&self, new: Retention, certified_epochs: usize) -> Retention {
        let (stock, unkept) = (self.stock(), self.unkept(new));
        // A node that was stopped may have been about to prune one epoch.
        let was_pruned = |unkept: &RangeSet<u64>| unkept.iter().cloned().flatten().nth(1).is_none();
        // One that has pruned nothing may have waited for a snapshot, or kept all. Nothing tells.
        let kept_all = |held: &RangeSet<u64>, blocks: Option<u64>| {
            let blocks = blocks.unwrap_or(u64::MAX).max(self.0.window_blocks);
            held.get(&1).is_some_and(|run| run.end > blocks.saturating_add(self.epochs().0))
        };
        let has_unsigned = self.signatures_from() > Height::GENESIS;
        let pruned_bodies = was_pruned(&unkept.bodies) && !kept_all(&stock.bodies, new.body_blocks);
        let pruned_signatures = was_pruned(&unkept.signatures)
            && (has_unsigned || !kept_all(&stock.signed, new.signature_blocks));
        Retention {
            keep_certificates: certified_epochs > MOST_FILES_WHILE_PRUNING,
            body_blocks: new.body_blocks.filter(|_| pruned_bodies),
            signature_blocks: new.signature_blocks.filter(|_| pruned_signatures),
            ..new
        }
    }
}
