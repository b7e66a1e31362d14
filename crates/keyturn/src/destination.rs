//! The one way in which a command writes to a path that its user gave.
//!
//! The path may name whatever a shell can write to. A link, a pipe or a device stays what it is, and
//! a file keeps its owner, its permissions and its other names. Keys, and the files of a wallet, a
//! node, a signer or an archive, are never written.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use keyturn_files::files::{create_directory, directory_of, read_genesis};
use keyturn_files::{PASSPHRASE_FILE_VARIABLE, Purpose};
use keyturn_signer::Credential;
use rustix::fs::{XattrFlags, getxattr, listxattr, removexattr, setxattr};
use rustix::io::Errno;
use serde::Serialize;
use tempfile::NamedTempFile;

use crate::failure::{BAD_INPUT, Result, WithCode, failure};

/// As many as Linux follows.
const MAX_LINKS: usize = 40;
/// Linux allows no longer value of an extended attribute, and no longer list of their names.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
/// Keys, credentials and genesis files are shorter than this.
const MAX_KNOWN_BYTES: u64 = 16 << 20;
/// What a wallet, a home or a reader keeps, or may come to keep. Other names in it are the user's.
const OWN_NAMES: &[&str] = &[
    "account.json",
    "archive.id",
    "config.toml",
    "data",
    "earlier",
    "genesis.checkpoint",
    "genesis.json",
    "keys",
    "last-payment",
    "link",
    "member.secret",
    "node.json",
    "opened",
    "operator.json",
    "paid-files",
    "pin-refused",
    "prepared",
    "reader.json",
    "rekeyed",
    "sent",
    "signed",
    "signer.json",
    "stopped.json",
    "token.json",
    "unfinished",
];
/// Parts of such names.
const OWN_PARTS: &[&str] = &[".anchor", ".damaged", ".equivocations", ".lock", ".sqlite"];

/// A path that may be written.
#[derive(Debug, Clone)]
pub struct Destination {
    given: PathBuf,
    /// With every link followed. It is `None` for a pipe, a device or an open descriptor.
    file: Option<PathBuf>,
}

/// What is being written to a [`Destination`]. A file stays as it was until this is finished.
pub struct Writing {
    to: Destination,
    sink: Sink,
}

enum Sink {
    Stream(File),
    /// A file beside the destination that takes its place, so a crash leaves the old or the new.
    Beside(NamedTempFile),
    /// Contents to copy into a file that no other can stand in for.
    Spool(File),
}

impl Destination {
    /// Checks `path` and leaves it as it is. Call this before any work that cannot be undone.
    pub fn new(path: &Path) -> Result<Self> {
        let cannot = || format!("cannot write {}", path.display());
        let mut steps = Vec::new();
        let (real, is_descriptor) =
            resolve(path, &mut steps).with_context(cannot).code(BAD_INPUT)?;
        let found = fs::metadata(path).ok();
        if let Some(what) = steps.iter().find_map(|step| kept(step)).or_else(|| protected(&real)) {
            let cause = format!("{}: it is {what}; name another file", cannot());
            return Err(failure(BAD_INPUT, cause));
        }
        let is_stream = is_descriptor || found.as_ref().is_some_and(|it| !it.is_file());
        let probed = match found {
            Some(found) if found.is_dir() => Err(io::ErrorKind::IsADirectory.into()),
            // Opening a pipe and closing it would end its reader.
            Some(_) if is_stream => Ok(()),
            Some(_) => File::options().write(true).open(&real).map(drop),
            None => beside(&real).map(drop),
        };
        probed.with_context(cannot)?;
        Ok(Self { given: path.to_owned(), file: (!is_stream).then_some(real) })
    }

    pub fn optional(path: Option<&Path>) -> Result<Option<Self>> {
        path.map(Self::new).transpose()
    }

    /// Refuses a destination that is the file `input` under any name.
    pub fn apart_from(self, input: &Path) -> Result<Self> {
        if self.file.is_some() && is_same_path(&self.given, input) {
            let cause = format!("{} would replace the input {}", self, input.display());
            return Err(failure(BAD_INPUT, cause));
        }
        Ok(self)
    }

    pub fn path(&self) -> &Path {
        &self.given
    }

    /// Whether it is a pipe, a device or a descriptor, in which nothing can be read back.
    pub fn is_stream(&self) -> bool {
        self.file.is_none()
    }

    pub fn is_existing_file(&self) -> bool {
        self.file.as_deref().is_some_and(Path::exists)
    }

