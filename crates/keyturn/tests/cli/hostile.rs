//! Peers that flood, stall or send the largest messages: commits go on, in bounded memory.

use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use keyturn::localnet::{Init, Localnet};
use keyturn::test_accounts::TestAccounts;
use keyturn_chain::{
    Action, Amount, Ballot, Height, Order, Reference, Round, Statement, ValidatorId, Vote,
};
use keyturn_crypto::{Hash, Signatures};
use keyturn_ledger::{Batch, Bundle};
use keyturn_mesh::{Allowance, Credentials, Encoded};
use keyturn_protocol::{Cargo, Consensus, Feed, Item, Message, To, Want, sync};

use crate::closure::{Why, observed, open, scrape};
use crate::peer::TestPeer;
use crate::support::{Sandbox, height, quick, until, wait_blocks};

/// What a node may use in normal work, and so under attack too.
const MAX_RSS_KB: u64 = 300_000;
const HONEST: [usize; 3] = [0, 1, 2];
const EVERYONE: To = To::Validators { first: None };

pub fn metric(net: &Localnet, index: usize, name: &str) -> u64 {
    let text = scrape(&observed(net, index)).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    value.unwrap_or_else(|| panic!("no metric {name}"))
}

/// Replaces validator 3 with `attack`, which is called over and over, until validator 0's metric
/// has reached `dose`. The other three are all needed for each commit.
fn withstands<A: FnMut()>(dose: (&str, u64), attack: impl FnOnce(&Localnet) -> A + Send) {
    let sandbox = Sandbox::new();
    let net = sandbox
        .voting_network(&open(Why::AnyoneReads, Init { accounts: Some(20_000), ..quick(4) }));
    net.stop(&[3]).unwrap();
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut attack = attack(&net);
            while !is_over.load(Ordering::Relaxed) {
                attack();
                thread::sleep(Duration::from_millis(1));
            }
        });
        let observed = scope.spawn(|| {
            let (started, from) = (std::time::Instant::now(), height(&net, 0));
            until("the attack has had its effect", || metric(&net, 0, dose.0) >= dose.1);
            assert_eq!(
                sandbox.ok("load --network net/network.json --rate 20 --seconds 1")["settled"],
                20
            );
            wait_blocks(&net, 0, 10);
            eprintln!("{} blocks in {:.1?}", height(&net, 0) - from, started.elapsed());
        });
        let observed = observed.join();
        is_over.store(true, Ordering::Relaxed);
        observed.unwrap();
    });
    // Only Linux tells.
    for index in HONEST.into_iter().filter(|_| cfg!(target_os = "linux")) {
        let peak_kb = metric(&net, index, "keyturn_peak_resident_bytes") / 1024;
        assert!(peak_kb < MAX_RSS_KB, "validator {index} grew to {peak_kb} kB");
        eprintln!("validator {index} peaked at {peak_kb} kB");
    }
    assert!(HONEST.iter().all(|&index| net.process(index).is_running().unwrap()));
}

/// Well-formed payments with worthless signatures, of about `bytes` in all.
fn forgeries(net: &Localnet, bytes: usize, last_valid: Height) -> Bundle {
    let account = TestAccounts::read(&net.dir).unwrap().id(0);
    let forgery = |number: u128| {
        let reference = Reference(number.to_le_bytes());
        let action = Action::Pay { receiver: account, amount: Amount(1) };
        let order = Order::new(account, reference, last_valid, action);
        keyturn_chain::Transfer { order, signatures: Signatures(vec![1; 64].into()) }
    };
    let each = keyturn_chain::encode(&forgery(0)).len();
    Bundle { controls: Vec::new(), transfers: (0..(bytes / each) as u128).map(forgery).collect() }
}

fn consensus(message: Consensus) -> Encoded {
    Encoded::new(&Message::Consensus(message))
}

fn request(ask: sync::Ask) -> Encoded {
    Encoded::new(&Message::Request(sync::Request { id: 1, ask }))
}

#[test]
fn a_validator_that_floods_small_messages_stops_nothing() {
    withstands(("keyturn_p2p_received_messages_total", 25_000), |net| {
        let (mut peer, mut turn) = (TestPeer::new(net, Some(3), &HONEST), 0);
        let open = height(net, 0);
        move || {
            turn += 1;
            let (height, round) = (Height(open + turn % 500), Round(turn as u32));
            let statement = Statement { height, round, ballot: Ballot::Skip };
            let signatures = Signatures(vec![1; 64].into());
            let vote = Vote { signer: ValidatorId(3), statement, signatures };
            let others = Item::Vote(Vote { signer: ValidatorId(1), ..vote.clone() });
            for message in [
                consensus(Consensus::Vote(vote)),
                consensus(Consensus::Relayed(vec![others].into())),
                consensus(Consensus::Feed(Feed::Column { from: height, but: vec![turn; 8] })),
                consensus(Consensus::Feed(Feed::Votes)),
                consensus(Consensus::Vouch(vec![turn; 8])),
                consensus(Consensus::Want(Want::Drafted(vec![turn; 8]))),
                consensus(Consensus::Presence { height: Height(turn << 20), voting: true }),
                consensus(Consensus::Want(Want::Batches(vec![Hash([turn as u8; 32]); 8]))),
                consensus(Consensus::Holding { height, batches: vec![turn; 8] }),
                request(sync::Ask::Holdings),
            ] {
                (0..4).for_each(|_| peer.mesh.send(EVERYONE, &message));
            }
            peer.poll();
        }
    });
}

