//! A temporary directory that shows its logs if the test fails.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use tempfile::TempDir;

pub struct Scratch(TempDir);

impl Scratch {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if std::thread::panicking() {
            print_logs(self.path());
        }
    }
}

/// The last lines of `text`.
pub fn end_of(text: &str) -> String {
    const LINES: usize = 20;
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(LINES)..].join("\n")
}

fn print_logs(directory: &Path) {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    for path in BTreeSet::from_iter(entries.map(|entry| entry.path())) {
        if path.is_file() && path.extension().is_some_and(|extension| extension == "log") {
            let log = fs::read_to_string(&path).unwrap_or_else(|error| error.to_string());
            eprintln!("--- the end of {}\n{}", path.display(), end_of(&without_repeats(&log)));
        } else {
            print_logs(&path);
        }
    }
}

/// Only the last of the lines that differ in nothing but their time.
fn without_repeats(log: &str) -> String {
    let mut seen = BTreeSet::new();
    let is_new = |line: &&str| seen.insert(line.split_once(' ').map(|(_, rest)| rest.to_owned()));
    let mut lines: Vec<_> = log.lines().rev().filter(is_new).collect();
    lines.reverse();
    lines.join("\n")
}
