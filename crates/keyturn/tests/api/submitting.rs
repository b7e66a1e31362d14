//! Transfers and control messages on their way in.

use futures_util::future::join_all;
use keyturn::localnet::Init;
use keyturn_api::limits::MAX_TRANSFERS;
use keyturn_api::paths::{self, fill};
use keyturn_api::{ErrorCode, TransferRecord};
use keyturn_chain::control::{Author, Change, Control, Proposal, ProposalId, Request};
use keyturn_chain::{AccountId, Height, Order, Reference, Transfer};
use keyturn_crypto::{Signatures, Suite};
use serde_json::{Value, json};

use crate::harness::{BALANCE, Net, height_of, hex_of, receipts, settings, until, version_4};

#[tokio::test]
async fn a_transfer_is_answered_with_a_receipt_that_the_blocks_evidence_completes() {
    let net = Net::up(&settings(1)).await;
    let transfer = net.pay(0, 1, 250, 1);
    let answer = net.submit(0, &transfer).await.ok();
    assert_eq!((&answer["outcome"], &answer["amount"]), (&json!("settled"), &json!("250")));
    let looked_up = net.get(0, &fill(paths::TRANSFER, transfer.order.id())).await.ok();
    assert_eq!(looked_up, answer);

    let record: TransferRecord = serde_json::from_value(answer).unwrap();
    record.receipt.0.check_inclusion().unwrap();
    let evidence = net.node(0).evidence(record.height).await.unwrap();
    assert_eq!(*evidence.verify(&net.schedule().await).unwrap(), record.receipt.0.header);
    assert_eq!(net.balance(0, 1).await, BALANCE + 250);
}

#[tokio::test]
async fn each_refusal_names_its_cause_and_poisons_no_resend() {
    let net = Net::up(&settings(1)).await;
    type Spoil = fn(&Net, Order) -> String;
    let spoilers: [(u16, &str, Spoil); 8] = [
        (400, "forged", |net, order| hex_of(&net.sign(5, order))),
        (400, "forged", |_, order| hex_of(&Transfer { order, signatures: Signatures::default() })),
        (400, "expired", |net, order| {
            hex_of(&net.sign(0, Order { last_valid: Height(0), ..order }))
        }),
        (400, "beyond_window", |net, order| {
            hex_of(&net.sign(0, Order { last_valid: Height(u64::MAX), ..order }))
        }),
        (400, "unknown_sender", |net, order| {
            hex_of(&net.sign(0, Order { sender: AccountId([9; 32]), ..order }))
        }),
        (413, "too_large", |_, order| {
            hex_of(&Transfer { order, signatures: Signatures(vec![0; Transfer::MAX_BYTES].into()) })
        }),
        (400, "malformed", |net, order| hex_of(&net.sign(0, order)) + "00"),
        (400, "malformed", |_, _| "not hex".to_owned()),
    ];
    for (reference, (status, code, spoil)) in (0..).zip(spoilers) {
        let order = net.order(0, 1, 1, reference);
        let spoilt = spoil(&net, order.clone());
        let alone = net.post(0, paths::TRANSFERS, json!({ "transfer": spoilt })).await;
        alone.assert_error(status, code);
        let good = hex_of(&net.pay(2, 3, 1, reference));
        let mixed =
            net.post(0, paths::TRANSFERS, json!({ "transfers": [spoilt, good] })).await.ok();
        assert_eq!(mixed["results"][0]["error"]["code"], code);
        assert_eq!(mixed["results"][1]["outcome"], "settled");
        assert_eq!(net.submit(0, &net.sign(0, order)).await.ok()["outcome"], "settled");
    }
    assert_eq!(net.balance(0, 0).await, BALANCE - 8);
}

#[tokio::test]
async fn a_rejection_is_an_outcome_with_a_receipt() {
    let net = Net::up(&settings(1)).await;
    let answer = net.submit(0, &net.pay(0, 1, BALANCE + 1, 1)).await.ok();
    assert_eq!(answer["outcome"], "rejected");
    assert_eq!(answer["reason"], "insufficient_funds");
}

