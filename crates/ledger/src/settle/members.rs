//! Lays a block's cleared members out in a row, and fetches their accounts.

use std::hash::BuildHasher;

use hashbrown::DefaultHashBuilder;
use hashbrown::hash_table::{self, HashTable};
use keyturn_chain::{AccountId, Amount, Order, Pledge};

use super::touched::Touched;
use crate::accounts::Accounts;
use crate::clear::Cleared;
use crate::parallel;

/// A cleared member of a transfer.
#[derive(Clone, Copy)]
pub struct Member<'a> {
    pub whole: &'a Order,
    pub cleared: &'a Cleared,
    /// Its place in its transfer.
    pub index: u32,
    /// Its place among all the block's members, cleared or not.
    pub place: u32,
    /// The slot of its sender.
    pub sender: u32,
    /// That of its receiver, if it is a payment and the gate's guess was right.
    pub receiver: Option<u32>,
    /// The place in the row of the first member with its sender and reference.
    pub first_claimant: u32,
}

impl<'a> Member<'a> {
    #[inline]
    pub fn pays(&self) -> Option<(&'a AccountId, Amount)> {
        self.whole.pays(self.index as usize)
    }

    /// Brings into the cache what its entries are made of. A loop that does only this lets the processor
    /// overlap its misses.
    #[inline]
    pub fn warm(&self) {
        let (id, (reference, details)) = (&self.cleared.id, self.whole.label(self.index as usize));
        let paid = self.pays().map(|(receiver, amount)| receiver.0[0] ^ amount.0 as u8);
        let bytes =
            id.0[0] ^ id.0[31] ^ reference.0[0] ^ self.whole.sender.0[0] ^ paid.unwrap_or(0);
        std::hint::black_box(bytes ^ u8::from(details.created.is_some()));
    }

    pub fn pledge(&self) -> Option<&'a Pledge> {
        self.whole.pledge(self.index as usize)
    }
}

/// The members of `orders` that are `cleared`, and copies of their senders and likely receivers.
pub fn fetch<'a>(
    accounts: &'a Accounts,
    orders: impl Iterator<Item = &'a Order>,
    cleared: &[&'a [Option<Cleared>]],
) -> (Vec<Member<'a>>, Touched<'a>) {
    let mut members = Vec::with_capacity(cleared.iter().map(|some| some.len()).sum());
    let mut places = (0..).zip(cleared.iter().copied().flatten());
    for whole in orders {
        for index in 0..whole.member_count() as u32 {
            let (place, cleared) = places.next().expect("each member has a place");
            // It has its accounts' numbers until they have slots.
            members.extend(cleared.as_ref().map(|cleared| {
                let (sender, receiver) = (cleared.held.sender, cleared.receiver);
                Member { whole, cleared, index, place, sender, receiver, first_claimant: 0 }
            }));
        }
    }
    let both = |it: &Member<'_>| [it.sender, it.receiver.unwrap_or(it.sender)];
    let copy = || Touched::new(accounts, members.iter().flat_map(both), 2 * members.len());
    let (touched, firsts) = parallel::join(members.len(), copy, || first_claimants(&members));
    let jobs = members.chunks_mut(parallel::ITEMS_A_JOB).zip(firsts.chunks(parallel::ITEMS_A_JOB));
    parallel::for_each(firsts.len(), jobs.collect(), |(some, firsts)| {
        give_slots(some, &touched);
        some.iter_mut().zip(firsts).for_each(|(member, first)| member.first_claimant = *first);
    });
    (members, touched)
}

fn give_slots(members: &mut [Member<'_>], touched: &Touched<'_>) {
    for member in &mut *members {
        member.sender = touched.expected_slot(member.sender).expect("a sender has an account");
        member.receiver = member.receiver.and_then(|number| touched.expected_slot(number));
    }
    // A loop that does only this lets the processor overlap its cache misses.
    members.iter().filter_map(|it| it.receiver).for_each(|slot| {
        std::hint::black_box((touched.id(slot).0[0], touched.id(slot).0[31]));
    });
    for member in members {
        let receiver = member.pays().map(|(receiver, _)| receiver);
        member.receiver = member.receiver.filter(|&slot| Some(touched.id(slot)) == receiver);
    }
}

/// For each member, the place among them of the first with its sender and reference. It is a pass of
/// its own, so that its table stays in the cache.
fn first_claimants(members: &[Member<'_>]) -> Vec<u32> {
    let claim = |place: &u32| &members[*place as usize].cleared.held;
    let (hasher, mut firsts) =
        (DefaultHashBuilder::default(), HashTable::with_capacity(members.len()));
    let hash = |place: &u32| hasher.hash_one(claim(place));
    let first = |place: u32| match firsts.entry(
        hash(&place),
        |other| claim(other) == claim(&place),
        hash,
    ) {
        hash_table::Entry::Occupied(first) => *first.get(),
        hash_table::Entry::Vacant(vacant) => *vacant.insert(place).get(),
    };
    (0..members.len() as u32).map(first).collect()
}
