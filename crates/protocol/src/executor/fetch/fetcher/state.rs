//! Brings the state up to the last header, by bodies or by a snapshot.

use std::time::Duration;

use keyturn_chain::{Certificate, Height};
use keyturn_crypto::ProtocolVersion;
use keyturn_ledger::Hashed;
use keyturn_storage::Proofs;

use super::{Detour, Fetcher};
use crate::executor::applied_state::BlockLoad;
use crate::executor::fetch::fetched::Offered;
use crate::executor::fetch::snapshot;
use crate::executor::loading::IN_USE_BYTES;
use crate::executor::{AppliedState, BLOCK_WORK, Chain, Failure, StartStep, Stop};
use crate::sync::Ask;

/// The work that is replayed between two looks at the executor's inputs.
const SLICE_WORK: u64 = 10_000;
/// A snapshot must save this many times the least work between two. That is about the bodies that may
/// already be fetched, and more than the chain gains while one comes, so a second is never worth it.
const SAVED_INTERVALS: u64 = 4;
/// About what a transfer adds to a body.
const BODY_BYTES_A_WORK: u64 = 256;
/// When no peer has given the next body for this long, a snapshot may lead past it.
const STUCK: Duration = Duration::from_secs(2);

impl Fetcher {
    /// Two states might not fit in memory, so one that is far behind is freed while the other comes, and
    /// loaded again if that fails.
    pub(super) fn make_room(&mut self, chain: &Chain, applied_state: &mut AppliedState) {
        if self.snapshot.is_restoring()
            && applied_state.so_far().is_some()
            && self.worthwhile_snapshot(chain, applied_state).is_some()
        {
            if self.may_leave_its_load(applied_state) {
                self.detour = Detour::Taken;
            }
            applied_state.unload().into_iter().for_each(|it| self.snapshot.reuse(it));
            self.load_tried_from = None;
        }
    }

    /// Takes the state of a finished snapshot, or loads one if there is none.
    pub(super) fn exchange_state(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
    ) -> Result<(), Stop> {
        let restored = self.snapshot.finish(chain, self.peers.now())?;
        let has_left = self.detour == Detour::Taken && !self.snapshot.is_restoring();
        if has_left || applied_state.height().is_some() {
            self.detour = Detour::Over;
        }
        if let Some(state) = restored {
            tracing::info!(height = state.height().0, "restored the state from a snapshot");
            applied_state.install(chain, state)?;
            self.backfill.reset();
        } else if self.snapshot.is_restoring() {
            return Ok(());
        } else if applied_state.awaits_mending {
            if chain.storage.damage().is_none() {
                applied_state.load(chain);
            }
        } else if applied_state.base().is_none() && chain.is_usable() {
            let headers_from = Some(chain.storage.headers_from());
            if std::mem::replace(&mut self.load_tried_from, headers_from) != headers_from {
                applied_state.load(chain);
            }
        }
        Ok(())
    }

    pub(super) fn may_leave_its_load(&self, applied_state: &AppliedState) -> bool {
        matches!(self.detour, Detour::Open | Detour::Offered(_))
            && applied_state.start_step().is_some_and(|step| step != StartStep::Snapshot)
    }

    /// Whether peers offer a snapshot that is worth more than the bodies before it.
    fn is_snapshot_offered(&self, chain: &Chain, applied_state: &AppliedState) -> bool {
        let lowest = self.worthwhile_snapshot(chain, applied_state);
        lowest.is_some_and(|lowest| snapshot::choose(chain, &self.peers, lowest).is_some())
    }

    /// Whether the load is about to be left. Bodies would only take the link from the snapshot.
    pub(super) fn expects_snapshot(&mut self, chain: &Chain, applied_state: &AppliedState) -> bool {
        let now = self.peers.now();
        if self.detour == Detour::Open
            && self.may_leave_its_load(applied_state)
            && self.is_snapshot_offered(chain, applied_state)
        {
            self.detour = Detour::Offered(now + STUCK);
        }
        matches!(self.detour, Detour::Offered(until) if now < until)
    }

    /// Does a slice of the load or the replay, and says whether more can be done at once.
    pub(super) fn advance_state(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
    ) -> Result<bool, Stop> {
        self.is_held_by_damage &= chain.storage.damage().is_some();
        let advanced = if applied_state.is_loading() {
            applied_state.load_some(chain).map(|()| true)
        } else if self.is_held_by_damage {
            Ok(false)
        } else if applied_state.start_step() == Some(StartStep::Headers) {
            self.await_headers(chain, applied_state)
        } else if applied_state.awaits_after().is_some() {
            self.load_missed(chain, applied_state)
        } else {
            self.replay(chain, applied_state)
        };
        match advanced {
            Err(stop) if chain.can_mend(&stop) => {
                tracing::warn!("the node goes on once a peer has mended this: {stop}");
                self.is_held_by_damage = true;
                Ok(false)
            }
            advanced => advanced,
        }
    }

