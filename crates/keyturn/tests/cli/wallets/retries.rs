//! A reference is signed only after all the account's orders were searched.

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_api::{ErrorCode, paths};
use keyturn_chain::{Action, Amount, Height, Order, Reference};
use keyturn_client::{Client, Paid, PayOptions, Payment, Search, Teller, Together, Wallet};
use keyturn_crypto::ProtocolVersion;

use super::{balance, edit_draft, shell, with_bank};
use crate::operators::api;
use crate::paying::short_window;
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, before_and_from_version_4, height, quick, until, wait_blocks};

const PAY: &str = "transfer --from bank --to test:1 --amount 1 --reference";

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_copy_of_the_wallet_or_a_draft_skips_no_pruned_block() {
    for init in before_and_from_version_4(short_window(1)) {
        let (sandbox, net) = crate::wallets::with_old_bank(&init);
        shell(&sandbox, "cp -a bank copy");
        sandbox.ok(&format!("{PAY} rent"));
        wait_blocks(&net, 0, 45);
        let net = sandbox.upgrade(&net);

        let since = height(&net, 0);
        let pruned = Relay::new(api(&net, 0), HISTORY, Fault::PrunedBelow(since));
        let rent = "--to test:1 --amount 1 --reference rent";
        let draft = format!("payment draft --from copy/account.json {rent} --out draft");
        for command in [&format!("transfer --from copy {rent}"), &draft] {
            sandbox.fails("pruned", &format!("{command} --node {}", pruned.url));
        }
        assert_eq!(sandbox.ok(&draft)["earlier"], 1);
        assert_eq!(balance(&sandbox), 999);
    }
}

#[test]
fn no_call_of_the_library_pays_a_reference_twice() {
    let (sandbox, net) = with_bank(&short_window(1));
    let wallet = Wallet::open(&sandbox.path("bank")).unwrap();
    let action = Action::Pay { receiver: wallet.id, amount: Amount(1) };
    let rent = [Payment::new(Reference([7; 16]), action)];
    let light = || sandbox.light(&net);
    let pay = |options: PayOptions<'_>| {
        let pay = async {
            let client = Client::start(light());
            let teller = Teller::of_payer(&client, wallet.payer(client.light()).await?);
            Ok(teller.pay(&rent, options).await?.remove(0))
        };
        block_on(pay).unwrap()
    };
    let Paid::Now(first) = pay(PayOptions::default()) else { panic!("it was not paid") };
    wait_blocks(&net, 0, 45);
    let search = Some(&Search::since(Height(height(&net, 0))));
    assert_eq!(pay(PayOptions { search, ..Together::Alone.into() }), Paid::Before(first));
    for together in [Together::Shared, Together::Alone, Together::Whole] {
        assert_eq!(pay(together.into()), Paid::Before(first));
    }
}