#[tokio::test]
async fn a_resend_through_any_node_gets_the_first_receipt_and_other_contents_a_conflict() {
    let net = Net::up(&settings(4)).await;
    let order = net.order(0, 1, 10, 1);
    let first = net.submit(0, &net.sign(0, order.clone())).await.ok();
    let signed_again = Order { last_valid: order.last_valid.back(1), ..order.clone() };
    // The second pass finds the block on disk, no longer in memory.
    for wait in [0, 10] {
        for node in 0..4 {
            net.reach(node, Height(first["height"].as_u64().unwrap() + wait)).await;
            assert_eq!(net.submit(node, &net.sign(0, order.clone())).await.ok(), first);
            assert_eq!(net.submit(node, &net.sign(0, signed_again.clone())).await.ok(), first);
            let conflict = net.submit(node, &net.pay(0, 1, 11, 1)).await;
            conflict.assert_error(409, "conflict");
            assert_eq!(conflict.body["first"], first);
        }
    }
    assert_eq!(net.balance(0, 0).await, BALANCE - 10);
}

#[tokio::test]
async fn a_settled_transfer_is_never_called_expired() {
    let net = Net::up(&Init { window_blocks: Some(40), ..settings(1) }).await;
    let last_valid = net.height(0).await + 40;
    let transfer = net.sign(0, Order { last_valid, ..net.order(0, 1, 10, 1) });
    let first = net.submit(0, &transfer).await.ok();
    net.reach(0, Height(first["height"].as_u64().unwrap() + 42)).await;
    assert_eq!(net.submit(0, &transfer).await.ok(), first);
    let by_reference = net.node(0).reference(transfer.order.sender, transfer.order.reference).await;
    assert_eq!(json!(by_reference.unwrap()), first);
}

#[tokio::test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
async fn every_attempt_at_a_payment_gets_its_receipt_after_the_hold_and_after_a_reuse() {
    let mut net = Net::up(&Init { window_blocks: Some(40), ..version_4() }).await;
    let attempt = |net: &Net, amount, last_valid| {
        net.sign(0, Order { last_valid, ..net.order(0, 1, amount, 1) })
    };
    let start = net.height(0).await;
    let attempts = [start + 40, start + 39, start].map(|last_valid| attempt(&net, 10, last_valid));
    let first = net.submit(0, &attempts[0]).await.ok();
    net.reach(0, Height(first["height"].as_u64().unwrap() + 42)).await;
    net.upgrade().await;
    let resend_all = async || {
        for attempt in &attempts {
            assert_eq!(net.submit(0, attempt).await.ok(), first);
        }
    };
    resend_all().await;
    let reuse = net.submit(0, &attempt(&net, 11, net.height(0).await + 40)).await.ok();
    assert_eq!(reuse["amount"], "11");
    resend_all().await;
}

#[tokio::test]
async fn a_transfer_that_expires_while_it_waits_is_told_so_and_may_be_signed_again() {
    let net = Net::up(&settings(4)).await;
    let mut settled = 0;
    // One that is valid only in the next block may also make it, or be too late to be taken.
    let expired = until("a transfer that just misses its block", async || {
        // With no quorum the next block stays open after node 0 has sent its last batch for it. So
        // there is time to verify a transfer that can no longer get in.
        let two_blocks = || tokio::time::sleep(std::time::Duration::from_millis(200));
        net.localnet.pause(&[2, 3]).unwrap();
        two_blocks().await;
        let order = Order { last_valid: net.height(0).await.next(), ..net.order(0, 1, 1, settled) };
        let resume = async {
            two_blocks().await;
            net.localnet.resume(&[2, 3]).unwrap();
        };
        let transfer = net.sign(0, order.clone());
        let (reply, ()) = tokio::join!(net.submit(0, &transfer), resume);
        if reply.status == 200 {
            settled += 1;
            return None;
        }
        reply.assert_error(400, "expired");
        let message = reply.body["error"]["message"].as_str().unwrap();
        message.contains("expired with no outcome").then_some(order)
    })
    .await;
    net.get(0, &fill(paths::TRANSFER, expired.id())).await.assert_error(404, "not_found");
    let again = Order { last_valid: net.height(0).await + 600, ..expired };
    let receipt = net.submit(0, &net.sign(0, again.clone())).await.ok();
    assert_eq!(receipt["id"], json!(again.id()));
    assert_eq!(net.balance(0, 1).await, BALANCE + settled as u64 + 1);
}

