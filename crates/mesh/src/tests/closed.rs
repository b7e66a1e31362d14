//! Who gets what over the links of a closed network.

use keyturn_chain::control::{AccountStatus, RetiredAccounts, Statuses, Terms};
use keyturn_chain::pass::{KeyProofs, LinkWarrant, Outlook};
use keyturn_chain::{Access, Lineage, Reader, decode, encode};
use keyturn_crypto::{Hash, Keys, ProtocolVersion};
use keyturn_protocol::sync::{Ask, Holdings, Piece, Reply, Request, Response};

use super::decoding::{batch, messages};
use super::*;

const READER: u32 = 9;

/// The committee `number` of a closed network, whose members have the keys of these test signers.
fn closed(number: u32, suite: Suite, members: &[(u32, Suite)]) -> Committee {
    let first = genesis("test");
    let member = |(id, &(keys, suite)): (u32, &(u32, Suite))| Member {
        keys: signer(keys, suite).keys(),
        ..first.committee().members[id as usize].clone()
    };
    let (members, version) = ((0..).zip(members).map(member).collect(), ProtocolVersion::V7);
    let roster = Roster { number, suite, members, version, ..Roster::clone(&first.committee()) };
    let terms = Terms { blocks: first.first_block_settings(), late_keys_until: None };
    let keys = signer(READER, Suite::CLASSICAL).keys().fingerprint();
    let access = Access { is_closed: true, readers: vec![Reader { name: "r".into(), keys }] };
    Committee::after(version, roster, terms, Lineage::default()).with_access(access)
}

fn classical(number: u32, keys: &[u32]) -> Committee {
    closed(number, Suite::CLASSICAL, &Vec::from_iter(keys.iter().map(|&it| (it, Suite::CLASSICAL))))
}

fn tell_outlook(node: &TestNode, seats: &[(u32, Keys)], classical: AccountStatus) {
    let (committee, retired) = (node.mesh.credentials.newest(), &RetiredAccounts::default());
    let seats = seats.iter().map(|(id, keys)| (ValidatorId(*id), keys));
    let statuses = Statuses { version: committee.version, classical, retired };
    *node.mesh.board.outlook.lock() = Some(Outlook::new(committee, seats, statuses));
}

fn link_keys(by: &Signer) -> LinkKeys {
    let signer = Signer::from(SecretKey::generate(Scheme::ML_DSA_65));
    let warrant = LinkWarrant(signer.keys().fingerprint());
    let each = Vec::from_iter(by.secrets().iter().cloned().map(Signer::from));
    LinkKeys { signer, warrants: KeyProofs::sign(&each, &genesis("test").hash(), &warrant) }
}

/// Validator 0 of a closed network, and one peer that has these keys.
fn pair(validator: Option<u32>, link_keys: Option<LinkKeys>) -> [TestNode; 2] {
    let mut own = TestNode::dialing(Some(0), &[]);
    own.mesh.extend_schedule([classical(1, &[0, 1, 2, 3])]);
    tell_outlook(&own, &[], AccountStatus::Open);
    let peer = TestNode::dialing(validator, &[own.address]);
    *peer.mesh.board.link_keys.lock() = Some(Vec::from_iter(link_keys));
    let mut nodes = [own, peer];
    run_until(&mut nodes, |nodes| nodes.iter().all(|it| routed(it) == 1));
    nodes
}

/// How many of `messages` reach the peer, once both ends have had the ticks to say all they have to.
fn reaching(nodes: &mut [TestNode; 2], messages: &[Message]) -> usize {
    let age = |nodes: &[TestNode]| {
        nodes.iter().flat_map(|it| it.mesh.links.values()).map(|it| it.age_ticks).min()
    };
    let settled = age(nodes).map(|it| it + 4);
    run_until(nodes, |nodes| age(nodes) >= settled);
    let peer = *nodes[0].peers.first().unwrap();
    nodes[1].heard.clear();
    // Bulk messages keep their order, and go after all others.
    let last = Encoded::of(&numbered(u64::MAX), true);
    messages.iter().for_each(|it| nodes[0].mesh.send(To::One(peer), &Encoded::new(it)));
    nodes[0].mesh.send(To::One(peer), &last);
    run_until(nodes, |nodes| nodes[1].heard.contains(&Some(u64::MAX)));
    nodes[1].heard.len() - 1
}

