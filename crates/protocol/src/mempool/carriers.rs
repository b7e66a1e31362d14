//! Which lanes carry a node's transfers for it.

use std::time::Duration;

use keyturn_chain::{Height, ValidatorId};

/// Lanes within this round trip are neighbours, or within half of the usual way if that is longer.
const NEAR: Duration = Duration::from_millis(10);
/// With fewer neighbours than this part of all lanes, an excess goes to far lanes too.
const LEAST_NEAR_PART: usize = 8;
/// Carriers change this seldom, so that leaders know from the last block whom to wait for.
const TERM_BLOCKS: u64 = 64;

/// The lanes that could help this one, which excludes itself.
#[derive(Debug, Default)]
pub struct Helpers {
    lanes: Vec<ValidatorId>,
    are_near: bool,
    /// How long a message to them takes.
    pub way: Duration,
}

/// Who carries in one flush.
#[derive(Debug, PartialEq, Eq)]
pub struct Carriers {
    /// The other carriers, starting with this node's own.
    pub others: Vec<ValidatorId>,
    pub includes_me: bool,
}

impl Helpers {
    /// `fit` are the healthy lanes with their round trips, and `one_way` the way to most lanes.
    pub fn among(fit: Vec<(ValidatorId, Duration)>, one_way: Duration) -> Self {
        let is_near = |(_, round_trip): &&(_, Duration)| *round_trip <= NEAR.max(one_way / 2);
        let near: Vec<_> = fit.iter().filter(is_near).map(|(id, _)| *id).collect();
        if !near.is_empty() && near.len() >= fit.len() / LEAST_NEAR_PART {
            return Self { lanes: near, are_near: true, way: Duration::ZERO };
        }
        Self { lanes: fit.into_iter().map(|(id, _)| id).collect(), are_near: false, way: one_way }
    }

    /// One in `pool` of the neighbours, by a ranking that all of them share. Nodes whose views
    /// differ only make more carriers, since any lane carries what it is given. Each `flush` has a
    /// ranking of its own, and a node that `is_limping` leaves all to others.
    pub fn carriers(
        &self,
        me: ValidatorId,
        is_limping: bool,
        pool: usize,
        (open, flush): (Height, usize),
    ) -> Carriers {
        let turn = (open.0 / TERM_BLOCKS).wrapping_mul(8).wrapping_add(flush as u64);
        let mut ranked: Vec<_> =
            self.lanes.iter().copied().chain((!is_limping).then_some(me)).collect();
        ranked.sort_by_key(|id| rank(*id, turn));
        let place = ranked.iter().position(|id| *id == me).unwrap_or(me.0 as usize);
        ranked.truncate(ranked.len().div_ceil(if self.are_near { pool } else { 1 }));
        let includes_me = ranked.is_empty() || ranked.contains(&me);
        let first = place % ranked.len().max(1);
        ranked.rotate_left(first);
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
    fn carriers(me: u32, is_limping: bool, near: Duration) -> Carriers {
        let round_trip = |id: u32| if id % 4 == me % 4 { near } else { 2 * WAY };
        let fit = (0..148).filter(|id| *id != me).map(|id| (ValidatorId(id), round_trip(id)));
        Helpers::among(fit.collect(), WAY).carriers(ValidatorId(me), is_limping, 9, (Height(70), 0))
    }

    #[test]
    fn a_region_agrees_on_a_few_carriers_and_shares_them_evenly() {
        let mut loads = BTreeMap::new();
        for me in 0..148 {
            let Carriers { others, includes_me } = carriers(me, false, Duration::ZERO);
            let carrier = if includes_me { me } else { others[0].0 };
            assert_eq!(carrier % 4, me % 4);
            *loads.entry(carrier).or_insert(0) += 1;
        }
        assert_eq!(loads.len(), 4 * 5);
        assert!(loads.values().all(|load| (7..=8).contains(load)), "{loads:?}");
    }

    #[test]
    fn with_no_neighbour_a_lane_carries_its_own_transfers_unless_it_limps() {
        assert!((0..148).all(|me| carriers(me, false, 2 * WAY).includes_me));
        assert!((0..148).all(|me| !carriers(me, true, 2 * WAY).includes_me));
    }
}
