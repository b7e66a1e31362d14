//! Chooses a snapshot that peers hold, and builds a state from it.
//!
//! Each verified part is stored as it comes. After a restart those are checked again like a peer's,
//! so the disk need not have kept any of them, and only the rest are asked for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keyturn_chain::{Height, decode};
use keyturn_ledger::{Remains, Restore, State};

use super::peers::{Peers, Worth};
use crate::executor::{AppliedState, Chain, Failure, Stop};
use crate::sync::Ask;

/// How many peers are asked which snapshots they hold.
const SURVEYED: usize = 12;
/// The wait after a survey that found nothing.
const REST: Duration = Duration::from_secs(1);
/// A snapshot of which nothing has come for this long is given up.
const STALL: Duration = Duration::from_secs(6);
/// And one whose header has not come for this long.
const UNPROVEN: Duration = Duration::from_secs(1);
/// How many stored chunks are checked between two looks at the executor's inputs.
const STORED_A_SLICE: usize = 8;

#[derive(Debug)]
pub(super) enum Snapshot {
    Resting { until: Duration },
    Surveying,
    Fetching(Box<Fetching>),
}

#[derive(Debug)]
pub(super) struct Fetching {
    height: Height,
    /// `None` until the manifest is in.
    restore: Option<Restore>,
    /// The chunks that the disk may have of an earlier try, and that are yet to be looked for there.
    stored: Range<u32>,
    /// Those that the node's own state has given, and that the disk has yet to get.
    reused: Vec<u32>,
    progress_at: Duration,
}

impl Snapshot {
    pub const IDLE: Self = Self::Resting { until: Duration::ZERO };

    /// Whether a manifest has been verified, and its chunks are coming.
    pub fn is_restoring(&self) -> bool {
        matches!(self, Self::Fetching(fetching) if fetching.restore.is_some())
    }

    /// Takes what it can from the state that has made room for it.
    pub fn reuse(&mut self, earlier: Remains) {
        if let Self::Fetching(fetching) = self
            && let Some(restore) = &mut fetching.restore
        {
            fetching.reused = restore.reuse(earlier);
        }
    }

    /// Works toward a snapshot from the height `wanted` on. One that is under way goes on for as long as
    /// it is not below the state's `next` height.
    pub fn plan(&mut self, chain: &Chain, next: Height, peers: &mut Peers, wanted: Option<Height>) {
        let (now, lowest, is_wanted) = (peers.now(), wanted.unwrap_or(next), wanted.is_some());
        match self {
            Self::Resting { .. } if !is_wanted => {}
            Self::Resting { until } if now < *until => peers.wake_by(*until),
            Self::Resting { .. } => {
                let mut asked = BTreeSet::new();
                while asked.len() < SURVEYED
                    && let Some(peer) =
                        peers.ask_among(Ask::Holdings, lowest, |peer| !asked.contains(&peer))
                {
                    asked.insert(peer);
                    *self = Self::Surveying;
                }
            }
            Self::Surveying if peers.is_pending(&Ask::Holdings) => {}
            Self::Surveying => {
                let chosen = choose(chain, peers, lowest).filter(|_| is_wanted);
                *self = chosen.map_or(Self::Resting { until: now + REST }, |height| {
                    Self::Fetching(Box::new(Fetching {
                        height,
                        restore: None,
                        stored: 0..0,
                        reused: Vec::new(),
                        progress_at: now,
                    }))
                });
                self.plan(chain, next, peers, wanted);
            }
            Self::Fetching(fetching) => {
                // Until a manifest is in, later peers may show that the choice was a poor one.
                fetching.restore.take_if(|_| !chain.can_hold_state(fetching.height));
                if fetching.restore.is_none() {
                    fetching.height = choose(chain, peers, lowest).unwrap_or(fetching.height);
                }
                if fetching.height < next || !fetching.plan(chain, peers) {
                    // The pause lets a state that was freed come back before the next choice.
                    *self = Self::IDLE;
                    peers.wake_by(now);
                }
            }
        }
    }

