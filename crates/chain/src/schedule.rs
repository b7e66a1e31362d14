//! The one function from a height to its committee, and all verification that rests on it.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Checks, Hash, Signatures, Suite};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::vote::Bound;
use crate::{
    Ballot, Certificate, Committee, Epochs, Genesis, Header, Height, Rejection, Statement,
    ValidatorId, Vote,
};

/// A value that a [`Schedule`] or a checkpoint vouches for. Nothing else can make one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl Verified<Header> {
    /// Accepts a header that hashes have tied to a checkpoint.
    pub(crate) fn under_checkpoint(header: Header) -> Self {
        Self(header)
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// A change of committee: the old committee's last header and seal, and the committee they name.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    pub header: Header,
    pub seal: Certificate,
    pub committee: Committee,
}

/// A run of one suite.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Era {
    pub from_height: Height,
    #[schema(value_type = String)]
    pub suite: Suite,
}

/// The append-only list of committees.
#[derive(Debug, Clone)]
pub struct Schedule {
    network: Hash,
    epochs: Epochs,
    committees: Vec<Arc<Committee>>,
}

impl Schedule {
    /// Checks `genesis` and starts from its committee.
    pub fn new(genesis: &Genesis) -> Result<Self, Rejection> {
        genesis.check()?;
        let committees = vec![Arc::new(genesis.committee())];
        Ok(Self { network: genesis.hash(), epochs: genesis.epochs(), committees })
    }

    /// Goes from genesis straight to `committee`, which a checkpoint vouches for. It is right only
    /// from that committee's first height on.
    pub(crate) fn starting_at(&self, committee: &Committee) -> Result<Self, Rejection> {
        committee.check()?;
        let committees = vec![Arc::clone(&self.committees[0]), Arc::new(committee.clone())];
        Ok(Self { committees, ..*self })
    }

    /// The genesis hash, which every signature binds.
    pub fn network(&self) -> &Hash {
        &self.network
    }

    pub fn epochs(&self) -> Epochs {
        self.epochs
    }

    /// Every committee so far, by number.
    pub fn committees(&self) -> &[Arc<Committee>] {
        &self.committees
    }

    pub fn newest(&self) -> &Arc<Committee> {
        self.committees.last().expect("genesis has a committee")
    }

    /// The committee of `height`. Past the last handover that this schedule holds, that is the
    /// newest one; a header that names another is refused until its handover is added.
    pub fn committee_at(&self, height: Height) -> &Arc<Committee> {
        let after = self.committees.partition_point(|committee| committee.first_height <= height);
        &self.committees[after - 1]
    }

    /// The eras that have begun at or below `height`.
    pub fn eras(&self, height: Height) -> Vec<Era> {
        let begun = self.committees.iter().take_while(|next| next.first_height <= height);
        let mut eras: Vec<_> =
            begun.map(|next| Era { from_height: next.first_height, suite: next.suite }).collect();
        eras.dedup_by_key(|era| era.suite);
        eras
    }

    /// Verifies a change of committee and appends it.
    pub fn hand_over(&mut self, handover: &Handover) -> Result<(), Rejection> {
        let header = self.verify_commit(&handover.header, &handover.seal)?;
        self.append(&header, &handover.committee)
    }

    /// Appends the committee that the committed `header` names for the next height.
    pub fn append(
        &mut self,
        header: &Verified<Header>,
        committee: &Committee,
    ) -> Result<(), Rejection> {
        let require = |holds: bool, rule| holds.then_some(()).ok_or(Rejection::Handover(rule));
        require(header.committee == self.newest().hash(), "it is not from the newest committee")?;
        require(header.next_committee == committee.hash(), "the header names another committee")?;
        require(self.epochs.is_last(header.height), "it is not at the end of an epoch")?;
        require(committee.first_height == header.height.next(), "the first height is wrong")?;
        committee.check_succeeds(self.newest())?;
        self.committees.push(Arc::new(committee.sharing_keys_with(self.newest())));
        Ok(())
    }

    /// Verifies votes together, and gives one verdict for each.
    pub fn verify_votes(&self, votes: Vec<Vote>) -> Vec<Result<Verified<Vote>, Rejection>> {
        let entries = votes.iter().map(|vote| (vote.signer, vote.statement, &vote.signatures));
        let verdicts = self.check_signatures(entries);
        votes.into_iter().zip(verdicts).map(|(vote, ok)| ok.map(|()| Verified(vote))).collect()
    }

