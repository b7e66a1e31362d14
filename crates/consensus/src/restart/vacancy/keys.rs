//! Rules R11 and R12: keys that come, go or are replaced while a process runs, and records that have
//! never held a vote.

use keyturn_chain::{Height, Vote};
use keyturn_crypto::{Hash, PublicKey};

use super::{Resumption, Vacancy};
use crate::Standing;
use crate::guard::OwnVotes;
use crate::restart::seating::Seating::{self, Keyless, Seated, Unseated};
use crate::restart::survey::Survey;
use crate::restart::{Findings, Occasion, Scene};
use crate::voting::OpenHeight;

impl Vacancy {
    /// Rule R11. A process that could not sign has been silent, so a copy may have begun.
    pub fn on_seating(
        &mut self,
        (before, seating): (Option<Seating>, Seating),
        occasion: Occasion<'_>,
        found: &mut Findings,
        Scene { open, own, actions }: &mut Scene<'_>,
    ) {
        // Whether no process can have signed with the committee's keys before this height.
        let has_new_seat = match occasion {
            Occasion::Height(Some(last)) if seating == Seated => {
                before == Some(Unseated) || found.has_only_other_keys(last, open)
            }
            _ => false,
        };
        let seat = found.member(open).filter(|_| seating == Seated);
        let survey = &mut found.survey;
        // A seat that it has only replayed says nothing of the next.
        if self.was_seated && self.standing(survey, open.height) == Standing::Voting {
            self.unused.fresh_keys.clear();
        }
        let keys = seat.map(|it| Vec::from_iter(it.keys.iter().map(PublicKey::fingerprint)));
        let foreign =
            keys.filter(|it| self.came_from_elsewhere(it) || self.are_strange(it, open, own));
        let is_on_its_operators_word = own.is_lost()
            && matches!(self.resumption, Resumption::Resumed { by_operator: true, .. });
        if let Some(keys) = &foreign {
            (self.began_lost, self.has_foreign_keys) = (true, true);
            // Its ids stay, since no other machine has signed under those.
            own.mark_lost(true, actions);
            self.on_doubt();
            // The record is now marked as lost, so these keys need no separate tracking.
            self.unused.fresh_keys.clear();
            self.strange_keys.retain(|key| !keys.contains(key));
        }
        // A copy keeps its mark, since the home that made the keys signs from this very height.
        if has_new_seat
            && !self.began_lost
            && survey.fresh_from.is_some_and(|from| open.height >= from)
        {
            own.mark_lost(false, actions);
        }
        let goes_on = match (before, seating) {
            (None, _) => true,
            _ if foreign.is_some() && !is_on_its_operators_word => false,
            // What a thief or a copy signed with the old keys is over.
            _ if has_new_seat && self.has_copy() => false,
            // Its signer serves no other process meanwhile. One that does not vouch may only now have the keys.
            (Some(Seated), Keyless) if self.has_signer => true,
            (Some(Keyless), Seated) if self.has_signer => !own.is_lost() || self.was_seated,
            // The home that made the keys goes first, and a copy of it waits for rule R4.
            (Some(Unseated), Seated) => has_new_seat && !self.began_lost,
            (Some(before), _) => before == seating,
        };
        self.was_seated |= seating == Seated;
        if !goes_on {
            self.start_anew(survey);
        }
    }

    /// Rule R12. Every vote takes all of the member's keys.
    fn came_from_elsewhere(&self, keys: &[Hash]) -> bool {
        let fresh = &self.unused.fresh_keys;
        !fresh.is_empty() && !keys.iter().any(|key| fresh.contains(key))
    }

    /// Whether a seat with these `keys` may have been on another machine. Below its last vote it
    /// cannot tell yet, since it may not know that vote's committee.
    pub fn are_strange(&self, keys: &[Hash], open: &OpenHeight, own: &OwnVotes) -> bool {
        let (schedule, last) = (&open.schedule, own.newest());
        let is_by = |vote: &Vote, key: &Hash| {
            let seat = schedule.committee_at(last).member(vote.signer);
            seat.is_some_and(|it| it.keys.iter().any(|it| it.fingerprint() == *key))
                && schedule.verify_votes(vec![vote.clone()]).iter().all(Result::is_ok)
        };
        let is_strange = |key: &Hash| {
            self.strange_keys.contains(key) && !own.at(last).any(|vote| is_by(vote, key))
        };
        !own.is_empty() && open.height >= last && keys.iter().any(is_strange)
    }

    /// Forgets all that answers have shown, as a restart does.
    fn start_anew(&mut self, survey: &mut Survey) {
        (survey.fresh_from, survey.last_shown, survey.stalled) = (None, None, false);
        (self.twin, self.rival_in, self.knows_from) = (false, None, None);
        self.ask_again(survey);
    }

    /// Rule R12. Homes are often made in one place and copied to their machines.
    pub(super) fn trust_first_start(
        &self,
        survey: &Survey,
        Scene { open, own, actions }: &mut Scene<'_>,
    ) {
        if self.unused.is_copy
            && own.is_empty()
            && open.height == Height::GENESIS.next()
            && survey.has_stalled(open, own)
        {
            own.mark_lost(false, actions);
        }
    }
}
