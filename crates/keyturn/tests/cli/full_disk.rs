//! A disk that really fills up, under a network's only node, so that no peer can make up for a loss.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use keyturn::localnet::free_ports;

use crate::support::{Sandbox, quick, reason, relabel_records, start_until_voting, until};

const MOUNT: &str = "mkdir -p small && mount -t tmpfs -o size=8m tmpfs small";
/// Runs the node on the small disk, fills that when its input ends, and then saves what is left.
const RUN: &str = "cp -a net/node0 small/ || exit
    keyturn record declare-unused --home small/node0 || exit
    keyturn node --home small/node0 --json > stop.json &
    cat; cat /dev/zero > small/filler
    wait $!; status=$?
    rm -r net/node0 && cp -a small/node0 net/ && exit $status";

/// Runs `script` with mounts of its own, which go when it ends.
pub fn with_own_mounts(sandbox: &Sandbox, script: &str) -> Command {
    let mut command = sandbox.command("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]);
    command
}

/// Before each of the `starts`, another program takes all that is free.
fn start_a_signer_on_a_full_disk(starts: usize) {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let script = format!(
        "{MOUNT} && keyturn signer init --dir small/signer --address 127.0.0.1:{port} || exit
        for start in $(seq {starts}); do
            cat /dev/zero >> small/filler 2> /dev/null
            keyturn signer --dir small/signer &
            read line && kill -KILL $! || break
            wait
        done
        kill -KILL $!"
    );
    let mut shell = with_own_mounts(&sandbox, &script);
    let mut shell = shell
        .stdin(Stdio::piped())
        .stderr(fs::File::create(sandbox.path("log")).unwrap())
        .spawn()
        .unwrap();
    let log = || fs::read_to_string(sandbox.path("log")).unwrap();
    for start in 1..=starts {
        until("it listens", || {
            assert!(!log().contains("No space left on device"), "{}", log());
            log().matches("signing address=").count() == start
        });
        writeln!(shell.stdin.as_ref().unwrap()).unwrap();
    }
    shell.wait().unwrap();
}

#[test]
#[ignore = "needs unshare"]
fn a_signer_starts_on_a_full_disk() {
    start_a_signer_on_a_full_disk(3);
}

#[test]
#[ignore = "needs unshare"]
#[should_panic(expected = "No space left on device")]
fn known_limit_a_signer_starts_though_others_take_the_room_that_it_frees() {
    start_a_signer_on_a_full_disk(20);
}

#[test]
fn a_full_disk_stops_the_node_with_the_cause_and_loses_no_acknowledged_transfer() {
    let sandbox = Sandbox::new();
    if !with_own_mounts(&sandbox, MOUNT).status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this system does not let a test mount a small disk");
    }
    let net = sandbox.stopped_network(&quick(1));
    sandbox.speak_for("test:0");
    let mut script = with_own_mounts(&sandbox, &format!("{MOUNT} && {RUN}"));
    let mut node = script.stdin(Stdio::piped()).spawn().unwrap();
    until("it votes", || reason(&net, 0).is_none());

    let pay = "transfer --from test:0 --to test:1 --amount 1";
    let mut receipts = vec![sandbox.ok(pay)];
    drop(node.stdin.take());
    until("the node stops", || {
        let (status, receipt) = sandbox.run(&format!("{pay} --timeout 2"));
        receipts.extend((status == 0).then_some(receipt));
        node.try_wait().unwrap().is_some()
    });
    assert_eq!(node.wait().unwrap().code(), Some(1));
    let stop = fs::read_to_string(sandbox.path("stop.json")).unwrap();
    assert_eq!(stop.matches("No space left on device").count(), 1, "{stop}");

    // The home was copied out only since the small disk goes with the script.
    relabel_records(net.home(0).dir());
    start_until_voting(&net);
    for mut receipt in receipts {
        assert_eq!(receipt.as_object_mut().unwrap().remove("earlier"), Some(false.into()));
        let found = sandbox.ok(&format!("receipt get {}", receipt["id"].as_str().unwrap()));
        assert_eq!(found, receipt);
    }
    sandbox.ok(pay);
    let url = &net.network.validators[0].api;
    sandbox.ok(&format!("audit --genesis net/genesis.json --node {url} --depth transfers"));
}
