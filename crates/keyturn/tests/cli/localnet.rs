use std::fs;
use std::os::unix::fs::MetadataExt;

use keyturn::commands::block_on;
use keyturn::localnet::Init;
use keyturn_node::Home;
use serde_json::json;

use crate::support::{Sandbox, height, quick, wait_blocks};

#[test]
fn weights_and_hosts_come_from_files_as_people_save_them() {
    let sandbox = Sandbox::new();
    let weights = "\u{feff}Our validators\r\nValidator;Operator;Weight;Region\r\n1;Bank B;7;eu\r\n;;;\r\n0;Bank A;5;us\r\n";
    fs::write(sandbox.path("weights.csv"), weights).unwrap();
    fs::write(sandbox.path("hosts"), "# machines\r\nalpha.invalid\r\n\r\nbeta.invalid\r\n")
        .unwrap();
    let network = sandbox.ok("localnet init --dir net --weights weights.csv --hosts hosts");

    let home = sandbox.path("net/node1");
    let (api, p2p) = ("http://beta.invalid:7603", "beta.invalid:7602");
    let second = json!({"index": 1, "operator": "Bank B", "weight": 7, "home": home, "api": api, "p2p": p2p});
    assert_eq!(network["validators"][1], second);
    let config = Home::new(&home).config().unwrap();
    assert_eq!(config.p2p.to_string(), "0.0.0.0:7602");
    assert_eq!(config.peers, ["alpha.invalid:7600".parse().unwrap()]);
    assert_eq!(home.join("keys/ed25519.0.key").metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn options_that_cannot_be_met_are_refused_and_write_nothing() {
    let sandbox = Sandbox::new();
    for (name, rows) in [("gap", "1,a,1\n2,b,1"), ("twice", "0,a,1\n0,b,1"), ("zero", "0,a,0")] {
        fs::write(sandbox.path(name), format!("validator,operator,weight\n{rows}\n")).unwrap();
    }
    fs::write(sandbox.path("hosts"), "alpha\nbeta:22\n").unwrap();
    for (code, options, cause) in [
        ("bad_input", "--validators 0", "1 to 1024"),
        ("bad_input", "--epoch-blocks 3", "epoch_blocks is 3"),
        ("bad_input", "--weights gap", "validator 0 is missing"),
        ("bad_input", "--weights twice", "line 3: validator \"0\" is listed twice"),
        ("bad_input", "--weights zero", "line 2: weight is 0"),
        ("bad_input", "--hosts hosts", "line 2"),
        ("bad_input", "--accounts 3 --balance 18446744073709551615", "add up to more"),
        ("usage", "--operators 5", "from 1 to 4"),
        ("usage", "--base-port 65530", "no 8 ports"),
        ("usage", "--accounts 0", "--accounts"),
    ] {
        let message = sandbox.fails(code, &format!("localnet init --dir net {options}"));
        assert!(message.contains(cause), "{options}: {message}");
        assert!(!sandbox.path("net").exists());
    }
    sandbox.ok("localnet init --dir net --accounts 5");
    sandbox.fails("exists", "localnet init --dir net");
    assert!(
        sandbox.fails("bad_input", "localnet up --dir net --validators 7").contains("validators 4")
    );
    assert!(sandbox.fails("bad_input", "localnet start --dir net 0 4").contains("no validator 4"));
    sandbox.fails("not_running", "localnet pause --dir net 0");
}

#[test]
fn a_copy_of_a_running_network_acts_only_on_itself_and_runs_where_it_lies() {
    let sandbox = Sandbox::new();
    let net = sandbox.voting_network(&quick(4));
    assert_eq!(sandbox.ok("localnet pause --dir net 0 1 2 3")["paused"], json!([0, 1, 2, 3]));
    sandbox.snapshot("net", "copy");
    sandbox.ok("localnet resume --dir net 0 1 2");

    assert_eq!(sandbox.ok("localnet kill --dir copy 0 1 2 3")["killed"], json!([]));
    assert!(sandbox.fails("exited", "localnet up --dir copy").contains("cannot listen"));
    wait_blocks(&net, 0, 3);
    assert_eq!(sandbox.ok("localnet down --dir net")["stopped"], json!([0, 1, 2, 3]));
    assert_eq!(height(&net, 0), 0);

    fs::remove_dir_all(sandbox.path("net")).unwrap();
    let network = sandbox.ok("localnet up --dir copy");
    assert_eq!(network["genesis"], json!(sandbox.path("copy/genesis.json")));
    wait_blocks(&net, 3, 3);
}

#[test]
fn every_node_is_ready_when_up_returns() {
    let sandbox = Sandbox::new();
    // Slow blocks leave a long time between a node's start and its first commit.
    let net = sandbox.network(&Init { block_ms: Some(2000), ..quick(4) });
    let ask_all = async || {
        for index in net.all() {
            net.node(index)?.ready().await?;
        }
        Ok(())
    };
    block_on(ask_all()).unwrap();

    net.stop(&net.all()).unwrap();
    sandbox.ok("localnet up --dir net");
    block_on(ask_all()).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn no_thread_of_a_node_still_waits_for_work_when_pause_returns() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let threads = format!("/proc/{}/task", net.home(0).running_node().unwrap().unwrap());
    for _ in 0..100 {
        net.pause(&[0]).unwrap();
        let threads = fs::read_dir(&threads).unwrap().flatten();
        for stat in threads.flat_map(|it| fs::read_to_string(it.path().join("stat"))) {
            assert!(!stat.contains(") S "), "{stat}");
        }
        net.resume(&[0]).unwrap();
        height(&net, 0);
    }
}
