//! The height of the newest receipt that this machine has had, so that no later run takes a state
//! from before it as current.
//!
//! It is the name of an empty file. A run adds its own and removes lower ones, so runs need no lock.

use std::path::PathBuf;
use std::{fs, io};

use keyturn_chain::Height;

use super::Light;

impl Light {
    /// Raises the floor to the remembered height.
    pub(crate) fn recall_acknowledged(&self) {
        self.acknowledged().into_iter().for_each(|(height, _)| self.expect_height(height));
    }

    /// Remembers that a receipt of the block at `height` was verified. If that cannot be written, a later
    /// run only relies on the nodes' word that they are current.
    pub fn note_acknowledged(&self, height: Height) {
        let Some(dir) = self.state_dir("acknowledged") else { return };
        let write = || -> io::Result<()> {
            fs::create_dir_all(&dir)?;
            fs::write(dir.join(height.to_string()), [])?;
            let mut lower = self.acknowledged().into_iter().filter(|(other, _)| *other < height);
            lower.try_for_each(|(_, path)| fs::remove_file(path))
        };
        let _ = write();
    }

    fn acknowledged(&self) -> Vec<(Height, PathBuf)> {
        let entries = self.state_dir("acknowledged").and_then(|dir| fs::read_dir(dir).ok());
        let named = |it: fs::DirEntry| Some((it.file_name().to_str()?.parse().ok()?, it.path()));
        entries.into_iter().flatten().flatten().filter_map(named).collect()
    }
}
