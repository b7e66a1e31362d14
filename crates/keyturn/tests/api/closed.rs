//! A closed network's API, as each kind of caller finds it.

mod guesses;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::SystemTime;

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, Uri};
use axum::response::Html;
use axum::{Router, routing};
use keyturn::localnet::Init;
use keyturn::operator::Terms;
use keyturn_api::{
    BINARY, CommitQuery, Encoded, ErrorCode, FactProofs, FollowQuery, HoldProofs, TOKEN_HEADER,
    TokenRequest, paths,
};
use keyturn_chain::control::{Change, Membership};
use keyturn_chain::{
    AccessChange, Action, Amount, Fact, Height, Hold, Order, Reference, Rekeying, Transfer,
    ValidatorId, decode, encode,
};
use keyturn_client::{Node, Passes, Passholder};
use keyturn_crypto::{ProtocolVersion, Scheme, Signer, Suite};
use reqwest::RequestBuilder;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::browser::{part, render};
use crate::harness::{Net, Reply, hex_of, settings, until};
use crate::page::assert_has;

const DAY_MS: u64 = 86_400_000;

fn closed(validators: usize) -> Init {
    Init { closed: true, ..settings(validators) }
}

fn with_keys(net: &Net, account: u64, signer: Signer) -> Passholder {
    Passholder::with_signers(Some(net.accounts.id(account)), move || Ok(vec![signer.clone()]))
}

fn account(net: &Net, index: u64) -> Passholder {
    with_keys(net, index, net.accounts.signer(index))
}

fn reader(net: &Net) -> Passholder {
    Passholder::reader(&net.localnet.dir.join("reader"))
}

fn validator(net: &Net, index: usize) -> Passholder {
    let home = net.localnet.home(index);
    Passholder::with_keys(None, move || Ok(home.keys()?.keyring()?))
}

async fn token(net: &Net, holder: &Passholder) -> String {
    net.node(0).fetch_token(holder).await.unwrap().token
}

fn node_as(net: &Net, holder: Passholder) -> Node {
    let passes = Passes::default();
    passes.only(holder);
    Node::with_passes(&net.url(0, ""), passes, None).unwrap()
}

fn showing(request: RequestBuilder, token: &str) -> RequestBuilder {
    if token.is_empty() { request } else { request.header(TOKEN_HEADER, token) }
}

async fn get(net: &Net, token: &str, path: &str) -> Reply {
    net.call(showing(net.http.get(net.url(0, path)), token)).await
}

