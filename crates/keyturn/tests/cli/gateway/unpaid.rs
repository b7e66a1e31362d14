//! A gateway says `unpaid` only of heights that it has searched with no hole.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use keyturn::localnet::{Init, Localnet, free_ports};
use keyturn_payments::period::now_ms;
use serde_json::Value;

use super::iso20022::{by_txid, start, statuses};
use super::{Gateway, ok, orders, refused, with};
use crate::closure::closed;
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, until, version_4, wait_blocks};
use crate::wallets::{shell, with_bank, with_old_bank};

/// A node whose statement begins at a height that the test moves.
struct Pruner {
    relay: Relay,
    first: Arc<AtomicU64>,
}

impl Pruner {
    fn new(net: &Localnet) -> Self {
        let first = Arc::<AtomicU64>::default();
        Self { relay: Relay::new(api(net, 0), "statement", Fault::Pruning(first.clone())), first }
    }

    fn prune_through(&self, payment: &Value) -> u64 {
        self.first.store(height(payment) + 1, Relaxed);
        height(payment) + 1
    }

    fn options(&self) -> String {
        format!("--from bank --node {}", self.relay.url)
    }

    fn gateway(&self, sandbox: &Sandbox) -> Gateway {
        indexed(Gateway::start(sandbox, &self.options()))
    }

    /// The first heights of the pages up to `payment` that were asked for during `look_up`.
    fn reads(&self, payment: &Value, look_up: impl FnOnce()) -> Vec<u64> {
        let before = self.relay.requests("statement").len();
        look_up();
        let from = |path: &String| {
            path.split(['?', '&']).find_map(|it| it.strip_prefix("from=")?.parse().ok())
        };
        let asked = self.relay.requests("statement");
        asked[before..].iter().filter_map(from).filter(|it| *it <= height(payment)).collect()
    }
}

fn indexed(gateway: Gateway) -> Gateway {
    until("it has its index", || gateway.metric("indexed_height") > 0);
    gateway
}

fn height(payment: &Value) -> u64 {
    payment["height"].as_u64().unwrap()
}

fn receive(sandbox: &Sandbox, reference: &str) -> Value {
    sandbox.ok(&format!("transfer --from test:1 --to bank --amount 7 --reference {reference}"))
}

fn path(like: &Value, rest: &str) -> String {
    format!("/v1/incoming/{}/{rest}", like["sender"].as_str().unwrap())
}

/// The nodes have pruned `old`, and have `new`.
#[track_caller]
fn knows_only_what_is_kept(gateway: &Gateway, old: &Value, new: &Value) {
    assert_eq!(gateway.read(&path(new, "NEW"))["id"], new["id"]);
    refused(404, "incoming", gateway.get("/v1/payments/NEW"));
    for reference in ["OLD", "NEVER"] {
        refused(503, "pruned", gateway.get(&path(old, reference)));
    }
    let since = height(old) + 1;
    let answer = refused(404, "unpaid", gateway.get(&path(old, &format!("NEVER?since={since}"))));
    assert!(answer.to_string().contains(&format!("from height {since} through")), "{answer}");
}

#[test]
fn what_came_before_a_gateways_first_start_is_found_or_unknown_until_a_node_has_it() {
    let (sandbox, net) = with_bank(&closed(quick(1)));
    let [old, new] = ["OLD", "NEW"].map(|it| receive(&sandbox, it));
    let node = Pruner::new(&net);
    node.prune_through(&old);
    for _ in 0..2 {
        let gateway = node.gateway(&sandbox);
        knows_only_what_is_kept(&gateway, &old, &new);
        gateway.stop();
    }

    node.first.store(0, Relaxed);
    let gateway = node.gateway(&sandbox);
    assert_eq!(gateway.read(&path(&old, "OLD"))["id"], old["id"]);
    let never = || drop(refused(404, "unpaid", gateway.get(&path(&old, "NEVER"))));
    until("the index reaches back to genesis", || node.reads(&new, never).is_empty());
    node.prune_through(&new);
    never();
    refused(503, "pruned", gateway.get(&path(&old, "OLD")));
    refused(404, "incoming", gateway.get("/v1/payments/OLD"));
}

#[test]
fn what_was_pruned_while_a_gateway_was_away_is_unknown() {
    let (sandbox, net) = with_bank(&closed(quick(1)));
    let node = Pruner::new(&net);
    let gateway = node.gateway(&sandbox);
    let stored =
        || sandbox.command("sh").args(["-c", "ls state-home/*/*.heights/*/manifest"]).output();
    until("it has stored its index", || stored().unwrap().status.success());
    gateway.stop();
    let [old, new] = ["OLD", "NEW"].map(|it| receive(&sandbox, it));
    node.prune_through(&old);
    let gateway = node.gateway(&sandbox);
    until("it finds the new one", || gateway.get(&path(&new, "NEW")).0 == 200);
    knows_only_what_is_kept(&gateway, &old, &new);
}

#[test]
fn a_damaged_index_hides_no_payment() {
    let (sandbox, net) = with_bank(&closed(quick(1)));
    let (paid, node) = (receive(&sandbox, "A"), Pruner::new(&net));
    let gateway = node.gateway(&sandbox);
    let runs = || sandbox.command("sh").args(["-c", "ls state-home/*/*.heights/*/*.run"]).output();
    until("it has stored its index", || runs().unwrap().status.success());
    gateway.stop();
    shell(&sandbox, "for run in state-home/*/*.heights/*/*.run; do truncate -s 100 $run; done");
    let gateway = node.gateway(&sandbox);
    for _ in 0..2 {
        assert_eq!(gateway.read(&path(&paid, "A"))["id"], paid["id"]);
    }
}

