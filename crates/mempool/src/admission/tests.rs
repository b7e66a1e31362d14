use std::collections::BTreeMap;
use std::sync::Arc;

use keyturn_api::{Progress, Receipts};
use keyturn_chain::{
    AccountId, Amount, Body, Epochs, Height, History, Life, Order, Outcome, Payment, Reason,
    Reference, Round, StoredHeader,
};
use keyturn_crypto::{Hash, Keys, SignatureError, Signatures};

use super::*;
use crate::{Limits, Pending};

const BLOCK_TIME: Duration = Duration::from_millis(500);

type Outcomes = Vec<(u32, Result<Transfer, ErrorCode>)>;

/// Admission, with a shell that keeps all its outputs.
struct Entry {
    admission: Admission,
    now: Duration,
    census: Census,
    calls: BTreeMap<RequestId, Call>,
    offered: Vec<Transfer>,
    repeats: Vec<Member>,
    doubted: Vec<Ticket>,
    withdrawn: Vec<OfferName>,
}

#[derive(Default)]
struct Call {
    sent: Vec<Transfer>,
    results: Outcomes,
    has_ended: bool,
}

/// The searches that admission asks for. Its other outputs go to `other`.
fn searches(admission: &mut Admission, other: impl Fn(Output)) -> Lookups {
    let mut lookups = Lookups::default();
    for output in admission.take_outputs() {
        match output {
            Output::Search(member, order, denial) => lookups.search(member, order, denial),
            output => other(output),
        }
    }
    lookups
}

fn client() -> Client {
    Client::at([192, 0, 2, 1].into())
}

fn opening(number: u128) -> Transfer {
    let mut opening = pay(0, 0);
    opening.order.action = Action::open(Keys::default(), Amount(0));
    (opening.order.reference, opening.order.last_valid) =
        (Reference(number.to_le_bytes()), Height(9999));
    opening
}

fn pay(reference: u8, amount: u64) -> Transfer {
    let action = Action::Pay { receiver: AccountId([2; 32]), amount: Amount(amount) };
    let (sender, reference) = (AccountId([1; 32]), Reference([reference; 16]));
    let order = Order::new(sender, reference, Height(10), action);
    Transfer { order, signatures: Signatures(vec![7; 64].into()) }
}

fn block(height: Height, transfers: &[&Transfer]) -> Committed {
    let transfers = transfers.iter().map(|&transfer| (transfer.clone(), Outcome::Settled));
    let body = Body { transfers: transfers.collect(), ..Body::default() };
    let contents = body.contents();
    let zero = Hash::default();
    let stored =
        StoredHeader { round: Round(0), time_ms: 0, contents: contents.hash(), state: zero };
    let mut header = History::new(Epochs(100), zero).cursor().expand(&stored, zero, zero);
    header.height = height;
    Committed::of(header, body)
}

impl Entry {
    fn new() -> Self {
        let genesis =
            Genesis::new("test".into(), 0, Vec::new(), keyturn_ledger::allocation([]).unwrap());
        let mut admission = Admission::new(&genesis);
        admission.set_condition(false, None);
        let census = Census {
            logs_since: None,
            height: Height::GENESIS,
            statuses: None,
            lanes: 4,
            block_time: Duration::from_millis(500),
            capacity: keyturn_ledger::Capacity::UNLIMITED,
        };
        let (now, calls, offered, repeats, doubted, withdrawn) = Default::default();
        Self { admission, now, census, calls, offered, repeats, doubted, withdrawn }
    }

    fn send(&mut self, transfers: &[&Transfer]) -> RequestId {
        let sent: Vec<_> = transfers.iter().map(|&transfer| transfer.clone()).collect();
        let id = self.admission.submit(self.now, client(), (0..).zip(sent.clone()).collect());
        self.calls.insert(id, Call { sent, ..Call::default() });
        id
    }

    /// Returns how many transfers the verdicts offer.
    fn judge(&mut self, check: Check, verdicts: Vec<Admissibility>) -> usize {
        self.admission.checked(self.now, check, Ok(verdicts));
        self.take_offers()
    }

    /// Confirms the ledger for the attempts in doubt, and returns the check that follows.
    fn confirm(&mut self) -> Check {
        self.admission.confirmed(std::mem::take(&mut self.doubted), Ok(()));
        self.unchecked()
    }

    /// Has the ledger say that `rival` holds the reference.
    fn meet_rival(&mut self, check: Check, rival: &Transfer) {
        self.judge(check, vec![Admissibility::Repeat(Place { height: Height(1), position: 0 })]);
        let member = self.repeats.pop().unwrap();
        self.admission.repeat(&block(Height(1), &[rival]), vec![(member, 0)]);
        self.drain();
    }

