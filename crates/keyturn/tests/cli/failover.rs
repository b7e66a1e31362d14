//! The client library against nodes that die, hang or lie.

use std::collections::HashSet;
use std::time::Duration;

use keyturn::commands::block_on;
use keyturn::localnet::Localnet;
use keyturn::test_accounts::TestAccounts;
use keyturn::timeout::Timeout;
use keyturn_api::{AccountRecord, ErrorCode, JointProgress, paths};
use keyturn_chain::{
    Action, Amount, Header, Height, Order, Outcome, Reason, Reference, StatementPage, Transfer,
};
use keyturn_client::{Answer, Client, Light, Options, Passes, Passholder, Pending};

use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{DEADLINE, Sandbox, quick, until};

/// Runs `story` with a client of `nodes`, and a source of fresh payments of 1 from `test:0`.
fn with_client<T>(
    net: &Localnet,
    nodes: &[String],
    story: impl AsyncFnOnce(&Client, &dyn Fn() -> Transfer) -> T,
) -> T {
    let accounts = TestAccounts::read(&net.dir).unwrap();
    let (signer, sender, receiver) = (accounts.signer(0), accounts.id(0), accounts.id(1));
    let (passes, own) = (Passes::default(), signer.clone());
    passes.add(Passholder::with_signers(Some(sender), move || Ok(vec![own.clone()])));
    let story = async {
        let light = Light::with_options(
            net.genesis()?,
            None,
            nodes,
            Options { anchors: None, passes, ..Options::default() },
        )?;
        let client = Client::start(light.clone());
        light.tip().await?;
        let payment = || {
            let (reference, last_valid) =
                (Reference(rand::random()), light.last_valid(light.height()));
            let action = Action::Pay { receiver, amount: Amount(1) };
            Order::new(sender, reference, last_valid, action).sign(&light.network(), &signer)
        };
        Ok(story(&client, &payment).await)
    };
    block_on(Timeout { timeout: DEADLINE }.wait_for("the story's end", story)).unwrap()
}

/// The block of a transfer that must settle.
async fn settled(mut pending: Pending) -> Header {
    match pending.answer().await {
        Answer::Committed(receipt) if receipt.outcome == Outcome::Settled => receipt.header,
        other => panic!("{other:?}"),
    }
}

pub fn flip_outcomes(progress: &mut JointProgress) {
    if let JointProgress::Joint(receipts) = progress {
        let rejected = Outcome::Rejected(Reason::InsufficientFunds);
        receipts.listings.iter_mut().for_each(|(_, listing)| listing.outcome = rejected);
    }
}

fn forge_header(progress: &mut JointProgress) {
    if let JointProgress::Joint(receipts) = progress {
        receipts.header.time_ms += 1;
    }
}

#[test]
fn a_bad_entry_node_costs_only_time() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let honest = &net.network.validators[0].api;
    let faults = [
        Fault::Hang,
        Fault::Swallow,
        Fault::Refuse(ErrorCode::Busy),
        Fault::Refuse(ErrorCode::CatchingUp),
        Fault::Refuse(ErrorCode::Forged),
        Fault::frames(flip_outcomes),
        Fault::frames(forge_header),
    ];
    for fault in faults.clone() {
        let bad = Relay::new(honest, paths::TRANSFERS, fault);
        with_client(&net, &[bad.url.clone(), honest.clone()], async |client, payment| {
            let header = settled(client.submit(payment(), Some(0))).await;
            assert_eq!(
                net.node(0).unwrap().block(header.height).await.unwrap().hash,
                header.hash()
            );
        });
        until("the bad node was tried", || !bad.requests(paths::TRANSFERS).is_empty());
    }
    assert_eq!(sandbox.ok("account statement test:0")["debits"], faults.len().to_string());
}

#[test]
fn a_node_that_knows_no_joint_proofs_has_each_path_checked() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let old = Relay::new(&net.network.validators[0].api, paths::TRANSFERS, Fault::NoQuery);
    let move_receipts: fn(&mut JointProgress) = |progress| {
        if let JointProgress::Committed(receipts) = progress {
            receipts.inclusions.iter_mut().for_each(|(_, inclusion)| inclusion.position += 1);
        }
    };
    let liar = Relay::new(&old.url, paths::TRANSFERS, Fault::frames(move_receipts));
    with_client(&net, std::slice::from_ref(&liar.url), async |client, payment| {
        let _pending = client.submit(payment(), None);
        while client.statistics().lies == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    with_client(&net, std::slice::from_ref(&old.url), async |client, payment| {
        settled(client.submit(payment(), None)).await;
        assert_eq!(client.statistics().lies, 0);
    });
}

#[test]
fn a_forged_transfer_is_refused_with_the_cause() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(2));
    let answer = with_client(&net, &net.network.apis(), async |client, payment| {
        let mut forged = payment();
        forged.order.reference.0[0] ^= 1;
        client.submit(forged, None).answer().await
    });
    assert!(matches!(&answer, Answer::Refused(error) if error.code() == "forged"), "{answer:?}");
}

