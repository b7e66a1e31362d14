//! The accounts of the banks that messages name.

use std::collections::HashMap;

use keyturn_chain::AccountId;

use crate::scan::Fields;
use crate::{Error, Result};

#[derive(Debug, Clone, Default)]
pub struct Directory {
    accounts: HashMap<String, AccountId>,
    /// `None` for an account that serves several agents.
    agents: HashMap<AccountId, Option<String>>,
}

impl Directory {
    /// `agent` is a BIC, or a clearing system's member id.
    pub fn insert(&mut self, agent: &str, account: AccountId) -> Result<()> {
        let agent = normal(agent);
        if !(1..=35).contains(&agent.len()) || !agent.bytes().all(|it| it.is_ascii_graphic()) {
            return Err(Error::new("an agent has 1 to 35 ASCII letters, digits or signs"));
        }
        if *self.accounts.entry(agent.clone()).or_insert(account) != account {
            return Err(Error::new(format_args!("{agent} has another account already")));
        }
        let only = self.agents.entry(account).or_insert_with(|| Some(agent.clone()));
        only.take_if(|it| *it != agent);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    pub(crate) fn account(&self, agent: &str) -> Option<AccountId> {
        self.accounts.get(agent).copied()
    }

    pub(crate) fn only_agent(&self, account: &AccountId) -> Option<&str> {
        self.agents.get(account)?.as_deref()
    }
}

/// The ids that `fields` give the agent in `role`, with a BIC first.
pub(crate) fn ids(fields: &Fields, role: &str) -> Vec<String> {
    let id = |kind| fields.get(&format!("{role}/FinInstnId/{kind}")).map(normal);
    ["BICFI", "BIC", "ClrSysMmbId/MmbId"].into_iter().filter_map(id).collect()
}

/// A BIC of eight letters names the head office. It never stands for other branches, since banks
/// that share a service centre differ only there.
fn normal(id: &str) -> String {
    let id = id.to_ascii_uppercase();
    if id.len() == 8 && is_bic(&id) { id + "XXX" } else { id }
}

pub(crate) fn is_bic(id: &str) -> bool {
    matches!(id.len(), 8 | 11)
        && id.bytes().all(|it| it.is_ascii_alphanumeric())
        && id[4..6].bytes().all(|it| it.is_ascii_uppercase())
}
