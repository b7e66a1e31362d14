//! Which process may sign for each validator, from protocol version 5 on.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::control::{Control, Dropped};
use keyturn_chain::{Committee, Height, Member, Occupant, SeatId, ValidatorId};

use crate::Governance;

/// A member that is not listed has a vacant seat. No seat becomes vacant again.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Seats(BTreeMap<ValidatorId, Occupant>);

impl Seats {
    pub fn occupant(&self, validator: ValidatorId) -> Option<Occupant> {
        self.0.get(&validator).copied()
    }

    /// Whether a claim names the seat's id, and would change it.
    pub fn admits(&self, validator: ValidatorId, previous: Option<SeatId>, new: SeatId) -> bool {
        self.occupant(validator).map(|it| it.id) == previous && previous != Some(new)
    }

    /// Gives the seat to `id` from the height `since` on, unless `id` has it.
    pub fn give(&mut self, validator: ValidatorId, id: SeatId, since: Height) {
        if self.occupant(validator).is_none_or(|held| held.id != id) {
            self.0.insert(validator, Occupant { id, since });
        }
    }

    /// Installs the `accepted` id of each member whose process may have lacked a key to claim with. Any
    /// other member's seat moves only by a claim, which waits until its occupant is silent.
    pub fn hand_over(
        &mut self,
        old: &Committee,
        next: &Committee,
        accepted: impl IntoIterator<Item = (ValidatorId, SeatId)>,
    ) {
        self.0.retain(|id, _| next.member(*id).is_some());
        let keeps_its_keys = |new: &Member| {
            let old = old.signer(new.id);
            old.is_ok_and(|old| {
                new.keys.iter().all(|key| old.keys.get(key.scheme).is_none_or(|it| it == key))
            })
        };
        for (validator, id) in accepted {
            if next.member(validator).is_some_and(|member| !keeps_its_keys(member)) {
                self.give(validator, id, next.first_height);
            }
        }
    }
}

impl Governance {
    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    /// Who may sign for `validator` at the next height, unless its seat is vacant.
    pub fn occupant(&self, validator: ValidatorId) -> Option<Occupant> {
        self.seats.occupant(validator)
    }

    pub(crate) fn claim_seat(
        &mut self,
        control: &Control,
        previous: Option<SeatId>,
        new: SeatId,
    ) -> Result<(), Dropped> {
        let member = self.committee.member(control.validator).ok_or(Dropped::UnknownValidator)?;
        if !self.committee.is_keyed(member) {
            return Err(Dropped::Unkeyed);
        }
        if !self.seats.admits(member.id, previous, new) {
            return Err(Dropped::StaleNotice);
        }
        self.check_signed(control, &member.keys)?;
        self.seats.edit().give(control.validator, new, self.height.next());
        Ok(())
    }
}
