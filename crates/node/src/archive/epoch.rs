//! Sees to it that the archive has one epoch: whatever it lacks is uploaded, and all is read back
//! and checked against this node's headers.

use std::io;
use std::path::PathBuf;

use keyturn_archive::index::{EpochKeys, Root};
use keyturn_archive::{Archive, Encoded, Kind, Place, is_loss, is_unreadable};
use keyturn_audit::{is_whole_snapshot, read_snapshot};
use keyturn_chain::{
    Ballot, Body, Certificate, Genesis, Handover, HeaderRun, Height, Schedule, Witnesses, decode,
    encode,
};
use keyturn_ledger::Manifest;
use keyturn_storage::{ChainReader, Proofs, damaged};
use keyturn_store::ChainStore;

use super::mirrors::{Mirror, Mirrors};
use super::verified_body;

pub struct Copier {
    pub archive: Archive,
    pub store: ChainStore,
    pub genesis: Genesis,
    pub schedule: Schedule,
    pub mirrors: Vec<Mirror>,
    pub keeps_certificates: bool,
    pub scratch: PathBuf,
}

#[derive(Default)]
pub struct Copied {
    /// If the epoch is whole, and its index was asked for.
    pub root: Option<Root>,
    /// The first body that the archive still lacks, or has in a poorer copy than this node.
    pub lacks: Option<Height>,
    /// The first body that it has only without its signatures.
    pub unsigned: Option<Height>,
    pub lacks_certificates: bool,
    pub damage: Option<io::Error>,
}

fn wrong(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("it holds another {what}"))
}

impl Copier {
    /// `epoch` has ended, and the node holds its headers. `require_no_rival` runs first, and again
    /// before headers or a handover are replaced, since another writer may have been quicker.
    /// `before_replacing` runs when a body is intact and not the node's.
    pub fn copy_epoch(
        &self,
        epoch: u64,
        indexes: bool,
        require_no_rival: &dyn Fn() -> io::Result<()>,
        before_replacing: &dyn Fn() -> io::Result<()>,
    ) -> io::Result<Copied> {
        require_no_rival()?;
        let run = self.store.header_run(epoch)?.ok_or_else(|| damaged("an epoch is missing"))?;
        let (epochs, mut copied) = (self.store.epochs(), Copied::default());
        let heights = epochs.first_header(epoch).0..epochs.start(epoch + 1).0;
        let mut keys = indexes.then(|| EpochKeys::new(&self.archive, epoch, &self.scratch));
        let mut places: Vec<Option<Place>> = vec![None; run.headers.len()];
        let mut is_indexed = vec![false; places.len()];
        let mirrors = Mirrors::new(&self.mirrors, &self.genesis);
        let at = |height: u64| (height - heights.start) as usize;
        for kind in [Kind::Bodies, Kind::Unsigned] {
            let mut from_mirrors = mirrors.supply(
                |source, from| match kind {
                    Kind::Unsigned => source.unsigned_bodies(from..=epochs.last(epoch)),
                    _ => source.bodies(from..=epochs.last(epoch)),
                },
                |height, body| {
                    matches!(body.witnesses, Witnesses::Pruned(_)) == (kind == Kind::Unsigned)
                        && body.contents().hash() == run.headers[at(height.0)].contents
                },
            );
            let supply = |height| match places[at(height)] {
                Some(_) => Ok(None),
                None => Ok(self.own_body(Height(height), kind)?.or_else(|| {
                    from_mirrors(Height(height)).map(|body| Encoded(encode(&body).into()))
                })),
            };
            let check = |height, bytes: &[u8]| {
                let body = verified_body(Height(height), &run.headers[at(height)].contents, bytes)
                    .or_else(|error| before_replacing().and(Err(error)))?;
                // Its header would pass this copy, and the signatures would then be pruned.
                if kind == Kind::Bodies && matches!(body.witnesses, Witnesses::Pruned(_)) {
                    return Err(wrong("body, which lacks its signatures"));
                }
                let is_new = !std::mem::replace(&mut is_indexed[at(height)], true);
                keys.as_mut().filter(|_| is_new).map_or(Ok(()), |keys| {
                    keys.add(Height(height), &body).map_err(io::Error::other)
                })
            };
            let filled = self.archive.series(kind, epoch).fill(heights.clone(), supply, check)?;
            places.iter_mut().zip(filled.places).for_each(|(old, new)| *old = old.or(new));
            copied.damage = copied.damage.or(filled.damage);
            if !places.contains(&None) {
                copied.root = keys.map(EpochKeys::put_index).transpose()?;
                break;
            }
        }
        // A store that throttles an object looks the same, so this is no gap, and is soon tried again.
        if let Some(cause) = copied.damage.as_ref().filter(|it| is_unreadable(it))
            && places.contains(&None)
        {
            return Err(io::Error::other(cause.to_string()));
        }
        self.archive.series(Kind::Bodies, epoch).note_places(&places)?;
        for (height, place) in heights.clone().map(Height).zip(&places) {
            let is_unsigned = place.is_some_and(|place| place.kind == Kind::Unsigned);
            if place.is_none() || (is_unsigned && self.own_body(height, Kind::Bodies)?.is_some()) {
                copied.lacks.get_or_insert(height);
            } else if is_unsigned {
                copied.unsigned.get_or_insert(height);
            }
        }
        copied.lacks_certificates =
            self.keeps_certificates && !self.copy_certificates(&run, &mirrors)?;
        // They go last, so an audit that finds an epoch's headers also finds the rest.
        copied.damage = self.copy_headers(&run, require_no_rival)?.or(copied.damage);
        Ok(copied)
    }

