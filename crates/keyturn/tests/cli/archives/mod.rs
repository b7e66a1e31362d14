//! Real nodes that keep their history in an archive.

mod backups;
mod behind;
mod bucket;
mod damage;
mod deleting;
mod each_file;
mod exporting;
mod gaps;
mod gate;
mod harms;
mod joining;
mod keepers;
mod long_orders;
mod mending;
mod objects;
mod overtaken;
mod recovering;
mod references;
mod restoring;
mod seeded;
mod sharing;
mod shelf;
mod upgrading;
mod verdicts;

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_api::{ErrorCode, Status, paths};
use keyturn_archive::Location;
use keyturn_chain::{Height, TransferId};
use keyturn_client::Node;
use keyturn_node::{Config, Home};
use serde_json::{Value, json};

use self::objects::{has, last_epoch, object};
use crate::closure::{observed, scrape};
use crate::history::start_home;
use crate::support::{Sandbox, ask, await_status, quick, status, until, wait_blocks};

const AUDIT: &str = "audit --genesis net/genesis.json --depth transfers";
/// The load leaves these two accounts alone.
const PAY: &str = "transfer --from test:90 --to test:91 --amount 7 --reference";

fn pruning(validators: usize, archive: Location) -> Init {
    Init {
        window_blocks: Some(40),
        body_blocks: Some(1),
        archive: Some(archive),
        ..quick(validators)
    }
}

fn directory(sandbox: &Sandbox) -> Location {
    Location::Directory(sandbox.path("history"))
}

