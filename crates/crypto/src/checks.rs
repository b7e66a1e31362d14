//! The one path by which signatures are verified.

use std::collections::BTreeMap;

use crate::registry::Claim;
use crate::{Accelerator, Hash, Scheme, Signable, Signatures, Suite, signed_bytes};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    #[error("the signer has no usable keys")]
    NoKeys,
    #[error("the signatures do not fit the suite {0}")]
    WrongSuite(Suite),
    #[error("the {0} signature is not valid")]
    Invalid(Scheme),
}

/// Signed statements that wait to be verified together, which is faster than one by one.
///
/// `Checks::default()` uses only this crate's libraries, which are stable.
#[derive(Default)]
pub struct Checks<'a> {
    accelerator: Option<&'static Accelerator>,
    verdicts: Vec<Result<(), SignatureError>>,
    messages: Vec<Vec<u8>>,
    parts: BTreeMap<Scheme, Vec<Part<'a>>>,
}

struct Part<'a> {
    statement: usize,
    key: &'a [u8],
    signature: &'a [u8],
}

impl<'a> Checks<'a> {
    /// Checks that use this process's accelerator, if it has one. They are for a node's transfers
    /// alone, never for votes, certificates, control messages or an audit.
    pub fn accelerated() -> Self {
        Self { accelerator: Accelerator::installed(), ..Self::default() }
    }

    /// Queues the check that all of `keys`, in order of scheme, signed `statement`.
    pub fn push(
        &mut self,
        keys: impl Iterator<Item = (Scheme, &'a [u8])> + Clone,
        network: &Hash,
        statement: &impl Signable,
        signatures: &'a Signatures,
    ) {
        let suite = self.split(keys, signatures);
        let message = suite.map(|suite| signed_bytes(network, suite, statement));
        self.messages.push(message.unwrap_or_default());
        self.verdicts.push(suite.map(drop));
    }

    fn split(
        &mut self,
        keys: impl Iterator<Item = (Scheme, &'a [u8])> + Clone,
        signatures: &'a Signatures,
    ) -> Result<Suite, SignatureError> {
        let schemes = keys.clone().map(|(scheme, _)| scheme);
        let suite = Suite::new(schemes).map_err(|_| SignatureError::NoKeys)?;
        if suite.signatures_len() != Some(signatures.0.len()) {
            return Err(SignatureError::WrongSuite(suite));
        }
        let mut rest = signatures.0.as_slice();
        for (scheme, key) in keys {
            let algorithm = scheme.algorithm().expect("the suite has a length, so it is known");
            let signature;
            (signature, rest) = rest.split_at(algorithm.signature_len());
            let part = Part { statement: self.verdicts.len(), key, signature };
            self.parts.entry(scheme).or_default().push(part);
        }
        Ok(suite)
    }

    /// One verdict a statement, in the order in which they were queued.
    pub fn run(mut self) -> Vec<Result<(), SignatureError>> {
        for (scheme, parts) in &self.parts {
            let claim = |part: &Part<'a>| Claim {
                key: part.key,
                message: &self.messages[part.statement],
                signature: part.signature,
            };
            let claims: Vec<_> = parts.iter().map(claim).collect();
            let algorithm = scheme.algorithm().expect("only known schemes are queued");
            let verdicts = match self.accelerator {
                Some(accelerator) => algorithm.verify_accelerated(&claims, accelerator.all_valid),
                None => algorithm.verify_each(&claims),
            };
            for (part, valid) in parts.iter().zip(verdicts) {
                if !valid {
                    self.verdicts[part.statement] = Err(SignatureError::Invalid(*scheme));
                }
            }
        }
        self.verdicts
    }
}
