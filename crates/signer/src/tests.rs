//! A signer on a loopback port, and what it gives each kind of client.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use keyturn_chain::control::{Author, ProposalId, Readiness, Request};
use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote, encode};
use keyturn_consensus::Warrant;
use keyturn_crypto::{
    Hash, Keyring, Rule, Scheme, SecretKey, Signatures, Signer, Suite, Unsigned, try_signing,
};
use tempfile::TempDir;

use crate::client::Client;
use crate::guard::Guard;
use crate::link::{self, Link};
use crate::{Claim, Coverage, Credential, Guarded, KeyStore, Lease, Renewal, Role, Server};

pub const NETWORK: Hash = Hash([1; 32]);
const ME: ValidatorId = ValidatorId(7);
pub const A: Hash = Hash([0xa; 32]);
pub const B: Hash = Hash([0xb; 32]);
pub const STARTING: Claim = Claim::Starting { after: None, last_vote: None };

fn author(keys: &Signer) -> Author {
    Author {
        network: NETWORK,
        validator: ME,
        sequence: 0,
        suite: keys.suite(),
        signer: keys.clone(),
    }
}
pub const VOTING: Claim = Claim::Serving { is_stuck: false, settled_from: None };

/// A signer with a hybrid pair of keys, which runs until the tests end.
pub struct Running(pub TempDir);

impl Running {
    pub fn new() -> Self {
        Self::prepared(|_| ())
    }

    /// `prepare` gets the signer before it serves.
    pub fn prepared(prepare: impl FnOnce(&Server)) -> Self {
        let running = Self::start(prepare);
        for &scheme in Suite::HYBRID.schemes() {
            running.client(Role::Operator).generate(scheme).unwrap();
        }
        running
    }

    pub fn with_no_keys() -> Self {
        Self::start(|_| ())
    }

