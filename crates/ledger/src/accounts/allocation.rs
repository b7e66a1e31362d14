//! The accounts of genesis.

use keyturn_chain::{AccountId, Allocation, Amount};
use keyturn_crypto::{Domain, Hash, KeyError, Keys, ProtocolVersion};

use super::{AccountKeys, AccountTree, Accounts, KeyWidths, Pages, Record};
use crate::parallel::{self, ITEMS_A_JOB};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AllocationError {
    #[error("an account has no keys")]
    NoKeys,
    #[error("account {0}: {1}")]
    Key(AccountId, KeyError),
    #[error("account {0} is listed twice")]
    Repeated(AccountId),
    #[error("the balances add up to more than {}", u64::MAX)]
    Supply,
    #[error("the accounts are not those that genesis names")]
    NotOfGenesis,
}

/// Checks the first accounts, and gives what genesis holds of them.
pub fn allocation(
    accounts: impl IntoIterator<Item = (Keys, Amount)>,
) -> Result<Allocation, AllocationError> {
    let accounts = Accounts::first(accounts)?;
    let weakness = |&number: &u32| {
        let record = accounts.record(number);
        let error = record.keys.expand().check(ProtocolVersion::newest()).err()?;
        Some(AllocationError::Key(record.posting.account, error))
    };
    let numbers = Vec::from_iter(0..accounts.records.len());
    let first_weak = |some: &[u32]| some.iter().find_map(weakness).into_iter().collect();
    let weak = parallel::flat_map(&numbers, ITEMS_A_JOB, first_weak);
    weak.into_iter().next().map_or_else(|| Ok(accounts.allocation()), Err)
}

/// The root that genesis holds.
pub(crate) fn allocation_root(tree_root: Hash, key_widths: Hash) -> Hash {
    Hash::of(Domain::new("keyturn/1/allocation"), &(tree_root, key_widths))
}

impl Accounts {
    pub fn first(
        accounts: impl IntoIterator<Item = (Keys, Amount)>,
    ) -> Result<Self, AllocationError> {
        let record = |(keys, balance): (Keys, _)| {
            let keys = keys.into();
            let compact = AccountKeys::new(&keys).ok_or(AllocationError::NoKeys)?;
            Ok(Record::new(AccountId::of_owner(&keys), compact, balance))
        };
        let records: Pages = accounts.into_iter().map(record).collect::<Result<_, _>>()?;
        let mut widths = KeyWidths::default();
        (0..).zip(records.iter()).for_each(|(number, record)| widths.note(number, record.keys));
        let tree = AccountTree::over(&records, &widths);
        Self::new(records, tree, widths)
    }

    pub fn allocation(&self) -> Allocation {
        Allocation {
            count: self.records.len().into(),
            supply: self.supply(),
            root: allocation_root(self.tree.root(), self.widths.digest()),
        }
    }
}
