//! Real nodes that meet another history, or damage to their own.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet, free_ports};
use keyturn::operator::Terms;
use keyturn_chain::{Height, encode};
use keyturn_client::Node;
use keyturn_crypto::Suite;
use keyturn_node::Home;

use crate::support::{
    BINARY, Sandbox, ask, height, quick, start_until_voting, status, until, wait_blocks,
};

pub fn copy(sandbox: &Sandbox, from: &str, to: &str) {
    assert!(sandbox.command("cp").args(["-a", from, to]).status().unwrap().success());
}

fn log(net: &Localnet, index: usize) -> String {
    fs::read_to_string(net.process(index).log).unwrap()
}

#[test]
fn a_node_that_meets_a_longer_branch_of_its_committee_stops_and_keeps_the_proofs() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    net.down().unwrap();
    copy(&sandbox, "net", "backup");
    start_until_voting(&net);
    wait_blocks(&net, 3, 8);
    net.down().unwrap();
    for index in 0..3 {
        fs::remove_dir_all(net.home(index).data_dir()).unwrap();
        sandbox.snapshot(format!("backup/node{index}/data"), format!("net/node{index}"));
    }
    net.start(&[0, 1, 2]).unwrap();
    block_on(net.wait_until_voting(&[0, 1, 2])).unwrap();
    wait_blocks(&net, 0, 60);

    // It may stop before its start is even seen.
    net.start(&[3]).ok();
    until("it stops", || !net.process(3).is_running().unwrap());
    assert!(log(&net, 3).contains("two certified histories conflict"), "{}", log(&net, 3));
    let files = fs::read_dir(net.home(3).dir()).unwrap().map(|entry| entry.unwrap().path());
    let proofs: Vec<_> = files.filter(|path| path.extension() == Some("proof".as_ref())).collect();
    assert_eq!(proofs.len(), 2);
    for proof in proofs {
        sandbox.ok(&format!("receipt verify {}", proof.display()));
    }
}

/// A follower in the home `name`, with the nodes of `net` for its peers.
pub fn follower(sandbox: &Sandbox, net: &Localnet, name: &str, options: &str) -> (Home, Node) {
    let peers: Vec<_> = net.network.validators.iter().map(|each| each.p2p.clone()).collect();
    new_home(sandbox, name, &peers, options);
    sandbox.let_follow(name);
    start_home(sandbox, net, name)
}

pub fn new_home(sandbox: &Sandbox, name: &str, peers: &[String], options: &str) {
    let port = free_ports(2).unwrap();
    sandbox.ok(&format!(
        "init --home {name} --genesis net/genesis.json --p2p 127.0.0.1:{port} --api 127.0.0.1:{} \
         --peers {} {options}",
        port + 1,
        peers.join(",")
    ));
}

/// The test reads the node that this returns as an observer.
pub fn start_home(sandbox: &Sandbox, net: &Localnet, name: &str) -> (Home, Node) {
    let home = Home::new(sandbox.path(name));
    let process = keyturn::localnet::Process { home: home.clone(), log: home.dir().join("log") };
    let deadline = std::time::Instant::now() + net.timeout;
    process.await_start(process.spawn(Path::new(BINARY)).unwrap(), deadline).unwrap();
    let url = home.config().unwrap().api_url();
    let node = Node::with_passes(&url, sandbox.observers_passes(), None).unwrap();
    // A node locks its home before it listens.
    until("it answers", || status(&node).is_some());
    (home, node)
}

pub fn stop_home(home: Home) {
    let process = keyturn::localnet::Process { log: home.dir().join("log"), home };
    let pid = process.signal(rustix::process::Signal::TERM).unwrap();
    // A node frees its home a moment before its data.
    let has_ended = |pid| process.await_exit(pid, std::time::Instant::now()).is_ok();
    until("it has stopped", || pid.is_none_or(has_ended));
}

