//! What an archive or an export lacks is shown, and is mended from any copy that has it.

use std::fs;

use keyturn::localnet::Process;
use keyturn_api::Commit;
use keyturn_api::frames::FrameReader;
use keyturn_chain::Body;
use rustix::process::Signal;

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use super::*;
use crate::history::copy;
use crate::support::at_version;

/// A network whose one node has dropped the signatures of a payment.
fn with_dropped_signatures(sandbox: &Sandbox, archive: Option<Location>) -> (Localnet, Value) {
    let init = Init { archive, signature_blocks: Some(1), window_blocks: Some(40), ..quick(1) };
    let net = sandbox.network(&init);
    if init.archive.is_some() {
        restart_with(sandbox, &net, |Config { retention, .. }| {
            (retention.archive_is_replicated, retention.discard_last_copy) = (true, false);
        });
    }
    let paid = sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 10);
    load_until_unsigned(sandbox, &net, &paid);
    (net, paid)
}

fn load_until_unsigned(sandbox: &Sandbox, net: &Localnet, paid: &Value) {
    load_until_a_snapshot(sandbox, net);
    let file = net.home(0).data_dir().join(name_of("bodies", paid));
    until("the signatures are gone", || Body::is_pruned_encoding(&fs::read(&file).unwrap()[70..]));
}

fn name_of(kind: &str, paid: &Value) -> String {
    format!("{kind}/{:012}.{kind}", height_of(paid).0 / 10)
}

/// The height of a home's oldest snapshot after the genesis.
fn oldest_snapshot(sandbox: &Sandbox, home: &str) -> u64 {
    let files = fs::read_dir(sandbox.path(home).join("data/snapshots")).unwrap().flatten();
    let height = |file: fs::DirEntry| file.path().file_stem()?.to_str()?.parse().ok();
    files.filter_map(height).filter(|&it| it > 0).min().unwrap()
}

#[test]
fn signatures_that_the_archive_has_lost_are_a_gap_also_after_a_restart() {
    let sandbox = Sandbox::new();
    let (net, paid) = with_dropped_signatures(&sandbox, Some(directory(&sandbox)));
    let (node, object) =
        (observed(&net, 0), object(&sandbox, "history", "bodies", height_of(&paid).0 / 10));
    // The node serves the signatures from its archive.
    sandbox.ok(&format!("{AUDIT} --node {} --to {}", node.url(), height_of(&paid)));
    restart_with(&sandbox, &net, |_| {
        copy(&sandbox, "history", "replica");
        spoil(&object);
    });
    await_status(&node, "it shows the gap", is_troubled("signatures"));
    restart_with(&sandbox, &net, |_| ());
    assert!(is_troubled("signatures")(&status(&node).unwrap()));

    restart_with(&sandbox, &net, |config| {
        config.mend_from = vec!["../../replica".parse().unwrap()]
    });
    await_status(&node, "it is mended", |now| now.archive_trouble.is_none());
    sandbox.ok(&format!("{AUDIT} --archive history --to {}", height_of(&paid)));
}

#[test]
fn an_export_keeps_bodies_without_signatures_and_mends_an_archive_that_has_lost_them() {
    let sandbox = Sandbox::new();
    let (net, paid) = with_dropped_signatures(&sandbox, None);
    let node = observed(&net, 0);
    let exported = sandbox.ok(&format!("export --node {} --archive export", node.url()));
    let count = |field: &str| exported[field].as_u64().unwrap();
    assert_eq!(count("bodies") + count("unsigned_bodies"), count("headers"));

    restart_with(&sandbox, &net, |config| config.retention.signature_blocks = None);
    let gaps = status(&node).unwrap().history_gaps;
    assert!(
        gaps.iter().any(|gap| gap.from <= height_of(&paid) && gap.remedy.contains("signatures"))
    );

    restart_with(&sandbox, &net, |config| {
        (config.archive, config.retention.body_blocks) = (Some(directory(&sandbox)), Some(1));
        config.retention.archive_is_replicated = true;
        config.mend_from = vec!["../../export".parse().unwrap()];
    });
    await_pruning(&node, height_of(&paid));
    let object = object(&sandbox, "history", "unsigned", height_of(&paid).0 / 10);
    restart_with(&sandbox, &net, |_| fs::remove_file(&object).unwrap());
    until("it is mended", || look_up(&node, &paths_of(&paid)[0][0]) == Ok(height_of(&paid)));
}

