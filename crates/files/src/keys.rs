//! Private key files: `keys/SCHEME.N.key`.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::{env, fs, io};

use keyturn_crypto::{Keyring, PemError, Scheme, SecretKey};
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use super::files::{
    create_directory, create_private, directory_of, read, read_text, replace_private,
};
use super::{FileError, require_no_wallet};

const STRAY_PASSPHRASE: &str = "a passphrase is set, but these keys are not under it. Unset it, or \
    first encrypt them with `keyturn key encrypt`";

pub const PASSPHRASE_VARIABLE: &str = "KEYTURN_PASSPHRASE";
pub const PASSPHRASE_FILE_VARIABLE: &str = "KEYTURN_PASSPHRASE_FILE";

const MAX_FILE_BYTES: u64 = 64 * 1024;

/// A directory of key files, and the passphrase that seals new ones and opens sealed ones.
#[derive(Clone)]
pub struct KeyDir {
    dir: PathBuf,
    passphrase: Option<Zeroizing<String>>,
    is_from_environment: bool,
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
        Self { dir, passphrase, is_from_environment: false }
    }

    pub fn from_environment(dir: PathBuf) -> Result<Self, FileError> {
        let passphrase = passphrase_from_environment(&dir)?;
        Ok(Self { dir, passphrase, is_from_environment: true })
    }

    /// Takes the passphrase that a new process would get, and says whether that is another.
    pub(crate) fn renew_passphrase(&mut self) -> Result<bool, FileError> {
        if !self.is_from_environment {
            return Ok(false);
        }
        let old = std::mem::replace(&mut self.passphrase, passphrase_from_environment(&self.dir)?);
        Ok(old != self.passphrase)
    }

    /// Every file whose name ends in `.key`. A missing directory holds none.
    pub fn paths(&self) -> Result<Vec<PathBuf>, FileError> {
        let mut paths = self.entries()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "key"));
        Ok(paths)
    }

    fn entries(&self) -> Result<Vec<PathBuf>, FileError> {
        let entries = match fs::read_dir(&self.dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.map_err(FileError::at(&self.dir))?,
        };
        let paths: io::Result<Vec<_>> = entries.map(|entry| Ok(entry?.path())).collect();
        paths.map_err(FileError::at(&self.dir))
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
        self.add_from(secret, 0)
    }

    /// The same, under a number that is at least `least`.
    pub fn add_from(&self, secret: SecretKey, least: u32) -> Result<KeyFile, FileError> {
        create_directory(&self.dir, 0o700).map_err(FileError::at(&self.dir))?;
        let scheme = secret.public().scheme;
        let paths = self.paths()?;
        self.require_passphrase_of(&paths)?;
        let names = paths.iter().filter_map(|path| parse_name(path));
        let last = names.filter(|name| name.0 == scheme).map(|name| name.1).max();
        let number = last.map_or(0, |last| last.saturating_add(1)).max(least);
        let path = self.dir.join(format!("{scheme}.{number}.key"));
        let text = secret.to_file(self.passphrase());
        create_private(&path, text.as_bytes()).map_err(FileError::at(&path))?;
        Ok(KeyFile { path, number, secret })
    }

    /// Refuses a passphrase that opens none of the sealed files among `paths`, if any is sealed. A
    /// key that was written under it, or in the clear, would not be what the directory's users expect.
    fn require_passphrase_of(&self, paths: &[PathBuf]) -> Result<(), FileError> {
        let mut refusal = None;
        for path in paths {
            // A damaged key is no reason to make no new one.
            let Ok(bytes) = read_private(path) else { continue };
            if SecretKey::from_pem(&*bytes, None).err() != Some(PemError::NeedsPassphrase) {
                continue;
            }
            match SecretKey::from_pem(&*bytes, self.passphrase()) {
                Ok(_) => return Ok(()),
                Err(cause) => refusal = Some((path, cause)),
            }
        }
        let Some((path, cause)) = refusal else { return Ok(()) };
        Err(FileError::at(path)(format!(
            "{cause}, so no new key is written beside it. If it cannot be opened any more, move it \
             elsewhere first"
        )))
    }

    /// Fails if there is a passphrase, and keys of which none is under one. It may be meant for
    /// something else, and whoever uses the keys would then not open a new one.
    pub fn require_no_stray_passphrase(&self) -> Result<(), FileError> {
        let are_clear = || Self::new(self.dir.clone(), None).list().is_ok_and(|it| !it.is_empty());
        if self.passphrase.is_some() && are_clear() {
            return Err(FileError::at(&self.dir)(STRAY_PASSPHRASE));
        }
        Ok(())
    }

    /// Fails if there is a passphrase, and any key file that is not seen to be under it.
    pub fn require_all_under_passphrase(&self) -> Result<(), FileError> {
        let (paths, clear) = (self.paths()?, Self::new(self.dir.clone(), None));
        self.require_passphrase_of(&paths)?;
        for path in paths.iter().filter(|_| self.passphrase.is_some()) {
            if clear.read(path).is_ok() {
                return Err(FileError::at(&self.dir)(STRAY_PASSPHRASE));
            }
            if self.read(path).is_err() {
                let cause = "it cannot be read, so it does not show whether the passphrase is meant \
                             for these keys. Check that, and move the file elsewhere";
                return Err(FileError::at(path)(cause));
            }
        }
        Ok(())
    }

    /// Puts `file` under the passphrase, and says whether it was not yet. A crash leaves the old
    /// file or the new one. A symbolic link stays, and its target is encrypted.
    pub fn encrypt(&self, file: &KeyFile) -> Result<bool, FileError> {
        let path = &file.path;
        if SecretKey::from_pem(&*read_private(path)?, None).is_err() {
            return Ok(false);
        }
        let none =
            || FileError::at(path)(format!("give a passphrase in {PASSPHRASE_FILE_VARIABLE}"));
        let text = file.secret.to_file(Some(self.passphrase().ok_or_else(none)?));
        let encrypt = || {
            let real = path.canonicalize()?;
            discard(&real, || replace_private(&real, text.as_bytes()))
        };
        encrypt().map(|()| true).map_err(FileError::at(path))
    }

    /// Removes a key file and overwrites it, unless it has [another name](has_other_name). A file
    /// system may still hold old copies of its blocks.
    pub fn erase(&self, file: &KeyFile) -> Result<(), FileError> {
        require_no_wallet(directory_of(&self.dir))?;
        // Its name may have been given to another key since it was read.
        if self.read(&file.path)?.secret.public() != file.secret.public() {
            return Err(FileError::at(&file.path)("it now holds another key"));
        }
        self.erase_leftovers()?;
        self.remove(&file.path)
    }

    /// Erases the temporary files of writers that were killed. No key is used before it has its name.
    pub fn erase_leftovers(&self) -> Result<(), FileError> {
        // The first form is this crate's, and the second that of the Python client.
        let is_temporary = |name: &str| {
            (name.starts_with(".tmp") && name.len() == ".tmpXXXXXX".len())
                || (name.starts_with('.') && name.contains(".key.") && name.ends_with(".tmp"))
        };
        let mut paths = self.entries()?;
        paths.retain(|path| path.file_name().and_then(|it| it.to_str()).is_some_and(is_temporary));
        paths.iter().try_for_each(|path| self.remove(path))
    }

    fn remove(&self, path: &Path) -> Result<(), FileError> {
        let unlink = || fs::remove_file(path).and_then(|()| fs::File::open(&self.dir)?.sync_all());
        discard(path, unlink).map_err(FileError::at(path))
    }

    fn passphrase(&self) -> Option<&str> {
        self.passphrase.as_deref().map(String::as_str)
    }
}

