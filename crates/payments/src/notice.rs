//! What long work tells its caller on the way.

use keyturn_chain::AccountId;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Notice {
    /// A node has answered, so the work is not stuck.
    Progress,
    /// One more row has ended.
    Ended { done: usize, rows: usize },
    /// A row pays this account, which cannot spend the money until it is granted new keys.
    FrozenReceiver(AccountId),
    /// For this cause, no copy of the file is kept that later files could be compared with.
    NoCopy(String),
    /// The file was to be compared with a part of the statement that is pruned, or too long.
    PartlyCompared,
}

pub type Notify<'a> = &'a (dyn Fn(Notice) + Sync);
