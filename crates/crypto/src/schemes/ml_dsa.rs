//! Pure ML-DSA (FIPS 204) with the empty context, for any parameter set.

use aws_lc_rs::signature::{KeyPair, PqdsaKeyPair, PqdsaSigningAlgorithm, UnparsedPublicKey};

use crate::Seed;
use crate::registry::{Algorithm, Claim, Sign};

pub struct MlDsa(pub &'static PqdsaSigningAlgorithm);

impl Algorithm for MlDsa {
    fn signature_len(&self) -> usize {
        self.0.signature_len()
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        key.len() == self.0.public_key_len()
    }

    fn expand(&self, seed: &Seed) -> (Vec<u8>, Box<dyn Sign>) {
        let pair = PqdsaKeyPair::from_seed(self.0, seed).expect("any 32 bytes are a seed");
        (pair.public_key().as_ref().to_vec(), Box::new(pair))
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        // The library also reads DER keys, which would be a second spelling.
        let key = UnparsedPublicKey::new(self.0.verification_algorithm(), claim.key);
        self.accepts_key(claim.key) && key.verify(claim.message, claim.signature).is_ok()
    }
}

impl Sign for PqdsaKeyPair {
    fn sign(&self, message: &[u8]) -> Vec<u8> {
        let mut signature = vec![0; self.algorithm().signature_len()];
        PqdsaKeyPair::sign(self, message, &mut signature).expect("the buffer fits a signature");
        signature
    }
}
