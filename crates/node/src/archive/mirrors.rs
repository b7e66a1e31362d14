//! Other copies of history, which supply what both the archive and this node lack.

use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use crate::Handle;
use keyturn_archive::{Archive, Catalog, Kind, Location, Supplier, Supply};
use keyturn_audit::{NodeSource, Source};
use keyturn_chain::{Checkpoint, Genesis};
use keyturn_client::{Passes, Passholder};

/// How long a node may be busy or silent.
const PATIENCE: Duration = Duration::from_secs(10);

/// Another archive, or the API of another node. Nothing that it says is trusted.
#[derive(Clone, PartialEq, Eq)]
pub enum Mirror {
    Archive(Location),
    Node(String),
}

impl Mirror {
    /// Takes a relative directory to be inside `base`.
    pub fn within(&self, base: &Path) -> Self {
        match self {
            Self::Archive(location) => Self::Archive(location.within(base)),
            node => node.clone(),
        }
    }

    pub(super) fn supplier(&self, node: &Handle) -> Box<dyn Supplier> {
        let (keys, passes) = (node.own_keys.clone(), Passes::default());
        let unread = |error| keyturn_client::Error::Unsigned(format!("{error:#}"));
        passes.only(Passholder::with_signers(None, move || keys.signers().map_err(unread)));
        let (mirror, genesis) = (self.within(node.home.dir()), node.genesis.clone());
        Box::new(Lenient { mirror, genesis, passes })
    }
}

/// Opens its mirror only once that is needed. A mirror that fails has nothing for the rest of an epoch.
struct Lenient {
    mirror: Mirror,
    genesis: Arc<Genesis>,
    passes: Passes,
}

impl Lenient {
    fn open(&self, kind: Kind, block: Checkpoint) -> io::Result<Supply<'static>> {
        Ok(match &self.mirror {
            Mirror::Archive(location) => {
                let archive = Archive::open(location, &self.genesis)?;
                Catalog::read(vec![archive], &self.genesis)?.series_for(kind, block)?.into_supply()
            }
            Mirror::Node(url) => {
                let node = NodeSource::connect_as(url, self.passes.clone(), PATIENCE);
                let node = node.map_err(io::Error::other)?;
                let height = if kind == Kind::Snapshots {
                    block.height
                } else {
                    block.height.min(node.head())
                };
                node.supply(kind, Checkpoint { height, ..block })
            }
        })
    }
}

impl Supplier for Lenient {
    fn supply(&self, kind: Kind, block: Checkpoint) -> Supply<'_> {
        let mut opened: Option<Supply<'_>> = None;
        Box::new(move |key, check| {
            let supply = opened.take().map_or_else(|| self.open(kind, block), Ok);
            supply.and_then(|supply| opened.insert(supply)(key, check)).or_else(|error| {
                tracing::warn!(%error, "cannot read from an entry of mend_from");
                opened = Some(Box::new(|_, _| Ok(None)));
                Ok(None)
            })
        })
    }
}

impl FromStr for Mirror {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.starts_with("http://") || text.starts_with("https://") {
            return Ok(Self::Node(text.to_owned()));
        }
        let location = text.parse().map_err(|error| format!("a node is an http URL, and {error}"));
        location.map(Self::Archive)
    }
}

impl fmt::Display for Mirror {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Archive(location) => location.fmt(f),
            Self::Node(url) => url.fmt(f),
        }
    }
}

keyturn_crypto::serde_as_text!(Mirror);
