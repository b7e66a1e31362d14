//! Reconciling in the other direction: what a stopped node takes from an archive, in which order, and
//! what it then still lacks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use keyturn_chain::{Epochs, Height};
use serde::Serialize;

use crate::Disk;

/// Something to read back on the disk, and to complete from the archive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Piece {
    /// With the references that it names. The genesis accounts are the one at height 0.
    Snapshot(Height),
    /// An epoch that the retention does not keep is completed only if it has a hole.
    Bodies {
        epoch: u64,
        is_kept: bool,
    },
    Certificates(u64),
}

impl fmt::Display for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Snapshot(height) => write!(f, "the snapshot at height {height}"),
            Self::Bodies { epoch, .. } => write!(f, "the bodies of epoch {epoch}"),
            Self::Certificates(epoch) => write!(f, "the certificates of epoch {epoch}"),
        }
    }
}

/// What is known once the node has taken the headers, by which all else is verified. Each text is a cause.
#[derive(Debug, Clone, Default)]
pub struct Headers {
    /// The archive's last intact header.
    pub last: Height,
    /// Why it lacks later ones that it shows to have had, and that the node may lack too.
    pub loss: Option<String>,
    /// The node's damaged epochs of which there is no good copy.
    pub unmended: BTreeMap<u64, String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Restored {
    /// The last block that the node now has.
    pub height: Height,
    /// The snapshot from which it will start.
    pub snapshot: Height,
    /// It has every body from this one on.
    pub bodies_from: Height,
    /// From this one on, those have their signatures too. Only audits need them.
    pub signatures_from: Height,
    /// The archive's blocks above `height`. It lacks the handover that ends their epoch.
    pub left_out: u64,
}

#[derive(Debug)]
pub struct Restoration {
    epochs: Epochs,
    keeps_certificates: bool,
    headers: Headers,
    /// The snapshots to try, and once one is chosen, the rest.
    queue: VecDeque<Piece>,
    snapshot: Height,
    lack_of_accounts: Option<String>,
    /// The first among the bodies that a start executes.
    lack_of_bodies: Option<String>,
}

impl Restoration {
    /// `listed` are the heights of the archive's snapshots.
    pub fn new(
        (epochs, keeps_certificates): (Epochs, bool),
        (headers, listed): (Headers, Vec<Height>),
        disk: &Disk,
    ) -> Result<Self, String> {
        if disk.tip == Height::GENESIS {
            let cause = headers.loss.map_or(String::new(), |loss| format!(": {loss}"));
            return Err(format!("the archive has no block that can be taken{cause}"));
        }
        let heights = BTreeSet::from_iter(listed.into_iter().chain(disk.snapshots.clone()));
        let newest_first = heights.range(Height(1)..=disk.tip).rev().copied();
        Ok(Self {
            epochs,
            keeps_certificates,
            headers,
            queue: [Height::GENESIS].into_iter().chain(newest_first).map(Piece::Snapshot).collect(),
            snapshot: Height::GENESIS,
            lack_of_accounts: None,
            lack_of_bodies: None,
        })
    }

    /// The next piece. Each is [finished](Self::finish) before another begins.
    pub fn begin(&mut self) -> Option<Piece> {
        self.queue.pop_front()
    }

    /// `cause` is why the archive could not give all of `piece`, and `disk` is as it is now.
    pub fn finish(&mut self, piece: Piece, cause: Option<String>, disk: &Disk) {
        let named = |cause| format!("cannot take {piece}: {cause}");
        match piece {
            Piece::Snapshot(height) => {
                if height == Height::GENESIS {
                    self.lack_of_accounts = cause.map(named);
                } else if cause.is_none() {
                    // The node can then start, and shows the genesis accounts as a gap.
                    (self.snapshot, self.lack_of_accounts) = (height, None);
                    self.queue.clear();
                }
                if self.queue.is_empty() {
                    self.queue = self.blocks(disk);
                }
            }
            // The node shows any body below its snapshot that it lacks as a gap.
            Piece::Bodies { epoch, .. } => {
                let first = self.epochs.first_header(epoch).max(self.snapshot.next());
                let mut needed = first.0..=self.epochs.last(epoch).min(disk.tip).0;
                if let Some(height) = needed.find(|it| !disk.stock.bodies.contains(it)) {
                    let absent = || format!("the archive lacks block {height}");
                    self.lack_of_bodies.get_or_insert(named(cause.unwrap_or_else(absent)));
                }
            }
            Piece::Certificates(_) => {}
        }
    }

