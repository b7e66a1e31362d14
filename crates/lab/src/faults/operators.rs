//! Operators who take the network through both migrations, and try again whatever fails.

use std::time::Duration;

use futures_util::future::join_all;
use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use keyturn::operator::{self, OperatorClient, Terms};
use keyturn::output::progress;
use keyturn_crypto::{Scheme, SecretKey, Suite};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::disks;

/// A step whose node is paused or cut off would wait for as long as that lasts.
const STEP_PATIENCE: Duration = Duration::from_secs(20);
const RETRY_AFTER: Duration = Duration::from_millis(500);

pub struct Operators(Vec<OperatorClient>);

impl Operators {
    /// Gives each home its lattice key. The operators work from copies, which no fault touches.
    pub fn new(localnet: &Localnet) -> Result<Self> {
        let operator_client = |index| {
            let (home, copy) =
                (localnet.home(index), localnet.dir.join(format!("operator{index}")));
            home.keys()?.add(SecretKey::generate(Scheme::ML_DSA_65))?;
            disks::replace_folder(&copy, home.dir())?;
            OperatorClient::open(&copy, None)
        };
        localnet.all().into_iter().map(operator_client).collect::<Result<_>>().map(Self)
    }

    /// Proposes the migrations after a fifth and after three fifths of `length`.
    pub async fn migrate(self, length: Duration) -> Result<()> {
        let start = Instant::now();
        // All register, or a validator with no key and a fault elsewhere would leave no quorum.
        let register = |operator_client| {
            persist(move || OperatorClient::register(operator_client, Scheme::ML_DSA_65))
        };
        join_all(self.0.iter().map(register)).await;
        let terms = Terms { min_ready: Some("0.67".parse()?), ..Terms::default() };
        for (suite, fifths) in [(Suite::HYBRID, 1), (Suite::LATTICE, 3)] {
            sleep_until(start + length * fifths / 5).await;
            let height = persist(|| operator::migrate(&self.0, suite, terms)).await;
            progress(format_args!("{suite} from height {height}"));
        }
        Ok(())
    }
}

async fn persist<T, F: Future<Output = Result<T>>>(step: impl Fn() -> F) -> T {
    loop {
        match timeout(STEP_PATIENCE, step()).await {
            Ok(Ok(done)) => return done,
            Ok(Err(error)) => progress(format_args!("an operator tries again: {error:#}")),
            Err(_) => {}
        }
        sleep(RETRY_AFTER).await;
    }
}
