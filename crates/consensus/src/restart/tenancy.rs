//! Finds the events of the [seat rule](super::seat) in the chain and in peers' answers, and says when a
//! process claims.

use keyturn_chain::{Ballot, Height, Occupant, ValidatorId, Vote};

use super::seat::{Event, Stage};
use super::survey::{SILENT_HEIGHTS, Survey};
use super::{Findings, Scene};
use crate::guard::Title;
use crate::voting::OpenHeight;
use crate::{Report, Standing, Warrant};

/// Rule S6: a claim that has not applied after this many blocks counts as a stall.
pub const CLAIM_PATIENCE: u64 = 20;
/// Rule S5: after this many blocks, a stranger waits no longer for peers that do not answer it.
const ANSWER_PATIENCE: u64 = 10;

#[derive(Debug, Clone)]
pub struct Tenancy {
    pub occupant: Occupant,
    stage: Stage,
    /// The open height from which it has claimed without a break.
    claims_since: Option<Height>,
    /// The open height at which voters that are a quorum with it had first answered.
    heard_since: Option<Height>,
}

impl Tenancy {
    pub fn new(occupant: Occupant, stage: Stage) -> Self {
        Self { occupant, stage, claims_since: None, heard_since: None }
    }

    pub fn on(&mut self, event: Event) {
        self.stage = self.stage.after(event);
        // Blocks that it only replays say nothing of how long its claim has waited.
        if matches!(event, Event::Named(_) | Event::LeftBehind) {
            self.claims_since = None;
        }
    }

    pub fn on_named(&mut self, occupant: Occupant, title: Title) {
        if std::mem::replace(&mut self.occupant, occupant) != occupant {
            self.on(Event::Named(title));
        }
    }

    /// A handover may install the id of a process that accepted it and has died since. So a holder that
    /// loses its seat there watches for that one's votes, and does not stop by rule S7.
    pub fn on_handed_over(&mut self, occupant: Occupant, title: Title) {
        if self.holds() {
            *self = Self::new(occupant, Stage::first(title));
        }
        self.on_named(occupant, title);
        self.on(Event::NewCommittee(title));
    }

    /// Rule S3.
    pub fn doubt(&mut self, found: &mut Findings, scene: &mut Scene<'_>) {
        found.doubt(self.is_strange(), scene);
        self.on(Event::Lacking);
    }

    /// A vote from before the named id's heights is another's, and so may be one beyond the open height.
    pub fn on_lacking(&mut self, vote: Vote, found: &mut Findings, scene: &mut Scene<'_>) {
        let height = vote.statement.height;
        if height < self.occupant.since || (self.holds() && height > scene.open.height) {
            return;
        }
        self.doubt(found, scene);
        found.last_lacked = found.last_lacked.max(Some(height));
        if found.survey.is_by_a_twin(height) {
            self.on(Event::Rival);
        } else if found.is_seated() {
            scene.own.adopt(vote, scene.actions);
        }
    }

    /// Another process of this validator says that it votes. The one that was there first goes on.
    pub fn on_rival(&mut self, report: &Report, found: &mut Findings, scene: &mut Scene<'_>) {
        if report.open_height >= self.occupant.since && self.warrant().is_none() {
            self.doubt(found, scene);
            self.on(Event::Rival);
        }
    }

