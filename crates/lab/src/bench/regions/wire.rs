//! When each packet reaches its machine. This owns no device and no clock.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};

/// Where a machine stands.
#[derive(Debug, Clone, Copy)]
pub enum Place {
    /// In this region, behind a link of the given rate.
    Node(usize),
    /// In this region. It stands for many senders, so its link is never full.
    Client(usize),
    /// Next to every machine, for measuring them.
    Observer,
}

#[derive(Debug, Clone, Copy)]
pub struct Conditions {
    /// One way, between two regions.
    pub delay: Duration,
    /// A node's link, each way.
    pub mbit: u32,
    /// A link drops what would wait longer than this.
    pub queue: Duration,
}

/// The state of one node's link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Sound,
    /// The rate holds each way. The loss and the delay befall what the node sends.
    Thin {
        mbit: u32,
        loss_percent: u32,
        extra_delay: Duration,
    },
    /// Other nodes get nothing that it sends. Clients do.
    Unheard,
    /// It reaches clients, and only those nodes that are split off too.
    SplitOff,
}

pub struct Packet {
    pub bytes: Vec<u8>,
    /// Its size on a link, with every header.
    pub link_bytes: usize,
}

pub struct Wire {
    conditions: Conditions,
    ports: Vec<Port>,
    /// Each is a sender and a receiver.
    blocked: RwLock<HashSet<(usize, usize)>>,
    line: Mutex<Option<Line>>,
    dropped: AtomicU64,
}

/// All that passes between one region and the others shares it.
struct Line {
    region: usize,
    mbit: u32,
    /// When it will have carried all that it holds: inward, and outward.
    free: [Instant; 2],
}

struct Port {
    place: Place,
    health: Mutex<Health>,
    /// When the outward link will have sent all that it holds.
    uplink_free: Mutex<Instant>,
    inbox: Mutex<Inbox>,
}

struct Inbox {
    /// By the arrival of the first bit, and then in the order of sending.
    flying: BTreeMap<(Instant, u64), Packet>,
    count: u64,
    downlink_free: Instant,
    /// On the inward link, each with the arrival of its last bit.
    queued: VecDeque<(Instant, Packet)>,
}

impl Packet {
    fn time_at(&self, mbit: u32) -> Duration {
        Duration::from_nanos(self.link_bytes as u64 * 8000 / u64::from(mbit))
    }
}

impl Place {
    fn region(self) -> Option<usize> {
        match self {
            Self::Node(region) | Self::Client(region) => Some(region),
            Self::Observer => None,
        }
    }
}

impl Port {
    /// The delay that the links' health adds to a packet, or `None` if the packet is lost.
    fn passage_to(&self, to: &Port) -> Option<Duration> {
        let own = *self.health.lock();
        let other = *to.health.lock();
        let is_cut =
            own == Health::Unheard || (own == Health::SplitOff) != (other == Health::SplitOff);
        match (self.place, to.place, own) {
            (Place::Node(_), Place::Node(_), _) if is_cut => None,
            (
                _,
                Place::Node(_) | Place::Client(_),
                Health::Thin { loss_percent, extra_delay, .. },
            ) => (!rand::random_ratio(loss_percent, 100)).then_some(extra_delay),
            _ => Some(Duration::ZERO),
        }
    }
}

impl Wire {
    pub fn new(conditions: Conditions, places: &[Place], now: Instant) -> Self {
        let port = |&place| {
            let (flying, queued) = Default::default();
            let inbox = Inbox { flying, count: 0, downlink_free: now, queued };
            Port {
                place,
                health: Health::Sound.into(),
                uplink_free: now.into(),
                inbox: inbox.into(),
            }
        };
        let ports = places.iter().map(port).collect();
        Self { conditions, ports, blocked: RwLock::default(), line: None.into(), dropped: 0.into() }
    }

    pub fn set_health(&self, node: usize, health: Health) {
        *self.ports[node].health.lock() = health;
    }

    /// From `now` on, `region` has one line of this rate to all others.
    pub fn share_line(&self, region: usize, mbit: u32, now: Instant) {
        *self.line.lock() = Some(Line { region, mbit, free: [now; 2] });
    }

