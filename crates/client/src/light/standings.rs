//! What nodes say of many accounts at once.

use std::collections::HashMap;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_api::{Standings, StandingsQuery, paths};
use keyturn_chain::{AccountId, AssetId};
use tokio::time::{Duration, Instant, sleep, timeout_at};

use super::{Light, MAX_LAG, READ_PATIENCE, Standing};
use crate::{Error, Node, Result};

/// Enough to hide the round trips to a far node, and few enough for a proxy's connections.
const REQUESTS_AT_ONCE: usize = 128;
/// How long the other nodes get once two have answered a list.
const GRACE: Duration = Duration::from_secs(2);

type Said = HashMap<AccountId, Standing>;

impl Light {
    /// As [`Self::said_standing`] for each of `ids` as a receiver of `asset`, in few requests. `progress` is
    /// called after each answer. An account counts as open only if that is proved, or if all nodes agree on it.
    pub async fn said_standings(
        &self,
        ids: &[AccountId],
        asset: AssetId,
        progress: impl Fn(),
    ) -> Result<Said> {
        let mut said = Said::new();
        // A few take one round trip anyway. And a list is not answered from a state that is stale.
        if ids.len() > REQUESTS_AT_ONCE && !self.0.options.allow_stale {
            let lists =
                ids.chunks(StandingsQuery::MAX_IDS).map(|ids| self.standings_in_list(ids, asset));
            let mut lists = stream::iter(Vec::from_iter(lists)).buffer_unordered(REQUESTS_AT_ONCE);
            while let Some(list) = lists.next().await.flatten() {
                said.extend(list);
                progress();
            }
        }
        let rest = Vec::from_iter(ids.iter().copied().filter(|id| !said.contains_key(id)));
        let rest = rest.into_iter().map(async |id| {
            self.proved_standing(id, asset)
                .await
                .map(|standing| (id, standing))
                .inspect(|_| progress())
        });
        let rest: Said =
            stream::iter(rest).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
        said.extend(rest);
        Ok(said)
    }

    /// Those of `ids` that all nodes call unknown, or all call payable. `None` if one does not answer.
    async fn standings_in_list(&self, ids: &[AccountId], asset: AssetId) -> Option<Said> {
        let mut lists = self.lists_of_all(ids).await?;
        if lists.iter().any(|list| !list.unknown.is_empty()) {
            // An account may have been opened through a node that is a moment ahead.
            sleep(self.block_time().min(MAX_LAG)).await;
            lists = self.lists_of_all(ids).await?;
        }
        let agreed =
            |id: &AccountId| match lists.iter().filter(|it| it.unknown.contains(id)).count() {
                0 => Some((*id, Standing::of_known(lists.iter().any(|it| it.frozen.contains(id))))),
                denials => (denials == lists.len()).then_some((*id, Standing::Unknown)),
            };
        // Nodes of earlier releases do not say what an account takes.
        let takes =
            |at: usize| lists.iter().all(|it| it.takes.get(at).is_none_or(|it| *it == Some(asset)));
        let said = ids
            .iter()
            .enumerate()
            .filter_map(|(at, id)| agreed(id).filter(|it| it.1 == Standing::Unknown || takes(at)));
        Some(said.collect())
    }

    /// Those of `ids` that any node calls an account. One node of several is not believed on an absence.
    pub(crate) async fn said_to_exist(&self, ids: &[AccountId]) -> Result<Vec<AccountId>> {
        let mut existing = Vec::new();
        for ids in ids.chunks(StandingsQuery::MAX_IDS) {
            let (lists, failure) = self.lists(ids).await;
            if lists.len() < self.pool().nodes.len().min(2) {
                let silent = || self.pool().nodes[0].unreachable("too few nodes answer");
                return Err(failure.unwrap_or_else(silent));
            }
            existing
                .extend(ids.iter().filter(|id| lists.iter().any(|it| !it.unknown.contains(id))));
        }
        Ok(existing)
    }

    /// Whether every node that answers calls `id` an account. One node of several is not believed.
    pub(crate) async fn is_agreed_to_exist(&self, id: AccountId) -> bool {
        let (lists, _) = self.lists(&[id]).await;
        lists.len() >= self.pool().nodes.len().min(2)
            && lists.iter().all(|it| !it.unknown.contains(&id))
    }

    /// Each node's answer. `None` if one is missing, since that node may be the only honest one.
    async fn lists_of_all(&self, ids: &[AccountId]) -> Option<Vec<Standings>> {
        Some(self.lists(ids).await.0).filter(|lists| lists.len() == self.pool().nodes.len())
    }

    /// The answers that come in time, and why another has not.
    async fn lists(&self, ids: &[AccountId]) -> (Vec<Standings>, Option<Error>) {
        let query =
            &StandingsQuery { ids: Vec::from_iter(ids.iter().map(AccountId::to_string)).join(",") };
        let ask = |node| self.persist(move || Node::get(node, paths::STANDINGS, query));
        let mut asked: FuturesUnordered<_> = self.pool().nodes.iter().map(ask).collect();
        let (mut lists, mut failure) = (Vec::new(), None);
        let mut deadline = Instant::now() + READ_PATIENCE;
        while let Ok(Some(answer)) = timeout_at(deadline, asked.next()).await {
            match answer {
                Ok(list) => lists.push(list),
                Err(error) => failure = Some(error),
            }
            if lists.len() > 1 {
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        (lists, failure)
    }
}
