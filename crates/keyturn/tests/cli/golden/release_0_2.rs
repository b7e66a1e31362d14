//! The kinds of file that release 0.2 added. The client crate's unit tests open the wallet's caches.

use std::collections::BTreeMap;
use std::time::Instant;
use std::{env, fs};

use keyturn::commands::block_on;
use keyturn::localnet::{Process, free_ports};
use keyturn_api::{Equivocations, Status, paths};
use keyturn_chain::{HandoverDiff, Height, Schedule, ValidatorId, decode};
use keyturn_client::Node;
use keyturn_files::AnchorFile;
use keyturn_mesh::PeerAddress;
use keyturn_node::{Config, Home};
use keyturn_signer::{Guard, TokenSettings};
use serde_json::{Value, json};

use crate::release::release;
use crate::signer::Signer;
use crate::support::{BINARY, DEADLINE, Sandbox, await_status};

const FOLDER: &str = "release-0.2";
const HEAD: &str = "83:7d74bd1e749e32452ca4949004e6ff10140571945ca645f3e06e8ec190dc6445";
/// The last block before committee 4, which certified both histories.
const HANDOVER: &str = "79:99d5c99962dbf723484b51f9000bb098486bbae5aac8a46233ba5db992db7134";
const PAYEE: &str = "9cdd1fddb7beaa0d8575ebdc9540b3fffd752ddcfbfb4f1339778cf395710bfb";

fn scratch_copy() -> Sandbox {
    super::scratch_copy(FOLDER)
}

fn read(sandbox: &Sandbox, file: &str) -> Vec<u8> {
    fs::read(sandbox.path(file)).unwrap()
}

/// A golden home's node, on free ports.
pub struct Running {
    process: Process,
    p2p: PeerAddress,
    pub api: Node,
}

impl Running {
    /// It dials only `peer`, and none of the addresses that the home was recorded with.
    pub fn start(sandbox: &Sandbox, name: &str, peer: Option<&Self>) -> Self {
        Self::start_by(BINARY, sandbox, name, peer)
    }

    /// Has release 0.4.1 raise the protocol version to 6 in `home`, whose validator is a quorum by itself.
    /// `credential` is that of its signer's operator. Returns whether the node had to be resumed.
    pub fn raise(sandbox: &Sandbox, credential: Option<&str>) -> bool {
        let node = Self::start_by(release(), sandbox, "home", None);
        let run = |words: &str| {
            let mut command = sandbox.command(release());
            command.envs(credential.map(|it| ("KEYTURN_SIGNER_CREDENTIAL", it)));
            let output = command.args(words.split(' ')).output().unwrap();
            assert!(output.status.success(), "{words}: {output:?}");
        };
        let is_held_back =
            |it: &Status| it.reason.as_ref().is_some_and(|it| it.starts_with("held back"));
        node.until("it votes, or its record is a copy", |it| it.voting || is_held_back(it));
        let last = crate::support::status(&node.api).unwrap();
        if !last.voting {
            run(&format!("resume --home home --at {}:{}", last.height, last.hash));
        }
        node.until("it commits", |it| it.height > last.height);
        run("schedule propose --home home --protocol-version 6 --min-ready 0.67");
        node.until("the version is 6", |it| {
            it.committee > last.committee
                && it.seat.as_ref().is_some_and(|it| it.own)
                && !it.record_lost
        });
        let first = crate::support::status(&node.api).unwrap().height;
        node.until("it has a block of that version", |it| it.height > first);
        node.stop();
        fs::remove_file(sandbox.path("home.log")).unwrap();
        !last.voting
    }

    /// A validator whose chain is on a version before 6 serves that chain, and says why it does not vote.
    pub fn too_early(sandbox: &Sandbox, name: &str) -> Self {
        let node = Self::start(sandbox, name, None);
        node.until("it says why it does not vote", |it| {
            it.reason.as_ref().is_some_and(|it| it.starts_with("old protocol version"))
        });
        node
    }

