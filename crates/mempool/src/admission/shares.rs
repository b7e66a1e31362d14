//! Who holds the window's places, so that one client cannot keep the others out.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};

use keyturn_chain::{Body, Payment};

use crate::credit::Load;
use crate::fair::{Ask, FairQueue};

/// Where a request comes from. Connections cost nothing, so they do not count as clients.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Client(IpAddr);

impl Client {
    /// One IPv6 host usually has a whole /64.
    pub fn at(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Places {
    /// Each payment of a bulk counts.
    pub transfers: usize,
    pub bytes: usize,
    /// In nanoseconds.
    pub work: usize,
    pub openings: usize,
    /// The payments with no creation time, which the log must take.
    pub lasting: usize,
}

impl std::ops::Add for Places {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, usize::saturating_add)
    }
}

impl std::ops::Sub for Places {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, |held, released| held - released)
    }
}

impl Places {
    pub const UNLIMITED: Self = Self {
        transfers: usize::MAX,
        bytes: usize::MAX,
        work: usize::MAX,
        openings: usize::MAX,
        lasting: usize::MAX,
    };

    /// These, with the bytes and the work of `load`.
    pub fn with(self, Load { bytes, work }: Load) -> Self {
        Self { bytes, work: work.as_nanos().try_into().unwrap_or(usize::MAX), ..self }
    }

    /// Combines each measure with the other's.
    pub fn zip(self, other: Self, combine: impl Fn(usize, usize) -> usize) -> Self {
        Self {
            transfers: combine(self.transfers, other.transfers),
            bytes: combine(self.bytes, other.bytes),
            work: combine(self.work, other.work),
            openings: combine(self.openings, other.openings),
            lasting: combine(self.lasting, other.lasting),
        }
    }

    /// About what the transfers of `body` have held. It counts no openings or lasting payments.
    pub fn of_block(body: &Body) -> Self {
        /// What a bulk has of each payment.
        const PAYMENT_BYTES: usize = size_of::<Payment>();
        let transfers = body.transfers.len();
        Self {
            transfers,
            bytes: transfers * PAYMENT_BYTES + body.signature_bytes() + body.enclosures.bytes(),
            ..Self::default()
        }
    }

    #[cfg(test)]
    pub fn one(bytes: usize) -> Self {
        Self { transfers: 1, bytes, ..Self::default() }
    }

    /// The part of `limit` that these take, in the measure in which that is most.
    pub fn part_of(self, limit: Self) -> f64 {
        let part = |own: usize, limit: usize| own as f64 / limit.max(1) as f64;
        part(self.transfers, limit.transfers)
            .max(part(self.bytes, limit.bytes))
            .max(part(self.work, limit.work))
            .max(part(self.openings, limit.openings))
            .max(part(self.lasting, limit.lasting))
    }
}

#[derive(Debug, Default)]
pub struct Shares {
    pub total: Places,
    /// Only of clients that hold any.
    each: HashMap<Client, Places>,
    queue: FairQueue<Client>,
    /// Since the last block.
    released: Places,
}

impl Shares {
    /// Clients with less than an equal share get in beyond the window, so those with more shrink to
    /// theirs as their transfers commit.
    pub fn admits(&mut self, client: Client, wanted: Places, window: Places) -> bool {
        let [size, own, all] = [wanted, self.of(client), self.total].map(|it| it.part_of(window));
        self.queue.admits(client, Ask { size, own, all })
    }

    /// Whether `client` gets nothing more in, whatever it sends.
    pub fn refuses(&mut self, client: Client, window: Places) -> bool {
        let [own, all] = [self.of(client), self.total].map(|it| it.part_of(window));
        self.queue.refuses(client, own, all)
    }

    pub fn of(&self, client: Client) -> Places {
        self.each.get(&client).copied().unwrap_or_default()
    }

    pub fn take(&mut self, client: Client, taken: Places) {
        for places in [&mut self.total, self.each.entry(client).or_default()] {
            *places = *places + taken;
        }
    }

    pub fn release(&mut self, client: Client, taken: Places) {
        let own = self.each.get_mut(&client).expect("only what was taken is released");
        for places in [&mut self.total, &mut *own] {
            *places = *places - taken;
        }
        if own.transfers == 0 {
            self.each.remove(&client);
        }
        self.released = self.released + taken;
    }

