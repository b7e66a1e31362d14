//! Takes each input to its rule, and asks for the signatures that the rules then call for.

use std::sync::Arc;

use keyturn_chain::control::{Notice, UnsignedNotice, Word};
use keyturn_chain::{Ballot, Height, Round, SeatId, Statement, ValidatorId, Vote};
use keyturn_crypto::{Hash, Keys, ProtocolVersion};

use crate::guard::{OwnVotes, Signatory};
use crate::restart::seating::{Seating, seating_of};
use crate::restart::{PastVotes, Restart, Scene, SeatClaim};
use crate::voting::OpenHeight;
use crate::{
    Action, AnswerRequest, Guarding, Input, Inquiry, NextSeat, NoticeRequest, Proposal, Report,
    Signer, Standing, Start, VoteRequest, Warrant,
};

/// One process of one validator. It signs nothing until its first [`Input::Open`].
#[derive(Debug, Clone)]
pub struct Core {
    validator: Option<ValidatorId>,
    signer: Arc<dyn Signer>,
    own: OwnVotes,
    restart: Restart,
    open: Option<OpenHeight>,
    /// Whether it holds a whole suite of keys at the open height, or why not.
    keys: Result<(), Standing>,
    holds_registered_keys: bool,
    stopping: bool,
}

impl Core {
    pub fn new(start: Start) -> Self {
        let restart = Restart::new(&start);
        let Start { validator, signer, signed, record_lost, guarding, .. } = start;
        let is_guarded =
            matches!(guarding, Guarding::Intact | Guarding::WholeFrom(_) | Guarding::Whole);
        Self {
            validator,
            signer,
            own: OwnVotes::new(signed, record_lost, is_guarded),
            restart,
            open: None,
            keys: Err(Standing::CatchingUp),
            holds_registered_keys: false,
            stopping: false,
        }
    }

    /// # Panics
    /// If the height falls, or if a proposal is asked for that rule 1 forbids.
    pub fn step(&mut self, input: Input) -> Vec<Action> {
        let mut actions = Vec::new();
        let mut wanted = Vec::new();
        match (input, &mut self.open) {
            (Input::Open(height, schedule, occupant), open) => {
                assert!(open.as_ref().is_none_or(|open| open.height < height), "the chain grows");
                let last = open.take();
                let open = open.insert(OpenHeight::new(height, schedule));
                self.restart.on_open(last.as_ref(), open, occupant);
                self.find_keys(last.as_ref(), &mut actions);
            }
            (Input::Keys(signer), _) => {
                self.signer = signer;
                self.own.on_keys();
                self.find_keys(None, &mut actions);
            }
            (Input::LaterCommittee(first), _) => self.restart.on_later_committee(first),
            (Input::Archived(last), _) => self.restart.on_archived(last),
            (Input::StrangeKeys(keys), _) => self.restart.on_strange_keys(keys),
            (Input::Stop, _) => self.stopping = true,
            (Input::Signed(vote), _) => self.own.on_signed(vote),
            (Input::Refused(statement, warrant), _) => self.own.on_refused(statement, warrant),
            (_, None) => {}
            (Input::Unsigned(statement), Some(open)) => {
                if self.own.on_unsigned(statement)
                    && statement.height == open.height
                    && self.keys.is_ok()
                {
                    self.keys = Err(Standing::MissingKey(open.committee().suite.schemes()[0]));
                }
            }
            (Input::Decided(block), Some(open)) => {
                open.decided = open.decided.or((block.height == open.height).then_some(block.hash));
            }
            (Input::CertifiedVote(vote), Some(open)) => {
                self.restart.on_certified_vote(
                    vote,
                    &mut Scene { open, own: &mut self.own, actions: &mut actions },
                );
            }
            (Input::Certificate(held), Some(open)) => {
                open.on_certificate(held, false, &mut actions)
            }
            (Input::StoredCertificate(held), Some(open)) => {
                open.on_certificate(held, true, &mut actions);
            }
            (Input::Proposed(proposal), Some(open)) => open.on_proposal(proposal),
            (Input::Valid(block), Some(open)) => wanted = open.prepares(block, &self.own),
            (Input::Echo(others), Some(open)) => wanted.extend(open.echo(others)),
            (Input::Unrivalled(block), Some(open)) => open.on_unrivalled(block, &mut actions),
            (Input::GiveUp, Some(open)) => wanted = open.skips(),
            (Input::Propose(proposal), Some(open)) => {
                wanted.push(open.propose(proposal).expect("rule 1: a proposal is justified"));
                assert!(self.may_propose(), "rule 1: a voter signs one proposal a round");
            }
            (Input::Answer(answer), Some(open)) => {
                self.restart.on_answer(
                    answer,
                    &mut Scene { open, own: &mut self.own, actions: &mut actions },
                );
            }
            (Input::Stalled, Some(open)) => {
                self.restart.on_stalled(&mut Scene {
                    open,
                    own: &mut self.own,
                    actions: &mut actions,
                });
            }
            (Input::Moving, Some(_)) => self.restart.on_moving(),
            (Input::LeftBehind, Some(open)) => self.restart.on_left_behind(open),
            (Input::Resume, Some(open)) => self.restart.on_resume(open),
        }
        if let Some(open) = &self.open {
            self.own.give_up_below(open.height);
            self.restart.conclude(&mut Scene { open, own: &mut self.own, actions: &mut actions });
        }
        if self.is_voting() {
            self.vote(wanted, &mut actions);
        }
        actions
    }

