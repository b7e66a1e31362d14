//! Senders and nodes that lie.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use keyturn_api::Envelopes;
use keyturn_chain::{Action, Amount, Details, Memo, Message, Purpose, Reference};
use keyturn_client::{Client, Letter, Name, Paid, Payment, Teller, Wallet};
use keyturn_crypto::Salt;
use keyturn_iso20022::Plaintext;
use keyturn_payments::period::now_ms;

use super::*;
use crate::gateway::refused;
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::{ask, height};

/// The problem that each kind of forgery has.
pub const FORGERIES: [&str; 10] = [
    "amount or currency",
    "amount or currency",
    "reference",
    "instructs an agent",
    "commitment",
    "another kind",
    "malformed",
    "does not unpack",
    "a memo",
    "no valid pacs.008",
];

/// Has the wallet `from` send `to` one of [`FORGERIES`], whose UETR ends in `number`.
pub fn forge(
    sandbox: &Sandbox,
    net: &Localnet,
    [from, to]: [&str; 2],
    kind: usize,
    number: u32,
) -> Paid {
    let mut document = transfer(number);
    match kind {
        0 => document = document.replace("12.50", "1250"),
        1 => document = document.replace("EUR", "USD"),
        2 => document = transfer(9999),
        3 => document = document.replace("BANKDE01", "BANKDE00"),
        9 => document = document.replace("SLEV", "FREE"),
        _ => {}
    }
    let plaintext = Plaintext { salt: Salt([7; 32]), kind: "pacs.008".to_owned(), document };
    let commitment = if kind == 4 { Default::default() } else { plaintext.commitment().unwrap() };
    let purpose = if kind == 5 { Purpose::Tell } else { Purpose::Hold(Amount(1250)) };
    let plaintext = match kind {
        6 => [1; 40].into(),
        7 => keyturn_chain::encode(&([7u8; 32], "pacs.008", 1u8, vec![0xffu8; 99])).into(),
        _ => plaintext.pack().unwrap(),
    };
    let [from, to] = [from, to].map(|it| Wallet::open(&sandbox.path(it)).unwrap());
    let key = to.member_secret().unwrap().unwrap().message_key().into();
    let action = Action::Message(Message { receiver: to.id, commitment, purpose }.into());
    let reference: Reference = format!("3f2b8c1e7a454d099b6e{number:012}").parse().unwrap();
    let (letter, deadline) = (Some(Letter { key, plaintext }), Some(now_ms() + 20_000));
    let memo = Memo::new(if kind == 8 { b"a" } else { b"" }).unwrap();
    let details = Details { created: None, memo };
    let payment =
        Payment { letter, deadline, details, ..Payment::new(Name::lasting(reference), action) };
    let paid = ask(async {
        let teller = Teller::open(&Client::start(sandbox.light(net)), from).await?;
        Ok(teller.pay(&[payment], Default::default()).await?.remove(0))
    });
    paid.unwrap()
}

pub fn hide_a_letter() -> Fault {
    Fault::binary(|answer: &mut Envelopes| drop(answer.proofs.pop()))
}

#[test]
fn a_message_that_disagrees_with_its_order_is_listed_with_its_problem_and_cannot_be_accepted() {
    let town = Town::new();
    let birch = town.gateway(1, "").caught_up();
    let start = birch.cursor.lock().clone();
    for kind in 0..FORGERIES.len() {
        forge(&town.sandbox, &town.net, ["net/bank0", "net/bank1"], kind, kind as u32);
    }
    let mut listed = birch.page(&format!("cursor={start}"));
    listed.retain(|it| it.get("ends").is_none());
    assert_eq!(listed.len(), FORGERIES.len());
    for (message, problem) in listed.iter().zip(FORGERIES) {
        assert!(
            message["xml"].is_null() && message["problem"].as_str().unwrap().contains(problem),
            "{message}"
        );
        refused(400, "malformed", birch.post(&answer(&message["id"], ACCEPT)));
    }
    assert_eq!(town.paid(), 0);
}