    pub fn advance(&mut self, window: Places) {
        let freed = std::mem::take(&mut self.released).part_of(window);
        // With room in the window itself, nothing is held beyond it.
        let has_room = self.total.part_of(window) < 1.0;
        self.queue.advance_freeing(if has_room { f64::INFINITY } else { freed });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Places =
        Places { transfers: 100, bytes: 100_000, work: 1, openings: 1, lasting: 1 };

    fn client(number: u8) -> Client {
        Client::at([192, 0, 2, number].into())
    }

    /// Takes all that it may, and returns how many transfers that is.
    fn fill(shares: &mut Shares, client: Client, bytes: usize) -> usize {
        let wanted = Places::one(bytes);
        let take = |_: &usize| {
            shares.admits(client, wanted, WINDOW).then(|| shares.take(client, wanted)).is_some()
        };
        (0..1000).take_while(take).count()
    }

    #[test]
    fn a_client_that_keeps_the_window_full_shrinks_to_half_when_another_comes() {
        let (mut shares, greedy, other) = (Shares::default(), client(1), client(2));
        assert_eq!([greedy, other].map(|client| fill(&mut shares, client, 1)), [100, 50]);
        (0..100).for_each(|_| shares.release(greedy, Places::one(1)));
        assert_eq!([greedy, other].map(|client| fill(&mut shares, client, 1)), [50, 0]);
    }

    #[test]
    fn large_transfers_use_up_a_share_by_their_bytes() {
        let mut shares = Shares::default();
        assert_eq!([1, 2].map(|number| fill(&mut shares, client(number), 10_000)), [10, 5]);
    }

    #[test]
    fn many_clients_hold_no_more_than_twice_the_window() {
        let mut shares = Shares::default();
        assert_eq!((0..50).map(|number| fill(&mut shares, client(number), 1)).sum::<usize>(), 200);
    }

    #[test]
    fn ever_new_clients_get_no_more_beyond_the_window_than_blocks_free() {
        let mut shares = Shares::default();
        for number in 0..250 {
            fill(&mut shares, client(number), 1);
            shares.advance(WINDOW);
        }
        assert_eq!(shares.total.transfers, 200);
        (0..20).for_each(|_| shares.release(client(0), Places::one(1)));
        shares.advance(WINDOW);
        assert_eq!(fill(&mut shares, client(250), 1), 10);
    }

    #[test]
    fn bulks_keep_out_no_single_payment_until_there_are_as_many_clients_as_places() {
        let (mut shares, bulk) = (Shares::default(), Places { transfers: 256, ..Places::one(1) });
        (0..6).for_each(|it| shares.take(client(it), bulk));
        for number in 6..=106 {
            assert!(!shares.admits(client(number), bulk, WINDOW));
            assert_eq!(shares.admits(client(number), Places::one(1), WINDOW), number < 106);
            shares.take(client(number), Places::one(1));
        }
    }

    #[test]
    fn very_large_transfers_keep_out_no_single_payment() {
        let mut shares = Shares::default();
        (0..4).for_each(|it| shares.take(client(it), Places::one(WINDOW.bytes / 2)));
        assert!(shares.admits(client(9), Places::one(3000), WINDOW));
    }

    #[test]
    fn a_bulk_that_is_larger_than_the_window_gets_in_beside_a_client_that_keeps_that_full() {
        let (mut shares, bulk) = (Shares::default(), Places { transfers: 256, ..Places::one(1) });
        let waited = (0..100).position(|_| {
            shares.advance(WINDOW);
            fill(&mut shares, client(1), 1);
            shares.admits(client(2), bulk, WINDOW)
        });
        assert_eq!(waited, Some(256 / 50));
    }

    #[test]
    fn the_addresses_of_one_host_are_one_client() {
        let at = |address: &str| Client::at(address.parse().unwrap());
        assert_eq!(at("2001:db8::1"), at("2001:db8::2"));
        assert_ne!(at("2001:db8::1"), at("2001:db8:0:1::1"));
        assert_eq!(at("::ffff:192.0.2.1"), client(1));
    }
}
