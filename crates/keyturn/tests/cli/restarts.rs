//! Validators that come back with every kind of disk, while transfers flow.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::Stdio;
use std::thread;

use keyturn::commands::block_on;
use keyturn::load::{Load, Monitor, Plan};
use keyturn::localnet::Localnet;
use keyturn::operator::Terms;
use keyturn_chain::Checkpoint;
use keyturn_crypto::Suite;
use serde_json::Value;

use crate::closure::observed;
use crate::support::{Sandbox, ask, height, quick, reason, start_until_voting, until, wait_blocks};

/// Runs `faults` under load. Then validator 3 must be needed for a quorum, hold every transfer
/// that was acknowledged, and pass an audit.
fn survives(faults: impl FnOnce(&Sandbox, &Localnet)) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let plan = Plan::Rate { rate: 50.0, seconds: 900.0, seed: 1 };
    let (load, progress) = (Load::new(&net.network_file(), plan).unwrap(), Monitor::default());
    let watched = progress.clone();
    let running = thread::spawn(move || block_on(load.run(&watched)).unwrap());
    until("a transfer settles", || progress.counts().settled > 0);

    faults(&sandbox, &net);
    start_until_voting(&net);
    net.kill(&[0]).unwrap();
    wait_blocks(&net, 3, 5);
    progress.stop();
    let outcome = running.join().unwrap();
    assert_eq!(outcome.first_bad, None);

    wait_blocks(&net, 3, 2);
    let audit = "audit --genesis net/genesis.json --depth transfers --node";
    let audit = format!("{audit} {}", net.network.validators[3].api);
    until("it has every body", || sandbox.run(&audit).0 == 0);
    let (node, runtime) = (observed(&net, 3), tokio::runtime::Runtime::new().unwrap());
    for row in outcome.rows.iter().filter(|row| row.height.is_some()) {
        let mut found = None;
        until("its index is built", || {
            found = Some(runtime.block_on(node.transfer(row.id)));
            !matches!(&found, Some(Err(error)) if error.is_transient())
        });
        assert_eq!(Some(found.unwrap().unwrap().height), row.height);
    }
}

#[test]
fn a_killed_validator_votes_again_from_its_intact_disk() {
    survives(|_, net| {
        net.kill(&[3]).unwrap();
        wait_blocks(net, 0, 15);
    });
}

#[test]
fn a_validator_that_missed_lattice_payments_gets_their_signatures_even_across_a_second_kill() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    net.kill(&[3]).unwrap();
    sandbox.ok("load --suite lattice --accounts 8 --rate 100 --seconds 2 --timeout 150");
    start_until_voting(&net);
    net.kill(&[3]).unwrap();
    start_until_voting(&net);
    let node = net.node(3).unwrap();
    let is_whole = |status: keyturn_api::Status| status.caught_up && status.history_gaps.is_empty();
    until("it shows no gap", || crate::support::status(&node).is_some_and(is_whole));
    let api = &net.network.validators[3].api;
    sandbox.ok(&format!("audit --genesis net/genesis.json --depth transfers --node {api}"));
}

#[test]
fn a_paused_validator_sleeps_through_an_activation() {
    survives(|sandbox, net| {
        sandbox.ok("key register --home net/node3 --scheme ml-dsa-65");
        net.pause(&[3]).unwrap();
        sandbox.ok("localnet migrate --dir net --suite hybrid --min-ready 0.67");
        net.resume(&[3]).unwrap();
    });
}

#[test]
fn a_restored_backup_from_an_earlier_era_catches_up_before_it_votes() {
    survives(|sandbox, net| {
        let data = net.home(3).data_dir();
        net.pause(&[3]).unwrap();
        assert!(
            sandbox.command("cp").arg("-a").arg(&data).arg("backup").status().unwrap().success()
        );
        net.resume(&[3]).unwrap();
        block_on(net.migrate(Suite::HYBRID, Terms::default())).unwrap();
        net.kill(&[3]).unwrap();
        let left_at = height(net, 0);
        fs::remove_dir_all(&data).unwrap();
        fs::rename(sandbox.path("backup"), &data).unwrap();
        start_until_voting(net);
        assert!(height(net, 3) >= left_at);
    });
}

#[test]
fn a_validator_with_an_empty_disk_returns_two_eras_later() {
    survives(|_, net| {
        for suite in [Suite::HYBRID, Suite::LATTICE] {
            block_on(net.migrate(suite, Terms::default())).unwrap();
        }
        net.kill(&[3]).unwrap();
        fs::remove_dir_all(net.home(3).data_dir()).unwrap();
    });
}