    fn blocks(&self, disk: &Disk) -> VecDeque<Piece> {
        let (epochs, held) = (self.epochs, disk.held(self.epochs));
        let (executed_from, last) = (epochs.of(self.snapshot.next()), epochs.of(disk.tip));
        let kept_from = epochs.of(disk.kept_from).min(executed_from);
        let has_headers = |epoch: &u64| !self.headers.unmended.contains_key(epoch);
        // Those that a start executes come first and in order, so a stop leaves no hole that looks like damage.
        let in_order = (executed_from..=last).chain((0..executed_from).rev()).filter(has_headers);
        // An earlier epoch that is still held waits for a keeper, so it may be the last copy.
        let wanted = in_order.filter(|epoch| *epoch >= kept_from || held.contains(epoch));
        let bodies = wanted.map(|epoch| Piece::Bodies { epoch, is_kept: epoch >= kept_from });
        let certified = (0..=last).rev().filter(|it| self.keeps_certificates && has_headers(it));
        bodies.chain(certified.map(Piece::Certificates)).collect()
    }

    /// What the node has once no piece is left, or the worst that it lacks.
    pub fn end(self, disk: &Disk) -> Result<Restored, String> {
        let (Headers { last, loss, unmended }, height) = (self.headers, disk.tip);
        let hole = loss.map(|loss| {
            format!("up to block {height} is restored, but the archive lacks the headers after it: {loss}")
        });
        let needs = |what, lack| match &hole {
            Some(hole) => format!("the node needs {what}: {lack}. All else {hole}"),
            None => format!("all else is restored, but the node needs {what}: {lack}"),
        };
        if let Some(lack) = unmended.into_values().next().or(self.lack_of_accounts) {
            return Err(needs("a peer or another archive", lack));
        }
        if let Some(lack) = self.lack_of_bodies {
            return Err(needs("a peer to get its state", lack));
        }
        if let Some(hole) = hole {
            return Err(format!("all {hole}"));
        }
        let [bodies_from, signatures_from] = [&disk.stock.bodies, &disk.stock.signed]
            .map(|held| held.get(&height.0).map_or(height.next(), |it| Height(it.start)));
        let (snapshot, left_out) = (self.snapshot, last.since(height));
        Ok(Restored { height, snapshot, bodies_from, signatures_from, left_out })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_falls_back_to_an_earlier_snapshot_and_takes_first_what_a_start_executes() {
        let mut disk = Disk { tip: Height(69), kept_from: Height(20), ..Disk::default() };
        disk.stock.bodies.extend([3..5, 20..70]);
        disk.stock.signed.insert(56..70);
        let listed = [0, 25, 45, 65, 75].map(Height).into();
        let mut restoration =
            Restoration::new((Epochs(10), false), (Headers::default(), listed), &disk).unwrap();
        let mut pieces = Vec::new();
        while let Some(piece) = restoration.begin() {
            let cause = (piece == Piece::Snapshot(Height(65))).then(|| "it is lost".to_owned());
            restoration.finish(piece, cause, &disk);
            pieces.push(piece);
        }
        assert_eq!(pieces[..3], [0, 65, 45].map(Height).map(Piece::Snapshot));
        let bodies = |epoch| Piece::Bodies { epoch, is_kept: epoch > 0 };
        assert_eq!(pieces[3..], [4, 5, 6, 3, 2, 0].map(bodies));
        let Restored { snapshot, bodies_from, signatures_from, .. } =
            restoration.end(&disk).unwrap();
        assert_eq!([snapshot, bodies_from, signatures_from], [45, 20, 56].map(Height));
    }

    #[test]
    fn a_hole_in_the_headers_is_named_whatever_else_is_lacking() {
        let mut disk = Disk { tip: Height(19), ..Disk::default() };
        disk.stock.bodies.insert(1..10);
        for lost in [Piece::Snapshot(Height::GENESIS), Piece::Bodies { epoch: 1, is_kept: true }] {
            let headers = Headers { loss: Some("epoch 2 is absent".into()), ..Headers::default() };
            let mut restoration =
                Restoration::new((Epochs(10), false), (headers, Vec::new()), &disk).unwrap();
            while let Some(piece) = restoration.begin() {
                restoration.finish(piece, (piece == lost).then(|| "it is lost".into()), &disk);
            }
            let error = restoration.end(&disk).unwrap_err();
            for part in ["up to block 19", "epoch 2 is absent", &format!("{lost}: it is lost")] {
                assert!(error.contains(part), "{error}");
            }
        }
    }
}
