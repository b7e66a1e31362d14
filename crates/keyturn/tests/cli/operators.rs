//! What the tests of the schedule share: operators' steps, and load that runs meanwhile.

use std::ops::Range;
use std::thread::{self, JoinHandle};

use keyturn::commands::block_on;
use keyturn::load::{Load, Monitor, Plan, Summary};
use keyturn::localnet::Localnet;
use keyturn::operator::Descriptor;
use serde_json::Value;

use crate::closure::observed;
use crate::support::{DEADLINE, Sandbox, ask, until};

/// The `--home` options of these validators.
pub fn homes(indexes: Range<usize>) -> String {
    indexes.map(|index| format!("--home net/node{index} ")).collect()
}

pub fn api(net: &Localnet, index: usize) -> &str {
    &net.network.validators[index].api
}

/// A node's JSON answer to the test's own observer, or null if it gives none.
pub fn get(net: &Localnet, index: usize, path: &str) -> Value {
    ask(async { Ok(observed(net, index).get(path, &()).await?) }).unwrap_or_default()
}

/// The `--keys` that confirms the descriptor in `file`.
pub fn confirming(sandbox: &Sandbox, file: &str) -> String {
    let keys = match Descriptor::read(&sandbox.path(file)).unwrap() {
        Descriptor::Founder { founder, .. } => founder.keys,
        Descriptor::Applicant(applicant) => applicant.keys,
        Descriptor::Replacement(replacement) => replacement.keys,
    };
    format!("--keys {} ", keys.fingerprint())
}

/// The `--keys` that confirm every descriptor that these options of a proposal name.
pub fn confirming_all(sandbox: &Sandbox, options: &str) -> String {
    let files = options.split(' ').filter(|word| word.ends_with(".json"));
    files.map(|file| confirming(sandbox, file)).collect()
}

/// Has validator 0 propose with `options`, and the others of `indexes` approve.
pub fn pass(sandbox: &Sandbox, indexes: Range<usize>, options: &str) -> String {
    let keys = confirming_all(sandbox, options);
    let proposed = sandbox.ok(&format!("schedule propose --home net/node0 {options} {keys}"));
    let id = proposed["proposal"].as_str().unwrap();
    sandbox.ok(&format!("schedule approve {} --proposal {id} {keys}", homes(indexes)));
    id.to_owned()
}

/// Waits for the proposal's activation, and returns its height.
pub fn activation(sandbox: &Sandbox, net: &Localnet, id: &str) -> u64 {
    let waited = sandbox.ok(&format!("schedule wait --node {} --proposal {id}", api(net, 0)));
    waited["activation_height"].as_u64().unwrap()
}

/// Waits until the pending proposal has been postponed with `ready` validators ready.
pub fn postponed(sandbox: &Sandbox, net: &Localnet, ready: u64) -> Value {
    let weight = ready * net.network.validators[0].weight.0;
    let mut pending = Value::Null;
    until("the proposal is postponed", || {
        pending = sandbox.ok(&format!("schedule show --node {}", api(net, 0)))["pending"].take();
        let why = pending["postponed_because"].as_str().unwrap_or_default();
        why.starts_with(&format!("weight {weight} was")) && pending["ready_weight"] == weight
    });
    pending
}

/// Load that runs until it is finished or dropped.
pub struct Traffic {
    progress: Monitor,
    thread: Option<JoinHandle<Summary>>,
}

impl Traffic {
    pub fn start(net: &Localnet) -> Self {
        let plan = Plan::Rate { rate: 20.0, seconds: 3600.0, seed: 1 };
        let load = Load { patience: DEADLINE, ..Load::new(&net.network_file(), plan).unwrap() };
        let progress = Monitor::default();
        let shared = progress.clone();
        let thread = thread::spawn(move || block_on(load.run(&shared)).unwrap().summary);
        Self { progress, thread: Some(thread) }
    }

    /// Stops it, and checks that every transfer settled with a good receipt.
    pub fn finish(mut self) {
        self.progress.stop();
        let summary = self.thread.take().unwrap().join().unwrap();
        assert!(summary.offered > 0);
        assert_eq!((summary.settled, summary.bad_receipts), (summary.offered, 0), "{summary:?}");
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.progress.stop();
    }
}
