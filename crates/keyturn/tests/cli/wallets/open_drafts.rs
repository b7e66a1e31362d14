//! From protocol version 5, a draft needs no history, and stays open until it is paid or withdrawn.

use keyturn_api::ErrorCode;

use super::{balance, edit_draft, with_bank};
use crate::operators::api;
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, quick, wait_blocks};

fn sign(sandbox: &Sandbox, file: &str, wallet: &str) -> serde_json::Value {
    sandbox.ok(&format!("payment sign {file} --from {wallet} --offline --out {file}"))
}

#[test]
fn several_drafts_are_open_at_once_with_no_history_and_pay_each_row_once() {
    let (sandbox, net) = with_bank(&short_window(1));
    let pruned = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    let ok = |command: &str| sandbox.ok(&format!("{command} --node {}", pruned.url));
    ok("transfer --from bank --to test:1 --amount 1 --again");
    for (file, rows) in [("few", 3), ("draft", 300)] {
        write_payments(&sandbox, rows);
        ok(&format!("payment draft day.csv --from bank --valid-hours 1 --out {file}"));
        assert_eq!(sign(&sandbox, file, "bank")["checked"], true);
    }
    assert!(edit_draft(&sandbox, |_| ())["history"].is_null());
    ok("transfer --from bank --to test:1 --amount 1 --again");
    assert_eq!(ok("payment submit few")["earlier"], 0);
    wait_blocks(&net, 0, 45);
    assert_eq!(ok("payment submit draft")["earlier"], 3);
    assert_eq!(sandbox.ok("payment submit draft")["earlier"], 300);
    assert_eq!(sandbox.ok("pay day.csv --from bank")["earlier"], 300);
    assert_eq!(ok("payment draft day.csv --from bank --out rest")["rows"], 0);
    assert_eq!(balance(&sandbox), 698);
}

#[test]
fn holders_withdraw_a_signed_draft_and_are_told_if_it_came_first() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    let holders = ["ann", "bob"];
    holders.iter().for_each(|it| _ = sandbox.ok(&format!("account new {it} --suite classical")));
    sandbox.ok("account new bank --threshold 2 --holder ann bob");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    sandbox.speak_for_holder("ann", "bank");
    let draft = "payment draft --from bank --to test:1 --amount 7 --memo March";
    for name in ["draft", "paid"] {
        sandbox.ok(&format!("{draft} --reference {name} --out {name}"));
        sandbox.ok(&format!("payment cancel {name} --out no-{name}"));
        for holder in holders {
            assert_eq!(sign(&sandbox, name, holder)["total"], "7");
            assert_eq!(sign(&sandbox, &format!("no-{name}"), holder)["action"], "cancel");
        }
    }
    for _ in 0..2 {
        assert_eq!(sandbox.ok("payment submit no-draft")["withdrawn"], 1);
    }
    let (status, late) = sandbox.run("payment submit draft");
    assert_eq!((status, &late["unpaid"][0]["outcome"]), (1, &"conflict".into()), "{late}");
    assert!(late.to_string().contains("cancelled"), "{late}");

    sandbox.ok("payment submit paid");
    let (status, late) = sandbox.run("payment submit no-paid");
    assert_eq!((status, &late["not_withdrawn"][0]["outcome"]), (1, &"settled".into()), "{late}");
    assert_eq!(sandbox.ok("receipt get --from bank --reference paid")["memo"], "March");
    assert_eq!(balance(&sandbox), 993);

    edit_draft(&sandbox, |draft| draft["format"] = 1.into());
    sandbox.fails("bad_input", "payment show draft");
}
