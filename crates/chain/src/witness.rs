//! The signatures of a block's transfers, which from protocol version 3 stand apart from them.

use keyturn_crypto::{Signatures, Suite};

use crate::{Action, Body, Order, Payment, Transfer, Tree};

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
    /// The witness of a transfer whose members all have outcomes, but for `dropped`.
    pub fn of(Transfer { order, signatures }: &Transfer, dropped: Vec<(u32, Payment)>) -> Self {
        let signatures = signatures.clone();
        match &order.action {
            Action::Bulk { .. } => {
                Self::Bulk { signatures, members: order.member_count() as u32, dropped }
            }
            Action::Rekey { proof, .. } => Self::Rekey { signatures, proof: proof.clone() },
            Action::Atomic { .. } => {
                Self::Atomic { signatures, members: order.member_count() as u32 }
            }
            _ => Self::Single(signatures),
        }
    }

    pub fn signatures(&self) -> &Signatures {
        let (Self::Single(signatures)
        | Self::Rekey { signatures, .. }
        | Self::Bulk { signatures, .. }
        | Self::Atomic { signatures, .. }) = self;
        signatures
    }

    pub fn signatures_mut(&mut self) -> &mut Signatures {
        let (Self::Single(signatures)
        | Self::Rekey { signatures, .. }
        | Self::Bulk { signatures, .. }
        | Self::Atomic { signatures, .. }) = self;
        signatures
    }

    /// Puts the signed transfer together from the next of the `listed` orders.
    fn join<'a>(&self, listed: &mut impl Iterator<Item = &'a Order>) -> Option<Transfer> {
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

impl Body {
    /// The transfers as they were signed, bulks included. `None` if the witnesses are pruned, or do
    /// not fit the listed transfers. Only executing them shows that they give this body.
    pub fn signed_transfers(&self) -> Option<Vec<Transfer>> {
        let listed = self.ordered().iter().map(|(transfer, _)| transfer);
        match &self.witnesses {
            Witnesses::Inline => Some(listed.cloned().collect()),
            Witnesses::Kept(witnesses) => {
                let mut orders = listed.map(|transfer| &transfer.order);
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
