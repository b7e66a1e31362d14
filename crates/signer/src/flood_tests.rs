//! Clients with a credential that read nothing, or ask for the most that a request can.

use std::thread;
use std::time::Duration;

use keyturn_chain::{Ballot, ValidatorId, encode};
use keyturn_crypto::{Hash, Scheme, Suite};
use keyturn_serve::process::Memory;

use crate::link::{Link, MAX_FRAME_BYTES, Reply, Request};
use crate::tests::{NETWORK, Running, STARTING, VOTING, at, of_suite, take, until, vote};
use crate::{Claim, KeyStore, Role};

/// A write fails once the signer has taken nothing for this long.
const PATIENCE: Duration = Duration::from_secs(2);

fn dial(signer: &Running, role: Role) -> Link {
    let mut link = None;
    until(|| {
        link = Link::dial(&signer.credential(role), PATIENCE).ok();
        link.is_some()
    });
    link.unwrap()
}

fn claim(process: u8, claim: Claim) -> Request {
    let (validator, process, addresses) = (ValidatorId(7), [process; 16], Vec::new());
    Request::Claim { network: NETWORK, validator, process, claim, addresses }
}

fn ask(link: &mut Link, request: &Request) -> Reply {
    link.ask(request, 30 * PATIENCE).unwrap()
}

/// The link of a node that is served from now on.
fn served(signer: &Running) -> Link {
    let mut link = dial(signer, Role::Node);
    until(|| !matches!(ask(&mut link, &claim(1, STARTING)), Reply::Busy));
    link
}

/// Asks both keys to sign an answer to a peer, the one statement that can have any length.
fn answer(signer: &Running, bytes: usize) -> Request {
    let keys = signer.client(Role::Node).list().unwrap();
    let mut keys = Vec::from_iter(keys.iter().map(|key| key.secret.public()));
    keys.sort_by_key(|key| key.scheme);
    let mut message = [b"\x10keyturn/1/answer", &encode(&(NETWORK, Suite::HYBRID))[..]].concat();
    message.resize(bytes, 0);
    Request::Sign { keys: keys.iter().map(|key| key.fingerprint()).collect(), message }
}

/// The process has the clients' memory too.
fn assert_serves_others_within(signer: &Running, mebibytes: u64) {
    let mut lease = signer.lease();
    vote(&of_suite(&take(&mut lease).0, Suite::HYBRID), at(1, 0, Ballot::Skip)).unwrap();
    signer.client(Role::Operator).generate(Scheme::ED25519).unwrap();
    let peak = Memory::of_this_process().map_or(0, |it| it.peak_bytes >> 20);
    assert!(peak < mebibytes, "{peak} MiB");
}

#[test]
fn no_request_lets_a_client_that_reads_nothing_take_memory_or_keep_a_standby_out() {
    let (signer, unknown) = (Running::new(), Hash::default());
    let of_a_node = [
        Request::List,
        Request::ListWithLost,
        claim(2, VOTING),
        Request::SignShown { keys: vec![unknown], message: Vec::new(), grounds: Vec::new() },
        Request::VouchFor(vec![unknown]),
        Request::GenerateFrom(Scheme::ED25519, 0),
        Request::Import(Scheme::ED25519, [1; 32]),
        Request::ImportLong(Scheme::ED25519, vec![1; 32]),
        Request::Erase(unknown),
    ];
    let mut floods = Vec::from_iter(of_a_node.map(|it| (dial(&signer, Role::Node), it)));
    floods.push((dial(&signer, Role::Operator), Request::List));
    floods.push((served(&signer), answer(&signer, 100)));
    thread::scope(|scope| {
        for (link, request) in &mut floods {
            scope.spawn(|| while link.send(request).is_ok() {});
        }
    });
    assert_serves_others_within(&signer, 100);
}

#[test]
fn the_longest_requests_are_signed_and_leave_no_memory_behind() {
    let signer = Running::new();
    let longest = answer(&signer, MAX_FRAME_BYTES - 100);
    let _open = Vec::from_iter((0..12).map(|_| {
        let mut link = served(&signer);
        assert!(matches!(ask(&mut link, &longest), Reply::Signed(_)));
        link
    }));
    assert_serves_others_within(&signer, 350);
}
