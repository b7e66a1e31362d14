//! The signatures of a block's transfers, which from protocol version 3 stand apart from them.

use keyturn_crypto::{Signatures, Suite};

use crate::dispatch::capsule_places;
use crate::{
    Action, Body, Capsule, Enclosures, Envelope, Item, Order, Outcome, Payment, Transfer, Tree,
};

/// Where a body has the signatures of its transfers.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum Witnesses {
    /// Before protocol version 3, each listed transfer has its own.
    #[default]
    Inline,
    /// One for each signed transfer of which any member has an outcome, in order.
    Kept(Vec<Witness>),
    /// A node has dropped them. Their tree still gives the block's contents.
    Pruned(Tree),
}

/// What a signed transfer has beyond those of its members that a block lists.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Witness {
    Single(Signatures),
    Rekey {
        signatures: Signatures,
        proof: Signatures,
    },
    /// It counts all its `members`, and keeps those that were `dropped` with their places.
    Bulk {
        signatures: Signatures,
        members: u32,
        dropped: Vec<(u32, Payment)>,
    },
    /// None of its members is ever dropped alone.
    Atomic {
        signatures: Signatures,
        members: u32,
    },
    /// As a bulk's. It also keeps the capsules that are `unused`, since all their messages were dropped.
    Dispatch {
        signatures: Signatures,
        members: u32,
        dropped: Vec<(u32, Item)>,
        unused: Vec<Capsule>,
    },
}

impl Witnesses {
    /// What a block's contents hold of them.
    pub fn tree(&self) -> Option<Tree> {
        match self {
            Self::Inline => None,
            Self::Kept(witnesses) => Some(Tree::of(witnesses)),
            Self::Pruned(tree) => Some(*tree),
        }
    }
}

impl Witness {
    /// The witness of a transfer whose members all have outcomes, but for those at the rising places `dropped`.
    pub fn of(Transfer { order, signatures }: &Transfer, dropped: Vec<u32>) -> Self {
        let (signatures, members) = (signatures.clone(), order.member_count() as u32);
        match &order.action {
            Action::Bulk { .. } => {
                let payment = |place: u32| Some((place, order.member(place as usize).payment()?));
                let dropped = dropped.into_iter().filter_map(payment).collect();
                Self::Bulk { signatures, members, dropped }
            }
            Action::Dispatch(dispatch) => {
                let mut unused = Vec::from_iter(dispatch.capsules().iter().map(Some));
                let listed = (0..members).filter(|place| dropped.binary_search(place).is_err());
                let used = listed.filter_map(|place| dispatch.capsule_place(place as usize));
                used.for_each(|place| unused[place] = None);
                let dropped = dropped.into_iter().map(|at| (at, order.item(at as usize))).collect();
                let unused = unused.into_iter().flatten().cloned().collect();
                Self::Dispatch { signatures, members, dropped, unused }
            }
            Action::Rekey { proof, .. } => Self::Rekey { signatures, proof: proof.clone() },
            Action::Atomic { .. } => Self::Atomic { signatures, members },
            _ => Self::Single(signatures),
        }
    }

    pub fn signatures(&self) -> &Signatures {
        let (Self::Single(signatures)
        | Self::Rekey { signatures, .. }
        | Self::Bulk { signatures, .. }
        | Self::Atomic { signatures, .. }
        | Self::Dispatch { signatures, .. }) = self;
        signatures
    }

    pub fn signatures_mut(&mut self) -> &mut Signatures {
        let (Self::Single(signatures)
        | Self::Rekey { signatures, .. }
        | Self::Bulk { signatures, .. }
        | Self::Atomic { signatures, .. }
        | Self::Dispatch { signatures, .. }) = self;
        signatures
    }

    /// Puts the signed transfer together from the next of the `listed` orders.
    fn join(&self, listed: &mut Listed<'_>) -> Option<Transfer> {
        let first = listed.next()?;
        let order = match (self, &first.action) {
            (Self::Single(_), _) => first.clone(),
            (Self::Rekey { proof, .. }, Action::Rekey { keys, .. }) => {
                first.with_action(Action::Rekey { keys: keys.clone(), proof: proof.clone() })
            }
            (Self::Rekey { .. }, _) => return None,
            (Self::Atomic { members, .. }, _) => {
                let mut listed = std::iter::once(first).chain(listed);
                let steps: Vec<_> =
                    (0..*members).map(|_| listed.next()?.step()).collect::<Option<_>>()?;
                let bulk = Order::atomic(first.sender, first.last_valid, &steps)?;
                Order { life: first.life.clone(), ..bulk }
            }
            (Self::Dispatch { members, dropped, unused, .. }, _) => {
                listed.position -= 1;
                let (items, capsules) = listed.next_dispatch(*members, dropped, unused)?;
                let dispatch = Order::dispatch(first.sender, first.last_valid, items, capsules);
                Order { life: first.life.clone(), ..dispatch.ok()? }
            }
            (Self::Bulk { members, dropped, .. }, _) => {
                let mut listed = std::iter::once(first).chain(listed);
                let mut dropped = dropped.iter().peekable();
                let member = |place| match dropped.next_if(|(at, _)| *at == place) {
                    Some((_, payment)) => Some(payment.clone()),
                    None => listed.next()?.payment(),
                };
                let payments: Vec<_> = (0..*members).map(member).collect::<Option<_>>()?;
                let (head, rest) = payments.split_first()?;
                let bulk = Order::bulk_of(first.sender, first.last_valid, head.clone(), rest);
                Order { life: first.life.clone(), ..bulk }
            }
        };
        Some(Transfer { order, signatures: self.signatures().clone() })
    }
}

