//! Pruning nodes between release 0.4.1 and this build, with all that can come between two steps.

use std::fs;

use super::*;

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn nodes_restart_and_are_restored_after_each_step_and_can_go_back() {
    let sandbox = Sandbox::of_release();
    let old = sandbox.stopped_network(&pruning(2, directory(&sandbox)));
    let new = old.clone().with_binary(crate::support::BINARY);
    let (mut builds, mut payments) = ([&old; 2], 0);
    let mut start_and_pay = |builds: [&Localnet; 2]| {
        (0..).zip(builds).for_each(|(index, build)| _ = build.start(&[index]).unwrap());
        (0..2).for_each(|at| _ = await_status(&new.node(at).unwrap(), "it votes", |it| it.voting));
        payments += 1;
        until("it pays", || sandbox.run(&format!("{PAY} rent-{payments}")).0 == 0);
    };
    let name_keepers = |index: usize| {
        let other = new.network.validators[1 - index].p2p.parse().unwrap();
        let (home, keepers) = (new.home(index), vec![other]);
        home.write_config(&Config { keepers, ..home.config().unwrap() }).unwrap();
    };
    let lose_data_and_restore = || {
        for entry in fs::read_dir(new.home(0).data_dir()).unwrap().map(Result::unwrap) {
            if !entry.file_name().to_str().unwrap().starts_with("signing.") {
                fs::remove_dir_all(entry.path())
                    .or_else(|_| fs::remove_file(entry.path()))
                    .unwrap();
            }
        }
        sandbox.ok("restore --home net/node0");
    };
    start_and_pay(builds);
    sandbox.ok("account new bank --suite hybrid");
    let opened = sandbox.ok("account open bank --from test:90 --amount 777");
    until("both have pruned it", || {
        load(&sandbox);
        let earliest = |at| status(&new.node(at).unwrap()).map(|it| it.earliest.local_bodies);
        (0..2).all(|at| earliest(at) > Some(height_of(&opened)))
    });

    sandbox.upgrade_commands();
    new.kill(&[0, 1]).unwrap();
    lose_data_and_restore();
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
        name_keepers(index);
        start_and_pay(builds);
    }
    new.kill(&[0, 1]).unwrap();
    lose_data_and_restore();
    start_and_pay(builds);
    assert_eq!(sandbox.ok("account show bank")["balance"], "777");
}