    pub fn start(&self) -> Result<Writing> {
        let sink = match &self.file {
            None => open_stream(&self.given).map(Sink::Stream),
            Some(file) if !file.exists() => beside(file).map(Sink::Beside),
            Some(file) => match stand_in(file) {
                Ok(stand_in) => Ok(Sink::Beside(stand_in)),
                Err(error) if error.kind() == io::ErrorKind::StorageFull => Err(error),
                Err(_) => tempfile::tempfile().map(Sink::Spool),
            },
        };
        Ok(Writing { to: self.clone(), sink: self.blame(sink)? })
    }

    pub fn write(&self, bytes: &[u8]) -> Result<()> {
        let mut writing = self.start()?;
        self.blame(writing.write_all(bytes))?;
        writing.finish()
    }

    pub fn write_json(&self, value: &impl Serialize) -> Result<()> {
        self.write((serde_json::to_string_pretty(value)? + "\n").as_bytes())
    }

    /// As [`Self::write_json`], for state that a kill must not destroy. It never writes in place, so
    /// a file's other names keep the old contents.
    pub fn replace_json(&self, value: &impl Serialize) -> Result<()> {
        let Some(path) = &self.file else { return self.write_json(value) };
        let replace = || -> io::Result<()> {
            let mut new = stand_in(path).or_else(|_| beside(path))?;
            if let Ok(old) = path.metadata() {
                new.as_file().set_permissions(old.permissions())?;
            }
            new.write_all((serde_json::to_string_pretty(value)? + "\n").as_bytes())?;
            new.as_file().sync_all()?;
            new.persist(path)?;
            File::open(directory_of(path))?.sync_all()
        };
        self.blame(replace())
    }

    /// Opens a destination that [`Self::is_stream`].
    pub fn open_stream(&self) -> Result<File> {
        self.blame(open_stream(&self.given))
    }

    /// Names the destination in the error of a write.
    pub fn blame<T>(&self, written: io::Result<T>) -> Result<T> {
        written.with_context(|| format!("cannot write {self}"))
    }
}

impl std::fmt::Display for Destination {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.given.display().fmt(f)
    }
}

impl Writing {
    /// Puts the contents in place, durably if it is a file.
    pub fn finish(self) -> Result<()> {
        let Some(path) = &self.to.file else { return Ok(()) };
        let copy = |mut from: &File| {
            let mut file = File::create(path)?;
            from.rewind()?;
            io::copy(&mut from, &mut file)?;
            file.sync_all()
        };
        self.to.blame(match self.sink {
            Sink::Stream(spool) | Sink::Spool(spool) => copy(&spool),
            Sink::Beside(new) => new.as_file().sync_all().and_then(|()| match new.persist(path) {
                Ok(_) => File::open(directory_of(path))?.sync_all(),
                // A file that is mounted by itself, as in a container, cannot be renamed over.
                Err(refused) => copy(refused.file.as_file()),
            }),
        })
    }
}

impl Write for Writing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.sink {
            Sink::Stream(file) | Sink::Spool(file) => file.write(bytes),
            Sink::Beside(file) => file.as_file_mut().write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn is_same_file(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

fn is_same_path(one: &Path, other: &Path) -> bool {
    matches!((one.metadata(), other.metadata()), (Ok(one), Ok(other)) if is_same_file(&one, &other))
}

/// Where `path` leads, which need not exist, and whether it does so through an open descriptor.
/// `steps` gets each name that it has on the way.
fn resolve(path: &Path, steps: &mut Vec<PathBuf>) -> io::Result<(PathBuf, bool)> {
    let (mut path, mut is_descriptor) = (std::path::absolute(path)?, false);
    for _ in 0..MAX_LINKS {
        steps.push(path.clone());
        let name = path.file_name().ok_or(io::ErrorKind::IsADirectory)?;
        let directory = match directory_of(&path).canonicalize() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                resolve(directory_of(&path), &mut Vec::new())?.0
            }
            directory => directory?,
        };
        is_descriptor |= directory.starts_with("/proc") || directory == Path::new("/dev/fd");
        match fs::read_link(directory.join(name)) {
            Ok(target) => path = directory.join(target),
            Err(_) => return Ok((directory.join(name), is_descriptor)),
        }
    }
    Err(io::Error::other("its links form a loop"))
}

