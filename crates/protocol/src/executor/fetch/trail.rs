//! Follows the changes of committee ahead of the stored chain, as a light client would, to a proven
//! tip. If that is far, the chain skips there.
//!
//! A liar may be alone in holding the proven tip, but a quorum holds the tip's parent. So nothing that
//! is fetched here depends on the tip itself, unless the node is required to have that very block.
//!
//! Nothing of this is stored. A handover's seal may be forged with old keys and still lead to a true
//! committee, so only the hashes of the headers around it can show that it is the true one.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use keyturn_chain::{
    Certificate, Checkpoint, Committee, Evidence, Handover, Header, Height, History, Rejection,
    Schedule, TrustAnchor, Verified,
};
use rayon::prelude::*;

use super::fork;
use super::peers::{Peers, Worth};
use super::queues::{Order, Queue, Wanted};
use crate::Peer;
use crate::executor::{Chain, Failure, Landing, Stop};
use crate::sync::{Ask, EpochStartProof};

/// From this many epochs behind on, fetching them side by side pays for the extra round trip.
const FAR_EPOCHS: u64 = 4;
/// Pending requests, once a reply has shown that more handovers follow.
const WINDOW: u64 = 16;
/// Seals of this many signers are worth checking on other threads.
const PARALLEL_SIGNERS: usize = 32;

#[derive(Debug)]
pub(super) struct Trail {
    skip_blocks: u64,
    /// `None` while the committee of the checkpoint is unknown.
    schedule: Option<Arc<Schedule>>,
    /// The highest header that is verified or trusted.
    proven: Option<Header>,
    /// Whether a reply has stopped short of its sender's tip, and none has reached one since.
    has_more: bool,
    /// Whether a peer has shown that it holds the proven header, or its parent if that is enough.
    is_confirmed: bool,
    handovers: Queue<Handover>,
}

impl Trail {
    /// Starts at the chain's newest committee, or at the checkpoint or anchor that is ahead of it.
    pub fn new(chain: &Chain, skip_blocks: u64) -> Result<Self, Stop> {
        let is_ahead = |height| height > chain.height();
        let anchor = chain.trusted.tied_anchor().filter(|anchor| is_ahead(anchor.header.height));
        let schedule = match (anchor, chain.trusted.checkpoint) {
            (Some(anchor), _) => {
                Some(Arc::new(chain.schedule().starting_at_anchor(anchor).map_err(Stop::Schedule)?))
            }
            (None, Some(checkpoint)) if is_ahead(checkpoint.height) => None,
            // The chain has met the checkpoint, and an anchor ahead of it must lie on the trail.
            (None, _) => Some(chain.schedule().clone()),
        };
        let proven = anchor.map(|anchor| anchor.header.clone());
        Ok(Self {
            skip_blocks,
            schedule,
            proven,
            has_more: false,
            is_confirmed: false,
            handovers: Queue::default(),
        })
    }

    pub fn schedule(&self) -> Option<&Schedule> {
        self.schedule.as_deref()
    }

    fn proven(&self) -> Height {
        self.proven.as_ref().map_or(Height::GENESIS, |header| header.height)
    }

    /// The highest block that may be waited for: the proven header's parent, or that header itself
    /// if it is required.
    fn dependable(&self, chain: &Chain) -> Option<Checkpoint> {
        let tip = self.proven.as_ref()?;
        Some(match chain.required() {
            Some(required) if required.block.height >= tip.height => Checkpoint::of(tip),
            _ => Checkpoint { height: tip.height.back(1), hash: tip.parent },
        })
    }

    fn dependable_height(&self, chain: &Chain) -> Height {
        self.dependable(chain).map_or(Height::GENESIS, |block| block.height)
    }

    /// Whether whole epochs are known to be missing.
    pub fn is_far(&self, chain: &Chain) -> bool {
        chain.epochs().of(self.proven()) > chain.open_epoch()
    }

