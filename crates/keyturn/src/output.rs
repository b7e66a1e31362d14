//! What a command prints and how it exits. `--json` is handled here, for every command.

use std::ffi::OsString;
use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::{Arg, ArgAction, Parser};
use serde::Serialize;
use serde_json::{Value, json};

use crate::failure::{Result, USAGE, code_of, failure};

/// A command's result, in both forms. Commands never write to standard output themselves.
#[derive(Debug)]
pub struct Report {
    json: Value,
    text: String,
    ok: bool,
}

impl Report {
    /// `fields` must serialize as a JSON object; `text` is what people see without `--json`.
    pub fn new(fields: &impl Serialize, text: impl Display) -> Self {
        let json = serde_json::to_value(fields).expect("a report has only text keys");
        Self { json, text: text.to_string(), ok: true }
    }

    /// Unless `ok`, the command prints this report and exits with status 1.
    pub fn ok_if(self, ok: bool) -> Self {
        Self { ok, ..self }
    }
}

/// Writes a line of progress to standard error.
pub fn progress(line: impl Display) {
    // A reader that has gone away must not stop the work.
    let _ = writeln!(io::stderr(), "{line}");
}

/// The command line of `C`, with `--json` allowed anywhere in it.
pub fn command_line<C: Parser>() -> clap::Command {
    let json = Arg::new("json").long("json").global(true).action(ArgAction::SetTrue);
    C::command().arg(json.help("Print one JSON object on standard output, errors too"))
}

/// Parses the process's arguments, runs the command, and prints its report or its error.
pub fn main<C: Parser>(run: impl FnOnce(C) -> Result<Report>) -> ExitCode {
    let arguments: Vec<OsString> = std::env::args_os().collect();
    // Read before parsing, since a wrong command line must be answered in JSON too.
    let json = arguments.iter().take_while(|word| *word != "--").any(|word| word == "--json");
    let matches = command_line::<C>().try_get_matches_from(arguments);
    let result = match matches.and_then(|matches| C::from_arg_matches(&matches)) {
        Ok(command) => run(command),
        Err(error) if json && error.use_stderr() => {
            Err(failure(USAGE, error.to_string().trim_start_matches("error: ").trim_end()))
        }
        Err(error) => error.exit(),
    };
    match result {
        Ok(report) => {
            let printed = if json { print(&report.json) } else { print(report.text.trim_end()) };
            ExitCode::from(u8::from(!(report.ok && printed)))
        }
        Err(error) => {
            let (code, message) = (code_of(&error), format!("{error:#}"));
            if json {
                print(json!({"error": {"code": code, "message": message}}));
            } else {
                progress(format_args!("error: {message}"));
            }
            ExitCode::from(if code == USAGE { 2 } else { 1 })
        }
    }
}

/// Whether the line was written, or its reader wanted no more.
fn print(line: impl Display) -> bool {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            progress(format_args!("error: cannot write to standard output: {error}"));
            false
        }
        _ => true,
    }
}
