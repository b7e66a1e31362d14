//! Which lanes carry a node's transfers for it.

use std::time::Duration;

use keyturn_chain::{Height, ValidatorId};

use super::Flush;

/// A lane's neighbours are within this round trip of the nearest one, or within half of the usual
/// way if that is longer.
const NEAR: Duration = Duration::from_millis(10);
/// With fewer neighbours than this part of all lanes, an excess always goes to far lanes too.
const LEAST_NEAR_PART: usize = 8;
/// Carriers change this seldom, so that leaders know from the last block whom to wait for.
const TERM_BLOCKS: u64 = 64;

/// The lanes that could help this one, which excludes itself.
#[derive(Debug, Default)]
pub struct Helpers {
    near: Vec<ValidatorId>,
    far: Vec<ValidatorId>,
    /// How long a message to each kind may take.
    near_way: Duration,
    far_way: Duration,
}

/// What this node would rather do in a flush.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Carry if the ranking says so.
    Any,
    /// Leave all to others, since it limps or is about to lead. It starts at this one of them.
    Lender(usize),
}

/// Who carries in one flush.
#[derive(Debug, PartialEq, Eq)]
pub struct Carriers {
    /// The other lanes in the order in which they are lent to: first the carriers, from this node's own on.
    pub others: Vec<ValidatorId>,
    pub includes_me: bool,
}

impl Helpers {
    /// `fit` are the healthy lanes with their round trips, and `one_way` the way to most lanes.
    pub fn among(fit: Vec<(ValidatorId, Duration)>, one_way: Duration) -> Self {
        let nearest = fit.iter().map(|(_, round_trip)| *round_trip).min().unwrap_or_default();
        let (near, far): (Vec<_>, Vec<_>) =
            fit.into_iter().partition(|(_, trip)| *trip <= nearest + NEAR.max(one_way / 2));
        let ids = |lanes: Vec<(ValidatorId, _)>| lanes.into_iter().map(|(id, _)| id).collect();
        Self { near: ids(near), far: ids(far), near_way: nearest / 2, far_way: one_way }
    }

    /// A hop to a far lane costs waiting time only at the cut, and spreads a large excess thinner.
    fn reaches_far(&self, flush: Flush) -> bool {
        let has_time = flush.pool == 1 && !flush.before_cut.is_zero();
        has_time || self.near.len() < (self.near.len() + self.far.len()) / LEAST_NEAR_PART
    }

    /// How long a loan for `flush` may take to arrive.
    pub fn way(&self, flush: Flush) -> Duration {
        if self.reaches_far(flush) { self.far_way } else { self.near_way }
    }

    /// One in `flush.pool` of the neighbours, by a ranking that all of them share. Nodes whose views
    /// differ only make more carriers, since any lane carries what it is given. Each `turn` of a
    /// height has a ranking of its own.
    pub fn carriers(
        &self,
        (me, role): (ValidatorId, Role),
        flush: Flush,
        (height, turn): (Height, usize),
        is_fit: impl Fn(ValidatorId) -> bool,
    ) -> Carriers {
        let far = if self.reaches_far(flush) { &self.far[..] } else { &[] };
        let others = self.near.iter().chain(far).copied().filter(|id| is_fit(*id));
        let mut ranked: Vec<_> = others.chain((role == Role::Any).then_some(me)).collect();
        let turn = (height.0 / TERM_BLOCKS).wrapping_mul(8).wrapping_add(turn as u64);
        ranked.sort_by_key(|id| rank(*id, turn));
        let place = match role {
            Role::Any => ranked.iter().position(|id| *id == me).expect("it was just added"),
            Role::Lender(place) => place,
        };
        // Pooling is worth a short hop only, but whoever must lend anyway lends to a carrier.
        let pools = role != Role::Any || self.way(flush) <= NEAR / 2;
        let count = ranked.len().div_ceil(if pools { flush.pool } else { 1 });
        let includes_me = count == 0 || ranked[..count].contains(&me);
        ranked[..count].rotate_left(place % count.max(1));
        ranked.retain(|id| *id != me);
        Carriers { others: ranked, includes_me }
    }
}

/// Multiples of these two odd numbers fall evenly over any short run of ids, and of turns.
fn rank(id: ValidatorId, turn: u64) -> u64 {
    let by_id = u64::from(id.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    by_id.wrapping_add(turn.wrapping_mul(0x6a09_e667_f3bc_c909))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const WAY: Duration = Duration::from_millis(40);

    /// Of 148 lanes in four regions.
    fn carriers(me: u32, role: Role, near: Duration) -> Carriers {
        let round_trip = |id: u32| if id % 4 == me % 4 { near } else { 2 * WAY };
        let fit = (0..148).filter(|id| *id != me).map(|id| (ValidatorId(id), round_trip(id)));
        let flush = Flush { before_cut: Duration::ZERO, pool: 9, fair_bytes: 0, most_bytes: 0 };
        Helpers::among(fit.collect(), WAY).carriers(
            (ValidatorId(me), role),
            flush,
            (Height(70), 0),
            |_| true,
        )
    }

    #[test]
    fn a_region_agrees_on_a_few_carriers_and_shares_them_evenly() {
        let mut loads = BTreeMap::new();
        for me in 0..148 {
            let Carriers { others, includes_me } = carriers(me, Role::Any, Duration::ZERO);
            let carrier = if includes_me { me } else { others[0].0 };
            assert_eq!(carrier % 4, me % 4);
            *loads.entry(carrier).or_insert(0) += 1;
        }
        assert_eq!(loads.len(), 4 * 5);
        assert!(loads.values().all(|load| (7..=8).contains(load)), "{loads:?}");
    }

    #[test]
    fn with_no_neighbour_a_lane_carries_its_own_transfers_unless_it_limps() {
        assert!((0..148).all(|me| carriers(me, Role::Any, 2 * WAY).includes_me));
        assert!((0..148).all(|me| !carriers(me, Role::Lender(0), 2 * WAY).includes_me));
    }
}
