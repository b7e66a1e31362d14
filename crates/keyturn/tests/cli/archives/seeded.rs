//! Settings, wipes, kills, outages, swaps and damage of the archive, drawn together from a seed.
//!
//! Node 0 is the only validator, and shares its archive with the follower `other`, whose disk may be
//! wiped. The follower `keeper` keeps all, and is the copy from which both mend the archive.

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

struct Run {
    sandbox: Sandbox,
    net: Localnet,
    keeper: Node,
    random: StdRng,
    paid: Vec<Value>,
    /// Every node that prunes can prune the epochs below this one.
    old_epochs: u64,
    /// Where the nodes' own archive is.
    archive: &'static str,
}

impl Run {
    fn start(seed: u64) -> Self {
        let sandbox = Sandbox::new();
        let net = sandbox.network(&pruning(1, directory(&sandbox)));
        let keeper = follower(&sandbox, &net, "keeper", |_| ());
        let mend_from = vec![keeper.url().parse().unwrap()];
        restart_with(&sandbox, &net, |config| config.mend_from = mend_from.clone());
        follower(&sandbox, &net, "other", |config| {
            (config.archive, config.mend_from) = (Some(directory(&sandbox)), mend_from);
        });
        let paid = Vec::from_iter((0..3).map(|it| sandbox.ok(&format!("{PAY} old-{it}"))));
        wait_blocks(&net, 0, 50);
        let old_epochs = height(&net, 0) / 10;
        for name in ["net/node0", "other"] {
            let node =
                Node::new(&Home::new(sandbox.path(name)).config().unwrap().api_url()).unwrap();
            await_status(&node, "it knows its archive", |now| now.archived > Some(Height(30)));
        }
        load_until_a_snapshot(&sandbox, &net);
        let random = StdRng::seed_from_u64(seed);
        Self { sandbox, net, keeper, random, paid, old_epochs, archive: "history" }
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

    fn bring_archive_back(&mut self) {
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
        let name = ["net/node0", "other"][self.random.random_range(0..2)];
        let mut blocks = || [None, Some(1), Some(60)][self.random.random_range(0..3)];
        let (body_blocks, signature_blocks) = (blocks(), blocks());
        let object = format!("bodies/{:012}.bodies", self.random.random_range(0..self.old_epochs));
        let object = self.sandbox.path(self.archive).join(object);
        match self.random.random_range(0..8) {
            0 | 1 => {
                drop(self.retain(
                    name,
                    Retention { body_blocks, signature_blocks, ..Retention::default() },
                ))
            }
            2 => drop(self.restart("other", |home| fs::remove_dir_all(home.data_dir()).unwrap())),
            3 => load(&self.sandbox),
            4 if self.archive == "history" => {
                fs::rename(self.sandbox.path("history"), self.sandbox.path("away")).unwrap();
                self.archive = "away";
                // Half the time, a daily export then runs into the bare place.
                if self.random.random() {
                    self.sandbox
                        .run(&format!("export --node {} --archive history", self.keeper.url()));
                }
            }
            4 | 5 => self.bring_archive_back(),
            6 if object.exists() => spoil(&object),
            _ => drop(fs::remove_file(object)),
        }
        self.paid.push(self.sandbox.ok(&format!("{PAY} step-{}", self.paid.len())));
        wait_blocks(&self.net, 0, 10);
        self.check_claim();
    }

    /// The archive itself has each epoch that node 0 calls archived. Damage is only done to bodies.
    fn check_claim(&self) {
        let archived = status(&self.net.node(0).unwrap()).unwrap().archived.unwrap();
        for epoch in 0..archived.next().0 / 10 {
            let table = format!("{}/bodies/{epoch:012}/table", self.archive);
            assert!(self.sandbox.path(&table).exists(), "{archived} is archived with no {table}");
        }
    }

    fn finish(mut self) {
        self.bring_archive_back();
        let last = height_of(self.paid.last().unwrap());
        let pruning = Retention { body_blocks: Some(1), ..Retention::default() };
        for name in ["net/node0", "other"] {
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

fn run(seed: u64) {
    let mut run = Run::start(seed);
    (0..STEPS).for_each(|_| run.step());
    run.finish();
}

#[test]
fn no_mix_of_settings_and_faults_loses_a_receipt_or_a_signature() {
    let seeds = std::env::var("KEYTURN_HISTORY_SEEDS").unwrap_or("1,2".to_owned());
    std::thread::scope(|scope| {
        for seed in seeds.split(',').map(|seed| seed.parse().unwrap()) {
            let named = std::thread::Builder::new().name(format!("seed {seed}"));
            named.spawn_scoped(scope, move || run(seed)).unwrap();
        }
    });
}
