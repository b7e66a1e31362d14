//! Sealing a dispatch's messages to one receiver, and opening them. No block's validity rests on this.

use std::sync::Arc;

use keyturn_crypto::{Hash, MessageKey, OpeningContext, OpeningKey, SealingContext};

use crate::{AccountId, Capsule, Reference};

/// Seals the messages of one dispatch to one receiver. Each dispatch needs a new one.
pub struct Sealer {
    context: SealingContext,
    capsule: Capsule,
}

impl Sealer {
    /// The encoded length of its capsule.
    pub const CAPSULE_BYTES: usize = 1156;

    /// `None` unless the key [is usable](MessageKey::is_usable).
    pub fn new(
        key: &MessageKey,
        network: Hash,
        sender: AccountId,
        receiver: AccountId,
    ) -> Option<Self> {
        let (context, encapsulation) = SealingContext::new(key, &(network, sender, receiver))?;
        let capsule = Capsule { key: key.fingerprint(), encapsulation: encapsulation.into() };
        Some(Self { context, capsule })
    }

    pub fn capsule(&self) -> Capsule {
        self.capsule.clone()
    }

    /// It must be given no two messages with one `reference`.
    pub fn seal(&self, reference: Reference, commitment: Hash, plaintext: &[u8]) -> Arc<[u8]> {
        self.context.seal(&(reference, commitment), plaintext).into()
    }
}

/// Opens the letters of one [`Envelope`](crate::Envelope).
pub struct Opener(OpeningContext);

impl Opener {
    /// `key` is the one that `capsule` names. `None` if the capsule is malformed.
    pub fn new(
        (key, capsule): (&OpeningKey, &Capsule),
        network: Hash,
        sender: AccountId,
        receiver: AccountId,
    ) -> Option<Self> {
        key.context(&capsule.encapsulation, &(network, sender, receiver)).map(Self)
    }

    pub fn open(
        &self,
        reference: Reference,
        commitment: Hash,
        ciphertext: &[u8],
    ) -> Option<Vec<u8>> {
        self.0.open(&(reference, commitment), ciphertext)
    }
}

#[cfg(test)]
mod tests {
    use keyturn_crypto::{MemberSecret, MessageScheme};

    use super::*;

    #[test]
    fn a_letter_opens_only_for_its_key_its_parties_and_its_order() {
        let secret = MemberSecret::from_seed(&[1; 32]).rotated();
        let keys = Vec::from_iter(secret.opening_keys());
        let (network, [alder, birch]) = (Hash([2; 32]), [3, 4].map(|it| AccountId([it; 32])));
        let (reference, commitment) = (Reference([5; 16]), Hash([6; 32]));
        let sealer = Sealer::new(keys[0].public(), network, alder, birch).unwrap();
        let (capsule, letter) = (sealer.capsule(), sealer.seal(reference, commitment, b"rent"));
        assert_eq!((capsule.key, capsule.encapsulation.len()), (keys[0].fingerprint(), 1120));
        assert_eq!(crate::encode(&capsule).len(), Sealer::CAPSULE_BYTES);
        let opener = |key: usize, network, sender, receiver| {
            Opener::new((&keys[key], &capsule), network, sender, receiver).unwrap()
        };
        let right = opener(0, network, alder, birch);
        assert_eq!(right.open(reference, commitment, &letter).unwrap(), b"rent");
        for wrong in [
            opener(1, network, alder, birch),
            opener(0, commitment, alder, birch),
            opener(0, network, birch, birch),
            opener(0, network, alder, alder),
        ] {
            assert_eq!(wrong.open(reference, commitment, &letter), None);
        }
        assert_eq!(right.open(Reference([0; 16]), commitment, &letter), None);
        assert_eq!(right.open(reference, network, &letter), None);
        for cut in 0..letter.len() {
            assert_eq!(right.open(reference, commitment, &letter[..cut]), None);
        }
        let again = Sealer::new(keys[0].public(), network, alder, birch).unwrap();
        assert_ne!(again.seal(reference, commitment, b"rent"), letter);
    }

    #[test]
    fn nothing_is_sealed_to_a_key_of_another_scheme_or_a_malformed_one() {
        let good = MemberSecret::from_seed(&[1; 32]).message_key();
        for key in [
            MessageKey { scheme: MessageScheme(2), ..good.clone() },
            MessageKey { bytes: vec![1; 32], ..good.clone() },
            MessageKey { bytes: vec![0xff; good.bytes.len()], ..good },
        ] {
            let nobody = AccountId::default();
            assert!(
                !key.is_usable() && Sealer::new(&key, Hash::default(), nobody, nobody).is_none()
            );
        }
    }
}
