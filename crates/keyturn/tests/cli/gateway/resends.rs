//! The bank's secret, and what a resend gets at gateways of this release and of the one before.

use keyturn::localnet::free_ports;

use super::iso20022::{by_txid, message, met, post, start, statuses};
use super::{Gateway, ok, orders, refused};
use crate::operators::{activation, pass};
use crate::support::{Sandbox, at_version, quick, until};
use crate::wallets::{balance, with_bank};

const OPTIONS: &str = "--from bank --currency EUR --directory agents.csv";
const UETR: &str = "3f2b8c1e-7a45-4d09-9b6e-000000000001";

fn write_directory(sandbox: &Sandbox, agents: &[(&str, &str)]) {
    let row = |(agent, of): &(&str, &str)| {
        format!("{agent},{}\n", sandbox.ok(&format!("account show {of}"))["id"])
    };
    let rows = String::from_iter(agents.iter().map(row));
    std::fs::write(sandbox.path("agents.csv"), format!("agent,account\n{rows}")).unwrap();
}

fn release_0_4_1(sandbox: &Sandbox) -> Gateway {
    let mut command = sandbox.command(&std::env::var("KEYTURN_RELEASE_0_4").unwrap());
    command.env("KEYTURN_NETWORK", "net/network.json").arg("gateway").args(OPTIONS.split(' '));
    Gateway::run(sandbox, command, free_ports(1).unwrap())
}

#[test]
fn a_gateway_makes_no_secret_and_takes_no_message_until_it_has_one() {
    let (sandbox, _net) = with_bank(&quick(1));
    write_directory(&sandbox, &[("BBBBFRPP", "test:1")]);
    let (gateway, text) = (Gateway::start(&sandbox, OPTIONS), message(&[(1, "1")]));
    refused(503, "missing_key", post(&gateway, &text));
    ok(gateway.pay(&orders(&sandbox)("rent", 1)));
    assert_eq!(sandbox.ok("member key --from bank --no-publish")["made"], true);
    until("it has read the file", || post(&gateway, &text).0 == 200);
    assert_eq!(balance(&sandbox), 899);

    let copies = [(); 2].map(|()| Gateway::start(&sandbox, &OPTIONS.replace("bank", "test:0")));
    assert_eq!(copies.each_ref().map(|it| statuses(it, &text)), ["ACSC"; 2]);
}

#[test]
fn only_the_same_transaction_under_the_same_secret_gets_the_first_ones_status() {
    let (sandbox, _net) = with_bank(&quick(1));
    let gateway = start(&sandbox, "BBBBFRPP", "test:1");
    // It reads the file before it serves.
    gateway.read("/v1/account");
    std::fs::remove_file(sandbox.path("bank/member.secret")).unwrap();
    let stranger = start(&sandbox, "BBBBFRPP", "test:1");
    for text in [message(&[(1, "1")]), by_txid()] {
        assert_eq!(statuses(&gateway, &text), "ACSC");
        assert_eq!(met(&gateway, &text.replace("Café Bleu", "Cy Fox")), "settled");
        assert_eq!(met(&stranger, &text), "settled");
        assert_eq!(statuses(&gateway, &text.replace("MSG-1", "MSG-2")), "ACSC");
    }
    ok(gateway.pay(&orders(&sandbox)(&UETR.replace("0001", "0002"), 100)));
    assert_eq!(met(&gateway, &message(&[(2, "1")])), "settled");
    assert_eq!(statuses(&gateway, &message(&[(2, "2")])), "RJCT AM05");
    assert_eq!(balance(&sandbox), 700);
}

#[test]
fn a_message_with_no_creditor_or_from_another_bank_is_refused_unless_it_has_an_outcome() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (unlisted, text) = (start(&sandbox, "BBBBFRPP", "test:1"), message(&[(1, "1")]));
    write_directory(&sandbox, &[("BBBBFRPP", "test:1"), ("AAAADEFF", "bank")]);
    let (gateway, foreign) =
        (Gateway::start(&sandbox, OPTIONS), text.replace("AAAADEFF", "ZZZZUS33"));
    for faulty in [&text.replace("<Cdtr><Nm>Café Bleu</Nm></Cdtr>", ""), &foreign] {
        refused(400, "malformed", post(&gateway, faulty));
    }
    assert_eq!(balance(&sandbox), 1000);
    assert_eq!([&unlisted, &gateway].map(|it| statuses(it, &foreign)), ["ACSC"; 2]);
    assert_eq!(statuses(&gateway, &message(&[(2, "1")])), "ACSC");
}