/// Whether `path` is a symbolic link, or a file with several names. Its bytes then also belong to
/// something else, such as a backup or another home.
pub fn has_other_name(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| found.is_symlink() || found.nlink() > 1)
}

/// Has `unlink` take the name `path` from its file, and overwrites that file if it has no other.
fn discard(path: &Path, unlink: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    if has_other_name(path) {
        return unlink();
    }
    // A key may be kept read-only.
    if fs::metadata(path)?.permissions().readonly() {
        fs::set_permissions(path, fs::Permissions::from_mode(0o600))?;
    }
    let mut file = fs::OpenOptions::new().write(true).open(path)?;
    // The name goes first: a crash that left a file of zeros would keep the node from starting.
    unlink()?;
    let found = file.metadata()?;
    if found.nlink() == 0 {
        io::Write::write_all(&mut file, &vec![0; found.len() as usize])?;
    }
    file.sync_all()
}

/// The passphrase that the environment gives, if any. An error names `user`, which wanted it.
pub fn passphrase_from_environment(user: &Path) -> Result<Option<Zeroizing<String>>, FileError> {
    // Taking an unusable passphrase for none would write new keys in the clear.
    let passphrase = match env::var_os(PASSPHRASE_FILE_VARIABLE).map(PathBuf::from) {
        Some(path) => return read_passphrase(&path).map(Some),
        None => {
            let not_text = |_| FileError::at(user)(format!("{PASSPHRASE_VARIABLE} is not UTF-8"));
            let text = env::var_os(PASSPHRASE_VARIABLE);
            if text.as_ref().is_some_and(|text| text.is_empty()) {
                let remedy = "Give it the passphrase, or unset it for keys in the clear";
                return Err(FileError::at(user)(format!(
                    "{PASSPHRASE_VARIABLE} is empty. {remedy}"
                )));
            }
            text.map(|text| text.into_string().map_err(not_text)).transpose()?
        }
    };
    Ok(passphrase.map(Zeroizing::new))
}

