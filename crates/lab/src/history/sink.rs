//! Where a generated history is written: to an archive, or to a node's data directory.

use std::path::Path;

use keyturn::failure::{BAD_INPUT, Result, WithCode, failure};
use keyturn_archive::{Archive, Location};
use keyturn_chain::{Genesis, Height};
use keyturn_ledger::State;
use keyturn_storage::{Append, ChainReader, ChainWriter, EpochStart};
use keyturn_store::ChainStore;
use rayon::iter::ParallelIterator;

use super::chain::Sealed;

pub enum Sink {
    Archive(Archive),
    Store(ChainStore),
}

impl Sink {
    pub fn archive(dir: &Path, genesis: &Genesis) -> Result<Self> {
        let location = Location::Directory(dir.to_owned());
        Ok(Self::Archive(Archive::create(&location, genesis).code(BAD_INPUT)?))
    }

    pub fn store(dir: &Path, genesis: &Genesis) -> Result<Self> {
        let store = ChainStore::open(dir, genesis).code(BAD_INPUT)?;
        if store.extent().headers > Height::GENESIS {
            return Err(failure(BAD_INPUT, format_args!("{} holds blocks already", dir.display())));
        }
        Ok(Self::Store(store))
    }

    /// Stores a snapshot of `state`, whose header is written. An archive takes none.
    pub fn write_state(&mut self, state: &State) -> std::io::Result<()> {
        let Self::Store(store) = self else { return Ok(()) };
        let mut draft = store.draft_snapshot(state.height())?;
        state.freeze().into_parts().try_for_each(|part| draft.append(&part))?;
        draft.finish()
    }

    pub fn write(&mut self, epochs: impl ParallelIterator<Item = Sealed>) -> std::io::Result<()> {
        let store = match self {
            Self::Store(store) => store,
            Self::Archive(archive) => {
                return epochs.try_for_each(|Sealed { run, handover, .. }| {
                    archive.put_run(&run, |_| true)?;
                    handover.map_or(Ok(()), |handover| archive.put_handover(&handover, |_| true))
                });
            }
        };
        for Sealed { run, last, root, handover } in epochs.collect::<Vec<_>>() {
            handover.map_or(Ok(()), |handover| store.append_handover(&handover))?;
            store.append_headers(Append {
                start: EpochStart { parent: run.parent, earlier_epochs: run.earlier_epochs },
                headers: &run.headers,
                last: &last,
                certificate: &run.certificate,
                epoch_root: root,
            })?;
        }
        store.sync()
    }
}
