//! Owns the ledger and the chain: executes proposals, commits blocks and catches up.
