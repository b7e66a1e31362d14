//! Objects of an archive get a flipped bit, are cut or are lost, by a seed. `restore` must then succeed
//! exactly if the lone validator that it fills pays, and an audit exactly if no history is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::harms::{Harm, Source, files_under, in_lanes};
use super::*;

/// In the first round, each kind of object is harmed alone. Later rounds add one or two others.
const ROUNDS: usize = 2;
/// How long a node that must not pay is given for each step.
const CHANCE: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    /// An audit reads it.
    History,
    /// It follows from the history. An audit reports damage to it, and does without it.
    Copy,
    /// Only nodes read it.
    Hint,
    /// Without it, a node does not take the archive for its own. So it is never lost here.
    Mark,
}

/// The archive's objects, by their role and the ending of their names.
fn kinds(source: &Source) -> Vec<(Role, Vec<PathBuf>)> {
    let (root, mut kinds) = (source.sandbox.path("history"), BTreeMap::<_, Vec<_>>::new());
    for path in BTreeSet::from_iter(files_under(root.clone())) {
        let name = path.strip_prefix(&root).unwrap();
        let ending = name.extension().map_or("", |it| it.to_str().unwrap());
        let number = name.iter().nth(1).and_then(|it| it.to_str()?.get(..12)?.parse().ok());
        let role = match ending {
            "references" | "json" => Role::Copy,
            "table" | "pages" | "root" => Role::Hint,
            "" => Role::Mark,
            // The stop has interrupted this upload.
            _ if ending.contains('#') || number > Some(source.last) => continue,
            "snapshots" if number > Some(0) => Role::Copy,
            _ => Role::History,
        };
        kinds.entry((role, ending.to_owned())).or_default().push(name.to_owned());
    }
    kinds.into_iter().map(|((role, _), names)| (role, names)).collect()
}

/// Starts the node, resumes it, and pays. It waits for long only if that `should` work.
fn pays(sandbox: &Sandbox, node: &Node, should: bool) -> bool {
    let patience = if should { crate::support::DEADLINE } else { CHANCE };
    let mut process = sandbox.keyturn("node --home net/node0").spawn().unwrap();
    let (began, timeout) = (Instant::now(), format!("--timeout {}", patience.as_secs()));
    until("it is held back", || {
        let reason = status(node).and_then(|now| now.reason);
        reason.is_some_and(|it| it.starts_with("held back"))
            || process.try_wait().unwrap().is_some()
            || (!should && began.elapsed() > patience)
    });
    until("it has looked over its archive", || {
        let at = status(node).map_or(String::new(), |it| format!("--at {}:{}", it.height, it.hash));
        let (code, answer) = sandbox.run(&format!("resume --home net/node0 {at} {timeout}"));
        code == 0 || !should || !answer.to_string().contains("once it has looked")
    });
    let has_paid = sandbox.run(&format!("{PAY} later --node {} {timeout}", node.url())).0 == 0;
    process.kill().and_then(|()| process.wait()).unwrap();
    has_paid
}

/// Returns whether the audit has passed, and whether the restore has succeeded.
fn run(source: &Source, kinds: &[(Role, Vec<PathBuf>)], seed: usize) -> [bool; 2] {
    let ((sandbox, node), mut random) = (source.copy(), StdRng::seed_from_u64(seed as u64));
    let others = if seed < kinds.len() { 0 } else { random.random_range(1..=2) };
    let others = Vec::from_iter((0..others).map(|_| kinds.choose(&mut random).unwrap()));
    let mut harmed = BTreeMap::new();
    for (role, names) in others.into_iter().chain([&kinds[seed % kinds.len()]]) {
        let harm = Harm::ALL[random.random_range(0..if *role == Role::Mark { 2 } else { 3 })];
        harmed.insert(names.choose(&mut random).unwrap(), (*role, harm));
    }
    for (name, (_, harm)) in &harmed {
        harm.strike(&sandbox.path("history").join(name), &mut random);
    }

    let audit = "audit --genesis net/genesis.json --archive history --depth all";
    let (code, report) = sandbox.run(&format!("{audit} --to {}", source.last));
    let is_missing = harmed.values().any(|(role, _)| *role == Role::History);
    let names_damage = harmed.iter().any(|(name, &(role, harm))| {
        role == Role::Copy && harm != Harm::Loss && report.to_string().contains(objects::name(name))
    });
    assert_eq!(code == 0, !is_missing && !names_damage, "seed {seed}: {harmed:?}: {report}");

    let (restored, answer) = sandbox.run("restore --home net/node0");
    assert!(restored == 0 || is_missing, "seed {seed}: {harmed:?}: {answer}");
    let has_paid = pays(&sandbox, &node, restored == 0);
    assert_eq!(has_paid, restored == 0, "seed {seed}: {harmed:?}: {answer}");
    [code == 0, restored == 0]
}

fn restore_and_audit_tell_the_truth(has_old_layout: bool) {
    let rounds = std::env::var("KEYTURN_DAMAGE_ROUNDS").map_or(ROUNDS, |it| it.parse().unwrap());
    let source = &Source::new(has_old_layout);
    let kinds = &kinds(source);
    assert_eq!(kinds.len(), if has_old_layout { 7 } else { 12 }, "{kinds:?}");
    let verdicts =
        BTreeSet::from_iter(in_lanes(rounds * kinds.len(), |seed| run(source, kinds, seed)));
    assert_eq!(verdicts, [[false, false], [false, true], [true, true]].into());
}

#[test]
fn restore_and_audit_tell_the_truth_of_a_damaged_archive() {
    restore_and_audit_tell_the_truth(false);
}

#[test]
fn restore_and_audit_tell_the_truth_of_a_damaged_archive_in_the_old_layout() {
    restore_and_audit_tell_the_truth(true);
}
