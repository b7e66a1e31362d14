//! An archive that has lost bodies which its node has pruned, and the other copies of them.

use std::fs;

use keyturn_chain::{Body, Height, decode};
use keyturn_node::Config;
use keyturn_store::Preamble;

use super::*;

fn change_references(body: &mut Body) {
    body.transfers.iter_mut().for_each(|(transfer, _)| transfer.order.reference.0[0] ^= 1);
}

/// Changes a body under true checksums, in each part that has it.
fn forge_body(
    sandbox: &Sandbox,
    archive: &str,
    net: &Localnet,
    height: Height,
    change: fn(&mut Body),
) {
    let preamble = Preamble::new(*b"body", net.genesis().unwrap().hash());
    for path in objects::objects(sandbox, archive, "bodies", height.0 / 10) {
        let (bytes, mut forged) = (fs::read(&path).unwrap(), preamble.to_bytes());
        let mut rest = &bytes[Preamble::BYTES..];
        while let Some((head, payload)) = preamble.framing().split(rest) {
            let mut body: Body = decode(payload).unwrap();
            (head.key == height.0).then(|| change(&mut body));
            preamble.framing().push(&mut forged, head.key, &body).unwrap();
            rest = &rest[head.frame_bytes() as usize..];
        }
        fs::write(path, forged).unwrap();
    }
}

#[test]
fn a_forged_or_lost_body_is_never_served_and_is_mended_from_a_node_or_another_archive() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    wait_blocks(&net, 0, 20);
    let paid = sandbox.ok(&format!("{PAY} rent"));
    let height = height_of(&paid);
    new_home(&sandbox, "keeper", &[net.network.validators[0].p2p.clone()], "");
    let (_, keeper) = start_home(&sandbox, &net, "keeper");
    await_status(&keeper, "it has all", |now| {
        now.height > height + 10 && now.earliest.bodies == Height(1) && now.history_gaps.is_empty()
    });
    for copy in ["copy", "forged"] {
        sandbox.ok(&format!("export --node {} --archive {copy} --to {height}", keeper.url()));
    }
    forge_body(&sandbox, "forged", &net, height, change_references);
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&node, height + 40);

    cut_off(&sandbox, &net, "keeper");
    let restart = |mirrors: &[&str], fault: &dyn Fn()| {
        net.stop(&[0]).unwrap();
        fault();
        let mend_from = mirrors.iter().map(|mirror| mirror.parse().unwrap()).collect();
        net.home(0).write_config(&Config { mend_from, ..net.home(0).config().unwrap() }).unwrap();
        net.start(&[0]).unwrap();
        await_status(&node, "it votes", |now| now.voting && now.caught_up);
    };
    let await_mending = || {
        until("it finds the payment again", || match look_up(&node, &paths_of(&paid)[0][0]) {
            Ok(found) => found == height,
            Err(Some(ErrorCode::Busy)) => false,
            Err(code) => panic!("it gave {code:?}"),
        });
        await_status(&node, "it has no gap", |now| now.archive_trouble.is_none());
        assert_served(&node, &paid);
        assert_eq!(sandbox.ok("account statement test:90")["debits"], "7");
        assert!(metric(&node, "archive_damage_total") >= 1.0);
        sandbox.ok(&format!("{AUDIT} --archive history --to {}", height + 20));
    };

    // A statement reads only the account's transfers, and a receipt needs the whole body.
    restart(&[], &|| forge_body(&sandbox, "history", &net, height, |body| body.clock_ms += 1));
    assert_eq!(sandbox.ok("account statement test:90")["debits"], "7");
    assert_eq!(look_up(&node, &paths_of(&paid)[0][0]), Err(Some(ErrorCode::Pruned)));

    restart(&["../../forged", "../../absent"], &|| {
        forge_body(&sandbox, "history", &net, height, change_references)
    });
    sandbox.fails("pruned", "account statement test:90");
    await_status(&node, "it shows the gap", |now| {
        now.archive_trouble.as_ref().is_some_and(|it| it.contains("does not match its header"))
    });
    // A copy that does not answer holds up the start's try, so the gap may yet be mended.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    restart(&["../../forged", "../../absent", &url, "../../copy"], &|| ());
    let answer = look_up(&node, &paths_of(&paid)[0][0]);
    assert!([Err(Some(ErrorCode::Busy)), Ok(height)].contains(&answer), "{answer:?}");
    drop(silent);
    await_mending();

    restart(&["../../forged", keeper.url()], &|| {
        ["bodies", "table"]
            .iter()
            .for_each(|it| objects::remove(&sandbox, "history", it, height.0 / 10));
    });
    await_mending();
}

#[test]
fn what_the_archive_loses_is_fetched_from_any_peer_that_has_it() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let (node, paid) = (observed(&net, 0), sandbox.ok(&format!("{PAY} rent")));
    let (peer, height) = (follower(&sandbox, &net, "peer", |_| ()), height_of(&paid));
    await_status(&peer, "it has all", |now| {
        now.height > height + 10 && now.history_gaps.is_empty()
    });
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&node, height + 10);
    objects::remove(&sandbox, "history", "bodies", height.0 / 10);
    until("it is back", || {
        sandbox.run(&format!("{AUDIT} --archive history --to {}", height + 10)).0 == 0
    });
    let file = net.home(0).data_dir().join(format!("bodies/{:012}.bodies", height.0 / 10));
    until("the node has pruned it again", || !file.exists());
}
