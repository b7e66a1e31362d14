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
}

pub type Notify<'a> = &'a (dyn Fn(Notice) + Sync);
