//! The accounts of the banks that messages name.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use itertools::Itertools;
use keyturn_chain::{AccountId, Listing, Mailbox, Register, Row};
use keyturn_crypto::MessageKey;
use keyturn_names::{has_shape_of_bic as is_bic, normal_agent as normal};

use crate::report::{Code, Fault};
use crate::scan::Fields;
use crate::tree::Element;
use crate::{Error, Result};

/// How many digits a member id has, in the clearing systems whose ids can begin with a zero.
#[rustfmt::skip]
const DIGITS: [(&str, usize); 14] = [
    ("ATBLZ", 5), ("AUBSB", 6), ("CACPA", 9), ("CHSIC", 6), ("GBDSC", 6), ("GRBIC", 7), ("HKNCC", 3),
    ("JPZGN", 7), ("NZNCC", 6), ("PTNCC", 8), ("RUCBC", 9), ("USABA", 9), ("USPID", 4), ("ZANCC", 6),
];

#[derive(Debug, Clone, Default)]
pub struct Directory {
    /// Each id's account in each clearing system. A BIC has no system, and a member id may lack one.
    accounts: HashMap<String, HashMap<Option<String>, AccountId>>,
    agents: HashMap<AccountId, BTreeSet<Listed>>,
    /// The listed ids, by what is left of them without their leading zeros.
    unpadded: HashMap<String, BTreeSet<String>>,
    /// Each id's former accounts, with their clearing systems.
    former: HashMap<String, Vec<(Option<String>, AccountId)>>,
    /// The accounts that each account's agents have had before.
    predecessors: HashMap<AccountId, BTreeSet<AccountId>>,
    mailboxes: HashMap<AccountId, Reach>,
    is_register: bool,
}

/// How a bank takes payments.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Reach {
    /// It has no mailbox, so it is paid at once and gets no message.
    Direct,
    Sealed(Arc<MessageKey>),
    /// Its mailbox is shut, or has a key that this build cannot use.
    Shut,
}