    /// Whether more handovers are known to exist, and are on their way.
    pub fn is_following(&self, peers: &Peers) -> bool {
        let next = self.next_number();
        self.has_more
            && peers
                .pending()
                .any(|ask| matches!(*ask, Ask::Handovers { first } if u64::from(first) >= next))
    }

    /// The epochs to fetch whole. They wait for the trail's end, since a skip may spare them.
    pub fn whole_epochs(&self, chain: &Chain) -> Range<u64> {
        let first = chain.first_untouched_epoch();
        let is_wanted = chain.is_usable() && !self.has_more;
        first..if is_wanted { chain.epochs().of(self.proven()).max(first) } else { first }
    }

    pub fn plan(&mut self, chain: &Chain, peers: &mut Peers) {
        self.keep_up_with(chain);
        let Some(schedule) = &self.schedule else {
            let height =
                chain.trusted.checkpoint.expect("only a checkpoint lacks a committee").height;
            peers.ask_once(Ask::NextCommittee { height }, height);
            return;
        };
        let per_reply = Queue::<Handover>::per_reply(schedule.newest());
        let (next, window) = (self.next_number(), if self.has_more { WINDOW } else { 1 });
        let numbers = next..next + window * per_reply;
        let wanted = Wanted { numbers, order: Order::Rising, per_reply, window: window as usize };
        self.handovers.ask(peers, self.claim_worth_asking(chain), &wanted);
        if let Some(Checkpoint { height, .. }) = self.target(chain) {
            peers.ask_once(Ask::EpochStart { height }, height);
        }
    }

    /// Starts again from the chain, if that has overtaken the trail or has gone another way.
    fn keep_up_with(&mut self, chain: &Chain) {
        let (Some(own), None) = (&self.schedule, chain.required()) else { return };
        let newest = chain.schedule().newest();
        let is_on_trail = own.committee(newest.number).is_some_and(|it| it.hash() == newest.hash());
        if !is_on_trail {
            self.schedule = Some(chain.schedule().clone());
            (self.proven, self.has_more, self.handovers) = (None, false, Queue::default());
        }
    }

    fn next_number(&self) -> u64 {
        self.schedule().map_or(0, |schedule| u64::from(schedule.newest().number) + 1)
    }

    fn claim_worth_asking(&self, chain: &Chain) -> Height {
        let is_unconfirmed = |height| !self.is_confirmed || self.proven() < height;
        match chain.required().filter(|_| chain.is_cut_off()).map(|required| required.block.height)
        {
            Some(required) if is_unconfirmed(required) => required,
            _ if self.has_more => self.dependable_height(chain),
            _ => chain.height().max(self.proven()) + FAR_EPOCHS * chain.epochs().0,
        }
    }

    /// The block to whose epoch the chain should skip, if it should. The tip is only a second
    /// choice, for a chain that has another way on.
    fn target(&self, chain: &Chain) -> Option<Checkpoint> {
        let tip = self.proven.as_ref().filter(|_| !self.has_more)?;
        // The start of the open epoch is worth having only for a chain that lacks its tree of epochs.
        let lowest = chain.open_epoch() + u64::from(!chain.is_cut_off());
        let is_worth_it = |Checkpoint { height, .. }: &Checkpoint| {
            let is_ahead = chain.epochs().of(*height) >= lowest;
            let is_due = chain.is_cut_off() || height.since(chain.height()) >= self.skip_blocks;
            is_ahead && is_due && chain.required().is_none_or(|it| it.block.height <= *height)
        };
        [self.dependable(chain)?, Checkpoint::of(tip)].into_iter().find(is_worth_it)
    }

    /// Takes the answer to [`Ask::NextCommittee`].
    pub fn on_checkpoint(
        &mut self,
        chain: &Chain,
        (header, committee): (Header, Committee),
    ) -> Result<Worth, Failure> {
        if self.schedule.is_some() {
            return Ok(Worth::Stale);
        }
        chain.refuse_if_excluded(Checkpoint::of(&header))?;
        if chain.trusted.checkpoint != Some(Checkpoint::of(&header)) {
            return Err(Rejection::BrokenChain(header.height).into());
        }
        chain.require_known(&header, &committee)?;
        self.schedule = Some(Arc::new(chain.schedule().starting_at(&header, &committee)?));
        self.proven = Some(header);
        Ok(Worth::Useful)
    }

