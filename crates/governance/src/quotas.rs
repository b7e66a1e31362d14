//! Divides the room for new accounts, so that no opener can use up another's.
//!
//! A quarter is common, for whoever comes first. The rest is kept in equal quotas for the accounts
//! of genesis, of which nobody can make more (journal/openings.md).

use std::collections::BTreeMap;

use keyturn_chain::control::view::QuotasView;
use keyturn_chain::control::{AccountRules, Change, Refusal, Request};
use keyturn_crypto::Rule;

use crate::{Governance, require};

/// With more accounts in genesis, several share each quota. That keeps the counts small.
const MAX_QUOTAS: u32 = 1024;

/// The openings that each quota has paid for, if any.
pub(crate) type Used = BTreeMap<u32, u32>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the quotas would promise {promised} more accounts where there is room for {room}, so one opener \
     could use up another's. Name a higher --max-accounts, or list the --openers"
)]
pub struct Overbooked {
    promised: u32,
    room: u32,
}

/// The room as a block's openings so far leave it.
#[derive(Debug)]
pub struct Quotas {
    genesis_accounts: u32,
    count: u32,
    each: u32,
    /// The common room is used up while there are this many accounts.
    common_until: u32,
    used: Used,
}

impl Quotas {
    /// Whether the account with the number `opener` may open one more than the present `accounts`.
    pub fn allows(&self, opener: u32, accounts: u32) -> bool {
        let used = || self.used.get(&(opener % self.count)).copied().unwrap_or(0);
        accounts < self.common_until || (opener < self.genesis_accounts && used() < self.each)
    }

    /// Counts an opening that it [allows](Self::allows).
    pub fn charge(&mut self, opener: u32, accounts: u32) {
        if accounts >= self.common_until {
            *self.used.entry(opener % self.count).or_default() += 1;
            self.common_until = self.common_until.saturating_add(1);
        }
    }
}

impl Governance {
    /// The quotas of the next block. Before protocol version 3, and for listed openers, all room is common.
    pub fn quotas(&self) -> Quotas {
        self.quotas_under(self.account_rules())
    }

    pub fn genesis_accounts(&self) -> u32 {
        self.origin().accounts
    }

    fn quotas_under(&self, rules: &AccountRules) -> Quotas {
        let genesis_accounts = self.genesis_accounts();
        let count = genesis_accounts.clamp(1, MAX_QUOTAS);
        let room = rules.max_accounts.saturating_sub(genesis_accounts);
        let each = room / 4 * 3 / count;
        let used = self.quotas_used().cloned().unwrap_or_default();
        let common_until = if self.has_quotas() {
            (rules.max_accounts - each * count).saturating_add(used.values().sum())
        } else {
            u32::MAX
        };
        Quotas { genesis_accounts, count, each, common_until, used }
    }

    /// Whether `request` proposes or approves a lower limit, or an end to the list of openers, under which the
    /// quotas would promise more than the room that the present accounts leave.
    ///
    /// Before protocol version 6 the chain allows that, so a node's API refuses it.
    pub fn overbooks(&self, request: &Request) -> Option<Overbooked> {
        self.overbooking(self.put_forward(request)?.0)
    }

    pub(crate) fn check_quotas(&self, change: &Change) -> Result<(), Refusal> {
        let is_refused = self.has(Rule::HonouredQuotas) && self.overbooking(change).is_some();
        require(!is_refused, Refusal::Overbooked)
    }

    fn overbooking(&self, change: &Change) -> Option<Overbooked> {
        let Change::Parameters(_) = change else { return None };
        let (old, new) = (self.account_rules(), self.parameters_after(Some(change)).accounts);
        let tightens = new.max_accounts < old.max_accounts || old.openers.is_some();
        let is_change = (new.max_accounts, &new.openers) != (old.max_accounts, &old.openers);
        let Quotas { count, each, used, .. } = self.quotas_under(&new);
        let promised = each * count - used.values().map(|used| each.min(*used)).sum::<u32>();
        let room = new.max_accounts.saturating_sub(self.accounts);
        (is_change && tightens && new.openers.is_none() && promised > room)
            .then_some(Overbooked { promised, room })
    }

    fn has_quotas(&self) -> bool {
        self.has(Rule::Parameters) && self.account_rules().openers.is_none()
    }

    /// Takes in what the next block's openings have used, and the `accounts` that they leave, before it is
    /// [run](Self::run).
    pub fn keep_quotas(&mut self, Quotas { used, .. }: Quotas, accounts: u32) {
        self.accounts = accounts;
        if !used.is_empty() && self.quotas_used() != Some(&used) {
            self.set_quotas_used(used);
        }
    }

    /// `None` while no quotas apply.
    pub fn quotas_view(&self) -> Option<QuotasView> {
        let Quotas { count, each, common_until, used, .. } = self.quotas();
        let used_up = used.values().filter(|used| **used >= each).count() as u32;
        self.has_quotas().then_some(QuotasView { common_until, count, each, used_up })
    }
}
