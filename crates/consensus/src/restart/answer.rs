//! The question that a restarted node asks its peers, and their signed answers.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, Rejection, Schedule, ValidatorId, Verified, Vote};
use keyturn_crypto::{Domain, Hash, Signable, Signatures, Signer};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inquiry {
    /// Fresh at each start, so that no old answer can be replayed.
    pub nonce: [u8; 16],
    /// Counts the askings of one start, so that the asker knows how old an answer can be.
    pub attempt: u64,
    /// Whose statements to show.
    pub about: Option<ValidatorId>,
}

/// The signed part of an [`Answer`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub inquiry: Inquiry,
    pub signer: ValidatorId,
    pub open_height: Height,
    /// The committee of the open height, under whose suite this is signed.
    pub committee: Hash,
    pub voting: bool,
    pub record_lost: bool,
    /// All that the signer holds of the asker's votes and proposals, from its last committed height,
    /// and the asker's latest vote if that is recent.
    pub shown: Vec<Vote>,
}

impl Signable for Report {
    const DOMAIN: Domain = Domain::new("keyturn/1/answer");
}

/// A report with a hash in place of its shown votes, since a token signs only so many bytes. It
/// keeps the report's domain. A count that no list has tells the two apart.
#[derive(BorshSerialize)]
struct Summary {
    head: (Inquiry, ValidatorId, Height, Hash, bool, bool),
    no_count: u32,
    shown: Hash,
}

impl Signable for Summary {
    const DOMAIN: Domain = Report::DOMAIN;
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    pub report: Report,
    pub signatures: Signatures,
}

/// A report whose signature is verified, and those of its shown statements that are valid.
#[derive(Debug, Clone)]
pub struct VerifiedAnswer {
    report: Report,
    shown: Vec<Vote>,
}

impl VerifiedAnswer {
    /// The report, and the shown votes in rising order of height.
    pub(crate) fn into_parts(self) -> (Report, Vec<Vote>) {
        (self.report, self.shown)
    }
}

impl Inquiry {
    /// Starts every nonce. A node of release 0.3 signs a [`Summary`] only for such a nonce.
    const TAKES_SUMMARY: [u8; 6] = *b"hashed";

    /// The nonce of a start, which keeps 80 bits of `random`.
    pub fn nonce_from(mut random: [u8; 16]) -> [u8; 16] {
        random[..Self::TAKES_SUMMARY.len()].copy_from_slice(&Self::TAKES_SUMMARY);
        random
    }

    /// Whether `report` answers this attempt or an earlier one.
    pub fn is_answered_by(&self, report: &Report) -> bool {
        let Self { nonce, attempt, about } = report.inquiry;
        (nonce, about) == (self.nonce, self.about) && attempt <= self.attempt
    }
}

impl Report {
    /// Four statements a round, for more rounds than a height is likely to see.
    pub const MAX_SHOWN: usize = 1024;

    pub fn sign(self, network: &Hash, signer: &Signer) -> Answer {
        let signatures = match self.summary() {
            Some(summary) => signer.sign(network, &summary),
            None => signer.sign(network, &self),
        };
        Answer { signatures, report: self }
    }

    /// None if the report is short as it is.
    fn summary(&self) -> Option<Summary> {
        let Self { inquiry, signer, open_height, committee, voting, record_lost, ref shown } =
            *self;
        (!shown.is_empty()).then(|| Summary {
            head: (inquiry, signer, open_height, committee, voting, record_lost),
            no_count: u32::MAX,
            shown: Hash::of(Domain::new("keyturn/1/shown"), shown),
        })
    }
}

impl Answer {
    pub fn verify(self, schedule: &Schedule) -> Result<VerifiedAnswer, Rejection> {
        let Self { mut report, signatures } = self;
        let committee = schedule.signers_at(report.open_height)?;
        if committee.hash() != report.committee {
            return Err(Rejection::WrongCommittee(report.open_height));
        }
        let keys = &committee.signer(report.signer)?.keys;
        match report.summary() {
            Some(summary) => keys.verify(schedule.network(), &summary, &signatures),
            None => keys.verify(schedule.network(), &report, &signatures),
        }
        .map_err(|error| Rejection::Signature(report.signer, error))?;
        let mut shown = std::mem::take(&mut report.shown);
        shown.retain(|vote| Some(vote.signer) == report.inquiry.about);
        shown.sort_by_key(|vote| vote.statement.height);
        let valid = schedule.verify_votes(shown).into_iter().flatten();
        let shown = valid.map(Verified::into_inner).collect();
        Ok(VerifiedAnswer { report, shown })
    }
}
