//! What the chain says of the validator's seat, and what the validator has signed, in few bytes.

use keyturn_chain::{Ballot, Height, Occupant, Round, SeatId, Statement, ValidatorId};
use keyturn_consensus::SeatClaim;
use keyturn_governance::Seats;

use crate::model::statements::block;
use crate::model::world::{HANDOVER, World};

pub const VALIDATOR: ValidatorId = ValidatorId(0);
const HEIGHTS: usize = 64;
/// Starts are numbered from 1, and stay below this.
const STARTS: u8 = 8;

pub fn id_of(start: u8) -> SeatId {
    SeatId([start; 16])
}

fn start_of(id: Option<SeatId>) -> u8 {
    id.map_or(0, |id| id.0[0])
}

/// Prepare votes of the first round, each on one of two blocks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Prepares([u64; 2]);

impl Prepares {
    pub fn has(self, height: Height, number: u8) -> bool {
        self.0[usize::from(number)] >> height.0 & 1 == 1
    }

    pub fn insert(&mut self, Statement { height, ballot, .. }: Statement) {
        let Ballot::Prepare(block) = ballot else { unreachable!("it gets no certificate") };
        self.0[usize::from(block.0[0])] |= 1 << height.0;
    }

    /// At how many heights it would have votes, with one at `height`.
    pub fn heights_with(self, height: Height) -> u32 {
        (self.0[0] | self.0[1] | 1 << height.0).count_ones()
    }

    pub fn since(self, first: Height) -> Self {
        Self(self.0.map(|bits| bits >> first.0 << first.0))
    }

    pub fn iter(self) -> impl Iterator<Item = Statement> {
        let all = (0..HEIGHTS as u64).flat_map(|height| [(Height(height), 0), (Height(height), 1)]);
        all.filter(move |&(height, number)| self.has(height, number)).map(|(height, number)| {
            Statement { height, round: Round(0), ballot: Ballot::Prepare(block(number)) }
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Chain {
    /// The height after the last block.
    pub open: Height,
    /// For each height, the start whose id the state before it names, or 0.
    named: [u8; HEIGHTS],
    /// Every claim that was ever sent. None expires, which gives the adversary more than it has.
    claims: u64,
    /// The start that has last accepted the handover.
    pub accepted: Option<u8>,
}

impl Chain {
    pub fn new(open: Height, start: Option<u8>) -> Self {
        let mut named = [0; HEIGHTS];
        named[1..=open.0 as usize].fill(start.unwrap_or(0));
        Self { open, named, claims: 0, accepted: None }
    }

    pub fn named_at(&self, height: Height) -> Option<u8> {
        Some(self.named[height.0 as usize]).filter(|start| *start > 0)
    }

    pub fn occupant(&self, height: Height) -> Option<Occupant> {
        let start = self.named_at(height)?;
        let before = self.named[..height.0 as usize].iter().rposition(|it| *it != start)?;
        Some(Occupant { id: id_of(start), since: Height(before as u64 + 1) })
    }

    pub fn send(&mut self, SeatClaim { previous, new }: SeatClaim) {
        self.claims |= 1 << (start_of(previous) * STARTS + start_of(Some(new)));
    }

    /// The starts whose claims the next block could include.
    pub fn claimants(self) -> impl Iterator<Item = u8> {
        let sent = (0..STARTS * STARTS).filter(move |bit| self.claims >> bit & 1 == 1);
        sent.filter_map(move |bit| {
            let (previous, new) = (Some(bit / STARTS).filter(|it| *it > 0), bit % STARTS);
            self.seats().admits(VALIDATOR, previous.map(id_of), id_of(new)).then_some(new)
        })
    }

    /// Commits a block, with the claim of one of the [`Self::claimants`] or with none.
    pub fn grow(&mut self, claimant: Option<u8>, world: &World) {
        let (mut seats, next) = (self.seats(), self.open.next());
        claimant.into_iter().for_each(|start| seats.give(VALIDATOR, id_of(start), next));
        let [old, new] = [self.open, next].map(|height| world.schedule(height).newest());
        if self.open == HANDOVER {
            seats.hand_over(old, new, self.accepted.take().map(|start| (VALIDATOR, id_of(start))));
        }
        self.named[next.0 as usize] = start_of(seats.occupant(VALIDATOR).map(|it| it.id));
        self.open = next;
    }

    fn seats(&self) -> Seats {
        let mut seats = Seats::default();
        self.occupant(self.open).into_iter().for_each(|it| seats.give(VALIDATOR, it.id, it.since));
        seats
    }
}
