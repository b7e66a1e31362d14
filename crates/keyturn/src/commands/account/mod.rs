//! `keyturn account`.

mod follow;
pub mod joint;
mod keys;
mod lines;
mod prepared;
mod statement;
mod stream;

use std::fmt::Write;
use std::path::PathBuf;

use keyturn_chain::{AccountKind, Action, Amount};
use keyturn_client::{AccountFile, Wallet};
use keyturn_crypto::Suite;
use keyturn_payments::{is_classical, is_frozen};
use serde_json::json;

pub(super) use self::keys::report_change_of_keys;
use super::signer::Token;
use super::transfer::Sending;
use crate::failure::{BAD_INPUT, Result, WithCode};
use crate::output::Report;
use crate::party::Party;
use crate::period::format_time;
use crate::source::{Source, verified_report};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a wallet with new keys, or an account of several holders. It asks no node
    New {
        /// The directory to make
        wallet: PathBuf,
        /// The suite of its keys: classical, hybrid, lattice, or schemes joined by +
        #[arg(long, default_value = "hybrid")]
        suite: Suite,
        /// Make a dated account, whose references the chain does not keep. Its payments need
        /// --created, and it needs protocol version 5
        #[arg(long)]
        dated: bool,
        #[command(flatten)]
        token: Token,
        #[command(flatten)]
        holders: joint::Holders,
    },
    /// Open a new account on the chain, with a first payment from an existing one
    Open(Open),
    /// Show an account's balance and keys, with their proof checked
    Show {
        /// An account id, a wallet, an account file, or test:N
        account: Party,
        #[command(flatten)]
        source: Source,
    },
    /// Replace an account's keys with new ones of any suite. Its id stays
    Rekey(keys::Rekey),
    /// Make new keys for a frozen account, and the row that asks the operators to grant them
    Replace(keys::Replace),
    /// Give a frozen account the keys that a proposal has granted it
    Claim(keys::Claim),
    /// List an account's entries in a range of heights or dates, proved complete
    Statement(statement::Args),
    /// List the payments that an account receives, verified, as they commit
    Follow(follow::Args),
    /// Report how much money rests on each suite of keys
    Supply(Source),
}

#[derive(Debug, clap::Args)]
pub struct Open {
    /// The new wallet, or a copy of its account.json
    account: PathBuf,
    /// The account that pays: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// The first balance
    #[arg(long)]
    amount: Amount,
    #[command(flatten)]
    sending: Sending,
    #[command(flatten)]
    source: Source,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        let kind = |dated| if dated { AccountKind::Dated } else { AccountKind::Lasting };
        match self {
            Self::New { wallet, holders, dated, .. } if holders.are_given() => {
                holders.create(&wallet, kind(dated))
            }
            Self::New { wallet, suite, token, dated, .. } => {
                let wallet = match token.settings()? {
                    Some(token) => Wallet::create_with(&wallet, kind(dated), || {
                        token.generate(&wallet, suite).code(BAD_INPUT)
                    })?,
                    None => Wallet::create_of_kind(&wallet, kind(dated), suite)?,
                };
                let (id, file) = (wallet.id, wallet.account_file());
                let file = file.to_string_lossy();
                let next = format!(
                    "A funded account opens it with `keyturn account open`, from the public file {file}"
                );
                let text = format!(
                    "account {id}, with {suite} keys\nBack up the wallet: its keys are the only way to its money\n{next}"
                );
                Ok(Report::new(&json!({"id": id, "suite": suite, "file": file}), text))
            }
            Self::Open(open) => open.run(),
            Self::Show { account, source } => show(&account, &source),
            Self::Rekey(rekey) => rekey.run(),
            Self::Replace(args) => args.run(),
            Self::Claim(args) => args.run(),
            Self::Statement(args) => args.run(),
            Self::Follow(args) => args.run(),
            Self::Supply(source) => supply(&source),
        }
    }
}

impl Open {
    fn run(self) -> Result<Report> {
        let file = AccountFile::read(&self.account)?;
        let (id, kind, keys) = (file.id, file.kind(), file.keys);
        let replaced = AccountFile::read_for_new_use(&self.account).err();
        // Sole keys that were replaced on this network have their account already.
        if keys.sole().is_none() || replaced.is_some() {
            self.source.run("the holders' accounts", async |light| {
                let checked = match replaced {
                    Some(error) => Err(error),
                    None => keyturn_client::require_unreplaced(&light, &keys).await,
                };
                // An account that exists gets nothing new by an opening, which may be a repeat.
                if checked.is_err() && light.account(id).await.is_ok() {
                    return Ok(());
                }
                Ok(checked?)
            })?;
        }
        self.sending.run(
            &self.source,
            &self.from,
            Action::Open { keys, amount: self.amount, kind, asset: None },
        )
    }
}

fn show(account: &Party, source: &Source) -> Result<Report> {
    let id = account.id(&source.roots)?;
    source.run("the account", async |light| {
        let (account, header) = light.account_with_block(id).await?;
        let (height, time) = (header.height, header.time_ms);
        let (balance, entries) = (account.posting.balance, account.posting.entries);
        let suite = account.keys.suite().expect("the ledger gives every account keys");
        let kind = account.standing.kind();
        let dated = if kind == AccountKind::Dated { ", dated" } else { "" };
        let frozen = is_frozen(&light, &account).await?;
        let (holders, threshold) = (joint::names(&account.keys), account.keys.threshold());
        let joint = joint::describe(&account.keys).map(|it| format!("\nholders  {it}")).unwrap_or_default();
        let fields = json!({"id": id, "kind": kind, "balance": balance, "height": height, "time": time, "suite": suite, "entries": entries, "frozen": frozen, "frozen_proved": !is_classical(&account), "threshold": threshold, "holders": holders});
        let state = match (frozen, is_classical(&account)) {
            (true, _) => "\nfrozen   yes, by the nodes' word, with no proof: it receives, but cannot pay or rekey",
            (false, true) => "\nfrozen   no, by the nodes' word, with no proof",
            (false, false) => "",
        };
        let text = format!("account  {id}{dated}\nbalance  {balance}\nkeys     {suite}{joint}{state}\nentries  {entries}\nproved at height {height}, of {}", format_time(time));
        Ok(verified_report(light.checkpoint(), fields, text))
    })
}

fn supply(source: &Source) -> Result<Report> {
    let supply = source.run("the supply", async |light| Ok(light.supply().await?))?;
    let mut text = format!("{:<28} {:>12} {:>22}\n", "keys", "accounts", "balance");
    for holding in &supply.suites {
        writeln!(text, "{:<28} {:>12} {:>22}", holding.suite, holding.accounts, holding.balance)?;
    }
    let (classical, total, height) = (supply.classical, supply.total, supply.height);
    let percent = 100.0 * classical.0 as f64 / total.0.max(1) as f64;
    writeln!(
        text,
        "{classical} of {total} ({percent:.1}%) rests on classical keys at height {height}"
    )?;
    Ok(Report::new(&supply, text + "This is one node's word, with no proof."))
}