#[test]
fn a_message_that_no_node_gives_stops_the_inbox_until_it_is_skipped() {
    let town = Town::new();
    let ([alder, birch], api) = (town.both(), api(&town.net, 0));
    let (message, _) = alder.transfer(&transfer(1), &birch, ACCEPT);
    let liar = Relay::new(api, "/envelopes", hide_a_letter());
    assert_eq!(town.gateway(1, &format!("--node {},{api}", liar.url)).page("")[1], message);

    let deceived = town.gateway(1, &format!("--node {}", liar.url));
    assert_eq!(deceived.page("").len(), 1);
    let mut query = format!("cursor={}", deceived.cursor.lock());
    for outcome in ["held", "settled"] {
        let (status, refusal) = deceived.gateway.get(&format!("/v1/iso20022/inbox?{query}"));
        assert_eq!(status, 503, "{refusal}");
        let [skipped] =
            &deceived.page(&format!("{query}&skip={}", refusal["missing"].as_str().unwrap()))[..]
        else {
            panic!()
        };
        assert_eq!(
            (&skipped["id"], skipped["outcome"].as_str()),
            (&refusal["missing"], Some(outcome))
        );
        assert!(skipped["problem"].as_str().unwrap().contains("skipped"));
        query = format!("cursor={}", deceived.cursor.lock());
    }
}

/// The stream would be believed for ten seconds.
#[test]
fn a_stream_that_hides_a_quiet_banks_transfers_lets_none_expire() {
    let town = Town::new();
    let idle = Relay::new(api(&town.net, 0), "/follow", Fault::Idle);
    let alder = town.gateway(0, "--answer-within 8");
    let birch = town.gateway(1, &format!("--node {}", idle.url)).caught_up();
    assert_eq!([1, 2].map(|it| alder.transfer(&transfer(it), &birch, ACCEPT).1), ["ACSC"; 2]);
}

/// A node that has pruned an account's last entry gives no statement of its next block.
#[test]
fn any_copy_answers_and_lists_the_first_transfer_after_its_banks_entries_were_pruned() {
    let town = Town::new();
    let [alder, birch] = town.both();
    std::thread::scope(|scope| {
        let payer = scope.spawn(|| alder.send(&transfer(1)));
        let ([message], between) = (birch.receive(), birch.cursor.lock().clone());
        let block = u64::from_str_radix(&message["id"].as_str().unwrap()[..16], 16).unwrap();
        let pruning = Relay::new(api(&town.net, 0), "statement", Fault::PrunedBelow(block + 1));
        let copy = || town.gateway(1, &format!("--node {}", pruning.url));
        assert_eq!(
            [copy().send(&answer(&message["id"], ACCEPT)), payer.join().unwrap()],
            ["ACSC"; 2]
        );
        assert_eq!(copy().page(&format!("cursor={between}")), birch.receive::<1>());
    });
}

#[test]
fn pruned_blocks_stop_the_inbox_until_they_are_skipped_and_later_messages_follow() {
    let town = Town::new();
    let [alder, birch] = town.both();
    alder.transfer(&transfer(1), &birch, ACCEPT);
    let first_kept = Arc::new(AtomicU64::new(0));
    let pruning = Relay::new(api(&town.net, 0), "statement", Fault::Pruning(first_kept.clone()));
    let (late, kept) =
        (town.gateway(1, &format!("--node {}", pruning.url)), height(&town.net, 0) + 1);
    first_kept.store(kept, Relaxed);
    let (message, _) = alder.transfer(&transfer(2), &birch, ACCEPT);
    let gap = refused(503, "pruned", late.gateway.get("/v1/iso20022/inbox"))["missing"].take();
    let skipped = late.page(&format!("skip={}", gap.as_str().unwrap()));
    let heights = format!("heights 0 through {}", kept - 1);
    assert!(skipped[0]["problem"].as_str().unwrap().contains(&heights), "{skipped:?}");
    assert_eq!(late.receive::<2>()[0], message);
}
