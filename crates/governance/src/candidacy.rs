//! From protocol version 5, a cut-off fixes only a candidate. It takes over if its members accept.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::control::view::Delay;
use keyturn_chain::control::{Control, Dropped};
use keyturn_chain::{Committee, Height, Member, Roster, SeatId, ValidatorId};
use keyturn_crypto::{Hash, Keys, Rule};

use crate::Governance;
use crate::agenda::Slot;
use crate::cached::{Cached, part_hash};

/// The committee that may take over at the epoch's end, and its members' latest answers.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Candidacy {
    pub committee: Arc<Committee>,
    /// Each with the height after which it was signed.
    answers: Cached<BTreeMap<ValidatorId, (Height, Answer)>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Answer {
    Accepted(Option<SeatId>),
    Declined,
}

/// Who has accepted a candidate, and who has declined. The rest are silent.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    pub accepted: BTreeSet<ValidatorId>,
    pub declined: BTreeSet<ValidatorId>,
}

impl Candidacy {
    pub fn new(committee: Committee) -> Self {
        Self { committee: Arc::new(committee), answers: Cached::default() }
    }

    pub fn hash(&self) -> Hash {
        part_hash(&(self.committee.hash(), self.answers.hash()))
    }

    fn accepted_seats(&self) -> impl Iterator<Item = (ValidatorId, SeatId)> {
        self.answers.iter().filter_map(|(validator, (_, answer))| match answer {
            Answer::Accepted(seat) => Some((*validator, (*seat)?)),
            Answer::Declined => None,
        })
    }

    pub fn answer_of(&self, validator: ValidatorId) -> Option<Answer> {
        self.answers.get(&validator).map(|(_, answer)| *answer)
    }
}

impl Tally {
    /// Those who count toward the `min_ready` of `slot`. Silence takes back no report.
    pub fn ready_for(&self, slot: &Slot) -> BTreeSet<ValidatorId> {
        &(&slot.counted | &self.accepted) - &self.declined
    }
}

impl Governance {
    /// The committee that takes over at this epoch's end if its members accept.
    pub fn candidate(&self) -> Option<&Arc<Committee>> {
        self.candidacy.as_ref().map(|candidacy| &candidacy.committee)
    }

    /// Records the `answer` to `candidate` that `control` gives.
    pub(crate) fn take_answer(
        &mut self,
        control: &Control,
        candidate: Hash,
        (after, answer): (Height, Answer),
    ) -> Result<(), Dropped> {
        let validator = control.validator;
        let is_news = |candidacy: &&Candidacy| {
            let last = candidacy.answers.get(&validator);
            candidacy.committee.hash() == candidate
                && last.is_none_or(|(earlier, said)| *earlier < after && *said != answer)
        };
        let candidacy = self.candidacy.as_ref().filter(is_news).ok_or(Dropped::StaleNotice)?;
        let member =
            candidacy.committee.signer(validator).map_err(|_| Dropped::UnknownValidator)?;
        let present = self.kept_keys(validator).filter(|_| answer == Answer::Declined);
        self.check_signed(control, present.unwrap_or(&member.keys))?;
        let candidacy = self.candidacy.as_mut().expect("it was found above");
        candidacy.answers.edit().insert(validator, (after, answer));
        Ok(())
    }

    /// The keys with which `validator` votes now, unless the approved proposal replaces them.
    /// Those may be a thief's, who must have no say in their replacement.
    pub(crate) fn kept_keys(&self, validator: ValidatorId) -> Option<&Keys> {
        let member = self.committee.signer(validator).ok()?;
        (!self.seats_anew(validator)).then_some(&member.keys)
    }

    /// Whether `validator` has asked to cancel the proposal of `slot`, and so is not ready for it.
    pub(crate) fn has_cancelled(&self, slot: &Slot, validator: ValidatorId) -> bool {
        slot.motion.cancellations.contains(&validator) && slot.keys_for(validator).is_none()
    }

