//! `account follow` is killed, or its output cannot be written.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use keyturn_api::ErrorCode;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{shell, with_bank};
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, until};

const FOLLOW: &str = "account follow bank --cursor cursor";

/// The account then has one more entry than `count`, for its opening.
fn receive(sandbox: &Sandbox, count: usize) {
    let to = sandbox.ok("account show bank")["id"].take();
    let rows: String = (0..count).map(|row| format!("{to},1,PAY-{row}\n")).collect();
    fs::write(sandbox.path("day.csv"), format!("to,amount,reference\n{rows}")).unwrap();
    sandbox.ok("pay day.csv --from test:0");
}

fn id_in(line: &str) -> Option<String> {
    serde_json::from_str::<Value>(line).unwrap()["transfer"].as_str().map(str::to_owned)
}

#[test]
fn a_reader_that_gives_no_cursor_is_refused_and_the_cursor_stays() {
    let (sandbox, _net) = with_bank(&quick(1));
    for out in ["", "--out /dev/fd/1"] {
        let said = sandbox.fails("usage", &format!("{FOLLOW} --once {out}"));
        assert!(said.contains("--after"), "{said}");
    }
    let (_unread, socket) = UnixStream::pair().unwrap();
    let mut follower = sandbox.keyturn(&format!("{FOLLOW} --once"));
    assert!(!follower.stdout(OwnedFd::from(socket)).status().unwrap().success());
    assert_eq!(sandbox.ok(&format!("{FOLLOW} --once --out in"))["count"], 1);
}

#[test]
fn a_pipe_that_nobody_reads_holds_up_no_signal_and_its_closing_is_an_error() {
    let (sandbox, _net) = with_bank(&quick(1));
    receive(&sandbox, 500);
    for is_closed in [false, true] {
        let follow = format!("{FOLLOW} --after=");
        let mut follower = sandbox.keyturn(&follow).stdout(Stdio::piped()).spawn().unwrap();
        let pipe = follower.stdout.take().unwrap();
        until("it prints", || rustix::io::ioctl_fionread(&pipe).unwrap() > 0);
        match is_closed {
            true => drop(pipe),
            false => kill_process(Pid::from_child(&follower), Signal::TERM).unwrap(),
        }
        until("it ends", || follower.try_wait().unwrap().is_some());
        assert_eq!(follower.wait().unwrap().code(), Some(1));
    }
}

#[test]
fn a_cursor_with_a_second_name_is_never_rewritten_in_place() {
    let (sandbox, _net) = with_bank(&quick(1));
    let once = format!("keyturn {FOLLOW} --out in --once");
    shell(&sandbox, &format!("{once}; chmod 640 cursor; ln cursor backup; cp cursor copy"));
    receive(&sandbox, 1);
    shell(&sandbox, &format!("{once}; cmp backup copy; test $(stat -c %a cursor) = 640"));
}

#[test]
fn lines_are_on_disk_after_their_note_and_before_their_cursor() {
    let (sandbox, _net) = with_bank(&quick(1));
    fs::write(sandbox.path("note.c"), include_str!("note_syncs.c")).unwrap();
    shell(&sandbox, "cc -shared -fPIC -o note.so note.c");
    // A new cursor is synced under a temporary name.
    let steps = ["synced /cursor.lock, empty", "synced /in, with lines", "synced /.tmp"];
    for (out, steps) in [("--out in", &steps[..]), (">> in", &steps[1..])] {
        let follow = format!("LD_PRELOAD=./note.so keyturn {FOLLOW} --once {out}");
        let syncs = shell(&sandbox, &format!("rm -f cursor in; {follow}"));
        let mut later = syncs.lines();
        for step in steps {
            assert!(later.any(|sync| sync.starts_with(step)), "{step}: {syncs}");
        }
    }
}

