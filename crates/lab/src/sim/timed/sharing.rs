//! Executes each block once for all machines, and charges each of them for it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keyturn_crypto::Suite;
use keyturn_ledger::Execution;
use keyturn_ledger::simulation::{ExecutionKey, Hooks, hook_this_thread};
use parking_lot::Mutex;

use crate::sim::costs;

/// Machines are seldom further apart than this many executions, and then they execute anew.
const KEPT: usize = 16;

/// The newest executions, each with what it cost, and how many are kept.
#[derive(Default)]
pub struct Executions(Mutex<VecDeque<(ExecutionKey, Arc<Execution>, Duration)>>, usize);

impl Executions {
    /// Long keys point into one machine's files, so executions that hold them are not shared.
    pub fn of_accounts_with(suite: Suite) -> Self {
        Self(Mutex::default(), if suite == Suite::CLASSICAL { KEPT } else { 0 })
    }
}

thread_local! {
    static SHARED: RefCell<Arc<Executions>> = RefCell::default();
}

pub fn share_on_this_thread(executions: &Arc<Executions>) {
    SHARED.set(executions.clone());
    let count_payments = |payments| costs::charge(costs::PAYMENT * payments as u32);
    hook_this_thread(Some(Hooks { count_payments, share }));
}

fn share(key: ExecutionKey, execute: &dyn Fn() -> Execution) -> Execution {
    let executions = SHARED.with_borrow(Arc::clone);
    let known = executions.0.lock().iter().find(|(known, ..)| *known == key).cloned();
    let (_, execution, cost) = known.unwrap_or_else(|| {
        let earlier = costs::take_charges();
        let execution = execute();
        let bytes = super::wire::length(&*execution.body);
        let entry = (key, Arc::new(execution), costs::take_charges() + costs::BLOCK.of(bytes));
        costs::charge(earlier);
        let mut kept = executions.0.lock();
        kept.push_front(entry.clone());
        kept.truncate(executions.1);
        entry
    });
    costs::charge(cost);
    Execution::clone(&execution)
}
