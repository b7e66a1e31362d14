//! The keys and the committee, and the verified inputs that are made from them.
//!
//! The three honest validators are alike, so each takes itself for validator 0 and the next two in
//! the ring for 1 and 2. They then share all their local states. The adversary is validator 3.

use std::sync::Arc;

use keyturn_chain::{
    Amount, Ballot, Founder, Genesis, Header, Height, Roster, Round, Schedule, Statement,
    ValidatorId, Verified, Vote, Weight,
};
use keyturn_consensus::{
    Certified, Core, Guarding, PartlyPrepared, Report, Start, Unrivalled, VerifiedAnswer, VoteSet,
};
use keyturn_crypto::registry::{self, Algorithm, Claim, Sign};
use keyturn_crypto::{Hash, Keyring, ProtocolVersion, PublicKey, Scheme, SecretKey};
use keyturn_ledger::allocation;

use super::statements::{Id, Statements, block};

const NAME: &str = "model";
pub const LIAR: u8 = 3;
/// The key that validator 0 has in the second committee of [`Committees::Rekeyed`].
const NEW_KEY: u8 = 4;
/// The last height of the first committee, in a world that has a second.
pub const HANDOVER: Height = Height(9);

/// The contents of an answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Reply {
    pub from: u8,
    pub height: Height,
    pub voting: bool,
    pub record_lost: bool,
    pub shown: Shown,
}

