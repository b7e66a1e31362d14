//! The key files of a running node or signer, which may come, go and change.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use keyturn_crypto::{Keyring, SecretKey};

use crate::{FileError, KeyDir};

/// A file that cannot be read is tried again after a pause that doubles, since each try at an
/// encrypted one is dear.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// Changes with a file's contents or mode.
pub type Stamp = Option<(u64, u64, i64, i64)>;

pub fn stamp(path: &Path) -> Stamp {
    path.metadata().ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

pub struct KeyFiles {
    dir: KeyDir,
    files: BTreeMap<PathBuf, ReadKey>,
    is_unlisted: bool,
}

/// A key file as it was last read.
struct ReadKey {
    stamp: Stamp,
    /// A key in use outlives damage to its file, and goes only when the file does.
    secret: Option<SecretKey>,
    /// When that read failed, and the pause before the next.
    failed: Option<(Instant, Duration)>,
}

impl KeyFiles {
    pub fn new(dir: KeyDir) -> Self {
        Self { dir, files: BTreeMap::new(), is_unlisted: false }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn keyring(&self) -> Keyring {
        Keyring(self.files.values().filter_map(|file| file.secret.clone()).collect())
    }

    /// The files that could not be read.
    pub fn unreadable(&self) -> impl Iterator<Item = &Path> {
        self.files.iter().filter(|(_, file)| file.failed.is_some()).map(|(path, _)| path.as_path())
    }

    /// The keys that could be read after a restart too.
    pub fn lasting(&self) -> Keyring {
        let sound = self.files.values().filter(|file| file.failed.is_none() && !self.is_unlisted);
        Keyring(sound.filter_map(|file| file.secret.clone()).collect())
    }

    /// Reads the files that are new, changed or due for another try. It says whether any was read
    /// or is gone, and gives the errors, but not those of another try.
    pub fn scan(&mut self, now: Instant) -> (bool, Vec<FileError>) {
        let paths = self.dir.renew_passphrase().and_then(|is_new| {
            if is_new {
                self.files.values_mut().for_each(|file| file.stamp = None);
            }
            self.dir.paths()
        });
        self.is_unlisted = paths.is_err();
        let paths = match paths {
            Ok(paths) => paths,
            Err(error) => return (false, vec![error]),
        };
        let before = self.files.len();
        self.files.retain(|path, _| paths.contains(path));
        let (mut has_changed, mut errors) = (self.files.len() < before, Vec::new());
        for path in paths {
            let stamp = stamp(&path);
            let unchanged = self.files.get(&path).filter(|file| file.stamp == stamp);
            let paused = match unchanged.map(|file| file.failed) {
                None => None,
                Some(Some((at, pause))) if now >= at + pause => Some(pause),
                Some(_) => continue,
            };
            let old = self.files.remove(&path).and_then(|file| file.secret);
            let (secret, failed) = match self.dir.read(&path) {
                Ok(key) => (Some(key.secret), None),
                Err(error) => {
                    errors.extend(paused.is_none().then_some(error));
                    let pause = paused.map_or(FIRST_PAUSE, |it| (2 * it).min(LONGEST_PAUSE));
                    (old, Some((now, pause)))
                }
            };
            has_changed |= failed.is_none();
            self.files.insert(path, ReadKey { stamp, secret, failed });
        }
        (has_changed, errors)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use keyturn_crypto::Scheme;

    use super::*;

    #[test]
    fn a_file_whose_read_failed_is_tried_again_though_it_has_not_changed() {
        let (home, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let sealed = KeyDir::new(home.path().into(), Some("sesame".to_owned().into()));
        sealed.add(SecretKey::generate(Scheme::ED25519)).unwrap();
        let mut files = KeyFiles::new(KeyDir::new(home.path().into(), None));
        assert_eq!(files.scan(now).1.len(), 1);
        files.dir = sealed;
        assert!(files.scan(now + FIRST_PAUSE).0);
        assert_eq!(files.lasting().0.len(), 1);
    }

    #[test]
    fn a_key_whose_file_is_damaged_still_signs_but_would_not_last() {
        let home = tempfile::tempdir().unwrap();
        let dir = KeyDir::new(home.path().into(), None);
        let key = dir.add(SecretKey::generate(Scheme::ED25519)).unwrap();
        let mut files = KeyFiles::new(dir);
        files.scan(Instant::now());
        fs::write(key.path, "damaged").unwrap();
        files.scan(Instant::now());
        assert_eq!([files.keyring(), files.lasting()].map(|it| it.0.len()), [1, 0]);
    }
}
