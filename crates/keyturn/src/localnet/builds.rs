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

    pub fn init(&self, dir: &Path, init: &Init) -> Result<Localnet> {
        match &self.keyturn {
            Some(program) => Localnet::init_by(program, dir, init),
            None => Localnet::init(dir, init),
        }
    }
}

impl Localnet {
    /// Has another build write the network, since it may not read what this one writes.
    pub fn init_by(program: &Path, dir: &Path, init: &Init) -> Result<Self> {
        let mut command = Command::new(program);
        command.args(["localnet", "init", "--dir"]).arg(dir);
        command.args(init.keep_certificates.then_some("--keep-certificates"));
        command.args(init.closed.then_some("--closed"));
        for (option, value) in [
            ("--validators", init.validators.map(|n| n.to_string())),
            ("--operators", init.operators.map(|n| n.to_string())),
            ("--weights", init.weights.as_ref().map(|path| path.display().to_string())),
            ("--hosts", init.hosts.as_ref().map(|path| path.display().to_string())),
            ("--base-port", init.base_port.map(|n| n.to_string())),
            ("--epoch-blocks", init.epoch_blocks.map(|n| n.to_string())),
            ("--block-ms", init.block_ms.map(|n| n.to_string())),
            ("--window-blocks", init.window_blocks.map(|n| n.to_string())),
            ("--max-block-bytes", init.max_block_bytes.map(|n| n.to_string())),
            ("--protocol-version", init.protocol_version.map(|n| n.to_string())),
            ("--archive", init.archive.as_ref().map(|place| place.to_string())),
            ("--body-blocks", init.body_blocks.map(|n| n.to_string())),
            ("--signature-blocks", init.signature_blocks.map(|n| n.to_string())),
            ("--accounts", init.accounts.map(|n| n.to_string())),
            ("--balance", init.balance.map(|n| n.0.to_string())),
            ("--workers", init.workers.map(|n| n.to_string())),
        ] {
            command.args(value.iter().flat_map(|value| [option, value]));
        }
        let done = command.output().with_context(|| format!("cannot run {}", program.display()))?;
        let cause = String::from_utf8_lossy(&done.stderr);
        ensure!(done.status.success(), "{} cannot make the network: {cause}", program.display());
        Self::open(dir)
    }
}
