//! The options of commands that act for one or more validators.

use std::path::PathBuf;

use anyhow::Context;
use futures_util::future::join_all;

use super::block_on;
use crate::failure::Result;
use crate::operator::OperatorClient;
use crate::output::progress;
use crate::timeout::Timeout;

#[derive(Debug, clap::Args)]
pub struct Homes {
    /// A validator's home; repeat the option to act for several at once
    #[arg(long = "home", value_name = "DIR", required = true, num_args = 1..)]
    homes: Vec<PathBuf>,
    #[command(flatten)]
    via: Via,
}

#[derive(Debug, clap::Args)]
pub struct Via {
    /// Use this node in place of the home's own
    #[arg(long, value_name = "URL")]
    pub node: Option<String>,
    #[command(flatten)]
    pub timeout: Timeout,
}

impl Homes {
    /// Takes `step` for every home at once. One that fails does not stop the others.
    pub fn each<T>(
        &self,
        awaited: &str,
        step: impl AsyncFn(&OperatorClient) -> Result<T>,
    ) -> Result<Vec<T>> {
        let open = |home: &PathBuf| OperatorClient::open(home, self.via.node.as_deref());
        let mut operator_clients = self.homes.iter().map(open).collect::<Result<Vec<_>>>()?;
        operator_clients.sort_by_key(OperatorClient::validator);
        operator_clients.dedup_by_key(|operator_client| operator_client.validator());
        let results = block_on(async {
            let steps = operator_clients.iter().map(async |operator_client| {
                let result = self.via.timeout.wait_for(awaited, step(operator_client)).await;
                result.with_context(|| format!("validator {}", operator_client.validator()))
            });
            Ok(join_all(steps).await)
        })?;
        for error in results.iter().filter_map(|result| result.as_ref().err()).skip(1) {
            progress(format_args!("error: {error:#}"));
        }
        results.into_iter().collect()
    }
}
