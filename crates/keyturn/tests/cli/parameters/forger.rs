//! After the late-key window and the freeze, a forger with every Ed25519 secret gains nothing.

use std::fs;
use std::net::SocketAddr;

use keyturn::commands::block_on;
use keyturn::localnet::{Localnet, free_ports};
use keyturn_api::ErrorCode;
use keyturn_chain::control::Author;
use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_crypto::{Hash, Scheme, SecretKey, Signer};
use keyturn_mesh::Encoded;
use keyturn_node::Config;
use keyturn_protocol::{Consensus, Message, To};

use crate::closure::{Why, open};
use crate::operators::{activation, api, get, homes, pass};
use crate::peer::TestPeer;
use crate::support::{BINARY, Sandbox, height, until, wait_blocks};

const READY: &str = "--min-ready 0.7";
const LAGGARD: usize = 3;

/// A copy of the network before its first block, on other ports: the same genesis, and all its keys.
fn forged_network(sandbox: &Sandbox) -> Localnet {
    sandbox.snapshot("net", "forged");
    let mut forged = Localnet::open(&sandbox.path("forged")).unwrap().with_binary(BINARY);
    let first = free_ports(8).unwrap();
    let at = |offset: usize| SocketAddr::from(([127, 0, 0, 1], first + offset as u16));
    for index in forged.all() {
        let (p2p, api, peers) =
            (at(index), at(4 + index), (0..4).map(|peer| at(peer).into()).collect());
        let config =
            Config { p2p, api, peers, discover: false, ..forged.home(index).config().unwrap() };
        forged.home(index).write_config(&config).unwrap();
        forged.network.validators[index].api = config.api_url();
        forged.network.validators[index].p2p = p2p.to_string();
    }
    forged.network.write(&forged.dir).unwrap();
    forged
}

fn stolen_key(forged: &Localnet, index: usize) -> Signer {
    forged.home(index).keys().unwrap().list().unwrap().remove(0).secret.into()
}

fn tries_the_laggards_seat(net: &Localnet, forged: &Localnet) {
    let node = net.node(0).unwrap();
    let view = block_on(async { Ok(node.schedule().await?) }).unwrap().governance;
    let (validator, signer) = (ValidatorId(LAGGARD as u32), stolen_key(forged, LAGGARD));
    let sequence = view.validator(validator).unwrap().sequence;
    let author = Author { network: view.network, validator, sequence, suite: view.suite, signer };
    let late = author.register(&SecretKey::generate(Scheme::ML_DSA_65));
    let refusal = block_on(async { Ok(node.control(late).await) }).unwrap().unwrap_err();
    assert_eq!(refusal.api_code(), Some(ErrorCode::Refused), "{refusal}");
}

/// It links as each validator in turn, and sends votes. A peer that took it for that validator would
/// send it votes, which guests do not get.
fn tries_the_links(net: &Localnet, forged: &Localnet) {
    let dialing = Localnet { network: net.network.clone(), ..forged.clone() };
    let genesis = net.genesis().unwrap();
    for index in [1, LAGGARD] {
        let mut peer = TestPeer::new(&dialing, Some(index), &[0]);
        let (to, goal) = (To::One(peer.linked()), height(net, 0) + 10);
        until("ten blocks pass", || {
            let open = Height(height(net, 0) + 1);
            let statement =
                Statement { height: open, round: Round(0), ballot: Ballot::Commit(Hash([6; 32])) };
            let (id, keys) = (ValidatorId(index as u32), stolen_key(forged, index));
            let vote =
                Vote::sign(&genesis.hash(), genesis.committee().hash(), statement, id, &keys);
            peer.mesh.send(to, &Encoded::new(&Message::Consensus(Consensus::Vote(vote))));
            let is_vote = |(_, message): &(_, Message)| {
                matches!(message, Message::Consensus(Consensus::Vote(_)))
            };
            assert!(!peer.poll().iter().any(is_vote), "it passes for validator {index}");
            open.0 > goal
        });
    }
    assert_eq!(get(net, 0, "/v1/equivocations")["count"], 0);
}

