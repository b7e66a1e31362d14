//! Tells the node's own archive from any other place: a bare mount point, an export, an older copy.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use keyturn_archive::{Archive, ArchiveId, is_loss};
use keyturn_chain::Genesis;
use keyturn_crypto::Hash;
use keyturn_files::files;

use super::roots;
use crate::Home;

/// It is in the home, so that a wiped node still knows its archive.
const FILE: &str = "archive.id";

/// The way on for a node that cannot use its archive, which leaves that as it is.
pub const ANOTHER_ARCHIVE: &str = "give the node another archive: name an empty place in config.toml, \
     remove archive.id and data/archive.roots, and restart it";

/// Uploads that are under way go on into whatever takes the archive's place, so an older copy may
/// have one of the newest epochs.
pub const TELLING_EPOCHS: usize = 3;

/// Each node looks at its archive at least once an epoch, and writes a lost id again. So a node that
/// joins an archive with no id waits for this many epochs and this long, before it gives it another.
const NAMING_WAIT: (u64, Duration) = (2, Duration::from_secs(3600));

/// The epochs that a node has seen whole in its archive.
pub struct Filled {
    pub first: u64,
    /// The newest [`TELLING_EPOCHS`], falling.
    pub newest: Vec<u64>,
}

pub struct Identity {
    path: PathBuf,
    id: Option<ArchiveId>,
    /// From when on it may make up an id. The first claim decides that.
    names_at: Option<Instant>,
}

impl Identity {
    pub fn read(home: &Home) -> io::Result<Self> {
        let path = home.dir().join(FILE);
        let id = match path.try_exists()? {
            true => Some(files::read_json(&path, "archive's id").map_err(io::Error::other)?),
            false => None,
        };
        Ok(Self { path, id, names_at: None })
    }

    pub fn is_known(&self) -> bool {
        self.id.is_some()
    }

    /// Fails unless the place is the archive that the node has written to, or the node has had none.
    pub fn claim(
        &mut self,
        archive: &Archive,
        genesis: &Genesis,
        filled: Option<Filled>,
    ) -> io::Result<()> {
        let network = match archive.claimed_network() {
            Err(error) if !is_loss(&error) => return Err(error),
            network => network,
        };
        let found = archive.id()?;
        let is_named = found.is_some() && found == self.id;
        let network = match network {
            Err(_) if is_named => {
                archive.mend_genesis(genesis).map(|()| Some(archive.network()))?
            }
            network => network?,
        };
        if network.is_none() && !is_named && (self.is_known() || filled.is_some()) {
            return Err(not_its_own("it has no genesis.json"));
        } else if found.zip(self.id).is_some() && !is_named {
            return Err(not_its_own("it has another id"));
        } else if network != Some(archive.network()) {
            archive.claim(genesis)?;
        }
        let is_new = filled.is_none();
        if let Some(Filled { first, newest }) = filled {
            for epoch in newest {
                // Earlier releases gave no id, and only nodes write indexes.
                let is_there = match is_named {
                    true => archive.has_trace_of(epoch)?,
                    false => archive.has_index_of(first)? && archive.has_index_of(epoch)?,
                };
                if !is_there {
                    let why = format!("it lacks epoch {epoch}, or is no node's archive");
                    return Err(not_its_own(&why));
                }
            }
        } else if self.is_known() && !is_named {
            return Err(not_its_own("it has no id"));
        }
        if !is_named && (found.or(self.id).is_some() || self.may_name(archive, genesis, is_new)?) {
            let id = archive.name(self.id.unwrap_or_else(|| Hash(rand::random())))?;
            if self.id.is_some_and(|own| own != id) {
                return Err(not_its_own("it has another id"));
            }
            files::write_json(&self.path, &id)?;
            self.id = Some(id);
        }
        Ok(())
    }

    fn may_name(&mut self, archive: &Archive, genesis: &Genesis, is_new: bool) -> io::Result<bool> {
        if self.names_at.is_none() {
            let (epochs, more) = NAMING_WAIT;
            let wait_ms = epochs * genesis.epoch_blocks * u64::from(genesis.block_ms);
            let joins = is_new && archive.is_of_nodes()?;
            let wait = if joins { Duration::from_millis(wait_ms) + more } else { Duration::ZERO };
            self.names_at = Some(Instant::now() + wait);
        }
        Ok(self.names_at <= Some(Instant::now()))
    }
}

fn not_its_own(why: &str) -> io::Error {
    io::Error::other(format!(
        "the archive is not the one that this node has filled, since {why}: put that one back. \
         Or, to use this place for good, remove {FILE} and data/{} and restart",
        roots::FILE
    ))
}
