//! Banks on a test network: each has a wallet, an agent in the register, a message key and a gateway.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context;
use keyturn_chain::control::Change;
use keyturn_chain::{AccountId, AssetTerms};
use keyturn_client::AccountFile;
use rayon::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use super::killed::await_listening;
use super::process::{last_words, wait};
use super::{Localnet, free_ports};
use crate::failure::{BAD_INPUT, Result, failure};
use crate::files;
use crate::operator::Terms;
use crate::test_accounts::TestAccounts;

const BANKS_FILE: &str = "banks.json";
const PID_FILE: &str = "gateway.pid";

/// What `banks.json` has, beside `network.json`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Banks {
    /// All gateways take the token in this file.
    pub token_file: PathBuf,
    pub banks: Vec<Bank>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Bank {
    pub agent: String,
    pub account: AccountId,
    pub wallet: PathBuf,
    /// Its base URL.
    pub gateway: String,
}

impl Banks {
    /// Their BICs differ in two digits.
    pub const MOST: u16 = 100;

    /// `None` if the network in `dir` has none.
    pub fn read(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(BANKS_FILE);
        let read = path.exists().then(|| files::read_versioned::<Self>(&path, "a list of banks"));
        let Some(Self { mut banks, .. }) = read.transpose()? else { return Ok(None) };
        // As with homes, a copy of a network must not act on the original's.
        banks.iter_mut().enumerate().for_each(|(index, it)| it.wallet = wallet_in(dir, index));
        Ok(Some(Self { token_file: dir.join("token"), banks }))
    }
}

fn wallet_in(dir: &Path, index: usize) -> PathBuf {
    dir.join(format!("bank{index}"))
}

/// The gateway that a test network has started for `wallet`, if that runs. It has the file of its id as its
/// input, and so holds the lock on that for as long as it lives.
pub fn running_gateway(wallet: &Path) -> Option<Pid> {
    let path = wallet.join(PID_FILE);
    File::open(&path).ok()?.try_lock_shared().err()?;
    Pid::from_raw(fs::read_to_string(path).ok()?.parse().ok()?)
}

impl Localnet {
    /// Names the first asset EUR, with `test:0` as its issuer, unless it has a code.
    pub async fn name_issuer(&self) -> Result<()> {
        let supply = self.overseen_nodes()?[0].supply().await?;
        if supply.assets.first().is_none_or(|it| it.code.is_none()) {
            let issuer = TestAccounts::read(&self.dir)?.id(0);
            let terms = AssetTerms { code: "EUR".parse()?, decimals: 2, issuer };
            self.enact(Change::NameAsset(terms), Terms::default()).await?;
        }
        Ok(())
    }

    /// Takes the issuer's and each bank's steps. Every one is safe to take again, and `banks.json` comes last.
    pub fn found_banks(&self, count: u16, first_port: Option<u16>) -> Result<Banks> {
        let funded = self.genesis()?.accounts;
        if funded.count <= count.into() {
            return Err(failure(BAD_INPUT, "--accounts must be above --banks"));
        }
        let first_port = first_port.map_or_else(|| free_ports(count), Ok)?;
        let half = (funded.supply.0 / funded.count / 2).to_string();
        let found = |index: u16| {
            let (wallet, agent) =
                (wallet_in(&self.dir, index.into()), format!("BANKDE{index:02}XXX"));
            let (name, funder) = (format!("bank{index}"), format!("test:{}", index + 1));
            if !wallet.exists() {
                self.run(&["account", "new", &name])?;
            }
            if self.run(&["account", "show", &name]).is_err() {
                self.run(&["account", "open", &name, "--from", &funder, "--amount", &half])?;
            }
            self.run(&["member", "add", &name, "--agent", &agent, "--from", "test:0"])?;
            self.run(&["member", "key", "--from", &name])?;
            let port = first_port.checked_add(index).context("--gateway-port is too high")?;
            let account = AccountFile::read(&wallet)?.id;
            Ok(Bank { agent, account, wallet, gateway: format!("http://127.0.0.1:{port}") })
        };
        let banks = (0..count).into_par_iter().map(found).collect::<Result<_>>()?;
        self.run(&["member", "start", "--from", "test:0"])?;
        let banks = Banks { token_file: self.dir.join("token"), banks };
        files::write_json(&self.dir.join(BANKS_FILE), &files::versioned(&banks))?;
        Ok(banks)
    }

    /// Starts those that are not running, and waits until all listen.
    pub fn start_gateways(&self, Banks { banks, .. }: &Banks) -> Result<()> {
        let deadline = Instant::now() + self.timeout;
        let start = |(index, bank): (usize, &Bank)| {
            if running_gateway(&bank.wallet).is_some() {
                return Ok(());
            }
            let (address, log) = (
                bank.gateway.trim_start_matches("http://"),
                self.dir.join(format!("logs/bank{index}.log")),
            );
            // Another program's answers would pass for its own.
            drop(
                TcpListener::bind(address)
                    .with_context(|| format!("cannot listen on {address}"))?,
            );
            let (lock, out) = (
                File::create(bank.wallet.join(PID_FILE))?,
                File::options().create(true).append(true).open(&log)?,
            );
            lock.lock()?;
            let mut command =
                self.command(&["gateway", "--listen", address, "--token-file", "token"]);
            command.arg("--from").arg(&bank.wallet).process_group(0);
            let mut child = command.stdin(lock).stdout(out.try_clone()?).stderr(out).spawn()?;
            drop(command);
            fs::write(bank.wallet.join(PID_FILE), child.id().to_string())?;
            let name = format!("the gateway of {}", bank.agent);
            await_listening(&mut child, (&name, address), deadline, || last_words(&name, &log))
        };
        banks.par_iter().enumerate().try_for_each(start)
    }

    /// A gateway keeps nothing, so it is simply killed.
    pub fn kill_gateways(&self) -> Result<()> {
        let deadline = Instant::now() + self.timeout;
        for Bank { wallet, agent, .. } in
            Banks::read(&self.dir)?.map(|it| it.banks).unwrap_or_default()
        {
            if running_gateway(&wallet).is_some_and(|pid| kill_process(pid, Signal::KILL).is_ok()) {
                let name = format!("the gateway of {agent}");
                wait(&name, "exit", deadline, || Ok(running_gateway(&wallet).is_none()))?;
            }
        }
        Ok(())
    }
}