/// A validator with an empty disk finds only the forger's chain, which is longer, and later its own.
fn tries_a_returning_node(net: &Localnet, forged: &Localnet) {
    let (home, true_block) = (net.home(2), get(net, 0, "/v1/blocks/5")["hash"].take());
    assert_ne!(get(forged, 0, "/v1/blocks/5")["hash"], true_block);
    net.kill(&[2]).unwrap();
    fs::remove_dir_all(home.data_dir()).unwrap();
    let (own, port) = (home.config().unwrap(), free_ports(1).unwrap());
    let (p2p, peers) = (([127, 0, 0, 1], port).into(), forged.home(0).config().unwrap().peers);
    home.write_config(&Config { p2p, peers, ..own.clone() }).unwrap();
    net.start(&[2]).unwrap();
    until("it answers", || get(net, 2, "/v1/status").is_object());
    wait_blocks(net, 0, 40);
    let status = get(net, 2, "/v1/status");
    assert!(status["caught_up"] == false && status["height"] == 0, "{status}");

    let peers = [home.config().unwrap().peers, own.peers.clone()].concat();
    home.write_config(&Config { p2p, peers, ..own }).unwrap();
    until("it votes on the true chain", || get(net, 2, "/v1/status")["voting"] == true);
    until("it has the old blocks", || get(net, 2, "/v1/blocks/5").is_object());
    assert_eq!(get(net, 2, "/v1/blocks/5")["hash"], true_block);
}

#[test]
fn a_forger_of_ed25519_gains_nothing_and_the_true_owners_return_by_proposal() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&open(Why::Laggard, crate::support::quick(4)));
    let forged = forged_network(&sandbox);
    block_on(forged.up()).unwrap();
    block_on(net.up()).unwrap();
    sandbox.ok("account new owner --suite classical");
    sandbox.ok("account open owner --from test:0 --amount 500");
    assert!(sandbox.command("cp").args(["-rp", "owner", "thief"]).status().unwrap().success());

    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..LAGGARD)));
    for change in ["--suite hybrid --late-key-epochs 1", "--classical-accounts frozen"] {
        activation(&sandbox, &net, &pass(&sandbox, 0..LAGGARD, &format!("{change} {READY}")));
    }
    let is_over = |index| {
        let set = get(&net, index, "/v1/schedule")["parameters"].take();
        set["late_keys_until"].is_null() && set["accounts"]["classical"] == "frozen"
    };
    until("all know that the window has closed", || (0..4).all(is_over));

    tries_the_laggards_seat(&net, &forged);
    tries_the_links(&net, &forged);
    for theft in [
        "transfer --from thief --to test:9 --amount 500 --again",
        "account rekey thief --without-backup --suite lattice",
    ] {
        sandbox.fails("frozen", theft);
    }

    let row = |wallet| {
        let made = sandbox.ok(&format!("account replace {wallet}"));
        ["holder", "old_keys", "new_keys"]
            .map(|field| made[field].as_str().unwrap().to_owned())
            .join(",")
    };
    let seat = sandbox.ok("key replace --home net/node3 --out seat.json")["keys"].take();
    let list =
        |row| format!("holder,old_keys,new_keys\n{LAGGARD},,{}\n{row}\n", seat.as_str().unwrap());
    fs::write(sandbox.path("grants.csv"), list(row("owner"))).unwrap();
    fs::write(sandbox.path("thiefs.csv"), list(row("thief"))).unwrap();
    let proposed =
        sandbox.ok(&format!("schedule propose --home net/node0 --grant-keys grants.csv {READY}"));
    let id = proposed["proposal"].as_str().unwrap();
    sandbox.ok(&format!(
        "schedule approve {} --proposal {id} --grant-keys grants.csv",
        homes(0..LAGGARD)
    ));
    activation(&sandbox, &net, id);
    until("all know of the list", || {
        (0..4).all(|index| get(&net, index, "/v1/schedule")["parameters"]["grants"] == 2)
    });

    sandbox.fails("missing_key", "account claim thief --grant-keys grants.csv");
    assert_eq!(sandbox.run("account claim thief --grant-keys thiefs.csv").0, 1);
    sandbox.ok("account claim owner --grant-keys grants.csv");
    assert_eq!(sandbox.ok("account claim owner --grant-keys grants.csv")["changed"], false);
    sandbox.ok("transfer --from owner --to test:1 --amount 500 --again");
    sandbox.ok("key claim --home net/node3 --grant-keys grants.csv");
    until("the laggard votes", || get(&net, LAGGARD, "/v1/status")["voting"] == true);

    tries_a_returning_node(&net, &forged);
    sandbox
        .ok(&format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&net, 0)));
}
