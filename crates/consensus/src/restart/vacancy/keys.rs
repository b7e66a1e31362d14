//! Rule R12: the keys that a signing record speaks for.

use keyturn_chain::Vote;
use keyturn_crypto::Hash;

use crate::guard::OwnVotes;
use crate::voting::OpenHeight;

/// Where a process's keys are from, by their fingerprints.
#[derive(Debug, Clone)]
pub struct Provenance {
    /// If there are any, the record was made with these, and says nothing of other keys.
    pub fresh: Vec<Hash>,
    /// These were not made beside the record, so it speaks for one only if that has signed its last vote.
    pub strange: Vec<Hash>,
}

impl Provenance {
    /// The process is to sign with `keys`. Returns whether those may have signed on another machine.
    /// It says so once, since the record is then marked as lost.
    pub fn seat(&mut self, keys: &[Hash], open: &OpenHeight, own: &OwnVotes) -> bool {
        let are_strange = self.are_strange(keys, open, own);
        let are_foreign = self.are_older(keys) || are_strange == Some(true);
        if are_foreign {
            self.fresh.clear();
        }
        if are_foreign || are_strange.is_some() {
            self.strange.retain(|key| !keys.contains(key));
        }
        are_foreign
    }

    /// Every vote takes all of the member's `keys`, so one fresh key is enough.
    fn are_older(&self, keys: &[Hash]) -> bool {
        !self.fresh.is_empty() && !keys.iter().any(|key| self.fresh.contains(key))
    }

    /// Whether the open height is the first at which `keys` sign, and they only add to those with which
    /// this record voted at the height before. No other machine can have got the seat in between.
    pub fn only_add_to_its_own(&self, keys: &[Hash], open: &OpenHeight, own: &OwnVotes) -> bool {
        let last = own.newest();
        let vote = own.at(last).next().filter(|_| open.height == last.next());
        vote.and_then(|it| open.schedule.committee_at(last).member(it.signer)).is_some_and(|seat| {
            let before = Vec::from_iter(seat.keys.iter().map(|key| key.fingerprint()));
            before.len() < keys.len()
                && before.iter().all(|key| keys.contains(key))
                && self.are_strange(&before, open, own) == Some(false)
        })
    }

    /// Whether a strange one of `keys` has not signed the record's last vote. `None` with no such vote,
    /// and below its height, where the node may not know its committee.
    pub fn are_strange(&self, keys: &[Hash], open: &OpenHeight, own: &OwnVotes) -> Option<bool> {
        let (schedule, last) = (&open.schedule, own.newest());
        let is_by = |vote: &Vote, key: &Hash| {
            let seat = schedule.committee_at(last).member(vote.signer);
            seat.is_some_and(|it| it.keys.iter().any(|it| it.fingerprint() == *key))
                && schedule.verify_votes(vec![vote.clone()]).iter().all(Result::is_ok)
        };
        let is_strange =
            |key: &Hash| self.strange.contains(key) && !own.at(last).any(|vote| is_by(vote, key));
        (!own.is_empty() && open.height >= last).then(|| keys.iter().any(is_strange))
    }
}
