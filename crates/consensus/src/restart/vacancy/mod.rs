//! When a process may sign for a seat that has no id: the restart rules of protocol versions 1 to 4.
//!
//! A disk that was rolled back can look intact, so every start takes this same path. If the chain
//! moves, the node signs from a height that no earlier process can have reached. If the chain
//! stalls, it resumes from its record, unless that may lack votes: then only its operator can let it.
//! A process that knows all its votes, by a signer's guard or since it has run all along, waits for
//! neither.

mod keys;

use keyturn_chain::{Height, ValidatorId, Vote};
use keyturn_crypto::Hash;

use super::seating::Seating;
use super::survey::Survey;
use super::{Findings, PastVotes, Scene};
use crate::guard::OwnVotes;
use crate::voting::OpenHeight;
use crate::{Guarding, Report, Standing, Start, Unused};

/// What a stall, or the knowledge of its votes, has done for a process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Resumption {
    None,
    HeldBack,
    Resumed {
        by_operator: bool,
        /// It was on the word of a superseded committee, which holds for that height alone.
        for_handover: bool,
    },
}

#[derive(Debug, Clone)]
pub struct Vacancy {
    resumption: Resumption,
    /// The height at which its operator resumed it, if it is a quorum by itself.
    resumed_alone_at: Option<Height>,
    /// Whether a quorum has gone on to [`Survey::silent_from`], and heard no later vote.
    key_is_silent: bool,
    /// The lowest height from which its record is known to lack none of this validator's votes.
    knows_from: Option<Height>,
    has_signer: bool,
    unused: Unused,
    /// Its record may lack votes that were signed with only these keys.
    pub strange_keys: Vec<Hash>,
    /// Whether its record was lost at the start, as that of a home's copy is.
    began_lost: bool,
    /// Whether it has been seated with keys that may have signed elsewhere.
    has_foreign_keys: bool,
    was_seated: bool,
    twin: bool,
    /// The committee under which a voting process of this same validator has answered this one.
    rival_in: Option<Hash>,
}

impl Vacancy {
    pub fn new(Start { guarding, unused, record_lost, .. }: &Start) -> Self {
        let has_signer = *guarding != Guarding::None;
        Self {
            resumption: Resumption::None,
            resumed_alone_at: None,
            key_is_silent: false,
            knows_from: match *guarding {
                Guarding::Whole => Some(Height::GENESIS),
                Guarding::WholeFrom(from) => Some(from),
                Guarding::None | Guarding::Partial | Guarding::Intact => None,
            },
            has_signer,
            began_lost: *record_lost && (has_signer || !unused.is_original),
            unused: unused.clone(),
            strange_keys: Vec::new(),
            has_foreign_keys: false,
            was_seated: false,
            twin: false,
            rival_in: None,
        }
    }

    pub fn standing(&self, survey: &Survey, open: Height) -> Standing {
        match survey.fresh_from {
            _ if self.has_copy() => Standing::Twin,
            _ if self.has_resumed() || self.is_settled(survey, open) => Standing::Voting,
            _ if self.resumption == Resumption::HeldBack => Standing::HeldBack,
            Some(_) if self.knows_from.is_none() => Standing::Waiting(survey.silent_from()),
            _ => Standing::CatchingUp,
        }
    }

    fn has_copy(&self) -> bool {
        self.twin || self.rival_in.is_some()
    }

    fn has_resumed(&self) -> bool {
        matches!(self.resumption, Resumption::Resumed { .. })
    }

    pub fn is_settled(&self, survey: &Survey, open: Height) -> bool {
        survey.fresh_from.is_some_and(|from| open >= from)
            && (self.key_is_silent || self.has_resumed())
    }

    pub fn past_votes(&self, survey: &Survey, open: Height) -> PastVotes {
        // A signer is told at once, since its standby checks for itself that it has reached the height.
        let is_due = self.is_settled(survey, open) || self.has_signer;
        PastVotes {
            settled_from: survey.fresh_from.filter(|_| is_due && !self.has_copy()),
            were_lacking: self.has_foreign_keys,
        }
    }

    pub fn awaits(&self, peer: ValidatorId, survey: &Survey, open: Height) -> bool {
        let votes_from = |height| survey.votes_from(peer, height);
        match survey.fresh_from {
            _ if self.twin || self.is_settled(survey, open) => false,
            _ if survey.stalled => true,
            None => !votes_from(Height::GENESIS),
            Some(_) if self.key_is_silent || self.has_resumed() => false,
            Some(from) if survey.last_shown.is_none() => open >= from && !votes_from(from),
            // Its validator has voted lately, so it looks for a twin at each height.
            Some(_) => !votes_from(open.min(survey.silent_from())),
        }
    }

    pub fn on_open(&mut self, open: &OpenHeight) {
        if !matches!(self.resumption, Resumption::Resumed { for_handover: false, .. }) {
            self.resumption = Resumption::None;
        }
        self.rival_in.take_if(|committee| *committee != open.committee().hash());
    }

    pub fn on_moving(&mut self) {
        if self.resumption == Resumption::HeldBack {
            self.resumption = Resumption::None;
        }
    }

