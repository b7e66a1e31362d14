//! Two banks and the messages between them, from protocol version 7.

use keyturn::localnet::Init;
use keyturn_api::ErrorCode;
use keyturn_api::limits::MAX_REFERENCES;
use keyturn_chain::Outcome::{Declined, Expired, Held, Settled};
use keyturn_chain::{
    Action, Amount, Capsule, End, Fact, Height, Hold, Item, Message, Order, Part, Pledge,
    Publication, Purpose, Verdict,
};
use keyturn_crypto::{Hash, MemberSecret, ProtocolVersion};

use crate::harness::{BALANCE, Net, settings};

async fn network() -> Net {
    Net::up(&Init { protocol_version: Some(ProtocolVersion::V7), ..settings(1) }).await
}

/// Gives `who` a message key, and returns a capsule for that.
async fn publish(net: &Net, who: u64) -> Capsule {
    let secret = MemberSecret::from_seed(&[who as u8; 32]);
    let (key, secret) = (secret.message_key(), secret.fingerprint());
    let capsule = Capsule { key: key.fingerprint(), encapsulation: [who as u8; 1120].into() };
    let action = Action::Publish(Publication { secret, key, replaces: None }.into());
    net.submit(0, &net.sign(who, Order { action, ..net.order(who, 0, 1, 1000) })).await.ok();
    capsule
}

/// A hold by account 0, whose ciphertext is its number.
fn credit(net: &Net, number: u8, to: u64) -> Item {
    let (receiver, purpose) = (net.accounts.id(to), Purpose::Hold(Amount(10)));
    let action = Action::Message(Message { receiver, commitment: Hash([7; 32]), purpose }.into());
    let part = Part { action, deadline: Some(u64::MAX), ciphertext: Some([number].into()) };
    Item { part, ..net.order(0, to, 1, number.into()).into() }
}

/// Sends a dispatch of `who`, and returns its members and the height of their `outcomes`.
async fn dispatch(
    net: &Net,
    who: u64,
    (items, capsules): (Vec<Item>, Vec<Capsule>),
    outcomes: &[&str],
) -> (Vec<Order>, Height) {
    let Order { sender, last_valid, .. } = net.order(who, 0, 1, 0);
    let order = Order::dispatch(sender, last_valid, items, capsules).unwrap();
    let answer = net.submit(0, &net.sign(who, order.clone())).await.ok();
    let results = answer["results"].as_array().unwrap();
    assert_eq!(
        Vec::from_iter(results.iter().map(|it| it["outcome"].clone())),
        outcomes,
        "{answer}"
    );
    (order.members().collect(), Height(results[0]["height"].as_u64().unwrap()))
}

#[tokio::test]
async fn an_account_gets_the_envelopes_that_it_has_received_and_no_others() {
    let net = network().await;
    let capsules = vec![publish(&net, 1).await, publish(&net, 2).await];
    let items = [(1, 1), (2, 2), (3, 1)].map(|(number, to)| credit(&net, number, to));
    let (_, height) = dispatch(&net, 0, (items.into(), capsules), &["held"; 3]).await;
    let node = net.node(0);
    for (who, numbers) in [(0, &[][..]), (1, &[1, 3]), (2, &[2]), (3, &[])] {
        let envelopes = node.envelopes(net.accounts.id(who), height).await.unwrap();
        envelopes.check().unwrap();
        let letters = envelopes.proofs.iter().flat_map(|it| &it.envelope.letters);
        assert_eq!(Vec::from_iter(letters.map(|it| it.1[0])), numbers);
        assert_eq!(envelopes.header.hash(), node.block(height).await.unwrap().hash);
    }
    let mut changed = node.envelopes(net.accounts.id(1), height).await.unwrap();
    changed.proofs[0].envelope.letters[0].1 = [9].into();
    changed.check().unwrap_err();
    for absent in [Height::GENESIS, height + 1_000_000] {
        let code = node.envelopes(net.accounts.id(0), absent).await.unwrap_err().api_code();
        assert_eq!(code, Some(ErrorCode::NotFound), "{absent}");
    }
}

#[tokio::test]
async fn a_node_proves_how_each_hold_ended_to_whoever_knows_its_pledge() {
    let net = network().await;
    let (capsule, node) = (publish(&net, 1).await, net.node(0));
    let mut items = Vec::from_iter((0..4).map(|number| credit(&net, number, 1)));
    let action =
        Action::Hold { receiver: net.accounts.id(1), amount: Amount(10), blocks: 2, terms: None };
    items[2].part = Part { action, deadline: None, ciphertext: None };
    let (holds, height) = dispatch(&net, 0, (items, vec![capsule]), &["held"; 4]).await;
    let pledges = Vec::from_iter(holds.iter().map(|it| Hold::of(it, height, 1).unwrap().pledge));

    let verdicts = [Verdict::Accept, Verdict::Decline("AC04".parse().unwrap())];
    let end = |(pledge, verdict)| End { pledge, verdict }.order(height).into();
    let ends = pledges.iter().cloned().zip(verdicts).map(end).collect();
    dispatch(&net, 1, (ends, Vec::new()), &["settled", "declined"]).await;
    net.reach(0, height + 2).await;

    let guess = Fact::End(Pledge { amount: Amount(11), ..pledges[0].clone() });
    let ends = pledges.into_iter().map(Fact::End);
    let asked = Vec::from_iter(ends.chain([Fact::Order(holds[3].clone()), guess.clone()]));
    let proofs = node.facts(&asked).await.unwrap().unwrap();
    let entries =
        proofs.clone().check(&asked).unwrap().into_iter().map(|it| (it.0, it.1.inclusion.entry));
    let found =
        Vec::from_iter(entries.map(|(at, it)| (at, it.outcome, it.reason_code().to_string())));
    let due = [(0, Settled, ""), (1, Declined, "AC04"), (2, Expired, ""), (4, Held, "")];
    assert_eq!(found, due.map(|(at, outcome, code)| (at, outcome, code.to_owned())));
    assert_eq!((net.balance(0, 0).await, net.balance(0, 1).await), (BALANCE - 20, BALANCE + 10));

    let (mut swapped, mut paid) = (proofs.clone(), proofs);
    swapped.inclusions[0].0 = 1;
    paid.inclusions[1].1.entry.outcome = Settled;
    assert!(swapped.check(&asked).is_err() && paid.check(&asked).is_err());
    assert_eq!(node.facts(&vec![guess.clone(); MAX_REFERENCES]).await.unwrap(), None);
    node.facts(&vec![guess; MAX_REFERENCES + 1]).await.unwrap_err();
}
