//! Lets the simulator count what execution costs, and execute a block once for all its machines.
//!
//! A node sets no hooks, and then this does nothing.

use std::cell::Cell;

use keyturn_chain::Round;
use keyturn_crypto::Hash;

use crate::Execution;

/// All that an execution depends on, but for the proposer's clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ExecutionKey {
    pub state_root: Hash,
    pub round: Round,
    pub batches: Hash,
}

#[derive(Clone, Copy)]
pub struct Hooks {
    /// Is told how many payments go through execution, in a new block or a replayed one.
    pub count_payments: fn(usize),
    /// Returns what `execute` gives, or what it gave earlier for the same key.
    pub share: fn(ExecutionKey, execute: &dyn Fn() -> Execution) -> Execution,
}

thread_local! {
    static HOOKS: Cell<Option<Hooks>> = const { Cell::new(None) };
}

/// Sets or clears the hooks of the calling thread alone.
pub fn hook_this_thread(hooks: Option<Hooks>) {
    HOOKS.set(hooks);
}

pub(crate) fn hooks() -> Option<Hooks> {
    HOOKS.get()
}
