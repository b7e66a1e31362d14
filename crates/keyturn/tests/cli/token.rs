//! Tokens that are shared, that fail, and that are given a wrong PIN.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use keyturn::commands::block_on;
use keyturn::localnet::{Localnet, free_ports};
use serde_json::{Value, json};

use crate::gateway::{Gateway, http, ok, orders, send};
use crate::readiness::{has_unusable_key, is_named_while_gone};
use crate::signer::{PIN, Signer, move_key, new_token, operating, succeed, token_tool};
use crate::support::{BINARY, Sandbox, quick, reason, until, wait_blocks};

/// The test token, behind the module of `faulty_token.c`.
struct Token<'a> {
    sandbox: &'a Sandbox,
    real: String,
    environment: [(&'static str, PathBuf); 2],
    port: u16,
}

impl<'a> Token<'a> {
    fn new(sandbox: &'a Sandbox) -> Self {
        let (real, environment) = new_token(sandbox);
        fs::write(sandbox.path("faulty.c"), include_str!("faulty_token.c")).unwrap();
        let mut compile = sandbox.command("cc");
        compile.args(["-shared", "-fPIC", "-o", "faulty.so", "faulty.c", "-ldl"]);
        succeed(compile);
        Self { sandbox, real, environment, port: free_ports(1).unwrap() }
    }

    fn keyturn(&self, words: &str) -> Command {
        let mut command = operating(self.sandbox, words);
        command.envs(self.environment.clone()).env("REAL_TOKEN", &self.real);
        command.env("TOKEN_FAULT", self.sandbox.path("fault"));
        command
    }

    fn ok(&self, words: &str) -> String {
        succeed(self.keyturn(words))
    }

    #[track_caller]
    fn refusal(&self, words: &str) -> String {
        let output = self.keyturn(words).output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    /// Makes a signer's directory or a wallet.
    fn make(&self, words: &str) {
        self.ok(&format!("{words} --pkcs11 faulty.so --token test"));
    }

    /// Moves validator 0's key into a new signer, and starts the network.
    fn sign_for(&self, net: &Localnet) -> Signer {
        self.init_signer();
        let signer = self.start_signer();
        move_key(self.sandbox);
        block_on(net.up()).unwrap();
        signer
    }

    /// Starts a new signer that serves metrics, and returns what reads those.
    fn start_signer_with_metrics(&self) -> (Signer, impl Fn() -> String) {
        self.init_signer();
        let address = format!("127.0.0.1:{}", free_ports(1).unwrap());
        let command = self.keyturn(&format!("signer --dir signer --metrics {address}"));
        let scrape = move || {
            let text = ok(send(http().get(format!("http://{address}/metrics"))));
            text.as_str().unwrap().to_owned()
        };
        (Signer::start(self.sandbox, command, self.port), scrape)
    }

    fn init_signer(&self) {
        self.make(&format!("signer init --dir signer --address 127.0.0.1:{}", self.port));
    }

    fn start_signer(&self) -> Signer {
        Signer::start(self.sandbox, self.keyturn("signer --dir signer"), self.port)
    }

    /// Deletes the key that `key list` names `file`, with the token's own tool.
    fn delete(&self, file: &Value) {
        let pin = fs::read_to_string(self.sandbox.path("pin")).unwrap();
        for half in ["privkey", "pubkey"] {
            let mut tool = token_tool(self.sandbox, &self.real);
            tool.args(["--login", "--pin", &pin, "--delete-object", "--type", half]);
            tool.args(["--label", file.as_str().unwrap().rsplit_once(':').unwrap().1]);
            succeed(tool);
        }
    }

    fn set_fault(&self, fault: &str) {
        fs::write(self.sandbox.path("fault"), fault).unwrap();
    }
}

/// A copy of the wallet `bank` picks a label, and makes its key only once `bank` has used that label.
fn overlap_two_rekeys(token: &Token) {
    let sandbox = token.sandbox;
    assert!(sandbox.command("cp").args(["-a", "bank", "copy"]).status().unwrap().success());
    token.set_fault("pause");
    let mut late =
        token.keyturn("account rekey copy --without-backup --suite lattice").spawn().unwrap();
    until("the copy has its label", || !sandbox.path("fault").exists());
    token.ok("account rekey bank --without-backup --suite lattice");
    token.set_fault("");
    assert!(!late.wait().unwrap().success());
}

fn files_of_node0(sandbox: &Sandbox) -> Vec<Value> {
    let listed = sandbox.ok("key list --home net/node0");
    listed["keys"].as_array().unwrap().iter().map(|key| key["file"].clone()).collect()
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn neither_a_signer_nor_a_copy_of_a_wallet_erases_the_wallets_keys_in_their_token() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(1)), Token::new(&sandbox));
    token.make("account new bank");
    let _signer = token.sign_for(&net);
    assert_eq!(files_of_node0(&sandbox).len(), 1);
    token.ok("key retire --home net/node0 --scheme ml-dsa-65");
    token.ok("key register --home net/node0 --scheme ml-dsa-65");
    token.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    token.ok("key retire --home net/node0 --scheme ed25519");
    assert_eq!(files_of_node0(&sandbox).len(), 2);

    sandbox.ok("account open bank --from test:0 --amount 100");
    overlap_two_rekeys(&token);
    token.ok("payment draft --from bank --to test:1 --amount 60 --reference a --out draft.json");
    token.ok("payment sign draft.json --from bank --out signed.json");
    token.ok("payment submit signed.json");
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn keys_that_name_no_owner_are_neither_registered_nor_erased() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(1)), Token::new(&sandbox));
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/release-0.2/token");
    fs::write(sandbox.path("token.sql"), fs::read(golden.join("kryoptic.sqlite")).unwrap())
        .unwrap();
    fs::write(sandbox.path("pin"), "golden-pin").unwrap();
    sandbox.ok(&format!("signer init --dir signer --address 127.0.0.1:{}", token.port));
    let settings = json!({"module": token.real, "label": "golden"}).to_string();
    let put_back = || fs::write(sandbox.path("signer/token.json"), &settings).unwrap();
    put_back();
    let signer = token.start_signer();
    move_key(&sandbox);
    block_on(net.up()).unwrap();

    // Two are those of the wallet that release 0.2 made in this token.
    assert_eq!(files_of_node0(&sandbox).len(), 3);
    for key in ["ml-dsa-65", "ed25519", "ed25519 --number 0"] {
        let refusal = token.refusal(&format!("key retire --home net/node0 --scheme {key}"));
        assert!(refusal.contains("names no owner"), "{refusal}");
    }
    assert!(token.ok("key register --home net/node0 --scheme ml-dsa-65").contains("ml-dsa-65.1"));
    let files = files_of_node0(&sandbox);
    assert_eq!(files.len(), 4);

    drop(signer);
    put_back();
    let _signer = token.start_signer();
    assert_eq!(files_of_node0(&sandbox), files);
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_wallet_of_release_0_2_does_not_sign_for_another_holder_in_its_token() {
    let sandbox = Sandbox::new();
    let (_net, token) = (sandbox.network(&quick(1)), Token::new(&sandbox));
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/release-0.2/token");
    let copy =
        |from, to| fs::write(sandbox.path(to), fs::read(golden.join(from)).unwrap()).unwrap();
    copy("kryoptic.sqlite", "token.sql");
    fs::write(sandbox.path("pin"), "golden-pin").unwrap();
    for wallet in ["ann", "bob"] {
        sandbox.ok(&format!("account new {wallet}"));
        fs::remove_dir_all(sandbox.path(wallet).join("keys")).unwrap();
        let settings = json!({"module": token.real, "label": "golden"}).to_string();
        fs::write(sandbox.path(wallet).join("token.json"), settings).unwrap();
    }
    copy("wallet/account.json", "bob/account.json");
    sandbox.ok("account new joint --threshold 1 --holder ann bob");
    sandbox.ok("account open joint --from test:0 --amount 10");
    sandbox.speak_for_holder("bob", "joint");
    token.ok("payment draft --from joint --to test:1 --amount 1 --again --out draft");
    assert!(token.refusal("payment sign draft --from ann --out draft").contains("no holder"));
    token.ok("payment sign draft --from bob --out draft");
    token.ok("payment submit draft");
}

