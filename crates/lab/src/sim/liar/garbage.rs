//! What costs its receivers the most to find worthless.

use std::sync::Arc;

use keyturn_chain::control::{Author, Control, ProposalId, Request};
use keyturn_chain::{
    AccountId, Action, Amount, Height, Order, Reference, Round, Transfer, ValidatorId,
};
use keyturn_crypto::{Approval, Digest, Hash, Keys, SecretKey, Signer};
use keyturn_ledger::{Batch, Bundle, State};
use keyturn_mempool::Limits;
use keyturn_protocol::{Consensus, Draft};

use crate::sim::rng::SimRng;
use crate::sim::wire_length;

/// As often as the longest batch fits in a block of 150 validators.
const REPEATS: usize = 104;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Garbage {
    /// Transfers of real accounts, with signatures that are well formed and wrong
    ForgedTransfers,
    /// Transfers that have expired, which are dropped unverified and so prove nothing against it
    ExpiredTransfers,
    /// Control messages of real validators, with the right sequence numbers and wrong signatures
    ForgedControls,
    /// The liar's own, truly signed control messages, which all get a ruling
    IdleControls,
}

/// A validator that makes garbage for the open height of `state`.
pub struct Spammer<'a> {
    pub network: Hash,
    pub state: &'a State,
    pub author: Author,
    pub accounts: &'a [AccountId],
    /// That of its forged transfers.
    pub last_valid: Height,
}

/// All the garbage that peers take from one validator at one height.
pub struct Flood {
    lane: ValidatorId,
    /// Short enough to go into a block.
    sneaking: Bundle,
    longest: Bundle,
    forwarded: Bundle,
}

impl Flood {
    /// The batches, a draft of the long one, and the forward.
    pub fn at(&self, height: Height) -> [Consensus; 4] {
        let batch = |bundle: &Bundle| Arc::new(Batch::new(self.lane, height, bundle.clone()));
        let (sneaking, longest) = (batch(&self.sneaking), batch(&self.longest));
        let draft =
            draft_of(&longest, Round(0), if height.0.is_multiple_of(2) { 1 } else { REPEATS });
        [Consensus::Batch(sneaking), draft, Consensus::Batch(longest), self.forward()]
    }

    pub fn forward(&self) -> Consensus {
        Consensus::Forward(self.forwarded.clone())
    }
}

/// Keys of the same schemes as `keys`, whose signatures are therefore worth a whole check.
fn impostor(keys: &Keys) -> Option<Signer> {
    Signer::new(keys.iter().map(|key| SecretKey::from_seed(key.scheme, &[0xba; 32]))).ok()
}

impl Garbage {
    /// About as much as a leader still takes into its block.
    pub fn sneaking_bytes(self) -> usize {
        match self {
            Self::ForgedTransfers => 80_000,
            Self::ExpiredTransfers => 1_500_000,
            Self::ForgedControls | Self::IdleControls => 400_000,
        }
    }
}

/// A draft that names `batch` this many times.
pub fn draft_of(batch: &Batch, round: Round, times: usize) -> Consensus {
    let short = u64::from_le_bytes(*batch.hash().0.first_chunk().expect("a hash has 32 bytes"));
    let (height, batches) = (batch.height(), vec![short; times]);
    Consensus::Draft(Draft { height, round, batches, late_us: 0 })
}

impl Spammer<'_> {
    /// It has `most_bytes` in all, unless peers take no more.
    pub fn flood(
        &self,
        garbage: Garbage,
        limits: Limits,
        most_bytes: usize,
        rng: &mut SimRng,
    ) -> Flood {
        let mut bundle = |bytes| self.bundle(garbage, bytes, rng);
        let sneaking_bytes = garbage.sneaking_bytes().min(limits.share).min(most_bytes);
        let share = limits.share.min((most_bytes - sneaking_bytes) / 3);
        Flood {
            lane: self.author.validator,
            sneaking: bundle(sneaking_bytes),
            longest: bundle(2 * share),
            forwarded: bundle(share),
        }
    }

    /// As much of `garbage` as fits in `bytes`.
    pub fn bundle(&self, garbage: Garbage, bytes: usize, rng: &mut SimRng) -> Bundle {
        let (mut bundle, mut room) = (Bundle::default(), bytes);
        let mut fits = |bytes| room.checked_sub(bytes).map(|left| room = left).is_some();
        if matches!(garbage, Garbage::ForgedTransfers | Garbage::ExpiredTransfers) {
            let is_expired = garbage == Garbage::ExpiredTransfers;
            let last_valid = if is_expired { Height::GENESIS } else { self.last_valid };
            let forged = std::iter::from_fn(|| self.forged_transfer(last_valid, rng));
            bundle.transfers.extend(forged.take_while(|it| fits(wire_length(it))));
        } else {
            let controls = (0..).map_while(|count| self.control(garbage, count, rng));
            bundle.controls.extend(controls.take_while(|it| fits(wire_length(it))));
        }
        bundle
    }

    fn forged_transfer(&self, last_valid: Height, rng: &mut SimRng) -> Option<Transfer> {
        let sender = self.accounts[rng.index(self.accounts.len())];
        let action = Action::Pay { receiver: sender, amount: Amount(1) };
        let reference = Reference(rng.bytes());
        let (order, keys) =
            (Order::new(sender, reference, last_valid, action), self.state.account(&sender)?.keys);
        if let Some(keys) = keys.sole() {
            return Some(order.sign(&self.network, &impostor(keys)?));
        }
        let approve = |(holder, own)| {
            let signatures = impostor(own)?.sign(&self.network, &Digest::new(&keys, &order));
            Some(Approval { holder, signatures })
        };
        let holders = (0..).zip(&keys.holders()[..keys.threshold()]);
        let approvals: Vec<_> = holders.map(approve).collect::<Option<_>>()?;
        Some(Transfer { signatures: keys.join(&approvals).ok()?, order })
    }

    fn control(&self, garbage: Garbage, count: u64, rng: &mut SimRng) -> Option<Control> {
        let (own, request) = (&self.author, Request::Approve(ProposalId(rng.bytes())));
        let author = if garbage == Garbage::IdleControls {
            Author { sequence: own.sequence + count, signer: own.signer.clone(), ..*own }
        } else {
            let members = &self.state.committee().members;
            let member = &members[rng.index(members.len())];
            let sequence = self.state.governance().sequence(member.id);
            Author { validator: member.id, sequence, signer: impostor(&member.keys)?, ..*own }
        };
        Some(author.sign(request))
    }
}
