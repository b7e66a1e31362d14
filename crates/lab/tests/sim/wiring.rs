//! A simulated node does with its parts' effects what a real one does.

use std::time::Duration;

use keyturn_chain::{ValidatorId, Vote};
use keyturn_protocol::wiring::{self, LinkNotice, Mail};
use keyturn_protocol::{Consensus, Feed, Message, Peer};
use keyturn_storage::ChainReader;

use crate::{relay_votes, seconds, skip, steady, tap};

#[test]
fn a_peer_that_misbehaves_has_to_link_again() {
    let mut network = steady(1, 4);
    network.corrupt(0, []);
    let vote = network.sign_as(0, skip(network.height(), 0)).unwrap();
    let anothers = Vote { signer: ValidatorId(2), ..vote };
    let sent = tap(&mut network);
    // Each end of a new link says so once.
    let new_ends = || {
        let is_first =
            |it: &&Message| matches!(it, Message::Consensus(Consensus::Feed(Feed::Start)));
        sent.borrow().iter().filter(is_first).count()
    };
    network.run_for(seconds(1));
    assert_eq!(new_ends(), 0);
    network.transmit(0, 1, &Message::Consensus(Consensus::Vote(anothers)));
    network.run_for(seconds(1));
    assert_eq!(new_ends(), 2);
}

#[test]
fn old_certificates_go_with_the_first_block_of_an_epoch() {
    let mut network = steady(1, 4);
    let epochs = network.genesis().epochs();
    for epoch in 2..6 {
        network.run_until(epochs.first_header(epoch));
        network.run_for(Duration::from_millis(480));
        assert_eq!(network.chain_of(0).extent().certificates_from, epochs.first_header(epoch - 1));
    }
}

#[test]
fn only_a_validator_can_bring_word_that_another_is_alive() {
    let mut network = steady(1, 4);
    network.corrupt(0, []);
    let relayed = relay_votes(vec![network.sign_as(0, skip(network.height(), 0)).unwrap()]);
    let heard_of = |peer| {
        let mut heard = Vec::new();
        wiring::route_message(peer, relayed.clone(), |mail| {
            if let Mail::Links(LinkNotice::HeardOf(validator)) = mail {
                heard.push(validator);
            }
        });
        heard
    };
    assert_eq!(heard_of(Peer::Validator(ValidatorId(1))), [ValidatorId(0)]);
    assert_eq!(heard_of(Peer::Guest(1)), []);
}
