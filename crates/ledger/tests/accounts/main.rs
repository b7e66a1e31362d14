//! Transfers, statements and snapshots, through the ledger's public interface.

mod account_rules;
mod bank;
mod bulks;
mod conversion;
mod genesis;
mod model;
mod preparation;
mod quotas;
mod redo;
mod replay;
mod snapshots;
mod specification;
mod statements;
mod threads;
mod transfers;
mod used_keys;
mod verdicts;
mod witnesses;
