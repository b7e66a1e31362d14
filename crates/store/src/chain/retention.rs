//! What a node keeps, the record of that, and what it should keep but lacks.

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::Height;
use keyturn_crypto::Hash;
use keyturn_storage::{ChainReader, Proofs};

use super::ChainStore;
use crate::durable;
use crate::frame::Preamble;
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
}

impl Retention {
    /// Makes this the retention of the data directory, whatever that has kept so far.
    pub fn record(self, data: &Path, network: Hash) -> io::Result<()> {
        durable::create_dir(data).and_then(|()| file(data, network).write(&self))
    }

    /// The name of a setting by which it keeps less than `earlier`.
    fn keeps_less_than(self, earlier: Self) -> Option<&'static str> {
        let bodies = |it: Self| it.body_blocks.unwrap_or(u64::MAX);
        let signatures = |it: Self| it.signature_blocks.unwrap_or(u64::MAX).min(bodies(it));
        let settings = [
            ("keep_certificates", earlier.keep_certificates && !self.keep_certificates),
            ("body_blocks", bodies(self) < bodies(earlier)),
            ("signature_blocks", signatures(self) < signatures(earlier)),
        ];
        settings.into_iter().find_map(|(name, is_less)| is_less.then_some(name))
    }
}

fn file(data: &Path, network: Hash) -> ValueFile<Retention> {
    ValueFile::new(data.join("retention.record"), Preamble::new(*b"keep", network))
}

impl ChainStore {
    /// Records `retention`, unless it would delete what the store has kept so far. Then this names
    /// the setting, and only [`Retention::record`] makes the change.
    pub fn adopt_retention(&self, retention: Retention) -> io::Result<Result<(), &'static str>> {
        let file = file(&self.0.data, self.0.network);
        let recorded = file.read()?;
        if recorded == Some(retention) {
            return Ok(Ok(()));
        }
        let certified_epochs = self.0.headers.certified_epochs()?.len();
        let keep_certificates = certified_epochs > MOST_FILES_WHILE_PRUNING;
        let earlier = recorded.unwrap_or(Retention { keep_certificates, ..retention });
        let has_history = certified_epochs > 0 || self.extent().headers > Height::GENESIS;
        match retention.keeps_less_than(earlier).filter(|_| has_history) {
            Some(setting) => Ok(Err(setting)),
            None => file.write(&retention).map(Ok),
        }
    }

    /// The newest run of bodies up to `state` that `retention` keeps and the store lacks.
    pub fn missing_bodies(
        &self,
        retention: Retention,
        state: Height,
    ) -> Option<RangeInclusive<Height>> {
        let first = retention.body_blocks.map_or(Height(1), |kept| state.next().back(kept));
        let wanted = first.max(self.headers_from()).0..state.next().0;
        let held = (!wanted.is_empty()).then(|| self.0.bodies.held())?;
        held.gaps(&wanted).last().map(|gap| Height(gap.start)..=Height(gap.end - 1))
    }
}
