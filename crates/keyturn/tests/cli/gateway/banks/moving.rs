//! A bank whose agent the issuer moves to another account.

use super::*;

/// Gives the agent of a bank to the new account `name`.
fn move_agent(town: &Town, bank: usize, name: &str) {
    let sandbox = &town.sandbox;
    sandbox.ok(&format!("account new {name}"));
    sandbox.ok(&format!("account open {name} --from test:0 --amount 9000"));
    sandbox.ok(&format!("member add {name} --agent BANKDE0{bank} --move --from test:0"));
    sandbox.ok(&format!("member key --from {name}"));
}

/// A gateway of the account `moved`.
fn start(town: &Town, options: &str) -> Bank {
    let gateway = Gateway::start(&town.sandbox, &format!("--from moved {options}"));
    Bank { gateway, cursor: Mutex::default() }
}

/// Moves `bank0`. Its new gateway has the former account's pass.
fn move_alder(town: &Town) -> Bank {
    move_agent(town, 0, "moved");
    start(town, "--answer-within 600 --as moved --as net/bank0")
}

#[test]
fn a_moved_bank_finds_its_former_accounts_transactions_in_an_open_network() {
    let town = Town::of("--banks 2");
    let [alder, birch] = town.both();
    alder.transfer(&transfer(1), &birch, ACCEPT);
    alder.transfer(&transfer(2), &birch, DECLINE);
    move_agent(&town, 0, "moved");
    let [moved, impatient] = [600, 1].map(|it| start(&town, &format!("--answer-within {it}")));
    let resent = [1, 2].map(|it| first_outcome(impatient.post(&transfer(it))));
    assert_eq!(resent, ["settled", "declined"]);
    assert_eq!(moved.transfer(&transfer(3), &birch, ACCEPT).1, "ACSC");
    assert_eq!((&*moved.send(&transfers(&[(4, "900")])), town.paid()), ("RJCT AM04", 2500));
}

#[test]
fn a_moved_bank_finds_its_former_accounts_transactions_by_its_pass_in_a_closed_network() {
    let town = Town::closed();
    town.sandbox.ok("member add test:5 --agent MUTEDEFF --from test:0");
    let [alder, birch] = town.both();
    let (direct, too_much) =
        (transfer(3).replace("BANKDE01", "MUTEDEFF"), transfers(&[(4, "9000000")]));
    alder.transfer(&transfer(1), &birch, ACCEPT);
    alder.transfer(&transfer(2), &birch, DECLINE);
    assert_eq!([&direct, &too_much].map(|it| alder.send(it)), ["ACSC", "RJCT AM04"]);
    let moved = move_alder(&town);
    assert_eq!(moved.transfer(&transfer(5), &birch, ACCEPT).1, "ACSC");

    // Nothing that happens to the paid banks hides the first orders.
    town.sandbox.ok("member key --from test:5");
    move_agent(&town, 1, "other");
    let node = crate::operators::api(&town.net, 0);
    town.sandbox.ok(&format!("pass new --as net/bank0 --node {node} --days 1 --out former.pass"));
    let impatient = start(&town, "--answer-within 1 --as moved --as former.pass");
    let resent = [transfer(1), transfer(2), direct, too_much];
    let resent = resent.map(|it| first_outcome(impatient.post(&it)));
    assert_eq!(resent, ["settled", "declined", "settled", "rejected"]);

    // The former account keeps its statuses, and sends nothing more in that name.
    assert_eq!(alder.send(&transfer(1)), "ACSC");
    refused(400, "malformed", alder.post(&transfer(6)));
    assert_eq!(town.paid(), 2500);
}

#[test]
fn a_moved_bank_with_no_pass_of_its_former_account_sends_nothing_until_that_is_forgotten() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    alder.transfer(&transfer(1), &birch, ACCEPT);
    move_alder(&town).transfer(&transfer(2), &birch, ACCEPT);
    let (blind, too_much) = (start(&town, "--answer-within 1"), transfers(&[(4, "900")]));
    for xml in [&transfer(1), &transfer(3), &too_much] {
        let refusal = refused(400, "malformed", blind.post(xml));
        assert!(refusal["error"]["message"].as_str().unwrap().contains("--as"), "{refusal}");
    }
    assert_eq!(blind.send(&transfer(2)), "ACSC");
    town.sandbox.ok("member forget BANKDE00 --from test:0");
    assert_eq!((&*blind.send(&too_much), town.paid()), ("RJCT AM04", 2500));
}

#[test]
fn a_transfer_that_is_open_at_a_move_is_paid_by_neither_account() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    std::thread::scope(|scope| {
        let sent = scope.spawn(|| alder.send(&transfer(1)));
        let ([first], moved) = (birch.receive(), move_alder(&town));
        let (resent, accepted) =
            (moved.post(&transfer(1)), birch.post(&answer(&first["id"], ACCEPT)));
        birch.send(&answer(&first["id"], DECLINE));
        refused(400, "malformed", accepted);
        assert_eq!([first_outcome(resent), sent.join().unwrap()], ["held", "RJCT AC04"]);
        assert_eq!(first_outcome(moved.post(&transfer(1))), "declined");
    });
    assert_eq!(town.paid(), 0);
}

#[test]
fn a_transaction_with_two_ids_is_paid_only_by_the_account_to_which_one_has_moved() {
    let town = Town::closed();
    town.sandbox.ok("member add net/bank0 --agent USABA:021040078 --from test:0");
    let member =
        "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021040078</MmbId></ClrSysMmbId>";
    let both = |it| transfer(it).replace("BANKDE00</BICFI>", &format!("BANKDE00</BICFI>{member}"));
    let [alder, birch] = town.both();
    let moved = std::thread::scope(|scope| {
        let sent = scope.spawn(|| alder.send(&both(1)));
        let ([open], moved) = (birch.receive(), move_alder(&town));
        let accepted = birch.post(&answer(&open["id"], ACCEPT));
        birch.send(&answer(&open["id"], DECLINE));
        refused(400, "malformed", accepted);
        let [_end] = birch.receive();
        assert_eq!(sent.join().unwrap(), "RJCT AC04");
        moved
    });
    assert_eq!(moved.transfer(&both(2), &birch, ACCEPT).1, "ACSC");
    refused(400, "malformed", town.gateway(0, "--answer-within 1").post(&both(2)));
    assert_eq!(town.paid(), 1250);
}
