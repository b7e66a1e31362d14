//! A store in memory that fails as real ones do, and judges each write.
//!
//! Each job runs on a thread of its own, and stops before each request until the simulator lets it go
//! on. Only one thread runs at a time, so a seed fixes the order of all requests.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender};

use bytes::Bytes;
use keyturn_archive::{COLD, Read, Store};
use keyturn_history::Outcome;
use parking_lot::{Mutex, MutexGuard};

/// A job's thread sends `None` before each request, and then waits for its turn.
pub type Gate = (Sender<Option<Outcome>>, Receiver<()>);

thread_local! {
    pub static GATE: RefCell<Option<Gate>> = const { RefCell::new(None) };
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Mode {
    #[default]
    Working,
    Away,
    ReadOnly,
    /// It confirms writes and keeps none.
    Forgetful,
    /// It keeps writes and reports an error.
    Mute,
    /// It reports an error, and the write arrives when the mode ends.
    Late,
    /// It changes a byte of each read.
    Garbling,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    Warm,
    Cold,
    Unreadable,
}

#[derive(Debug, Clone)]
pub struct Object {
    pub bytes: Bytes,
    pub condition: Condition,
}

pub type Objects = BTreeMap<String, Object>;

#[derive(Debug, Default)]
pub struct Shelves {
    pub archive: Objects,
    /// What requests go to instead: a bare mount point, or an older copy.
    pub stand_in: Option<Objects>,
    pub mode: Mode,
    /// It refuses to write the names that start so.
    pub refused: Option<String>,
    late: Vec<(String, Bytes, bool)>,
    /// What each name was first written with.
    first: BTreeMap<String, Bytes>,
    pub writes: usize,
    pub violations: Vec<String>,
}

#[derive(Debug, Default)]
pub struct Simulated(pub Mutex<Shelves>);

/// Where each frame of an undamaged object lies, head and all.
fn frames(bytes: &[u8]) -> Vec<Range<usize>> {
    let (mut at, mut frames) = (50, Vec::new());
    while at < bytes.len() {
        let end = at + 20 + u32::from_le_bytes(bytes[at + 8..][..4].try_into().unwrap()) as usize;
        frames.push(std::mem::replace(&mut at, end)..end);
    }
    frames
}

impl Shelves {
    /// The bodies that can be read from the true archive now.
    pub fn readable_bodies(&self) -> BTreeSet<Bytes> {
        let mut bodies = BTreeSet::new();
        for (name, Object { bytes, condition }) in &self.archive {
            if *condition == Condition::Warm
                && (name.ends_with("bodies") || name.ends_with("unsigned"))
            {
                let written = &self.first[name];
                let intact = |it: &Range<usize>| bytes.get(it.clone()) == written.get(it.clone());
                let frames = frames(written).into_iter().filter(intact);
                bodies.extend(frames.map(|it| written.slice(it.start + 20..it.end)));
            }
        }
        bodies
    }

    /// Whether a read of the object whose name has this start can now give nothing but what was written.
    pub fn gives(&self, start: &str) -> bool {
        let mut objects = self.stand_in.as_ref().unwrap_or(&self.archive).iter();
        self.mode != Mode::Garbling
            && objects.any(|(name, it)| name.starts_with(start) && it.bytes == self.first[name])
    }

    pub fn set_mode(&mut self, mode: Mode) {
        self.mode = mode;
        for (name, bytes, replaces) in std::mem::take(&mut self.late) {
            self.keep(name, bytes, replaces);
        }
    }

    fn objects(&mut self) -> &mut Objects {
        self.stand_in.as_mut().unwrap_or(&mut self.archive)
    }

    fn keep(&mut self, name: String, bytes: Bytes, replaces: bool) {
        if replaces || !self.objects().contains_key(&name) {
            self.objects().insert(name, Object { bytes, condition: Condition::Warm });
        }
    }

    fn read(&mut self, (name, range): &Read) -> io::Result<(u64, Bytes)> {
        let fails = |kind| Err(io::Error::new(kind, name.clone()));
        let whole = match self.objects().get(name) {
            None => return fails(io::ErrorKind::NotFound),
            Some(Object { condition: Condition::Cold, .. }) => return fails(COLD),
            Some(Object { condition: Condition::Unreadable, .. }) => {
                return fails(io::ErrorKind::Other);
            }
            Some(Object { bytes, .. }) => bytes.clone(),
        };
        let range = range.clone().map_or(0..whole.len(), |it| it.start as usize..it.end as usize);
        let Some(mut bytes) = whole.get(range).map(<[u8]>::to_vec) else {
            return fails(io::ErrorKind::UnexpectedEof);
        };
        let len = bytes.len();
        bytes
            .iter_mut()
            .skip(len / 2)
            .take(1)
            .for_each(|it| *it ^= u8::from(self.mode == Mode::Garbling));
        Ok((len as u64, bytes.into()))
    }
}

impl Simulated {
    fn await_turn(&self) -> io::Result<MutexGuard<'_, Shelves>> {
        let is_alive = GATE.with_borrow(|gate| {
            gate.as_ref()
                .is_none_or(|(parked, turn)| parked.send(None).is_ok() && turn.recv().is_ok())
        });
        let shelves = is_alive.then(|| self.0.lock()).filter(|it| it.mode != Mode::Away);
        shelves.ok_or_else(|| io::Error::other("the store is away"))
    }
}

impl Store for Simulated {
    fn read(&self, reads: &[Read]) -> Vec<io::Result<(u64, Bytes)>> {
        reads.iter().map(|read| self.await_turn()?.read(read)).collect()
    }

    fn has(&self, name: &str) -> io::Result<bool> {
        Ok(self.await_turn()?.objects().contains_key(name))
    }

    fn list(&self, folders: &[String]) -> Vec<io::Result<Vec<String>>> {
        Vec::from_iter(folders.iter().map(|folder| {
            let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
            let mut shelves = self.await_turn()?;
            let within = shelves.objects().range(prefix.clone()..);
            let within =
                within.map_while(|(name, _)| name.strip_prefix(&prefix)?.split('/').next());
            Ok(BTreeSet::from_iter(within.map(str::to_owned)).into_iter().collect())
        }))
    }

    fn put(&self, name: &str, bytes: Bytes, replaces: bool) -> io::Result<()> {
        let mut shelves = self.await_turn()?;
        if shelves.refused.as_ref().is_some_and(|start| name.starts_with(start)) {
            return Err(io::Error::other("the store refuses that name"));
        }
        shelves.writes += 1;
        let first = shelves.first.entry(name.to_owned()).or_insert(bytes.clone());
        // Manifests end with their certificates, in which three signers of 64 bytes each may differ.
        let fixed = if name.ends_with("headers") { 70..bytes.len() - 240 } else { 0..bytes.len() };
        if first.len() != bytes.len() || first[fixed.clone()] != bytes[fixed] {
            shelves.violations.push(format!("{name} was written with other bytes"));
        }
        match shelves.mode {
            Mode::Working | Mode::Garbling | Mode::Mute => {
                shelves.keep(name.into(), bytes, replaces)
            }
            Mode::Late => shelves.late.push((name.into(), bytes, replaces)),
            Mode::Away | Mode::ReadOnly | Mode::Forgetful => {}
        }
        match shelves.mode {
            Mode::Working | Mode::Garbling | Mode::Forgetful => Ok(()),
            _ => Err(io::Error::other("the store refuses the write")),
        }
    }
}
