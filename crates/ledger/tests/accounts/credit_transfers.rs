//! Messages, deadlines, and holds and their ends in dispatches.

use std::collections::BTreeSet;

use keyturn_chain::Outcome::{Declined, Delivered, Expired, Held, Rejected, Settled};
use keyturn_chain::Reason::*;
use keyturn_chain::control::{Change, Parameter};
use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{
    Action, Amount, Annex, Body, Capsule, Details, Dispatch, End, Entry, EnvelopeProof, Fact,
    Genesis, Header, Inclusion, Item, Life, LogFact, Memo, Message, Order, Part, Pledge, Purpose,
    ReasonCode, Reference, Role, Round, Transfer, Verdict, decode, encode,
};
use keyturn_crypto::{Hash, ProtocolVersion};
use keyturn_ledger::Admissibility::{Fit, Refused, Repeat};
use keyturn_ledger::{Mismatch, Refusal};

use crate::bank::{
    Bank, WINDOW, batch, created, dated_id, funded, genesis, id, open_dated, pay, reference, signer,
};
use crate::holds::{hold, pledge};
use crate::register::{key, lock, publish};

pub fn item(number: u32, action: Action, deadline: Option<u64>) -> Item {
    let ciphertext = matches!(action, Action::Message(_)).then(|| number.to_le_bytes().into());
    Item {
        reference: reference(number),
        details: Details::NONE,
        part: Part { action, deadline, ciphertext },
    }
}

pub fn message(receiver: u32, purpose: Purpose) -> Action {
    Action::Message(Message { receiver: id(receiver), commitment: Hash([7; 32]), purpose }.into())
}

pub fn credit(number: u32, receiver: u32, amount: u64, deadline: Option<u64>) -> Item {
    item(number, message(receiver, Purpose::Hold(Amount(amount))), deadline)
}

fn with_length(mut item: Item, bytes: usize) -> Item {
    item.part.ciphertext = Some(vec![1; bytes].into());
    item
}

fn code(text: &str) -> ReasonCode {
    text.parse().unwrap()
}

/// One for each receiver of a message among `items`, with the number of the key that `key_of` gives it.
pub fn capsules(items: &[Item], mut key_of: impl FnMut(u32) -> u32) -> Vec<Capsule> {
    let mut seen = BTreeSet::new();
    let capsule = |item: &Item| {
        let Action::Message(message) = &item.part.action else { return None };
        let who = seen
            .insert(message.receiver)
            .then(|| (0..).find(|who| id(*who) == message.receiver))??;
        Some(Capsule {
            key: key(key_of(who)).fingerprint(),
            encapsulation: vec![who as u8; 1120].into(),
        })
    };
    items.iter().filter_map(capsule).collect()
}

impl Bank {
    pub fn of_banks(count: u32) -> Self {
        Self::in_version(ProtocolVersion::V7, funded(count)).with_issuer().with_members(count)
    }

    /// The time of the block that is so many after the open one.
    pub fn time_in(&self, blocks: u64) -> u64 {
        self.state.time_ms() + 500 * (blocks + 1)
    }

    /// Its messages are sealed to their receivers' first keys.
    pub fn dispatch(&self, who: u32, items: &[Item]) -> Transfer {
        let last_valid = self.state.height() + WINDOW;
        let order =
            Order::dispatch(id(who), last_valid, items.to_vec(), capsules(items, |who| who));
        self.sign(order.unwrap(), &signer(who))
    }

    pub fn end(&self, pledge: Pledge, verdict: Verdict) -> Item {
        End { pledge, verdict }.order(self.state.height() + WINDOW).into()
    }

    fn entries(&self, who: u32) -> Vec<Entry> {
        Entry::of_account(&id(who), self.state.height(), self.last_body())
    }

    /// What any node can prove of `fact`, whatever it has pruned.
    pub fn prove(&self, fact: &Fact) -> Option<LogFact> {
        let (index, fact) =
            self.log.iter().enumerate().find_map(|(at, it)| Some((at, fact.as_in(it)?)))?;
        let path = Levels::new(merkle::leaves(&self.log)).path(index);
        let (entry, state) = (self.log[index], *self.state.summary());
        let inclusion = Inclusion { entry, index: index as u64, path, state };
        let proved: LogFact =
            decode(&encode(&LogFact { header: self.tip()?.clone(), inclusion, fact })).unwrap();
        proved.check().unwrap();
        Some(proved)
    }
}

