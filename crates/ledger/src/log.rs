//! What a state holds of the log of lasting references: enough to append, and to give its root.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::merkle::{self, Frontier};
use keyturn_chain::{
    AccountId, Body, Fact, Height, LogEntry, LogKey, LogProof, LogSummary, Order, Place, Reference,
    Transfer,
};
use keyturn_crypto::{Hash, Rule};

use crate::{State, parallel};

/// The entries themselves are in no state and no snapshot.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Log {
    /// The first height of protocol version 5.
    pub since: Height,
    pub frontier: Frontier,
}

impl Log {
    pub fn summary(&self) -> LogSummary {
        LogSummary { since: self.since, size: self.frontier.size(), root: self.frontier.root() }
    }
}

impl State {
    /// `None` until a block of protocol version 5 has been applied.
    pub fn log(&self) -> Option<&Log> {
        self.log.as_ref()
    }

    /// `None` if `sender` has no account.
    pub fn log_key(&self, sender: &AccountId, reference: &Reference) -> Option<LogKey> {
        Some(LogKey { sender: self.accounts.number(sender)?, reference: *reference })
    }

    /// The key under which the log would have `fact`. `None` if its sender has no account.
    pub fn key_of_fact(&self, fact: &Fact) -> Option<LogKey> {
        match fact {
            Fact::Order(order) => self.log_key(&order.sender, &order.reference),
            Fact::End(pledge) => Some(self.log_key(&pledge.sender, &pledge.reference)?.of_end()),
        }
    }

    /// The proof of the entry at `index`, given its `path` in this state's log. `None` if this state has
    /// no such sender.
    pub fn prove_logged(&self, entry: LogEntry, index: u64, path: Vec<Hash>) -> Option<LogProof> {
        let id = self.accounts.records.get(entry.key.sender)?.posting.account;
        Some(LogProof { entry, index, path, sender: self.prove_account(&id)? })
    }

    /// What an earlier block added to the log, so that the log can be rebuilt from bodies. Only the
    /// log's root shows that they were the right ones.
    pub fn logged_by(&self, height: Height, body: &Body) -> Vec<LogEntry> {
        if self.log().is_none_or(|log| height < log.since) {
            return Vec::new();
        }
        let orders = body.transfers.iter().map(|(transfer, _)| &transfer.order);
        let senders = self.accounts.numbers(orders.clone().map(|order| &order.sender));
        let logs_ends = self.registers.summary().is_some_and(|it| height >= it.since);
        let each = (0..).zip(&body.transfers).zip(Order::ids(orders).zip(senders));
        let entries = each.flat_map(
            |((position, &(Transfer { ref order, .. }, outcome)), (transfer, sender))| {
                let key = sender.map(|sender| LogKey { sender, reference: order.reference });
                let own = key.map(|key| LogEntry { key, height, position, transfer, outcome });
                let ended = order.pledge(0).filter(|pledge| {
                    logs_ends && !outcome.is_rejected() && pledge.details.created.is_none()
                });
                let end = ended.and_then(|pledge| {
                    let (place, payer) =
                        (Place { height, position }, self.accounts.number(&pledge.sender)?);
                    Some(LogEntry::of_end(
                        place,
                        (payer, pledge),
                        outcome,
                        order.action.reason_code(),
                    ))
                });
                own.filter(|_| order.is_lasting(0)).into_iter().chain(end)
            },
        );
        entries.collect()
    }

    /// The log once the open height has added `entries`.
    pub(crate) fn log_after(&self, entries: &[LogEntry]) -> Option<Log> {
        self.governance.has(Rule::LastingReferences).then(|| {
            let empty = || Log { since: self.height().next(), frontier: Frontier::default() };
            let mut log = self.log.clone().unwrap_or_else(empty);
            let leaves = |some: &[LogEntry]| merkle::leaves(some);
            log.frontier.push_all(&parallel::flat_map(entries, parallel::ITEMS_A_JOB, leaves));
            log
        })
    }
}