/// Why an agent has no account.
#[derive(Debug, Clone)]
enum Miss {
    /// The directory shows that it cannot be paid.
    Unknown(String),
    /// A row may or may not mean it. To pay it would be a guess, and so would be to reject it.
    Unclear(String),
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
        let system = system.map(str::to_ascii_uppercase);
        if let Some(sign) = spoiling(&id, system.as_deref()) {
            let remedy = "A spreadsheet may have rewritten it, so keep the column as text";
            return Err(Error::new(format_args!("the member id {id} {sign}. {remedy}")));
        }
        self.add(agent, system, account)
    }

    /// It with the register's message keys, and with that one's agents in place of its own once it is on.
    pub fn with_register(&self, register: &Register) -> Self {
        let mut new = match register.is_on {
            true => Self { is_register: true, ..Self::default() },
            false => self.clone(),
        };
        for Listing { agent, account, is_current } in register.listings().filter(|_| register.is_on)
        {
            let member = agent.member_id().map(|(system, id)| (Some(system.to_owned()), id));
            let (system, id) = member.unwrap_or((None, agent.as_str()));
            match is_current {
                // Only a member id that looks like a BIC can meet another, and the first then counts.
                true => drop(new.add(id, system, *account)),
                false => new.former.entry(normal(id)).or_default().push((system, *account)),
            }
        }
        for (id, former) in &new.former {
            for (system, account) in former {
                let present = new.accounts.get(id).and_then(|it| it.get(system));
                if let Some(present) = present.filter(|it| *it != account) {
                    new.predecessors.entry(*present).or_default().insert(*account);
                }
            }
        }
        for Mailbox { account, key, .. } in register.rows.iter().filter_map(Row::mailbox) {
            let key = key.clone().filter(MessageKey::is_usable);
            new.mailboxes.insert(*account, key.map_or(Reach::Shut, |it| Reach::Sealed(it.into())));
        }
        new
    }

    pub fn reach(&self, account: &AccountId) -> Reach {
        self.mailboxes.get(account).cloned().unwrap_or(Reach::Direct)
    }

    /// Every account that has, or has had, an id of `agent`.
    pub(crate) fn accounts_ever(&self, agent: &Agent) -> Vec<AccountId> {
        let mut all = Vec::new();
        for id in agent.ids() {
            let current = self.accounts.get(id).into_iter().flatten();
            let former = self.former.get(id).into_iter().flatten().map(|it| (&it.0, &it.1));
            let may_be = |system: &Option<String>| {
                system.is_none() || agent.system.is_none() || *system == agent.system
            };
            all.extend(current.chain(former).filter(|it| may_be(it.0)).map(|it| *it.1));
        }
        all.into_iter().unique().collect()
    }

    /// The accounts from which the issuer has moved an agent to `account`. Its references have stayed there.
    pub fn predecessors(&self, account: &AccountId) -> Vec<AccountId> {
        self.predecessors.get(account).into_iter().flatten().copied().collect()
    }

    /// Whether a message that names these `senders` is in another bank's name, if `account` sends it. Only
    /// a register shows that.
    pub fn is_anothers(&self, account: &AccountId, senders: &[String]) -> bool {
        let is_listed = |id: &String| {
            self.accounts.contains_key(id)
                || (is_bic(id) && self.accounts.contains_key(&normal(&id[..8])))
        };
        self.is_register
            && !senders.iter().any(|id| self.may_be_of(account, id))
            && senders.iter().any(is_listed)
    }

    /// Whether `account` has had any of `ids`, or the head office of one.
    pub(crate) fn has_had(&self, account: &AccountId, ids: &[String]) -> bool {
        let offices = ids.iter().filter(|id| is_bic(id)).map(|id| normal(&id[..8]));
        let former = ids.iter().cloned().chain(offices).filter_map(|id| self.former.get(&id));
        former.flatten().any(|it| it.1 == *account)
    }

    /// Whether any of `ids` has moved from `account` to another, which may send the same transaction.
    pub fn has_left(&self, account: &AccountId, ids: &[String]) -> bool {
        let has_left = |id: &String| {
            let mut former = self.former.get(id).into_iter().flatten();
            former.any(|(system, former)| {
                let present = self.accounts.get(id).and_then(|it| it.get(system));
                former == account && present.is_some_and(|it| it != account)
            })
        };
        ids.iter().any(|id| match is_bic(id) && !self.accounts.contains_key(id) {
            true => has_left(&normal(&id[..8])),
            false => has_left(id),
        })
    }

    /// Every account that it knows.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> {
        let former = self.former.values().flatten().map(|it| &it.1);
        self.agents.keys().chain(former).chain(self.mailboxes.keys()).copied().unique()
    }

    /// The ids that `account` has, or has had.
    pub(crate) fn ids_of(&self, account: &AccountId) -> Vec<&str> {
        let current = self.agents.get(account).into_iter().flatten();
        let current = current.map(|(Listed::Bic(id) | Listed::Member(id))| id);
        let former = self.former.iter().filter(|it| it.1.iter().any(|it| it.1 == *account));
        current.chain(former.map(|it| it.0)).map(String::as_str).collect()
    }

    /// Whether it shows that `agent` is not `account`. A file may lack both.
    pub(crate) fn denies(&self, agent: &Agent, account: &AccountId) -> bool {
        let accounts = self.accounts_ever(agent);
        agent.ids().next().is_some()
            && !accounts.contains(account)
            && (self.is_register || self.has_agent(account) || !accounts.is_empty())
    }

    fn add(&mut self, agent: &str, system: Option<String>, account: AccountId) -> Result<()> {
        let id = normal(agent);
        let systems = self.accounts.entry(id.clone()).or_default();
        if *systems.entry(system.clone()).or_insert(account) != account {
            return Err(Error::new(format_args!("{id} has another account already")));
        }
        self.unpadded.entry(unpadded(&id).to_owned()).or_default().insert(id.clone());
        self.agents.entry(account).or_default().insert(match system {
            None if is_bic(&id) => Listed::Bic(id),
            _ => Listed::Member(agent.to_ascii_uppercase()),
        });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    /// Whether its agents are those of a register that is on.
    pub fn is_register(&self) -> bool {
        self.is_register
    }

    /// An agent in [`doubt`](Self::doubt) has none.
    pub(crate) fn account(&self, agent: &Agent) -> Result<AccountId, Fault> {
        self.find(agent).map_err(|(Miss::Unknown(cause) | Miss::Unclear(cause))| {
            Code::UnknownAgent.because(cause)
        })
    }

    /// Why a transaction for `agent` may be neither paid nor rejected.
    pub(crate) fn doubt(&self, agent: &Agent) -> Option<String> {
        match self.find(agent) {
            Err(Miss::Unclear(cause)) => Some(cause),
            _ => None,
        }
    }

    fn find(&self, agent: &Agent) -> Result<AccountId, Miss> {
        // A register's row with a clearing system has a member id, even if that is spelt like a BIC.
        let rows = agent.bics.iter().filter_map(|it| self.accounts.get(it)).flatten();
        let of_bics = rows.filter(|it| it.0.is_none() || !self.is_register).map(|it| it.1);
        let of_member = self.account_of_member(agent);
        let accounts = of_bics.chain(of_member.iter().flatten()).dedup();
        let cause = match (accounts.at_most_one(), &of_member, agent.ids().join(" and ")) {
            (Ok(Some(account)), ..) => return Ok(*account),
            (.., ids) if ids.is_empty() => {
                "the agent to be paid has no BIC and no member id".to_owned()
            }
            (Ok(None), Err(miss), _) => return Err(miss.clone()),
            (Ok(None), _, ids) if self.is_register => format!("the register lacks {ids}"),
            (Ok(None), _, ids) => format!("the directory lacks {ids}"),
            (Err(_), _, ids) => format!("{ids} have different accounts"),
        };
        Err(Miss::Unknown(cause))
    }

    /// Two clearing systems can give one id to two banks. It fails if the listed one may be the other.
    fn account_of_member(&self, agent: &Agent) -> Result<Option<AccountId>, Miss> {
        let Some(id) = &agent.member else { return Ok(None) };
        let Some(systems) = self.accounts.get(id) else { return self.require_no_twin(id, agent) };
        let account = match &agent.system {
            Some(_) if systems.contains_key(&agent.system) => {
                return Ok(Some(systems[&agent.system]));
            }
            Some(system) => systems.get(&None).ok_or_else(|| {
                Miss::Unknown(format!("the directory lacks {id} with the clearing_system {system}"))
            })?,
            None => (systems.get(&None).or(systems.values().all_equal_value().ok())).ok_or_else(
                || Miss::Unknown(format!("{id} needs a ClrSysId, since several systems have it")),
            )?,
        };
        // The message or the row names no system, so only a BIC can show whether they mean one bank.
        let bics = Vec::from_iter(self.agents[account].iter().filter_map(|it| match it {
            Listed::Bic(bic) => Some(bic),
            Listed::Member(_) => None,
        }));
        match (agent.bics.first().zip(bics.first()), &agent.system) {
            (Some((own, listed)), _) if bics.iter().all(|it| agent.is_other_than(it)) => {
                let cause = format!("lacks {own}, and gives {id} the account of {listed}");
                Err(Miss::Unclear(format!("the directory {cause}")))
            }
            (None, Some(system)) => Err(Miss::Unclear(format!(
                "the directory gives {id} no clearing_system, so it may or may not be that of {system}"
            ))),
            _ => Ok(Some(*account)),
        }
    }

    /// Fails if a row may have been `id`, which is not listed, but for its leading zeros.
    fn require_no_twin(&self, id: &str, agent: &Agent) -> Result<Option<AccountId>, Miss> {
        let shares_system = |twin: &&String| {
            let mut systems = self.accounts[*twin].keys();
            systems.any(|it| it.is_none() || agent.system.is_none() || *it == agent.system)
        };
        match self.unpadded.get(unpadded(id)).into_iter().flatten().find(shares_system) {
            Some(twin) => Err(Miss::Unclear(format!(
                "the directory lacks {id}, but has {twin}, which differs only in its leading zeros"
            ))),
            None => Ok(None),
        }
    }

    /// The accounts of the agent's first id, in any clearing system.
    pub(crate) fn namesakes(&self, agent: &Agent) -> Vec<AccountId> {
        let systems = agent.ids().next().and_then(|id| self.accounts.get(id));
        systems.into_iter().flat_map(HashMap::values).copied().collect()
    }

    pub(crate) fn has_agent(&self, account: &AccountId) -> bool {
        self.agents.contains_key(account)
    }

    /// Whether `id` is an agent of `account`, or a branch of one that has no row of its own.
    pub(crate) fn may_be_of(&self, account: &AccountId, id: &str) -> bool {
        let is_branch =
            |it: &Listed| matches!(it, Listed::Bic(bic) if is_bic(id) && bic[..8] == id[..8]);
        match self.accounts.get(id) {
            Some(systems) => systems.values().contains(account),
            None => self.agents.get(account).into_iter().flatten().any(is_branch),
        }
    }

    pub(crate) fn only_agent(&self, account: &AccountId) -> Option<&Listed> {
        self.agents.get(account)?.iter().exactly_one().ok()
    }
}