/// The passphrase, once it has come through a pipe, which gives it only once.
static PIPED: Mutex<Option<Zeroizing<String>>> = Mutex::new(None);

/// The passphrase, if this process has taken it out of a pipe.
pub fn piped_passphrase() -> Option<Zeroizing<String>> {
    PIPED.lock().unwrap_or_else(PoisonError::into_inner).clone()
}

fn read_passphrase(path: &Path) -> Result<Zeroizing<String>, FileError> {
    let mut piped = PIPED.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(passphrase) = &*piped {
        return Ok(passphrase.clone());
    }
    let text = Zeroizing::new(read_text(path)?);
    let line = text.lines().next().filter(|line| !line.is_empty());
    let empty = || FileError::at(path)("its first line must hold the passphrase");
    let passphrase = Zeroizing::new(line.ok_or_else(empty)?.to_owned());
    *piped = (!path.is_file()).then(|| passphrase.clone());
    Ok(passphrase)
}

/// Reads a small file that holds a secret, and refuses one that other users can read.
pub fn read_private(path: &Path) -> Result<Zeroizing<Vec<u8>>, FileError> {
    read_private_up_to(path, MAX_FILE_BYTES)
}

fn read_private_up_to(path: &Path, most: u64) -> Result<Zeroizing<Vec<u8>>, FileError> {
    let refuse = |cause: &str| Err(FileError::at(path)(cause));
    let metadata = fs::metadata(path).map_err(FileError::at(path))?;
    if !metadata.is_file() || metadata.len() > most {
        return refuse(&format!("a key file is a plain file of at most {} KiB", most >> 10));
    }
    if !make_private(path, metadata.uid(), metadata.mode()) {
        return refuse("other users have access to this key file: set its mode to 600");
    }
    read(path).map(Zeroizing::new)
}

/// As [`read_private`], for JSON. `kind` completes "it is not ...".
pub fn read_private_json<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T, FileError> {
    // A pass has a signature by each of up to 24 keys.
    let bytes = read_private_up_to(path, 2 << 20)?;
    let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    // The parser's own message could quote the secret.
    serde_json::from_slice(json).map_err(|_| FileError::at(path)(format!("it is not {kind}")))
}

