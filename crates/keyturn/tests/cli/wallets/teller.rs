//! Single payments that many callers make at once.

use std::time::UNIX_EPOCH;

use futures_util::future::join_all;
use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_api::{ErrorCode, JointProgress};
use keyturn_chain::{AccountId, Action, Amount, Memo, Outcome, Reason, Reference};
use keyturn_client::{
    Client, Error, Light, Options, Paid, Payment, ReferenceText, Teller, Together, Wallet,
};
use tokio::runtime::Builder;

use super::{balance, with_bank};
use crate::paying::short_window;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, version_4, wait_blocks};
use crate::wallets::pay_one;

fn shop(sandbox: &Sandbox) -> AccountId {
    sandbox.ok("account show test:1")["id"].as_str().unwrap().parse().unwrap()
}

fn payment(receiver: AccountId, number: u128, amount: u64) -> Payment {
    Payment::new(Reference(number.to_be_bytes()), Action::Pay { receiver, amount: Amount(amount) })
}

async fn teller(sandbox: &Sandbox, net: &Localnet, wallet: &str) -> Teller {
    let wallet = Wallet::open(&sandbox.path(wallet)).unwrap();
    Teller::open(&Client::start(sandbox.light(net)), wallet).await.unwrap()
}

fn light_of(net: &Localnet, relay: &Relay) -> Light {
    let (options, nodes) = (Options { anchors: None, ..Options::default() }, [relay.url.clone()]);
    Light::with_options(net.genesis().unwrap(), None, &nodes, options).unwrap()
}

fn is_settled_now(paid: &keyturn_client::Result<Paid>) -> bool {
    matches!(paid, Ok(Paid::Now(record)) if record.outcome == Outcome::Settled)
}

#[test]
fn two_tellers_pay_each_reference_once_in_few_bulks_and_agree_on_its_outcome() {
    let (sandbox, net) = with_bank(&quick(1));
    let shop = shop(&sandbox);
    block_on(async {
        let tellers = [teller(&sandbox, &net, "bank").await, teller(&sandbox, &net, "bank").await];
        let four_times =
            (0..2400).map(|it| pay_one(&tellers[it % 2], payment(shop, it as u128 / 4, 1)));
        for answers in join_all(four_times).await.chunks(4) {
            let record = |paid: &_| match paid {
                Ok(Paid::Now(record) | Paid::Before(record)) => *record,
                other => panic!("{other:?}"),
            };
            assert!(answers.iter().all(|it| record(it) == record(&answers[0])), "{answers:?}");
            assert!(!answers[2..].iter().any(is_settled_now), "{answers:?}");
        }
        assert!(tellers.iter().all(|it| it.counts().bulks < 100 && it.counts().waiting == 0));

        let mut unfit = payment(shop, 601, 1);
        unfit.details.created = Some(1);
        let to_nobody = payment(AccountId::default(), 602, 1);
        let mixed = [payment(shop, 600, 1), payment(shop, 600, 2), unfit, to_nobody];
        let mixed = mixed.into_iter().chain([payment(shop, 0, 1), payment(shop, 1, 2)]);
        let answers = join_all(mixed.map(|it| pay_one(&tellers[0], it))).await;
        let [Ok(Paid::Now(new)), Ok(Paid::Conflict(first)), Err(Error::Unfit(_)), rest @ ..] =
            &answers[..]
        else {
            panic!("{answers:?}")
        };
        let [Ok(Paid::Now(lost)), Ok(Paid::Before(_)), Ok(Paid::Conflict(_))] = rest else {
            panic!("{rest:?}")
        };
        assert_eq!((new, lost.outcome), (first, Outcome::Rejected(Reason::UnknownReceiver)));
        Ok(())
    })
    .unwrap();
    assert_eq!(balance(&sandbox), 399);
}

