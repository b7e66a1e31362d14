//! When a process that has started may sign.
//!
//! Once the chain names an id for its validator, the rule in `seat` decides. Until then the seat is
//! vacant, as at genesis and after a raise from below protocol version 5, and the rules in `vacancy` decide. Both draw on
//! the `survey` of its peers.

mod answer;
mod seat;
pub mod seating;
mod survey;
mod tenancy;
mod vacancy;

use keyturn_chain::{Height, Member, Occupant, SeatId, ValidatorId, Vote};
use keyturn_crypto::Hash;

pub use self::answer::{Answer, Inquiry, Report, VerifiedAnswer};
use self::seat::{Event, Stage};
use self::seating::Seating;
pub use self::survey::SILENT_HEIGHTS;
use self::survey::Survey;
pub use self::tenancy::CLAIM_PATIENCE;
use self::tenancy::Tenancy;
use self::vacancy::Vacancy;
use crate::guard::{OwnVotes, Title};
use crate::voting::OpenHeight;
use crate::{Action, NextSeat, SeatIds, Standing, Start, Warrant};

/// What a process has found out about the votes of those before it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PastVotes {
    /// The height from which none of them can have signed, while the seat is vacant.
    pub settled_from: Option<Height>,
    /// Whether its record has proved to be rolled back or to lack one, or its keys have come from elsewhere.
    pub were_lacking: bool,
}

/// A process's request for its validator's seat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeatClaim {
    pub previous: Option<SeatId>,
    pub new: SeatId,
}

/// The rest of the core, as the restart rules read and change it in one step.
pub struct Scene<'a> {
    pub open: &'a OpenHeight,
    pub own: &'a mut OwnVotes,
    pub actions: &'a mut Vec<Action>,
}

/// What a process knows of itself, under either kind of rules.
#[derive(Debug, Clone)]
struct Findings {
    survey: Survey,
    ids: Option<SeatIds>,
    /// `None` until a height is open.
    seating: Option<Seating>,
    /// The highest height of a shown vote that the record lacked.
    last_lacked: Option<Height>,
    /// Whether it has been seated with keys that may have signed elsewhere.
    has_foreign_keys: bool,
    /// Whether a record that had passed for intact has proved not to be (rule S3).
    was_rolled_back: bool,
}

impl Findings {
    fn is_seated(&self) -> bool {
        self.seating == Some(Seating::Seated)
    }

    fn title(&self, id: SeatId) -> Title {
        self.ids.as_ref().map_or(Title::Strange, |ids| ids.title(id))
    }

    /// The record has proved to lack something. Unless that `was_known`, it has been rolled back, and so
    /// speaks for no earlier process.
    fn doubt(&mut self, was_known: bool, scene: &mut Scene<'_>) {
        scene.own.mark_lost(true, scene.actions);
        self.was_rolled_back |= !was_known;
        if let Some(ids) = self.ids.as_mut().filter(|ids| ids.has_earlier() && !was_known) {
            ids.forget_earlier();
            scene.actions.push(Action::ForgetEarlierIds);
        }
    }

    fn member<'a>(&self, open: &'a OpenHeight) -> Option<&'a Member> {
        open.committee().member(self.survey.me()?)
    }

    /// Whether the committee of `open` has replaced every key that this validator had at `last`.
    fn has_only_other_keys(&self, last: &OpenHeight, open: &OpenHeight) -> bool {
        self.member(last).zip(self.member(open)).is_some_and(|(old, new)| {
            new.keys.iter().all(|key| old.keys.get(key.scheme) != Some(key))
        })
    }
}

#[derive(Debug, Clone)]
enum Regime {
    Vacant(Vacancy),
    Named(Tenancy),
}

impl Regime {
    /// Whether it signs on its operator's word.
    fn is_overruled(&self) -> bool {
        match self {
            Self::Vacant(vacancy) => vacancy.is_overruled(),
            Self::Named(tenancy) => matches!(tenancy.warrant(), Some(Warrant::Adopted(_))),
        }
    }

