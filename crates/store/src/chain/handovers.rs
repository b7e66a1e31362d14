//! The changes of committee, in one file.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Committee, Era, Genesis, Handover, Height};
use keyturn_crypto::Hash;
use keyturn_storage::Damage;
use parking_lot::{Mutex, RwLock};

use super::fence::FENCE_KEY;
use super::salvage;
use crate::file_set::FileSet;
use crate::frame::{Payload, Preamble, damaged, is_damage};
use crate::frame_file::{Frames, Place};
use crate::layout::{Folder, HANDOVERS};
use crate::small_files::Cache;

pub(super) const ONLY_FILE: u64 = 0;
/// Room for an [`Outline`] with the longest suite, and a frame's stamp.
const CACHED_BYTES: usize = 64;

/// Gives the committee of a number whose handover the file has lost.
pub(super) type StandIns<'a> = &'a mut dyn FnMut(u32) -> io::Result<Option<Committee>>;

/// What is kept in memory of each committee.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Outline {
    era: Era,
    hash: Hash,
}

impl Outline {
    fn of(committee: &Committee) -> Self {
        Self { era: Era::of(committee), hash: committee.hash() }
    }
}

/// That of a frame which holds `value`.
fn stamp_of(value: &impl BorshSerialize) -> io::Result<(u32, u32)> {
    let mut payload = Payload::default();
    payload.add(&borsh::to_vec(value)?);
    Ok(payload.head(0)?.stamp())
}

#[derive(Debug)]
struct HeldCommittees {
    /// The committee after the store's gap, or genesis's. Its own handover is not held.
    lowest: Arc<Committee>,
    /// From the lowest on.
    outlines: VecDeque<Outline>,
}

impl HeldCommittees {
    fn place_at(&self, height: Height) -> Option<usize> {
        self.outlines.partition_point(|outline| outline.era.from_height <= height).checked_sub(1)
    }

    fn outline(&self, number: u32) -> Option<Outline> {
        self.outlines.get(number.checked_sub(self.lowest.number)? as usize).copied()
    }
}

#[derive(Debug)]
pub(super) struct Handovers {
    pub files: FileSet,
    genesis: Arc<Committee>,
    held: RwLock<HeldCommittees>,
    /// Each outline is stamped with its frame, which a later one can replace.
    cache: Cache<(Outline, (u32, u32))>,
    damaged: Mutex<BTreeSet<u32>>,
}

impl Handovers {
    /// `lowest` is the committee after the store's gap, if it has one. `synced` is the number of a
    /// committee whose handover is known to have been durable. Damage to the handovers up to `mendable`
    /// does not end the file, and those of them that are gone are held as damaged if they have `stand_ins`.
    pub fn open(
        data: &Path,
        genesis: &Genesis,
        lowest: Option<Arc<Committee>>,
        synced: u32,
        mendable: u32,
        stand_ins: StandIns<'_>,
    ) -> io::Result<Self> {
        let frames = Frames::DependentFrom(u64::from(mendable) + 1);
        let files = FileSet::open(Folder::new(data, genesis.hash(), HANDOVERS), frames)?;
        let keys = files.recover(ONLY_FILE)?;
        let preamble = Preamble::new(*b"outl", genesis.hash());
        let cache = Cache::open(&data.join("committees.cache"), preamble, CACHED_BYTES)?;
        let genesis = Arc::new(genesis.committee());
        let held =
            RwLock::new(HeldCommittees { lowest: Arc::clone(&genesis), outlines: VecDeque::new() });
        let handovers = Self { files, genesis, held, cache, damaged: Mutex::default() };
        let stand_ins = &mut |it| if it <= mendable { stand_ins(it) } else { Ok(None) };
        handovers.hold_with(lowest.clone(), stand_ins)?;
        if handovers.newest() < synced {
            handovers.take_back(synced)?;
            handovers.hold_with(lowest, stand_ins)?;
        }
        if handovers.newest() < synced {
            let cause = format!("the handover to committee {synced} is damaged or gone");
            return Err(damaged(&handovers.path(), cause));
        }
        // A stand-in may come from the tail, which the next write would cut off.
        if mendable > 0 {
            handovers.files.set_tail_aside(ONLY_FILE)?;
        }
        // With key 0, a directory that holds no block yet still refuses another network's genesis.
        for key in [0, FENCE_KEY].into_iter().filter(|key| !keys.contains(key)) {
            handovers.files.append(ONLY_FILE, key, &())?;
        }
        handovers.files.sync().map(|()| handovers)
    }

    /// Writes the handovers up to `newest` again that damage has cut off, if that one is among them.
    /// A search can find a stranger's bytes, so the cache must know each. One that the damage has hit
    /// gets an empty frame, which reads as damaged until a peer has mended it.
    fn take_back(&self, newest: u32) -> io::Result<()> {
        let (cached, mut found) = (self.cache.read()?, BTreeMap::new());
        for handover in salvage::handovers(&self.files.folder)? {
            let (number, own) = (handover.committee.number, Outline::of(&handover.committee));
            let known = Some((own, stamp_of(&handover)?));
            found.extend((cached(number.into()) == known).then_some((number, handover)));
        }
        if !found.contains_key(&newest) {
            return Ok(());
        }
        tracing::warn!(path = %self.path().display(), "taking back the handovers behind damage");
        crate::frame::count_damage();
        self.files.set_tail_aside(ONLY_FILE)?;
        for number in 1..=newest {
            let key = number.into();
            match (self.files.place(ONLY_FILE, key)?, found.get(&number), cached(key)) {
                (None, Some(handover), _) => self.files.append(ONLY_FILE, key, handover)?,
                (None, None, Some((outline, _))) => {
                    self.cache.write(key, &(outline, stamp_of(&())?))?;
                    self.files.append(ONLY_FILE, key, &())?;
                    self.note_damaged(number);
                }
                _ => {}
            }
        }
        self.files.sync()
    }

