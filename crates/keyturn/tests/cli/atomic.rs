//! Files and terms that settle whole or not at all.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_chain::{Action, Amount};
use keyturn_client::{Answer, Client, Payment, Wallet};
use keyturn_payments::terms::Terms;
use serde_json::Value;

use crate::closure::{Why, open};
use crate::operators::{activation, api, pass};
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, LOG, Relay};
use crate::support::{Sandbox, quick, wait_blocks};
use crate::wallets::sent_record::prune;
use crate::wallets::{balance, shell, with_bank};

fn texts(list: &Value, field: &str) -> Vec<String> {
    Vec::from_iter(
        list.as_array().unwrap().iter().map(|it| it[field].as_str().unwrap_or("").into()),
    )
}

#[test]
fn an_atomic_file_is_paid_once_and_never_in_part() {
    let (sandbox, _net) = with_bank(&quick(1));
    let pay = "pay day.csv --from bank --atomic";
    write_payments(&sandbox, 257);
    sandbox.fails("bad_input", pay);
    write_payments(&sandbox, 255);
    sandbox.ok("payment draft day.csv --from bank --atomic --out draft");
    assert_eq!(sandbox.ok("payment sign draft --from bank --out draft")["atomic"], true);
    assert_eq!([(); 2].map(|()| sandbox.ok(pay)["earlier"].take()), [0, 255]);
    assert_eq!(sandbox.ok("payment submit draft")["earlier"], 255);
    shell(&sandbox, r#"sed -i 's/"format": 4/"format": 2/' draft"#);
    sandbox.fails("bad_input", "payment submit draft");
    write_payments(&sandbox, 256);
    assert!(sandbox.run(pay).1["stopped"].to_string().contains("cannot settle with them"));
    assert_eq!(balance(&sandbox), 745);
}

/// Terms in which `bank` gets 5,000 from `test:1` and 7 from `test:2`, and pays `sum` to `test:3`.
fn draw(sandbox: &Sandbox, sum: u64, out: &str) {
    let [bank, one, two, three] = ["bank", "test:1", "test:2", "test:3"]
        .map(|it| sandbox.ok(&format!("account show {it}"))["id"].take());
    let rows = format!("from,to,amount\n{bank},{three},{sum}\n{one},{bank},5000\n{two},{bank},7\n");
    fs::write(sandbox.path("legs.csv"), rows).unwrap();
    sandbox.ok(&format!("terms draw legs.csv --name CYCLE --settler bank --out {out}"));
}

#[test]
fn holds_settle_once_and_only_under_the_terms_that_their_payers_saw() {
    let (sandbox, _net) = with_bank(&open(Why::TermsCheck, quick(1)));
    draw(&sandbox, 5005, "terms");
    draw(&sandbox, 1, "forged");
    sandbox.ok("terms hold terms --from test:1 --seconds 600");
    assert_eq!(texts(&sandbox.ok("terms check terms")["legs"], "state"), ["held", "missing", ""]);
    let early = sandbox.run("terms settle terms --from bank");
    sandbox.ok("terms hold terms --from test:2 --seconds 600");
    for (status, report) in [early, sandbox.run("terms settle forged --from bank --attempt 2")] {
        assert_eq!((status, texts(&report["unpaid"], "outcome")), (1, vec!["rejected".into(); 3]));
    }
    assert_eq!(sandbox.run("terms check forged").1["state"], "failed");
    assert_eq!(
        (sandbox.ok("terms check terms")["state"].take(), balance(&sandbox)),
        ("ready".into(), 1000)
    );

    sandbox.ok("terms settle terms --from bank --attempt 3 --draft draft");
    sandbox.ok("payment sign draft --from bank --offline --out draft");
    sandbox.ok("payment submit draft");
    assert_eq!(sandbox.ok("terms settle terms --from bank --attempt 3")["earlier"], 3);
    let again = sandbox.ok("terms settle terms --from bank --attempt 4");
    assert_eq!((&again["paid_now"], &again["state"]), (&"0".into(), &"settled".into()));
    assert_eq!(
        (sandbox.ok("terms check terms")["state"].take(), balance(&sandbox)),
        ("settled".into(), 1002)
    );
}

#[test]
fn changed_terms_under_a_settled_name_are_not_called_settled_and_pay_nothing() {
    let (sandbox, _net) = with_bank(&open(Why::TermsCheck, quick(1)));
    draw(&sandbox, 100, "terms");
    for payer in [1, 2] {
        sandbox.ok(&format!("terms hold terms --from test:{payer} --seconds 600"));
    }
    sandbox.ok("terms settle terms --from bank");
    // Without the first hold, the second has a reference that its payer has not used.
    for (file, lost_line) in [("shortened", 2), ("shifted", 3)] {
        shell(&sandbox, &format!("sed {lost_line}d legs.csv > fewer.csv"));
        sandbox.ok(&format!("terms draw fewer.csv --name CYCLE --settler bank --out {file}"));
    }
    sandbox.ok("terms hold shifted --from test:2 --seconds 600");
    for file in ["shortened", "shifted"] {
        for options in ["", "--attempt 2", "--attempt 9", "--attempt 2 --draft draft"] {
            sandbox.fails("conflict", &format!("terms settle {file} --from bank {options}"));
        }
        let (status, report) = sandbox.run(&format!("terms check {file}"));
        assert_eq!((status, &report["state"]), (1, &"conflict".into()));
    }
    assert_eq!(balance(&sandbox), 5907);
}

#[test]
fn a_node_that_hides_a_settlement_cannot_have_changed_terms_paid() {
    let (sandbox, net) = with_bank(&quick(1));
    draw(&sandbox, 100, "terms");
    shell(&sandbox, "sed 3d legs.csv > fewer.csv");
    sandbox.ok("terms draw fewer.csv --name CYCLE --settler bank --out shifted");
    for (file, payer) in [("terms", 1), ("terms", 2), ("shifted", 2)] {
        sandbox.ok(&format!("terms hold {file} --from test:{payer} --seconds 600"));
    }
    sandbox.ok("terms settle terms --from bank");
    let hider = Relay::new(api(&net, 0), LOG, Fault::empty_log());
    for attempt in [1, 2, 0] {
        let options = format!("--attempt {attempt} --node {}", hider.url);
        let (status, said) = sandbox.run(&format!("terms settle shifted --from bank {options}"));
        assert_eq!((status, balance(&sandbox)), (1, 5907), "{said}");
    }
}

#[test]
fn joint_accounts_hold_and_settle_terms_by_drafts() {
    let (sandbox, _net) = with_bank(&open(Why::TermsCheck, quick(1)));
    for holder in ["ann", "bob"] {
        sandbox.ok(&format!("account new {holder} --suite classical"));
    }
    let [payer, house] = [("payer", ""), ("house", "--dated")].map(|(name, kind)| {
        sandbox.ok(&format!("account new {name} {kind} --threshold 2 --holder ann bob"));
        sandbox.ok(&format!("account open {name} --from test:0 --amount 9"))["receiver"].take()
    });
    let bank = sandbox.ok("account show bank")["id"].take();
    let rows = format!("from,to,amount\n{payer},{house},9\n{house},{bank},18\n");
    fs::write(sandbox.path("legs.csv"), rows).unwrap();
    sandbox.ok("terms draw legs.csv --name CYCLE --settler house --out terms");
    for order in ["hold terms --from payer --seconds 600", "settle terms --from house"] {
        sandbox.ok(&format!("terms {order} --draft draft"));
        sandbox.ok("payment sign draft --from ann --out draft");
        sandbox.ok("payment sign draft --from bob --offline --out draft");
        sandbox.ok("payment submit draft");
    }
    assert_eq!(sandbox.ok("terms check terms")["state"], "settled");
    assert_eq!(balance(&sandbox), 1018);
}

#[test]
fn a_dated_settler_withdraws_a_drafted_attempt_and_sends_the_next() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("account new house --dated");
    sandbox.ok("account open house --from test:0 --amount 9");
    draw(&sandbox, 100, "terms");
    sandbox.ok("terms draw legs.csv --name CYCLE --settler house --out dated");
    for payer in ["bank", "test:1", "test:2"] {
        sandbox.ok(&format!("terms hold dated --from {payer} --seconds 600"));
    }
    sandbox.ok("terms settle dated --from house --draft draft");
    sandbox.speak_for("house");
    sandbox.ok("payment cancel draft --out withdrawal");
    sandbox.ok("payment sign withdrawal --from house --out withdrawal");
    sandbox.ok("payment submit withdrawal");
    assert_eq!(sandbox.ok("terms settle dated --from house --attempt 2")["state"], "settled");
}