    fn unchecked(&mut self) -> Check {
        self.admission.take_check(usize::MAX).unwrap()
    }

    fn admit_all(&mut self) -> usize {
        self.admission.take_check(usize::MAX).map_or(0, |check| {
            let verdicts = vec![
                Admissibility::Fit;
                check.transfers.iter().map(|it| it.order.member_count()).sum()
            ];
            self.judge(check, verdicts)
        })
    }

    /// Returns how many transfers are offered again.
    fn commit(&mut self, transfers: &[&Transfer]) -> usize {
        (self.census.height, self.now) = (self.census.height.next(), self.now + BLOCK_TIME);

        let block = block(self.census.height, transfers);
        self.admission.commit(self.now, &block, Some(self.census));
        self.take_offers()
    }

    fn take_offers(&mut self) -> usize {
        self.offered.clear();
        self.drain();
        self.offered.len()
    }

    fn drain(&mut self) {
        for output in self.admission.take_outputs() {
            match output {
                Output::Reply(id, reply) => {
                    self.calls.get_mut(&id).unwrap().note(reply.with_paths())
                }
                Output::Finished(id) => self.calls.get_mut(&id).unwrap().has_ended = true,
                Output::Offer { transfers, .. } => self.offered.extend(transfers),
                Output::Withdraw(names) => self.withdrawn.extend(names),
                Output::Confirm(tickets) => self.doubted.extend(tickets),
                Output::Repeat(member, _) | Output::Search(member, ..) => self.repeats.push(member),
            }
        }
    }

    /// The new results: the transfer of each receipt, which is checked, or an error's code.
    fn results(&mut self, id: RequestId) -> Outcomes {
        self.drain();
        std::mem::take(&mut self.calls.get_mut(&id).unwrap().results)
    }

    fn refusal(&mut self) -> Option<ErrorCode> {
        self.admission.require_room(client()).err().map(|error| error.code)
    }
}

impl Call {
    fn note(&mut self, progress: Progress) {
        assert!(!self.has_ended);
        match progress {
            Progress::Failed(errors) => {
                self.results.extend(errors.into_iter().map(|(at, error)| (at, Err(error.code))));
            }
            Progress::Logged(_) => panic!("these tests hold every block"),
            Progress::Committed(receipts) => {
                let Receipts { header, contents, inclusions } = *receipts;
                for (at, inclusion) in inclusions {
                    let receipt = inclusion.receipt(&self.sent[at as usize], &header, &contents);
                    receipt.check_inclusion().unwrap();
                    self.results.push((at, Ok(receipt.transfer)));
                }
            }
        }
    }
}

#[test]
fn each_result_comes_with_its_own_block_and_none_before() {
    let (mut entry, slow, quick) = (Entry::new(), pay(1, 5), pay(2, 5));
    let call = entry.send(&[&slow, &quick]);
    assert_eq!(entry.admit_all(), 2);
    assert_eq!(entry.results(call), []);
    entry.commit(&[&pay(3, 5), &quick]);
    assert_eq!(entry.results(call), [(1, Ok(quick))]);
    assert!(!entry.calls[&call].has_ended);
    entry.commit(&[&slow]);
    assert_eq!(entry.results(call), [(0, Ok(slow))]);
    assert!(entry.calls[&call].has_ended);
    assert_eq!(entry.admission.occupancy().0, 0);
}

#[test]
fn resends_in_flight_share_one_check_and_one_offer() {
    let (mut entry, transfer) = (Entry::new(), pay(1, 5));
    let calls = [entry.send(&[&transfer]), entry.send(&[&transfer])];
    assert_eq!(entry.admit_all(), 1);
    let late = entry.send(&[&transfer]);
    assert_eq!(entry.admit_all(), 0);
    entry.commit(&[&transfer]);
    for call in calls.into_iter().chain([late]) {
        assert_eq!(entry.results(call), [(0, Ok(transfer.clone()))]);
    }
}

#[test]
fn a_commit_during_the_check_is_not_missed() {
    let (mut entry, transfer) = (Entry::new(), pay(1, 5));
    let call = entry.send(&[&transfer]);
    let check = entry.unchecked();
    entry.commit(&[&transfer]);
    assert_eq!(entry.judge(check, vec![Admissibility::Fit]), 0);
    assert_eq!(entry.results(call), [(0, Ok(transfer))]);
}

