use std::sync::mpsc::{Receiver, TryRecvError, channel};

use keyturn_api::Receipts;
use keyturn_chain::{
    AccountId, Action, Amount, Body, Epochs, Height, History, Order, Outcome, Reference, Round,
    StoredHeader,
};
use keyturn_crypto::{Hash, Keys, Signatures};

use super::*;

const BLOCK_TIME: Duration = Duration::from_millis(500);

struct Table {
    waiting: Waiting,
    height: Height,
}

struct Call {
    sent: Vec<Transfer>,
    progress: Receiver<Progress>,
}

fn pay(reference: u8, amount: u64) -> Transfer {
    let action = Action::Pay { receiver: AccountId([2; 32]), amount: Amount(amount) };
    let (sender, reference) = (AccountId([1; 32]), Reference([reference; 16]));
    let order = Order { sender, reference, last_valid: Height(10), action };
    Transfer { order, signatures: Signatures(vec![7; 64]) }
}

fn block(height: Height, transfers: &[&Transfer]) -> Committed {
    let transfers = transfers.iter().map(|&transfer| (transfer.clone(), Outcome::Settled));
    let body = Body { transfers: transfers.collect(), ..Body::default() };
    let (contents, levels) = body.contents_and_paths();
    let zero = Hash::default();
    let stored =
        StoredHeader { round: Round(0), time_ms: 0, contents: contents.hash(), state: zero };
    let mut header = History::new(Epochs(100), zero).cursor().expand(&stored, zero, zero);
    header.height = height;
    Committed { header, body: body.into(), contents, levels: levels.into(), certificate: None }
}

impl Table {
    fn new() -> Self {
        Self { waiting: Waiting::new(Window::new(BLOCK_TIME)), height: Height::GENESIS }
    }

    fn send(&mut self, transfers: &[&Transfer]) -> Call {
        let sent: Vec<_> = transfers.iter().map(|&transfer| transfer.clone()).collect();
        let (sender, progress) = channel();
        let reply = Box::new(move |next| drop(sender.send(next)));
        let request =
            Request { client: Client::at([192, 0, 2, 1].into()), deadline: Instant::now(), reply };
        self.waiting.register(request, (0..).zip(sent.clone()).collect());
        Call { sent, progress }
    }

    fn unchecked(&mut self) -> Vec<Ticket> {
        self.waiting.take_unchecked(usize::MAX).0
    }

    /// Returns how many transfers that offers.
    fn admit_all(&mut self) -> usize {
        self.unchecked().into_iter().filter(|&ticket| self.waiting.admit(ticket)).count()
    }

    fn commit(&mut self, transfers: &[&Transfer]) -> Vec<Transfer> {
        self.height = self.height.next();
        self.waiting.commit(&block(self.height, transfers))
    }
}

impl Call {
    /// The results so far: the transfer of each receipt, which is checked, or an error's code.
    fn results(&self) -> Vec<(u32, Result<Transfer, ErrorCode>)> {
        let mut results = Vec::new();
        for progress in self.progress.try_iter() {
            match progress {
                Progress::Failed(errors) => {
                    results.extend(errors.into_iter().map(|(at, error)| (at, Err(error.code))));
                }
                Progress::Committed(receipts) => {
                    let Receipts { header, contents, inclusions } = *receipts;
                    for (at, inclusion) in inclusions {
                        let receipt =
                            inclusion.receipt(&self.sent[at as usize], &header, &contents);
                        receipt.check_inclusion().unwrap();
                        results.push((at, Ok(receipt.transfer)));
                    }
                }
            }
        }
        results
    }

    fn has_ended(&self) -> bool {
        self.progress.try_recv() == Err(TryRecvError::Disconnected)
    }
}

#[test]
fn each_result_comes_with_its_own_block_and_none_before() {
    let (mut table, slow, quick) = (Table::new(), pay(1, 5), pay(2, 5));
    let call = table.send(&[&slow, &quick]);
    assert_eq!(table.admit_all(), 2);
    assert_eq!(call.results(), []);
    table.commit(&[&pay(3, 5), &quick]);
    assert_eq!(call.results(), [(1, Ok(quick))]);
    assert!(!call.has_ended());
    table.commit(&[&slow]);
    assert_eq!(call.results(), [(0, Ok(slow))]);
    assert!(call.has_ended());
    assert_eq!(table.waiting.window.outstanding(), 0);
}

