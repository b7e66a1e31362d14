//! Control messages: how validators change the schedule.
//!
//! No encoding here depends on the schemes that a binary knows. A request that a later protocol
//! version brings is dropped until then, so no block holds what an older binary cannot decode.

mod grant;
mod notice;
mod parameters;
mod proposal;
mod prospect;
mod ruling;
mod status;
pub mod view;

use borsh::{BorshDeserialize, BorshSerialize};
pub use grant::{Grant, GrantPath, Grants, Holder};
use keyturn_crypto::{
    Domain, Hash, Keys, Owner, ProtocolVersion, PublicKey, Rule, SecretKey, Signable,
    SignatureError, Signatures, Signer, Suite,
};
pub use notice::{Notice, Topic, UnsignedNotice, Word};
pub use parameters::{AccountRules, BlockSettings, Parameter, Settings};
pub use proposal::{
    Applicant, Change, Membership, Proposal, ProposalId, Replacement, Share, ShareError,
};
pub use ruling::{Dropped, Refusal, Ruling};
pub use status::{AccountStatus, RetiredAccounts, Statuses};

pub use crate::committee::Terms;
use crate::{Height, ValidatorId};

/// One validator's authorized request.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Control {
    pub validator: ValidatorId,
    /// The number of this validator's control messages in earlier blocks, or earlier in this one.
    /// Notices do not count, and have 0 here.
    pub sequence: u64,
    /// The suite in force at the height that includes it.
    pub suite: Suite,
    pub request: Request,
    /// By the validator's keys in the committee, over all the other fields.
    pub signatures: Signatures,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Registers a key of a new scheme, or rotates one.
    Register(Registration),
    /// Opens a proposal, with the proposer's approval, in place of its last unapproved one.
    Propose(Proposal),
    Approve(ProposalId),
    Cancel(ProposalId),
    Ready(Readiness),
    /// Takes up the keys that a proposal has granted. They sign the message themselves.
    Claim(Keys, GrantPath),
    Notice(Notice),
}

impl Request {
    /// The first protocol version that has this kind of request.
    pub fn since(&self) -> ProtocolVersion {
        match self {
            Self::Propose(proposal) => proposal.change.since(),
            Self::Claim(..) => Rule::Grants.since(),
            Self::Notice(_) => Rule::AcceptedHandovers.since(),
            Self::Register(_) | Self::Approve(_) | Self::Cancel(_) | Self::Ready(_) => {
                ProtocolVersion::FIRST
            }
        }
    }
}

#[derive(BorshSerialize)]
struct Authorization<'a>(ValidatorId, u64, Suite, &'a Request);

impl Signable for Authorization<'_> {
    const DOMAIN: Domain = Domain::new("keyturn/1/control");
}

// In every suite, a message has room for its signatures, and for one validator's keys and proof.
const _: () = assert!(2 * Suite::LONGEST_VOTE + (8 << 10) <= Control::MAX_BYTES);

impl Control {
    /// The longest encoding of a control message. A longer one is dropped.
    pub const MAX_BYTES: usize = 64 * 1024;
    /// The most that one block includes of one validator.
    pub const MAX_A_BLOCK: usize = 4;
    /// From protocol version 3, a block with this many messages, or this many bytes of them, takes
    /// only each further validator's first. So no validator can crowd out another.
    pub const FULL_BLOCK: usize = 32;
    pub const FULL_BLOCK_BYTES: usize = 64 * 1024;

    /// Names the message, whatever its authorizing signatures.
    pub fn id(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/control-id"), &self.authorization())
    }

    pub fn notice(&self) -> Option<Notice> {
        if let Request::Notice(notice) = self.request { Some(notice) } else { None }
    }

    pub fn topic(&self) -> Topic {
        self.notice().map_or(Topic::Sequence(self.sequence), |notice| notice.topic())
    }

    /// The proposal that this message opens, approves, cancels or reports ready for.
    pub fn proposal(&self) -> Option<ProposalId> {
        match &self.request {
            Request::Register(_) | Request::Claim(..) | Request::Notice(_) => None,
            Request::Propose(proposal) => Some(proposal.id(self.validator, self.sequence)),
            Request::Approve(id) | Request::Cancel(id) => Some(*id),
            Request::Ready(readiness) => readiness.proposal,
        }
    }

