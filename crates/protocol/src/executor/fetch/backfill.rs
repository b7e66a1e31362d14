//! Fetches what a node that took a snapshot still lacks: older bodies, newest first since resends
//! look for those, and the genesis accounts, which auditors and empty nodes need from someone.

use std::ops::Range;
use std::time::Duration;

use keyturn_chain::{Height, decode};
use keyturn_ledger::Manifest;

use super::bodies::{Bodies, Fetched};
use super::peers::{Peers, Worth};
use crate::executor::{AppliedState, Chain, Failure, Output, Stop};
use crate::sync::Ask;
use keyturn_storage::{Proofs, SnapshotDraft};

/// A slice ends after this many bytes or bodies, and the next waits for [`PAUSE`]. So a consensus
/// task seldom finds the executor busy, and then not for long.
const SLICE_BYTES: usize = 256 << 10;
const SLICE_BODIES: usize = 64;
const PAUSE: Duration = Duration::from_millis(20);
/// Pending requests for old bodies.
const WINDOW: usize = 3;

#[derive(Default)]
pub(super) struct Backfill {
    body_blocks: Option<u64>,
    /// The heights whose bodies are wanted, or `None` if that is yet to be looked up.
    missing: Option<Range<Height>>,
    has_accounts: bool,
    accounts: Option<Accounts>,
    next_slice_at: Duration,
}

/// The genesis snapshot so far. It goes straight to disk, since it may be as large as the state.
struct Accounts {
    manifest: Manifest,
    draft: Box<dyn SnapshotDraft>,
    chunks: u32,
}

impl Backfill {
    pub fn new(body_blocks: Option<u64>) -> Self {
        Self { body_blocks, ..Self::default() }
    }

    /// The state has jumped, which leaves a new gap.
    pub fn reset(&mut self) {
        self.missing = None;
    }

    pub fn wants(&self, height: Height) -> bool {
        self.missing.as_ref().is_some_and(|missing| missing.contains(&height))
    }

    /// Does a slice if one is due. The state must be at the chain's last header.
    pub fn step(
        &mut self,
        (chain, applied_state): (&mut Chain, &AppliedState),
        peers: &mut Peers,
        bodies: &mut Bodies,
        out: &mut dyn FnMut(Output),
    ) -> Result<(), Stop> {
        // What is found damaged is missing again, so this is never done for good.
        self.has_accounts = chain.storage.snapshots().contains(&Height::GENESIS);
        if self.look_up(chain).is_empty() && self.has_accounts {
            return Ok(());
        }
        if peers.now() < self.next_slice_at {
            peers.wake_by(self.next_slice_at);
            return Ok(());
        }
        if self.store_bodies(chain, peers, bodies)? {
            chain.sync()?;
            self.next_slice_at = peers.now() + PAUSE;
            peers.wake_by(self.next_slice_at);
        }
        let missing = self.look_up(chain);
        bodies.plan(peers, (missing.start.0..missing.end.0).rev().map(Height), WINDOW);
        self.plan_accounts(applied_state, peers, out);
        Ok(())
    }

    fn look_up(&mut self, chain: &Chain) -> Range<Height> {
        let (extent, end) = (chain.storage.extent(), chain.height().next());
        let first = self.body_blocks.map_or(Height(1), |kept| end.back(kept).max(Height(1)));
        let first = first.max(chain.storage.headers_from());
        self.missing.insert(first..extent.earliest_body(chain.height())).clone()
    }

    /// Verifies and stores a slice of bodies, and says whether there was any.
    fn store_bodies(
        &self,
        chain: &mut Chain,
        peers: &mut Peers,
        bodies: &mut Bodies,
    ) -> Result<bool, Stop> {
        let missing = self.missing.clone().unwrap_or_default();
        let mut bytes = 0;
        for height in (missing.start.0..missing.end.0).rev().map(Height).take(SLICE_BODIES) {
            let Some(fetched) = bodies.take(height) else { break };
            let peer = fetched.peer;
            bytes += fetched.bytes.len().max(1);
            if let Some(lie) = Failure::lie(store(chain, height, fetched))? {
                bodies.disown(peers, peer, lie);
                break;
            }
            if bytes >= SLICE_BYTES {
                break;
            }
        }
        Ok(bytes > 0)
    }

    fn plan_accounts(
        &mut self,
        applied_state: &AppliedState,
        peers: &mut Peers,
        out: &mut dyn FnMut(Output),
    ) {
        if let Some(whole) = self.accounts.take_if(|held| held.chunks == held.manifest.chunks()) {
            out(Output::Job(applied_state.snapshots.finish(Height::GENESIS, whole.draft)));
        }
        // A job that runs now may be writing this very snapshot.
        if self.has_accounts || (self.accounts.is_none() && applied_state.snapshots.is_writing()) {
            return;
        }
        let ask = Ask::Part { height: Height::GENESIS, index: self.next_part() };
        peers.ask_once(ask, Height::GENESIS);
    }

    fn next_part(&self) -> u32 {
        self.accounts.as_ref().map_or(0, |accounts| accounts.chunks + 1)
    }

    /// Takes a part of the genesis snapshot.
    pub fn on_part(
        &mut self,
        (chain, applied_state): (&mut Chain, &AppliedState),
        now: Duration,
        index: u32,
        part: &[u8],
    ) -> Result<Worth, Failure> {
        let is_written = self.has_accounts || (index == 0 && applied_state.snapshots.is_writing());
        if is_written || index != self.next_part() {
            return Ok(Worth::Stale);
        }
        let accounts = if let Some(accounts) = &mut self.accounts {
            accounts.manifest.check_accounts(accounts.chunks, part)?;
            accounts.chunks += 1;
            accounts
        } else {
            let manifest: Manifest = decode(part)?;
            manifest.check(&applied_state.genesis, None)?;
            let draft = chain.storage.draft_snapshot(Height::GENESIS)?;
            self.accounts.insert(Accounts { manifest, draft, chunks: 0 })
        };
        accounts.draft.append(part)?;
        self.next_slice_at = now + PAUSE;
        Ok(Worth::Useful)
    }
}

fn store(chain: &mut Chain, height: Height, fetched: Fetched) -> Result<(), Failure> {
    chain.add_body(height, &decode(&fetched.bytes)?, fetched.certificate).map(drop)
}
