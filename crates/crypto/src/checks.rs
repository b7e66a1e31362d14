//! The one path by which signatures are verified.

use std::collections::BTreeMap;

use crate::registry::Claim;
use crate::{Accelerator, Digest, Hash, Owner, Scheme, Signable, Signatures, Suite, signed_bytes};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    #[error("the signer has no usable keys")]
    NoKeys,
    #[error("the signatures do not fit the suite {0}")]
    WrongSuite(Suite),
    #[error("the {0} signature is not valid")]
    Invalid(Scheme),
    #[error("{signed} of the {needed} holders that it takes have signed")]
    TooFewHolders { signed: u8, needed: u8 },
    #[error("the signatures are not those of just enough holders, each once and in order")]
    WrongHolders,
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
    message: usize,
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
        let verdict = self.queue(keys, network, statement, &signatures.0);
        self.verdicts.push(verdict);
    }

    /// Queues the check that enough of `owner`'s holders signed the digest of `statement`, or that
    /// a sole holder signed the statement itself. The length of `signatures` says which.
    pub fn push_owner(
        &mut self,
        owner: &'a Owner,
        network: &Hash,
        statement: &impl Signable,
        signatures: &'a Signatures,
    ) {
        if let Owner::Sole(keys) = owner
            && !keys.suite().is_some_and(|suite| signatures.are_on_digest(suite))
        {
            return self.push(keys.parts(), network, statement, signatures);
        }
        let verdict = owner.split(signatures).and_then(|parts| {
            let digest = Digest::new(owner, statement);
            let mut parts = parts.into_iter();
            parts.try_for_each(|(holder, part)| self.queue(holder.parts(), network, &digest, part))
        });
        self.verdicts.push(verdict);
    }

    /// Queues one holder's signatures for the next verdict.
    fn queue(
        &mut self,
        keys: impl Iterator<Item = (Scheme, &'a [u8])> + Clone,
        network: &Hash,
        statement: &impl Signable,
        mut signatures: &'a [u8],
    ) -> Result<(), SignatureError> {
        let schemes = keys.clone().map(|(scheme, _)| scheme);
        let suite = Suite::new(schemes).map_err(|_| SignatureError::NoKeys)?;
        if suite.signatures_len() != Some(signatures.len()) {
            return Err(SignatureError::WrongSuite(suite));
        }
        let message = self.messages.len();
        self.messages.push(signed_bytes(network, suite, statement));
        for (scheme, key) in keys {
            let algorithm = scheme.algorithm().expect("the suite has a length, so it is known");
            let signature;
            (signature, signatures) = signatures.split_at(algorithm.signature_len());
            let part = Part { statement: self.verdicts.len(), message, key, signature };
            self.parts.entry(scheme).or_default().push(part);
        }
        Ok(())
    }

    /// One verdict a statement, in the order in which they were queued.
    pub fn run(mut self) -> Vec<Result<(), SignatureError>> {
        for (scheme, parts) in &self.parts {
            let claim = |part: &Part<'a>| Claim {
                key: part.key,
                message: &self.messages[part.message],
                signature: part.signature,
            };
            let claims: Vec<_> = parts.iter().map(claim).collect();
            let algorithm = scheme.algorithm().expect("only known schemes are queued");
            let verdicts = match self.accelerator {
                Some(accelerator) => algorithm.verify_accelerated(&claims, accelerator),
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