    /// Checks that `keys` have signed it in a form that `version` has.
    pub fn verify(
        &self,
        version: ProtocolVersion,
        network: &Hash,
        keys: &Keys,
    ) -> Result<(), SignatureError> {
        // A claim brings its own keys, and a build that lacks their scheme must reach the same verdict.
        if !keys.suite().is_some_and(|suite| suite.usable_in(version)) {
            Err(SignatureError::NoKeys)
        } else if let Self { validator, suite, request: Request::Notice(notice), .. } = *self {
            keys.verify(network, &UnsignedNotice { validator, suite, notice }, &self.signatures)
        } else if version.has(Rule::SignedDigests) {
            Owner::from(keys.clone()).verify(network, &self.authorization(), &self.signatures)
        } else {
            keys.verify(network, &self.authorization(), &self.signatures)
        }
    }

    fn authorization(&self) -> Authorization<'_> {
        Authorization(self.validator, self.sequence, self.suite, &self.request)
    }
}

/// All that it takes to sign a validator's next control message.
#[derive(Debug, Clone)]
pub struct Author {
    pub network: Hash,
    pub validator: ValidatorId,
    pub sequence: u64,
    /// The suite in force. Only a laggard's `signer` has fewer schemes.
    pub suite: Suite,
    pub signer: Signer,
}

impl Author {
    /// Signs `request` so that every protocol version which has it takes it.
    pub fn sign(&self, request: Request) -> Control {
        self.sign_in(request.since(), request)
    }

    /// Signs `request` for a network that has `version`, with as short a message as that allows.
    pub fn sign_in(&self, version: ProtocolVersion, request: Request) -> Control {
        let Self { validator, sequence, suite, .. } = *self;
        let authorization = Authorization(validator, sequence, suite, &request);
        let signatures = self.signer.sign_in(version, &self.network, &authorization);
        Control { validator, sequence, suite, request, signatures }
    }

    /// Signs a [`Self::registration`] for every protocol version.
    pub fn register(&self, secret: &SecretKey) -> Control {
        self.sign(self.registration(secret))
    }

    /// Registers `secret`'s public key, with its proof of possession.
    pub fn registration(&self, secret: &SecretKey) -> Request {
        let key = secret.public().clone();
        let possession = Possession(self.validator, &key, self.sequence);
        let proof = Signer::from(secret.clone()).sign(&self.network, &possession);
        Request::Register(Registration { key, proof })
    }

    /// Signs a [`Self::readiness`] for every protocol version.
    pub fn ready(
        &self,
        proposal: Option<ProposalId>,
        activation: Height,
        coming: &Signer,
    ) -> Control {
        self.sign(self.readiness(proposal, activation, coming))
    }

    /// Reports that this process can sign with `coming` from `activation` on.
    pub fn readiness(
        &self,
        proposal: Option<ProposalId>,
        activation: Height,
        coming: &Signer,
    ) -> Request {
        let keys: Vec<_> = coming.keys().iter().map(PublicKey::fingerprint).collect();
        let proof =
            coming.sign(&self.network, &Ability(self.validator, proposal, activation, &keys));
        Request::Ready(Readiness { proposal, activation, keys, proof })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registration {
    pub key: PublicKey,
    /// By `key`, over the validator's id, `key` and the message's sequence number.
    pub proof: Signatures,
}

#[derive(BorshSerialize)]
struct Possession<'a>(ValidatorId, &'a PublicKey, u64);

impl Signable for Possession<'_> {
    const DOMAIN: Domain = Domain::new("keyturn/1/possession");
}

impl Registration {
    pub fn verify(
        &self,
        network: &Hash,
        validator: ValidatorId,
        sequence: u64,
    ) -> Result<(), SignatureError> {
        let possession = Possession(validator, &self.key, sequence);
        Keys::from(self.key.clone()).verify(network, &possession, &self.proof)
    }
}

/// A running node's statement that it can use certain keys from a certain height on.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    /// The approved proposal, or `None` for a rotation alone.
    pub proposal: Option<ProposalId>,
    pub activation: Height,
    /// The fingerprints of the keys that it would use, in order of scheme.
    pub keys: Vec<Hash>,
    /// By those keys, over the validator's id and the other fields.
    pub proof: Signatures,
}

#[derive(BorshSerialize)]
struct Ability<'a>(ValidatorId, Option<ProposalId>, Height, &'a [Hash]);

impl Signable for Ability<'_> {
    const DOMAIN: Domain = Domain::new("keyturn/1/ready");
}

impl Readiness {
    /// Whether `keys` are the ones that the statement names.
    pub fn names(&self, keys: &Keys) -> bool {
        keys.iter().map(PublicKey::fingerprint).eq(self.keys.iter().copied())
    }

    pub fn verify(
        &self,
        network: &Hash,
        validator: ValidatorId,
        keys: &Keys,
    ) -> Result<(), SignatureError> {
        let ability = Ability(validator, self.proposal, self.activation, &self.keys);
        keys.verify(network, &ability, &self.proof)
    }
}