    /// The only place that asks for a vote or a proposal to be signed.
    fn vote(&mut self, wanted: Vec<Statement>, actions: &mut Vec<Action>) {
        let warrant = self.warrant().expect("a voter has a warrant");
        let open = self.open.as_mut().expect("a voter has an open height");
        open.take_part(&self.own, actions);
        let mut due = [self.own.take_due(warrant), open.commits(), wanted].concat();
        due.retain(|statement| !open.contradicts(statement));
        for statement in due {
            // Rules 2 to 4: one prepare a round, and only the first of commit and skip.
            if self.own.allows(&statement) {
                self.own.on_asked(statement);
                let by = self.signatory().expect("a voter is a validator");
                actions.push(Action::Sign(VoteRequest { by, statement, warrant }));
            }
        }
    }

    /// A notice for the blocks from the open height on, by `keys` or else by those in the committee.
    pub fn notice(&self, word: Word, keys: Option<&Keys>) -> Option<NoticeRequest> {
        let (by, open) = (self.signatory().filter(|_| self.is_live())?, self.open.as_ref()?);
        let keys = keys.or_else(|| Some(&by.seat(open.height)?.member.keys))?.clone();
        let notice = Notice { after: open.height.back(1), word };
        let notice =
            UnsignedNotice { validator: by.validator, suite: open.committee().suite, notice };
        Some(NoticeRequest { by, keys, notice })
    }

    /// Answers a peer in any standing, if it holds its keys. `shown` is all that this node holds of
    /// the asker's votes. Like a vote, the answer leaves only once earlier writes are on disk.
    pub fn answer(&self, inquiry: Inquiry, shown: Vec<Vote>) -> Option<AnswerRequest> {
        // A liar could pass this node's own inquiry back to it, and its answer would show a twin.
        let is_own = inquiry.nonce == self.inquiry().nonce;
        let by = self.signatory().filter(|_| self.keys.is_ok() && !is_own)?;
        let seat = by.seat(self.height())?;
        // The asker's rule R3 takes a voter to have signed nothing higher. A copy of this validator
        // only wants to know whether this process signs (rule R4).
        let is_copy = inquiry.about == self.validator;
        let report = Report {
            inquiry,
            signer: seat.member.id,
            open_height: self.height(),
            committee: seat.committee,
            voting: self.is_voting() && (is_copy || !self.is_below_own_vote()),
            // A standby that lags vouches for its height no more than a wiped node does.
            record_lost: self.is_record_lost() || self.is_below_own_vote(),
            shown,
        };
        Some(AnswerRequest { by, report })
    }

