//! A caller with no right gets the same answer to a true guess as to a false one.

use std::time::{Duration, Instant};

use keyturn_chain::control::{Grant, Grants, Holder, Parameter};
use keyturn_chain::{AccountId, AssetTerms, TransferId};
use keyturn_crypto::{Domain, Hash, Owner};

use super::*;

/// The status, the headers but for the date, and the body.
type Whole = (u16, HeaderMap, Vec<u8>);

async fn whole(request: RequestBuilder, token: &str) -> Whole {
    let response = showing(request, token).send().await.unwrap();
    let (status, mut headers) = (response.status().as_u16(), response.headers().clone());
    headers.remove("date");
    (status, headers, response.bytes().await.unwrap().to_vec())
}

/// One request, with a true and with a false guess.
struct Question<'a> {
    name: &'static str,
    ask: Box<dyn Fn(bool) -> RequestBuilder + 'a>,
    /// What an answer may quote of the false and of the true request.
    quoted: [String; 2],
}

/// Account 0 has paid account 1, and has an open hold for it. Account 2 is the guesser's.
struct Secrets {
    paid: Order,
    hold: Order,
    held_at: Height,
}

async fn secrets(net: &Net) -> Secrets {
    let (paid, receiver) = (net.order(0, 1, 737, 1), net.accounts.id(1));
    let action = Action::Hold { receiver, amount: Amount(7), blocks: 100_000, terms: None };
    let (hold, mut held_at) = (Order { action, ..net.order(0, 1, 7, 2) }, Height::GENESIS);
    for order in [&paid, &hold] {
        held_at =
            crate::harness::height_of(&submit(net, "", &net.sign(0, order.clone())).await.ok());
    }
    Secrets { paid, hold, held_at }
}

fn questions<'a>(net: &'a Net, Secrets { paid, hold, held_at }: &'a Secrets) -> Vec<Question<'a>> {
    let binary = |path, body: Vec<u8>| {
        let request = net.http.post(net.url(0, path)).header("content-type", BINARY);
        request.header("accept", BINARY).body(body)
    };
    let other = |order: &Order| Order { reference: Reference([7; 16]), ..order.clone() };
    let guess = move |order: &Order, is_true| if is_true { order.clone() } else { other(order) };
    let nobody = net.accounts.id(999_999);
    let sender = move |is_true| if is_true { paid.sender } else { nobody };
    // The middle one of many orders is the payment, or has its reference, or its sender.
    let orders = |middle: Order| {
        let order = |at| match at {
            50 => middle.clone(),
            _ => Order { reference: Reference([100 + at; 16]), ..middle.clone() },
        };
        Vec::from_iter((0..100).map(|at| net.sign(2, order(at))))
    };
    let amount = |it| Order { action: net.order(0, 1, it, 1).action, ..paid.clone() };
    let forged = [
        ("an amount", [amount(738), amount(737)]),
        ("a reference", [other(&amount(1)), amount(1)]),
        ("a sender", [Order { sender: nobody, ..other(paid) }, other(paid)]),
    ];
    let mut all = Vec::new();
    let mut add = |name, quoted, ask| all.push(Question { name, ask, quoted });
    let nothing = <[String; 2]>::default;
    for (name, middles) in forged {
        let transfers = middles.map(orders);
        let texts =
            transfers.clone().map(|it| json!({"transfers": Vec::from_iter(it.iter().map(hex_of))}));
        let as_binary = move |it| binary(paths::TRANSFERS, encode(&transfers[usize::from(it)]));
        add(name, nothing(), Box::new(as_binary) as Box<dyn Fn(bool) -> RequestBuilder>);
        let url = net.url(0, paths::TRANSFERS);
        add(name, nothing(), Box::new(move |it| net.http.post(&url).json(&texts[usize::from(it)])));
    }
    for (route, order) in [(paths::TRANSFER, paid), (paths::HOLD, hold)] {
        let ids = [false, true].map(|it| guess(order, it).id());
        let ask = move |it| net.http.get(net.url(0, &paths::fill(route, ids[usize::from(it)])));
        add(route, ids.map(|it| it.to_string()), Box::new(ask));
    }
    let holds =
        move |it| binary(paths::HOLDS, encode::<Vec<TransferId>>(&vec![guess(hold, it).id(); 256]));
    add(paths::HOLDS, nothing(), Box::new(holds));
    let facts = move |it| {
        let end = Fact::End(Hold::of(&guess(hold, it), *held_at, 1).unwrap().pledge);
        binary(paths::FACTS, encode(&[vec![Fact::Order(guess(paid, it)); 255], vec![end]].concat()))
    };
    add(paths::FACTS, nothing(), Box::new(facts));
    let ids = [false, true].map(|it| sender(it).to_string());
    let below_an_account = [paths::ACCOUNT, paths::REFERENCE, paths::LOG_ENTRY, paths::STATEMENT];
    for route in below_an_account.into_iter().chain([paths::FOLLOW, paths::SENT, paths::ENVELOPES])
    {
        let path = route.replace("{reference}", &paid.reference.to_string());
        let ask = move |it| net.http.get(net.url(0, &paths::fill(&path, sender(it))));
        add(route, ids.clone(), Box::new(ask));
    }
    let entries = move |it| {
        let request = net.http.post(net.url(0, &paths::fill(paths::LOG_ENTRIES, sender(it))));
        request.body(encode(&vec![paid.reference]))
    };
    add(paths::LOG_ENTRIES, ids.clone(), Box::new(entries));
    // The pass has the account's true public keys, with another's signatures.
    let pass = move |it| {
        let signer = net.accounts.signer(2);
        let holder = Passholder::with_signers(Some(sender(it)), move || Ok(vec![signer.clone()]));
        let signed = holder.sign(&net.genesis.hash(), vec![net.url(0, "")], now_ms() + DAY_MS);
        let mut signed = signed.unwrap();
        signed.pass.0.proofs.0[0].keys = net.accounts.signer(0).keys();
        net.http.post(net.url(0, paths::TOKENS)).json(&signed)
    };
    add(paths::TOKENS, ids, Box::new(pass));
    all
}