/// What `path` is part of, if it lies among the entries of a wallet, a node, a signer or an archive.
fn kept(path: &Path) -> Option<String> {
    for entry in path.ancestors() {
        let (Some(directory), Some(name)) = (entry.parent(), entry.file_name()) else { break };
        if is_kept_by(directory, &name.to_string_lossy()) {
            return Some(format!("part of the wallet, home or signer {}", directory.display()));
        }
        if keyturn_archive::keeps(directory, &name.to_string_lossy()) {
            return Some(format!("part of the archive {}", directory.display()));
        }
    }
    None
}

/// What the file `real` is, if no command may write it.
fn protected(real: &Path) -> Option<String> {
    let has = |path: &Path, extension: &str| path.extension().is_some_and(|it| it == extension);
    if let Some(what) = kept(real) {
        return Some(what);
    }
    if ["signing.record", "signing.copy", "signing.mark", "signing.keys"]
        .iter()
        .any(|name| real.ends_with(name))
    {
        return Some("the name of a signing record".to_owned());
    }
    if has(real, "key") && directory_of(real).ends_with("keys") {
        return Some("the name of a key".to_owned());
    }
    // The rest are known by their contents, so copies and hard links are safe too.
    let length = real.metadata().ok().filter(Metadata::is_file)?.len();
    let mut head = Vec::new();
    File::open(real).and_then(|file| file.take(256).read_to_end(&mut head)).ok()?;
    let is_der = is_der_sequence(&head, length);
    let head = String::from_utf8_lossy(&head);
    let text = head.trim_start_matches('\u{feff}').trim_start();
    let is_json = (text.is_empty() || text.starts_with('{')) && length < MAX_KNOWN_BYTES;
    let passphrase = std::env::var_os(PASSPHRASE_FILE_VARIABLE);
    let what = if head.contains("PRIVATE KEY-----") || real.ends_with("test-accounts.json") {
        "a private key"
    } else if head.contains("KEYTURN MEMBER SECRET-----") {
        "a bank's secret"
    } else if is_der {
        "in DER, as a key may be"
    } else if passphrase.is_some_and(|file| is_same_path(file.as_ref(), real)) {
        "the passphrase"
    } else if head.starts_with("SQLite format 3") {
        "a database, as a token keeps its keys in"
    } else if head.starts_with("keyturn\nsigp") {
        "a signing record that was sent"
    } else if head.starts_with("KTANCHOR") {
        "a trust anchor"
    } else if is_json && head.contains("\"keyturn-account\"") {
        "an account file"
    } else if is_json && Credential::read(real).is_ok() {
        "a signer's credential"
    } else if is_json && read_genesis(real).is_ok() {
        "a genesis file"
    } else {
        return None;
    };
    Some(what.to_owned())
}

/// Whether a file is one ASN.1 sequence, as every key in PKCS#8 is, encrypted or not.
fn is_der_sequence(head: &[u8], length: u64) -> bool {
    match *head {
        [0x30, 0x82, high, low, ..] => length == 4 + u64::from(u16::from_be_bytes([high, low])),
        [0x30, 0x81, inner, ..] => length == 3 + u64::from(inner),
        [0x30, inner, 0x02, ..] => length == 2 + u64::from(inner),
        _ => false,
    }
}

/// Whether the entry `name` belongs to a wallet, a node or a signer in `directory`.
fn is_kept_by(directory: &Path, name: &str) -> bool {
    let has = |name: &str| directory.join(name).exists();
    let is_own = OWN_NAMES.contains(&name)
        || OWN_PARTS.iter().any(|part| name.contains(part))
        || (name.starts_with("conflict-") && name.ends_with(".proof"));
    // One mark may be a file of the user's, such as a copy of a payee's account.json.
    let is = |purpose: Purpose, others: &[&str]| {
        purpose.is_of(directory) && ["keys", "token.json"].iter().chain(others).any(|it| has(it))
    };
    let is_wallet_or_home = is(Purpose::Wallet, &["earlier", "sent", "signed"])
        || is(Purpose::Home, &["genesis.json", "signer.json"])
        || is(Purpose::Reader, &[]);
    // A joint account's wallet may hold nothing else beside its record.
    let is_record = name.starts_with("sent") && name.contains(".sqlite");
    let is_wallet_or_home = is_wallet_or_home || (is_record && Purpose::Wallet.is_of(directory));
    // A signer's directory is closed to other users, so nothing in it is an output.
    is(Purpose::Signer, &["node.json"]) || (is_own && is_wallet_or_home)
}

