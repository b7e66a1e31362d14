//! The one function from a height to its committee, and all verification that rests on it.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Checks, Hash, Retired, Signatures, Suite};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::vote::Bound;
use crate::{
    Ballot, Certificate, Committee, Epochs, Genesis, Handover, Header, Height, Rejection,
    Statement, TrustAnchor, ValidatorId, Vote,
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

/// A run of one suite.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Era {
    pub from_height: Height,
    #[schema(value_type = String)]
    pub suite: Suite,
}

impl Era {
    /// The last block of the last of `eras` that has only classical or `retired` schemes, if another
    /// era follows it. No earlier checkpoint keeps a forger of those schemes out.
    pub fn least_checkpoint(eras: &[Self], retired: &Retired) -> Option<Height> {
        let last_weak = eras.iter().rposition(|era| era.suite.strength_without(retired) == 0)?;
        Some(eras.get(last_weak + 1)?.from_height.back(1))
    }
}

/// The committees from some first one on, with no gap. That is genesis's, or one that an anchor
/// or a checkpoint vouches for. Nothing verifies at a height before it.
#[derive(Debug, Clone)]
pub struct Schedule {
    network: Hash,
    epochs: Epochs,
    committees: Vec<Arc<Committee>>,
    /// As far back as they are known, which may be before the first committee.
    eras: Vec<Era>,
    /// A committed header whose `next_committee` is the newest. Genesis's committee needs none.
    naming_header: Option<Header>,
}

impl Era {
    /// The era that `committee` starts, if its suite is new.
    pub fn of(committee: &Committee) -> Self {
        Self { from_height: committee.first_height, suite: committee.suite }
    }
}

impl Schedule {
    /// Checks `genesis` and starts from its committee.
    pub fn new(genesis: &Genesis) -> Result<Self, Rejection> {
        genesis.check()?;
        let (network, epochs, committee) = (genesis.hash(), genesis.epochs(), genesis.committee());
        let (eras, committees) = (vec![Era::of(&committee)], vec![Arc::new(committee)]);
        Ok(Self { network, epochs, committees, eras, naming_header: None })
    }

    /// A schedule of the same network that starts with `committee`. The caller vouches for
    /// `header`, which names it: it is a checkpoint's, or was verified before.
    pub fn starting_at(&self, header: &Header, committee: &Committee) -> Result<Self, Rejection> {
        if header.next_committee != committee.hash()
            || committee.first_height > header.height.next()
        {
            return Err(Rejection::WrongCommittee(header.height));
        }
        Ok(Self { naming_header: Some(header.clone()), ..self.starting_with(committee)? })
    }

    /// A schedule of the same network that starts with `committee`, for which the caller vouches.
    pub fn starting_with(&self, committee: &Committee) -> Result<Self, Rejection> {
        committee.check()?;
        let (eras, committees) = (vec![Era::of(committee)], vec![Arc::new(committee.clone())]);
        Ok(Self { committees, eras, naming_header: None, ..*self })
    }

    /// A schedule of the same network that starts with the anchor's committee.
    pub fn starting_at_anchor(&self, anchor: &TrustAnchor) -> Result<Self, Rejection> {
        if anchor.network != self.network {
            return Err(Rejection::Malformed("it is of another network".to_owned()));
        }
        let mut schedule = self.starting_at(&anchor.header, &anchor.committee)?;
        schedule.learn_earlier_eras(&anchor.eras);
        Ok(schedule)
    }

    /// Takes `eras` that were verified before, in place of what it knows up to the last of them.
    pub fn learn_earlier_eras(&mut self, eras: &[Era]) {
        let known_to = eras.last().map(|era| era.from_height);
        self.eras.retain(|era| Some(era.from_height) > known_to);
        self.eras.splice(..0, eras.iter().copied());
        self.eras.dedup_by_key(|era| era.suite);
    }

    /// The anchor at the newest committee, if a header names that. It names no checkpoint.
    pub fn anchor(&self) -> Option<TrustAnchor> {
        Some(TrustAnchor {
            network: self.network,
            header: self.naming_header.clone()?,
            committee: Committee::clone(self.newest()),
            eras: self.eras.clone(),
            checkpoint: None,
        })
    }

    /// The committed header that names the newest committee, unless that is genesis's.
    pub fn naming_header(&self) -> Option<&Header> {
        self.naming_header.as_ref()
    }

    /// The genesis hash, which every signature binds.
    pub fn network(&self) -> &Hash {
        &self.network
    }

