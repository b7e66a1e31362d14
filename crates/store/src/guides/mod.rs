//! Guides say where in a large body an account's transfers and posting are, so that a statement
//! decodes nobody else's (journal/serving.md).
//!
//! They follow from the bodies, and are written in the background. A body that has none is read whole.

mod guide;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Weak};

use keyturn_chain::{Body, Contents, Epochs, Height, decode};
use keyturn_crypto::Hash;
use keyturn_storage::{damaged, without};
use parking_lot::Mutex;
use rangemap::RangeSet;

use self::guide::Guide;
pub use self::guide::GuidedBody;
use crate::ChainStore;
use crate::chain::Bodies;
use crate::file_set::FileSet;
use crate::frame::{Preamble, is_damage};
use crate::frame_file::{Frames, Place};
use crate::layout::{Folder, GUIDES};
use crate::small_files::ValueFile;

/// A smaller body is read about as fast whole.
const LEAST_BODY_BYTES: u64 = 16 << 10;
/// One step follows each commit, so these set the pace at which an older store gets its guides.
const STEP_BYTES: u64 = 8 << 20;
const STEP_BLOCKS: usize = 4096;
/// A start looks again at the guides of at most about this many blocks.
const UNNOTED_BLOCKS: usize = 1024;
/// More than a returning validator replays while its upkeep stands back.
const NEW_BODIES: usize = 1024;

#[derive(Debug)]
pub(crate) struct Guides {
    epochs: Epochs,
    files: FileSet,
    /// [`State::done`] as of the last sync.
    note: ValueFile<Vec<Range<u64>>>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The heights that have a guide, or need none.
    done: RangeSet<u64>,
    unnoted: usize,
    epochs_with_files: RangeSet<u64>,
    /// The contents of the newest bodies, and each for as long as the node holds it anyway.
    new: VecDeque<(Height, Weak<Body>, Contents)>,
}

fn large_body(bodies: &Bodies, height: Height) -> io::Result<Option<Place>> {
    Ok(bodies.place(height)?.filter(|body| body.payload_bytes() >= LEAST_BODY_BYTES))
}

impl Guides {
    pub fn open(data: &Path, network: Hash, epochs: Epochs) -> io::Result<Self> {
        let files = FileSet::open(Folder::new(data, network, GUIDES), Frames::Independent)?;
        let note = files.folder.dir.join("done.cache");
        let note = ValueFile::<Vec<_>>::new(note, Preamble::new(*b"gdon", network));
        let state = State {
            done: note.read_or_default()?.into_iter().collect(),
            epochs_with_files: files.folder.numbers()?.into_iter().map(|it| it..it + 1).collect(),
            ..State::default()
        };
        Ok(Self { epochs, files, note, state: state.into() })
    }

    pub fn note_body_in_memory(&self, height: Height, body: Weak<Body>, contents: Contents) {
        let new = &mut self.state.lock().new;
        new.truncate(NEW_BODIES - 1);
        new.push_front((height, body, contents));
    }

    /// Removes the files of all epochs but those of which some body is `held`.
    pub fn prune(&self, held: &RangeSet<u64>) -> io::Result<()> {
        let unused = without(self.state.lock().epochs_with_files.clone(), held.iter());
        unused.into_iter().flatten().try_for_each(|epoch| self.remove(epoch))
    }

    fn remove(&self, epoch: u64) -> io::Result<()> {
        self.files.remove(epoch)?;
        let mut state = self.state.lock();
        state.epochs_with_files.remove(epoch..epoch + 1);
        state.done.remove(self.epochs.start(epoch).0..self.epochs.start(epoch + 1).0);
        Ok(())
    }

    /// A file whose heads cannot be read is dropped.
    fn has_intact_guide(&self, height: Height) -> io::Result<bool> {
        let epoch = self.epochs.of(height);
        match self.files.place(epoch, height.0) {
            Err(error) if is_damage(&error) => self.remove(epoch).map(|()| false),
            place => Ok(place?.is_some_and(|guide| guide.bytes().is_ok())),
        }
    }

    /// Writes the guides of some bodies, the newest first.
    pub fn advance(&self, bodies: &Bodies) -> io::Result<()> {
        let (waiting, mut read) = (without(bodies.held(), self.state.lock().done.iter()), 0);
        for height in waiting.into_iter().flatten().rev().take(STEP_BLOCKS) {
            match self.provide(bodies, Height(height)) {
                // The body is fetched again, and its first reader then asks for a guide.
                Err(error) if is_damage(&error) => tracing::warn!(%error, "a body gets no guide"),
                bytes => read += bytes?,
            }
            let mut state = self.state.lock();
            state.done.insert(height..height + 1);
            state.unnoted += 1;
            if read >= STEP_BYTES {
                break;
            }
        }
        let mut state = self.state.lock();
        if state.unnoted < UNNOTED_BLOCKS {
            return Ok(());
        }
        state.unnoted = 0;
        let done = state.done.iter().cloned().collect();
        drop(state);
        self.files.sync().and_then(|()| self.note.write(&done))
    }

    /// Gives a body an intact guide if it needs one, and says how many of its bytes were read for that.
    fn provide(&self, bodies: &Bodies, height: Height) -> io::Result<u64> {
        let epoch = self.epochs.of(height);
        if large_body(bodies, height)?.is_none() || self.has_intact_guide(height)? {
            return Ok(0);
        }
        let new = self.state.lock().new.iter().find(|it| it.0 == height).cloned();
        let (body, read) = match new.as_ref().and_then(|it| it.1.upgrade()) {
            Some(body) => (body, 0),
            None => {
                let Some(bytes) = bodies.bytes(height)? else { return Ok(0) };
                (Arc::<Body>::new(decode(&bytes).map_err(damaged)?), bytes.len() as u64)
            }
        };
        let contents = new.map_or_else(|| body.contents(), |it| it.2);
        self.state.lock().epochs_with_files.insert(epoch..epoch + 1);
        self.files.append(epoch, height.0, &Guide { height, body: &body, contents })?;
        Ok(read)
    }
}

impl ChainStore {
    /// `None` if the body at `height` is not held, is small, or has no guide yet.
    pub fn guided_body(&self, height: Height) -> io::Result<Option<GuidedBody>> {
        let guides = &self.0.guides;
        let Some(body) = large_body(&self.0.bodies, height)? else { return Ok(None) };
        let Some(guide) = guides.files.place(guides.epochs.of(height), height.0)? else {
            self.doubt_guide(height);
            return Ok(None);
        };
        GuidedBody::open(height, guide, body).map(Some)
    }

    /// Has the upkeep check the guide of `height`, and write it again if it is damaged or missing.
    pub fn doubt_guide(&self, height: Height) {
        self.0.guides.state.lock().done.remove(height.0..height.next().0);
    }
}
