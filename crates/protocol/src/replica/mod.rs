//! Drives the consensus core for one node, and does nothing slow itself.
//!
//! The core decides what is signed. The replica decides when: it keeps the pace, fetches what is
//! missing, and has signatures and blocks checked. Its constants are in [`tuning`].

mod attendance;
mod blocks;
mod check;
mod claims;
mod clocks;
mod dating;
mod early;
mod flow;
mod handover;
mod health;
mod inquiries;
mod interface;
mod last_votes;
mod lateness;
mod marks;
mod opening;
mod outlook;
mod pacemaker;
mod peers;
mod receive;
mod recent_votes;
mod recording;
mod relayed;
mod repair;
mod repeats;
mod returning;
mod rounds;
mod storing;
mod suspects;
mod ticks;
mod tuning;
mod vote_batcher;
mod vouching;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use attendance::Attendance;
pub use check::{Check, Checked};
pub use interface::{Event, Input, Settings, Status};
use keyturn_chain::control::{BlockSettings, Word};
use keyturn_chain::{Committee, Genesis, Height, ValidatorId};
pub use keyturn_consensus::{Answer, Guarding, Inquiry, Report, SeatIds, Standing, Warrant};
use keyturn_consensus::{Core, Input as CoreInput, Start, VoteSet};
use keyturn_crypto::{Hash, Keys};
use keyturn_ledger::Batch;
use keyturn_mempool::{Ahead, BatchStore, Drafts, Limits, PreVerifying, Tempo};
pub use lateness::Lateness;
pub(crate) use marks::Lack;
pub use outlook::Outlook;
pub use recording::{BatchWrite, Written};
pub use tuning::Tuning;
pub(crate) use tuning::{FAR_BEHIND_BLOCKS, PROCESSES_ANSWERED, REMIND_BLOCKS};

use self::attendance::RollCall;
use self::check::Unchecked;
use self::claims::Claims;
use self::clocks::Clocks;
use self::early::Early;
use self::flow::{Flow, Queues};
use self::health::Health;
use self::inquiries::Inquiries;
use self::last_votes::LastVotes;
use self::marks::Marks;
use self::pacemaker::Pacemaker;
use self::peers::{Link, Peers};
use self::recent_votes::RecentVotes;
use self::recording::Recording;
use self::repair::Repair;
use self::repeats::Repeats;
use self::returning::Returning;
use self::rounds::Rounds;
use self::storing::Storing;
use self::suspects::Suspects;
use self::ticks::Ticks;
use self::tuning::{
    ARCHIVE_PATIENCE, BACKLOG_BLOCK_TIMES, BACKLOG_MEMORY_BLOCKS, NEAR_BLOCKS, relay_silence,
    stall_after, swamped_after,
};
use crate::broadcast::{Columns, Haste, Item, Phase, Sources, Subscribers};
use crate::effects::{EVERYONE, Effects, to};
use crate::executor::Now;
use crate::gated::Waiting;
use crate::wiring::Waited;
use crate::{Consensus, Dialect, Done, Feed, Peer, Ready, Record, Recovered, Signing, Task, To};

/// What outlasts a height and is shared by the replica's parts.
struct Context {
    me: Option<ValidatorId>,
    fx: Effects,
    core: Core,
    pacemaker: Pacemaker,
    clocks: Clocks,
    peers: Peers,
    sources: Sources,
    marks: Marks,
    subscribers: Subscribers,
    health: Health,
    recent_votes: RecentVotes,
    batch_store: BatchStore,
    drafts: Drafts,
    queues: Queues,
    pre_verifying: PreVerifying,
    recording: Recording,
    limits: Limits,
    tuning: Tuning,
    columns: Columns,
    /// How long before the open height's due time the lanes cut.
    lead: Duration,
    backlogged_until: Height,
    /// Whether sync brings the open block if this node lacks it, so that a pull would be a second copy.
    relies_on_sync: bool,
}

impl Context {
    fn tempo(&self) -> Tempo {
        self.batch_store.tempo
    }

    fn has_stalled(&self) -> bool {
        self.fx.now >= self.peers.opened + stall_after(self.pacemaker.block)
    }

    /// A validator that has lost its keys is a guest, and may be the last holder of a prepared block.
    fn turns_to_guests(&self) -> bool {
        self.has_stalled() && self.core.is_voting() && self.peers.has_guests()
    }

