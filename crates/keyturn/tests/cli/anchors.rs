//! What a client fetches of the chain's past, and what it remembers of it.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_api::ErrorCode;
use keyturn_chain::Height;
use keyturn_client::{Light, Options};
use keyturn_crypto::Suite;

use crate::relay::{Fault, HISTORY, Relay};
use crate::support::{Sandbox, before_and_from_version_4, height, quick, wait_blocks};

const PAY: &str = "transfer --from test:0 --to test:1 --amount 1";

/// A network with two changes of committee, and a payment `old` from before them.
fn migrated(sandbox: &Sandbox) -> Localnet {
    let net = sandbox.network(&quick(1));
    sandbox.ok(&format!("{PAY} --reference old"));
    for suite in [Suite::HYBRID, Suite::LATTICE] {
        block_on(net.migrate(suite, Default::default())).unwrap();
    }
    wait_blocks(&net, 0, 2);
    net
}

/// How many requests for `route` a command makes of five nodes.
fn requests(sandbox: &Sandbox, net: &Localnet, command: &str, route: &str) -> usize {
    let api = &net.network.validators[0].api;
    let relays = [(); 5].map(|()| Relay::new(api, "no route", Fault::Hang));
    let urls: Vec<_> = relays.iter().map(|relay| relay.url.as_str()).collect();
    sandbox.ok(&format!("{command} --node {}", urls.join(",")));
    relays.iter().map(|relay| relay.requests(route).len()).sum()
}

#[test]
fn handovers_are_fetched_once_and_never_below_a_checkpoint() {
    let sandbox = Sandbox::new();
    let net = migrated(&sandbox);
    let commands =
        ["account show test:0", "light", PAY, "receipt get --from test:0 --reference old"];
    for command in commands {
        sandbox.forget_anchors();
        assert_eq!(requests(&sandbox, &net, command, "handovers"), 1, "{command}");
        assert_eq!(requests(&sandbox, &net, command, "handovers"), 0, "{command}");
    }
    sandbox.ok("checkpoint take --min-nodes 1 --out march");
    for command in commands {
        sandbox.forget_anchors();
        let anchored = format!("{command} --checkpoint march");
        assert_eq!(requests(&sandbox, &net, &anchored, "handovers"), 0, "{command}");
        assert_eq!(requests(&sandbox, &net, &anchored, "next-committee"), 0, "{command}");
    }
}

#[test]
fn an_anchor_changes_no_receipt_file_and_hides_no_old_block() {
    let sandbox = Sandbox::new();
    let net = migrated(&sandbox);
    sandbox.ok(&format!("{PAY} --reference new"));
    // A block's own certificate gives way to its epoch's seal.
    wait_blocks(&net, 0, 40);
    for reference in ["old", "new"] {
        sandbox.forget_anchors();
        let files = ["first", "again"].map(|name| {
            let get = format!("receipt get --from test:0 --reference {reference} --out {name}");
            assert_eq!(sandbox.ok(&get)["anchored"], false);
            sandbox.ok(&format!("receipt verify {name}"));
            keyturn::files::read_proof(&sandbox.path(name)).unwrap()
        });
        assert_eq!(files[0].handovers.len(), if reference == "old" { 0 } else { 2 });
        assert_eq!(files[0].handovers, files[1].handovers);
    }

    let anchors = Some(sandbox.path("state-home/keyturn"));
    let options = Options { anchors, passes: sandbox.observers_passes(), ..Options::default() };
    let light = Light::with_options(net.genesis().unwrap(), None, &net.network.apis(), options);
    let (mut commits, tip) = (light.unwrap().commits(Height(1), true), height(&net, 0));
    let every_block = async {
        for height in 1..=tip + 2 {
            assert_eq!(commits.next().await?.0.height, Height(height));
        }
        Ok(())
    };
    block_on(every_block).unwrap();
}

#[test]
fn a_damaged_anchor_is_named_and_one_that_cannot_be_kept_is_a_warning() {
    let sandbox = Sandbox::new();
    migrated(&sandbox);
    sandbox.ok("light");
    let files =
        fs::read_dir(sandbox.path("state-home/keyturn")).unwrap().map(|it| it.unwrap().path());
    files.filter(|path| path.is_file()).for_each(|path| fs::write(path, "torn").unwrap());
    assert!(sandbox.fails("bad_input", "light").contains(".anchor"));

    sandbox.forget_anchors();
    fs::write(sandbox.path("state-home"), "not a directory").unwrap();
    let output = sandbox.keyturn("account show test:0").output().unwrap();
    let warning = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && warning.contains("XDG_STATE_HOME"), "{warning}");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_payment_finds_the_one_node_that_keeps_the_past() {
    before_and_from_version_4(quick(1)).iter().for_each(find_the_past);
}

fn find_the_past(init: &Init) {
    let sandbox = Sandbox::of_release();
    let net = sandbox.network(init);
    let (api, pay) = (&net.network.validators[0].api, format!("{PAY} --reference rent"));
    let first = sandbox.ok(&pay);
    sandbox.upgrade(&net);
    // This machine's record of the account's orders goes with them.
    sandbox.forget_anchors();
    let pruning = [(); 7].map(|()| Relay::new(api, HISTORY, Fault::Refuse(ErrorCode::Pruned)));
    let urls: Vec<_> = pruning.iter().map(|relay| relay.url.as_str()).collect();
    assert_eq!(
        sandbox.ok(&format!("{pay} --node {},{api}", urls.join(","))),
        crate::paying::repeat_of(&first)
    );
}