/// Sends batches and forwards of the greatest length, full of forgeries, as fast as they are read.
fn largest_messages(net: &Localnet, last_valid: Height) -> impl FnMut() + use<> {
    let (mut peer, genesis) = (TestPeer::new(net, Some(3), &[0]), net.genesis().unwrap());
    let credentials = Credentials::new(&genesis, None, Default::default());
    // A link allows 128 bytes more than a batch may have, and a longer batch is dropped unverified.
    let longest = Allowance::known(&genesis, &credentials).longest(Cargo::Transfers) - 128 - 20;
    let bundle = |bytes| forgeries(net, bytes, last_valid);
    let batch = |bytes| Batch::new(ValidatorId(3), Height(20), bundle(bytes));
    let messages = [
        consensus(Consensus::Batch(batch(longest).into())),
        consensus(Consensus::Batch(batch(4 << 20).into())),
        consensus(Consensus::Relayed(vec![Item::Batch(batch(2 << 20).into())].into())),
        Encoded::of(&Message::Consensus(Consensus::Forward(bundle(longest))), true),
    ];
    let mut turns = messages.into_iter().cycle();
    move || {
        if peer.mesh.is_flushed() {
            peer.mesh.send(EVERYONE, &turns.next().unwrap());
        }
        peer.poll();
    }
}

/// Expired transfers are dropped unverified, so their sender is not found out and is read at full speed.
#[test]
fn a_validator_that_sends_the_largest_messages_stops_nothing() {
    withstands(("keyturn_p2p_received_bytes_total", 400 << 20), |net| {
        largest_messages(net, Height::GENESIS)
    });
}

#[test]
fn a_validator_that_sends_the_most_forgeries_is_found_out_and_stops_nothing() {
    withstands(("keyturn_peer_misbehaviours_total", 1), |net| largest_messages(net, Height(1000)));
}

#[test]
fn guests_that_ask_for_much_and_never_read_stop_nothing() {
    withstands(("keyturn_p2p_sent_bytes_total", 20 << 20), |net| {
        let mut guests: Vec<_> = (0..12).map(|_| TestPeer::new(net, None, &[0])).collect();
        let (ask, mut turn) = (request(sync::Ask::Part { height: Height(0), index: 1 }), 0);
        move || {
            turn += 1;
            for guest in &mut guests {
                guest.mesh.send(EVERYONE, &ask);
                guest.mesh.flush();
                if guest.peers.is_empty() || turn % 500 == 0 {
                    guest.poll();
                }
            }
        }
    });
}

#[test]
fn guests_that_forward_forgeries_stop_nothing() {
    withstands(("keyturn_p2p_received_bytes_total", 200 << 20), |net| {
        let mut guests: Vec<_> = (0..12).map(|_| TestPeer::new(net, None, &[0])).collect();
        let message = consensus(Consensus::Forward(forgeries(net, 3 << 20, Height(1000))));
        move || {
            for guest in &mut guests {
                guest.mesh.send(EVERYONE, &message);
                guest.poll();
            }
        }
    });
}

/// Twelve guests send `message` over and over.
fn withstands_from_guests(message: &Message) {
    let message = Encoded::new(message);
    assert!(message.bytes() < Allowance::GUEST.message_bytes);
    withstands(("keyturn_p2p_received_bytes_total", 120 << 20), |net| {
        let mut guests: Vec<_> = (0..12).map(|_| TestPeer::new(net, None, &[0])).collect();
        move || {
            for guest in &mut guests {
                if guest.mesh.is_flushed() {
                    guest.mesh.send(EVERYONE, &message);
                }
                guest.poll();
            }
        }
    });
}

#[test]
fn guests_whose_answers_are_far_larger_in_memory_than_on_the_wire_stop_nothing() {
    let piece = sync::Piece { bytes: Vec::new(), is_last: true, certificate: None };
    let holdings = sync::Holdings { extent: Default::default(), snapshots: Vec::new() };
    let reply = sync::Reply::Bodies(vec![piece; 690_000]);
    withstands_from_guests(&Message::Response(sync::Response { id: 1, holdings, reply }));
}

#[test]
fn guests_that_relay_many_empty_items_stop_nothing() {
    let batch = Batch::new(ValidatorId(3), Height(1), Bundle::default());
    let items = vec![Item::Batch(batch.into()); 199_000];
    withstands_from_guests(&Message::Consensus(Consensus::Relayed(items.into())));
}

#[test]
fn callers_that_say_nothing_stop_nothing() {
    withstands(("keyturn_p2p_refused_links_total", 100), |net| {
        let (address, mut callers) = (net.network.validators[0].p2p.clone(), Vec::new());
        move || {
            if callers.len() < 700 {
                callers.push(TcpStream::connect(&address).unwrap());
            }
        }
    });
}
