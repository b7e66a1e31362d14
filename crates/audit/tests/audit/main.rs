//! Audits of archives whose blocks a real ledger executed.

mod damage;
mod depths;
mod support;