async fn submit(net: &Net, token: &str, transfer: &Transfer) -> Reply {
    let request = net.http.post(net.url(0, paths::TRANSFERS));
    net.call(showing(request.json(&json!({ "transfer": hex_of(transfer) })), token)).await
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Those who are shown something, beside validators and readers.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum For {
    Anyone,
    Accounts,
    Parties,
    Sender,
    Nobody,
}

/// A request for a route, which is a `POST` if it has a body, and who is to get its answer.
struct Walk {
    route: &'static str,
    path: String,
    body: Option<Vec<u8>>,
    is_for: For,
}

/// Something to ask of every route, about a `paid` transfer and an open `hold` of one sender.
fn walks(net: &Net, paid: &Order, hold: &Order, height: u64) -> Vec<Walk> {
    use paths::*;
    let (own, reference) = (paid.sender, paid.reference);
    let pledge = Hold::of(hold, Height(height), 1).unwrap().pledge;
    let get = |is_for, route: &'static str, rest: &str| {
        let path = route.replace("{height}", "1").replace("{reference}", &reference.to_string());
        let id = match route {
            TRANSFER => paid.id().to_string(),
            HOLD => hold.id().to_string(),
            _ => own.to_string(),
        };
        Walk { route, path: path.replace("{id}", &id) + rest, body: None, is_for }
    };
    let post = |is_for, route, body| Walk { body: Some(body), ..get(is_for, route, "") };
    let public =
        [STATUS, NETWORK, GENESIS, HEALTH, READY, OPENAPI, PAGE, BLOCK, EVIDENCE, SCHEDULE];
    let public = public.into_iter().chain([VALIDATORS, EQUIVOCATIONS, NEXT_COMMITTEE, COMMITS]);
    let private = [ACCOUNT, REFERENCE, LOG_ENTRY, STATEMENT, FOLLOW];
    let mut walks = vec![
        get(For::Anyone, ANCESTRY, "?to=2"),
        get(For::Anyone, HANDOVERS, "?after=0"),
        get(For::Anyone, HANDOVER_DIFFS, "?after=0"),
        get(For::Anyone, RUNS, "?from=0&to=0"),
        get(For::Anyone, CERTIFICATES, &format!("?from={height}&to={height}")),
        get(For::Anyone, COMMITS, "?transfers=false"),
        get(For::Anyone, STANDINGS, &format!("?ids={}", Hold::CHAIN)),
        get(For::Accounts, STANDINGS, &format!("?ids={},{own}", Hold::CHAIN)),
        get(For::Accounts, ASSETS, ""),
        get(For::Accounts, REGISTER, "?asset=0"),
        get(For::Parties, TRANSFER, ""),
        get(For::Parties, HOLD, ""),
        post(For::Parties, HOLDS, encode(&vec![hold.id()])),
        post(For::Parties, FACTS, encode(&vec![Fact::Order(paid.clone()), Fact::End(pledge)])),
        post(For::Sender, LOG_ENTRIES, encode(&vec![reference])),
        get(For::Sender, SENT, &format!("?from=1&to={height}")),
        get(For::Sender, ENVELOPES, &format!("?height={height}")),
        get(For::Nobody, COMMITS, "?transfers=true"),
        get(For::Nobody, COMMITS, "?tr%61nsfers=%74rue"),
        get(For::Nobody, BODIES, "?from=1&to=1"),
        get(For::Nobody, GENESIS_SNAPSHOT, ""),
        get(For::Nobody, SUPPLY, ""),
        get(For::Nobody, METRICS, ""),
    ];
    walks.extend(public.map(|route| get(For::Anyone, route, "")));
    walks.extend(private.map(|route| get(For::Sender, route, "")));
    // Another spelling of an id names the same account.
    let shouted =
        fill(ACCOUNT, format!("%{:x}{}", own.to_string().as_bytes()[0], &own.to_string()[1..]));
    walks.push(Walk { path: shouted, ..get(For::Sender, ACCOUNT, "") });
    assert_eq!(own, net.accounts.id(0));
    walks
}

/// Whether the caller got what it asked for. Any refusal must be one that tells nothing.
async fn is_shown(net: &Net, walk: &Walk, token: &str) -> bool {
    let url = net.url(0, &walk.path);
    let request = match &walk.body {
        Some(body) => net.http.post(url).header("content-type", BINARY).body(body.clone()),
        None => net.http.get(url),
    };
    let response = showing(request, token).send().await.unwrap();
    let status = response.status().as_u16();
    match (status, walk.route) {
        (200, paths::HOLDS) => {
            decode::<Option<HoldProofs>>(&response.bytes().await.unwrap()).unwrap().is_some()
        }
        (200, paths::FACTS) => {
            decode::<Option<FactProofs>>(&response.bytes().await.unwrap()).unwrap().is_some()
        }
        (200, _) => true,
        _ => {
            let error = &response.json::<Value>().await.unwrap()["error"];
            let is_blurred = walk.is_for == For::Parties && status == 404;
            let is_refused = [401, 403].contains(&status) && error["code"] == "not_permitted";
            assert!(is_blurred || is_refused, "{}: {status} {error}", walk.path);
            false
        }
    }
}