#[test]
fn a_forger_with_every_classical_key_gains_nothing_from_a_wiped_or_a_new_node() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    net.down().unwrap();
    sandbox.snapshot("net", "stolen");
    start_until_voting(&net);
    let activation = block_on(net.migrate(Suite::HYBRID, Terms::default())).unwrap();
    wait_blocks(&net, 3, 2);
    let taken = status(&net.node(3).unwrap()).unwrap();
    let checkpoint = format!("--checkpoint {}:{}", taken.height, taken.hash);
    let url = net.node(0).unwrap().url().to_owned();
    let join = format!("join --genesis net/genesis.json --node {url} --operator new --weight 1");
    sandbox.ok(&format!("{join} --home joiner --out joiner.json {checkpoint}"));
    assert!(sandbox.path(&format!("joiner/{}.anchor", taken.network)).exists());
    net.down().unwrap();

    // The forger runs a longer classical chain, at the very addresses of the true validators.
    let forger = Localnet::open(&sandbox.path("stolen")).unwrap().with_binary(BINARY);
    forger.start(&[0, 1, 2]).unwrap();
    block_on(forger.wait_until_voting(&[0, 1, 2])).unwrap();
    until("the forgery is longer", || height(&forger, 0) > taken.height.0 + 10);
    fs::remove_dir_all(net.home(3).data_dir()).unwrap();
    net.start(&[3]).unwrap();
    let (_, anchored) = follower(&sandbox, &net, "anchored", &checkpoint);
    let (_, trusting) = follower(&sandbox, &net, "trusting", "");
    until("a node with neither is deceived", || {
        status(&trusting).is_some_and(|status| status.height > activation)
    });
    wait_blocks(&forger, 0, 20);
    for node in [&net.node(3).unwrap(), &anchored] {
        assert_eq!(status(node).expect("it runs").headers, Height::GENESIS);
    }

    forger.down().unwrap();
    start_until_voting(&net);
    for node in [&net.node(3).unwrap(), &anchored] {
        until("it has the true chain, and has checked all of it", || {
            let status = status(node).expect("it runs");
            status.suite == Suite::HYBRID && status.earliest.headers == Height(1)
        });
        sandbox.ok(&format!("audit --genesis net/genesis.json --node {} {checkpoint}", node.url()));
    }
}

#[test]
fn damage_to_any_old_data_is_mended_from_peers() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { keep_certificates: true, ..quick(4) });
    sandbox.ok("load --network net/network.json --rate 50 --seconds 1");
    block_on(net.migrate(Suite::HYBRID, Terms::default())).unwrap();
    wait_blocks(&net, 3, 25);
    let audit = format!(
        "audit --genesis net/genesis.json --depth all --node {}",
        net.node(3).unwrap().url()
    );
    until("it has every certificate", || sandbox.run(&audit).0 == 0);

    let data = net.home(3).data_dir();
    let spoil = |name: &str, at: usize| {
        // In place, since the node goes on appending to some of these files.
        let path = data.join(name);
        let (byte, file) =
            (fs::read(&path).unwrap()[at], fs::File::options().write(true).open(path));
        file.unwrap().write_all_at(&[byte ^ 1], at as u64).unwrap();
    };
    // A handover is mended from the epoch that it ends, so that one is damaged too.
    let handover = ask(async { Ok(net.node(3)?.handovers(0).await?) }).unwrap().0.remove(0);
    let (sealed, seal) = ("sealed/000000000000.sealed", encode(&handover.seal));
    let held = fs::read(data.join(sealed)).unwrap();
    spoil(sealed, held.windows(seal.len()).position(|bytes| bytes == seal).unwrap());
    spoil("bodies/000000000000.bodies", 75);
    spoil("certificates/000000000001.certificates", 100);
    spoil(sealed, 100);
    spoil("handovers/000000000000.handovers", 200);
    let cut =
        fs::File::options().write(true).open(data.join("bodies/000000000001.bodies")).unwrap();
    cut.set_len(cut.metadata().unwrap().len() - 1).unwrap();

    until("all of it is mended", || sandbox.run(&format!("{audit} --timeout 2")).0 == 0);
    for mended in ["body is damaged", "certificate is damaged", "damaged epoch", "damaged handover"]
    {
        assert!(log(&net, 3).contains(mended), "{mended}: {}", log(&net, 3));
    }
    net.stop(&[3]).unwrap();
    start_until_voting(&net);
    until("it holds after a restart", || sandbox.run(&audit).0 == 0);
}

#[test]
fn a_client_finds_the_archive_for_what_the_validators_have_pruned() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { window_blocks: Some(40), body_blocks: Some(1), ..quick(1) });
    sandbox.speak_for("test:0");
    let ((_, archive), validator) = (follower(&sandbox, &net, "archive", ""), net.node(0).unwrap());
    let both = format!("--node {},{}", validator.url(), archive.url());
    let pay = "transfer --from test:0 --to test:1 --reference rent --amount 1";
    let first = sandbox.ok(pay);
    let paid_at = Height(first["height"].as_u64().unwrap());
    until("the archive has it", || {
        status(&archive).is_some_and(|it| it.height >= paid_at && it.earliest.bodies == Height(1))
    });
    // Bodies go only once a snapshot stands in for them, and it takes work to make one due.
    let receiver = sandbox.ok("account show test:3")["id"].take();
    let mut rounds = 0..;
    until("the validator has pruned it", || {
        let round = rounds.next().unwrap();
        let row = |row| format!("{receiver},1,filler-{round}-{row}\n");
        let rows: String = (0..25_000).map(row).collect();
        fs::write(sandbox.path("filler.csv"), format!("to,amount,reference\n{rows}")).unwrap();
        sandbox.ok(&format!("pay filler.csv --from test:{} {both}", 10 + round));
        status(&validator).unwrap().earliest.bodies > paid_at
    });

    let id = first["id"].as_str().unwrap();
    sandbox.fails("pruned", &format!("receipt get {id} --node {}", validator.url()));
    assert_eq!(sandbox.ok(&format!("receipt get {id} {both}"))["height"], first["height"]);
    assert_eq!(sandbox.ok(&format!("{pay} {both}"))["id"], first["id"]);
    assert_eq!(sandbox.ok(&format!("account statement test:0 {both}"))["debits"], "1");
    let later = sandbox.ok(&format!("{} {both}", pay.replace("rent", "power")));
    assert_eq!(later["outcome"], "settled");
}