    pub fn epochs(&self) -> Epochs {
        self.epochs
    }

    /// Its committees in order, from [`Self::first`] on.
    pub fn committees(&self) -> &[Arc<Committee>] {
        &self.committees
    }

    pub fn first(&self) -> &Arc<Committee> {
        &self.committees[0]
    }

    pub fn newest(&self) -> &Arc<Committee> {
        self.committees.last().expect("a schedule has a committee")
    }

    /// The committee with this number, if it is held.
    pub fn committee(&self, number: u32) -> Option<&Arc<Committee>> {
        self.committees.get(number.checked_sub(self.first().number)? as usize)
    }

    /// Whether `height` is not before its first committee.
    pub fn covers(&self, height: Height) -> bool {
        height >= self.first().first_height
    }

    /// The committee of a height that it [covers](Self::covers). Past the last handover that it
    /// holds, that is the newest one; a header that names another is refused until its handover is
    /// added. For any other height it is the first one, under which nothing verifies there.
    pub fn committee_at(&self, height: Height) -> &Arc<Committee> {
        let after = self.committees.partition_point(|committee| committee.first_height <= height);
        &self.committees[after.saturating_sub(1)]
    }

    /// The committee under which a signature for `height` is verified.
    pub fn signers_at(&self, height: Height) -> Result<&Arc<Committee>, Rejection> {
        let committee = self.covers(height).then(|| self.committee_at(height));
        committee.ok_or(Rejection::BeforeSchedule(height))
    }

    /// The eras that have begun at or below `height`. If the schedule comes from a checkpoint, the
    /// first is cut short: it starts with the checkpoint's committee.
    pub fn eras(&self, height: Height) -> Vec<Era> {
        self.eras.iter().take_while(|era| era.from_height <= height).copied().collect()
    }

    /// [`Era::least_checkpoint`] of all the eras and retirements that it knows.
    pub fn least_checkpoint(&self) -> Option<Height> {
        Era::least_checkpoint(&self.eras, self.newest().retired())
    }

    /// The suite of `height`, if its era is known.
    pub fn suite_at(&self, height: Height) -> Option<Suite> {
        self.eras.iter().rfind(|era| era.from_height <= height).map(|era| era.suite)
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
        self.check_handover(header, self.newest(), committee)?;
        if committee.suite != self.newest().suite {
            self.eras.push(Era::of(committee));
        }
        self.committees.push(Arc::new(committee.sharing_keys_with(self.newest())));
        self.naming_header = Some(Header::clone(header));
        Ok(())
    }

    /// Adds the committee before the first. The caller vouches for `header`, which hashes must tie
    /// to a later, verified one: a seal would not do, since old keys can seal anything.
    pub fn prepend(&mut self, header: &Header, committee: &Committee) -> Result<(), Rejection> {
        self.check_handover(header, committee, self.first())?;
        committee.check()?;
        if committee.first_height < self.eras[0].from_height {
            self.learn_earlier_eras(&[Era::of(committee)]);
        }
        self.committees.insert(0, Arc::new(committee.sharing_keys_with(self.first())));
        Ok(())
    }

    fn check_handover(
        &self,
        header: &Header,
        old: &Committee,
        new: &Committee,
    ) -> Result<(), Rejection> {
        let require = |holds: bool, rule| holds.then_some(()).ok_or(Rejection::Handover(rule));
        require(header.committee == old.hash(), "it is not from the newest committee")?;
        require(header.next_committee == new.hash(), "the header names another committee")?;
        require(self.epochs.is_last(header.height), "it is not at the end of an epoch")?;
        require(new.first_height == header.height.next(), "the first height is wrong")?;
        new.check_succeeds(old)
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
        let is_right = header.committee == self.signers_at(header.height)?.hash() && next_is_right;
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
        let committee = self.signers_at(statement.height)?;
        let weights = signers.iter().map(|(id, _)| Ok(committee.signer(*id)?.weight));
        committee.require_quorum(weights.sum::<Result<_, Rejection>>()?)
    }

    fn check_signatures<'a>(
        &'a self,
        entries: impl Iterator<Item = (ValidatorId, Statement, &'a Signatures)>,
    ) -> Vec<Result<(), Rejection>> {
        let mut checks = Checks::default();
        let queue = |(id, statement, signatures): (_, Statement, _)| {
            let committee = self.signers_at(statement.height)?;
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