    /// Rule R2.
    fn on_shown(&mut self, vote: Vote, from: Height, found: &mut Findings, scene: &mut Scene<'_>) {
        let is_lacking = found.survey.on_shown((&vote, from), scene.open, scene.own);
        match self {
            _ if !is_lacking => {}
            Self::Vacant(vacancy) => vacancy.on_lacking(vote, found, scene),
            Self::Named(tenancy) => tenancy.on_lacking(vote, found, scene),
        }
    }

    fn doubt(&mut self, found: &mut Findings, scene: &mut Scene<'_>) {
        match self {
            Self::Vacant(vacancy) => vacancy.doubt(found, scene),
            Self::Named(tenancy) => tenancy.doubt(found, scene),
        }
    }

    /// Rule R5. An archive may answer after a stall has let the process sign, and then ends that.
    fn on_behind_archive(&mut self, survey: &Survey, open: Height) {
        match self {
            _ if self.is_overruled() => {}
            Self::Vacant(vacancy) => vacancy.on_behind_archive(survey, open),
            // Nor does its claim become overdue.
            Self::Named(tenancy) => tenancy.on(Event::LeftBehind),
        }
    }
}

#[derive(Debug, Clone)]
pub struct Restart {
    found: Findings,
    regime: Regime,
    first_height: Option<Height>,
    /// The last block of its archive, which no rollback of its own disk takes back.
    archived: Height,
}

impl Restart {
    pub fn new(start: &Start) -> Self {
        let (survey, ids) = (Survey::new(start.validator, start.nonce), start.ids.clone());
        Self {
            found: Findings {
                survey,
                ids,
                seating: None,
                last_lacked: None,
                has_foreign_keys: false,
                was_rolled_back: false,
            },
            regime: Regime::Vacant(Vacancy::new(start)),
            first_height: None,
            archived: Height::GENESIS,
        }
    }

    /// `open` follows `last`, and the state before it names `occupant`.
    pub fn on_open(
        &mut self,
        last: Option<&OpenHeight>,
        open: &OpenHeight,
        occupant: Option<Occupant>,
    ) {
        self.first_height.get_or_insert(open.height);
        let found = &mut self.found;
        found.survey.on_open(open);
        let handed_over = last.filter(|last| last.committee().hash() != open.committee().hash());
        // What a thief or a copy did with the old keys is over.
        let has_new_keys = handed_over.is_some_and(|last| found.has_only_other_keys(last, open));
        match (&mut self.regime, occupant) {
            (Regime::Vacant(vacancy), None) => vacancy.on_open(open),
            // Its validator has left the committee.
            (Regime::Named(tenancy), None) => tenancy.on(Event::Named(Title::Strange)),
            (Regime::Named(tenancy), Some(occupant)) if !has_new_keys => {
                let title = found.title(occupant.id);
                tenancy.on(Event::Opened);
                match handed_over {
                    Some(_) => tenancy.on_handed_over(occupant, title),
                    None => tenancy.on_named(occupant, title),
                }
            }
            // Its operator's word was for this id, whatever the keys.
            (Regime::Named(tenancy), Some(occupant))
                if tenancy.warrant() == Some(Warrant::Adopted(occupant.id)) => {}
            (regime, Some(occupant)) => {
                let stage = match regime.is_overruled() {
                    true => Stage::Adopted.after(Event::Named(found.title(occupant.id))),
                    false => Stage::first(found.title(occupant.id)),
                };
                *regime = Regime::Named(Tenancy::new(occupant, stage));
            }
        }
    }

    /// Its private keys have changed, or a height has opened after `last`.
    pub fn on_seating(
        &mut self,
        seating: Seating,
        last: Option<&OpenHeight>,
        scene: &mut Scene<'_>,
    ) {
        let before = self.found.seating.replace(seating);
        if let Regime::Vacant(vacancy) = &mut self.regime {
            let has_new_keys =
                last.is_some_and(|last| self.found.has_only_other_keys(last, scene.open));
            vacancy.on_seating(before, has_new_keys, &mut self.found, scene);
        }
    }

    pub fn on_strange_keys(&mut self, keys: Vec<Hash>) {
        if let Regime::Vacant(vacancy) = &mut self.regime {
            vacancy.provenance.strange = keys;
        }
    }