    /// Peers take a node for a validator if it holds its registered keys, be they a whole suite or not.
    fn lane(&self) -> Option<ValidatorId> {
        self.me.filter(|_| self.core.holds_registered_keys())
    }

    /// Has the guard sign a notice, by `keys` or else those in the committee, for this node's lane.
    /// Nothing says if that fails or the lane loses it, so repeat it until the chain shows it.
    fn send_notice(&mut self, word: Word, keys: Option<&Keys>) {
        if let Some(request) = self.core.notice(word, keys) {
            self.fx.after_sync(Waiting::Notice(request));
        }
    }

    /// Leaders leave out the batches of a lane that sends garbage, so what it is passed would be lost.
    fn convict(&mut self, lane: ValidatorId) {
        self.health.on_withheld(lane);
        self.fx.event(Event::Wasteful(lane));
    }

    /// After a halt or in an overload. Batches then go missing through no fault of their lanes.
    fn is_backlogged(&self) -> bool {
        self.core.height() < self.backlogged_until
    }

    /// About what the next block will cost, by this node's own column. Liars can stretch that only in
    /// columns where they outweigh the honest, so the other honest nodes are a third and end the round.
    fn waiting_cost(&self, committee: &Committee) -> Duration {
        let is_in_column = |lane| self.me.is_none_or(|me| self.columns.is_shared(me, lane));
        self.batch_store.waiting_cost(committee, is_in_column)
    }

    fn is_linked_to_a_quorum(&self, committee: &Committee) -> bool {
        let others = self.peers.validators().map(|(id, _)| id).filter(|id| Some(*id) != self.me);
        committee.is_quorum(committee.weight_of(others.chain(self.me)))
    }

    fn reads_new_messages(&self, peer: ValidatorId) -> bool {
        self.peers.validator(peer).is_some_and(|link| link.dialect >= crate::Dialect::Five)
    }

    fn has_heavy_blocks(&self) -> bool {
        let by_cost = tuning::is_heavy(self.batch_store.last_block_cost, self.pacemaker.block);
        self.tuning.heavy.unwrap_or(by_cost)
    }

    /// Whether blocks leave no room for another hop. One takes about four leads.
    fn has_tight_blocks(&self) -> bool {
        self.pacemaker.block < 5 * self.lead
    }

    /// In tight blocks an early tick meets the votes, which is not worth it if it has little to verify.
    fn ticks(&self) -> &'static [f64] {
        let is_light = self.batch_store.last_block_cost < self.lead / 3;
        self.tuning.ticks(self.columns, is_light && self.has_tight_blocks())
    }

    fn relay_silence(&self) -> Duration {
        let cost = self.batch_store.last_block_cost / self.tuning.cores();
        relay_silence(self.pacemaker.to_prepared.typical(), cost)
    }

    /// Whether the chain goes on without `peer`, whose link does not carry the batches. More of them
    /// would only hold up the news that it is behind, and the blocks that it then asks for.
    fn is_swamped(&self, peer: ValidatorId) -> bool {
        let long_ago = self.fx.now.saturating_sub(swamped_after(self.pacemaker.block));
        let is_behind =
            |link: &Link| link.claimed + self.tempo().heights(NEAR_BLOCKS) < self.core.height();
        self.queues.is_stuck_since(peer, long_ago)
            && self.peers.validator(peer).is_some_and(is_behind)
    }

    /// The peers to which this node writes its own item of `phase`, farthest first.
    fn hearers(&self, phase: Phase) -> Vec<To> {
        self.hearers_but(phase, |_| false)
    }

    fn hearers_but(&self, phase: Phase, is_spared: impl Fn(ValidatorId) -> bool) -> Vec<To> {
        let is_direct =
            |(id, _): &(ValidatorId, _)| self.subscribers.is_direct(*id, phase) && !is_spared(*id);
        if self.peers.validators().all(|peer| is_direct(&peer)) {
            return vec![EVERYONE];
        }
        let mut direct: Vec<_> = self.peers.validators().filter(is_direct).collect();
        direct.sort_by_key(|(_, link)| Reverse(link.round_trip));
        direct.into_iter().map(|(id, _)| to(id)).collect()
    }

    /// Takes a batch that `link` has broadcast or relayed. Returns whether it is news.
    fn take_batch(&mut self, link: ValidatorId, batch: Arc<Batch>) -> bool {
        if !self.batch_store.push(&batch, link, self.limits, self.fx.now) {
            return false;
        }
        self.recording.on_arrival(&batch);
        let item = Item::Batch(batch.clone());
        self.sources.holds(&item);
        if link == batch.lane() {
            let is_cut = batch.height() >= self.core.height();
            self.subscribers.offer(
                item,
                if is_cut { Haste::Soon } else { Haste::Spare },
                self.fx.now,
            );
        }
        if !batch.cost().is_zero() {
            for (batch, link) in self.pre_verifying.add(batch, link) {
                self.fx.task(Task::PreVerify(batch, link));
            }
        }
        true
    }
}