    /// Whether this validator has signed above the open height, which so has committed already.
    fn is_below_own_vote(&self) -> bool {
        self.height() < self.own.newest()
    }

    fn signatory(&self) -> Option<Signatory> {
        let (validator, schedule) = (self.validator?, self.open.as_ref()?.schedule.clone());
        Some(Signatory { signer: self.signer.clone(), schedule, validator })
    }

    fn find_keys(&mut self, last: Option<&OpenHeight>, actions: &mut Vec<Action>) {
        let Some(open) = &self.open else { return };
        let member = self.validator.and_then(|id| open.committee().member(id));
        let seating;
        (seating, self.keys) = match (member, self.validator) {
            (Some(member), _) => seating_of(member, open.committee(), &*self.signer),
            (None, Some(_)) => (Seating::Unseated, Err(Standing::NotAMember)),
            // A follower may be given any validator's keys later.
            (None, None) => (Seating::Keyless, Err(Standing::NotAMember)),
        };
        self.holds_registered_keys = member.is_some_and(|it| self.signer.holds(&it.keys).is_ok());
        self.restart.on_seating(seating, last, &mut Scene { open, own: &mut self.own, actions });
    }
}

/// What the caller may learn, to choose its next input.
impl Core {
    /// That of the open height's committee.
    pub fn suite(&self) -> Option<keyturn_crypto::Suite> {
        self.open.as_ref().map(|open| open.committee().suite)
    }

    pub fn standing(&self) -> Standing {
        match (&self.keys, self.restart.standing(self.height())) {
            _ if self.stopping => Standing::Stopping,
            (Err(reason), _) => reason.clone(),
            _ if !self.is_live() && self.is_superseded() => Standing::CatchingUp,
            _ if let Some(version) = self.old_version() => Standing::OldVersion(version),
            (_, Standing::Voting) if self.height() < self.own.floor() => {
                Standing::Waiting(self.own.floor())
            }
            (_, standing) => standing,
        }
    }

    /// Whether this release signs under the open height's protocol version. If not, the process follows
    /// the chain and answers its peers, but signs no vote, notice or report.
    pub fn is_live(&self) -> bool {
        self.old_version().is_none()
    }

    fn old_version(&self) -> Option<ProtocolVersion> {
        Some(self.open.as_ref()?.committee().version).filter(|version| !version.is_live())
    }

    pub fn is_voting(&self) -> bool {
        self.standing() == Standing::Voting
    }

    /// Its ground for signing at the open height, for its guard to check.
    pub fn warrant(&self) -> Option<Warrant> {
        self.restart.warrant(self.height())
    }

    /// What it asks of the chain now. The caller sends that until the chain answers.
    pub fn claim(&self) -> Option<SeatClaim> {
        let may_sign = self.keys.is_ok() && self.is_live() && !self.stopping;
        self.restart.claim(self.open.as_ref().filter(|_| may_sign)?)
    }

    /// The id of its guard's present start.
    pub fn seat_id(&self) -> Option<SeatId> {
        self.restart.id()
    }

    /// The open height.
    pub fn height(&self) -> Height {
        self.open.as_ref().map_or(Height::GENESIS, |open| open.height)
    }

    pub fn round(&self) -> Round {
        self.open.as_ref().map_or(Round(0), |open| open.round)
    }

    /// Whether it holds every key that the committee has for it, even if those are no whole suite.
    pub fn holds_registered_keys(&self) -> bool {
        self.holds_registered_keys
    }

    /// Its votes and proposals of the open height, in rising order of round.
    pub fn signed(&self) -> impl Iterator<Item = &Vote> {
        self.own.at(self.height())
    }

