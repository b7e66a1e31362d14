//! Private key files: `keys/SCHEME.N.key`.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use keyturn_crypto::{Keyring, Scheme, SecretKey};
use zeroize::Zeroizing;

use super::FileError;
use super::files::{create_directory, create_private, read, read_text, replace_private};

pub const PASSPHRASE_VARIABLE: &str = "KEYTURN_PASSPHRASE";
pub const PASSPHRASE_FILE_VARIABLE: &str = "KEYTURN_PASSPHRASE_FILE";

const MAX_FILE_BYTES: u64 = 64 * 1024;

/// A directory of key files, and the passphrase that seals new ones and opens sealed ones.
#[derive(Clone)]
pub struct KeyDir {
    dir: PathBuf,
    passphrase: Option<Zeroizing<String>>,
}

#[derive(Debug, Clone)]
pub struct KeyFile {
    pub path: PathBuf,
    /// Counts a scheme's keys from 0, in order of making.
    pub number: u32,
    pub secret: SecretKey,
}

impl KeyDir {
    pub fn new(dir: PathBuf, passphrase: Option<Zeroizing<String>>) -> Self {
        Self { dir, passphrase }
    }

    pub fn from_environment(dir: PathBuf) -> Result<Self, FileError> {
        let passphrase = passphrase_from_environment(&dir)?;
        Ok(Self::new(dir, passphrase))
    }

    /// Every file whose name ends in `.key`. A missing directory holds none.
    pub fn paths(&self) -> Result<Vec<PathBuf>, FileError> {
        let entries = match fs::read_dir(&self.dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.map_err(FileError::at(&self.dir))?,
        };
        let paths: io::Result<Vec<_>> = entries.map(|entry| Ok(entry?.path())).collect();
        let mut paths = paths.map_err(FileError::at(&self.dir))?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "key"));
        Ok(paths)
    }

    pub fn read(&self, path: &Path) -> Result<KeyFile, FileError> {
        let refuse = |cause: &str| Err(FileError::at(path)(cause));
        let Some((scheme, number)) = parse_name(path) else {
            return refuse(
                "a key file's name is SCHEME.N.key, with a scheme that this build knows",
            );
        };
        let bytes = read_private(path)?;
        let secret =
            SecretKey::from_pem(&*bytes, self.passphrase()).map_err(FileError::at(path))?;
        if secret.public().scheme != scheme {
            return refuse(&format!("it holds a key of {}", secret.public().scheme));
        }
        Ok(KeyFile { path: path.to_owned(), number, secret })
    }

    /// Every key, by scheme and number. One bad file is an error.
    pub fn list(&self) -> Result<Vec<KeyFile>, FileError> {
        let files: Result<Vec<_>, _> = self.paths()?.iter().map(|path| self.read(path)).collect();
        let mut files = files?;
        files.sort_by_key(|file| (file.secret.public().scheme, file.number));
        Ok(files)
    }

    pub fn keyring(&self) -> Result<Keyring, FileError> {
        Ok(Keyring(self.list()?.into_iter().map(|file| file.secret).collect()))
    }

    /// Stores `secret` under its scheme's next number. It never replaces a file.
    pub fn add(&self, secret: SecretKey) -> Result<KeyFile, FileError> {
        create_directory(&self.dir, 0o700).map_err(FileError::at(&self.dir))?;
        let scheme = secret.public().scheme;
        let paths = self.paths()?;
        let names = paths.iter().filter_map(|path| parse_name(path));
        let last = names.filter(|name| name.0 == scheme).map(|name| name.1).max();
        let number = last.map_or(0, |last| last.saturating_add(1));
        let path = self.dir.join(format!("{scheme}.{number}.key"));
        let text = secret.to_pem(self.passphrase());
        create_private(&path, text.as_bytes()).map_err(FileError::at(&path))?;
        Ok(KeyFile { path, number, secret })
    }

    /// Puts `file` under the passphrase, and says whether it was not yet. A crash leaves the old
    /// file or the new one.
    pub fn encrypt(&self, file: &KeyFile) -> Result<bool, FileError> {
        let path = &file.path;
        if SecretKey::from_pem(&*read_private(path)?, None).is_err() {
            return Ok(false);
        }
        let none =
            || FileError::at(path)(format!("give a passphrase in {PASSPHRASE_FILE_VARIABLE}"));
        let text = file.secret.to_pem(Some(self.passphrase().ok_or_else(none)?));
        replace_private(path, text.as_bytes()).map(|()| true).map_err(FileError::at(path))
    }

    /// Removes a key file and overwrites it. A file system may still hold old copies of its blocks.
    pub fn erase(&self, file: &KeyFile) -> Result<(), FileError> {
        let erase = || {
            // A key may be kept read-only.
            if fs::metadata(&file.path)?.permissions().readonly() {
                fs::set_permissions(&file.path, fs::Permissions::from_mode(0o600))?;
            }
            let mut open = fs::OpenOptions::new().write(true).open(&file.path)?;
            // The name goes first: a crash that left a file of zeros would keep the node from starting.
            fs::remove_file(&file.path)?;
            fs::File::open(&self.dir)?.sync_all()?;
            let zeros = vec![0; open.metadata()?.len() as usize];
            io::Write::write_all(&mut open, &zeros)?;
            open.sync_all()
        };
        erase().map_err(FileError::at(&file.path))
    }

    fn passphrase(&self) -> Option<&str> {
        self.passphrase.as_deref().map(String::as_str)
    }
}

