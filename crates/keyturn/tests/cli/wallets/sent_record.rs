//! From protocol version 4, a wallet that knows its own orders reads no statement.

use keyturn_api::ErrorCode;

use super::{balance, shell, with_bank};
use crate::operators::{activation, pass};
use crate::paying::{short_window, write_payments};
use crate::relay::{Fault, Relay};
use crate::support::{before_version_4, wait_blocks};

fn pay(wallet: &str, reference: &str) -> String {
    format!("transfer --from {wallet} --to test:1 --amount 1 --reference {reference}")
}

#[test]
fn a_wallet_pays_where_no_statement_is_served_and_an_older_copy_of_it_does_not() {
    let (sandbox, net) = with_bank(&short_window(1));
    let api = &net.network.validators[0].api;
    let relay = Relay::new(api, "statement", Fault::Refuse(ErrorCode::Pruned));
    let pruned = |command: &str| format!("{command} --node {}", relay.url);
    write_payments(&sandbox, 300);
    sandbox.ok(&pruned("pay day.csv --from bank"));
    sandbox.ok(&pruned("transfer --from bank --to test:1 --amount 1"));
    shell(&sandbox, "cp -a bank copy");
    sandbox.ok("transfer --from test:0 --to bank --amount 10");
    let rent = sandbox.ok(&pruned(&pay("bank", "rent")));
    wait_blocks(&net, 0, 45);

    assert_eq!(sandbox.ok(&pruned(&pay("bank", "rent")))["id"], rent["id"]);
    assert_eq!(sandbox.ok(&pruned("pay day.csv --from bank"))["earlier"], 300);
    sandbox.fails("pruned", &pruned(&pay("copy", "rent")));
    assert_eq!(sandbox.ok(&pay("copy", "rent"))["id"], rent["id"]);
    sandbox.ok(&pruned(&pay("copy", "tax")));
    sandbox.fails("pruned", &pruned(&pay("bank", "tax")));
    assert_eq!(balance(&sandbox), 707);
}

#[test]
fn a_wallet_from_before_a_payment_under_version_3_does_not_repeat_it_under_version_4() {
    let (sandbox, net) = with_bank(&before_version_4(short_window(1)));
    sandbox.ok(&pay("bank", "first"));
    shell(&sandbox, "cp -a bank old; cp -a bank bare; rm -r bare/sent bare/signed");
    let rent = sandbox.ok(&pay("bank", "rent"));
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--protocol-version 4"));
    wait_blocks(&net, 0, 45);
    sandbox.ok("transfer --from test:0 --to bank --amount 2");

    let api = &net.network.validators[0].api;
    let relay = Relay::new(api, "statement", Fault::Refuse(ErrorCode::Pruned));
    for wallet in ["old", "bare"] {
        let retry = pay(wallet, "rent");
        let pruned = format!("{retry} --node {}", relay.url);
        sandbox.fails("pruned", &pruned);
        assert_eq!(sandbox.ok(&retry)["id"], rent["id"]);
        assert_eq!(sandbox.ok(&pruned)["id"], rent["id"]);
    }
    assert_eq!(balance(&sandbox), 1000);
}