/// Times are monotonic, from any fixed origin. It waits for the executor's first `Done::Advanced`.
pub struct Replica {
    cx: Context,
    /// Those of genesis, which hold until a committee has its own.
    first_settings: BlockSettings,
    inquiries: Inquiries,
    claims: Claims,
    /// The open height, and the votes and blocks of the one before.
    rounds: Option<Rounds>,
    previous: Option<Rounds>,
    repair: Repair,
    repeats: Repeats,
    ticks: Ticks,
    flow: Flow,
    early: Early,
    ahead: Ahead,
    returning: Returning,
    storing: Storing,
    last_votes: LastVotes,
    roll_call: RollCall,
    suspects: Suspects,
    /// The part of the signing record that is for heights that are not open yet.
    recorded: Vec<Record>,
    was_voting: bool,
    answers: handover::Answers,
    waited: Waited,
    /// When it first looked for a stall.
    started: Option<Duration>,
    awaits_archive_until: Duration,
}

impl Replica {
    pub fn new(genesis: &Genesis, settings: Settings, record: Recovered) -> Self {
        let Settings { validator: me, keyring, nonce, guarding } = settings;
        let block = genesis.first_block_settings().block_time();
        let (mut signed, mut recorded) = (Vec::new(), Vec::new());
        for entry in record.records {
            match entry {
                Record::Signed(vote) => signed.push(vote),
                other => recorded.push(other),
            }
        }
        let (signer, record_lost, ids) = (Arc::new(keyring), record.lost, record.ids);
        let fresh_keys = record.fresh_keys;
        let start =
            Start { validator: me, signer, nonce, signed, record_lost, fresh_keys, guarding, ids };
        let mut core = Core::new(start);
        core.step(CoreInput::StrangeKeys(record.strange_keys));
        let cx = Context {
            me,
            fx: Effects::default(),
            core,
            pacemaker: Pacemaker::new(block),
            clocks: Clocks::default(),
            peers: Peers::default(),
            sources: Sources::default(),
            marks: Marks::default(),
            subscribers: Subscribers::default(),
            health: Health::default(),
            recent_votes: RecentVotes::default(),
            batch_store: BatchStore::default(),
            drafts: Drafts::default(),
            queues: Queues::default(),
            pre_verifying: PreVerifying::default(),
            recording: Recording::default(),
            limits: Limits::new(genesis.max_block_bytes, &genesis.committee()),
            tuning: Tuning::default(),
            columns: Columns::default(),
            lead: Duration::ZERO,
            backlogged_until: Height::GENESIS,
            relies_on_sync: false,
        };
        Self {
            cx,
            first_settings: genesis.first_block_settings(),
            inquiries: Inquiries::default(),
            claims: Claims::default(),
            rounds: None,
            previous: None,
            repair: Repair::default(),
            repeats: Repeats::default(),
            ticks: Ticks::default(),
            flow: Flow::default(),
            early: Early::default(),
            ahead: Ahead::default(),
            returning: Returning::default(),
            storing: Storing::Stored { since: Duration::ZERO },
            last_votes: LastVotes::default(),
            roll_call: RollCall::default(),
            suspects: Suspects::default(),
            recorded,
            was_voting: false,
            answers: handover::Answers::default(),
            waited: Waited::default(),
            started: None,
            awaits_archive_until: Duration::ZERO,
        }
    }

    pub fn tuned(mut self, tuning: Tuning) -> Self {
        self.cx.tuning = tuning;
        self
    }

