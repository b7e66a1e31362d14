//! Settings, wipes, kills, outages, swaps and damage of the archive, drawn together from a seed.
//!
//! Node 0 is the only validator, and shares its archive with the follower `other`, whose disk may be
//! wiped. Both mend the archive from an export of the old epochs, and only those are damaged. So
//! nothing makes up for a later epoch that they prune too early.

use std::collections::BTreeSet;
use std::fs;
use std::time::Instant;

use keyturn::localnet::Process;
use keyturn_node::home::Retention;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use super::*;
use crate::support::{DEADLINE, height};

const STEPS: usize = 16;
const NODES: [&str; 2] = ["net/node0", "other"];

const SEEDS: &str = "1,2,5,7";
/// What those seeds must draw between them, so that a change of the draws cannot thin the test out.
const CASES: [&str; 9] = [
    "a bare place",
    "an export",
    "an older copy",
    "a return",
    "a wipe after a rollback",
    "a wipe",
    "a retention beside the archive",
    "damage to the archive in place",
    "a load",
];

struct Run {
    sandbox: Sandbox,
    net: Localnet,
    random: StdRng,
    paid: Vec<Value>,
    /// Every node that prunes can prune the epochs below this one.
    old_epochs: u64,
    /// Where the nodes' own archive is.
    archive: &'static str,
    /// Whether an older copy of it stands in its place.
    is_rolled_back: bool,
    drawn: BTreeSet<&'static str>,
}

impl Run {
    fn start(seed: u64) -> Self {
        let sandbox = Sandbox::new();
        let net = sandbox.network(&pruning(1, directory(&sandbox)));
        let mend_from = vec!["../replica".parse().unwrap()];
        restart_with(&sandbox, &net, |config| {
            config.mend_from = vec!["../../replica".parse().unwrap()]
        });
        follower(&sandbox, &net, "other", |config| {
            (config.archive, config.mend_from) = (Some(directory(&sandbox)), mend_from);
        });
        let paid = Vec::from_iter((0..3).map(|it| sandbox.ok(&format!("{PAY} old-{it}"))));
        wait_blocks(&net, 0, 50);
        let old_epochs = height(&net, 0) / 10;
        let url = net.node(0).unwrap().url().to_owned();
        sandbox.ok(&format!("export --node {url} --archive replica --to {}", old_epochs * 10 - 1));
        let random = StdRng::seed_from_u64(seed);
        let run = Self {
            sandbox,
            net,
            random,
            paid,
            old_epochs,
            archive: "history",
            is_rolled_back: false,
            drawn: BTreeSet::new(),
        };
        run.await_uploads();
        run.copy("history", "backup");
        wait_blocks(&run.net, 0, 30);
        load_until_a_snapshot(&run.sandbox, &run.net);
        run
    }

    fn node(&self, name: &str) -> Node {
        let url = Home::new(self.sandbox.path(name)).config().unwrap().api_url();
        Node::with_passes(&url, self.sandbox.observers_passes(), None).unwrap()
    }

    fn await_uploads(&self) {
        let tip = Height(height(&self.net, 0));
        for name in NODES {
            await_status(&self.node(name), "it knows its archive", |now| now.archived >= Some(tip));
        }
    }

    /// `cp` fails if the draft of an upload vanishes under it.
    fn copy(&self, from: &str, to: &str) {
        until("it is copied", || {
            self.sandbox.command("cp").args(["-aT", from, to]).status().unwrap().success()
        });
    }

    /// Kills a node, lets `change` at its home, and starts it again.
    fn restart(&self, name: &str, change: impl FnOnce(&Home)) -> Node {
        let home = Home::new(self.sandbox.path(name));
        let process = Process { home: home.clone(), log: home.dir().join("log") };
        let pid = process.signal(Signal::KILL).unwrap().expect("it runs");
        process.await_exit(pid, Instant::now() + DEADLINE).unwrap();
        change(&home);
        let node = start_home(&self.sandbox, &self.net, name).1;
        await_status(&node, "it has caught up", |now| now.caught_up);
        node
    }

    fn retain(&self, name: &str, retention: Retention) -> Node {
        self.restart(name, |home| {
            home.write_config(&Config { retention, ..home.config().unwrap() }).unwrap();
            home.accept_retention().unwrap();
        })
    }

    /// Leaves its place bare, or puts an export or an older copy there.
    fn take_archive_away(&mut self) {
        let stand_in: i32 = self.random.random_range(0..3);
        self.drawn.insert(["a bare place", "an export", "an older copy"][stand_in as usize]);
        if stand_in == 2 {
            // A node tells an older copy by the epochs that it has seen since.
            self.await_uploads();
            self.is_rolled_back = true;
        }
        fs::rename(self.sandbox.path("history"), self.sandbox.path("away")).unwrap();
        self.archive = "away";
        if stand_in == 1 {
            self.sandbox
                .run(&format!("export --node {} --archive history", self.node(NODES[0]).url()));
        } else if stand_in == 2 {
            self.copy("backup", "history");
        }
    }