    pub fn conclude(&mut self, found: &mut Findings, scene: &mut Scene<'_>) {
        let Scene { open, own, actions } = scene;
        let (is_lost, since) = (own.is_lost() || self.is_strange(), self.occupant.since);
        let (is_seated, survey) = (found.is_seated(), &mut found.survey);
        let is_superseded = survey.is_superseded(open.height);
        // With a vote under its own id, rule R6 keeps the record from the heights whose votes it may lack.
        if self.holds() && own.newest() >= since && open.height > since {
            own.mark_lost(false, actions);
        }
        if self.holds() && survey.caught_up {
            return;
        }
        if !is_superseded {
            survey.find_fresh_height(open);
        }
        // A machine that its validator has left only replays the block that moved the seat.
        let is_commit = |vote: &Vote| matches!(vote.statement.ballot, Ballot::Commit(_));
        if self.stage == Stage::Overtaken && !own.at(since.back(1)).any(is_commit) {
            self.on(Event::LeftBehind);
        }
        if self.is_strange() && survey.has_quorum(open, survey.me(), |it| it.voting) {
            self.heard_since.get_or_insert(open.height);
        }
        let claims = is_seated && !is_superseded && self.may_claim(survey, open);
        self.claims_since = claims.then(|| self.claims_since.unwrap_or(open.height));
        if survey.has_stalled(open, own) || self.is_overdue(survey, open) {
            survey.vouch_in_stall(open, is_lost);
            self.on(Event::Stalled { is_superseded });
        } else {
            self.on(Event::Moving);
        }
        if self.warrant().is_some() {
            survey.stalled = false;
            if !is_superseded {
                survey.vouch_as_voter(open);
            }
        }
    }

    /// Rule S5.
    fn may_claim(&self, survey: &Survey, open: &OpenHeight) -> bool {
        let recent = open.height.back(CLAIM_PATIENCE);
        match self.stage {
            Stage::Resumed | Stage::Adopted => true,
            // Those answers would have shown the votes of a process that runs on a clone of this record.
            Stage::Inheriting => {
                survey.has_quorum(open, survey.me(), |it| it.open_height >= recent)
            }
            Stage::Watching | Stage::HeldBack => {
                let from =
                    recent.max(survey.silent_from()).max(self.occupant.since + SILENT_HEIGHTS);
                let vote_from = |with, from| {
                    survey.has_quorum(open, with, |it| it.voting && it.open_height >= from)
                };
                let due = self.heard_since.map(|since| from.max(since + ANSWER_PATIENCE));
                (survey.fresh_from.is_some() && vote_from(None, from))
                    || due.is_some_and(|due| open.height >= due && vote_from(survey.me(), due))
            }
            Stage::Holding
            | Stage::ResumedForHandover
            | Stage::Overtaken
            | Stage::Rivalled
            | Stage::Displaced => false,
        }
    }

    /// Rule S6.
    fn is_overdue(&self, survey: &Survey, open: &OpenHeight) -> bool {
        self.claims_since.is_some_and(|first| open.height >= first + CLAIM_PATIENCE)
            && survey.has_quorum(open, survey.me(), |it| it.open_height.next() >= open.height)
    }

    pub fn warrant(&self) -> Option<Warrant> {
        self.stage.warrant(self.occupant.id)
    }

    pub fn holds(&self) -> bool {
        self.stage == Stage::Holding
    }

    pub fn claims(&self) -> bool {
        self.claims_since.is_some()
    }

    /// Whether its record may lack votes of the named id.
    pub fn is_strange(&self) -> bool {
        use Stage::*;
        matches!(self.stage, Watching | HeldBack | Adopted | Overtaken | Rivalled | Displaced)
    }

    pub fn standing(&self, survey: &Survey) -> Standing {
        use Stage::*;
        match self.stage {
            Holding | Resumed | ResumedForHandover | Adopted => Standing::Voting,
            Inheriting | Watching if survey.caught_up || self.claims() => Standing::Claiming,
            Inheriting | Watching => Standing::CatchingUp,
            Overtaken => Standing::Claiming,
            HeldBack => Standing::HeldBack,
            Rivalled | Displaced => Standing::Twin,
        }
    }

    pub fn awaits(&self, peer: ValidatorId, found: &Findings, open: Height) -> bool {
        let survey = &found.survey;
        // Each answer costs a peer a signature, and none can call back a claim that is on its way.
        let is_claim_new = self.stage == Stage::Inheriting
            && self.claims_since.is_some_and(|first| open < first + CLAIM_PATIENCE / 2);
        let wants_seat = found.is_seated()
            && (survey.stalled || !is_claim_new)
            && !matches!(self.stage, Stage::Holding | Stage::Rivalled | Stage::Displaced);
        let from = if wants_seat { open } else { Height::GENESIS };
        (wants_seat || !survey.caught_up) && (survey.stalled || !survey.votes_from(peer, from))
    }
}