#[test]
fn with_no_commit_stream_each_block_is_proved_once() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let relay = Relay::new(&net.network.validators[0].api, paths::COMMITS, Fault::Hang);
    let (before, heights) =
        with_client(&net, std::slice::from_ref(&relay.url), async |client, payment| {
            let before = relay.requests("/blocks/").len();
            // More than one request holds.
            let sent: Vec<_> = (0..3000).map(|_| settled(client.submit(payment(), None))).collect();
            let headers = futures_util::future::join_all(sent).await;
            (before, headers.iter().map(|header| header.height).collect::<HashSet<_>>())
        });
    let mut requests = relay.requests("/blocks/").split_off(before);
    for &height in &heights {
        let path = paths::fill(paths::EVIDENCE, height);
        match requests.iter().position(|request| *request == path) {
            Some(at) => drop(requests.remove(at)),
            // A header also proves its parent, which then needs no request.
            None => {
                assert!(heights.contains(&height.next()), "{height} of {heights:?} is unproved")
            }
        }
    }
    assert!(requests.is_empty(), "{requests:?} were not needed for {heights:?}");
}

#[test]
fn one_account_pays_through_three_nodes_while_one_is_killed() {
    const PAYMENTS: usize = 4000;
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let (ids, statement) = with_client(&net, &net.network.apis()[..3], async |client, payment| {
        let (mut ids, mut sent, mut last) = (Vec::new(), Vec::new(), Height::GENESIS);
        let mut pace = tokio::time::interval(Duration::from_millis(1));
        for count in 0..PAYMENTS {
            pace.tick().await;
            if count == PAYMENTS / 2 {
                net.kill(&[1]).unwrap();
            }
            let transfer = payment();
            ids.push(transfer.order.id());
            sent.push(client.submit(transfer, Some(count % 3)));
        }
        for pending in sent {
            last = last.max(settled(pending).await.height);
        }
        // A second copy of a payment would commit soon after the first.
        client.light().heights().wait_for(|&height| height >= last + 5).await.map(drop).unwrap();
        let account = payment().order.sender;
        (ids, client.light().statement(account, Height::GENESIS, last + 5).await.unwrap())
    });
    let listed: HashSet<_> = statement.entries.iter().map(|entry| entry.transfer).collect();
    assert_eq!((statement.entries.len(), listed), (PAYMENTS, HashSet::from_iter(ids)));
    assert_eq!(statement.opening_balance.0 - statement.closing_balance.0, PAYMENTS as u64);
}

#[test]
fn the_commit_stream_has_no_gap_while_its_nodes_fail_in_turn() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    with_client(&net, &net.network.apis()[..2], async |client, payment| {
        let paid_at = settled(client.submit(payment(), None)).await.height;
        let options =
            Options { anchors: None, passes: sandbox.observers_passes(), ..Options::default() };
        let reader =
            Light::with_options(net.genesis().unwrap(), None, &net.network.apis()[..2], options);
        let (mut commits, mut paused) = (reader.unwrap().commits(Height(1), true), 0);
        for height in 1..paid_at.0 + 30 {
            if height > paid_at.0 && height % 10 == 0 {
                net.resume(&[paused]).unwrap();
                net.wait_until_voting(&[paused]).await.unwrap();
                paused = 1 - paused;
                net.pause(&[paused]).unwrap();
            }
            let (header, body) = commits.next().await.unwrap();
            assert_eq!(header.height.0, height);
            assert_eq!(body.unwrap().transfers.len(), usize::from(header.height == paid_at));
        }
    });
}

#[test]
fn a_false_balance_or_a_shortened_statement_is_caught() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let honest = &net.network.validators[0].api;
    sandbox.ok("transfer --from test:0 --to test:1 --amount 5");
    sandbox.ok("transfer --from test:0 --to test:1 --amount 6");
    let enrich = |record: &mut AccountRecord| record.proof.0.account.posting.balance.0 += 1;
    let shorten = |page: &mut StatementPage| page.entries.truncate(1);
    for (command, field, fault) in [
        ("account show test:0", "balance", Fault::json(enrich)),
        ("account statement test:0", "entries", Fault::binary(shorten)),
    ] {
        let liar = Relay::new(honest, "/accounts/", fault);
        sandbox.fails("bad_answer", &format!("{command} --node {}", liar.url));
        let beside_honest = sandbox.ok(&format!("{command} --node {},{honest}", liar.url));
        assert_eq!(beside_honest[field], sandbox.ok(command)[field]);
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn with_no_statement_to_search_a_named_payment_is_not_sent() {
    let sandbox = Sandbox::of_release();
    let net = sandbox.network(&crate::support::version_4(quick(1)));
    // An account that has sent nothing can prove that with no statement.
    sandbox.ok("transfer --from test:0 --to test:1 --amount 1");
    let net = sandbox.upgrade(&net);
    sandbox.forget_anchors();
    let pruned =
        Relay::new(&net.network.validators[0].api, HISTORY, Fault::Refuse(ErrorCode::Pruned));
    let pay = format!(
        "transfer --from test:0 --to test:1 --amount 1 --reference rent --node {}",
        pruned.url
    );
    assert!(sandbox.fails("pruned", &pay).contains("keeps all bodies"));
    assert!(pruned.requests(paths::TRANSFERS).is_empty());
}
