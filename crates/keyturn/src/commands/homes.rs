//! The options of commands that act for one or more validators.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use futures_util::future::{join_all, select_ok};

use super::block_on;
use crate::failure::{Result, USAGE, failure};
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
    /// For a step that changes a home, and so cannot be taken once for two of one validator.
    pub fn require_one_each(&self) -> Result<()> {
        let mut seen = BTreeMap::new();
        for home in &self.homes {
            let (identity, place) = (self.open(home)?.identity(), home.canonicalize()?);
            if let Some(other) = seen.insert(identity, place.clone()).filter(|it| *it != place) {
                let (one, other, (id, _)) = (place.display(), other.display(), identity);
                let cause =
                    format!("{other} and {one} are both of validator {id}: take one at a time");
                return Err(failure(USAGE, cause));
            }
        }
        Ok(())
    }

    fn open(&self, home: &Path) -> Result<OperatorClient> {
        OperatorClient::open(home, self.via.node.as_deref())
    }

    /// Asks every validator's node at once, for something that any of them can prove.
    pub fn any<T>(
        &self,
        awaited: &str,
        ask: impl AsyncFn(&OperatorClient) -> Result<T>,
    ) -> Result<T> {
        let clients = self.homes.iter().map(|home| self.open(home)).collect::<Result<Vec<_>>>()?;
        let first = async { Ok(select_ok(clients.iter().map(|it| Box::pin(ask(it)))).await?.0) };
        block_on(self.via.timeout.wait_for(awaited, first))
    }

    /// Takes `step` for every validator at once. One that fails does not stop the others.
    pub fn each<T>(
        &self,
        awaited: &str,
        step: impl AsyncFn(&OperatorClient) -> Result<T>,
    ) -> Result<Vec<T>> {
        let opened = self.homes.iter().map(|home| self.open(home));
        let mut operator_clients = opened.collect::<Result<Vec<_>>>()?;
        operator_clients.sort_by_key(OperatorClient::identity);
        operator_clients.dedup_by_key(|operator_client| operator_client.identity());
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
