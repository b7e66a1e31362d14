//! A dated account's retry with another creation time never pays, though the chain would take it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_api::ErrorCode;
use keyturn_chain::{Action, Amount, Details, format_time};
use keyturn_client::{
    Answer, Client, Error, Paid, Payment, ReferenceText, Teller, Together, Wallet,
};
use keyturn_payments::period::now_ms;
use reqwest::Method;
use serde_json::{Value, json};

use super::fates::{now, with_dated_bank, with_dated_bank_on};
use super::files_of_payments::write;
use super::{balance, shell};
use crate::closure::{Why, open};
use crate::gateway::{Gateway, ok, orders, refused, send};
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, until, wait_blocks};

fn transfer(sandbox: &Sandbox, reference: &str) -> String {
    let payment = "transfer --from bank --to test:1 --amount 1";
    format!("{payment} --reference {reference} --created {}", now(sandbox))
}

fn dated(sandbox: &Sandbox, reference: &str) -> Value {
    let mut order = orders(sandbox)(reference, 1);
    order["created"] = now_ms().into();
    order
}

/// Pays `A`, and waits until the chain has forgotten that. It gives the first height after that payment.
fn paid_long_ago() -> (Sandbox, Localnet, u64) {
    paid_long_ago_on(quick(1))
}

fn paid_long_ago_on(init: Init) -> (Sandbox, Localnet, u64) {
    let (sandbox, net) = with_dated_bank_on(init, 40);
    let height = sandbox.ok(&transfer(&sandbox, "A"))["height"].as_u64().unwrap();
    wait_blocks(&net, 0, 45);
    (sandbox, net, height + 1)
}

fn move_to_a_new_machine(sandbox: &Sandbox) {
    shell(sandbox, "rm -r state-home");
}

#[test]
fn a_dated_retry_with_another_time_never_pays_from_the_command_line() {
    let (sandbox, _net, _) = paid_long_ago();
    for _ in 0..2 {
        sandbox.fails("reused", &transfer(&sandbox, "A"));
        write(&sandbox, &format!("to,amount,reference,created\nTO,1,A,{}\n", now(&sandbox)));
        sandbox.fails("reused", "payment draft day.csv --from bank --out draft");
        for option in ["--allow-duplicates", "--atomic"] {
            assert_eq!(sandbox.run(&format!("pay day.csv --from bank {option}")).0, 1);
        }
        move_to_a_new_machine(&sandbox);
    }
    sandbox.ok(&transfer(&sandbox, "B"));
    assert_eq!(balance(&sandbox), 998);
}

#[test]
fn each_of_two_payments_under_one_reference_keeps_its_answer() {
    let (sandbox, net) = with_dated_bank(40);
    let first = transfer(&sandbox, "A");
    let first_id = sandbox.ok(&first)["id"].take();
    wait_blocks(&net, 0, 45);
    // It is signed with no look at the index, as release 0.4.0 does.
    let (light, to) = (sandbox.light(&net), orders(&sandbox)("", 1)["to"].take());
    let (created, receiver) = (now_ms(), to.as_str().unwrap().parse().unwrap());
    let second = Payment {
        details: Details { created: Some(created), ..Details::NONE },
        ..Payment::new(
            "A".parse::<ReferenceText>().unwrap().reference(),
            Action::Pay { receiver, amount: Amount(1) },
        )
    };
    let sent = block_on(async {
        let payer = Wallet::open(&sandbox.path("bank"))?.payer(&light).await?;
        let order = second.order(payer.account, light.last_valid(light.height()));
        let signed = payer.sign(light.network(), vec![order]).await?.remove(0);
        let client = Client::start(light);
        Ok(client.submit(signed, None).answer().await)
    });
    let Answer::Committed(receipt) = sent.unwrap() else { panic!("the chain takes it") };
    let payment = first.rsplit_once(' ').unwrap().0;
    let again = sandbox.ok(&format!("{payment} {}", format_time(created)));
    assert_eq!(again["id"], receipt.transfer.order.id().to_string());
    assert_eq!(sandbox.ok(&first)["id"], first_id);
    assert_eq!(balance(&sandbox), 998);
}

