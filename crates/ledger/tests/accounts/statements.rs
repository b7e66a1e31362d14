use keyturn_chain::{
    Amount, Anchor, Entry, Height, Outcome, Reason, Rejection, Role, StatementPage,
};
use keyturn_crypto::Hash;

use crate::bank::{Bank, id, open, pay, signer};

/// Account 0 has entries at the heights 2, 4 and 5 of 6.
fn busy_bank() -> Bank {
    let mut bank = Bank::new(3);
    bank.idle(1);
    bank.commit(&[bank.transfer(0, 1, pay(1, 10)), bank.transfer(0, 2, pay(1, 500))]);
    bank.commit(&[bank.transfer(1, 1, pay(2, 1)), bank.transfer(1, 2, pay(0, 500))]);
    bank.commit(&[bank.transfer(1, 3, pay(0, 3)), bank.transfer(0, 3, pay(0, 7))]);
    let rekey = bank.transfer(0, 5, bank.rekey(0, 5, &signer(8)));
    bank.commit(&[bank.transfer(0, 4, open(&signer(7), 20)), rekey]);
    bank.idle(1);
    bank
}

/// The page of `who` through the height `last` that leaves out the first `skipped` entries.
fn page(bank: &Bank, who: u32, skipped: usize, last: usize) -> StatementPage {
    let blocks = bank.blocks[..last].iter();
    let entries =
        blocks.flat_map(|(header, body)| Entry::of_account(&id(who), header.height, body));
    let mut entries: Vec<_> = entries.collect();
    let hash_before =
        entries.drain(..skipped).fold(Hash::default(), |at, next| next.hash_after(&at));
    let (header, body) = bank.blocks[last - 1].clone();
    let at_tip = || Anchor::State(bank.state.prove_account(&id(who)).unwrap());
    let anchor = Anchor::in_body(&id(who), &body).unwrap_or_else(at_tip);
    StatementPage { hash_before, entries, anchor, header }
}

#[test]
fn a_statement_lists_each_part_that_the_account_took() {
    let page = page(&busy_bank(), 0, 0, 6);
    let proved = page.check(&id(0), Height(0), Height(99)).unwrap();
    let line = |entry: &Entry| (entry.role, entry.counterparty, entry.change(), entry.balance.0);
    let expected = [
        (Role::Payer, id(1), -10, 90),
        (Role::Payer, id(1), 0, 90),
        (Role::Receiver, id(1), 3, 93),
        (Role::Payer, id(0), -7, 86),
        (Role::Receiver, id(0), 7, 93),
        (Role::Opener, id(7), -20, 73),
        (Role::Rekeyer, id(0), 0, 73),
    ];
    assert_eq!(proved.entries.iter().map(line).collect::<Vec<_>>(), expected);
    assert_eq!(proved.entries[1].outcome, Outcome::Rejected(Reason::InsufficientFunds));
    assert_eq!(proved.through, Height(6));
}

#[test]
fn any_range_has_its_opening_and_closing_balances() {
    let bank = busy_bank();
    for (who, skipped, last, (from, to), expected) in [
        (0, 0, 2, (1, 1), (100, 0, 100)),
        (0, 0, 2, (1, 9), (100, 2, 90)),
        (0, 1, 4, (3, 3), (90, 0, 90)),
        (0, 1, 5, (3, 4), (90, 3, 93)),
        (0, 6, 6, (6, 6), (73, 0, 73)),
        (7, 0, 6, (1, 6), (0, 1, 20)),
    ] {
        let page = page(&bank, who, skipped, last);
        let proved = page.check(&id(who), Height(from), Height(to)).unwrap();
        let found = (proved.opening_balance.0, proved.entries.len(), proved.closing_balance.0);
        assert_eq!(found, expected, "heights {from} to {to}");
    }
}

#[test]
fn a_page_that_hides_or_alters_anything_is_refused() {
    let bank = busy_bank();
    let check = |page: &StatementPage| page.check(&id(0), Height(3), Height(6)).map(drop);
    let edits: [fn(&mut StatementPage); 6] = [
        |page| page.entries.truncate(page.entries.len() - 1),
        |page| page.entries.retain(|entry| entry.role != Role::Receiver),
        |page| page.entries.swap(1, 2),
        |page| page.entries[1].amount = Amount(4),
        |page| page.hash_before = Hash::default(),
        |page| (page.header.state, page.header.contents) = Default::default(),
    ];
    for last in [5, 6] {
        let honest = page(&bank, 0, 1, last);
        check(&honest).unwrap();
        for edit in edits {
            let mut page = honest.clone();
            edit(&mut page);
            assert!(check(&page).is_err());
        }
    }
    for (page, rule) in [
        (page(&bank, 0, 3, 6), "it does not reach back to the start of the range"),
        (page(&bank, 0, 7, 6), "it does not reach back to the start of the range"),
        (page(&bank, 0, 0, 2), "it ends before the range starts"),
        (page(&bank, 1, 0, 6), "it is of another account"),
    ] {
        assert_eq!(check(&page), Err(Rejection::StatementPage(rule)));
    }
}
