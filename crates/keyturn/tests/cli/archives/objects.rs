//! The objects of an archive in a directory.

use std::fs;
use std::path::{Path, PathBuf};

use crate::support::Sandbox;

fn list(dir: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

pub fn name(path: &Path) -> &str {
    path.file_name().unwrap().to_str().unwrap()
}

/// The height or the first key with which its name starts.
fn number(path: &Path) -> u64 {
    name(path)[..12].parse().unwrap()
}

/// Each object with this ending, after the height of the block by which it is named, in order.
pub fn all(sandbox: &Sandbox, archive: &str, kind: &str) -> Vec<(u64, PathBuf)> {
    let top = |folder| list(sandbox.path(archive).join(folder)).map(|it| (number(&it), it));
    let parts = top("parts").flat_map(|(height, folder)| list(folder).map(move |it| (height, it)));
    let mut all = Vec::from_iter(top("manifests").chain(parts));
    all.retain(|(_, path)| path.extension().is_some_and(|it| it == kind));
    all.sort();
    all
}

/// Those of an epoch of ten blocks.
pub fn objects(sandbox: &Sandbox, archive: &str, kind: &str, epoch: u64) -> Vec<PathBuf> {
    let all = all(sandbox, archive, kind).into_iter();
    all.filter(|(height, _)| height / 10 == epoch).map(|(_, path)| path).collect()
}

pub fn has(sandbox: &Sandbox, archive: &str, kind: &str, epoch: u64) -> bool {
    !objects(sandbox, archive, kind, epoch).is_empty()
}

/// The first of those, which is the one that readers try first.
#[track_caller]
pub fn object(sandbox: &Sandbox, archive: &str, kind: &str, epoch: u64) -> PathBuf {
    objects(sandbox, archive, kind, epoch).into_iter().next().expect("there is no such object")
}

pub fn remove(sandbox: &Sandbox, archive: &str, kind: &str, epoch: u64) {
    objects(sandbox, archive, kind, epoch).iter().for_each(|path| fs::remove_file(path).unwrap());
}

pub fn remove_all(sandbox: &Sandbox, archive: &str, kind: &str) {
    all(sandbox, archive, kind).iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
}

/// The last epoch that has headers.
pub fn last_epoch(sandbox: &Sandbox, archive: &str) -> u64 {
    all(sandbox, archive, "headers").last().unwrap().0 / 10
}

/// Gives the objects of a single export the names that they had up to release 0.3.
pub fn into_old_layout(sandbox: &Sandbox, archive: &str) {
    let root = sandbox.path(archive);
    for kind in ["headers", "handovers", "certificates", "bodies", "snapshots"] {
        for (height, path) in all(sandbox, archive, kind) {
            let epoch = (height + u64::from(kind == "handovers")) / 10;
            let is_first = path.parent().unwrap().ends_with("manifests")
                || (kind != "snapshots" && number(&path) == (10 * epoch).max(1));
            let later = if is_first { String::new() } else { format!("/{:012}", number(&path)) };
            let old = root.join(format!("{kind}/{epoch:012}{later}.{kind}"));
            fs::create_dir_all(old.parent().unwrap()).and(fs::rename(path, old)).unwrap();
        }
    }
    ["manifests", "parts"].into_iter().for_each(|it| fs::remove_dir_all(root.join(it)).unwrap());
}
