//! Fetches what a node that took a snapshot still lacks: older bodies, newest first since resends
//! look for those, and the genesis accounts, which auditors and empty nodes need from someone. It also
//! fetches the signatures that a node left out to catch up sooner.
//!
//! It passes over bodies that no peer offers, and takes one without its signatures only where no
//! peer offers those. Last come the bodies that only its archive needs.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use keyturn_chain::{Height, decode};
use keyturn_ledger::Manifest;

use super::bodies::Bodies;
use super::fetched::Offered;
use super::peers::{Peers, Worth};
use super::stocks;
use crate::Purpose;
use crate::executor::{AppliedState, Chain, Failure, Output, Stop};
use crate::sync::{Ask, Copies};
use keyturn_storage::{KeptBlocks, Missing, Proofs, SnapshotDraft, Stock, within, without};

/// A slice ends after this many bytes or bodies, and the next waits for [`PAUSE`]. So a consensus
/// task seldom finds the executor busy, and then not for long.
const SLICE_BYTES: usize = 256 << 10;
const SLICE_BODIES: usize = 64;
const PAUSE: Duration = Duration::from_millis(20);
/// Liars can keep a node in a backlog for good, so signatures wait no longer than this.
const MAX_DELAY: Duration = Duration::from_secs(45);
/// See [`Pace`].
const LONG_BYTES: usize = 1 << 20;
/// A block of about [`LONG_BYTES`] without long signatures.
const HEAVY_WORK: u64 = 8000;
const BLOCKS_A_BODY: usize = 4;
const BYTES_A_BLOCK: RangeInclusive<usize> = 512 << 10..=3 << 19;
/// With no block for this long, it waits for none.
const QUIET: Duration = Duration::from_secs(3);
/// Pending requests for old bodies.
const WINDOW: usize = 3;

pub(super) struct Backfill {
    kept: KeptBlocks,
    /// The newest run of heights that it lacks and that peers offer.
    missing: Range<Height>,
    copies: Copies,
    has_accounts: bool,
    accounts: Option<Accounts>,
    next_slice_at: Duration,
    wants_signatures: bool,
    /// Since when some body has lacked its signatures.
    unsigned_since: Option<Duration>,
    /// Whether it lacks only the signatures of the newest of those.
    is_refill: bool,
    /// Whether the chain's last block had many transfers.
    is_under_load: bool,
    pace: Pace,
}

/// When a voter stores a long body, or its signatures: just after a block, when consensus needs the
/// executor least, and once in four blocks, within bounds on the bytes. A whole wave of validators does this at
/// once, while the next wave is down (journal/lean-bodies.md).
#[derive(Default)]
struct Pace {
    height: Height,
    /// What later blocks have yet to make up for, of the last body.
    owed_bytes: usize,
    bytes_a_block: usize,
    quiet_at: Duration,
}

impl Pace {
    /// Returns whether `height` is new. Its block `is_busy` if that is long too.
    fn note(&mut self, height: Height, is_busy: bool, now: Duration) -> bool {
        let is_new = std::mem::replace(&mut self.height, height) < height;
        if is_new {
            // An overloaded chain has an empty block now and then.
            let left = self.owed_bytes.saturating_sub(self.bytes_a_block);
            self.owed_bytes = if is_busy { left } else { left / 2 };
            self.quiet_at = now + QUIET;
        }
        is_new
    }

    fn take_turn(&mut self, bytes: usize, is_after_a_block: bool, is_idle: bool) -> bool {
        let is_due = (is_after_a_block && self.owed_bytes == 0) || is_idle;
        if is_due {
            self.owed_bytes = bytes;
            self.bytes_a_block =
                bytes.div_ceil(BLOCKS_A_BODY).clamp(*BYTES_A_BLOCK.start(), *BYTES_A_BLOCK.end());
        }
        is_due
    }
}

/// The genesis snapshot so far. It goes straight to disk, since it may be as large as the state.
struct Accounts {
    manifest: Manifest,
    draft: Box<dyn SnapshotDraft>,
    chunks: u32,
}

impl Backfill {
    pub fn new(kept: KeptBlocks) -> Self {
        let (missing, copies, next_slice_at, wants_signatures, is_refill, pace) =
            Default::default();
        Self {
            kept,
            missing,
            copies,
            has_accounts: false,
            accounts: None,
            next_slice_at,
            wants_signatures,
            unsigned_since: None,
            is_refill,
            is_under_load: false,
            pace,
        }
    }

    /// The state has jumped, which leaves a new gap.
    pub fn reset(&mut self) {
        self.missing = Range::default();
    }

    pub fn wants(&self, height: Height) -> bool {
        self.missing.contains(&height)
    }

    /// All that it [wants](Self::wants).
    pub fn heights(&self) -> Range<u64> {
        self.missing.start.0..self.missing.end.0
    }

    pub fn takes_unsigned(&self, height: Height) -> bool {
        self.copies == Copies::Any && self.wants(height)
    }

