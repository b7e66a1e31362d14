//! The snapshot that peers are giving. It outlasts a restart, and then becomes a snapshot as it is.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use keyturn_chain::Height;
use keyturn_storage::named_files;

use super::{NAMING, Snapshots, frame_key};
use crate::durable;
use crate::frame_file::{FrameFile, Frames};
use crate::layout::Folder;

#[derive(Debug)]
pub(crate) struct Download {
    folder: Folder,
    begun: Option<Begun>,
}

#[derive(Debug)]
struct Begun {
    height: Height,
    file: FrameFile,
    /// Of each part that this process has written or read, the files of keys that it names.
    parts: BTreeMap<u32, BTreeSet<u32>>,
}

impl Begun {
    fn open(folder: &Folder, height: u64) -> io::Result<Self> {
        let path = folder.path(height);
        let file = FrameFile::open_with(&path, folder.preamble, true, Frames::Independent)?;
        Ok(Self { height: Height(height), file, parts: BTreeMap::new() })
    }
}

impl Download {
    pub fn open(folder: Folder) -> io::Result<Self> {
        let begun = folder.numbers()?.pop().map(|it| Begun::open(&folder, it)).transpose()?;
        Ok(Self { folder, begun })
    }

    pub fn height(&self) -> Option<Height> {
        self.begun.as_ref().map(|begun| begun.height)
    }

    pub fn part(&mut self, index: u32) -> io::Result<Option<Vec<u8>>> {
        let Some(Begun { file, parts, .. }) = &mut self.begun else { return Ok(None) };
        let place = file.place(index.into()).or(file.place(NAMING + u64::from(index)));
        let part: Option<Vec<u8>> = place.map(|place| place.value()).transpose()?;
        parts.extend(part.as_ref().map(|part| (index, named_files(part))));
        Ok(part)
    }

    /// One of another height has been [discarded](Self::discard).
    pub fn put(&mut self, height: Height, index: u32, part: &[u8]) -> io::Result<()> {
        let begun = match &mut self.begun {
            Some(begun) => begun,
            none => {
                self.folder.prepare()?;
                none.insert(Begun::open(&self.folder, height.0)?)
            }
        };
        let key_files = named_files(part);
        begun.file.append(frame_key(index, &key_files), part)?;
        begun.parts.insert(index, key_files);
        Ok(())
    }

    /// Gives it to `snapshots` if it is that of `height`, and has so many parts.
    pub fn finish(
        &mut self,
        (height, count): (Height, u32),
        snapshots: &Snapshots,
    ) -> io::Result<()> {
        let is_whole =
            |it: &&mut Begun| it.height == height && it.parts.keys().copied().eq(0..count);
        if let Some(Begun { file, parts, .. }) = self.begun.as_mut().filter(is_whole) {
            let key_files = parts.values().flatten().copied().collect();
            file.drop_torn_tail()?;
            snapshots.publish(height, (file, &self.folder.path(height.0)), &key_files)?;
        }
        self.discard()
    }

    /// Peers have all that it holds, so the copies of torn tails go too.
    pub fn discard(&mut self) -> io::Result<()> {
        self.begun = None;
        durable::if_present(fs_err::remove_dir_all(&self.folder.dir)).map(drop)
    }
}