    fn start(prepare: impl FnOnce(&Server)) -> Self {
        let (dir, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        Server::init(dir.path(), &listener.local_addr().unwrap().to_string(), None).unwrap();
        let server = Server::open(dir.path()).unwrap();
        prepare(&server);
        thread::spawn(move || server.serve(&listener));
        Self(dir)
    }

    pub fn credential(&self, role: Role) -> Credential {
        Credential::read(&role.file_in(self.0.path())).unwrap()
    }

    pub fn client(&self, role: Role) -> Client {
        Client::for_commands(self.credential(role))
    }

    pub fn lease(&self) -> Lease {
        Lease::new(self.credential(Role::Node), NETWORK, ME)
    }
}

/// Asks until `lease` is served, and gives the keys and the guard's votes.
pub fn take(lease: &mut Lease) -> (Keyring, Guarded) {
    let started = Instant::now();
    loop {
        if let Renewal::Taken(keyring, guarded) = lease.renew(STARTING).unwrap() {
            return (keyring, guarded);
        }
        assert!(started.elapsed() < Duration::from_secs(60));
        thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn until(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(60));
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn of_suite(keyring: &Keyring, suite: Suite) -> Signer {
    Signer::new(keyring.0.iter().filter(|key| suite.contains(key.public().scheme)).cloned())
        .unwrap()
}

pub fn at(height: u64, round: u32, ballot: Ballot) -> Statement {
    Statement { height: Height(height), round: Round(round), ballot }
}

pub fn vote(keys: &Signer, statement: Statement) -> Result<Vote, Unsigned> {
    try_signing(|| Vote::sign(&NETWORK, Hash::default(), statement, ME, keys))
}

fn refusal<T: std::fmt::Debug>(result: Result<T, Unsigned>) -> String {
    result.unwrap_err().0
}

#[test]
fn the_guard_refuses_only_equivocation_under_any_scheme() {
    let signer = Running::new();
    let (keyring, _) = take(&mut signer.lease());
    let [hybrid, lattice] = [Suite::HYBRID, Suite::LATTICE].map(|suite| of_suite(&keyring, suite));
    let first = vote(&hybrid, at(10, 2, Ballot::Prepare(A))).unwrap();
    for allowed in
        [at(10, 2, Ballot::Commit(A)), at(10, 1, Ballot::Skip), at(9, 0, Ballot::Prepare(B))]
    {
        vote(&hybrid, allowed).unwrap();
    }
    // ML-DSA is randomized, so only a stored signature is the same twice.
    assert_eq!(vote(&hybrid, first.statement).unwrap(), first);
    assert_eq!(vote(&lattice, first.statement).unwrap().signatures.0.len(), 3309);
    for keys in [&hybrid, &lattice] {
        for conflicting in
            [at(10, 2, Ballot::Prepare(B)), at(10, 2, Ballot::Skip), at(9, 0, Ballot::Prepare(A))]
        {
            assert!(refusal(vote(keys, conflicting)).contains("conflicts"));
        }
    }
    assert!(refusal(vote(&hybrid, at(8, 0, Ballot::Skip))).contains("forgotten height 8"));
}

#[test]
fn the_guard_outlasts_its_process_and_is_missed_if_it_is_gone() {
    let dir = TempDir::new().unwrap();
    let keys = Signer::from(SecretKey::generate(Scheme::ML_DSA_65));
    let sign = |statement, message: &[u8]| {
        Guard::open(dir.path())?.sign((statement, Warrant::Vacant), message, &keys)
    };
    Guard::init(dir.path(), Coverage::All).unwrap();
    let first = sign(at(5, 0, Ballot::Commit(A)), b"commit").unwrap();
    sign(at(6, 0, Ballot::Prepare(B)), b"next").unwrap();
    assert_eq!(sign(at(5, 0, Ballot::Commit(A)), b"commit").unwrap(), first);
    assert!(sign(at(5, 0, Ballot::Skip), b"skip").is_err());

    std::fs::remove_file(keyturn_store::SigningRecord::path(dir.path())).unwrap();
    for _ in 0..2 {
        assert!(sign(at(5, 0, Ballot::Skip), b"skip").unwrap_err().to_string().contains("missing"));
    }
}

#[test]
fn each_credential_obtains_only_its_own_kinds_of_statement() {
    let signer = Running::new();
    let nodes = of_suite(&take(&mut signer.lease()).0, Suite::HYBRID);
    let operators = of_suite(&signer.client(Role::Operator).keyring().unwrap(), Suite::HYBRID);
    let approve = |keys| try_signing(|| author(keys).sign(Request::Approve(ProposalId([0; 32]))));
    let ready = |keys| try_signing(|| author(keys).ready(None, Height(10), keys));
    let register = |keys| try_signing(|| author(keys).register(&keys.secrets()[1]));

    for control in [ready(&nodes), approve(&operators), register(&operators)] {
        control
            .unwrap()
            .verify(keyturn_crypto::ProtocolVersion::FIRST, &NETWORK, &nodes.keys())
            .unwrap();
    }
    for refused in [approve(&nodes), register(&nodes)] {
        assert!(refusal(refused).contains("operator's credential"));
    }
    assert!(refusal(vote(&operators, at(1, 0, Ballot::Skip))).contains("node's credential"));
    let elsewhere = || Vote::sign(&B, Hash::default(), at(1, 0, Ballot::Skip), ME, &nodes);
    assert!(refusal(try_signing(elsewhere)).contains("another network"));
    let transfer = [b"\x12keyturn/1/transfer", &NETWORK.0[..], &[2, 0, 0, 0, 1, 2]].concat();
    for (keys, message) in [(&nodes, &b"raw bytes"[..]), (&operators, b""), (&operators, &transfer)]
    {
        assert!(refusal(keys.sign_encoded(message)).contains("statement"));
    }
    let node = signer.client(Role::Node);
    assert!(
        node.generate(Scheme::ED25519).is_err() && node.erase(&node.list().unwrap()[0]).is_err()
    );
}

#[test]
fn a_bare_digest_is_signed_only_for_the_operator_and_only_of_a_control_message() {
    let check = |role, kind: &str| {
        let digest = encode(&(NETWORK, Suite::HYBRID, kind, A, B));
        let message = [b"\x10keyturn/1/digest".as_slice(), &digest].concat();
        crate::policy::check(role, Suite::HYBRID, &message, &[]).is_ok()
    };
    assert!(check(Role::Operator, "keyturn/1/control") && !check(Role::Node, "keyturn/1/control"));
    assert!(!check(Role::Operator, "keyturn/1/transfer") && !check(Role::Node, "keyturn/1/vote"));
}

#[test]
fn a_node_gets_a_digest_signed_only_if_it_shows_the_report_behind_it() {
    let keys = Signer::from(SecretKey::generate(Scheme::ED25519));
    let author = author(&keys);
    let fields = |request| (ME, 0u64, keys.suite(), request);
    let report = fields(author.readiness(None, Height(10), &keys));
    let approval = fields(Request::Approve(ProposalId([0; 32])));
    let is_signed = |signed, shown| {
        let control = keyturn_crypto::Domain::new("keyturn/1/control");
        let digest = (NETWORK, keys.suite(), control.name(), A, Hash::of(control, signed));
        let message = [b"\x10keyturn/1/digest".as_slice(), &encode(&digest)].concat();
        crate::policy::check(Role::Node, keys.suite(), &message, &encode(shown)).is_ok()
    };
    assert!(is_signed(&report, &report));
    assert!(!is_signed(&approval, &approval) && !is_signed(&approval, &report));
}

#[test]
fn a_long_report_reaches_the_signer_with_its_digest() {
    let signer = Running::new();
    let keys = of_suite(&take(&mut signer.lease()).0, Suite::HYBRID);
    let author = author(&keys);
    let proof = Signatures(vec![0; Signer::SHORT_BYTES].into());
    let report = Readiness { proposal: None, activation: Height(10), keys: Vec::new(), proof };
    let version = Rule::SignedDigests.since();
    let control = try_signing(|| author.sign_in(version, Request::Ready(report))).unwrap();
    assert!(control.signatures.are_on_digest(Suite::HYBRID));
    control.verify(version, &NETWORK, &keys.keys()).unwrap();
}

#[test]
fn one_node_is_served_at_a_time_and_its_successor_is_given_the_guard() {
    let signer = Running::new();
    let (mut active, mut standby) = (signer.lease(), signer.lease());
    let keys = of_suite(&take(&mut active).0, Suite::HYBRID);
    let cast = vote(&keys, at(3, 0, Ballot::Prepare(A))).unwrap();
    assert!(matches!(active.renew(VOTING).unwrap(), Renewal::Kept(_)));
    assert!(matches!(standby.renew(STARTING).unwrap(), Renewal::Busy));
    let unserved = of_suite(&signer.client(Role::Node).keyring().unwrap(), Suite::HYBRID);
    assert!(
        refusal(vote(&unserved, at(3, 1, Ballot::Skip))).contains("not the node that is served")
    );

    // The active one falls silent with its connection open, as when it is paused.
    assert_eq!(take(&mut standby).1.votes, [cast]);
    assert!(refusal(vote(&keys, at(3, 1, Ballot::Skip))).contains("not the node that is served"));
    assert!(!matches!(active.renew(VOTING).unwrap(), Renewal::Kept(_)));
}

#[test]
fn a_wrong_secret_or_role_gets_nothing_and_idle_strangers_keep_nobody_out() {
    let signer = Running::new();
    let genuine = signer.credential(Role::Node);
    let promoted = Credential { role: Role::Operator, ..genuine.clone() };
    for credential in [promoted, Credential { secret: [0; 32], ..genuine.clone() }] {
        let error = Client::for_commands(credential).list().unwrap_err();
        assert!(format!("{error:#}").contains("does not accept this credential"), "{error:#}");
    }
    let mut strangers =
        Vec::from_iter((0..100).map(|_| TcpStream::connect(&genuine.address).unwrap()));
    strangers[99].write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(signer.client(Role::Node).list().unwrap().len(), 2);
}

#[test]
fn a_signer_that_dies_is_said_to_have_closed_the_connection() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let credential = Credential { address, ..Running::with_no_keys().credential(Role::Node) };
    let known = [credential.clone()];
    thread::spawn(move || {
        let socket = listener.accept().unwrap().0;
        drop(Link::accept(&link::tls().unwrap(), socket, &known).unwrap());
    });
    let mut link = Link::dial(&credential, Duration::from_secs(120)).unwrap();
    let error = link.receive::<u8>().unwrap_err();
    assert_eq!(error.root_cause().to_string(), "the connection has closed");
}

#[test]
fn the_operator_is_shown_the_key_files_as_they_are_and_one_that_is_put_back_signs() {
    let signer = Running::new();
    let (operator, node) = (signer.client(Role::Operator), signer.client(Role::Node));
    let (file, backup) =
        (signer.0.path().join("keys/ed25519.0.key"), signer.0.path().join("backup"));
    let key = operator.list().unwrap().remove(0);
    std::fs::rename(&file, &backup).unwrap();
    assert_eq!(operator.list().unwrap().len(), 1);

    operator.erase(&operator.generate(Scheme::ML_DSA_65).unwrap()).unwrap();
    // `list` leaves out a key once the signer has noticed that its file is gone.
    assert_eq!(node.keys_and_doubts().unwrap().0.len(), 2, "the last copy of a key is forgotten");

    std::fs::hard_link(&backup, file.with_file_name("ed25519.7.key")).unwrap();
    assert_eq!(operator.erase(&key).unwrap(), crate::Erased::OneName);
    assert_eq!(node.list().unwrap().len(), 1);

    std::fs::rename(&backup, &file).unwrap();
    let started = Instant::now();
    while node.list().unwrap().len() < 2 {
        assert!(started.elapsed() < Duration::from_secs(20), "the file is not read");
        thread::sleep(Duration::from_millis(20));
    }
    assert_eq!(operator.erase(&key).unwrap(), crate::Erased::Wholly);
}

#[test]
fn a_signer_that_hangs_is_said_to_be_silent() {
    let (signer, frozen) = (Running::with_no_keys(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = frozen.local_addr().unwrap().to_string();
    let credential = Credential { address, ..signer.credential(Role::Node) };
    let client = Client::for_a_node(credential.clone());
    let greeting = thread::spawn(move || {
        (Link::accept(&link::tls().unwrap(), frozen.accept().unwrap().0, &[credential]), frozen)
    });
    // The first try waits for a reply, and the second for a handshake.
    for _ in 0..2 {
        let cause = client.list().err().unwrap().root_cause().to_string();
        assert_eq!(cause, "it has been silent for too long");
    }
    drop(greeting);
}
