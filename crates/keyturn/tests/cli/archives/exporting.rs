//! What an export adds to an archive, and what it leaves alone.

use keyturn_api::{Encoded, Handovers};
use keyturn_chain::{Certificate, Committee, Handover, HeaderRun, Roster};

use super::*;
use crate::relay::{Fault, Relay};

const EXPORT: &str = "export --archive copy --node";

/// A network that has had a change of committee, its node's URL, and the last height before that change.
fn after_a_handover(sandbox: &Sandbox) -> (Localnet, String, u64) {
    let net = sandbox.network(&quick(1));
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    let first = sandbox.ok("light")["eras"][1]["from_height"].as_u64().unwrap();
    let url = net.network.validators[0].api.clone();
    (net, url, first - 1)
}

#[test]
fn an_export_from_a_lying_node_replaces_no_intact_object() {
    let sandbox = Sandbox::new();
    let (_net, url, last) = after_a_handover(&sandbox);
    sandbox.ok(&format!("{EXPORT} {url}"));
    // With no header that names it, the export takes the handover again.
    let naming = objects::all(&sandbox, "copy", "headers").into_iter().find(|it| it.0 == last);
    fs::remove_file(naming.unwrap().1).unwrap();
    let manifests = fs::read_dir(sandbox.path("copy/manifests")).unwrap();
    let read = |path| (fs::read(&path).unwrap(), path);
    let good = Vec::from_iter(manifests.map(|it| read(it.unwrap().path())));
    let lie = Fault::binary::<Handovers>(|page| {
        for Encoded(Handover { committee, .. }) in &mut page.handovers {
            *committee = Committee::new(Roster { number: 7, ..Roster::clone(committee) });
        }
    });
    let liar = Relay::new(&url, "handovers", lie);
    let status = sandbox.run(&format!("{EXPORT} {}", liar.url)).0;
    for (bytes, path) in good {
        assert!(fs::read(&path).unwrap() == bytes, "{path:?} was replaced");
    }
    assert_ne!(status, 0);
    sandbox.ok(&format!("{EXPORT} {url}"));
    sandbox.ok(&format!("{AUDIT} --archive copy"));
}

#[test]
fn an_export_that_ends_at_a_change_of_committee_restores_whole() {
    let sandbox = Sandbox::new();
    let (_net, url, last) = after_a_handover(&sandbox);
    sandbox.ok(&format!("{EXPORT} {url} --to {last}"));
    sandbox.ok("init --home new --genesis net/genesis.json");
    let restored = sandbox.ok("restore --home new --archive copy");
    assert_eq!((&restored["height"], &restored["left_out"]), (&json!(last), &json!(0)));
}

/// A block with none after it may still be one that a power cut takes from every node.
#[test]
fn a_checkpoint_is_written_only_once_the_anchor_has_its_block() {
    let sandbox = Sandbox::new();
    let (net, url, last) = after_a_handover(&sandbox);
    sandbox.ok(&format!("{EXPORT} {url} --to {last}"));
    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    let (home, file) = (Home::new(sandbox.path("new")), sandbox.path("new/genesis.checkpoint"));
    let linked = home.config().unwrap();
    home.write_config(&Config { peers: Vec::new(), ..linked.clone() }).unwrap();
    sandbox.ok("restore --home new --archive copy");
    await_status(&start_home(&sandbox, &net, "new").1, "it has loaded", |now| now.height.0 == last);
    wait_blocks(&net, 0, 25);
    assert!(!file.exists());
    home.write_config(&linked).unwrap();
    until("it writes the checkpoint", || file.exists());
}

/// An export of that release takes this lock, and would cut a file off at a damaged frame.
#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_node_keeps_release_0_2_out_of_a_directory_in_the_old_layout() {
    let sandbox = Sandbox::of_release();
    let init = Init { archive: Some(directory(&sandbox)), ..quick(1) };
    let net = sandbox.upgrade(&sandbox.network(&crate::support::at_version(3, init)));
    await_status(&net.node(0).unwrap(), "it uploads", |now| now.archived > Some(Height(20)));
    let is_free = || fs::File::open(sandbox.path("history")).unwrap().try_lock().is_ok();
    assert!(is_free());
    restart_with(&sandbox, &net, |_| fs::create_dir(sandbox.path("history/bodies")).unwrap());
    until("the node locks it", || !is_free());
}

#[test]
fn an_export_from_a_lying_node_costs_no_audited_block_of_an_open_epoch() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { epoch_blocks: Some(100_000), ..quick(1) });
    let url = &net.network.validators[0].api;
    wait_blocks(&net, 0, 3);
    let last = sandbox.ok(&format!("{EXPORT} {url}"))["headers"].take();
    wait_blocks(&net, 0, 3);
    let lie = Fault::frames::<HeaderRun>(|run| run.headers.last_mut().unwrap().time_ms += 1);
    let liar = Relay::new(url, paths::RUNS, lie);
    sandbox.run(&format!("{EXPORT} {}", liar.url));
    let (status, _) = sandbox.run(&format!("{AUDIT} --archive copy --to {last}"));
    assert_eq!(status, 0, "the false headers hide the true ones");
}

#[test]
fn nothing_that_a_lying_node_gives_keeps_a_later_export_from_passing() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { keep_certificates: true, ..quick(1) });
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    let url = &net.network.validators[0].api;
    let unsealed = Fault::binary::<Handovers>(|page| {
        page.handovers.iter_mut().for_each(|Encoded(it)| it.seal.statement.round.0 += 1);
    });
    let lies = [
        (paths::RUNS, Fault::frames::<HeaderRun>(|run| run.certificate.statement.round.0 += 1)),
        ("handovers", unsealed),
        (paths::CERTIFICATES, Fault::frames::<Certificate>(|it| it.statement.round.0 += 1)),
        (paths::GENESIS_SNAPSHOT, Fault::frames::<Vec<u8>>(|part| part[40] ^= 1)),
        // Only the accounts are this long, and their manifest stays true.
        (
            paths::GENESIS_SNAPSHOT,
            Fault::frames::<Vec<u8>>(|part| {
                part.iter_mut().skip(2_000).take(1).for_each(|byte| *byte ^= 1);
            }),
        ),
    ];
    let mut believed = Vec::new();
    for (number, (route, lie)) in lies.into_iter().enumerate() {
        let (liar, place) = (Relay::new(url, route, lie), format!("--archive copy-{number}"));
        sandbox.run(&format!("export {place} --node {}", liar.url));
        sandbox.run(&format!("export {place} --node {url}"));
        let (status, report) =
            sandbox.run(&format!("audit --genesis net/genesis.json {place} --depth all"));
        believed.extend((status != 0).then(|| format!("lie {number}: {}", report["reason"])));
    }
    assert_eq!(believed, [""; 0]);
}