#[test]
fn a_receiver_finds_each_message_by_its_statement_and_both_banks_prove_how_it_ended() {
    let mut bank = Bank::of_banks(3);
    let deadline = Some(bank.time_in(1));
    let tell = item(5, message(1, Purpose::Tell), None);
    let items =
        [credit(1, 1, 10, deadline), credit(2, 2, 20, deadline), credit(3, 1, 30, deadline), tell];
    assert_eq!(bank.commit(&[bank.dispatch(0, &items)]), [Held, Held, Held, Delivered]);

    let (body, header) = (bank.last_body(), bank.tip().unwrap());
    let inbox = bank.entries(1);
    let shown =
        Vec::from_iter(inbox.iter().map(|it| (it.role, it.position, it.annex.as_deref().copied())));
    let annex = Some(Annex::Message(Hash([7; 32])));
    assert_eq!(
        shown,
        [(Role::Creditor, 0, annex), (Role::Creditor, 2, annex), (Role::Told, 3, annex)]
    );
    assert_eq!(decode::<Vec<Entry>>(&encode(&inbox)).unwrap(), inbox);
    let mut lean = body.clone();
    lean.prune_witnesses();
    let proofs = EnvelopeProof::in_body(&lean, lean.contents(), |it| it.letter(2).is_some());
    let [mut proof] = decode::<Vec<EnvelopeProof>>(&encode(&proofs)).unwrap().try_into().unwrap();
    assert_eq!(proof.check(header), Ok(()));
    assert_eq!(
        Vec::from_iter(proof.envelope.letters.iter().map(|it| (it.0, it.1[0]))),
        [(0, 1), (2, 3), (3, 5)]
    );
    proof.envelope.letters.pop();
    assert!(proof.check(header).is_err());

    let pledges = [pledge(0, 1, 1, 10), pledge(0, 3, 1, 30), pledge(0, 2, 2, 20)];
    let ends = [
        bank.end(pledges[0].clone(), Verdict::Accept),
        bank.end(pledges[1].clone(), Verdict::Decline(code("AC04"))),
    ];
    let logged_before = bank.state.account(&id(1)).unwrap().profile().logged;
    assert_eq!(bank.commit(&[bank.dispatch(1, &ends)]), [Settled, Declined]);
    assert_eq!(bank.state.account(&id(1)).unwrap().profile().logged, logged_before);
    for who in [0, 1] {
        let annexes =
            Vec::from_iter(bank.entries(who).iter().map(|it| it.annex.as_deref().copied()));
        assert_eq!(annexes, [None, Some(Annex::Declined(code("AC04")))]);
    }
    assert_eq!((bank.commit(&[]), bank.commit(&[])), (vec![], vec![Expired]));
    assert_eq!([0, 1, 2].map(|who| bank.money(who)), [(90, 0), (110, 0), (100, 0)]);

    bank.idle(2 * WINDOW);
    let proofs = pledges.map(|pledge| bank.prove(&Fact::End(pledge)).unwrap());
    let ended =
        proofs.each_ref().map(|it| (it.inclusion.entry.outcome, it.inclusion.entry.reason_code()));
    assert_eq!(ended, [(Settled, code("")), (Declined, code("AC04")), (Expired, code(""))]);
    let larger = LogFact { fact: Fact::End(pledge(0, 1, 1, 11)), ..proofs[0].clone() };
    assert!(larger.check().is_err());
    let resent = bank.dispatch(0, &items).order.member(0);
    assert_eq!(bank.prove(&Fact::Order(resent)).unwrap().inclusion.entry.outcome, Held);
}

#[test]
fn a_resend_with_another_deadline_or_ciphertext_is_the_same_payment_whatever_became_of_the_key() {
    let mut bank = Bank::of_banks(2);
    let first = bank.dispatch(0, &[credit(1, 1, 10, None), item(2, pay(1, 5), Some(u64::MAX))]);
    let again = [with_length(credit(1, 1, 10, Some(0)), 99), item(2, pay(1, 5), None)];
    assert!(first.order.members().eq(bank.dispatch(0, &again).order.members()));
    assert_eq!(first.order.member(1), bank.order(0, 2, pay(1, 5)));
    assert_eq!(bank.commit(&[first, bank.dispatch(0, &again)]), [Held, Settled]);
    bank.run([(1, publish(9))]);
    for _ in 0..2 {
        assert!(matches!(bank.admit(&bank.dispatch(0, &again))[..], [Repeat(_), Repeat(_)]));
        bank.idle(2 * WINDOW);
    }
}