#[test]
fn a_check_at_pruned_nodes_says_what_the_state_proves_and_no_more() {
    let (sandbox, net) =
        with_bank(&open(Why::TermsCheck, Init { body_blocks: Some(1), ..short_window(1) }));
    let [a, b, c] = ["alder", "birch", "cedar"].map(|name| {
        sandbox.ok(&format!("account new {name} --suite classical"));
        let mut opened = sandbox.ok(&format!("account open {name} --from bank --amount 100"));
        sandbox.ok(&format!("transfer --from {name} --to bank --amount 1 --again"));
        opened["receiver"].take()
    });
    let bank = sandbox.ok("account show bank")["id"].take();
    for (name, payers) in
        [("DEFAULT", &[&a, &b][..]), ("LAPSED", &[&a, &c]), ("BUSY", &[&b, &a]), ("SETTLED", &[&c])]
    {
        let legs = String::from_iter(payers.iter().map(|it| format!("{it},{bank},7\n")));
        fs::write(sandbox.path("legs.csv"), format!("from,to,amount\n{legs}")).unwrap();
        sandbox.ok(&format!("terms draw legs.csv --name {name} --settler bank --out {name}"));
    }
    let hold = |terms: &str, payer: &str, seconds: u32| {
        sandbox.ok(&format!("terms hold {terms} --from {payer} --seconds {seconds}"));
    };
    hold("LAPSED", "cedar", 1);
    hold("SETTLED", "cedar", 300);
    sandbox.ok("terms settle SETTLED --from bank");
    wait_blocks(&net, 0, 60);
    prune(&sandbox, &net);
    let check = |words: &str| {
        let (_, report) = sandbox.run(&format!("terms check {words}"));
        let whole = report["state"].as_str().unwrap_or_else(|| panic!("{report}"));
        format!("{whole}: {}", texts(&report["legs"], "state").join(" "))
    };
    // Only an open hold proves that these nodes hide no settlement.
    assert_eq!(check("DEFAULT"), "unproved: unproved unproved");
    hold("DEFAULT", "alder", 300);
    assert_eq!(check("DEFAULT"), "waiting: held missing");
    hold("LAPSED", "alder", 300);
    assert_eq!(check("LAPSED"), "failed: held ended");
    // Alder's other holds could be one that the nodes hide.
    hold("BUSY", "birch", 300);
    assert_eq!(check("BUSY"), "unproved: held unproved");

    assert_eq!(check("SETTLED"), "settled: accepted");
    let hider = Relay::new(api(&net, 0), LOG, Fault::empty_log());
    assert_eq!(check(&format!("SETTLED --node {}", hider.url)), "unproved: unproved");
}

