//! From protocol version 5, the chain refuses a repeat, and a wallet needs nothing but its keys.

use keyturn::commands::block_on;
use keyturn::localnet::Init;
use keyturn_api::{ErrorCode, LogProofs};
use keyturn_chain::{Action, Amount, LogReceipt, Outcome, ProofFile, Reason, Subject};
use keyturn_client::{Client, Paid, Payment, ReferenceText, Teller, Together, Wallet};
use serde_json::Value;

use super::sent_record::prune;
use super::{balance, shell, with_bank};
use crate::closure::{Why, open};
use crate::operators::api;
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, HISTORY, LOG, Relay};
use crate::support::{quick, wait_blocks};

const RENT: &str = "transfer --from bank --to test:1 --reference rent --amount";
const GET: &str = "receipt get --from bank --reference";

#[test]
fn a_node_that_has_pruned_everything_proves_each_first_outcome_to_a_wallet_of_bare_keys() {
    let (sandbox, net) =
        with_bank(&open(Why::AnyoneReads, Init { body_blocks: Some(1), ..short_window(1) }));
    let rent = sandbox.ok(&format!("{RENT} 990"));
    assert_eq!(rent["earlier"], false);
    assert_eq!(shell(&sandbox, "ls bank"), "account.json\nkeys\n");
    let dear = "transfer --from bank --to test:1 --reference dear --amount 5000";
    assert_eq!(sandbox.run(dear).1["reason"], "insufficient_funds");
    write_payments(&sandbox, 7);
    sandbox.ok("pay day.csv --from bank");
    wait_blocks(&net, 0, 45);
    prune(&sandbox, &net);
    shell(&sandbox, "mv bank used; mkdir bank; cp -a used/{account.json,keys} bank");
    sandbox.forget_anchors();

    let again = sandbox.ok(&format!("{RENT} 990"));
    let found = sandbox.ok(&format!("{GET} rent --to test:1 --amount 990"));
    for field in ["id", "height", "outcome", "amount", "receiver"] {
        assert_eq!((&again[field], &found[field]), (&rent[field], &rent[field]), "{field}");
    }
    assert_eq!((&again["earlier"], &found["complete"]), (&true.into(), &true.into()));
    sandbox.fails("conflict", &format!("{RENT} 1"));
    sandbox.fails("pruned", &format!("{GET} rent --to test:1 --amount 991"));
    sandbox.fails("pruned", &format!("{GET} never"));
    let (status, rejected) = sandbox.run(dear);
    assert_eq!((status, &rejected["earlier"]), (1, &true.into()), "{rejected}");

    // The balance covers only the two new rows.
    write_payments(&sandbox, 9);
    let unchecked = sandbox.run("pay day.csv --from bank").1;
    assert!(unchecked["settled"] == 7 && unchecked["stopped"].to_string().contains("pruned"));
    let day = sandbox.ok("pay day.csv --allow-duplicates --from bank");
    assert_eq!((&day["earlier"], &day["settled"]), (&7.into(), &9.into()));

    let repeat = async {
        let (client, wallet) =
            (Client::start(sandbox.light(&net)), Wallet::open(&sandbox.path("bank"))?);
        let receiver = rent["receiver"].as_str().unwrap().parse()?;
        let payments = [("rent", 990), ("dear", 1), ("new", 1)].map(|(text, amount)| {
            let reference = text.parse::<ReferenceText>().unwrap().reference();
            Payment::new(reference, Action::Pay { receiver, amount: Amount(amount) })
        });
        let teller = Teller::of_payer(&client, wallet.payer(client.light()).await?);
        Ok(teller.pay(&payments, Together::Alone.into()).await?)
    };
    let paid = block_on(repeat).unwrap();
    assert!(matches!(paid[..], [Paid::Before(_), Paid::Conflict(_), Paid::Now(_)]), "{paid:?}");
    assert_eq!(balance(&sandbox), 0);
}

#[test]
fn a_node_can_hide_an_entry_of_the_log_at_no_cost_to_the_payer_and_can_change_none() {
    let (sandbox, net) = with_bank(&quick(1));
    write_payments(&sandbox, 3);
    sandbox.ok("pay day.csv --from bank");
    let pruned = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    let hider = Relay::new(&pruned.url, LOG, Fault::empty_log());
    assert_eq!(sandbox.ok(&format!("pay day.csv --from bank --node {}", hider.url))["earlier"], 3);
    let lies: [fn(&mut Option<LogProofs>); 3] = [
        |it| {
            it.as_mut().unwrap().inclusions[0].1.entry.outcome =
                Outcome::Rejected(Reason::InsufficientFunds)
        },
        |it| {
            let inclusions = &mut it.as_mut().unwrap().inclusions;
            inclusions[0].1 = inclusions[1].1.clone()
        },
        |it| it.as_mut().unwrap().header.time_ms += 1,
    ];
    for lie in lies {
        let liar = Relay::new(&pruned.url, LOG, Fault::binary(lie));
        sandbox.fails("bad_answer", &format!("pay day.csv --from bank --node {}", liar.url));
    }
    assert_eq!(balance(&sandbox), 997);
}

