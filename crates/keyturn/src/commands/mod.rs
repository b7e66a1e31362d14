//! One module for each group of commands.

pub(crate) mod account;
mod asked;
mod audit;
mod certify;
mod checkpoint;
mod completions;
mod demo;
mod gateway;
mod genesis;
mod hold;
mod homes;
mod init;
mod joint;
mod key;
mod light;
mod load;
mod localnet;
mod logs;
mod member;
mod message;
mod node;
mod pass;
mod pay;
mod payment;
mod reader;
mod receipt;
mod record;
mod rekeyed;
mod restore;
mod resume;
mod schedule;
mod sending;
mod signer;
mod status;
mod terms;
mod transfer;
mod unfinished;
mod upgrade_check;

use crate::failure::Result;
use crate::output::Report;
pub use crate::running::{block_on, interruptible};

/// A settlement network whose validators change signature scheme while the chain runs
#[derive(Debug, clap::Parser)]
#[command(name = "keyturn", version)]
pub enum Command {
    /// Start a network, settle transfers through both migrations, audit it, and clean up
    Demo(demo::Args),
    /// Run a test network on this machine
    #[command(subcommand)]
    Localnet(localnet::Command),
    /// Run one node in the foreground
    Node(node::Run),
    /// Say whether the chain has halted, for how long, and whose votes are missing and why
    Status(status::Args),
    /// Say whether nodes of release 0.4.1 may be upgraded to this release, and if not, what to do first
    UpgradeCheck(upgrade_check::Args),
    /// Keep a validator's keys in a process of their own, in files or a PKCS#11 token
    Signer(signer::Args),
    /// Let a node vote that is held back in a halt, though it may have forgotten votes. This can fork the chain
    Resume(resume::Args),
    /// Bring a signing record to another machine or disk, so that its node is not held back there
    #[command(subcommand)]
    Record(record::Command),
    /// Pay an account, and wait for the verified receipt
    Transfer(transfer::Args),
    /// Pay a CSV file of transfers. It is safe to run again
    Pay(pay::Args),
    /// Pay in three steps, with the keys on a machine that has no network
    #[command(subcommand)]
    Payment(payment::Command),
    /// Serve one account to a bank's own systems, which pay and read through it in plain HTTP
    Gateway(gateway::Args),
    /// Set a bank up to send ISO 20022 messages
    #[command(subcommand)]
    Member(member::Command),
    /// Check a message that a bank has disclosed
    #[command(subcommand)]
    Message(message::Command),
    /// Make, open and rekey accounts, and prove balances and statements
    #[command(subcommand)]
    Account(account::Command),
    /// Accept, decline and look up money that is reserved by `transfer --hold`
    #[command(subcommand)]
    Hold(hold::Command),
    /// Settle payments among several accounts together, or not at all
    #[command(subcommand)]
    Terms(terms::Command),
    /// Look up receipts, and check them offline
    #[command(subcommand)]
    Receipt(receipt::Command),
    /// Verify the newest block of every node, and check that all hold one history
    Light(light::Args),
    /// Take checkpoints, and prove old blocks and transfers against them
    #[command(subcommand)]
    Checkpoint(checkpoint::Command),
    /// Send a test network open-loop load, and verify every receipt
    Load(load::Args),
    /// Verify history from genesis, read from a node or an archive
    Audit(audit::AuditArgs),
    /// Join the reports of ranges that were audited apart, and check that they meet
    AuditJoin(audit::JoinArgs),
    /// Copy a node's history into an archive, which `audit` reads with no node
    Export(audit::ExportArgs),
    /// Fill a new or wiped node's data directory from an archive, with no peer
    Restore(restore::Args),
    /// Found a network with other operators
    #[command(subcommand)]
    Genesis(genesis::Command),
    /// Make a home ready for `node`: a founder's, a later validator's or a follower's
    Init(init::Init),
    /// Make keys and a signed descriptor, to be added to a running network by a proposal
    Join(init::Join),
    /// Register, rotate, list and erase a validator's keys
    #[command(subcommand)]
    Key(key::Command),
    /// Propose, approve and follow changes of suite, validators and protocol version
    #[command(subcommand)]
    Schedule(schedule::Command),
    /// Make the keys of someone who may read all of a closed network
    #[command(subcommand)]
    Reader(reader::Command),
    /// Read a closed network where no keys are, or with other programs
    #[command(subcommand)]
    Pass(pass::Command),
    /// Print a shell's completion script
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Demo(args) => args.run(),
            Self::Localnet(command) => command.run(),
            Self::Node(args) => args.run(),
            Self::Status(args) => args.run(),
            Self::UpgradeCheck(args) => args.run(),
            Self::Signer(args) => args.run(),
            Self::Resume(args) => args.run(),
            Self::Record(command) => command.run(),
            Self::Audit(args) => args.run(),
            Self::AuditJoin(args) => args.run(),
            Self::Export(args) => args.run(),
            Self::Restore(args) => args.run(),
            Self::Transfer(args) => args.run(),
            Self::Pay(args) => args.run(),
            Self::Payment(command) => command.run(),
            Self::Gateway(args) => args.run(),
            Self::Member(command) => command.run(),
            Self::Message(command) => command.run(),
            Self::Account(command) => command.run(),
            Self::Hold(command) => command.run(),
            Self::Terms(command) => command.run(),
            Self::Receipt(command) => command.run(),
            Self::Light(args) => args.run(),
            Self::Checkpoint(command) => command.run(),
            Self::Load(args) => args.run(),
            Self::Completions(args) => args.run(),
            Self::Genesis(command) => command.run(),
            Self::Init(args) => args.run(),
            Self::Join(args) => args.run(),
            Self::Key(command) => command.run(),
            Self::Schedule(command) => command.run(),
            Self::Reader(command) => command.run(),
            Self::Pass(command) => command.run(),
        }
    }
}
