//! What a payment is called. That alone decides where an earlier attempt is looked for, whether a claim
//! comes first, and whether the payment is lasting (journal/one-way-to-pay.md).

use keyturn_chain::Reference;
use keyturn_crypto::ProtocolVersion;

use crate::{Names, ReferenceText};

/// All attempts at a payment have the same name. It is made from a [`ReferenceText`] or a [`Reference`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Name {
    reference: Reference,
    kind: Kind,
}

#[derive(Debug, Clone, PartialEq, Eq)]
enum Kind {
    Bytes,
    Lasting,
    Drawn,
    Text { text: ReferenceText, also: Box<[Reference]> },
    Transaction(Box<Transaction>),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Transaction {
    pub text: ReferenceText,
    pub claim: Option<Reference>,
    /// With that of its claim.
    spellings: Vec<Reference>,
}

impl Transaction {
    pub fn has_spellings(&self) -> bool {
        !self.spellings.is_empty()
    }
}

impl From<Reference> for Name {
    fn from(reference: Reference) -> Self {
        Self { reference, kind: Kind::Bytes }
    }
}

/// The payment is also found under the text's other spellings, and refused if it is unpaid and misspelt.
impl From<ReferenceText> for Name {
    fn from(text: ReferenceText) -> Self {
        Self { reference: text.reference(), kind: Kind::Text { text, also: Box::default() } }
    }
}

impl Name {
    /// A random one for a new payment. That needs no search, so an account whose earlier orders no node
    /// has any more can still move its money. Keep its reference, which finishes an attempt that is in doubt.
    pub fn drawn() -> Self {
        Self { reference: Reference(rand::random()), kind: Kind::Drawn }
    }

    /// For a payment with no `created`, in a dated account too. The chain keeps its reference for ever.
    pub fn lasting(reference: Reference) -> Self {
        Self { reference, kind: Kind::Lasting }
    }

    /// That of an ISO 20022 transaction, which is [lasting](Self::lasting). `text` is the right spelling, and
    /// `claim` the reference of the one that is taken first. An order under that, or under one of the
    /// further `spellings`, has it refused with [`Respelt`](crate::Error::Respelt).
    pub fn transaction(
        text: ReferenceText,
        claim: Option<Reference>,
        mut spellings: Vec<Reference>,
    ) -> Self {
        let reference = text.reference();
        spellings.extend(claim);
        Self { reference, kind: Kind::Transaction(Transaction { text, claim, spellings }.into()) }
    }

    pub fn reference(&self) -> Reference {
        self.reference
    }

    /// Adds references under which an earlier release may have paid its text.
    pub fn add_spellings(&mut self, more: impl IntoIterator<Item = Reference>) {
        if let Kind::Text { also, .. } = &mut self.kind {
            let more = more.into_iter().filter(|it| *it != self.reference);
            *also = also.iter().copied().chain(more).collect();
        }
    }

    /// All that it is called on a network that began with `first_version`.
    pub fn names(&self, first_version: ProtocolVersion) -> Names<'_> {
        match &self.kind {
            Kind::Text { text, also } => Names::of(text, first_version).and(also),
            Kind::Transaction(it) => Names::of(&it.text, first_version).and(&it.spellings),
            Kind::Bytes | Kind::Lasting | Kind::Drawn => Names::only(self.reference),
        }
    }

    /// Its [usual](Names::usual) other spellings, which are the same on every network.
    pub fn former(&self) -> Vec<Reference> {
        self.names(Names::ANY_NETWORK).usual()
    }

    /// The text that a person or a program gave it.
    pub(super) fn text(&self) -> Option<&ReferenceText> {
        if let Kind::Text { text, .. } = &self.kind { Some(text) } else { None }
    }

    pub(super) fn as_transaction(&self) -> Option<&Transaction> {
        if let Kind::Transaction(it) = &self.kind { Some(it) } else { None }
    }

    pub(super) fn any_text(&self) -> Option<&ReferenceText> {
        self.text().or(self.as_transaction().map(|it| &it.text))
    }

    /// Whether it names a transaction with a BIC, in any spelling.
    pub(super) fn has_bic(&self) -> bool {
        self.any_text().is_some_and(ReferenceText::has_bic)
    }

    pub(super) fn is_lasting(&self) -> bool {
        matches!(self.kind, Kind::Lasting | Kind::Transaction(_))
    }

    pub(super) fn is_drawn(&self) -> bool {
        self.kind == Kind::Drawn
    }
}
