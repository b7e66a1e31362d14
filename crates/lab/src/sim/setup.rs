//! What a simulated network is like at genesis.

use std::time::Duration;

use keyturn_chain::{Amount, Founder, Genesis, Weight};
use keyturn_crypto::{Keys, ProtocolVersion, Scheme, SecretKey, Signer};
use keyturn_ledger::{State, allocation};
use keyturn_protocol::{Tuning, executor};

use super::Schemes;
use super::rng::SimRng;

pub const ACCOUNTS: usize = 5;
pub const BALANCE: Amount = Amount(1_000);
const NAME: &str = "simulation";
const GENESIS_TIME_MS: u64 = 1_800_000_000_000;

#[derive(Debug, Clone)]
pub struct Setup {
    /// One for each founder.
    pub weights: Vec<u64>,
    /// Founders are dealt to this many operators in turn.
    pub operators: usize,
    pub epoch_blocks: u64,
    pub window_blocks: u64,
    pub version: ProtocolVersion,
    /// Whether no claim to a seat reaches a block, so that the founders' seats stay vacant. In a seeded run
    /// that ends with the storm.
    pub loses_claims: bool,
    /// A node that is this far behind skips to the tip, and checks the past afterwards.
    pub skip_blocks: u64,
    pub schemes: Schemes,
    /// The longest that a message takes over a sound link, but for outliers.
    pub latency: Duration,
    /// Whether a message or a thread now and then takes several times as long as usual.
    pub outliers: bool,
    /// The longest that the sync of a committed block usually takes.
    pub sync_time: Duration,
    pub tuning: Tuning,
    /// Whether a seeded run draws a standby, pruning, lost disks and lost keys together.
    pub piles_up: bool,
    pub trace: Trace,
}

/// How much a run tells on standard error.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Trace {
    Nothing,
    /// Faults, blocks, control messages, and why nodes do not vote.
    Story,
    /// Also every signature, link and node's height.
    Votes,
    /// Also every message.
    Messages,
}

/// A genesis, with the secrets and the state behind it.
pub struct Founding {
    pub genesis: Genesis,
    pub state: State,
    pub validators: Vec<SecretKey>,
    pub accounts: Vec<Signer>,
}

impl Founding {
    pub fn funds(&self) -> impl Iterator<Item = (Keys, Amount)> {
        self.accounts.iter().map(|owner| (owner.keys(), BALANCE))
    }
}

impl Setup {
    /// Validators of equal weight, each with its own operator.
    pub fn new(validators: usize) -> Self {
        Self {
            weights: vec![1; validators],
            operators: validators,
            epoch_blocks: 10,
            window_blocks: 30,
            version: ProtocolVersion::usual(),
            loses_claims: false,
            skip_blocks: executor::Settings::default().skip_blocks,
            schemes: Schemes::StandIn,
            latency: Duration::from_millis(40),
            outliers: true,
            sync_time: Duration::ZERO,
            tuning: Tuning::default(),
            piles_up: false,
            trace: Trace::Nothing,
        }
    }

    pub(super) fn found(&self, rng: &mut SimRng) -> Founding {
        let mut key = || SecretKey::from_seed(Scheme::ED25519, &rng.bytes());
        let validators: Vec<_> = self.weights.iter().map(|_| key()).collect();
        let accounts: Vec<Signer> = (0..ACCOUNTS).map(|_| key().into()).collect();
        let founder = |(index, (key, &weight)): (usize, (&SecretKey, _))| {
            let operator = format!("operator-{}", index % self.operators);
            Founder::sign(NAME, operator, Weight(weight), &key.clone().into())
        };
        let founders = validators.iter().zip(&self.weights).enumerate().map(founder).collect();
        let funds: Vec<(Keys, _)> = accounts.iter().map(|owner| (owner.keys(), BALANCE)).collect();
        let allocation = allocation(funds.clone()).expect("the accounts are distinct");
        let genesis = Genesis {
            epoch_blocks: self.epoch_blocks,
            window_blocks: self.window_blocks,
            max_block_bytes: 1 << 20,
            version: self.version,
            ..Genesis::new(NAME.to_owned(), GENESIS_TIME_MS, founders, allocation)
        };
        let state = State::genesis(&genesis, funds).expect("these are the genesis accounts");
        Founding { genesis, state, validators, accounts }
    }
}
