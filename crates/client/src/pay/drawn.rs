//! A reference that needs no search.

use keyturn_chain::Reference;

/// A reference that has just been drawn at random, so that no order can have it. It serves once.
#[derive(Debug)]
pub struct Drawn(Reference);

impl Drawn {
    pub fn random() -> Self {
        Self(Reference(rand::random()))
    }

    /// Keep it before sending: an attempt that is in doubt is finished under this reference.
    pub fn reference(&self) -> Reference {
        self.0
    }
}
