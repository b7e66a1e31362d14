//! An epoch's manifest: its headers, which fix every body, under their certificate. It is written
//! after all else of the epoch, and only then is the epoch part of the archive.
//!
//! Nodes build their own certificates, so two writers' manifests may differ in who signed. The first
//! stays.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Checkpoint, Handover, HeaderRun};

use crate::errors::damaged;
use crate::{Archive, Kind, RunId, if_intact, is_cold, names};

/// Whether two runs of one epoch are of one history, as far as both go.
pub fn agree(one: &HeaderRun, other: &HeaderRun) -> bool {
    one.parent == other.parent && one.headers.iter().zip(&other.headers).all(|(a, b)| a == b)
}

/// Whether two runs differ at most in who signed.
fn has_same_headers(one: &HeaderRun, other: &HeaderRun) -> bool {
    one.certificate.statement.ballot == other.certificate.statement.ballot
        && HeaderRun { certificate: other.certificate.clone(), ..one.clone() } == *other
}

fn is_same_change(one: &Handover, other: &Handover) -> bool {
    (&one.header, &one.committee) == (&other.header, &other.committee)
}

fn name_of(handover: &Handover) -> String {
    names::manifest(Kind::Handovers, Checkpoint::of(&handover.header))
}

impl Archive {
    pub(crate) fn run(&self, id: RunId) -> io::Result<HeaderRun> {
        let run = self.value(Kind::Headers, &id.name())?;
        let is_named = RunId::of(self.epochs(), &run) == id;
        match is_named && run.epoch == self.epochs().of(id.last.height) {
            true => Ok(run),
            false => Err(damaged(&id.name(), "it holds other headers")),
        }
    }

    /// The handover that `block` calls for.
    pub(crate) fn handover(&self, block: Checkpoint) -> io::Result<Handover> {
        self.value(Kind::Handovers, &names::manifest(Kind::Handovers, block))
    }

    fn value<T: BorshDeserialize>(&self, kind: Kind, name: &str) -> io::Result<T> {
        self.unwrap(kind.tag(), name, &self.bucket().get(name)?)
    }

    /// Adds a `run` that nothing has verified. It fails where it would replace an intact object.
    pub fn add_run(&self, run: &HeaderRun) -> io::Result<()> {
        let name = RunId::of(self.epochs(), run).name();
        self.require_no_other((Kind::Headers, &name), |found| has_same_headers(found, run))?;
        self.put_run(run, |_| true)
    }

    /// The same of a handover.
    pub fn add_handover(&self, handover: &Handover) -> io::Result<()> {
        let name = name_of(handover);
        self.require_no_other((Kind::Handovers, &name), |found| is_same_change(found, handover))?;
        self.put_handover(handover, |_| true)
    }

    fn require_no_other<T: BorshDeserialize>(
        &self,
        (kind, name): (Kind, &str),
        is_same: impl Fn(&T) -> bool,
    ) -> io::Result<()> {
        if if_intact(self.value(kind, name))?.is_none_or(|found| is_same(&found)) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{name} is intact, and the node gives other {}. Audit both to see which is right",
            kind.name()
        )))
    }

    /// Adds a verified `run`, unless the archive has those headers under a certificate that `is_valid`.
    pub fn put_run(
        &self,
        run: &HeaderRun,
        is_valid: impl Fn(&HeaderRun) -> bool,
    ) -> io::Result<()> {
        let id = RunId::of(self.epochs(), run);
        let is_equivalent = |found: &HeaderRun| has_same_headers(found, run) && is_valid(found);
        let old = || self.old_run(run.epoch).whole();
        self.put_value((Kind::Headers, &id.name(), id.last.height.0), run, old, is_equivalent)
    }

    /// The same of a handover.
    pub fn put_handover(
        &self,
        handover: &Handover,
        is_valid: impl Fn(&Handover) -> bool,
    ) -> io::Result<()> {
        let name = name_of(handover);
        let is_equivalent = |found: &Handover| is_same_change(found, handover) && is_valid(found);
        let first = handover.committee.first_height;
        let old = || self.old_handover(self.epochs().of(first));
        self.put_value((Kind::Handovers, &name, first.0), handover, old, is_equivalent)
    }

    fn put_value<T: BorshSerialize + BorshDeserialize + PartialEq>(
        &self,
        (kind, name, key): (Kind, &str, u64),
        value: &T,
        in_old_layout: impl Fn() -> io::Result<T>,
        is_equivalent: impl Fn(&T) -> bool,
    ) -> io::Result<()> {
        if self.may_be_in_old_layout(name) {
            match in_old_layout() {
                Ok(old) if old == *value || is_equivalent(&old) => return Ok(()),
                Err(error) if is_cold(&error) => return Err(error),
                _ => {}
            }
        }
        self.bucket().ensure_like(name, self.wrap(kind.tag(), key, value)?, |bytes| {
            self.unwrap(kind.tag(), name, bytes).is_ok_and(|found| is_equivalent(&found))
        })
    }
}
