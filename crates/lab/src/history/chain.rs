//! The headers of a generated history. Each needs the hash before it, so this part is serial.

use keyturn::failure::Result;
use keyturn_chain::{
    Amount, Ballot, Committee, Era, Genesis, Handover, Header, HeaderRun, Height, History, Roster,
    Round, Statement, StoredHeader,
};
use keyturn_crypto::{Hash, Suite};
use keyturn_ledger::State;
use keyturn_storage::EpochStart;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::signers::{Corruption, Signers};

const NETWORK_NAME: &str = "generated history";
/// The start of 2025.
const GENESIS_TIME_MS: u64 = 1_735_689_600_000;

/// The network, and its three committees.
pub struct Plan {
    pub genesis: Genesis,
    network: Hash,
    head: Height,
    committees: [Committee; 3],
    signers: Signers,
}

impl Plan {
    /// Also gives the parts of the snapshot of height 0. `head` is at least two epochs high.
    pub fn new(
        validators: u32,
        epoch_blocks: u64,
        head: Height,
        seed: u64,
    ) -> Result<(Self, Vec<Vec<u8>>)> {
        let signers = Signers::new(validators, seed);
        let founders = signers.founders(NETWORK_NAME);
        let accounts = [(founders[0].keys.clone(), Amount(1))];
        let allocation = keyturn_ledger::allocation(accounts.clone())?;
        let genesis = Genesis::new(NETWORK_NAME.to_owned(), GENESIS_TIME_MS, founders, allocation);
        let genesis = Genesis { epoch_blocks, ..genesis };
        let parts = State::genesis(&genesis, accounts)?.freeze().into_parts().collect();

        let first = genesis.committee();
        let committee = |number: u32, suite| {
            let thirds = u64::from(number) * head.0;
            let nearest_epoch = (2 * thirds + 3 * epoch_blocks) / (6 * epoch_blocks);
            let first_height = genesis.epochs().start(nearest_epoch.max(number.into()));
            let members = signers.rekey(&first.members, suite);
            Committee::new(Roster { number, first_height, version: first.version, suite, members })
        };
        let committees = [first.clone(), committee(1, Suite::HYBRID), committee(2, Suite::LATTICE)];
        Ok((Self { network: genesis.hash(), genesis, head, committees, signers }, parts))
    }

    pub fn eras(&self) -> [Era; 3] {
        self.committees
            .each_ref()
            .map(|era| Era { from_height: era.first_height, suite: era.suite })
    }

    fn committee_at(&self, height: Height) -> &Committee {
        let begun = self.committees.iter().rfind(|committee| committee.first_height <= height);
        begun.expect("genesis has a committee")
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

/// An epoch's headers.
pub struct Unsealed {
    start: EpochStart,
    pub headers: Vec<StoredHeader>,
    pub last: Header,
    /// If the epoch is whole.
    root: Option<Hash>,
}

/// An epoch that is ready to be written.
pub struct Sealed {
    pub run: HeaderRun,
    pub last: Header,
    pub root: Option<Hash>,
    pub handover: Option<Handover>,
}

/// Gives the epochs in order.
pub struct Chain<'a> {
    plan: &'a Plan,
    history: History,
    random: SmallRng,
}

impl<'a> Chain<'a> {
    pub fn new(plan: &'a Plan, seed: u64) -> Self {
        let history = History::new(plan.genesis.epochs(), plan.network);
        Self { plan, history, random: SmallRng::seed_from_u64(seed) }
    }
}

impl Iterator for Chain<'_> {
    type Item = Unsealed;

    fn next(&mut self) -> Option<Unsealed> {
        let Self { plan, history, random } = self;
        let (epochs, cursor) = (plan.genesis.epochs(), history.cursor());
        let start = EpochStart { parent: cursor.parent(), earlier_epochs: cursor.earlier_epochs() };
        let first = cursor.next_height();
        let end = epochs.last(epochs.of(first)).min(plan.head);
        let committee = plan.committee_at(first).hash();
        let mut headers = Vec::with_capacity(end.next().since(first) as usize);
        let mut random_hash = || {
            let mut hash = Hash::default();
            random.fill(&mut hash.0);
            hash
        };
        for height in first.0..=end.0 {
            let time_ms = GENESIS_TIME_MS + height * u64::from(plan.genesis.block_ms);
            let (contents, state) = (random_hash(), random_hash());
            let stored = StoredHeader { round: Round(0), time_ms, contents, state };
            let next = plan.committee_at(Height(height + 1)).hash();
            let header = history.cursor().expand(&stored, committee, next);
            let root = history.push(header.hash());
            headers.push(stored);
            if height == end.0 {
                return Some(Unsealed { start, headers, last: header, root });
            }
        }
        None
    }
}