#[test]
fn a_look_up_never_calls_a_payment_to_its_account_unpaid() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("account new dated --suite classical --dated");
    sandbox.ok("account open dated --from test:0 --amount 1");
    let transfer = |to, name| {
        sandbox.ok(&format!("transfer --from test:0 --to {to} --amount 1 --reference {name}-{to}"))
    };
    for account in ["bank", "dated"] {
        transfer(account, "before");
        let gateway = Gateway::start(&sandbox, &format!("--from {account}"));
        until("it has its index", || gateway.metric("indexed_height") > 0);
        transfer(account, "since");
        let queries = ["", if account == "dated" { "?created=2027-01-01T00:00:00Z" } else { "" }];
        for (name, query) in ["before", "since"].into_iter().flat_map(|it| queries.map(|q| (it, q)))
        {
            let path = format!("/v1/payments/{name}-{account}{query}");
            let answer = refused(404, "incoming", gateway.get(&path));
            assert!(!answer.to_string().contains("unpaid"), "{answer}");
        }
        let answer = refused(404, "unpaid", gateway.get("/v1/payments/never"));
        assert!(answer.to_string().contains("only the account's outgoing payments"), "{answer}");
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn beside_a_gateway_of_release_0_4_1_nothing_is_paid_twice_or_gets_a_wrong_status() {
    let (sandbox, _net) = with_bank(&at_version(6, quick(1)));
    let (new, order) = (start(&sandbox, "BBBBFRPP", "test:1"), orders(&sandbox));
    let old = release_0_4_1(&sandbox);
    let both = |number: u32| {
        let by_id = by_txid().replace("TX-1", &format!("TX-{number}"));
        [message(&[(number, "1")]), by_id].map(|it| it.replace(">1</Intr", ">0.1</Intr"))
    };
    for text in both(1).into_iter().chain(both(2).map(|it| it.replace("INV-1", "NOTPROVIDED"))) {
        assert_eq!([&old, &new].map(|it| statuses(it, &text)), ["ACSC"; 2]);
    }
    for text in both(3).into_iter().chain(both(4).map(|it| it.replace("INV-1", "NOTPROVIDED"))) {
        assert_eq!(statuses(&new, &text), "ACSC");
        for again in [text.clone(), text.replace("Café", "Bar"), text.replace("INV-1", "INV-2")] {
            assert_eq!(met(&old, &again), "settled");
        }
    }
    for agent in ["AAAADEFF", "aaaadeff", "AAAADEFFXXX"] {
        refused(409, "conflict", old.pay(&order(&format!("{agent}/TX-3"), 10)));
        let text = format!("{agent}/{agent}");
        let paid = ok(old.pay(&order(&text, 10)))["id"].take();
        assert_eq!(
            met(&new, &by_txid().replace("TX-1", agent).replace(">1</Intr", ">0.1</Intr")),
            "settled"
        );
        assert_eq!(ok(new.pay(&order(&text, 10)))["id"], paid);
    }
    assert_eq!(balance(&sandbox), 890);

    for text in (10..20).flat_map(both) {
        let answers = std::thread::scope(|scope| {
            [&old, &new].map(|it| scope.spawn(|| post(it, &text))).map(|it| it.join().unwrap())
        });
        assert!(answers[1].1.as_str().is_some_and(|it| it.contains("ACSC")), "{answers:?}");
        assert!(answers[0].0 == 409 || answers[0].1.to_string().contains("ACSC"), "{answers:?}");
    }
    assert_eq!(balance(&sandbox), 690);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn what_release_0_4_1_paid_on_version_5_is_not_paid_again_and_keeps_its_status_if_it_was_marked() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(5, quick(1)));
    sandbox.upgrade_commands();
    let (new, old) = (start(&sandbox, "BBBBFRPP", "test:1"), release_0_4_1(&sandbox));
    let (unmarked, marked) = (message(&[(1, "1")]), by_txid());
    assert_eq!([&unmarked, &marked].map(|it| statuses(&old, it)), ["ACSC"; 2]);
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 6"));
    assert_eq!(statuses(&new, &marked), "ACSC");
    assert_eq!(
        [unmarked, marked.replace("INV-1", "INV-2")].map(|it| met(&new, &it)),
        ["settled"; 2]
    );
    assert_eq!(balance(&sandbox), 800);
}
