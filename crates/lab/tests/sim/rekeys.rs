//! A client's change of keys makes honest transfers look forged. The judge fails any story in which
//! a node accuses an honest lane.

use keyturn_chain::{Outcome, Reference, Round, ValidatorId};
use keyturn_lab::sim::{Group, Kind, Rule, Simulation};
use keyturn_ledger::{Batch, Bundle};
use keyturn_protocol::{Consensus, Message};

use crate::{ALL, steady, tap};

const OWNER: usize = 0;

/// A validator that leads neither of the open height's first two rounds, and is none of `but`.
fn bystander(network: &Simulation, but: &[usize]) -> usize {
    let leaders = [0, 1].map(|round| network.leader(Round(round)));
    (0..7).find(|node| !leaders.contains(node) && !but.contains(node)).unwrap()
}

fn is_settled(network: &Simulation, reference: Reference) -> bool {
    network.outcome_of(reference).is_some_and(|(_, outcome)| outcome == Outcome::Settled)
}

#[test]
fn a_lane_whose_batch_a_rekey_overtakes_is_not_accused() {
    let mut network = steady(1, 7);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let lane = bystander(&network, &[]);
    let late = network.impose(Rule::lose(lane, leader).of_kinds([Kind::Batch]));
    // So many that they are verified on arrival.
    let queued: Vec<_> = (0..440).map(|_| network.pay_from(OWNER, lane)).collect();
    let rekey = network.rekey(OWNER, leader);

    network.run_until(open);
    network.lift(late);
    assert!(is_settled(&network, rekey));
    assert!(queued.iter().all(|&payment| network.outcome_of(payment).is_none()));
    network.run_until(open + 6);
    assert_eq!(network.counts().throttles, 0);
}

#[test]
fn a_node_that_is_behind_a_rekey_accuses_no_lane_that_is_past_it() {
    let mut network = steady(2, 7);
    let (open, leader) = (network.height().next(), network.leader(Round(0)));
    let behind = bystander(&network, &[]);
    let lane = bystander(&network, &[behind]);
    let deaf = network.impose(Rule::lose(ALL, behind).of_kinds([
        Kind::Commit,
        Kind::Certificate,
        Kind::Sync,
    ]));
    let rekey = network.rekey(OWNER, leader);
    network.run_until(open);
    assert!(is_settled(&network, rekey));
    network.wait_for(|network| network.status(lane).open_height > open);
    // So many that they are verified on arrival, and some are lent to the node that is behind.
    (0..1500).for_each(|_| _ = network.pay_from(OWNER, lane));

    network.run_until(open + 2);
    assert_eq!(network.status(behind).open_height, open);
    network.lift(deaf);
    network.run_until(open + 10);
    assert_eq!(network.counts().throttles, 0);
}

#[test]
fn a_lane_that_forges_is_found_out_by_all_although_a_client_rekeys() {
    let mut network = steady(3, 7);
    let (open, liar) = (network.height().next(), bystander(&network, &[]));
    let sent = tap(&mut network);
    network.pay_from(OWNER + 1, (liar + 1) % 7);
    network.run_until(open);
    let genuine = sent.borrow().iter().find_map(|message| match message {
        Message::Consensus(Consensus::Batch(batch)) => batch.transfers.first().cloned(),
        _ => None,
    });
    let forge = |number: u128| {
        let mut forged = genuine.clone().unwrap();
        forged.order.reference = Reference(number.to_le_bytes());
        forged.order.last_valid = open + 20;
        forged
    };
    let bundle = Bundle { controls: Vec::new(), transfers: (0..500).map(forge).collect() };
    let batch = Batch::new(ValidatorId(liar as u32), open.next(), bundle);
    network.corrupt(liar, []);
    network.transmit(liar, !Group::from(liar), &Message::Consensus(Consensus::Batch(batch.into())));
    network.rekey(OWNER, (liar + 1) % 7);

    network.run_until(open + 4);
    assert_eq!(network.counts().throttles, 6);

    // A busy entry node now lends to others, and not to it.
    let is_loan = |sent: &Message| matches!(sent, Message::Consensus(Consensus::Forward(_)));
    network.impose(Rule::lose(ALL, liar).only(move |sent| {
        assert!(!is_loan(sent), "the forger is lent transfers");
        false
    }));
    (0..1500).for_each(|_| _ = network.pay_from(OWNER + 1, (liar + 1) % 7));
    network.run_until(open + 7);
    assert!(sent.borrow().iter().any(is_loan));
}
