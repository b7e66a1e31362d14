//! Which payments share a signature.

use itertools::Itertools;
use keyturn_chain::{AccountId, Action, Height, Item, Order, Sealer, Transfer};
use keyturn_crypto::{Hash, ProtocolVersion, Rule};

use super::Payment;
use crate::{Error, Result};

/// Any account's signatures fit in the other half.
const DISPATCH_BYTES: usize = Transfer::MAX_BYTES / 2;
/// More than a deadline and the sealing of a letter add to a member.
const MEMBER_BYTES: usize = 32;

impl Payment {
    /// Orders whose members are `payments`, in bulks of up to `bulk_size`. They have no deadline and no letter.
    pub fn orders<'a>(
        payments: impl IntoIterator<Item = &'a Self>,
        sender: AccountId,
        last_valid: Height,
        bulk_size: usize,
    ) -> Vec<Order> {
        let singles: Vec<_> = payments.into_iter().map(|it| it.order(sender, last_valid)).collect();
        let alike =
            singles.chunk_by(|one, next| one.payment().is_some() && next.payment().is_some());
        let join = |orders: &[Order]| {
            let members: Vec<_> = orders.iter().filter_map(Order::payment).collect();
            Order::bulk(sender, last_valid, &members).unwrap_or_else(|| orders[0].clone())
        };
        alike.flat_map(|orders| orders.chunks(bulk_size)).map(join).collect()
    }

    /// The atomic bulk whose members are `payments`. `None` if there are none.
    ///
    /// # Panics
    /// Unless each is a `Pay` or an `Accept`.
    pub fn atomic_order<'a>(
        payments: impl IntoIterator<Item = &'a Self>,
        sender: AccountId,
        last_valid: Height,
    ) -> Option<Order> {
        let step = |it: &Self| it.order(sender, last_valid).step().expect("each is a leg");
        Order::atomic(sender, last_valid, &Vec::from_iter(payments.into_iter().map(step)))
    }

    /// If `payments` need several dispatches, it brings each receiver's letters together. They then share a capsule.
    pub(super) fn group_letters(payments: &mut [Self]) {
        if fitting(payments) < payments.len() {
            payments.sort_by_key(|it| it.addressee().map(|(receiver, _)| receiver));
        }
    }

    fn fits_a_dispatch(&self) -> bool {
        self.is_timed() || matches!(self.action, Action::Cancel | Action::End(_) | Action::Amend(_))
    }

    pub(super) fn is_timed(&self) -> bool {
        matches!(self.action, Action::Pay { .. } | Action::Hold { .. } | Action::Message(_))
    }

    /// The receiver of its letter.
    fn addressee(&self) -> Option<(AccountId, &super::Letter)> {
        let Action::Message(message) = &self.action else { return None };
        Some((message.receiver, self.letter.as_ref().expect("a message has a letter")))
    }
}

/// What all orders of one attempt share.
#[derive(Debug, Clone, Copy)]
pub(super) struct Packing {
    pub network: Hash,
    pub version: ProtocolVersion,
    pub sender: AccountId,
    pub last_valid: Height,
}

impl Packing {
    /// Few orders whose members are `payments`, in order. It seals their letters.
    pub fn orders(self, mut payments: &[Payment]) -> Result<Vec<Order>> {
        let Self { sender, last_valid, version, .. } = self;
        if !version.has(Rule::CreditTransfers) {
            return Ok(Payment::orders(payments, sender, last_valid, Order::MAX_MEMBERS));
        }
        let mut orders = Vec::new();
        while let Some(some) =
            payments.split_off(..fitting(payments).max(1)).filter(|it| !it.is_empty())
        {
            // A bulk takes fewer bytes.
            let is_plain = |it: &Payment| {
                (it.deadline.is_none() || !it.is_timed())
                    && it.letter.is_none()
                    && (some.len() == 1 || matches!(it.action, Action::Pay { .. }))
            };
            match some.iter().all(is_plain) {
                true => orders.extend(Payment::orders(some, sender, last_valid, some.len())),
                false => orders.push(self.dispatch(some)?),
            }
        }
        Ok(orders)
    }