    /// From now on, exactly these senders do not reach these receivers.
    pub fn block(&self, pairs: HashSet<(usize, usize)>) {
        *self.blocked.write() = pairs;
    }

    /// A packet for a machine that does not exist vanishes.
    pub fn send(&self, from: usize, to: usize, packet: Packet, now: Instant) {
        if self.blocked.read().contains(&(from, to)) {
            return;
        }
        let (from, Some(to)) = (&self.ports[from], self.ports.get(to)) else { return };
        let Some(left) = self.board(from, &mut from.uplink_free.lock(), &packet, now) else {
            return;
        };
        let Some(extra_delay) = from.passage_to(to) else { return };
        let left = left + extra_delay;
        let arrival = match from.place.region().zip(to.place.region()).filter(|(a, b)| a != b) {
            Some(regions) => {
                self.cross(regions, &packet, left).map(|it| it + self.conditions.delay)
            }
            None => Some(left),
        };
        let Some(arrival) = arrival else { return };
        let inbox = &mut *to.inbox.lock();
        inbox.count += 1;
        inbox.flying.insert((arrival, inbox.count), packet);
    }

    /// The next packet that has reached machine `to` by `now`, and when it did.
    pub fn receive(&self, to: usize, now: Instant) -> Option<(Instant, Packet)> {
        let port = &self.ports[to];
        let inbox = &mut *port.inbox.lock();
        while let Some(first) = inbox.flying.first_entry().filter(|first| first.key().0 <= now) {
            let ((arrival, _), packet) = first.remove_entry();
            if let Some(start) = self.board(port, &mut inbox.downlink_free, &packet, arrival) {
                inbox.queued.push_back((start + self.time_on_link(port, &packet), packet));
            }
        }
        inbox.queued.pop_front_if(|(due, _)| *due <= now)
    }

    /// The packets that found a link's queue full.
    pub fn dropped(&self) -> u64 {
        self.dropped.load(Ordering::Relaxed)
    }

    /// Books `packet` on a link that is busy until `free`, and says when its first bit passes.
    fn board(
        &self,
        port: &Port,
        free: &mut Instant,
        packet: &Packet,
        now: Instant,
    ) -> Option<Instant> {
        if !matches!(port.place, Place::Node(_)) {
            return Some(now);
        }
        self.book(free, self.time_on_link(port, packet), now)
    }

    /// The same, for any shared line between two regions.
    fn cross(&self, (from, to): (usize, usize), packet: &Packet, now: Instant) -> Option<Instant> {
        match self.line.lock().as_mut().filter(|line| [from, to].contains(&line.region)) {
            Some(Line { region, mbit, free }) => {
                self.book(&mut free[usize::from(from == *region)], packet.time_at(*mbit), now)
            }
            None => Some(now),
        }
    }

    fn book(&self, free: &mut Instant, time: Duration, now: Instant) -> Option<Instant> {
        let start = now.max(*free);
        if start - now > self.conditions.queue {
            self.dropped.fetch_add(1, Ordering::Relaxed);
            return None;
        }
        *free = start + time;
        Some(start)
    }

    fn time_on_link(&self, port: &Port, packet: &Packet) -> Duration {
        let mbit = match *port.health.lock() {
            Health::Thin { mbit, .. } => mbit,
            _ => self.conditions.mbit,
        };
        packet.time_at(mbit)
    }
}

#[cfg(test)]
mod tests {
    use super::Place::{Client, Node, Observer};
    use super::*;

    /// Sends the packets at once, each a millisecond long. Returns when each machine got its own.
    fn arrivals_ms(places: &[Place], sends: &[(usize, usize)]) -> (Vec<Vec<u128>>, u64) {
        arrivals_when(places, &[], sends)
    }

