//! Accounts of several holders, and drafts that wait for them.

use keyturn::localnet::Localnet;

use super::{balance, shell, with_bank};
use crate::closure::{Why, open};
use crate::operators::{activation, pass};
use crate::paying::{short_window, write_payments};
use crate::signer::{succeed, with_new_token};
use crate::support::{Sandbox, quick, until, wait_blocks};

/// Runs `payment sign` on the file `draft` for each of `holders`, and says how many more must.
pub fn sign(sandbox: &Sandbox, holders: &str) -> u64 {
    let sign = |holder| sandbox.ok(&format!("payment sign draft --from {holder} --out draft"));
    Vec::from_iter(holders.split(' ').map(sign)).pop().unwrap()["lacking"].as_u64().unwrap()
}

/// The account `bank` belongs to any two of `ann`, `bob` and `cy`, and has kept its id.
pub fn with_board() -> (Sandbox, Localnet) {
    let (sandbox, net) = with_bank(&open(Why::NewHolder, short_window(1)));
    for (holder, suite) in [("ann", "hybrid"), ("bob", "lattice"), ("cy", "hybrid")] {
        sandbox.ok(&format!("account new {holder} --suite {suite}"));
    }
    sandbox.ok("account new board --threshold 2 --holder ann bob/account.json --holder cy");
    sandbox.ok("payment draft --from bank --new-keys board --out draft");
    sandbox.fails("missing_key", "payment sign draft --from bank --out draft");
    assert_eq!(sign(&sandbox, "cy ann"), 1);
    assert_eq!(sign(&sandbox, "bank"), 0);
    sandbox.ok("payment submit draft");
    assert_eq!(sandbox.ok("account show bank")["threshold"], 2);
    (sandbox, net)
}