#[test]
fn terms_whose_payers_are_all_dated_settle_once() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("account new dated --dated");
    sandbox.ok("account open dated --from test:0 --amount 9");
    let [bank, dated] =
        ["bank", "dated"].map(|it| sandbox.ok(&format!("account show {it}"))["id"].take());
    fs::write(sandbox.path("legs.csv"), format!("from,to,amount\n{dated},{bank},1\n")).unwrap();
    sandbox.ok("terms draw legs.csv --name CYCLE --settler bank --out terms");
    sandbox.ok("terms hold terms --from dated --seconds 600");
    sandbox.ok("terms settle terms --from bank");
    assert_eq!(sandbox.ok("terms hold terms --from dated --seconds 600")["state"], "accepted");
    assert_eq!(sandbox.run("terms settle terms --from bank --attempt 2").1["state"], "settled");
    assert_eq!(balance(&sandbox), 1001);
}

#[test]
fn a_dated_payment_under_the_reference_of_a_hold_leaves_that_hold_missing() {
    let (sandbox, _net) = with_bank(&open(Why::TermsCheck, quick(1)));
    sandbox.ok("account new dated --dated");
    let dated = sandbox.ok("account open dated --from test:0 --amount 9")["receiver"].take();
    let bank = sandbox.ok("account show bank")["id"].take();
    fs::write(sandbox.path("legs.csv"), format!("from,to,amount\n{dated},{bank},1\n")).unwrap();
    sandbox.ok("terms draw legs.csv --name CYCLE --settler bank --out terms");
    let name = format!("--reference CYCLE/1 --created {:.0}", jiff::Timestamp::now());
    sandbox.ok(&format!("transfer --from dated --to bank --amount 2 {name}"));
    assert_eq!(sandbox.run("terms check terms").1["state"], "waiting");
}

