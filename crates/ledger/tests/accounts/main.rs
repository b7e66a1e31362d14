//! Transfers, statements and snapshots, through the ledger's public interface.

mod account_rules;
mod bank;
mod bulks;
mod conversion;
mod dated;
mod genesis;
mod joint;
mod lasting;
mod long_orders;
mod lookups;
mod model;
mod once;
mod preparation;
mod quotas;
mod raise;
mod redo;
mod replay;
mod sent;
mod snapshots;
mod specification;
mod statements;
mod threads;
mod transfers;
mod used_keys;
mod verdicts;
mod witnesses;
