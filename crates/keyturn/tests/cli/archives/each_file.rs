//! Each kind of file in a lone validator's `data/` gets a flipped bit, is cut, and is lost. The node
//! deletes nothing intact, and pays again: by itself, or once a good copy is back.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::harms::{Harm, Source, files_under, in_lanes};
use super::*;
use crate::support::relabel_records;

/// What a node that goes on never deletes, and could not work out again.
const KEPT: [&str; 5] = ["account-keys", "bodies", "certificates", "handovers", "sealed"];

#[derive(Debug, PartialEq, Eq)]
enum Start {
    Pays,
    HeldBack,
    /// With what it said.
    Stops(String),
}

fn start(sandbox: &Sandbox, node: &Node, source: &Source, resumes: bool) -> Start {
    let (mut command, log) = (sandbox.keyturn("node --home net/node0"), sandbox.path("log"));
    let file = fs::File::create(&log).unwrap();
    let mut process = command.stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap();
    let pay =
        |reference| sandbox.run(&format!("{PAY} {reference} --node {} --timeout 5", node.url()));
    let mut start = None;
    until("it pays, stops or is held back", || {
        let now = status(node);
        if process.try_wait().unwrap().is_some() {
            start = Some(Start::Stops(fs::read_to_string(&log).unwrap()));
        } else if now
            .as_ref()
            .and_then(|it| it.reason.as_ref())
            .is_some_and(|it| it.starts_with("held back"))
        {
            match resumes {
                true => {
                    let Status { height, hash, .. } = now.unwrap();
                    sandbox.run(&format!("resume --home net/node0 --at {height}:{hash}"));
                }
                false => start = Some(Start::HeldBack),
            }
        } else if now.is_some_and(|it| it.voting)
            && pay("later").0 == 0
            && let (0, again) = pay("rent")
        {
            assert_eq!(again["id"], source.rent["id"], "it has paid twice");
            start = Some(Start::Pays);
        }
        start.is_some()
    });
    process.kill().and_then(|()| process.wait()).unwrap();
    start.unwrap()
}

fn run(source: &Source, name: &Path, harm: Harm, seed: usize) {
    let ((sandbox, node), good) = (source.copy(), source.sandbox.path("data"));
    let (data, case) = (sandbox.path("net/node0/data"), format!("{harm:?} of {name:?}"));
    assert!(sandbox.command("cp").arg("-a").args([&good, &data]).status().unwrap().success());
    relabel_records(&data);
    let intact = fs::read(data.join(name)).unwrap();
    harm.strike(&data.join(name), &mut StdRng::seed_from_u64(seed as u64));

    let first = start(&sandbox, &node, source, false);
    for path in KEPT.iter().map(|it| good.join(it)).filter(|it| it.exists()).flat_map(files_under) {
        let (other, bytes) = (path.strip_prefix(&good).unwrap(), fs::read(&path).unwrap());
        let mut places = std::iter::once(data.join(other)).chain(files_under(data.clone()));
        let is_kept =
            other == name || places.any(|it| fs::read(it).is_ok_and(|it| it.starts_with(&bytes)));
        assert!(is_kept, "{case}: {other:?} is gone");
    }
    match &first {
        Start::Pays => return,
        Start::HeldBack => {}
        Start::Stops(said) => assert!(said.contains(objects::name(name)), "{case}: {said}"),
    }
    fs::write(data.join(name), intact).unwrap();
    // A node that lacked a block above which it had voted counts its record as lost, and must be resumed.
    assert_eq!(start(&sandbox, &node, source, true), Start::Pays, "{case}");
}

#[test]
fn no_harm_to_one_file_costs_an_intact_one_and_a_good_copy_heals_the_node() {
    let source = Source::new(false);
    let (data, mut newest) = (source.sandbox.path("data"), BTreeMap::<String, PathBuf>::new());
    for path in BTreeSet::from_iter(files_under(data.clone())) {
        let name = path.strip_prefix(&data).unwrap();
        // The last file in `sealed/` has no headers.
        let is_number = |it: char| it.is_ascii_digit() && !name.starts_with("sealed");
        let kind = name.to_str().unwrap().replace(is_number, "");
        if path.metadata().unwrap().len() > 0 && !kind.contains("draft") {
            newest.insert(kind, name.to_owned());
        }
    }
    assert!(newest.len() >= 18, "{newest:?}");
    let cases = Vec::from_iter(newest.values().flat_map(|name| Harm::ALL.map(|harm| (name, harm))));
    in_lanes(cases.len(), |seed| run(&source, cases[seed].0, cases[seed].1, seed));
}
