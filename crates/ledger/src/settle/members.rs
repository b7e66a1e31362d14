//! Lays a block's cleared members out in rows, and fetches their accounts.

use std::borrow::Borrow;

use hashbrown::HashMap;
use keyturn_chain::{AccountId, Action, Amount, LogKey, Order, Pledge};

use super::touched::Touched;
use crate::accounts::Accounts;
use crate::clear::{Cleared, Gist};
use crate::sieve::{self, Sieve};
use crate::{State, parallel};

/// A cleared member of a transfer. It has all that a plain payment needs for its outcome, so the one
/// thread that decides them reads little else.
#[derive(Clone, Copy)]
pub struct Member<'a> {
    pub whole: &'a Order,
    pub gist: &'a Gist,
    /// The receiver and the amount, if it is a payment.
    pays: Option<(&'a AccountId, Amount)>,
    /// Its place in its transfer.
    pub index: u8,
    /// Its place among all the block's members, cleared or not.
    pub place: u32,
    /// The number of its sender.
    pub number: u32,
    /// The slot of its sender.
    pub sender: u32,
    /// That of its receiver, if it is a payment to an account that was open before the block.
    pub receiver: Option<u32>,
    /// The place of the first cleared member with its sender and reference.
    pub first_claimant: u32,
    /// Whether the new keys' proof is valid, if the order has one.
    pub proved: bool,
    pub shape: Shape,
    is_lasting: bool,
    log_room: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    /// A plain payment, alone or in a simple bulk, with no `after`. Its outcome needs nothing of its order.
    Ordinary,
    /// A payment with no memo and no message.
    Plain,
    Other,
}

const _: () = assert!(Order::MAX_MEMBERS - 1 <= u8::MAX as usize);

/// The cleared members of some transfers, in order. Until they are [fetched](fetch), they have their
/// accounts' numbers in place of slots, and the [mark](sieve::mark) of their reference as `first_claimant`.
pub struct Row<'a>(Vec<Member<'a>>);

impl<'a> Member<'a> {
    /// The expiry of a hold, as far as its entries need it.
    pub fn of_chain(whole: &'a Order, gist: &'a Gist) -> Self {
        Self {
            whole,
            gist,
            pays: None,
            index: 0,
            place: 0,
            number: 0,
            sender: 0,
            receiver: None,
            first_claimant: 0,
            proved: false,
            shape: Shape::Other,
            is_lasting: false,
            log_room: 0,
        }
    }

    #[inline]
    pub fn is_ordinary(&self) -> bool {
        self.shape == Shape::Ordinary
    }

    #[inline]
    pub fn held(&self) -> LogKey {
        LogKey { sender: self.number, reference: self.gist.reference }
    }

    /// Its sender's [room in the log](crate::gate::Sender::log_room), if it is lasting.
    #[inline]
    pub fn log_room(&self) -> Option<u32> {
        self.is_lasting.then_some(self.log_room)
    }

    #[inline]
    pub fn pays(&self) -> Option<(&'a AccountId, Amount)> {
        self.pays
    }

    /// Brings into the cache what its entries are made of. A loop that does only this lets the processor
    /// overlap its misses.
    #[inline]
    pub fn warm(&self) {
        let index = self.index.into();
        let (reference, details) = self.whole.label(index);
        let paid = self.pays.map(|(receiver, _)| receiver.0[0]);
        let bytes = self.gist.id.0[0] ^ reference.0[0] ^ self.whole.sender.0[0] ^ paid.unwrap_or(0);
        std::hint::black_box(bytes ^ u8::from(details.created.is_some()));
    }

    pub fn pledge(&self) -> Option<&'a Pledge> {
        self.whole.pledge(self.index.into())
    }
}

impl State {
    /// The row of `orders`, whose members have these `gists`, and the places from `first` on.
    pub(crate) fn row<'a>(
        &self,
        first: usize,
        orders: impl Iterator<Item = (&'a Order, Option<impl Borrow<Cleared>>)>,
        gists: &'a [Gist],
    ) -> Row<'a> {
        let mut members = Vec::with_capacity(gists.len());
        let (mut receivers, mut next) = (Vec::with_capacity(gists.len()), 0);
        for (whole, cleared) in orders {
            let start = next;
            next += whole.member_count();
            let Some(cleared) = cleared else { continue };
            let &Cleared { sender, log_room, proved, ref dropped, .. } = cleared.borrow();
            let is_simple = matches!(whole.action, Action::Pay { .. } | Action::Bulk { .. })
                && whole.after().is_none();
            for (index, gist) in gists[start..next].iter().enumerate() {
                if dropped.binary_search(&(index as u32)).is_ok() {
                    continue;
                }
                let ((reference, details), paid) = (whole.label(index), whole.pays(index));
                receivers.extend(paid.map(|(receiver, _)| (members.len(), receiver)));
                let shape = match paid.filter(|_| details.memo.is_empty()) {
                    Some(_) if is_simple => Shape::Ordinary,
                    Some(_) if !matches!(whole.action_at(index), Action::Message(_)) => {
                        Shape::Plain
                    }
                    _ => Shape::Other,
                };
                members.push(Member {
                    whole,
                    gist,
                    pays: paid,
                    index: index as u8,
                    place: (first + start + index) as u32,
                    number: sender,
                    sender,
                    receiver: None,
                    first_claimant: sieve::mark(&LogKey { sender, reference }),
                    proved,
                    shape,
                    is_lasting: whole.is_lasting(index),
                    log_room,
                });
            }
        }
        let numbers = self.accounts.numbers_alone(receivers.iter().map(|(_, id)| *id));
        receivers.iter().zip(numbers).for_each(|((at, _), number)| members[*at].receiver = number);
        Row(members)
    }
}

impl<'a> Row<'a> {
    pub const EMPTY: Self = Self(Vec::new());

    pub fn members(&self) -> &[Member<'a>] {
        &self.0
    }
}

/// Copies the senders and receivers of `rows`, and gives each member its slots and first claimant.
pub fn fetch<'a>(accounts: &'a Accounts, rows: &mut [Row<'_>]) -> Touched<'a> {
    let count = rows.iter().map(|row| row.0.len()).sum();
    let all = || rows.iter().flat_map(|row| &row.0);
    let both = |it: &Member<'_>| [it.sender, it.receiver.unwrap_or(it.sender)];
    let copy = || Touched::new(accounts, all().flat_map(both), 2 * count);
    let sift = || {
        let (mut seen, mut repeated) = (Sieve::with_capacity(count), Sieve::with_capacity(count));
        let again = all().map(|it| it.first_claimant).filter(|mark| seen.insert(*mark));
        again.for_each(|mark| _ = repeated.insert(mark));
        repeated
    };
    let (touched, repeated) = parallel::join(count, copy, sift);
    let suspects = parallel::map_jobs(count, rows.iter_mut().collect(), |Row(members)| {
        let mut suspects = Vec::new();
        for member in members {
            let slot = |number| touched.expected_slot(number).expect("it has an account");
            (member.sender, member.receiver) = (slot(member.sender), member.receiver.map(slot));
            if repeated.may_hold(std::mem::replace(&mut member.first_claimant, member.place)) {
                suspects.push((member.held(), &mut member.first_claimant));
            }
        }
        suspects
    });
    let mut firsts = HashMap::with_capacity(suspects.iter().map(Vec::len).sum());
    for (held, claimant) in suspects.into_iter().flatten() {
        *claimant = *firsts.entry(held).or_insert(*claimant);
    }
    touched
}
