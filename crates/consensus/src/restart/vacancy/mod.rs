//! When a process may sign for a seat that has no id.
//!
//! A disk that was rolled back can look intact, so every start takes this same path. If the chain
//! moves, the node signs from a height that no earlier process can have reached. If the chain
//! stalls, it resumes from its record, unless that may lack votes: then only its operator can let it.
//! A process that knows all its votes, by a signer's guard or since it has run all along, waits for
//! neither.

mod keys;

use keyturn_chain::{Height, ValidatorId, Vote};
use keyturn_crypto::{Hash, PublicKey};

use self::keys::Provenance;
use super::seating::Seating;
use super::survey::Survey;
use super::{Findings, Scene};
use crate::guard::OwnVotes;
use crate::voting::OpenHeight;
use crate::{Guarding, Report, Standing, Start};

/// What a stall has done for a process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Resumption {
    None,
    HeldBack,
    Resumed {
        /// The height at which its operator resumed it, unless it has resumed by itself.
        by_operator: Option<Height>,
        /// It was on the word of a superseded committee, which holds for that height alone.
        for_handover: bool,
    },
}

/// What a process has seen of another one with its keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rival {
    None,
    /// Rule R4: one has answered, under this committee, that it votes.
    Answered(Hash),
    /// Rule R2: one has voted where no earlier process can have.
    Voted,
}

/// Where a process's keys are.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Custody {
    Files,
    /// In a signer that has not given it the seat's keys yet.
    Signer,
    /// The signer has, and serves no other process while this one runs.
    Served,
}

#[derive(Debug, Clone)]
pub struct Vacancy {
    resumption: Resumption,
    rival: Rival,
    custody: Custody,
    pub provenance: Provenance,
    /// Whether a quorum has gone on to [`Survey::silent_from`], and heard no later vote.
    key_is_silent: bool,
    /// The lowest height from which its record is known to lack none of this validator's votes.
    knows_from: Option<Height>,
    /// Whether its record was lost at the start, as that of a home's copy is.
    began_lost: bool,
}

impl Vacancy {
    pub fn new(Start { guarding, fresh_keys, record_lost, .. }: &Start) -> Self {
        Self {
            resumption: Resumption::None,
            rival: Rival::None,
            custody: if *guarding == Guarding::None { Custody::Files } else { Custody::Signer },
            provenance: Provenance { fresh: fresh_keys.clone(), strange: Vec::new() },
            began_lost: *record_lost,
            key_is_silent: false,
            knows_from: match *guarding {
                Guarding::Whole => Some(Height::GENESIS),
                Guarding::WholeFrom(from) => Some(from),
                Guarding::None | Guarding::Partial | Guarding::Intact => None,
            },
        }
    }

    pub fn standing(&self, survey: &Survey, open: Height) -> Standing {
        match survey.fresh_from {
            _ if self.rival != Rival::None => Standing::Twin,
            _ if self.has_resumed() || self.is_settled(survey, open) => Standing::Voting,
            _ if self.resumption == Resumption::HeldBack => Standing::HeldBack,
            Some(_) if self.knows_from.is_none() => Standing::Waiting(survey.silent_from()),
            _ => Standing::CatchingUp,
        }
    }

    fn has_resumed(&self) -> bool {
        matches!(self.resumption, Resumption::Resumed { .. })
    }

    pub fn is_overruled(&self) -> bool {
        matches!(self.resumption, Resumption::Resumed { by_operator: Some(_), .. })
            && self.rival == Rival::None
    }

    pub fn is_settled(&self, survey: &Survey, open: Height) -> bool {
        survey.fresh_from.is_some_and(|from| open >= from)
            && (self.key_is_silent || self.has_resumed())
    }

    pub fn settled_from(&self, survey: &Survey, open: Height) -> Option<Height> {
        // A signer is told at once, since its standby checks for itself that it has reached the height.
        let is_due = self.is_settled(survey, open) || self.custody != Custody::Files;
        survey.fresh_from.filter(|_| is_due && self.rival == Rival::None)
    }