    /// The same, where the first machines have `healths`.
    fn arrivals_when(
        places: &[Place],
        healths: &[Health],
        sends: &[(usize, usize)],
    ) -> (Vec<Vec<u128>>, u64) {
        let (ms, start) = (Duration::from_millis, Instant::now());
        let wire = Wire::new(Conditions { delay: ms(40), mbit: 8, queue: ms(2) }, places, start);
        healths.iter().enumerate().for_each(|(node, &health)| wire.set_health(node, health));
        for &(from, to) in sends {
            wire.send(from, to, Packet { bytes: Vec::new(), link_bytes: 1000 }, start);
        }
        let arrivals = |to| {
            let is_due = |&now: &u128| wire.receive(to, start + ms(now as u64)).is_some();
            (0..100).flat_map(|now| std::iter::repeat(now).take_while(is_due)).collect()
        };
        ((0..places.len()).map(arrivals).collect(), wire.dropped())
    }

    #[test]
    fn only_another_region_is_far() {
        let places = [Client(0), Node(0), Node(1), Observer];
        let (arrivals, _) = arrivals_ms(&places, &[(0, 1), (0, 2), (2, 3), (3, 2), (0, 9)]);
        assert_eq!(arrivals, [vec![], vec![1], vec![1, 41], vec![1]]);
    }

    #[test]
    fn a_node_sends_at_its_rate_and_drops_beyond_its_queue() {
        let sent = arrivals_ms(&[Node(0), Client(1)], &[(0, 1); 5]);
        assert_eq!(sent, (vec![vec![], vec![41, 42, 43]], 2));
    }

    #[test]
    fn a_cut_between_nodes_spares_their_clients() {
        let places = [Node(0), Node(0), Node(0), Client(0)];
        let counts = |healths: &[Health]| {
            let sends = [(0, 1), (0, 2), (0, 3), (2, 0)];
            arrivals_when(&places, healths, &sends).0.iter().map(Vec::len).collect::<Vec<_>>()
        };
        assert_eq!(counts(&[Health::Unheard]), [1, 0, 0, 1]);
        assert_eq!(counts(&[Health::SplitOff; 2]), [0, 1, 0, 1]);
    }

    #[test]
    fn a_block_holds_one_way_and_until_the_next() {
        let now = Instant::now();
        let conditions = Conditions { delay: Duration::ZERO, mbit: 8, queue: Duration::MAX };
        let wire = Wire::new(conditions, &[Node(0); 2], now);
        let reaches = |from, to| {
            wire.send(from, to, Packet { bytes: Vec::new(), link_bytes: 0 }, now);
            wire.receive(to, now).is_some()
        };
        wire.block([(0, 1)].into());
        assert_eq!([reaches(0, 1), reaches(1, 0)], [false, true]);
        wire.block([(1, 0)].into());
        assert_eq!([reaches(0, 1), reaches(1, 0)], [true, false]);
    }

    #[test]
    fn a_thin_link_is_slower_later_and_lossy() {
        let thin = |loss_percent| {
            let health =
                Health::Thin { mbit: 4, loss_percent, extra_delay: Duration::from_millis(10) };
            arrivals_when(&[Node(0), Client(0)], &[health], &[(0, 1); 2]).0.remove(1)
        };
        assert_eq!((thin(0), thin(100)), (vec![11, 13], vec![]));
    }

    #[test]
    fn a_regions_line_is_shared_each_way_by_what_crosses_it() {
        let (ms, start) = (Duration::from_millis, Instant::now());
        let conditions = Conditions { delay: ms(40), mbit: 8000, queue: ms(25) };
        let wire = Wire::new(conditions, &[Client(0), Client(1), Client(1), Client(2)], start);
        wire.share_line(1, 1, start);
        let arrivals = [(0, 1), (3, 2), (1, 0), (1, 2), (0, 3)].map(|(from, to)| {
            wire.send(from, to, Packet { bytes: Vec::new(), link_bytes: 1250 }, start);
            wire.receive(to, start + ms(100)).map(|(at, _)| (at - start).as_millis())
        });
        assert_eq!(arrivals, [40, 50, 40, 0, 40].map(Some));
    }

    #[test]
    fn senders_share_the_link_into_a_node() {
        let sent = arrivals_ms(&[Node(0); 5], &[(1, 0), (2, 0), (3, 0), (4, 0)]);
        assert_eq!((&sent.0[0], sent.1), (&vec![1, 2, 3], 1));
    }
}