    fn start_by(program: &str, sandbox: &Sandbox, name: &str, peer: Option<&Self>) -> Self {
        let (home, port) = (Home::new(sandbox.path(name)), free_ports(2).unwrap());
        let [p2p, api] = [port, port + 1].map(|port| ([127, 0, 0, 1], port).into());
        let peers = peer.iter().map(|peer| peer.p2p.clone()).collect();
        let config = Config { p2p, api, peers, discover: false, ..home.config().unwrap() };
        home.write_config(&config).unwrap();
        let process = Process { home, log: sandbox.path(&format!("{name}.log")) };
        let child = process.spawn(program.as_ref()).unwrap();
        process.await_start(child, Instant::now() + DEADLINE).unwrap();
        let (p2p, api) = (p2p.to_string().parse().unwrap(), Node::new(&config.api_url()).unwrap());
        let running = Self { process, p2p, api };
        running.until("it listens", |_| true);
        running
    }

    /// Validator 0, which has a quorum by itself, and its signer. Neither has raised the version.
    fn validator(sandbox: &Sandbox) -> (Self, Signer) {
        let port = free_ports(1).unwrap();
        for file in ["signer/node.json", "signer/operator.json", "home/signer.json"] {
            let text = String::from_utf8(read(sandbox, file)).unwrap();
            fs::write(sandbox.path(file), text.replace(":30210", &format!(":{port}"))).unwrap();
        }
        let signer = Signer::start(sandbox, sandbox.keyturn("signer --dir signer"), port);
        (Self::too_early(sandbox, "home"), signer)
    }

    /// The same, once release 0.4.1 has raised it.
    fn raised_validator(sandbox: &Sandbox) -> (Self, Signer) {
        let (node, signer) = Self::validator(sandbox);
        node.assert_it_read_its_disk();
        node.stop();
        Self::raise(sandbox, Some("signer/operator.json"));
        (Self::voting(sandbox), signer)
    }

    /// The validator in `home`, once it has committed a block on this build.
    pub fn voting(sandbox: &Sandbox) -> Self {
        let node = Self::start(sandbox, "home", None);
        node.until("it votes", |it| it.voting);
        let first = crate::support::status(&node.api).unwrap().height;
        node.until("it commits", |it| it.height > first);
        node
    }

    pub fn until(&self, what: &str, holds: impl Fn(&Status) -> bool) {
        await_status(&self.api, what, holds);
    }

    pub fn stop(self) {
        let pid = self.process.signal(rustix::process::Signal::TERM).unwrap().unwrap();
        self.process.await_exit(pid, Instant::now() + DEADLINE).unwrap();
    }

    pub fn source(&self) -> String {
        format!("--genesis genesis.json --node {}", self.api.url())
    }

    /// A node does without a snapshot, increment or record that it cannot read, and only warns.
    fn assert_it_read_its_disk(&self) {
        let log = fs::read_to_string(&self.process.log).unwrap();
        assert!(log.contains("loaded a snapshot height=66 base=51"), "{log}");
        assert!(!log.contains("unusable") && !log.contains("damaged"), "{log}");
    }
}

