//! Which batches get the room of a full block that is left once each lane has had its share
//! (journal/bug-full-blocks-starved-a-lane.md).
//!
//! A batch cannot be split, and may be larger than its lane's share of every block. So it is ranked by
//! a point within it that moves from block to block. Over several blocks, lanes then get room by weight.

use std::collections::BTreeMap;
use std::f64::consts::{GOLDEN_RATIO, SQRT_2};

use keyturn_chain::{Height, ValidatorId};

/// Sorts `batches`, each with its lane and the outcomes that it takes. Those within their lane's `share`
/// of the outcomes come first, and keep their order. So do a lane's batches among themselves.
pub fn take_turns<T>(
    batches: impl Iterator<Item = (ValidatorId, usize, T)>,
    share: impl Fn(ValidatorId) -> f64,
    height: Height,
) -> Vec<T> {
    let mut so_far = BTreeMap::<ValidatorId, f64>::new();
    let mut ranked = Vec::from_iter(batches.map(|(lane, outcomes, batch)| {
        let (end, share) = (so_far.entry(lane).or_default(), share(lane));
        *end += outcomes as f64;
        // Multiples of an irrational number spread evenly, so no lane has a long run of bad luck.
        let luck = (height.0 as f64 * SQRT_2 + f64::from(lane.0) * GOLDEN_RATIO).fract();
        let is_over = *end > share;
        (is_over, if is_over { (*end - luck * outcomes as f64) / share } else { 0.0 }, batch)
    }));
    ranked.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    ranked.into_iter().map(|(.., batch)| batch).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether lane 0's batch fits whole in each of 300 blocks of 4,096 outcomes, beside one of `others`
    /// from each of 19 lanes of weight 10.
    fn gets_in(weight: f64, own: usize, others: usize) -> Vec<bool> {
        let share =
            |lane: ValidatorId| 4096.0 * if lane.0 == 0 { weight } else { 10.0 } / (190.0 + weight);
        let size = |lane| if lane == 0 { own } else { others };
        Vec::from_iter((1..=300).map(|height| {
            let batches = (0..20).rev().map(|lane| (ValidatorId(lane), size(lane), lane));
            let ahead = take_turns(batches, share, Height(height)).iter().position(|it| *it == 0);
            ahead.unwrap() * others + own <= 4096
        }))
    }

    /// The most blocks that lane 0's batch waits, if it is offered again whenever it counts as lost.
    fn longest_wait(weight: f64, own: usize) -> usize {
        let period = keyturn_mempool::REOFFER_BLOCKS as usize;
        let offers = Vec::from_iter(gets_in(weight, own, 256).into_iter().step_by(period));
        1 + period * offers.split(|is_in| *is_in).map(<[_]>::len).max().unwrap()
    }

    #[test]
    fn the_lane_that_is_furthest_over_its_share_gets_room_within_twelve_blocks() {
        let waits = [longest_wait(5.0, 256), longest_wait(10.0, 257)];
        assert!(waits.iter().all(|it| *it <= 12), "{waits:?}");
    }

    #[test]
    #[should_panic(expected = "the bulk waits for")]
    fn known_limit_a_very_light_lanes_bulk_waits_only_twelve_blocks_more_than_its_share_needs() {
        let wait = longest_wait(1.0, 256);
        assert!(wait <= 12 + 256 / (4096 / 191), "the bulk waits for {wait} blocks");
    }

    #[test]
    fn a_lane_within_its_share_always_gets_room() {
        assert!(!gets_in(10.0, 204, 4096).contains(&false));
    }
}
