//! From protocol version 4, a wallet that knows its own orders reads no statement.

use keyturn::localnet::{Init, Localnet};
use keyturn_api::{ErrorCode, SentPage};
use keyturn_chain::Height;

use super::{balance, shell, with_bank};
use crate::operators::{activation, api, get, pass};
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{
    Sandbox, before_and_from_version_4, before_version_4, height, quick, until, wait_blocks,
};

fn pay(wallet: &str, reference: &str) -> String {
    format!("transfer --from {wallet} --to test:1 --amount 1 --reference {reference}")
}

fn without_history(net: &Localnet) -> Relay {
    Relay::new(api(net, 0), HISTORY, Fault::Refuse(ErrorCode::Pruned))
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
fn a_wallet_pays_where_no_history_is_served_and_an_older_copy_of_it_does_not() {
    let (sandbox, net) = with_bank(&short_window(1));
    let relay = without_history(&net);
    let pruned = |command: &str| format!("{command} --node {}", relay.url);
    write_payments(&sandbox, 1300);
    sandbox.ok("transfer --from test:0 --to bank --amount 1000");
    sandbox.ok(&pruned("pay day.csv --from bank"));
    sandbox.ok(&pruned("transfer --from bank --to test:1 --amount 1"));
    shell(&sandbox, "cp -a bank copy");
    sandbox.ok("transfer --from test:0 --to bank --amount 10");
    let rent = sandbox.ok(&pruned(&pay("bank", "rent")));
    wait_blocks(&net, 0, 45);

    assert_eq!(sandbox.ok(&pruned(&pay("bank", "rent")))["id"], rent["id"]);
    assert_eq!(sandbox.ok(&pruned("pay day.csv --from bank"))["earlier"], 1300);
    sandbox.fails("pruned", &pruned(&pay("copy", "rent")));
    assert_eq!(sandbox.ok(&pay("copy", "rent"))["id"], rent["id"]);
    sandbox.ok(&pruned(&pay("copy", "tax")));
    sandbox.fails("pruned", &pruned(&pay("bank", "tax")));
    assert_eq!(balance(&sandbox), 707);
}

#[test]
fn a_copy_fetches_only_the_orders_that_it_lacks_and_no_node_can_hide_one() {
    let (sandbox, net) = with_bank(&short_window(1));
    sandbox.ok(&pay("bank", "first"));
    sandbox.ok(&pay("bank", "second"));
    shell(&sandbox, "cp -a bank copy; rm copy/last-payment");
    let rent = sandbox.ok(&pay("bank", "rent"));
    sandbox.ok(&pay("bank", "tax"));
    sandbox.ok("transfer --from test:0 --to bank --amount 4");
    wait_blocks(&net, 0, 45);

    let orders_only = Relay::new(api(&net, 0), "statement", Fault::Refuse(ErrorCode::Pruned));
    let hide: fn(&mut SentPage) = |page| page.orders.truncate(page.orders.len().saturating_sub(2));
    let postdate: fn(&mut SentPage) =
        |page| page.orders.iter_mut().for_each(|it| it.0.height = Height(1 << 40));
    for lie in [hide, postdate, |page| page.through = Height(1)] {
        let liar = Relay::new(&orders_only.url, "/sent", Fault::binary(lie));
        sandbox.fails("pruned", &format!("{} --node {}", pay("copy", "rent"), liar.url));
    }
    let relay = Relay::new(&orders_only.url, "/sent", Fault::PrunedBelow(2));
    let retry = format!("{} --node {}", pay("copy", "rent"), relay.url);
    for _ in 0..2 {
        assert_eq!(sandbox.ok(&retry)["id"], rent["id"]);
    }
    assert_eq!((relay.requests("/sent").len(), relay.requests("statement").len()), (1, 0));
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
fn another_copy_of_a_wallet_does_not_pay_again() {
    for init in before_and_from_version_4(short_window(1)) {
        let (sandbox, net) = with_bank(&init);
        shell(&sandbox, "cp -a bank bare; cp -a bank offline");
        sandbox.ok(&pay("bank", "first"));
        shell(&sandbox, "cp -a bank old");
        let rent = sandbox.ok(&pay("bank", "rent"));
        wait_blocks(&net, 0, 45);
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
fn on_a_pruning_node_a_wallet_pays_by_every_command_and_its_backup_stops() {
    let (sandbox, net) = with_bank(&Init { body_blocks: Some(1), ..short_window(1) });
    shell(&sandbox, "cp -a bank backup");
    sandbox.ok(&pay("bank", "rent"));
    sandbox.ok("account rekey bank --suite hybrid");
    sandbox.forget_anchors();
    let sign = |options: &str| {
        sandbox
            .ok(&format!("payment draft --from bank --to test:1 --amount 1 --out draft {options}"));
        sandbox.ok("payment sign draft --from bank --out draft");
    };
    sign("--reference tax");
    sandbox.ok("payment submit draft");
    sandbox.ok("transfer --from test:0 --to bank --amount 5");
    prune(&sandbox, &net);
    sign("--reference fee --valid-hours 1");
    sandbox.ok("payment submit draft");
    assert_eq!(sandbox.ok("payment submit draft")["earlier"], 1);
    sandbox.ok(&pay("bank", "water"));

    // The backup is on another machine, which has no record either.
    shell(&sandbox, "cp -a bank/keys backup");
    sandbox.forget_anchors();
    let late = pay("backup", "rent");
    let advice = sandbox.fails("pruned", &late);
    assert!(advice.contains("archive") && !advice.contains("forget"), "{advice}");
    sandbox.ok(&pay("bank", "power"));
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
fn a_wallet_from_before_a_payment_under_version_3_does_not_repeat_it_under_version_4() {
    let (sandbox, net) = with_bank(&before_version_4(short_window(1)));
    sandbox.ok(&pay("bank", "first"));
    shell(&sandbox, "cp -a bank old; cp -a bank bare; rm -r bare/sent bare/signed");
    let rent = sandbox.ok(&pay("bank", "rent"));
    let activated = activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 4"));
    wait_blocks(&net, 0, 45);
    sandbox.ok("transfer --from test:0 --to bank --amount 3");
    sandbox.ok(&pay("bank", "tax"));

    let relay = without_history(&net);
    let watch = Relay::new(api(&net, 0), "statement", Fault::PrunedBelow(0));
    for wallet in ["old", "bare"] {
        let retry = pay(wallet, "rent");
        let pruned = format!("{retry} --node {}", relay.url);
        sandbox.fails("pruned", &pruned);
        assert_eq!(sandbox.ok(&format!("{retry} --node {}", watch.url))["id"], rent["id"]);
        assert_eq!(sandbox.ok(&pruned)["id"], rent["id"]);
    }
    let (pages, end) = (watch.requests("statement"), format!("to={}", activated - 1));
    assert!(
        pages.len() == 2 && pages.iter().all(|page| page.split('&').any(|it| it == end)),
        "{pages:?}"
    );
    assert_eq!(balance(&sandbox), 1000);
}

#[test]
fn a_wallet_that_pays_right_through_the_activation_needs_no_history_afterwards() {
    let (sandbox, net) = with_bank(&before_version_4(quick(1)));
    sandbox.ok(&pay("bank", "before"));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 4"));
    for reference in ["first", "second", "third"] {
        sandbox.ok(&pay("bank", reference));
    }
    let relay = without_history(&net);
    sandbox.ok(&format!("{} --node {}", pay("bank", "later"), relay.url));
    assert_eq!(balance(&sandbox), 995);
}