#[tokio::test]
async fn a_transfer_that_makes_its_last_valid_block_is_not_called_expired() {
    let net = Net::up(&Init { block_ms: Some(500), ..settings(1) }).await;
    until("a transfer that just makes its block", async || {
        let order = Order { last_valid: net.height(0).await.next(), ..net.order(0, 1, 1, 1) };
        let reply = net.submit(0, &net.sign(0, order.clone())).await;
        if reply.status != 200 {
            reply.assert_error(400, "expired");
            net.get(0, &fill(paths::TRANSFER, order.id())).await.assert_error(404, "not_found");
            return None;
        }
        assert_eq!(reply.body["height"], json!(order.last_valid));
        Some(())
    })
    .await;
}

async fn prune(net: &Net, height: Height) {
    // Bodies go only once a snapshot stands in for them, and it takes work to make one due.
    let (signer, network, mut references) = (net.accounts.signer(2), net.genesis.hash(), 0..);
    let filler = net.order(2, 3, 1, 0);
    until("the body to be pruned", async || {
        let status = net.node(0).status().await.unwrap();
        let sign = |reference: u128| {
            let (reference, last_valid) = (Reference(reference.to_be_bytes()), status.height + 40);
            Order { reference, last_valid, ..filler.clone() }.sign(&network, &signer)
        };
        let fillers: Vec<_> = references.by_ref().take(MAX_TRANSFERS).map(sign).collect();
        // Whether these are taken does not matter.
        let _ = net.node(0).submit(&fillers.iter().collect::<Vec<_>>()).await;
        (status.earliest.bodies > height).then_some(())
    })
    .await;
}

/// Signs `order` anew until a block lists those very bytes. Returns them, and their answer.
async fn list(net: &Net, order: &Order, window: u64) -> (Transfer, Value) {
    until("an attempt to be listed", async || {
        let last_valid = net.height(0).await + window;
        let transfer = net.sign(0, Order { last_valid, ..order.clone() });
        let answer = net.submit(0, &transfer).await.body;
        (answer["id"] == json!(transfer.order.id())).then_some((transfer, answer))
    })
    .await
}

#[tokio::test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
async fn an_earlier_attempts_rejection_does_not_hide_that_the_payment_settled() {
    let mut net = Net::up(&Init { window_blocks: Some(20), ..version_4() }).await;
    let order = net.order(0, 1, BALANCE + 5, 1);
    let (first, rejected) = list(&net, &order, 20).await;
    assert_eq!(rejected["outcome"], "rejected");
    until("the funds", async || {
        let top_up = Order { last_valid: net.height(0).await + 20, ..net.order(2, 0, 50, 1) };
        (net.submit(0, &net.sign(2, top_up)).await.status == 200).then_some(())
    })
    .await;
    let (_, settled) = list(&net, &order, 20).await;
    assert_eq!(settled["outcome"], "settled");
    net.reach(0, height_of(&settled) + 22).await;
    net.upgrade().await;
    // It was valid at the rejection and not at the settlement, and no block lists it.
    let mut heights = [height_of(&rejected), height_of(&rejected).next()].into_iter();
    let last_valid = heights.find(|it| *it != first.order.last_valid).unwrap();
    assert_eq!(net.submit(0, &net.sign(0, Order { last_valid, ..order })).await.ok(), settled);
}

