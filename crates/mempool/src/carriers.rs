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

    /// The near peer with the quietest lane, or else a far one, and how many of its `quota` of bytes a
    /// height are left. Only a peer whose link `is_open` counts, and those that have not cut come last.
    pub fn quietest(
        &mut self,
        quota: usize,
        is_open: impl Fn(ValidatorId) -> bool,
        has_cut: impl Fn(ValidatorId) -> bool,
    ) -> Option<(ValidatorId, usize)> {
        let candidates = self.candidates();
        let passed = |it: &Carrier| self.passed.get(&it.id).map_or(0, |bytes| *bytes);
        let fit = candidates.filter(|(_, it)| passed(it) < quota && is_open(it.id));
        let best = fit.min_by_key(|(is_shunned, it)| {
            (*is_shunned, it.is_far, !has_cut(it.id), it.load + passed(it))
        });
        best.map(|(_, it)| (it.id, quota - passed(&it)))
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
