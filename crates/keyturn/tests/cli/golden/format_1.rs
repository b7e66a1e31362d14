//! The files of format version 1, which every later build must read as the first one did.

use std::fs;

use keyturn::localnet::{Localnet, free_ports};
use keyturn::network::{Network, Validator};
use keyturn_chain::Weight;
use keyturn_node::{Config, Home};
use serde_json::{Value, json};

use super::release_0_2::Running;
use crate::operators::get;
use crate::support::{BINARY, Sandbox, until};

const HEAD_HASH: &str = "b141382654e603433a751b779feab64fa066e56915e71aa50e96df510b0636ed";
const DEPTHS: [&str; 3] = ["seals", "certificates", "transfers"];
/// Each receipt's file, height, suite and outcome.
const RECEIPTS: [(&str, u64, &str, &str); 4] = [
    ("classical", 3, "ed25519", "settled"),
    ("hybrid", 21, "ed25519+ml-dsa-65", "settled"),
    ("rejected", 42, "ml-dsa-65", "rejected"),
    ("lattice", 43, "ml-dsa-65", "settled"),
];

fn scratch_copy() -> Sandbox {
    super::scratch_copy("format-1")
}

/// Runs the home's node on free ports, as the sandbox's network.
fn start(sandbox: &Sandbox) -> Localnet {
    let dir = sandbox.path("net");
    fs::create_dir(&dir).unwrap();
    for (from, to) in [("home", "node0"), ("test-accounts.json", "test-accounts.json")] {
        fs::rename(sandbox.path(from), dir.join(to)).unwrap();
    }
    let (genesis, home) = (dir.join("genesis.json"), Home::new(dir.join("node0")));
    fs::copy(sandbox.path("genesis.json"), &genesis).unwrap();
    let port = free_ports(2).unwrap();
    let [p2p, api] = [port, port + 1].map(|port| ([127, 0, 0, 1], port).into());
    let config = Config { p2p, api, ..home.config().unwrap() };
    home.write_config(&config).unwrap();
    let validator = Validator {
        index: 0,
        operator: "operator-0".to_owned(),
        weight: Weight(1),
        home: home.dir().to_owned(),
        api: config.api_url(),
        p2p: p2p.to_string(),
    };
    Network { genesis, validators: vec![validator] }.write(&dir).unwrap();
    let net = Localnet::open(&dir).unwrap().with_binary(BINARY);
    net.start(&[0]).unwrap();
    until("it has loaded its chain", || get(&net, 0, "/v1/status")["caught_up"] == true);
    net
}

fn assert_every_depth_passes(sandbox: &Sandbox, source: &str) {
    let eras = [(0, "ed25519"), (20, "ed25519+ml-dsa-65"), (40, "ml-dsa-65")];
    let eras = eras.map(|(height, suite)| json!({"from_height": height, "suite": suite}));
    for depth in DEPTHS {
        let audit = format!("audit --genesis genesis.json {source} --depth {depth}");
        let report = sandbox.ok(&format!("{audit} --checkpoint 43:{HEAD_HASH}"));
        assert_eq!((&report["anchored"], &report["eras"]), (&json!(true), &json!(eras)));
        assert!(depth != "transfers" || report["transfers_checked"] == 5, "{report}");
    }
}

fn verify(sandbox: &Sandbox, words: &str) -> Value {
    sandbox.ok(&format!("receipt verify --allow-rejected --genesis genesis.json receipts/{words}"))
}

#[test]
fn the_files_have_not_changed() {
    assert_eq!(
        super::digest("format-1"),
        "ac04d7d74a571fb9c9008d11ee4c7f7b89676f8a09661784335ee9ee9d76d87f"
    );
}

#[test]
fn the_archive_passes_every_depth() {
    assert_every_depth_passes(&scratch_copy(), "--archive archive");
}

#[test]
fn the_receipts_verify_offline() {
    let sandbox = scratch_copy();
    for (file, height, suite, outcome) in RECEIPTS {
        let receipt = verify(&sandbox, file);
        let found = json!([receipt["height"], receipt["suite"], receipt["outcome"]]);
        assert_eq!(found, json!([height, suite, outcome]));
    }
    let anchored = verify(&sandbox, "anchored --checkpoint checkpoint");
    assert_eq!(anchored["proved_by"], "hashes");
    assert_eq!(anchored["id"], verify(&sandbox, "classical")["id"]);
}

