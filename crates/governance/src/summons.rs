//! The node's side of a candidacy: when it answers, and with what.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyturn_chain::control::{Notice, Word};
use keyturn_chain::{Committee, Height, SeatId, ValidatorId};
use keyturn_crypto::{Hash, Keyring, Keys, ProtocolVersion};

use crate::Governance;
use crate::candidacy::Answer;
use crate::readiness::TRANSIT_BLOCKS;

/// Nodes accept only in this many of an epoch's last blocks, and a few more in a large committee.
/// That is late enough to say something of the switch, and early enough to outlast faulty leaders.
const ACCEPTING_BLOCKS: u64 = 20;

/// A candidate's question to one of its members, as it stands after one block.
#[derive(Debug)]
pub struct Summons {
    validator: ValidatorId,
    after: Height,
    present: Arc<Committee>,
    candidate: Arc<Committee>,
    recorded: Option<Answer>,
    declined: BTreeSet<ValidatorId>,
    /// Whether the node has the candidate's keys and protocol version.
    pub is_able: bool,
    /// Whether the proposal gives the validator a whole set of new keys.
    pub is_new_seat: bool,
    /// The validator's keys in the candidate, which sign an acceptance.
    pub coming: Keys,
    /// The keys that sign a decline.
    declining: Keys,
}

impl Governance {
    /// The first block for which nodes accept the committee that would start at `first_height`.
    pub(crate) fn accepts_from(&self, first_height: Height) -> Height {
        let late = first_height.back(ACCEPTING_BLOCKS + self.report_spread());
        late.max(self.epochs.cut_off_for(first_height).next())
    }

    /// What the node of `validator` should answer now, if anything, given its keys and the newest
    /// protocol version that it runs. Ask after each commit at the chain's tip.
    pub fn summons(
        &self,
        validator: ValidatorId,
        keyring: &Keyring,
        newest: ProtocolVersion,
    ) -> Option<Summons> {
        let candidacy = self.candidacy.as_ref()?;
        let (candidate, recorded) = (&candidacy.committee, candidacy.answer_of(validator));
        let coming = &candidate.signer(validator).ok()?.keys;
        let is_able = candidate.version <= newest && keyring.signer(coming).is_ok();
        let is_due = self.height.next() >= self.accepts_from(candidate.first_height)
            && self.is_turn_of(validator, candidate.first_height.back(1));
        // A decline goes at once, so that operators see it while there is time to act.
        (is_due || !is_able).then(|| Summons {
            validator,
            after: self.height,
            present: self.committee.clone(),
            candidate: candidate.clone(),
            recorded,
            declined: self.tally(candidacy).declined,
            is_able,
            is_new_seat: self.agenda.locked().is_some() && self.seats_anew(validator),
            coming: coming.clone(),
            declining: self.kept_keys(validator).unwrap_or(coming).clone(),
        })
    }
}

impl Summons {
    /// The candidate's members that this node does not reach, unless it is in a quorum without
    /// them. `link` says, if there is a proved link to a validator, whether that one votes.
    ///
    /// Once it `has_accepted`, only the links count. Otherwise each restart or decline of one member
    /// would make the others decline, and those would then wait for each other.
    pub fn unreached(
        &self,
        has_accepted: bool,
        link: impl Fn(ValidatorId) -> Option<bool>,
    ) -> Vec<ValidatorId> {
        let reaches = |id: &ValidatorId| {
            let must_vote = !has_accepted && self.present.signer(*id).is_ok();
            *id == self.validator || link(*id).is_some_and(|votes| votes || !must_vote)
        };
        let members = self.candidate.keyed().map(|member| member.id);
        let willing = members
            .filter(|id| has_accepted || *id == self.validator || !self.declined.contains(id));
        let (reached, unreached): (Vec<_>, Vec<_>) = willing.partition(reaches);
        if self.candidate.is_quorum(self.candidate.weight_of(reached)) {
            Vec::new()
        } else {
            unreached
        }
    }

    /// What the guard `seat` says to accept or to decline, and the keys that sign that. It is `None` if
    /// the chain has that answer, or the `last` notice says the same and may still be on its way.
    pub fn answer(
        &self,
        accepts: bool,
        seat: Option<SeatId>,
        last: Option<Notice>,
    ) -> Option<(Notice, &Keys)> {
        let (after, candidate) = (self.after, self.candidate.hash());
        let (word, answer, keys) = match accepts {
            true => (Word::Accept { candidate, seat }, Answer::Accepted(seat), &self.coming),
            false => (Word::Decline { candidate }, Answer::Declined, &self.declining),
        };
        // A node with no lane passes each copy to one peer, which may drop it.
        let patience = if self.present.signer(self.validator).is_ok() && !self.is_new_seat {
            TRANSIT_BLOCKS
        } else {
            1
        };
        let is_on_its_way =
            last.is_some_and(|it| it.word == word && after.since(it.after) < patience);
        (self.recorded != Some(answer) && !is_on_its_way).then_some((Notice { after, word }, keys))
    }

    pub fn candidate(&self) -> Hash {
        self.candidate.hash()
    }
}