    pub fn verify(&self, certificate: Certificate) -> Result<Verified<Certificate>, Rejection> {
        self.check_certificate(&certificate).map(|()| Verified(certificate))
    }

    /// Builds the certificate of verified votes on one statement, given in order of signer.
    pub fn certify<'a>(
        &self,
        statement: Statement,
        votes: impl IntoIterator<Item = &'a Verified<Vote>>,
    ) -> Result<Verified<Certificate>, Rejection> {
        let matching = votes.into_iter().filter(|vote| vote.statement == statement);
        let signers = matching.map(|vote| (vote.signer, vote.signatures.clone())).collect();
        let certificate = Certificate { statement, signers };
        self.check_quorum(&certificate).map(|()| Verified(certificate))
    }

    /// Checks that `certificate` commits `header`.
    pub fn verify_commit(
        &self,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<Verified<Header>, Rejection> {
        self.check_commits(header, certificate)?;
        self.check_certificate(certificate).map(|()| Verified(header.clone()))
    }

    /// As [`Self::verify_commit`], for a certificate whose signatures are already verified.
    pub fn committed(
        &self,
        header: &Header,
        certificate: &Verified<Certificate>,
    ) -> Result<Verified<Header>, Rejection> {
        self.check_commits(header, certificate).map(|()| Verified(header.clone()))
    }

    /// Accepts a header that hashes have tied to a verified one.
    pub(crate) fn covered(&self, header: Header) -> Result<Verified<Header>, Rejection> {
        self.check_header(&header).map(|()| Verified(header))
    }

    fn check_header(&self, header: &Header) -> Result<(), Rejection> {
        let stays = header.next_committee == header.committee;
        let next = self.committee_at(header.height.next());
        let next_is_right = if next.first_height == header.height.next() {
            header.next_committee == next.hash()
        } else {
            // Only the newest committee may name a successor that this schedule lacks.
            stays || (self.epochs.is_last(header.height) && Arc::ptr_eq(next, self.newest()))
        };
        let is_right = header.committee == self.committee_at(header.height).hash() && next_is_right;
        if is_right { Ok(()) } else { Err(Rejection::WrongCommittee(header.height)) }
    }

    fn check_commits(&self, header: &Header, certificate: &Certificate) -> Result<(), Rejection> {
        self.check_header(header)?;
        let Statement { height, round, ballot } = certificate.statement;
        let commits = height == header.height
            && height > Height::GENESIS
            && round >= header.round
            && ballot == Ballot::Commit(header.hash());
        if commits { Ok(()) } else { Err(Rejection::WrongStatement) }
    }

    fn check_certificate(&self, certificate: &Certificate) -> Result<(), Rejection> {
        self.check_quorum(certificate)?;
        let entries = certificate.signers.iter();
        let entries = entries.map(|(id, signatures)| (*id, certificate.statement, signatures));
        self.check_signatures(entries).into_iter().collect()
    }

    fn check_quorum(&self, certificate: &Certificate) -> Result<(), Rejection> {
        let Certificate { statement, signers } = certificate;
        if matches!(statement.ballot, Ballot::Propose { .. }) {
            return Err(Rejection::WrongStatement);
        }
        if let Some(pair) = signers.windows(2).find(|pair| pair[0].0 >= pair[1].0) {
            return Err(Rejection::RepeatedSigner(pair[1].0));
        }
        let committee = self.committee_at(statement.height);
        let weights = signers.iter().map(|(id, _)| Ok(committee.signer(*id)?.weight));
        committee.require_quorum(weights.sum::<Result<_, Rejection>>()?)
    }

    fn check_signatures<'a>(
        &'a self,
        entries: impl Iterator<Item = (ValidatorId, Statement, &'a Signatures)>,
    ) -> Vec<Result<(), Rejection>> {
        let mut checks = Checks::default();
        let queue = |(id, statement, signatures): (_, Statement, _)| {
            let committee = self.committee_at(statement.height);
            let bound = Bound { committee: committee.hash(), statement };
            checks.push(committee.signer(id)?.keys.parts(), &self.network, &bound, signatures);
            Ok(id)
        };
        let queued: Vec<Result<_, Rejection>> = entries.map(queue).collect();
        let mut verdicts = checks.run().into_iter();
        let mut verdict = |id| {
            let verdict = verdicts.next().expect("one verdict for each queued check");
            verdict.map_err(|error| Rejection::Signature(id, error))
        };
        queued.into_iter().map(|id| verdict(id?)).collect()
    }
}
