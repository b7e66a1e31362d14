//! The signer's guard owns the seat's id.

use std::fs;

use keyturn_chain::control::{Notice, UnsignedNotice, Word};
use keyturn_chain::{Ballot, Height, SeatId, ValidatorId, Vote, encode};
use keyturn_consensus::Warrant;
use keyturn_crypto::{Scheme, SecretKey, Signer, Suite, try_signing};
use keyturn_store::SigningRecord;
use tempfile::TempDir;

use crate::tests::{A, NETWORK, Running, at, of_suite, take};
use crate::{Guard, Server};

#[test]
fn a_node_gets_votes_and_notices_only_under_the_signers_id_which_its_standby_shares() {
    let (signer, validator, suite) = (Running::new(), ValidatorId(7), Suite::HYBRID);
    let own = take(&mut signer.lease()).1.ids.unwrap().current();
    let (keyring, guarded) = take(&mut signer.lease());
    assert_eq!(guarded.ids.unwrap().current(), own);
    let (keys, other) = (of_suite(&keyring, suite), SeatId([9; 16]));
    let votes = |warrant: Warrant| {
        let (skip, shown) = (at(5, 0, Ballot::Skip), encode(&warrant));
        try_signing(|| Vote::sign_showing(&NETWORK, A, skip, validator, &keys, Some(&shown)))
            .is_ok()
    };
    let warrants = [Warrant::Held(own), Warrant::Held(other), Warrant::Inherited(other)];
    assert_eq!(warrants.map(votes), [true, false, false]);
    for (new, is_signed) in [(own, true), (other, false)] {
        for word in
            [Word::Seat { previous: None, new }, Word::Accept { candidate: A, seat: Some(new) }]
        {
            let notice =
                UnsignedNotice { validator, suite, notice: Notice { after: Height(4), word } };
            assert_eq!(try_signing(|| notice.sign(&NETWORK, &keys)).is_ok(), is_signed, "{word:?}");
        }
    }
}

#[test]
fn a_signer_speaks_for_its_last_start_unless_its_guard_was_copied_reset_or_found_lacking() {
    let keys = Signer::from(SecretKey::generate(Scheme::ED25519));
    for fate in ["kept", "copied", "reset", "lacking"] {
        let dir = TempDir::new().unwrap();
        let (dir, record) = (dir.path(), SigningRecord::path(dir.path()));
        Server::init(dir, "127.0.0.1:1", None).unwrap();
        let mut first = Guard::open(dir).unwrap();
        let id = first.ids().unwrap().current();
        // After three heights it writes its file anew, with another label.
        for height in 1..5 {
            first.sign((at(height, 0, Ballot::Skip), Warrant::Held(id)), b"a vote", &keys).unwrap();
        }
        match fate {
            "copied" => fs::copy(&record, dir.join("copy"))
                .and_then(|_| fs::rename(dir.join("copy"), &record))
                .unwrap(),
            "reset" => Server::reset_guard(dir).unwrap(),
            "lacking" => Guard::open(dir).unwrap().on_lacking_vote().unwrap(),
            _ => {}
        }
        let request = (at(5, 0, Ballot::Skip), Warrant::Inherited(id));
        let signed = Guard::open(dir).unwrap().sign(request, b"a vote", &keys);
        assert_eq!(signed.is_ok(), fate == "kept", "{fate}");
    }
}
