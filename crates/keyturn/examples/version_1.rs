//! The command line under another name, so that the upgrade test can build it without protocol
//! version 2 and leave the `keyturn` binary as it is.

fn main() -> std::process::ExitCode {
    keyturn::output::main(keyturn::commands::Command::run)
}
