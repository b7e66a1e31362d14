//! `keyturn audit`, `keyturn audit-join` and `keyturn export`.

use std::path::PathBuf;
use std::time::Duration;

use keyturn_archive::{Archive, Location};
use keyturn_audit::{
    ArchiveSource, Depth, Exported, NodeSource, Options, Part, Problem, Selection, Source, Stretch,
};
use keyturn_chain::{Checkpoints, Height};

use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::output::{Report, progress};
use crate::passes::As;
use crate::source::{GivenCheckpoints, Roots};
use crate::{files, timeout};

#[derive(Debug, Clone, Copy, clap::Args)]
struct Patience {
    /// Give up when the node has not answered a request for this many seconds
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = timeout::seconds)]
    timeout: Duration,
}

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct AuditArgs {
    /// The network's genesis file, from a source that you trust
    #[arg(long, value_name = "FILE", env = "KEYTURN_GENESIS")]
    genesis: PathBuf,
    /// Read the history from this node
    #[arg(long, value_name = "URL", group = "source")]
    node: Option<String>,
    /// Read the history from this archive: a directory, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL", group = "source")]
    archive: Option<Location>,
    /// seals: every header and each epoch's seal. certificates: also every block's own certificate.
    /// transfers: seals, and every transfer executed again. all: both
    #[arg(long, default_value_t)]
    depth: Depth,
    /// A block that the history must include, or a file from `checkpoint take`
    /// (a genesis.checkpoint beside genesis.json counts too)
    #[arg(long, value_name = "HEIGHT:HASH", env = "KEYTURN_CHECKPOINT")]
    checkpoint: Option<String>,
    /// Audit only the range from this block on, for `audit-join`
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    from: Option<u64>,
    /// Audit only the range up to this block
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..u64::MAX))]
    to: Option<u64>,
    /// Audit only one of N equal parts of the blocks up to --to, from 1/N to N/N
    #[arg(long, value_name = "I/N", requires = "to", conflicts_with = "from")]
    part: Option<Part>,
    #[command(flatten)]
    who: As,
    #[command(flatten)]
    patience: Patience,
}

impl AuditArgs {
    pub fn run(self) -> Result<Report> {
        let genesis = files::read_genesis(&self.genesis)?;
        let (from, to) = (self.from.map(Height), self.to.map(Height));
        if from.zip(to).is_some_and(|(from, to)| from > to) {
            return Err(failure(USAGE, "--from is above --to"));
        }
        let given = GivenCheckpoints::read(&genesis, &self.genesis, self.checkpoint.as_deref())?;
        let Checkpoints { latest: checkpoint, earlier: earlier_checkpoint } = given.blocks();
        let source: Box<dyn Source> = match (self.node, self.archive) {
            (Some(url), _) => {
                let passes = self.who.passes(&Roots::default())?;
                Box::new(
                    NodeSource::connect_as(&url, passes, self.patience.timeout)?.waiting(progress),
                )
            }
            (None, location) => {
                let location = location.expect("the command line names a source");
                Box::new(ArchiveSource::through(&location, &genesis, checkpoint).code(BAD_INPUT)?)
            }
        };
        let range = match self.part.zip(to) {
            Some((part, last)) => Some(part.of(last)),
            None => from.or(to).map(|_| Stretch { from: from.unwrap_or(Height(1)), to }),
        };
        let options = Options { depth: self.depth, checkpoint, earlier_checkpoint, range };
        let report = keyturn_audit::audit(&genesis, &*source, options, &progress);
        if let Some(abort) = report.failure.as_ref().filter(|it| it.problem == Problem::Aborted) {
            return Err(failure(BAD_INPUT, &abort.reason));
        }
        Ok(Report::new(&report, &report).ok_if(report.ok))
    }
}

#[derive(Debug, clap::Args)]
pub struct JoinArgs {
    /// The network's genesis file, from a source that you trust
    #[arg(long, value_name = "FILE", env = "KEYTURN_GENESIS")]
    genesis: PathBuf,
    /// The checkpoint that the ranges must have been audited with
    /// (a genesis.checkpoint beside genesis.json counts too)
    #[arg(long, value_name = "HEIGHT:HASH", env = "KEYTURN_CHECKPOINT")]
    checkpoint: Option<String>,
    /// The block that the ranges must reach
    #[arg(long, value_name = "HEIGHT")]
    to: Height,
    /// What `audit --json` printed for each range, in any order
    #[arg(value_name = "REPORT", required = true)]
    reports: Vec<PathBuf>,
}

