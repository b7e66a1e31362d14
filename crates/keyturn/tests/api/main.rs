//! The HTTP API, on real processes. Every JSON answer is held against the node's own OpenAPI.

mod abuse;
mod browser;
mod bulks;
mod closed;
mod crowds;
mod current;
mod deploy;
mod floods;
mod followers;
mod harness;
mod interbank;
mod lagging;
mod monitoring;
mod page;
mod page_of_proposals;
#[path = "../shared/programs.rs"]
mod programs;
mod reading;
mod references;
#[path = "../shared/scratch.rs"]
mod scratch;
mod sent;
mod sickness;
mod signatures;
mod statements;
mod submitting;
