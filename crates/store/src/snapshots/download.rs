//! The snapshot that peers are giving. It outlasts a restart, and then becomes a snapshot as it is.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use keyturn_chain::Height;
use keyturn_storage::named_files;

use super::{NAMING, Sharing, Snapshots, frame_key};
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
    /// From when this process has put the first part.
    sharing: Option<Sharing>,
}

impl Begun {
    fn open(folder: &Folder, height: u64) -> io::Result<Self> {
        let path = folder.path(height);
        let file = FrameFile::open_with(&path, folder.preamble, true, Frames::Independent)?;
        Ok(Self { height: Height(height), file, parts: BTreeMap::new(), sharing: None })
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

    pub fn part(&mut self, index: u32, snapshots: &Snapshots) -> io::Result<Option<Vec<u8>>> {
        let Some(Begun { file, parts, sharing, .. }) = &mut self.begun else { return Ok(None) };
        let place = file.place(index.into()).or(file.place(NAMING + u64::from(index)));
        let Some(place) = place else { return Ok(None) };
        let part = snapshots.with_references(place.value()?)?;
        // An earlier process may not have synced its runs.
        sharing.as_mut().map(|it| it.take(index, &part)).transpose()?;
        parts.insert(index, named_files(&part));
        Ok(Some(part))
    }

    /// One of another height has been [discarded](Self::discard).
    pub fn put(
        &mut self,
        (height, index): (Height, u32),
        part: &[u8],
        snapshots: &Snapshots,
    ) -> io::Result<()> {
        let begun = match &mut self.begun {
            Some(begun) => begun,
            none => {
                self.folder.prepare()?;
                none.insert(Begun::open(&self.folder, height.0)?)
            }
        };
        if index == 0 {
            begun.sharing = snapshots.recent.clone().map(Sharing::new);
        }
        let names = begun.sharing.as_mut().map(|it| it.take(index, part)).transpose()?.flatten();
        let part = names.as_deref().unwrap_or(part);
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
        if let Some(Begun { file, parts, sharing, .. }) = self.begun.as_mut().filter(is_whole)
            && sharing.as_ref().map_or(Ok(true), Sharing::sync)?
        {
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