#[test]
fn the_descriptor_and_the_account_file_found_a_network() {
    let sandbox = scratch_copy();
    // The wallet itself has been rekeyed since, and would be refused.
    fs::copy(sandbox.path("wallet/account.json"), sandbox.path("first.json")).unwrap();
    fs::write(sandbox.path("accounts.csv"), "account,balance\nfirst.json,5\n").unwrap();
    let build =
        "genesis build --name golden --accounts accounts.csv --protocol-version 1 --out new.json";
    assert_eq!(
        sandbox.ok(&format!("{build} descriptor.json"))["hash"],
        "737db8c3872e943d1158c730bd842f3dbc9d2c46d50e44d6c43bdbc3eca8cc2d"
    );
}

#[test]
fn a_node_starts_from_the_home_and_serves_its_past() {
    let sandbox = scratch_copy();
    let net = start(&sandbox);
    assert_every_depth_passes(&sandbox, &format!("--node {}", net.network.validators[0].api));
    for (file, ..) in RECEIPTS {
        let id = verify(&sandbox, file)["id"].as_str().unwrap().to_owned();
        let served = sandbox.ok(&format!("receipt get {id} --allow-rejected"));
        assert_eq!(served["hash"], verify(&sandbox, file)["hash"]);
    }

    // A node does without a snapshot, index file or record that it cannot read, and only warns.
    let log = fs::read_to_string(net.process(0).log).unwrap();
    assert!(log.contains("loaded a snapshot height=35"), "{log}");
    let mut troubles = log.lines().filter(|it| it.contains("WARN") || it.contains("ERROR"));
    assert!(troubles.all(|it| it.contains("old protocol version")), "{log}");
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_home_goes_on_after_the_raise_and_the_wallet_pays() {
    let sandbox = scratch_copy();
    Running::raise(&sandbox, None);
    keyturn::commands::block_on(start(&sandbox).up()).unwrap();
    assert_eq!(sandbox.ok("account statement wallet")["count"], 3);
    let mut pay = sandbox.keyturn("transfer --from wallet --to test:0 --amount 70 --again");
    let paid = pay.env("KEYTURN_PASSPHRASE", "golden").output().unwrap();
    assert!(paid.status.success(), "{paid:?}");
    assert_eq!(sandbox.ok("account show wallet")["balance"], "100");
}

/// The same file, as version 2 would start it.
fn of_next_version(mut bytes: Vec<u8>) -> Vec<u8> {
    if bytes.starts_with(b"KTNPROOF") {
        bytes[8] = 2;
    } else if bytes.starts_with(b"keyturn\n") {
        bytes[12] = 2;
        let checksum = crc32fast::hash(&bytes[..46]);
        bytes[46..50].copy_from_slice(&checksum.to_le_bytes());
    } else {
        let text = String::from_utf8(bytes).unwrap();
        return text.replace("\"format\": 1", "\"format\": 2, \"new\": true").into();
    }
    bytes
}

#[test]
fn each_file_is_refused_by_name_if_it_is_of_a_later_version() {
    let sandbox = scratch_copy();
    let audit = "audit --genesis genesis.json --archive archive";
    let pay = "transfer --network network.json --from test:0 --amount 1 --to";
    let build = "genesis build --name golden --accounts none.csv --out new.json descriptor.json";
    let network = Network { genesis: "genesis.json".into(), validators: Vec::new() };
    network.write(&sandbox.path("")).unwrap();
    for (file, command) in [
        ("network.json", "light --network network.json"),
        ("genesis.json", audit),
        ("archive/genesis.json", audit),
        ("archive/headers/000000000002.headers", audit),
        ("archive/handovers/000000000002.handovers", audit),
        ("archive/certificates/000000000002.certificates", audit),
        ("archive/bodies/000000000002.bodies", audit),
        ("archive/snapshots/000000000000.snapshots", audit),
        ("receipts/hybrid", "receipt verify --genesis genesis.json receipts/hybrid"),
        ("checkpoint", &format!("{audit} --checkpoint checkpoint")),
        ("descriptor.json", build),
        ("wallet/account.json", &format!("{pay} wallet")),
        ("test-accounts.json", &format!("{pay} test:1")),
    ] {
        let bytes = fs::read(sandbox.path(file)).unwrap();
        fs::write(sandbox.path(file), of_next_version(bytes.clone())).unwrap();
        let (status, report) = sandbox.run(command);
        let text = report.to_string();
        assert!(status != 0 && text.contains(file), "{file}: {text}");
        assert!(text.contains("format version 2 is unknown"), "{file}: {text}");
        assert!(!file.starts_with("archive") || report["problem"] == "unsupported", "{text}");
        fs::write(sandbox.path(file), bytes).unwrap();
    }
}
