//! Closing a network, and its readers.

use keyturn_chain::control::{Change, Dropped, Refusal, Request};
use keyturn_chain::{Access, AccessChange, Reader};
use keyturn_crypto::{Hash, ProtocolVersion};

use crate::chain::*;

fn reader(number: u16) -> Reader {
    Reader { name: format!("reader {number}"), keys: Hash::raw(&number.to_le_bytes()) }
}

fn change(close: bool, add: impl IntoIterator<Item = u16>, remove: &[u16]) -> Change {
    let (add, remove) = (add.into_iter().map(reader), remove.iter().map(|it| reader(*it).keys));
    Change::Access(AccessChange { close, add: add.collect(), remove: remove.collect() })
}

fn of_version(version: ProtocolVersion) -> Chain {
    let mut chain = Chain::of_version_1(4);
    chain.enact(Change::Version(version));
    chain
}

#[test]
fn a_network_lists_its_readers_closes_and_stays_closed_through_every_later_handover() {
    let mut chain = of_version(ProtocolVersion::V7);
    chain.enact(change(false, [1, 2], &[]));
    assert!(!chain.view().access.is_closed);
    chain.enact(change(true, [], &[]));
    assert_eq!(chain.refusal(change(true, [], &[])), Some(Refusal::NoChange));
    chain.enact(change(false, [], &[1]));
    chain.register(0..4, ML_DSA_65);
    chain.enact(HYBRID);
    let closed = Access { is_closed: true, readers: vec![reader(2)] };
    assert_eq!((chain.schedule.newest().access(), &chain.view().access), (&closed, &closed));
}

#[test]
fn a_reader_is_added_once_and_removed_only_if_it_is_listed() {
    let mut chain = of_version(ProtocolVersion::V7);
    chain.enact(change(false, [1], &[]));
    let nameless = Reader { name: String::new(), ..reader(2) };
    let misnamed = Change::Access(AccessChange { add: vec![nameless], ..AccessChange::default() });
    let too_many = change(false, 2..=Access::MAX_READERS as u16 + 1, &[]);
    for bad in [
        change(false, [1], &[]),
        change(false, [2, 2], &[]),
        change(true, [], &[2]),
        misnamed,
        too_many,
    ] {
        assert_eq!(chain.refusal(bad), Some(Refusal::BadReader));
    }
    assert_eq!(chain.refusal(change(false, [1], &[1])), Some(Refusal::NoChange));
}

#[test]
fn the_removal_of_a_reader_voids_no_other_proposal() {
    let mut chain = of_version(ProtocolVersion::V7);
    chain.enact(change(true, [1], &[]));
    let other = chain.propose(3, chain.terms(change(false, [2], &[]))).unwrap();
    chain.enact(change(false, [], &[1]));
    assert_eq!((chain.ending(other), chain.view().access.readers), (None, Vec::new()));
}

#[test]
fn version_6_drops_a_change_of_access() {
    let chain = of_version(ProtocolVersion::V6);
    let proposal = chain.author(0).sign(Request::Propose(chain.terms(change(true, [], &[]))));
    assert_eq!(
        chain.governance.dry_run(&proposal),
        Err(Dropped::NeedsVersion(ProtocolVersion::V7))
    );
}
