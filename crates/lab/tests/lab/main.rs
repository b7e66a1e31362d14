//! The lab's commands, run as a user runs them. Nodes come from the `keyturn` beside the lab, which
//! `cargo test --workspace` builds.

mod catch_up;
mod guarantees;
mod history;
mod key_files;
mod largest;
mod lone_damage;
mod migration;
mod serving;

use std::process::Command;

/// The JSON object of a command that must succeed.
fn lab(arguments: &str) -> serde_json::Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_keyturn-lab"));
    let output = command.args(arguments.split_whitespace()).arg("--json").output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|out| String::from_utf8_lossy(out));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    serde_json::from_str(&stdout).unwrap()
}
