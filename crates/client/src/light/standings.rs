//! What nodes say of many accounts at once.

use std::collections::HashMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_api::{ErrorCode, Standings, StandingsQuery, paths};
use keyturn_chain::AccountId;
use parking_lot::Mutex;

use super::{Light, Standing};
use crate::{Error, Node, Result};

/// Enough to hide the round trips to a far node, and few enough for a proxy's connections.
const REQUESTS_AT_ONCE: usize = 128;

type Said = HashMap<AccountId, Standing>;

impl Light {
    /// As [`Self::said_standing`] for each of `ids`, in few requests. `progress` is called after each answer.
    pub async fn said_standings(&self, ids: &[AccountId], progress: impl Fn()) -> Result<Said> {
        let mut said = Said::new();
        // A few take one round trip anyway. And a list is not answered from a state that is stale.
        if ids.len() > REQUESTS_AT_ONCE && !self.0.options.allow_stale {
            let lists = ids.chunks(StandingsQuery::MAX_IDS).map(|ids| self.standings_in_list(ids));
            let mut lists = stream::iter(lists).buffer_unordered(REQUESTS_AT_ONCE);
            while let Some(list) = lists.try_next().await?.filter(|list| !list.is_empty()) {
                said.extend(list);
                progress();
            }
        }
        let rest = ids.iter().filter(|id| !said.contains_key(id)).map(async |&id| {
            self.said_standing(id).await.map(|standing| (id, standing)).inspect(|_| progress())
        });
        let rest: Said =
            stream::iter(rest).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
        said.extend(rest);
        Ok(said)
    }

    /// It is empty if the nodes lack the route, as those of release 0.2 do, or if too few answer.
    async fn standings_in_list(&self, ids: &[AccountId]) -> Result<Said> {
        let said = Mutex::new(Said::new());
        let query =
            StandingsQuery { ids: Vec::from_iter(ids.iter().map(AccountId::to_string)).join(",") };
        let ask = async |node: Node| {
            let Standings { unknown, frozen } = node.get(paths::STANDINGS, &query).await?;
            let mut said = said.lock();
            for id in ids {
                let standing = said.entry(*id).or_insert(Standing::Unknown);
                if !unknown.contains(id) {
                    *standing = if frozen.contains(id) { Standing::Frozen } else { Standing::Open };
                }
            }
            // A node may lag or lie, so others are asked about the accounts that it does not know.
            match said.values().any(|standing| *standing == Standing::Unknown) {
                true => Err(node.lacks(ErrorCode::NotFound, "it does not know every account")),
                false => Ok(()),
            }
        };
        match self.persist(|| self.pool().ask(&ask)).await {
            Err(Error::Mixed { is_lone: true, .. }) => Ok(Said::new()),
            Err(error) if error.api_code() != Some(ErrorCode::NotFound) => Err(error),
            _ => Ok(said.into_inner()),
        }
    }
}
