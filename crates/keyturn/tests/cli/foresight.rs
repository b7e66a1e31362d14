//! What operators are told of a proposal that cannot end well, before it is too late.

use keyturn::commands::block_on;
use keyturn::localnet::Localnet;
use keyturn_chain::control::{Author, Change, Membership, Proposal, Request};
use keyturn_chain::{Epochs, ValidatorId};
use keyturn_crypto::Signer;
use serde_json::Value;

use crate::operators::{activation, api, confirming_all, get, homes, pass};
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, height, quick, until};

/// Submits a request of validator 0 to its node, with none of the command line's checks.
fn submit(net: &Localnet, request: Request) -> keyturn::failure::Result<()> {
    let (node, keyring) = (net.node(0)?, net.home(0).keys()?.keyring()?);
    block_on(async {
        let view = node.schedule().await?.governance;
        let (network, suite, sequence) = (view.network, view.suite, view.validators[0].sequence);
        let signer = Signer::from(keyring.0[0].clone());
        let author = Author { network, validator: ValidatorId(0), sequence, suite, signer };
        Ok(node.control(author.sign(request)).await.map(drop)?)
    })
}

#[test]
fn a_change_of_members_that_would_be_the_last_is_refused_with_the_step_that_avoids_it() {
    let [cause, step] = ["total weight to under 4", "raise a weight"];
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let refusal = sandbox.fails("refused", "schedule propose --home net/node0 --remove 3");
    assert!(refusal.contains(cause) && refusal.contains(step), "{refusal}");
    let removal = Membership { remove: vec![ValidatorId(3)], ..Membership::default() };
    let proposal = Proposal::new(Change::Members(removal), Epochs(10).start(10_000), Epochs(10));
    let refusal = submit(&net, Request::Propose(proposal)).unwrap_err().to_string();
    assert!(refusal.contains(cause), "{refusal}");

    for change in ["--reweigh 0=2", "--remove 3", "--reweigh 1=2"] {
        let voters = if change == "--reweigh 1=2" { 0..3 } else { 0..4 };
        let at = activation(&sandbox, &net, &pass(&sandbox, voters, change));
        until("all have activated it", || (0..3).all(|index| height(&net, index) >= at));
    }
    assert_eq!(get(&net, 0, "/v1/schedule")["total_weight"], 5);
}

#[test]
fn a_freeze_behind_a_pending_migration_is_promised_no_time_and_its_end_has_a_reason() {
    const MIGRATION: &str = "proposal to change the suite to ed25519+ml-dsa-65";
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let migration = pass(&sandbox, 0..4, "--suite hybrid");
    let freeze = sandbox.ok("schedule propose --home net/node1 --classical-accounts frozen");
    let freeze = freeze["proposal"].as_str().unwrap();
    let text = |words: String| {
        let output = sandbox.command("keyturn").args(words.split_whitespace()).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    let show = || text(format!("schedule show --node {}", api(&net, 1)));
    let warning = format!("the pending {MIGRATION} voids it");
    let approved = text(format!("schedule approve {} --proposal {freeze}", homes(0..4)));
    assert!(approved.contains(&warning), "{approved}");
    let shown = show();
    let (_, open) = shown.split_once("Open, from").unwrap();
    let timed = Vec::from_iter(open.lines().filter(|line| line.contains("in about")));
    assert!(open.contains(&warning), "{open}");
    assert!(matches!(timed[..], [only] if only.starts_with("  lapses")), "{open}");

    sandbox.ok(&format!("key register {} --scheme ml-dsa-65", homes(0..4)));
    activation(&sandbox, &net, &migration);
    let wait = format!("schedule wait --node {} --proposal {freeze}", api(&net, 1));
    for said in [sandbox.fails("refused", &wait), show()] {
        assert!(said.contains("voided") && said.contains(&format!("by the {MIGRATION}")), "{said}");
    }
}

#[test]
fn behind_a_replacement_of_keys_show_and_check_go_by_every_proposal_that_comes_first() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(4));
    let pass = |by: usize, change: &str| {
        let keys = confirming_all(&sandbox, change);
        let proposed = sandbox.ok(&format!("schedule propose --home net/node{by} {change} {keys}"));
        let id = proposed["proposal"].as_str().unwrap().to_owned();
        let node = api(&net, 0);
        sandbox
            .ok(&format!("schedule approve {} --proposal {id} --node {node} {keys}", homes(0..4)));
        id
    };
    let displaced = pass(0, "--max-accounts 20000000 --at 100000 --deadline 300000");
    sandbox.ok("key replace --home net/node2 --out keys.json");
    pass(1, "--replace-keys keys.json --at 200000");
    let last = pass(3, "--max-accounts 30000000 --deadline 300000");

    let show = ["schedule", "show", "--node", api(&net, 0)];
    let shown = sandbox.command("keyturn").args(show).output().unwrap().stdout;
    let shown = String::from_utf8(shown).unwrap();
    let of = |id: &str| shown.split("\n\n").find(|part| part.contains(id)).unwrap();
    assert!(of(&displaced).contains("activation  height 200010"), "{shown}");
    assert!(of(&last).contains("voids it") && !of(&last).contains("at the earliest"), "{shown}");
    let check = format!("schedule check --node {} --suite hybrid", api(&net, 0));
    assert!(sandbox.fails("refused", &check).contains("voids it"));
}

#[test]
fn check_refuses_behind_a_proposal_that_holds_the_slot_and_cannot_activate() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    pass(&sandbox, 0..1, "--max-accounts 20000000 --at 100000");
    // As the ledger shows the second of two equal replacements of keys.
    let stuck = Fault::json(|schedule: &mut Value| {
        schedule["pending"]["voids_others"] = false.into();
        schedule["pending"]["obstacle"] = "at its cut-off, it changes nothing; cancel it".into();
    });
    let node = Relay::new(api(&net, 0), "/schedule", stuck);
    let check = format!("schedule check --node {} --suite hybrid", node.url);
    assert!(sandbox.fails("refused", &check).contains("cannot activate"));
}
