//! What a command prints and how it exits. `--json` is handled here, for every command.

use std::ffi::OsString;
use std::fmt::Display;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::process::ExitCode;

use clap::{Arg, ArgAction, Parser};
use keyturn_node::signals::exit_as_first_process;
use serde::Serialize;
use serde_json::{Value, json};

use crate::failure::{Result, USAGE, code_of, failure};

/// A command's result, in both forms. Commands never write to standard output themselves.
pub struct Report {
    json: Value,
    text: String,
    ok: bool,
    list: Option<Box<dyn List>>,
    once_printed: Option<Box<dyn FnOnce()>>,
}

/// Whether a person can see a question and answer it.
pub fn can_ask() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

/// A part of a report that may have millions of items, and is printed one at a time.
pub trait List {
    /// Its field in the JSON object.
    fn name(&self) -> &'static str;
    fn items(&self) -> Box<dyn Iterator<Item = Value> + '_>;
    /// What people see of it, above the report's text.
    fn write_text(&self, _to: &mut dyn Write) -> io::Result<()> {
        Ok(())
    }
}

impl Report {
    /// `fields` must serialize as a JSON object; `text` is what people see without `--json`.
    pub fn new(fields: &impl Serialize, text: impl Display) -> Self {
        let json = serde_json::to_value(fields).expect("a report has only text keys");
        Self { json, text: printable(text), ok: true, list: None, once_printed: None }
    }

    /// Unless `ok`, the command prints this report and exits with status 1.
    pub fn ok_if(self, ok: bool) -> Self {
        Self { ok, ..self }
    }

    pub fn is_ok(&self) -> bool {
        self.ok
    }

    /// Adds a field to the JSON object.
    pub fn field(&self, name: &str) -> &Value {
        &self.json[name]
    }

    pub fn with_field(mut self, name: &str, value: impl Into<Value>) -> Self {
        self.json[name] = value.into();
        self
    }

    /// Puts a line above the text.
    pub fn headed(self, line: &str) -> Self {
        Self { text: format!("{line}\n{}", self.text), ..self }
    }

    pub fn with_list(self, list: impl List + 'static) -> Self {
        Self { list: Some(Box::new(list)), ..self }
    }

    /// `then` runs only if the whole report gets out.
    pub fn once_printed(self, then: impl FnOnce() + 'static) -> Self {
        Self { once_printed: Some(Box::new(then)), ..self }
    }

    fn write_json(&self, to: &mut dyn Write) -> io::Result<()> {
        let Some(list) = &self.list else { return writeln!(to, "{}", self.json) };
        write!(to, "{{\"{}\":[", list.name())?;
        for (place, item) in list.items().enumerate() {
            write!(to, "{}{item}", if place == 0 { "" } else { "," })?;
        }
        write!(to, "]")?;
        for (name, value) in self.json.as_object().into_iter().flatten() {
            write!(to, ",\"{name}\":{value}")?;
        }
        writeln!(to, "}}")
    }

    fn write_text(&self, to: &mut dyn Write) -> io::Result<()> {
        self.list.iter().try_for_each(|list| list.write_text(to))?;
        writeln!(to, "{}", self.text.trim_end())
    }
}

/// Writes a line of progress to standard error.
pub fn progress(line: impl Display) {
    // A reader that has gone away must not stop the work.
    let _ = writeln!(io::stderr(), "{}", printable(line));
}

/// Nodes word their own errors, and operators choose their own names. Neither may steer a terminal.
fn printable(text: impl Display) -> String {
    let steers = |letter: char| letter.is_control() && !matches!(letter, '\n' | '\t');
    text.to_string().replace(steers, "\u{fffd}")
}

/// The command line of `C`, with `--json` allowed anywhere in it.
pub fn command_line<C: Parser>() -> clap::Command {
    let json = Arg::new("json").long("json").global(true).action(ArgAction::SetTrue);
    C::command().arg(json.help("Print one JSON object on standard output, errors too"))
}

