//! Other copies of history, which supply the bodies and certificates that both the archive and this node lack.

use std::cell::OnceCell;
use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, Instant};
use std::{fmt, io};

use keyturn_archive::Location;
use keyturn_audit::{ArchiveSource, NodeSource, Source, Stream};
use keyturn_chain::{Genesis, Height};

/// How long a node may be busy or silent. No epoch is uploaded meanwhile.
const PATIENCE: Duration = Duration::from_secs(10);

/// Another archive, or the API of another node. Nothing that it says is trusted.
#[derive(Clone, PartialEq, Eq)]
pub enum Mirror {
    Archive(Location),
    Node(String),
}

impl Mirror {
    /// Takes a relative directory to be inside `base`.
    pub(super) fn within(&self, base: &Path) -> Self {
        match self {
            Self::Archive(location) => Self::Archive(location.within(base)),
            node => node.clone(),
        }
    }

    fn open(&self, genesis: &Genesis) -> io::Result<Box<dyn Source>> {
        Ok(match self {
            Self::Archive(location) => Box::new(ArchiveSource::open(location, genesis)?),
            Self::Node(url) => {
                Box::new(NodeSource::connect(url, PATIENCE).map_err(io::Error::other)?)
            }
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

/// It holds `None` for a mirror that could not be opened.
type Opened = OnceCell<Option<Box<dyn Source>>>;

/// The mirrors for the time of one epoch's check. Each is opened only once it is needed.
pub(super) struct Mirrors<'a> {
    genesis: &'a Genesis,
    each: Vec<(&'a Mirror, Opened)>,
}

impl<'a> Mirrors<'a> {
    pub fn new(mirrors: &'a [Mirror], genesis: &'a Genesis) -> Self {
        Self { genesis, each: mirrors.iter().map(|mirror| (mirror, OnceCell::new())).collect() }
    }

    pub fn sources(&self) -> impl Iterator<Item = &dyn Source> {
        self.each.iter().enumerate().filter_map(|(index, (mirror, source))| {
            let warn =
                |error: &_| tracing::warn!(index, %error, "cannot open an entry of mend_from");
            source.get_or_init(|| mirror.open(self.genesis).inspect_err(warn).ok()).as_deref()
        })
    }

    /// Gives an item that `is_right` for each of rising heights, from whichever mirror has one.
    /// `stream` asks a mirror for those from a height on. It ends once those that none has have used
    /// up its patience.
    pub fn supply<T>(
        &self,
        stream: impl Fn(&dyn Source, Height) -> Stream<'_, T>,
        is_right: impl Fn(Height, &T) -> bool,
    ) -> impl FnMut(Height) -> Option<T> {
        let (mut open, mut wasted) = (None::<(Height, Stream<'_, T>)>, Duration::ZERO);
        move |height| {
            if wasted >= PATIENCE {
                return None;
            }
            let began = Instant::now();
            let going_on = open.take().filter(|(next, _)| *next == height).map(|(_, it)| it);
            let anew = self.sources().map(|source| stream(source, height));
            let found = going_on.into_iter().chain(anew).find_map(|mut items| {
                let item = items.next()?.ok().filter(|item| is_right(height, item))?;
                open = Some((height.next(), items));
                Some(item)
            });
            if found.is_none() {
                wasted += began.elapsed();
            }
            found
        }
    }
}
