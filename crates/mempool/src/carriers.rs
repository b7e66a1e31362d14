//! Which peer's lane carries a busy node's next transfers.

use std::collections::BTreeMap;

use keyturn_chain::{Height, ValidatorId};

/// A peer that has lost transfers is passed none for this long.
const SHUNNED_BLOCKS: u64 = 32;

/// A peer that is fit to take transfers at the open height.
#[derive(Debug, Clone, Copy)]
pub struct Carrier {
    pub id: ValidatorId,
    pub is_far: bool,
    /// The bytes that the last block held of its lane.
    pub load: usize,
}

/// What a pass to one peer would meet now.
#[derive(Debug, Clone, Copy)]
pub struct Prospect {
    /// The bytes that it may be passed at this height in all.
    pub room: usize,
    pub is_too_late: bool,
    /// A lane that has fallen silent looks the quietest of all.
    pub has_cut: bool,
}

#[derive(Debug, Default)]
pub struct Carriers {
    open: Height,
    peers: Vec<Carrier>,
    turn: usize,
    /// The bytes that each has been passed at this height.
    passed: BTreeMap<ValidatorId, usize>,
    shunned_until: BTreeMap<ValidatorId, Height>,
}

impl Carriers {
    pub fn advance(&mut self, open: Height, peers: Vec<Carrier>) {
        self.shunned_until.retain(|_, until| *until > open);
        self.passed.clear();
        (self.open, self.peers) = (open, peers);
    }

    pub fn count(&self) -> usize {
        self.peers.len()
    }

    /// What the last block held of the mean near peer's lane.
    pub fn near_load(&self) -> usize {
        let near = || self.peers.iter().filter(|it| !it.is_far);
        near().map(|it| it.load).sum::<usize>() / near().count().max(1)
    }

    /// The peers that may be asked, starting at another one each time. Where most have lost transfers,
    /// the fault is more likely this node's or the whole network's, and the shunned ones come last.
    fn candidates(&mut self) -> impl Iterator<Item = (bool, Carrier)> + use<> {
        self.turn += 1;
        let is_shunned = |it: &Carrier| self.shunned_until.contains_key(&it.id);
        let mut peers = Vec::from_iter(self.peers.iter().map(|it| (is_shunned(it), *it)));
        if 3 * peers.iter().filter(|(is_shunned, _)| !is_shunned).count() >= peers.len() {
            peers.retain(|(is_shunned, _)| !is_shunned);
        }
        let first = self.turn.checked_rem(peers.len()).unwrap_or(0);
        peers.rotate_left(first);
        peers.into_iter()
    }

    /// The peer with the quietest lane, and how many bytes it may still be passed. `look` tells what is
    /// known of each now. Those that would be too late come last, as do those that have not cut.
    ///
    /// Loads count in whole `steps` of bytes, and distance as one step. If small differences decided, all
    /// busy nodes would pass to the same peer.
    pub fn quietest(
        &mut self,
        step: usize,
        look: impl Fn(&Carrier) -> Prospect,
    ) -> Option<(ValidatorId, usize)> {
        let ranked = self.candidates().filter_map(|(is_shunned, it)| {
            let Prospect { room, is_too_late, has_cut } = look(&it);
            let passed = self.passed.get(&it.id).map_or(0, |bytes| *bytes);
            let left = room.checked_sub(passed).filter(|left| *left > 0)?;
            let steps = (it.load + passed) / step.max(1) + usize::from(it.is_far);
            Some(((is_shunned, is_too_late, !has_cut, steps, it.is_far), (it.id, left)))
        });
        ranked.min_by_key(|(rank, _)| *rank).map(|(_, best)| best)
    }

    /// Another peer each time, for what must get past any few of them.
    pub fn in_turn(&mut self, is_open: impl Fn(ValidatorId) -> bool) -> Option<ValidatorId> {
        self.candidates().map(|(_, it)| it.id).find(|id| is_open(*id))
    }

    pub fn note_passed(&mut self, peer: ValidatorId, bytes: usize) {
        let passed = self.passed.entry(peer).or_default();
        *passed = passed.saturating_add(bytes);
    }

    /// It gets no more at this height.
    pub fn note_full(&mut self, peer: ValidatorId) {
        self.note_passed(peer, usize::MAX);
    }

    pub fn shun(&mut self, peer: ValidatorId) {
        self.shunned_until.insert(peer, self.open + SHUNNED_BLOCKS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: usize = 1000;
    const READY: Prospect = Prospect { room: STEP, is_too_late: false, has_cut: true };

    /// Peer 0 is far and idle, and the others are near, with these loads.
    fn carriers(near: &[usize]) -> Carriers {
        let loads = (0..).zip([&0].into_iter().chain(near));
        let peer = |(id, &load)| Carrier { id: ValidatorId(id), is_far: id == 0, load };
        let mut carriers = Carriers::default();
        carriers.advance(Height(1), loads.map(peer).collect());
        carriers
    }

    /// The peers in the order in which they are filled.
    fn order(carriers: &mut Carriers, look: impl Fn(&Carrier) -> Prospect) -> Vec<u32> {
        let fill = || {
            let (peer, left) = carriers.quietest(STEP, &look)?;
            carriers.note_passed(peer, left);
            Some(peer.0)
        };
        std::iter::from_fn(fill).collect()
    }

    #[test]
    fn a_far_peer_comes_after_quiet_near_ones_and_before_busy_ones_unless_it_is_too_late() {
        let near = [3 * STEP, STEP, 0];
        assert_eq!(order(&mut carriers(&near), |_| READY), [3, 2, 0, 1]);
        let before_the_cut = |it: &Carrier| Prospect { is_too_late: it.is_far, ..READY };
        assert_eq!(order(&mut carriers(&near), before_the_cut), [3, 2, 1, 0]);
    }

    #[test]
    fn a_peer_with_no_room_or_that_has_declined_is_passed_nothing() {
        let mut carriers = carriers(&[0, 0]);
        carriers.note_full(ValidatorId(1));
        let look = |it: &Carrier| Prospect { room: STEP * usize::from(it.is_far), ..READY };
        assert_eq!(order(&mut carriers, |it| if it.id.0 == 1 { READY } else { look(it) }), [0]);
    }

    #[test]
    fn peers_that_are_about_as_quiet_take_turns() {
        let mut carriers = carriers(&[0, 10, 20]);
        let mut chosen = Vec::from_iter((0..4).flat_map(|_| carriers.quietest(STEP, |_| READY)));
        chosen.sort_unstable();
        chosen.dedup();
        assert_eq!(chosen.len(), 3);
    }

    #[test]
    fn a_peer_that_has_lost_transfers_is_left_out_for_a_while_unless_most_have() {
        let mut carriers = carriers(&[0, STEP, 2 * STEP]);
        let mut order_at = |open, losers: &[u32]| {
            losers.iter().for_each(|id| carriers.shun(ValidatorId(*id)));
            carriers.advance(Height(open), carriers.peers.clone());
            order(&mut carriers, |_| READY)
        };
        assert_eq!(order_at(2, &[1]), [2, 0, 3]);
        assert_eq!(order_at(3, &[0, 2]), [3, 1, 2, 0]);
        assert_eq!(order_at(2 + SHUNNED_BLOCKS, &[]), [1, 2, 0, 3]);
    }
}
