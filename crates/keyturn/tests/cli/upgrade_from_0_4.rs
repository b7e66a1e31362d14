//! A network of release 0.4.1 that upgrades node by node under load, and then raises its protocol version.

use std::thread;

use keyturn::commands::block_on;
use keyturn::load::{Load, Monitor, Plan};
use keyturn::localnet::Localnet;

use crate::hostile::metric;
use crate::operators::get;
use crate::release::release;
use crate::support::{BINARY, DEADLINE, Sandbox, until, wait_blocks};
use crate::version_4::{assert_audits_count, assert_each_row_settled_once};

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn release_0_4_upgrades_node_by_node_under_load_and_a_node_can_go_back_until_version_7() {
    let (sandbox, release) = (Sandbox::new(), release());
    let words = "localnet up --dir net --accounts 100 --block-ms 100".split(' ');
    let output = sandbox.command(release).args(words).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let old = Localnet::open(&sandbox.path("net")).unwrap().with_binary(release);
    let new = old.clone().with_binary(BINARY);

    let plan = Plan::Rate { rate: 200.0, seconds: 3600.0, seed: 4 };
    let mut load = Load::new(&new.network_file(), plan).unwrap();
    (load.patience, load.keep_rows) = (DEADLINE, true);
    let monitor = Monitor::default();
    let outcome = thread::scope(|scope| {
        let load = scope.spawn(|| block_on(load.run(&monitor)).unwrap());
        let changes = scope.spawn(|| {
            change_releases(&old, &new);
            raise_and_shut_out(&sandbox, &old, &new);
        });
        let changes = changes.join();
        monitor.stop();
        changes.unwrap();
        load.join().unwrap()
    });
    assert_each_row_settled_once(&sandbox, &outcome);
    wait_blocks(&new, 0, 10);
    assert_audits_count(&sandbox, &new, outcome.summary.offered);
}

/// With one of the four down, each block needs the votes of both releases.
fn change_releases(old: &Localnet, new: &Localnet) {
    let mut upgraded = Vec::new();
    for (index, is_new) in [(0, true), (1, true), (2, true), (1, false), (3, true), (1, true)] {
        old.stop(&[index]).unwrap();
        wait_blocks(old, (index + 1) % 4, 10);
        (if is_new { new } else { old }).start(&[index]).unwrap();
        block_on(new.wait_until_voting(&[index])).unwrap();
        upgraded.retain(|it| *it != index);
        upgraded.extend(is_new.then_some(index));
        until("just the upgraded nodes have vote connections", || {
            let others = upgraded.len() as u64 - 1;
            upgraded.iter().all(|it| metric(new, *it, "keyturn_p2p_vote_connections") == others)
        });
        wait_blocks(new, index, 10);
        for node in new.all() {
            assert_eq!(metric(new, node, "keyturn_p2p_refused_links_total"), 0, "node {node}");
        }
    }
}

/// Once the version is 7, the release refuses a home, and leaves its signing record as it is.
fn raise_and_shut_out(sandbox: &Sandbox, old: &Localnet, new: &Localnet) {
    let first = sandbox.raise(new, 7);
    until("it has the version", || get(new, 3, "/v1/status")["height"].as_u64() > Some(first));
    new.stop(&[3]).unwrap();
    let record = || std::fs::read(new.home(3).data_dir().join("signing.record")).unwrap();
    let before = record();
    let refusal = old.start(&[3]).and_then(|_| block_on(old.wait_until_voting(&[3]))).unwrap_err();
    assert!(format!("{refusal:#}").contains("format version 4 is unknown"), "{refusal:#}");
    assert!(record() == before);
    block_on(new.up()).unwrap();
    new.kill(&[2]).unwrap();
    wait_blocks(new, 3, 10);
    block_on(new.up()).unwrap();
}
