//! The history that this node should keep, and lacks.

use std::ops::RangeInclusive;

use keyturn_api::{HistoryGap, HistoryKind};
use keyturn_chain::Height;
use keyturn_storage::{ChainReader, Proofs};
use rangemap::RangeSet;

use super::App;

impl App {
    /// The newest gap of each kind, up to the block at `height`.
    pub fn history_gaps(&self, height: Height) -> Vec<HistoryGap> {
        let (store, retention) = (&self.handle.store, self.handle.config.retention);
        let headers = store.gap().map(|gap| {
            store.epochs().first_header(gap.epochs.start)..=store.headers_from().back(1)
        });
        let certificates = retention.keep_certificates.then(|| store.missing_certificates());
        let has_accounts = store.snapshots().contains(&Height::GENESIS);
        let kept = self.handle.config.store_retention().blocks(self.handle.genesis.window_blocks);
        let missing = store.missing(kept, height);
        let newest = |heights: &RangeSet<u64>| {
            Some(Height(heights.last()?.start)..=Height(heights.last()?.end - 1))
        };
        // Clients of release 0.3 refuse a status with a kind that they do not know.
        let unsigned = newest(&missing.signatures).map(|heights| {
            let gap = self.gap(HistoryKind::Bodies, heights);
            HistoryGap {
                remedy: format!("These bodies lack their signatures. {}", gap.remedy),
                ..gap
            }
        });
        let gaps = [
            (HistoryKind::Headers, headers),
            (HistoryKind::Bodies, newest(&missing.bodies)),
            (HistoryKind::Certificates, certificates.as_ref().and_then(newest)),
            (HistoryKind::GenesisAccounts, (!has_accounts).then_some(Height(0)..=Height(0))),
        ];
        let gaps = gaps.into_iter().filter_map(|(kind, heights)| Some(self.gap(kind, heights?)));
        gaps.chain(unsigned).collect()
    }

    fn gap(&self, kind: HistoryKind, heights: RangeInclusive<Height>) -> HistoryGap {
        let (from, to) = heights.into_inner();
        let (folder, epoch) = match kind {
            HistoryKind::Headers => (None, 0),
            HistoryKind::Bodies => (Some("bodies"), self.handle.store.epochs().of(to)),
            HistoryKind::Certificates => (Some("certificates"), self.handle.store.epochs().of(to)),
            HistoryKind::GenesisAccounts => (Some("snapshots"), 0),
        };
        let backup = folder.map(|folder| {
            format!(", or stop this node and put back data/{folder}/{epoch:012}.{folder}, or run `keyturn restore` on an archive that has it")
        });
        let remedy = format!(
            "If the gap stays, add a node that holds it to `peers` in config.toml{}",
            backup.unwrap_or_default()
        );
        HistoryGap { kind, from, to, remedy }
    }
}
