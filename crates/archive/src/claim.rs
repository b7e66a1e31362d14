//! Whose archive a place is. A writer replaces what it takes for damage, so it must not start on
//! another network's objects, or on files that only have the same names, as a node's own do.

use std::io;

use keyturn_chain::{Format, Genesis};
use keyturn_crypto::Hash;

use crate::bucket::{damaged, if_present, is_loss};
use crate::{Archive, Kind};

const GENESIS: &str = "genesis.json";
/// What an archive has at its top beside a folder for each [`Kind`], and what a file system puts there.
const OTHER_NAMES: [&str; 4] = [GENESIS, "index", "damaged", "lost+found"];
const OF_ANOTHER_NETWORK: &str = "the archive is of another network";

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
            let mut text = serde_json::to_vec_pretty(genesis)?;
            text.push(b'\n');
            self.bucket().create(GENESIS, text.into())?;
            claimed = self.claimed_network()?;
        }
        if claimed == Some(self.network()) { Ok(()) } else { refuse(OF_ANOTHER_NETWORK) }
    }

    /// An archive in use may have its owner's notes beside it. A node's home has a genesis file too,
    /// but no headers.
    fn require_no_other_use(&self, has_genesis: bool) -> io::Result<()> {
        let names = self.bucket().top_names()?;
        let is_in_use = has_genesis && names.iter().any(|name| name == Kind::Headers.name());
        let is_expected = |name: &str| {
            let mut own = Kind::ALL.map(Kind::name).into_iter().chain(OTHER_NAMES);
            name.starts_with('.') || own.any(|own| own == name)
        };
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
            match self.series(kind, number).items::<()>() {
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