fn reads(nodes: &mut [TestNode; 2]) -> bool {
    reaching(nodes, &[Message::Consensus(Consensus::Batch(batch(1000).into()))]) == 1
}

/// Each reply that has a body or a part of the state, here with the bytes of a payment's sender.
fn replies_with_payments() -> [Message; 5] {
    let piece = Piece { bytes: vec![1; 32], is_last: true, certificate: None };
    let holdings = Holdings { extent: Default::default(), snapshots: Vec::new() };
    [
        Reply::Next { stretches: Vec::new(), pieces: vec![piece.clone()] },
        Reply::Bodies(vec![piece.clone()]),
        Reply::Part(piece.bytes.clone()),
        Reply::PackedBodies(vec![piece.into()]),
        Reply::LogSegment(decode(&encode(&(0u32, vec![Hash([1; 32])]))).unwrap()),
    ]
    .map(|reply| Message::Response(Response { id: 1, holdings: holdings.clone(), reply }))
}

#[test]
fn a_stranger_and_a_removed_validator_get_every_public_message_and_no_other() {
    let (hidden, public): (Vec<_>, Vec<_>) =
        messages().into_iter().chain(replies_with_payments()).partition(Message::is_confidential);
    let payment = [1; 32]; // The sender of every sample payment.
    for message in &public {
        assert!(!encode(message).windows(32).any(|it| it == payment), "{message:?}");
    }
    assert!(hidden.len() >= 3 && !hidden.iter().any(Message::goes_with_votes));
    let mut removed = pair(Some(3), Some(link_keys(&signer(3, Suite::CLASSICAL))));
    assert_eq!(reaching(&mut removed, &hidden), hidden.len());
    removed[0].mesh.extend_schedule([classical(2, &[0, 1, 2])]);
    assert!(removed[0].peers.contains(&validator(3)), "its grace has not ended");
    for mut nodes in [removed, pair(None, None)] {
        assert_eq!(reaching(&mut nodes, &hidden), 0);
        assert_eq!(reaching(&mut nodes, &public), public.len());
    }
    let mut reader = pair(None, Some(link_keys(&signer(READER, Suite::CLASSICAL))));
    assert_eq!(reaching(&mut reader, &hidden), hidden.len());
}

#[test]
fn a_strangers_request_reaches_the_server_without_its_bodies() {
    let mut nodes = pair(None, None);
    let asks = [
        Ask::Next { after: Height(1), committees: 1, bodies: 9 },
        Ask::Part { height: Height(0), index: 0 },
        Ask::LogSegment { number: 0, size: 1 },
        Ask::LeanBodies { first: Height(1), count: 1, offset: 0, certificates: true },
        Ask::Handovers { first: 1 },
    ];
    for ask in asks {
        nodes[1].mesh.send(EVERYONE, &Encoded::new(&Message::Request(Request { id: 0, ask })));
    }
    let mut came = Vec::new();
    nodes[0].is_frozen = true;
    run_until(&mut nodes, |nodes| {
        let mut news = Vec::new();
        nodes[0].mesh.poll(Duration::ZERO, &mut news).unwrap();
        came.extend(news.into_iter().filter_map(|news| match news {
            News::Message(_, Message::Request(request), _) => Some(request.ask),
            _ => None,
        }));
        came.len() == asks.len()
    });
    let next = Ask::Next { after: Height(1), committees: 1, bodies: 0 };
    assert_eq!(came, [next, Ask::Holdings, Ask::Holdings, Ask::Holdings, asks[4]]);
}