#[test]
fn an_audit_says_that_a_node_awaits_signatures_and_passes_once_the_peer_with_them_is_back() {
    let sandbox = Sandbox::new();
    let init = Init { signature_blocks: Some(1), window_blocks: Some(40), ..quick(1) };
    let net = sandbox.network(&init);
    let (node, peer) = (observed(&net, 0), follower(&sandbox, &net, "peer", |_| ()));
    let paid = sandbox.ok(&format!("{PAY} rent"));
    await_status(&peer, "it has the epoch", |now| now.height > height_of(&paid) + 10);
    stop_home(&sandbox, "peer");
    load_until_unsigned(&sandbox, &net, &paid);
    let audit = format!("{AUDIT} --node {} --to {}", node.url(), height_of(&paid));
    let assert_missing = |words: &str| {
        let report = sandbox.run(&format!("{audit} --timeout 5")).1;
        assert_eq!(report["problem"], "missing", "{report}");
        assert!(report["reason"].as_str().unwrap().contains(words), "{report}");
    };
    assert_missing("were pruned");

    restart_with(&sandbox, &net, |config| config.retention.signature_blocks = None);
    assert_missing("is still fetching");
    passes_once_the_peer_is_back(&sandbox, &net, &audit);
}

#[test]
fn a_damaged_snapshot_is_shown_and_is_mended_from_another_archive() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    await_status(&node, "it has begun", |now| now.archived > Some(Height(10)));
    until("it has the genesis accounts", || {
        objects::objects(&sandbox, "history", "snapshots", 0).len() > 1
    });
    load_until_a_snapshot(&sandbox, &net);
    let genesis = format!("{:012}-{}", 0, net.genesis().unwrap().hash());
    let manifest = |archive, block| format!("{archive}/manifests/{block}.snapshots");
    let object = sandbox.path(&manifest("history", &genesis));
    let bytes = fs::read(&object).unwrap();
    let (own, away) =
        (net.home(0).data_dir().join("snapshots/000000000000.snapshots"), sandbox.path("away"));
    restart_with(&sandbox, &net, |_| {
        copy(&sandbox, "history", "replica");
        spoil(&object);
        // The node then lacks this snapshot, as it lacks all old ones.
        fs::rename(&own, &away).unwrap();
    });
    await_status(&node, "it shows the damage", is_troubled("snapshot at height 0"));
    restart_with(&sandbox, &net, |config| {
        config.mend_from = vec!["../../replica".parse().unwrap()]
    });
    await_status(&node, "it is mended", |now| now.archive_trouble.is_none());
    assert_eq!(fs::read(&object).unwrap(), bytes);
    restart_with(&sandbox, &net, |_| fs::rename(&away, &own).unwrap());

    let (first, export) = (
        sandbox.path(&manifest("export", &genesis)),
        format!("export --node {} --archive export", node.url()),
    );
    sandbox.ok(&export);
    fs::write(&first, &bytes[..bytes.len() - 1]).unwrap();
    sandbox.ok(&export);
    assert_eq!(fs::read(&first).unwrap(), bytes);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_reference_that_is_found_below_a_gap_is_not_called_the_newest() {
    let sandbox = Sandbox::of_release();
    let net = sandbox.network(&Init { window_blocks: Some(40), ..at_version(4, quick(1)) });
    let (node, paid) = (observed(&net, 0), sandbox.ok(&format!("{PAY} rent")));
    let net = sandbox.upgrade(&net);
    wait_blocks(&net, 0, 90);
    load_until_a_snapshot(&sandbox, &net);
    let later = format!("bodies/{:012}.bodies", height_of(&paid).0 / 10 + 1);
    restart_with(&sandbox, &net, |_| fs::remove_file(net.home(0).data_dir().join(later)).unwrap());
    let [[by_id, by_reference], _] = paths_of(&paid);
    until("it finds the payment", || look_up(&node, &by_id) == Ok(height_of(&paid)));
    until("it has searched", || look_up(&node, &by_reference) != Err(Some(ErrorCode::Busy)));
    assert_eq!(look_up(&node, &by_reference), Err(Some(ErrorCode::Pruned)));
}

#[test]
fn a_range_of_archived_bodies_ends_before_one_that_is_damaged() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    wait_blocks(&net, 0, 30);
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&node, Height(20));
    spoil(&object(&sandbox, "history", "bodies", 1));
    let bodies = block_on(async {
        let mut frames =
            node.get_frames::<Body>(paths::BODIES, &json!({"from": 7, "to": 15})).await?;
        let mut count = 0;
        while frames.next().await?.is_some() {
            count += 1;
        }
        Ok(count)
    });
    assert_eq!(bodies.unwrap(), 3);
}

#[test]
fn an_export_passes_over_a_body_that_the_node_has_lost() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    wait_blocks(&net, 0, 30);
    load_until_a_snapshot(&sandbox, &net);
    let file = net.home(0).data_dir().join("bodies/000000000001.bodies");
    restart_with(&sandbox, &net, |_| spoil(&file));
    let export = format!("export --node {} --archive files --to 19", net.node(0).unwrap().url());
    // The first read of the damage may fail.
    sandbox.run(&export);
    assert_eq!(sandbox.ok(&export)["bodies"], 18);
}