    /// Takes the answer to a request for the handovers from `first` on.
    pub fn on_handovers(
        &mut self,
        (chain, peers): (&mut Chain, &mut Peers),
        (peer, first): (Peer, u32),
        handovers: Vec<Handover>,
        tip: Option<(Header, Certificate)>,
    ) -> Result<Worth, Failure> {
        self.keep_up_with(chain);
        if self.schedule.is_none() {
            return Ok(Worth::Stale);
        }
        let (before, next) = (self.proven(), self.next_number());
        let (end, was_confirmed) = (u64::from(first) + handovers.len() as u64, self.is_confirmed);
        let queued = self.handovers.on_handovers(peer, first, handovers, &(next..u64::MAX));
        if u64::from(first) > next {
            // It was asked ahead on a guess, which may lie past the last handover.
            return Ok(if queued == Worth::Empty { Worth::Stale } else { queued });
        }
        self.follow_queue(chain, peers)?;
        match tip.filter(|_| end == self.next_number()) {
            Some((header, certificate)) => {
                if let Err(failure) = self.on_tip(chain, header, &certificate) {
                    self.forget_if_short_of_anchor(chain)?;
                    return Err(failure);
                }
            }
            None => {
                self.has_more = self.next_number() > next || (self.has_more && end > first.into())
            }
        }
        // A peer that claims far more than it proves would otherwise be asked again at once.
        let is_far = self.proven().since(before) >= chain.epochs().0;
        Ok(match is_far || self.is_confirmed != was_confirmed {
            true => Worth::Useful,
            false if u64::from(first) < next => Worth::Stale,
            false => Worth::Empty,
        })
    }

    fn on_tip(&mut self, chain: &Chain, tip: Header, seal: &Certificate) -> Result<(), Failure> {
        self.has_more = false;
        if let Some(schedule) = self.schedule().filter(|_| tip.height > self.proven()) {
            chain.refuse_if_excluded(Checkpoint::of(&tip))?;
            refuse_if_it_misses_anchor(chain, &tip, schedule.newest())?;
            self.proven = Some(schedule.verify_commit(&tip, seal)?.into_inner());
        }
        self.is_confirmed |= self.proven.as_ref() == Some(&tip)
            || self.dependable(chain) == Some(Checkpoint::of(&tip));
        Ok(())
    }

    /// Verifies the handovers that come next. Each seal needs only the committee before it, so all
    /// are checked at once, and count once that committee does.
    fn follow_queue(&mut self, chain: &mut Chain, peers: &mut Peers) -> Result<(), Stop> {
        let Some(schedule) = self.schedule.clone() else { return Ok(()) };
        let next = (self.next_number()..).map_while(|number| self.handovers.get(number).cloned());
        let next: Vec<_> = next.collect();
        let check_seal = |at: usize| {
            let Handover { header, seal, .. } = &*next[at].1;
            match at.checked_sub(1) {
                Some(before) => {
                    schedule.starting_with(&next[before].1.committee)?.verify_commit(header, seal)
                }
                None => schedule.verify_commit(header, seal),
            }
        };
        let verdicts: Vec<_> = if schedule.newest().members.len() >= PARALLEL_SIGNERS {
            (0..next.len()).into_par_iter().map(check_seal).collect()
        } else {
            (0..next.len()).map(check_seal).collect()
        };
        drop(schedule);
        for ((peer, handover), sealed) in next.into_iter().zip(verdicts) {
            let added = sealed.map_err(Failure::from).and_then(|it| self.add(chain, it, &handover));
            if let Some(lie) = Failure::lie(added)? {
                self.handovers.disown(peers, peer, lie);
                self.forget_if_short_of_anchor(chain)?;
                break;
            }
        }
        self.handovers.keep_only(self.next_number()..u64::MAX);
        Ok(())
    }