/// A command that is given no test network.
pub fn ok(sandbox: &Sandbox, words: &str) -> Value {
    let output = sandbox.keyturn(words).env_remove("KEYTURN_NETWORK").output().unwrap();
    assert!(output.status.success(), "{words}: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn verify(sandbox: &Sandbox, words: &str) -> Value {
    ok(sandbox, &format!("receipt verify --genesis genesis.json receipts/{words}"))
}

#[test]
fn the_files_have_not_changed() {
    assert_eq!(
        super::digest(FOLDER),
        "0a0b0ca2545d1f11812d94bb81183cc4c3c3a97b59e132f899c6c90068858a14"
    );
}

#[test]
fn the_archive_is_executed_across_the_activation_of_version_3() {
    let audit = "audit --genesis genesis.json --archive archive --depth transfers";
    let report = ok(&scratch_copy(), &format!("{audit} --checkpoint light.state"));
    let heights = report["changes"].as_array().unwrap().iter().map(|change| &change["height"]);
    assert_eq!(json!(Vec::from_iter(heights)), json!([20, 40, 60, 80]));
    assert_eq!((&report["checkpoint"], &report["transfers_checked"]), (&json!(HEAD), &json!(10)));
}

#[test]
fn the_receipts_and_both_sides_of_the_conflict_verify_offline() {
    let sandbox = scratch_copy();
    for (words, expected) in [
        ("member", json!([21, "pay", "3"])),
        ("claim", json!([61, "claim", null])),
        ("short --checkpoint checkpoint", json!([81, "pay", "20"])),
    ] {
        let receipt = verify(&sandbox, words);
        assert_eq!(json!([receipt["height"], receipt["action"], receipt["amount"]]), expected);
    }
    let [ours, theirs] = ["ours", "theirs"]
        .map(|side| verify(&sandbox, &format!("conflict-85-{side}.proof --checkpoint {HANDOVER}")));
    assert_eq!((&ours["height"], &theirs["height"]), (&json!(85), &json!(85)));
    assert_ne!(ours["hash"], theirs["hash"]);
}

#[test]
fn the_differences_lead_from_genesis_to_the_committee_of_each_anchor() {
    let sandbox = scratch_copy();
    let mut schedule = Schedule::new(&Home::new(sandbox.path("")).genesis().unwrap()).unwrap();
    let (newest, diffs): (u32, Vec<HandoverDiff>) =
        decode(&read(&sandbox, "handovers.diffs")).unwrap();
    for diff in diffs {
        schedule.hand_over(&diff.apply(schedule.newest())).unwrap();
    }
    assert_eq!((newest, schedule.newest().number), (4, 4));
    for dir in ["home", "state/keyturn"] {
        let file = AnchorFile::new(&sandbox.path(dir), *schedule.network());
        let anchor = file.read().unwrap().unwrap();
        assert_eq!(anchor.committee.hash(), schedule.newest().hash());
        assert_eq!(anchor.header.height, Height(79));
    }
}

#[test]
fn the_signed_draft_holds_and_the_unsigned_one_is_not_signed_unchecked() {
    let sandbox = scratch_copy();
    let shown = ok(&sandbox, "payment show signed.json --genesis genesis.json");
    assert_eq!((&shown["signatures"], &shown["lacking"]), (&json!(1), &json!(0)));
    let sign = "payment sign draft.json --genesis genesis.json --from bank --out again.json";
    sandbox.fails("voided", &format!("{sign} --offline"));
}

#[test]
fn the_guard_and_the_addresses_hold_what_they_did() {
    let sandbox = scratch_copy();
    let guard = Guard::open(&sandbox.path("signer")).unwrap();
    let newest = guard.votes().iter().map(|vote| vote.statement.height).max();
    assert_eq!(newest, Some(Height(83)));
    assert!(guard.ids().is_some());
    let addresses: BTreeMap<ValidatorId, PeerAddress> =
        serde_json::from_slice(&read(&sandbox, "home/data/addresses.json")).unwrap();
    assert_eq!(addresses, [(ValidatorId(1), "127.0.0.1:30202".parse().unwrap())].into());
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_validator_and_its_signer_go_on_and_so_do_its_clients() {
    let sandbox = scratch_copy();
    let (node, _signer) = Running::raised_validator(&sandbox);
    let mut list = sandbox.keyturn("key list --home home");
    let listed = list.env("KEYTURN_SIGNER_CREDENTIAL", "signer/operator.json").output().unwrap();
    assert!(listed.status.success(), "{listed:?}");

    fs::rename(sandbox.path("state"), sandbox.path("state-home")).unwrap();
    let ask = |words: &str| ok(&sandbox, &format!("{words} {}", node.source()));
    assert_eq!(ask("light --state light.state")["suite"], "ed25519+ml-dsa-65");
    assert_eq!(ask("payment submit signed.json")["earlier"], 5);
    assert_eq!(ask("account claim bank --grant-keys grants.csv")["changed"], false);
    let pay = format!("transfer --from bank --to {PAYEE} --amount 40 --reference");
    assert_eq!(ask(&format!("{pay} last"))["height"], 83);
    assert_eq!(ask(&format!("{pay} next"))["outcome"], "settled");
    assert_eq!(ask("account show bank")["balance"], "855");

    let follow = format!("account follow {PAYEE} --cursor follow.cursor --out follow.jsonl --once");
    assert_eq!(ask(&follow)["count"], 2);
    assert_eq!(String::from_utf8(read(&sandbox, "follow.jsonl")).unwrap().lines().count(), 9);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_node_that_dropped_signatures_serves_the_same_receipts() {
    let sandbox = scratch_copy();
    let (validator, _signer) = Running::raised_validator(&sandbox);
    let node = Running::start(&sandbox, "pruned", Some(&validator));
    node.until("it votes", |status| status.voting);
    node.assert_it_read_its_disk();
    let member = verify(&sandbox, "member");
    let get = format!("receipt get {} {}", member["id"].as_str().unwrap(), node.source());
    assert_eq!(ok(&sandbox, &get)["hash"], member["hash"]);
    let (_, audit) = sandbox.run(&format!("audit {} --depth transfers", node.source()));
    assert_eq!(json!([audit["problem"], audit["first_bad_height"]]), json!(["missing", 20]));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_node_that_had_skipped_the_past_goes_on_checking_it() {
    let sandbox = scratch_copy();
    let (validator, _signer) = Running::raised_validator(&sandbox);
    let node = Running::start(&sandbox, "skipped", Some(&validator));
    node.until("it has checked all", |it| it.caught_up && it.earliest.headers == Height(1));
    let log = fs::read_to_string(&node.process.log).unwrap();
    assert!(!sandbox.path("skipped/data/unchecked.past").exists(), "{log}");
    ok(&sandbox, &format!("audit {} --checkpoint {HEAD}", node.source()));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn a_node_that_had_skipped_the_past_uploads_it_once_it_has_checked_it() {
    let sandbox = scratch_copy();
    for kind in ["headers", "bodies", "handovers", "certificates"] {
        for epoch in 1..9 {
            let _ = fs::remove_file(sandbox.path(&format!("archive/{kind}/{epoch:012}.{kind}")));
        }
    }
    let home = Home::new(sandbox.path("skipped"));
    let archive = Some(keyturn_archive::Location::Directory(sandbox.path("archive")));
    home.write_config(&Config { archive, ..home.config().unwrap() }).unwrap();
    let (validator, _signer) = Running::raised_validator(&sandbox);
    let node = Running::start(&sandbox, "skipped", Some(&validator));
    node.until("it uploads", |it| it.archived >= Some(Height(79)) && it.archive_trouble.is_none());
    ok(&sandbox, "audit --genesis genesis.json --archive archive --depth transfers --to 79");
}

#[test]
fn a_node_serves_the_proof_of_equivocation_that_its_home_holds() {
    let sandbox = scratch_copy();
    fs::write(sandbox.path("equivocation/config.toml"), "").unwrap();
    let node = Running::start(&sandbox, "equivocation", None);
    let report: Equivocations =
        block_on(async { Ok(node.api.get(paths::EQUIVOCATIONS, &()).await?) }).unwrap();
    let [proof] = &report.equivocations[..] else { panic!("{report:?}") };
    let votes = proof.votes.clone().map(|vote| vote.0);
    assert!(votes[0].statement.conflicts_with(&votes[1].statement));
    let schedule = Schedule::new(&node.process.home.genesis().unwrap()).unwrap();
    for vote in schedule.verify_votes(votes.into()) {
        assert_eq!(vote.unwrap().into_inner().signer, ValidatorId(3));
    }
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn the_wallet_finds_its_keys_in_the_token() {
    let sandbox = scratch_copy();
    let file = "token/wallet/token.json";
    let recorded: TokenSettings = serde_json::from_slice(&read(&sandbox, file)).unwrap();
    let module = env::var("KEYTURN_PKCS11_MODULE").expect("see scripts/build-token").into();
    fs::write(sandbox.path(file), json!(TokenSettings { module, ..recorded }).to_string()).unwrap();
    let settings = "[[slots]]\nslot = 1\ndbtype = \"sqlite\"\ndbargs = \"token/kryoptic.sqlite\"\n";
    fs::write(sandbox.path("token.conf"), settings).unwrap();

    let [account, mut draft] = ["token/wallet/account.json", "draft.json"]
        .map(|file| serde_json::from_slice::<Value>(&read(&sandbox, file)).unwrap());
    (draft["sender"], draft["keys"]) = (account["id"].clone(), account["keys"].clone());
    // A withdrawal needs no proof that it is unpaid.
    (draft["format"], draft["cancel"]) = (json!(2), json!(true));
    fs::write(sandbox.path("draft.json"), draft.to_string()).unwrap();
    let sign = "payment sign draft.json --genesis genesis.json --from token/wallet --out out.json";
    let mut sign = sandbox.keyturn(sign);
    sign.envs([("KRYOPTIC_CONF", "token.conf"), ("KEYTURN_PASSPHRASE", "golden-pin")]);
    let signed = sign.env_remove("KEYTURN_NETWORK").output().unwrap();
    assert!(signed.status.success(), "{signed:?}");
}
