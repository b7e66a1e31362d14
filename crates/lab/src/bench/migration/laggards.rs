//! Validators that stay up without the lattice key at the hybrid activation, and register later.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use keyturn::failure::Result;
use keyturn::operator::OperatorClient;
use keyturn::output::progress;
use keyturn_chain::Height;
use keyturn_crypto::Scheme;
use serde::Serialize;
use tokio::time::{Instant, sleep};

/// The epochs from the activation until they register.
pub const LATE_EPOCHS: u64 = 2;
/// The most epochs from then until they vote.
pub const RETURN_EPOCHS: u64 = 2;
const POLL: Duration = Duration::from_millis(50);

/// Seconds count from the start of the run. Each figure is that of the last of them.
#[derive(Debug, Serialize)]
pub struct Laggards {
    validators: usize,
    /// When hybrid activated, and they ceased to vote.
    activated_s: f64,
    registered_s: f64,
    voting_s: f64,
    voting_height: Height,
}

/// Called at the activation. Registers their keys at height `late`, and waits until all vote.
pub async fn bring_back(
    operator_clients: &[OperatorClient],
    late: Height,
    start: Instant,
) -> Result<Laggards> {
    let now = || start.elapsed().as_secs_f64();
    let activated_s = now();
    let register = operator_clients.iter().map(|operator_client| async move {
        let (link, validator) = (operator_client.link(), operator_client.validator());
        link.watch(|view| Ok((view.height >= late).then_some(()))).await?;
        ensure!(!link.node().status().await?.voting, "laggard {validator} votes without a key");
        let registered = operator_client.register_prepared(Scheme::ML_DSA_65).await;
        registered.with_context(|| format!("laggard {validator} cannot register"))
    });
    let keys = try_join_all(register).await?;
    let registered_s = now();
    let vote = operator_clients.iter().zip(&keys).map(|(operator_client, (key, _))| async move {
        operator_client.until_active(key).await?;
        loop {
            match operator_client.link().node().status().await? {
                status if status.voting => return anyhow::Ok(status.height),
                _ => sleep(POLL).await,
            }
        }
    });
    let voting_height = try_join_all(vote).await?.into_iter().max().unwrap_or_default();
    let (validators, voting_s) = (operator_clients.len(), now());
    progress(format_args!("{voting_s:4.0} s  {validators} laggards vote again"));
    Ok(Laggards { validators, activated_s, registered_s, voting_s, voting_height })
}