#[test]
fn a_forgery_under_the_same_reference_harms_no_one_else() {
    let (mut entry, honest) = (Entry::new(), pay(1, 5));
    let forged = Transfer { signatures: Signatures(vec![0; 64].into()), ..honest.clone() };
    let (forger, sender) = (entry.send(&[&forged]), entry.send(&[&honest]));
    let refused = Admissibility::Refused(Refusal::Signature(SignatureError::NoKeys));
    let check = entry.unchecked();
    assert_eq!(entry.judge(check, vec![refused, Admissibility::Fit]), 1);
    let check = entry.confirm();
    entry.judge(check, vec![refused]);
    entry.commit(&[&honest]);
    assert_eq!(entry.results(forger), [(0, Err(ErrorCode::Forged))]);
    assert_eq!(entry.results(sender), [(0, Ok(honest))]);
}

const UNKNOWN: Admissibility = Admissibility::Refused(Refusal::UnknownSender);

#[test]
fn a_refusal_waits_for_the_present_state_which_may_take_the_transfer() {
    let (mut entry, transfer) = (Entry::new(), pay(1, 5));
    let call = entry.send(&[&transfer]);
    let check = entry.unchecked();
    entry.judge(check, vec![UNKNOWN]);
    assert_eq!(entry.results(call), []);
    let check = entry.confirm();
    assert_eq!(entry.judge(check, vec![Admissibility::Fit]), 1);
    entry.commit(&[&transfer]);
    assert_eq!(entry.results(call), [(0, Ok(transfer))]);
}

#[test]
fn a_conflict_with_an_earlier_block_waits_for_the_present_state_too() {
    let (mut entry, rival) = (Entry::new(), pay(1, 6));
    let call = entry.send(&[&pay(1, 5)]);
    let check = entry.unchecked();
    entry.meet_rival(check, &rival);
    assert_eq!(entry.results(call), []);
    let check = entry.confirm();
    entry.meet_rival(check, &rival);
    assert_eq!(entry.results(call), [(0, Ok(rival))]);
}

#[test]
fn a_node_that_lags_answers_with_no_earlier_use_of_the_reference_that_it_comes_past() {
    let (paid, mut earlier) = (pay(1, 5), pay(1, 5));
    earlier.order.last_valid = Height(1);
    for earlier in [pay(1, 6), earlier] {
        let mut entry = Entry::new();
        let call = entry.send(&[&paid]);
        let mut old = block(Height(1), &[&earlier]);
        Arc::make_mut(&mut old.body).transfers[0].1 = Outcome::Rejected(Reason::InsufficientFunds);
        entry.admission.commit(entry.now, &old, None);
        assert_eq!(entry.admission.occupancy().0, 1);
        entry.census.height = Height(1);
        entry.commit(&[&paid]);
        assert_eq!(entry.results(call), [(0, Ok(paid.clone()))]);
    }
}

#[test]
fn a_confirmation_serves_no_resend_that_came_after_it_was_asked_for() {
    let (mut entry, transfer) = (Entry::new(), pay(1, 5));
    let first = entry.send(&[&transfer]);
    let check = entry.unchecked();
    entry.judge(check, vec![UNKNOWN]);
    let resend = entry.send(&[&transfer]);
    let check = entry.confirm();
    entry.judge(check, vec![UNKNOWN, UNKNOWN]);
    assert_eq!(entry.results(first), [(0, Err(ErrorCode::UnknownSender))]);
    assert_eq!(entry.results(resend), []);
    let doubted = std::mem::take(&mut entry.doubted);
    entry.admission.confirmed(doubted, Err(ErrorCode::Stalled.because("no quorum answers")));
    assert_eq!(entry.results(resend), [(0, Err(ErrorCode::Stalled))]);
    assert_eq!(entry.admission.occupancy().0, 0);
}

#[test]
fn blocks_that_void_a_verdict_do_not_void_its_confirmation() {
    let (mut entry, mut long) = (Entry::new(), pay(1, 5));
    long.order.life = Life::After(Arc::default());
    let (call, out_of_turn) = (entry.send(&[&long]), Admissibility::Refused(Refusal::OutOfTurn));
    for other in 2..5 {
        let check = entry.unchecked();
        entry.judge(check, vec![out_of_turn]);
        entry.commit(&[&pay(other, 5)]);
    }
    assert_eq!((entry.doubted.len(), entry.repeats.len()), (1, 0));
    let check = entry.confirm();
    entry.judge(check, vec![out_of_turn]);
    assert_eq!((entry.results(call), entry.repeats.len()), (vec![], 1));
}

