//! A bank whose agent the issuer moves to another account.

use super::*;

/// Gives `bank0`'s agent to a new account, and starts the gateway of that.
fn move_alder(town: &Town) -> Bank {
    let sandbox = &town.sandbox;
    sandbox.ok("account new moved");
    sandbox.ok("account open moved --from test:0 --amount 9000");
    sandbox.ok("member add moved --agent BANKDE00 --move --from test:0");
    sandbox.ok("member key --from moved");
    let gateway = Gateway::start(sandbox, "--from moved --answer-within 600");
    Bank { gateway, cursor: Mutex::default() }
}

/// Sends `xml`, which `paid` accepts. It gives the answers of both.
fn offer(payer: &Bank, xml: &str, paid: &Bank) -> ((u16, Value), String) {
    std::thread::scope(|scope| {
        let sent = scope.spawn(|| payer.post(xml));
        let [message] = paid.receive();
        let (said, [_end]) = (paid.send(&answer(&message["id"], ACCEPT)), paid.receive());
        (sent.join().unwrap(), said)
    })
}

#[test]
fn a_moved_bank_finds_its_former_accounts_transactions_in_an_open_network() {
    let town = Town::of("--banks 2");
    let [alder, birch] = town.both();
    alder.transfer(&transfer(1), &birch, ACCEPT);
    alder.transfer(&transfer(2), &birch, DECLINE);
    let moved = move_alder(&town);
    let impatient = Gateway::start(&town.sandbox, "--from moved --answer-within 1");
    let resent = [1, 2].map(|it| first_outcome(post(&impatient, &transfer(it))));
    assert_eq!(resent, ["settled", "declined"]);
    assert_eq!(moved.transfer(&transfer(3), &birch, ACCEPT).1, "ACSC");
    assert_eq!((&*moved.send(&transfers(&[(4, "900")])), town.paid()), ("RJCT AM04", 2500));
}

#[test]
fn the_paid_bank_declines_a_moved_banks_resend_in_a_closed_network() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    alder.transfer(&transfer(1), &birch, ACCEPT);
    alder.transfer(&transfer(2), &birch, DECLINE);
    let moved = move_alder(&town);
    let (sent, said) = offer(&moved, &transfer(1), &birch);
    assert_eq!((&*said, &*first_outcome(sent)), ("RJCT AM05", "declined"));
    assert_eq!(moved.transfer(&transfer(2), &birch, ACCEPT).1, "RJCT AC04");
    assert_eq!(moved.transfer(&transfer(3), &birch, ACCEPT).1, "ACSC");

    // The former account keeps its statuses, and sends nothing more in that name.
    assert_eq!(alder.send(&transfer(1)), "ACSC");
    refused(400, "malformed", alder.post(&transfer(4)));
    assert_eq!(town.paid(), 2500);
}

#[test]
fn a_moved_bank_rejects_or_pays_nothing_that_no_bank_can_check_until_its_past_is_forgotten() {
    let town = Town::closed();
    town.sandbox.ok("member add test:5 --agent MUTEDEFF --from test:0");
    let moved = move_alder(&town);
    let (direct, too_much) =
        (transfer(1).replace("BANKDE01", "MUTEDEFF"), transfers(&[(2, "900")]));
    refused(400, "malformed", moved.post(&direct));
    for xml in [&too_much, &enquiry(&uetr(2))] {
        assert_eq!(first_outcome(moved.post(xml)), "rejected");
    }
    town.sandbox.ok("member forget BANKDE00 --from test:0");
    assert_eq!([&direct, &too_much].map(|it| moved.send(it)), ["ACSC", "RJCT AM04"]);
}

#[test]
fn a_transfer_that_is_open_at_a_move_is_paid_only_by_its_resend() {
    let town = Town::closed();
    let [alder, birch] = town.both();
    std::thread::scope(|scope| {
        scope.spawn(|| alder.post(&transfer(1)));
        let ([first], moved) = (birch.receive(), move_alder(&town));
        assert_eq!(moved.transfer(&transfer(1), &birch, ACCEPT).1, "ACSC");
        let accepted = birch.post(&answer(&first["id"], ACCEPT));
        birch.send(&answer(&first["id"], DECLINE));
        refused(400, "malformed", accepted);
    });
    assert_eq!(town.paid(), 1250);
}

#[test]
#[ignore = "needs release 0.5.0, in KEYTURN_RELEASE_0_5"]
#[should_panic(expected = "it is paid twice")]
fn known_limit_a_paid_bank_on_release_0_5_declines_a_moved_banks_resend() {
    let town = Town::closed();
    let birch = town.old_gateway(1);
    town.gateway(0, "").transfer(&transfer(1), &birch, ACCEPT);
    offer(&move_alder(&town), &transfer(1), &birch);
    assert_eq!(town.paid(), 1250, "it is paid twice");
}
