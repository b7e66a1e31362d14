//! The check of protocol version 5's part of P4: a candidate takes over exactly if it has accepted.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::control::{Control, Notice, Word};
use keyturn_chain::{Committee, Height, Member, Roster, ValidatorId};
use keyturn_crypto::{Hash, Keys, PublicKey, Scheme};

use super::weights::total_weight;
use super::{Verdict, is_quorum, require, weight_where};

/// A committee that a cut-off has announced, and what its members have said in blocks since.
pub struct Candidacy {
    pub committee: Committee,
    /// Whether each one's latest answer accepts, and the height after which it signed that.
    answers: BTreeMap<ValidatorId, (Height, bool)>,
}

/// What the blocks say of the proposal behind a candidate.
pub struct Backing {
    pub approvals: BTreeSet<ValidatorId>,
    pub cancellations: BTreeSet<ValidatorId>,
    /// Who counted as ready at the cut-off.
    pub ready: BTreeSet<ValidatorId>,
    pub min_ready: u16,
}

impl Candidacy {
    pub fn new(committee: Committee) -> Self {
        Self { committee, answers: BTreeMap::new() }
    }

    /// The candidate that `notice` answers, if any, and whether it accepts.
    pub fn read(notice: Notice) -> Option<(Hash, bool)> {
        match notice.word {
            Word::Accept { candidate, .. } => Some((candidate, true)),
            Word::Decline { candidate } => Some((candidate, false)),
            Word::Seat { .. } => None,
        }
    }

    /// Notes an answer in the block at `height`. `kept` are the present keys that may decline.
    pub fn note(
        &mut self,
        (network, height): (&Hash, Height),
        (control, notice): (&Control, Notice),
        kept: Option<&Keys>,
    ) -> Verdict {
        let (id, Some((named, accepts))) = (control.validator, Self::read(notice)) else {
            return Ok(());
        };
        let coming = self.committee.member(id).map(|member| &member.keys);
        let coming = coming.filter(|keys| keys.suite() == Some(self.committee.suite));
        let keys = coming.map(|coming| kept.filter(|_| !accepts).unwrap_or(coming));
        let is_signed =
            keys.is_some_and(|it| control.verify(self.committee.version, network, it).is_ok());
        require!(is_signed, Activation, "block {height} has an answer of {id} by the wrong keys")?;
        let last = self.answers.insert(id, (notice.after, accepts));
        let is_fresh = named == self.committee.hash()
            && last.is_none_or(|(earlier, _)| earlier < notice.after)
            && (notice.after.0 + 1..=notice.after.0 + 20).contains(&height.0);
        require!(is_fresh, Replay, "block {height} has a stale answer of {id}")
    }

    /// The committee that follows `old` if it succeeds. `latest` has the last key that each validator has
    /// registered for each scheme. From version 6, no voter gets new keys that it has declined, or has
    /// registered others for without an answer.
    pub fn in_force(
        &self,
        old: &Committee,
        latest: &BTreeMap<(ValidatorId, Scheme), PublicKey>,
        is_replaced: impl Fn(ValidatorId) -> bool,
    ) -> Committee {
        let mut roster = Roster::clone(&self.committee);
        for member in &mut roster.members {
            let Ok(Member { id, keys: working, .. }) = old.signer(member.id) else { continue };
            let last = |key: &PublicKey| latest.get(&(*id, key.scheme));
            let is_outdated = |key| working.iter().all(|it| it != key) && last(key) != Some(key);
            let refuses = match self.answers.get(id) {
                Some((_, accepts)) => !accepts,
                None => member.keys.iter().any(is_outdated),
            };
            if refuses && self.committee.is_keyed(member) && !is_replaced(*id) {
                let kept =
                    member.keys.iter().filter_map(|key| working.get(key.scheme).or(last(key)));
                member.keys = Keys::new(kept.cloned()).expect("they are one for each scheme");
            }
        }
        self.committee.with_roster(roster)
    }

    /// Whether it must take over from `old`, at the end of the epoch.
    pub fn succeeds(&self, old: &Committee, backing: Option<&Backing>) -> bool {
        let new = &self.committee;
        let answer = |member: &Member| match backing {
            Some(backing) if backing.cancellations.contains(&member.id) => Some(false),
            _ => self.answers.get(&member.id).map(|(_, accepts)| *accepts),
        };
        let is_backed = backing.is_none_or(|backing| {
            let ready =
                weight_where(new, |it| answer(it).unwrap_or(backing.ready.contains(&it.id)));
            is_quorum(weight_where(old, |it| backing.approvals.contains(&it.id)), old)
                && ready * 10_000 >= total_weight(new) * u64::from(backing.min_ready)
        });
        is_backed && is_quorum(weight_where(new, |it| answer(it) == Some(true)), new)
    }
}

/// Whether all who vote in `old` can vote in `new` as they are, and weigh the same there.
pub fn needs_no_acceptance(old: &Committee, new: &Committee) -> bool {
    let is_kept = |(before, after): (&Member, &Member)| {
        (before.id, before.weight) == (after.id, after.weight)
            && (before.keys == after.keys || before.keys.suite() != Some(old.suite))
    };
    (old.version, old.suite, old.members.len()) == (new.version, new.suite, new.members.len())
        && old.retired() == new.retired()
        && old.members.iter().zip(&new.members).all(is_kept)
}
