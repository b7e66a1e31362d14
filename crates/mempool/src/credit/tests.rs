use super::*;

const BLOCK: Duration = Duration::from_millis(500);
const PLACE: Place =
    Place { block_time: BLOCK, lanes: 100, share: 0.01, copies: 20, least_window: 0 };

/// So many lattice payments.
fn load(count: usize) -> Load {
    Load { bytes: 3400 * count, work: Duration::from_micros(72) * count as u32 }
}

#[derive(Default)]
struct Node {
    credit: Credit,
    now: Duration,
}

impl Node {
    fn room(&self) -> usize {
        let (credit, each) = (self.credit.grant(self.now).credit, load(1000));
        (credit.bytes / 3400).min((1000.0 * credit.work.div_duration_f64(each.work)) as usize)
    }

    /// A block that `took` so long takes `own` of the `held` payments, and `others` of other nodes.
    fn commit(&mut self, took: Duration, (held, own): (usize, usize), others: usize) {
        self.now += took;
        let longest_wait = took.mul_f64(held as f64 / own.max(1) as f64);
        let (all, own, held) = (load(own + others), load(own), load(held));
        let delivered = Delivered { arrived: own.bytes, ..Delivered::default() };
        let (at, unsent_wait, waiting) = (self.now, longest_wait / 2, Some(all));
        let taken = Taken {
            at,
            own,
            all,
            held,
            longest_wait,
            unsent_wait,
            waiting,
            has_leftovers: false,
            delivered,
        };
        self.credit.note_block(taken, PLACE);
    }

    /// Clients would fill any credit. Returns what it holds in the end.
    fn overload(&mut self, took: Duration, most: usize, others: usize) -> usize {
        for _ in 0..30 {
            self.commit(took, (self.room(), most.min(self.room() / 2)), others);
        }
        self.room()
    }
}

#[test]
fn an_overloaded_node_holds_what_blocks_take_from_it_in_one_wait() {
    assert_eq!(Node::default().overload(BLOCK, 300, 5000), 900);
    let held = Node::default().overload(3 * BLOCK / 2, 300, 5000);
    assert!((799..=800).contains(&held), "{held}");
}

#[test]
fn a_node_keeps_its_weights_share_however_little_it_has_used() {
    let mut node = Node::default();
    (0..10).for_each(|_| node.commit(BLOCK, (50, 1), 9999));
    assert_eq!(node.room(), 3 * 100);
}

#[test]
fn what_other_nodes_leave_goes_to_a_busy_one_within_seconds() {
    let mut node = Node::default();
    node.overload(BLOCK, 100, 5000);
    let blocks = (1..30).find(|_| {
        node.commit(BLOCK, (node.room(), node.room().min(5000)), 0);
        node.room() >= 10_000
    });
    assert!(blocks.is_some_and(|count| count <= 10), "{blocks:?}");
}

#[test]
fn blocks_that_are_slow_at_any_load_leave_a_node_its_credit() {
    let mut node = Node::default();
    (0..4).for_each(|_| node.commit(3 * BLOCK, (0, 0), 0));
    (0..30).for_each(|_| node.commit(3 * BLOCK, (1000, 500), 0));
    assert!(node.room() > 1000, "{}", node.room());
}

#[test]
fn in_a_halt_a_node_takes_only_what_it_has_earned() {
    let mut node = Node::default();
    (0..4).for_each(|_| node.commit(BLOCK, (200, 100), 5900));
    node.now += 4 * BLOCK;
    assert_eq!(node.room(), 300);
}

#[test]
fn an_overload_leaves_no_trace() {
    let [mut calm, mut tried] = [(); 2].map(|()| Node::default());
    tried.overload(3 * BLOCK, 300, 20_000);
    for node in [&mut calm, &mut tried] {
        (0..8).for_each(|_| node.commit(BLOCK, (200, 100), 3000));
    }
    assert_eq!(calm.credit.grant(calm.now), tried.credit.grant(tried.now));
}

#[test]
fn an_idle_node_of_a_busy_network_takes_a_fifth_of_its_traffic_at_once() {
    let mut node = Node::default();
    (0..4).for_each(|_| node.commit(BLOCK, (0, 0), 6000));
    assert!(node.room() > 12_000 / 5, "{}", node.room());
}

#[test]
fn slow_blocks_are_no_overload_while_payments_come_no_faster_than_before() {
    for (factor, is_overload) in [(1.0, false), (2.0, true)] {
        let mut node = Node::default();
        (0..10).for_each(|_| node.commit(BLOCK, (120, 60), 5940));
        let (calm, now) = (node.room(), node.now + 3 * BLOCK);
        node.credit.note_waiting(now, load(4 * 6000).times(factor), true);
        assert_eq!((node.room() < calm, node.credit.pace().is_some()), (is_overload, is_overload));
    }
}

#[test]
fn a_validator_that_comes_back_takes_nothing_on_trust_until_the_others_have_room() {
    let mut node = Node::default();
    node.commit(BLOCK, (0, 0), 6000);
    let live = node.credit.blocks[0];
    node.credit.note_block(Taken { waiting: None, ..live }, PLACE);
    let mut is_paced_beside = |waiting| {
        for _ in 0..10 {
            node.now += BLOCK;
            let block = Taken { at: node.now, waiting: Some(load(waiting)), ..live };
            node.credit.note_block(block, PLACE);
        }
        node.credit.pace().is_some()
    };
    assert_eq!([is_paced_beside(18_000), is_paced_beside(12_000)], [true, false]);
}