    pub fn handle(&mut self, now: Duration, input: Input) {
        self.cx.fx.now = now;
        match input {
            Input::Message(from, message) => self.receive(from, message),
            Input::Linked(peer, round_trip, dialect) => self.on_linked(peer, round_trip, dialect),
            Input::Unlinked(peer) => {
                self.cx.peers.unlink(peer);
                if let Peer::Validator(id) = peer {
                    self.cx.subscribers.set(id, &Feed::Own, &mut self.cx.fx);
                    self.cx.sources.on_unlinked(id, &mut self.cx.fx);
                    self.cx.clocks.forget(id);
                    self.flow.on_unlinked(id);
                    self.rounds.iter_mut().for_each(|rounds| rounds.count_links(&self.cx));
                    self.roll_call.review(id, self.open_height(), &self.cx);
                }
                self.cx.fx.task(Task::PeerGone(peer));
            }
            Input::Unsent(links) => self.cx.queues.note(links, now),
            Input::Checked(checked) => self.on_checked(checked),
            Input::Signing(Signing(outcome)) => self.step(outcome),
            Input::Written(written) => self.cx.recording.on_written(written),
            Input::Done(done) => self.on_done(done),
            Input::Offer { bundle, again } => self.flow.offer(bundle, again, &self.cx),
            Input::Withdraw(names) => self.flow.withdraw(names),
            Input::Keys(keyring) => self.step(CoreInput::Keys(Arc::new(keyring))),
            Input::StrangeKeys(keys) => self.step(CoreInput::StrangeKeys(keys)),
            Input::ArchiveUnread => self.awaits_archive_until = now + ARCHIVE_PATIENCE,
            Input::Archived(last) => {
                self.awaits_archive_until = Duration::ZERO;
                self.step(CoreInput::Archived(last));
            }
            Input::Resume => self.step(CoreInput::Resume),
            Input::Goodbye => self.step(CoreInput::Stop),
        }
    }

    fn step(&mut self, input: CoreInput) {
        match &mut self.rounds {
            Some(rounds) => rounds.step(input, &mut self.cx),
            None => assert!(self.cx.core.step(input).is_empty(), "no height is open"),
        }
    }

    /// Acts on all inputs so far. Call it after each group of inputs, and at [`Self::wake_at`].
    pub fn ready(&mut self, now: Now) -> Ready {
        self.cx.clocks.note_own(now);
        let now = now.monotonic;
        self.cx.fx.now = now;
        let overslept =
            now.saturating_sub(std::mem::replace(&mut self.cx.fx.wake_at, Duration::MAX));
        let is_far_behind = self.is_far_behind();
        if is_far_behind || overslept >= stall_after(self.cx.pacemaker.block) {
            self.step(CoreInput::LeftBehind);
        }
        let stalled = self.watch_for_stall();
        for answer in std::mem::take(&mut self.inquiries.verified) {
            self.step(CoreInput::Answer(answer));
        }
        if let Some(rounds) = &self.rounds {
            // A node that stays behind would otherwise have all its peers sign answers for nothing.
            if !(is_far_behind && self.cx.core.is_caught_up()) {
                self.inquiries.act(&rounds.vote_set, stalled, &mut self.cx);
            }
        }
        if !is_far_behind {
            self.claims.act(&mut self.cx);
        }
        let voting = self.cx.core.is_voting();
        if !self.storing.is_under_way() && std::mem::replace(&mut self.was_voting, voting) != voting
        {
            self.on_standing_changed(voting);
        }
        self.act();
        self.find_the_way_back();
        if let Some(rounds) = &self.rounds {
            self.roll_call.act(&rounds.vote_set, &mut self.cx);
        }
        if self.cx.fx.now >= self.cx.peers.opened + self.cx.tempo().time(BACKLOG_BLOCK_TIMES) {
            self.look_for_backlog(None);
        }
        self.keep_votes();
        let mut ready = std::mem::take(&mut self.cx.fx.ready);
        let gated = self.storing.release(&mut ready.gated);
        self.cx.fx.ready.gated = std::mem::replace(&mut ready.gated, gated);
        ready
    }

    /// Peers' votes are stored together with a block.
    fn keep_votes(&mut self) {
        for task in &mut self.cx.fx.ready.tasks {
            if let (Task::Commit { votes, .. }, Some(rounds)) = (task, &self.rounds) {
                *votes = self.last_votes.take_due(&rounds.tip);
            }
        }
    }

    pub fn after(self, waited: Waited) -> Self {
        Self { waited, ..self }
    }

    /// When [`Self::ready`] is next due, if no input comes first.
    pub fn wake_at(&self) -> Duration {
        self.cx.fx.wake_at
    }

