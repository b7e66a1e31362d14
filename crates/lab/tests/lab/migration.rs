//! The migration benchmark at a small size, on loopback.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::UNIX_EPOCH;
use std::{fs, thread};

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet, Owned, free_ports};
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
    let binary = Path::new(LAB).with_file_name("keyturn");
    let net = Owned(Localnet::open(&machines).unwrap().with_binary(binary));
    for index in net.0.all() {
        keyturn_store::SigningRecord::declare_unused(&net.0.home(index).data_dir()).unwrap();
    }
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

/// Four validators and two clients of `scripts/run-apart.py`, each with an address on loopback.
struct Apart(tempfile::TempDir);

impl Apart {
    /// Prepares a run with one wave.
    fn prepare(validators: &str, options: &str) -> Self {
        let apart = Self(tempfile::tempdir().unwrap());
        let file = |name: &str| apart.0.path().join(name);
        fs::write(file("validators"), validators).unwrap();
        fs::write(file("clients"), "127.0.0.5\n127.0.0.6\n").unwrap();
        std::os::unix::fs::symlink(Path::new(LAB).parent().unwrap(), file("programs")).unwrap();
        // Under `--keyturn patient`, no credit transfer expires because the machine is slow.
        let keyturn = Path::new(LAB).with_file_name("keyturn");
        let patience = r#"[ "$1 $2" = "--json gateway" ] && set -- "$@" --answer-within 600"#;
        let patient = format!("#!/bin/sh\n{patience}\nexec '{}' \"$@\"\n", keyturn.display());
        fs::write(file("patient"), patient).unwrap();
        fs::set_permissions(file("patient"), PermissionsExt::from_mode(0o755)).unwrap();
        let prepare = format!(
            "prepare --dir run --validators validators --clients clients --programs programs --seed 1 \
         --base-port {} --suite lattice --accounts 20 --rate 20 --seconds 8 \
         --waves 1 --first-wave 2 --down-for 3 {options} --migrate-at",
            free_ports(13).unwrap()
        );
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/run-apart.py");
        apart.script(script, &prepare).unwrap();
        apart
    }

    /// Takes all steps of such a run, and gives its report.
    fn run(options: &str) -> (Self, serde_json::Value) {
        let apart = Self::prepare("127.0.0.1\n127.0.0.2\n127.0.0.3\n127.0.0.4\n", options);
        apart.on_all("start").unwrap();
        let at = UNIX_EPOCH.elapsed().unwrap().as_secs() + 30;
        apart.on_all(&format!("play --at {at}")).unwrap();
        apart.on_all("judge").unwrap();
        let report = apart.script("run/run-apart.py", "report results").unwrap();
        let report: serde_json::Value = serde_json::from_str(&report).unwrap();
        assert!(report["started_ms"].as_u64().unwrap() >= at * 1000);
        (apart, report)
    }

    fn script(&self, script: &str, words: &str) -> Result<String, String> {
        let mut command = Command::new("python3");
        command.args(["-B", script]).args(words.split_whitespace()).current_dir(&self.0);
        let done = command.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if done.status.success() { Ok(text(done.stdout)) } else { Err(text(done.stderr)) }
    }

    fn on_all(&self, step: &str) -> Result<String, String> {
        let on = |n| {
            let words = format!("{step} 127.0.0.{n} --data data/{n} --results results/{n}");
            self.script("run/run-apart.py", &words)
        };
        thread::scope(|scope| {
            let machines = Vec::from_iter((1..=6).map(|n| scope.spawn(move || on(n))));
            machines.into_iter().map(|machine| machine.join().unwrap()).collect()
        })
    }
}

impl Drop for Apart {
    fn drop(&mut self) {
        drop(self.on_all("stop"));
    }
}

#[test]
fn the_script_for_separate_machines_judges_two_clients_through_a_wave() {
    let (apart, report) = Apart::run("");
    assert_eq!((&report["settled"], &report["waves"][0]["returned"]), (&160.into(), &1.into()));
    assert_eq!(report["audit"]["transfers_checked"], 180, "each account is opened once");

    fs::write(apart.0.path().join("data/6/history"), "").unwrap();
    assert!(apart.on_all("judge").unwrap_err().contains("verdict failed"));
}

#[test]
fn the_script_for_separate_machines_tells_where_the_time_of_gateways_goes() {
    let (_apart, report) = Apart::run("--gateways 2 --dated");
    assert_eq!(report["settled"], 160);
    let most = |figure: &str| report["gateways"][figure]["most"].as_f64().expect(figure);
    assert!(most("ms:network") > 0.0 && most("ms:gateway") > 0.0);
    assert!(most("payments a bulk") > 0.0);
}

#[test]
fn the_script_for_separate_machines_judges_credit_transfers_between_two_clients_banks() {
    let (_apart, report) = Apart::run("--credit-transfers --keyturn patient");
    let count = |figure: &str| report[figure].as_u64().expect(figure);
    assert_eq!(["settled", "rejected", "wrong_balances"].map(count), [160, 0, 0], "{report}");
}

#[test]
#[ignore = "needs openssl"]
fn the_script_for_separate_machines_runs_a_closed_network_of_banks_over_tls() {
    let (apart, report) = Apart::run("--closed --credit-transfers --keyturn patient");
    let count = |figure: &str| report[figure].as_u64().expect(figure);
    assert_eq!(["settled", "rejected", "wrong_balances"].map(count), [160, 0, 0], "{report}");
    assert_eq!(report["waves"][0]["returned"], 1, "{report}");
    let samples = fs::read_to_string(apart.0.path().join("results/1/samples.jsonl")).unwrap();
    assert!(samples.contains("keyturn_"), "it has read the node's metrics");
}

#[test]
fn a_queued_run_follows_one_that_failed_and_its_report_tells_where_the_time_went() {
    // One host has two validators, and another only judges.
    let validators = "127.0.0.1 127.0.0.2 127.0.0.3 127.0.0.3";
    let apart = Apart::prepare(validators, "--judge 127.0.0.4 --block-ms 250 --link");
    let failure = apart.on_all("run --name bad --tuning unknown=1").unwrap_err();
    assert!(failure.contains("unknown field `unknown`"), "{failure}");
    let said = apart.on_all("run --name good --tuning ticks=2").unwrap();
    assert!(said.contains(r#""settled": 160"#) && said.contains(r#""audit": true"#), "{said}");
    assert_eq!(fs::read_dir(apart.0.path().join("data/3")).unwrap().count(), 0);

    let report = |options| apart.script("run/run-apart.py", &format!("report results {options}"));
    assert!(report("").unwrap_err().contains("there is no verdict of bad"));
    let figures: serde_json::Value = serde_json::from_str(&report("--name good").unwrap()).unwrap();
    assert_eq!(
        (&figures["tuning"], &figures["waves"][0]["went_down"]),
        (&"ticks=2".into(), &1.into())
    );
    assert_eq!(figures["audit"]["transfers_checked"], 180);
    assert!(figures["waves"][0]["returning_over_down"].is_f64(), "{figures}");
    let tables = report("--name good --where").unwrap();
    assert!(tables.contains("| Has stored the block | ") && tables.contains("| 4 of "), "{tables}");
}