#[test]
fn a_long_order_is_out_of_turn_only_if_a_whole_search_finds_no_outcome() {
    use ErrorCode::{Busy, CatchingUp, NotFound, OutOfTurn, Pruned, Undecided};
    let answers = [NotFound, Pruned, Busy, CatchingUp, Undecided].map(|failure| {
        let (mut entry, mut long) = (Entry::new(), pay(1, 5));
        long.order.life = Life::After(Arc::default());
        let (call, verdict) = (entry.send(&[&long]), Admissibility::Refused(Refusal::OutOfTurn));
        let check = entry.unchecked();
        entry.judge(check, vec![verdict]);
        let check = entry.confirm();
        entry.admission.checked(entry.now, check, Ok(vec![verdict]));
        let lookups = searches(&mut entry.admission, drop);
        lookups.found(&mut entry.admission, vec![Err(failure.because("the search ended"))]);
        entry.results(call).remove(0).1.unwrap_err()
    });
    assert_eq!(answers, [OutOfTurn, Pruned, Busy, CatchingUp, Undecided]);
}

/// A long order that is out of turn, whose search has outlasted three blocks with its sender.
fn with_a_slow_search() -> (Entry, RequestId, Member) {
    let (mut entry, mut long) = (Entry::new(), pay(1, 5));
    long.order.life = Life::After(Arc::default());
    let (call, out_of_turn) = (entry.send(&[&long]), Admissibility::Refused(Refusal::OutOfTurn));
    let check = entry.unchecked();
    entry.judge(check, vec![out_of_turn]);
    entry.admission.confirmed(std::mem::take(&mut entry.doubted), Ok(()));
    for other in 2..5 {
        let check = entry.unchecked();
        entry.judge(check, vec![out_of_turn]);
        entry.commit(&[&pay(other, 5)]);
    }
    let search = entry.repeats[0];
    (entry, call, search)
}

#[test]
fn one_search_answers_a_long_order_however_many_blocks_it_outlasts() {
    let (mut entry, call, search) = with_a_slow_search();
    assert_eq!((entry.repeats.len(), entry.admission.request_of(search)), (1, Some(call)));
    entry.admission.refuse(vec![(search, explain(&Refusal::OutOfTurn))]);
    assert_eq!(entry.results(call), [(0, Err(ErrorCode::OutOfTurn))]);
    assert_eq!(entry.admission.request_of(search), None);
}

#[test]
fn a_search_denies_no_payment_that_has_become_fit_meanwhile() {
    let (mut entry, call, search) = with_a_slow_search();
    assert_eq!(entry.admit_all(), 1);
    entry.admission.refuse(vec![(search, explain(&Refusal::OutOfTurn))]);
    entry.admission.answer(&block(Height(1), &[&pay(1, 6)]), vec![(search, 0)]);
    assert_eq!(entry.results(call), []);
}

#[test]
fn the_loser_of_a_race_for_a_reference_gets_the_winners_receipt() {
    let (mut entry, winner) = (Entry::new(), pay(1, 5));
    let loser = entry.send(&[&pay(1, 6)]);
    entry.admit_all();
    entry.commit(&[&winner]);
    let check = entry.unchecked();
    entry.meet_rival(check, &winner);
    let check = entry.confirm();
    entry.meet_rival(check, &winner);
    assert_eq!(entry.results(loser), [(0, Ok(winner))]);
}

#[test]
fn a_transfer_in_a_backlog_that_moves_is_offered_again_until_it_expires() {
    let (mut entry, last) = (Entry::new(), pay(1, 5));
    let backlog: Vec<_> = (2..12).map(|reference| pay(reference, 5)).collect();
    entry.send(&backlog.iter().collect::<Vec<_>>());
    let call = entry.send(&[&last]);
    entry.admit_all();
    let mut next_block = |other| {
        entry.commit(&[other]);
        (entry.offered.contains(&last), entry.results(call))
    };
    let blocks: Vec<_> = backlog[..9].iter().map(&mut next_block).collect();
    assert_eq!(blocks, [0, 0, 1, 0, 0, 1, 0, 0, 1].map(|offers| (offers == 1, Vec::new())));
    assert_eq!(next_block(&backlog[9]), (false, Vec::new()));
    let expired = Refusal::Expired { last_valid: Height(10), open: Height(11) };
    let (check, verdicts) = (entry.unchecked(), vec![Admissibility::Refused(expired)]);
    entry.judge(check, verdicts.clone());
    let check = entry.confirm();
    entry.admission.checked(entry.now, check, Ok(verdicts));
    let lookups = searches(&mut entry.admission, |it| panic!("{it:?}"));
    lookups.found(&mut entry.admission, vec![Err(ErrorCode::NotFound.because("no attempt"))]);
    assert_eq!(entry.results(call), [(0, Err(ErrorCode::Expired))]);
}