    pub fn status(&self) -> Status {
        let open_height = self.stored_open_height();
        let far_behind = self.is_far_behind();
        let (claimed, follows) = (self.claimed_height(), self.follows());
        let RollCall { stalled, cut_off, ref members, .. } = self.roll_call;
        Status {
            standing: match self.storing.standing(self.cx.core.standing()) {
                _ if far_behind => Standing::CatchingUp,
                Standing::Voting if cut_off => Standing::CutOff,
                standing => standing,
            },
            stalled,
            cut_off,
            attendance: members.clone(),
            caught_up: self.has_caught_up()
                && !far_behind
                && !Status::is_left_behind(open_height.back(1), claimed),
            claimed,
            follows,
            stranded: follows && !self.cx.peers.validators().any(|(_, link)| link.voting),
            backlogged: self.cx.is_backlogged(),
            credit: self.flow.grant(self.cx.fx.now),
            is_live: self.cx.core.is_live(),
            record_lost: self.cx.core.is_record_lost(),
            seat_id: self.cx.core.seat_id(),
            occupant: self.rounds.as_ref().and_then(|rounds| rounds.tip.occupant),
            past_votes: self.cx.core.past_votes(),
            open_height,
            round: self.cx.core.round(),
        }
    }

    /// The attendance to show to operators. Unlike that of [`Self::status`], it has every goodbye and
    /// lost link so far.
    pub fn latest_attendance(&self) -> Arc<BTreeMap<ValidatorId, Attendance>> {
        self.roll_call.latest.clone()
    }

    /// Of each validator that says that it votes.
    pub fn lateness(&self) -> Arc<BTreeMap<ValidatorId, Lateness>> {
        self.roll_call.stopwatch.figures.clone()
    }

    fn has_caught_up(&self) -> bool {
        self.cx.core.is_caught_up() || self.inquiries.is_vouched_for
    }

    /// Tells a core that may need it whether the chain has stalled, and returns that.
    fn watch_for_stall(&mut self) -> bool {
        // Until the tip is stored, no peer has heard of it from this node.
        let Some(since) = self.storing.stored_at().filter(|_| !self.cx.core.is_settled()) else {
            return false;
        };
        let started = *self.started.get_or_insert(self.cx.fx.now);
        let stall = stall_after(self.cx.pacemaker.block);
        let stalls_at = self.waited.stalls_at(self.open_height(), [started, since], stall);
        let stalled = self.cx.fx.reached(stalls_at);
        // A stall lets an intact record sign, and only holds a lost one back.
        if stalled
            && (self.cx.core.is_record_lost() || self.cx.fx.reached(self.awaits_archive_until))
        {
            self.step(if self.is_far_behind() { CoreInput::Moving } else { CoreInput::Stalled });
        }
        stalled
    }

    fn is_far_behind(&self) -> bool {
        self.rounds.as_ref().is_none_or(|Rounds { vote_set, .. }| {
            let ahead = self.cx.peers.claiming(vote_set.height + FAR_BEHIND_BLOCKS);
            !vote_set
                .committee
                .weight_of(ahead)
                .is_under_a_third_of(vote_set.committee.total_weight())
        })
    }

    /// Until a height is open, a validator does not know whether its keys count.
    fn follows(&self) -> bool {
        self.cx.lane().is_none() && (self.cx.me.is_none() || self.rounds.is_some())
    }

    /// A third of the weight includes an honest validator. A node with no lane may be linked to less,
    /// and then goes by most of its peers, who could as well keep the chain from it.
    fn claimed_height(&self) -> Height {
        let Some(Rounds { vote_set, .. }) = &self.rounds else { return Height::GENESIS };
        let (committee, peers) = (&vote_set.committee, &self.cx.peers);
        let mut ahead = Vec::from_iter(peers.claims_from(vote_set.height));
        ahead.sort_unstable_by_key(|(_, claimed)| Reverse(*claimed));
        let is_credible = |claims: &[(ValidatorId, Height)]| {
            let weight = committee.weight_of(claims.iter().map(|(id, _)| *id));
            !weight.is_under_a_third_of(committee.total_weight())
                || (self.cx.lane().is_none() && 2 * claims.len() > peers.validators().count())
        };
        let counts = Vec::from_iter(1..=ahead.len());
        let too_few = counts.partition_point(|count| !is_credible(&ahead[..*count]));
        ahead.get(too_few).map_or(vote_set.height.back(1), |(_, claimed)| *claimed)
    }

