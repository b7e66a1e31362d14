//! A gateway goes on paying while its keys and the network's change.

use std::process::Command;
use std::thread;

use keyturn::localnet::free_ports;

use super::{Gateway, earlier, ok, orders, refused};
use crate::closure::{Why, open};
use crate::signer::{succeed, with_new_token};
use crate::support::{Sandbox, quick, version_4};
use crate::wallets::{balance, shell, with_bank};

/// Pays with no pause and no retry while the account is rekeyed and the network migrates.
fn pay_through_all_changes(sandbox: &Sandbox, new: &str, keyturn: impl Fn(&str) -> Command + Sync) {
    succeed(keyturn(&format!("account new bank --suite classical {new}")));
    sandbox.ok("account open bank --from test:0 --amount 100000");
    let gateway = Gateway::run(sandbox, keyturn("gateway --from bank"), free_ports(1).unwrap());
    let (order, mut paid) = (orders(sandbox), Vec::new());
    thread::scope(|scope| {
        let changes = scope.spawn(|| {
            for suite in ["hybrid", "lattice"] {
                succeed(keyturn(&format!("account rekey bank --without-backup --suite {suite}")));
                sandbox.ok(&format!("localnet migrate --dir net --suite {suite}"));
            }
        });
        let mut is_last = false;
        while !is_last {
            is_last = changes.is_finished();
            paid.push(ok(gateway.pay(&order(&format!("PAY-{}", paid.len()), 1))));
        }
    });
    assert_eq!(ok(gateway.pay(&order("PAY-0", 1))), earlier(&paid[0]));
    assert_eq!(balance(sandbox), 100_000 - paid.len() as u64);
    gateway.save_receipt(sandbox, &format!("/v1/payments/PAY-{}/receipt", paid.len() - 1));
    assert_eq!(sandbox.ok("receipt verify proof")["suite"], "ml-dsa-65");
}

#[test]
fn a_receipt_convinces_a_payee_who_lacks_the_gateways_checkpoint() {
    let (sandbox, net) = with_bank(&quick(1));
    for suite in ["hybrid", "lattice"] {
        sandbox.ok(&format!("localnet migrate --dir net --suite {suite}"));
    }
    crate::support::wait_blocks(&net, 0, 3);
    sandbox.ok("checkpoint take --min-nodes 1 --out late");
    let gateway = Gateway::start(&sandbox, "--from bank --checkpoint late");
    ok(gateway.pay(&orders(&sandbox)("rent", 1)));
    gateway.save_receipt(&sandbox, "/v1/payments/rent/receipt");
    for options in ["", "--checkpoint late"] {
        sandbox.ok(&format!("receipt verify proof {options}"));
    }
}

#[test]
fn a_receipt_convinces_a_payee_who_has_a_checkpoint_from_after_the_gateways_start() {
    let (sandbox, net) = with_bank(&quick(1));
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    ok(gateway.pay(&order("before", 1)));
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    crate::support::wait_blocks(&net, 0, 3);
    sandbox.ok("checkpoint take --min-nodes 1 --out late");
    std::fs::rename(sandbox.path("late"), sandbox.path("net/genesis.checkpoint")).unwrap();
    ok(gateway.pay(&order("after", 1)));
    for name in ["before", "after"] {
        gateway.save_receipt(&sandbox, &format!("/v1/payments/{name}/receipt"));
        sandbox.ok("receipt verify proof");
    }
}

#[test]
fn a_gateway_with_key_files_pays_through_two_rekeys_and_both_migrations() {
    let sandbox = Sandbox::new();
    let _net = sandbox.network(&quick(4));
    pay_through_all_changes(&sandbox, "", |words| sandbox.keyturn(words));
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_gateway_whose_keys_are_only_in_a_token_pays_through_two_rekeys_and_both_migrations() {
    let sandbox = Sandbox::new();
    let (_net, (module, with_token)) = (sandbox.network(&quick(1)), with_new_token(&sandbox));
    pay_through_all_changes(&sandbox, &format!("--pkcs11 {module} --token test"), with_token);
    assert!(!sandbox.path("bank/keys").exists());
}

#[test]
fn a_copy_that_lacks_the_new_keys_says_so_and_pays_once_it_has_them() {
    let (sandbox, _net) = with_bank(&open(Why::MissingKeys, quick(1)));
    shell(&sandbox, "cp -a bank copy");
    let (gateway, rent) = (Gateway::start(&sandbox, "--from copy"), orders(&sandbox)("rent", 1));
    sandbox.ok("account rekey bank --without-backup --suite lattice");
    refused(503, "missing_key", gateway.pay(&rent));
    let public = refused(503, "missing_key", gateway.get("/readyz"));
    assert_eq!(public["error"]["message"], "the gateway is not ready");
    shell(&sandbox, "cp -a bank/keys copy");
    assert_eq!(ok(gateway.pay(&rent)).get("earlier"), None);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_payment_from_before_version_5_is_not_made_again_after_the_raise() {
    let (sandbox, net) = crate::wallets::with_old_bank(&version_4(crate::paying::short_window(1)));
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    let rent = earlier(&ok(gateway.pay(&order("rent", 1))));
    gateway.stop();
    let net = sandbox.upgrade(&net);
    crate::support::wait_blocks(&net, 0, 45);
    for copy in [(); 2].map(|()| Gateway::start(&sandbox, "--from bank")) {
        assert_eq!(ok(copy.pay(&order("rent", 1))), rent);
        assert_eq!(copy.read("/v1/payments/rent"), rent);
        ok(copy.pay(&order("new", 10)));
    }
    assert_eq!(balance(&sandbox), 989);
}
