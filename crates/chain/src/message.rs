//! The two orders of a credit transfer: one that commits to a message, and one that ends a hold.

use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Action, Amount, Height, Order, Pledge, Reference};

/// What every attempt repeats. The ciphertext travels beside it, in a [`Dispatch`](crate::Dispatch).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub receiver: AccountId,
    pub commitment: Hash,
    pub purpose: Purpose,
}

/// What a message does with money.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    Pay(Amount),
    /// For as long as any hold can last, or until its deadline.
    Hold(Amount),
    /// Nothing.
    Tell,
}

impl Purpose {
    pub fn amount(self) -> Option<Amount> {
        match self {
            Self::Pay(amount) | Self::Hold(amount) => Some(amount),
            Self::Tell => None,
        }
    }
}

/// Accepts or declines a hold, and uses none of its sender's own references.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct End {
    pub pledge: Pledge,
    pub verdict: Verdict,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    Accept,
    Decline(ReasonCode),
}

impl End {
    /// The order by which the pledge's receiver makes it. A later `last_valid` gives a new attempt.
    pub fn order(self, last_valid: Height) -> Order {
        let digest = Hash::of(Domain::new("keyturn/1/end-reference"), &(&self, last_valid));
        let reference = Reference::reserved(Reference::ENDS, digest);
        Order::new(self.pledge.receiver, reference, last_valid, Action::End(self.into()))
    }
}

impl Reference {
    /// From protocol version 7, an order is dropped if its reference starts so and it is no [`End`], or
    /// the reverse.
    const ENDS: [u8; 6] = *b"\xffanswr";
    /// Clients keep these two for the orders that they name.
    const RETURNS: [u8; 6] = *b"\xffretrn";
    const TELLINGS: [u8; 6] = *b"\xffnotes";

    fn reserved(prefix: [u8; 6], digest: Hash) -> Self {
        let mut bytes = [0; 16];
        bytes[..6].copy_from_slice(&prefix);
        bytes[6..].copy_from_slice(&digest.0[..10]);
        Self(bytes)
    }

    #[inline]
    pub fn is_for_ends(&self) -> bool {
        self.0.starts_with(&Self::ENDS)
    }

    /// Whether it is kept for an end, a return or a message with no money.
    pub fn is_reserved(&self) -> bool {
        [Self::ENDS, Self::RETURNS, Self::TELLINGS].iter().any(|it| self.0.starts_with(it))
    }

    /// That of an `attempt`, counted from 1, to return the payment with this `sender`, `reference` and
    /// time of creation.
    pub fn of_return(
        sender: AccountId,
        reference: Self,
        created: Option<u64>,
        attempt: u32,
    ) -> Self {
        let named = (sender, reference, created, attempt);
        Self::reserved(Self::RETURNS, Hash::of(Domain::new("keyturn/1/return"), &named))
    }

    /// That of a message with no money, of a `kind` such as `camt.056`, which calls itself `id`.
    pub fn of_telling(kind: &str, receiver: AccountId, id: &str) -> Self {
        Self::reserved(
            Self::TELLINGS,
            Hash::of(Domain::new("keyturn/1/tell"), &(kind, receiver, id)),
        )
    }
}

/// Why a hold was declined, as ISO 20022 says it, such as `AC04`. It is padded with zeros, and may be empty.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ReasonCode([u8; 4]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a reason code has up to four capital letters and digits, such as AC04")]
pub struct BadReasonCode;

impl ReasonCode {
    pub const NONE: Self = Self([0; 4]);

    pub fn from_bytes(bytes: [u8; 4]) -> Result<Self, BadReasonCode> {
        let rest = bytes.iter().skip_while(|it| it.is_ascii_uppercase() || it.is_ascii_digit());
        rest.copied().all(|it| it == 0).then_some(Self(bytes)).ok_or(BadReasonCode)
    }

    pub fn to_bytes(self) -> [u8; 4] {
        self.0
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it is ASCII").trim_end_matches('\0')
    }
}

impl FromStr for ReasonCode {
    type Err = BadReasonCode;

    fn from_str(text: &str) -> Result<Self, BadReasonCode> {
        let mut bytes = [0; 4];
        let used = bytes.get_mut(..text.len()).filter(|_| !text.contains('\0'));
        used.ok_or(BadReasonCode)?.copy_from_slice(text.as_bytes());
        Self::from_bytes(bytes)
    }
}

impl TryFrom<String> for ReasonCode {
    type Error = BadReasonCode;

    fn try_from(text: String) -> Result<Self, BadReasonCode> {
        text.parse()
    }
}

impl From<ReasonCode> for String {
    fn from(code: ReasonCode) -> Self {
        code.to_string()
    }
}

impl fmt::Display for ReasonCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for ReasonCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

impl BorshDeserialize for ReasonCode {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(BorshDeserialize::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}

/// What a statement's entry repeats of a [`Message`] or an [`End`], so that no node can hide it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Annex {
    Message(Hash),
    Declined(ReasonCode),
}

impl Action {
    /// The reason that it gives for declining a hold, if any.
    pub fn reason_code(&self) -> ReasonCode {
        match self {
            Self::End(end) if let Verdict::Decline(code) = end.verdict => code,
            _ => ReasonCode::NONE,
        }
    }

    #[inline]
    pub fn annex(&self) -> Option<Annex> {
        match self {
            Self::Message(message) => Some(Annex::Message(message.commitment)),
            Self::End(_) => {
                Some(self.reason_code()).filter(|it| *it != ReasonCode::NONE).map(Annex::Declined)
            }
            _ => None,
        }
    }
}
