//! Runs the commands of the guides as they are written.

use std::path::Path;

use crate::support::Sandbox;

/// Runs the `sh` blocks of `docs/PAGE` as one script in an empty directory, which it returns with
/// the script's output. The first command that fails ends it.
pub fn run_page(page: &str) -> (Sandbox, String) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(page);
    let text = std::fs::read_to_string(path).unwrap();
    let blocks = text.split("\n```sh\n").skip(1).map(|rest| rest.split_once("\n```").unwrap().0);
    let (script, sandbox) = (blocks.collect::<Vec<_>>().join("\n"), Sandbox::new());
    // Files, not pipes: a node that the script starts would hold a pipe open.
    let [out, log] = ["script.out", "script.log"].map(|name| sandbox.path(name));
    let [stdout, stderr] = [&out, &log].map(|path| std::fs::File::create(path).unwrap());
    let mut bash = sandbox.command("bash");
    let status =
        bash.args(["-euxo", "pipefail", "-c", &script]).stdout(stdout).stderr(stderr).status();
    let [out, log] = [out, log].map(|path| std::fs::read_to_string(path).unwrap());
    assert!(status.unwrap().success(), "{page} failed:\n{out}\n{log}");
    (sandbox, out)
}

#[test]
fn a_bank_gets_from_a_new_account_to_a_reconciled_day() {
    let (_sandbox, output) = run_page("integrating.md");
    for line in [
        "3 of 3 payments are settled; 3 had their outcome before this run",
        "opening 1000000 + credits 40000 - debits 19450 = closing 1020550",
        "reconciled",
        "verified by hashes alone",
    ] {
        assert!(output.lines().any(|printed| printed == line), "{line:?} is not in:\n{output}");
    }
}