#[test]
fn the_chain_refuses_a_reference_that_a_program_signs_again_after_the_window() {
    sign_again_after_the_window(with_bank(&short_window(1)), |_, _| ());
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
#[should_panic(expected = "the chain takes it again")]
fn known_limit_before_version_5_the_chain_refuses_a_reference_that_is_signed_again_late() {
    let init = Init { protocol_version: Some(ProtocolVersion::V4), ..short_window(1) };
    sign_again_after_the_window(super::with_old_bank(&init), |sandbox, net| {
        _ = sandbox.upgrade(net)
    });
}

fn sign_again_after_the_window(
    (sandbox, net): (Sandbox, Localnet),
    meanwhile: fn(&Sandbox, &Localnet),
) {
    let wallet = Wallet::open(&sandbox.path("bank")).unwrap();
    let sign_and_submit = async || {
        let client = Client::start(sandbox.light(&net));
        let (light, sender) = (client.light(), wallet.id);
        let signer = wallet.payer(light).await?.signer;
        let (reference, last_valid) = (Reference([7; 16]), light.last_valid(light.height()));
        let action = Action::Pay { receiver: sender, amount: Amount(1) };
        let order = Order::new(sender, reference, last_valid, action);
        Ok(client.submit(order.sign(&light.network(), &signer), None).answer().await)
    };
    let first = block_on(sign_and_submit()).unwrap();
    meanwhile(&sandbox, &net);
    wait_blocks(&net, 0, 45);
    assert!(block_on(sign_and_submit()).unwrap() == first, "the chain takes it again");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_wallet_whose_orders_are_gone_repeats_none_and_can_still_move_its_money() {
    let (sandbox, net) =
        crate::wallets::with_old_bank(&crate::support::at_version(4, short_window(1)));
    sandbox.ok(&format!("{PAY} rent"));
    wait_blocks(&net, 0, 45);
    let net = sandbox.upgrade(&net);

    shell(&sandbox, "rm -r bank/sent");
    let gone = Relay::new(api(&net, 0), HISTORY, Fault::PrunedBelow(height(&net, 0)));
    let on_gone = |command: &str| format!("{command} --node {}", gone.url);
    sandbox.fails("usage", "account forget bank");
    sandbox.fails("pruned", &on_gone(&format!("{PAY} rent")));
    sandbox.ok("account new heir");
    sandbox.ok(&on_gone("account open heir --from bank --amount 600"));
    sandbox.ok(&on_gone("payment draft --from bank --to heir --amount 399 --again --out draft"));
    for how in ["--offline".to_owned(), on_gone("")] {
        let signed = sandbox.ok(&format!("payment sign draft --from bank --out signed {how}"));
        assert_eq!(signed["checked"], true);
    }
    assert_eq!(super::settled_now(&sandbox.ok(&on_gone("payment submit signed"))), 1);
    assert_eq!(balance(&sandbox), 0);
}

#[test]
fn a_transfer_with_no_reference_names_the_one_to_retry_with_whatever_stops_it() {
    let (sandbox, net) = with_bank(&quick(1));
    let liar = Relay::new(api(&net, 0), paths::TRANSFERS, Fault::Refuse(ErrorCode::Forged));
    let pay = "transfer --from bank --to test:1 --amount 1 --again";
    let advice = sandbox.fails("forged", &format!("{pay} --node {}", liar.url));
    let (_, reference) = advice.split_once("retry only with --reference ").expect(&advice);
    assert_eq!(sandbox.ok(&format!("{PAY} {reference}"))["reference"], reference);
}

#[test]
fn a_paid_draft_is_found_whatever_its_unsigned_height_says() {
    let (sandbox, net) = with_bank(&Init { window_blocks: Some(200), ..short_window(1) });
    sandbox.ok("payment draft --from bank --to test:1 --amount 1 --reference rent --out draft");
    sandbox.ok("payment sign draft --from bank --out draft");
    assert_eq!(sandbox.ok("payment submit draft")["settled"], 1);

    let draft = edit_draft(&sandbox, |it| it["unpaid_through"] = it["last_valid"].clone());
    until("it has expired", || Some(height(&net, 0)) > draft["last_valid"].as_u64());
    sandbox.forget_anchors();
    assert_eq!(sandbox.ok("payment submit draft")["earlier"], 1);
}

#[test]
fn a_transfer_whose_report_found_no_reader_is_not_repeated() {
    let (sandbox, _net) = with_bank(&quick(1));
    let pay = "transfer --from bank --to test:1 --amount 1 --again";
    // Unlike a pipe's, this end stays dead if another test's child inherits it for a moment.
    let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
    reader.shutdown(std::net::Shutdown::Both).unwrap();
    assert!(
        sandbox.keyturn(pay).stdout(std::os::fd::OwnedFd::from(writer)).status().unwrap().success()
    );
    sandbox.fails("undecided", pay);
    assert_eq!(balance(&sandbox), 999);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_late_signer_is_told_the_reference_that_a_paid_draft_had_drawn() {
    for init in before_and_from_version_4(Init { window_blocks: Some(200), ..short_window(1) }) {
        let (sandbox, net) = crate::wallets::with_old_bank(&init);
        let draft = "payment draft --from bank --to test:1 --amount 1 --out draft";
        sandbox.ok(&format!("{draft} --again"));
        sandbox.ok("payment sign draft --from bank --out signed");
        sandbox.ok("payment submit signed");
        sandbox.upgrade(&net);
        let advice = sandbox.fails("voided", "payment sign draft --from bank --out late");
        let (_, reference) = advice.split_once("only with --reference ").expect(&advice);
        assert_eq!(sandbox.ok(&format!("{draft} --reference {reference}"))["earlier"], 1);
    }
}

#[test]
fn a_late_signer_is_told_the_drawn_reference_of_an_expired_draft_even_if_it_is_pruned() {
    let (sandbox, net) = with_bank(&Init { window_blocks: Some(200), ..short_window(1) });
    let draft = "payment draft --from bank --to test:1 --amount 1 --out draft";
    sandbox.ok(&format!("{draft} --again"));
    // A draft with a drawn reference is long, and would outlast the test.
    let made = edit_draft(&sandbox, |it| {
        it["last_valid"] = (it["unpaid_through"].as_u64().unwrap() + 200).into();
    });
    sandbox.ok("payment sign draft --from bank --out signed");
    sandbox.ok("payment submit signed");
    until("it has expired", || Some(height(&net, 0)) > made["last_valid"].as_u64());

    let option = format!("--reference {}", made["payments"][0]["reference"].as_str().unwrap());
    let gone = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    for node in [api(&net, 0), &gone.url] {
        sandbox.forget_anchors();
        let sign = format!("payment sign draft --from bank --out late --node {node}");
        let advice = sandbox.fails("expired", &sign);
        assert!(advice.ends_with(&format!("only with {option}")), "{advice}");
    }
    assert_eq!(sandbox.ok(&format!("{draft} {option}"))["earlier"], 1);
    assert_eq!(balance(&sandbox), 999);
}