    fn note_damaged(&self, number: u32) {
        if self.damaged.lock().insert(number) {
            let path = self.path();
            tracing::warn!(path = %path.display(), number, "a stored handover is damaged, so peers are asked for it");
            crate::frame::count_damage();
        }
    }

    pub fn path(&self) -> PathBuf {
        self.files.folder.path(ONLY_FILE)
    }

    /// Holds `lowest`, or genesis's committee, and all that follow it in the file.
    pub fn hold_from(&self, lowest: Option<Arc<Committee>>) -> io::Result<()> {
        self.hold_with(lowest, &mut |_| Ok(None))
    }

    fn hold_with(&self, lowest: Option<Arc<Committee>>, stand_ins: StandIns<'_>) -> io::Result<()> {
        let (lowest, cached) = (lowest.unwrap_or(Arc::clone(&self.genesis)), self.cache.read()?);
        let mut held = self.held.write();
        let mut outlines = VecDeque::from([Outline::of(&lowest)]);
        for number in lowest.number + 1.. {
            let own = |place: Place| match cached(number.into()) {
                Some((outline, stamp)) if stamp == place.stamp() => Ok(outline),
                _ => self.outline(&place.value()?),
            };
            let mut found = self.files.place(ONLY_FILE, number.into())?.map(own);
            if found.as_ref().is_none_or(|it| it.as_ref().is_err_and(is_damage)) {
                found = stand_ins(number)?.map(|it| Ok(Outline::of(&it))).or(found);
            }
            let Some(outline) = found else { break };
            outlines.push_back(outline?);
        }
        *held = HeldCommittees { lowest, outlines };
        Ok(())
    }

    /// The outline of a handover that is in the file, which this also caches.
    fn outline(&self, Handover { committee, .. }: &Handover) -> io::Result<Outline> {
        let (number, outline) = (committee.number.into(), Outline::of(committee));
        let stamp = self.files.require(ONLY_FILE, number)?.stamp();
        self.cache.write(number, &(outline, stamp)).map(|()| outline)
    }

    pub fn get(&self, number: u32) -> io::Result<Option<Handover>> {
        let lowest = self.held.read().lowest.number;
        if !(lowest + 1..=self.newest()).contains(&number) {
            return Ok(None);
        }
        let read = self.files.require(ONLY_FILE, number.into()).and_then(|place| place.value());
        if read.as_ref().is_err_and(is_damage) {
            self.note_damaged(number);
        }
        read.map(Some)
    }

    pub fn damage(&self) -> Option<Damage> {
        let lowest = self.held.read().lowest.number;
        let number = *self.damaged.lock().range(lowest + 1..).next()?;
        let Outline { era, hash } = self.held.read().outline(number)?;
        Some(Damage::Handover { number, first_height: era.from_height, committee: hash })
    }

    pub fn committee(&self, number: u32) -> io::Result<Option<Committee>> {
        let lowest = Arc::clone(&self.held.read().lowest);
        if number == lowest.number {
            return Ok(Some(Committee::clone(&lowest)));
        }
        Ok(self.get(number)?.map(|handover| handover.committee))
    }

    pub fn number_at(&self, height: Height) -> Option<u32> {
        let held = self.held.read();
        Some(held.lowest.number + held.place_at(height)? as u32)
    }

    pub fn newest(&self) -> u32 {
        let held = self.held.read();
        held.lowest.number + held.outlines.len() as u32 - 1
    }

    pub fn eras(&self) -> Vec<Era> {
        let mut eras: Vec<_> = self.held.read().outlines.iter().map(|it| it.era).collect();
        eras.dedup_by_key(|era| era.suite);
        eras
    }

    /// A reader that a skip has overtaken gets a wrong hash, which no epoch's root then matches.
    pub fn committee_hash(&self, height: Height) -> Hash {
        let held = self.held.read();
        held.outlines[held.place_at(height).unwrap_or(0)].hash
    }

    pub fn append(&self, handover: &Handover) -> io::Result<()> {
        assert_eq!(handover.committee.number, self.newest() + 1, "handovers have no gap");
        self.write(handover)?;
        let mut held = self.held.write();
        // A gap that closed meanwhile has read it from the file.
        if held.outline(handover.committee.number).is_none() {
            held.outlines.push_back(Outline::of(&handover.committee));
        }
        Ok(())
    }

    /// Adds the handover to the lowest committee, and the `earlier` one that it is from.
    pub fn prepend(&self, handover: &Handover, earlier: &Arc<Committee>) -> io::Result<()> {
        self.write(handover)?;
        let mut held = self.held.write();
        assert_eq!(*held.lowest, handover.committee, "handovers have no gap");
        held.outlines.push_front(Outline::of(earlier));
        held.lowest = Arc::clone(earlier);
        Ok(())
    }

    /// Writes a handover durably, in place of any other of its number.
    pub fn write(&self, handover: &Handover) -> io::Result<()> {
        let number = handover.committee.number;
        self.files.write_apart(ONLY_FILE, |file| file.append(number.into(), handover))?;
        self.damaged.lock().remove(&number);
        self.outline(handover).map(drop)
    }
}
