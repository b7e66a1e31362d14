//! Validators that move, and lists of peers that change.

use keyturn::commands::block_on;
use keyturn::localnet::{Localnet, free_ports};
use keyturn_node::Config;
use rustix::process::Signal;

use crate::closure::{observed, scrape};
use crate::support::{Sandbox, quick, until, wait_blocks};

fn links(net: &Localnet, index: usize) -> Option<usize> {
    let text = scrape(&observed(net, index))?;
    text.lines().find_map(|line| line.strip_prefix("keyturn_p2p_validators ")?.parse().ok())
}

fn await_full_mesh(net: &Localnet) {
    until("all are linked", || net.all().into_iter().all(|index| links(net, index) == Some(3)));
}

fn configure(net: &Localnet, index: usize, change: impl FnOnce(&mut Config)) {
    let mut config = net.home(index).config().unwrap();
    change(&mut config);
    net.home(index).write_config(&config).unwrap();
}

#[test]
fn validators_move_in_turn_with_no_edit_to_anyone_elses_files() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let ports = free_ports(4).unwrap();
    for index in net.all() {
        net.stop(&[index]).unwrap();
        configure(&net, index, |config| config.p2p.set_port(ports + index as u16));
        net.start(&[index]).unwrap();
        await_full_mesh(&net);
        let kept =
            |other| std::fs::read_to_string(net.home(other).data_dir().join("addresses.json"));
        let has_kept =
            |other| kept(other).is_ok_and(|it| it.contains(&format!(":{}", ports + index as u16)));
        until("the others keep it", || (0..4).all(|other| other == index || has_kept(other)));
    }
    // No configured address is right any more.
    net.down().unwrap();
    block_on(net.up()).unwrap();
    await_full_mesh(&net);
}

#[test]
fn a_node_that_is_given_one_address_while_it_runs_gets_a_full_mesh() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(4));
    let peers = net.home(3).config().unwrap().peers;
    let port = free_ports(1).unwrap();
    configure(&net, 3, |config| {
        (config.peers, config.p2p) = (Vec::new(), ([127, 0, 0, 1], port).into())
    });
    net.start(&net.all()).unwrap();
    wait_blocks(&net, 0, 3);
    assert_eq!(links(&net, 3), Some(0));
    configure(&net, 3, |config| config.peers = peers[..1].to_vec());
    await_full_mesh(&net);
}

#[test]
fn a_hangup_does_not_end_a_node() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        assert!(net.process(0).signal(signal).unwrap().is_some());
        wait_blocks(&net, 0, 3);
    }
    assert!(net.process(0).is_running().unwrap());
}