#[test]
fn link_keys_count_until_their_validator_has_other_keys() {
    let mut nodes = pair(None, Some(link_keys(&signer(1, Suite::CLASSICAL))));
    assert!(reads(&mut nodes));
    nodes[0].mesh.extend_schedule([classical(2, &[0, 7, 2, 3])]);
    assert!(!reads(&mut nodes));
    *nodes[1].mesh.board.link_keys.lock() = Some(vec![link_keys(&signer(7, Suite::CLASSICAL))]);
    assert!(reads(&mut nodes));
}

#[test]
fn a_change_of_suite_keeps_out_a_forger_of_the_old_keys_and_no_one_else() {
    let hybrid = |laggard| {
        let members = [0, 1, 2, 3].map(|id| (id, Suite::HYBRID));
        closed(2, Suite::HYBRID, &[members[0], (1, laggard), members[2], members[3]])
    };
    for (has, listed, may_read) in [
        (Suite::HYBRID, Suite::HYBRID, true),
        (Suite::CLASSICAL, Suite::HYBRID, false),
        (Suite::CLASSICAL, Suite::CLASSICAL, true),
    ] {
        // The peer never hears of that committee, as if it were wiped or behind.
        let mut nodes = pair(Some(1), Some(link_keys(&signer(1, has))));
        assert!(reads(&mut nodes));
        nodes[0].mesh.extend_schedule([hybrid(listed)]);
        assert_eq!(reads(&mut nodes), may_read, "{has} for {listed}");
    }
}

#[test]
fn approved_keys_count_unless_the_ledger_that_names_them_is_behind() {
    let newcomer = signer(5, Suite::CLASSICAL);
    let mut nodes = pair(None, Some(link_keys(&newcomer)));
    assert!(!reads(&mut nodes));
    tell_outlook(&nodes[0], &[(4, newcomer.keys())], AccountStatus::Open);
    assert!(reads(&mut nodes));
    nodes[0].mesh.extend_schedule([classical(2, &[0, 1, 2, 3])]);
    assert!(!reads(&mut nodes));
}

#[test]
fn a_readers_keys_fail_once_they_are_frozen() {
    let mut nodes = pair(None, Some(link_keys(&signer(READER, Suite::CLASSICAL))));
    for (status, may_read) in [(AccountStatus::Closed, true), (AccountStatus::Frozen, false)] {
        tell_outlook(&nodes[0], &[], status);
        assert_eq!(reads(&mut nodes), may_read, "{status}");
    }
}

#[test]
fn a_warrant_serves_no_other_link_keys_and_no_classical_ones() {
    let (by, network) = (signer(1, Suite::CLASSICAL), genesis("test").hash());
    let copied = LinkKeys { warrants: link_keys(&by).warrants, ..link_keys(&by) };
    let signer = signer(8, Suite::CLASSICAL);
    let warrants = KeyProofs::sign(&[by], &network, &LinkWarrant(signer.keys().fingerprint()));
    for keys in [copied, LinkKeys { signer, warrants }] {
        assert!(!reads(&mut pair(None, Some(keys))));
    }
}

#[test]
fn link_keys_that_were_shown_on_one_link_are_worth_nothing_on_another() {
    let (mut first, mut second) = (pair(None, None), pair(None, None));
    let LinkKeys { signer, warrants } = link_keys(&signer(1, Suite::CLASSICAL));
    let end = first[1].mesh.links.values().next().unwrap().session.as_ref().unwrap().own_end;
    let proof = signer.sign(&genesis("test").hash(), &clearance::LinkKeysClaim(end));
    for nodes in [&mut first, &mut second] {
        let link = nodes[1].mesh.links.values_mut().next().unwrap();
        link.signal(&frame::Signal::LinkKeys(signer.keys(), proof.clone()));
        link.signal(&frame::Signal::Warrant(warrants.0[0].clone()));
        nodes[1].mesh.due.write.extend(nodes[1].mesh.links.keys());
    }
    assert!(reads(&mut first) && !reads(&mut second));
}
