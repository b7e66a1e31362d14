//! The guard on a real record, and what becomes of its seat ids.

use std::fs;
use std::path::Path;

use keyturn_chain::control::Word;
use keyturn_chain::{Ballot, Height, Round, SeatId, Statement, ValidatorId, Vote};
use keyturn_crypto::{Hash, Signatures};
use keyturn_storage::{Denied, Guard};
use keyturn_store::{Keeper, SigningRecord};
use keyturn_verdict::{Refusal, SeatIds, Warrant};
use tempfile::{TempDir, tempdir};

use crate::record::KEEPER;

struct Start(Guard, SigningRecord);

impl Start {
    fn of(data: &Path) -> Self {
        let (record, recovered) = SigningRecord::open(data, KEEPER).unwrap();
        Self(Guard::new(&recovered), record)
    }

    fn id(&self) -> SeatId {
        self.0.ids().unwrap().current()
    }

    fn sign(&mut self, statements: &[Statement], warrant: Warrant) -> Vec<Option<Denied<()>>> {
        let request = |&statement: &Statement| {
            let vote = Vote {
                signer: ValidatorId(0),
                statement,
                signatures: Signatures(vec![1; 64].into()),
            };
            (statement, warrant, |_: &[Vote]| Ok(vote))
        };
        let outcomes = self.0.sign(&mut self.1, Vec::new(), statements.iter().map(request));
        outcomes.unwrap().into_iter().map(Result::err).collect()
    }

    fn claim(mut self, previous: SeatId) -> SeatId {
        let word = Word::Seat { previous: Some(previous), new: self.id() };
        assert_eq!(self.0.allow_notice(&mut self.1, word).unwrap(), Ok(()));
        self.id()
    }

    fn inherits(&self, id: SeatId) -> bool {
        self.0.check(&at(9, Ballot::Skip), Warrant::Inherited(id)).is_ok()
    }
}

fn at(height: u64, ballot: Ballot) -> Statement {
    Statement { height: Height(height), round: Round(0), ballot }
}

/// A record whose first start has signed a skip at height 5 under its own id.
fn seated() -> (TempDir, SeatId) {
    let data = tempdir().unwrap();
    SigningRecord::init(data.path()).unwrap();
    let mut first = Start::of(data.path());
    assert_eq!(first.sign(&[at(5, Ballot::Skip)], Warrant::Held(first.id())), [None]);
    (data, first.id())
}

#[test]
fn it_refuses_what_conflicts_with_an_earlier_start_or_with_the_same_write() {
    let (data, id) = seated();
    let commit = Ballot::Commit(Hash([1; 32]));
    let asked = [at(5, commit), at(6, commit), at(6, Ballot::Skip), at(4, commit)];
    let refusals = [
        Some(Refusal::Conflict(at(5, Ballot::Skip))),
        None,
        Some(Refusal::Conflict(at(6, commit))),
        Some(Refusal::Forgotten { height: Height(4), floor: Height(5) }),
    ];
    let mut second = Start::of(data.path());
    assert_eq!(
        second.sign(&asked, Warrant::Inherited(id)),
        refusals.map(|it| it.map(Denied::Refused))
    );
    assert_eq!(second.0.check(&at(7, commit), Warrant::Held(id)), Err(Refusal::AnothersSeat(id)));
}

#[test]
fn the_id_of_its_last_vote_outlasts_a_crash_loop() {
    let (data, voted) = seated();
    let idle = Vec::from_iter((0..SeatIds::MAX_EARLIER + 2).map(|_| Start::of(data.path()).id()));
    let last = Start::of(data.path());
    assert!(last.inherits(voted) && last.inherits(idle[idle.len() - 1]) && !last.inherits(idle[0]));
}

#[test]
fn an_id_that_was_claimed_and_has_yet_to_vote_outlasts_a_crash_loop() {
    let (data, voted) = seated();
    let claimed = Start::of(data.path()).claim(voted);
    (0..SeatIds::MAX_EARLIER + 2).for_each(|_| drop(Start::of(data.path())));
    assert!(Start::of(data.path()).inherits(claimed));

    // These live long enough to see that the chain names it, and to claim.
    let claim = |_| Start::of(data.path()).claim(claimed);
    let later = Vec::from_iter((0..SeatIds::MAX_EARLIER + 2).map(claim));
    let last = Start::of(data.path());
    assert!([voted, claimed, later[later.len() - 1]].into_iter().all(|id| last.inherits(id)));
    assert!(!last.inherits(later[0]));
}

#[test]
fn a_record_that_may_lack_votes_speaks_for_no_earlier_id_but_does_for_later_ones() {
    let harms: [fn(&Path); 7] = [
        |data| fs::remove_file(SigningRecord::path(data)).unwrap(),
        |data| {
            let file = fs::File::options().write(true).open(SigningRecord::path(data));
            file.unwrap().set_len(4096).unwrap();
        },
        |data| {
            fs::copy(SigningRecord::path(data), data.join("copy")).unwrap();
            fs::rename(data.join("copy"), SigningRecord::path(data)).unwrap();
        },
        |data| drop(SigningRecord::open(data, Keeper { signer: Some(Hash([7; 32])), ..KEEPER })),
        |data| SigningRecord::hand_to(data, Hash([7; 32])).unwrap(),
        |data| drop(SigningRecord::open(data, Keeper { validator: None, ..KEEPER })),
        |data| {
            let Start(mut guard, mut record) = Start::of(data);
            guard.forget_earlier_ids(&mut record).unwrap();
            let later = Vec::from_iter((6..9).map(|height| at(height, Ballot::Skip)));
            let mut start = Start(guard, record);
            later.chunks(1).for_each(|it| assert_eq!(start.sign(it, Warrant::Vacant), [None]));
        },
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let (data, id) = seated();
        assert!(Start::of(data.path()).inherits(id));
        harm(data.path());
        let (after, later) = (Start::of(data.path()), Start::of(data.path()));
        assert!(
            !after.inherits(id) && !later.inherits(id) && later.inherits(after.id()),
            "{number}"
        );
    }
}
