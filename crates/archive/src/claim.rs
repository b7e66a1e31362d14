//! Whose archive a place is. A writer must not start among files that have another use, and a node
//! must not prune into a bare mount point, an export, or an older copy of its archive.

use std::io;
use std::path::Path;

use bytes::Bytes;
use keyturn_chain::{Format, Genesis};
use keyturn_crypto::Hash;
use keyturn_history::{Span, Witnesses};
use keyturn_store::Preamble;

use crate::errors::{damaged, if_present};
use crate::index::IndexId;
use crate::names::{self, GENESIS, MANIFESTS, NODES, PARTS, REFERENCES};
use crate::{Archive, Kind, Lineage, if_intact, is_cold, is_loss, old_layout};

/// What an archive has at its top, and what a file system puts there.
const NAMES: [&str; 6] = [GENESIS, MANIFESTS, PARTS, REFERENCES, NODES, "lost+found"];
const OF_ANOTHER_NETWORK: &str = "the archive is of another network";

/// Random bytes that a node leaves in its archive as `nodes/ID`, to know it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mark {
    /// The node has had no archive, and takes any place that is empty or of its network.
    Drawn(Hash),
    Left(Hash),
}

impl Mark {
    pub fn id(self) -> Hash {
        let (Self::Drawn(id) | Self::Left(id)) = self;
        id
    }

    fn name(self) -> String {
        format!("{NODES}/{}", self.id())
    }
}

fn is_own(name: &str) -> bool {
    // A directory has an object as `NAME#N` while that is written, and after its writer was killed.
    let is_draft = |(_, number): &(&str, &str)| number.parse::<u64>().is_ok();
    let name = name.rsplit_once('#').filter(is_draft).map_or(name, |(object, _)| object);
    NAMES.contains(&name) || old_layout::has_name(name)
}

/// Whether the entry `name` belongs to an archive in `directory`. One sign may be a file of the user's.
pub fn keeps(directory: &Path, name: &str) -> bool {
    let signs = [GENESIS, MANIFESTS, PARTS, old_layout::ID, Kind::Headers.name()].into_iter();
    is_own(name) && signs.filter(|sign| directory.join(sign).exists()).count() > 1
}

fn genesis_file(genesis: &Genesis) -> io::Result<Bytes> {
    Ok([serde_json::to_vec_pretty(genesis)?, b"\n".to_vec()].concat().into())
}

fn refuse(cause: impl Into<String>) -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::InvalidInput, cause.into()))
}