    /// A third of the weight has an honest lane, so lying lanes can neither fake nor hide a backlog. A
    /// relay can invent batches, so unless the block is overdue only those count that the `committed`
    /// one names.
    fn look_for_backlog(&mut self, committed: Option<Hash>) {
        let Some(Rounds { vote_set: VoteSet { committee, height, .. }, blocks, .. }) = &self.rounds
        else {
            return;
        };
        let named = committed.iter().filter_map(|hash| blocks.get(hash)).flat_map(|it| &it.batches);
        let named = BTreeSet::from_iter(named.map(|batch| batch.hash));
        let long_ago = self.cx.fx.now.saturating_sub(self.cx.tempo().time(BACKLOG_BLOCK_TIMES));
        let old = self.cx.batch_store.waiting_since(long_ago);
        let old = old.filter(|batch| committed.is_none() || named.contains(&batch.hash()));
        let waiting = committee.weight_of(BTreeSet::from_iter(old.map(|batch| batch.lane())));
        if !waiting.is_under_a_third_of(committee.total_weight()) {
            self.cx.backlogged_until = *height + self.cx.tempo().heights(BACKLOG_MEMORY_BLOCKS);
        }
    }

    fn open_height(&self) -> Height {
        self.rounds.as_ref().map_or(Height::GENESIS, |rounds| rounds.vote_set.height)
    }

    /// The open height as peers and clients are told it, who may ask for the block before.
    fn stored_open_height(&self) -> Height {
        self.open_height().back(self.storing.is_under_way().into())
    }

    fn act(&mut self) {
        let (open, has_caught_up) = (self.open_height(), self.has_caught_up());
        let cx = &mut self.cx;
        let Some(rounds) = &mut self.rounds else {
            return cx.peers.tell_executor(open, (open, Duration::ZERO), &mut cx.fx);
        };
        let lane = cx.lane();
        cx.clocks.act(lane, &rounds.vote_set.committee, &mut cx.fx);
        self.ticks.act(rounds, &mut self.flow, cx);
        rounds.act(cx);
        cx.write_batches();
        cx.health.act(&cx.peers, &mut cx.fx);
        // The executor drops a commit that a superseded committee has forged. One that takes long may
        // wait for a part of the log of references, which the executor needs peers for.
        if !rounds.blocks.is_committing()
            || cx.core.is_superseded()
            || cx.fx.reached(cx.peers.opened + stall_after(cx.pacemaker.block))
        {
            let takes_part = lane.is_some() && has_caught_up && !cx.relies_on_sync;
            let may_decide = takes_part && rounds.is_linked_to_a_quorum;
            let patience = if may_decide { cx.pacemaker.commit_wait() } else { Duration::ZERO };
            let near = open + cx.tempo().heights(NEAR_BLOCKS);
            cx.peers.tell_executor(open, (near, patience), &mut cx.fx);
        }
        cx.subscribers.act(&mut cx.fx);
        let is_sending =
            |relay, lack, fx: &mut Effects| cx.marks.awaits(relay, lack, &cx.peers, fx);
        cx.sources.act(|phase| rounds.lacks(phase), is_sending, &mut cx.fx);
        let batched = rounds.vote_batcher.take(&rounds.vote_set, &mut cx.fx);
        let repeats = self.repair.act(rounds, cx);
        for vote in batched {
            if let (false, Some(rounds)) = (self.check_vote(vote, None), &mut self.rounds) {
                rounds.vote_batcher.on_checked();
            }
        }
        for pair in self.cx.recent_votes.take_pairs(open) {
            self.check(Some(Peer::Validator(pair[0].signer)), Unchecked::Conflict(pair.into()));
        }
        if repeats {
            self.announce(EVERYONE);
            // The validator that the chain waits for may be a guest that is an era behind.
            self.announce(To::Guests);
            self.cx.sources.repeat(&mut self.cx.fx);
            self.repeat_votes();
        }
        for peer in self.repeats.take_due(&mut self.cx.fx) {
            self.repeat_votes_to(peer);
        }
    }

    /// Says how far this node's chain goes, and whether it votes.
    fn announce(&mut self, to: To) {
        let presence = Consensus::Presence {
            height: self.stored_open_height().back(1),
            voting: self.was_voting,
        };
        self.cx.fx.send(to, presence);
    }

