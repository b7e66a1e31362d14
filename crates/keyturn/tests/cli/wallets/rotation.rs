//! The file of a running `account follow` is rotated as logrotate does it.

use std::fs;
use std::process::Stdio;

use super::{shell, with_bank};
use crate::support::{Sandbox, quick, until};

const FOLLOW: &str = "account follow bank --cursor cursor --out in";
const PAY: &str = "transfer --from test:0 --to bank --amount 1";

/// Waits until the cursor is past a new payment, and returns that payment's id.
fn receive(sandbox: &Sandbox) -> String {
    let paid = sandbox.ok(PAY);
    until("the cursor passes it", || {
        let saved = fs::read(sandbox.path("cursor")).unwrap_or_default();
        let saved: serde_json::Value = serde_json::from_slice(&saved).unwrap_or_default();
        saved["cursor"]["next"].as_u64() > paid["height"].as_u64()
    });
    paid["id"].as_str().unwrap().to_owned()
}

#[test]
fn a_moved_file_loses_no_payment_and_a_truncated_one_stops_the_command() {
    let (sandbox, _net) = with_bank(&quick(1));
    let follow = format!("{FOLLOW} --timeout 120");
    let follower = sandbox.keyturn(&follow).stdout(Stdio::piped()).spawn().unwrap();
    let mut ids = vec![receive(&sandbox)];
    for rotation in ["mv in in.1; gzip in.1", "mv in in.2; touch in; gzip in.2"] {
        shell(&sandbox, rotation);
        ids.push(receive(&sandbox));
    }
    shell(&sandbox, "cp in in.3; : > in");
    ids.push(sandbox.ok(PAY)["id"].as_str().unwrap().to_owned());
    let printed = String::from_utf8(follower.wait_with_output().unwrap().stdout).unwrap();
    assert!(printed.contains("copytruncate"), "{printed}");

    sandbox.ok(&format!("{FOLLOW} --once"));
    let lines = shell(&sandbox, "zcat -f in.* in");
    assert!(ids.iter().all(|id| lines.matches(id).count() == 1), "{lines}");
}

#[test]
fn a_rotation_after_a_crash_repeats_no_line() {
    let (sandbox, _net) = with_bank(&quick(1));
    let once = format!("{FOLLOW} --once");
    // The cursor is as a crash leaves it just after a line was written.
    shell(&sandbox, &format!("keyturn {once}; cp cursor old; keyturn {PAY}; keyturn {once}"));
    shell(&sandbox, "mv old cursor; mv in in.1");
    assert!(sandbox.fails("bad_input", &once).contains("Put that file back"));
    shell(&sandbox, "mv in.1 in");
    sandbox.ok(&once);
    assert_eq!(shell(&sandbox, "cat in").lines().count(), 2);
}

#[test]
fn a_crash_just_before_the_first_line_of_a_file_is_no_rotation() {
    let (sandbox, _net) = with_bank(&quick(1));
    fs::write(sandbox.path("note.c"), include_str!("note_syncs.c")).unwrap();
    shell(&sandbox, "cc -shared -fPIC -o note.so note.c");
    let once = format!("keyturn {FOLLOW} --once");
    for number in 1..=2 {
        shell(
            &sandbox,
            &format!("KILL_AT=cursor.lock LD_PRELOAD=./note.so {once} || true; test ! -s in"),
        );
        shell(&sandbox, &format!("{once}; mv in in.{number}; keyturn {PAY}"));
    }
    assert_eq!(shell(&sandbox, "cat in.*").lines().count(), 2);
}

#[test]
fn an_older_cursor_does_not_repeat_the_lines_of_a_later_file_of_the_same_length() {
    let (sandbox, net) = with_bank(&quick(1));
    let follow = "account follow bank --cursor cursor --out lines --from now --once";
    sandbox.ok(follow);
    let day = || {
        crate::support::wait_blocks(&net, 0, 1);
        sandbox.ok("transfer --from test:1 --to bank --amount 100");
        sandbox.ok(follow);
        shell(&sandbox, "wc -c <lines")
    };
    // A line grows whenever heights get another digit.
    let mut length = day();
    loop {
        shell(&sandbox, "cp cursor backup; mv lines rotated");
        if std::mem::replace(&mut length, day()) == length {
            break;
        }
    }
    shell(&sandbox, "cp backup cursor");
    assert!(sandbox.fails("bad_input", follow).contains("is newer than the cursor"));
}

#[test]
fn a_second_follower_of_one_file_is_refused_also_after_a_rotation() {
    let (sandbox, _net) = with_bank(&quick(1));
    let follow = format!("{FOLLOW} --timeout 600");
    let mut follower = sandbox.keyturn(&follow).stdout(Stdio::null()).spawn().unwrap();
    let said = ["true", "mv in in.1"].map(|rotation| {
        shell(&sandbox, rotation);
        receive(&sandbox);
        sandbox.run("account follow test:1 --cursor other --out in --once").1.to_string()
    });
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert!(said.iter().all(|it| it.contains("another process has locked in")), "{said:?}");
}
