//! Validators whose keys are in `keyturn signer`.

use std::fs::{self, File};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use keyturn::commands::block_on;
use keyturn::localnet::{Killed, Localnet, Process, free_ports};
use keyturn_client::Node;
use keyturn_node::{Config, Home};
use rustix::process::Signal;

use crate::closure::observed;
use crate::docs::run_page;
use crate::operators::{Traffic, api, get};
use crate::programs::serving;
use crate::support::{BINARY, DEADLINE, Sandbox, ask, quick, reason, status, until, wait_blocks};

/// A running `keyturn signer`, which is killed when this is dropped.
pub struct Signer(pub Killed);

impl Signer {
    pub fn start(sandbox: &Sandbox, mut command: Command, port: u16) -> Self {
        let log = File::options().create(true).append(true).open(sandbox.path("signer.log"));
        Self(serving(command.stderr(log.unwrap()), port))
    }

    /// Makes the directory `signer`, and runs it.
    pub fn init(sandbox: &Sandbox, port: u16) -> Self {
        sandbox.ok(&format!("signer init --dir signer --address 127.0.0.1:{port}"));
        Self::start(sandbox, sandbox.keyturn("signer --dir signer"), port)
    }

    /// Makes the directory `signer`, and runs it with its metrics at the address that this returns.
    pub fn with_metrics(sandbox: &Sandbox) -> (Self, String) {
        let port = free_ports(2).unwrap();
        let metrics = format!("127.0.0.1:{}", port + 1);
        sandbox.ok(&format!("signer init --dir signer --address 127.0.0.1:{port}"));
        let command = sandbox.keyturn(&format!("signer --dir signer --metrics {metrics}"));
        (Self::start(sandbox, command, port), metrics)
    }
}

#[track_caller]
pub fn succeed(mut command: Command) -> String {
    let output = command.output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{said}");
    said
}

/// `keyturn` as the signer's operator runs it.
pub fn operating(sandbox: &Sandbox, words: &str) -> Command {
    let mut command = sandbox.keyturn(words);
    command.env("KEYTURN_SIGNER_CREDENTIAL", "signer/operator.json");
    command
}

/// Moves validator 0's key into the running signer.
pub fn move_key(sandbox: &Sandbox) {
    fs::rename(sandbox.path("net/node0/keys"), sandbox.path("old")).unwrap();
    fs::copy(sandbox.path("signer/node.json"), sandbox.path("net/node0/signer.json")).unwrap();
    let import = "key import --home net/node0 old/ed25519.0.key";
    assert!(sandbox.fails("bad_input", import).contains("KEYTURN_SIGNER_CREDENTIAL"));
    succeed(operating(sandbox, import));
    fs::remove_dir_all(sandbox.path("old")).unwrap();
}

/// A way to a port that can be made to lose everything, with no connection closed.
struct Cable(Arc<AtomicBool>);

struct Lossy(TcpStream, Arc<AtomicBool>);

impl io::Write for Lossy {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.1.load(SeqCst) { Ok(bytes.len()) } else { self.0.write(bytes) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Cable {
    /// Gives `home` the node's credential, with the signer's address replaced by this cable's.
    fn lay(sandbox: &Sandbox, home: &Home, port: u16) -> Self {
        let (listener, is_cut) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
        let (own, file) =
            (listener.local_addr().unwrap().to_string(), home.dir().join("signer.json"));
        fs::copy(sandbox.path("signer/node.json"), &file).unwrap();
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, text.replace(&format!("127.0.0.1:{port}"), &own)).unwrap();
        let cable = Self(Arc::clone(&is_cut));
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(("127.0.0.1", port)) else { continue };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let mut from = from.try_clone().unwrap();
                    let mut to = Lossy(to.try_clone().unwrap(), Arc::clone(&is_cut));
                    thread::spawn(move || {
                        let _ = io::copy(&mut from, &mut to);
                        (!to.1.load(SeqCst)).then(|| to.0.shutdown(Shutdown::Both))
                    });
                }
            }
        });
        cable
    }
}

/// One of the two nodes of validator 0.
pub struct Twin {
    pub process: Process,
    api: Node,
    cable: Cable,
}

impl Twin {
    pub fn start(&self) {
        self.start_from(BINARY.as_ref());
    }

    pub fn start_from(&self, binary: &Path) {
        let child = self.process.spawn(binary).unwrap();
        self.process.await_start(child, Instant::now() + DEADLINE).unwrap();
    }

