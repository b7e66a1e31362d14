//! The routes that read, and the errors of all.

use std::fs;

use keyturn::localnet::Init;
use keyturn::operator::Terms;
use keyturn_api::limits::{MAX_HOLDS, MAX_REQUEST_BYTES, MAX_TRANSFERS};
use keyturn_api::paths::{self, fill};
use keyturn_api::{
    BINARY, CommitQuery, CommitRecord, HandoverDiffs, HoldProofs, JSON_LINES, NextCommittee, Span,
};
use keyturn_chain::{
    Action, Amount, Body, Certificate, HeaderRun, Height, History, Order, decode, encode,
};
use keyturn_client::Frames;
use keyturn_crypto::{ProtocolVersion, Suite};
use serde_json::json;

use crate::harness::{ACCOUNTS, BALANCE, Net, fits, settings, until};

async fn all<T: borsh::BorshDeserialize>(net: &Net, path: &str, from: u64, to: u64) -> Vec<T> {
    let mut frames: Frames<T> = net.node(0).get_frames(path, &Span { from, to }).await.unwrap();
    let mut items = Vec::new();
    while let Some(item) = frames.next().await.unwrap() {
        items.push(item);
    }
    items
}

#[tokio::test]
async fn every_described_route_answers_as_described() {
    let net = Net::up(&Init { protocol_version: Some(ProtocolVersion::V7), ..settings(1) }).await;
    let transfer = net.pay(0, 1, 5, 1);
    net.submit(0, &transfer).await.ok();
    let (receiver, amount) = (net.accounts.id(0), Amount(7));
    let action = Action::Hold { receiver, amount, blocks: 5_000, terms: None };
    let hold = net.sign(1, Order { action, ..net.order(1, 0, 7, 1) });
    net.submit(0, &hold).await.ok();
    let activation = net.localnet.migrate(Suite::HYBRID, Terms::default()).await.unwrap();
    let (sender, tip) = (transfer.order.sender, net.height(0).await);
    let in_json = [
        fill(paths::TRANSFER, transfer.order.id()),
        fill(paths::HOLD, hold.order.id()),
        fill(paths::ACCOUNT, sender),
        format!("{}?ids={sender},{}", paths::STANDINGS, "ab".repeat(32)),
        fill(&fill(paths::REFERENCE, sender), transfer.order.reference),
        fill(&fill(paths::LOG_ENTRY, sender), transfer.order.reference),
        fill(paths::STATEMENT, sender),
        fill(paths::SENT, sender) + &format!("?from=1&to={tip}"),
        fill(paths::BLOCK, 0),
        fill(paths::BLOCK, 1),
        fill(paths::NEXT_COMMITTEE, 1),
        fill(paths::EVIDENCE, 1),
        fill(paths::ANCESTRY, 1) + "?to=2",
    ];
    let plain = [
        paths::STATUS,
        paths::NETWORK,
        paths::GENESIS,
        paths::ASSETS,
        paths::SUPPLY,
        paths::REGISTER,
        paths::HANDOVERS,
        paths::HANDOVER_DIFFS,
        paths::SCHEDULE,
    ];
    let more =
        [paths::VALIDATORS, paths::EQUIVOCATIONS, paths::HEALTH, paths::READY, paths::OPENAPI];
    let mut visited: Vec<_> =
        plain.into_iter().chain(more).map(String::from).chain(in_json).collect();
    for path in &visited {
        net.get(0, path).await.ok();
    }
    let spans = [(paths::RUNS, 0), (paths::CERTIFICATES, tip.0), (paths::BODIES, 1)];
    let spans = spans.map(|(path, from)| format!("{path}?from={from}&to={from}"));
    let others = [paths::GENESIS_SNAPSHOT, paths::COMMITS, paths::METRICS, paths::PAGE];
    let of_sender = [fill(paths::FOLLOW, sender), fill(paths::ENVELOPES, sender) + "?height=1"];
    for path in others.map(String::from).into_iter().chain(spans).chain(of_sender) {
        let response = net.http.get(net.url(0, &path)).send().await.unwrap();
        let media_type = response.headers()["content-type"].to_str().unwrap().split(';').next();
        let route = response.url().path().replace(&sender.to_string(), "{id}");
        let described = &net.description().await["paths"][route]["get"];
        let content = described["responses"]["200"]["content"].as_object().unwrap();
        assert!(content.contains_key(media_type.unwrap()), "{path} gives {media_type:?}");
        visited.push(path);
    }
    for (route, methods) in net.description().await["paths"].as_object().unwrap() {
        let is_visited = visited.iter().any(|path| fits(route, path.split('?').next().unwrap()));
        assert!(is_visited || methods.get("get").is_none(), "no test visits {route}");
    }

    let suite_at = async |height| net.node(0).block(height).await.unwrap().suite;
    assert_eq!(suite_at(activation.back(1)).await, Suite::CLASSICAL);
    assert_eq!(suite_at(activation).await, Suite::HYBRID);
    assert_eq!(net.node(0).schedule().await.unwrap().eras, net.schedule().await.eras(activation));
    let (node, schedule) = (net.node(0), net.schedule().await);
    let whole = node.handovers(0).await.unwrap().0.remove(0);
    let mut page: HandoverDiffs = node.get_binary(paths::HANDOVER_DIFFS, &()).await.unwrap();
    assert_eq!(page.diffs.remove(0).0.apply(schedule.first()), whole);
    for height in [activation.back(2), activation.back(1)] {
        let path = fill(paths::NEXT_COMMITTEE, height);
        let NextCommittee { header, committee } = node.get_binary(&path, &()).await.unwrap();
        assert_eq!((header.0.height, header.0.next_committee), (height, committee.0.hash()));
    }
    let supply = net.node(0).supply().await.unwrap();
    assert_eq!((supply.total.0, supply.classical.0), (ACCOUNTS * BALANCE, ACCOUNTS * BALANCE));
}