    /// Repeating a recorded vote takes no keys, and a certificate may need the votes of a node that
    /// has lost its keys since.
    fn repeats_votes(&self) -> bool {
        self.was_voting || matches!(self.cx.core.standing(), Standing::MissingKey(_))
    }

    fn repeat_votes(&mut self) {
        let Some(rounds) = self.rounds.as_ref().filter(|_| self.repeats_votes()) else { return };
        for vote in repeats::in_order(self.cx.core.signed()) {
            let (me, message) = (vote.signer, rounds.message(vote.clone(), &self.cx));
            self.cx.fx.publish(me, vec![EVERYONE], message);
        }
    }

    fn on_standing_changed(&mut self, voting: bool) {
        self.roll_call.outdate();
        self.announce(EVERYONE);
        self.announce(To::Guests);
        if let Some(rounds) = self.rounds.as_mut().filter(|_| voting) {
            rounds.join(&self.cx);
        }
        self.repeat_votes();
    }

    fn on_linked(&mut self, peer: Peer, round_trip: Duration, dialect: Dialect) {
        self.cx.fx.task(Task::PeerLink { peer, dialect, round_trip });
        if !self.cx.peers.link(peer, round_trip, dialect, self.cx.fx.now) {
            return;
        }
        self.announce(To::One(peer));
        let Peer::Validator(id) = peer else { return };
        self.rounds.iter_mut().for_each(|rounds| rounds.count_links(&self.cx));
        self.cx.health.forget_pace(id);
        self.last_votes.expect_another(id, self.open_height().next());
        self.cx.fx.send(To::One(peer), Consensus::Feed(Feed::Start));
        self.cx.clocks.greet(id);
        if !self.cx.core.is_settled() {
            self.inquiries.ask(id, &mut self.cx);
        }
        self.repeat_votes_to(id);
    }

    fn repeat_votes_to(&mut self, peer: ValidatorId) {
        let Some(rounds) = self.rounds.as_ref().filter(|_| self.repeats_votes()) else { return };
        if !self.repeats.admit(peer, self.cx.core.signed().count(), self.cx.fx.now) {
            return;
        }
        for vote in repeats::in_order(self.cx.core.signed()) {
            let message = rounds.message(vote.clone(), &self.cx);
            self.cx.fx.send_after_sync(to(peer), message);
        }
    }

    fn on_done(&mut self, done: Done) {
        let cx = &mut self.cx;
        match (done, &mut self.rounds) {
            (Done::Advanced(tip), _) => self.advance(tip),
            (Done::Stored, _) => self.on_stored(),
            (Done::LaterCommittee(first), _) => self.step(CoreInput::LaterCommittee(first)),
            (Done::Decided(block), _) => self.step(CoreInput::Decided(block)),
            (Done::CertifiedVote(vote), _) => self.step(CoreInput::CertifiedVote(vote)),
            (Done::KeptVotes(votes), _) => votes.iter().for_each(|it| self.last_votes.note(it)),
            (Done::Carry(bundle), _) => {
                Claims::pass_on(&bundle, cx);
                self.flow.carry(bundle, cx);
            }
            (Done::Forgeries(peer, _) | Done::ControlFlood(peer), _) if Some(peer) == cx.me => {}
            (Done::Forgeries(peer, senders), _) => self.suspects.add(peer, senders),
            (Done::ControlFlood(peer), _) => cx.convict(peer),
            (Done::Offer(offer), _) => self.report_ready(offer),
            (Done::Summons(summons), _) => self.answer_candidate(&summons),
            (Done::Drafted { height, round, batches }, Some(rounds))
                if height == rounds.vote_set.height =>
            {
                rounds.on_drafted(round, &batches, cx);
            }
            (Done::Certified(held), Some(rounds)) => rounds.on_synced_certificate(held, cx),
            (Done::Built(block), Some(rounds)) => rounds.on_built(block, cx),
            (Done::Executed { block, verdict, .. }, Some(rounds)) => {
                rounds.blocks.on_executed(block, verdict);
            }
            (Done::Speculated { height, round }, Some(rounds))
                if height == rounds.vote_set.height =>
            {
                rounds.blocks.on_speculated(round, cx.fx.now);
            }
            (
                Done::Drafted { .. }
                | Done::Certified(_)
                | Done::Built(_)
                | Done::Speculated { .. }
                | Done::Executed { .. },
                _,
            ) => {}
        }
    }
}
