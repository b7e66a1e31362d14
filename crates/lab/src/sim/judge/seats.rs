//! The seat rule: the blocks give each height of a validator to one id, and no other process signs there.

use std::collections::BTreeMap;

use keyturn_chain::control::{Notice, Request, Word};
use keyturn_chain::{Body, Committee, Height, Member, SeatId, ValidatorId, Vote};
use keyturn_governance::Governance;

use super::{Verdict, require};
use crate::sim::describe::describe_statement;

const CLAIM_LIFE: u64 = 20;

#[derive(Default)]
pub struct SeatBook {
    /// Each id that a seat has had, with its first height.
    terms: BTreeMap<ValidatorId, Vec<(SeatId, Height)>>,
    /// The id in each validator's standing acceptance of this epoch.
    accepted: BTreeMap<ValidatorId, Option<SeatId>>,
    /// How many claims have moved a seat from one id to another.
    pub moves: u64,
}

/// What the simulator knows of a process that signs.
pub struct Signatory<'a> {
    /// The ids of its guard's starts since the record was last lost or copied. The last one runs.
    pub starts: &'a [SeatId],
    /// Whether the chain has stalled for it, or it has waited for as long as a claim may take.
    pub has_stalled: bool,
    pub is_overruled: bool,
}

impl SeatBook {
    pub fn id_at(&self, validator: ValidatorId, height: Height) -> Option<SeatId> {
        self.terms.get(&validator)?.iter().rfind(|(_, since)| *since <= height).map(|(id, _)| *id)
    }

    pub fn enter(&mut self, height: Height, body: &Body) -> Verdict {
        for (control, _) in &body.controls {
            if let Request::Notice(notice) = control.request {
                self.note(height, control.validator, notice)?;
            }
        }
        Ok(())
    }

    pub fn agree_with(&self, governance: &Governance) -> Verdict {
        let height = governance.height();
        governance.committee().members.iter().try_for_each(|Member { id, .. }| {
            let right = self.terms.get(id).and_then(|terms| terms.last().copied());
            let its = governance.occupant(*id).map(|it| (it.id, it.since));
            require!(its == right, Restarts, "block {height} seats {its:?} for {id}, not {right:?}")
        })
    }

    fn note(&mut self, height: Height, validator: ValidatorId, notice: Notice) -> Verdict {
        match notice.word {
            Word::Seat { previous, new } => {
                let is_live = notice.after < height && height <= notice.after + CLAIM_LIFE;
                let follows = previous == self.id_at(validator, height.next());
                require!(
                    is_live && follows,
                    Restarts,
                    "block {height} takes the stale {notice:?}"
                )?;
                self.moves += u64::from(previous.is_some());
                self.terms.entry(validator).or_default().push((new, height.next()));
            }
            Word::Accept { seat, .. } => _ = self.accepted.insert(validator, seat),
            Word::Decline { .. } => _ = self.accepted.remove(&validator),
        }
        Ok(())
    }

    /// `accepted` is the candidate, if it takes over. One that fails can equal the committee that does.
    pub fn end_epoch(&mut self, old: &Committee, accepted: Option<&Committee>) {
        let ids = std::mem::take(&mut self.accepted);
        let Some(new) = accepted else { return };
        for member in &new.members {
            let before = old.member(member.id).filter(|it| it.keys.suite() == Some(old.suite));
            let mut old_keys = before.iter().flat_map(|it| it.keys.iter());
            let has_replaced = old_keys
                .any(|key| member.keys.iter().any(|it| it.scheme == key.scheme && it != key));
            let could_claim = before.is_some() && !has_replaced;
            if let Some(&Some(id)) = ids.get(&member.id)
                && !could_claim
                && self.id_at(member.id, new.first_height) != Some(id)
            {
                self.terms.entry(member.id).or_default().push((id, new.first_height));
            }
        }
    }

    pub fn signed(&self, Vote { signer, statement, .. }: &Vote, by: &Signatory<'_>) -> Verdict {
        let Some(id) = self.id_at(*signer, statement.height) else { return Ok(()) };
        let may_sign = by.starts.last() == Some(&id)
            || (by.has_stalled && (by.starts.contains(&id) || by.is_overruled));
        let words = describe_statement(statement);
        require!(may_sign, Restarts, "validator {signer} signs {words} in the seat of {id}")
    }
}
