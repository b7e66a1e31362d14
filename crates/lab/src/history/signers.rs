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

/// Each validator's keys of both schemes, by id. All weigh the same.
pub struct Signers(Vec<Vec<SecretKey>>);

impl Signers {
    pub fn new(validators: u32, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut key = |&scheme| SecretKey::from_seed(scheme, &random.random());
        Self(
            (0..validators)
                .map(|_| Suite::HYBRID.schemes().iter().map(&mut key).collect())
                .collect(),
        )
    }

    fn signer(&self, index: usize, suite: Suite) -> Signer {
        let secrets = self.0[index].iter().filter(|secret| suite.contains(secret.public().scheme));
        Signer::new(secrets.cloned()).expect("the suite is part of the hybrid one")
    }

    pub fn founders(&self, network_name: &str) -> Vec<Founder> {
        let founder = |index| {
            let signer = self.signer(index, Suite::CLASSICAL);
            Founder::sign(network_name, format!("operator-{index}"), Weight(1), &signer)
        };
        (0..self.0.len()).map(founder).collect()
    }

    pub fn rekey(&self, members: &[Member], suite: Suite) -> Vec<Member> {
        let rekey = |(index, member): (usize, &Member)| Member {
            keys: self.signer(index, suite).keys(),
            ..member.clone()
        };
        members.iter().enumerate().map(rekey).collect()
    }

    /// The certificate of the smallest quorum, which is another one for each height.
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
        let all = self.0.len();
        let count = 2 * all / 3 + usize::from(corruption != Some(Kind::ShortQuorum));
        let first = StdRng::seed_from_u64(statement.height.0).random_range(0..all);
        let sign = |index: usize| {
            let (id, signer) = (committee.members[index].id, self.signer(index, suite));
            let mut signatures =
                Vote::sign(network, committee.hash(), statement, id, &signer).signatures;
            if corruption == Some(Kind::StrippedHalf) {
                let lattice =
                    signatures.0.split_off(Suite::CLASSICAL.signatures_len().unwrap_or(0));
                if committee.suite == Suite::LATTICE {
                    signatures.0 = lattice;
                }
            }
            (id, signatures)
        };
        let signers = (0..all).filter(|index| (index + first) % all < count).map(sign).collect();
        Certificate { statement, signers }
    }
}