    fn own_body(&self, height: Height, kind: Kind) -> io::Result<Option<Encoded>> {
        let bytes = match self.store.body_bytes(height) {
            // The store has forgotten it, and asks peers.
            Err(error) if is_loss(&error) => None,
            bytes => bytes?,
        };
        let fits = |bytes: &Vec<u8>| Body::is_pruned_encoding(bytes) == (kind == Kind::Unsigned);
        Ok(bytes.filter(fits).map(|bytes| Encoded(bytes.into())))
    }

    /// The node never prunes these, so it checks only that the archive's are of its blocks, and no
    /// signature. Says whether the archive has them all.
    fn copy_certificates(&self, run: &HeaderRun, mirrors: &Mirrors<'_>) -> io::Result<bool> {
        let epoch = run.epoch;
        let (epochs, series) =
            (self.store.epochs(), self.archive.series(Kind::Certificates, epoch));
        let heights = epochs.first_header(epoch).0..epochs.last(epoch).0;
        let schedule = self.schedule_of(epoch)?;
        let mut from_mirrors = mirrors.supply(
            |source, from| source.certificates(from..=epochs.last(epoch)),
            |height, found| {
                let header = self.store.header(height).ok().flatten();
                header.is_some_and(|header| schedule.verify_commit(&header, found).is_ok())
            },
        );
        let supply =
            |at| Ok(self.store.certificate(Height(at))?.or_else(|| from_mirrors(Height(at))));
        let mut commits = Vec::new();
        run.expand(epochs, schedule.newest().hash(), |_, hash| commits.push(Ballot::Commit(hash)));
        let check = |at: u64, bytes: &[u8]| match decode::<Certificate>(bytes) {
            Ok(found) if found.statement.ballot == commits[(at - heights.start) as usize] => Ok(()),
            _ => Err(wrong("block's certificate")),
        };
        let filled = series.fill(heights.clone(), supply, check)?;
        series.note_places(&filled.places).map(|()| !filled.places.contains(&None))
    }

    /// One that has only the committee of `epoch`.
    pub fn schedule_of(&self, epoch: u64) -> io::Result<Schedule> {
        let first = self.store.epochs().first_header(epoch);
        let committee =
            self.store.committee_at(first)?.ok_or_else(|| damaged("a committee is missing"))?;
        self.schedule.starting_with(&committee).map_err(damaged)
    }

