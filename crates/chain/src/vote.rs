//! What validators sign in a round.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash, Signable, Signatures};

use crate::{Height, Round, ValidatorId};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Ballot {
    /// The leader's proposal. `prepared` is the earlier round whose block it proposes again.
    Propose {
        block: Hash,
        prepared: Option<Round>,
    },
    Prepare(Hash),
    Commit(Hash),
    Skip,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub height: Height,
    pub round: Round,
    pub ballot: Ballot,
}

impl Statement {
    /// Whether an honest validator would never sign both.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        use Ballot::{Commit, Prepare, Propose, Skip};
        (self.height, self.round) == (other.height, other.round)
            && self.ballot != other.ballot
            && matches!(
                (self.ballot, other.ballot),
                (Propose { .. }, Propose { .. })
                    | (Prepare(_), Prepare(_))
                    | (Commit(_) | Skip, Commit(_) | Skip)
            )
    }
}

/// A statement with the hash of its height's committee, which is signed but never sent.
#[derive(BorshSerialize)]
pub(crate) struct Bound {
    pub committee: Hash,
    pub statement: Statement,
}

impl Signable for Bound {
    const DOMAIN: Domain = Domain::new("keyturn/1/vote");
}

/// One validator's signed statement.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub signer: ValidatorId,
    pub statement: Statement,
    pub signatures: Signatures,
}

impl Vote {
    /// Signs `statement` for the committee whose hash is `committee`.
    pub fn sign(
        network: &Hash,
        committee: Hash,
        statement: Statement,
        id: ValidatorId,
        signer: &keyturn_crypto::Signer,
    ) -> Self {
        Self::sign_showing(network, committee, statement, id, signer, None)
    }

    /// The same, and it shows `grounds` to whoever keeps the keys.
    pub fn sign_showing(
        network: &Hash,
        committee: Hash,
        statement: Statement,
        id: ValidatorId,
        signer: &keyturn_crypto::Signer,
        grounds: Option<&[u8]>,
    ) -> Self {
        let signatures = signer.sign_showing(network, &Bound { committee, statement }, grounds);
        Self { signer: id, statement, signatures }
    }
}
