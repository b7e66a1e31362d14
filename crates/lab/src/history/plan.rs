//! The genesis and committees of a generated history, and their seals.

use std::sync::Arc;

use keyturn::failure::Result;
use keyturn_chain::{
    Amount, Ballot, Committee, Era, Genesis, Handover, HeaderRun, Height, Roster, Statement, Weight,
};
use keyturn_crypto::{Hash, Keys, ProtocolVersion, Suite};
use keyturn_ledger::State;
use keyturn_storage::EpochStart;

use super::chain::{Sealed, Unsealed};
use super::signers::{Corruption, Signers};

const NETWORK_NAME: &str = "generated history";
/// The start of 2025.
const GENESIS_TIME_MS: u64 = 1_735_689_600_000;
const SUITES: [Suite; 3] = [Suite::CLASSICAL, Suite::HYBRID, Suite::LATTICE];

/// What a history is like. It has an epoch for each committee, and at least three.
#[derive(Debug, Clone, Copy)]
pub struct Shape {
    pub head: Height,
    pub validators: u32,
    pub epoch_blocks: u64,
    /// Two of them change the suite. Each other rotates one validator's keys.
    pub committee_changes: u32,
    pub seed: u64,
}

/// What real nodes need to continue a history.
pub struct Continuation {
    /// The first this many validators outweigh any others in the last committee.
    pub running: usize,
    pub accounts: Vec<(Keys, Amount)>,
    /// The time of the last block.
    pub head_time_ms: u64,
    pub block_ms: u32,
    pub version: ProtocolVersion,
}

/// The network and its committees.
pub struct Plan {
    pub genesis: Genesis,
    pub signers: Signers,
    /// The state of genesis, and with a [`Continuation`] that of the last block.
    pub states: Vec<State>,
    network: Hash,
    head: Height,
    committees: Vec<Arc<Committee>>,
}

impl Plan {
    pub fn new(shape: Shape, continuation: Option<Continuation>) -> Result<Self> {
        let Shape { head, validators, epoch_blocks, seed, .. } = shape;
        let mut signers = Signers::new(validators, seed);
        let founders = signers.founders(NETWORK_NAME);
        let block_ms = continuation.as_ref().map(|continuation| continuation.block_ms);
        // Release 0.1 can audit a history that is not continued.
        let version = continuation.as_ref().map_or(ProtocolVersion::FIRST, |it| it.version);
        let (running, head_time_ms, accounts) = match continuation {
            Some(Continuation { running, accounts, head_time_ms, .. }) => {
                (running, Some(head_time_ms), accounts)
            }
            None => (0, None, vec![(founders[0].keys.clone(), Amount(1))]),
        };
        let allocation = keyturn_ledger::allocation(accounts.iter().cloned())?;
        let usual = Genesis::new(NETWORK_NAME.to_owned(), GENESIS_TIME_MS, founders, allocation);
        let block_ms = block_ms.unwrap_or(usual.block_ms);
        let age_ms = head.0 * u64::from(block_ms);
        let time_ms = head_time_ms.map_or(usual.time_ms, |time_ms| time_ms.saturating_sub(age_ms));
        let genesis = Genesis { epoch_blocks, block_ms, time_ms, version, ..usual };
        genesis.check()?;

        let committees = committees(&genesis, shape, &mut signers, running);
        let mut states = vec![State::genesis(&genesis, accounts)?];
        if running > 0 {
            let last = committees.last().expect("genesis has a committee").clone();
            states.push(states[0].clone().transplanted(&genesis, (head, time_ms + age_ms), last));
        }
        Ok(Self { network: genesis.hash(), genesis, signers, states, head, committees })
    }

    pub fn head(&self) -> Height {
        self.head
    }

    pub fn eras(&self) -> Vec<Era> {
        let mut eras: Vec<_> = self.committees.iter().map(|next| Era::of(next)).collect();
        eras.dedup_by_key(|era| era.suite);
        eras
    }

    pub fn committee_at(&self, height: Height) -> &Committee {
        &self.committees[self.committees.partition_point(|next| next.first_height <= height) - 1]
    }

    pub fn seal(&self, epoch: Unsealed, corruption: Option<Corruption>) -> Sealed {
        let Unsealed { start: EpochStart { parent, earlier_epochs }, headers, last, root } = epoch;
        let (epochs, height) = (self.genesis.epochs(), last.height);
        let epoch = epochs.of(height);
        let kind = corruption.filter(|at| epochs.of(at.height) == epoch).map(|at| at.kind);
        let statement =
            Statement { height, round: last.round, ballot: Ballot::Commit(last.hash()) };
        let certificate =
            self.signers.certify(&self.network, self.committee_at(height), statement, kind);
        let next_committee = last.next_committee;
        let handover = (next_committee != last.committee).then(|| Handover {
            header: last.clone(),
            seal: certificate.clone(),
            committee: self.committee_at(height.next()).clone(),
        });
        let run = HeaderRun { epoch, parent, earlier_epochs, headers, next_committee, certificate };
        Sealed { run, last, root, handover }
    }
}

/// Evenly spaced, in three equal eras.
fn committees(
    genesis: &Genesis,
    shape: Shape,
    signers: &mut Signers,
    running: usize,
) -> Vec<Arc<Committee>> {
    let (count, mut all) =
        (u64::from(shape.committee_changes) + 1, vec![Arc::new(genesis.committee())]);
    for number in 1..count {
        let mut roster = Roster::clone(&all[number as usize - 1]);
        let suite = SUITES[(3 * number / count) as usize];
        let rotating = (suite == roster.suite).then_some(number as usize % roster.members.len());
        rotating.into_iter().for_each(|index| signers.rotate(index));
        for (index, member) in roster.members.iter_mut().enumerate() {
            if rotating.is_none_or(|rotating| rotating == index) {
                member.keys = signers.newest(index, suite).keys();
            }
            if number + 1 == count && index < running {
                member.weight = Weight(100 * u64::from(shape.validators));
            }
        }
        let span = count * shape.epoch_blocks;
        let nearest_epoch = (2 * number * shape.head.0 + span) / (2 * span);
        let first_height = genesis.epochs().start(nearest_epoch.max(number));
        let roster = Roster { number: number as u32, first_height, suite, ..roster };
        all.push(Arc::new(all[0].with_roster(roster)));
    }
    all
}
