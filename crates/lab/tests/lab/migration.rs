//! The migration benchmark at a small size, on loopback.

use std::process::Command;

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet, Owned};
use keyturn_crypto::Suite;

use crate::lab;

const LAB: &str = env!("CARGO_BIN_EXE_keyturn-lab");

#[test]
fn laggards_vote_again_between_the_activations_of_a_pruned_run() {
    let small = "--validators 4 --seconds 60 --rate 100 --accounts 1000 --seed 1";
    let figures = lab(&format!("bench migration {small} --migrate-at 15 50 --laggards --prune"));
    let era = |index: usize| figures["audit"]["eras"][index]["from_height"].as_u64().unwrap();
    let voting = figures["laggards"]["voting_height"].as_u64().unwrap();
    assert!(era(1) < voting && voting < era(2), "{figures}");
    assert_eq!(figures["audit"]["transfers_checked"], 6000);
}

#[test]
fn the_steps_for_separate_machines_migrate_nodes_that_run_in_copies_of_the_homes() {
    let scratch = tempfile::tempdir().unwrap();
    let [weights, own, machines] =
        ["weights.csv", "own", "machines"].map(|it| scratch.path().join(it));
    let cast =
        lab(&format!("bench apart cast --validators 4 --seed 1 --weights {}", weights.display()));
    let (epoch_blocks, block_ms, accounts) = (Some(10), Some(100), Some(10));
    let init = Init { weights: Some(weights), epoch_blocks, block_ms, accounts, ..Init::default() };
    Localnet::init(&own, &init).unwrap();
    let (dir, laggard) = (own.display(), &cast["laggards"][0]);
    let operate = format!(
        "bench apart operate --dir {dir} --seconds 45 --migrate-at 3 10 --laggards {laggard}"
    );
    let too_soon = Command::new(LAB).args(operate.split(' ')).output().unwrap();
    assert!(String::from_utf8_lossy(&too_soon.stderr).contains("run `bench apart keys`"));

    lab(&format!("bench apart keys --dir {dir}"));
    assert!(Command::new("cp").arg("-a").args([&own, &machines]).status().unwrap().success());
    let binary = std::path::Path::new(LAB).with_file_name("keyturn");
    let net = Owned(Localnet::open(&machines).unwrap().with_binary(binary));
    block_on(net.0.up()).unwrap();
    assert_eq!(lab(&operate)["laggards"]["validators"], 1);
    for index in net.0.all() {
        let status = block_on(async { Ok(net.0.node(index)?.status().await?) }).unwrap();
        assert_eq!((status.suite, status.voting), (Suite::LATTICE, true));
    }
}

#[test]
fn the_chain_has_every_answer_of_two_dated_gateways_through_both_migrations() {
    let small = "--validators 4 --seconds 45 --rate 100 --accounts 1000 --seed 1 --block-ms 250";
    let gateways = "--gateways 2 --suite lattice --dated";
    let figures = lab(&format!("bench migration {small} --no-waves --migrate-at 8 20 {gateways}"));
    assert_eq!((&figures["settled"], &figures["wrong_balances"]), (&4500.into(), &0.into()));
}
