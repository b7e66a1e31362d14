//! A signer and a standby, treated as a service manager treats them.

use std::fs;
use std::process::Command;
use std::time::Instant;

use keyturn::commands::block_on;
use keyturn::localnet::{Localnet, free_ports};
use rustix::process::{Signal, kill_process};

use crate::signer::{Signer, Twin, move_key, operating, succeed, twins};
use crate::support::{BINARY, DEADLINE, Sandbox, quick, until, wait_blocks};

#[test]
fn a_signer_outlasts_a_hangup_and_ends_cleanly_when_it_is_stopped() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let mut signer = Signer::init(&sandbox, port);
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        signer.0.signal(signal).unwrap();
    }
    fs::create_dir(sandbox.path("home")).unwrap();
    fs::copy(sandbox.path("signer/node.json"), sandbox.path("home/signer.json")).unwrap();
    let describe = "genesis descriptor --name n --home home --operator o --weight 1 --out o.json";
    succeed(operating(&sandbox, describe));
    signer.0.signal(Signal::TERM).unwrap();
    assert_eq!(signer.0.wait().unwrap().code(), Some(0));
}

/// Validator 0's active node and its standby, which runs the file `installed`.
fn active_and_standby(sandbox: &Sandbox) -> (Signer, [Twin; 2]) {
    let (net, port) = (sandbox.stopped_network(&quick(4)), free_ports(1).unwrap());
    sandbox.ok(&format!("signer init --dir signer --address 127.0.0.1:{port}"));
    let signer = Signer::start(sandbox, sandbox.keyturn("signer --dir signer"), port);
    move_key(sandbox);
    let [active, standby] = twins(sandbox, &net, port);
    block_on(net.up()).unwrap();
    until("the first node votes", || active.is(true));
    install(sandbox);
    standby.start_from(&sandbox.path("installed"));
    until("the second stands by", || standby.is(false));
    (signer, [active, standby])
}

/// Puts a new file in the old one's place, as an upgrade does.
fn install(sandbox: &Sandbox) {
    let mut install = Command::new("install");
    install.arg(BINARY).arg(sandbox.path("installed"));
    succeed(install);
}

#[test]
fn a_standby_takes_over_after_its_program_was_replaced() {
    let sandbox = Sandbox::new();
    let (_signer, [active, standby]) = active_and_standby(&sandbox);
    install(&sandbox);
    active.process.signal(Signal::KILL).unwrap();
    until("the standby votes", || standby.is(true));
}

#[test]
fn a_standby_that_is_stopped_just_after_its_active_node_stays_stopped() {
    let sandbox = Sandbox::new();
    let (_signer, [active, standby]) = active_and_standby(&sandbox);
    // So it learns at one moment that it is to stop, and that it may take over.
    let pid = standby.process.signal(Signal::STOP).unwrap().unwrap();
    let active_pid = active.process.signal(Signal::TERM).unwrap().unwrap();
    active.process.await_exit(active_pid, Instant::now() + DEADLINE).unwrap();
    std::thread::sleep(keyturn_signer::LEASE);
    for signal in [Signal::TERM, Signal::CONT] {
        kill_process(pid, signal).unwrap();
    }
    standby.process.await_exit(pid, Instant::now() + DEADLINE).unwrap();
    assert_eq!(fs::read_to_string(&standby.process.log).unwrap().matches(" starting ").count(), 1);
}

#[test]
fn no_unit_gives_up_on_its_service() {
    for unit in [
        include_str!("../../../../deploy/keyturn.service"),
        include_str!("../../../../deploy/keyturn-signer.service"),
    ] {
        assert!(unit.lines().any(|line| line == "StartLimitIntervalSec=0"));
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_signer_and_its_node_are_upgraded_from_release_0_4_in_either_order() {
    let old = crate::release::release();
    for between in [[BINARY, old], [old, BINARY]] {
        let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
        let run = |build: &str, words: &str| {
            let mut command = sandbox.command(build);
            command.args(words.split(' ')).env("KEYTURN_SIGNER_CREDENTIAL", "signer/operator.json");
            command
        };
        let init = "localnet init --dir net --validators 1 --accounts 9 --block-ms 100 --base-port";
        succeed(run(old, &format!("{init} {}", free_ports(2).unwrap())));
        succeed(run(old, &format!("signer init --dir signer --address 127.0.0.1:{port}")));
        for [signers, nodes] in [[old, old], between, [BINARY, BINARY]] {
            let _signer = Signer::start(&sandbox, run(signers, "signer --dir signer"), port);
            if sandbox.path("net/node0/keys").exists() {
                fs::rename(sandbox.path("net/node0/keys"), sandbox.path("old")).unwrap();
                fs::copy(sandbox.path("signer/node.json"), sandbox.path("net/node0/signer.json"))
                    .unwrap();
                succeed(run(old, "key import --home net/node0 old/ed25519.0.key"));
            }
            let net = Localnet::open(&sandbox.path("net")).unwrap().with_binary(nodes);
            block_on(net.up()).unwrap();
            succeed(run(nodes, "key rotate --home net/node0 --scheme ed25519 --wait"));
            wait_blocks(&net, 0, 5);
            net.kill(&[0]).unwrap();
        }
    }
}