/// Ends the newest file of `folder` with the start of a write that never finished.
fn tear(folder: &Path) {
    let newest = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
    let bytes = fs::read(&newest).unwrap();
    let mut file = fs::OpenOptions::new().append(true).open(newest).unwrap();
    file.write_all(&bytes[bytes.len() / 2..]).unwrap();
}

#[test]
fn a_torn_disk_costs_only_time() {
    survives(|_, net| {
        let data = net.home(3).data_dir();
        net.kill(&[3]).unwrap();
        ["bodies", "certificates"].iter().for_each(|folder| tear(&data.join(folder)));
        let record = fs::OpenOptions::new().write(true).open(data.join("signing.record")).unwrap();
        record.set_len(record.metadata().unwrap().len() / 2 + 100).unwrap();
    });
}

#[test]
fn killing_all_at_once_needs_no_operator() {
    survives(|_, net| drop(net.kill(&net.all()).unwrap()));
}

#[test]
fn two_of_four_with_empty_disks_are_held_back_until_an_operator_resumes_them() {
    survives(|sandbox, net| {
        assert!(sandbox.ok("resume --home net/node2")["voting"] == true);
        net.kill(&[1, 2, 3]).unwrap();
        sandbox.fails("not_running", "resume --home net/node2");
        [2, 3].iter().for_each(|&index| fs::remove_dir_all(net.home(index).data_dir()).unwrap());
        // With validator 1 down, every quorum of answers has both lost records in it.
        net.start(&[2]).unwrap();
        // A decision that is given too early must not count.
        let too_early = resume_while_catching_up(sandbox, net, 2);
        net.start(&[3]).unwrap();
        assert_eq!(too_early()["error"]["code"], "refused");
        let is_held = |index| reason(net, index).is_some_and(|it| it.starts_with("held back"));
        until("both are held back", || is_held(2) && is_held(3));
        // For all that a script knows, validator 1 has later blocks.
        assert!(sandbox.fails("refused", "resume --home net/node2").contains("--at"));
        let resume = |index| {
            let last = crate::support::status(&net.node(0).unwrap()).unwrap();
            format!("resume --at {}:{} --home net/node{index}", last.height, last.hash)
        };
        assert_eq!(sandbox.ok(&resume(2))["voting"], true);
        // Votes of the killed may now complete one more block, after which it is held back anew.
        until("it is still held back", || is_held(3));
        until("it is resumed", || {
            let (status, said) = sandbox.run(&resume(3));
            let is_overtaken =
                ["the node's last block is", "only now been held back", "blocks up to"]
                    .iter()
                    .any(|words| said.to_string().contains(words));
            assert!(status == 0 || is_overtaken, "{said}");
            status == 0
        });
        let log = fs::read_to_string(sandbox.path("net/logs/node3.log")).unwrap();
        assert!(log.contains("the operator asks to resume"), "{log}");
        wait_blocks(net, 0, 3);
    });
}

/// Validator 0 is dead, and the quorum needs validator 3, to whose home `harm` is done.
fn is_held_back_after(harm: impl FnOnce(&Sandbox, &Localnet)) {
    survives(|sandbox, net| {
        net.kill(&[0, 3]).unwrap();
        harm(sandbox, net);
        net.start(&[3]).unwrap();
        until("it is held back", || reason(net, 3).is_some_and(|it| it.starts_with("held back")));
        assert!(reason(net, 3).unwrap().contains("bring those back first"));
    });
}

#[test]
fn a_home_that_init_makes_for_a_founders_old_keys_is_held_back_in_a_stall() {
    is_held_back_after(|sandbox, net| {
        let (home, config) = (net.home(3), net.home(3).config().unwrap());
        fs::remove_dir_all(home.data_dir()).unwrap();
        fs::remove_file(home.config_path()).unwrap();
        sandbox.ok("init --home net/node3 --genesis net/genesis.json");
        home.write_config(&config).unwrap();
    });
}

#[test]
fn a_backup_that_is_copied_back_is_held_back_in_a_stall() {
    is_held_back_after(|sandbox, net| {
        let data = net.home(3).data_dir();
        fs::rename(&data, sandbox.path("backup")).unwrap();
        assert!(
            sandbox.command("cp").args(["-a", "backup"]).arg(&data).status().unwrap().success()
        );
    });
}

