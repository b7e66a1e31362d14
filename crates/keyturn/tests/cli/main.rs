//! The `keyturn` binary as users run it, against real networks on this machine.

mod acceptance;
mod addresses;
mod anchors;
mod approvals;
mod archives;
mod atomic;
mod auditing;
mod ceremony;
mod clearing;
mod copied_records;
mod current_state;
mod dates;
mod demo;
mod deployed;
mod docs;
mod equivocation;
mod failover;
mod following;
mod foresight;
mod forgery;
mod full_disk;
#[cfg(feature = "protocol-2")]
mod gateway;
mod giving_up;
#[cfg(feature = "protocol-2")]
mod going_back;
mod golden;
#[cfg(feature = "protocol-2")]
mod guarded;
mod halted;
#[cfg(feature = "protocol-2")]
mod hindrances;
mod histories;
mod history;
mod hostile;
mod imported_keys;
mod keys;
mod load;
mod localnet;
#[cfg(feature = "protocol-2")]
mod members;
mod newcomers;
mod node;
mod offline;
mod old_client;
mod one_node;
mod operators;
mod outages;
mod paying;
mod paying_once;
mod peer;
mod platforms;
mod proxied;
mod purposes;
mod readiness;
mod receipts;
#[cfg(feature = "protocol-2")]
mod reference;
mod relay;
mod replaced_keys;
mod restarts;
mod retirement;
mod schedule;
#[path = "../shared/scratch.rs"]
mod scratch;
mod seats;
mod services;
mod signer;
mod signer_floods;
mod support;
mod token;
#[cfg(feature = "protocol-2")]
mod upgrade;
#[cfg(feature = "protocol-2")]
mod upgrade_from_0_4;
mod verdicts;
mod version_3;
#[cfg(feature = "protocol-2")]
mod version_4;
#[cfg(feature = "protocol-2")]
mod version_5;
mod wallets;
