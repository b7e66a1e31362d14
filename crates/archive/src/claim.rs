//! Whose archive a place is. A writer replaces what it takes for damage, so it must not start on
//! another network's objects, or on files that only have the same names, as a node's own do.

use std::io;
use std::path::Path;

use bytes::Bytes;
use keyturn_chain::{Format, Genesis};
use keyturn_crypto::Hash;

use crate::bucket::{damaged, if_present, is_loss};
use crate::index::Span;
use crate::{Archive, Kind};

pub(crate) const GENESIS: &str = "genesis.json";
/// Earlier releases take a place with an unknown name for no archive, unless that starts with a dot.
pub(crate) const ID: &str = ".id";
const ID_TAG: [u8; 4] = *b"arid";
/// What an archive has at its top beside a folder for each [`Kind`], and what a file system puts there.
const OTHER_NAMES: [&str; 4] = [GENESIS, "index", "damaged", "lost+found"];
const OF_ANOTHER_NETWORK: &str = "the archive is of another network";

/// Random bytes that the first node gives an archive, which tell it from others of its network.
pub type ArchiveId = Hash;

fn is_own(name: &str) -> bool {
    Kind::ALL.map(Kind::name).into_iter().chain(OTHER_NAMES).chain([ID]).any(|own| own == name)
}

/// Whether the entry `name` belongs to an archive in `directory`. One mark may be a file of the user's.
pub fn keeps(directory: &Path, name: &str) -> bool {
    let marks = [GENESIS, ID, Kind::Headers.name()].into_iter();
    is_own(name) && marks.filter(|mark| directory.join(mark).exists()).count() > 1
}

fn genesis_file(genesis: &Genesis) -> io::Result<Bytes> {
    Ok([serde_json::to_vec_pretty(genesis)?, b"\n".to_vec()].concat().into())
}

fn refuse(cause: impl Into<String>) -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::InvalidInput, cause.into()))
}

impl Archive {
    /// Writes the genesis file unless the archive has one. It fails, and writes nothing, unless the
    /// place is empty or is an archive of this network.
    pub fn claim(&self, genesis: &Genesis) -> io::Result<()> {
        let mut claimed = self.claimed_network()?;
        if claimed.is_none_or(|network| network == self.network()) {
            self.require_no_other_use(claimed.is_some())?;
        }
        if claimed.is_none() {
            self.require_own_objects()?;
            self.bucket().create(GENESIS, genesis_file(genesis)?)?;
            claimed = self.claimed_network()?;
        }
        if claimed == Some(self.network()) { Ok(()) } else { refuse(OF_ANOTHER_NETWORK) }
    }

    /// Writes the genesis file over a damaged one, for a caller that knows whose archive this is.
    pub fn mend_genesis(&self, genesis: &Genesis) -> io::Result<()> {
        self.bucket().ensure(GENESIS, genesis_file(genesis)?)
    }

    /// Its id, unless it has none that is intact.
    pub fn id(&self) -> io::Result<Option<ArchiveId>> {
        match self.bucket().get(ID).and_then(|bytes| self.unwrap(ID_TAG, ID, &bytes)) {
            Err(error) if is_loss(&error) => Ok(None),
            id => id.map(Some),
        }
    }

    /// Gives it `id` unless it has one, and returns the one that it then has.
    pub fn name(&self, id: ArchiveId) -> io::Result<ArchiveId> {
        let bytes = self.wrap(ID_TAG, &id)?;
        self.bucket().create(ID, bytes.clone())?;
        self.id()?.map_or_else(|| self.bucket().ensure(ID, bytes).map(|()| id), Ok)
    }

    /// Whether a node has indexed `epoch` here.
    pub fn has_index_of(&self, epoch: u64) -> io::Result<bool> {
        Ok(self.bucket().size(&Span::epoch(epoch).root_name())?.is_some())
    }

    /// Whether any of the objects is here that complete `epoch`.
    pub fn has_trace_of(&self, epoch: u64) -> io::Result<bool> {
        let (headers, bodies) =
            (self.series(Kind::Headers, epoch), self.series(Kind::Bodies, epoch));
        let has = |name: String| io::Result::Ok(self.bucket().size(&name)?.is_some());
        Ok(has(headers.name(headers.first_key()))?
            || has(bodies.table_name())?
            || self.has_index_of(epoch)?)
    }

    /// An archive in use may have its owner's notes beside it. A node's home has a genesis file too,
    /// but no headers.
    fn require_no_other_use(&self, has_genesis: bool) -> io::Result<()> {
        let names = self.bucket().names("")?;
        let is_in_use = has_genesis && names.iter().any(|name| name == Kind::Headers.name());
        let is_expected = |name: &str| name.starts_with('.') || is_own(name);
        match names.iter().find(|name| !is_in_use && !is_expected(name)) {
            Some(name) => refuse(format!(
                "{} is not an archive, and it holds {name:?}: name a new or empty place",
                self.bucket().location()
            )),
            None => Ok(()),
        }
    }

    /// For an archive that has lost its genesis file. Each object names its network.
    fn require_own_objects(&self) -> io::Result<()> {
        for kind in Kind::ALL {
            let Some(&number) = self.numbers(kind)?.first() else { continue };
            match self.series(kind, number).items::<()>().and_then(|mut it| it.next_payload()) {
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                    return refuse(format!("{OF_ANOTHER_NETWORK}: {error}"));
                }
                Err(error) if !is_loss(&error) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// The hash of the archive's copy of the genesis file, if it has one.
    pub fn claimed_network(&self) -> io::Result<Option<Hash>> {
        /// Read apart, since another version is not bad data.
        #[derive(serde::Deserialize)]
        struct Version {
            format: u16,
        }
        let Some(bytes) = if_present(self.bucket().get(GENESIS))? else { return Ok(None) };
        let bad = |error| damaged(GENESIS, error);
        if let Err(unknown) =
            Format::try_from(serde_json::from_slice::<Version>(&bytes).map_err(bad)?.format)
        {
            return Err(io::Error::new(
                io::ErrorKind::Unsupported,
                format!("{GENESIS}: {unknown}"),
            ));
        }
        Ok(Some(serde_json::from_slice::<Genesis>(&bytes).map_err(bad)?.hash()))
    }
}