impl JoinArgs {
    pub fn run(self) -> Result<Report> {
        let genesis = files::read_genesis(&self.genesis)?;
        let reports = self
            .reports
            .iter()
            .map(|path| files::read_json(path, "report of an audit"))
            .collect::<Result<_>>()?;
        let report = keyturn_audit::join(&genesis, reports, self.to)
            .map_err(|cause| failure(BAD_INPUT, cause))?;
        let given = GivenCheckpoints::read(&genesis, &self.genesis, self.checkpoint.as_deref())?;
        let used = [report.checkpoint, report.earlier_checkpoint];
        if let Some(wanted) = given.blocks().iter().find(|&it| !used.contains(&Some(it))) {
            let problem = format!(
                "the ranges were audited without the checkpoint {wanted}; \
                 audit them again with --checkpoint {wanted}"
            );
            return Err(failure(BAD_INPUT, problem));
        }
        Ok(Report::new(&report, &report).ok_if(report.ok))
    }
}

#[derive(Debug, clap::Args)]
pub struct ExportArgs {
    /// The node to copy from
    #[arg(long, value_name = "URL")]
    node: String,
    /// The archive to make or extend: a directory, or s3://BUCKET/PREFIX. Run the command again to resume
    #[arg(long, value_name = "URL")]
    archive: Location,
    /// Start with the epoch of this height
    #[arg(long, value_name = "HEIGHT", default_value = "0")]
    from: Height,
    /// End with the epoch of this height [default: the node's last block]
    #[arg(long, value_name = "HEIGHT")]
    to: Option<Height>,
    /// Leave out the blocks' own certificates, which only depth `certificates` needs
    #[arg(long)]
    no_certificates: bool,
    /// Leave out the bodies and genesis accounts, which only depth `transfers` needs
    #[arg(long)]
    no_bodies: bool,
    #[command(flatten)]
    who: As,
    #[command(flatten)]
    patience: Patience,
}

impl ExportArgs {
    pub fn run(self) -> Result<Report> {
        let heights = self.from..=self.to.unwrap_or(Height(u64::MAX));
        if heights.is_empty() {
            return Err(failure(USAGE, "--from is above --to"));
        }
        let passes = self.who.passes(&Roots::default())?;
        let node = NodeSource::connect_as(&self.node, passes, self.patience.timeout)?;
        if node.may_be_behind() {
            progress("warning: the node cannot tell whether the chain has later blocks");
        }
        if self.from > node.head() {
            let cause = format_args!("--from is above the node's last block, {}", node.head());
            return Err(failure(BAD_INPUT, cause));
        }
        let genesis = node.genesis()?;
        genesis.check()?;
        let archive = Archive::create(&self.archive, &genesis).code(BAD_INPUT)?;
        let selection =
            Selection { heights, certificates: !self.no_certificates, bodies: !self.no_bodies };
        let exported = keyturn_audit::export(&node, (&archive, &genesis), &selection, &progress)?;
        let Exported { headers, certificates, bodies, unsigned_bodies } = exported;
        let lacking = headers - bodies - unsigned_bodies;
        if selection.bodies && lacking > 0 {
            progress(format!("warning: the node lacks {lacking} bodies; export another too"));
        }
        if selection.bodies && unsigned_bodies > 0 {
            progress(format!("warning: the node lacks the signatures of {unsigned_bodies} bodies"));
        }
        if selection.certificates && certificates < headers {
            progress(format!("warning: the node lacks {} certificates", headers - certificates));
        }
        let unsigned = match unsigned_bodies {
            0 => String::new(),
            count => format!(", and {count} more without their signatures"),
        };
        let text = format!(
            "Of the chosen epochs, {} now holds {headers} headers, {certificates} certificates and \
             {bodies} bodies{unsigned}.",
            self.archive
        );
        Ok(Report::new(&exported, text))
    }
}
