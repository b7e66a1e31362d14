//! `keyturn completions`.

use clap_complete::Shell;
use serde_json::json;

use super::Command;
use crate::failure::Result;
use crate::output::{Report, command_line};

#[derive(Debug, clap::Args)]
pub struct Args {
    shell: Shell,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut command_line::<Command>(), "keyturn", &mut script);
        let script = String::from_utf8(script)?;
        Ok(Report::new(&json!({"script": script}), &script))
    }
}
