//! `keyturn checkpoint`.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::PathBuf;

use keyturn_chain::{
    Checkpoint, CheckpointStatus, Header, Height, Subject, TransferId, ValidatorId,
};
use keyturn_client::{Error, Light, Survey};
use serde_json::json;

use super::light::describe_nodes;
use super::receipt::{Verify, describe_and_write};
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::files;
use crate::output::{Report, progress};
use crate::source::{Source, verified_report};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Take a checkpoint from several nodes that must agree
    Take(Take),
    /// Prove an old block or transfer against a checkpoint, by hashes alone
    Prove(Prove),
    /// Check such a proof offline
    Verify(Verify),
}

#[derive(Debug, clap::Args)]
pub struct Take {
    /// How many nodes must answer [default: more than half, and at least 2]
    #[arg(long, value_name = "N")]
    min_nodes: Option<usize>,
    /// Write the checkpoint, with its header, to this file
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
pub struct Prove {
    #[command(flatten)]
    wanted: Wanted,
    /// Write the proof to this file
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
struct Wanted {
    /// The block at this height
    #[arg(long, value_name = "HEIGHT")]
    block: Option<Height>,
    /// The transfer with this id
    #[arg(long, value_name = "ID")]
    transfer: Option<TransferId>,
    /// The transfer of this receipt file. No node needs to hold its block's body
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Take(take) => take.source.run("the nodes", async |light| take.take(&light).await),
            Self::Prove(prove) => prove.run(),
            Self::Verify(verify) => verify.roots.require_checkpoint().and_then(|_| verify.run()),
        }
    }
}

impl Take {
    async fn take(&self, light: &Light) -> Result<Report> {
        let survey = light.survey(None).await?;
        let (nodes, agreement) = describe_nodes(&survey);
        let header = self.agreed(&survey, light.said_validators().await)?;
        let (checkpoint, suite) = (Checkpoint::of(&header), light.suite_of(&header).await?);
        let post_quantum = suite.strength_without(&light.retired()) > 0;
        if !post_quantum {
            progress(
                "warning: this block is classical; take another checkpoint after the migration",
            );
        }
        let time = header.time_ms;
        if let Some(path) = &self.out {
            files::write_block(path, light.network(), header)?;
        }
        let fields = json!({
            "checkpoint": checkpoint, "height": checkpoint.height, "hash": checkpoint.hash,
            "time": time, "suite": suite, "post_quantum": post_quantum, "nodes": nodes,
        });
        progress(agreement);
        Ok(Report::new(&fields, checkpoint))
    }

    /// The newest block that enough of the nodes hold. Fewer cannot choose an older one.
    fn agreed(&self, survey: &Survey, validators: Vec<Option<ValidatorId>>) -> Result<Header> {
        let mut errors = survey.tips.iter().filter_map(|(_, tip)| tip.as_ref().err());
        if let Some(lie) = errors.find(|error| matches!(error, Error::BadAnswer { .. })) {
            return Err(lie.clone().into());
        }
        // A node that is named twice is still one witness, and so is a validator under two names.
        let mut witnesses = HashMap::<_, Option<&Header>>::new();
        for ((url, tip), validator) in survey.tips.iter().zip(validators) {
            let known = witnesses.entry(validator.ok_or(url)).or_default();
            *known = known.iter().copied().chain(tip).max_by_key(|tip| tip.height);
        }
        let mut verified: Vec<_> = witnesses.values().copied().flatten().collect();
        let (asked, agreeing) = (witnesses.len(), verified.len());
        let needed = self.min_nodes.unwrap_or((asked / 2 + 1).max(2));
        if agreeing < needed {
            let message =
                format!("{agreeing} of {asked} nodes answered, and --min-nodes is {needed}");
            return Err(failure("too_few_nodes", message));
        }
        verified.sort_by_key(|tip| Reverse(tip.height));
        Ok(verified[needed.max(1) - 1].clone())
    }
}

impl Prove {
    fn run(self) -> Result<Report> {
        let checkpoint = self.source.roots.require_checkpoint()?;
        let require_covered = |height: Height| {
            let rule =
                format!("the checkpoint proves blocks 1 to {}, not {height}", checkpoint.height);
            if (Height(1)..=checkpoint.height).contains(&height) {
                Ok(())
            } else {
                Err(failure(BAD_INPUT, rule))
            }
        };
        self.source.run_by_hashes("the proof", async |light| {
            let subject = if let Some(height) = self.wanted.block {
                require_covered(height)?;
                Subject::Block(light.header(height).await?.into())
            } else if let Some(id) = self.wanted.transfer {
                Subject::Transfer(light.receipt(id).await?.into())
            } else {
                files::read_proof(self.wanted.receipt.as_ref().expect("clap requires one"))?.subject
            };
            require_covered(subject.header().height)?;
            let out = Destination::new(&self.out)?;
            let (fields, text) = describe_and_write(&light, subject, Some(&out)).await?;
            // No key can forge a hash path, so the checkpoint is never too old for one.
            Ok(verified_report(CheckpointStatus::Anchored(checkpoint), fields, text))
        })
    }
}