    pub fn awaits(&self, peer: ValidatorId, survey: &Survey, open: Height) -> bool {
        let votes_from = |height| survey.votes_from(peer, height);
        match survey.fresh_from {
            _ if self.rival == Rival::Voted || self.is_settled(survey, open) => false,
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
        if matches!(self.rival, Rival::Answered(under) if under != open.committee().hash()) {
            self.rival = Rival::None;
        }
    }

    /// Rule R11. A process that could not sign has been silent, so a copy may have begun.
    /// `has_new_keys` says that the open height's committee has replaced all keys of its validator.
    pub fn on_seating(
        &mut self,
        before: Option<Seating>,
        has_new_keys: bool,
        found: &mut Findings,
        Scene { open, own, actions }: &mut Scene<'_>,
    ) {
        // A seat that it has only replayed says nothing of the next.
        if before == Some(Seating::Seated)
            && self.standing(&found.survey, open.height) == Standing::Voting
        {
            self.provenance.fresh.clear();
        }
        let seat = found.member(open).filter(|_| found.is_seated());
        let keys = seat.map(|it| Vec::from_iter(it.keys.iter().map(PublicKey::fingerprint)));
        // Such keys are judged at the next height, unless they have signed here by then.
        let is_put_off = |keys: &Vec<Hash>| {
            self.custody == Custody::Files && self.provenance.only_add_to_its_own(keys, open, own)
        };
        let keys = keys.filter(|keys| !is_put_off(keys));
        let are_foreign = keys.is_some_and(|keys| self.provenance.seat(&keys, open, own));
        let is_on_its_operators_word = own.is_lost()
            && matches!(self.resumption, Resumption::Resumed { by_operator: Some(_), .. });
        if are_foreign {
            // Its ids stay, since no other machine has signed under those.
            found.has_foreign_keys = true;
            own.mark_lost(true, actions);
            self.on_doubt();
        }
        // The votes that its record lacks were by the old keys. A copy of a home keeps its mark.
        if has_new_keys
            && found.is_seated()
            && !self.keeps_mark(found)
            && found.survey.fresh_from <= Some(open.height)
        {
            own.mark_lost(false, actions);
        }
        let is_same = before.is_none() || before == found.seating;
        let is_outage = self.custody == Custody::Served
            && ![before, found.seating].contains(&Some(Seating::Unseated));
        // What a thief or a copy signed with the old keys is over.
        let is_rid_of_rival = has_new_keys && found.is_seated() && self.rival != Rival::None;
        if (are_foreign && !is_on_its_operators_word) || is_rid_of_rival || !(is_same || is_outage)
        {
            self.start_anew(&mut found.survey);
        }
        if self.custody == Custody::Signer && found.is_seated() {
            self.custody = Custody::Served;
        }
    }

    fn keeps_mark(&self, found: &Findings) -> bool {
        self.began_lost || found.has_foreign_keys || found.survey.fresh_from.is_none()
    }

    /// Forgets all that answers have shown, as a restart does.
    fn start_anew(&mut self, survey: &mut Survey) {
        (survey.fresh_from, survey.last_shown, survey.stalled) = (None, None, false);
        (self.rival, self.knows_from) = (Rival::None, None);
        self.ask_again(survey);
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
        self.knows_from = None;
        if matches!(self.resumption, Resumption::Resumed { by_operator: None, .. }) {
            self.resumption = Resumption::None;
        }
    }

    /// A process that knows its votes, or is past them, does not rest on a stall.
    pub fn on_behind_archive(&mut self, survey: &Survey, open: Height) {
        if self.knows_from.is_none() && !self.is_settled(survey, open) {
            self.on_doubt();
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
            self.resume(Some(open.height), survey, open);
        }
    }

    fn resume(&mut self, by_operator: Option<Height>, survey: &mut Survey, open: &OpenHeight) {
        let for_handover = survey.is_superseded(open.height);
        self.resumption = Resumption::Resumed { by_operator, for_handover };
        survey.stalled = false;
    }

    /// Rule R4: the one that was there first goes on.
    pub fn on_rival(&mut self, report: &Report, found: &mut Findings, scene: &mut Scene<'_>) {
        if self.standing(&found.survey, scene.open.height) != Standing::Voting {
            if self.rival != Rival::Voted {
                self.rival = Rival::Answered(report.committee);
            }
            self.doubt(found, scene);
        }
    }

    /// Rule R2.
    pub fn on_lacking(&mut self, vote: Vote, found: &mut Findings, scene: &mut Scene<'_>) {
        self.doubt(found, scene);
        found.last_lacked = found.last_lacked.max(Some(vote.statement.height));
        if found.survey.is_by_a_twin(vote.statement.height) {
            self.rival = Rival::Voted;
        } else if found.is_seated() {
            scene.own.adopt(vote, scene.actions);
        }
    }

    pub fn conclude(&mut self, found: &mut Findings, scene: &mut Scene<'_>) {
        let (is_seated, survey, open) = (found.is_seated(), &mut found.survey, scene.open);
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
            self.resume_in_stall(survey, open, scene.own);
            if self.has_resumed() {
                survey.vouch_as_voter(open);
            }
        }
        // Rule R7. A copy that ran beside this process may have signed at the height of R3, or above it.
        let is_past_lacked = Some(open.height) > found.last_lacked;
        if scene.own.is_lost()
            && is_past_lacked
            && is_seated
            && self.rival == Rival::None
            && (self.is_settled(survey, open.height) || self.has_passed(survey, open))
        {
            scene.own.mark_lost(false, scene.actions);
        }
    }

    /// Rule R3 for a process that its operator has resumed. The others may never be a quorum without it,
    /// and a mark that stayed would hold it back after every power cut. It counts as faulty anyway, so its
    /// own weight can stand in that quorum.
    fn has_passed(&self, survey: &Survey, open: &OpenHeight) -> bool {
        let Resumption::Resumed { by_operator, .. } = self.resumption else { return false };
        let alone_at = by_operator.filter(|_| survey.has_quorum(open, survey.me(), |_| false));
        survey.unreached_height(open, survey.me(), alone_at).is_some_and(|at| open.height >= at)
    }

    /// Rule R9. It cannot equivocate, so it only has to be at the chain's height. Restored peers do
    /// not vouch for that. Rule R3 of other nodes needs every voter at or above its own last vote.
    fn resume_with_known_votes(&mut self, survey: &mut Survey, open: &OpenHeight, own: &OwnVotes) {
        if self.knows_from.is_some_and(|from| open.height >= own.newest().max(from))
            && survey.has_quorum(open, survey.me(), |report| report.voting || survey.caught_up)
        {
            survey.caught_up = true;
            self.resume(None, survey, open);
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
                self.resume(None, survey, open);
            }
        }
    }
}
