//! The check of P1's first half: what a certificate must hold.

use std::collections::BTreeSet;

use keyturn_chain::{Ballot, Certificate, Committee, Height, Member, Statement, encode};
use keyturn_crypto::registry::Claim;
use keyturn_crypto::{Hash, Keys, Suite};

use super::{Judge, Verdict, is_quorum, require};

impl Judge {
    pub fn check_certificate(
        &self,
        certificate: &Certificate,
        height: Height,
        block: Hash,
    ) -> Verdict {
        let Certificate { statement, signers } = certificate;
        let commits = statement.height == height && statement.ballot == Ballot::Commit(block);
        require!(commits, Agreement, "block {height} is committed by {statement:?}")?;
        let committee = self.committee_at(height);
        let message = self.signed_bytes(committee, statement);
        let (mut counted, mut weight) = (BTreeSet::new(), 0);
        for (id, signatures) in signers {
            let member = committee.members.iter().find(|member| member.id == *id);
            let member =
                member.filter(|member| has_signed(member, committee, &message, &signatures.0));
            require!(
                member.is_some() && counted.insert(id),
                Agreement,
                "the certificate of block {height} holds an entry of {id} that is not its one \
                 signature under {}",
                committee.suite
            )?;
            weight += member.map_or(0, |member| member.weight.0);
        }
        require!(
            is_quorum(weight, committee),
            Agreement,
            "block {height} is committed by weight {weight} of {}",
            committee.total_weight()
        )
    }

    /// The bytes of a vote, as the specification gives them.
    fn signed_bytes(&self, committee: &Committee, statement: &Statement) -> Vec<u8> {
        let fields = (self.network(), committee.suite, committee.hash(), statement);
        [b"\x0ekeyturn/1/vote".as_slice(), &encode(&fields)].concat()
    }
}

/// Whether `signatures` are exactly one valid signature for each scheme of the suite.
fn has_signed(member: &Member, committee: &Committee, message: &[u8], signatures: &[u8]) -> bool {
    after_signatures(&member.keys, committee.suite, message, signatures)
        .is_some_and(<[u8]>::is_empty)
}

/// The rest of `bytes`, if they start with a valid signature for each scheme of `suite`.
pub(super) fn after_signatures<'a>(
    keys: &Keys,
    suite: Suite,
    message: &[u8],
    bytes: &'a [u8],
) -> Option<&'a [u8]> {
    suite.schemes().iter().try_fold(bytes, |rest, &scheme| {
        let (algorithm, key) = (scheme.algorithm()?, &keys.get(scheme)?.bytes);
        let (signature, rest) = rest.split_at_checked(algorithm.signature_len())?;
        algorithm.verify(Claim { key, message, signature }).then_some(rest)
    })
}