#[test]
fn a_memo_is_part_of_its_payment_and_stays_text_wherever_it_shows() {
    let (sandbox, _net) = with_bank(&quick(1));
    let pay = "transfer --from test:0 --to bank --amount 5 --reference bill --memo";
    let paid = sandbox.ok(&format!("{pay} =1+1 --receipt proof"));
    sandbox.fails("conflict", &format!("{pay} other"));
    sandbox.fails("usage", &format!("{pay} {}", "é".repeat(71)));
    sandbox.ok("account follow bank --from 0 --cursor cursor --out lines --once");
    let followed: Value = serde_json::from_str(&shell(&sandbox, "tail -n 1 lines")).unwrap();
    let stated = sandbox.ok("account statement bank")["entries"][1].clone();
    for report in [paid, sandbox.ok("receipt verify proof"), followed, stated] {
        assert_eq!(report["memo"], "=1+1", "{report}");
    }
    sandbox.ok("account statement bank --csv statement.csv");
    assert!(shell(&sandbox, "cat statement.csv").contains(",'=1+1,"));
    let forged =
        r"keyturn transfer --from bank --to test:1 --amount 1 --again --memo $'x\namount 9'";
    assert_eq!(shell(&sandbox, forged).matches("\namount").count(), 1);
}

#[test]
fn an_entry_of_the_log_is_a_receipt_file_once_the_block_is_pruned() {
    let (sandbox, net) = with_bank(&quick(1));
    let (rent, dear) = (format!("{RENT} 7 --memo March"), RENT.replace("rent", "dear") + " 5000");
    let first = sandbox.ok(&rent);
    sandbox.run(&dear);
    let gone = Relay::new(api(&net, 0), "/v1/transfers/", Fault::Refuse(ErrorCode::Pruned));
    sandbox.ok(&format!("{rent} --receipt named --node {}", gone.url));
    sandbox.ok(&format!("{GET} rent --out bare --node {}", gone.url));
    sandbox.run(&format!("{GET} dear --to test:1 --amount 5000 --out dear --node {}", gone.url));

    let named =
        sandbox.ok("receipt verify named --from bank --reference rent --to test:1 --amount 7");
    let bare = sandbox.ok("receipt verify bare --from bank --reference rent");
    for field in ["id", "height", "outcome", "sender", "reference"] {
        assert_eq!((&named[field], &bare[field]), (&first[field], &first[field]), "{field}");
    }
    assert_eq!((&named["memo"], &named["time"]), (&"March".into(), &Value::Null));
    for wrong in ["named --amount 8", "bare --amount 7", "bare --from test:1", "bare --reference a"]
    {
        sandbox.fails("invalid", &format!("receipt verify {wrong}"));
    }
    assert_eq!(sandbox.run("receipt verify dear").0, 1);
    sandbox.ok("receipt verify dear --amount 5000 --allow-rejected");

    let whole = ProofFile::from_bytes(&std::fs::read(sandbox.path("dear")).unwrap()).unwrap();
    let forgeries: [fn(&mut LogReceipt); 3] = [
        |it| it.proof.entry.outcome = Outcome::Settled,
        |it| it.order.as_mut().unwrap().action = Action::Cancel,
        |it| it.header.time_ms += 1,
    ];
    for forge in forgeries {
        let mut file = whole.clone();
        let Subject::Logged(receipt) = &mut file.subject else { panic!("it has the block") };
        forge(receipt);
        std::fs::write(sandbox.path("forged"), file.to_bytes()).unwrap();
        sandbox.fails("invalid", "receipt verify forged --allow-rejected");
    }
}

#[test]
fn the_log_shows_a_payment_under_a_former_spelling_where_no_statement_does() {
    let (sandbox, net) = with_bank(&quick(1));
    let first = super::pay_quoted(&sandbox, "rent");
    let gone = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    for again in [format!("{RENT} 1"), format!("{GET} rent")] {
        assert_eq!(sandbox.ok(&format!("{again} --node {}", gone.url))["id"], first["id"]);
    }
    super::files_of_payments::write(&sandbox, "to,amount,reference\nTO,1,rent\n");
    assert_eq!(sandbox.ok(&format!("pay day.csv --from bank --node {}", gone.url))["earlier"], 1);
}

#[test]
fn one_node_cannot_hide_a_former_spelling_though_it_answers_first() {
    let (sandbox, net) = with_bank(&quick(1));
    let first = super::pay_quoted(&sandbox, "rent");
    let liar = Relay::new(api(&net, 0), crate::relay::LOG, Fault::empty_log());
    let far = Relay::new(api(&net, 0), "/v1/accounts", Fault::Thin);
    assert_eq!(sandbox.ok(&format!("{RENT} 1 --node {},{}", liar.url, far.url))["id"], first["id"]);
}

#[test]
fn a_network_that_began_at_version_5_is_asked_for_former_spellings_too() {
    let (sandbox, _net) = with_bank(&quick(1));
    let first = super::pay_quoted(&sandbox, "rent");
    assert_eq!(sandbox.ok(&format!("{RENT} 1"))["id"], first["id"]);
}

/// Nothing proves that the log lacks a reference.
#[test]
#[should_panic(expected = "it is paid again")]
fn known_limit_a_liar_beside_a_silent_node_does_not_hide_what_was_paid_in_quotes() {
    let (sandbox, net) = with_bank(&quick(1));
    super::pay_quoted(&sandbox, "rent");
    let [liar, silent] =
        [Fault::empty_log(), Fault::Hang].map(|it| Relay::new(api(&net, 0), LOG, it));
    sandbox.run(&format!("{RENT} 1 --timeout 120 --node {},{}", liar.url, silent.url));
    assert_eq!(balance(&sandbox), 999, "it is paid again");
}
