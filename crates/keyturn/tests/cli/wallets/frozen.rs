//! What commands say of a frozen account.

use keyturn_api::{AccountRecord, ErrorCode};

use super::{shell, with_bank};
use crate::closure::{Why, open};
use crate::operators::{activation, api, pass};
use crate::paying::write_payments;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick, start_until_voting, until, wait_blocks};

#[test]
fn every_command_knows_whether_an_account_is_frozen() {
    let (sandbox, net) = with_bank(&open(Why::AnyoneReads, quick(1)));
    write_payments(&sandbox, 1);
    sandbox.ok("account new safe --suite lattice");
    sandbox.ok("account open safe --from test:0 --amount 10");
    let api = &net.network.validators[0].api;
    let freeze = Fault::json(|record: &mut AccountRecord| record.frozen = true);
    let liar = Relay::new(api, "/accounts/", freeze);
    for _ in 0..4 {
        let shown = sandbox.ok(&format!("account show bank --node {},{api}", liar.url));
        assert_eq!(shown["frozen"], false);
    }
    let busy = Fault::Times(15, Fault::Refuse(ErrorCode::Busy).into());
    let honest = Relay::new(api, "/accounts/", busy);
    let shown = sandbox.ok(&format!("account show bank --node {},{}", liar.url, honest.url));
    assert_eq!(shown["frozen"], false);
    assert!(sandbox.fails("refused", "account replace bank").contains("not frozen"));
    assert_eq!(shell(&sandbox, "ls bank/keys"), "ed25519.0.key\n");

    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--classical-accounts frozen"));
    until("it is frozen", || sandbox.ok("account show bank")["frozen"] == true);
    assert_eq!(sandbox.ok("account show safe")["frozen"], false);
    let (status, report) = sandbox.run("pay day.csv --from bank --dry-run");
    assert_eq!((status, &report["frozen"]), (1, &true.into()));
    sandbox.fails("frozen", "payment draft day.csv --from bank --out draft");
    for command in ["transfer --from safe --to bank --amount 1 --again", "pay day.csv --from safe"]
    {
        assert!(shell(&sandbox, &format!("keyturn {command}")).contains("is frozen"), "{command}");
    }
    let load = sandbox.ok("load --rate 5 --seconds 1 --timeout 150");
    assert_eq!((&load["refused"], &load["unanswered"]), (&5.into(), &0.into()));

    let thaw = Fault::json(|record: &mut AccountRecord| record.frozen = false);
    let liar = Relay::new(api, "/accounts/", thaw);
    sandbox.ok(&format!("account replace bank --node {},{api}", liar.url));
}

#[test]
fn the_schedule_counts_a_joint_account_under_each_holder_that_a_freeze_stops() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::NewcomersAsset, quick(1)));
    let enact = |change: &str| activation(&sandbox, &net, &pass(&sandbox, 0..1, change));
    let shows = |line: &str| {
        let shown = shell(&sandbox, &format!("keyturn schedule show --node {}", api(&net, 0)));
        assert!(shown.contains(line), "{shown}");
    };
    sandbox.ok("account new ann --suite lattice");
    sandbox.ok("account new bob --suite slh-dsa-sha2-128f");
    sandbox.ok("account new board --threshold 1 --holder ann bob");
    sandbox.ok("account open board --from test:0 --amount 70");
    sandbox.ok("account new central --asset USD --suite lattice");
    enact("--asset USD --decimals 2 --issuer central --new");
    sandbox.ok("account issue --from central --amount 900 --reference first");
    enact("--retire ml-dsa-65");

    let caught = "2 accounts, which hold 70 of the supply of 100000000000, and 900 of USD's supply";
    shows(&format!("ml-dsa-65, open: {caught}"));
    let supply = shell(&sandbox, "keyturn account supply");
    assert!(supply.contains("retired keys in 102 accounts, which hold 100000000000 "), "{supply}");
    pass(&sandbox, 0..1, "--scheme-accounts ml-dsa-65=frozen --at 100000");
    shows(&format!("freezes     {caught}"));

    // A start takes the accounts from a snapshot, which only names their keys.
    wait_blocks(&net, 0, 25);
    net.kill(&[0]).unwrap();
    start_until_voting(&net);
    shows(&format!("freezes     {caught}"));
}
