//! The operators' part in a migration run.

use std::time::Duration;

use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use keyturn::operator::{self, Steward, Terms};
use keyturn::output::progress;
use keyturn_chain::Height;
use keyturn_crypto::Suite;
use tokio::time::{Instant, sleep_until};

/// The heights at which the two migrations are to activate.
#[derive(Debug, Clone, Copy)]
pub struct Timetable {
    start: Instant,
    first: Height,
    block: Duration,
    pub activations: [(Suite, Height); 2],
}

impl Timetable {
    /// Picks the epochs that begin nearest to `times` from now.
    pub async fn new(localnet: &Localnet, times: [Duration; 2]) -> Result<Self> {
        let (genesis, first) = (localnet.genesis()?, localnet.node(0)?.status().await?.height);
        let (epochs, block) = (genesis.epochs(), Duration::from_millis(genesis.block_ms.into()));
        let mut earliest = epochs.of(first);
        let [hybrid, lattice] = times.map(|time| {
            let nearest = epochs.of(first + time.div_duration_f64(block) as u64 + epochs.0 / 2);
            // Registering, proposing, approving and reporting ready each take a block or two.
            earliest = nearest.max(earliest + 2);
            epochs.start(earliest)
        });
        let activations = [(Suite::HYBRID, hybrid), (Suite::LATTICE, lattice)];
        Ok(Self { start: Instant::now(), first, block, activations })
    }

    pub fn time_of(&self, height: Height) -> Instant {
        self.start + self.block * height.since(self.first) as u32
    }

    /// Takes both migrations with `min_ready` 0.67. The validators in `absent` take no step.
    pub async fn migrate(&self, localnet: &Localnet, absent: &[usize]) -> Result<()> {
        let present = localnet.network.validators.iter().filter(|v| !absent.contains(&v.index));
        let stewards = present.map(|each| Steward::open(&each.home, Some(&each.api)));
        let stewards = stewards.collect::<Result<Vec<_>>>()?;
        let notice = 4 * localnet.genesis()?.epoch_blocks;
        for (suite, at) in self.activations {
            sleep_until(self.time_of(at.back(notice))).await;
            let terms = Terms { at: Some(at), min_ready: Some("0.67".parse()?), deadline: None };
            let height = operator::migrate(&stewards, suite, terms).await?;
            progress(format_args!(
                "{:4} s  {suite} from height {height}",
                self.start.elapsed().as_secs()
            ));
        }
        Ok(())
    }
}
