//! Version 7's encodings, and what a verifier checks of a closed network.

use keyturn_chain::{
    Access, AccountId, Action, Agent, Amount, BadDispatch, Ballot, Body, Capsule, Certificate,
    Committee, Contents, Details, Genesis, Handover, Header, Height, Item, Message, Order, Part,
    Publication, Purpose, Reader, ReasonCode, Reference, Rejection, Roster, Round, Schedule,
    Statement, ValidatorId, Vote, Witnesses, decode, encode,
};
use keyturn_crypto::{Hash, MessageKey, MessageScheme, ProtocolVersion};

use crate::world::{genesis, signer, successor};

const SENDER: AccountId = AccountId([1; 32]);

fn item(action: Action, deadline: Option<u64>, ciphertext: Option<&[u8]>) -> Item {
    let part = Part { action, deadline, ciphertext: ciphertext.map(Into::into) };
    Item { reference: Reference([2; 16]), details: Details::NONE, part }
}

fn message() -> Action {
    let (receiver, commitment) = (AccountId([3; 32]), Hash([4; 32]));
    Action::Message(Message { receiver, commitment, purpose: Purpose::Hold(Amount(5)) }.into())
}

fn capsule() -> Capsule {
    Capsule { key: Hash([6; 32]), encapsulation: [7].into() }
}

#[test]
fn a_dispatch_has_the_bytes_of_the_specification() {
    let items = [item(message(), Some(8), Some(b"xy")), item(Action::Cancel, None, None)];
    let order = Order::dispatch(SENDER, Height(9), items, vec![capsule()]).unwrap();
    let number = |it: u64| it.to_le_bytes();
    let head = [&[1; 32][..], &[2; 16], &number(9), &[0xfe, 0, 0, 0, 17]].concat();
    let first =
        [&[15][..], &[3; 32], &[4; 32], &[1], &number(5), &[1], &number(8), b"\x02\0\0\0xy"]
            .concat();
    let rest = [&[1, 0, 0, 0][..], &[2; 16], &[0, 0, 5, 0]].concat();
    let capsules = [&[1, 0, 0, 0][..], &[6; 32], &[1, 0, 0, 0, 7]].concat();
    let bytes = [&head[..], &first, &rest, &capsules].concat();
    assert_eq!((encode(&order), decode(&bytes)), (bytes, Ok(order)));

    let nested = [&head[..], &[17; 1 << 20]].concat();
    let no_capsule = [&head[..], &first, &rest, &[0; 4]].concat();
    let timed_cancel = [&head[..], &[5, 1], &number(8), &[0; 8]].concat();
    let issue = [&head[..], &[7], &number(5), &[0; 9]].concat();
    for (bytes, cause) in [
        (nested, BadDispatch::Action),
        (issue, BadDispatch::Action),
        (no_capsule, BadDispatch::Capsules),
        (timed_cancel, BadDispatch::Deadline),
    ] {
        assert_eq!(decode::<Order>(&bytes), Err(Rejection::Malformed(cause.to_string())));
    }
    let unsealed =
        Order::dispatch(SENDER, Height(9), [item(message(), None, None)], vec![capsule()]);
    assert_eq!(unsealed, Err(BadDispatch::Ciphertext));
}

#[test]
fn a_body_and_its_contents_have_enclosures_exactly_if_there_are_any() {
    let mut body = Body { witnesses: Witnesses::Kept(Vec::new()), ..Body::default() };
    let (plain, contents) = (encode(&body), encode(&body.contents()));
    let marked = |bytes: &[u8], at: usize, fields: &[u8]| {
        [&bytes[..at], &[0xfe, 0xff, 0xff, 0xff], fields, &bytes[at..]].concat()
    };
    assert!(decode::<Body>(&marked(&plain, body.witnesses_end(), &[0; 8])).is_err());
    assert!(decode::<Contents>(&marked(&contents, 80, &[0; 72])).is_err());

    body.enclosures.deadlines.push((0, 0));
    let lists = [&[1][..], &[0; 19]].concat();
    assert_eq!(encode(&body), marked(&plain, body.witnesses_end(), &lists));
    assert_eq!(decode(&encode(&body.contents())), Ok(body.contents()));
    assert_eq!(decode(&encode(&body)), Ok(body));
}