    pub fn on_later_committee(&mut self, first: Height) {
        self.found.survey.on_later_committee(first);
    }

    pub fn on_archived(&mut self, last: Height) {
        self.archived = last;
    }

    pub fn on_stalled(&mut self, scene: &mut Scene<'_>) {
        if self.found.survey.stalled || self.warrant(scene.open.height).is_some() {
            return;
        }
        self.found.survey.on_stalled();
        // Rule R6: the disk has lost a block that it held, and perhaps the votes on that block.
        if scene.open.height.next() == scene.own.newest() && !scene.own.is_guarded() {
            self.regime.doubt(&mut self.found, scene);
        }
    }

    pub fn on_moving(&mut self) {
        self.found.survey.stalled = false;
        if let Regime::Vacant(vacancy) = &mut self.regime {
            vacancy.on_moving();
        }
    }

    pub fn on_left_behind(&mut self, open: &OpenHeight) {
        match &mut self.regime {
            Regime::Vacant(vacancy) => vacancy.on_left_behind(&mut self.found.survey, open),
            Regime::Named(tenancy) => tenancy.on(Event::LeftBehind),
        }
    }

    pub fn on_resume(&mut self, open: &OpenHeight) {
        match &mut self.regime {
            Regime::Vacant(vacancy) => vacancy.on_resume(&mut self.found.survey, open),
            Regime::Named(tenancy) => tenancy.on(Event::Resume),
        }
    }

    pub fn on_answer(&mut self, answer: VerifiedAnswer, scene: &mut Scene<'_>) {
        let (Self { found, regime, .. }, (report, shown)) = (self, answer.into_parts());
        if !found.survey.counts(&report, scene.open) {
            return;
        }
        // Nobody can have signed with the keys of a process that is not seated yet.
        let bears_on_it = !found.survey.is_superseded(scene.open.height)
            && found.seating != Some(Seating::Unseated);
        if Some(report.signer) == found.survey.me() {
            match regime {
                _ if !(report.voting && bears_on_it) => {}
                Regime::Vacant(vacancy) => vacancy.on_rival(&report, found, scene),
                Regime::Named(tenancy) => tenancy.on_rival(&report, found, scene),
            }
            // To a standby, its active node is a voter like any other.
            if found.seating == Some(Seating::Seated) || !report.voting {
                return;
            }
        } else if bears_on_it {
            shown
                .into_iter()
                .for_each(|vote| regime.on_shown(vote, report.open_height, found, scene));
        }
        found.survey.keep(report);
    }

    /// Peers that have restarted have no votes to show, but the last certificate has those of a quorum.
    pub fn on_certified_vote(&mut self, vote: Vote, scene: &mut Scene<'_>) {
        let open = scene.open.height;
        if self.found.is_seated() && !self.is_superseded(open) && self.warrant(open).is_none() {
            self.regime.on_shown(vote, open, &mut self.found, scene);
        }
    }

    /// Draws the conclusions from the answers so far.
    pub fn conclude(&mut self, scene: &mut Scene<'_>) {
        // Rule R5. A block after the open one shows that a quorum had stored the open one. If a quorum
        // now stands before that, some have lost blocks, and unless they say so, perhaps this one.
        let (survey, is_behind_archive) = (&self.found.survey, self.archived > scene.open.height);
        if is_behind_archive {
            self.regime.on_behind_archive(survey, scene.open.height);
        }
        if is_behind_archive
            && self.warrant(scene.open.height).is_none()
            && survey.has_stalled(scene.open, scene.own)
        {
            let is_unexplained =
                survey.has_stalled_for(scene.open, survey.me(), |it| !it.record_lost);
            if !is_unexplained && !scene.own.is_lost() {
                // It may only lag. It waits for the blocks, whose last certificate would show a lost vote.
                return;
            }
            self.regime.doubt(&mut self.found, scene);
        }
        match &mut self.regime {
            Regime::Vacant(vacancy) => vacancy.conclude(&mut self.found, scene),
            Regime::Named(tenancy) => tenancy.conclude(&mut self.found, scene),
        }
    }
}

