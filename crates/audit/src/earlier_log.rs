//! The lasting references from before a range, without which its repeats would go unnoticed.

use keyturn_chain::merkle::{self, Frontier};
use keyturn_chain::{Epochs, Height, LogEntry, decode};
use keyturn_ledger::{Manifest, MemoryIndex, State};

use crate::{Fault, Source};

/// The index of the log that `state` commits to, from a snapshot's log and the bodies after that.
pub(crate) fn index_of(
    source: &dyn Source,
    epochs: Epochs,
    (state, snapshot): (&State, Height),
) -> Result<MemoryIndex, Fault> {
    let (mut index, mut tree) = (MemoryIndex::default(), Frontier::default());
    let Some(log) = state.log().filter(|log| log.frontier.size() > 0) else { return Ok(index) };
    let mut since = log.since;
    if let Some(entries) = log_of(source, snapshot) {
        tree.push_all(&merkle::leaves(&entries));
        index.add(snapshot, &entries);
        since = snapshot.next();
    }
    for epoch in epochs.of(since)..=epochs.of(state.height()) {
        let (first, last) =
            (epochs.start(epoch).max(since), epochs.last(epoch).min(state.height()));
        let mut bodies = source.unsigned_bodies(first..=last);
        for height in (first.0..=last.0).map(Height) {
            let body = bodies.next().unwrap_or_else(|| Err(Fault::missing("the source lacks it")));
            let body = body.map_err(|fault| {
                fault.of(format_args!("the lasting references of block {height}"))
            })?;
            let entries = state.logged_by(height, &body);
            tree.push_all(&merkle::leaves(&entries));
            index.add(height, &entries);
        }
    }
    if tree != log.frontier {
        return Err(Fault::bad("the earlier bodies do not give the log of lasting references"));
    }
    Ok(index)
}

/// It is `None` if the source cannot give it. The bodies then do.
fn log_of(source: &dyn Source, snapshot: Height) -> Option<Vec<LogEntry>> {
    let mut parts = (snapshot > Height::GENESIS).then(|| source.snapshot(snapshot))?;
    let manifest: Manifest = decode(&parts.next()?.ok()?).ok()?;
    let pieces: Result<Vec<_>, _> = source.references(&manifest.log()?.frontier).collect();
    Some(pieces.ok()?.concat())
}