    pub fn status(&self) -> Option<keyturn_api::Status> {
        status(&self.api)
    }

    pub fn is(&self, voting: bool) -> bool {
        self.status().is_some_and(|status| status.voting == voting)
    }
}

pub fn twins(sandbox: &Sandbox, net: &Localnet, signer_port: u16) -> [Twin; 2] {
    let (standby, port) = (Home::new(sandbox.path("standby")), free_ports(2).unwrap());
    let [p2p, http] = [port, port + 1].map(|port| ([127, 0, 0, 1], port).into());
    standby.write_config(&Config { p2p, api: http, ..net.home(0).config().unwrap() }).unwrap();
    standby.write_genesis(&net.genesis().unwrap()).unwrap();
    let standby = Process { home: standby, log: sandbox.path("standby.log") };
    [net.process(0), standby].map(|process| Twin {
        api: Node::new(&process.home.config().unwrap().api_url()).unwrap(),
        cable: Cable::lay(sandbox, &process.home, signer_port),
        process,
    })
}

#[test]
fn a_node_whose_lease_has_run_out_unnoticed_confirms_no_read() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&quick(1));
    let _signer = Signer::init(&sandbox, port);
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    let node = observed(&net, 0);
    let is_confirmed = || ask(async { Ok(node.supply().await?) }).is_ok();
    until("it confirms a read", is_confirmed);

    // The thread that renews the lease also reads this file, and hangs in that as on a dead disk.
    let (mut mkfifo, config) = (sandbox.command("mkfifo"), net.home(0).config_path());
    mkfifo.arg("pipe");
    succeed(mkfifo);
    fs::copy(&config, sandbox.path("settings")).unwrap();
    fs::rename(sandbox.path("pipe"), &config).unwrap();
    let held = File::options().write(true).open(&config).unwrap();
    fs::rename(sandbox.path("settings"), config).unwrap();
    thread::sleep(keyturn_signer::LEASE);
    assert!(!is_confirmed(), "a standby could have committed blocks by now");
    drop(held);
    until("it confirms reads again", is_confirmed);
}

#[test]
fn a_standby_takes_over_from_a_node_that_is_killed_paused_or_cut_off() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&quick(4));
    sandbox.ok(&format!("signer init --dir signer --address 127.0.0.1:{port}"));
    let start_signer = || Signer::start(&sandbox, sandbox.keyturn("signer --dir signer"), port);
    let signer = start_signer();
    move_key(&sandbox);
    let twins = twins(&sandbox, &net, port);
    block_on(net.up()).unwrap();
    twins[1].start();

    let (mut active, mut standby) = (&twins[0], &twins[1]);
    for (fault, is_needed) in [false, true]
        .into_iter()
        .flat_map(|is_needed| ["kill", "pause", "cut"].map(|fault| (fault, is_needed)))
    {
        // With another validator down, the chain stands until the standby's votes reach the rest.
        is_needed.then(|| net.kill(&[3]).unwrap());
        wait_blocks(&net, 1, 5);
        until("one votes and one stands by", || active.is(true) && standby.is(false));
        let struck = Instant::now();
        match fault {
            "kill" => assert!(active.process.signal(Signal::KILL).unwrap().is_some()),
            "pause" => assert!(active.process.signal(Signal::STOP).unwrap().is_some()),
            _ => active.cable.0.store(true, SeqCst),
        }
        until("the standby votes", || standby.is(true));
        wait_blocks(&net, 1, 2);
        println!("{fault}, needed {is_needed}: the standby voted after {:?}", struck.elapsed());
        match fault {
            "kill" => active.start(),
            "pause" => assert!(active.process.signal(Signal::CONT).unwrap().is_some()),
            _ => active.cable.0.store(false, SeqCst),
        }
        (active, standby) = (standby, active);
    }

    // A signer that is gone is a missing key, and one that is back needs no restart of the node.
    until("one votes and one stands by", || active.is(true) && standby.is(false));
    drop(signer);
    until("it names the key", || reason(&net, 0).is_some_and(|why| why.contains("ed25519")));
    let _signer = start_signer();
    wait_blocks(&net, 1, 5);
    for log in (1..3).map(|index| net.process(index).log).chain([sandbox.path("signer.log")]) {
        let log = fs::read_to_string(log).unwrap();
        assert!(!log.contains("equivocat") && !log.contains("conflicts"), "{log}");
    }
}