fn not_its_own(why: &str) -> io::Result<()> {
    refuse(format!(
        "the archive is not the one that this node has filled, since {why}: put that one back. \
         Or, to use this place for good, remove archive.id and data/archive.roots and restart"
    ))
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
            self.bucket().put(GENESIS, genesis_file(genesis)?, false)?;
            claimed = self.claimed_network()?;
        }
        match claimed {
            Some(network) if network == self.network() => Ok(()),
            Some(_) => refuse(format!("{OF_ANOTHER_NETWORK}, unless its {GENESIS} is damaged")),
            None => Err(io::Error::other(format!("{GENESIS} does not read back"))),
        }
    }

    /// Fails unless the place is the archive that the node has written to, or the node has had none.
    /// It then sees to the genesis file and to the node's mark.
    pub(crate) fn recognize(
        &self,
        genesis: &Genesis,
        mark: Mark,
        (lineage, witnesses): (&dyn Lineage, &Witnesses),
    ) -> io::Result<()> {
        let network = match self.claimed_network() {
            Err(error) if !is_loss(&error) && !is_cold(&error) => return Err(error),
            network => network,
        };
        let is_marked = self.bucket().has(&mark.name())?;
        // Release 0.3 gave an archive one id, which all its nodes kept.
        if is_marked || (mark == Mark::Left(mark.id()) && self.old_id()? == Some(mark.id())) {
            self.require_traces(lineage, witnesses)?;
            match network {
                Ok(Some(network)) if network == self.network() => {}
                Ok(Some(_)) => {
                    self.require_network()?;
                    self.bucket().ensure(GENESIS, genesis_file(genesis)?)?;
                }
                Err(error) if is_cold(&error) => {}
                _ => self.bucket().ensure(GENESIS, genesis_file(genesis)?)?,
            }
        } else if mark == Mark::Drawn(mark.id()) && witnesses.first.is_none() {
            self.claim(genesis)?;
        } else if network?.is_none() {
            not_its_own("it has no genesis.json")?;
        } else if witnesses.first.is_none() {
            not_its_own(&format!("it lacks {}", mark.name()))?;
        } else {
            // The mark is lost, and only nodes write indexes.
            for &epoch in witnesses.first.iter().chain(&witnesses.newest) {
                let [name, old] = IndexId::of(Span::epoch(epoch), lineage)?.root_names();
                if !self.bucket().has(&name)? && !self.bucket().has(&old)? {
                    not_its_own(&format!("it lacks epoch {epoch}, or is no node's archive"))?;
                }
            }
            self.claim(genesis)?;
        }
        if !is_marked {
            self.bucket().ensure(&mark.name(), self.wrap(*b"mark", 0, &mark.id())?)?;
        }
        Ok(())
    }

    /// The same before and after each job, with a few small requests and no write.
    pub(crate) fn require_own(
        &self,
        mark: Mark,
        (lineage, witnesses): (&dyn Lineage, &Witnesses),
    ) -> io::Result<()> {
        match self.bucket().has(&mark.name())? {
            true => self.require_traces(lineage, witnesses),
            false => not_its_own(&format!("it lacks {}", mark.name())),
        }
    }

    fn require_traces(&self, lineage: &dyn Lineage, witnesses: &Witnesses) -> io::Result<()> {
        for &epoch in &witnesses.newest {
            // Damage to the disk may have taken the block by which it is named.
            let Some(block) = if_present(lineage.end_of(epoch))? else { continue };
            let has_trace = || {
                let before = epoch.checked_sub(1).and_then(|it| lineage.end_of(it).ok());
                let parent = before.map_or(self.network(), |block| block.hash);
                io::Result::Ok(
                    self.bucket().has(&names::RunId { last: block, parent }.name())?
                        || !self.bucket().list(&names::folder(block))?.is_empty()
                        || self.has_old_trace_of(epoch)?,
                )
            };
            // The store has just shown the mark, so an object that it fails to look at is there.
            if !has_trace().unwrap_or(true) {
                not_its_own(&format!("it lacks epoch {epoch}"))?;
            }
        }
        Ok(())
    }

    /// An archive in use may have its owner's notes beside it. A node's home has a genesis file too,
    /// but no headers.
    fn require_no_other_use(&self, has_genesis: bool) -> io::Result<()> {
        let names = self.top_names()?;
        let has_headers =
            names.iter().any(|name| name == MANIFESTS || name == Kind::Headers.name());
        let is_expected = |name: &str| name.starts_with('.') || is_own(name);
        match names.iter().find(|name| !(has_genesis && has_headers || is_expected(name))) {
            Some(name) => refuse(format!(
                "{} is not an archive, and it holds {name:?}: name a new or empty place",
                self.bucket().location()
            )),
            None => Ok(()),
        }
    }

    /// Fails unless it is an archive of this network. Its genesis file has no checksum, so the objects
    /// have the last word.
    pub fn require_network(&self) -> io::Result<()> {
        if if_intact(self.claimed_network())?.flatten() == Some(self.network()) {
            return Ok(());
        }
        if self.bucket().list(MANIFESTS)?.is_empty() && self.old_samples()?.is_empty() {
            return refuse("it has neither this network's genesis.json nor any headers");
        }
        self.require_own_objects()
    }

    /// For an archive that has lost its genesis file. Each object names its network.
    fn require_own_objects(&self) -> io::Result<()> {
        let manifests = self.bucket().list(MANIFESTS)?.into_iter().take(old_layout::KINDS.len());
        for name in manifests.map(|name| format!("{MANIFESTS}/{name}")).chain(self.old_samples()?) {
            let start = if_intact(self.bucket().get_range(&name, 0..Preamble::BYTES as u64))?;
            for kind in old_layout::KINDS {
                let start = start.as_deref().unwrap_or_default();
                let found = Preamble::parse(Path::new(&name), kind.tag(), start)?;
                if let Some(other) = found.filter(|found| found.owner != self.network()) {
                    refuse(format!("{OF_ANOTHER_NETWORK}: {name} is of {}", other.owner))?;
                }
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
