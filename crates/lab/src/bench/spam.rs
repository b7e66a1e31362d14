//! What one faulty validator's garbage adds to the others' waits, on real processes.
//!
//! The faulty validator's node is an honest one. The garbage comes from a second link with its keys.

use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow};
use keyturn::commands::block_on;
use keyturn::failure::Result;
use keyturn::load::{Load, Monitor, Plan, Step, Summary};
use keyturn::localnet::{Builds, Init, Localnet, Owned};
use keyturn::output::Report;
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::control::Author;
use keyturn_chain::{Amount, Height, ValidatorId};
use keyturn_ledger::State;
use keyturn_mempool::Limits;
use keyturn_mesh::{Credentials, Encoded, Mesh, News};
use keyturn_protocol::{Consensus, Message, To};
use serde::Serialize;

use crate::sim::liar::garbage::{Flood, Garbage, Spammer};
use crate::sim::rng::SimRng;

const LIAR: usize = 0;
const ACCOUNTS: u64 = 10_000;
/// The garbage starts this long after the load, so that its first flood is measured too.
const ONSET: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Each is a process of its own
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=1024))]
    validators: u16,
    /// What the faulty validator sends
    #[arg(long, value_enum, default_value = "forged-transfers")]
    garbage: Garbage,
    /// Transfers a second, which enter at the honest validators
    #[arg(long, value_name = "R", default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// For how long to send, first in the calm and then with the garbage
    #[arg(long, value_name = "S", default_value_t = 20, value_parser = clap::value_parser!(u64).range(5..=200))]
    seconds: u64,
    /// Give each validator one core of its own
    #[arg(long)]
    pin: bool,
    #[command(flatten)]
    builds: Builds,
}

#[derive(Serialize)]
struct Figures {
    calm_p99_ms: Option<f64>,
    spam_p99_ms: Option<f64>,
    spam_longest_gap_ms: Option<f64>,
    unanswered: u64,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let scratch = super::scratch(None)?;
        let init = Init {
            validators: Some(self.validators.into()),
            accounts: Some(ACCOUNTS),
            ..Init::default()
        };
        let localnet = Owned(Localnet::init(scratch.path(), &init)?);
        self.start(&localnet)?;
        block_on(localnet.wait_until_voting(&localnet.all()))?;
        let flood = self.flood(&localnet)?;

        let calm = self.offer(&localnet)?;
        let is_over = AtomicBool::new(false);
        let spam = thread::scope(|scope| {
            let liar = scope.spawn(|| send(&flood, &localnet, &is_over));
            let spam = self.offer(&localnet);
            is_over.store(true, Relaxed);
            liar.join().map_err(|_| anyhow!("the faulty validator's thread failed"))?.and(spam)
        })?;
        super::table(&Figures {
            calm_p99_ms: calm.p99_ms,
            spam_p99_ms: spam.p99_ms,
            spam_longest_gap_ms: spam.max_commit_gap_ms,
            unanswered: calm.unanswered + calm.refused + spam.unanswered + spam.refused,
        })
    }

    fn start(&self, localnet: &Localnet) -> Result<()> {
        let start = |index| {
            let own = Localnet::open(&localnet.dir)?;
            match self.builds.other(index) {
                Some(program) => own.with_binary(program).start(&[index]).map(drop),
                None => own.start(&[index]).map(drop),
            }
        };
        if self.pin {
            super::capacity::Cores::deal(self.validators.into(), 1)?.start(start)
        } else {
            localnet.all().into_iter().try_for_each(start)
        }
    }

    fn offer(&self, localnet: &Localnet) -> Result<Summary> {
        let step = Step { rate: self.rate.into(), seconds: self.seconds as f64 };
        let plan = Plan::Steps { steps: vec![step], seed: rand::random() };
        let mut load = Load::new(&localnet.network_file(), plan)?;
        load.nodes.remove(LIAR);
        Ok(block_on(load.run(&Monitor::default()))?.summary)
    }

    fn flood(&self, localnet: &Localnet) -> Result<Flood> {
        let (genesis, accounts) = (localnet.genesis()?, TestAccounts::read(&localnet.dir)?);
        let balance = Amount(genesis.accounts.supply.0 / ACCOUNTS);
        let funded = (0..ACCOUNTS).map(|index| (accounts.signer(index).keys(), balance));
        let state = State::genesis(&genesis, funded)?;
        let (network, committee) = (genesis.hash(), state.committee());
        let validator = ValidatorId(LIAR as u32);
        let keys = &committee.member(validator).context("the network has no validator 0")?.keys;
        let signer = localnet.home(LIAR).keys()?.keyring()?.signer(keys)?;
        let spammer = Spammer {
            network,
            state: &state,
            author: Author { network, validator, sequence: 0, suite: committee.suite, signer },
            accounts: &Vec::from_iter((0..ACCOUNTS).map(|index| accounts.id(index))),
            last_valid: Height(genesis.window_blocks),
        };
        let limits = Limits::new(genesis.max_block_bytes, committee);
        Ok(spammer.flood(self.garbage, limits, usize::MAX, &mut SimRng::new(crate::sim::Seed(1))))
    }
}

/// Sends `flood` anew for each height, and in between its forward as often as the others read it.
fn send(flood: &Flood, localnet: &Localnet, is_over: &AtomicBool) -> Result<()> {
    let (genesis, liar) = (localnet.genesis()?, ValidatorId(LIAR as u32));
    let keyring = localnet.home(LIAR).keys()?.keyring()?;
    let credentials = Credentials::new(&genesis, Some(liar), keyring);
    let mut honest = localnet.network.validators.clone();
    honest.remove(LIAR);
    let dials = honest.iter().map(|it| it.p2p.parse()).collect::<Result<Vec<_>, _>>()?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    thread::sleep(ONSET);
    let mut mesh = Mesh::new(listener, &dials, genesis.into(), credentials, Arc::default())?;
    let encode = |lie| Encoded::new(&Message::Consensus(lie));
    let (forward, everyone) = (encode(flood.forward()), To::Validators { first: None });
    let (mut news, mut open, mut flooded) = (Vec::new(), Height::GENESIS, Height::GENESIS);
    while !is_over.load(Relaxed) {
        mesh.poll(Duration::from_millis(1), &mut news)?;
        for news in news.drain(..) {
            if let News::Message(_, Message::Consensus(Consensus::Vote(vote)), _) = news {
                open = open.max(vote.statement.height.next());
            }
        }
        if mesh.is_flushed() && std::mem::replace(&mut flooded, open) < open {
            flood.at(open).into_iter().for_each(|lie| mesh.send(everyone, &encode(lie)));
        } else if mesh.is_flushed() && open > Height::GENESIS {
            mesh.send(everyone, &forward);
        }
    }
    Ok(())
}