#[test]
fn a_standby_whose_only_peer_was_its_active_node_finds_the_others_when_it_takes_over() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&quick(4));
    let _signer = Signer::init(&sandbox, port);
    move_key(&sandbox);
    let [active, standby] = twins(&sandbox, &net, port);
    let home = &standby.process.home;
    let peers = vec![net.home(0).config().unwrap().p2p.into()];
    home.write_config(&Config { peers, ..home.config().unwrap() }).unwrap();
    block_on(net.up()).unwrap();
    until("it has the others' addresses", || net.home(0).learned_addresses().len() >= 3);
    standby.start();
    wait_blocks(&net, 1, 20);

    active.process.signal(Signal::KILL).unwrap();
    thread::scope(|scope| {
        let takeover = scope.spawn(|| until("the standby votes", || standby.is(true)));
        while !takeover.is_finished() {
            assert!(standby.process.is_running().unwrap(), "its restart looks like an exit");
            thread::sleep(Duration::from_micros(200));
        }
    });
}

pub const PIN: &str = "a pin for tests";

/// Makes a token with the label `test`. Returns its library, and the environment that finds it.
pub fn new_token(sandbox: &Sandbox) -> (String, [(&'static str, PathBuf); 2]) {
    let module = env::var("KEYTURN_PKCS11_MODULE").expect("see scripts/build-token");
    let (settings, database) = (sandbox.path("token.conf"), sandbox.path("token.sql"));
    let text = format!("[[slots]]\nslot = 1\ndbtype = \"sqlite\"\ndbargs = {database:?}\n");
    fs::write(&settings, text).unwrap();
    fs::write(sandbox.path("pin"), PIN).unwrap();
    for step in [["--init-token", "--label=test"], ["--init-pin", &format!("--pin={PIN}")]] {
        let mut tool = token_tool(sandbox, &module);
        tool.args(["--so-pin", "the officer's pin"]).args(step);
        succeed(tool);
    }
    (module, [("KRYOPTIC_CONF", settings), ("KEYTURN_PASSPHRASE_FILE", sandbox.path("pin"))])
}

/// Makes a token. Returns its library, and what gives a `keyturn` command that finds it.
pub fn with_new_token(sandbox: &Sandbox) -> (String, impl Fn(&str) -> Command) {
    let (module, environment) = new_token(sandbox);
    let with_token = move |words: &str| {
        let mut command = sandbox.keyturn(words);
        command.envs(environment.clone());
        command
    };
    (module, with_token)
}

pub fn token_tool(sandbox: &Sandbox, module: &str) -> Command {
    let mut tool = Command::new("pkcs11-tool");
    tool.args(["--module", module]).env("KRYOPTIC_CONF", sandbox.path("token.conf"));
    // The tool would load the system's OpenSSL, which is older than the token's.
    tool.env("LD_LIBRARY_PATH", Path::new(module).with_file_name("env/lib"));
    tool
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_validator_whose_keys_are_only_in_a_token_goes_through_both_migrations() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&quick(4));
    let (module, with_token) = with_new_token(&sandbox);
    let init =
        format!("signer init --dir signer --address 127.0.0.1:{port} --pkcs11 {module} --token");
    assert!(!with_token(&format!("{init} other")).output().unwrap().status.success());
    succeed(with_token(&format!("{init} test")));
    let signer = Signer::start(&sandbox, with_token("signer --dir signer"), port);
    move_key(&sandbox);
    block_on(net.up()).unwrap();

    // The default min_ready lets neither activate without this validator's readiness.
    let traffic = Traffic::start(&net);
    succeed(operating(&sandbox, "localnet migrate --dir net --suite hybrid"));
    succeed(operating(&sandbox, "key rotate --home net/node0 --scheme ml-dsa-65 --wait"));
    succeed(operating(&sandbox, "localnet migrate --dir net --suite lattice"));
    for scheme in ["ed25519", "ml-dsa-65"] {
        succeed(operating(&sandbox, &format!("key retire --home net/node0 --scheme {scheme}")));
    }
    traffic.finish();

    drop(signer);
    let _signer = Signer::start(&sandbox, with_token("signer --dir signer"), port);
    let mut keys = serde_json::Value::Null;
    until("the node answers, which restarts with its signer", || {
        keys = sandbox.ok("key list --home net/node0")["keys"].take();
        keys[0]["state"] != "unknown"
    });
    let [key] = &keys.as_array().unwrap()[..] else { panic!("{keys}") };
    let label = Vec::from_iter(key["file"].as_str().unwrap().rsplit(['/', ':']).take(3));
    let is_owned = matches!(label[..], ["ml-dsa-65.1", owner, "keyturn"] if !owner.is_empty());
    assert!(key["state"] == "active" && is_owned, "{key}");
    assert!(!sandbox.path("signer/keys").exists() && !sandbox.path("net/node0/keys").exists());
    net.kill(&[3]).unwrap();
    wait_blocks(&net, 0, 5);
    sandbox
        .ok(&format!("audit --genesis net/genesis.json --node {} --depth transfers", api(&net, 1)));
}

#[test]
#[ignore = "needs the token that scripts/build-token makes, in KEYTURN_PKCS11_MODULE"]
fn a_bank_signs_payments_with_keys_that_are_only_in_a_token() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    let (module, with_token) = with_new_token(&sandbox);
    let with_token = |words: &str| succeed(with_token(words));
    with_token(&format!("account new bank --pkcs11 {module} --token test"));
    sandbox.ok("account open bank --from test:0 --amount 100");
    with_token(&format!("pass new --as bank --node {} --out bank.pass", api(&net, 0)));
    sandbox.speak_for("bank.pass");
    let draft = "payment draft --from bank --to test:1 --amount 60 --reference one";
    sandbox.ok(&format!("{draft} --out draft.json --as bank.pass"));
    let sign = "payment sign draft.json --from bank --out signed.json";
    assert!(sandbox.fails("bad_input", sign).contains("PIN"));
    with_token(sign);
    sandbox.ok("payment submit signed.json");
    assert_eq!(sandbox.observe("account show bank")["balance"], "40");
    assert!(!sandbox.path("bank/keys").exists());
}