    /// A cancellation counts as a decline, so it holds even while that validator's node is down.
    pub(crate) fn tally(&self, candidacy: &Candidacy) -> Tally {
        let mut tally = Tally::default();
        for id in candidacy.committee.keyed().map(|member| member.id) {
            let cancels = self.agenda.locked().is_some_and(|slot| self.has_cancelled(slot, id));
            match if cancels { Some(Answer::Declined) } else { candidacy.answer_of(id) } {
                Some(Answer::Accepted(_)) => tally.accepted.insert(id),
                Some(Answer::Declined) => tally.declined.insert(id),
                None => continue,
            };
        }
        tally
    }

    /// Why the candidate would not take over if the epoch ended now.
    pub(crate) fn shortfall(&self, candidacy: &Candidacy) -> Option<Delay> {
        let (next, tally) = (&candidacy.committee, self.tally(candidacy));
        if let Some(slot) = self.agenda.locked() {
            let (ready, needed) =
                (next.weight_of(tally.ready_for(slot)), slot.needed(next.total_weight()));
            let declined = (ready < needed).then_some(Delay::Declined { ready, needed });
            let refused = self.check_quotas(slot.change()).err().map(Delay::Refused);
            if let Some(delay) = refused.or(self.lost_approval(slot)).or(declined) {
                return Some(delay);
            }
        }
        let (accepted, needed) =
            (next.weight_of(tally.accepted), next.total_weight().least_quorum());
        (accepted < needed).then_some(Delay::NotAccepted { accepted, needed })
    }

    /// Decides, in an epoch's last block, whether the candidate becomes the successor.
    pub(crate) fn settle_candidacy(&mut self) {
        let Some(candidacy) = self.candidacy.take() else { return };
        let Some(delay) = self.shortfall(&candidacy) else { return self.adopt(&candidacy) };
        let next_chance = self.epochs.next_open_start(self.height);
        let retry = self.retry_after(&candidacy.committee, next_chance);
        if let Some(slot) = self.agenda.edit().slot.as_mut().filter(|slot| slot.locked) {
            slot.locked = false;
            slot.postpone(retry, delay);
            self.close_lapsed(next_chance);
        }
    }

    /// When the proposal behind a `failed` candidate is tried again. From protocol version 6 it leaves an
    /// epoch to the rotations that have failed with it, unless it would then lapse.
    fn retry_after(&self, failed: &Committee, next_chance: Height) -> Height {
        let rotates = |member: &Member| {
            let mut working = self.kept_keys(member.id).into_iter().flat_map(Keys::iter);
            working.any(|old| member.keys.get(old.scheme).is_some_and(|new| new != old))
        };
        let later = next_chance + self.epochs.0;
        let gives_way = self.has(Rule::LoneRotations)
            && self.agenda.locked().is_some_and(|slot| later <= slot.motion.proposal.deadline)
            && failed.members.iter().any(rotates);
        if gives_way { later } else { next_chance }
    }

    /// The candidate without the new keys that their owners have turned from. Such a member keeps its
    /// working keys, and gets its latest key of a scheme that the suite adds. It has not accepted, so
    /// the quorum that has is as it was.
    fn amended(&self, candidacy: &Candidacy) -> Committee {
        let has_turned = |member: &Member| match candidacy.answer_of(member.id) {
            Some(answer) => answer == Answer::Declined,
            None => member.keys.iter().any(|key| self.keys_of(member.id).all(|own| own != key)),
        };
        let mut members = candidacy.committee.members.clone();
        for member in &mut members {
            let votes_on =
                self.committee.signer(member.id).is_ok() && candidacy.committee.is_keyed(member);
            if votes_on && has_turned(member) {
                member.keys = self.coming_keys(member.id, self.agenda.locked(), |_| false);
            }
        }
        candidacy.committee.with_roster(Roster { members, ..**candidacy.committee })
    }

    /// Makes the candidate the successor, and gives its new seats to the guards that accepted.
    pub(crate) fn adopt(&mut self, candidacy: &Candidacy) {
        let next = match self.has(Rule::DeclinedKeys) {
            true => Arc::new(self.amended(candidacy)),
            false => candidacy.committee.clone(),
        };
        // What a member that was keyless anyway has claimed since the cut-off is its to keep.
        let members = next.members.iter().map(|member| member.id);
        let claimants = members.filter(|id| self.is_keyless(*id)).collect();
        self.fix_successor(Some(next.clone()), &claimants);
        self.seats.edit().hand_over(&self.committee, &next, candidacy.accepted_seats());
    }
}
