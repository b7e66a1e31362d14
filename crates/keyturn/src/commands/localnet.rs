//! `keyturn localnet`.

use std::path::PathBuf;

use keyturn_crypto::{Rule, Suite};
use serde_json::json;

use super::block_on;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::localnet::{Bank, Banks, Init, Localnet};
use crate::operator::Terms;
use crate::output::Report;
use crate::timeout::Timeout;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a genesis, a home for each validator, funded test accounts and network.json
    Init(New),
    /// Init if needed, start one detached process a validator, and return once all are ready
    Up {
        #[command(flatten)]
        new: New,
        /// Also set up this many banks, each with an agent, a message key and a gateway. It takes protocol
        /// version 7
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=Banks::MOST.into()))]
        banks: Option<u16>,
        /// Bank i's gateway listens on P+i [default: free ports]
        #[arg(long, value_name = "P", requires = "banks")]
        gateway_port: Option<u16>,
    },
    /// Stop validators cleanly (SIGTERM), and wait for their exits
    Stop(Chosen),
    /// Kill validators (SIGKILL), and wait for their exits
    Kill(Chosen),
    /// Freeze validators (SIGSTOP)
    Pause(Chosen),
    /// Wake frozen validators (SIGCONT)
    Resume(Chosen),
    /// Start validators, without waiting for them to catch up
    Start(Chosen),
    /// Take every operator's steps to a new suite, and wait for its activation
    Migrate {
        #[command(flatten)]
        place: Place,
        /// Such as hybrid, lattice or ed25519+ml-dsa-65
        #[arg(long)]
        suite: Suite,
        #[command(flatten)]
        terms: Terms,
    },
    /// Take every operator's steps to name the asset EUR, with test:0 as its issuer
    Issuer(Place),
    /// Stop all validators and gateways. Their files stay
    Down(Place),
}

#[derive(Debug, clap::Args)]
pub struct Place {
    /// The network's directory
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    #[command(flatten)]
    timeout: Timeout,
}

#[derive(Debug, clap::Args)]
pub struct New {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    init: Init,
}

#[derive(Debug, clap::Args)]
pub struct Chosen {
    #[command(flatten)]
    place: Place,
    /// The validators, from 0
    #[arg(required = true, value_name = "INDEX")]
    indexes: Vec<usize>,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Init(New { place, init }) => {
                Ok(describe(&Localnet::init(&place.dir, &init)?, "Wrote", ""))
            }
            Self::Up { new, banks, gateway_port } => new.up(banks, gateway_port),
            Self::Issuer(place) => {
                block_on(place.open()?.name_issuer())?;
                Ok(Report::new(&json!({}), "The asset has a code and an issuer"))
            }
            Self::Stop(chosen) => chosen.apply("stopped", Localnet::stop),
            Self::Kill(chosen) => chosen.apply("killed", Localnet::kill),
            Self::Start(chosen) => chosen.apply("started", Localnet::start),
            Self::Pause(chosen) => chosen.apply_to_running("paused", Localnet::pause),
            Self::Resume(chosen) => chosen.apply_to_running("resumed", Localnet::resume),
            Self::Migrate { place, suite, terms } => {
                let height = block_on(place.open()?.migrate(suite, terms))?;
                let fields = json!({"suite": suite, "activation_height": height});
                Ok(Report::new(&fields, format_args!("{suite} is in force from height {height}")))
            }
            Self::Down(place) => Ok(acted("stopped", &place.open()?.down()?)),
        }
    }
}

impl New {
    fn up(self, count: Option<u16>, gateway_port: Option<u16>) -> Result<Report> {
        let Self { place, init } = self;
        let needed = Rule::Registers.since();
        if count.is_some() && init.protocol_version.is_some_and(|version| version < needed) {
            return Err(failure(BAD_INPUT, format!("--banks needs protocol version {needed}")));
        }
        let localnet = place.adopt(Localnet::open_or_init(&place.dir, &init)?)?;
        let known = Banks::read(&localnet.dir)?;
        if let Some(known) =
            known.as_ref().filter(|it| count.is_some_and(|n| it.banks.len() != usize::from(n)))
        {
            let cause = format!(
                "{} has a network with --banks {}",
                localnet.dir.display(),
                known.banks.len()
            );
            return Err(failure(BAD_INPUT, cause));
        }
        block_on(localnet.up())?;
        let banks = match (known, count) {
            (Some(banks), _) => banks,
            (None, None) => return Ok(describe(&localnet, "Running", "")),
            (None, Some(count)) => {
                block_on(localnet.name_issuer())?;
                localnet.found_banks(count, gateway_port)?
            }
        };
        localnet.start_gateways(&banks)?;
        let line = |it: &Bank| {
            format!("\nBank {}: {}, wallet {}", it.agent, it.gateway, it.wallet.display())
        };
        let lines = String::from_iter(banks.banks.iter().map(line));
        let lines = format!("{lines}\nTheir token: {}", banks.token_file.display());
        let report = describe(&localnet, "Running", &lines).with_field("banks", json!(banks.banks));
        Ok(report.with_field("token_file", json!(banks.token_file)))
    }
}

impl Place {
    fn open(&self) -> Result<Localnet> {
        self.adopt(Localnet::open(&self.dir)?)
    }

    fn adopt(&self, localnet: Localnet) -> Result<Localnet> {
        Ok(Localnet { binary: std::env::current_exe()?, timeout: self.timeout.timeout, ..localnet })
    }
}

type Action = fn(&Localnet, &[usize]) -> Result<Vec<usize>>;

impl Chosen {
    /// For actions whose aim a validator may have reached already.
    fn apply(&self, verb: &str, action: Action) -> Result<Report> {
        Ok(acted(verb, &action(&self.place.open()?, &self.indexes)?))
    }

    fn apply_to_running(&self, verb: &str, action: Action) -> Result<Report> {
        let reached = action(&self.place.open()?, &self.indexes)?;
        match self.indexes.iter().find(|index| !reached.contains(index)) {
            Some(index) => Err(failure("not_running", format!("validator {index} is not running"))),
            None => Ok(acted(verb, &reached)),
        }
    }
}

fn acted(verb: &str, indexes: &[usize]) -> Report {
    let list: Vec<_> = indexes.iter().map(usize::to_string).collect();
    let list = if list.is_empty() { "none".to_owned() } else { list.join(" ") };
    Report::new(&json!({verb: indexes}), format_args!("Validators {verb}: {list}"))
}

fn describe(localnet: &Localnet, verb: &str, more: &str) -> Report {
    let validators = &localnet.network.validators;
    let (count, file, first) = (validators.len(), localnet.network_file(), &validators[0].api);
    let text =
        format!("{verb} a network of {count}: {}\nValidator 0: {first}/{more}", file.display());
    Report::new(&localnet.network, text)
}
