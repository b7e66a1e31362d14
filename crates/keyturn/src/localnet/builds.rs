//! Which build of `keyturn` each validator runs.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};

use super::{Init, Localnet};
use crate::failure::Result;

#[derive(Debug, Clone, Default, clap::Args)]
pub struct Builds {
    /// Let this build of `keyturn` make the network and run its validators [default: this build]
    #[arg(long, value_name = "FILE")]
    keyturn: Option<PathBuf>,
    /// Only every second validator starts on that build, and the others on this one
    #[arg(long, requires = "keyturn")]
    mixed: bool,
}

impl Builds {
    /// The program of a validator that has not been upgraded, unless it is this build's.
    pub fn other(&self, index: usize) -> Option<&Path> {
        self.keyturn.as_deref().filter(|_| !self.mixed || index.is_multiple_of(2))
    }

    /// An older build may not read what this one writes, so it writes its own homes, at its own
    /// default version.
    pub fn init(&self, dir: &Path, init: &Init) -> Result<Localnet> {
        let Some(program) = &self.keyturn else { return Localnet::init(dir, init) };
        let mut command = Command::new(program);
        command.args(["localnet", "init", "--dir"]).arg(dir);
        for (option, value) in [
            ("--validators", init.validators.map(|n| n.to_string())),
            ("--weights", init.weights.as_ref().map(|path| path.display().to_string())),
            ("--hosts", init.hosts.as_ref().map(|path| path.display().to_string())),
            ("--epoch-blocks", init.epoch_blocks.map(|n| n.to_string())),
            ("--block-ms", init.block_ms.map(|n| n.to_string())),
            ("--window-blocks", init.window_blocks.map(|n| n.to_string())),
            ("--max-block-bytes", init.max_block_bytes.map(|n| n.to_string())),
            ("--body-blocks", init.body_blocks.map(|n| n.to_string())),
            ("--accounts", init.accounts.map(|n| n.to_string())),
            ("--workers", init.workers.map(|n| n.to_string())),
        ] {
            command.args(value.iter().flat_map(|value| [option, value]));
        }
        let done = command.output().with_context(|| format!("cannot run {}", program.display()))?;
        let cause = String::from_utf8_lossy(&done.stderr);
        ensure!(done.status.success(), "{} cannot make the network: {cause}", program.display());
        Localnet::open(dir)
    }
}