/// Goes through the orders that a body lists, and through its envelopes.
struct Listed<'a> {
    orders: &'a [(Transfer, Outcome)],
    /// That of the next order.
    position: u32,
    enclosures: &'a Enclosures,
    envelopes: std::slice::Iter<'a, Envelope>,
}

impl<'a> Iterator for Listed<'a> {
    type Item = &'a Order;

    fn next(&mut self) -> Option<&'a Order> {
        let (transfer, _) = self.orders.get(self.position as usize)?;
        self.position += 1;
        Some(&transfer.order)
    }
}

impl Listed<'_> {
    /// The members and the capsules of a dispatch whose witness has these fields.
    fn next_dispatch(
        &mut self,
        members: u32,
        dropped: &[(u32, Item)],
        unused: &[Capsule],
    ) -> Option<(Vec<Item>, Vec<Capsule>)> {
        let mut dropped = dropped.iter().peekable();
        let member = |place| match dropped.next_if(|(at, _)| *at == place) {
            Some((_, item)) => Some((item.clone(), None)),
            None => {
                let (position, mut item) = (self.position, Item::from(self.next()?.clone()));
                item.part.deadline = self.enclosures.deadline(position);
                Some((item, Some(position)))
            }
        };
        let (mut items, positions): (Vec<_>, Vec<_>) =
            (0..members).map(member).collect::<Option<_>>()?;
        let (places, receivers) = capsule_places(items.iter().map(|item| &item.part.action));
        let mut letters = vec![Vec::new(); receivers];
        for (index, (place, position)) in places.into_iter().zip(positions).enumerate() {
            let Some((place, position)) = place.zip(position) else { continue };
            letters[place as usize].push((index, position));
        }
        let (mut unused, mut capsules) = (unused.iter(), Vec::with_capacity(receivers));
        for own in letters {
            if own.is_empty() {
                capsules.push(unused.next()?.clone());
                continue;
            }
            let envelope = self.envelopes.next()?;
            for (index, position) in own {
                items[index].part.ciphertext = Some(envelope.letter(position)?.clone());
            }
            capsules.push(envelope.capsule.clone());
        }
        Some((items, capsules))
    }
}

impl Body {
    /// The transfers as they were signed, bulks included. `None` if the witnesses are pruned, or do
    /// not fit the listed transfers. Only executing them shows that they give this body.
    pub fn signed_transfers(&self) -> Option<Vec<Transfer>> {
        let listed = self.ordered().iter().map(|(transfer, _)| transfer);
        match &self.witnesses {
            Witnesses::Inline => Some(listed.cloned().collect()),
            Witnesses::Kept(witnesses) => {
                let (orders, enclosures) = (self.ordered(), &self.enclosures);
                let envelopes = enclosures.envelopes.iter();
                let mut orders = Listed { orders, position: 0, enclosures, envelopes };
                let joined = witnesses.iter().map(|one| one.join(&mut orders));
                joined.collect::<Option<_>>().filter(|_| orders.next().is_none())
            }
            Witnesses::Pruned(_) => None,
        }
    }

    /// The bytes of all the senders' signatures that it holds.
    pub fn signature_bytes(&self) -> usize {
        match &self.witnesses {
            Witnesses::Inline => self.transfers.iter().map(|(it, _)| it.signatures.0.len()).sum(),
            Witnesses::Kept(all) => all.iter().map(|it| it.signatures().0.len()).sum(),
            Witnesses::Pruned(_) => 0,
        }
    }

    /// Whether its witnesses are longer than if one transfer in eight had a lattice signature. They are
    /// then over twice all else. Shorter ones are not worth fetching apart.
    pub fn is_mostly_signatures(&self) -> bool {
        let length = |suite: Suite| suite.signatures_len().expect("every build knows it");
        let least = (7 * length(Suite::CLASSICAL) + length(Suite::LATTICE)) / 8;
        matches!(self.witnesses, Witnesses::Kept(_))
            && self.signature_bytes() > least * self.transfers.len()
    }

    /// Drops the witnesses, if they stand apart. The body then still gives its contents, receipts,
    /// entries and state, but an audit can no longer check its signatures.
    pub fn prune_witnesses(&mut self) {
        self.witnesses = self.witnesses.tree().map_or(Witnesses::Inline, Witnesses::Pruned);
    }
}