    fn bring_archive_back(&mut self) {
        self.is_rolled_back = false;
        if std::mem::replace(&mut self.archive, "history") == "away" {
            let aside = format!("stand-in-{}", self.paid.len());
            // A node may make the directory again, by a write that was under way.
            until("the archive is back", || {
                let _ = fs::remove_dir_all(self.sandbox.path(&aside));
                let _ = fs::rename(self.sandbox.path("history"), self.sandbox.path(&aside));
                fs::rename(self.sandbox.path("away"), self.sandbox.path("history")).is_ok()
            });
        }
    }

    fn step(&mut self) {
        let name = NODES[self.random.random_range(0..2)];
        let mut blocks = || [None, Some(1), Some(60)][self.random.random_range(0..3)];
        let (body_blocks, signature_blocks) = (blocks(), blocks());
        let epoch = self.random.random_range(0..self.old_epochs);
        let [body, index] = ["bodies", "pages"]
            .map(|kind| objects::objects(&self.sandbox, self.archive, kind, epoch));
        let draw = self.random.random_range(0..10);
        self.drawn.extend(match (draw, self.archive) {
            (0 | 1, "history") => Some("a retention beside the archive"),
            (2, _) if self.is_rolled_back => Some("a wipe after a rollback"),
            (2, _) => Some("a wipe"),
            (3, _) => Some("a load"),
            (4, "away") => Some("a return"),
            (6.., "history") => Some("damage to the archive in place"),
            _ => None,
        });
        match draw {
            0 | 1 => {
                drop(self.retain(name, Retention { body_blocks, signature_blocks, ..replicated() }))
            }
            2 => {
                // A wiped node has seen no epoch, and would take the older copy for its own.
                if self.is_rolled_back {
                    self.bring_archive_back();
                }
                self.restart("other", |home| fs::remove_dir_all(home.data_dir()).unwrap());
            }
            3 => load(&self.sandbox),
            4 | 5 if self.archive == "history" => self.take_archive_away(),
            4 => self.bring_archive_back(),
            5 => load(&self.sandbox),
            6 if !body.is_empty() => body.iter().for_each(|path| spoil(path)),
            6 | 7 => objects::remove(&self.sandbox, self.archive, "bodies", epoch),
            8 if !index.is_empty() => fs::write(&index[0], "damage").unwrap(),
            _ => objects::remove(&self.sandbox, self.archive, "headers", epoch),
        }
        self.paid.push(self.sandbox.ok(&format!("{PAY} step-{}", self.paid.len())));
        wait_blocks(&self.net, 0, 10);
        self.check_claim();
    }

    /// The archive itself has each epoch that a node calls archived, and each that node 0 has pruned.
    /// No table is ever damaged.
    fn check_claim(&self) {
        for name in NODES {
            let now = await_status(&self.node(name), "it answers", |_| true);
            let pruned = if name == NODES[0] { now.earliest.local_bodies } else { Height(0) };
            for epoch in 0..now.archived.unwrap().next().max(pruned).0 / 10 {
                let has_table = has(&self.sandbox, self.archive, "table", epoch);
                assert!(has_table, "{name} has no table of epoch {epoch}: {now:?}");
            }
        }
    }

    fn finish(mut self) {
        self.bring_archive_back();
        let last = height_of(self.paid.last().unwrap());
        let pruning = Retention { body_blocks: Some(1), ..replicated() };
        for name in NODES {
            let node = self.retain(name, pruning);
            await_pruning(&node, Height(self.old_epochs * 10 - 1));
            // This reads each body, and so has any damage mended.
            let audit = format!("{AUDIT} --node {} --to {last}", node.url());
            until("the node passes its audit", || self.sandbox.run(&audit).1["ok"] == true);
            await_status(&node, "all is archived", |now| {
                now.archived >= Some(last)
                    && now.archive_trouble.is_none()
                    && now.history_gaps.is_empty()
            });
            for paid in &self.paid {
                until("it has the receipt", || match look_up(&node, &paths_of(paid)[0][0]) {
                    Err(Some(ErrorCode::Busy)) => false,
                    found => {
                        assert_eq!(found, Ok(height_of(paid)));
                        true
                    }
                });
            }
        }
        self.sandbox.ok(&format!("{AUDIT} --archive history --to {last}"));
    }
}

/// Returns the [cases](CASES) that the seed has drawn.
fn run(seed: u64) -> BTreeSet<&'static str> {
    let mut run = Run::start(seed);
    (0..STEPS).for_each(|_| run.step());
    let drawn = run.drawn.clone();
    run.finish();
    drawn
}

#[test]
fn no_mix_of_settings_and_faults_loses_a_receipt_or_a_signature() {
    let seeds = std::env::var("KEYTURN_HISTORY_SEEDS").unwrap_or(SEEDS.to_owned());
    let drawn: BTreeSet<_> = std::thread::scope(|scope| {
        let runs = Vec::from_iter(seeds.split(',').map(|seed| {
            let named = std::thread::Builder::new().name(format!("seed {seed}"));
            named.spawn_scoped(scope, move || run(seed.parse().unwrap())).unwrap()
        }));
        runs.into_iter().flat_map(|run| run.join().unwrap()).collect()
    });
    assert!(seeds != SEEDS || drawn == CASES.into(), "the seeds draw only {drawn:?}");
}

fn replicated() -> Retention {
    Retention { archive_is_replicated: true, ..Retention::default() }
}
