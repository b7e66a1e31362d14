//! The same against a real S3 server, on loopback.

use std::fs;
use std::process::Command;
use std::time::Duration;

use keyturn::localnet::{Killed, free_ports};
use keyturn_api::ErrorCode;
use keyturn_chain::Height;
use serde_json::Value;

use super::gate::{Gate, Mode};
use super::*;
use crate::programs::serving;

const KEY_ID: &str = "test-key-id";
const SECRET: &str = "test-secret-key";

struct Server {
    _process: Killed,
    gate: Gate,
    archive: Location,
}

impl Server {
    /// `KEYTURN_S3_SERVER` names another program with the arguments of `scripts/minio`.
    fn start(sandbox: &Sandbox) -> Self {
        let minio = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/minio");
        let program = std::env::var("KEYTURN_S3_SERVER").unwrap_or(minio.to_owned());
        let (port, mut command) = (free_ports(1).unwrap(), sandbox.command(&program));
        let _process =
            serving(with_keys(command.arg(sandbox.path("s3")).arg(port.to_string())), port);
        Self { _process, gate: Gate::before(port), archive: "s3://history/a/net".parse().unwrap() }
    }

    fn ok(&self, sandbox: &Sandbox, words: &str) -> Value {
        let (mut command, endpoint) =
            (sandbox.keyturn(words), format!("http://127.0.0.1:{}", self.gate.port));
        let output = with_keys(&mut command)
            .env("AWS_ENDPOINT_URL", endpoint)
            .env("KEYTURN_LOG", "info,object_store=debug");
        let output = output.output().unwrap();
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stdout));
        serde_json::from_slice(&output.stdout).unwrap()
    }
}

/// With none of the user's own settings, so that no request can leave this machine.
fn with_keys(command: &mut Command) -> &mut Command {
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
        command.env_remove(name);
    }
    command
        .env("AWS_ACCESS_KEY_ID", KEY_ID)
        .env("AWS_SECRET_ACCESS_KEY", SECRET)
        .env("NO_PROXY", "127.0.0.1")
}

#[test]
#[ignore = "needs MinIO"]
fn two_nodes_share_a_bucket_that_is_read_only_full_throttled_away_and_slow() {
    let sandbox = Sandbox::new();
    let server = Server::start(&sandbox);
    let net = sandbox.stopped_network(&pruning(2, server.archive.clone()));
    server.ok(&sandbox, "localnet up --dir net");
    let (node, paid) = (observed(&net, 0), sandbox.ok(&format!("{PAY} rent")));
    await_status(&node, "it is archived", |now| now.archived >= Some(height_of(&paid)));
    for (mode, words) in [
        (Mode::Refusing(403, "AccessDenied"), "AccessDenied"),
        (Mode::Refusing(507, "XMinioStorageFull"), "StorageFull"),
        (Mode::Refusing(400, "ExpiredToken"), "ExpiredToken"),
        (Mode::Refusing(503, "SlowDown"), "SlowDown"),
        (Mode::Away, "genesis.json"),
    ] {
        server.gate.set(mode);
        load(&sandbox);
        await_status(&node, words, |now| {
            now.archive_trouble.as_ref().is_some_and(|it| it.contains(words))
        });
        assert_eq!(metric(&node, "archive_failing"), 1.0);
    }
    load_until_a_snapshot(&sandbox, &net);
    wait_blocks(&net, 0, 60);
    let away = status(&node).unwrap();
    assert_eq!((away.voting, away.earliest.local_bodies), (true, Height(1)));

    server.gate.set(Mode::Slow(Duration::from_millis(30)));
    await_pruning(&node, height_of(&paid) + 40);
    server.gate.set(Mode::Away);
    for path in paths_of(&paid).as_flattened() {
        assert_eq!(look_up(&node, path), Err(Some(ErrorCode::Busy)));
    }
    server.gate.set(Mode::Open);
    for index in [0, 1] {
        let node = observed(&net, index);
        await_pruning(&node, height_of(&paid) + 40);
        assert_served(&node, &paid);
        assert_eq!(metric(&node, "archive_damage_total"), 0.0);
        let log = fs::read_to_string(net.process(index).log).unwrap();
        assert!(log.contains("AccessDenied"));
        for secret in [KEY_ID, SECRET, &format!("127.0.0.1:{}", server.gate.port)] {
            assert!(!log.contains(secret), "{secret} is in the log");
        }
    }
    assert_eq!(sandbox.ok("account statement test:90")["debits"], "7");
    let last =
        await_status(&node, "it is archived", |now| now.archived > Some(away.height)).archived;
    audit_in_parts(|words| server.ok(&sandbox, words), &sandbox, &server.archive, last.unwrap());

    // An export to another prefix reads the pruned bodies through the node.
    let copy = format!("--archive s3://history/copy --to {}", height_of(&paid));
    server.ok(&sandbox, &format!("export --node {} {copy}", node.url()));
    assert_eq!(server.ok(&sandbox, &format!("{AUDIT} {copy}"))["transfers_checked"], 1);
}

#[test]
#[ignore = "needs MinIO"]
fn a_failed_upload_is_tried_again_though_each_scrub_takes_longer_than_an_epoch() {
    let sandbox = Sandbox::new();
    let server = Server::start(&sandbox);
    let net = sandbox.stopped_network(&pruning(1, server.archive.clone()));
    server.ok(&sandbox, "localnet up --dir net");
    let node = observed(&net, 0);
    await_status(&node, "it uploads", |now| now.archived >= Some(Height(9)));
    server.gate.set(Mode::Refusing(403, "AccessDenied"));
    await_status(&node, "an upload fails", is_troubled("AccessDenied"));
    // After the survey that follows this, a scrub is due.
    server.gate.set(Mode::Away);
    let before = await_status(&node, "it is away", is_troubled("genesis.json")).archived;
    server.gate.set(Mode::Slow(Duration::from_millis(200)));
    await_status(&node, "it uploads again", |now| now.archived > before);
}