#[tokio::test]
async fn any_open_holds_get_one_proof_of_which_nothing_can_change() {
    let net =
        Net::up(&Init { protocol_version: Some(ProtocolVersion::usual()), ..settings(1) }).await;
    let (receiver, amount) = (net.accounts.id(0), Amount(1));
    let action = || Action::Hold { receiver, amount, blocks: 5_000, terms: None };
    let hold = |number| net.sign(1, Order { action: action(), ..net.order(1, 0, 1, number) });
    // They fill five pages of slots, so some nodes of the tree have no sibling.
    let (holds, unmade) = (Vec::from_iter((0..300).map(hold)), hold(300).order.id());
    net.settle_many(0, &holds).await;
    let ids = Vec::from_iter(holds.iter().map(|it| it.order.id()));
    let request = |ids: &[_]| {
        net.http.post(net.url(0, paths::HOLDS)).header("content-type", BINARY).body(encode(ids))
    };
    let ask = async |ids: &[_]| -> Option<HoldProofs> {
        decode(&request(ids).send().await.unwrap().bytes().await.unwrap()).unwrap()
    };
    for (first, step) in [(0, 1), (44, 1), (1, 2), (5, 7), (63, 64), (299, 1)] {
        let open = Vec::from_iter(ids[first..].iter().copied().step_by(step).take(MAX_HOLDS - 1));
        let proofs = ask(&[&open[..], &[unmade]].concat()).await.unwrap();
        assert_eq!(Vec::from_iter(proofs.holds.iter().map(|(_, hold)| hold.id)), open);
        assert_eq!(proofs.check(), Ok(()));
        let forgeries: [fn(&mut HoldProofs); 4] = [
            |it| it.holds[0].1.pledge.amount = Amount(2),
            |it| it.holds[0].0 ^= 1,
            |it| it.siblings[0].0[0] ^= 1,
            |it| it.header.state.0[0] ^= 1,
        ];
        for forge in forgeries {
            let mut forged = proofs.clone();
            forge(&mut forged);
            assert!(forged.check().is_err());
        }
    }
    assert_eq!([ask(&[]).await, ask(&[unmade]).await], [None, None]);
    net.call(request(&ids[..=MAX_HOLDS])).await.assert_error(413, "too_large");
}

