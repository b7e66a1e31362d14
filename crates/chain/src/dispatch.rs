//! Dispatches: bulks of holds, ends and messages, whose members may have deadlines and ciphertexts
//! beside them.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::forms::{read_list, read_member_action, write_member_action};
use crate::{AccountId, Action, Details, Height, Order, Reference};

/// A member's action, with what travels beside it. No id covers that, so a resend may change it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Part {
    pub action: Action,
    /// The last time at which it takes effect, or its hold can be accepted, in milliseconds since 1970.
    pub deadline: Option<u64>,
    /// A [`Message`](crate::Message) has one, and no other action has.
    pub ciphertext: Option<Arc<[u8]>>,
}

/// One member of a dispatch, less the sender and the last valid height that all share.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Item {
    pub reference: Reference,
    pub details: Details,
    pub part: Part,
}

/// `order` with nothing beside it.
impl From<Order> for Item {
    fn from(Order { reference, details, action, .. }: Order) -> Self {
        Self { reference, details, part: Part { action, deadline: None, ciphertext: None } }
    }
}

/// What one receiver needs to open all of a dispatch's messages to it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capsule {
    /// The fingerprint of the message key to which they are sealed.
    pub key: Hash,
    pub encapsulation: Arc<[u8]>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Dispatch {
    first: Part,
    rest: Vec<Item>,
    capsules: Vec<Capsule>,
    /// For each member that is a message, the place of its capsule.
    capsule_places: Vec<Option<u32>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadDispatch {
    #[error("a dispatch has at least one member")]
    Empty,
    #[error("a dispatch has only payments, cancellations, holds, messages, ends and amendments")]
    Action,
    #[error("only a payment, a hold or a message has a deadline")]
    Deadline,
    #[error("a message has a ciphertext, and no other order has")]
    Ciphertext,
    #[error("a dispatch has one capsule for each receiver of its messages")]
    Capsules,
}

impl Part {
    fn check(&self) -> Result<(), BadDispatch> {
        match (&self.action, self.deadline, &self.ciphertext) {
            (Action::Message(_), _, Some(_)) => Ok(()),
            (Action::Message(_), ..) | (.., Some(_)) => Err(BadDispatch::Ciphertext),
            (Action::Pay { .. } | Action::Hold { .. }, ..) => Ok(()),
            (Action::Cancel | Action::End(_) | Action::Amend(_), deadline, _) => {
                deadline.map_or(Ok(()), |_| Err(BadDispatch::Deadline))
            }
            _ => Err(BadDispatch::Action),
        }
    }
}

impl Dispatch {
    /// A dispatch with a longer one, or an empty one, is dropped whole.
    pub const MAX_CIPHERTEXT_BYTES: usize = 32 << 10;
    pub const MAX_ENCAPSULATION_BYTES: usize = 2 << 10;

    fn new(first: Part, rest: Vec<Item>, capsules: Vec<Capsule>) -> Result<Self, BadDispatch> {
        let parts = || std::iter::once(&first).chain(rest.iter().map(|item| &item.part));
        parts().try_for_each(Part::check)?;
        let (capsule_places, receivers) = capsule_places(parts().map(|part| &part.action));
        if receivers != capsules.len() {
            return Err(BadDispatch::Capsules);
        }
        Ok(Self { first, rest, capsules, capsule_places })
    }

    #[inline]
    pub(crate) fn rest(&self) -> &[Item] {
        &self.rest
    }

    /// # Panics
    /// Unless it has a member at `index`.
    #[inline]
    pub fn part(&self, index: usize) -> &Part {
        index.checked_sub(1).map_or(&self.first, |at| &self.rest[at].part)
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        (0..=self.rest.len()).map(|index| self.part(index))
    }

    /// One for each receiver of its messages, in the order in which those first appear.
    pub fn capsules(&self) -> &[Capsule] {
        &self.capsules
    }

    /// The place among [`Self::capsules`] of that of the member at `index`, if that is a message.
    pub fn capsule_place(&self, index: usize) -> Option<usize> {
        self.capsule_places[index].map(|place| place as usize)
    }

    /// Whether each ciphertext and encapsulation has a length that blocks take.
    pub fn is_within_bounds(&self) -> bool {
        let mut ciphertexts = self.parts().filter_map(|part| part.ciphertext.as_ref());
        let mut encapsulations = self.capsules.iter().map(|it| &it.encapsulation);
        ciphertexts.all(|it| (1..=Self::MAX_CIPHERTEXT_BYTES).contains(&it.len()))
            && encapsulations.all(|it| (1..=Self::MAX_ENCAPSULATION_BYTES).contains(&it.len()))
    }
}

/// For each of `actions` that is a message, how many other receivers first appear before its own. Then
/// the number of receivers.
pub(crate) fn capsule_places<'a>(
    actions: impl Iterator<Item = &'a Action>,
) -> (Vec<Option<u32>>, usize) {
    let mut receivers = BTreeMap::<&AccountId, u32>::new();
    let place = |action: &'a Action| {
        let Action::Message(message) = action else { return None };
        let next = receivers.len() as u32;
        Some(*receivers.entry(&message.receiver).or_insert(next))
    };
    (actions.map(place).collect(), receivers.len())
}

impl Order {
    /// The dispatch whose members are `items`. `capsules` has one for each receiver of a message, in the
    /// order in which those first appear.
    pub fn dispatch(
        sender: AccountId,
        last_valid: Height,
        items: impl IntoIterator<Item = Item>,
        capsules: Vec<Capsule>,
    ) -> Result<Self, BadDispatch> {
        let mut items = items.into_iter();
        let Item { reference, details, part } = items.next().ok_or(BadDispatch::Empty)?;
        let action = Action::Dispatch(Dispatch::new(part, items.collect(), capsules)?.into());
        Ok(Self { details, ..Self::new(sender, reference, last_valid, action) })
    }

    #[inline]
    pub fn as_dispatch(&self) -> Option<&Dispatch> {
        if let Action::Dispatch(dispatch) = &self.action { Some(dispatch) } else { None }
    }

    /// The action of a dispatch's member at `index`. For any other order, even a bulk, it is its own.
    #[inline]
    pub fn action_at(&self, index: usize) -> &Action {
        self.as_dispatch().map_or(&self.action, |dispatch| &dispatch.part(index).action)
    }

    /// The member at `index` as a dispatch has it.
    pub fn item(&self, index: usize) -> Item {
        let Some(dispatch) = self.as_dispatch() else { return self.member(index).into() };
        let (reference, details) = self.label(index);
        Item { reference, details: details.clone(), part: dispatch.part(index).clone() }
    }
}

impl BorshSerialize for Part {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        write_member_action(&self.action, writer)?;
        self.deadline.serialize(writer)?;
        self.ciphertext.iter().try_for_each(|bytes| bytes.serialize(writer))
    }
}

impl BorshDeserialize for Part {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (action, deadline) = (read_member_action(reader)?, Option::deserialize_reader(reader)?);
        let ciphertext =
            matches!(action, Action::Message(_)).then(|| Vec::deserialize_reader(reader));
        let part = Self { action, deadline, ciphertext: ciphertext.transpose()?.map(Arc::from) };
        part.check().map(|()| part).map_err(io::Error::other)
    }
}

impl BorshSerialize for Dispatch {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.first, &self.rest, &self.capsules).serialize(writer)
    }
}

impl BorshDeserialize for Dispatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first = Part::deserialize_reader(reader)?;
        let rest = read_list(reader, Item::deserialize_reader)?;
        Self::new(first, rest, Vec::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}