#[test]
fn an_order_is_late_by_its_own_blocks_time_and_a_late_acceptance_leaves_the_hold_open() {
    let mut bank = Bank::of_banks(2);
    let now = bank.time_in(0);
    let items = [
        item(1, pay(1, 1), Some(now - 1)),
        item(2, pay(1, 1), Some(now)),
        credit(3, 1, 10, Some(now + 499)),
    ];
    let transfers = [bank.dispatch(0, &items)];

    let batches = bank.state.pre_verify(&[batch(&transfers)]);
    let at = |clock_ms| bank.state.execute_trusting(Round(0), clock_ms, Hash::default(), &batches);
    for (from, to) in
        [0, now - 1, now, now + 1, now + 499, now + 500].into_iter().flat_map(|from| {
            [0, now - 1, now, now + 1, now + 499, now + 500, u64::MAX].map(|to| (from, to))
        })
    {
        let (retimed, fresh) = (bank.state.retime(at(from), to), at(to));
        assert_eq!(
            retimed.is_some(),
            at(from).body.transfers == fresh.body.transfers,
            "{from} to {to}"
        );
        assert!(
            retimed
                .is_none_or(|it| (it.state_root(), &it.body) == (fresh.state_root(), &fresh.body))
        );
    }

    assert_eq!(bank.commit(&transfers), [Rejected(Late), Settled, Held]);
    let held = transfers[0].order.member(2).id();
    let (ended, old) = (
        bank.end(pledge(0, 3, 1, 10), Verdict::Accept),
        Action::Accept(pledge(0, 3, 1, 10).into()),
    );
    let outcomes = bank.commit(&[bank.dispatch(1, &[ended]), bank.transfer(1, 1, old)]);
    assert_eq!((outcomes, bank.money(0)), (vec![Rejected(Late); 2], (89, 10)));
    assert_eq!(bank.entries(1)[0].role, Role::Answerer);
    assert_eq!(bank.state.prove_hold(&held).unwrap().hold.deadline, Some(now + 499));
    assert_eq!((bank.commit(&[]), bank.money(0)), (vec![Expired], (99, 0)));
    let expiry = bank.last_body().transfers[0].0.order.id();
    assert!((expiry.first_valid(WINDOW)..=expiry.last_valid()).contains(&bank.state.height()));
}

#[test]
fn nothing_is_delivered_to_a_replaced_key_and_a_late_message_is_rejected_all_the_same() {
    let mut bank = Bank::of_banks(4);
    bank.run([(1, publish(9)), (0, lock(2, true))]);
    let (soon, past) = (Some(bank.time_in(5)), Some(bank.state.time_ms() - 1));
    let items = [
        credit(1, 1, 1, soon),
        credit(2, 3, 1, soon),
        credit(3, 2, 1, soon),
        credit(4, 2, 1, past),
    ];
    let transfer = bank.dispatch(0, &items);
    let stale = Refused(Refusal::StaleMessageKey);
    assert_eq!(bank.admit(&transfer), [stale, Fit, stale, Fit]);
    assert_eq!(bank.commit(std::slice::from_ref(&transfer)), [Held, Rejected(Late)]);
    assert_eq!(bank.last_body().signed_transfers(), Some(vec![transfer]));

    let sealed_anew = Order::dispatch(
        id(0),
        bank.state.height() + 1,
        [items[0].clone()],
        capsules(&items[..1], |_| 9),
    );
    assert_eq!(bank.commit(&[bank.sign(sealed_anew.unwrap(), &signer(0))]), [Held]);
}

#[test]
fn a_malformed_or_oversized_message_or_end_is_refused_and_moves_nothing() {
    let mut bank = Bank::of_banks(2);
    let end = bank.end(pledge(1, 1, 0, 5), Verdict::Accept);
    let long =
        |transfer: Transfer| bank.sign(Order { life: Life::Long, ..transfer.order }, &signer(0));
    let longest = |number| with_length(credit(number, 1, 1, None), Dispatch::MAX_CIPHERTEXT_BYTES);
    let memo = Details { memo: Memo::new(b"paid").unwrap(), created: None };
    let with = |item| bank.dispatch(0, &[credit(1, 1, 1, None), item]);
    let cases = [
        (bank.transfer(0, 1, message(1, Purpose::Tell)), Refusal::UnsealedMessage),
        (with(with_length(credit(2, 1, 1, None), 0)), Refusal::MessageLength),
        (
            with(with_length(credit(2, 1, 1, None), Dispatch::MAX_CIPHERTEXT_BYTES + 1)),
            Refusal::MessageLength,
        ),
        (
            bank.dispatch(0, &[1, 2, 3, 4, 5, 6].map(longest)),
            Refusal::TooLarge(Transfer::MAX_BYTES),
        ),
        (long(with(end.clone())), Refusal::BadEnd),
        (with(Item { details: created(5), ..end.clone() }), Refusal::BadEnd),
        (with(Item { details: memo, ..end.clone() }), Refusal::MemoOnAnEnd),
        (
            bank.dispatch(0, &[Item { reference: reference(1), ..end.clone() }]),
            Refusal::ReferenceOfEnds,
        ),
        (
            bank.dispatch(0, &[Item { reference: end.reference, ..item(1, pay(1, 1), None) }]),
            Refusal::ReferenceOfEnds,
        ),
        (
            bank.dispatch(0, &[Item { details: created(5), ..credit(1, 1, 1, None) }]),
            Refusal::NotDated,
        ),
    ];
    for (transfer, refusal) in &cases {
        assert_eq!(bank.state.admit(transfer), Refused(*refusal));
    }
    assert_eq!(bank.commit(&cases.map(|(transfer, _)| transfer)), []);
}