    fn ask_again(&mut self, survey: &mut Survey) {
        (self.key_is_silent, self.resumption) = (false, Resumption::None);
        survey.ask_again();
    }

    pub fn doubt(&mut self, found: &mut Findings, scene: &mut Scene<'_>) {
        found.doubt(scene.own.is_lost(), scene);
        self.on_doubt();
    }

    /// Its record may lack votes, so it no longer votes on the strength of that.
    fn on_doubt(&mut self) {
        (self.knows_from, self.unused.is_copy) = (None, false);
        if matches!(self.resumption, Resumption::Resumed { by_operator: false, .. }) {
            self.resumption = Resumption::None;
        }
    }

    /// Rule R10: a copy may have begun to sign meanwhile, so it passes rule R4 again.
    pub fn on_left_behind(&mut self, survey: &mut Survey, open: &OpenHeight) {
        let is_settled = self.is_settled(survey, open.height);
        if is_settled {
            self.knows_from.get_or_insert(Height::GENESIS);
        }
        if is_settled || self.has_resumed() {
            self.ask_again(survey);
        }
    }

    pub fn on_resume(&mut self, survey: &mut Survey, open: &OpenHeight) {
        if self.resumption == Resumption::HeldBack {
            self.resume(true, survey, open);
            let is_alone = survey.has_quorum(open, survey.me(), |_| false);
            self.resumed_alone_at = is_alone.then_some(open.height);
        }
    }

    fn resume(&mut self, by_operator: bool, survey: &mut Survey, open: &OpenHeight) {
        let for_handover = survey.is_superseded(open.height);
        self.resumption = Resumption::Resumed { by_operator, for_handover };
        survey.stalled = false;
    }

    /// Rule R4: the one that was there first goes on.
    pub fn on_rival(&mut self, report: &Report, found: &mut Findings, scene: &mut Scene<'_>) {
        if self.standing(&found.survey, scene.open.height) != Standing::Voting {
            self.rival_in = Some(report.committee);
            self.doubt(found, scene);
        }
    }

    /// Rule R2.
    pub fn on_lacking(&mut self, vote: Vote, found: &mut Findings, scene: &mut Scene<'_>) {
        self.doubt(found, scene);
        found.last_lacked = found.last_lacked.max(Some(vote.statement.height));
        if found.survey.is_by_a_twin(vote.statement.height) {
            self.twin = true;
        } else if found.seating == Some(Seating::Seated) {
            scene.own.adopt(vote, scene.actions);
        }
    }

    pub fn conclude(&mut self, found: &mut Findings, scene: &mut Scene<'_>) {
        let (survey, open) = (&mut found.survey, scene.open);
        let is_seated = found.seating == Some(Seating::Seated);
        if survey.is_superseded(open.height) {
            // Rule R8: nothing that outlasts this height may rest on such a committee's word.
            return self.resume_in_stall(survey, open, scene.own);
        }
        if !self.is_settled(survey, open.height) {
            survey.find_fresh_height(open);
            // Rule R4: a running copy of this validator would have voted since.
            let is_beyond = |it: &Report| it.voting && it.open_height >= survey.silent_from();
            self.key_is_silent = survey.has_quorum(open, None, is_beyond);
            self.resume_with_known_votes(survey, open, scene.own);
            if is_seated {
                self.trust_first_start(survey, scene);
            }
            self.resume_in_stall(survey, open, scene.own);
            if self.has_resumed() {
                survey.vouch_as_voter(open);
            }
        }
        // Rule R7. The others may never be a quorum without this node. Once it has resumed with a
        // lost record it counts as faulty anyway, so its own weight can stand in that quorum.
        let passed_at = || survey.unreached_height(open, survey.me(), self.resumed_alone_at);
        let has_passed = || self.has_resumed() && passed_at().is_some_and(|at| open.height >= at);
        // A copy that ran beside this process may have signed at the height of R3, or above it.
        let is_past_lacked = Some(open.height) > found.last_lacked;
        if scene.own.is_lost()
            && is_past_lacked
            && is_seated
            && !self.has_copy()
            && (self.is_settled(survey, open.height) || has_passed())
        {
            scene.own.mark_lost(false, scene.actions);
        }
    }

    /// Rule R9. It cannot equivocate, so it only has to be at the chain's height. Restored peers do
    /// not vouch for that. Rule R3 of other nodes needs every voter at or above its own last vote.
    fn resume_with_known_votes(&mut self, survey: &mut Survey, open: &OpenHeight, own: &OwnVotes) {
        if self.knows_from.is_some_and(|from| open.height >= own.newest().max(from))
            && survey.has_quorum(open, survey.me(), |report| report.voting || survey.caught_up)
        {
            survey.caught_up = true;
            self.resume(false, survey, open);
        }
    }

    /// Rule R5. What others say of their own records is no ground to resume, since a liar admits
    /// nothing.
    fn resume_in_stall(&mut self, survey: &mut Survey, open: &OpenHeight, own: &OwnVotes) {
        if survey.has_stalled(open, own) {
            survey.vouch_in_stall(open, own.is_lost());
            if own.is_lost() {
                self.resumption = Resumption::HeldBack;
            } else {
                self.resume(false, survey, open);
            }
        }
    }
}
