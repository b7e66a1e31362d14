//! A network that outgrows its first build.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use keyturn::commands::block_on;
use keyturn::localnet::{Init, Localnet};
use keyturn_crypto::ProtocolVersion;
use serde_json::Value;

use crate::operators::{Traffic, activation, api, homes, pass, postponed};
use crate::support::{BINARY, Sandbox, height, quick, until};

/// The command line without protocol version 2, built once for all tests.
pub static VERSION_1: LazyLock<PathBuf> = LazyLock::new(build_version_1);

fn build_version_1() -> PathBuf {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(env!("CARGO_MANIFEST_DIR")).stderr(Stdio::inherit());
    cargo.args(["build", "--locked", "--no-default-features", "--example", "version_1"]);
    let output = cargo.args(["--message-format", "json-render-diagnostics"]).output().unwrap();
    assert!(output.status.success());
    let mut messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    messages.find_map(|message| Some(message.unwrap()["executable"].as_str()?.into())).unwrap()
}

fn restart(net: &Localnet, indexes: &[usize]) {
    net.stop(indexes).unwrap();
    net.start(indexes).unwrap();
    block_on(net.wait_until_voting(indexes)).unwrap();
}

fn log(net: &Localnet, index: usize) -> String {
    fs::read_to_string(net.process(index).log).unwrap()
}

#[test]
fn a_rolling_upgrade_leads_through_five_eras_to_ml_dsa_87() {
    let sandbox = Sandbox::new();
    let old_build = sandbox.path("keyturn-version-1");
    fs::copy(&*VERSION_1, &old_build).unwrap();
    let init = Init { protocol_version: Some(ProtocolVersion::FIRST), ..quick(10) };
    let old = Localnet::init(&sandbox.path("net"), &init).unwrap().with_binary(&old_build);
    block_on(old.up()).unwrap();
    let (new, traffic) = (old.clone().with_binary(BINARY), Traffic::start(&old));
    let migrate = |suite| sandbox.ok(&format!("localnet migrate --dir net --suite {suite}"));
    migrate("hybrid");
    migrate("lattice");

    [&[0, 1, 2][..], &[3, 4, 5], &[6]].into_iter().for_each(|wave| restart(&new, wave));
    for node in [0, 9].map(|index| api(&new, index)) {
        let early = format!("key register {} --scheme ml-dsa-87 --node {node}", homes(0..1));
        assert!(sandbox.fails("refused", &early).contains("outside the protocol version"));
    }
    let id = pass(&sandbox, 0..10, "--protocol-version 2");
    let waited_for = postponed(&sandbox, &new, 7)["not_ready"].take();
    assert!(waited_for.as_array().unwrap().iter().map(|late| &late["validator"]).eq(&[7, 8, 9]));
    until("the old build warns", || log(&old, 9).contains("protocol version 2 is proposed"));
    sandbox.ok(&format!("schedule cancel {} --proposal {id}", homes(0..10)));

    let id = pass(&sandbox, 0..10, "--protocol-version 2 --min-ready 0.67");
    let upgraded_at = activation(&sandbox, &new, &id);
    for index in 7..10 {
        until("the old build stops", || !old.process(index).is_running().unwrap());
        let last_words = format!("protocol version 2 is in force from height {upgraded_at} on");
        assert!(log(&old, index).contains(&last_words), "{}", log(&old, index));
    }
    restart(&new, &[7, 8, 9]);
    migrate("ml-dsa-65+ml-dsa-87");
    migrate("ml-dsa-87");
    traffic.finish();

    let tip = height(&new, 0);
    until("the last node has the newest era", || height(&new, 9) >= tip);
    let audit =
        format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&new, 9));
    let eras = sandbox.ok(&audit)["eras"].take();
    let suites: Vec<_> = eras.as_array().unwrap().iter().map(|era| &era["suite"]).collect();
    let both = "ml-dsa-65+ml-dsa-87";
    assert_eq!(suites, ["ed25519", "ed25519+ml-dsa-65", "ml-dsa-65", both, "ml-dsa-87"]);

    sandbox.ok(&format!("export --node {} --archive archive", api(&new, 0)));
    let mut old_audit = sandbox.command(old_build.to_str().unwrap());
    old_audit.args("audit --genesis net/genesis.json --archive archive".split(' '));
    let output = old_audit.output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && said.contains("protocol version 2 is unknown"), "{said}");
}