#[test]
fn another_archive_gets_the_epochs_of_which_the_first_lacked_certificates() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(1) });
    let node = observed(&net, 0);
    wait_blocks(&net, 0, 150);
    restart_with(&sandbox, &net, |config| config.retention.keep_certificates = true);
    until("it notes what is lacking", || net.home(0).data_dir().join("archive.gaps").exists());
    restart_with(&sandbox, &net, |config| {
        config.archive = Some(Location::Directory(sandbox.path("second")));
        for name in ["archive.id", "data/archive.roots"] {
            fs::remove_file(net.home(0).dir().join(name)).unwrap();
        }
    });
    await_status(&node, "it is archived", |now| now.archived >= Some(Height(149)));
    sandbox.ok(&format!("{AUDIT} --archive second --to 149"));
}

#[test]
fn a_snapshot_that_cannot_be_read_for_now_is_no_gap() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    await_status(&node, "it has begun", |now| now.archived > Some(Height(10)));
    let object = sandbox.path("history/snapshots/000000000005.snapshots");
    fs::create_dir(object.parent().unwrap()).unwrap();
    restart_with(&sandbox, &net, |_| make_unreadable(&object));
    let now = await_status(&node, "it shows the trouble", is_troubled("snapshot"));
    assert_eq!(metric(&node, "archive_gaps"), 0.0);
    assert!(is_troubled("000000000005.snapshots")(&now));
    fs::remove_file(object).unwrap();
    await_status(&node, "the trouble is over", |now| now.archive_trouble.is_none());
}

#[test]
fn a_pruning_node_archives_the_bodies_that_it_skipped_by_a_snapshot() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { window_blocks: Some(40), ..quick(1) });
    wait_blocks(&net, 0, 100);
    load_until_a_snapshot(&sandbox, &net);
    (0..4).for_each(|_| load(&sandbox));
    let tip = status(&net.node(0).unwrap()).unwrap().height;
    let new = follower(&sandbox, &net, "new", |config| {
        (config.archive, config.retention.body_blocks) = (Some(directory(&sandbox)), Some(1));
        config.retention.archive_is_replicated = true;
    });
    await_status(&new, "it has tried every epoch", |now| now.archived >= Some(tip + 50));
    await_status(&new, "it has archived and pruned what it skipped", |now| {
        now.archive_trouble.is_none()
            && now.earliest.bodies == Height(1)
            && !sandbox.path("new/data/bodies/000000000000.bodies").exists()
    });
    sandbox.ok(&format!("{AUDIT} --archive history --to {tip}"));
}

#[test]
fn a_pruning_node_archives_skipped_bodies_that_its_peer_has_without_signatures() {
    let sandbox = Sandbox::new();
    let init = Init { signature_blocks: Some(1), window_blocks: Some(40), ..quick(1) };
    let net = sandbox.network(&init);
    let paid = sandbox.ok(&format!("{PAY} rent"));
    // The new node must not fetch the payment for its window, even at the snapshot's height.
    wait_blocks(&net, 0, 100);
    load_until_unsigned(&sandbox, &net, &paid);
    let tip = status(&net.node(0).unwrap()).unwrap().height;
    let new = follower(&sandbox, &net, "new", |config| {
        (config.archive, config.retention.body_blocks) = (Some(directory(&sandbox)), Some(1));
        config.retention.archive_is_replicated = true;
    });
    await_status(&new, "it has every body", |now| {
        now.archived >= Some(tip) && now.earliest.bodies == Height(1)
    });
    // Bodies that it has only just fetched are still a gap in the archive.
    until("they are archived", || has(&sandbox, "history", "unsigned", height_of(&paid).0 / 10));
    // A payment that was never made is sought in every epoch.
    let is_archived =
        |epoch| ["bodies", "unsigned"].iter().any(|it| has(&sandbox, "history", it, epoch));
    until("so are all others", || (0..tip.0 / 10).all(is_archived));
    // Until it has checked such an epoch there, the pruning of a later one hides it from look-ups.
    await_status(&new, "it has pruned all that it skipped, and serves it", |now| {
        let oldest = oldest_snapshot(&sandbox, "new");
        now.earliest.bodies == Height(1) && now.earliest.local_bodies.0 >= oldest / 10 * 10
    });
    assert_served(&new, &paid);
}

