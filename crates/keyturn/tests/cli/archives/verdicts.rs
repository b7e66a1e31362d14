//! Objects of an archive get a flipped bit, are cut or are lost, by a seed. `restore` must then succeed
//! exactly if the lone validator that it fills pays, and an audit exactly if no history is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use keyturn::localnet::free_ports;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

/// In the first round, each kind of object is harmed alone. Later rounds add one or two others.
const ROUNDS: usize = 2;
const LANES: usize = 3;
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

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Harm {
    Flip,
    Cut,
    Loss,
}

/// A stopped network whose only node has lost its data, and its archive in `history`.
struct Source {
    sandbox: Sandbox,
    config: Config,
    last: u64,
}

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

impl Source {
    /// The archive has a handover. In the present layout it also has a snapshot, the log and indexes.
    fn new(has_old_layout: bool) -> Self {
        let sandbox = Sandbox::new();
        let archive = Some(directory(&sandbox));
        let net = sandbox.network(&Init { archive, keep_certificates: true, ..quick(1) });
        let node = net.node(0).unwrap();
        sandbox.ok(&format!("{PAY} rent"));
        sandbox.ok("key rotate --home net/node0 --scheme ed25519");
        await_status(&node, "the key takes effect", |now| now.committee == 1);
        if !has_old_layout {
            load_until_a_snapshot(&sandbox, &net);
            until("it is uploaded", || {
                let mut all = objects::all(&sandbox, "history", "snapshots").into_iter();
                all.any(|(height, path)| {
                    height > 0 && path.parent().unwrap().ends_with("manifests")
                })
            });
        }
        let later = height_of(&sandbox.ok(&format!("{PAY} fuel"))) + 30;
        let now = await_status(&node, "it is archived", |now| now.archived >= Some(later));
        if has_old_layout {
            let to = now.archived.unwrap();
            sandbox.ok(&format!("export --node {} --archive old --to {to}", node.url()));
        }
        net.down().unwrap();
        if has_old_layout {
            objects::into_old_layout(&sandbox, "old");
            fs::rename(sandbox.path("history/nodes"), sandbox.path("old/nodes")).unwrap();
            fs::remove_dir_all(sandbox.path("history")).unwrap();
            fs::rename(sandbox.path("old"), sandbox.path("history")).unwrap();
        }
        fs::remove_dir_all(net.home(0).data_dir()).unwrap();
        let last = match has_old_layout {
            true => now.archived.unwrap().0,
            false => 10 * last_epoch(&sandbox, "history") + 9,
        };
        Self { config: net.home(0).config().unwrap(), sandbox, last }
    }

    /// The archive's objects, by their role and the ending of their names.
    fn kinds(&self) -> Vec<(Role, Vec<PathBuf>)> {
        let (root, mut kinds) = (self.sandbox.path("history"), BTreeMap::<_, Vec<_>>::new());
        for path in BTreeSet::from_iter(files_under(root.clone())) {
            let name = path.strip_prefix(&root).unwrap();
            let ending = name.extension().map_or("", |it| it.to_str().unwrap());
            let number = name.iter().nth(1).and_then(|it| it.to_str()?.get(..12)?.parse().ok());
            let role = match ending {
                "references" | "json" => Role::Copy,
                "table" | "pages" | "root" => Role::Hint,
                "" => Role::Mark,
                // The stop has interrupted this upload.
                _ if ending.contains('#') || number > Some(self.last) => continue,
                "snapshots" if number > Some(0) => Role::Copy,
                _ => Role::History,
            };
            kinds.entry((role, ending.to_owned())).or_default().push(name.to_owned());
        }
        kinds.into_iter().map(|((role, _), names)| (role, names)).collect()
    }

    /// A copy with ports of its own, and its node.
    fn copy(&self) -> (Sandbox, Node) {
        let (sandbox, port) = (Sandbox::new(), free_ports(2).unwrap());
        let from = ["net", "history"].map(|it| self.sandbox.path(it));
        assert!(sandbox.command("cp").arg("-a").args(from).arg(".").status().unwrap().success());
        let mut config = Config { archive: Some(directory(&sandbox)), ..self.config.clone() };
        config.p2p.set_port(port);
        config.api.set_port(port + 1);
        Home::new(sandbox.path("net/node0")).write_config(&config).unwrap();
        (sandbox, Node::new(&config.api_url()).unwrap())
    }
}

impl Harm {
    fn strike(self, path: &Path, random: &mut StdRng) {
        let mut bytes = fs::read(path).unwrap();
        let at = random.random_range(0..bytes.len());
        match self {
            Self::Flip => bytes[at] ^= 1 << random.random_range(0..8),
            Self::Cut => bytes.truncate(at),
            Self::Loss => return fs::remove_file(path).unwrap(),
        }
        fs::write(path, bytes).unwrap();
    }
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
        let harms = [Harm::Flip, Harm::Cut, Harm::Loss];
        let harm = harms[random.random_range(0..if *role == Role::Mark { 2 } else { 3 })];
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
    let kinds = &source.kinds();
    assert_eq!(kinds.len(), if has_old_layout { 7 } else { 12 }, "{kinds:?}");
    let verdicts: BTreeSet<_> = std::thread::scope(|scope| {
        let lanes = Vec::from_iter((0..LANES).map(|lane| {
            let seeds = (lane..rounds * kinds.len()).step_by(LANES);
            scope.spawn(move || Vec::from_iter(seeds.map(|seed| run(source, kinds, seed))))
        }));
        lanes.into_iter().flat_map(|lane| lane.join().unwrap()).collect()
    });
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