impl Question<'_> {
    async fn answer(&self, is_true: bool, token: &str) -> Whole {
        let (status, headers, body) = whole((self.ask)(is_true), token).await;
        let quoted = &self.quoted[usize::from(is_true)];
        let text = String::from_utf8(body.clone()).ok().filter(|_| !quoted.is_empty());
        (status, headers, text.map_or(body, |it| it.replace(quoted, "").into_bytes()))
    }
}

/// An answer may name the height, so two are compared only if no block came between them.
async fn assert_no_guess_is_confirmed(net: &Net, secrets: &Secrets, tokens: [&str; 2]) {
    for (question, token) in itertools::iproduct!(&questions(net, secrets), tokens) {
        let both = async || {
            let before = net.height(0).await;
            let (no, yes) =
                tokio::join!(question.answer(false, token), question.answer(true, token));
            (no == yes || net.height(0).await == before).then_some((no, yes))
        };
        let (no, yes) = until(question.name, both).await;
        let text = |it: &Whole| String::from_utf8_lossy(&it.2[..it.2.len().min(300)]).into_owned();
        assert!(no == yes, "{}: {:?} and {:?}", question.name, text(&no), text(&yes));
        assert!(yes.1["cache-control"].to_str().unwrap().contains("no-store"));
    }
}

#[tokio::test]
async fn a_true_guess_gets_the_bytes_of_a_false_one_on_every_route_and_in_a_halt() {
    let net = Net::up(&Init { block_ms: Some(500), ..closed(2) }).await;
    let (secrets, bank) = (secrets(&net).await, token(&net, &account(&net, 2)).await);
    assert_no_guess_is_confirmed(&net, &secrets, ["", &bank]).await;
    net.localnet.kill(&[1]).unwrap();
    until("the halt", async || net.node(0).status().await.unwrap().halted.then_some(())).await;
    assert_no_guess_is_confirmed(&net, &secrets, ["", &bank]).await;
}

#[tokio::test]
async fn a_signed_order_settles_beside_forged_ones_but_one_by_locked_keys_asks_nothing() {
    let net = Net::up(&closed(1)).await;
    let list = [
        net.sign(2, net.order(0, 1, 5, 1)),
        net.pay(3, 1, 5, 1),
        net.sign(2, net.order(0, 1, 5, 2)),
    ];
    let body = json!({"transfers": Vec::from_iter(list.iter().map(hex_of))});
    let results = net.post(0, paths::TRANSFERS, body).await.ok()["results"].take();
    assert_eq!(results[1]["outcome"], "settled");
    assert_eq!((&results[0], &results[0]["error"]["code"]), (&results[2], &json!("not_permitted")));

    name_the_issuer(&net).await;
    let action = Action::Lock { account: net.accounts.id(3), is_locked: true };
    submit(&net, "", &net.sign(0, Order { action, ..net.order(0, 0, 0, 9) })).await.ok();
    let ask = async |guess: Transfer| {
        let request = net.http.post(net.url(0, paths::TRANSFERS)).header("content-type", BINARY);
        whole(request.header("accept", BINARY).body(encode(&vec![guess, net.pay(3, 1, 5, 2)])), "")
            .await
    };
    let (yes, no) = (ask(net.pay(3, 1, 5, 1)).await, ask(net.pay(3, 1, 6, 1)).await);
    assert_eq!(yes, no);
    assert_eq!(keyturn_api::frames::prefix(yes.2.len() - 4), yes.2[..4], "it is one frame");
}

