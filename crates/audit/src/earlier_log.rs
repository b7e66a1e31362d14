//! The lasting references from before a range, without which its repeats would go unnoticed.

use keyturn_chain::merkle::{self, Frontier};
use keyturn_chain::{Epochs, Height};
use keyturn_ledger::{MemoryIndex, State};

use crate::{Fault, Source};

/// The index of the log that `state` commits to, rebuilt from the bodies since protocol version 5.
pub(crate) fn index_of(
    source: &dyn Source,
    epochs: Epochs,
    state: &State,
) -> Result<MemoryIndex, Fault> {
    let (mut index, mut tree) = (MemoryIndex::default(), Frontier::default());
    let Some(log) = state.log().filter(|log| log.frontier.size() > 0) else { return Ok(index) };
    for epoch in epochs.of(log.since)..=epochs.of(state.height()) {
        let (first, last) =
            (epochs.start(epoch).max(log.since), epochs.last(epoch).min(state.height()));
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