#[test]
fn a_lone_validator_that_is_moved_by_copying_goes_on_once_it_is_resumed() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    net.down().unwrap();
    fs::rename(sandbox.path("net/node0"), sandbox.path("old")).unwrap();
    assert!(sandbox.command("cp").args(["-a", "old", "net/node0"]).status().unwrap().success());
    net.start(&[0]).unwrap();
    until("it is held back", || reason(&net, 0).is_some_and(|it| it.starts_with("held back")));
    let last = ask(async { Ok(net.node(0)?.status().await?) }).unwrap();
    let (height, hash) = (last.height, last.hash);
    // For all that a script knows, the copy is from before other validators joined.
    assert!(sandbox.fails("refused", "resume --home net/node0").contains("--at"));
    for other in [format!("{}:{hash}", height.next()), format!("{height}:{}", last.network)] {
        let refusal = sandbox.fails("refused", &format!("resume --home net/node0 --at {other}"));
        assert!(refusal.contains(&format!("{height}:{hash}")), "{refusal}");
    }
    // The node checks the block too, since it may take another after the command has looked.
    let request = net.home(0).request_resume(Checkpoint { height, hash: last.network }).unwrap();
    let log = || fs::read_to_string(sandbox.path("net/logs/node0.log")).unwrap();
    until("the node has read it", || log().contains("names another block"));
    drop(request);
    assert!(reason(&net, 0).unwrap().starts_with("held back"));
    sandbox.ok(&format!("resume --home net/node0 --at {height}:{hash}"));
    wait_blocks(&net, 0, 3);
}

#[test]
fn a_script_resumes_no_node_that_hears_only_an_old_machine_of_another() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(2));
    net.down().unwrap();
    crate::history::copy(&sandbox, "net", "old");
    start_until_voting(&net);
    wait_blocks(&net, 0, 5);
    net.down().unwrap();
    fs::rename(sandbox.path("net"), sandbox.path("present")).unwrap();
    fs::rename(sandbox.path("old"), sandbox.path("net")).unwrap();
    net.start(&[0, 1]).unwrap();
    let is_held = |node| reason(&net, node).is_some_and(|it| it.starts_with("held back"));
    until("both are held back", || is_held(0) && is_held(1));
    assert!(sandbox.fails("refused", "resume --home net/node0").contains("--at"));
    assert!(is_held(0));
}

#[test]
fn resuming_a_node_that_turns_out_to_need_no_decision_succeeds() {
    survives(|sandbox, net| {
        net.kill(&[3]).unwrap();
        net.pause(&[0, 1, 2]).unwrap();
        net.start(&[3]).unwrap();
        let needless = resume_while_catching_up(sandbox, net, 3);
        net.resume(&[0, 1, 2]).unwrap();
        assert_eq!(needless()["voting"], true);
    });
}

/// Starts `keyturn resume` for a node that cannot hear a quorum yet. The closure awaits its result.
fn resume_while_catching_up(
    sandbox: &Sandbox,
    net: &Localnet,
    index: usize,
) -> impl FnOnce() -> Value + use<> {
    until("it answers", || reason(net, index).is_some_and(|it| it == "catching up"));
    let mut command = sandbox.keyturn(&format!("resume --home net/node{index}"));
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut line = String::new();
    BufReader::new(child.stderr.as_mut().unwrap()).read_line(&mut line).unwrap();
    assert!(line.contains("Waiting until it votes"), "{line}");
    || serde_json::from_slice(&child.wait_with_output().unwrap().stdout).unwrap()
}

/// Validator 3 moves, and rotates its Ed25519 key. Its first machine then starts with that key in a halt.
fn return_to_first_machine(sandbox: &Sandbox, net: &Localnet) {
    let data = net.home(3).data_dir();
    wait_blocks(net, 3, 20);
    net.kill(&[3]).unwrap();
    fs::rename(&data, sandbox.path("first-machine")).unwrap();
    start_until_voting(net);
    sandbox.ok("key rotate --home net/node3 --scheme ed25519 --wait");
    net.kill(&[3]).unwrap();
    // Until no peer could show one of its votes.
    wait_blocks(net, 0, 8);
    net.kill(&[2]).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(sandbox.path("first-machine"), &data).unwrap();
    net.start(&[3]).unwrap();
}

#[test]
fn an_old_record_does_not_vouch_for_a_key_that_was_made_and_used_elsewhere() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    return_to_first_machine(&sandbox, &net);
    until("it is held back", || reason(&net, 3).is_some_and(|why| why.starts_with("held back")));
}

#[test]
fn an_old_record_does_not_vouch_for_a_hybrid_seat_that_kept_one_of_its_keys() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));

    sandbox.ok("localnet migrate --dir net --suite hybrid");
    return_to_first_machine(&sandbox, &net);
    let halted = height(&net, 0);
    let is_held_back = || reason(&net, 3).is_some_and(|why| why.starts_with("held back"));
    until("it decides", || is_held_back() || height(&net, 0) > halted + 3);
    assert!(is_held_back(), "the old machine votes");
}
