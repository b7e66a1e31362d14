//! The keys and the committee, and the verified inputs that are made from them.
//!
//! The three honest validators are alike, so each takes itself for validator 0 and the next two in
//! the ring for 1 and 2. They then share all their local states. The adversary is validator 3.

use std::sync::Arc;

use keyturn_chain::{
    Amount, Ballot, Founder, Genesis, Height, Round, Schedule, Statement, ValidatorId, Vote, Weight,
};
use keyturn_consensus::{Certified, Inquiry, Report, Start, VerifiedAnswer, VoteSet};
use keyturn_crypto::registry::{self, Algorithm, Claim, Sign};
use keyturn_crypto::{Hash, Keyring, Scheme, SecretKey, Seed};
use keyturn_ledger::allocation;

use super::statements::{Id, Statements};

const NAME: &str = "model";
pub const LIAR: u8 = 3;

/// The contents of an answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Reply {
    pub from: u8,
    pub height: Height,
    pub voting: bool,
    pub record_lost: bool,
    pub shown: Shown,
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
}

pub struct World {
    pub schedule: Arc<Schedule>,
    keys: Vec<SecretKey>,
}

impl World {
    pub fn on_this_thread() -> Self {
        registry::simulate_on_this_thread(Some(|_| &Malleable));
        let key = |number| SecretKey::from_seed(Scheme::ED25519, &[number; 32]);
        let keys: Vec<_> = (0..=LIAR).map(key).collect();
        let founder = |(number, key): (usize, &SecretKey)| {
            Founder::sign(NAME, format!("operator-{number}"), Weight(1), &key.clone().into())
        };
        let founders = keys.iter().enumerate().map(founder).collect();
        let funds = allocation([(key(9).public().clone().into(), Amount(1))]);
        let genesis = Genesis::new(NAME.to_owned(), 0, founders, funds.expect("it is one account"));
        Self { schedule: Arc::new(Schedule::new(&genesis).expect("the genesis is sound")), keys }
    }

    pub fn start(&self, signed: Statements, record_lost: bool) -> Start {
        Start {
            validator: Some(ValidatorId(0)),
            signer: Arc::new(Keyring(vec![self.keys[0].clone()])),
            nonce: [0; 16],
            signed: signed.iter().map(|id| self.vote(0, id.statement())).collect(),
            record_lost,
            is_guarded: false,
        }
    }

    fn vote(&self, signer: u8, statement: Statement) -> Vote {
        let (committee, keys) =
            (self.schedule.newest().hash(), self.keys[usize::from(signer)].clone());
        Vote::sign(
            self.schedule.network(),
            committee,
            statement,
            ValidatorId(signer.into()),
            &keys.into(),
        )
    }

    /// Whose votes a certificate holds makes no difference to the core, so it is always the same three.
    pub fn certificate(&self, id: Id) -> Certified {
        let statement = id.statement();
        let mut vote_set = VoteSet::new(statement.height, self.schedule.clone());
        let votes = (1..=LIAR).map(|signer| self.vote(signer, statement)).collect();
        let mut votes = self.schedule.verify_votes(votes).into_iter().flatten();
        let certificate = votes.find_map(|vote| vote_set.count(vote).certificate);
        certificate.filter(|_| votes.next().is_none()).expect("it takes three of four votes")
    }

    /// `sent` is all that any process of the asker has signed.
    pub fn answer(&self, inquiry: Inquiry, reply: Reply, sent: Statements) -> VerifiedAnswer {
        let own = |id: Id| self.vote(0, id.statement());
        let all = || sent.since(reply.height.back(1)).iter().map(own);
        let sign_anew = |mut vote: Vote| {
            vote.signatures.0[0] ^= 1;
            vote
        };
        let far_off = Statement { height: Height(1 << 60), round: Round(0), ballot: Ballot::Skip };
        let report = Report {
            inquiry,
            signer: ValidatorId(reply.from.into()),
            open_height: reply.height,
            committee: self.schedule.newest().hash(),
            voting: reply.voting,
            record_lost: reply.record_lost,
            shown: match reply.shown {
                Shown::Nothing => Vec::new(),
                Shown::One(id) => vec![own(id)],
                Shown::All => all().collect(),
                Shown::SignedAnew => all().map(sign_anew).collect(),
                Shown::FarOff => vec![self.vote(0, far_off)],
            },
        };
        let keys = self.keys[usize::from(reply.from)].clone().into();
        let answer = report.sign(self.schedule.network(), &keys);
        answer.verify(&self.schedule).expect("the answer is well signed")
    }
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

    fn expand(&self, seed: &Seed) -> (Vec<u8>, Box<dyn Sign>) {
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
