//! The way to the state from which a range is executed: a snapshot, and the bodies after it.
//!
//! Those bodies belong to the range before, which verifies and executes them. Here they are only
//! taken in, which is many times quicker, and the state root in a header proves the result.

use keyturn_chain::{Epochs, Genesis, Header, Height, decode};
use keyturn_ledger::{Manifest, Redo, Restore, State};

use crate::epoch::{Epoch, blocks};
use crate::{Failure, Fault, Source};

/// The last block that an audit from `from` need not execute. The approvals of a change that
/// activates with an epoch are told by the state before the last block of the epoch before.
pub(crate) fn last_unexecuted(epochs: Epochs, from: Height) -> Height {
    from.back(1 + u64::from(epochs.is_start(from)))
}

/// Whether the snapshot at `height` is of another block of that height. A node uploads one before its
/// headers, so all nodes may have lost that block since. This verifies nothing, as any start proves the same.
pub(crate) fn is_of_lost_block(source: &dyn Source, genesis: &Genesis, height: Height) -> bool {
    let is_other = || {
        let (epochs, mut last) = (genesis.epochs(), None);
        let mut run = source.run(epochs.of(height)).ok()?;
        run.headers.truncate(height.next().since(epochs.first_header(run.epoch)) as usize);
        // Only its state root is needed, so any committee will do.
        run.expand(epochs, run.next_committee, |header, _| last = Some(header));
        let header = last.filter(|it| it.height == height)?;
        let manifest: Manifest = decode(&source.snapshot(height).next()?.ok()?).ok()?;
        Some(manifest.height() == height && manifest.check(genesis, Some(&header)).is_err())
    };
    height > Height::GENESIS && is_other() == Some(true)
}

/// The state whose root `base` has, or with none that of genesis.
pub(crate) fn load_snapshot(
    source: &dyn Source,
    genesis: &Genesis,
    base: Option<&Header>,
) -> Result<State, Fault> {
    let load = || {
        let mut parts = source.snapshot(base.map_or(Height::GENESIS, |base| base.height));
        let mut next = || parts.next().unwrap_or_else(|| Err(Fault::missing("a part is lacking")));
        let mut restore = Restore::new(genesis, decode(&next()?)?, base).map_err(Fault::bad)?;
        for index in 0..restore.manifest().chunks() {
            restore.add(index, &next()?).map_err(Fault::bad)?;
        }
        restore.finish().map_err(Fault::bad)
    };
    load().map_err(|fault| match base {
        Some(base) => fault.of(format_args!("the snapshot at height {}", base.height)),
        None => fault.of("the genesis accounts"),
    })
}

pub(crate) enum LeadIn {
    Going(Box<Redo>),
    Arrived(Box<State>),
}

/// Takes in the blocks of `epochs` that `redo` lacks, up to `last`.
pub(crate) fn lead_in(
    mut redo: Box<Redo>,
    source: &dyn Source,
    epochs: &[Epoch],
    last: Height,
) -> Result<LeadIn, Failure> {
    for (header, body) in blocks(source, epochs, redo.height().next()..last.next()) {
        let height = header.height;
        let of_block = |fault: Fault| fault.of(format_args!("the body of block {height}"));
        redo.add(header.round, &body.map_err(|fault| of_block(fault).at(height))?);
        if height == last {
            let state = redo.finish(Some(header)).map_err(|mismatch| {
                Fault::bad(mismatch).of(format_args!("the bodies up to block {last}")).at(last)
            });
            return Ok(LeadIn::Arrived(state?.into()));
        }
    }
    Ok(LeadIn::Going(redo))
}