#[test]
fn concurrent_calls_of_a_teller_share_their_requests() {
    let (sandbox, net) = with_bank(&quick(1));
    let (shop, wallet) = (shop(&sandbox), Wallet::open(&sandbox.path("bank")).unwrap());
    let relay = Relay::new(&net.network.apis()[0], "none", Fault::Hang);
    block_on(async {
        let light = light_of(&net, &relay);
        let (payer, client) = (wallet.payer(&light).await?, Client::start(light));
        let teller = Teller::of_payer(&client, payer);
        let pay = |number| pay_one(&teller, payment(shop, number, 1));
        assert!(join_all((0..1000).map(pay)).await.iter().all(is_settled_now));
        Ok(())
    })
    .unwrap();
    assert!(relay.requests("/v1/accounts|/v1/transfers").len() < 100);
    assert_eq!(balance(&sandbox), 0);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_teller_goes_on_through_the_raise_both_migrations_a_rekey_and_the_death_of_a_node() {
    let (sandbox, net) = crate::wallets::with_old_bank(&version_4(quick(4)));
    let (shop, runtime) = (shop(&sandbox), tokio::runtime::Runtime::new().unwrap());
    super::pay_quoted(&sandbox, "rent");
    for number in 0..10 {
        let reference = payment(shop, number, 1).reference();
        sandbox.ok(&format!("transfer --from bank --to test:1 --amount 1 --reference {reference}"));
    }
    let teller = runtime.block_on(teller(&sandbox, &net, "bank"));
    let net = sandbox.upgrade(&net);
    let steps: [&dyn Fn(); 5] = [
        &|| (),
        &|| _ = sandbox.ok("localnet migrate --dir net --suite hybrid"),
        &|| _ = sandbox.ok("account rekey bank --without-backup --suite lattice"),
        &|| _ = sandbox.ok("localnet migrate --dir net --suite lattice"),
        &|| _ = net.kill(&[1]).unwrap(),
    ];
    for (number, step) in (0..).zip(steps) {
        step();
        // So many that it comes to hold its earlier references in memory.
        let own = (0..400)
            .map(|it| pay_one(&teller, payment(teller.account(), (number + 1) * 400 + it, 1)));
        assert!(runtime.block_on(join_all(own)).iter().all(is_settled_now), "{number}");
        let so_far = (0..10 * (number + 2)).map(|it| pay_one(&teller, payment(shop, it, 1)));
        let answers = runtime.block_on(join_all(so_far));
        let (old, new) = answers.split_at(answers.len() - 10);
        assert!(old.iter().all(|it| matches!(it, Ok(Paid::Before(_)))), "{number}: {old:?}");
        assert!(new.iter().all(is_settled_now), "{number}: {new:?}");

        let text: ReferenceText = "rent".parse().unwrap();
        let rent = Payment { name: text.into(), ..payment(shop, 0, 1) };
        let rent = runtime.block_on(pay_one(&teller, rent));
        assert!(matches!(rent, Ok(Paid::Before(_))), "{number}: {rent:?}");
    }
    assert_eq!(balance(&sandbox), 939);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_teller_that_has_not_heard_of_the_raise_still_pays_with_a_memo() {
    let (sandbox, net) = crate::wallets::with_old_bank(&version_4(quick(1)));
    let (shop, runtime) = (shop(&sandbox), Builder::new_current_thread().enable_all().build());
    // This runtime's tasks stand still between its calls, so the tellers hear nothing meanwhile.
    let runtime = runtime.unwrap();
    let relay = Relay::new(&net.network.apis()[0], "/v1/commits", Fault::Hang);
    let [single, atomic] = [(); 2].map(|()| {
        let wallet = Wallet::open(&sandbox.path("bank")).unwrap();
        let open = async { Teller::open(&Client::start(light_of(&net, &relay)), wallet).await };
        runtime.block_on(open).unwrap()
    });
    sandbox.raise(&net, 6);
    sandbox.upgrade_commands();
    let [first, second, third] = [0, 1, 2].map(|number| {
        let mut payment = payment(shop, number, 1);
        payment.details.memo = Memo::new(b"invoice 7").unwrap();
        payment
    });
    let list = [second, third];
    let (one, both) = runtime.block_on(async {
        tokio::join!(pay_one(&single, first), atomic.pay(&list, Together::Whole.into()))
    });
    assert!(is_settled_now(&one) && both.is_ok(), "{one:?} {both:?}");
    assert_eq!(balance(&sandbox), 997);
}

#[test]
fn a_dated_payment_that_is_old_early_or_has_a_rival_fails_only_itself() {
    let init = Init { window_blocks: Some(200), ..short_window(1) };
    let (sandbox, net) = with_bank(&init);
    sandbox.ok("account new instant --dated");
    sandbox.ok("account open instant --from bank --amount 100");
    let (shop, runtime) = (shop(&sandbox), tokio::runtime::Runtime::new().unwrap());
    let teller = runtime.block_on(teller(&sandbox, &net, "instant"));
    let now = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let pay = |payments: &[(u128, u64)]| {
        let pay = |&(number, created): &(u128, u64)| {
            let mut payment = payment(shop, number, 1);
            payment.details.created = Some(created);
            pay_one(&teller, payment)
        };
        runtime.block_on(join_all(payments.iter().map(pay)))
    };
    let then = now();
    let Ok(Paid::Now(first)) = pay(&[(0, then)]).remove(0) else { panic!("it is not paid") };
    // A new order now outlives the hold on that reference.
    wait_blocks(&net, 0, 70);
    let answers = pay(&[(0, now()), (1, now())]);
    let is_rival = matches!(answers[0], Ok(Paid::Refused(Error::Redated { .. })));
    assert!(is_rival && is_settled_now(&answers[1]), "{answers:?}");

    wait_blocks(&net, 0, 135);
    let answers = pay(&[(2, now()), (0, then), (3, then), (4, now() + 3_600_000)]);
    assert!(is_settled_now(&answers[0]), "{answers:?}");
    assert_eq!(answers[1..3], [Ok(Paid::Before(first)), Ok(Paid::Refused(Error::TooOld))]);
    let Ok(Paid::Refused(early)) = &answers[3] else { panic!("{answers:?}") };
    assert_eq!(early.api_code(), Some(ErrorCode::CreatedAhead));
    assert_eq!(sandbox.ok("account show instant")["balance"], "97");
}

#[test]
fn an_idle_teller_streams_no_certificates_and_still_pays_windows_later() {
    let (sandbox, net) = with_bank(&short_window(1));
    let (shop, wallet) = (shop(&sandbox), Wallet::open(&sandbox.path("bank")).unwrap());
    let relay = Relay::new(&net.network.apis()[0], "none", Fault::Hang);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let open = async { Teller::open(&Client::start(light_of(&net, &relay)), wallet).await };
    let teller = runtime.block_on(open).unwrap();
    let later = teller.light().height() + 45;
    crate::support::until("it has verified a later block", || teller.light().height() > later);
    assert!(is_settled_now(&runtime.block_on(pay_one(&teller, payment(shop, 0, 1)))));
    let streams = relay.requests("/v1/commits");
    assert!(streams.iter().all(|it| it.contains("certificates=false")), "{streams:?}");
}

#[test]
fn a_refusal_of_one_payment_is_not_given_to_the_others_of_its_bulk() {
    let (sandbox, net) = with_bank(&quick(1));
    let (shop, wallet) = (shop(&sandbox), Wallet::open(&sandbox.path("bank")).unwrap());
    let refusal = JointProgress::Failed(vec![(0, ErrorCode::CreatedAhead.because("it is early"))]);
    let refusal = keyturn_api::frames::frame(&refusal);
    let relay = Relay::new(
        &net.network.apis()[0],
        "/v1/transfers?",
        Fault::Times(3, Fault::Begin(refusal).into()),
    );
    let answers = block_on(async {
        let client = Client::start(light_of(&net, &relay));
        let payer = wallet.payer(client.light()).await?;
        let list = [0, 1].map(|number| payment(shop, number, 1));
        Ok(Teller::of_payer(&client, payer).pay(&list, Together::Alone.into()).await?)
    });
    let answers = answers.unwrap();
    assert!(matches!(answers[..], [Paid::Refused(_), Paid::Now(_)]), "{answers:?}");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_payment_under_a_quoted_reference_does_not_pass_for_the_bare_one() {
    // No release that took quotes runs on a network that begins with a later version.
    let protocol_version = Some(keyturn_crypto::ProtocolVersion::V5);
    let (sandbox, net) =
        crate::wallets::with_old_bank(&keyturn::localnet::Init { protocol_version, ..quick(1) });
    let pay = |reference: &str, amount| {
        let options = format!("--reference {reference} --amount {amount}");
        sandbox.ok(&format!("transfer --from bank --to test:1 {options}"))["id"].take()
    };
    let (bare, _, tax) =
        (pay("rent", 1), pay(&super::quoted("rent"), 2), pay(&super::quoted("tax"), 3));
    let net = sandbox.upgrade(&net);
    assert_eq!(pay("rent", 1), bare);
    assert_eq!(sandbox.ok("receipt get --from bank --reference rent")["id"], bare);
    let bank = Wallet::open(&sandbox.path("bank")).unwrap().id;
    for (text, id) in [("rent", bare), ("tax", tax)] {
        let (light, text) = (sandbox.light(&net), text.parse().unwrap());
        let found =
            block_on(async { Ok(light.lookup_as(bank, &text, &Default::default()).await?) });
        let keyturn_client::Lookup::Found(receipt) = found.unwrap() else { panic!("it is paid") };
        assert_eq!(id, receipt.transfer.order.id().to_string());
    }
}

#[test]
fn an_acceptance_that_no_block_has_room_for_is_sent_again_alone() {
    let (sandbox, net) = with_bank(&quick(1));
    let made = sandbox.ok("transfer --from test:1 --to bank --amount 1 --hold 600 --reference H");
    let refusal = JointProgress::Failed(vec![(0, ErrorCode::TooLarge.because("it has no room"))]);
    let refusal = Fault::Times(3, Fault::Begin(keyturn_api::frames::frame(&refusal)).into());
    let relay = Relay::new(&net.network.apis()[0], "/v1/transfers?", refusal);
    let answer = block_on(async {
        let client = Client::start(light_of(&net, &relay));
        let teller = Teller::open(&client, Wallet::open(&sandbox.path("bank"))?).await?;
        let (hold, _) = client.light().hold(made["id"].as_str().unwrap().parse()?).await?;
        Ok(teller.accept(&hold).await)
    });
    assert!(is_settled_now(&answer.unwrap()));
}