#[tokio::test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
async fn a_later_attempts_rejection_does_not_stand_in_for_a_pruned_receipt() {
    let init = Init { window_blocks: Some(40), body_blocks: Some(100), ..version_4() };
    let mut net = Net::up(&init).await;
    let order = net.order(0, 1, BALANCE - 5, 1);
    let (paid, settled) = list(&net, &order, 40).await;
    prune(&net, height_of(&settled)).await;
    let (_, rejected) = list(&net, &order, 40).await;
    assert_eq!([&settled["outcome"], &rejected["outcome"]], ["settled", "rejected"]);
    net.upgrade().await;
    net.submit(0, &paid).await.assert_error(410, "pruned");
    net.reach(0, height_of(&rejected) + 42).await;
    net.submit(0, &paid).await.assert_error(410, "pruned");
}

#[tokio::test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
async fn a_request_reads_few_bodies_in_vain_and_its_resend_gets_further() {
    let mut net = Net::up(&Init { window_blocks: Some(20), ..version_4() }).await;
    let mut forged = Vec::new();
    for reference in 0..40 {
        list(&net, &net.order(0, 1, 1, reference), 20).await;
        let expired = Order { last_valid: Height(0), ..net.order(0, 1, 2, reference) };
        forged.push(hex_of(&net.sign(5, expired)));
    }
    net.reach(0, net.height(0).await + 22).await;
    net.upgrade().await;
    for expected in [[32, 8], [40, 0]] {
        let answer = net.post(0, paths::TRANSFERS, json!({ "transfers": forged })).await.ok();
        let results = answer["results"].as_array().unwrap();
        let count = |code: &str| results.iter().filter(|it| it["error"]["code"] == code).count();
        assert_eq!(["expired", "undecided"].map(count), expected, "{answer}");
    }
}

#[tokio::test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
async fn a_node_that_has_pruned_a_transfer_says_so_and_does_not_guess() {
    let mut net =
        Net::up(&Init { window_blocks: Some(40), body_blocks: Some(1), ..version_4() }).await;
    let last_valid = net.height(0).await + 40;
    let transfer = net.sign(0, Order { last_valid, ..net.order(0, 1, 10, 1) });
    let height = Height(net.submit(0, &transfer).await.ok()["height"].as_u64().unwrap());
    net.upgrade().await;
    prune(&net, height).await;
    net.reach(0, net.height(0).await + 5).await;
    net.submit(0, &transfer).await.assert_error(410, "pruned");
    let Order { sender, reference, .. } = transfer.order;
    for path in [
        fill(paths::TRANSFER, transfer.order.id()),
        fill(&fill(paths::REFERENCE, sender), reference),
        fill(paths::STATEMENT, sender),
        format!("{}?from={height}&transfers=true", paths::COMMITS),
    ] {
        net.get(0, &path).await.assert_error(410, "pruned");
    }
}

#[tokio::test]
async fn a_storm_of_resends_settles_nothing_twice() {
    let net = Net::up(&settings(4)).await;
    let transfers: Vec<_> = (0..200).map(|reference| net.pay(0, 1, 1, reference)).collect();
    let mut answers = Vec::new();
    for _wave in 0..3 {
        answers.extend(join_all((0..32).map(|call| net.settle(call % 4, &transfers))).await);
    }
    assert!(answers.iter().all(|receipts| *receipts == answers[0]));
    net.reach(0, net.height(0).await + 5).await;
    assert_eq!(net.balance(0, 1).await, BALANCE + 200);
}