impl Reply {
    /// The fourth validator says that it votes at `height`.
    pub fn lie(height: Height) -> Self {
        Self { from: LIAR, height, voting: true, record_lost: false, shown: Shown::Nothing }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Shown {
    Nothing,
    One(Id),
    /// All that the asker has signed at the answer's height and beside it.
    All,
    /// As `All`, with other valid signatures, as after a break of one scheme of two.
    SignedAnew,
    /// A skip at a height that no committee is known for, as a retired key can sign.
    FarOff,
    /// A skip at the answer's height, which no process of the asker has signed.
    Forged,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Committees {
    One,
    /// The second begins after [`HANDOVER`].
    Two,
    /// One, of which validator 0 is a quorum by itself.
    Lopsided,
    /// One, in which validator 0 has claimed its seat.
    Seated,
    /// The same with a second, which has another key for validator 0.
    Rekeyed,
    /// The second has a later protocol version. The seat of validator 0 is vacant at first.
    Raised,
}

pub struct World {
    committees: Committees,
    /// What a node knows up to the handover, and after it.
    schedules: [Arc<Schedule>; 2],
    keys: Vec<SecretKey>,
    /// Whether the search goes on once a validator has signed by itself where it had forgotten votes, to
    /// find the fork that follows. With no fork, it reports that lapse.
    pub follows_lapses: bool,
}

impl World {
    pub fn on_this_thread(committees: Committees) -> Self {
        let has_handover =
            matches!(committees, Committees::Two | Committees::Rekeyed | Committees::Raised);
        registry::simulate_on_this_thread(Some(|_| &Malleable));
        let key = |number| SecretKey::from_seed(Scheme::ED25519, &[number; 32]);
        let keys: Vec<_> = (0..=NEW_KEY).map(key).collect();
        let founder = |(number, key): (usize, &SecretKey)| {
            let weight =
                Weight(if (committees, number) == (Committees::Lopsided, 0) { 7 } else { 1 });
            Founder::sign(NAME, format!("operator-{number}"), weight, &key.clone().into())
        };
        let founders = keys[..=LIAR.into()].iter().enumerate().map(founder).collect();
        let funds = allocation([(key(9).public().clone().into(), Amount(1))]);
        let genesis = Genesis::new(NAME.to_owned(), 0, founders, funds.expect("it is one account"));
        let epoch_blocks = if has_handover { HANDOVER.next().0 } else { genesis.epoch_blocks };
        let change = |roster: &mut Roster| match committees {
            Committees::Raised => roster.version = ProtocolVersion::newest(),
            Committees::Rekeyed => roster.members[0].keys = key(NEW_KEY).public().clone().into(),
            _ => {}
        };
        let first = Schedule::new(&Genesis { epoch_blocks, ..genesis });
        let first = first.expect("the genesis is sound");
        let later = if has_handover { after_handover(&first, change) } else { first.clone() };
        Self { committees, schedules: [first, later].map(Arc::new), keys, follows_lapses: false }
    }

    pub fn public_key(&self, validator: u8) -> &PublicKey {
        self.keys[usize::from(validator)].public()
    }

    pub fn replaces_keys(&self) -> bool {
        self.committees == Committees::Rekeyed
    }

    fn key_at(&self, validator: u8, height: Height) -> &SecretKey {
        let is_new = validator == 0 && height > HANDOVER && self.replaces_keys();
        &self.keys[usize::from(if is_new { NEW_KEY } else { validator })]
    }

    /// The schedule of a node whose open height this is.
    pub fn schedule(&self, open: Height) -> &Arc<Schedule> {
        &self.schedules[usize::from(open > HANDOVER)]
    }

    pub fn start(&self, signed: Statements, record_lost: bool) -> Start {
        Start {
            validator: Some(ValidatorId(0)),
            signer: Arc::new(Keyring(
                [0, NEW_KEY].map(|it| self.keys[usize::from(it)].clone()).into(),
            )),
            nonce: [0; 16],
            signed: signed.iter().map(|id| self.vote(0, id.statement())).collect(),
            record_lost,
            fresh_keys: Vec::new(),
            guarding: Guarding::None,
            ids: None,
        }
    }

    pub fn vote(&self, signer: u8, statement: Statement) -> Vote {
        let (schedule, keys) =
            (self.schedule(statement.height), self.key_at(signer, statement.height));
        let (committee, signer) = (schedule.newest().hash(), ValidatorId(signer.into()));
        Vote::sign(schedule.network(), committee, statement, signer, &keys.clone().into())
    }

    /// An empty vote set, and the votes of `signers` on `statement`. A lone quorum stands for them all.
    fn to_count(
        &self,
        signers: impl Iterator<Item = u8>,
        statement: Statement,
    ) -> (VoteSet, impl Iterator<Item = Verified<Vote>>) {
        let schedule = self.schedule(statement.height);
        let votes = match self.committees {
            Committees::Lopsided => vec![self.vote(0, statement)],
            _ => signers.map(|signer| self.vote(signer, statement)).collect(),
        };
        let verified = schedule.verify_votes(votes).into_iter().flatten();
        (VoteSet::new(statement.height, schedule.clone()), verified)
    }

    /// Two validators have signed the prepare vote `id`, and one a commit of its round.
    pub fn partly_prepared(&self, id: Id) -> PartlyPrepared {
        let (mut vote_set, prepares) = self.to_count([1, LIAR].into_iter(), id.statement());
        let commit = Statement { ballot: Ballot::Commit(block(0)), ..id.statement() };
        let (_, commits) = self.to_count([LIAR].into_iter(), commit);
        prepares.chain(commits).for_each(|vote| drop(vote_set.count(vote)));
        vote_set.partly_prepared().pop_first().expect("two of four are over a third")
    }

    /// Two validators have signed the prepare vote `id` and then skip, and a third commit on its block.
    pub fn unrivalled(&self, id: Id) -> Unrivalled {
        let Ballot::Prepare(block) = id.statement().ballot else { panic!("{id:?} is no prepare") };
        let with = |ballot| Statement { ballot, ..id.statement() };
        let (mut vote_set, prepares) = self.to_count(1..LIAR, id.statement());
        let (_, skips) = self.to_count(1..LIAR, with(Ballot::Skip));
        let (_, commits) = self.to_count([LIAR].into_iter(), with(Ballot::Commit(block)));
        prepares.chain(skips).chain(commits).for_each(|vote| drop(vote_set.count(vote)));
        vote_set.unrivalled().pop().expect("three of four are a quorum")
    }

    /// Whose votes a certificate holds makes no difference to the core, so it is always the same three.
    pub fn certificate(&self, id: Id) -> Certified {
        let (mut vote_set, mut votes) = self.to_count(1..=LIAR, id.statement());
        let certificate = votes.find_map(|vote| vote_set.count(vote).certificate);
        certificate.filter(|_| votes.next().is_none()).expect("it takes three of four votes")
    }

    /// `sent` is all that any process of the `asker` has signed.
    pub fn answer(&self, asker: &Core, reply: Reply, sent: Statements) -> VerifiedAnswer {
        let own = |id: Id| self.vote(0, id.statement());
        let all = || sent.since(reply.height.back(1)).iter().map(own);
        let sign_anew = |mut vote: Vote| {
            vote.signatures.0[0] ^= 1;
            vote
        };
        let skip = |height| Statement { height, round: Round(0), ballot: Ballot::Skip };
        let shown = match reply.shown {
            Shown::Nothing => Vec::new(),
            Shown::One(id) => vec![own(id)],
            Shown::All => all().collect(),
            Shown::SignedAnew => all().map(sign_anew).collect(),
            Shown::FarOff => vec![self.vote(0, skip(Height(1 << 60)))],
            Shown::Forged => vec![self.vote(0, skip(reply.height))],
        };
        self.answer_showing(asker, reply, shown)
    }

    /// The same, with these votes in place of those that `reply` names.
    pub fn answer_showing(&self, asker: &Core, reply: Reply, shown: Vec<Vote>) -> VerifiedAnswer {
        let (inquiry, schedule) = (asker.inquiry(), self.schedule(asker.height()));
        let report = Report {
            inquiry,
            signer: ValidatorId(reply.from.into()),
            open_height: reply.height,
            committee: schedule.committee_at(reply.height).hash(),
            voting: reply.voting,
            record_lost: reply.record_lost,
            shown,
        };
        let keys = self.key_at(reply.from, reply.height).clone().into();
        let answer = report.sign(schedule.network(), &keys);
        answer.verify(schedule).expect("the answer is well signed")
    }
}

/// Adds a second committee. It has the same members, but no signature counts under both.
fn after_handover(first: &Schedule, change: impl FnOnce(&mut Roster)) -> Schedule {
    let old = first.newest();
    let mut roster = Roster { number: 1, first_height: HANDOVER.next(), ..Roster::clone(old) };
    change(&mut roster);
    let new = old.with_roster(roster);
    let none = Hash::default();
    let header = Header {
        height: HANDOVER,
        parent: none,
        round: Round(0),
        time_ms: 0,
        committee: old.hash(),
        next_committee: new.hash(),
        contents: none,
        state: none,
        earlier_epochs: none,
        earlier_blocks: none,
    };
    let mut both = first.starting_at(&header, &new).expect("the header names it");
    both.prepend(&header, old).expect("it follows the first");
    both
}

/// A stand-in scheme whose signatures start with a byte that anyone may change.
struct Malleable;

struct MalleableKey(Hash);

fn tag(key: &[u8], message: &[u8]) -> [u8; 4] {
    *Hash::prefixed(0xff, &(key, message)).0.first_chunk().expect("a hash is longer")
}

impl Algorithm for Malleable {
    fn signature_len(&self) -> usize {
        5
    }

    fn accepts_key(&self, key: &[u8]) -> bool {
        key.len() == size_of::<Hash>()
    }

    fn expand(&self, seed: &[u8]) -> (Vec<u8>, Box<dyn Sign>) {
        let public = Hash::raw(seed);
        (public.0.to_vec(), Box::new(MalleableKey(public)))
    }

    fn verify(&self, claim: Claim<'_>) -> bool {
        claim.signature[1..] == tag(claim.key, claim.message)
    }
}

impl Sign for MalleableKey {
    fn sign(&self, message: &[u8]) -> Vec<u8> {
        [&[0][..], &tag(&self.0.0, message)].concat()
    }
}
