//! Protocol version 4 on a node that has pruned: long orders, joint accounts and sent records.

use super::*;
use crate::history::copy;

fn submit_draft(sandbox: &Sandbox, words: &str) -> Value {
    sandbox.speak_for_holder("bank", "pair");
    sandbox.ok(&format!("payment draft --from pair --to test:91 {words} --out draft"));
    for holder in ["ann", "bank"] {
        sandbox.ok(&format!("payment sign draft --from {holder} --out draft"));
    }
    sandbox.ok("payment submit draft")
}

#[test]
fn a_long_order_is_found_far_from_its_last_height_and_nothing_pruned_is_paid_again() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&pruning(1, directory(&sandbox)));
    let node = observed(&net, 0);
    for words in [
        "new bank --suite classical",
        "open bank --from test:90 --amount 1000",
        "new ann",
        "new pair --threshold 2 --holder ann bank",
        "open pair --from bank --amount 100",
    ] {
        sandbox.ok(&format!("account {words}"));
    }
    fs::create_dir(sandbox.path("backup")).unwrap();
    copy(&sandbox, "bank", "backup");
    let wages = "--to test:91 --amount 5 --reference wages";
    let own = sandbox.ok(&format!("transfer --from bank {wages}"));
    assert_eq!(submit_draft(&sandbox, "--amount 7 --reference rent")["settled"], 1);
    let entry = sandbox.ok("account statement pair")["entries"][1].take();
    let id: TransferId = entry["transfer"].as_str().unwrap().parse().unwrap();
    let paid = block_on(async { Ok(node.get(&paths::fill(paths::TRANSFER, id), &()).await?) });
    let paid: Value = paid.unwrap();
    assert!(id.is_long() && id.last_valid() > height_of(&paid) + 1000);

    // It restarts with the order's epoch under an index of 16 epochs, and with no block in memory.
    load_until_a_snapshot(&sandbox, &net);
    let tier_end = Height((height_of(&paid).0 / 160 + 1) * 160);
    await_status(&node, "it is archived", |now| now.archived > Some(tier_end + 10));
    await_pruning(&node, height_of(&paid) + 40);
    let restart = |fault: &dyn Fn()| {
        net.stop(&[0]).unwrap();
        fault();
        net.start(&[0]).unwrap();
        await_status(&node, "it votes", |now| now.voting && now.caught_up);
    };
    restart(&|| ());
    assert_served(&node, &paid);
    assert_eq!(sandbox.ok("payment submit draft")["earlier"], 1);
    let again = "payment draft --from pair --to test:91 --amount 7 --reference rent --out again";
    assert_eq!(sandbox.ok(again)["earlier"], 1);
    assert_eq!(sandbox.ok(&format!("transfer --from backup/bank {wages}"))["id"], own["id"]);
    assert_eq!(submit_draft(&sandbox, "--amount 9 --reference later")["settled"], 1);
    let balance = |name| sandbox.ok(&format!("account show {name}"))["balance"].take();
    assert_eq!(["bank", "pair"].map(balance), ["895", "84"]);
    let tip = status(&node).unwrap().height;
    let last = await_status(&node, "it is archived", |now| now.archived > Some(tip)).archived;
    audit_in_parts(|words| sandbox.ok(words), &sandbox, &directory(&sandbox), last.unwrap());

    let bodies = object(&sandbox, "history", "bodies", height_of(&paid).0 / 10);
    restart(&|| fs::remove_file(&bodies).unwrap());
    let [made, _] = paths_of(&paid);
    assert_eq!(made.map(|path| look_up(&node, &path)), [Err(Some(ErrorCode::Pruned)); 2]);
}
