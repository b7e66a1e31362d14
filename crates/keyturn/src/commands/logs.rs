//! The log of a node, a signer or a gateway.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use crate::failure::{Result, USAGE, WithCode, failure};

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
            .with_env_filter(filter(&self.log)?)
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

/// The library takes any unknown word for a module's name, and then logs nothing of other modules.
/// Here those stay at `info` unless the setting gives a level.
fn filter(setting: &str) -> Result<EnvFilter> {
    let mut filter = EnvFilter::new("info");
    for item in setting.split(',').map(str::trim).filter(|item| !item.is_empty()) {
        let item = item.to_lowercase();
        let item = item.strip_suffix("ing").filter(|it| it.ends_with("warn")).unwrap_or(&item);
        if item.parse::<LevelFilter>().is_err() && !item.contains(['=', '_', ':']) {
            let levels = "off, error, warn, info, debug or trace";
            return Err(failure(
                USAGE,
                format!("{item:?} is no log level: give {levels}, or MODULE=LEVEL"),
            ));
        }
        filter = filter.add_directive(item.parse().code(USAGE)?);
    }
    Ok(filter)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_setting_silences_the_log_by_mistake() {
        let read = |setting| filter(setting).unwrap().to_string();
        assert_eq!(
            ["", " ", "WARNING", "debug", "off"].map(read),
            ["info", "info", "warn", "debug", "off"]
        );
        assert_eq!(read("timeline=debug"), "timeline=debug,info");
        assert_eq!(read("error, keyturn_node=warning"), "keyturn_node=warn,error");
        assert!(filter("verbose").is_err() && filter("usage=loud").is_err());
    }
}