#[test]
fn no_refusal_ends_a_running_follower() {
    for code in [ErrorCode::Pruned, ErrorCode::NotFound, ErrorCode::Malformed] {
        let (sandbox, net) = with_bank(&quick(1));
        let url = &net.network.apis()[0];
        let whole = Relay::new(url, "no route", Fault::Hang);
        let refusing = Relay::new(url, "statement", Fault::Refuse(code));
        let follow = format!("{FOLLOW} --out in --node {},{}", whole.url, refusing.url);
        let mut follower = sandbox.keyturn(&follow).stderr(Stdio::piped()).spawn().unwrap();
        // The second payment comes after it has caught up once.
        for (lines, reference) in [(2, "A"), (3, "B")] {
            sandbox.ok(&format!(
                "transfer --from test:0 --to bank --amount 1 --reference {reference}"
            ));
            let written =
                || fs::read_to_string(sandbox.path("in")).unwrap_or_default().lines().count();
            until("it has the payment", || written() == lines);
        }
        drop(whole);
        receive(&sandbox, 1);
        let warnings = BufReader::new(follower.stderr.take().unwrap()).lines().map(Result::unwrap);
        let count = warnings.filter(|line| line.contains("the relay says so")).take(2).count();
        follower.kill().unwrap();
        follower.wait().unwrap();
        assert_eq!(count, 2, "{code:?}");
    }
}

#[test]
fn a_follower_that_starts_in_an_outage_waits_whatever_another_node_says() {
    let (sandbox, net) = with_bank(&quick(1));
    let url = &net.network.apis()[0];
    let down = Relay::new(url, "no route", Fault::Hang).url;
    let denying = Relay::new(url, "statement", Fault::Refuse(ErrorCode::NotFound));
    let follow = format!("{FOLLOW} --out in --node {down},{}", denying.url);
    let mut follower = sandbox.keyturn(&follow).stderr(Stdio::piped()).spawn().unwrap();
    let warnings = BufReader::new(follower.stderr.take().unwrap()).lines().map(Result::unwrap);
    let count = warnings.filter(|line| line.contains("the relay says so")).take(2).count();
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert_eq!(count, 2);
}

#[test]
fn a_reader_that_reads_ahead_and_dies_misses_no_payment() {
    let (sandbox, _net) = with_bank(&quick(1));
    receive(&sandbox, 10);
    let lines = |options: &str| {
        let text = shell(&sandbox, &format!("keyturn {FOLLOW} --once --json {options} | cat"));
        let all = text.lines().filter_map(|it| serde_json::from_str::<Value>(it).ok());
        Vec::from_iter(all.filter(|it| it["transfer"].is_string()))
    };
    let taken = lines("--after ''");
    assert_eq!((taken.len(), &lines("--after ''")), (11, &taken));
    for booked in [1, 4, 11] {
        assert_eq!(lines(&format!("--after {}", taken[booked - 1]["cursor"])), taken[booked..]);
    }
    let cursor = taken[3]["cursor"].as_str().unwrap();
    sandbox.fails("bad_input", &format!("{FOLLOW} --once --after {}", &cursor[..cursor.len() - 1]));
}

#[test]
fn no_memo_ends_a_line() {
    let (sandbox, _net) = with_bank(&quick(1));
    let memo = "a\u{85}b\u{2028}c\u{2029}";
    shell(
        &sandbox,
        &format!("keyturn transfer --from test:0 --to bank --amount 1 --memo '{memo}'"),
    );
    sandbox.ok(&format!("{FOLLOW} --once --out in"));
    let text = fs::read_to_string(sandbox.path("in")).unwrap();
    assert!(text.is_ascii(), "{text}");
    assert_eq!(serde_json::from_str::<Value>(text.lines().last().unwrap()).unwrap()["memo"], memo);
}

#[test]
fn a_torn_line_is_ended_before_the_next_is_appended() {
    let (sandbox, _net) = with_bank(&quick(1));
    shell(&sandbox, &format!("printf '{{\"amo' >log; keyturn {FOLLOW} --once --json >>log"));
    let log = fs::read_to_string(sandbox.path("log")).unwrap();
    assert_eq!(log.lines().skip(1).filter_map(id_in).count(), 1, "{log}");
}