#[tokio::test]
async fn a_stalled_node_takes_transfers_at_once_until_it_is_busy_and_then_takes_nothing() {
    let net = Net::up(&settings(4)).await;
    let window = net.metric(0, "keyturn_admission_window").await as u128;
    let transfers: Vec<_> = (0..window).map(|reference| net.pay(0, 1, 1, reference)).collect();
    net.localnet.pause(&[2, 3]).unwrap();
    until("/readyz to fail", async || net.node(0).ready().await.err()).await;
    net.get(0, paths::READY).await.assert_error(503, "stalled");
    net.get(0, paths::HEALTH).await.ok();

    // The window shrinks in a halt, and its size in payments goes by those that it holds.
    let (mut taken, mut count) = (Vec::new(), 0);
    loop {
        let room = (net.metric(0, "keyturn_admission_window").await as usize).saturating_sub(count);
        let request = &transfers[count..][..room.clamp(1, MAX_TRANSFERS)];
        let answer = net.node(0).submit(&request.iter().collect::<Vec<_>>()).await;
        if net.metric(0, "keyturn_outstanding_transfers").await as usize == count {
            assert_eq!(answer.err().and_then(|error| error.api_code()), Some(ErrorCode::Busy));
            break;
        }
        count += request.len();
        taken.push(receipts(answer.unwrap(), request));
    }
    let shrunk = net.metric(0, "keyturn_admission_window").await as usize;
    assert!(count >= shrunk && shrunk >= 4 * MAX_TRANSFERS, "{count} {shrunk}");
    let turned_away = net.pay(2, 3, 1, 0);
    net.submit(0, &turned_away).await.assert_error(429, "busy");
    let forged = net.sign(5, net.order(2, 3, 1, 1));
    let unchecked = net.node(0).submit(&[&forged]).await.err().unwrap();
    assert_eq!(unchecked.api_code(), Some(ErrorCode::Busy));

    assert_eq!(net.metric(0, "keyturn_outstanding_transfers").await as usize, count);

    net.localnet.resume(&[2, 3]).unwrap();
    join_all(taken).await;
    net.reach(0, net.height(0).await + 5).await;
    assert_eq!(net.balance(0, 1).await, BALANCE + count as u64);
    assert_eq!(net.balance(0, 3).await, BALANCE);
    assert_eq!(net.submit(0, &turned_away).await.ok()["outcome"], "settled");
    assert_eq!(net.balance(0, 3).await, BALANCE + 1);
}

#[tokio::test]
async fn with_no_commit_in_time_the_answer_is_undecided_and_a_resend_is_safe() {
    let net = Net::up(&settings(2)).await;
    net.localnet.pause(&[1]).unwrap();
    let transfer = net.pay(0, 1, 1, 1);
    net.submit(0, &transfer).await.assert_error(504, "undecided");
    net.localnet.resume(&[1]).unwrap();
    net.reach(0, net.height(0).await + 3).await;
    assert_eq!(net.submit(0, &transfer).await.ok()["outcome"], "settled");
    assert_eq!(net.balance(0, 1).await, BALANCE + 1);
}

#[tokio::test]
async fn a_control_message_gets_its_ruling_or_the_reason_why_not() {
    let net = Net::up(&settings(2)).await;
    let author = net.author();
    let post = async |control: Control| net.control(&control).await;
    let propose = |suite| {
        Request::Propose(Proposal::new(Change::Suite(suite), Height(100_000), net.genesis.epochs()))
    };
    let impostor = Author { signer: net.accounts.signer(0), ..author.clone() };
    post(impostor.sign(propose(Suite::HYBRID))).await.assert_error(400, "forged");
    post(author.sign(propose(Suite::LATTICE))).await.assert_error(400, "refused");
    post(author.sign(Request::Approve(ProposalId([1; 32])))).await.assert_error(400, "refused");
    assert_eq!(post(author.sign(propose(Suite::HYBRID))).await.ok()["ruling"], "applied");
    post(author.sign(propose(Suite::HYBRID))).await.assert_error(409, "stale");
    let schedule = net.get(0, paths::SCHEDULE).await.ok();
    assert_eq!(schedule["validators"][0]["sequence"], 1);
    assert_eq!(schedule["open"][0]["suite"], "ed25519+ml-dsa-65");
}
