//! `bench inflate`: gives a new test network a large state, with no blocks that opened its accounts.

use std::fs;
use std::path::PathBuf;

use anyhow::bail;
use keyturn::failure::Result;
use keyturn::files;
use keyturn::localnet::Localnet;
use keyturn::network::GENESIS_FILE;
use keyturn::output::{Report, progress};
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::{Amount, Height};
use keyturn_crypto::{PublicKey, Scheme};
use keyturn_ledger::Generated;
use keyturn_storage::ChainWriter;
use keyturn_store::ChainStore;
use rand::prelude::*;
use serde_json::json;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A test network of one validator that has never run. Its test accounts stay the first ones.
    #[arg(long)]
    dir: PathBuf,
    /// How many accounts it gets in all. The new ones have random public keys, so they cannot pay.
    #[arg(long)]
    accounts: u32,
    /// How many of those have lattice keys. They come last.
    #[arg(long, default_value_t = 0)]
    lattice: u32,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        keyturn_accelerator::install();
        let (nodes, funded) = (Localnet::open(&self.dir)?, TestAccounts::read(&self.dir)?);
        let home = nodes.home(0);
        let (genesis, data) = (home.genesis()?, home.data_dir());
        if nodes.network.validators.len() != 1 || data.join("bodies").exists() {
            bail!("{} must have one validator, which has never run", self.dir.display());
        }
        if funded.count + u64::from(self.lattice) > self.accounts.into() {
            bail!("--accounts must cover --lattice and the {} test accounts", funded.count);
        }
        let balance = Amount(genesis.accounts.supply.0 / funded.count);
        if balance.0.checked_mul(self.accounts.into()).is_none() {
            bail!("the balances would add up to more than {}", u64::MAX);
        }
        let account = |number: u32| {
            if u64::from(number) < funded.count {
                return (funded.signer(number.into()).keys().into(), balance);
            }
            let is_lattice = number >= self.accounts - self.lattice;
            let scheme = if is_lattice { Scheme::ML_DSA_65 } else { Scheme::ED25519 };
            let mut bytes = vec![0; if is_lattice { 1952 } else { 32 }];
            SmallRng::seed_from_u64(number.into()).fill_bytes(&mut bytes);
            (PublicKey { scheme, bytes }.into(), balance)
        };
        progress(format_args!("hashing {} accounts", self.accounts));
        let accounts = Generated::new(self.accounts, account);
        let genesis = accounts.replace_in(genesis);
        files::write_json(&self.dir.join(GENESIS_FILE), &genesis)?;
        home.write_genesis(&genesis)?;

        progress(format_args!("writing them"));
        fs::remove_dir_all(data.join("snapshots"))?;
        let mut store = ChainStore::open(&data, &genesis)?;
        let mut draft = store.draft_snapshot(Height::GENESIS)?;
        let keys = store.key_store();
        accounts.stored_parts(&genesis, &keys).try_for_each(|part| draft.append(&part?))?;
        draft.finish()?;
        super::table(&json!({"accounts": self.accounts, "genesis": genesis.hash()}))
    }
}