    /// The lowest height from which a snapshot takes fewer bytes than the bodies that lead there, if
    /// the chain has reached that.
    pub(super) fn worthwhile_snapshot(
        &self,
        chain: &Chain,
        applied_state: &AppliedState,
    ) -> Option<Height> {
        let by_length = BLOCK_WORK + self.bodies.usual_bytes() as u64 / BODY_BYTES_A_WORK;
        let block_work = match applied_state.last_block {
            BlockLoad { work, is_long: true } if super::has_lean_bodies(chain) => work,
            // No transfer takes under half of the usual bytes. A start has no other measure at first.
            BlockLoad { work, .. } => by_length.max(work / 2),
        };
        let Some((height, size)) = applied_state.so_far() else { return Some(Height::GENESIS) };
        // The node has most of the references. Up to version 6 it must still write them all again.
        let is_shared = chain.schedule().committee_at(chain.height()).version > ProtocolVersion::V6;
        let bytes = size.bytes - if is_shared { size.reference_bytes } else { 0 };
        let saved = SAVED_INTERVALS.saturating_mul(applied_state.snapshots.least_work);
        let blocks = (bytes / BODY_BYTES_A_WORK).saturating_add(saved) / block_work;
        (chain.height().since(height) > blocks).then(|| height.next() + blocks)
    }

    pub(super) fn is_stuck(&mut self, chain: &Chain, applied_state: &AppliedState) -> bool {
        let now = self.peers.now();
        let needed = applied_state.base().map(Height::next).filter(|next| *next <= chain.height());
        let is_coming = |height: &Height| {
            self.bodies.length_of(*height).is_some()
                || self.peers.arriving().filter_map(Ask::bodies).any(|asked| asked.contains(height))
        };
        let same = self.waiting.as_ref().filter(|(at, _)| Some(*at) == needed && !is_coming(at));
        let same = same.copied();
        self.waiting = same.or(needed.map(|height| (height, now)));
        let Some((_, since)) = self.waiting else { return false };
        if now < since + STUCK {
            self.peers.wake_by(since + STUCK);
        }
        now >= since + STUCK
    }

    /// Redoing the missed blocks is far quicker than replaying them, but only a load can.
    fn await_headers(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
    ) -> Result<bool, Stop> {
        let is_behind = applied_state.base() < Some(chain.height());
        match self.awaits_headers_until.filter(|until| !is_behind && self.peers.now() < *until) {
            Some(until) => self.peers.wake_by(until),
            None => return applied_state.load_some(chain).map(|()| true),
        }
        Ok(false)
    }

    /// Gives the load a slice of the missed bodies, and says whether more can be done at once. It
    /// ends the load if no peer gives the next body, or if only that leads to a snapshot.
    fn load_missed(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
    ) -> Result<bool, Stop> {
        let mut work = 0;
        while let Some((height, size)) = applied_state.awaits_after()
            && (self.may_leave_its_load(applied_state)
                || !self.is_snapshot_offered(chain, applied_state))
        {
            match self.bodies.take(height.next()) {
                Some(fetched) => {
                    work += self.apply(fetched, |body, certificate| {
                        applied_state.load_fetched(chain, height.next(), body, certificate)
                    })?;
                }
                None if self.bodies.length_of(height.next()).is_some() => return Ok(false),
                None if applied_state.has_loaded_enough() => break,
                None if self.peers.sources().all(|(_, source)| source.claim <= height) => {
                    // Its first links may be yet to come, or be made anew under a later committee.
                    let now = self.peers.now();
                    let is_early = |until: &_| now < *until && size.reference_bytes >= IN_USE_BYTES;
                    let Some(until) = self.awaits_headers_until.filter(is_early) else { break };
                    self.peers.wake_by(until);
                    return Ok(false);
                }
                None if self.is_stuck(chain, applied_state) => break,
                None => return Ok(false),
            }
            if work >= SLICE_WORK {
                return Ok(true);
            }
        }
        applied_state.load_some(chain).map(|()| true)
    }

    /// Returns the work that `apply` did. A peer whose body it refuses is asked no more.
    fn apply(
        &mut self,
        Offered { peer, body, certificate, .. }: Offered,
        apply: impl FnOnce(Hashed, Option<Certificate>) -> Result<u64, Failure>,
    ) -> Result<u64, Stop> {
        let mut work = 0;
        let applied = body.map_err(Failure::from).and_then(|it| apply(it, certificate));
        if let Some(lie) = Failure::lie(applied.map(|done| work = done))? {
            self.bodies.disown(&mut self.peers, peer, lie);
        }
        Ok(work)
    }

    /// Applies the bodies that are at hand, and says whether it left some for the next slice.
    fn replay(
        &mut self,
        chain: &mut Chain,
        applied_state: &mut AppliedState,
    ) -> Result<bool, Stop> {
        let mut work = 0;
        while work < SLICE_WORK {
            let Some(height) = applied_state.height().map(Height::next) else { return Ok(false) };
            if let Some(fetched) = self.bodies.take(height) {
                work += self.apply(fetched, |body, certificate| {
                    applied_state.replay_fetched(chain, height, body, certificate)
                })?;
            } else if applied_state.next_stored().is_some() {
                work += applied_state.replay_stored(chain, height)?;
                if applied_state.next_stored().is_none() {
                    return Ok(true);
                }
            } else {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
