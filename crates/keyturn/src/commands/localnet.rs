//! `keyturn localnet`.

use std::path::PathBuf;

use keyturn_crypto::Suite;
use serde_json::json;

use super::block_on;
use crate::failure::{Result, failure};
use crate::localnet::{Init, Localnet};
use crate::operator::Terms;
use crate::output::Report;
use crate::timeout::Timeout;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a genesis, a home for each validator, funded test accounts and network.json
    Init(New),
    /// Init if needed, start one detached process a validator, and return once all are ready
    Up(New),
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
    /// Stop all validators. Their files stay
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
                Ok(describe(&Localnet::init(&place.dir, &init)?, "Wrote"))
            }
            Self::Up(New { place, init }) => {
                let localnet = place.adopt(Localnet::open_or_init(&place.dir, &init)?)?;
                block_on(localnet.up())?;
                Ok(describe(&localnet, "Running"))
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

fn describe(localnet: &Localnet, verb: &str) -> Report {
    let validators = &localnet.network.validators;
    let (count, file, first) = (validators.len(), localnet.network_file(), &validators[0].api);
    let text = format!("{verb} a network of {count}: {}\nValidator 0: {first}/", file.display());
    Report::new(&localnet.network, text)
}
