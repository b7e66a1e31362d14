//! Audits of archives whose blocks a real ledger executed.

mod damage;
mod dependencies;
mod depths;
mod golden;
mod ranges;
mod support;