fn set_archive(sandbox: &Sandbox, home: &str, archive: &str) {
    let path = sandbox.path(home).join("config.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, format!("archive = {archive:?}\n{config}")).unwrap();
}

/// Stops node 0, changes its settings and confirms them, and starts it again.
fn restart_with(sandbox: &Sandbox, net: &Localnet, change: impl FnOnce(&mut Config)) {
    net.stop(&[0]).unwrap();
    let mut config = net.home(0).config().unwrap();
    change(&mut config);
    net.home(0).write_config(&config).unwrap();
    sandbox.ok("node --accept-retention --home net/node0");
    net.start(&[0]).unwrap();
    await_status(&net.node(0).unwrap(), "it votes", |now| now.voting && now.caught_up);
}

/// Every new home here is a follower's.
fn new_home(sandbox: &Sandbox, name: &str, peers: &[String], options: &str) {
    crate::history::new_home(sandbox, name, peers, options);
    sandbox.let_follow(name);
}

/// Starts a follower of node 0 with these settings.
fn follower(
    sandbox: &Sandbox,
    net: &Localnet,
    name: &str,
    change: impl FnOnce(&mut Config),
) -> Node {
    new_home(sandbox, name, &[net.network.validators[0].p2p.clone()], "");
    let home = Home::new(sandbox.path(name));
    let mut config = home.config().unwrap();
    change(&mut config);
    home.write_config(&config).unwrap();
    start_home(sandbox, net, name).1
}

fn stop_home(sandbox: &Sandbox, name: &str) {
    let home = Home::new(sandbox.path(name));
    let process = keyturn::localnet::Process { log: home.dir().join("log"), home };
    let pid = process.signal(rustix::process::Signal::TERM).unwrap().unwrap();
    process.await_exit(pid, std::time::Instant::now() + crate::support::DEADLINE).unwrap();
}

/// Starts a follower again with no peers, so that only its API gives what it holds.
fn cut_off(sandbox: &Sandbox, net: &Localnet, name: &str) {
    stop_home(sandbox, name);
    let home = Home::new(sandbox.path(name));
    home.write_config(&Config { peers: Vec::new(), ..home.config().unwrap() }).unwrap();
    await_status(&start_home(sandbox, net, name).1, "it has loaded", |now| now.height > Height(0));
}

fn is_troubled(words: &str) -> impl Fn(&Status) -> bool {
    move |now| now.archive_trouble.as_ref().is_some_and(|trouble| trouble.contains(words))
}

/// Flips a bit in the payload of a file's first frame.
fn spoil(path: &std::path::Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[72] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Puts a socket there, which a listing shows and no read can open.
fn make_unreadable(path: &std::path::Path) {
    use rustix::fs::{CWD, FileType, Mode, mknodat};
    let _ = fs::remove_file(path);
    mknodat(CWD, path, FileType::Socket, Mode::RUSR, 0).unwrap();
}

/// Makes `shim.so`, a library to preload.
fn build_shim(sandbox: &Sandbox, source: &str) {
    fs::write(sandbox.path("shim.c"), source).unwrap();
    let mut cc = sandbox.command("cc");
    assert!(cc.args(["-shared", "-fPIC", "shim.c", "-o", "shim.so"]).status().unwrap().success());
}

fn load(sandbox: &Sandbox) {
    let options = "--accounts 50 --bulk 64 --rate 25000 --seconds 2 --timeout 150";
    sandbox.ok(&format!("load --network net/network.json {options}"));
}

/// Bodies go only once a snapshot stands in for them, and it takes work to make one due.
fn load_until_a_snapshot(sandbox: &Sandbox, net: &Localnet) {
    let snapshots = net.home(0).data_dir().join("snapshots");
    until("a snapshot is taken", || {
        load(sandbox);
        fs::read_dir(&snapshots).unwrap().count() > 1
    });
    until("it is finished", || {
        let paths = fs::read_dir(&snapshots).unwrap().map(|it| it.unwrap().path());
        paths.filter(|it| it.extension().is_some_and(|end| end == "snapshots")).count() > 1
    });
}

fn await_pruning(node: &Node, height: Height) -> Status {
    await_status(node, "it has pruned that", |now| {
        now.caught_up && now.earliest.local_bodies > height
    })
}

fn height_of(paid: &Value) -> Height {
    Height(paid["height"].as_u64().unwrap())
}

/// The height that the node gives for a path of a transfer, or its error. A node that has just
/// started answers no look-up by reference until its first commit.
fn look_up(node: &Node, path: &str) -> Result<Height, Option<ErrorCode>> {
    let mut answer = Err(None);
    until("the node is not stalled", || {
        let found = ask(async { Ok(node.get::<Value>(path, &()).await) }).unwrap();
        answer = found.map(|found| height_of(&found)).map_err(|error| error.api_code());
        answer != Err(Some(ErrorCode::Stalled))
    });
    answer
}

/// The paths of a payment by its id and by its reference, and of two like them that were never made.
fn paths_of(paid: &Value) -> [[String; 2]; 2] {
    let text = |field: &str| paid[field].as_str().unwrap();
    let mut other: TransferId = text("id").parse().unwrap();
    other.0[31] ^= 1;
    let by_reference =
        |reference| paths::fill(paths::REFERENCE, text("sender")).replace("{reference}", reference);
    [
        [paths::fill(paths::TRANSFER, text("id")), by_reference(text("reference"))],
        [paths::fill(paths::TRANSFER, other), by_reference("00000000000000000000000000000001")],
    ]
}

#[track_caller]
fn assert_served(node: &Node, paid: &Value) {
    let [made, never_made] = paths_of(paid);
    assert_eq!(made.map(|path| look_up(node, &path)), [Ok(height_of(paid)); 2]);
    assert_eq!(never_made.map(|path| look_up(node, &path)), [Err(Some(ErrorCode::NotFound)); 2]);
}

fn metric(node: &Node, name: &str) -> f64 {
    let text = scrape(node).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("keyturn_{name} ")));
    value.unwrap().parse().unwrap()
}

/// Audits `archive` up to `last` whole and in parts, and compares the reports.
fn audit_in_parts(
    run: impl Fn(&str) -> Value,
    sandbox: &Sandbox,
    archive: &Location,
    last: Height,
) -> Value {
    let audit = format!("{AUDIT} --archive {archive} --to {last}");
    for part in 1..=3 {
        let report = run(&format!("{audit} --part {part}/3")).to_string();
        fs::write(sandbox.path(&format!("{part}.json")), report).unwrap();
    }
    let join = format!("audit-join --genesis net/genesis.json --to {last}");
    let (mut joined, mut whole) = (run(&format!("{join} 3.json 1.json 2.json")), run(&audit));
    whole.as_object_mut().unwrap().remove("range");
    joined["seconds"] = whole["seconds"].clone();
    assert_eq!((&joined, &whole["blocks"]), (&whole, &json!(last)));
    assert_eq!(sandbox.run(&format!("{join} 1.json 2.json")).1["problem"], "missing");
    whole
}

