//! One node's process: its files, its failures and its stop.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use keyturn::commands::block_on;
use keyturn::localnet::{Killed, Localnet, Process, free_ports};
use keyturn::operator::Terms;
use keyturn_crypto::Suite;
use keyturn_node::{Config, Home};
use keyturn_protocol::{Consensus, Message, Peer};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;

use crate::peer::TestPeer;
use crate::signer::succeed;
use crate::support::{
    BINARY, Sandbox, height, quick, reason, start_until_voting, until, wait_blocks,
};

#[test]
fn a_bad_file_gets_an_error_that_names_it_and_the_cause() {
    let sandbox = Sandbox::new();
    let home = Localnet::init(&sandbox.path("net"), &quick(1)).unwrap().home(0);
    // Should a bad file pass, the node ends on this instead of running for ever.
    let _port = std::net::TcpListener::bind(home.config().unwrap().p2p).unwrap();
    let key = "keys/ed25519.0.key";
    for (file, from, to, cause) in [
        ("config.toml", "workers", "wrokers", "unknown field `wrokers`"),
        ("config.toml", "keep_certificates", "keep_all", "unknown field `keep_all`"),
        ("config.toml", "workers = 1", "workers = 0", "nonzero"),
        ("config.toml", "peers = []", "peers = [\"alpha\"]", "HOST:PORT"),
        ("genesis.json", "\"format\": 1", "\"format\": 2", "format"),
        ("genesis.json", "\"weight\": 1", "\"weight\": 9", "signature is not valid"),
        ("genesis.json", "\"block_ms\": 100", "\"block_ms\": 1", "block_ms is 1"),
        ("genesis.json", "}", "", "line"),
        (key, "\nM", "\nA", "PKCS#8"),
    ] {
        let path = home.dir().join(file);
        let good = fs::read_to_string(&path).unwrap();
        fs::write(&path, good.replace(from, to)).unwrap();
        let message = sandbox.fails("bad_input", "node --home net/node0");
        assert!(message.contains(file) && message.contains(cause), "{message}");
        fs::write(&path, good).unwrap();
    }
    fs::set_permissions(home.dir().join(key), Permissions::from_mode(0o644)).unwrap();
    assert!(sandbox.fails("bad_input", "node --home net/node0").contains("mode to 600"));
    assert!(sandbox.fails("bad_input", "node --home nowhere").contains("nowhere/config.toml"));
}

#[test]
fn a_second_node_in_one_home_is_refused() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    assert!(sandbox.fails("bad_input", "node --home net/node0").contains("another node"));
    wait_blocks(&net, 0, 2);
}

#[test]
fn a_failed_write_stops_the_node_with_the_cause_and_it_recovers() {
    let sandbox = Sandbox::new();
    let net = sandbox.voting_network(&quick(4));
    net.stop(&[3]).unwrap();
    sandbox.ok("load --network net/network.json --rate 1000 --seconds 1");
    let limited = "ulimit -f 64 && exec keyturn node --home net/node3 --json";
    let output = sandbox.command("sh").args(["-c", limited]).output().unwrap();
    let error: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(error["error"]["message"].as_str().unwrap().contains("File too large"), "{error}");

    start_until_voting(&net);
    let audit =
        format!("audit --genesis net/genesis.json --node {}", net.network.validators[3].api);
    until("it has every body", || sandbox.run(&format!("{audit} --depth transfers")).0 == 0);
}

#[test]
fn a_node_with_nothing_to_write_still_stops_when_its_disk_fails() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(4));
    // Alone, it has no quorum.
    let mut command = sandbox.command(BINARY);
    command.args(["node", "--home", "net/node0", "--json"]);
    let mut node = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    until("it runs", || reason(&net, 0).as_deref() == Some("catching up"));

    let no_bytes = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&node)), Resource::Fsize, no_bytes).unwrap();
    until("it stops", || node.try_wait().unwrap().is_some());
    let output = node.wait_with_output().unwrap();
    let error: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(error["error"]["message"].as_str().unwrap().contains("File too large"), "{error}");
}

#[test]
fn a_clean_stop_says_goodbye_before_it_closes_and_exits_with_zero() {
    let sandbox = Sandbox::new();
    let net = sandbox.voting_network(&quick(4));
    net.stop(&[0]).unwrap();
    let mut child = net.process(0).spawn(BINARY.as_ref()).unwrap();
    until("it votes", || height(&net, 0) > 0 && reason(&net, 0).is_none());
    net.stop(&[3]).unwrap();
    let mut peer = TestPeer::new(&net, Some(3), &[0]);
    let stopped = peer.linked();

    net.stop(&[0]).unwrap();
    let mut last_word = None;
    until("the link closes", || {
        for (_, message) in peer.poll() {
            if let Message::Consensus(Consensus::Presence { voting, .. }) = message {
                last_word = Some(voting);
            }
        }
        peer.peers.is_empty()
    });
    assert_eq!(stopped, Peer::Validator(keyturn_chain::ValidatorId(0)));
    assert_eq!(last_word, Some(false));
    assert_eq!(child.wait().unwrap().code(), Some(0));
}