#[test]
fn a_body_with_other_enclosures_than_its_senders_signed_fails_an_audit() {
    let mut bank = Bank::of_banks(2);
    let before = bank.clone();
    bank.commit(&[
        bank.dispatch(0, &[credit(1, 1, 10, Some(u64::MAX)), item(2, pay(1, 1), Some(u64::MAX))])
    ]);
    let forgeries: [fn(&mut Body); 5] = [
        |it| it.enclosures.envelopes[0].letters[0].1 = [9].into(),
        |it| it.enclosures.envelopes[0].letters.push((1, [9].into())),
        |it| it.enclosures.envelopes.push(it.enclosures.envelopes[0].clone()),
        |it| it.enclosures.envelopes.clear(),
        |it| it.enclosures.deadlines[1].1 -= 1,
    ];
    for forge in forgeries {
        let mut body = bank.last_body().clone();
        forge(&mut body);
        let header = Header { contents: body.contents().hash(), ..bank.tip().unwrap().clone() };
        let verdict =
            before.index.audit(&before.state, &header, before.state.prepare_audit(body).verify());
        assert!(
            matches!(verdict, Err(Mismatch::Listing | Mismatch::Dropped(0))),
            "{:?}",
            verdict.err()
        );
    }
}

#[test]
fn a_long_message_counts_as_its_kibibytes_and_no_limit_drops_an_end() {
    let mut bank = Bank::in_version(ProtocolVersion::V7, funded(2));
    bank.run([(1, publish(1))]);
    bank.enact(Change::Parameters(vec![
        Parameter::LastingPerSecond(6),
        Parameter::LastingPerAccount(5),
    ]));
    let items = [(1, 1024), (2, 3073), (3, 1)]
        .map(|(it, bytes)| with_length(credit(it, 1, 1, None), bytes));
    assert_eq!(bank.commit(&[bank.dispatch(0, &items)]), [Held, Held]);
    assert_eq!(bank.state.account(&id(0)).unwrap().profile().logged.count, 5);

    let payments = (1..=4).map(|number| item(number, pay(0, 1), None));
    let ends = [1, 2].map(|number| bank.end(pledge(0, number, 1, 1), Verdict::Accept));
    let logged = bank.log.len();
    assert_eq!(
        bank.commit(&[bank.dispatch(1, &Vec::from_iter(payments.chain(ends)))]),
        [Settled; 5]
    );
    assert_eq!(bank.log.len() - logged, 5, "a block may log 3 orders");
}

#[test]
fn only_a_lasting_holds_end_is_logged_and_only_from_version_7() {
    let mut bank = Bank::in_version(ProtocolVersion::V6, funded(2));
    bank.run([(0, open_dated(5, 50))]);
    let details = created(bank.state.time_ms());
    let dated = Order {
        sender: dated_id(5),
        details: details.clone(),
        ..bank.order(5, 3, hold(1, 1, 100))
    };
    let holds = [
        bank.transfer(0, 1, hold(1, 1, 100)),
        bank.transfer(0, 2, hold(1, 1, 100)),
        bank.sign(dated, &signer(5)),
    ];
    assert_eq!(bank.commit(&holds), [Held; 3]);
    let pledges = [
        pledge(0, 1, 1, 1),
        pledge(0, 2, 1, 1),
        Pledge { sender: dated_id(5), details, ..pledge(0, 3, 1, 1) },
    ];
    let accept = |at: usize| (1, Action::Accept(pledges[at].clone().into()));
    assert_eq!(bank.run([accept(0)]), [Settled]);
    bank.enact(Change::Version(ProtocolVersion::V7));
    assert_eq!(bank.run([accept(1), accept(2)]), [Settled; 2]);
    assert_eq!(pledges.map(|it| bank.prove(&Fact::End(it)).is_some()), [false, true, false]);
    let rebuilt =
        bank.blocks.iter().flat_map(|(header, body)| bank.state.logged_by(header.height, body));
    assert_eq!(Vec::from_iter(rebuilt), bank.log);
    assert!(bank.log.is_sorted_by(|a, b| a.rank() < b.rank()));
}