    fn add(
        &mut self,
        chain: &mut Chain,
        header: Verified<Header>,
        Handover { seal, committee, .. }: &Handover,
    ) -> Result<(), Failure> {
        if header.height <= chain.height() {
            let header = header.into_inner();
            return fork::judge(chain, Evidence { header, via: None, certificate: seal.clone() });
        }
        chain.refuse_if_excluded(Checkpoint::of(&header))?;
        refuse_if_it_misses_anchor(chain, &header, committee)?;
        if chain.required().is_none_or(|required| required.block.height <= header.height) {
            chain.require_known(&header, committee)?;
        }
        let schedule = self.schedule.as_mut().expect("a handover follows a schedule");
        Arc::make_mut(schedule).append(&header, committee)?;
        // The old committee has signed nothing above its handover, so a tip there was forged.
        self.is_confirmed &= header.height >= self.proven();
        self.proven = Some(header.into_inner());
        Ok(())
    }

    /// Two peers disagree. Below the anchor the first may be a forger, so the trail starts again.
    fn forget_if_short_of_anchor(&mut self, chain: &Chain) -> Result<(), Stop> {
        let anchor = chain.trusted.anchor.as_ref();
        if anchor.is_some_and(|anchor| self.next_number() <= anchor.committee.number.into()) {
            *self = Self::new(chain, self.skip_blocks)?;
        }
        Ok(())
    }

    /// Whether the trail has the anchor's committee, if it passes the anchor's place at all.
    fn includes_anchor(&self, chain: &Chain) -> bool {
        let Some((anchor, schedule)) = chain.trusted.anchor.as_ref().zip(self.schedule()) else {
            return true;
        };
        let next = anchor.header.height.next();
        !schedule.covers(next) || **schedule.committee_at(next) == anchor.committee
    }

    /// Takes the answer to [`Ask::EpochStart`], and skips there.
    pub fn on_epoch_start(
        &mut self,
        chain: &mut Chain,
        proof: EpochStartProof,
    ) -> Result<Worth, Failure> {
        let EpochStartProof { last, ancestry, committee } = proof;
        self.keep_up_with(chain);
        if self.target(chain) != Some(Checkpoint::of(&ancestry.descendant)) {
            return Ok(Worth::Stale);
        }
        let history = History::at_epoch_of(chain.epochs(), &last, &ancestry)?;
        if committee.hash() != ancestry.descendant.committee {
            return Err(Rejection::WrongCommittee(ancestry.descendant.height).into());
        }
        self.skip(chain, Landing { last: Checkpoint::of(&last), history, committee })?;
        Ok(Worth::Useful)
    }

    fn skip(&mut self, chain: &mut Chain, landing: Landing) -> Result<(), Stop> {
        if self.includes_anchor(chain) {
            return chain.skip(landing, self.schedule().and_then(Schedule::anchor));
        }
        let file = chain.storage.anchor_name();
        tracing::warn!("the handovers that peers sent miss the anchor {file}, so none is taken");
        *self = Self::new(chain, self.skip_blocks)?;
        Ok(())
    }
}

/// A trail from an older checkpoint must lead to the anchor. `newest` is its committee after `header`.
fn refuse_if_it_misses_anchor(
    chain: &Chain,
    header: &Header,
    newest: &Committee,
) -> Result<(), Failure> {
    let misses = |anchor: &Arc<TrustAnchor>| match newest.number.cmp(&anchor.committee.number) {
        Ordering::Less => header.height > anchor.header.height,
        Ordering::Equal => *newest != anchor.committee,
        Ordering::Greater => false,
    };
    if chain.trusted.anchor.as_ref().is_some_and(misses) {
        let file = chain.storage.anchor_name();
        return Err(Failure::Lie(format!("its handovers miss the anchor {file}").into()));
    }
    Ok(())
}
