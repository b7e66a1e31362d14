//! A wallet reads all its account's orders from before protocol version 5 before it signs.

use keyturn::localnet::Localnet;
use keyturn_api::{ErrorCode, SentPage};
use keyturn_chain::Height;

use super::{balance, shell};
use crate::operators::{activation, api, get, pass};
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{
    Sandbox, at_version, before_and_from_version_4, before_version_4, height, quick, until,
    wait_blocks,
};

pub(super) fn pay(wallet: &str, reference: &str) -> String {
    format!("transfer --from {wallet} --to test:1 --amount 1 --reference {reference}")
}

/// Returns once the node has dropped every body that there is now. That takes snapshots, and so work.
pub fn prune(sandbox: &Sandbox, net: &Localnet) {
    let tip = height(net, 0);
    until("it prunes", || {
        sandbox.ok("load --rate 20000 --seconds 1 --bulk 256 --timeout 150");
        get(net, 0, "/v1/status")["earliest"]["bodies"].as_u64() > Some(tip)
    });
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_wallet_reads_only_its_own_orders_and_no_node_can_hide_one() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(4, short_window(1)));
    sandbox.ok(&pay("bank", "first"));
    sandbox.ok(&pay("bank", "second"));
    shell(&sandbox, "cp -a bank copy");
    let rent = sandbox.ok(&pay("bank", "rent"));
    sandbox.ok(&pay("bank", "tax"));
    sandbox.ok("transfer --from test:0 --to bank --amount 4");
    wait_blocks(&net, 0, 45);
    let net = sandbox.upgrade(&net);

    let orders_only = Relay::new(api(&net, 0), "statement", Fault::Refuse(ErrorCode::Pruned));
    let hide: fn(&mut SentPage) = |page| page.orders.truncate(page.orders.len().saturating_sub(2));
    let postdate: fn(&mut SentPage) =
        |page| page.orders.iter_mut().for_each(|it| it.0.height = Height(1 << 40));
    for lie in [hide, postdate, |page| page.through = Height(1)] {
        let liar = Relay::new(&orders_only.url, "/sent", Fault::binary(lie));
        sandbox.fails("pruned", &format!("{} --node {}", pay("copy", "rent"), liar.url));
    }
    let retry = format!("{} --node {}", pay("copy", "rent"), orders_only.url);
    assert_eq!(sandbox.ok(&retry)["id"], rent["id"]);
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn another_copy_of_a_wallet_does_not_pay_again() {
    for init in before_and_from_version_4(short_window(1)) {
        let (sandbox, net) = crate::wallets::with_old_bank(&init);
        shell(&sandbox, "cp -a bank bare; cp -a bank offline");
        sandbox.ok(&pay("bank", "first"));
        shell(&sandbox, "cp -a bank old");
        let rent = sandbox.ok(&pay("bank", "rent"));
        wait_blocks(&net, 0, 45);
        sandbox.upgrade(&net);
        for copy in ["bare", "old"] {
            assert_eq!(sandbox.ok(&pay(copy, "rent"))["id"], rent["id"]);
        }
        let draft = "payment draft --from offline/account.json --to test:1 --amount 1";
        let draft = sandbox.ok(&format!("{draft} --reference rent --out draft"));
        assert_eq!(draft["earlier"], 1);
        assert_eq!(balance(&sandbox), 998);
    }
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_wallet_from_before_a_payment_under_version_3_does_not_repeat_it_under_version_4() {
    let (sandbox, net) = crate::wallets::with_old_bank(&before_version_4(short_window(1)));
    sandbox.ok(&pay("bank", "first"));
    let rent = sandbox.ok(&pay("bank", "rent"));
    let activated = activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 4"));
    wait_blocks(&net, 0, 45);
    sandbox.ok("transfer --from test:0 --to bank --amount 3");
    sandbox.ok(&pay("bank", "tax"));
    let net = sandbox.upgrade(&net);

    shell(&sandbox, "rm -r bank/sent");
    let watch = Relay::new(api(&net, 0), "statement", Fault::PrunedBelow(0));
    let retry = format!("{} --node {}", pay("bank", "rent"), watch.url);
    assert_eq!(sandbox.ok(&retry)["id"], rent["id"]);
    let (pages, end) = (watch.requests("statement"), format!("to={}", activated - 1));
    assert!(
        pages.len() == 1 && pages.iter().all(|page| page.split('&').any(|it| it == end)),
        "{pages:?}"
    );
    assert_eq!(balance(&sandbox), 1000);
}

/// A hash does not show which references are under it.
#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
#[should_panic(expected = "it stops")]
fn known_limit_a_wallet_that_has_lost_its_record_pays_though_nodes_have_pruned_its_orders() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(4, quick(1)));
    sandbox.ok(&pay("bank", "rent"));
    let net = sandbox.upgrade(&net);
    shell(&sandbox, "rm -r bank/sent");
    let gone = Relay::new(api(&net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned));
    let (_, report) = sandbox.run(&format!("{} --node {}", pay("bank", "tax"), gone.url));
    assert_ne!(report["error"]["code"], "pruned", "it stops");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_draft_reads_archived_orders_at_once_though_a_node_is_down() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(4, quick(1)));
    write_payments(&sandbox, 1);
    sandbox.ok("transfer --from bank --to test:1 --amount 2 --again");
    let net = sandbox.upgrade(&net);
    let archived = Relay::new(api(&net, 0), "/sent", Fault::Refuse(ErrorCode::Pruned));
    let down = Relay::new(api(&net, 0), "/v1", Fault::Hang);
    let draft = "payment draft day.csv --from bank --out draft --timeout 9";
    let (_, report) = sandbox.run(&format!("{draft} --node {},{}", archived.url, down.url));
    assert_ne!(report["error"]["code"], "timeout", "it waits for the node that is down");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_draft_from_an_account_file_leaves_another_users_wallet_alone() {
    let (sandbox, net) = crate::wallets::with_old_bank(&at_version(4, quick(1)));
    sandbox.ok(&pay("bank", "rent"));
    sandbox.upgrade(&net);
    // Only root can give a directory away. Anyone else finds one of root's.
    shell(&sandbox, "cd bank; rm -r sent; chown 65533 keys || { rm -r keys; ln -s /usr keys; }");
    sandbox
        .ok("payment draft --from bank/account.json --to test:1 --amount 1 --reference a --out b");
    assert!(!sandbox.path("bank/earlier").exists());
}