#[test]
fn a_long_backlog_behind_large_blocks_makes_the_node_busy_and_is_not_offered_again() {
    let numbered = |number: u128| {
        let mut transfer = pay(0, 5);
        (transfer.order.reference, transfer.order.last_valid) =
            (Reference(number.to_le_bytes()), Height(9999));
        transfer
    };
    let (own, others): (Vec<_>, Vec<_>) =
        ((0..5000).map(numbered).collect(), (5000..8000).map(numbered).collect());
    let mut entry = Entry::new();
    (entry.census.lanes, entry.census.capacity.outcomes) = (150, 131_072);
    entry.send(&own.iter().collect::<Vec<_>>());
    entry.admit_all();
    let mut parts = own.chunks(300);
    let mut block_with = |entry: &mut Entry, others: &[Transfer]| {
        entry.commit(&parts.next().unwrap().iter().chain(others).collect::<Vec<_>>())
    };

    (0..2).for_each(|_| _ = block_with(&mut entry, &others[..800]));
    let mut next_block = |entry: &mut Entry| block_with(entry, &others);
    assert_eq!(entry.refusal(), None);
    entry.admission.set_condition(true, None);
    (0..2).for_each(|_| _ = next_block(&mut entry));
    assert_eq!((next_block(&mut entry), next_block(&mut entry)), (0, 0));
    let credit = crate::credit::Load::of(&own[0]).times(720.0);
    entry.admission.set_credit(Grant { credit, is_working_off: true });
    assert_eq!(entry.refusal(), Some(ErrorCode::Busy));
}

#[test]
fn a_transfer_is_handed_back_although_later_ones_commit_through_other_nodes() {
    let mut entry = Entry::new();
    let call = entry.send(&[&pay(1, 5)]);
    let next_block = |hedged| {
        entry.send(&[&pay(hedged, 5)]);
        entry.admit_all();
        entry.commit(&[&pay(hedged, 5)]);
        entry.results(call)
    };
    let results: Vec<_> = (2..7).map(next_block).collect();
    assert_eq!(results[..4].concat(), []);
    assert_eq!(results[4], [(0, Err(ErrorCode::Undecided))]);
    assert_eq!(entry.refusal(), None, "it cannot tell that from one transfer's bad luck");
}

#[test]
fn a_node_whose_offers_reach_no_block_hands_them_back_and_takes_none_for_a_while() {
    let mut entry = Entry::new();
    let call = entry.send(&[&pay(1, 5)]);
    entry.admit_all();
    (0..4).for_each(|_| _ = entry.commit(&[&pay(9, 5)]));
    assert_eq!((entry.results(call), entry.refusal()), (vec![], None));
    entry.commit(&[]);
    assert_eq!(entry.results(call), [(0, Err(ErrorCode::Undecided))]);
    assert_eq!(entry.refusal(), Some(ErrorCode::Stalled));
    let late = entry.send(&[&pay(2, 5)]);
    assert_eq!(entry.results(late), [(0, Err(ErrorCode::Stalled))]);
    (0..10).for_each(|_| _ = entry.commit(&[]));
    assert_eq!((entry.refusal(), entry.admission.occupancy().0), (None, 0));
}

#[test]
fn a_halt_does_not_count_toward_handing_back() {
    let mut entry = Entry::new();
    entry.commit(&[]);
    let call = entry.send(&[&pay(1, 5)]);
    entry.admit_all();
    entry.now += 20 * BLOCK_TIME;
    (0..5).for_each(|_| _ = entry.commit(&[]));
    assert_eq!((entry.results(call), entry.refusal()), (vec![], None));
    entry.commit(&[]);
    assert_eq!(entry.results(call), [(0, Err(ErrorCode::Undecided))]);
}

#[test]
fn a_block_with_no_room_for_another_long_bulk_counts_as_full() {
    for (room, is_kept) in [(Order::MAX_MEMBERS - 1, true), (Order::MAX_MEMBERS, false)] {
        let mut entry = Entry::new();
        let call = entry.send(&[&pay(1, 5)]);
        entry.admit_all();
        let other = pay(9, 5);
        entry.census.capacity.outcomes = 1000 + room;
        (0..6).for_each(|_| _ = entry.commit(&[&other; 1000]));
        assert_eq!(entry.results(call).is_empty(), is_kept, "with room for {room}");
    }
}

