//! Rules R11 and R12: keys that come, go or are replaced while a process runs, and records that have
//! never held a vote.

use keyturn_chain::{Height, Member, Vote};
use keyturn_crypto::{Hash, PublicKey};

use super::Recovery;
use crate::guard::OwnVotes;
use crate::restart::seating::Seating::{self, Keyless, Seated, Unseated};
use crate::voting::OpenHeight;
use crate::{Action, Standing};

/// Why a process's seating is looked at again.
#[derive(Clone, Copy)]
pub enum Occasion<'a> {
    /// Its private keys have changed.
    Keys,
    /// A height has opened, after this one.
    Height(Option<&'a OpenHeight>),
}

impl Recovery {
    fn member<'a>(&self, open: &'a OpenHeight) -> Option<&'a Member> {
        open.committee().member(self.inquiry.about?)
    }

    /// Rule R11. A process that could not sign has been silent, so a copy may have begun.
    pub fn on_seating(
        &mut self,
        (seating, occasion): (Seating, Occasion<'_>),
        open: &OpenHeight,
        own: &mut OwnVotes,
        actions: &mut Vec<Action>,
    ) {
        let before = self.seating.replace(seating);
        // Whether no process can have signed with the committee's keys before this height.
        let has_new_seat = match occasion {
            Occasion::Height(Some(last)) if seating == Seated => {
                before == Some(Unseated) || self.has_only_other_keys(last, open)
            }
            _ => false,
        };
        // A seat that it has only replayed says nothing of the next.
        if self.was_seated && self.standing(open.height) == Standing::Voting {
            self.unused.fresh_keys.clear();
        }
        let seat = self.member(open).filter(|_| seating == Seated);
        let keys = seat.map(|it| Vec::from_iter(it.keys.iter().map(PublicKey::fingerprint)));
        let foreign =
            keys.filter(|it| self.came_from_elsewhere(it) || self.are_strange(it, open, own));
        let is_on_its_operators_word = own.is_lost() && self.resumed && self.is_overruled;
        if let Some(keys) = &foreign {
            (self.began_lost, self.has_foreign_keys) = (true, true);
            self.doubt(own, actions);
            // The mark stands for these from now on.
            self.unused.fresh_keys.clear();
            self.strange_keys.retain(|key| !keys.contains(key));
        }
        // A copy keeps its mark, since the home that made the keys signs from this very height.
        if has_new_seat
            && !self.began_lost
            && self.fresh_from.is_some_and(|from| open.height >= from)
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
            self.start_anew();
        }
    }

    /// Whether its record would be lost when a committee seats the keys with these fingerprints.
    pub fn is_lost_in_new_seat(&self, own: &OwnVotes, keys: &[Hash]) -> bool {
        let keeps_mark = self.began_lost || self.fresh_from.is_none();
        (own.is_lost() && keeps_mark) || self.came_from_elsewhere(keys)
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

    /// Whether the committee of `open` has replaced every key that this validator had at `last`.
    fn has_only_other_keys(&self, last: &OpenHeight, open: &OpenHeight) -> bool {
        self.member(last).zip(self.member(open)).is_some_and(|(old, new)| {
            new.keys.iter().all(|key| old.keys.get(key.scheme) != Some(key))
        })
    }

    /// Forgets all that answers have shown, as a restart does.
    fn start_anew(&mut self) {
        (self.fresh_from, self.last_shown, self.rival_in) = (None, None, None);
        (self.twin, self.knows_its_votes) = (false, false);
        self.on_moving();
        self.ask_again();
    }

    /// Rule R12. Homes are often made in one place and copied to their machines.
    pub(super) fn trust_first_start(
        &self,
        open: &OpenHeight,
        own: &mut OwnVotes,
        actions: &mut Vec<Action>,
    ) {
        if self.unused.is_copy
            && own.is_empty()
            && open.height == Height::GENESIS.next()
            && self.seating == Some(Seated)
            && self.has_stalled_for(open, self.inquiry.about, |_| true)
        {
            own.mark_lost(false, actions);
        }
    }
}
