//! A shell whose variables name one network, and a command line that names another.

use keyturn::localnet::Localnet;

use super::{balance, shell, with_bank};
use crate::support::quick;

#[test]
fn an_option_beats_the_variables_and_a_mix_of_two_networks_is_refused() {
    let ((real, real_net), (test, _test_net)) = (with_bank(&quick(1)), with_bank(&quick(1)));
    let (network, genesis) = (test.path("net/network.json"), test.path("net/genesis.json"));
    let (network, genesis) = (network.display(), genesis.display());
    real.ok(&format!("account open bank --from test:0 --amount 500 --network {network}"));
    let variables = format!(
        "unset KEYTURN_NETWORK; export KEYTURN_GENESIS=net/genesis.json KEYTURN_NODES={}",
        api(&real_net)
    );
    let pay = "transfer --from bank --to bank --amount 1 --reference A";
    let run = |words: &str| shell(&real, &format!("{variables}; keyturn --json {words}"));

    run(&format!("{pay} --network {network}"));
    assert!(run(&format!("account show bank --network {network}")).contains("\"500\""));
    assert!(!run(&format!("status --network {network}")).contains(&api(&real_net)));
    let statement = real.ok("account statement bank");
    assert_eq!(statement["entries"].as_array().unwrap().len(), 1, "{statement}");

    let mixed = format!("{pay} --network {network} --genesis net/genesis.json");
    assert!(real.fails("usage", &mixed).contains("two networks"));
    let mixed = format!("KEYTURN_GENESIS={genesis} keyturn {pay} || true");
    assert!(shell(&real, &mixed).contains("two networks"));
    // The variable's nodes are of the other network, so they are not asked.
    real.fails("usage", &format!("{pay} --genesis {genesis}"));
    assert_eq!(real.ok("account show bank --genesis net/genesis.json")["balance"], "1000");
    assert_eq!(balance(&real), 1000);
}

fn api(net: &Localnet) -> String {
    net.network.apis().remove(0)
}