/// Node 3 is stopped. It has written old epochs after new ones, so damage to one does not cut its chain.
fn with_a_node_that_once_skipped(sandbox: &Sandbox) -> Localnet {
    let net = sandbox.network(&quick(4));
    block_on(net.migrate(Suite::HYBRID, Terms::default())).unwrap();
    wait_blocks(&net, 3, 100);
    let data = net.home(3).data_dir();
    net.stop(&[3]).unwrap();
    fs::remove_dir_all(&data).unwrap();
    start_until_voting(&net);
    let node = net.node(3).unwrap();
    until("it has its past", || status(&node).is_some_and(|it| it.history_gaps.is_empty()));
    wait_blocks(&net, 3, 25);
    net.stop(&[3]).unwrap();
    net
}

#[test]
fn a_node_that_once_skipped_mends_a_damaged_epoch_that_its_start_needs() {
    let sandbox = Sandbox::new();
    let net = with_a_node_that_once_skipped(&sandbox);
    let sealed = net.home(3).data_dir().join("sealed/000000000000.sealed");
    let mut bytes = fs::read(&sealed).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(sealed, bytes).unwrap();

    start_until_voting(&net);
}

/// Flips a bit in each frame of a file whose key `is_chosen`.
fn spoil_frames(path: &Path, is_chosen: impl Fn(u64) -> bool) {
    let (mut bytes, mut at, mut count) = (fs::read(path).unwrap(), 50, 0);
    while let Some(head) = bytes.get(at..at + 20) {
        let key = u64::from_le_bytes(head[..8].try_into().unwrap());
        let length = u32::from_le_bytes(head[8..12].try_into().unwrap()) as usize;
        if is_chosen(key) {
            bytes[at + 20 + length / 2] ^= 1;
            count += 1;
        }
        at += 20 + length;
    }
    assert!(count > 0);
    fs::write(path, bytes).unwrap();
}

/// The damaged body ends the load, so it is the replay that meets the damaged epoch.
#[test]
fn a_replay_waits_for_peers_to_mend_a_damaged_epoch() {
    let sandbox = Sandbox::new();
    let net = with_a_node_that_once_skipped(&sandbox);
    let data = net.home(3).data_dir();
    spoil_frames(&data.join("bodies/000000000001.bodies"), |height| height == 15);
    // An epoch has three keys, and the first is that of its headers.
    spoil_frames(&data.join("sealed/000000000000.sealed"), |key| key == 3 * 2);

    start_until_voting(&net);
}

/// With its anchor ahead, the node skips and asks for a snapshot. Its own state can be loaded only once
/// it has checked the past, which is also when the snapshot's first part comes.
#[test]
fn a_load_that_meets_damage_while_a_snapshot_is_asked_for_goes_on_once_that_is_mended() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    wait_blocks(&net, 3, 70);
    net.stop(&[3]).unwrap();
    copy(&sandbox, "net/node3/data", "backup");
    start_until_voting(&net);
    wait_blocks(&net, 3, 20);
    block_on(net.migrate(Suite::HYBRID, Terms::default())).unwrap();
    wait_blocks(&net, 3, 5);
    net.stop(&[3]).unwrap();
    let data = net.home(3).data_dir();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(sandbox.path("backup"), &data).unwrap();
    // Copies of the last frame take the first ones out of the end of the file, which a start checks.
    let sealed = data.join("sealed/000000000000.sealed");
    spoil_frames(&sealed, |key| key < 3 * 6);
    let bytes = fs::read(&sealed).unwrap();
    let last_frame = &bytes[bytes.len() - (20 + 3 * 32)..];
    fs::write(sealed, [bytes.clone(), last_frame.repeat(20_000)].concat()).unwrap();

    start_until_voting(&net);
}

/// A directory with certificates and no mark is taken for one of release 0.2, and a power cut in its
/// first sync would then pass for damage.
#[test]
#[ignore = "needs strace, and the right to trace a process"]
fn the_mark_of_a_new_data_directory_is_made_durable() {
    let sandbox = Sandbox::new();
    sandbox.ok("localnet init --dir net --validators 1");
    let net = Localnet::open(&sandbox.path("net")).unwrap();
    let mut strace = sandbox.command("strace");
    strace.args("-f -y -e trace=fdatasync -o syncs".split(' '));
    let mut traced = strace.args([BINARY, "node", "--home", "net/node0"]).spawn().unwrap();
    until("it answers", || status(&net.node(0).unwrap()).is_some());
    net.stop(&[0]).unwrap();
    traced.wait().unwrap();
    assert!(fs::read_to_string(sandbox.path("syncs")).unwrap().contains("synced.mark"));
}