fn unpadded(id: &str) -> &str {
    id.trim_start_matches('0')
}

/// What shows that `id` has been read as a number or a date, and written back as one.
fn spoiling(id: &str, system: Option<&str>) -> Option<String> {
    let is_numeric =
        |text: &str| text.bytes().all(|it| it.is_ascii_digit() || b".,'/:".contains(&it));
    let has_exponent = id.split_once("E+").is_some_and(|it| is_numeric(it.0) && is_numeric(it.1));
    let is_digits = id.bytes().all(|it| it.is_ascii_digit());
    if has_exponent || (is_numeric(id) && !is_digits) || id.starts_with(['\'', '=', '#']) {
        return Some("is written as a number, a date or a formula".to_owned());
    }
    let (system, digits) = DIGITS.into_iter().find(|it| Some(it.0) == system)?;
    (!is_digits || id.len() < digits).then(|| format!("lacks the {digits} digits of {system}"))
}

/// A bank as a message names it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Agent {
    bics: Vec<String>,
    member: Option<String>,
    system: Option<String>,
}

impl Agent {
    const PATHS: [&str; 5] = [
        "BICFI",
        "BIC",
        "ClrSysMmbId/MmbId",
        "ClrSysMmbId/ClrSysId/Cd",
        "ClrSysMmbId/ClrSysId/Prtry",
    ];

