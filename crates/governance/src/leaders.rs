//! Who leads each round of a height.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Committee, Height, Member, Round, ValidatorId, Weight};

/// The fractional parts of the golden ratio and of the root of 2, times 2^64. Multiples of these
/// fall evenly over any short run, so every validator leads in step with its weight, with no state
/// to keep and no seed for a proposer to grind.
const HEIGHT_STEP: u64 = 0x9e37_79b9_7f4a_7c15;
const ROUND_STEP: u64 = 0x6a09_e667_f3bc_c908;

/// The leaders of one height.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Leaders {
    /// The leaders of the fast rounds.
    fast: Vec<ValidatorId>,
    /// Every keyed validator, in the order in which they lead the later rounds.
    turns: Vec<ValidatorId>,
}

struct Seat {
    id: ValidatorId,
    weight: Weight,
    operator: usize,
    /// Its place among its operator's validators.
    rank: usize,
    benched: bool,
}

impl Leaders {
    /// Benching, and skips on a guess, apply only to rounds below this one.
    pub const FAST_ROUNDS: Round = Round(6);

    pub(crate) fn new(committee: &Committee, bench: &Bench, height: Height) -> Self {
        let mut seats = seats(committee, bench);
        let mut fast: Vec<&Seat> = Vec::new();
        for round in 0..u64::from(Self::FAST_ROUNDS.0) {
            let point = height.0.wrapping_mul(HEIGHT_STEP);
            let point = point.wrapping_add(round.wrapping_mul(ROUND_STEP));
            let new_operator = |seat: &Seat| fast.iter().all(|led| led.operator != seat.operator);
            let leader = draw(&seats, point, |seat| !seat.benched && new_operator(seat))
                .or_else(|| draw(&seats, point, new_operator))
                .or_else(|| draw(&seats, point, |seat| fast.iter().all(|led| led.id != seat.id)));
            fast.push(leader.unwrap_or_else(|| fast[fast.len() - seats.len()]));
        }
        let fast = fast.iter().map(|seat| seat.id).collect();
        seats.sort_by_key(|seat| seat.rank);
        let first = height.0 % seats.len() as u64;
        seats.rotate_left(first as usize);
        Self { fast, turns: seats.iter().map(|seat| seat.id).collect() }
    }

    pub fn of(&self, round: Round) -> ValidatorId {
        let round = round.0 as usize;
        let later = || self.turns[(round - self.fast.len()) % self.turns.len()];
        self.fast.get(round).copied().unwrap_or_else(later)
    }
}

/// Foretells who leads the height after the open one, unless the committee changes.
#[derive(Debug, Clone)]
pub struct Succession {
    pub(crate) bench: Bench,
    pub(crate) open: Height,
}

impl Succession {
    /// The leaders that follow a block which was first proposed in `round`.
    pub fn after(&self, committee: &Committee, round: Round) -> Leaders {
        let mut bench = self.bench.clone();
        if bench.is_changed_by(self.open, round) {
            bench.record(committee, self.open, round);
        }
        Leaders::new(committee, &bench, self.open.next())
    }
}

/// The keyed validators, grouped by operator in order of name.
fn seats(committee: &Committee, bench: &Bench) -> Vec<Seat> {
    let mut operators: BTreeMap<&str, Vec<&Member>> = BTreeMap::new();
    for member in committee.keyed() {
        operators.entry(&member.operator).or_default().push(member);
    }
    let groups = operators.into_iter().enumerate().flat_map(|(operator, (name, members))| {
        let benched = bench.holds(name);
        let seat = move |(rank, member): (usize, &Member)| Seat {
            id: member.id,
            weight: member.weight,
            operator,
            rank,
            benched,
        };
        members.into_iter().enumerate().map(seat)
    });
    groups.collect()
}

/// The seat at `point` / 2^64 of the way through the eligible seats' weight.
fn draw(seats: &[Seat], point: u64, eligible: impl Fn(&Seat) -> bool) -> Option<&Seat> {
    let total: Weight = seats.iter().filter(|seat| eligible(seat)).map(|seat| seat.weight).sum();
    let target = Weight(((u128::from(point) * u128::from(total.0)) >> 64) as u64);
    let mut passed = Weight(0);
    seats.iter().filter(|seat| eligible(seat)).find(|seat| {
        passed += seat.weight;
        passed > target
    })
}

/// The operators that lately failed to lead, each with the height of its failure, oldest first.
///
/// An operator's validators tend to fail together, so one failure benches them all.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bench(Vec<(String, Height)>);

impl Bench {
    pub const BLOCKS: u64 = 100;

    pub fn holds(&self, operator: &str) -> bool {
        self.0.iter().any(|(name, _)| name == operator)
    }

    /// Whether the block at `height`, first proposed in `round`, changes the bench.
    pub fn is_changed_by(&self, height: Height, round: Round) -> bool {
        let served = |(_, since): &(String, Height)| height.since(*since) >= Self::BLOCKS;
        round > Round(0) || self.0.first().is_some_and(served)
    }

    /// Benches the leaders of the fast rounds below `round`, and releases those whose time is up.
    ///
    /// At most half of the weight sits out, so that those who can make others fail can never have
    /// the fast rounds to themselves.
    pub fn record(&mut self, committee: &Committee, height: Height, round: Round) {
        let leaders = Leaders::new(committee, self, height);
        let mut weights: BTreeMap<&str, u64> = BTreeMap::new();
        for member in committee.keyed() {
            *weights.entry(&member.operator).or_default() += member.weight.0;
        }
        let weight = |operator: &str| weights.get(operator).copied().unwrap_or(0);
        let cap = weights.values().sum::<u64>() / 2;

        self.0.retain(|(_, since)| height.since(*since) < Self::BLOCKS);
        let failed = leaders.fast.iter().take(round.0 as usize);
        for Member { operator, .. } in failed.filter_map(|&id| committee.member(id)) {
            if weight(operator) <= cap {
                self.0.retain(|(name, _)| name != operator);
                self.0.push((operator.clone(), height));
            }
        }
        while self.0.iter().map(|(name, _)| weight(name)).sum::<u64>() > cap {
            self.0.remove(0);
        }
    }
}