#[tokio::test]
async fn every_route_shows_each_caller_just_what_concerns_it() {
    let net = Net::up(&closed(5)).await;
    let removed = token(&net, &validator(&net, 3)).await;
    let change = Membership { remove: vec![ValidatorId(3)], ..Membership::default() };
    net.localnet.enact(Change::Members(change), Terms::default()).await.unwrap();
    let refusal = net.node(0).fetch_token(&validator(&net, 3)).await.unwrap_err();
    assert!(refusal.is_not_permitted(), "{refusal}");

    let (paid, receiver) = (net.order(0, 1, 5, 1), net.accounts.id(1));
    let action = Action::Hold { receiver, amount: Amount(7), blocks: 1000, terms: None };
    let hold = Order { action, ..net.order(0, 1, 7, 2) };
    let mut height = 0;
    for order in [&paid, &hold] {
        height =
            submit(&net, "", &net.sign(0, order.clone())).await.ok()["height"].as_u64().unwrap();
    }
    let walks = walks(&net, &paid, &hold, height);

    // These take signed requests, and the tests below have them.
    let signed = [paths::TOKENS, paths::TRANSFERS, paths::CONTROLS];
    let walked = BTreeSet::from_iter(walks.iter().map(|it| it.route).chain(signed));
    let described = net.description().await["paths"].as_object().unwrap();
    assert_eq!(BTreeSet::from_iter(described.keys().map(String::as_str)), walked);
    for (route, methods) in described {
        assert_eq!(methods.as_object().unwrap().len(), 1, "walk each method of {route}");
    }

    let elsewhere = net.node(1).fetch_token(&reader(&net)).await.unwrap().token;
    let callers = [
        ("a stranger", String::new(), For::Anyone),
        ("a removed validator", removed, For::Anyone),
        ("another node's token", elsewhere, For::Anyone),
        ("another bank", token(&net, &account(&net, 2)).await, For::Accounts),
        ("the receiver", token(&net, &account(&net, 1)).await, For::Parties),
        ("the sender", token(&net, &account(&net, 0)).await, For::Sender),
        ("a reader", token(&net, &reader(&net)).await, For::Nobody),
        ("a validator", token(&net, &validator(&net, 1)).await, For::Nobody),
    ];
    for walk in &walks {
        for (who, token, most) in &callers {
            assert_eq!(
                is_shown(&net, walk, token).await,
                walk.is_for <= *most,
                "{who}: {}",
                walk.path
            );
        }
    }

    // What is another's looks just like what is not there.
    let another = &callers[3].1;
    let words = async |route, id| {
        let reply = get(&net, another, &paths::fill(route, id)).await;
        let message =
            reply.body["error"]["message"].as_str().unwrap().replace(&format!("{id}"), "");
        (reply.status, message.replace(|it: char| it.is_ascii_digit(), ""))
    };
    let unsent = net.order(0, 1, 6, 1).id();
    assert_eq!(words(paths::TRANSFER, paid.id()).await, words(paths::TRANSFER, unsent).await);
    assert_eq!(words(paths::HOLD, hold.id()).await, words(paths::HOLD, unsent).await);
    let assets = get(&net, another, paths::ASSETS).await.ok();
    assert_eq!(assets["assets"][0]["suites"], json!([]));
}

#[tokio::test]
async fn a_signed_order_needs_no_pass_but_whatever_tells_of_the_past_does() {
    let net = Net::up(&closed(1)).await;
    let (own, another) =
        (token(&net, &account(&net, 0)).await, token(&net, &account(&net, 1)).await);
    let paid = net.pay(0, 1, 5, 1);
    let first = submit(&net, "", &paid).await.ok();
    assert_eq!(first["outcome"], "settled");

    let forged = |reference| net.sign(2, net.order(0, 2, 9, reference));
    let late = net.sign(2, Order { last_valid: Height(1), ..net.order(0, 2, 9, 3) });
    let unknown = net.sign(2, Order { sender: net.accounts.id(999), ..net.order(0, 2, 9, 4) });
    for token in ["", &another] {
        let untold = submit(&net, token, &paid).await;
        untold.assert_error(403, "not_permitted");
        for question in [forged(1), forged(2), late.clone(), unknown.clone()] {
            assert_eq!(submit(&net, token, &question).await.body, untold.body);
        }
    }
    assert_eq!(submit(&net, &own, &paid).await.ok(), first);
    submit(&net, &own, &forged(1)).await.assert_error(409, "conflict");
    submit(&net, &own, &forged(2)).await.assert_error(400, "forged");
    submit(&net, &own, &late).await.assert_error(400, "expired");

    // A forgery that waits beside the real payment learns nothing from their block either.
    for reference in 10..30 {
        let (real, forged) = (net.pay(0, 1, 5, reference), forged(reference));
        let (real, forged) = tokio::join!(submit(&net, "", &real), submit(&net, "", &forged));
        real.ok();
        forged.assert_error(403, "not_permitted");
    }
}

