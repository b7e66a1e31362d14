//! Takes a snapshot back that was set aside, once its cause is gone: a read that failed, a file of keys
//! that was damaged or away, or a start of a release that cannot read it.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use keyturn_chain::Height;

use super::{KEY_FILES, NAMING, Snapshots, has_every_part};
use crate::durable;
use crate::frame_file::FrameFile;

impl Snapshots {
    /// Gives their names back to the wanted ones that are whole and have all their files of keys. A
    /// load checks them like any other.
    pub fn take_back(&self, is_wanted: impl Fn(Height) -> bool) -> io::Result<()> {
        let (folder, numbers) = (&self.files.folder, self.damaged.lock().clone());
        for number in numbers.into_iter().filter(|&it| is_wanted(Height(it))) {
            let path = folder.path(number);
            let can_return = |aside: &_| !path.exists() && self.is_usable(aside);
            if let Some(aside) = folder.damaged_paths(number)?.iter().find(|it| can_return(it)) {
                tracing::info!(path = %path.display(), "taking back a snapshot that was set aside");
                self.files.replace(number, || durable::publish(aside, &path))?;
                self.finished.lock().insert(Height(number), None);
            }
        }
        Ok(())
    }

    fn is_usable(&self, path: &Path) -> bool {
        let file = FrameFile::open(path, self.files.folder.preamble, false).ok();
        let named = file.as_ref().and_then(key_files_if_whole);
        named.zip(self.keys.as_ref()).is_some_and(|(named, keys)| keys.files.has_all(&named))
    }
}

fn key_files_if_whole(file: &FrameFile) -> Option<BTreeSet<u32>> {
    let keys = file.keys();
    let is_intact = |&key: &u64| file.place(key).is_some_and(|it| it.bytes().is_ok());
    if file.is_torn()
        || !keys.iter().all(is_intact)
        || !has_every_part(&keys, file.place(0)).ok()?
    {
        return None;
    }
    match keys.last()? {
        NAMING.. => file.place(KEY_FILES)?.value().ok(),
        _ => Some(BTreeSet::new()),
    }
}