/// A node whose one payment is only in the bucket.
fn with_a_pruned_payment(sandbox: &Sandbox) -> (Server, Node, Value) {
    let server = Server::start(sandbox);
    let net = sandbox.stopped_network(&pruning(1, server.archive.clone()));
    server.ok(sandbox, "localnet up --dir net");
    let (node, paid) = (observed(&net, 0), sandbox.ok(&format!("{PAY} rent")));
    wait_blocks(&net, 0, 10);
    load_until_a_snapshot(sandbox, &net);
    await_pruning(&node, height_of(&paid) + 10);
    // Epochs are released in any order.
    let file = format!("bodies/{:012}.bodies", height_of(&paid).0 / 10);
    until("it has pruned the payment", || !net.home(0).data_dir().join(&file).exists());
    (server, node, paid)
}

#[test]
#[ignore = "needs MinIO"]
fn a_look_up_in_a_bucket_that_hangs_says_busy_before_its_client_gives_up() {
    let sandbox = Sandbox::new();
    let (server, node, paid) = with_a_pruned_payment(&sandbox);
    server.gate.set(Mode::Hanging);
    assert_eq!(look_up(&node, &paths_of(&paid)[0][0]), Err(Some(ErrorCode::Busy)));
}

#[test]
#[ignore = "needs MinIO"]
fn bodies_that_a_bucket_throttles_are_no_gap() {
    let sandbox = Sandbox::new();
    let (server, node, paid) = with_a_pruned_payment(&sandbox);
    let is_busy = || look_up(&node, &paths_of(&paid)[0][0]) == Err(Some(ErrorCode::Busy));
    let object = format!("parts/{:012}", height_of(&paid).0 / 10 * 10 + 9);
    server.gate.set(Mode::Throttling(format!("GET /history/a/net/{object}").leak()));
    assert!(is_busy());
    await_status(&node, "it names the object", is_troubled(&object));
    assert_eq!((metric(&node, "archive_gaps"), is_busy()), (0.0, true));
    server.gate.set(Mode::Open);
    assert_served(&node, &paid);
    await_status(&node, "the trouble is over", |now| now.archive_trouble.is_none());
}

#[test]
#[ignore = "needs MinIO"]
fn a_node_that_is_killed_at_each_request_of_its_uploads_and_pruning_loses_nothing() {
    let sandbox = Sandbox::new();
    let server = Server::start(&sandbox);
    let net = sandbox.stopped_network(&pruning(1, server.archive.clone()));
    server.gate.set(Mode::Away);
    server.ok(&sandbox, "localnet up --dir net");
    let (node, paid) = (observed(&net, 0), sandbox.ok(&format!("{PAY} rent")));
    load_until_a_snapshot(&sandbox, &net);
    wait_blocks(&net, 0, 60);
    let epoch = height_of(&paid).0 / 10;
    let oldest = net.home(0).data_dir().join(format!("bodies/{epoch:012}.bodies"));
    let has_hung = |method: &str, (folder, kind): (&str, &str), epoch: u64, is_written| {
        let start = format!("/history/a/net/{folder}/{:012}", 10 * epoch + 9);
        server.gate.has_hung(|it| {
            (&*it.method, it.is_written) == (method, is_written)
                && it.path.starts_with(&start)
                && it.path.ends_with(kind)
        })
    };
    let has_gone_on = || has_hung("GET", ("parts", "bodies"), epoch + 1, false);
    let is_done = || has_gone_on() && !oldest.exists();
    let next_upload = &*format!("GET /history/a/net/parts/{:012}", 10 * epoch + 19).leak();
    assert!(oldest.exists());
    // Each life gets one request further than the last. The next epoch's upload runs beside the
    // reading back of this one, and is held at its bodies so that it cannot end every life too soon.
    while !is_done() {
        net.kill(&[0]).unwrap();
        server.gate.set(Mode::Repeating { holds: has_gone_on().then_some(next_upload) });
        server.ok(&sandbox, "localnet start --dir net 0");
        until("a new request hangs, or it prunes the payment", || {
            server.gate.mode() == Mode::Hanging || is_done()
        });
    }
    assert!(server.gate.has_hung(|it| it.method == "PUT" && it.path.ends_with("genesis.json")));
    let parts = ["bodies", "table", "pages", "root"].map(|kind| ("parts", kind));
    for object in parts.into_iter().chain([("manifests", "headers")]) {
        assert!(has_hung("PUT", object, epoch, false), "it was not killed as it wrote {object:?}");
        assert!(has_hung("GET", object, epoch, true), "it was not killed as it read {object:?}");
    }
    net.kill(&[0]).unwrap();
    server.gate.set(Mode::Open);
    server.ok(&sandbox, "localnet start --dir net 0");
    let now = await_pruning(&node, height_of(&paid) + 40);
    assert_served(&node, &paid);
    assert_eq!((now.earliest.bodies, metric(&node, "archive_damage_total")), (Height(1), 0.0));
    server.ok(
        &sandbox,
        &format!("{AUDIT} --archive {} --to {}", server.archive, now.archived.unwrap()),
    );
}