/// Takes a group's access away, and says whether the file may then be used. Kubernetes gives a pod's
/// group access to all files of a volume at each mount.
fn make_private(path: &Path, owner: u32, mode: u32) -> bool {
    match mode {
        _ if mode & 0o007 != 0 => false,
        // Root may share a key with a group, which is how a service is given a secret.
        _ if mode & 0o070 == 0 || owner == 0 => true,
        _ => match fs::set_permissions(path, fs::Permissions::from_mode(mode & 0o700)) {
            Ok(()) => true,
            Err(error) => error.kind() == io::ErrorKind::ReadOnlyFilesystem,
        },
    }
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

    fn keys_in(dir: &Path, passphrase: Option<&str>) -> KeyDir {
        KeyDir::new(dir.join("keys"), passphrase.map(|text| text.to_owned().into()))
    }

    fn new_key() -> SecretKey {
        SecretKey::generate(Scheme::ED25519)
    }

    #[test]
    fn a_secret_in_json_may_have_a_byte_order_mark_and_is_never_quoted() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("pass");
        create_private(&path, "\u{feff}\"sesame\"\r\n".as_bytes()).unwrap();
        assert_eq!(read_private_json::<String>(&path, "a text").unwrap(), "sesame");
        let error = read_private_json::<u64>(&path, "a number").unwrap_err().to_string();
        assert!(error.ends_with("it is not a number") && !error.contains("sesame"), "{error}");
    }

    #[test]
    fn a_read_only_key_is_erased_and_so_are_its_bytes() {
        let dir = tempfile::tempdir().unwrap();
        let keys = keys_in(dir.path(), None);
        let file = keys.add(new_key()).unwrap();
        let open = fs::File::open(&file.path).unwrap();
        fs::set_permissions(&file.path, fs::Permissions::from_mode(0o400)).unwrap();
        keys.erase(&file).unwrap();
        assert!(keys.paths().unwrap().is_empty());
        let left = io::read_to_string(open).unwrap();
        assert!(!left.is_empty() && left.bytes().all(|byte| byte == 0));
    }

    #[test]
    fn erasing_a_link_leaves_the_other_name_its_key() {
        for is_symbolic in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            let (keys, other) = (keys_in(dir.path(), None), dir.path().join("other"));
            let file = keys.add(new_key()).unwrap();
            let bytes = fs::read(&file.path).unwrap();
            fs::hard_link(&file.path, &other).unwrap();
            if is_symbolic {
                fs::remove_file(&file.path).unwrap();
                std::os::unix::fs::symlink(&other, &file.path).unwrap();
            }
            keys.erase(&file).unwrap();
            assert!(keys.paths().unwrap().is_empty());
            assert_eq!(fs::read(other).unwrap(), bytes);
        }
    }

    #[test]
    fn a_key_that_took_the_name_of_an_erased_one_is_not_erased_for_it() {
        let dir = tempfile::tempdir().unwrap();
        let keys = keys_in(dir.path(), None);
        let old = keys.add(new_key()).unwrap();
        keys.erase(&old).unwrap();
        assert_eq!(keys.add(new_key()).unwrap().path, old.path);
        assert!(keys.erase(&old).is_err() && old.path.exists());
    }

    #[test]
    fn no_key_is_written_that_the_passphrase_of_the_others_does_not_open() {
        let dir = tempfile::tempdir().unwrap();
        let keys = keys_in(dir.path(), Some("sesame"));
        keys.add(new_key()).unwrap();
        for wrong in [Some("sesmae"), None] {
            let refusal = keys_in(dir.path(), wrong).add(new_key()).unwrap_err();
            assert!(refusal.cause.contains("passphrase"), "{refusal}");
        }
        keys.add(new_key()).unwrap();
        assert_eq!(keys.list().unwrap().len(), 2);
    }

    #[test]
    fn a_flipped_bit_never_reads_as_another_key() {
        let dir = tempfile::tempdir().unwrap();
        let keys = keys_in(dir.path(), None);
        let file = keys.add(SecretKey::from_seed(Scheme::ED25519, &[7; 32])).unwrap();
        let whole = fs::read(&file.path).unwrap();
        for bit in 0..8 * whole.len() {
            let mut damaged = whole.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&file.path, damaged).unwrap();
            match keys.read(&file.path) {
                Ok(read) => assert_eq!(read.secret.public(), file.secret.public(), "bit {bit}"),
                Err(error) => assert_eq!(error.path, file.path),
            }
        }
    }

    #[test]
    fn a_group_keeps_access_only_to_a_key_of_root_and_one_that_all_can_read_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let after = |owner, mode| {
            fs::set_permissions(&file, fs::Permissions::from_mode(mode)).unwrap();
            let is_used = make_private(file.path(), owner, mode);
            is_used.then(|| file.path().metadata().unwrap().mode() & 0o777)
        };
        let modes = [0o600, 0o440, 0o660, 0o604, 0o664];
        let all = |owner| modes.map(|mode| after(owner, mode));
        assert_eq!(all(0), [Some(0o600), Some(0o440), Some(0o660), None, None]);
        assert_eq!(all(1000), [Some(0o600), Some(0o400), Some(0o600), None, None]);
    }
}