    fn dispatch(self, payments: &[Payment]) -> Result<Order> {
        let Self { network, sender, last_valid, .. } = self;
        let sealer = |(receiver, letter): (AccountId, &super::Letter)| {
            let sealer = Sealer::new(&letter.key, network, sender, receiver);
            Ok((receiver, sealer.ok_or(Error::Unfit("the receiver's message key is unusable"))?))
        };
        let addressees = payments.iter().filter_map(Payment::addressee).unique_by(|it| it.0);
        let sealers = addressees.map(sealer).collect::<Result<Vec<_>>>()?;
        let item = |payment: &Payment| {
            let mut item = Item::from(payment.order(sender, last_valid));
            item.part.deadline = payment.deadline.filter(|_| payment.is_timed());
            if let (Action::Message(message), Some(letter)) = (&payment.action, &payment.letter) {
                let (_, sealer) =
                    sealers.iter().find(|it| it.0 == message.receiver).expect("each has one");
                item.part.ciphertext =
                    Some(sealer.seal(item.reference, message.commitment, &letter.plaintext));
            }
            item
        };
        let capsules = sealers.iter().map(|(_, sealer)| sealer.capsule()).collect();
        let order = Order::dispatch(sender, last_valid, payments.iter().map(item), capsules);
        Ok(order.expect("each fits a dispatch"))
    }
}

/// How many of the first of `payments` one dispatch can take. It has only one key for each receiver.
fn fitting(payments: &[Payment]) -> usize {
    let (mut bytes, mut keys) = (0, Vec::new());
    let fits = |payment: &&Payment| {
        let bare = Item::from(payment.order(AccountId::default(), Height::GENESIS));
        bytes += MEMBER_BYTES + borsh::object_length(&bare).expect("it has an encoding");
        if let Some((receiver, letter)) = payment.addressee() {
            bytes += letter.plaintext.len();
            match keys.iter().find(|(other, _)| *other == receiver) {
                Some((_, key)) if *key != letter.key => return false,
                Some(_) => {}
                None => {
                    bytes += Sealer::CAPSULE_BYTES;
                    keys.push((receiver, letter.key.clone()));
                }
            }
        }
        payment.fits_a_dispatch() && bytes <= DISPATCH_BYTES
    };
    payments.iter().take(Order::MAX_MEMBERS).take_while(fits).count()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keyturn_chain::{Amount, Message, Purpose, Reference};
    use keyturn_crypto::MemberSecret;

    use super::*;
    use crate::Letter;

    #[test]
    fn letters_fill_their_dispatches_and_few_receivers_get_two_capsules() {
        let key = Arc::new(MemberSecret::from_seed(&[1; 32]).message_key());
        let payment = |number: u8| {
            let (receiver, purpose) = (AccountId([number % 39; 32]), Purpose::Hold(Amount(1)));
            let message = Message { receiver, commitment: Hash::default(), purpose };
            let bare = Payment::new(Reference([number; 16]), Action::Message(message.into()));
            let letter = Letter { key: key.clone(), plaintext: [0; 384].into() };
            Payment { letter: Some(letter), deadline: Some(1), ..bare }
        };
        let mut payments = Vec::from_iter((0..250).map(payment));
        Payment::group_letters(&mut payments);
        let (network, sender, last_valid) = Default::default();
        let packing = Packing { network, version: ProtocolVersion::V7, sender, last_valid };
        let orders = packing.orders(&payments).unwrap();
        let bytes = Vec::from_iter(orders.iter().map(|it| borsh::object_length(it).unwrap()));
        assert!(bytes.len() == 2 && bytes.iter().all(|it| *it <= DISPATCH_BYTES), "{bytes:?}");
        assert!(bytes.iter().sum::<usize>() < 250 * 510 + 41 * Sealer::CAPSULE_BYTES, "{bytes:?}");
    }
}
