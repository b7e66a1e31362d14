//! The changelog's steps from release 0.3, in their order, with all that can come between two of them.

use std::fs;

use super::*;
use crate::support::version_4;
use crate::version_4::run_old;

const CHANGELOG: &str = include_str!("../../../../../CHANGELOG.md");

/// The place, among those steps, of the first that has these `words`.
fn step_with(words: &str) -> usize {
    let (_, steps) = CHANGELOG.split_once("### Upgrading from 0.3").unwrap();
    steps.split(". **").position(|step| step.contains(words)).unwrap()
}

#[test]
#[ignore = "needs a build of release 0.3, in KEYTURN_RELEASE_0_3"]
fn nodes_restart_and_are_restored_after_each_step_and_can_go_back() {
    let sandbox = Sandbox::new();
    let new = sandbox.stopped_network(&version_4(pruning(2, directory(&sandbox))));
    let binary = std::env::var("KEYTURN_RELEASE_0_3").expect("see scripts/build-release").into();
    let old = Localnet { binary, ..new.clone() };
    let (mut builds, mut payments) = ([&old; 2], 0);
    let mut start_and_pay = |builds: [&Localnet; 2]| {
        (0..).zip(builds).for_each(|(index, build)| _ = build.start(&[index]).unwrap());
        (0..2).for_each(|at| _ = await_status(&new.node(at).unwrap(), "it votes", |it| it.voting));
        payments += 1;
        until("it pays", || sandbox.run(&format!("{PAY} rent-{payments}")).0 == 0);
    };
    let name_keepers = |index: usize, are_named: bool| {
        let other = new.network.validators[1 - index].p2p.parse().unwrap();
        let (home, keepers) = (new.home(index), Vec::from_iter(are_named.then_some(other)));
        home.write_config(&Config { keepers, ..home.config().unwrap() }).unwrap();
    };
    let lose_data_and_restore = |with_this_release: bool| {
        for entry in fs::read_dir(new.home(0).data_dir()).unwrap().map(Result::unwrap) {
            if !entry.file_name().to_str().unwrap().starts_with("signing.") {
                fs::remove_dir_all(entry.path())
                    .or_else(|_| fs::remove_file(entry.path()))
                    .unwrap();
            }
        }
        match with_this_release {
            true => _ = sandbox.ok("restore --home net/node0"),
            false => run_old(&sandbox, "restore --home net/node0"),
        }
    };
    start_and_pay(builds);
    run_old(&sandbox, "account new bank --suite hybrid");
    let opened = sandbox.ok("account open bank --from test:90 --amount 777");
    until("both have pruned it", || {
        load(&sandbox);
        let earliest = |at| status(&new.node(at).unwrap()).map(|it| it.earliest.local_bodies);
        (0..2).all(|at| earliest(at) > Some(height_of(&opened)))
    });

    let upgrade = step_with("Upgrade nodes and signers");
    let (keepers, restore) = (step_with("`keepers`"), step_with("`restore`"));
    new.kill(&[0, 1]).unwrap();
    (0..2).for_each(|index| name_keepers(index, keepers < upgrade));
    lose_data_and_restore(restore < upgrade);
    old.start(&[0]).unwrap();
    await_status(&new.node(0).unwrap(), "it needs no peer", |it| it.height > height_of(&opened));
    new.kill(&[0]).unwrap();
    start_and_pay(builds);

    for (index, is_upgraded) in [(0, true), (0, false), (1, true), (0, true)] {
        new.kill(&[0, 1]).unwrap();
        if !is_upgraded {
            // The way back after a crash, since only a clean stop leaves a record in the old format.
            new.start(&[index]).and_then(|_| new.stop(&[index])).unwrap();
        }
        builds[index] = if is_upgraded { &new } else { &old };
        name_keepers(index, is_upgraded);
        start_and_pay(builds);
    }
    new.kill(&[0, 1]).unwrap();
    lose_data_and_restore(true);
    start_and_pay(builds);
    assert_eq!(sandbox.ok("account show bank")["balance"], "777");
}
