//! Sees to it that an archive has an epoch's bodies, or a snapshot. Nodes and exports share this.

use std::io;

use keyturn_chain::{Body, Checkpoint, Genesis, Header, HeaderRun, Height, decode};
use keyturn_ledger::Manifest;
use keyturn_storage::{Missing, ReferenceLog, without};

use crate::checks::{check_chunk, verified_body, wrong};
use crate::{Archive, Bucket, Check, Kind, Supply, if_intact};

#[derive(Debug, Default)]
pub struct CopiedBodies {
    /// What the archive still lacks.
    pub missing: Missing,
    /// Of those that it holds.
    pub body_bytes: u64,
    pub is_cold: bool,
    /// Whether any had to be taken from another copy.
    pub has_added: bool,
    pub damage: Option<io::Error>,
}

impl Archive {
    /// Checks each body of `run` against its header, and shows it to `visit` once. `blocks` are the
    /// run's last block, and those of any shorter runs whose parts are to serve for it too.
    pub fn copy_bodies<'a>(
        &self,
        (run, blocks): (&HeaderRun, &[Checkpoint]),
        supply: impl Fn(Kind) -> Supply<'a>,
        mut visit: impl FnMut(Height, &Body) -> io::Result<()>,
    ) -> io::Result<CopiedBodies> {
        let first = self.epochs().first_header(run.epoch).0;
        let mut is_visited = vec![false; run.headers.len()];
        let mut check = |kind, height: u64, bytes: &[u8]| {
            // The header passes a body without its signatures too, and those would then be pruned.
            if Body::is_pruned_encoding(bytes) && kind == Kind::Bodies {
                return Err(wrong("body, which lacks its signatures"));
            }
            let at = (height - first) as usize;
            let body = verified_body(Height(height), &run.headers[at].contents, bytes)?;
            if !is_visited[at] {
                visit(Height(height), &body).map_err(io::Error::other)?;
            }
            is_visited[at] = true;
            Ok(())
        };
        let mut fill = |kind, keys: &mut dyn Iterator<Item = u64>| {
            self.fill((kind, blocks), keys, supply(kind), &mut |key, bytes| check(kind, key, bytes))
        };
        let signed = fill(Kind::Bodies, &mut (first..first + run.headers.len() as u64))?;
        let mut rest = signed.lacking.iter().cloned().flatten();
        let unsigned = (!signed.lacking.is_empty()).then(|| fill(Kind::Unsigned, &mut rest));
        let unsigned = unsigned.transpose()?.unwrap_or_default();
        let places = Vec::from_iter(signed.places.into_iter().chain(unsigned.places));
        let body_bytes = places.iter().map(|(_, place)| u64::from(place.len)).sum();
        let mut is_cold = signed.is_cold || unsigned.is_cold;
        if self.epochs().is_last(blocks[0].height) && !places.is_empty() {
            // A table is only a hint, and another writer's parts may outdate it. That is no loss.
            match self.through(Bucket::counted_apart).put_table(blocks[0], places) {
                Err(error) if crate::is_cold(&error) => is_cold = true,
                written => written?,
            }
        }
        let signatures = without(signed.lacking, unsigned.lacking.iter());
        let missing = Missing { bodies: unsigned.lacking, signatures };
        let (has_added, damage) =
            (signed.has_added || unsigned.has_added, signed.damage.or(unsigned.damage));
        Ok(CopiedBodies { missing, body_bytes, is_cold, has_added, damage })
    }

    /// Says whether the archive then holds all of the snapshot at `header`, or with none that of genesis.
    /// Its manifest goes last, so a snapshot that is listed has been whole. The references that it names
    /// come from `log`.
    pub fn copy_snapshot(
        &self,
        (genesis, header): (&Genesis, Option<&Header>),
        (mut supply, log): (Supply<'_>, Option<&dyn ReferenceLog>),
    ) -> io::Result<bool> {
        let block = self.block_of_state(header);
        let series = (Kind::Snapshots, &[block][..]);
        let verified = |bytes: &[u8]| {
            let manifest = decode::<Vec<u8>>(bytes).and_then(|part| decode::<Manifest>(&part)).ok();
            let manifest = manifest.filter(|it| it.check(genesis, header).is_ok());
            manifest.ok_or_else(|| wrong("snapshot's manifest"))
        };
        let check_manifest = &mut |_, bytes: &[u8]| verified(bytes).map(drop);
        let first = match self.series(series.0, block.height, series.1)?.get(0, check_manifest) {
            Ok(Some(first)) => first,
            Err(error) if crate::is_cold(&error) => return Err(error),
            lacking => match supply(0, check_manifest)? {
                Some(first) => first,
                None => return if_intact(lacking).map(|_| false),
            },
        };
        let manifest = verified(&first)?;
        let check = &mut |key, bytes: &[u8]| check_chunk(&manifest, key, bytes);
        if !self.fill(series, 1..=manifest.chunks().into(), supply, check)?.lacking.is_empty() {
            return Ok(false);
        }
        let references = manifest.log().map_or(0, |it| it.frontier.size());
        if let Some(log) = log.filter(|log| log.size() >= references) {
            self.put_log(log, references)?;
        }
        let supply = Box::new(|_, _: Check<'_>| Ok(Some(first.clone())));
        self.fill(series, 0..1, supply, check_manifest).map(|_| true)
    }

    /// The block that names the snapshot at `header`, or with none that of genesis.
    pub fn block_of_state(&self, header: Option<&Header>) -> Checkpoint {
        header.map_or(Checkpoint { height: Height::GENESIS, hash: self.network() }, Checkpoint::of)
    }
}