#[test]
fn a_draft_is_not_submitted_once_its_reference_has_paid_with_another_time() {
    let (sandbox, net) = with_dated_bank(40);
    let first = transfer(&sandbox, "A");
    wait_blocks(&net, 0, 2);
    let draft = transfer(&sandbox, "A").replace("transfer", "payment draft");
    sandbox.ok(&format!("{draft} --valid-hours 1 --out draft"));
    sandbox.ok("payment sign draft --from bank --out draft");
    sandbox.ok(&first);
    wait_blocks(&net, 0, 45);
    let (_, report) = sandbox.run("payment submit draft");
    assert!(report["stopped"].to_string().contains("another `created`"), "{report}");
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn a_machine_keeps_its_own_dated_references_and_a_new_one_stops_where_they_are_pruned() {
    let (sandbox, net, kept) = paid_long_ago();
    let pruned = Relay::new(api(&net, 0), "/v1", Fault::PrunedBelow(kept));
    let pay = |reference| format!("{} --node {}", transfer(&sandbox, reference), pruned.url);
    sandbox.fails("reused", &pay("A"));
    move_to_a_new_machine(&sandbox);
    sandbox.fails("pruned", &pay("A"));
    sandbox.ok(&format!("{} --allow-pruned-references", pay("B")));
    sandbox.ok(&pay("C"));
    assert_eq!(balance(&sandbox), 997);
}

#[test]
fn pruned_blocks_stop_no_dated_account_that_has_paid_only_since() {
    let (sandbox, net) = with_dated_bank(40);
    wait_blocks(&net, 0, 2);
    let first = sandbox.ok(&transfer(&sandbox, "A"))["height"].as_u64().unwrap();
    move_to_a_new_machine(&sandbox);
    let pruned = Relay::new(api(&net, 0), "/v1", Fault::PrunedBelow(first));
    sandbox.ok(&format!("{} --node {}", transfer(&sandbox, "B"), pruned.url));
}

#[test]
fn no_dated_references_are_skipped_while_a_node_that_has_them_refuses_to_answer() {
    let (sandbox, net, kept) = paid_long_ago();
    move_to_a_new_machine(&sandbox);
    let pruned = Relay::new(api(&net, 0), "/v1", Fault::PrunedBelow(kept));
    let locked = Relay::new(api(&net, 0), "/v1", Fault::Refuse(ErrorCode::Malformed));
    let nodes = format!("--node {},{} --allow-pruned-references", pruned.url, locked.url);
    sandbox.run(&format!("{} {nodes}", transfer(&sandbox, "B")));
    sandbox.fails("reused", &transfer(&sandbox, "A"));
}

#[test]
fn a_new_gateway_knows_the_dated_references_that_pruning_has_left_or_else_does_not_pay() {
    let (sandbox, net, kept) = paid_long_ago_on(open(Why::AnyoneReads, quick(1)));
    let dated = |name| dated(&sandbox, name);
    let [no_blocks, no_pages] =
        ["/v1", "statement"].map(|it| Relay::new(api(&net, 0), it, Fault::PrunedBelow(kept + 1)));
    move_to_a_new_machine(&sandbox);
    let start =
        |node: &Relay| Gateway::start(&sandbox, &format!("--from bank --node {}", node.url));
    refused(503, "pruned", start(&no_blocks).pay(&dated("A")));
    let gateway = start(&no_pages);
    refused(409, "reused", gateway.pay(&dated("A")));
    assert_eq!(ok(gateway.pay(&dated("B")))["outcome"], "settled");
}

#[test]
fn a_paid_reference_with_an_earlier_time_is_never_called_too_old() {
    let (sandbox, net) = with_dated_bank(40);
    let (early, early_ms) = (transfer(&sandbox, "A"), now_ms() - 1000);
    let unpaid = early.replace("--reference A", "--reference B");
    wait_blocks(&net, 0, 2);
    let gateway = Gateway::start(&sandbox, "--from bank");
    let mut first = dated(&sandbox, "A");
    ok(gateway.pay(&first));
    wait_blocks(&net, 0, 45);
    sandbox.fails("reused", &early);
    sandbox.fails("too_old", &unpaid);
    first["created"] = early_ms.into();
    refused(409, "reused", gateway.pay(&first));
}

#[test]
fn an_atomic_list_with_a_redated_member_is_refused_as_reused() {
    let (sandbox, _net, _) = paid_long_ago();
    let gateway = Gateway::start(&sandbox, "--from bank");
    let list = json!({"payments": (["A", "B"].map(|it| dated(&sandbox, it)))});
    refused(409, "reused", send(gateway.request(Method::POST, "/v1/atomic").json(&list)));
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn no_signed_order_is_sent_once_its_reference_has_paid_with_another_time() {
    let (sandbox, net, _) = paid_long_ago();
    let (light, to) = (sandbox.light(&net), orders(&sandbox)("", 1)["to"].take());
    let payment = |name: &str| Payment {
        details: Details { created: Some(now_ms()), ..Details::NONE },
        ..Payment::new(
            name.parse::<ReferenceText>().unwrap().reference(),
            Action::Pay { receiver: to.as_str().unwrap().parse().unwrap(), amount: Amount(1) },
        )
    };
    let list = &["B", "A"].map(payment);
    let paid = block_on(async {
        let payer = Wallet::open(&sandbox.path("bank"))?.payer(&light).await?;
        let bulk = Payment::orders(list, payer.account, light.last_valid(light.height()), 2);
        let signed = payer.sign(light.network(), bulk).await?;
        let teller = Teller::without_keys(&Client::start(light), payer.account);
        Ok(teller.pay(list, Together::Signed(signed).into()).await?)
    });
    let paid = paid.unwrap();
    assert_eq!(balance(&sandbox), 999, "it is paid again");
    assert!(matches!(paid[1], Paid::Refused(Error::Redated { .. })), "{paid:?}");
}

#[test]
fn no_drafted_hold_is_submitted_once_its_reference_has_paid_with_another_time() {
    let (sandbox, net) = with_dated_bank(40);
    let first = transfer(&sandbox, "A");
    wait_blocks(&net, 0, 2);
    sandbox.ok(&format!("{} --hold 60 --draft draft", transfer(&sandbox, "A")));
    super::edit_draft(&sandbox, |it| it["last_valid"] = 5000.into());
    sandbox.ok("payment sign draft --from bank --out draft");
    sandbox.ok(&first);
    wait_blocks(&net, 0, 45);
    sandbox.fails("reused", "payment submit draft");
    assert_eq!(balance(&sandbox), 999);
}

#[test]
fn a_gateway_skips_only_what_was_pruned_at_its_start_and_is_not_ready_with_a_later_hole() {
    let (sandbox, net, kept) = paid_long_ago();
    move_to_a_new_machine(&sandbox);
    let pruning = Arc::new(AtomicU64::new(kept));
    let pruned = Relay::new(api(&net, 0), "/v1", Fault::Pruning(pruning.clone()));
    let options = format!("--from bank --node {} --allow-pruned-references", pruned.url);
    let gateway = Gateway::start(&sandbox, &options);
    until("it is ready", || gateway.get("/readyz").0 == 200);
    pruning.store(u64::MAX, Ordering::Relaxed);
    shell(&sandbox, &format!("XDG_STATE_HOME=$PWD/other keyturn {}", transfer(&sandbox, "B")));
    wait_blocks(&net, 0, 45);
    refused(503, "pruned", gateway.pay(&dated(&sandbox, "B")));
    assert_eq!(gateway.get("/readyz").0, 503);
}

#[test]
fn a_node_that_is_down_stops_no_dated_account_whose_payments_another_has() {
    let (sandbox, net, kept) = paid_long_ago_on(open(Why::AnyoneReads, quick(1)));
    move_to_a_new_machine(&sandbox);
    let pruned = Relay::new(api(&net, 0), "/v1", Fault::PrunedBelow(kept - 1));
    let down = Relay::new(api(&net, 0), "/v1", Fault::Refuse(ErrorCode::Internal));
    let pay = |name| format!("{} --node {},{}", transfer(&sandbox, name), pruned.url, down.url);
    sandbox.ok(&pay("B"));
    sandbox.fails("reused", &pay("A"));
}

#[test]
fn a_gateway_that_is_stopped_in_an_outage_keeps_the_references_that_it_has_read() {
    let (sandbox, net) = with_dated_bank(40);
    let node = Relay::new(api(&net, 0), "/none", Fault::Hang);
    let gateway = Gateway::start(&sandbox, &format!("--from bank --node {}", node.url));
    until("it is ready", || gateway.get("/readyz").0 == 200);
    let height = ok(gateway.pay(&dated(&sandbox, "A")))["height"].as_u64().unwrap();
    until("it has read that", || gateway.metric("indexed_height") >= height);
    drop(node);
    gateway.stop();
    wait_blocks(&net, 0, 45);
    let pruned = Relay::new(api(&net, 0), "/v1", Fault::PrunedBelow(height + 1));
    sandbox.fails("reused", &format!("{} --node {}", transfer(&sandbox, "A"), pruned.url));
}

/// The account's state cannot tell that payment from one that another copy made just after its own.
#[test]
#[should_panic(expected = "it is stopped")]
fn known_limit_a_pruned_incoming_payment_stops_no_dated_account() {
    let (sandbox, net, _) = paid_long_ago();
    let incoming = sandbox.ok("transfer --from test:2 --to bank --amount 1")["height"].take();
    let pruned = Fault::PrunedBelow(incoming.as_u64().unwrap() + 1);
    let pruned = Relay::new(api(&net, 0), "/v1", pruned);
    let (status, _) = sandbox.run(&format!("{} --node {}", transfer(&sandbox, "B"), pruned.url));
    assert_eq!(status, 0, "it is stopped");
}
