//! History that a node must keep, and stops that must last.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::Init;
use keyturn_api::HistoryKind;
use keyturn_chain::{
    Ballot, Certificate, Genesis, Header, Height, Statement, ValidatorId, Vote, encode,
};
use keyturn_crypto::Hash;
use keyturn_node::home::Retention;
use keyturn_node::{Config, Home};
use keyturn_store::ChainStore;

use super::{Running, copy, place};
use crate::golden::{files, scratch_copy};
use crate::support::{Sandbox, quick};

fn only_validator(sandbox: &Sandbox, init: &Init) -> Home {
    let home = sandbox.stopped_network(init).home(0);
    place(&home, None);
    home
}

#[test]
fn an_archive_whose_config_is_cut_down_deletes_nothing_until_it_is_told_to() {
    let sandbox = Sandbox::new();
    let home = only_validator(&sandbox, &Init { keep_certificates: true, ..quick(1) });
    Running::start(&sandbox, &home).until_height(Height(31));
    let config = Config { retention: Retention::default(), ..home.config().unwrap() };
    home.write_config(&config).unwrap();
    let oldest = home.data_dir().join("certificates/000000000000.certificates");
    let error = Running::start(&sandbox, &home).stops_by(Height(0));
    assert!(error.contains("retention.keep_certificates") && error.contains("--accept-retention"));
    assert!(oldest.exists());

    sandbox.ok("node --accept-retention --home net/node0");
    Running::start(&sandbox, &home).until("it prunes", |_| !oldest.exists());
}

#[test]
fn a_gap_in_the_bodies_shows_with_its_remedy_until_a_peer_has_filled_it() {
    let sandbox = scratch_copy("format-1");
    let [peer, home] = ["home", "follower"].map(|name| Home::new(sandbox.path(name)));
    copy(&sandbox, peer.dir(), home.dir());
    home.write_config(&Config { validator: None, ..home.config().unwrap() }).unwrap();
    fs::remove_file(home.data_dir().join("bodies/000000000001.bodies")).unwrap();
    [&peer, &home].into_iter().for_each(|it| place(it, None));
    let mut node = Running::start(&sandbox, &home);
    let metrics = |node: &Running| {
        let url = format!("{}/metrics", node.home.config().unwrap().api_url());
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        block_on(async { Ok(client.get(url).send().await?.text().await?) }).unwrap()
    };
    node.until_height(Height(43));
    let [gap] = &node.status().unwrap().history_gaps[..] else { panic!("{:?}", node.status()) };
    assert_eq!((gap.kind, gap.from, gap.to), (HistoryKind::Bodies, Height(10), Height(19)));
    assert!(gap.remedy.contains("`peers`"));
    assert!(metrics(&node).contains("keyturn_history_gaps 1\n"));

    let _peer = Running::start(&sandbox, &peer);
    let peers = vec![peer.config().unwrap().p2p.into()];
    home.write_config(&Config { peers, ..home.config().unwrap() }).unwrap();
    node.until("the gap is filled", |status| status.history_gaps.is_empty());
    assert!(metrics(&node).contains("keyturn_history_gaps 0\n"));
}

/// Stores `header` with a certificate as the only one of a one-validator network's first epoch.
fn store_as_first_block(home: &Home, header: &Header) {
    let (network, ballot) = (home.genesis().unwrap().hash(), Ballot::Commit(header.hash()));
    let statement = Statement { height: header.height, round: header.round, ballot };
    let signer = home.keys().unwrap().list().unwrap().remove(0).secret.into();
    let vote = Vote::sign(&network, header.committee, statement, ValidatorId(0), &signer);
    let certificate = Certificate { statement, signers: vec![(vote.signer, vote.signatures)] };
    let headers = (header.parent, header.earlier_epochs, vec![header.stored()]);

    let preamble = encode(&(*b"keyturn\ncert", 1_u16, network));
    let mut bytes = [&preamble[..], &crc32fast::hash(&preamble).to_le_bytes()].concat();
    for (key, payload) in [(1_u64, encode(&certificate)), (1 << 63 | 1, encode(&headers))] {
        let head = encode(&(key, payload.len() as u32, crc32fast::hash(&payload)));
        let checksum = crc32fast::hash(&[&preamble[..], &head].concat());
        bytes.extend([&head[..], &checksum.to_le_bytes(), &payload].concat());
    }
    let folder = home.data_dir().join("certificates");
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join("000000000000.certificates"), bytes).unwrap();
}

#[test]
fn a_node_that_has_diverged_stays_stopped_until_its_operator_removes_the_file() {
    let sandbox = Sandbox::new();
    let good = only_validator(&sandbox, &quick(1));
    let home = Home::new(sandbox.path("diverging"));
    copy(&sandbox, good.dir(), home.dir());
    let mut node = Running::start(&sandbox, &good);
    node.until("it commits", |status| status.caught_up && status.height > Height(1));
    let header = block_on(async { Ok(node.api.block(Height(1)).await?) }).unwrap().header;
    drop(node);
    store_as_first_block(&home, &Header { state: Hash::default(), ..header.unwrap().0 });
    copy(&sandbox, &good.data_dir().join("bodies"), &home.data_dir());
    let cause = "the block that is committed at height 1 does not execute here";
    assert!(Running::start(&sandbox, &home).stops_by(Height(0)).contains(cause));

    // With this data, a start finds nothing wrong.
    fs::remove_dir_all(home.data_dir()).unwrap();
    copy(&sandbox, &good.data_dir(), &home.data_dir());
    let error = Running::start(&sandbox, &home).stops_by(Height(0));
    assert!(error.contains(cause) && error.contains("stopped.json"), "{error}");
    fs::write(home.dir().join("stopped.json"), "").unwrap();
    assert!(Running::start(&sandbox, &home).stops_by(Height(0)).contains("stopped.json"));
    fs::remove_file(home.dir().join("stopped.json")).unwrap();
    Running::start(&sandbox, &home).until_height(Height(5));
}

#[test]
fn the_addresses_of_release_0_2_are_read_and_its_home_gets_the_fence_against_0_1() {
    let sandbox = scratch_copy("release-0.2");
    let home = Home::new(sandbox.path("home"));
    let addresses = [(ValidatorId(1), "127.0.0.1:30202".parse().unwrap())];
    assert_eq!(home.learned_addresses(), addresses.into());
    let handovers = || files(&home.data_dir().join("handovers")).pop_first().unwrap().1;
    let before = handovers();
    drop(ChainStore::open(&home.data_dir(), &home.genesis().unwrap()).unwrap());
    let added = handovers().split_off(before.len());
    assert_eq!((added.len(), &added[..8]), (20, &u64::MAX.to_le_bytes()[..]));
}

#[test]
fn a_retention_is_not_accepted_beside_a_wrong_genesis() {
    let sandbox = Sandbox::new();
    let home = only_validator(&sandbox, &quick(1));
    Running::start(&sandbox, &home).until_height(Height(2));
    let genesis = home.genesis().unwrap();
    let epoch_blocks = 2 * genesis.epoch_blocks;
    home.write_genesis(&Genesis { epoch_blocks, ..genesis.clone() }).unwrap();
    let said = sandbox.fails("bad_input", "node --accept-retention --home net/node0");
    assert!(said.contains("another network"), "{said}");
    home.write_genesis(&genesis).unwrap();
    Running::start(&sandbox, &home).until_height(Height(5));
}