/// What the rest of the core asks.
impl Restart {
    /// What keeps a validator that holds its keys from signing at `open`, if anything.
    pub fn standing(&self, open: Height) -> Standing {
        match &self.regime {
            Regime::Vacant(vacancy) => vacancy.standing(&self.found.survey, open),
            Regime::Named(tenancy) => tenancy.standing(&self.found.survey),
        }
    }

    pub fn warrant(&self, open: Height) -> Option<Warrant> {
        match &self.regime {
            Regime::Vacant(_) => {
                (self.standing(open) == Standing::Voting).then_some(Warrant::Vacant)
            }
            Regime::Named(tenancy) => {
                tenancy.warrant().map(|it| self.found.ids.as_ref().map_or(it, |ids| ids.shown(it)))
            }
        }
    }

    /// Rule S5.
    pub fn claim(&self, open: &OpenHeight) -> Option<SeatClaim> {
        let (claims, previous) = match &self.regime {
            Regime::Vacant(_) => (self.warrant(open.height).is_some(), None),
            Regime::Named(tenancy) => (tenancy.claims(), Some(tenancy.occupant.id)),
        };
        (claims && self.may_offer_id(open.height))
            .then_some(SeatClaim { previous, new: self.id()? })
    }

    /// Rule S5. After many offers that the chain has not taken, each further one waits for a new block.
    /// So an offer has expired before the record drops its id, however often a node starts in a halt.
    pub fn may_offer_id(&self, open: Height) -> bool {
        let named = match &self.regime {
            Regime::Vacant(_) => None,
            Regime::Named(tenancy) => Some(tenancy.occupant.id),
        };
        Some(open) > self.first_height
            || !self.found.ids.as_ref().is_some_and(|ids| ids.is_crowded(named))
    }

    /// That of its guard's present start.
    pub fn id(&self) -> Option<SeatId> {
        self.found.ids.as_ref().map(SeatIds::current)
    }

    /// Whether it has the seat's keys, and the chain names an id whose votes its record may lack.
    pub fn is_stranger(&self) -> bool {
        self.found.seating == Some(Seating::Seated)
            && matches!(&self.regime, Regime::Named(tenancy) if tenancy.is_strange())
    }

    /// Whether this process is past all that an earlier one can have signed, and needs no more answers.
    pub fn is_settled(&self, open: Height) -> bool {
        match &self.regime {
            Regime::Vacant(vacancy) => vacancy.is_settled(&self.found.survey, open),
            Regime::Named(tenancy) => tenancy.holds() && self.found.survey.caught_up,
        }
    }

    /// Whether a new answer of `peer` could bring this node closer to being settled.
    pub fn awaits(&self, peer: ValidatorId, open: Height) -> bool {
        match &self.regime {
            Regime::Vacant(vacancy) => vacancy.awaits(peer, &self.found.survey, open),
            Regime::Named(tenancy) => tenancy.awaits(peer, &self.found, open),
        }
    }

    pub fn past_votes(&self, open: Height) -> PastVotes {
        let Findings { survey, last_lacked, has_foreign_keys, was_rolled_back, .. } = &self.found;
        let settled_from = match &self.regime {
            Regime::Vacant(vacancy) => vacancy.settled_from(survey, open),
            Regime::Named(_) => None,
        };
        let were_lacking = last_lacked.is_some() || *has_foreign_keys || *was_rolled_back;
        PastVotes { settled_from, were_lacking }
    }

    /// Whether it would be held back in a stall, in its next seat with the keys of these fingerprints.
    /// A new seat gets its id at the handover, and so is not.
    pub fn would_be_lost(
        &self,
        (seat, keys): (NextSeat, &[Hash]),
        open: &OpenHeight,
        own: &OwnVotes,
    ) -> bool {
        let Regime::Vacant(vacancy) = &self.regime else { return false };
        seat == NextSeat::Kept && vacancy.provenance.are_strange(keys, open, own) == Some(true)
    }

    pub fn inquiry(&self) -> Inquiry {
        self.found.survey.inquiry
    }

    pub fn is_caught_up(&self) -> bool {
        self.found.survey.caught_up
    }

    pub fn is_superseded(&self, height: Height) -> bool {
        self.found.survey.is_superseded(height)
    }
}