#[test]
fn terms_are_not_ready_while_a_party_is_suspended_or_their_settler_lacks_money() {
    let (sandbox, net) = with_bank(&open(Why::TermsCheck, quick(1)));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--asset EUR --decimals 2 --issuer test:0"));
    draw(&sandbox, 6008, "terms");
    for payer in [1, 2] {
        sandbox.ok(&format!("terms hold terms --from test:{payer} --seconds 600"));
    }
    let blocked = |legs: [&str; 3]| {
        let (status, report) = sandbox.run("terms check terms");
        assert_eq!((status, &report["state"]), (1, &"blocked".into()));
        assert_eq!(texts(&report["legs"], "state"), legs);
    };
    blocked(["held", "held", "unfunded"]);
    sandbox.ok("transfer --from test:0 --to bank --amount 1");
    sandbox.ok("account suspend test:2 --from test:0 --only credits");
    assert_eq!(sandbox.ok("terms check terms")["state"], "ready");
    sandbox.ok("account suspend test:1 --from test:0 --only debits");
    sandbox.ok("account suspend test:3 --from test:0 --only credits");
    blocked(["suspended", "held", "suspended"]);
}

#[test]
fn a_failed_settlement_names_its_cause_however_late_that_leg_comes() {
    let (sandbox, _net) = with_bank(&quick(1));
    let id = |name: &str| sandbox.ok(&format!("account show {name}"))["id"].take();
    let bank = id("bank");
    let legs = (1..=22).map(|debtor| format!("{},{bank},7\n", id(&format!("test:{debtor}"))));
    fs::write(sandbox.path("legs.csv"), format!("from,to,amount\n{}", String::from_iter(legs)))
        .unwrap();
    sandbox.ok("terms draw legs.csv --name CYCLE --settler bank --out terms");
    for debtor in 1..22 {
        sandbox.ok(&format!("terms hold terms --from test:{debtor} --seconds 3600"));
    }
    let said = shell(&sandbox, "keyturn terms settle terms --from bank || true");
    assert!(said.contains("line 22: rejected: no such hold is open\n21 other lines"), "{said}");
}

/// Sends `payments` of the bank as one atomic bulk, as a settler's own program could.
fn send_unchecked(sandbox: &Sandbox, net: &Localnet, payments: &[Payment]) {
    let send = async {
        let (light, wallet) = (sandbox.light(net), Wallet::open(&sandbox.path("bank"))?);
        let payer = wallet.payer(&light).await?;
        let order = Payment::atomic_order(payments, wallet.id, light.last_valid(light.height()));
        let transfer = payer.sign(light.network(), Vec::from_iter(order)).await?.remove(0);
        Ok(Client::start(light).submit_bulk(transfer, None)[0].answer().await)
    };
    let answer = block_on(send).unwrap();
    assert!(matches!(&answer, Answer::Committed(it) if !it.outcome.is_rejected()), "{answer:?}");
}

#[test]
fn terms_are_judged_by_their_holds_if_their_settler_has_used_up_their_name() {
    let (sandbox, net) = with_bank(&open(Why::TermsCheck, quick(1)));
    draw(&sandbox, 5, "terms");
    for payer in ["test:1", "test:2"] {
        sandbox.ok(&format!("terms hold terms --from {payer} --seconds 600"));
    }
    let terms = Terms::read(&sandbox.path("terms"), sandbox.light(&net).network()).unwrap();
    let mut decoy = terms.bulk(1).payments.pop().unwrap();
    decoy.action = Action::Pay { receiver: terms.settler(), amount: Amount(1) };
    send_unchecked(&sandbox, &net, &[decoy]);
    let said = shell(&sandbox, "! keyturn terms check terms");
    assert!(said.contains(": held") && said.contains("can still settle"), "{said}");
    send_unchecked(&sandbox, &net, &terms.bulk(2).payments);
    assert_eq!(sandbox.ok("terms check terms")["state"], "settled");
}

/// The chain does not know which references belong to terms, and no other can be derived for a leg.
#[test]
#[should_panic(expected = "the terms are stopped")]
fn known_limit_terms_survive_another_order_under_a_legs_reference() {
    let (sandbox, _net) = with_bank(&open(Why::TermsCheck, quick(1)));
    draw(&sandbox, 5, "terms");
    sandbox.run("transfer --from test:1 --to bank --amount 1 --reference CYCLE/1");
    assert_eq!(sandbox.run("terms check terms").1["state"], "waiting", "the terms are stopped");
}
