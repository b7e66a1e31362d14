//! What costs its receivers the most to find worthless.

use keyturn_chain::control::{Author, Control, ProposalId, Request};
use keyturn_chain::{AccountId, Action, Amount, Order, Reference, Round, Transfer};
use keyturn_crypto::{Hash, Keys, SecretKey, Signer};
use keyturn_ledger::{Batch, Bundle, State};
use keyturn_protocol::{Consensus, Draft};

use crate::sim::rng::SimRng;
use crate::sim::wire_length;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Garbage {
    /// Transfers of real accounts, with signatures that are well formed and wrong
    ForgedTransfers,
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
    /// As much of `garbage` as fits in `bytes`.
    pub fn bundle(&self, garbage: Garbage, bytes: usize, rng: &mut SimRng) -> Bundle {
        let (mut bundle, mut room) = (Bundle::default(), bytes);
        let mut fits = |bytes| room.checked_sub(bytes).map(|left| room = left).is_some();
        if garbage == Garbage::ForgedTransfers {
            let forged = std::iter::from_fn(|| self.forged_transfer(rng));
            bundle.transfers.extend(forged.take_while(|it| fits(wire_length(it))));
        } else {
            let controls = (0..).map_while(|count| self.control(garbage, count, rng));
            bundle.controls.extend(controls.take_while(|it| fits(wire_length(it))));
        }
        bundle
    }

    fn forged_transfer(&self, rng: &mut SimRng) -> Option<Transfer> {
        let sender = self.accounts[rng.index(self.accounts.len())];
        let action = Action::Pay { receiver: sender, amount: Amount(1) };
        let (reference, last_valid) = (Reference(rng.bytes()), self.state.height() + 10);
        let signer = impostor(&self.state.account(&sender)?.keys)?;
        Some(Order { sender, reference, last_valid, action }.sign(&self.network, &signer))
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
