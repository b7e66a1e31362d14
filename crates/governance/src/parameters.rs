//! What proposals set from protocol version 3 on: the rules for accounts, and the block's settings.

use std::collections::HashSet;
use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::control::{
    AccountRules, BlockSettings, Change, Parameter, Refusal, Settings, Statuses,
};
use keyturn_chain::{Committee, LastingLimits, Tree, merkle};
use keyturn_crypto::Suite;

use crate::cached::Cached;
use crate::quotas::Used;
use crate::{Governance, require};

/// What proposals have set outside the committee, and what openers have used of their quotas. The
/// state has none until there is either.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    accounts: AccountRules,
    grants: Tree,
    quotas_used: Used,
}

impl Governance {
    /// The rules for the next block, if that is of protocol version 3 or later.
    pub fn account_rules(&self) -> &AccountRules {
        self.policy.as_ref().map_or(&AccountRules::FIRST, |policy| &policy.accounts)
    }

    /// What the accounts of each scheme may do in the next block.
    #[inline]
    pub fn statuses(&self) -> Statuses<'_> {
        Statuses {
            version: self.committee.version,
            classical: self.account_rules().classical,
            retired: &self.retired_accounts,
        }
    }

    /// The bounds on lasting references in the next block.
    pub fn lasting_limits(&self) -> LastingLimits {
        self.lasting
    }

    /// The block time and size of the next height.
    pub fn block_settings(&self) -> BlockSettings {
        self.settings_of(&self.committee)
    }

    fn settings_of(&self, committee: &Committee) -> BlockSettings {
        committee.block_settings(self.origin().settings)
    }

    /// The tree of the grants that are in force.
    pub fn grants(&self) -> Tree {
        let none = || Tree { size: 0, root: merkle::empty_root() };
        self.policy.as_ref().map_or_else(none, |policy| policy.grants)
    }

    pub(crate) fn quotas_used(&self) -> Option<&Used> {
        self.policy.as_ref().map(|policy| &policy.quotas_used)
    }

    pub(crate) fn set_quotas_used(&mut self, quotas_used: Used) {
        let (accounts, grants) = (self.account_rules().clone(), self.grants());
        self.policy = Some(Cached::new(Policy { accounts, grants, quotas_used }));
    }

    /// The parameters after `change`, or with none those of the upcoming committee.
    pub(crate) fn parameters_after(&self, change: Option<&Change>) -> Settings {
        let mut settings = Settings {
            accounts: self.account_rules().clone(),
            blocks: self.settings_of(self.upcoming()),
            lasting: self.lasting,
            retired_accounts: self.retired_accounts.clone(),
        };
        if let Some(Change::Parameters(parameters)) = change {
            parameters.iter().for_each(|parameter| parameter.apply(&mut settings));
        }
        settings
    }

    pub(crate) fn check_parameters(
        &self,
        change: &Change,
        parameters: &[Parameter],
    ) -> Result<(), Refusal> {
        let (old, new) = (self.parameters_after(None), self.parameters_after(Some(change)));
        let Settings { accounts, blocks, lasting, .. } = &new;
        let mut named = HashSet::new();
        let is_each_once =
            parameters.iter().all(|one| named.insert((mem::discriminant(one), one.scheme())));
        let openers = accounts.openers.as_ref().map_or(0, |openers| openers.len());
        let is_in_range = blocks.is_in_range()
            && openers <= AccountRules::MAX_OPENERS
            && lasting.per_second.min(lasting.per_account) > 0;
        require(is_each_once && is_in_range, Refusal::BadParameter)?;
        require(blocks.is_a_step_from(old.blocks), Refusal::TooLargeAStep)?;
        for scheme in parameters.iter().filter_map(Parameter::scheme) {
            require(self.upcoming().retired().contains(&scheme), Refusal::NotRetired)?;
            require(Suite::single(scheme).strength() > 0, Refusal::BadParameter)?;
        }
        require(new != old, Refusal::NoChange)?;
        self.check_quotas(change)
    }

    /// The policy once `change` has activated.
    pub(crate) fn policy_after(&self, change: &Change) -> Option<Cached<Policy>> {
        let grants = match change {
            Change::Grants(tree) => *tree,
            Change::Parameters(_) => self.grants(),
            _ => return self.policy.clone(),
        };
        let accounts = self.parameters_after(Some(change)).accounts;
        let quotas_used = self.quotas_used().cloned().unwrap_or_default();
        Some(Cached::new(Policy { accounts, grants, quotas_used }))
    }
}