#[tokio::test]
async fn a_pass_serves_only_its_node_its_time_and_its_keys() {
    let net = Net::up(&closed(2)).await;
    let (network, holder) = (net.genesis.hash(), account(&net, 0));
    let sign = |holder: &Passholder, node, until| {
        holder.sign(&network, vec![net.url(node, "")], until).unwrap()
    };
    let exchange = async |pass: &TokenRequest| net.post(0, paths::TOKENS, json!(pass)).await;
    let good = sign(&holder, 0, now_ms() + DAY_MS);
    let mut stretched = good.pass.0.clone();
    stretched.pass.until_ms += 1;
    let refused = [
        sign(&holder, 1, now_ms() + DAY_MS),
        sign(&holder, 0, now_ms() - 1),
        sign(&holder, 0, now_ms() + 400 * DAY_MS),
        sign(&with_keys(&net, 0, net.accounts.signer(1)), 0, now_ms() + DAY_MS),
        holder.sign(&Default::default(), vec![net.url(0, "")], now_ms() + DAY_MS).unwrap(),
        TokenRequest { pass: Encoded(stretched) },
    ];
    for pass in &refused {
        exchange(pass).await.assert_error(403, "not_permitted");
    }

    let path = paths::fill(paths::ACCOUNT, net.accounts.id(0));
    let old = exchange(&good).await.ok()["token"].as_str().unwrap().to_owned();
    get(&net, &old, &path).await.ok();
    for at in (0..old.len()).step_by(7) {
        let other = if old.as_bytes()[at] == b'0' { "1" } else { "0" };
        let changed = [&old[..at], other, &old[at + 1..]].concat();
        get(&net, &changed, &path).await.assert_error(401, "not_permitted");
    }
    let brief = exchange(&sign(&holder, 0, now_ms() + 3000)).await;
    let brief = brief.body["token"].as_str().unwrap_or_default().to_owned();
    until("its end", async || (get(&net, &brief, &path).await.status == 401).then_some(())).await;

    // A change of keys ends the pass, its token, and the stream that it had opened.
    let id = net.accounts.id(0);
    let mut pages = node_as(&net, holder).follow(id, &FollowQuery::default()).await.unwrap();
    let (new, reference) = (net.accounts.signer_of_suite(0, Suite::HYBRID), Reference([9; 16]));
    let keys = new.keys().into();
    let proof = new.sign(&network, &Rekeying { account: id, reference, keys: &keys });
    let rekey = Order { reference, action: Action::Rekey { keys, proof }, ..net.order(0, 0, 0, 0) };
    let rekeyed = submit(&net, "", &net.sign(0, rekey)).await.ok()["height"].as_u64().unwrap();
    while let Ok(Some(page)) = pages.next().await {
        assert!(page.is_none_or(|it| it.header.height.0 < rekeyed));
    }
    get(&net, &old, &path).await.assert_error(401, "not_permitted");
    exchange(&good).await.assert_error(403, "not_permitted");
    let half = Signer::from(new.secrets()[0].clone());
    assert!(net.node(0).fetch_token(&with_keys(&net, 0, half)).await.is_err());
    get(&net, &token(&net, &with_keys(&net, 0, new)).await, &path).await.ok();
}

#[tokio::test]
async fn closing_ends_the_streams_that_were_open_and_so_does_a_readers_removal() {
    let net = Net::up(&Init { protocol_version: Some(ProtocolVersion::V7), ..settings(1) }).await;
    let (signer, terms) = (net.accounts.reader(), Terms::default());
    let listed = keyturn_chain::Reader { name: "bank".into(), keys: signer.keys().fingerprint() };
    let reader = Passholder::with_signers(None, move || Ok(vec![signer.clone()]));
    let close = AccessChange { close: true, add: vec![listed.clone()], ..AccessChange::default() };
    let remove = AccessChange { remove: [listed.keys].into(), ..AccessChange::default() };
    let bodies = CommitQuery { transfers: Some(true), ..CommitQuery::default() };
    for (node, change) in [(net.node(0), close), (node_as(&net, reader), remove)] {
        let mut commits = node.commits(&bodies).await.unwrap();
        let read = async {
            let mut last = Height::GENESIS;
            while let Ok(Some(commit)) = commits.next().await {
                last = commit.header.height;
            }
            last
        };
        let (last, first) = tokio::join!(read, net.localnet.enact(Change::Access(change), terms));
        assert!(Height::GENESIS < last && last < first.unwrap());
        let refusal = node.commits(&bodies).await.unwrap_err();
        assert_eq!(refusal.api_code(), Some(ErrorCode::NotPermitted));
    }
}

