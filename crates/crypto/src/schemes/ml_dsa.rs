//! Pure ML-DSA (FIPS 204) with the empty context, for any parameter set.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::encoding::AsRawBytes;
use aws_lc_rs::signature::{KeyPair, PqdsaKeyPair, PqdsaSigningAlgorithm, UnparsedPublicKey};

use crate::Accelerator;
use crate::registry::{Algorithm, Claim, Sign};

/// A public key starts with the seed of its matrix, and the rest is the vector `t1`.
const MATRIX_SEED_BYTES: usize = 32;

pub struct MlDsa(pub &'static PqdsaSigningAlgorithm);

impl Algorithm for MlDsa {
    fn signature_len(&self) -> usize {
        self.0.signature_len()
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        key.len() == self.0.public_key_len()
    }

    /// With every coefficient of `t1` at 0 or at 1,023, `t1` times 2^13 is 0 or -1 modulo q, and a
    /// signature takes no secret.
    fn is_blank_key(&self, key: &[u8]) -> bool {
        let t1 = key.get(MATRIX_SEED_BYTES..).unwrap_or_default();
        [0x00, 0xff].iter().any(|blank| t1.iter().all(|byte| byte == blank))
    }

    fn expand(&self, seed: &[u8]) -> (Vec<u8>, Box<dyn Sign>) {
        let pair = PqdsaKeyPair::from_seed(self.0, seed).expect("any 32 bytes are a seed");
        (pair.public_key().as_ref().to_vec(), Box::new(pair))
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        // The library also reads DER keys, which would be a second spelling.
        let key = UnparsedPublicKey::new(self.0.verification_algorithm(), claim.key);
        self.accepts_key(claim.key) && key.verify(claim.message, claim.signature).is_ok()
    }

    fn verify_accelerated(&self, claims: &[Claim<'_>], accelerator: &Accelerator) -> Vec<bool> {
        let verify = |claim: Claim<'_>| {
            self.accepts_key(claim.key)
                && (accelerator.verify_ml_dsa)(claim).unwrap_or_else(|| self.verify(claim))
        };
        claims.iter().copied().map(verify).collect()
    }
}

impl Sign for PqdsaKeyPair {
    fn sign(&self, message: &[u8]) -> Vec<u8> {
        let mut signature = vec![0; self.algorithm().signature_len()];
        PqdsaKeyPair::sign(self, message, &mut signature).expect("the buffer fits a signature");
        signature
    }

    fn expands_to(&self, expanded: &[u8]) -> bool {
        let own = self.private_key().as_raw_bytes().expect("a key pair has a private key");
        verify_slices_are_equal(own.as_ref(), expanded).is_ok()
    }
}
