//! `keyturn account`.

mod follow;
mod issuing;
mod keys;
mod lines;
pub mod prepared;
mod statement;
mod stream;

use std::fmt::Write;
use std::path::PathBuf;

use keyturn_api::AssetRecord;
use keyturn_chain::{
    AccountKind, Action, Amount, Asset, AssetCode, AssetId, AssetTerms, Suspension,
};
use keyturn_client::{AccountFile, Wallet};
use keyturn_crypto::Suite;
use keyturn_payments::{can_freeze, is_frozen};
use serde_json::json;

use super::joint;
use super::payment::Acting;
use super::signer::Token;
use crate::exposure::Exposure;
use crate::failure::{BAD_INPUT, Result, WithCode};
use crate::output::{Report, progress};
use crate::party::Party;
use crate::period::format_time;
use crate::source::{Source, verified_report};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a wallet with new keys, or an account of several holders. Only --asset asks a node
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
        /// The code of the account's asset, such as USD [default: the network's first asset]
        #[arg(long, value_name = "CODE")]
        asset: Option<AssetCode>,
        #[command(flatten)]
        token: Token,
        #[command(flatten)]
        holders: joint::Holders,
        #[command(flatten)]
        source: Source,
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
    /// As an asset's issuer, create money in the issuer's own account
    Issue(issuing::Supplying),
    /// As an asset's issuer, destroy money of the issuer's own account
    Redeem(issuing::Supplying),
    /// As an asset's issuer, stop an account's debits and credits from the next block on
    Suspend {
        /// Stop only these, and allow the others
        #[arg(long)]
        only: Option<issuing::Direction>,
        #[command(flatten)]
        suspending: issuing::Suspending,
    },
    /// Lift an account's suspension
    Reinstate(issuing::Suspending),
    /// As an asset's issuer, freeze an account whose wallet is stolen, until a grant gives it new keys
    Lock(issuing::Suspending),
    /// Lift a lock that was a mistake. The old keys then sign again, and what they have signed can take
    /// effect
    Unlock(issuing::Suspending),
    /// Report each asset's supply, and how much money rests on each suite of keys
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
    acting: Acting,
    #[command(flatten)]
    source: Source,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::New { wallet, suite, dated, asset, token, holders, source } => {
                let kind = if dated { AccountKind::Dated } else { AccountKind::Lasting };
                let kind = (kind, code_in_ids(asset, &source)?);
                if holders.are_given() {
                    return holders.create(&wallet, kind);
                }
                let wallet = match token.settings()? {
                    Some(token) => Wallet::create_with(&wallet, kind, || {
                        token.generate(&wallet, suite).code(BAD_INPUT)
                    })?,
                    None => Wallet::create_of_kind(&wallet, kind, suite)?,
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
            Self::Issue(args) => args.run(|amount| Action::Issue { amount }),
            Self::Redeem(args) => args.run(|amount| Action::Redeem { amount }),
            Self::Suspend { only, suspending } => {
                suspending.run(only.map_or(Suspension::Both, Into::into))
            }
            Self::Reinstate(suspending) => suspending.run(Suspension::None),
            Self::Lock(locking) => locking.lock(true),
            Self::Unlock(locking) => locking.lock(false),
            Self::Supply(source) => supply(&source),
        }
    }
}

impl Open {
    fn run(self) -> Result<Report> {
        let file = AccountFile::read(&self.account)?;
        let (id, kind, keys) = (file.id, file.kind(), file.keys);
        let replaced = AccountFile::read_for_new_use(&self.account).err();
        if keys.sole().is_none() || replaced.is_some() {
            // A closed network answers only with the opener's pass.
            self.from.id(&self.source.roots)?;
            self.source.run("the holders' accounts", async |light| match replaced {
                // The opening may be a repeat.
                Some(_) if light.is_surely_open(id).await => Ok(()),
                Some(error) => Err(error.into()),
                None => Ok(light.require_fit_to_open(id, &keys).await?),
            })?;
        }
        self.acting.run(
            &self.source,
            &self.from,
            Action::Open { keys, amount: self.amount, kind, asset: file.asset },
        )
    }
}

