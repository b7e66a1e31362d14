//! The three clients, each run as a user's short program would be.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};
use keyturn::failure::Result;
use keyturn::files;
use keyturn_chain::{Action, Amount, Checkpoint};
use keyturn_client::{
    Client, Light, Options, Paid, Payment, ReferenceText, Teller, Together, Wallet,
};

pub enum Program {
    CommandLine(PathBuf),
    Rust,
    /// An interpreter that has the package.
    Python(PathBuf),
}

/// Reads a wallet's balance, or with a `reference` makes a payment to itself.
pub struct Task<'a> {
    pub genesis: &'a Path,
    pub nodes: &'a [String],
    pub checkpoint: Option<Checkpoint>,
    /// Stands for `$XDG_STATE_HOME`.
    pub state: &'a Path,
    pub wallet: &'a Path,
    pub reference: Option<&'a str>,
}

impl Program {
    pub fn name(&self) -> &'static str {
        match self {
            Self::CommandLine(_) => "command_line",
            Self::Rust => "rust",
            Self::Python(_) => "python",
        }
    }

    pub async fn run(&self, task: &Task<'_>) -> Result<()> {
        let mut command = match self {
            Self::Rust => return task.run_here().await,
            Self::CommandLine(binary) => task.command_line(binary),
            Self::Python(interpreter) => {
                let mut command = Command::new(interpreter);
                command.args(["-c", include_str!("task.py")]).arg(task.wallet).args(task.reference);
                command
            }
        };
        command.env("KEYTURN_GENESIS", task.genesis).env("KEYTURN_NODES", task.nodes.join(","));
        command.env("XDG_STATE_HOME", task.state).env_remove("KEYTURN_CHECKPOINT");
        command.envs(task.checkpoint.map(|block| ("KEYTURN_CHECKPOINT", block.to_string())));
        let status = tokio::task::spawn_blocking(move || command.stdout(Stdio::null()).status());
        let status = status.await?.with_context(|| format!("cannot run {}", self.name()))?;
        ensure!(status.success(), "the client {} failed", self.name());
        Ok(())
    }
}

impl Task<'_> {
    fn command_line(&self, binary: &Path) -> Command {
        let mut command = Command::new(binary);
        match self.reference {
            None => command.args(["account", "show"]).arg(self.wallet),
            Some(reference) => {
                command.args(["transfer", "--amount", "1", "--reference", reference]);
                command.arg("--from").arg(self.wallet).arg("--to").arg(self.wallet)
            }
        };
        command
    }

    async fn run_here(&self) -> Result<()> {
        let options = Options { anchors: Some(self.state.join("keyturn")), ..Options::default() };
        let genesis = files::read_genesis(self.genesis)?;
        let light = Light::with_options(genesis, self.checkpoint, self.nodes, options)?;
        let wallet = Wallet::open(self.wallet)?;
        let Some(reference) = self.reference else {
            return Ok(light.account(wallet.id).await.map(drop)?);
        };
        let reference = reference.parse::<ReferenceText>().map_err(anyhow::Error::msg)?.reference();
        let action = Action::Pay { receiver: wallet.id, amount: Amount(1) };
        let teller = Teller::open(&Client::start_briefly(light), wallet).await?;
        match teller
            .pay(&[Payment::new(reference, action)], Together::Alone.into())
            .await?
            .remove(0)
        {
            Paid::Now(_) => Ok(()),
            other => bail!("the payment was not made: {other:?}"),
        }
    }
}
