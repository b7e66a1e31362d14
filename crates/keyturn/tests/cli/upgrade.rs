//! A network that outgrows its first build.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::Localnet;

use crate::operators::{Traffic, activation, api, homes, pass, postponed};
use crate::release::release;
use crate::support::{BINARY, Sandbox, height, quick, until};

fn restart(net: &Localnet, indexes: &[usize]) {
    net.stop(indexes).unwrap();
    net.start(indexes).unwrap();
    block_on(net.wait_until_voting(indexes)).unwrap();
}

fn log(net: &Localnet, index: usize) -> String {
    fs::read_to_string(net.process(index).log).unwrap()
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_rolling_upgrade_leads_through_five_eras_to_ml_dsa_87() {
    let sandbox = Sandbox::of_release();
    let old = sandbox.network(&quick(10));
    sandbox.upgrade_commands();
    let (new, traffic) = (old.clone().with_binary(BINARY), Traffic::start(&old));
    let migrate = |suite| sandbox.ok(&format!("localnet migrate --dir net --suite {suite}"));
    migrate("hybrid");
    migrate("lattice");

    [&[0, 1, 2][..], &[3, 4, 5], &[6]].into_iter().for_each(|wave| restart(&new, wave));
    let id = pass(&sandbox, 0..10, "--protocol-version 7");
    let waited_for = postponed(&sandbox, &new, 7)["not_ready"].take();
    assert!(waited_for.as_array().unwrap().iter().map(|late| &late["validator"]).eq(&[7, 8, 9]));
    until("the old build warns", || log(&old, 9).contains("protocol version 7 is proposed"));
    sandbox.ok(&format!("schedule cancel {} --proposal {id}", homes(0..10)));

    let id = pass(&sandbox, 0..10, "--protocol-version 7 --min-ready 0.67");
    let upgraded_at = activation(&sandbox, &new, &id);
    for index in 7..10 {
        until("the old build stops", || !old.process(index).is_running().unwrap());
        let last_words = format!("protocol version 7 is in force from height {upgraded_at} on");
        assert!(log(&old, index).contains(&last_words), "{}", log(&old, index));
    }
    restart(&new, &[7, 8, 9]);
    migrate("ml-dsa-65+ml-dsa-87");
    migrate("ml-dsa-87");
    traffic.finish();

    let tip = height(&new, 0);
    until("the last node has the newest era", || height(&new, 9) >= tip);
    let audit =
        format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&new, 9));
    let eras = sandbox.ok(&audit)["eras"].take();
    let suites: Vec<_> = eras.as_array().unwrap().iter().map(|era| &era["suite"]).collect();
    let both = "ml-dsa-65+ml-dsa-87";
    assert_eq!(suites, ["ed25519", "ed25519+ml-dsa-65", "ml-dsa-65", both, "ml-dsa-87"]);

    sandbox.ok(&format!("export --node {} --archive archive", api(&new, 0)));
    let mut old_audit = sandbox.command(release());
    old_audit.args("audit --genesis net/genesis.json --archive archive".split(' '));
    let output = old_audit.output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && said.contains("protocol version 7 is unknown"), "{said}");
}