#[tokio::test]
async fn every_error_has_the_standard_shape() {
    let net = Net::up(&settings(1)).await;
    let (unknown, known) = ("ab".repeat(32), net.accounts.id(0));
    for (path, status, code) in [
        ("/v2/status".to_owned(), 404, "not_found"),
        (fill(paths::BLOCK, u64::MAX), 404, "not_found"),
        (fill(paths::EVIDENCE, 0), 404, "not_found"),
        (fill(paths::ACCOUNT, &unknown), 404, "not_found"),
        (fill(paths::TRANSFER, &unknown), 404, "not_found"),
        (fill(&fill(paths::REFERENCE, known), "00".repeat(16)), 404, "not_found"),
        (format!("{}?from={1}&to={1}", paths::RUNS, u64::MAX), 404, "not_found"),
        (fill(paths::BLOCK, -1), 400, "malformed"),
        (fill(paths::BLOCK, "%ff"), 400, "malformed"),
        (fill(paths::ACCOUNT, "abc"), 400, "malformed"),
        (format!("{}?ids={known},abc", paths::STANDINGS), 400, "malformed"),
        (format!("{}?ids={}", paths::STANDINGS, [&*unknown; 101].join(",")), 400, "malformed"),
        (fill(paths::ANCESTRY, 1), 400, "malformed"),
        (fill(paths::ANCESTRY, 1) + "?to=1", 400, "malformed"),
        (fill(paths::STATEMENT, known) + "?form=3", 400, "malformed"),
        (fill(paths::STATEMENT, known) + "?limit=0", 400, "malformed"),
        (format!("{}?from=1&to=0", paths::BODIES), 400, "malformed"),
        (paths::TRANSFERS.to_owned(), 405, "method_not_allowed"),
    ] {
        net.get(0, &path).await.assert_error(status, code);
    }
    let too_many = vec![net.pay(0, 1, 1, 1); MAX_TRANSFERS + 1];
    let too_many_in_json = json!({ "transfers": vec![""; MAX_TRANSFERS + 1] }).to_string();
    for (media_type, body, status, code) in [
        ("application/json", b"".to_vec(), 400, "malformed"),
        ("application/json", b"{}".to_vec(), 400, "malformed"),
        ("application/json", br#"{"transfer": "", "transfers": []}"#.to_vec(), 400, "malformed"),
        ("application/json", vec![b'['; 100_000], 400, "malformed"),
        ("application/json", too_many_in_json.into_bytes(), 413, "too_large"),
        (BINARY, vec![1, 0, 0, 0, 7], 400, "malformed"),
        (BINARY, encode(&too_many), 413, "too_large"),
        (BINARY, vec![0; MAX_REQUEST_BYTES + 1], 413, "too_large"),
    ] {
        let request =
            net.http.post(net.url(0, paths::TRANSFERS)).header("content-type", media_type);
        net.call(request.body(body)).await.assert_error(status, code);
    }
    let old = format!("{}?from=1&to=1", paths::CERTIFICATES);
    until("pruning", async || {
        (net.node(0).status().await.ok()?.earliest.certificates.0 > 1).then_some(())
    })
    .await;
    net.get(0, &old).await.assert_error(410, "pruned");
}

#[tokio::test]
async fn until_it_has_caught_up_a_node_answers_only_about_itself() {
    let net = Net::stopped(&settings(4));
    net.localnet.start(&[0]).unwrap();
    // A node locks its home before it listens.
    let started = std::time::Instant::now();
    while net.node(0).status().await.is_err() {
        assert!(started.elapsed().as_secs() < 60, "it never listens");
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    let status = net.get(0, paths::STATUS).await.ok();
    assert_eq!((&status["voting"], &status["reason"]), (&json!(false), &json!("catching up")));
    net.get(0, paths::HEALTH).await.ok();
    assert_eq!(net.metric(0, "keyturn_caught_up").await, 0.0);
    let account = fill(paths::ACCOUNT, net.accounts.id(0));
    for path in [paths::READY, paths::SCHEDULE, paths::COMMITS, &account] {
        net.get(0, path).await.assert_error(503, "catching_up");
    }
    let transfer = net.pay(0, 1, 1, 1);
    net.submit(0, &transfer).await.assert_error(503, "catching_up");
    // Not `up`: a node must take a transfer as soon as it votes.
    net.localnet.start_until_voting().await.unwrap();
    assert_eq!(net.submit(0, &transfer).await.ok()["outcome"], "settled");
}

#[tokio::test]
async fn the_stream_goes_from_the_past_into_the_present_with_no_gap() {
    let net = Net::up(&settings(1)).await;
    let transfer = net.pay(0, 1, 5, 1);
    net.submit(0, &transfer).await.ok();
    net.reach(0, Height(25)).await;
    let query = CommitQuery { from: Some(Height(1)), transfers: Some(true), certificates: None };
    let (mut commits, schedule) =
        (net.node(0).commits(&query).await.unwrap(), net.schedule().await);
    let (mut parent, mut transfers) = (net.genesis.hash(), Vec::new());
    for _ in 0..net.height(0).await.0 + 5 {
        let commit = commits.next().await.unwrap().unwrap();
        assert_eq!(*commit.evidence.unwrap().verify(&schedule).unwrap(), commit.header);
        assert_eq!(std::mem::replace(&mut parent, commit.header.hash()), commit.header.parent);
        let body = commit.body.unwrap();
        body.contents().check(&commit.header).unwrap();
        transfers.extend(body.signed_transfers().unwrap());
    }
    assert_eq!(transfers, [transfer]);
}

#[tokio::test]
async fn the_stream_in_json_resumes_at_any_height() {
    let net = Net::up(&settings(1)).await;
    let settled = net.submit(0, &net.pay(0, 1, 5, 1)).await.ok();
    let query = format!("?from={}&transfers=true&certificates=false", settled["height"]);
    let mut response = net.http.get(net.url(0, paths::COMMITS) + &query).send().await.unwrap();
    let mut text = Vec::new();
    while !text.contains(&b'\n') {
        text.extend(response.chunk().await.unwrap().unwrap());
    }
    let line = serde_json::from_slice(text.split(|&byte| byte == b'\n').next().unwrap()).unwrap();
    net.validate(net.schema("get", paths::COMMITS, JSON_LINES).await, &line).await;
    assert_eq!(line["transfers"][0]["id"], settled["id"]);
    assert_eq!(serde_json::from_value::<CommitRecord>(line).unwrap().evidence, None);
}

#[tokio::test]
async fn the_archive_routes_prove_the_chain_from_genesis() {
    let net = Net::up(&Init { keep_certificates: true, ..settings(1) }).await;
    net.reach(0, Height(25)).await;
    let (schedule, epochs) = (net.schedule().await, net.genesis.epochs());
    let mut history = History::new(epochs, net.genesis.hash());
    for run in all::<HeaderRun>(&net, paths::RUNS, 0, 1).await {
        history.extend(&run.verify(&schedule).unwrap()).unwrap();
    }
    assert_eq!(history.height(), Height(19));
    let certificates = all::<Certificate>(&net, paths::CERTIFICATES, 3, 22).await;
    let bodies = all::<Body>(&net, paths::BODIES, 3, u64::MAX).await;
    assert_eq!(certificates.len(), 20);
    assert!(bodies.len() >= 23);
    for ((height, certificate), body) in (3..).map(Height).zip(certificates).zip(bodies) {
        let path = net.node(0).ancestry(height, Height(25)).await.unwrap();
        path.ancestry.0.check(epochs, &path.header.0).unwrap();
        schedule.verify_commit(&path.header.0, &certificate).unwrap();
        body.contents().check(&path.header.0).unwrap();
    }
}

#[tokio::test]
async fn a_failed_read_names_its_file_in_the_log_and_not_to_the_client() {
    let net = Net::up(&settings(1)).await;
    net.reach(0, Height(35)).await;
    let file = net.localnet.home(0).data_dir().join("bodies/000000000001.bodies");
    let mut bytes = fs::read(&file).unwrap();
    let half = bytes.len() / 2;
    bytes[half..].iter_mut().for_each(|byte| *byte ^= 1);
    fs::write(&file, bytes).unwrap();

    let reply = net.get(0, &format!("{}?from=10&to=19", paths::BODIES)).await;
    reply.assert_error(500, "internal");
    assert!(!reply.body.to_string().contains(".bodies"), "{}", reply.body);
    let log = fs::read_to_string(net.localnet.process(0).log).unwrap();
    assert!(log.contains(file.to_str().unwrap()), "{log}");
}

#[tokio::test]
async fn every_route_refuses_an_unknown_parameter() {
    let net = Net::up(&settings(1)).await;
    let sent = net.pay(0, 1, 1, 1);
    for (route, methods) in net.description().await["paths"].as_object().unwrap() {
        let is_of_account = route.starts_with(paths::STANDINGS);
        let id =
            if is_of_account { sent.order.sender.to_string() } else { sent.order.id().to_string() };
        let path = (route.replace("{id}", &id).replace("{height}", "1"))
            .replace("{reference}", &sent.order.reference.to_string());
        let unknown = if route.ends_with("/envelopes") { "through" } else { "height" };
        let path = format!("{path}?{unknown}=1");
        let refusal = match methods.get("post") {
            Some(_) => net.post(0, &path, json!({ "transfers": [] })).await,
            None => net.get(0, &path).await,
        };
        refusal.assert_error(400, "malformed");
        assert!(refusal.body["error"]["message"].to_string().contains(unknown), "{refusal:?}");
    }
}
