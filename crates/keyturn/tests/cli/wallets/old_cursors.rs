//! The cursors that earlier releases wrote for `account follow`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::support::{Sandbox, quick, until};

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_line_that_release_0_4_kept_in_doubt_is_not_dropped() {
    let sandbox = Sandbox::of_release();
    sandbox.network(&crate::support::at_version(6, quick(1)));
    let paid = sandbox.ok("transfer --from test:1 --to test:2 --amount 7 --reference first");
    let follow = "account follow test:2 --cursor cursor";
    let mut old = sandbox.keyturn(follow).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(old.stdout.take().unwrap()).lines();
    let id = paid["id"].as_str().unwrap();
    assert!(lines.any(|line| line.unwrap().contains(id)));
    let has_it = || fs::read_to_string(sandbox.path("cursor")).is_ok_and(|it| it.contains(id));
    until("the line is noted", has_it);
    old.kill().and_then(|()| old.wait()).unwrap();

    sandbox.upgrade_commands();
    let refusal = sandbox.fails("bad_input", &format!("{follow} --once --out incoming"));
    assert!(refusal.contains("`in_doubt`") && has_it(), "{refusal}");
}
