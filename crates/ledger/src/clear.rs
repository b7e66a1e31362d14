//! Prepares payments for settlement, once the gate and the signature checks have passed them.

use keyturn_chain::{AccountId, LogKey, Order, TransferId};

use crate::gate::Gated;
use crate::{State, parallel};

/// Ids are hashed in groups of this many, whose orders still fit in the processor's cache.
const CLEARED_AT_A_TIME: usize = 256;

/// A member of a transfer that its sender authorized, inside its window and with a reference that
/// no earlier block holds.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Cleared {
    pub id: TransferId,
    pub held: LogKey,
    /// Most likely the number of a payment's receiver. Settlement checks that, since it has to
    /// fetch the account anyway.
    pub receiver: Option<u32>,
    /// Whether the new keys' proof is valid, if the order has one.
    pub proved: bool,
    /// Its sender's [room in the log](crate::gate::Sender::log_room), if it is lasting.
    pub log_room: Option<u32>,
}

/// A transfer's order, and what the gate and its signatures made of it.
pub(crate) struct Judged<'a> {
    pub order: &'a Order,
    pub gated: &'a Gated,
    /// `None` unless its sender signed it. Otherwise, whether any proof of new keys is valid.
    pub proved: Option<bool>,
}

impl State {
    /// Sets each member's place in `cleared`, to `None` if it is dropped. A place that was filled
    /// under an earlier state keeps its id, which saves hashing the order again.
    pub(crate) fn clear<'a, 'c>(
        &self,
        transfers: impl Iterator<Item = Judged<'a>>,
        mut cleared: impl Iterator<Item = &'c mut Option<Cleared>>,
    ) {
        let mut new = Vec::with_capacity(transfers.size_hint().0);
        for Judged { order, gated, proved } in transfers {
            let authorized = gated.sender.as_ref().ok().zip(proved);
            for (index, reference) in order.references().enumerate() {
                let place = cleared.next().expect("each member has a place");
                let Some((sender, proved)) = authorized.filter(|_| gated.dropped(index).is_none())
                else {
                    *place = None;
                    continue;
                };
                let held = LogKey { sender: sender.number, reference };
                let log_room = order.is_lasting(index).then_some(sender.log_room);
                if let Some(known) = place {
                    (known.held, known.proved, known.log_room) = (held, proved, log_room);
                    continue;
                }
                let blank =
                    Cleared { id: TransferId::default(), held, receiver: None, proved, log_room };
                new.push((order, index, place.insert(blank)));
            }
        }
        let count = new.len();
        parallel::for_each(count, new.chunks_mut(CLEARED_AT_A_TIME).collect(), |some| {
            self.fill_in(some)
        });
    }

    /// Gives their ids and receivers to new members, each named by its order and its place there.
    fn fill_in(&self, new: &mut [(&Order, usize, &mut Cleared)]) {
        let orders: Vec<_> = new.iter().map(|(order, index, _)| order.member(*index)).collect();
        let receivers = self.accounts.guesses(orders.iter().map(receiver_or_sender));
        for (((.., cleared), id), receiver) in
            new.iter_mut().zip(Order::ids(orders.iter())).zip(receivers)
        {
            (cleared.id, cleared.receiver) = (id, receiver);
        }
    }
}

/// Only a payment has a receiver to look up.
fn receiver_or_sender(order: &Order) -> &AccountId {
    order.pays(0).map_or(&order.sender, |(receiver, _)| receiver)
}
