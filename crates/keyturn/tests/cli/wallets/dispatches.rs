//! A teller's messages, deadlines and ends of holds.

use std::sync::Arc;

use keyturn::commands::block_on;
use keyturn_api::ErrorCode;
use keyturn_chain::{
    AccountId, Action, Amount, Details, Message, Opener, Outcome, Pledge, Purpose, Reason,
    Reference, Verdict,
};
use keyturn_client::{Client, Form, Letter, Paid, PayOptions, Payment, Teller, Wallet};
use keyturn_crypto::{Hash, MemberSecret};
use keyturn_payments::period::now_ms;

use super::{balance, pay_one, with_bank};
use crate::support::{at_version, quick};

fn reference(number: u8) -> Reference {
    Reference([number; 16])
}

fn message(
    number: u8,
    (receiver, secret): (AccountId, &MemberSecret),
    purpose: Purpose,
) -> Payment {
    let message = Message { receiver, commitment: Hash([number; 32]), purpose };
    let letter = Letter { key: Arc::new(secret.message_key()), plaintext: [number; 2048].into() };
    let bare = Payment::new(reference(number), Action::Message(message.into()));
    Payment { letter: Some(letter), deadline: Some(now_ms() + 600_000), ..bare }
}

fn outcome(paid: &Paid) -> Outcome {
    let Paid::Now(record) = paid else { panic!("{paid:?}") };
    record.outcome
}

#[test]
fn a_teller_seals_holds_ends_them_and_knows_a_resend_in_either_form() {
    let (sandbox, net) = with_bank(&at_version(7, quick(1)));
    sandbox.ok("account new shop");
    sandbox.ok("account open shop --from test:0 --amount 0");
    sandbox.ok("member key --from shop");
    let [bank, shop] = ["bank", "shop"].map(|it| Wallet::open(&sandbox.path(it)).unwrap());
    let (sender, receiver, secret) = (bank.id, shop.id, shop.member_secret().unwrap().unwrap());
    let (to, hold) = ((receiver, &secret), Purpose::Hold(Amount(2)));
    block_on(async {
        let client = Client::start(sandbox.light(&net));
        let (bank, shop) = (Teller::open(&client, bank).await?, Teller::open(&client, shop).await?);
        // They are too long for one dispatch.
        let mut list = Vec::from_iter((0..100).map(|number| message(number, to, hold)));
        let direct = Action::Pay { receiver, amount: Amount(2) };
        list.extend([
            message(100, to, Purpose::Tell),
            Payment { deadline: Some(1), ..message(101, to, hold) },
            Payment::new(reference(102), direct.clone()),
            Payment::new(reference(103), Action::Cancel),
            message(104, (receiver, &MemberSecret::from_seed(&[1; 32])), hold),
        ]);
        let paid = bank.pay(&list, PayOptions::default()).await?;
        assert!(paid[..100].iter().all(|it| outcome(it) == Outcome::Held));
        let [late, cancelled] = [Reason::Late, Reason::Cancelled].map(Outcome::Rejected);
        let others = Vec::from_iter(paid[100..104].iter().map(outcome));
        assert_eq!(others, [Outcome::Delivered, late, Outcome::Settled, cancelled]);
        let Paid::Refused(stale) = &paid[104] else { panic!("{paid:?}") };
        assert_eq!(stale.api_code(), Some(ErrorCode::StaleMessageKey));
        assert_eq!(outcome(&pay_one(&bank, message(104, to, hold)).await?), Outcome::Held);

        let Paid::Now(first) = paid[0] else { unreachable!() };
        let body = sandbox.observer(&net).commits(first.height, true).next().await?.1.unwrap();
        let key = secret.opening_keys().next().unwrap();
        let mut opened = body.enclosures.envelopes.iter().filter_map(|it| {
            let opener =
                Opener::new((&key, &it.capsule), client.light().network(), sender, receiver);
            opener?.open(reference(0), Hash([0; 32]), &it.letters[0].1)
        });
        assert_eq!(opened.next(), Some(vec![0; 2048]));

        let as_hold = Form { action: list[0].action.clone(), details: Details::NONE };
        let as_direct = Form { action: direct.clone(), details: Details::NONE };
        let Paid::Now(settled) = paid[102] else { unreachable!() };
        for (resend, expected) in [
            (message(0, to, hold), Paid::Before(first)),
            (message(0, (receiver, &MemberSecret::from_seed(&[1; 32])), hold), Paid::Before(first)),
            (Payment::new(reference(0), direct.clone()), Paid::Conflict(first)),
            (
                Payment { other_forms: vec![as_hold], ..Payment::new(reference(0), direct) },
                Paid::Before(first),
            ),
            (
                Payment { other_forms: vec![as_direct], ..message(102, to, hold) },
                Paid::Before(settled),
            ),
        ] {
            assert_eq!(pay_one(&bank, resend).await?, expected);
        }

        let end = |number, verdict| {
            let (reference, amount) = (reference(number), Amount(2));
            Payment::end(
                Pledge { sender, reference, receiver, amount, details: Details::NONE },
                verdict,
            )
        };
        let decline = Verdict::Decline("AC04".parse().unwrap());
        let ends = (0..100).map(|it| end(it, if it < 60 { Verdict::Accept } else { decline }));
        let ended = shop.pay(&Vec::from_iter(ends), PayOptions::default()).await?;
        assert!(ended[..60].iter().all(|it| outcome(it) == Outcome::Settled));
        assert!(ended[60..].iter().all(|it| outcome(it) == Outcome::Declined));
        assert!(outcome(&pay_one(&shop, end(0, decline)).await?).is_rejected());
        Ok(())
    })
    .unwrap();
    assert_eq!(balance(&sandbox), 1000 - 2 * (60 + 1 + 1));
}