#[test]
fn two_holders_pay_a_file_once_windows_after_its_draft_and_one_cannot() {
    let (sandbox, net) = with_board();
    let alone = sandbox.fails("missing_key", "transfer --from bank --to test:1 --amount 1 --again");
    assert!(alone.contains("several holders"), "{alone}");
    write_payments(&sandbox, 600);
    assert_eq!(sandbox.ok("payment draft day.csv --from bank --out draft")["long"], true);
    assert_eq!(sign(&sandbox, "bob bob"), 1);
    let too_few = sandbox.fails("too_few_signatures", "payment submit draft");
    assert!(too_few.starts_with("1 of the 2 holders"), "{too_few}");
    sandbox.fails("missing_key", "payment sign draft --from bank --out draft");
    shell(&sandbox, r#"sed 's/"amount": "1"/"amount": "2"/' draft > altered"#);
    let altered = sandbox.fails("bad_input", "payment sign altered --from cy --out altered");
    assert!(altered.contains("was changed"), "{altered}");

    sandbox.ok("transfer --from test:0 --to bank --amount 5");
    wait_blocks(&net, 0, 45);
    assert_eq!(sign(&sandbox, "cy"), 0);
    assert_eq!(sandbox.ok("payment submit draft")["settled"], 600);
    wait_blocks(&net, 0, 45);
    assert_eq!(sandbox.ok("payment submit draft")["earlier"], 600);
    assert_eq!(sandbox.ok("payment draft day.csv --from bank --out again")["earlier"], 600);
    assert_eq!(sandbox.ok("payment submit again")["rows"], 0);
    assert_eq!(balance(&sandbox), 405);
}

#[test]
fn two_holders_replace_the_third_and_a_signed_draft_then_pays_nothing() {
    let (sandbox, _net) = with_board();
    let draft = "payment draft --from bank --to test:1 --amount 7 --reference rent --out draft";
    sandbox.ok(draft);
    sign(&sandbox, "ann cy");
    shell(&sandbox, "mv draft early");

    sandbox.ok("account new dee");
    sandbox.ok("account new mended --threshold 2 --holder ann bob dee");
    sandbox.ok("payment draft --from bank --new-keys mended --out draft");
    assert_eq!(sign(&sandbox, "ann bob ann"), 0);
    sandbox.ok("payment submit draft");

    let (status, report) = sandbox.run("payment submit early");
    assert!(status == 1 && report["settled"] == 0, "{report}");
    sandbox.ok(draft);
    sandbox.fails("missing_key", "payment sign draft --from cy --out draft");
    sign(&sandbox, "ann dee");
    sandbox.ok("payment submit draft");
    assert_eq!(balance(&sandbox), 993);
}

#[test]
fn a_joint_account_is_opened_from_its_own_file_and_a_bad_one_is_not_written() {
    let (sandbox, _net) = with_bank(&quick(1));
    sandbox.ok("account new ann");
    for (holders, cause) in [
        ("1 --holder ann", "2 to 8"),
        ("3 --holder ann bank", "threshold"),
        ("2 --holder ann ann", "same key"),
    ] {
        let refusal =
            sandbox.fails("bad_input", &format!("account new pair --threshold {holders}"));
        assert!(refusal.contains(cause), "{refusal}");
    }
    let id = sandbox.ok("account new pair --threshold 2 --holder ann bank")["id"].clone();
    sandbox.ok("account open pair --from bank --amount 10");
    sandbox.speak_for_holder("ann", "pair");
    let direct = sandbox.fails("missing_key", "transfer --from pair --to bank --amount 1 --again");
    assert!(direct.contains("several holders"), "{direct}");
    sandbox.ok("payment draft --from pair --to bank --amount 4 --reference back --out draft");
    sign(&sandbox, "bank ann");
    sandbox.ok("payment submit draft");
    let shown = sandbox.ok("account show pair");
    assert_eq!((&shown["id"], &shown["balance"]), (&id, &"6".into()));
}

#[test]
fn a_holder_who_never_signed_a_payment_does_not_take_the_drafters_word_that_it_is_unpaid() {
    let (sandbox, net) = with_board();
    let draft = "payment draft --from bank --to test:1 --amount 7 --out draft --reference";
    sandbox.ok(&format!("{draft} rent"));
    shell(&sandbox, "cp draft first");
    sign(&sandbox, "ann bob");
    sandbox.ok("payment submit draft");
    wait_blocks(&net, 0, 45);

    sandbox.ok(&format!("{draft} other"));
    shell(&sandbox, "sed s/other/rent/ draft > again");
    sandbox.forget_anchors();
    let paid = sandbox.fails("exists", "payment sign again --from cy --out again");
    assert!(paid.contains("has used the reference"), "{paid}");
    shell(&sandbox, r#"sed 's/"threshold": 2/"threshold": 3/' draft > stricter"#);
    sandbox.fails("bad_input", "payment sign stricter --from cy --out stricter");
    sandbox.fails("exists", "payment sign first --from cy --out first");
    assert_eq!(sandbox.ok("payment sign draft --from cy --out draft")["checked"], true);
}

#[test]
fn a_draft_is_shown_whole_with_its_signers_unless_it_was_altered() {
    let (sandbox, _net) = with_board();
    write_payments(&sandbox, 30);
    sandbox.ok("payment draft day.csv --from bank --out draft");
    let ann = sandbox.ok("payment sign draft --from ann --out draft")["signed_by"][0].take();
    let shown = shell(&sandbox, "keyturn payment show draft");
    for part in [
        "invoice-29",
        "30 in all",
        ann.as_str().unwrap(),
        "1 more of the 3 holders",
        "blocks from its",
    ] {
        assert!(shown.contains(part), "{shown}");
    }
    shell(&sandbox, "sed -i s/invoice-29/invoice-30/ draft");
    assert!(sandbox.fails("bad_input", "payment show draft").contains("was changed"));
}

#[test]
fn holders_claim_a_frozen_account_together() {
    let (sandbox, net) = with_bank(&open(Why::JointClaim, quick(1)));
    for holder in ["ann", "bob", "cy"] {
        sandbox.ok(&format!("account new {holder}"));
    }
    sandbox.ok("account new board --threshold 2 --holder ann bob cy");
    sandbox.ok("account new weak --threshold 2 --holder ann bank");
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--classical-accounts frozen"));
    until("it is frozen", || sandbox.ok("account show bank")["frozen"] == true);
    assert_eq!(sandbox.ok("account show bank")["frozen_proved"], false);
    let draft = "payment draft --from bank --out draft --new-keys";
    sandbox.fails("frozen", &format!("{draft} board"));
    sandbox.fails("usage", "account replace bank --new-keys weak");

    shell(&sandbox, "keyturn account replace bank --new-keys board | tail -n 2 > grants.csv");
    let id =
        sandbox.ok("schedule propose --home net/node0 --grant-keys grants.csv")["proposal"].take();
    activation(&sandbox, &net, id.as_str().unwrap());
    sandbox.fails("bad_input", &format!("{draft} ann --grant-keys grants.csv"));
    sandbox.ok(&format!("{draft} board --grant-keys grants.csv"));
    sandbox.fails("missing_key", "payment sign draft --from bank --out draft");
    assert_eq!(sign(&sandbox, "cy cy"), 1);
    sandbox.fails("too_few_signatures", "payment submit draft");
    assert_eq!(sign(&sandbox, "ann"), 0);
    let claim = sandbox.ok("payment submit draft");
    assert_eq!(sandbox.ok("payment submit draft")["id"], claim["id"]);
    let shown = sandbox.ok("account show bank");
    assert_eq!((&shown["frozen"], &shown["frozen_proved"]), (&false.into(), &true.into()));
    sandbox.ok("payment draft --from bank --to test:1 --amount 9 --reference rent --out draft");
    sign(&sandbox, "bob cy");
    sandbox.ok("payment submit draft");
    assert_eq!(balance(&sandbox), 991);
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn holders_whose_keys_share_a_token_each_sign_only_for_themselves() {
    let (sandbox, _net) = with_bank(&quick(1));
    let (module, with_token) = with_new_token(&sandbox);
    let with_token = |words: &str| succeed(with_token(words));
    for holder in ["ann", "bob"] {
        with_token(&format!("account new {holder} --pkcs11 {module} --token test"));
    }
    sandbox.ok("account new board --threshold 2 --holder ann bob bank");
    sandbox.ok("account open board --from bank --amount 600");
    sandbox.speak_for_holder("bank", "board");
    write_payments(&sandbox, 600);
    sandbox.ok("payment draft day.csv --from board --out draft");
    with_token("payment sign draft --from ann --out draft");
    sandbox.fails("too_few_signatures", "payment submit draft");
    with_token("payment sign draft --from bob --out draft");
    assert_eq!(sandbox.ok("payment submit draft")["settled"], 600);
}
