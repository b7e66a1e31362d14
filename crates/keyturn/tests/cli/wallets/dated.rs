//! A dated account's payment is named by its reference and its creation time.

use keyturn_api::ErrorCode;
use keyturn_chain::format_time;

use super::files_of_payments::write;
use super::{balance, shell};
use crate::operators::api;
use crate::paying::short_window;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, wait_blocks};

#[test]
fn a_repeat_below_the_floor_gets_its_first_outcome_and_only_a_statement_shows_too_old() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&short_window(1));
    sandbox.ok("account new bank --suite classical --dated");
    let opened =
        sandbox.ok("account open bank --from test:0 --amount 1000")["time"].as_u64().unwrap();
    assert_eq!(sandbox.ok("account show bank")["kind"], "dated");
    let created = format!("--to test:1 --created {}", format_time(opened));
    let pay = |name: &str, amount: u64| {
        format!("transfer --from bank {created} --reference {name} --amount {amount}")
    };
    sandbox.fails("bad_input", "transfer --from bank --to test:1 --amount 1 --again");
    sandbox.fails("bad_input", &format!("transfer --from test:0 {created} --amount 1"));
    let rent = sandbox.ok(&pay("rent", 1));
    assert_eq!((&rent["created"], &rent["earlier"]), (&opened.into(), &false.into()));
    sandbox.ok(&format!("payment draft --from bank {created} --amount 1 --again --out draft"));
    sandbox.ok("payment sign draft --from bank --offline --out draft");

    for blocks in [0, 45] {
        wait_blocks(&net, 0, blocks);
        let again = sandbox.ok(&pay("rent", 1));
        assert_eq!((&again["id"], &again["earlier"]), (&rent["id"], &true.into()));
        sandbox.fails("conflict", &pay("rent", 2));
    }
    sandbox.fails("too_old", &pay("late", 1));
    let (status, submitted) = sandbox.run("payment submit draft");
    assert_eq!((status, &submitted["unpaid"][0]["outcome"]), (1, &"refused".into()), "{submitted}");
    let pruned =
        Relay::new(api(&net, 0), "statement|/references/", Fault::Refuse(ErrorCode::Pruned));
    let doubt = sandbox.fails("pruned", &format!("{} --node {}", pay("rent", 1), pruned.url));
    assert!(doubt.starts_with("its outcome is unknown"), "{doubt}");

    let now = format_time(sandbox.ok("account show bank")["time"].as_u64().unwrap());
    let next =
        format!("transfer --from bank --to test:1 --reference rent --amount 1 --created {now}");
    sandbox.fails("reused", &next);
    assert_eq!(sandbox.ok(&pay("rent", 1))["id"], rent["id"]);
    assert_eq!(balance(&sandbox), 999);
    sandbox.ok("account rekey bank --without-backup --suite hybrid");
}

#[test]
fn a_file_with_memos_and_creation_times_is_paid_once_and_so_are_its_results_and_its_draft() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    sandbox.ok("account new bank --suite classical --dated");
    let opened = sandbox.ok("account open bank --from test:0 --amount 1000")["time"].as_u64();
    let now = format_time(opened.unwrap());
    write(&sandbox, "reference,to,amount\nA,TO,1\n");
    assert!(sandbox.fails("bad_input", "pay day.csv --from bank").contains("`created`"));
    let rows =
        format!("reference,to,amount,created,memo\nA,TO,1,{now},=1+1\nB,TO,2,{now},'Café'\n");
    write(&sandbox, &rows);
    sandbox.ok("pay day.csv --from bank --public-memos --results out.csv");
    assert!(shell(&sandbox, "cat out.csv").contains(&format!(",'=1+1,{now},")));
    assert_eq!(sandbox.ok("pay out.csv --from bank")["earlier"], 2);

    write(&sandbox, &format!("{rows}C,TO,4,{now},rent\n"));
    assert_eq!(
        sandbox.ok("payment draft day.csv --public-memos --from bank --out draft")["rows"],
        1
    );
    sandbox.ok("payment sign draft --from bank --out draft");
    sandbox.ok("payment submit draft");
    let statement = sandbox.ok("account statement bank");
    let memos =
        statement["entries"].as_array().unwrap().iter().filter_map(|it| it["memo"].as_str());
    assert_eq!(Vec::from_iter(memos), ["=1+1", "'Café'", "rent"]);
    assert_eq!(balance(&sandbox), 993);
}

#[test]
fn load_opens_dated_accounts_and_pays_between_them() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(1));
    let load = "load --dated --accounts 10 --rate 40 --seconds 1 --bulk 4 --timeout 150";
    let summary = sandbox.ok(&format!("{load} --history rows"));
    assert!(summary["settled"] == summary["offered"] && summary["settled"] != 0, "{summary}");
    let rows = std::fs::read_to_string(sandbox.path("rows")).unwrap();
    let first: serde_json::Value = serde_json::from_str(rows.lines().next().unwrap()).unwrap();
    let sender = sandbox.observe(&format!("account show {}", first["from"].as_str().unwrap()));
    assert_eq!(sender["kind"], "dated");
}