    /// Its commit votes of the height before.
    pub fn last_commits(&self) -> impl Iterator<Item = &Vote> {
        let last = self.own.at(self.height().back(1));
        last.filter(|own| matches!(own.statement.ballot, Ballot::Commit(_)))
    }

    /// What it has signed at the open height, or has asked its guard to.
    pub fn statements(&self) -> impl Iterator<Item = Statement> {
        self.own.statements().filter(|own| own.height == self.height())
    }

    /// Whether one of its [`Self::statements`] is a ballot of this `kind` in the current round.
    pub fn has_signed(&self, kind: fn(Ballot) -> bool) -> bool {
        self.statements().any(|own| own.round == self.round() && kind(own.ballot))
    }

    /// Whether it may sign a justified proposal in the current round.
    pub fn may_propose(&self) -> bool {
        self.is_voting() && !self.has_signed(|ballot| matches!(ballot, Ballot::Propose { .. }))
    }

    /// Whether a verified header names the open height's block, so that no new one may be proposed.
    pub fn is_decided(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.decided.is_some())
    }

    /// What it could propose now besides a new block, the best first.
    pub fn earlier_proposals(&self) -> Vec<Proposal> {
        self.open.iter().flat_map(|open| open.earlier_proposals(&self.own)).collect()
    }

    /// The blocks that it would prepare again, each in its round, once they are [`Input::Valid`].
    pub fn blocks_to_prepare_again(&self) -> Vec<(Round, Hash)> {
        self.open.iter().flat_map(|open| open.uncertified_commits(&self.own)).collect()
    }

    /// Whether its record may lack votes: it is marked as lost, or the seat is a stranger's.
    pub fn is_record_lost(&self) -> bool {
        // An id from before its last vote is one that it only replays.
        self.own.is_lost() || (self.restart.is_stranger() && !self.is_below_own_vote())
    }

    /// Whether more than two thirds of the weight has vouched for a height that this node holds,
    /// and its own votes show no later one.
    pub fn is_caught_up(&self) -> bool {
        self.restart.is_caught_up() && !self.is_below_own_vote()
    }

    /// Whether this process is past all that an earlier one can have signed.
    pub fn is_settled(&self) -> bool {
        self.restart.is_settled(self.height())
    }

    /// Whether it may report ready for the next committee, with the keys that have these fingerprints.
    pub fn can_pledge(&self, seat: NextSeat, keys: &[Hash]) -> bool {
        let would_be_lost = |open| self.restart.would_be_lost((seat, keys), open, &self.own);
        match self.standing() {
            _ if !self.is_live() || !self.restart.may_offer_id(self.height()) => false,
            _ if self.open.as_ref().is_some_and(would_be_lost) => false,
            Standing::Voting
            | Standing::Unregistered(_)
            | Standing::MissingKey(_)
            | Standing::NotAMember => true,
            // Rule R11: only new keys end a stop for a copy. One that waits may yet find a copy.
            Standing::Twin | Standing::Waiting(_) | Standing::Claiming => seat != NextSeat::Kept,
            Standing::CatchingUp
            | Standing::HeldBack
            | Standing::CutOff
            | Standing::OldVersion(_)
            | Standing::Stopping => false,
        }
    }

    pub fn past_votes(&self) -> PastVotes {
        self.restart.past_votes(self.height())
    }

    /// Whether a later committee is known than that of the open height, whose keys may so be broken.
    pub fn is_superseded(&self) -> bool {
        self.restart.is_superseded(self.height())
    }

    /// Whether a quorum is known to hold the open height's block, which only sync can then bring.
    pub fn is_left_to_sync(&self) -> bool {
        self.restart.is_superseded(self.height().next())
    }

    /// The question to put to peers.
    pub fn inquiry(&self) -> Inquiry {
        self.restart.inquiry()
    }

    /// Whether a new answer of `peer` could bring this node closer to being settled.
    pub fn awaits(&self, peer: ValidatorId) -> bool {
        self.restart.awaits(peer, self.height())
    }
}
