//! What can befall the files of a node that is not running.

use std::io::Write;
use std::path::{Path, PathBuf};

use fs_err::{self as fs, OpenOptions};
use keyturn::failure::Result;
use keyturn_node::Home;
use keyturn_store::SigningRecord;

use crate::sim::rng::SimRng;

const HIDDEN: &str = "hidden";

pub fn back_up(home: &Home) -> Result<()> {
    replace_folder(&backup(home), &home.data_dir())
}

pub fn restore(home: &Home) -> Result<()> {
    replace_folder(&home.data_dir(), &backup(home))
}

pub fn wipe(home: &Home) -> Result<()> {
    Ok(fs::remove_dir_all(home.data_dir())?)
}

/// Ends the newest bodies and certificates with a write that never finished, and cuts the signing
/// record anywhere.
pub fn tear(home: &Home, rng: &mut SimRng) -> Result<()> {
    let data = home.data_dir();
    for folder in ["bodies", "certificates"] {
        let Some(newest) = paths_in(&data.join(folder))?.into_iter().max() else { continue };
        let bytes = fs::read(&newest)?;
        let stump = &bytes[rng.index(bytes.len() + 1)..];
        OpenOptions::new().append(true).open(newest)?.write_all(stump)?;
    }
    let record = OpenOptions::new().write(true).open(SigningRecord::path(&data))?;
    Ok(record.set_len(rng.number(0..=record.metadata()?.len()))?)
}

/// Hides one of its key files.
pub fn hide_key(home: &Home, rng: &mut SimRng) -> Result<()> {
    let mut paths = home.keys()?.paths()?;
    paths.sort();
    let path = &paths[rng.index(paths.len())];
    Ok(fs::rename(path, path.with_extension(HIDDEN))?)
}

pub fn return_keys(home: &Home) -> Result<()> {
    let mut hidden = paths_in(&home.dir().join("keys"))?;
    hidden.retain(|path| path.extension().is_some_and(|extension| extension == HIDDEN));
    Ok(hidden.iter().try_for_each(|path| fs::rename(path, path.with_extension("key")))?)
}

/// Makes `target` a copy of the folder `source`.
pub fn replace_folder(target: &Path, source: &Path) -> Result<()> {
    if target.exists() {
        fs::remove_dir_all(target)?;
    }
    fs::create_dir_all(target)?;
    for path in paths_in(source)? {
        let copy = target.join(path.strip_prefix(source)?);
        if path.is_dir() {
            replace_folder(&copy, &path)?;
        } else {
            fs::copy(path, copy)?;
        }
    }
    Ok(())
}

fn backup(home: &Home) -> PathBuf {
    home.dir().join("backup")
}

fn paths_in(folder: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}