/// A new file in the directory of `path`, with the permissions that a shell would give it.
fn beside(path: &Path) -> io::Result<NamedTempFile> {
    create_directory(directory_of(path), 0o777)?;
    let anyone = std::os::unix::fs::PermissionsExt::from_mode(0o666);
    tempfile::Builder::new().permissions(anyone).tempfile_in(directory_of(path))
}

/// A new file that differs from the file `path` in nothing but its contents.
fn stand_in(path: &Path) -> io::Result<NamedTempFile> {
    let old = path.metadata()?;
    if old.nlink() > 1 {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let new = NamedTempFile::new_in(directory_of(path))?;
    fchown(new.as_file(), Some(old.uid()), Some(old.gid()))?;
    copy_attributes(path, new.path())?;
    new.as_file().set_permissions(old.permissions())?;
    Ok(new)
}

/// Gives `to` exactly the extended attributes of `from`. An access control list is one, and a new
/// file may have got another from its directory.
fn copy_attributes(from: &Path, to: &Path) -> io::Result<()> {
    let (wanted, present) = (attributes(from)?, attributes(to)?);
    for name in present.keys().filter(|name| !wanted.contains_key(*name)) {
        removexattr(to, name.as_slice())?;
    }
    for (name, value) in wanted.iter().filter(|(name, value)| present.get(*name) != Some(value)) {
        setxattr(to, name.as_slice(), value, XattrFlags::empty())?;
    }
    Ok(())
}

fn attributes(path: &Path) -> io::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let mut buffer = vec![0; MAX_ATTRIBUTE_BYTES];
    let length = match listxattr(path, &mut buffer[..]) {
        Err(Errno::NOTSUP) => 0,
        length => length?,
    };
    let names = buffer[..length].to_vec();
    let with_value = |name: &[u8]| {
        let length = getxattr(path, name, &mut buffer[..])?;
        Ok((name.to_vec(), buffer[..length].to_vec()))
    };
    names.split(|byte| *byte == 0).filter(|name| !name.is_empty()).map(with_value).collect()
}

/// Standard output and error are shared, since opening their file anew would write over the report.
fn open_stream(path: &Path) -> io::Result<File> {
    let wanted = path.metadata()?;
    for own in [io::stdout().as_fd(), io::stderr().as_fd()] {
        let own = File::from(own.try_clone_to_owned()?);
        if is_same_file(&own.metadata()?, &wanted) {
            return Ok(own);
        }
    }
    File::options().append(true).open(path)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn the_files_of_a_home_are_refused_behind_links_too() {
        let root = tempfile::tempdir().unwrap();
        let at = |name: &str| root.path().join(name);
        for directory in ["home/keys", "disk"] {
            fs::create_dir_all(at(directory)).unwrap();
        }
        for file in ["settings", "disk/signing.record", "disk/blocks"] {
            fs::write(at(file), "").unwrap();
        }
        symlink("../settings", at("home/config.toml")).unwrap();
        symlink("../disk", at("home/data")).unwrap();
        symlink("home/config.toml", at("shortcut")).unwrap();
        for name in ["home/config.toml", "shortcut", "home/data/blocks", "disk/signing.record"] {
            assert!(Destination::new(&at(name)).is_err(), "{name}");
        }
        for name in ["home/report.json", "home/keys/../report.json", "disk/report.json"] {
            Destination::new(&at(name)).unwrap();
        }
    }

    #[test]
    fn an_archive_and_a_homes_note_of_it_are_refused_and_its_owners_notes_are_not() {
        let root = tempfile::tempdir().unwrap();
        let at = |name: &str| root.path().join(name);
        for directory in ["home/keys", "new", "export/headers", "public", "wallet/keys"] {
            fs::create_dir_all(at(directory)).unwrap();
        }
        for directory in ["new", "export", "public"] {
            fs::write(at(directory).join("genesis.json"), "").unwrap();
        }
        for file in ["home/config.toml", "new/.id", "wallet/account.json"] {
            fs::write(at(file), "").unwrap();
        }
        let objects = ["new/.id", "new/bodies/1.bodies", "export/headers/1", "export/index/1"];
        for name in objects.into_iter().chain(["home/archive.id", "wallet/unfinished"]) {
            assert!(Destination::new(&at(name)).is_err(), "{name}");
        }
        for name in ["new/checkpoint", "export/report.json", "public/index/report.json"] {
            Destination::new(&at(name)).unwrap();
        }
    }
}
