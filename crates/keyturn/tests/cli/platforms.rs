//! What containers, orchestrators and a machine's start do to a process.

use std::fs::{self, File};
use std::net::TcpListener;
use std::process::Command;

use keyturn::localnet::free_ports;
use rustix::process::{Pid, Signal, kill_process};

use crate::signer::succeed;
use crate::support::{Sandbox, quick, reason, resume, start_until_voting, until, wait_blocks};

/// Runs `words` as the first process of new namespaces. All in them ends with that process.
fn contained(sandbox: &Sandbox, namespaces: &[&str], words: &[&str]) -> Command {
    let mut command = sandbox.command("unshare");
    command.args(["--map-root-user", "--pid", "--kill-child"]).args(namespaces).args(words);
    command
}

#[test]
fn a_node_starts_again_after_a_pods_group_was_given_its_volume() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    net.down().unwrap();
    let mut kubelet = sandbox.command("chmod");
    kubelet.args(["-R", "g+rwX", "net/node0"]);
    succeed(kubelet);
    start_until_voting(&net);
}

#[test]
fn a_signer_does_not_start_beside_one_on_another_machine_or_one_of_release_0_3() {
    let (sandbox, taken) = (Sandbox::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    sandbox.ok(&format!("signer init --dir signer --address {}", taken.local_addr().unwrap()));
    // Of the first only the file's lock shows, and the second locks only the directory.
    for other in [File::create(sandbox.path("signer/.lock")), File::open(sandbox.path("signer"))] {
        let other = other.unwrap();
        other.lock().unwrap();
        assert!(sandbox.fails("bad_input", "signer --dir signer").contains("already runs"));
        assert!(sandbox.fails("bad_input", "signer reset-guard --dir signer").contains("stop"));
    }
}

#[test]
fn an_options_empty_variable_counts_as_unset() {
    let sandbox = Sandbox::new();
    let mut node = sandbox.keyturn("node --home nowhere");
    let said = node.envs([("KEYTURN_LOG", ""), ("KEYTURN_LOG_FORMAT", "")]).output().unwrap();
    assert!(String::from_utf8(said.stdout).unwrap().contains("config.toml"));
    assert!(sandbox.fails("usage", "node --home nowhere --log verbose").contains("no log level"));
}

#[test]
#[ignore = "needs unshare"]
fn a_command_that_is_a_containers_first_process_can_be_stopped() {
    for signal in [Signal::TERM, Signal::INT] {
        let (sandbox, silent) = (Sandbox::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        let url = format!("http://{}", silent.local_addr().unwrap());
        let mut outer =
            contained(&sandbox, &[], &["keyturn", "status", "--node", &url]).spawn().unwrap();
        let _asking = silent.accept().unwrap();
        let inner = fs::read_to_string(format!("/proc/{0}/task/{0}/children", outer.id())).unwrap();
        kill_process(Pid::from_raw(inner.trim().parse().unwrap()).unwrap(), signal).unwrap();
        assert_eq!(outer.wait().unwrap().code(), Some(128 + signal.as_raw()));
    }
}

#[test]
#[ignore = "needs unshare"]
fn a_node_is_resumed_from_another_container() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    net.down().unwrap();
    fs::remove_file(sandbox.path("net/node0/data/signing.record")).unwrap();
    net.start(&[0]).unwrap();
    until("it is held back", || reason(&net, 0).is_some_and(|it| it.starts_with("held back")));
    let command = format!("keyturn {} --node {}", resume(&net, 0), net.network.validators[0].api);
    succeed(contained(&sandbox, &[], &Vec::from_iter(command.split(' '))));
    wait_blocks(&net, 0, 3);
}

#[test]
#[ignore = "needs unshare and ip"]
fn a_node_and_a_signer_wait_for_their_address_and_can_be_stopped_meanwhile() {
    let (sandbox, port) = (Sandbox::new(), free_ports(2).unwrap());
    let home = sandbox.stopped_network(&quick(1)).home(0);
    let mut config = home.config().unwrap();
    config.admin = Some(([192, 0, 2, 7], port).into());
    home.write_config(&config).unwrap();
    sandbox.ok(&format!("signer init --dir signer --address 192.0.2.7:{}", port + 1));
    let story = "
        logs() { until grep -qs $2 $3; do kill -0 $1; sleep 0.05; done; }
        ip link set lo up
        keyturn node --home net/node0 2> first.log &
        logs $! waiting first.log; kill $!; wait $!
        keyturn node --home net/node0 2> node.log & node=$!
        keyturn signer --dir signer 2> signer.log & signer=$!
        logs $node waiting node.log; logs $signer waiting signer.log
        ip address add 192.0.2.7/32 dev lo
        logs $node voting node.log; logs $signer signing signer.log";
    succeed(contained(&sandbox, &["--net"], &["timeout", "180", "bash", "-ec", story]));
}
