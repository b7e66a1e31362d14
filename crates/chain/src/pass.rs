//! How a caller or a node shows its keys in a closed network, and whose keys see everything
//! (docs/specification/closed-networks.md).

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{
    Domain, Hash, Keys, Owner, ProtocolVersion, Scheme, Signable, SignatureError, Signatures,
    Signer, Suite,
};
use serde::{Deserialize, Serialize};

use crate::control::{AccountStatus, GrantPath, RetiredAccounts, Statuses};
use crate::{AccountId, Committee, ValidatorId};

/// Asks some nodes to show its bearer what its signers may see.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    /// `None` for a validator or a reader.
    pub account: Option<AccountId>,
    /// The base URLs of the nodes that take it.
    pub nodes: Vec<String>,
    /// When it ends, in milliseconds since 1970.
    pub until_ms: u64,
}

impl Signable for Pass {
    const DOMAIN: Domain = Domain::new("keyturn/1/pass");
}

impl Pass {
    /// No node takes a pass that has more days left.
    pub const MAX_DAYS: u64 = 366;
}

/// Whoever has this is its bearer, so it is a secret.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPass {
    pub pass: Pass,
    pub proofs: KeyProofs,
    /// If the account is frozen: the keys that a proposal has granted it, of which the signers are.
    pub grant: Option<(Owner, GrantPath)>,
}

/// Lets the node that has the link keys with this fingerprint read what its signers may.
#[derive(Debug, Clone, Copy, BorshSerialize)]
pub struct LinkWarrant(pub Hash);

impl Signable for LinkWarrant {
    const DOMAIN: Domain = Domain::new("keyturn/1/link-keys");
}

/// Link keys, and signatures on their [`LinkWarrant`]. It is public.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkCertificate {
    pub keys: Keys,
    pub proofs: KeyProofs,
}

impl LinkCertificate {
    pub fn warrant(&self) -> LinkWarrant {
        LinkWarrant(self.keys.fingerprint())
    }
}

impl Committee {
    /// Whether link keys of `suite` count: they need a post-quantum scheme that is not retired.
    pub fn takes_link_keys(&self, suite: Suite) -> bool {
        suite.usable_in(self.version) && suite.strength_without(self.retired()) > 0
    }

    /// The scheme of new link keys. They sign for every link, so it is one that is quick enough for votes.
    /// No proposal retires the last of those.
    pub fn link_scheme(&self) -> Option<Scheme> {
        let mut quick = Scheme::known().filter(|it| it.can_vote).map(|it| it.scheme);
        quick.find(|it| self.takes_link_keys(Suite::single(*it)))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyProof {
    pub keys: Keys,
    pub signatures: Signatures,
}

/// Signatures on one statement by all the keys that someone holds, who may not know which of those the
/// chain has now. Keys sign alone, but for a reader's, and a validator's on what goes into a file.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct KeyProofs(pub Vec<KeyProof>);

/// The proofs on which a claim rests. There are at most three.
#[derive(Debug)]
#[must_use = "nothing is proved until it is verified"]
pub struct Grounds<'a>(Vec<&'a KeyProof>);

impl KeyProofs {
    /// Call it through [`keyturn_crypto::try_signing`] if a custodian may have a key.
    pub fn sign(signers: &[Signer], network: &Hash, statement: &impl Signable) -> Self {
        let prove =
            |it: &Signer| KeyProof { keys: it.keys(), signatures: it.sign(network, statement) };
        Self(signers.iter().map(prove).collect())
    }

    /// Those that would prove each of `keys`, unless there are no keys or one has no proof. Keys that have
    /// signed together count only together.
    pub fn of(&self, keys: &Keys) -> Option<Grounds<'_>> {
        let is_among = |it: &&KeyProof| it.keys.iter().all(|own| keys.get(own.scheme) == Some(own));
        let of_key =
            |key| self.0.iter().filter(is_among).find(|it| it.keys.iter().any(|own| own == key));
        let mut proofs = keys.iter().map(of_key).collect::<Option<Vec<_>>>()?;
        proofs.dedup();
        (!proofs.is_empty()).then_some(Grounds(proofs))
    }
}

impl Grounds<'_> {
    pub fn verify(&self, network: &Hash, statement: &impl Signable) -> Result<(), SignatureError> {
        self.0.iter().try_for_each(|it| it.keys.verify(network, statement, &it.signatures))
    }
}

/// Someone who may see everything, with the fingerprint of the keys that it has proved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Overseer {
    Validator(ValidatorId, Hash),
    Reader(Suite, Hash),
}

/// What only a ledger tells about whose keys count.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outlook {
    /// The number of that ledger's committee.
    committee: u32,
    /// The keys that the approved proposal would seat.
    seats: Vec<(ValidatorId, Keys)>,
    statuses: (ProtocolVersion, AccountStatus, RetiredAccounts),
}

impl Outlook {
    pub fn new<'a>(
        committee: &Committee,
        seats: impl Iterator<Item = (ValidatorId, &'a Keys)>,
        Statuses { version, classical, retired }: Statuses<'_>,
    ) -> Self {
        Self {
            committee: committee.number,
            seats: seats.map(|(id, keys)| (id, keys.clone())).collect(),
            statuses: (version, classical, retired.clone()),
        }
    }

    fn freezes(&self, suite: Suite) -> bool {
        let (version, classical, ref retired) = self.statuses;
        Statuses { version, classical, retired }.of([suite]) == AccountStatus::Frozen
    }
}

/// Who may see everything at one node. Both its links and its API go by this.
#[derive(Debug, Clone, Copy)]
pub struct Overseers<'a> {
    /// The newest that it has verified.
    pub committee: &'a Committee,
    /// `None` while it has no ledger. It then knows no reader, whose keys might be frozen.
    pub outlook: Option<&'a Outlook>,
}

impl Overseers<'_> {
    /// A ledger that is behind the committee may name keys that have since come and gone.
    fn validators(&self) -> impl Iterator<Item = (ValidatorId, &Keys)> {
        let outlook = self.outlook.filter(|it| it.committee == self.committee.number);
        let approved = outlook.into_iter().flat_map(|it| &it.seats).map(|(id, keys)| (*id, keys));
        self.committee.members.iter().map(|it| (it.id, &it.keys)).chain(approved)
    }

    /// Whom `proofs` would show, if their signatures are right.
    pub fn find<'p>(&self, proofs: &'p KeyProofs) -> Option<(Overseer, Grounds<'p>)> {
        let validator = |(id, keys): (_, &Keys)| {
            let grounds = proofs.of(keys)?;
            Some((Overseer::Validator(id, keys.fingerprint()), grounds))
        };
        let reader = |proof: &'p KeyProof| {
            let reader = Overseer::Reader(proof.keys.suite()?, proof.keys.fingerprint());
            let counts = self.includes(reader) && proof.keys.check(self.committee.version).is_ok();
            counts.then(|| (reader, Grounds(vec![proof])))
        };
        self.validators().find_map(validator).or_else(|| proofs.0.iter().find_map(reader))
    }

    /// Whether keys that were proved earlier still count.
    pub fn includes(&self, overseer: Overseer) -> bool {
        match overseer {
            Overseer::Validator(validator, fingerprint) => self.validators().any(|(id, keys)| {
                id == validator && keys.suite().is_some() && keys.fingerprint() == fingerprint
            }),
            Overseer::Reader(suite, fingerprint) => {
                self.committee.access().readers.iter().any(|it| it.keys == fingerprint)
                    && self.outlook.is_some_and(|it| !it.freezes(suite))
            }
        }
    }
}
