//! The validators of a generated history, and the seals that they sign, rightly or not.

use std::str::FromStr;

use keyturn_chain::{Certificate, Committee, Founder, Height, Member, Statement, Vote, Weight};
use keyturn_crypto::{Hash, SecretKey, Signer, Suite};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Real signatures under a suite that the schedule does not assign to the height.
    WrongScheme,
    /// One half of real hybrid signatures. Outside the hybrid era it is the half of the scheduled
    /// scheme, so that even the length is right.
    StrippedHalf,
    /// Valid signatures of as many validators as are not more than two thirds.
    ShortQuorum,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Corruption {
    pub kind: Kind,
    pub height: Height,
}

impl FromStr for Corruption {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (kind, height) = text.split_once('@').ok_or("expected KIND@HEIGHT")?;
        let kind = match kind {
            "wrong-scheme" => Kind::WrongScheme,
            "stripped-half" => Kind::StrippedHalf,
            "short-quorum" => Kind::ShortQuorum,
            _ => return Err("the kinds are wrong-scheme, stripped-half and short-quorum"),
        };
        Ok(Self { kind, height: height.parse().map_err(|_| "the height is not a number")? })
    }
}

/// Each validator's keys of both schemes, by id, from its first to its last rotation.
pub struct Signers {
    random: StdRng,
    keys: Vec<Vec<Vec<SecretKey>>>,
}

impl Signers {
    pub fn new(validators: u32, seed: u64) -> Self {
        let keys = vec![Vec::new(); validators as usize];
        let mut signers = Self { random: StdRng::seed_from_u64(seed), keys };
        (0..validators as usize).for_each(|index| signers.rotate(index));
        signers
    }

    /// Gives a validator new keys.
    pub fn rotate(&mut self, index: usize) {
        let key = |&scheme| SecretKey::from_seed(scheme, &self.random.random());
        let secrets = Suite::HYBRID.schemes().iter().map(key).collect();
        self.keys[index].push(secrets);
    }

    /// A validator's newest keys of `suite`.
    pub fn newest(&self, index: usize, suite: Suite) -> Signer {
        of_suite(self.keys[index].last().expect("a validator has keys"), suite)
    }

    /// The keys of `suite` that go with those which `member` has in a committee.
    fn signer(&self, member: &Member, suite: Suite) -> Signer {
        let public = member.keys.iter().next().expect("every member is keyed");
        let mut all = self.keys[member.id.0 as usize].iter();
        let own = all.rfind(|secrets| secrets.iter().any(|secret| secret.public() == public));
        of_suite(own.expect("its keys were made here"), suite)
    }

    /// A validator's newest keys, as its node needs them.
    pub fn secrets(&self, index: usize) -> &[SecretKey] {
        self.keys[index].last().expect("a validator has keys")
    }

    pub fn founders(&self, network_name: &str) -> Vec<Founder> {
        let founder = |index| {
            let signer = self.newest(index, Suite::CLASSICAL);
            Founder::sign(network_name, format!("operator-{index}"), Weight(1), &signer)
        };
        (0..self.keys.len()).map(founder).collect()
    }

    /// The certificate of two thirds of the validators and one more, who are others for each
    /// height. Those that weigh more than the rest are always among them.
    pub fn certify(
        &self,
        network: &Hash,
        committee: &Committee,
        statement: Statement,
        corruption: Option<Kind>,
    ) -> Certificate {
        let suite = match corruption {
            Some(Kind::WrongScheme) if committee.suite == Suite::CLASSICAL => Suite::LATTICE,
            Some(Kind::WrongScheme) => Suite::CLASSICAL,
            Some(Kind::StrippedHalf) => Suite::HYBRID,
            Some(Kind::ShortQuorum) | None => committee.suite,
        };
        let all = self.keys.len();
        let count = 2 * all / 3 + usize::from(corruption != Some(Kind::ShortQuorum));
        let first = StdRng::seed_from_u64(statement.height.0).random_range(0..all);
        let sign = |index: usize| {
            let (id, signer) =
                (committee.members[index].id, self.signer(&committee.members[index], suite));
            let mut signatures =
                Vote::sign(network, committee.hash(), statement, id, &signer).signatures;
            if corruption == Some(Kind::StrippedHalf) {
                let (classical, lattice) =
                    signatures.0.split_at(Suite::CLASSICAL.signatures_len().unwrap_or(0));
                signatures.0 =
                    if committee.suite == Suite::LATTICE { lattice } else { classical }.into();
            }
            (id, signatures)
        };
        let signs = |&index: &usize| {
            (index + first) % all < count || committee.members[index].weight > Weight(1)
        };
        let signers = (0..all).filter(signs).map(sign).collect();
        Certificate { statement, signers }
    }
}

fn of_suite(secrets: &[SecretKey], suite: Suite) -> Signer {
    let secrets = secrets.iter().filter(|secret| suite.contains(secret.public().scheme));
    Signer::new(secrets.cloned()).expect("the suite is part of the hybrid one")
}