#[test]
fn a_home_with_the_keys_of_two_validators_is_not_given_the_first_id() {
    let sandbox = Sandbox::new();
    sandbox.stopped_network(&quick(2));
    sandbox.ok("key import --home both net/node0/keys/ed25519.0.key net/node1/keys/ed25519.0.key");
    let init = "init --home both --genesis net/genesis.json";
    assert!(sandbox.fails("bad_input", init).contains("validator 0 and 1"));
    assert_eq!(sandbox.ok(&format!("{init} --validator 1"))["validator"], 1);
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_validator_outlasts_its_tokens_faults_and_does_not_claim_to_vote_during_them() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(1)), Token::new(&sandbox));
    let _signer = token.sign_for(&net);
    token.set_fault("close");
    until("the session is closed", || !sandbox.path("fault").exists());
    wait_blocks(&net, 0, 5);
    for (fault, cause) in
        [("fail", "DeviceError"), ("away", "DeviceError"), ("flip", "does not verify")]
    {
        token.set_fault(fault);
        let is_explained = |why: String| why.starts_with("missing key") && why.contains(cause);
        until("its status says why", || reason(&net, 0).is_some_and(is_explained));
        let mut list = sandbox.command(BINARY);
        list.args(["key", "list", "--home", "net/node0"]);
        until("`key list` does not call the key lost", || {
            String::from_utf8(list.output().unwrap().stdout).unwrap().contains("or its token fails")
        });
        token.set_fault("");
        wait_blocks(&net, 0, 5);
    }
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_signers_metrics_show_its_tokens_fault_while_that_lasts() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(1)), Token::new(&sandbox));
    let (_signer, scrape) = token.start_signer_with_metrics();
    let shows = |series: &str| scrape().contains(&format!("\nkeyturn_signer_{series}\n"));
    let no_refusals = r#"refusals_total{reason="token"} 0"#;
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    wait_blocks(&net, 0, 5);
    assert!(shows("failing_keys 0") && shows(no_refusals));
    token.set_fault("fail");
    until("the fault shows", || shows("failing_keys 1") && shows("leased 0"));
    assert!(!shows(no_refusals));
    token.set_fault("");
    until("the fault is over", || shows("failing_keys 0") && shows("leased 1"));
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_signer_logs_its_tokens_fault_once_however_often_its_node_asks() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(1)), Token::new(&sandbox));
    let (_signer, scrape) = token.start_signer_with_metrics();
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    wait_blocks(&net, 0, 5);
    let log = || fs::read_to_string(sandbox.path("signer.log")).unwrap();
    token.set_fault("fail");
    until("it has refused many requests", || {
        let metrics = scrape();
        let (_, rest) = metrics.split_once(r#"{reason="token"} "#).unwrap();
        rest.lines().next().unwrap().parse::<u32>().unwrap() >= 60
    });
    assert!((1..=4).contains(&log().matches("DeviceError").count()), "{}", log());
    token.set_fault("");
    until("it logs the end of the fault", || log().contains("the token signs again"));
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_halt_ends_though_it_takes_the_answer_of_a_token_that_signs_only_short_messages() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(4)), Token::new(&sandbox));
    token.init_signer();
    token.set_fault("limit");
    let _signer = token.start_signer();
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    succeed(operating(&sandbox, "localnet migrate --dir net --suite hybrid"));
    // From here on every block, and every quorum of answers, needs the token.
    net.kill(&[3]).unwrap();
    // How many votes an answer shows is chance. Under this limit, any is too many to sign whole.
    token.set_fault("short");
    wait_blocks(&net, 0, 5);
    net.kill(&[2]).unwrap();
    net.start(&[2]).unwrap();
    wait_blocks(&net, 0, 5);
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_stale_pin_never_locks_the_token() {
    let sandbox = Sandbox::new();
    let token = Token::new(&sandbox);
    token.init_signer();
    // Kryoptic locks at the tenth wrong PIN.
    fs::write(sandbox.path("pin"), "a stale pin").unwrap();
    for _ in 0..12 {
        assert!(token.refusal("signer --dir signer").contains("delete signer/pin-refused"));
    }
    fs::write(sandbox.path("pin"), PIN).unwrap();
    fs::remove_file(sandbox.path("signer/pin-refused")).unwrap();
    drop(token.start_signer());

    token.set_fault("slow");
    let make =
        |n| token.keyturn(&format!("account new w{n} --pkcs11 faulty.so --token test")).spawn();
    for together in Vec::from_iter((0..4).map(make)) {
        together.unwrap().wait().unwrap();
    }
    assert!(!sandbox.path("overlap").exists());
    token.set_fault("");

    token.make("account new wallet");
    sandbox.stopped_network(&quick(1));
    fs::write(sandbox.path("pin"), "a stale pin").unwrap();
    for _ in 0..12 {
        let refusal = token.refusal("account rekey wallet --without-backup --suite lattice");
        assert!(refusal.contains("delete wallet/pin-refused"), "{refusal}");
    }
    fs::write(sandbox.path("pin"), PIN).unwrap();
    drop(token.start_signer());

    fs::write(sandbox.path("pin"), "a stale pin").unwrap();
    let attempt = |_| token.refusal("account new bank --pkcs11 faulty.so --token test");
    assert!((0..12).map(attempt).collect::<Vec<_>>()[11].contains("one more wrong PIN"));
    let mut tool = sandbox.command("pkcs11-tool");
    tool.args(["--module", &token.real, "--login", "--pin", PIN, "--list-objects"]);
    tool.env("LD_LIBRARY_PATH", Path::new(&token.real).with_file_name("env/lib"));
    tool.envs(token.environment.clone());
    succeed(tool);
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_wallet_in_a_token_gets_its_new_keys_there() {
    use crate::operators::{activation, pass};
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.network(&crate::paying::short_window(1)), Token::new(&sandbox));
    token.make("account new bank --suite classical");
    sandbox.ok("account open bank --from test:0 --amount 100");
    token.ok("account rekey bank --without-backup --suite classical");
    activation(&sandbox, &net, &pass(&sandbox, 0..1, "--classical-accounts frozen"));
    until("it is frozen", || sandbox.observe("account show bank")["frozen"] == true);
    let printed = token.ok("account replace bank");
    let row: Value = serde_json::from_str(printed.lines().next().unwrap()).unwrap();
    let cells = ["holder", "old_keys", "new_keys"].map(|field| row[field].as_str().unwrap());
    let list = format!("holder,old_keys,new_keys\n{}\n", cells.join(","));
    fs::write(sandbox.path("grants.csv"), list).unwrap();
    let grant = "--home net/node0 --grant-keys grants.csv";
    let id = sandbox.ok(&format!("schedule propose {grant}"))["proposal"].take();
    let id = id.as_str().unwrap();
    sandbox.ok(&format!("schedule approve {grant} --proposal {id}"));
    activation(&sandbox, &net, id);
    token.ok("account claim bank --grant-keys grants.csv");
    token.ok("account rekey bank --without-backup --suite hybrid");
    assert!(!sandbox.path("bank/keys").exists());
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_wallet_pays_straight_from_its_token_and_a_failure_to_sign_sends_nothing() {
    let sandbox = Sandbox::new();
    let (_net, token) = (sandbox.network(&crate::support::quick(1)), Token::new(&sandbox));
    token.make("account new bank --suite lattice");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let rent = "transfer --from bank --to test:1 --amount 1 --reference rent";
    token.set_fault("fail");
    let said = token.refusal(rent);
    assert!(said.contains("unsigned"), "{said}");
    token.set_fault("");
    assert!(token.ok(rent).contains(r#""earlier":false"#));
    crate::paying::write_payments(&sandbox, 300);
    token.ok("pay day.csv --from bank");
    assert_eq!(sandbox.observe("account show bank")["balance"], "699");
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_key_that_the_token_has_lost_is_listed_as_missing_keeps_its_label_and_can_be_imported() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(1)), Token::new(&sandbox));
    token.init_signer();
    let _signer = token.start_signer();
    fs::copy(sandbox.path("net/node0/keys/ed25519.0.key"), sandbox.path("backup.key")).unwrap();
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    let lost = files_of_node0(&sandbox);
    token.delete(&lost[0]);
    let listed = || {
        // A warning of the halt may follow.
        let said = token.ok("key list --home net/node0");
        serde_json::from_str::<Value>(said.lines().next().unwrap()).unwrap()
    };
    assert_eq!(listed()["missing"][0]["state"], "active");
    token.ok("key replace --home net/node0 --out request.json");
    assert_ne!(listed()["keys"][0]["file"], lost[0]);
    token.ok("key import --home net/node0 backup.key");
    wait_blocks(&net, 0, 5);
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn check_names_a_validator_whose_signer_has_lost_its_way_to_the_token() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(1)), Token::new(&sandbox));
    let _signer = token.sign_for(&net);
    for name in ["signer/token.json", "pin"] {
        is_named_while_gone(&sandbox, &net, name);
    }
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn check_names_a_validator_whose_token_has_lost_a_registered_key() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(1)), Token::new(&sandbox));
    let _signer = token.sign_for(&net);
    token.ok("key register --home net/node0 --scheme ml-dsa-65");
    wait_blocks(&net, 0, 5);
    until("all is well", || !has_unusable_key(&net));
    token.delete(&files_of_node0(&sandbox)[1]);
    until("it is named", || has_unusable_key(&net));
    wait_blocks(&net, 0, 2);
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_gateway_with_several_holders_in_one_token_outlasts_its_faults() {
    let sandbox = Sandbox::new();
    let (_net, token) = (sandbox.network(&quick(1)), Token::new(&sandbox));
    for holder in ["ann", "bob", "cy"] {
        token.make(&format!("account new {holder} --suite hybrid"));
    }
    sandbox.ok("account new dee");
    sandbox.ok("account new bank --threshold 4 --holder ann bob cy dee");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let start = token.keyturn("gateway --from bank --holder ann bob cy dee");
    let (gateway, order) = (Gateway::run(&sandbox, start, token.port), orders(&sandbox));
    ok(gateway.pay(&order("first", 1)));
    for (number, fault) in ["away", "fail", "flip", "away"].into_iter().enumerate() {
        let payment = order(&format!("PAY-{number}"), 1);
        token.set_fault(fault);
        assert_eq!(gateway.pay(&payment).0, 503);
        token.set_fault("");
        until("it pays again", || gateway.pay(&payment).0 == 200);
        ok(gateway.pay(&order(&format!("NEXT-{number}"), 1)));
    }
    assert_eq!(sandbox.observe("account show bank")["balance"], "991");
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn an_erasure_that_is_cut_short_leaves_no_private_key_in_the_token() {
    let sandbox = Sandbox::new();
    let (net, token) = (sandbox.stopped_network(&quick(1)), Token::new(&sandbox));
    let _signer = token.sign_for(&net);
    token.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    token.set_fault("half");
    token.refusal("key retire --home net/node0 --scheme ed25519");

    let mut tool = token_tool(&sandbox, &token.real);
    tool.args(["--login", "--pin", PIN, "--list-objects"]);
    let objects = succeed(tool);
    let halves = ["Private Key Object", "Public Key Object"].map(|it| objects.matches(it).count());
    assert_eq!(halves, [1, 2], "{objects}");
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_wrong_pin_shuts_nobody_out_where_its_refusal_cannot_be_noted() {
    let sandbox = Sandbox::new();
    let token = Token::new(&sandbox);
    token.make("account new bank");
    std::os::unix::fs::symlink("nowhere/note", sandbox.path("bank/pin-refused")).unwrap();
    fs::write(sandbox.path("pin"), "a wrong pin").unwrap();
    for _ in 0..12 {
        token.refusal("account rekey bank --suite lattice --prepare");
    }
    fs::write(sandbox.path("pin"), PIN).unwrap();
    token.make("account new other");
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn the_clean_up_of_a_tokens_library_does_not_change_a_payments_exit_status() {
    let sandbox = Sandbox::new();
    let (_net, token) = (sandbox.network(&quick(1)), Token::new(&sandbox));
    token.make("account new bank --suite classical");
    sandbox.ok("account open bank --from test:0 --amount 10");
    token.set_fault("exit");
    for (amount, status) in [(1, 0), (99, 1)] {
        let pay =
            format!("transfer --from bank --to test:1 --amount {amount} --reference r{amount}");
        assert_eq!(token.keyturn(&pay).output().unwrap().status.code(), Some(status));
    }
}