#[test]
fn with_every_node_pruning_clients_auditors_and_new_nodes_get_three_eras_from_the_archive() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(2, directory(&sandbox)));
    let mut paid = vec![sandbox.ok(&format!("{PAY} classical"))];
    for suite in ["hybrid", "lattice"] {
        sandbox.ok(&format!("localnet migrate --dir net --suite {suite}"));
        paid.push(sandbox.ok(&format!("{PAY} {suite}")));
    }
    wait_blocks(&net, 0, 10);
    load_until_a_snapshot(&sandbox, &net);
    for node in [0, 1].map(|index| observed(&net, index)) {
        let now = await_pruning(&node, height_of(&paid[2]));
        assert_eq!((now.earliest.bodies, now.archive_trouble), (Height(1), None));
        assert!(now.archived.unwrap().next() >= now.earliest.local_bodies);
        paid.iter().for_each(|paid| assert_served(&node, paid));
        assert_eq!(metric(&node, "archive_damage_total"), 0.0);
    }

    sandbox.forget_anchors();
    let id = paid[0]["id"].as_str().unwrap();
    sandbox.speak_for("test:90");
    sandbox.ok(&format!("receipt get {id} --out first.proof"));
    sandbox.ok("receipt verify first.proof");
    assert_eq!(sandbox.ok("account statement test:90")["debits"], "21");
    let middle = format!("account statement test:90 --from {0} --to {0}", height_of(&paid[1]));
    assert_eq!(sandbox.ok(&middle)["debits"], "7");
    assert_eq!(
        sandbox.ok("account follow test:91 --cursor cursor --out incoming --once")["count"],
        3
    );
    assert_eq!(sandbox.ok(&format!("{PAY} classical"))["id"], id);
    assert_eq!(sandbox.ok(&format!("{PAY} later"))["outcome"], "settled");
    let node = observed(&net, 0);
    sandbox.ok(&format!("{AUDIT} --node {} --to {}", node.url(), height_of(&paid[2])));

    let tip = status(&node).unwrap().height;
    let last =
        await_status(&node, "it is archived", |now| now.archived > Some(tip)).archived.unwrap();
    net.down().unwrap();
    let report = audit_in_parts(|words| sandbox.ok(words), &sandbox, &directory(&sandbox), last);
    assert_eq!(
        [&report["eras"], &report["changes"]].map(|it| it.as_array().unwrap().len()),
        [3, 2]
    );

    // An epoch whose upload is under way is not yet part of the history.
    let end = sandbox.ok(&format!("{AUDIT} --archive history"))["blocks"].as_u64().unwrap();
    let headers = object(&sandbox, "history", "headers", end / 10);
    fs::rename(&headers, sandbox.path("held-back")).unwrap();
    assert_eq!(sandbox.ok(&format!("{AUDIT} --archive history"))["blocks"], end - 10);
    fs::rename(sandbox.path("held-back"), headers).unwrap();

    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    set_archive(&sandbox, "new", "../history");
    let restored = sandbox.ok("restore --home new");
    assert!(height_of(&restored) >= last && restored["snapshot"] != 0);
    assert_eq!(sandbox.ok("restore --home new"), restored);
    let (_, new) = start_home(&sandbox, &net, "new");
    await_status(&new, "it has the state, and has checked the past", |now| {
        now.height == height_of(&restored) && now.earliest.bodies == Height(1)
    });
    assert_eq!(look_up(&new, &paths_of(&paid[0])[0][0]), Ok(height_of(&paid[0])));
    net.start(&[0, 1]).unwrap();
    await_status(&new, "it follows", |now| now.caught_up && now.height > height_of(&restored) + 20);
}