    /// Does a slice if one is due. The state must be at the chain's last header.
    pub fn step(
        &mut self,
        (chain, applied_state): (&mut Chain, &AppliedState),
        peers: &mut Peers,
        (bodies, purpose): (&mut Bodies, Purpose),
        out: &mut dyn FnMut(Output),
    ) -> Result<(), Stop> {
        let is_overdue = self.unsigned_since.is_some_and(|since| peers.now() >= since + MAX_DELAY);
        self.wants_signatures = purpose != Purpose::Hurrying || is_overdue;
        self.is_under_load = applied_state.last_block.work >= HEAVY_WORK;
        let is_busy = applied_state.last_block.is_long || self.is_under_load;
        let is_after_a_block = self.pace.note(chain.height(), is_busy, peers.now());
        // What is found damaged is missing again, so this is never done for good.
        self.has_accounts = chain.storage.snapshots().contains(&Height::GENESIS);
        if self.look_up(chain, peers).is_empty() && self.has_accounts {
            return Ok(());
        }
        if peers.now() < self.next_slice_at {
            peers.wake_by(self.next_slice_at);
            return Ok(());
        }
        let bytes = bodies.length_of(self.missing.end.back(1)).unwrap_or_default();
        // A chain that has stopped with a backlog may have done so for want of bandwidth.
        let idle_at = if purpose == Purpose::Hurrying { Duration::MAX } else { self.pace.quiet_at };
        if self.is_paced(purpose)
            && bytes > LONG_BYTES
            && !self.pace.take_turn(bytes, is_after_a_block, peers.now() >= idle_at)
        {
            peers.wake_by(idle_at);
            return Ok(());
        }
        if self.store_bodies(chain, peers, bodies)? {
            chain.sync()?;
            self.next_slice_at = peers.now() + PAUSE;
            peers.wake_by(self.next_slice_at);
        }
        let missing = self.look_up(chain, peers);
        let (window, ahead) = match self.is_paced(purpose) {
            true => (1, (LONG_BYTES / bodies.usual_bytes()).max(1)),
            false => (WINDOW, usize::MAX),
        };
        let heights = (missing.start.0..missing.end.0).rev().map(Height).take(ahead);
        bodies.plan(peers, heights, self.copies, window);
        self.plan_accounts(applied_state, peers, out);
        Ok(())
    }

    fn look_up(&mut self, chain: &Chain, peers: &mut Peers) -> Range<Height> {
        let mut kept = chain.storage.missing(self.kept, chain.height());
        self.unsigned_since =
            self.unsigned_since.or(Some(peers.now())).filter(|_| !kept.signatures.is_empty());
        if !self.wants_signatures {
            kept.signatures.clear();
        }
        let run = newest_offered(kept, chain, peers).or_else(|| {
            newest_offered(self.wants_signatures.then(|| lacking_for_archive(chain))?, chain, peers)
        });
        let (run, copies) = run.unwrap_or_default();
        (self.missing, self.copies) = (Height(run.start)..Height(run.end), copies);
        self.is_refill = !run.is_empty() && chain.storage.stock().bodies.contains(&(run.end - 1));
        self.missing.clone()
    }

    fn is_paced(&self, purpose: Purpose) -> bool {
        (self.is_refill || self.is_under_load) && purpose != Purpose::Following
    }

    /// Verifies and stores a slice of bodies, and says whether there was any.
    fn store_bodies(
        &self,
        chain: &mut Chain,
        peers: &mut Peers,
        bodies: &mut Bodies,
    ) -> Result<bool, Stop> {
        let missing = self.missing.clone();
        let mut bytes = 0;
        for height in (missing.start.0..missing.end.0).rev().map(Height).take(SLICE_BODIES) {
            let Some(fetched) = bodies.take(height) else { break };
            let peer = fetched.peer;
            bytes += fetched.bytes.max(1);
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
            accounts.manifest.check_chunk(accounts.chunks, part)?;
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

/// What its archive wants, and the disk has yet to get.
fn lacking_for_archive(chain: &Chain) -> Missing {
    let (wanted, held) = (chain.storage.wanted_for_archive(), chain.storage.stock());
    let checked = chain.storage.headers_from().0..u64::MAX;
    Missing {
        bodies: without(within(&wanted.bodies, checked.clone()), held.bodies.iter()),
        signatures: without(within(&wanted.signatures, checked), held.signed.iter()),
    }
}

/// The newest run of what is missing that peers offer.
fn newest_offered(
    Missing { bodies, signatures }: Missing,
    chain: &Chain,
    peers: &mut Peers,
) -> Option<(Range<u64>, Copies)> {
    let all = &bodies | &signatures;
    let heights = all.first().zip(all.last()).map(|(first, last)| first.start..last.end)?;
    // A start executes the bodies that follow a snapshot, and needs their signatures for that.
    let never_executed = 0..chain.storage.oldest_snapshot().unwrap_or_default().0;
    let may_be_unsigned = within(&bodies, never_executed);
    let newest = |Stock { bodies, signed }: &Stock| {
        let with_signatures = all.intersection(signed).last().map(|it| (it, Copies::Signed));
        let without = || may_be_unsigned.intersection(bodies).last().map(|it| (it, Copies::Any));
        with_signatures.or_else(without)
    };
    let trusted = peers.sources().filter(|it| peers.is_trusted(it.0)).map(|it| it.1);
    let trusted = stocks::offered(trusted, heights.clone());
    let anyone = || stocks::offered(peers.sources().map(|it| it.1), heights);
    // A peer that offers what it never gives must not hold up what others have.
    let run = newest(&trusted).or_else(|| newest(&anyone()));
    if !stocks::covers(&trusted.signed, &all) {
        stocks::refresh(peers);
    }
    run
}

fn store(chain: &mut Chain, height: Height, fetched: Offered) -> Result<(), Failure> {
    chain.add_body(height, &fetched.body?, fetched.certificate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signatures_keep_up_with_a_quarter_of_the_load_up_to_a_bound_and_come_faster_once_those_are_empty()
     {
        let mib_in_400_blocks = |mib: usize, is_busy| {
            let mut pace = Pace::default();
            let stores = |height: &u64| {
                let is_new = pace.note(Height(*height), is_busy, Duration::ZERO);
                pace.take_turn(mib << 20, is_new, false)
            };
            (1..=400).filter(stores).count() * mib
        };
        assert_eq!([2, 5, 12, 24].map(|mib| mib_in_400_blocks(mib, true)), [200, 500, 600, 600]);
        assert_eq!(mib_in_400_blocks(20, false), 2000);
    }
}