/// An option's variable that is empty counts as unset. Templates leave a value that way.
fn without_empty_variables(command: clap::Command) -> clap::Command {
    let is_empty =
        |arg: &Arg| arg.get_env().and_then(std::env::var_os).is_some_and(|it| it.is_empty());
    command
        .mut_args(|arg| if is_empty(&arg) { arg.env(None) } else { arg })
        .mut_subcommands(without_empty_variables)
}

/// Parses the process's arguments, runs the command, and prints its report or its error.
pub fn main<C: Parser>(run: impl FnOnce(C) -> Result<Report>) -> ExitCode {
    let arguments: Vec<OsString> = std::env::args_os().collect();
    // Read before parsing, since a wrong command line must be answered in JSON too.
    let json = arguments.iter().take_while(|word| *word != "--").any(|word| word == "--json");
    let matches = without_empty_variables(command_line::<C>()).try_get_matches_from(&arguments);
    let result = match matches.and_then(|matches| C::from_arg_matches(&matches)) {
        Ok(command) => exit_as_first_process().map_err(Into::into).and_then(|()| run(command)),
        Err(error) if error.use_stderr() && (json || error.to_string().contains('@')) => {
            let message = without_passwords(&error.to_string(), &arguments);
            Err(failure(USAGE, message.trim_start_matches("error: ").trim_end()))
        }
        Err(error) => error.exit(),
    };
    match result {
        Ok(report) => {
            let printed =
                print(|to| if json { report.write_json(to) } else { report.write_text(to) });
            if let Some(then) = report.once_printed.filter(|_| printed == Printed::All) {
                then();
            }
            ExitCode::from(u8::from(!(report.ok && printed != Printed::Failed)))
        }
        Err(error) => {
            keyturn_node::reserve_log_until_exit();
            let (code, message) =
                (code_of(&error), without_passwords(&format!("{error:#}"), &arguments));
            if json {
                print(|to| {
                    writeln!(to, "{}", json!({"error": {"code": code, "message": message}}))
                });
            } else {
                progress(format_args!("error: {message}"));
            }
            ExitCode::from(if code == USAGE { 2 } else { 1 })
        }
    }
}

/// An error may quote an argument, and a node's URL that was given in the wrong place is one.
fn without_passwords(message: &str, arguments: &[OsString]) -> String {
    let words = arguments.iter().filter_map(|word| word.to_str()?.split_once("://"));
    let secrets = words.filter_map(|(_, rest)| Some(rest.rsplit_once('@')?.0));
    secrets.fold(message.to_owned(), |message, secret| message.replace(&format!("{secret}@"), ""))
}

#[derive(PartialEq)]
enum Printed {
    All,
    /// The reader wanted no more, or has died.
    ReaderGone,
    Failed,
}

fn print(write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Printed {
    let mut out = BufWriter::new(io::stdout().lock());
    match write(&mut out).and_then(|()| out.flush()) {
        Ok(()) => Printed::All,
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Printed::ReaderGone,
        Err(error) => {
            progress(format_args!("error: cannot write to standard output: {error}"));
            Printed::Failed
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;
    use std::{env, process, thread};

    use super::*;

    const IS_CHILD: &str = "KEYTURN_TEST_IS_CHILD";

    /// The arguments with which the test runs itself.
    #[derive(Parser)]
    struct Arguments {
        #[arg(long)]
        exact: String,
    }

    fn fail_beside_a_busy_thread(_: Arguments) -> Result<Report> {
        thread::spawn(|| {
            loop {
                progress("still at work");
            }
        });
        anyhow::bail!("the disk has failed")
    }

    #[test]
    fn no_thread_logs_after_the_error_that_ends_a_command() {
        if env::var_os(IS_CHILD).is_some() {
            main(fail_beside_a_busy_thread);
            thread::sleep(Duration::from_millis(200));
            process::exit(1);
        }
        let mut child = process::Command::new(env::current_exe().unwrap());
        child.args(["--exact", thread::current().name().unwrap()]).env(IS_CHILD, "1");
        let log = String::from_utf8(child.output().unwrap().stderr).unwrap();
        assert_eq!(log.lines().last(), Some("error: the disk has failed"));
    }
}