/// The ids of the first asset's accounts cover no code, and only the network knows which asset that is.
fn code_in_ids(code: Option<AssetCode>, source: &Source) -> Result<Option<AssetCode>> {
    let Some(code) = code else { return Ok(None) };
    if !source.roots.is_given() {
        progress(format_args!("no network is named, so {code} is taken not to be its first asset"));
        return Ok(Some(code));
    }
    let first = source.run("the assets", async |light| {
        light.tip().await?;
        Ok(light.asset_terms(AssetId::FIRST).await?)
    })?;
    Ok(Some(code).filter(|code| first.is_none_or(|first| first.code != *code)))
}

/// An amount in the smallest unit, and then as people write it if its asset has `terms`.
pub fn in_asset(Amount(amount): Amount, terms: Option<AssetTerms>) -> String {
    match terms {
        None => amount.to_string(),
        Some(AssetTerms { code, decimals: 0, .. }) => format!("{amount} {code}"),
        Some(AssetTerms { code, decimals, .. }) => {
            let (unit, width) = (10_u64.pow(decimals.into()), usize::from(decimals));
            format!("{amount} ({}.{:0width$} {code})", amount / unit, amount % unit)
        }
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
        let terms = light.asset_terms(account.standing.asset()).await?;
        let (held, suspension) = (account.standing.held(), account.standing.suspension());
        let is_locked = account.standing.is_locked();
        let is_suspended = suspension != Suspension::None;
        let mut money = in_asset(balance, terms);
        money.extend((held.0 > 0).then(|| format!("\nheld     {}", in_asset(held, terms))));
        money.extend(is_suspended.then(|| format!("\nsuspended: its issuer has stopped {suspension}")));
        let fields = json!({"id": id, "kind": kind, "balance": balance, "held": held,
            "asset": terms.map(|it| it.code), "decimals": terms.map(|it| it.decimals),
            "suspended": is_suspended, "suspension": suspension,
            "height": height, "time": time, "suite": suite, "entries": entries, "frozen": frozen, "frozen_proved": is_locked || !can_freeze(&light, &account), "locked": is_locked, "threshold": threshold, "holders": holders});
        let state = match (frozen, can_freeze(&light, &account)) {
            _ if is_locked => "\nlocked   by its issuer: it receives, but cannot pay or rekey",
            (true, _) => "\nfrozen   yes, by the nodes' word, with no proof: it receives, but cannot pay or rekey",
            (false, true) => "\nfrozen   no, by the nodes' word, with no proof",
            (false, false) => "",
        };
        let text = format!("account  {id}{dated}\nbalance  {money}\nkeys     {suite}{joint}{state}\nentries  {entries}\nproved at height {height}, of {}", format_time(time));
        Ok(verified_report(light.checkpoint_status(), fields, text))
    })
}

fn supply(source: &Source) -> Result<Report> {
    let (mut supply, proved, retired) = source.run("the supply", async |light| {
        Ok((light.supply().await?, light.assets().await?, light.retired()))
    })?;
    let said = std::mem::take(&mut supply.assets);
    let suites = |id: AssetId| said.get(id.index()).into_iter().flat_map(|asset| &asset.suites);
    supply.assets = AssetRecord::all(proved.clone(), |id| {
        suites(id).map(|it| (it.suite, it.accounts, it.balance))
    });
    (supply.proof, supply.header) = (None, None);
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
    if supply.assets.len() > 1 {
        text += "Those balances are of the first asset alone.\n";
    }
    for AssetRecord { code, supply, suites, .. } in supply.assets.iter().skip(1) {
        let code = code.as_ref().map_or("", |it| it.as_str());
        writeln!(text, "{:<28} {:>12} {:>22}", "keys", "accounts", format!("balance in {code}"))?;
        for it in suites {
            writeln!(text, "{:<28} {:>12} {:>22}", it.suite, it.accounts, it.balance)?;
        }
        let weak = suites.iter().filter(|it| it.suite.strength() == 0);
        let weak = weak.map(|it| it.balance.0).fold(0, u64::saturating_add);
        writeln!(text, "{weak} of {code}'s {supply} rests on classical keys")?;
    }
    if !retired.is_empty() {
        let weak = Exposure::with_a_holder(&supply, |suite| suite.strength_without(&retired) == 0);
        writeln!(text, "A holder has only classical or retired keys in {weak}")?;
    }
    text += "This is one node's word, with no proof.";
    for Asset { terms, supply } in proved {
        let said = |it: AssetTerms| {
            format!(
                "\nA supply of {} is proved, with the issuer {}",
                in_asset(supply, terms),
                it.issuer
            )
        };
        text.extend(terms.map(said));
    }
    Ok(Report::new(&supply, text))
}