#[test]
#[ignore = "needs release 0.5.0, in KEYTURN_RELEASE_0_5"]
fn the_hole_in_an_index_of_release_0_5_0_proves_nothing_and_that_release_misses_nothing_new() {
    let (sandbox, net) = with_bank(&closed(quick(1)));
    let [old, new] = ["OLD", "NEW"].map(|it| receive(&sandbox, it));
    let node = Pruner::new(&net);
    node.prune_through(&old);
    let release = || {
        let mut command = sandbox.command(&std::env::var("KEYTURN_RELEASE_0_5").unwrap());
        command.env("KEYTURN_NETWORK", "net/network.json").arg("gateway");
        command.args(node.options().split(' '));
        indexed(Gateway::run(&sandbox, command, free_ports(1).unwrap()))
    };
    let gateway = release();
    refused(404, "unpaid", gateway.get(&path(&new, "NEW")));
    gateway.stop();

    let gateway = node.gateway(&sandbox);
    knows_only_what_is_kept(&gateway, &old, &new);
    let later = receive(&sandbox, "LATER");
    until("it is indexed", || gateway.metric("indexed_height") >= height(&later));
    gateway.stop();
    assert_eq!(release().read(&path(&later, "LATER"))["id"], later["id"]);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_payment_from_before_version_5_is_found_under_any_of_its_spellings() {
    let (sandbox, net) = with_old_bank(&version_4(quick(1)));
    let [plain, respelt] = ["OLD", "Supplier/1"].map(|it| receive(&sandbox, it));
    sandbox.upgrade(&net);
    let gateway = indexed(Gateway::start(&sandbox, "--from bank"));
    for (name, paid) in [("OLD", &plain), ("SUPPLIERXXX%2F1", &respelt)] {
        assert_eq!(gateway.read(&path(paid, name))["id"], paid["id"]);
        refused(404, "incoming", gateway.get(&format!("/v1/payments/{name}")));
    }
    refused(404, "unpaid", gateway.get(&path(&plain, "NEVER")));
}

#[test]
fn a_mistaken_question_about_a_received_payment_never_gets_unpaid() {
    let (sandbox, _net) = with_bank(&closed(quick(1)));
    let (paid, gateway) = (receive(&sandbox, "A"), Gateway::start(&sandbox, "--from bank"));
    for query in ["A?since=20270101", "A?created=2027-01-01T00:00:00Z"] {
        refused(400, "malformed", gateway.get(&path(&paid, query)));
    }
}

#[test]
fn a_receiver_finds_a_transaction_as_its_message_spells_it_and_no_other_payment_so() {
    let (sandbox, _net) = with_bank(&closed(quick(1)));
    let (bank, shop) =
        (start(&sandbox, "BBBBFRPP", "test:1"), Gateway::start(&sandbox, "--from test:1"));
    let member =
        "<ClrSysMmbId><ClrSysId><Cd>XXSYS</Cd></ClrSysId><MmbId>ab12</MmbId></ClrSysMmbId>";
    assert_eq!(statuses(&bank, &by_txid().replace("<BICFI>AAAADEFF</BICFI>", member)), "ACSC");
    ok(bank.pay(&orders(&sandbox)("CD34/TX-1", 1)));
    let payer = bank.read("/v1/account")["id"].take();
    let look_up = |name| shop.get(&format!("/v1/incoming/{}/{name}", payer.as_str().unwrap()));
    assert_eq!(ok(look_up("ab12%2FTX-1"))["id"], bank.read("/v1/payments/ab12%2FTX-1")["id"]);
    refused(404, "unpaid", look_up("cd34%2FTX-1"));
}

#[test]
fn a_dated_accounts_look_ups_and_old_repeats_read_only_the_payments_own_block() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(Init { window_blocks: Some(40), ..quick(1) }));
    sandbox.ok("account new bank --dated");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let (node, order) = (Pruner::new(&net), orders(&sandbox));
    let first = Gateway::start(&sandbox, "--from bank");
    let orders = ["A", "B", "C"].map(|name| {
        let order = with(&order(name, 1), "created", now_ms());
        (ok(first.pay(&order)), order)
    });
    first.stop();
    wait_blocks(&net, 0, 45);

    let (gateway, (paid, order), (last, _)) = (node.gateway(&sandbox), &orders[1], &orders[2]);
    let created = &order["created"];
    let never = |query: &str| {
        drop(refused(404, "unpaid", gateway.get(&format!("/v1/payments/NEVER{query}"))));
    };
    until("the index reaches back to genesis", || node.reads(last, || never("")).is_empty());
    assert_eq!(node.reads(last, || never(&format!("?created={created}"))), [0; 0]);
    let too_old = || drop(refused(410, "too_old", gateway.pay(&with(order, "reference", "NEVER"))));
    assert_eq!(node.reads(last, too_old), [0; 0]);
    let look_ups: [&dyn Fn(); 3] = [
        &|| {
            assert_eq!(gateway.read(&format!("/v1/payments/B?created={created}"))["id"], paid["id"])
        },
        &|| drop(refused(409, "created_needed", gateway.get("/v1/payments/B"))),
        &|| assert_eq!(ok(gateway.pay(order))["id"], paid["id"]),
    ];
    for look_up in look_ups {
        assert_eq!(node.reads(last, look_up), [height(paid)]);
    }
}
