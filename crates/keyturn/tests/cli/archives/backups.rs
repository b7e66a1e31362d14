//! A backup that a tool calls good can be restored.

use super::*;
use crate::relay::{Fault, Relay};
use crate::support::{height, reason, resume};

#[test]
fn an_export_mends_every_part_that_it_counts() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { keep_certificates: true, ..quick(1) });
    sandbox.ok(&format!("{PAY} first"));
    until("two epochs are over", || height(&net, 0) > 20);
    let export = format!("export --archive copy --to 19 --node {}", net.node(0).unwrap().url());
    let (whole, audit) = (sandbox.ok(&export), "audit --genesis net/genesis.json --archive copy");
    let cut: fn(&std::path::Path) = |path| fs::write(path, &fs::read(path).unwrap()[..90]).unwrap();
    for (kind, harm) in
        ["bodies", "certificates"].into_iter().flat_map(|it| [(it, cut), (it, spoil)])
    {
        objects::all(&sandbox, "copy", kind).iter().for_each(|(_, path)| harm(path));
        assert_eq!(sandbox.run(&format!("{audit} --depth all")).0, 1);
        assert_eq!(sandbox.ok(&export)["bodies"], whole["bodies"]);
        sandbox.ok(&format!("{audit} --depth all"));
    }
}

#[test]
fn an_export_that_an_epochs_end_overtakes_restores_whole() {
    export_across_a_handover(true);
}

#[test]
fn an_export_from_a_node_that_was_not_caught_up_restores_whole() {
    export_across_a_handover(false);
}

/// The node's status is from just before the end of an epoch that ends with a handover.
fn export_across_a_handover(caught_up: bool) {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    let last = sandbox.ok("light")["eras"][1]["from_height"].as_u64().unwrap() - 1;
    let earlier = Fault::Edit(std::sync::Arc::new(move |bytes| {
        let mut status: Status = serde_json::from_slice(&bytes).unwrap();
        (status.height, status.headers) = (Height(last - 2), Height(last - 2));
        (status.caught_up, status.committee) = (caught_up, 0);
        serde_json::to_vec(&status).unwrap()
    }));
    let slow = Relay::new(net.node(0).unwrap().url(), "/v1/status", earlier);
    assert_eq!(sandbox.ok(&format!("export --archive copy --node {}", slow.url))["headers"], last);
    sandbox.ok("init --home new --genesis net/genesis.json");
    let restored = sandbox.ok("restore --home new --archive copy");
    assert_eq!((&restored["height"], &restored["left_out"]), (&json!(last), &json!(0)));
}

/// An operator who replaces machines in turn goes by this command.
#[test]
fn the_status_of_a_node_that_votes_tells_what_history_it_lacks() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let lacking = Fault::json(|status: &mut Status| {
        let (kind, remedy) = (keyturn_api::HistoryKind::Bodies, String::new());
        status.history_gaps =
            vec![keyturn_api::HistoryGap { kind, from: Height(1), to: Height(7), remedy }];
    });
    let node = Relay::new(net.node(0).unwrap().url(), "/v1/status", lacking);
    let said = sandbox.command("keyturn").args(["status", "--node", &node.url]).output().unwrap();
    let said = String::from_utf8(said.stdout).unwrap();
    assert!(said.contains("It lacks history") && said.contains("from 1 to 7"), "{said}");
}

#[test]
fn no_output_replaces_a_banks_secret_or_what_a_reader_or_a_link_needs() {
    let sandbox = Sandbox::new();
    sandbox.network(&crate::closure::closed(quick(1)));
    sandbox.ok("account new bank");
    sandbox.ok("member key --from bank --no-publish");
    fs::copy(sandbox.path("bank/member.secret"), sandbox.path("copy")).unwrap();
    for path in ["bank/member.secret", "copy", "net/reader/reader.json", "net/node0/link/own.json"]
    {
        sandbox.fails("bad_input", &format!("checkpoint take --min-nodes 1 --out {path}"));
    }
}

#[test]
fn a_key_stays_until_the_archive_has_a_block_that_no_longer_needs_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(1) });
    let node = net.node(0).unwrap();
    await_status(&node, "an epoch is archived", |now| now.archived > Some(Height(0)));
    fs::rename(sandbox.path("history"), sandbox.path("away")).unwrap();
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    await_status(&node, "it tells of its archive", |now| now.archive_trouble.is_some());
    let retire = "key retire --home net/node0 --scheme ed25519";
    let refusal = sandbox.fails("refused", retire);
    assert!(refusal.contains("a restore from the node's archive"), "{refusal}");

    net.stop(&[0]).unwrap();
    let _ = fs::remove_dir_all(sandbox.path("history"));
    fs::rename(sandbox.path("away"), sandbox.path("history")).unwrap();
    net.start(&[0]).unwrap();
    let tip = await_status(&node, "it votes", |now| now.voting).height;
    await_status(&node, "that is archived", |now| now.archived > Some(tip));
    sandbox.ok(retire);
}

#[test]
fn a_key_stays_while_the_archive_is_an_older_copy() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&Init { archive: Some(directory(&sandbox)), ..quick(1) });
    let node = net.node(0).unwrap();
    await_status(&node, "an epoch is archived", |now| now.archived > Some(Height(0)));
    restart_with(&sandbox, &net, |_| sandbox.snapshot("history", "older"));
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    let tip = await_status(&node, "the key takes effect", |now| now.committee == 1).height;
    await_status(&node, "that is archived", |now| now.archived > Some(tip));
    restart_with(&sandbox, &net, |_| {
        fs::remove_dir_all(sandbox.path("history")).unwrap();
        fs::rename(sandbox.path("older"), sandbox.path("history")).unwrap();
    });
    await_status(&node, "it tells of its archive", |now| now.archive_trouble.is_some());
    let refusal = sandbox.fails("refused", "key retire --home net/node0 --scheme ed25519");
    assert!(refusal.contains("a restore from the node's archive"), "{refusal}");
}

#[test]
fn a_wiped_node_gives_up_its_blocks_though_no_key_has_changed() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    until("two epochs are over", || height(&net, 0) > 20);
    sandbox.ok(&format!("export --archive copy --to 19 --node {}", net.node(0).unwrap().url()));
    net.kill(&[0]).unwrap();
    fs::remove_dir_all(net.home(0).data_dir()).unwrap();
    for _ in 0..2 {
        sandbox.ok("node --home net/node0 --give-up-above 19");
    }
    assert_eq!(sandbox.ok("restore --home net/node0 --archive copy")["height"], 19);
}

#[test]
fn a_wiped_network_goes_back_to_an_export_from_before_a_change_of_keys() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    until("two epochs are over", || height(&net, 0) > 20);
    sandbox.ok(&format!("export --archive copy --to 19 --node {}", net.node(0).unwrap().url()));
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    wait_blocks(&net, 0, 25);
    net.kill(&[0]).unwrap();
    fs::remove_dir_all(net.home(0).data_dir()).unwrap();

    let restore = "restore --home net/node0 --archive copy";
    let refusal = sandbox.run(restore).1["error"]["message"].to_string();
    assert!(refusal.contains("--give-up-above 19"), "{refusal}");
    sandbox.ok("node --home net/node0 --give-up-above 19");
    assert_eq!(sandbox.ok(restore)["height"], 19);
    net.start(&[0]).unwrap();
    until("it is held back", || reason(&net, 0).is_some_and(|it| it.starts_with("held back")));
    until("it has its state", || height(&net, 0) == 19);
    sandbox.ok(&resume(&net, 0));
    wait_blocks(&net, 0, 3);
}