#[test]
fn a_node_without_its_key_follows_names_it_and_votes_once_the_file_is_back() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    block_on(net.migrate(Suite::HYBRID, Terms::default())).unwrap();
    let key = net.home(2).dir().join("keys/ml-dsa-65.0.key");
    net.stop(&[2]).unwrap();
    fs::rename(&key, sandbox.path("elsewhere")).unwrap();
    net.start(&[2]).unwrap();
    let pid = net.home(2).running_node().unwrap();

    until("it names the key", || reason(&net, 2).is_some_and(|it| it.contains("ml-dsa-65")));
    wait_blocks(&net, 2, 5);
    fs::rename(sandbox.path("elsewhere"), &key).unwrap();
    block_on(net.wait_until_voting(&[2])).unwrap();
    net.kill(&[0]).unwrap();
    wait_blocks(&net, 1, 5);
    assert_eq!(net.home(2).running_node().unwrap(), pid);
}

#[test]
fn a_follower_syncs_from_nothing_and_settles_transfers() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    block_on(net.migrate(Suite::HYBRID, Terms::default())).unwrap();
    let (home, port) = (Home::new(sandbox.path("follower")), free_ports(2).unwrap());
    let [p2p, api] = [port, port + 1].map(|port| ([127, 0, 0, 1], port).into());
    let config =
        Config { p2p, api, peers: net.home(0).config().unwrap().peers, ..Config::default() };
    home.write_config(&config).unwrap();
    home.write_genesis(&net.genesis().unwrap()).unwrap();
    sandbox.let_follow("follower");
    let process = Process { home, log: sandbox.path("follower.log") };
    let child = process.spawn(BINARY.as_ref()).unwrap();
    process.await_start(child, std::time::Instant::now() + net.timeout).unwrap();

    let mut only_follower = net.clone();
    only_follower.network.validators.truncate(1);
    only_follower.network.validators[0].api = config.api_url();
    only_follower.network.write(&net.dir).unwrap();
    let node = only_follower.node(0).unwrap();
    until("it is ready", || block_on(async { Ok(only_follower.node(0)?.ready().await?) }).is_ok());
    assert_eq!(sandbox.ok("load --network net/network.json --rate 50 --seconds 2")["settled"], 100);
    let status = block_on(async { Ok(node.status().await?) }).unwrap();
    assert_eq!((status.voting, status.validator, status.suite), (false, None, Suite::HYBRID));
    let log = std::fs::read_to_string(&process.log).unwrap();
    assert!(!log.contains("signing record"), "it needs none: {log}");
}

/// This is why a follower can fall behind overloaded peers. The lag itself depends on the machine.
#[test]
#[should_panic(expected = "history waits for other work")]
fn known_limit_serving_history_gets_its_share_of_a_busy_core() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let pid = net.process(0).signal(rustix::process::Signal::CONT).unwrap().unwrap();
    let threads = fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())).unwrap().flatten();
    let stats = Vec::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("stat"))));
    let niceness = |name: &str| -> i32 {
        let (_, fields) = stats.iter().find_map(|stat| stat.split_once(name)).unwrap();
        fields.split_whitespace().nth(16).unwrap().parse().unwrap()
    };
    assert!(niceness("(serve)") <= niceness("(executor)"), "history waits for other work");
}

#[test]
fn a_node_whose_passphrase_came_through_a_pipe_restarts_itself() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(1));
    let piping = |words: &str| {
        let (reader, mut writer) = std::io::pipe().unwrap();
        std::io::Write::write_all(&mut writer, b"sesame\n").unwrap();
        let mut command = sandbox.keyturn(words);
        command.env("KEYTURN_PASSPHRASE_FILE", "/dev/stdin").stdin(reader);
        command
    };
    succeed(piping("key encrypt net/node0"));
    let log = sandbox.path("log");
    let mut node = piping("node --home net/node0");
    let mut node = Killed(node.stderr(fs::File::create(&log).unwrap()).spawn().unwrap());
    let (record, new) = (sandbox.path("net/node0/data/signing.record"), sandbox.path("new"));
    for starts in 1..=3 {
        until("it has read its key", || {
            let said = fs::read_to_string(&log).unwrap();
            assert!(node.0.try_wait().unwrap().is_none(), "{said}");
            said.matches("INFO starting").count() == starts
        });
        fs::copy(&record, &new).unwrap();
        fs::rename(&new, &record).unwrap();
    }
    drop((node, net));
}