#[test]
fn an_existing_key_file_is_put_under_a_passphrase() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    sandbox.ok("account new bank");
    sandbox.ok("account open bank --from test:0 --amount 100");
    assert!(sandbox.fails("bad_input", "key encrypt bank").contains("give a passphrase"));
    let with_passphrase = |words: &str| {
        let mut command = sandbox.keyturn(words);
        command.env("KEYTURN_PASSPHRASE", "sesame");
        succeed(command)
    };
    assert_eq!(with_passphrase("key encrypt bank").matches("fingerprint").count(), 2);
    assert_eq!(with_passphrase("key encrypt bank").matches("fingerprint").count(), 0);
    let pay = "transfer --from bank --to test:1 --amount 1 --again";
    assert!(sandbox.fails("bad_input", pay).contains("under a passphrase"));
    with_passphrase(pay);
}

#[test]
fn the_guide_founds_a_network_and_migrates_it_through_a_signer() {
    let (sandbox, output) = run_page("signer.md");
    assert!(!sandbox.path("alder/keys").exists());
    assert!(output.contains("active") && output.contains("ml-dsa-65.0.key"), "{output}");
}

#[test]
fn a_process_that_holds_keys_dumps_no_core_whatever_its_limit() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    sandbox.ok(&format!("signer init --dir signer --address 127.0.0.1:{port}"));
    let mut unlimited = sandbox.command("bash");
    unlimited.args(["-c", "ulimit -c hard && exec keyturn signer --dir signer"]);
    let mut signer = Signer::start(&sandbox, unlimited, port);
    signer.0.signal(Signal::ABORT).unwrap();
    let status = signer.0.wait().unwrap();
    assert_eq!((status.signal(), status.core_dumped()), (Some(Signal::ABORT.as_raw()), false));
}

#[test]
fn a_record_vouches_only_beside_the_signer_that_made_or_first_got_its_keys() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let _net = sandbox.stopped_network(&quick(1));
    let _signer = Signer::init(&sandbox, port);
    fs::create_dir(sandbox.path("desk")).unwrap();
    fs::copy(sandbox.path("signer/node.json"), sandbox.path("desk/signer.json")).unwrap();
    let found = "genesis descriptor --name n --home desk --operator o --weight 1 --out o.json";
    succeed(operating(&sandbox, found));
    move_key(&sandbox);

    let signer = keyturn_signer::Credential::signer_of(&sandbox.path("desk")).unwrap();
    for data in ["desk/data", "net/node0/data"] {
        let record = keyturn_store::SigningRecord::find(&sandbox.path(data)).unwrap();
        assert_eq!(
            (record.recovered.lost, record.label.unwrap().signer),
            (false, signer),
            "{data}"
        );
    }
}

