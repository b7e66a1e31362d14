//! Proof files: a receipt or a block with all that an offline verifier needs beside genesis.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{
    Distrust, Format, Handover, Header, LogFact, LogReceipt, Receipt, Rejection, Support, Trust,
    Verified, decode, encode,
};

const MAGIC: [u8; 8] = *b"KTNPROOF";

/// What a proof is about.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    Block(Box<Header>),
    Transfer(Box<Receipt>),
    Logged(Box<LogReceipt>),
    Fact(Box<LogFact>),
}

/// In a file, its encoding follows the magic `KTNPROOF` and the format version.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofFile {
    /// The genesis hash.
    pub network: Hash,
    pub subject: Subject,
    pub support: Support,
    /// Every change of committee up to the block, or in a short file those from the one to a
    /// checkpoint's committee. A proof by hashes alone has none.
    pub handovers: Vec<Handover>,
    /// The header of a checkpoint below the block, for verifiers that know only its hash.
    pub checkpoint_header: Option<Header>,
}

impl Subject {
    pub fn header(&self) -> &Header {
        match self {
            Self::Block(header) => header,
            Self::Transfer(receipt) => &receipt.header,
            Self::Logged(receipt) => &receipt.header,
            Self::Fact(fact) => &fact.header,
        }
    }

    /// Checks that [`Self::header`] commits to it.
    pub fn check(&self) -> Result<(), Rejection> {
        match self {
            Self::Block(_) => Ok(()),
            Self::Transfer(receipt) => receipt.check_inclusion(),
            Self::Logged(receipt) => receipt.check(),
            Self::Fact(fact) => fact.check(),
        }
    }
}

impl ProofFile {
    /// A block's header alone, which convinces whoever takes that block as a checkpoint.
    pub fn of_checkpoint(network: Hash, header: Header) -> Self {
        let (subject, support) = (Subject::Block(header.into()), Support::Checkpoint(None));
        Self { network, subject, support, handovers: Vec::new(), checkpoint_header: None }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(MAGIC, Format, self))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        let other_kind = || Rejection::Malformed("it is not a receipt or proof file".to_owned());
        let (Format, proof) = decode(bytes.strip_prefix(&MAGIC).ok_or_else(other_kind)?)?;
        Ok(proof)
    }

    /// Leaves out the handovers before its checkpoint's committee. Its length then no longer grows
    /// with the chain's age, and only a verifier with that checkpoint or a later one accepts it.
    pub fn shortened(mut self) -> Self {
        let named = self.checkpoint_header.as_ref().and_then(|header| self.place_named_by(header));
        self.handovers.drain(..named.unwrap_or(0));
        self
    }

    /// The place of the handover to the committee that follows `header`.
    fn place_named_by(&self, header: &Header) -> Option<usize> {
        self.handovers.iter().position(|next| next.committee.hash() == header.next_committee)
    }

    /// Checks the whole proof, and returns the header of the subject's block.
    pub fn verify(&self, trust: &mut Trust) -> Result<Verified<Header>, Distrust> {
        if self.network != *trust.schedule().network() {
            return Err(Distrust::OtherNetwork(self.network));
        }
        self.subject.check()?;
        let header = self.subject.header();
        if matches!(self.support, Support::Certificate { .. }) && !trust.needs_path(header.height) {
            let lacks_header = trust.checkpoint().is_some() && trust.checkpoint_header().is_none();
            if let Some(own) = self.checkpoint_header.clone().filter(|_| lacks_header) {
                trust.learn_checkpoint(own)?;
            }
            let first = self.handovers.first().map(|handover| handover.committee.number);
            if let Some(first @ 2..) = first {
                return self.verify_certified(&mut self.trust_from_checkpoint(trust, first)?);
            }
            let mut schedule = trust.schedule().clone();
            for handover in self.handovers.iter().skip(schedule.newest().number as usize) {
                schedule.hand_over(handover)?;
            }
            trust.adopt(schedule)?;
            return self.verify_certified(trust);
        }
        trust.verify(header, &self.support)
    }

    /// A receipt that an earlier release refused for its unknown outcome stays refused.
    fn verify_certified(&self, trust: &mut Trust) -> Result<Verified<Header>, Distrust> {
        let header = trust.verify(self.subject.header(), &self.support)?;
        let version = trust.schedule().committee_at(header.height).version;
        if matches!(&self.subject, Subject::Transfer(receipt) if !receipt.outcome.fits(version)) {
            let cause = format!("its outcome is unknown in protocol version {version}");
            return Err(Rejection::Malformed(cause).into());
        }
        Ok(header)
    }

    /// The trust for a short file alone: its schedule starts late, so no verifier keeps it.
    fn trust_from_checkpoint(&self, trust: &mut Trust, first: u32) -> Result<Trust, Distrust> {
        let header = trust.checkpoint_header().ok_or(Distrust::StartsLate(first))?;
        let named = self.place_named_by(header).ok_or(Distrust::StartsLate(first))?;
        let mut schedule =
            trust.schedule().starting_at(header, &self.handovers[named].committee)?;
        self.handovers[named + 1..].iter().try_for_each(|next| schedule.hand_over(next))?;
        trust.judge_checkpoint_by(&schedule);
        Ok(trust.with_schedule(schedule))
    }
}