#[test]
fn a_block_with_no_room_for_another_batch_counts_as_full() {
    for (count, is_kept) in [(290, true), (150, false)] {
        let mut entry = Entry::new();
        entry.census.capacity.bytes = 1 << 20;
        let call = entry.send(&[&pay(1, 5)]);
        entry.admit_all();
        let other = Transfer { signatures: Signatures(vec![7; 3309].into()), ..pay(9, 5) };
        (0..6).for_each(|_| _ = entry.commit(&vec![&other; count]));
        assert_eq!(entry.results(call).is_empty(), is_kept, "beside {count} lattice payments");
    }
}

#[test]
fn an_opening_that_reaches_no_block_is_handed_back_unless_blocks_are_full_of_openings() {
    let mut entry = Entry::new();
    entry.commit(&[]);
    let call = entry.send(&[&opening(0)]);
    assert_eq!(entry.admit_all(), 1);
    entry.census.capacity.openings = 8;
    let others = Vec::from_iter((1..=8).map(opening));
    (0..6).for_each(|_| _ = entry.commit(&Vec::from_iter(&others)));
    assert_eq!(entry.results(call), []);
    (0..5).for_each(|_| _ = entry.commit(&[]));
    assert_eq!(entry.results(call), [(0, Err(ErrorCode::Undecided))]);
}

#[test]
fn a_payment_is_kept_while_blocks_are_full_of_lasting_references() {
    for (created, is_kept) in [(None, true), (Some(1), false)] {
        let (mut entry, mut other) = (Entry::new(), pay(9, 5));
        (entry.census.capacity.lasting, other.order.details.created) = (1000, created);
        let call = entry.send(&[&pay(1, 5)]);
        entry.admit_all();
        (0..6).for_each(|_| _ = entry.commit(&[&other; 1000]));
        assert_eq!(entry.results(call).is_empty(), is_kept);
    }
}

#[test]
fn what_full_blocks_drop_is_not_handed_back_and_a_light_client_is_offered_again_first() {
    let (mut entry, flood, light) = (Entry::new(), [opening(0), opening(1)], pay(1, 5));
    entry.commit(&[]);
    entry.send(&Vec::from_iter(&flood));
    let other = Client::at([192, 0, 2, 2].into());
    let call = entry.admission.submit(entry.now, other, vec![(0, light.clone())]);
    entry.calls.insert(call, Call { sent: vec![light.clone()], ..Call::default() });
    assert_eq!(entry.admit_all(), 3);
    entry.census.capacity.openings = 2;
    for turn in 1..=2 {
        entry.commit(&[&opening(2 * turn), &opening(2 * turn + 1)]);
        entry.commit(&[]);
        assert_eq!(entry.commit(&[]), 3);
        assert_eq!(entry.offered, [light.clone(), flood[0].clone(), flood[1].clone()]);
    }
    assert_eq!(entry.results(call), []);
}

#[test]
fn an_unfit_node_hands_transfers_back_and_any_other_keeps_them() {
    let mut entry = Entry::new();
    let call = entry.send(&[&pay(1, 5)]);
    entry.admit_all();
    entry.admission.set_condition(false, None);
    assert_eq!((entry.results(call), entry.refusal()), (vec![], None));
    entry.admission.set_condition(false, Some(ErrorCode::Stalled.because("cut off")));
    assert_eq!(entry.results(call), [(0, Err(ErrorCode::Undecided))]);
    assert_eq!(entry.refusal(), Some(ErrorCode::Stalled));
}

#[test]
fn after_missed_blocks_the_ledger_is_asked_before_anything_is_called_expired() {
    let (mut entry, transfer) = (Entry::new(), pay(1, 5));
    let call = entry.send(&[&transfer]);
    let before = entry.unchecked();
    entry.census.height = Height(20);
    entry.commit(&[]);
    assert_eq!(
        entry.judge(before, vec![Admissibility::Fit]),
        0,
        "a verdict from before the gap is void"
    );
    entry.commit(&[]);
    let (after, place) = (entry.unchecked(), Place { height: Height(3), position: 0 });
    entry.judge(after, vec![Admissibility::Repeat(place)]);
    assert_eq!(entry.results(call), []);
    entry.admission.repeat(&block(Height(3), &[&transfer]), vec![(entry.repeats[0], 0)]);
    assert_eq!(entry.results(call), [(0, Ok(transfer))]);
}

