//! Keeps files out of the page cache, so that a process's own memory is all that it has.

use std::fmt::Display;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise};

/// Drops the files under `path` from the page cache, and returns the room that they take.
pub fn evict(path: &Path) -> Result<u64> {
    // A merge may have removed it.
    let Ok(file) = std::fs::File::open(path) else { return Ok(0) };
    if file.metadata()?.is_dir() {
        return fs_err::read_dir(path)?.map(|entry| evict(&entry?.path())).sum();
    }
    fadvise(&file, 0, None, Advice::DontNeed)?;
    Ok(file.metadata()?.blocks() * 512)
}

/// A number from a file of `process` under `/proc`.
pub fn process_figure(process: impl Display, file: &str, name: &str) -> Result<u64> {
    let path = format!("/proc/{process}/{file}");
    let text = fs_err::read_to_string(&path)?;
    let line = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    let figure = line.and_then(|line| line.split_whitespace().next()?.parse().ok());
    figure.with_context(|| format!("{path} has no {name}"))
}
