//! Protocol version 5's log of lasting references, which a snapshot names and does not hold.

use keyturn_crypto::ProtocolVersion;
use keyturn_storage::{ChainReader, LogSegment};
use keyturn_store::ChainStore;

use super::*;

#[test]
fn a_restored_node_and_an_audit_of_a_range_get_the_log_without_the_bodies_that_made_it() {
    let sandbox = Sandbox::new();
    let protocol_version = Some(ProtocolVersion::usual());
    let net = sandbox.network(&Init { protocol_version, ..pruning(1, directory(&sandbox)) });
    let node = observed(&net, 0);
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&node, Height(29));
    let segments = || fs::read_dir(sandbox.path("history/references")).unwrap();
    until("it has uploaded the snapshot", || {
        let mut all = objects::all(&sandbox, "history", "snapshots").into_iter();
        all.any(|(height, path)| height > 0 && path.parent().unwrap().ends_with("manifests"))
    });
    let first = segments().map(|it| it.unwrap().path()).min().unwrap();
    assert!(segments().count() > 1);
    let bytes = fs::read(&first).unwrap();
    spoil(&first);
    until("the scrub has mended it", || fs::read(&first).unwrap() == bytes);
    let (tip, references) = (status(&node).unwrap().height, metric(&node, "references"));
    let last = await_status(&node, "it is archived", |now| now.archived > Some(tip + 50)).archived;
    net.down().unwrap();

    (0..3).for_each(|epoch| objects::remove(&sandbox, "history", "bodies", epoch));
    sandbox.ok(&format!("{AUDIT} --archive history --from {} --to {}", tip + 5, last.unwrap()));
    new_home(&sandbox, "new", &[net.network.validators[0].p2p.clone()], "");
    let log = sandbox.path("new/data/references");
    let rot = || {
        let files = fs::read_dir(&log).unwrap().map(|it| it.unwrap().path());
        let entries = files.filter(|it| it.is_file()).max_by_key(|it| it.metadata().unwrap().len());
        spoil(&entries.unwrap());
    };
    for fault in [&(|| ()) as &dyn Fn(), &|| fs::remove_dir_all(&log).unwrap(), &rot] {
        fault();
        sandbox.ok("restore --home new --archive history");
        let store = ChainStore::open(&sandbox.path("new/data"), &net.genesis().unwrap()).unwrap();
        let restored = store.references();
        assert!(restored.entries(0..restored.size()).unwrap().len() as u64 > LogSegment::ENTRIES);
        drop((restored, store));
        let new = start_home(&sandbox, &net, "new").1;
        await_status(&new, "it has the state", |now| Some(now.height) >= last);
        until("it knows every reference", || metric(&new, "references_indexed") == references);
        stop_home(&sandbox, "new");
    }
}
