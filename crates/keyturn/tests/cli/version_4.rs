//! A network of protocol version 3 that reaches this release by way of 0.4.1, and then upgrades node by
//! node and raises its version to 7 under load and kills.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{env, thread};

use keyturn::commands::block_on;
use keyturn::load::{Load, Monitor, Outcome, Plan};
use keyturn::localnet::Localnet;

use crate::operators::{api, get, pass};
use crate::release::release;
use crate::support::{BINARY, DEADLINE, Sandbox, height, until, wait_blocks};

/// Names the `keyturn` of release 0.3. Without it, release 0.4.1 stands in for that.
const OLD_BUILD: &str = "KEYTURN_RELEASE_0_3";
const BALANCE: i128 = 1_000_000_000;

pub fn invoice(wallet: &str, number: u64) -> String {
    format!("transfer --from {wallet} --to shop --amount 1 --reference invoice-{number}")
}

pub fn run_old(sandbox: &Sandbox, words: &str) {
    let mut command =
        sandbox.command(&env::var(OLD_BUILD).unwrap_or_else(|_| release().to_owned()));
    let output = command.env("KEYTURN_NETWORK", "net/network.json").args(words.split_whitespace());
    let output = output.output().unwrap();
    assert!(output.status.success(), "{words}: {output:?}");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn an_upgrade_with_kills_at_the_activation_loses_and_doubles_nothing() {
    assert!((0..5).any(|_| checked_upgrade()), "no kill came just before the activation");
}

/// Says whether the kills came in time. A busy machine can miss two blocks.
fn checked_upgrade() -> bool {
    let sandbox = Sandbox::of_release();
    let old = |words: &str| run_old(&sandbox, words);
    old(
        "localnet up --dir net --protocol-version 3 --accounts 101 --block-ms 100 --window-blocks 100",
    );
    for wallet in ["bank", "shop"] {
        old(&format!("account new {wallet}"));
        old(&format!("account open {wallet} --from test:100 --amount 100000"));
    }
    old(&invoice("bank", 0));
    assert!(sandbox.command("cp").args(["-a", "bank", "backup"]).status().unwrap().success());
    old(&invoice("bank", 1));

    let net = by_way_of_the_release(&sandbox);
    let (was_in_time, outcome, invoices) = upgrade_under_load(&sandbox, &net, 7);

    wait_blocks(&net, 0, 105);
    for number in 0..invoices {
        sandbox.ok(&invoice("backup", number));
    }
    assert_eq!(sandbox.ok("account show shop")["balance"], (100_000 + invoices).to_string());
    assert_each_row_settled_once(&sandbox, &outcome);
    assert_audits_count(&sandbox, &net, outcome.summary.offered + invoices + 2);
    eprintln!("{invoices} invoices, and {:?}", outcome.summary);
    was_in_time
}

/// Moves the sandbox's network to release 0.4.1, which raises its version to 6 and still runs its nodes.
/// Returns it as this build would run it.
pub fn by_way_of_the_release(sandbox: &Sandbox) -> Localnet {
    let net = Localnet::open(&sandbox.path("net")).unwrap().with_binary(release());
    net.stop(&net.all()).unwrap();
    block_on(net.up()).unwrap();
    sandbox.raise_to_live(&net);
    sandbox.upgrade_commands();
    net.with_binary(BINARY)
}

pub fn assert_audits_count(sandbox: &Sandbox, net: &Localnet, transfers: u64) {
    for index in net.all() {
        let audit = format!("audit --genesis net/genesis.json --node {}", api(net, index));
        assert_eq!(
            sandbox.ok(&format!("{audit} --depth transfers"))["transfers_checked"],
            transfers
        );
    }
}

/// Returns whether the kills came in time, what the load saw, and how many invoices `bank` has paid.
pub fn upgrade_under_load(sandbox: &Sandbox, net: &Localnet, version: u16) -> (bool, Outcome, u64) {
    let plan = Plan::Rate { rate: 200.0, seconds: 3600.0, seed: 4 };
    let mut load = Load::new(&net.network_file(), plan).unwrap();
    (load.patience, load.keep_rows, load.accounts.count) = (DEADLINE, true, 100);
    let (monitor, is_over) = (Monitor::default(), AtomicBool::new(false));
    thread::scope(|scope| {
        let load = scope.spawn(|| block_on(load.run(&monitor)).unwrap());
        let bank = scope.spawn(|| {
            let numbers = (2..).take_while(|_| !is_over.load(Ordering::Relaxed));
            let pay = |&n: &u64| until("it is paid", || sandbox.run(&invoice("bank", n)).0 == 0);
            numbers.inspect(pay).last().unwrap() + 1
        });
        let upgrade = scope.spawn(|| upgrade(sandbox, net, version)).join();
        monitor.stop();
        is_over.store(true, Ordering::Relaxed);
        (upgrade.unwrap(), load.join().unwrap(), bank.join().unwrap())
    })
}

fn upgrade(sandbox: &Sandbox, net: &Localnet, version: u16) -> bool {
    let come_back = |indexes: &[usize]| {
        net.start(indexes).unwrap();
        block_on(net.wait_until_voting(indexes)).unwrap();
    };
    for index in net.all() {
        wait_blocks(net, index, 10);
        net.stop(&[index]).unwrap();
        come_back(&[index]);
    }
    pass(sandbox, 0..4, &format!("--protocol-version {version}"));
    let mut activation = None;
    until("the activation is two blocks away", || {
        let schedule = get(net, 0, "/v1/schedule");
        activation = schedule["pending"]["activation_height"].as_u64().or(activation);
        activation.is_some_and(|at| height(net, 0) + 2 >= at)
    });
    let activation = activation.unwrap();
    net.kill(&[2, 3]).unwrap();
    let is_in_force = get(net, 0, "/v1/schedule")["version"] == version;
    assert!(!is_in_force || height(net, 0) + 1 >= activation, "it came early");
    let was_in_time = height(net, 0) < activation;
    eprintln!("half are killed at {}, for the activation at {activation}", height(net, 0));
    come_back(&[2]);
    until("the version is in force", || height(net, 0) >= activation);
    net.kill(&[0, 1, 2]).unwrap();
    come_back(&net.all());
    wait_blocks(net, 3, 30);
    assert_eq!(get(net, 3, "/v1/schedule")["version"], version);
    was_in_time
}

pub fn assert_each_row_settled_once(sandbox: &Sandbox, outcome: &Outcome) {
    let Outcome { summary, rows, warning, .. } = outcome;
    let counts = (summary.settled, summary.bad_receipts);
    assert_eq!(counts, (summary.offered, 0), "{summary:?}, {warning:?}");
    let mut accounts = HashMap::<_, (i128, u64)>::new();
    for row in rows {
        for (account, sign) in [(row.from, -1), (row.to, 1)] {
            let (balance, entries) = accounts.entry(account).or_insert((BALANCE, 0));
            (*balance, *entries) = (*balance + sign * i128::from(row.amount.0), *entries + 1);
        }
    }
    assert!(accounts.len() > 50);
    for (account, (balance, entries)) in accounts {
        let shown = sandbox.ok(&format!("account show {account}"));
        assert_eq!(
            (&shown["balance"], &shown["entries"]),
            (&balance.to_string().into(), &entries.into())
        );
    }
}
