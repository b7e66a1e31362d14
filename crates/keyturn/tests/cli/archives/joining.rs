//! Snapshots pass between this build and the release before it.

use std::time::Instant;

use keyturn::localnet::Process;

use super::*;
use crate::support::{DEADLINE, at_version};

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn nodes_of_release_0_4_and_of_this_one_join_by_each_others_snapshots() {
    let sandbox = Sandbox::new();
    let init = Init { archive: None, ..pruning(1, directory(&sandbox)) };
    let net = sandbox.network(&at_version(6, init));
    sandbox.ok("account new bank --suite lattice");
    let opened = sandbox.ok("account open bank --from test:90 --amount 9");
    wait_blocks(&net, 0, 20);
    load_until_a_snapshot(&sandbox, &net);
    await_pruning(&net.node(0).unwrap(), height_of(&opened));
    let follows = |node: &Node| {
        let paid = sandbox.ok("transfer --from bank --to test:91 --amount 1 --again");
        await_status(node, "it follows", |now| now.caught_up && now.height >= height_of(&paid));
        sandbox.ok(&format!("account show bank --genesis net/genesis.json --node {}", node.url()));
    };

    let validator = net.network.validators[0].p2p.clone();
    new_home(&sandbox, "old", &[validator], "");
    let home = Home::new(sandbox.path("old"));
    let (config, process) = (home.config().unwrap(), Process { log: home.dir().join("log"), home });
    let binary = crate::release::release();
    process
        .await_start(process.spawn(binary.as_ref()).unwrap(), Instant::now() + DEADLINE)
        .unwrap();
    follows(&Node::new(&config.api_url()).unwrap());

    new_home(&sandbox, "new", &[config.p2p.to_string()], "");
    let (new, tip) = (start_home(&sandbox, &net, "new").1, status(&net.node(0).unwrap()).unwrap());
    await_status(&new, "it has joined through the old node", |now| now.height >= tip.height);

    stop_home(&sandbox, "old");
    fs::remove_file(sandbox.path("old/log")).unwrap();
    follows(&start_home(&sandbox, &net, "old").1);
    let log = fs::read_to_string(sandbox.path("old/log")).unwrap();
    assert!(log.contains("loaded a snapshot") && !log.contains("fetching a snapshot"), "{log}");
}