#[test]
fn an_agent_a_reason_code_and_a_message_key_each_have_one_form() {
    for (text, agent) in [
        (" bnpafrpp\n", "BNPAFRPPXXX"),
        ("usaba:0210:a", "USABA:0210:A"),
        ("A:BNPAFRPP", "A:BNPAFRPP"),
    ] {
        let parsed: Agent = text.parse().unwrap();
        assert_eq!((parsed.as_str(), decode(&encode(&parsed))), (agent, Ok(parsed.clone())));
        let as_given = [&[text.len() as u8], text.as_bytes()].concat();
        assert_eq!(decode::<Agent>(&as_given).is_ok(), text == agent);
    }
    let long = format!("A:{}", "1".repeat(36));
    for bad in ["", "021040078", "BNPA12PP", "BNPAFRPPX", "BNPAFRPÉ", ":1", "A:", "A: 1", &long] {
        assert!(bad.parse::<Agent>().is_err(), "{bad}");
    }
    assert_eq!("AM4".parse::<ReasonCode>().map(|it| encode(&it)), Ok(b"AM4\0".into()));
    assert!(["ac04", "AC045", "A\0", "A 1"].iter().all(|it| it.parse::<ReasonCode>().is_err()));
    assert!(decode::<ReasonCode>(b"A\0B\0").is_err());
    for (bytes, is_good) in [(0, false), (1, true), (2048, true), (2049, false)] {
        let key = MessageKey { scheme: MessageScheme(200), bytes: vec![0; bytes] };
        let publication = Publication { secret: Hash::default(), key, replaces: None };
        assert_eq!(decode::<Publication>(&encode(&publication)).is_ok(), is_good);
    }
}

fn closed() -> Access {
    Access {
        is_closed: true,
        readers: vec![Reader { name: "regulator".to_owned(), keys: Hash([1; 32]) }],
    }
}

#[test]
fn only_a_genesis_of_version_7_is_closed_and_its_hash_covers_that() {
    let open = Genesis { version: ProtocolVersion::V7, ..genesis("world", &[1]) };
    let shut = Genesis { access: closed(), ..open.clone() };
    assert_ne!(open.hash(), shut.hash());
    for genesis in [&open, &shut] {
        assert_eq!(decode(&encode(genesis)).as_ref(), Ok(genesis));
        assert_eq!(
            &serde_json::from_str::<Genesis>(&serde_json::to_string(genesis).unwrap()).unwrap(),
            genesis
        );
        assert_eq!(Schedule::new(genesis).unwrap().newest().access(), &genesis.access);
    }
    assert!(Schedule::new(&Genesis { version: ProtocolVersion::V6, ..shut }).is_err());
}

#[test]
fn no_handover_opens_a_closed_network_whoever_seals_it() {
    let hand_over = |first: Access, version, next: Access| {
        let genesis = Genesis { version, access: first, ..genesis("world", &[1]) };
        let old = genesis.committee();
        let roster = Roster { version, ..successor(&old, old.suite) };
        let committee = old.with_roster(roster).with_access(next);
        assert_eq!(decode::<Committee>(&encode(&committee)).as_ref(), Ok(&committee));
        let blank: Header = decode(&[0; 244]).unwrap();
        let header = Header {
            height: Height(9),
            committee: old.hash(),
            next_committee: committee.hash(),
            ..blank
        };
        let statement =
            Statement { height: Height(9), round: Round(0), ballot: Ballot::Commit(header.hash()) };
        let vote = Vote::sign(
            &genesis.hash(),
            old.hash(),
            statement,
            ValidatorId(0),
            &signer(0, old.suite),
        );
        let seal = Certificate { statement, signers: vec![(vote.signer, vote.signatures)] };
        Schedule::new(&genesis).unwrap().hand_over(&Handover { header, seal, committee })
    };
    let (six, seven) = (ProtocolVersion::V6, ProtocolVersion::V7);
    assert_eq!(hand_over(Access::OPEN, seven, closed()), Ok(()));
    assert_eq!(hand_over(closed(), seven, Access { readers: Vec::new(), ..closed() }), Ok(()));
    let reopened = hand_over(closed(), seven, Access { is_closed: false, ..closed() });
    assert_eq!(reopened, Err(Rejection::Handover("it opens a closed network")));
    assert!(matches!(hand_over(Access::OPEN, six, closed()), Err(Rejection::Committee(_))));
    let twice = Access { readers: [closed().readers, closed().readers].concat(), ..closed() };
    assert!(matches!(hand_over(closed(), seven, twice), Err(Rejection::Committee(_))));
}
