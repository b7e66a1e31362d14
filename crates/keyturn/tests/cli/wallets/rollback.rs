//! A client that has seen a block meets a chain that was rolled back to below it, and has gone on.

use keyturn::commands::block_on;
use keyturn_crypto::Suite;

use super::shell;
use crate::support::{Sandbox, height, quick, until, wait_blocks};

/// Runs `meanwhile` on blocks that the chain then loses.
fn rolled_back_after(meanwhile: impl FnOnce(&Sandbox)) -> Sandbox {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    block_on(net.migrate(Suite::HYBRID, Default::default())).unwrap();
    wait_blocks(&net, 0, 3);
    net.kill(&[0]).unwrap();
    sandbox.snapshot("net/node0", "backup");
    block_on(net.up()).unwrap();
    wait_blocks(&net, 0, 5);
    sandbox.ok("transfer --from test:0 --to test:1 --amount 1");
    meanwhile(&sandbox);
    let lost = height(&net, 0);
    net.kill(&[0]).unwrap();
    shell(&sandbox, "rm -r net/node0");
    sandbox.snapshot("backup", "net/node0");
    block_on(net.up()).unwrap();
    until("the second history is longer", || height(&net, 0) > lost);
    sandbox
}

#[test]
fn a_newer_checkpoint_does_not_replace_a_remembered_block_that_it_lacks() {
    let sandbox = rolled_back_after(|sandbox| drop(sandbox.ok("light --state state")));
    sandbox.ok("checkpoint take --min-nodes 1 --out today");
    sandbox.fails("nodes_disagree", "light --state state --checkpoint today");
}

#[test]
fn a_remembered_anchor_does_not_vouch_for_a_history_that_lacks_its_checkpoint() {
    let show = "account show test:1 --checkpoint taken";
    let sandbox = rolled_back_after(|sandbox| {
        sandbox.ok("checkpoint take --min-nodes 1 --out taken");
        (0..2).for_each(|_| drop(sandbox.ok(show)));
    });
    for command in [show, "light --checkpoint taken"] {
        assert!(sandbox.fails("bad_answer", command).contains("lacks the checkpoint"));
    }
}

#[test]
fn the_state_of_light_does_not_replace_its_checkpoint() {
    let (sandbox, _net) = super::with_bank(&crate::support::quick(1));
    sandbox.ok("checkpoint take --min-nodes 1 --out today");
    assert!(
        sandbox.fails("bad_input", "light --state today --checkpoint today").contains("replace")
    );
}
