//! The audit's own log of lasting references, without which a late repeat would go unnoticed.
//!
//! A log outgrows any memory, so it is kept as a node keeps it, in a temporary directory.

use std::io;

use keyturn_chain::{Epochs, Height, LogEntry, decode};
use keyturn_crypto::Hash;
use keyturn_ledger::{Answer, Manifest, Query, State};
use keyturn_storage::{Confirmed, ReferenceLog, Uses};
use keyturn_store::TableSizes;
use tempfile::TempDir;

use crate::{Fault, Problem, Source};

/// It has no directory until there is an entry.
#[derive(Default)]
pub(crate) struct References(Option<(keyturn_store::References, TempDir)>);

impl References {
    /// Those that `state` commits to, from the log of an earlier `snapshot` and the bodies after that.
    pub fn of(
        source: &dyn Source,
        epochs: Epochs,
        (state, snapshot): (&State, Height),
    ) -> Result<Self, Fault> {
        let Some(log) = state.log().filter(|log| log.frontier.size() > 0) else {
            return Ok(Self::default());
        };
        let (mut references, since) = match Self::of_snapshot(source, snapshot) {
            Some(references) => (references, snapshot.next()),
            None => (Self::default(), log.since),
        };
        for epoch in epochs.of(since)..=epochs.of(state.height()) {
            let (first, last) =
                (epochs.start(epoch).max(since), epochs.last(epoch).min(state.height()));
            let mut bodies = source.unsigned_bodies(first..=last);
            for height in (first.0..=last.0).map(Height) {
                let body =
                    bodies.next().unwrap_or_else(|| Err(Fault::missing("the source lacks it")));
                let body = body.map_err(|fault| {
                    fault.of(format_args!("the lasting references of block {height}"))
                })?;
                references.add(height, &state.logged_by(height, &body))?;
            }
        }
        let tree = references.0.as_ref().map(|(own, _)| own.frontier(own.size()));
        if tree.transpose().map_err(scratch_fault)?.as_ref() != Some(&log.frontier) {
            return Err(Fault::bad("the earlier bodies do not give the log of lasting references"));
        }
        Ok(references)
    }

    /// It is `None` if the source cannot give them. The bodies then do.
    fn of_snapshot(source: &dyn Source, snapshot: Height) -> Option<Self> {
        let mut parts = (snapshot > Height::GENESIS).then(|| source.snapshot(snapshot))?;
        let manifest: Manifest = decode(&parts.next()?.ok()?).ok()?;
        let mut references = Self::default();
        for entries in source.references(&manifest.log()?.frontier) {
            references.add(snapshot, &entries.ok()?).ok()?;
        }
        Some(references)
    }

    /// Takes the next entries. By the time of a query, it must have all of those up to `height`.
    pub fn add(&mut self, height: Height, entries: &[LogEntry]) -> Result<(), Fault> {
        self.append(height, entries).map_err(scratch_fault)
    }

    fn append(&mut self, height: Height, entries: &[LogEntry]) -> io::Result<()> {
        if self.0.is_none() && !entries.is_empty() {
            let dir = TempDir::with_prefix("keyturn-audit-")?;
            let log = keyturn_store::References::open(
                dir.path(),
                Hash::default(),
                TableSizes::default(),
            )?;
            self.0 = Some((log, dir));
        }
        let Some((log, _)) = &self.0 else { return Ok(()) };
        log.append(log.size(), entries)?;
        log.confirmed(Some(Confirmed { height, size: log.size() }));
        while log.maintain()? {}
        Ok(())
    }

    pub fn answer(&self, query: Query) -> Result<Answer, Fault> {
        let (log, _) = self.0.as_ref().expect("a state whose log is empty asks nothing");
        let Uses { through, entries } = log.find(query.keys()).map_err(scratch_fault)?;
        let places = entries.iter().map(|found| found.map(|(_, entry)| entry.place()));
        query.answer(through, places.collect()).map_err(scratch_fault)
    }
}

/// A failure of the audit's own disk says nothing against the history.
fn scratch_fault(cause: impl std::fmt::Display) -> Fault {
    let place = std::env::temp_dir();
    let cause = format!(
        "cannot keep the lasting references in {}, so set TMPDIR to another directory: {cause}",
        place.display()
    );
    Fault { problem: Problem::Aborted, cause }
}