/// The block with the most outcomes and expiries, each as long as its sender can make it for the bytes
/// that it takes in a batch.
#[test]
fn a_block_expires_as_many_holds_as_it_may_make_and_its_body_stays_within_three_times_its_limit() {
    const BLOCK_BYTES: usize = 1 << 20;
    const OUTCOMES: u32 = BLOCK_BYTES as u32 / 128;
    const HOLDS: u32 = OUTCOMES / 4;
    let accounts = Vec::from_iter(
        funded(OUTCOMES + 2 * HOLDS + 1).into_iter().map(|it| (it.0, Amount(1 << 20))),
    );
    let (version, max_block_bytes) = (ProtocolVersion::V7, BLOCK_BYTES as u32);
    let mut bank = Bank::of(Genesis { version, max_block_bytes, ..genesis(&accounts) }, accounts);
    let memo = |bytes| Details { memo: Memo::new(&vec![b'x'; bytes]).unwrap(), created: None };
    let holding = |number: u32| {
        let who = OUTCOMES + 2 * number;
        let order = Order {
            details: memo(Memo::MAX_BYTES),
            ..bank.order(who, 1, hold((who + 1) % (OUTCOMES + 2 * HOLDS), 1, 1))
        };
        bank.sign(order, &signer(who))
    };
    let holds = Vec::from_iter((0..=HOLDS).map(holding));
    assert_eq!(bank.commit(&holds), vec![Held; HOLDS as usize]);

    let paying = |first: u32| {
        let one = |who| Item { details: memo(44), ..item(who, pay(who, 1), Some(u64::MAX)) };
        bank.dispatch(0, &Vec::from_iter((first..first + 256).map(one)))
    };
    let payments = Vec::from_iter((0..OUTCOMES).step_by(256).map(paying));
    assert!((BLOCK_BYTES * 7 / 8..=BLOCK_BYTES).contains(&encode(&payments).len()));
    let outcomes = bank.commit(&payments);
    assert_eq!(
        outcomes,
        [vec![Settled; OUTCOMES as usize], vec![Expired; HOLDS as usize]].concat()
    );
    assert!((5 * BLOCK_BYTES / 2..=3 * BLOCK_BYTES).contains(&encode(bank.last_body()).len()));
    assert_eq!(bank.commit(&holds), [Held], "the hold that found no room has kept its reference");
}

/// The journal has these figures.
#[test]
fn a_credit_transfer_in_a_full_dispatch_takes_few_bytes_beside_its_ciphertext() {
    const CIPHERTEXT: usize = 400;
    let mut bank = Bank::of_banks(2);
    bank.run([(0, Action::Issue { amount: Amount(256) })]);
    let deadline = Some(bank.time_in(9));
    let holds =
        Vec::from_iter((0..256).map(|it| with_length(credit(it, 1, 1, deadline), CIPHERTEXT)));
    let ends = Vec::from_iter((0..256).map(|it| bank.end(pledge(0, it, 1, 1), Verdict::Accept)));
    let transfers = [bank.dispatch(0, &holds), bank.dispatch(1, &ends)];
    assert_eq!(bank.commit(&transfers), [[Held; 256], [Settled; 256]].concat());
    let [signed, listed] =
        [encode(&transfers), encode(bank.last_body())].map(|it| it.len() / 256 - CIPHERTEXT);
    assert_eq!((signed, listed), (221, 322));
}

#[test]
fn returns_and_recalls_have_references_that_no_end_can_have() {
    let named = [
        Reference::of_return(id(0), reference(1), None, 1),
        Reference::of_return(id(0), reference(1), None, 2),
        Reference::of_return(id(1), reference(1), None, 1),
        Reference::of_return(id(0), reference(1), Some(0), 1),
        Reference::of_telling("camt.056", id(0), "1"),
        Reference::of_telling("camt.029", id(0), "1"),
        Reference::of_telling("camt.056", id(1), "1"),
    ];
    assert_eq!(BTreeSet::from(named).len(), named.len());
    assert!(!named.iter().any(Reference::is_for_ends));
}