#[tokio::test]
async fn a_claimants_token_ends_when_another_list_replaces_its_grant() {
    let net = Net::up(&closed(1)).await;
    name_the_issuer(&net).await;
    let id = net.accounts.id(3);
    let action = Action::Lock { account: id, is_locked: true };
    submit(&net, "", &net.sign(0, Order { action, ..net.order(0, 0, 0, 9) })).await.ok();
    let grant_to = async |index| {
        let new = net.accounts.signer_of_suite(index, Suite::LATTICE);
        let fingerprint = |it: &Signer| Owner::from(it.keys()).fingerprint();
        let (holder, old) = (Holder::Account(id), fingerprint(&net.accounts.signer(3)));
        let grant = Grant { holder, old, new: fingerprint(&new) };
        let list = Grants::new([grant]);
        net.localnet.enact(Change::Grants(list.tree()), Terms::default()).await.unwrap();
        with_keys(&net, 3, new.clone()).claiming(new.keys().into(), list.path_of(&grant).unwrap())
    };
    let (thief, path) = (token(&net, &grant_to(4).await).await, paths::fill(paths::ACCOUNT, id));
    get(&net, &thief, &path).await.ok();
    grant_to(5).await;
    get(&net, &thief, &path).await.assert_error(401, "not_permitted");
}

async fn name_the_issuer(net: &Net) {
    let terms =
        AssetTerms { code: "EUR".parse().unwrap(), decimals: 2, issuer: net.accounts.id(0) };
    net.localnet.enact(Change::NameAsset(terms), Terms::default()).await.unwrap();
}

#[tokio::test]
async fn no_cache_may_keep_what_an_account_has_read() {
    let net = Net::up(&closed(1)).await;
    let (Secrets { paid, hold, held_at }, reader) =
        (secrets(&net).await, token(&net, &reader(&net)).await);
    for Walk { path, .. } in
        walks(&net, &paid, &hold, held_at.0).iter().filter(|it| it.body.is_none())
    {
        let response = showing(net.http.get(net.url(0, path)), &reader).send().await.unwrap();
        let rule = response.headers().get("cache-control").map(|it| it.to_str().unwrap());
        assert!(rule.is_some_and(|it| it.contains("no-store")), "{path}");
    }
}

#[tokio::test]
async fn the_schedule_names_accounts_only_to_validators_and_readers() {
    let net = Net::up(&closed(2)).await;
    let openers =
        |index| Change::Parameters(vec![Parameter::Openers(Some([net.accounts.id(index)].into()))]);
    name_the_issuer(&net).await;
    // The second validator approves only what it can read.
    net.localnet.enact(openers(1), Terms::default()).await.unwrap();
    let operator =
        keyturn::operator::OperatorClient::open(net.localnet.home(0).dir(), None).unwrap();
    operator.propose(openers(2), Terms::default()).await.unwrap();
    let named = async |token: &str| {
        let text = get(&net, token, paths::SCHEDULE).await.ok().to_string();
        [0, 1, 2].map(|it| text.contains(&AccountId::to_string(&net.accounts.id(it))))
    };
    assert_eq!(named("").await, [false; 3]);
    assert_eq!(named(&token(&net, &account(&net, 5)).await).await, [false; 3]);
    assert_eq!(named(&token(&net, &reader(&net)).await).await, [true; 3]);
}

/// Prints the medians, and how often a true guess took longer than a false one. Chance is 50%.
#[tokio::test]
#[ignore = "a measurement, which runs only with KEYTURN_TIMING_ROUNDS"]
async fn measure_the_time_of_true_and_false_guesses() {
    let Ok(rounds) = std::env::var("KEYTURN_TIMING_ROUNDS") else { return };
    let net = Net::up(&Init { block_ms: Some(500), ..closed(2) }).await;
    let (secrets, bank) = (secrets(&net).await, token(&net, &account(&net, 2)).await);
    for question in questions(&net, &secrets) {
        let mut times = [Vec::new(), Vec::new()];
        for (round, turn) in itertools::iproduct!(0..rounds.parse::<u32>().unwrap(), [0usize, 1]) {
            // A fixed order would beat against the node's timers.
            let guess =
                (usize::from(Hash::of(Domain::new("keyturn/1/test"), &round).0[0]) + turn) % 2;
            let (request, began) = ((question.ask)(guess == 1), Instant::now());
            whole(request, &bank).await;
            times[guess].push(began.elapsed());
        }
        let pairs = itertools::iproduct!(&times[0], &times[1]);
        let longer = 100 * pairs.clone().filter(|(no, yes)| yes > no).count() / pairs.count();
        let [no, yes] = times.map(median);
        println!("{:45} false {no:>10.2?}  true {yes:>10.2?}  longer in {longer}%", question.name);
    }
}

fn median(mut times: Vec<Duration>) -> Duration {
    times.sort();
    times[times.len() / 2]
}