#[test]
fn after_a_change_of_keys_the_senders_transfers_are_not_offered_until_they_are_checked_again() {
    let (mut entry, mut rekey) = (Entry::new(), pay(2, 0));
    rekey.order.action =
        Action::Rekey { keys: Keys::default().into(), proof: Signatures::default() };
    entry.send(&[&pay(1, 5)]);
    entry.admit_all();
    assert_eq!(entry.commit(&[&rekey]) + (0..4).map(|_| entry.commit(&[])).sum::<usize>(), 0);
    assert_eq!(entry.admit_all(), 1);
}

#[test]
fn one_clients_timeout_leaves_a_later_resend_waiting() {
    let (mut entry, transfer) = (Entry::new(), pay(1, 5));
    let first = entry.send(&[&transfer]);
    entry.now += BLOCK_TIME;
    let second = entry.send(&[&transfer]);
    entry.admission.tick(COMMIT_TIMEOUT);
    entry.commit(&[&transfer]);
    assert_eq!(entry.results(first), [(0, Err(ErrorCode::Undecided))]);
    assert_eq!(entry.results(second), [(0, Ok(transfer))]);
}

#[test]
fn of_a_request_that_does_not_fit_the_rest_is_turned_away_unchecked() {
    let (mut entry, filler) = (Entry::new(), pay(1, 5));
    let credit = crate::credit::Load::of(&filler).times(100.0);
    entry.admission.set_credit(Grant { credit, is_working_off: false });
    entry.send(&[&filler; 99]);
    entry.admit_all();
    let call = entry.send(&[&pay(2, 5), &pay(3, 5)]);
    assert_eq!(entry.results(call), [(1, Err(ErrorCode::Busy))]);
    assert_eq!(entry.admit_all(), 1);
}

#[test]
fn a_freeze_has_every_waiting_transfer_checked_again() {
    let mut entry = Entry::new();
    entry.commit(&[]);
    let call = entry.send(&[&pay(1, 5)]);
    entry.admit_all();
    entry.census.statuses = Some(Hash::default());
    entry.commit(&[]);
    let check = entry.unchecked();
    entry.judge(check, vec![Admissibility::Refused(Refusal::Frozen)]);
    let check = entry.confirm();
    entry.judge(check, vec![Admissibility::Refused(Refusal::Frozen)]);
    assert_eq!(entry.results(call), [(0, Err(ErrorCode::Frozen))]);
}

#[test]
fn a_member_that_was_paid_before_is_not_called_expired_with_its_bulk() {
    let mut entry = Entry::new();
    let payments: Vec<Payment> =
        [1, 2].iter().filter_map(|&it| pay(it, 5).order.payment()).collect();
    let order = Order::bulk(pay(1, 5).order.sender, Height(1), &payments).unwrap();
    let call = entry.send(&[&Transfer { order, ..pay(1, 5) }]);
    assert_eq!(entry.admission.occupancy().0, 2);
    let repeat = Admissibility::Repeat(Place { height: Height(0), position: 0 });
    let check = entry.unchecked();
    assert_eq!(entry.judge(check, vec![repeat, Admissibility::Fit]), 1);
    entry.commit(&[]);
    assert_eq!(entry.results(call), []);
    let (check, expired) =
        (entry.unchecked(), Refusal::Expired { last_valid: Height(1), open: Height(2) });
    assert_eq!(entry.judge(check, vec![repeat, Admissibility::Refused(expired)]), 0);
    let check = entry.confirm();
    assert_eq!(entry.judge(check, vec![repeat, Admissibility::Refused(expired)]), 0);
    assert_eq!(entry.repeats.iter().map(|it| it.place).collect::<Vec<_>>(), [0, 0, 0, 1]);
}

#[test]
fn transfers_gather_for_a_check_until_the_lane_is_about_to_collect_or_there_are_many() {
    let (mut entry, ms) = (Entry::new(), Duration::from_millis);
    assert_eq!(entry.admission.check_due(ms(500)), None);
    for (arrival, collects_at, due) in
        [(100, 500, 150), (445, 500, 465), (490, 500, 490), (600, 0, 600)]
    {
        for (later, reference) in [(0, 1), (3, 2)] {
            entry.now = ms(arrival + later);
            entry.send(&[&pay(reference, arrival)]);
        }
        assert_eq!(entry.admission.check_due(ms(collects_at)), Some(ms(due)));
        assert_eq!(entry.admit_all(), 2);
    }
    let many: Vec<_> = (0..300).map(|amount| pay(3, amount)).collect();
    entry.send(&many.iter().collect::<Vec<_>>());
    assert_eq!(entry.admission.check_due(ms(1000)), Some(entry.now));
}

