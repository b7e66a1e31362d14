//! What a client's daily work costs on the old chain.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::ensure;
use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use keyturn::output::progress;
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::{AccountId, Action, Amount, Checkpoint, Outcome, Reference, encode};
use keyturn_client::{
    AccountFile, Client, Light, Options, Paid, Payer, Payment, Teller, Together, Wallet,
};
use keyturn_crypto::Suite;
use serde::Serialize;

use super::byte_counter::ByteCounter;
use super::program::{Program, Task};

/// As many as a careful user names.
const NAMED_NODES: usize = 4;
/// The payments that are held in memory at a time while the statement is filled.
const FILL_PAYMENTS: u64 = 250_000;

#[derive(Debug, clap::Args)]
pub struct ClientArgs {
    /// The entries of the account that the clients pay from. Each takes 190 bytes on every node
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    entries: u64,
    /// Also measure the Python client, with this interpreter, which has the package
    #[arg(long, value_name = "PROGRAM")]
    python: Option<PathBuf>,
}

#[derive(Debug, Serialize)]
pub struct Figures {
    entries: u64,
    /// The evidence of a recent block. Each of the costs holds at least one.
    certificate_bytes: usize,
    certificate_signers: usize,
    /// By names such as `python_next_payment`.
    #[serde(flatten)]
    costs: BTreeMap<String, Cost>,
}

/// Of a whole run of a program that names four nodes.
#[derive(Debug, Serialize)]
struct Cost {
    bytes_received: u64,
    seconds: f64,
}

impl ClientArgs {
    pub async fn measure(&self, nodes: &Localnet, checkpoint: Checkpoint) -> Result<Figures> {
        let apis = &nodes.network.apis()[..NAMED_NODES];
        let options = Options { anchors: None, ..Options::default() };
        let light = Light::with_options(nodes.genesis()?, Some(checkpoint), apis, options)?;
        let wallet = &nodes.dir.join("wallet");
        self.open_and_fill(wallet, &TestAccounts::read(&nodes.dir)?, &light).await?;
        let evidence = nodes.node(0)?.evidence(light.tip().await?.height).await?;

        let address = |api: &String| api.trim_start_matches("http://").parse();
        let addresses = apis.iter().map(address).collect::<Result<Vec<SocketAddr>, _>>()?;
        let programs = [Program::CommandLine(nodes.binary.clone()), Program::Rust];
        let mut costs = BTreeMap::new();
        for program in programs.into_iter().chain(self.python.clone().map(Program::Python)) {
            let [old, new] = ["old", "new"].map(|age| nodes.dir.join(age).join(program.name()));
            let [first, next] = ["first", "next"].map(|it| format!("{it}-{}", program.name()));
            forget_what_was_read(wallet)?;
            for (name, state, checkpoint, reference) in [
                ("balance_from_genesis", &old, None, None),
                ("balance_from_anchor", &old, None, None),
                ("balance_from_checkpoint", &new, Some(checkpoint), None),
                ("first_payment", &old, None, Some(&*first)),
                ("next_payment", &old, None, Some(&*next)),
            ] {
                let (counter, started) = (ByteCounter::start(&addresses).await?, Instant::now());
                let (genesis, nodes) = (&nodes.network.genesis, &counter.urls);
                program.run(&Task { genesis, nodes, checkpoint, state, wallet, reference }).await?;
                let cost = Cost {
                    bytes_received: counter.bytes(),
                    seconds: started.elapsed().as_secs_f64(),
                };
                progress(format_args!("{} {name}: {cost:?}", program.name()));
                costs.insert(format!("{}_{name}", program.name()), cost);
            }
        }
        Ok(Figures {
            entries: self.entries,
            certificate_bytes: encode(&evidence).len(),
            certificate_signers: evidence.certificate.signers.len(),
            costs,
        })
    }

    /// Makes a lattice wallet whose statement has `entries` payments of its own.
    async fn open_and_fill(&self, path: &Path, funded: &TestAccounts, light: &Light) -> Result<()> {
        let (wallet, client) =
            (Wallet::create(path, Suite::LATTICE)?, Client::start(light.clone()));
        let funder = Payer::new(funded.id(0), funded.signer(0));
        let amount = Amount(self.entries + 1);
        pay(&client, &funder, [Action::open(AccountFile::read(path)?.keys, amount)]).await?;
        let (payer, receiver): (_, AccountId) = (wallet.payer(light).await?, funder.account);
        for done in (0..self.entries).step_by(FILL_PAYMENTS as usize) {
            progress(format_args!("{done} of {} entries made", self.entries));
            let count = FILL_PAYMENTS.min(self.entries - done);
            let payments = (0..count).map(|_| Action::Pay { receiver, amount: Amount(1) });
            pay(&client, &payer, payments).await?;
        }
        Ok(())
    }
}

async fn pay(
    client: &Client,
    payer: &Payer,
    actions: impl IntoIterator<Item = Action>,
) -> Result<()> {
    let payment = |action| Payment::new(Reference(rand::random()), action);
    let payments: Vec<_> = actions.into_iter().map(payment).collect();
    for paid in
        Teller::of_payer(client, payer.clone()).pay(&payments, Together::Alone.into()).await?
    {
        let is_settled = matches!(&paid, Paid::Now(record) if record.outcome == Outcome::Settled);
        ensure!(is_settled, "a payment was not settled: {paid:?}");
    }
    Ok(())
}

/// Leaves a wallet only its account file and its keys.
fn forget_what_was_read(wallet: &Path) -> Result<()> {
    for entry in fs::read_dir(wallet)? {
        match entry?.path() {
            path if path.ends_with("keys") || path.ends_with("account.json") => {}
            path if path.is_dir() => fs::remove_dir_all(path)?,
            path => fs::remove_file(path)?,
        }
    }
    Ok(())
}
