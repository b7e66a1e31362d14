//! `keyturn node` and `keyturn resume`.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use keyturn_api::Status;
use keyturn_client::Node;
use keyturn_node::{Home, HomeError};
use serde_json::json;
use tracing_subscriber::EnvFilter;

use super::block_on;
use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, code_of, failure};
use crate::output::{Report, progress};
use crate::timeout::Timeout;

#[derive(Debug, clap::Args)]
pub struct Run {
    /// The directory with config.toml, genesis.json, keys/ and data/
    #[arg(long, value_name = "H")]
    home: PathBuf,
    /// Do not run the node, but let its next start delete what config.toml no longer keeps
    #[arg(long)]
    accept_retention: bool,
    #[command(flatten)]
    logs: Logs,
}

#[derive(Debug, clap::Args)]
pub struct Logs {
    /// What to log: a level such as debug, or a list such as info,keyturn_node::mesh=debug
    #[arg(long, value_name = "FILTER", env = "KEYTURN_LOG", default_value = "info")]
    log: String,
    /// How to write each log line to standard error
    #[arg(long, value_name = "FORMAT", env = "KEYTURN_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl Logs {
    pub fn start(&self) -> Result<()> {
        let logs = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_new(&self.log).code(USAGE)?)
            .with_writer(io::stderr)
            // A log on a full disk must not be what stops the node.
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => logs.with_ansi(io::stderr().is_terminal()).with_target(false).init(),
            LogFormat::Json => logs.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

impl Run {
    pub fn run(self) -> Result<Report> {
        if self.accept_retention {
            let retention = Home::new(self.home).accept_retention().code(BAD_INPUT)?;
            let text = "From its next start, the node keeps only what config.toml says";
            return Ok(Report::new(&json!({"retention": retention}), text));
        }
        self.logs.start()?;
        keep_freed_memory();
        match keyturn_node::run(&Home::new(self.home)) {
            Ok(()) => Ok(Report::new(&json!({"stopped": true}), "Stopped")),
            Err(error) if error.is::<HomeError>() => Err(error).code(BAD_INPUT),
            Err(error) => Err(error),
        }
    }
}

/// Every block frees megabytes that the next one needs again, and on a virtual machine a page that
/// was given back is dear to get. The allocator waits four times this long, so a minute.
fn keep_freed_memory() {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 15_000);
    }
}

#[derive(Debug, clap::Args)]
pub struct Resume {
    /// The home of the node that is held back
    #[arg(long, value_name = "H")]
    home: PathBuf,
    #[command(flatten)]
    timeout: Timeout,
}

impl Resume {
    pub fn run(self) -> Result<Report> {
        let home = Home::new(self.home);
        let url = home.config().code(BAD_INPUT)?.api_url();
        if home.running_node()?.is_none() {
            return Err(failure(
                "not_running",
                format!("no node runs in {}", home.dir().display()),
            ));
        }
        let node = Node::new(&url)?;
        let mut request = None;
        let voting = self.timeout.wait_for("the node to vote", resume(&home, &node, &mut request));
        let status = block_on(voting).map_err(|error| {
            let Some(_open) = request else { return error };
            let fate = match home.remove_resume_request() {
                true => "The request is withdrawn, and will not resume the node",
                false => "The node may have taken the request, so count it as resumed",
            };
            failure(&code_of(&error), format!("{error:#}. {fate}"))
        })?;
        Ok(Report::new(&status, "The node is voting"))
    }
}

/// How long `resume` waits for a node that has just started to look over its archive.
const SURVEY_WAIT: Duration = Duration::from_secs(10);

/// Once enough operators have resumed their nodes, the chain moves and the rest start to vote by
/// themselves. So this waits for a node that is on its way, but decides nothing for it.
async fn resume(home: &Home, node: &Node, request: &mut Option<File>) -> Result<Status> {
    let is_held = |reason: &str| reason.starts_with("held back");
    let is_on_its_way = |reason: &str| {
        ["catching up", "restarted", "slow disk"].iter().any(|start| reason.starts_with(start))
    };
    let mut status = node.status().await?;
    let give_up_at = Instant::now() + SURVEY_WAIT;
    let is_unread = |trouble: &str| trouble.starts_with(keyturn_node::ARCHIVE_IS_UNREAD);
    while status.archive_trouble.as_deref().is_some_and(is_unread) && Instant::now() < give_up_at {
        tokio::time::sleep(SURVEY_WAIT / 100).await;
        status = node.status().await?;
    }
    let was_held = status.reason.as_deref().is_some_and(is_held);
    let require_not_behind = |status: &Status| match status.archive_trouble.clone() {
        Some(it) if it.starts_with(keyturn_node::ARCHIVE_IS_AHEAD) => Err(failure("refused", it)),
        Some(it) if is_unread(&it) => {
            Err(failure("refused", format!("{it}. Run this again once it has looked")))
        }
        _ => Ok(()),
    };
    if was_held {
        require_not_behind(&status)?;
        if let Some(trouble) = &status.archive_trouble {
            progress(format_args!("warning: its archive is in trouble: {trouble}"));
        }
        *request = Some(home.request_resume()?);
    } else if let Some(reason) = status.reason.as_deref().filter(|it| is_on_its_way(it)) {
        progress(format_args!("The node is not held back but {reason:?}. Waiting until it votes"));
    }
    while let Some(reason) = status.reason.as_deref() {
        if is_held(reason) && !was_held {
            let cause = "the node has only now been held back; to resume it, run this again";
            return Err(failure("refused", cause));
        }
        if is_held(reason) {
            // The node looks over its archive again before it grants the request.
            require_not_behind(&status)?;
        } else if !is_on_its_way(reason) {
            return Err(failure("refused", format!("the node is not held back; it is {reason:?}")));
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
        status = node.status().await?;
    }
    Ok(status)
}