#[tokio::test]
async fn a_client_gets_a_new_token_from_a_node_that_has_restarted_and_only_operators_get_metrics() {
    let net = Net::up(&closed(1)).await;
    let node = node_as(&net, account(&net, 0));
    node.account(net.accounts.id(0)).await.unwrap();
    net.localnet.stop(&[0]).unwrap();
    let (home, port) = (net.localnet.home(0), keyturn::localnet::free_ports(1).unwrap());
    let admin = Some(([127, 0, 0, 1], port).into());
    home.write_config(&keyturn_node::Config { admin, ..home.config().unwrap() }).unwrap();
    net.localnet.up().await.unwrap();
    until("a read", async || node.account(net.accounts.id(0)).await.ok()).await;
    let status = async |path: &str| {
        net.http.get(format!("http://127.0.0.1:{port}{path}")).send().await.unwrap().status()
    };
    assert_eq!(status(paths::METRICS).await, 200);
    assert_eq!(status(paths::SUPPLY).await, 401);
}

#[tokio::test]
async fn a_client_sends_no_pass_in_the_clear() {
    // That address reaches this machine, but nothing says that it is loopback.
    let net = Net::up(&closed(1)).await;
    let (url, passes) = (net.url(0, "").replace("127.0.0.1", "0.0.0.0"), Passes::default());
    passes.only(account(&net, 0));
    let node = Node::with_passes(&url, passes, None).unwrap();
    let refusal = node.account(net.accounts.id(0)).await.unwrap_err();
    assert!(matches!(refusal, keyturn_client::Error::PassInTheClear(_)), "{refusal}");
}

/// A proxy to node 0, which serves its page with a script that chooses a pass of `holder`'s. It drops the
/// first token at its second use, as a restart of the node would.
async fn page_with_pass(net: &Net, holder: &Passholder) -> String {
    let (node, network) = (net.url(0, ""), net.localnet.genesis().unwrap().hash());
    let pass = json!(holder.sign(&network, vec![node.clone()], now_ms() + DAY_MS).unwrap());
    let page = net.http.get(&node).send().await.unwrap().text().await.unwrap();
    let page = format!(
        "{page}<script>{{ const input = document.getElementById('pass'), chosen = new DataTransfer(); \
         chosen.items.add(new File(['{pass}'], 'pass')); input.files = chosen.files; input.onchange(); }}</script>"
    );
    let (http, uses) = (net.http.clone(), Arc::new(AtomicUsize::new(0)));
    let forward = async move |method: Method, uri: Uri, mut headers: HeaderMap, body: Bytes| {
        if headers.contains_key(TOKEN_HEADER) && uses.fetch_add(1, Relaxed) == 1 {
            headers.remove(TOKEN_HEADER);
        }
        headers.remove("accept-encoding");
        let request = http.request(method, format!("{node}{uri}")).headers(headers).body(body);
        let answer = request.send().await.unwrap();
        (answer.status(), answer.bytes().await.unwrap())
    };
    let routes = Router::new().route(paths::PAGE, routing::get(Html(page))).fallback(forward);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    url
}

#[tokio::test]
#[ignore = "needs Chromium"]
async fn the_page_serves_anyone_and_shows_the_supply_for_a_readers_pass() {
    let net = Net::up(&closed(1)).await;
    let retire = Change::Retire([Scheme::ML_DSA_65].into());
    net.localnet.enact(retire, Terms::default()).await.unwrap();
    let shown = async |url: String| {
        let page = render(&url).await;
        assert_has(&page, &[">Live<", "Retired: ml-dsa-65"]);
        [r#"id="closed" class="faint" hidden"#, "keys alone guard", "does not serve"]
            .map(|it| part(&page, "schemes").contains(it))
    };
    assert_eq!(shown(net.url(0, paths::PAGE)).await, [false, false, false]);
    assert_eq!(shown(page_with_pass(&net, &reader(&net)).await).await, [true, true, false]);
    assert_eq!(shown(page_with_pass(&net, &account(&net, 1)).await).await, [false, false, true]);
}
