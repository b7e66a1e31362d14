//! Signatures on a statement's digest, which each holder of an [`Owner`] gives by itself.

use std::collections::BTreeMap;

use borsh::BorshSerialize;

use crate::{
    Domain, Hash, Keys, Owner, ProtocolVersion, Rule, Signable, SignatureError, Signatures, Signer,
    signed_bytes,
};

/// What a holder signs in place of a statement. It names the whole owner, so it serves no other.
#[derive(BorshSerialize)]
pub struct Digest {
    /// So that a signer, which sees only this, can refuse the kinds that are not its own.
    kind: &'static str,
    owner: Hash,
    statement: Hash,
}

impl Signable for Digest {
    const DOMAIN: Domain = Domain::new("keyturn/1/digest");
}

impl Digest {
    pub fn new<S: Signable>(owner: &Owner, statement: &S) -> Self {
        let (kind, owner) = (S::DOMAIN.name(), owner.fingerprint());
        Self { kind, owner, statement: Hash::of(S::DOMAIN, statement) }
    }
}

/// One holder's signatures on a [`Digest`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Approval {
    /// Its place among the owner's holders.
    pub holder: u8,
    pub signatures: Signatures,
}

impl Approval {
    /// Checks that its holder has approved `statement` for `owner`.
    pub fn verify(
        &self,
        owner: &Owner,
        network: &Hash,
        statement: &impl Signable,
    ) -> Result<(), SignatureError> {
        let holder = owner.holders().get(usize::from(self.holder));
        let holder = holder.ok_or(SignatureError::WrongHolders)?;
        holder.verify(network, &Digest::new(owner, statement), &self.signatures)
    }
}

impl Owner {
    /// The owner's signatures, from its holders' `approvals` in any order. A holder counts once, and
    /// those beyond the threshold are left out.
    pub fn join<'a>(
        &self,
        approvals: impl IntoIterator<Item = &'a Approval>,
    ) -> Result<Signatures, SignatureError> {
        let each: BTreeMap<_, _> = approvals.into_iter().map(|it| (it.holder, it)).collect();
        let (signed, needed) = (each.len() as u8, self.threshold() as u8);
        if signed < needed {
            return Err(SignatureError::TooFewHolders { signed, needed });
        }
        let parts = each.values().take(needed.into());
        let parts =
            parts.flat_map(|it| [it.holder].into_iter().chain(it.signatures.0.iter().copied()));
        Ok(Signatures(Vec::from_iter(parts).into()))
    }

    /// What [`Self::join`] has joined: each holder that signed, with its signatures.
    pub fn split<'a>(
        &'a self,
        signatures: &'a Signatures,
    ) -> Result<Vec<(&'a Keys, &'a [u8])>, SignatureError> {
        let (mut rest, mut parts, mut last) = (&signatures.0[..], Vec::new(), None);
        while let Some(&number) = rest.split_off_first() {
            let is_next = last.replace(number) < Some(number) && parts.len() < self.threshold();
            let holder = self.holders().get(usize::from(number)).filter(|_| is_next);
            let holder = holder.ok_or(SignatureError::WrongHolders)?;
            let suite = holder.suite().ok_or(SignatureError::NoKeys)?;
            let part = suite.signatures_len().and_then(|len| rest.split_off(..len));
            parts.push((holder, part.ok_or(SignatureError::WrongSuite(suite))?));
        }
        let (signed, needed) = (parts.len() as u8, self.threshold() as u8);
        (signed == needed).then_some(parts).ok_or(SignatureError::TooFewHolders { signed, needed })
    }
}

impl Signer {
    /// The longest message that [`Self::sign_in`] gives a key. Some tokens sign at most 16,000
    /// bytes, and every statement that has no digest form is shorter than this.
    pub const SHORT_BYTES: usize = 5_000;

    /// Its approval of `statement`, or `None` if it is no holder of `owner`.
    pub fn approve(
        &self,
        owner: &Owner,
        network: &Hash,
        statement: &impl Signable,
    ) -> Option<Approval> {
        let keys = self.keys();
        let holder = owner.holders().iter().position(|holder| *holder == keys)? as u8;
        let fields = borsh::to_vec(statement).expect("a vector takes every write");
        let signatures = self.sign_showing(network, &Digest::new(owner, statement), Some(&fields));
        Some(Approval { holder, signatures })
    }

    /// Signs a transfer or a control message for a network that has `version`. It signs a long one
    /// by its digest, if that version allows.
    pub fn sign_in(
        &self,
        version: ProtocolVersion,
        network: &Hash,
        statement: &impl Signable,
    ) -> Signatures {
        let is_short = || signed_bytes(network, self.suite(), statement).len() <= Self::SHORT_BYTES;
        if !version.has(Rule::SignedDigests) || is_short() {
            return self.sign(network, statement);
        }
        let owner = self.keys().into();
        let approval = self.approve(&owner, network, statement).expect("it is the only holder");
        owner.join([&approval]).expect("one holder is enough")
    }
}
