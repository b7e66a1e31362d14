//! What all machines of a timed run share: the genesis, the keys, and the faults' timetable.

use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::control::BlockSettings;
use keyturn_chain::{AccountId, Amount, Founder, Genesis, Height, Weight};
use keyturn_crypto::{Keyring, Scheme, SecretKey, Signer, Suite};
use keyturn_ledger::{State, allocation};
use keyturn_storage::{MemoryChain, Pool};

use super::sharing::Executions;
use super::{Fault, Scenario, Trouble};
use crate::sim::Seed;
use crate::sim::rng::SimRng;

/// The accounts whose snapshots the disks are charged for.
const CHARGED_ACCOUNTS: usize = 1_000_000;
/// The accounts that each machine really holds.
const ACCOUNTS: usize = 2_000;
/// An account's size in a snapshot, without its keys.
const ACCOUNT_BYTES: usize = 90;
/// The way from one machine to another of its region, and of any other.
pub const NEAR: Duration = Duration::from_millis(1);
pub const FAR: Duration = Duration::from_millis(40);
const NAME: &str = "prediction";

pub struct Stage<'a> {
    pub scenario: &'a Scenario,
    pub genesis: Genesis,
    /// Each validator's key files, which hold the keys of every era from the start.
    pub keyrings: Vec<Keyring>,
    pub accounts: Vec<Signer>,
    pub account_ids: Vec<AccountId>,
    pub executions: Arc<Executions>,
    /// What a snapshot would have beyond its real size, with all the accounts that are charged for.
    pub absent_snapshot_bytes: usize,
    first_disk: MemoryChain,
}

impl<'a> Stage<'a> {
    pub fn set(scenario: &'a Scenario) -> Self {
        let mut rng = SimRng::new(Seed(scenario.seed));
        let mut key = |scheme: &Scheme| SecretKey::from_seed(*scheme, &rng.bytes());
        let mut schemes = [Suite::HYBRID.schemes(), scenario.suite.schemes()].concat();
        schemes.sort();
        schemes.dedup();
        let keyring = |_| Keyring(schemes.iter().map(&mut key).collect());
        let keyrings: Vec<_> = (0..scenario.validators()).map(keyring).collect();
        let account = |_| Signer::new(scenario.account_suite.schemes().iter().map(&mut key));
        let accounts: Vec<_> = (0..ACCOUNTS).flat_map(account).collect();
        let founders = scenario.topology.0.iter().zip(&keyrings).map(|(part, keyring)| {
            let first = keyring.0.iter().filter(|key| scenario.suite.contains(key.public().scheme));
            let signer = Signer::new(first.cloned()).expect("a keyring has each scheme once");
            Founder::sign(NAME, format!("operator-{}", part.operator), Weight(part.weight), &signer)
        });
        let funds: Vec<_> = accounts.iter().map(|it| (it.keys(), Amount(1 << 40))).collect();
        let key_bytes: usize = funds[0].0.iter().map(|key| key.bytes.len()).sum();
        let allocation = allocation(funds.clone()).expect("the accounts are distinct");
        let blocks_for_one = u64::from(500_u32.div_ceil(scenario.block_ms));
        let genesis = Genesis {
            epoch_blocks: (scenario.length.as_secs() / 15).clamp(10, 40) * blocks_for_one,
            window_blocks: 120 * blocks_for_one,
            block_ms: scenario.block_ms,
            max_block_bytes: BlockSettings::USUAL_BLOCK_BYTES,
            suite: scenario.suite,
            version: scenario.version,
            ..Genesis::new(NAME.to_owned(), 1_800_000_000_000, founders.collect(), allocation)
        };
        let state = State::genesis(&genesis, funds).expect("these are the genesis accounts");
        let first_disk = MemoryChain::new(&genesis);
        first_disk.put_snapshot(Height::GENESIS, state.freeze().into_parts());
        first_disk.join(&Pool::default());
        // The measured runs had a million classical accounts, and only ten thousand of others.
        let absent_snapshot_bytes = match scenario.account_suite {
            Suite::CLASSICAL => (CHARGED_ACCOUNTS - ACCOUNTS) * (ACCOUNT_BYTES + key_bytes),
            _ => CHARGED_ACCOUNTS * (ACCOUNT_BYTES + 32),
        };
        let executions = Executions::of_accounts_with(scenario.account_suite).into();
        Self {
            scenario,
            genesis,
            keyrings,
            account_ids: accounts.iter().map(|owner| AccountId::of(&owner.keys())).collect(),
            accounts,
            executions,
            absent_snapshot_bytes,
            first_disk,
        }
    }

    /// A disk that holds the genesis accounts.
    pub fn new_disk(&self) -> MemoryChain {
        self.first_disk.backup()
    }

    /// The clients' machine, which comes after the validators'.
    pub fn client(&self) -> usize {
        self.scenario.validators()
    }

    pub fn region(&self, machine: usize) -> usize {
        self.scenario.topology.0.get(machine).map_or(0, |part| part.region())
    }

    pub fn block_time(&self) -> Duration {
        Duration::from_millis(self.genesis.block_ms.into())
    }

    /// The first height of the epoch that begins nearest to `time`, if no block is late.
    pub fn epoch_start_near(&self, time: Duration) -> Height {
        let epochs = self.genesis.epochs();
        let blocks =
            (time + self.scenario.warm_up() / 2).div_duration_f64(self.block_time()) as u64;
        epochs.start(epochs.of(Height(blocks + epochs.0 / 2)))
    }

    fn faults(&self, now: Duration) -> impl Iterator<Item = &Fault> {
        let since = now.checked_sub(self.scenario.warm_up());
        let is_on = move |fault: &&Fault| since.is_some_and(|since| fault.span.contains(&since));
        self.scenario.faults.iter().filter(is_on)
    }

    pub fn troubles(&self, machine: usize, now: Duration) -> impl Iterator<Item = Trouble> {
        self.faults(now).filter(move |fault| fault.hits(machine)).map(|fault| fault.trouble)
    }

    /// If what `from` sends to `to` is lost now: until when.
    pub fn cut_until(&self, from: usize, to: usize, now: Duration) -> Option<Duration> {
        let cuts = |fault: &&Fault| match fault.trouble {
            Trouble::Unheard => fault.hits(from) && !fault.hits(to),
            Trouble::Split => fault.hits(from) != fault.hits(to),
            _ => false,
        };
        let end = self.faults(now).filter(cuts).map(|fault| fault.span.end).max();
        let end = end.map(|end| self.scenario.warm_up() + end);
        end.filter(|_| from != self.client() && to != self.client())
    }

    /// The time from `from` to `to`, with no queue on the way.
    pub fn delay(&self, from: usize, to: usize, now: Duration) -> Duration {
        let extra = self.troubles(from, now).map(|trouble| match trouble {
            Trouble::ThinLink { delay, .. } => delay,
            _ => Duration::ZERO,
        });
        extra.sum::<Duration>() + if self.region(from) == self.region(to) { NEAR } else { FAR }
    }

    pub fn round_trip(&self, a: usize, b: usize, now: Duration) -> Duration {
        self.delay(a, b, now) + self.delay(b, a, now)
    }
}

impl Fault {
    fn hits(&self, machine: usize) -> bool {
        self.validators.binary_search(&machine).is_ok()
    }
}