#[test]
fn a_pruning_node_archives_skipped_bodies_that_its_peer_has_only_in_its_own_archive() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, Location::Directory(sandbox.path("first"))));
    let paid = sandbox.ok(&format!("{PAY} rent"));
    load(&sandbox);
    let tip = status(&net.node(0).unwrap()).unwrap().height;
    until("its peer has pruned all that", || {
        load(&sandbox);
        status(&net.node(0).unwrap()).is_some_and(|now| now.earliest.local_bodies > tip)
    });
    let new = follower(&sandbox, &net, "new", |config| {
        (config.archive, config.retention.body_blocks) = (Some(directory(&sandbox)), Some(1));
        config.retention.archive_is_replicated = true;
    });
    await_status(&new, "it has every body", |now| {
        now.archived >= Some(tip) && now.archive_trouble.is_none()
    });
    assert_eq!(look_up(&new, &paths_of(&paid)[0][0]), Ok(height_of(&paid)));
    sandbox.ok(&format!("{AUDIT} --archive history --to {tip}"));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_stream_of_transfers_goes_on_when_its_node_skips_to_a_snapshot() {
    let sandbox = Sandbox::of_release();
    // From version 5 on, a node that is only so far behind replays the bodies.
    let net = sandbox.voting_network(&at_version(4, pruning(1, directory(&sandbox))));
    let node = follower(&sandbox, &net, "follower", |_| ());
    let process = Process { home: Home::new(sandbox.path("follower")), log: sandbox.path("log") };
    await_status(&node, "it has caught up", |now| now.caught_up);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // The shipped client would rightly leave a node that is frozen for as long as the load may take.
    let url = format!("{}{}?certificates=false&transfers=true", node.url(), paths::COMMITS);
    let request = reqwest::Client::new().get(url).header("accept", keyturn_api::BINARY);
    let mut stream = runtime.block_on(async { request.send().await }).unwrap();

    process.signal(Signal::STOP).unwrap();
    wait_blocks(&net, 0, 50);
    let missed = status(&net.node(0).unwrap()).unwrap().height;
    load_until_a_snapshot(&sandbox, &net);
    sandbox.upgrade_commands();
    await_pruning(&net.node(0).unwrap(), missed);
    process.signal(Signal::CONT).unwrap();
    let mut frames = FrameReader::default();
    let blocks = std::iter::from_fn(|| {
        loop {
            match frames.pop::<Commit>().unwrap() {
                None => frames.push(&runtime.block_on(stream.chunk()).unwrap()?),
                block => return block,
            }
        }
    });
    assert!(blocks.map(|it| it.header.height).any(|it| it > missed), "the stream has ended");
    let log = fs::read_to_string(sandbox.path("follower/log")).unwrap();
    let mut fetched = log.lines().filter(|line| line.contains("fetching a snapshot"));
    assert!(fetched.any(|line| !line.contains("height=0")), "it has not skipped: {log}");
}

#[test]
fn a_node_is_restored_from_bodies_that_lack_their_signatures() {
    let sandbox = Sandbox::new();
    let init = Init { signature_blocks: Some(1), window_blocks: Some(40), ..quick(1) };
    let net = sandbox.network(&init);
    let paid = sandbox.ok(&format!("{PAY} rent"));
    load_until_unsigned(&sandbox, &net, &paid);
    sandbox.ok(&format!("export --node {} --archive copy", net.node(0).unwrap().url()));
    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    net.down().unwrap();
    let restored = sandbox.ok("restore --home new --archive copy");
    assert!(restored["signatures_from"].as_u64() > Some(height_of(&paid).0), "{restored}");
    let node = start_home(&sandbox, &net, "new").1;
    await_status(&node, "it needs no peer", |now| restored["height"] == now.height.0);
}

/// Starts the `peer` only once the `audit` has said that it waits for the node.
fn passes_once_the_peer_is_back(sandbox: &Sandbox, net: &Localnet, audit: &str) {
    let mut audit = sandbox.keyturn(audit).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(audit.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with("Waiting for the node")), "it did not wait");
    start_home(sandbox, net, "peer");
    said.for_each(|line| eprintln!("{line}"));
    assert!(audit.wait().unwrap().success());
}

#[test]
fn an_audit_waits_while_a_node_mends_what_that_audit_has_found_damaged() {
    for kind in ["bodies", "certificates", "snapshots"] {
        let sandbox = Sandbox::new();
        let net = sandbox.network(&Init { keep_certificates: true, ..quick(1) });
        let peer = follower(&sandbox, &net, "peer", |it| it.retention.keep_certificates = true);
        await_status(&peer, "it has all", |now| {
            now.height > Height(30) && now.history_gaps.is_empty()
        });
        stop_home(&sandbox, "peer");
        spoil(&net.home(0).data_dir().join(format!("{kind}/000000000000.{kind}")));
        let node = observed(&net, 0);
        let audit = format!("audit --genesis net/genesis.json --depth all --node {}", node.url());
        passes_once_the_peer_is_back(&sandbox, &net, &audit);
    }
}