    pub fn on_part(
        &mut self,
        (chain, applied_state): (&mut Chain, &AppliedState),
        now: Duration,
        (height, index): (Height, u32),
        part: &[u8],
    ) -> Result<Worth, Failure> {
        let Self::Fetching(fetching) = self else { return Ok(Worth::Stale) };
        match (&mut fetching.restore, index.checked_sub(1)) {
            _ if fetching.height != height || !chain.can_hold_state(height) => {
                return Ok(Worth::Stale);
            }
            (None, None) => {
                let header = chain.header_of_state(height)?;
                let restore = Restore::new(&applied_state.genesis, decode(part)?, header.as_ref())?;
                let chunks = restore.manifest().chunks();
                tracing::info!(height = height.0, chunks, "fetching a snapshot");
                fetching.reused.clear();
                fetching.stored =
                    if chain.storage.download() == Some(height) { 0..chunks } else { 0..0 };
                fetching.restore = Some(restore.keeping_keys_in(chain.storage.key_store()));
                chain.storage.put_downloaded_part(height, index, part)?;
            }
            (Some(restore), Some(chunk)) if restore.missing().any(|missing| missing == chunk) => {
                restore.add(chunk, part)?;
                chain.storage.put_downloaded_part(
                    height,
                    index,
                    &restore.to_stored(chunk, part)?,
                )?;
            }
            _ => return Ok(Worth::Stale),
        }
        fetching.progress_at = now;
        Ok(Worth::Useful)
    }

    /// The state, once every part is in. Those then are its snapshot on the disk.
    pub fn finish(&mut self, chain: &mut Chain, now: Duration) -> Result<Option<State>, Stop> {
        let Self::Fetching(fetching) = self else { return Ok(None) };
        let Some(restore) = fetching.restore.take_if(|it| it.is_complete()) else {
            return Ok(None);
        };
        let held = chain.storage.held_runs();
        for &chunk in &fetching.reused {
            let part = restore.reused_part(chunk, &held);
            chain.storage.put_downloaded_part(fetching.height, chunk + 1, &part)?;
        }
        *self = Self::Resting { until: now + REST };
        let parts = 1 + restore.manifest().chunks();
        let refused = |error: &_| tracing::error!("a verified snapshot is not usable: {error}");
        let state = restore.finish().inspect_err(refused).ok();
        let Some(state) = state.filter(|it| chain.can_hold_state(it.height())) else {
            return Ok(None);
        };
        chain.sync()?;
        chain.storage.finish_download(state.height(), parts)?;
        Ok(Some(state))
    }
}

impl Fetching {
    /// Asks for the missing parts, and says whether there is still hope of them.
    fn plan(&mut self, chain: &Chain, peers: &mut Peers) -> bool {
        let height = self.height;
        if height <= chain.height() && !chain.can_hold_state(height) {
            // The check of the past has yet to reach its header, which is no fault of its holders.
            self.progress_at = peers.now();
            return true;
        }
        if let Some(restore) = self.restore.as_mut().filter(|_| !self.stored.is_empty()) {
            let read = |at: u32| Some((at, chain.storage.downloaded_part(at + 1).ok()??));
            for (at, part) in self.stored.by_ref().filter_map(read).take(STORED_A_SLICE) {
                if let Err(error) = restore.add_stored(at, &part) {
                    tracing::debug!(%error, "a stored chunk has to be fetched again");
                }
            }
            self.progress_at = peers.now();
            peers.wake_by(peers.now());
            return true;
        }
        if peers.arriving().any(|ask| matches!(ask, Ask::Part { height: of, .. } if *of == height))
        {
            self.progress_at = peers.now();
        }
        let deadline = self.progress_at + if height > chain.height() { UNPROVEN } else { STALL };
        if peers.now() >= deadline {
            peers.doubt(|source| source.snapshots().contains(&height));
            return false;
        }
        peers.wake_by(deadline);
        let parts: Vec<_> = match &self.restore {
            Some(restore) => restore.missing().map(|chunk| chunk + 1).collect(),
            None if height <= chain.height() => vec![0],
            None => Vec::new(),
        };
        for ask in parts.into_iter().map(|index| Ask::Part { height, index }) {
            if !peers.ask_once(ask, height) {
                break;
            }
        }
        peers.anyone_suits(&Ask::Part { height, index: 0 }, height)
    }
}

/// The newest snapshot from `lowest` on that is about as widely held as any. So a few peers cannot
/// lead the node to one that only they offer. Among those, one that the node has begun to fetch comes first.
pub(super) fn choose(chain: &Chain, peers: &Peers, lowest: Height) -> Option<Height> {
    let among = |only_trusted: bool| {
        let mut holders = BTreeMap::<Height, usize>::new();
        let sources = peers.sources().filter(|(peer, _)| !only_trusted || peers.is_trusted(*peer));
        for (_, source) in sources {
            let offered: BTreeSet<_> = source.snapshots().iter().collect();
            for &&height in offered.iter().filter(|&&&at| (lowest..=source.claim).contains(&at)) {
                *holders.entry(height).or_default() += 1;
            }
        }
        let most = *holders.values().max()?;
        holders.retain(|_, count| 2 * *count > most);
        let begun = chain.storage.download().filter(|it| holders.contains_key(it));
        begun.or(holders.into_keys().next_back())
    };
    among(true).or_else(|| among(false))
}
