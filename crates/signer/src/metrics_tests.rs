//! What a scraper sees of a signer, and that it cannot hold the signer up.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use keyturn_chain::{Ballot, ValidatorId};
use keyturn_crypto::{Scheme, SecretKey, Suite};
use keyturn_files::KeyDir;

use crate::tests::{A, B, NETWORK, Running, STARTING, VOTING, at, of_suite, take, until, vote};
use crate::{KeyStore, Lease, Role};

fn watched() -> (Running, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (Running::prepared(|server| server.start_metrics(listener).unwrap()), address)
}

fn value(address: SocketAddr, series: &str) -> u64 {
    let (mut socket, mut scrape) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    socket.read_to_string(&mut scrape).unwrap();
    let name = format!("keyturn_signer_{series} ");
    scrape.lines().find_map(|line| line.strip_prefix(&name)).expect(&scrape).parse().unwrap()
}

#[test]
fn signatures_are_counted_and_each_refusal_under_its_reason() {
    let (signer, address) = watched();
    let refusals = |reason| value(address, &format!("refusals_total{{reason=\"{reason}\"}}"));
    let reasons = || ["guard", "not_allowed", "wrong_validator", "no_lease", "unknown_key"];
    let keys = of_suite(&take(&mut signer.lease()).0, Suite::HYBRID);
    vote(&keys, at(10, 0, Ballot::Prepare(A))).unwrap();
    assert_eq!(reasons().map(refusals), [0; 5]);

    vote(&keys, at(10, 0, Ballot::Prepare(B))).unwrap_err();
    assert_eq!(reasons().map(refusals), [1, 0, 0, 0, 0]);
    assert!(signer.client(Role::Node).generate(Scheme::ED25519).is_err());
    assert_eq!(reasons().map(refusals), [1, 1, 0, 0, 0]);
    let mut stranger = Lease::new(signer.credential(Role::Node), NETWORK, ValidatorId(8));
    assert!(stranger.renew(STARTING).is_err());
    assert_eq!(reasons().map(refusals), [1, 1, 1, 0, 0]);
    let standby = of_suite(&take(&mut signer.lease()).0, Suite::HYBRID);
    vote(&keys, at(11, 0, Ballot::Skip)).unwrap_err();
    assert_eq!(reasons().map(refusals), [1, 1, 1, 1, 0]);
    let operator = signer.client(Role::Operator);
    operator.erase(&operator.list().unwrap()[0]).unwrap();
    vote(&standby, at(11, 0, Ballot::Skip)).unwrap_err();
    assert_eq!(reasons().map(refusals), [1; 5]);

    for series in [r#"signatures_total{role="node"}"#, r#"signing_seconds_bucket{le="+Inf"}"#] {
        assert_eq!(value(address, series), 1);
    }
}

#[test]
fn the_lease_shows_only_while_a_node_renews_it() {
    let (signer, address) = watched();
    assert_eq!(value(address, "leased"), 0);
    let mut lease = signer.lease();
    take(&mut lease);
    until(|| lease.renew(VOTING).is_ok() && value(address, "leased") == 1);
    until(|| value(address, "leased") == 0);
}

#[test]
fn a_file_that_the_next_start_needs_is_missed_until_it_is_back() {
    let (signer, address) = watched();
    for (name, series) in [("keys/ed25519.0.key", "lost_keys"), ("node.json", "cannot_restart")] {
        let [path, away] = [name, "away"].map(|it| signer.0.path().join(it));
        fs::rename(&path, &away).unwrap();
        until(|| value(address, series) == 1);
        fs::rename(&away, &path).unwrap();
        until(|| value(address, series) == 0);
    }
}

#[test]
fn an_unreadable_key_file_counts_as_one_lost_key_and_keeps_no_other_out() {
    let (signer, address) = watched();
    let keys = signer.0.path().join("keys");
    keyturn_files::files::create_private(&keys.join("ed25519.7.key"), b"damaged").unwrap();
    until(|| value(address, "lost_keys") > 0);
    assert_eq!(value(address, "lost_keys"), 1);
    let added = KeyDir::new(keys, None).add(SecretKey::generate(Scheme::ED25519)).unwrap();
    let node = signer.client(Role::Node);
    until(|| node.list().unwrap().iter().any(|it| it.secret.public() == added.secret.public()));
}

#[test]
fn scrapers_that_never_read_are_closed_and_keep_out_no_vote_or_scrape() {
    let (signer, address) = watched();
    let keys = of_suite(&take(&mut signer.lease()).0, Suite::CLASSICAL);
    let mut silent = TcpStream::connect(address).unwrap();
    let _stalled = Vec::from_iter((1..=100).map(|height| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(&b"GET /metrics HTTP/1.1\r\n\r\n".repeat(200)).unwrap();
        vote(&keys, at(height, 0, Ballot::Skip)).unwrap();
        socket
    }));
    assert_eq!(value(address, r#"signatures_total{role="node"}"#), 100);
    silent.set_nonblocking(true).unwrap();
    assert_eq!(silent.read(&mut [0]).unwrap(), 0);
}
