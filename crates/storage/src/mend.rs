//! Mends a store's damaged headers and handovers from a copy that is not trusted: a peer's, an
//! archive's, or one that was salvaged from the disk.

use std::io;

use keyturn_chain::{Committee, Handover, HeaderRun, Height, Rejection, Schedule};

use crate::ChainWriter;

/// The inner error says that the copy is wrong.
pub type Mended<T> = io::Result<Result<T, Rejection>>;

pub trait Mending: ChainWriter {
    /// The store still has the epoch's root, which fixes every header of it. `schedule` has its committee.
    fn mend_epoch_from(&mut self, run: &HeaderRun, schedule: &Schedule) -> Mended<()> {
        let tree = self.epoch_tree();
        let own = run.epoch.checked_sub(tree.first).and_then(|at| tree.roots.get(at as usize));
        match run.verify(schedule).map(|checked| checked.end().root()) {
            Ok(root) if Some(&root) == own => self.mend_epoch(run, root).map(Ok),
            Ok(_) => Ok(Err(Rejection::BrokenChain(self.epochs().first_header(run.epoch)))),
            Err(rejection) => Ok(Err(rejection)),
        }
    }

    /// Takes only the committee that starts at `first`, since the header and the seal before it are
    /// stored with their epoch. It gives `None` if the store lacks those.
    fn mend_handover_from(
        &mut self,
        committee: Committee,
        first: Height,
    ) -> Mended<Option<Handover>> {
        // That hash may be a stand-in's. With a wrong one, the epoch's headers do not give its root.
        if committee.hash() != self.committee_hash(first) {
            return Ok(Err(Rejection::WrongCommittee(first)));
        }
        let own = self.header(first.back(1))?.zip(self.certificate(first.back(1))?);
        let handover = own.map(|(header, seal)| Handover { header, seal, committee });
        handover.iter().try_for_each(|it| self.mend_handover(it))?;
        Ok(Ok(handover))
    }
}

impl<W: ChainWriter + ?Sized> Mending for W {}
