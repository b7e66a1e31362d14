//! A validator with a signer, a token and a standby, whose processes are killed under load.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::free_ports;
use rustix::process::Signal;

use crate::operators::{Traffic, api};
use crate::signer::{Signer, Twin, move_key, operating, succeed, twins, with_new_token};
use crate::support::{Sandbox, quick, until, wait_blocks};

fn kill(node: &Twin) {
    node.process.signal(Signal::KILL).unwrap().unwrap();
    until("it has ended", || !node.process.is_running().unwrap());
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn it_needs_no_operator_after_any_kill_and_only_its_signers_start_takes_a_claim() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&quick(4));
    let (module, with_token) = with_new_token(&sandbox);
    let token = format!("--pkcs11 {module} --token test");
    succeed(with_token(&format!("signer init --dir signer --address 127.0.0.1:{port} {token}")));
    let start_signer = || Signer::start(&sandbox, with_token("signer --dir signer"), port);
    let signer = start_signer();
    move_key(&sandbox);
    let nodes = twins(&sandbox, &net, port);
    // Commands know a home's signer by its address, so this node gets no cable.
    fs::copy(sandbox.path("signer/node.json"), sandbox.path("net/node0/signer.json")).unwrap();
    block_on(net.up()).unwrap();
    nodes[1].start();
    // The new keys are made in the token, and report ready or accept through the guard.
    succeed(operating(&sandbox, "localnet migrate --dir net --suite hybrid"));

    // The node that votes, the other, and the seat that the chain has given to their signer.
    let settled = || {
        let mut found = None;
        until("one votes and one stands by", || {
            found = [[0, 1], [1, 0]].into_iter().find_map(|pair| {
                let [active, standby] = pair.map(|index| &nodes[index]);
                let status = active.status().filter(|it| it.voting && !it.record_lost)?;
                let is_seated = status.seat.as_ref().is_some_and(|seat| seat.own);
                (standby.status()?.standby && is_seated).then_some((active, standby, status.seat))
            });
            found.is_some()
        });
        wait_blocks(&net, 1, 5);
        found.unwrap()
    };
    let (active, standby, first_seat) = settled();
    let traffic = Traffic::start(&net);
    // From here on, every block needs the token.
    net.kill(&[3]).unwrap();
    kill(active);
    until("the standby votes", || standby.is(true));
    active.start();
    assert_eq!(settled().2, first_seat, "a takeover needs no claim");

    drop(signer);
    until("neither votes", || !nodes.iter().any(|node| node.is(true)));
    let signer = start_signer();
    wait_blocks(&net, 1, 5);
    assert_ne!(settled().2, first_seat, "each start has its own id");

    drop(signer);
    nodes.iter().for_each(kill);
    net.kill(&[1, 2]).unwrap();
    net.start(&[1, 2]).unwrap();
    nodes.iter().for_each(Twin::start);
    let _signer = start_signer();
    settled();
    traffic.finish();
    sandbox
        .ok(&format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&net, 1)));
    for log in [net.process(1).log, net.process(2).log, sandbox.path("signer.log")] {
        let log = fs::read_to_string(log).unwrap();
        assert!(!log.contains("conflict"), "{log}");
    }
}