#[test]
fn resends_in_flight_share_one_check_and_one_offer() {
    let (mut table, transfer) = (Table::new(), pay(1, 5));
    let calls = [table.send(&[&transfer]), table.send(&[&transfer])];
    assert_eq!(table.admit_all(), 1);
    let late = table.send(&[&transfer]);
    assert_eq!(table.admit_all(), 0);
    table.commit(&[&transfer]);
    for call in calls.iter().chain([&late]) {
        assert_eq!(call.results(), [(0, Ok(transfer.clone()))]);
    }
}

#[test]
fn a_commit_during_the_check_is_not_missed() {
    let (mut table, transfer) = (Table::new(), pay(1, 5));
    let call = table.send(&[&transfer]);
    let tickets = table.unchecked();
    table.commit(&[&transfer]);
    assert!(!table.waiting.admit(tickets[0]));
    assert_eq!(call.results(), [(0, Ok(transfer))]);
}

#[test]
fn a_forgery_under_the_same_reference_harms_no_one_else() {
    let (mut table, honest) = (Table::new(), pay(1, 5));
    let forged = Transfer { signatures: Signatures(vec![0; 64]), ..honest.clone() };
    let (forger, sender) = (table.send(&[&forged]), table.send(&[&honest]));
    let tickets = table.unchecked();
    table.waiting.refuse([(tickets[0], ErrorCode::Forged.because("forged"))]);
    assert!(table.waiting.admit(tickets[1]));
    table.commit(&[&honest]);
    assert_eq!(forger.results(), [(0, Err(ErrorCode::Forged))]);
    assert_eq!(sender.results(), [(0, Ok(honest))]);
}

#[test]
fn the_loser_of_a_race_for_a_reference_gets_the_winners_receipt() {
    let (mut table, winner) = (Table::new(), pay(1, 5));
    let loser = table.send(&[&pay(1, 6)]);
    table.admit_all();
    table.commit(&[&winner]);
    assert_eq!(loser.results(), [(0, Ok(winner))]);
}

#[test]
fn a_lost_transfer_is_offered_again_until_it_expires() {
    let mut table = Table::new();
    let call = table.send(&[&pay(1, 5)]);
    table.admit_all();
    let offers: Vec<_> = (1..10).map(|_| table.commit(&[]).len()).collect();
    assert_eq!(offers, [0, 0, 1, 0, 0, 1, 0, 0, 1]);
    assert_eq!(call.results(), []);
    assert_eq!(table.commit(&[]), []);
    assert_eq!(call.results(), [(0, Err(ErrorCode::Expired))]);
}

#[test]
fn after_missed_blocks_the_ledger_is_asked_before_anything_is_called_expired() {
    let (mut table, transfer) = (Table::new(), pay(1, 5));
    let call = table.send(&[&transfer]);
    let before = table.unchecked();
    table.height = Height(20);
    table.commit(&[]);
    assert!(!table.waiting.admit(before[0]), "a verdict from before the gap is void");
    table.commit(&[]);
    assert_eq!(call.results(), []);
    let after = table.unchecked();
    table.waiting.repeat(&block(Height(3), &[&transfer]), vec![(after[0], 0)]);
    assert_eq!(call.results(), [(0, Ok(transfer))]);
}

#[test]
fn a_change_of_keys_has_the_senders_waiting_transfers_checked_again() {
    let (mut table, mut rekey) = (Table::new(), pay(2, 0));
    rekey.order.action = Action::Rekey { keys: Keys::default(), proof: Signatures::default() };
    let _call = table.send(&[&pay(1, 5)]);
    table.admit_all();
    table.commit(&[&rekey]);
    assert_eq!(table.unchecked().len(), 1);
}

#[test]
fn one_clients_timeout_leaves_a_later_resend_waiting() {
    let (mut table, transfer) = (Table::new(), pay(1, 5));
    let first = table.send(&[&transfer]);
    std::thread::sleep(Duration::from_millis(1));
    let between = Instant::now();
    let second = table.send(&[&transfer]);
    table.waiting.give_up(|request| request.deadline < between, "late");
    table.commit(&[&transfer]);
    assert_eq!(first.results(), [(0, Err(ErrorCode::Undecided))]);
    assert_eq!(second.results(), [(0, Ok(transfer))]);
}

#[test]
fn of_a_request_that_does_not_fit_the_rest_is_turned_away_unchecked() {
    let (mut table, filler) = (Table::new(), pay(1, 5));
    let _fill = table.send(&vec![&filler; table.waiting.window.size() - 1]);
    table.admit_all();
    let call = table.send(&[&pay(2, 5), &pay(3, 5)]);
    assert_eq!(call.results(), [(1, Err(ErrorCode::Busy))]);
    assert_eq!(table.admit_all(), 1);
}