/// The passphrase that the environment gives, if any. An error names `user`, which wanted it.
pub fn passphrase_from_environment(user: &Path) -> Result<Option<Zeroizing<String>>, FileError> {
    // Taking an unusable passphrase for none would write new keys in the clear.
    let passphrase = match env::var_os(PASSPHRASE_FILE_VARIABLE).map(PathBuf::from) {
        Some(path) => {
            let text = Zeroizing::new(read_text(&path)?);
            let line = text.lines().next().filter(|line| !line.is_empty());
            let empty = || FileError::at(&path)("its first line must hold the passphrase");
            Some(line.ok_or_else(empty)?.to_owned())
        }
        None => {
            let not_text = |_| FileError::at(user)(format!("{PASSPHRASE_VARIABLE} is not UTF-8"));
            let text = env::var_os(PASSPHRASE_VARIABLE).filter(|text| !text.is_empty());
            text.map(|text| text.into_string().map_err(not_text)).transpose()?
        }
    };
    Ok(passphrase.map(Zeroizing::new))
}

/// Reads a small file that holds a secret, and refuses one that other users can read.
pub fn read_private(path: &Path) -> Result<Zeroizing<Vec<u8>>, FileError> {
    let refuse = |cause: &str| Err(FileError::at(path)(cause));
    let metadata = fs::metadata(path).map_err(FileError::at(path))?;
    if !metadata.is_file() || metadata.len() > MAX_FILE_BYTES {
        return refuse("a key file is a plain file of at most 64 KiB");
    }
    if !is_private(metadata.uid(), metadata.mode()) {
        return refuse("other users have access to this key file: set its mode to 600");
    }
    read(path).map(Zeroizing::new)
}

/// Root may let a group read a key that it owns, which is how Kubernetes mounts a secret.
fn is_private(owner: u32, mode: u32) -> bool {
    mode & if owner == 0 { 0o037 } else { 0o077 } == 0
}

fn parse_name(path: &Path) -> Option<(Scheme, u32)> {
    parse_key_name(path.file_stem()?.to_str()?)
}

/// Reads `SCHEME.N`, by which files and tokens name a key.
pub fn parse_key_name(name: &str) -> Option<(Scheme, u32)> {
    let (scheme, number) = name.rsplit_once('.')?;
    Some((scheme.parse().ok()?, number.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_only_key_is_erased_and_so_are_its_bytes() {
        let dir = tempfile::tempdir().unwrap();
        let (keys, link) = (KeyDir::new(dir.path().join("keys"), None), dir.path().join("link"));
        let file = keys.add(SecretKey::generate(Scheme::ED25519)).unwrap();
        fs::hard_link(&file.path, &link).unwrap();
        fs::set_permissions(&file.path, fs::Permissions::from_mode(0o400)).unwrap();
        keys.erase(&file).unwrap();
        assert!(keys.paths().unwrap().is_empty());
        assert!(fs::read(link).unwrap().iter().all(|byte| *byte == 0));
    }

    #[test]
    fn only_root_may_let_a_group_read_a_key() {
        let modes = [0o400, 0o600, 0o440, 0o640, 0o660, 0o604, 0o444];
        let allowed = |owner| modes.map(|mode| is_private(owner, mode));
        assert_eq!(allowed(0), [true, true, true, true, false, false, false]);
        assert_eq!(allowed(1000), [true, true, false, false, false, false, false]);
    }
}
