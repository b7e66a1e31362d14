//! Divides the room for new accounts, so that no opener can use up another's.
//!
//! A quarter is common, for whoever comes first. The rest is kept in equal quotas for the accounts
//! of genesis, of which nobody can make more (journal/openings.md).

use std::collections::BTreeMap;

use keyturn_chain::control::view::QuotasView;
use keyturn_crypto::Rule;

use super::Governance;

/// With more accounts in genesis, several share each quota. That keeps the counts small.
const MAX_QUOTAS: u32 = 1024;

/// The openings that each quota has paid for, if any.
pub(super) type Used = BTreeMap<u32, u32>;

/// The room as a block's openings so far leave it.
#[derive(Debug)]
pub(crate) struct Quotas {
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
    pub(crate) fn quotas(&self) -> Quotas {
        let (rules, genesis_accounts) = (self.account_rules(), self.origin().accounts);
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

    fn has_quotas(&self) -> bool {
        self.has(Rule::Parameters) && self.account_rules().openers.is_none()
    }

    /// Takes in what the next block's openings have used, before it is [run](Self::run).
    pub(crate) fn keep_quotas(&mut self, Quotas { used, .. }: Quotas) {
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