    /// Another node's seal has other signers, and stays if it is valid. Returns any damage found.
    fn copy_headers(
        &self,
        own: &HeaderRun,
        require_no_rival: &dyn Fn() -> io::Result<()>,
    ) -> io::Result<Option<io::Error>> {
        let schedule = self.schedule_of(own.epoch)?;
        let committee = schedule.newest();
        if own.next_committee != committee.hash()
            && let Some(own) = self.store.handover(committee.number + 1)?
        {
            let check = |found: &Handover| {
                let is_same = (&found.header, &found.committee) == (&own.header, &own.committee);
                let is_right =
                    is_same && schedule.verify_commit(&found.header, &found.seal).is_ok();
                if is_right { Ok(()) } else { require_no_rival().and(Err(wrong("handover"))) }
            };
            self.archive.put_handover(&own, check)?;
        }
        let read_back = || {
            let found = self.archive.run(own.epoch)?;
            let is_same =
                HeaderRun { certificate: own.certificate.clone(), ..found.clone() } == *own;
            let is_right = is_same && (found == *own || found.verify(&schedule).is_ok());
            if is_right { Ok(()) } else { Err(wrong("run of headers")) }
        };
        match self.archive.put_run(own).and_then(|()| read_back()) {
            Err(error) if is_loss(&error) => {
                require_no_rival()?;
                self.archive.replace_run(own)?;
                read_back().map(|()| Some(error))
            }
            result => result.map(|()| None),
        }
    }

    /// Checks and mends the archive's snapshots of `epoch`. Returns one that no copy could mend.
    pub fn check_snapshots(&self, epoch: u64) -> io::Result<Option<Height>> {
        let (mirrors, mut damaged) = (Mirrors::new(&self.mirrors, &self.genesis), None);
        let heights = self.archive.numbers(Kind::Snapshots)?.into_iter().map(Height);
        for height in heights.filter(|&height| self.store.epochs().of(height) == epoch) {
            let unreadable = match read_snapshot(&self.archive, height) {
                Ok(true) => continue,
                Err(error) if !is_loss(&error) => return Err(error),
                read => read.err().filter(is_unreadable),
            };
            let mut copies = mirrors.sources().filter(|source| {
                source.snapshots().is_ok_and(|held| held.contains(&height))
                    && is_whole_snapshot(source.snapshot(height)).unwrap_or(false)
            });
            if self.store.snapshots().contains(&height) {
                self.copy_snapshot(height)?;
            } else if let Some(copy) = copies.next() {
                let parts = copy.snapshot(height).map(|part| part.map_err(io::Error::other));
                self.archive.put_snapshot(height, parts)?;
            } else if let Some(cause) = unreadable {
                return Err(io::Error::other(cause.to_string()));
            } else {
                damaged.get_or_insert(height);
            }
        }
        Ok(damaged)
    }

    /// All nodes have the same bytes for one height. It fails if the node prunes it meanwhile.
    pub fn copy_snapshot(&self, height: Height) -> io::Result<()> {
        let part = |index| {
            let gone =
                || io::Error::other(format!("the snapshot at {height} went during its upload"));
            self.store.snapshot_part(height, index)?.ok_or_else(gone)
        };
        let chunks = decode::<Manifest>(&part(0)?).map_err(damaged)?.chunks();
        let is_held = || {
            let mut held = self.archive.series(Kind::Snapshots, height.0).items::<Vec<u8>>()?;
            (0..=chunks).try_for_each(|index| {
                match held.next().transpose()? == Some(part(index)?) {
                    true => Ok(()),
                    false => Err(wrong("snapshot")),
                }
            })
        };
        match is_held() {
            Err(error) if is_loss(&error) => {
                self.archive.put_snapshot(height, (0..=chunks).map(part))
            }
            result => result,
        }
    }
}