    pub fn of(fields: &Fields, role: &str) -> Self {
        Self::new(Self::PATHS.map(|path| fields.get(&format!("{role}/FinInstnId/{path}"))))
    }

    /// It has no ids if there is no element at `role`.
    pub fn at(element: &Element, role: &str) -> Result<Self> {
        let mut texts = [None; 5];
        for (text, path) in texts.iter_mut().zip(Self::PATHS) {
            *text = element.field(&format!("{role}/FinInstnId/{path}"))?;
        }
        Ok(Self::new(texts))
    }

    /// The one at `role` in a `transaction`, or else in the group header of the message's `body`.
    pub fn inherited(transaction: &Element, body: &Element, role: &str) -> Result<Self> {
        match transaction.find(role)? {
            Some(_) => Self::at(transaction, role),
            None => Self::at(body, &format!("GrpHdr/{role}")),
        }
    }

    fn new([bic, old_bic, member, system, own_system]: [Option<&str>; 5]) -> Self {
        Self {
            bics: bic.into_iter().chain(old_bic).map(normal).collect(),
            member: member.map(normal),
            system: system.or(own_system).map(str::to_ascii_uppercase),
        }
    }

    /// A BIC comes first.
    pub fn ids(&self) -> impl Iterator<Item = &str> {
        self.bics.iter().chain(&self.member).map(String::as_str)
    }

    pub fn id_list(&self) -> Vec<String> {
        self.ids().map(str::to_owned).collect()
    }

    /// Whether it has an id of the same kind as `id` that names another bank.
    pub fn is_other_than(&self, id: &str) -> bool {
        match is_bic(id) {
            true => !self.bics.is_empty() && !self.bics.iter().any(|it| it.starts_with(&id[..8])),
            false => self.member.as_ref().is_some_and(|it| it != id),
        }
    }
}
