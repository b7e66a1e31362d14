//! `keyturn node` and `keyturn resume`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use keyturn_client::Node;
use keyturn_node::{Home, HomeError, Standing};
use serde_json::json;
use tracing_subscriber::EnvFilter;

use super::block_on;
use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::output::Report;
use crate::timeout::Timeout;

#[derive(Debug, clap::Args)]
pub struct Run {
    /// The directory with config.toml, genesis.json, keys/ and data/
    #[arg(long, value_name = "H")]
    home: PathBuf,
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
        let resumed = async {
            let node = Node::new(&url)?;
            let is_held = |reason: &Option<String>| *reason == Some(Standing::HeldBack.to_string());
            let mut status = node.status().await?;
            if let Some(reason) = status.reason.as_ref().filter(|_| !is_held(&status.reason)) {
                return Err(failure(
                    "refused",
                    format!("the node is not held back; it is {reason:?}"),
                ));
            }
            if !status.voting {
                home.request_resume()?;
            }
            while is_held(&status.reason) {
                tokio::time::sleep(Duration::from_millis(100)).await;
                status = node.status().await?;
            }
            Ok(status)
        };
        let status = block_on(self.timeout.wait_for("the node to resume", resumed))?;
        let text = format!("The node is {}", status.reason.as_deref().unwrap_or("voting"));
        Ok(Report::new(&status, text))
    }
}
