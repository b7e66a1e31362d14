//! Transfers, statements and snapshots, through the ledger's public interface.

mod account_rules;
mod bank;
mod bulks;
mod conversion;
mod genesis;
mod joint;
mod long_orders;
mod model;
mod preparation;
mod quotas;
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
