//! The accounts of the banks that messages name.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use keyturn_chain::AccountId;

use crate::report::{Code, Fault};
use crate::scan::Fields;
use crate::{Currency, Error, Result};

#[derive(Debug, Clone, Default)]
pub struct Directory {
    /// Each id's account in each clearing system. A BIC has no system, and a member id may lack one.
    accounts: HashMap<String, HashMap<Option<String>, AccountId>>,
    agents: HashMap<AccountId, BTreeSet<Listed>>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Listed {
    Bic(String),
    Member(String),
}

impl Directory {
    /// `agent` is a BIC, or a member id of the clearing system `system`.
    pub fn insert(&mut self, agent: &str, system: Option<&str>, account: AccountId) -> Result<()> {
        let id = normal(agent);
        if !(1..=35).contains(&id.len()) || !id.bytes().all(|it| it.is_ascii_graphic()) {
            return Err(Error::new("an agent has 1 to 35 ASCII letters, digits or signs"));
        }
        let systems = self.accounts.entry(id.clone()).or_default();
        if *systems.entry(system.map(str::to_ascii_uppercase)).or_insert(account) != account {
            return Err(Error::new(format_args!("{id} has another account already")));
        }
        self.agents.entry(account).or_default().insert(match system {
            None if is_bic(&id) => Listed::Bic(id),
            _ => Listed::Member(agent.to_ascii_uppercase()),
        });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    pub(crate) fn account(&self, agent: &Agent, currency: &Currency) -> Result<AccountId, Fault> {
        let of_bics = agent.bics.iter().filter_map(|it| self.accounts.get(it));
        let of_member = self.account_of_member(agent, currency);
        let accounts = of_bics.flat_map(HashMap::values).chain(of_member.iter().flatten()).dedup();
        let cause = match (accounts.at_most_one(), &of_member, agent.ids().join(" and ")) {
            (Ok(Some(account)), ..) => return Ok(*account),
            (.., ids) if ids.is_empty() => {
                "the agent to be paid has no BIC and no member id".to_owned()
            }
            (Ok(None), Err(doubt), _) => doubt.clone(),
            (Ok(None), _, ids) => format!("the directory lacks {ids}"),
            (Err(_), _, ids) => format!("{ids} have different accounts"),
        };
        Err(Code::UnknownAgent.because(cause))
    }

    /// Two clearing systems can give one id to two banks. It fails if the listed one may be the other.
    fn account_of_member(
        &self,
        agent: &Agent,
        currency: &Currency,
    ) -> Result<Option<AccountId>, String> {
        let listed = agent.member.as_ref().and_then(|id| self.accounts.get_key_value(id));
        let Some((id, systems)) = listed else { return Ok(None) };
        let lacks = |system| format!("the directory lacks {id} with the clearing_system {system}");
        let account = match &agent.system {
            Some(_) if systems.contains_key(&agent.system) => {
                return Ok(Some(systems[&agent.system]));
            }
            Some(system) => systems.get(&None).ok_or_else(|| lacks(system))?,
            None => (systems.get(&None).or(systems.values().all_equal_value().ok()))
                .ok_or_else(|| format!("{id} needs a ClrSysId, since several systems have it"))?,
        };
        let bics = Vec::from_iter(self.agents[account].iter().filter_map(|it| match it {
            Listed::Bic(bic) => Some(bic),
            Listed::Member(_) => None,
        }));
        if let Some(system) = &agent.system {
            // The code of a clearing system begins with its country.
            let country = system.get(..2).unwrap_or_default();
            let is_at_home = bics.iter().any(|bic| bic[COUNTRY] == *country)
                || (bics.is_empty() && currency.is_used_in(country));
            is_at_home.then_some(()).ok_or_else(|| lacks(system))?;
        }
        match agent.bics.first().zip(bics.first()) {
            Some((own, listed)) if bics.iter().all(|it| agent.is_other_than(it)) => {
                Err(format!("the directory lacks {own}, and gives {id} the account of {listed}"))
            }
            _ => Ok(Some(*account)),
        }
    }

    /// The accounts of the agent's first id, in any clearing system.
    pub(crate) fn namesakes(&self, agent: &Agent) -> Vec<AccountId> {
        let systems = agent.ids().next().and_then(|id| self.accounts.get(id));
        systems.into_iter().flat_map(HashMap::values).copied().collect()
    }

    pub(crate) fn only_agent(&self, account: &AccountId) -> Option<&Listed> {
        self.agents.get(account)?.iter().exactly_one().ok()
    }
}

/// A bank as a message names it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Agent {
    bics: Vec<String>,
    member: Option<String>,
    system: Option<String>,
}

impl Agent {
    pub fn of(fields: &Fields, role: &str) -> Self {
        let get = |path| fields.get(&format!("{role}/FinInstnId/{path}"));
        let system = get("ClrSysMmbId/ClrSysId/Cd").or(get("ClrSysMmbId/ClrSysId/Prtry"));
        Self {
            bics: ["BICFI", "BIC"].into_iter().filter_map(get).map(normal).collect(),
            member: get("ClrSysMmbId/MmbId").map(normal),
            system: system.map(str::to_ascii_uppercase),
        }
    }

    /// A BIC comes first.
    pub fn ids(&self) -> impl Iterator<Item = &str> {
        self.bics.iter().chain(&self.member).map(String::as_str)
    }

    /// Whether it has an id of the same kind as `id` that names another bank.
    pub fn is_other_than(&self, id: &str) -> bool {
        match is_bic(id) {
            true => !self.bics.is_empty() && !self.bics.iter().any(|it| it.starts_with(&id[..8])),
            false => self.member.as_ref().is_some_and(|it| it != id),
        }
    }
}

/// Where a BIC has its country.
const COUNTRY: std::ops::Range<usize> = 4..6;

/// A BIC of eight letters names the head office. It never stands for other branches, since banks
/// that share a service centre differ only there.
pub(crate) fn normal(id: &str) -> String {
    let id = id.to_ascii_uppercase();
    if id.len() == 8 && is_bic(&id) { id + "XXX" } else { id }
}

pub(crate) fn is_bic(id: &str) -> bool {
    matches!(id.len(), 8 | 11)
        && id.bytes().all(|it| it.is_ascii_alphanumeric())
        && id[COUNTRY].bytes().all(|it| it.is_ascii_uppercase())
}