#[test]
fn a_start_that_is_refused_beside_key_files_does_not_tie_the_record_to_the_signer() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let _net = sandbox.stopped_network(&quick(1));
    sandbox.ok(&format!("signer init --dir signer --address 127.0.0.1:{port}"));
    fs::copy(sandbox.path("signer/node.json"), sandbox.path("net/node0/signer.json")).unwrap();
    assert!(sandbox.fails("bad_input", "node --home net/node0").contains("also has key files"));
    let record = keyturn_store::SigningRecord::find(&sandbox.path("net/node0/data")).unwrap();
    assert_eq!((record.recovered.lost, record.label.unwrap().signer), (false, None));
}

#[test]
fn a_node_that_restarts_itself_keeps_the_settings_that_are_in_force() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    let net = sandbox.stopped_network(&quick(1));
    sandbox.ok(&format!("signer init --dir signer --address 127.0.0.1:{port}"));
    let start = || Signer::start(&sandbox, sandbox.keyturn("signer --dir signer"), port);
    let mut signer = start();
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    let mut later = net.home(0).config().unwrap();
    later.retention.keep_certificates = true;
    net.home(0).write_config(&later).unwrap();
    sandbox.ok("node --accept-retention --home net/node0");
    net.home(0).write_config(&Config { validator: None, ..later }).unwrap();
    let restarts =
        || fs::read_to_string(net.process(0).log).unwrap().matches("restarting:").count();
    for _ in 0..2 {
        let before = restarts();
        drop(signer);
        signer = start();
        until("it restarts", || restarts() > before);
        until("it votes again", || get(&net, 0, "/v1/status")["voting"] == true);
        wait_blocks(&net, 0, 3);
    }
}

#[test]
fn no_command_takes_a_key_in_a_signers_memory_for_a_stored_one() {
    let sandbox = Sandbox::new();
    let _net = sandbox.stopped_network(&quick(1));
    let _signer = Signer::with_metrics(&sandbox);
    fs::copy(sandbox.path("net/node0/keys/ed25519.0.key"), sandbox.path("copy.key")).unwrap();
    move_key(&sandbox);
    let verify = "genesis verify --genesis net/genesis.json --home net/node0";
    sandbox.ok(verify);

    let stored = sandbox.path("signer/keys/ed25519.0.key");
    fs::remove_file(&stored).unwrap();
    let import = "key import --home net/node0 copy.key";
    assert!(sandbox.fails("bad_input", import).contains("KEYTURN_SIGNER_CREDENTIAL"));
    assert!(!operating(&sandbox, verify).output().unwrap().status.success());
    until("the node's credential sees the loss too", || sandbox.run(verify).0 != 0);
    succeed(operating(&sandbox, import));
    assert!(stored.exists());
}

#[test]
fn a_signers_directory_is_made_again_after_its_disk_was_full() {
    let sandbox = Sandbox::new();
    let init = "signer init --dir signer --address 127.0.0.1:1";
    crate::wallets::shell(&sandbox, &format!("trap '' XFSZ; ulimit -f 1; ! keyturn {init}"));
    sandbox.ok(init);
}

#[test]
fn a_signer_forgets_a_retired_key_whose_file_it_had_lost() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(1));
    let _signer = Signer::with_metrics(&sandbox);
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    succeed(operating(&sandbox, "key rotate --home net/node0 --scheme ed25519 --wait"));
    fs::remove_file(sandbox.path("signer/keys/ed25519.0.key")).unwrap();
    let retire = "key retire --home net/node0 --scheme ed25519 --number 0";
    let erases = || succeed(operating(&sandbox, retire)).contains("ed25519.0.key");
    assert_eq!([erases(), erases()], [true, false]);
}

#[test]
fn a_signers_link_to_the_imported_file_is_no_copy_of_it() {
    let sandbox = Sandbox::new();
    let _net = sandbox.stopped_network(&quick(1));
    let _signer = Signer::with_metrics(&sandbox);
    move_key(&sandbox);
    let (stored, source) = (sandbox.path("signer/keys/ed25519.0.key"), sandbox.path("only.key"));
    fs::rename(&stored, &source).unwrap();
    std::os::unix::fs::symlink(&source, &stored).unwrap();
    let import = operating(&sandbox, "key import --home net/node0 only.key").output().unwrap();
    assert!(!(import.status.success() && stored.is_symlink()), "the signer has no copy");
}