#[test]
fn what_no_client_waits_for_any_longer_leaves_the_lane() {
    let (mut entry, elsewhere, abandoned) = (Entry::new(), pay(1, 5), pay(2, 5));
    entry.send(&[&elsewhere, &abandoned]);
    entry.admit_all();
    let (mut lane, limits) = (Pending::default(), Limits { block: 1 << 20, ..Limits::default() });
    lane.offer(entry.offered.clone(), <_>::default(), limits);
    let mut queued = |entry: &mut Entry| {
        entry.drain();
        lane.withdraw(std::mem::take(&mut entry.withdrawn));
        lane.excess(0, limits) / borsh::object_length(&abandoned).unwrap()
    };
    assert_eq!(queued(&mut entry), 2);
    entry.commit(&[&elsewhere]);
    assert_eq!(queued(&mut entry), 1);
    entry.admission.tick(entry.now + COMMIT_TIMEOUT);
    assert_eq!(queued(&mut entry), 0);
}

#[test]
fn a_bulk_of_too_many_payments_is_refused_before_it_takes_a_place() {
    let (mut entry, order) = (Entry::new(), pay(1, 5).order);
    let payments = vec![order.payment().unwrap(); Order::MAX_MEMBERS + 1];
    let bulk = Transfer::bare(Order::bulk(order.sender, order.last_valid, &payments).unwrap());
    let call = entry.send(&[&bulk]);
    assert_eq!(entry.admission.occupancy().0, 0);
    let refused = (0..payments.len() as u32).map(|index| (index, Err(ErrorCode::TooLarge)));
    assert_eq!(entry.results(call), Vec::from_iter(refused));
    assert!(entry.calls[&call].has_ended);
}

#[test]
fn a_payment_whose_sender_runs_out_of_room_in_the_log_is_refused_and_stalls_nobody() {
    let mut entry = Entry::new();
    entry.census.logs_since = Some(Height(1));
    let call = entry.send(&[&pay(1, 5)]);
    entry.admit_all();
    for _ in 0..6 {
        entry.commit(&[]);
        while let Some(check) = entry.admission.take_check(1) {
            entry.judge(check, vec![Admissibility::Refused(Refusal::LastingLimit)]);
            entry.admission.confirmed(std::mem::take(&mut entry.doubted), Ok(()));
        }
    }
    assert_eq!(entry.results(call), [(0, Err(ErrorCode::LastingLimit))]);
    assert_eq!(entry.refusal(), None);
}

#[test]
fn a_low_limit_on_the_log_holds_back_lasting_payments_and_no_dated_ones() {
    for (created, taken) in [(None, 150), (Some(1), 200)] {
        let mut entry = Entry::new();
        entry.census.capacity.lasting = 300;
        entry.commit(&[&pay(255, 5)]);
        let mut payments = Vec::from_iter((0..200).map(|reference| pay(reference, 5)));
        payments.iter_mut().for_each(|it| it.order.details.created = created);
        entry.send(&Vec::from_iter(&payments));
        assert_eq!(entry.admit_all(), taken);
    }
}

/// Each block takes what had come by the commit before it, up to a `full` one. Clients would send more.
fn answered_by_a_lone_node(entry: &mut Entry, full: usize) -> Vec<usize> {
    let (mut waiting, mut numbers) = (Vec::new(), 0u128..);
    let mut next_block = |_| {
        let taken = Vec::from_iter(waiting.drain(..full.min(waiting.len())));
        let sent = Vec::from_iter(numbers.by_ref().take(full).map(|number| {
            let mut transfer = pay(0, 5);
            (transfer.order.reference, transfer.order.last_valid) =
                (Reference(number.to_le_bytes()), Height(9999));
            transfer
        }));
        entry.send(&Vec::from_iter(&sent));
        entry.admit_all();
        waiting.append(&mut entry.offered);
        entry.commit(&Vec::from_iter(&taken));
        taken.len()
    };
    (0..30).map(&mut next_block).skip(20).collect()
}

#[test]
fn a_busy_node_holds_the_next_blocks_payments_while_one_is_decided() {
    for is_by_bytes in [true, false] {
        let mut entry = Entry::new();
        entry.census.lanes = 1;
        match is_by_bytes {
            true => entry.census.capacity.bytes = 3000 * crate::size(&pay(0, 5)),
            false => entry.census.capacity.outcomes = 3000,
        }
        assert_eq!(answered_by_a_lone_node(&mut entry, 2000), [2000; 10]);
    }
}
