use super::*;

const BLOCK: Duration = Duration::from_millis(500);
const LANES: usize = 100;
const PLACE: Place = Place {
    block_time: BLOCK,
    block_bytes: 3400 * 20_000,
    cores: 4,
    lanes: LANES,
    share: Some(0.01),
    copies: 20,
    least_window: 0,
};

/// So many lattice payments.
fn load(count: usize) -> Load {
    Load { bytes: 3400 * count, work: Duration::from_micros(72) * count as u32 }
}

struct Node {
    credit: Credit,
    now: Duration,
}

impl Node {
    fn idle() -> Self {
        let mut node = Self { credit: Credit::default(), now: Duration::ZERO };
        (0..5).for_each(|_| node.commit(BLOCK, 0, 0));
        node
    }

    fn room(&self) -> usize {
        (1.0 / load(1).part_of(self.credit.grant().credit)).round() as usize
    }

    fn budget(&self) -> usize {
        (1.0 / load(1).part_of(self.credit.of_all.load())).round() as usize
    }

    fn taken(&mut self, took: Duration, own: usize, others: usize) -> Taken {
        self.now += took;
        Taken {
            at: self.now,
            own: load(own),
            all: Some(load(own + others)),
            held: load(2 * own),
            longest_wait: 2 * took,
            unsent_wait: Duration::ZERO,
            has_leftovers: false,
            delivered: Delivered { arrived: load(own).bytes, ..Delivered::default() },
        }
    }

    /// As much as the block holds is waiting for the next.
    fn note(&mut self, block: Taken) {
        let waiting = block.all.unwrap_or_default();
        self.credit.note_block(block, waiting, PLACE);
        self.credit.note_under_way(block.own, waiting);
    }

    /// A block that `took` so long has `own` payments of this node, and `others` of other nodes.
    fn commit(&mut self, took: Duration, own: usize, others: usize) {
        let block = self.taken(took, own, others);
        self.note(block);
    }

    /// Clients fill any budget, and the chain carries `rate` payments a second. This node has the given
    /// `part` of them. Returns how long payments wait in the end.
    fn overload(&mut self, rate: f64, part: f64) -> f64 {
        for _ in 0..60 {
            let all = self.budget() / 2;
            let own = (all as f64 * part) as usize;
            self.commit(BLOCK.max(Duration::from_secs_f64(all as f64 / rate)), own, all - own);
        }
        self.budget() as f64 / rate
    }
}

#[test]
fn an_overloaded_network_holds_what_it_carries_in_one_wait_whatever_it_was_trusted_with() {
    for rate in [4000.0, 12_000.0, 50_000.0] {
        let wait = Node::idle().overload(rate, 0.0);
        assert!((wait / WAIT.as_secs_f64() - 1.0).abs() < 0.05, "{wait} s at {rate}");
    }
}

#[test]
fn a_node_of_an_idle_network_takes_a_burst_and_then_what_the_others_leave() {
    let mut node = Node::idle();
    assert_eq!(node.room(), 1500);
    node.credit.note_under_way(load(200), load(200));
    assert_eq!(node.room(), 5000);
    node.credit.note_under_way(load(200), load(200 * LANES));
    assert_eq!(LANES * node.room(), 20_000);
}

#[test]
fn in_an_overload_a_busy_node_keeps_its_part_and_a_quiet_one_its_weights_share() {
    for (part, kept) in [(0.2, 0.2), (0.0001, 0.01)] {
        let mut node = Node::idle();
        node.overload(12_000.0, part);
        assert!((node.room() as f64 / node.budget() as f64 / kept - 1.0).abs() < 0.01);
    }
}

#[test]
fn a_node_whose_lane_does_not_keep_up_holds_what_blocks_take_from_it_in_one_wait() {
    let mut node = Node::idle();
    for _ in 0..10 {
        let block = node.taken(BLOCK, 20, 0);
        node.note(Taken { held: load(node.room()), unsent_wait: 2 * WAIT, ..block });
    }
    assert_eq!(node.room(), 70);
    (0..20).for_each(|_| node.commit(BLOCK, 20, 0));
    assert_eq!(node.room(), 5000);
}

#[test]
fn blocks_that_are_slow_at_any_load_leave_the_network_its_budget() {
    let mut node = Node::idle();
    (0..10).for_each(|_| node.commit(3 * BLOCK, 0, 0));
    (0..30).for_each(|_| node.commit(3 * BLOCK, 500, 5000));
    assert!(node.budget() >= 20_000, "{}", node.budget());
}

#[test]
fn a_slow_block_or_a_halt_leaves_room_for_the_usual_load() {
    for took in [3 * BLOCK, 60 * BLOCK] {
        let mut node = Node::idle();
        (0..10).for_each(|_| node.commit(BLOCK, 600, 5400));
        node.commit(took, 600, 5400);
        node.commit(BLOCK, 1200, 10_800);
        assert!(node.room() > 2 * 600, "{}", node.room());
    }
}

#[test]
fn an_overload_leaves_no_trace() {
    let [mut calm, mut tried] = [(); 2].map(|()| Node::idle());
    tried.overload(8000.0, 0.1);
    assert!(tried.credit.pace().is_some());
    for node in [&mut calm, &mut tried] {
        (0..10).for_each(|_| node.commit(BLOCK, 100, 2700));
    }
    assert_eq!((tried.credit.grant(), tried.credit.pace()), (calm.credit.grant(), None));
}

#[test]
fn a_validator_that_is_behind_takes_only_its_weights_share() {
    let mut node = Node::idle();
    let block = node.taken(BLOCK, 100, 0);
    node.note(Taken { all: None, ..block });
    assert_eq!(node.room(), 200);
}
