//! Sending payments that were signed elsewhere.
//!
//! Their bytes are out, so nodes' refusals end nothing. A payment is called expired or void only on
//! a proved state, and after a search through its height (journal/bugs/live-draft-called-void.md).

use std::ops::Range;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keyturn_chain::{AccountId, Action, Header, Height, Order, Outcome, SentOrder, Transfer};
use keyturn_crypto::Hash;
use tokio::time::sleep;

use super::flow::Flow;
use super::tally::Tally;
use super::turn::Turn;
use super::{Attempts, Ending, Paid, Payment, conclude};
use crate::fate::Proof;
use crate::{Client, Error, Light, Point, Record, Result, Search};

/// A node may call a long order out of turn since it has not seen the block before. It is sent
/// again this often, a block apart, unless the proved state shows that it is not next.
const TURNS: usize = 20;

impl Light {
    /// As [`Self::earlier_attempts`], for payments that are signed already. If nodes have pruned, it
    /// searches only from [`Search::since`](crate::Search::since), or gives only what is known here.
    /// So it does not show that a payment is safe to sign.
    pub async fn known_attempts(
        &self,
        sender: AccountId,
        payments: &[Payment],
        search: &Search,
    ) -> Result<Attempts> {
        let (mut tally, to) = (
            Tally::of_list(self, sender, payments, search),
            self.end_of_search(Height::GENESIS).await?,
        );
        tally.search_signed(to, Proof::IfCheap, &mut |_, _| ()).await?;
        Box::pin(tally.refuse_redated(&mut |_, _| ())).await?;
        Ok(Attempts { fates: tally.fates(), through: to })
    }
}

/// One run of [`Together::Signed`](super::Together::Signed).
struct Submission<'a, F> {
    client: &'a Client,
    tally: Tally<'a>,
    on_result: F,
    /// The newest verified height when it began.
    start: Height,
}

impl Client {
    /// Long orders go one after the other.
    pub(super) async fn pay_signed(
        &self,
        transfers: Vec<Transfer>,
        payments: &[Payment],
        search: Option<&Search>,
        on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        let Some(Transfer { order: first, .. }) = transfers.first() else { return Ok(Vec::new()) };
        let (light, window) = (self.light(), self.light().genesis().window_blocks);
        // Files of one sender and one last valid height may share any member.
        let _among_files =
            Turn::take(light, format!("{}-{}", first.sender, first.last_valid)).await;
        // A program in Python that sends a single transfer takes only this turn.
        let _turn = Turn::take(light, first.member(0).id().to_string()).await;
        let life = Search::since(first.id().first_valid(window).max(Height(1)));
        let drafted = search.and_then(|search| search.after).map(|point| point.height);
        let drafted = drafted.unwrap_or(life.since.back(1));
        let (tally, start) = (
            Tally::of_list(light, first.sender, payments, search.unwrap_or(&life)),
            light.end_of_search(Height::GENESIS).await?,
        );
        let mut run = Submission { client: self, tally, on_result, start };
        // A change of keys cannot be repeated, since it ends the keys that signed it.
        let is_rekey =
            |it: &Payment| matches!(it.action, Action::Rekey { .. } | Action::Claim { .. });
        let is_direct = search.is_none_or(|search| search.wallet.is_some());
        let mut is_searched = is_direct && payments.iter().all(is_rekey);
        if !is_searched {
            run.tally.search_signed(start, Proof::IfCheap, &mut run.on_result).await?;
            Box::pin(run.tally.refuse_redated(&mut run.on_result)).await?;
            is_searched = run.tally.open_places().all(|place| run.tally.is_unspent(place, start));
        }
        run.tally.unsearched_through = (!is_searched).then_some(start);
        if let Some(after) = first.after().filter(|_| !is_searched) {
            run.note_settled_row(*after, &transfers).await?;
        }
        let (mut short, mut places, mut row) = (Vec::new(), 0..0, Vec::new());
        for transfer in transfers {
            row.extend(transfer.order.after());
            places = places.end..places.end + transfer.order.member_count();
            let last_valid = transfer.order.last_valid;
            run.end_unspent(places.clone(), last_valid, &Error::Expired { last_valid });
            if run.would_repeat(&transfer.order, places.clone()) {
                run.refuse(places.clone(), &Error::Repeats);
            }
            if places.clone().all(|place| !run.tally.is_open(place)) {
                continue;
            }
            // Sending it could only fetch its receipts, and would wait for them without end.
            if transfer.order.after().is_none()
                && last_valid <= start
                && let Some(open) = places.clone().position(|place| run.tally.is_open(place))
                && let Err(error) = light.receipt(transfer.order.member(open).id()).await
                && error.is_pruned()
            {
                return Err(error);
            }
            match transfer.order.after() {
                Some(_) => run.send_long(transfer, places.clone(), &row, drafted).await?,
                None => short.push((transfer, places.clone())),
            }
        }
        run.send_short(short).await?;
        run.tally.keep_names().await;
        Ok(run.tally.finish())
    }
}

impl<F: FnMut(usize, &Paid)> Submission<'_, F> {
    /// Gives `cause` to those of `places` that have no outcome.
    fn refuse(&mut self, places: impl IntoIterator<Item = usize>, cause: &Error) {
        for place in places {
            self.tally.note(place, Paid::Refused(cause.clone()), &mut self.on_result);
        }
    }

    /// Gives the final `cause` to those of `places` that are proved to have had no outcome up to the
    /// height `end`, after which their signatures are of no use.
    fn end_unspent(&mut self, places: impl IntoIterator<Item = usize>, end: Height, cause: &Error) {
        let proved = places.into_iter().filter(|&place| self.tally.is_unspent(place, end));
        self.refuse(Vec::from_iter(proved), cause);
    }

    /// With no block at hand, the sender's hash still proves a row of long orders that starts at `hash`
    /// to be settled, as far as nothing has followed it.
    async fn note_settled_row(&mut self, mut hash: Hash, row: &[Transfer]) -> Result<()> {
        let proved = self.client.light().account(self.tally.sender).await?.0.sent().hash;
        let (height, outcome, mut settled) = (Height::GENESIS, Outcome::Settled, Vec::new());
        for member in row.iter().flat_map(|transfer| transfer.order.members()) {
            let (id, reference) = (member.id(), member.reference);
            hash = SentOrder { transfer: id, reference, outcome }.hash_after(&hash);
            settled.push(Paid::Before(Record { id, height, outcome }));
            if hash == proved {
                let places = settled.into_iter().enumerate();
                places.for_each(|(place, paid)| self.tally.note(place, paid, &mut self.on_result));
                break;
            }
        }
        Ok(())
    }

    /// Says whether `ending` has ended the payment.
    fn note(&mut self, place: usize, ending: Ending) -> bool {
        let paid = match self.tally.paid(place, ending) {
            // The same bytes were sent before.
            Some(Paid::Now(record)) if record.height <= self.start => Paid::Before(record),
            Some(paid) => paid,
            None => return false,
        };
        self.tally.note(place, paid, &mut self.on_result);
        true
    }

    /// Whether a member of `order` has an outcome that does not hold its reference for the order's whole
    /// life, or may have been paid with another creation time.
    fn would_repeat(&self, order: &Order, places: Range<usize>) -> bool {
        let window = self.client.light().genesis().window_blocks;
        if places.clone().any(|place| self.tally.under_former.contains(&place)) {
            return true;
        }
        let is_redated = |paid: &Paid| matches!(paid, Paid::Refused(it) if !it.is_proved_end());
        if self.tally.results[places.clone()].iter().flatten().any(is_redated) {
            return true;
        }
        let used = self.tally.results[places].iter().filter_map(|paid| match paid {
            Some(Paid::Before(Record { height, .. }) | Paid::Conflict(Record { height, .. })) => {
                Some(*height)
            }
            _ => None,
        });
        let forgettable = used.filter(|&used| !self.tally.is_logged(used));
        forgettable
            .min()
            .is_some_and(|used| order.life.is_long() || used + window < order.last_valid)
    }

    /// Submits `transfer`. Each ending comes with its place among `places`, and its last valid height.
    fn send(
        &mut self,
        transfer: Transfer,
        places: Range<usize>,
    ) -> Vec<impl Future<Output = (usize, Height, Ending)> + use<F>> {
        let (last_valid, window) =
            (transfer.order.last_valid, self.client.light().genesis().window_blocks);
        // A long order outlives the hold on its reference, so no rival's receipt settles its fate.
        let first = match transfer.order.life.is_long() {
            true => last_valid.next(),
            false => last_valid.back(window),
        };
        places.clone().for_each(|place| self.tally.note_sending(place, last_valid));
        self.tally.keeper().into_iter().for_each(|it| it.note_sending(&transfer.order));
        let attempt = |(place, pending)| {
            conclude(pending, first..=last_valid, None)
                .map(move |ending| (place, last_valid, ending))
        };
        places.zip(self.client.submit_bulk(transfer, None)).map(attempt).collect()
    }

    /// Sends `transfers`, each with its places, as fast as the uplink allows.
    async fn send_short(&mut self, transfers: Vec<(Transfer, Range<usize>)>) -> Result<()> {
        let (mut unsent, mut flow) = (transfers.into_iter(), Flow::new(self.client.copied()));
        let (mut attempts, mut outdated) = (FuturesUnordered::new(), Vec::new());
        loop {
            while flow.has_room()
                && let Some((transfer, places)) = unsent.next()
            {
                let bytes = flow.open(&transfer);
                let sent = self.send(transfer, places).into_iter();
                attempts.extend(sent.map(|attempt| attempt.map(move |ended| (bytes, ended))));
            }
            let Some((bytes, (place, last_valid, ending))) = attempts.next().await else { break };
            flow.close(bytes, self.client.copied());
            if !self.note(place, ending) {
                outdated.push((place, last_valid));
            }
        }
        self.end_outdated(outdated).await
    }

    /// Ends the payments whose signatures, by the nodes' word, are of no more use.
    async fn end_outdated(&mut self, outdated: Vec<(usize, Height)>) -> Result<()> {
        if outdated.is_empty() {
            return Ok(());
        }
        let tip = self.client.light().tip().await?.height;
        self.tally.search_signed(tip, Proof::AtAnyCost, &mut self.on_result).await?;
        for (place, last_valid) in outdated {
            self.end_unspent([place], last_valid, &Error::Expired { last_valid });
            self.refuse([place], &Error::NotYet { last_valid });
        }
        Ok(())
    }

    /// Sends a long order until it has outcomes, or is shown not to be its sender's next. `row` has
    /// the `after` of this order and of those before it. The first was the account's at `drafted`.
    async fn send_long(
        &mut self,
        transfer: Transfer,
        places: Range<usize>,
        row: &[Hash],
        drafted: Height,
    ) -> Result<()> {
        let (light, Order { sender, last_valid, .. }) = (self.client.light(), &transfer.order);
        let mut turns = 1..TURNS;
        let open = loop {
            let attempts = FuturesUnordered::from_iter(self.send(transfer.clone(), places.clone()));
            let (mut open, mut is_out_of_turn) = (Vec::new(), false);
            for (place, _, ending) in attempts.collect::<Vec<_>>().await {
                is_out_of_turn |= matches!(ending, Ending::OutOfTurn(_));
                open.extend((!self.note(place, ending)).then_some((place, *last_valid)));
            }
            if !is_out_of_turn {
                break open;
            }
            let (proof, Header { height, .. }) = light.account_proof(*sender).await?;
            let account = proof.account;
            let (sent, start) = (account.sent().hash, Point { height: drafted, hash: row[0] });
            if proof.state.log.is_some()
                || (!row.contains(&sent) && light.has_sent_after(&account, start).await?)
            {
                // Someone else may have sent this very order.
                self.tally.search_signed(height, Proof::AtAnyCost, &mut self.on_result).await?;
                self.end_unspent(places.clone(), height, &Error::Voided);
                self.refuse(places, &Error::NoStatement);
                return Ok(());
            }
            let waits_for_earlier = row[..row.len() - 1].contains(&sent);
            if waits_for_earlier || turns.next().is_none() {
                break open;
            }
            sleep(light.block_time()).await;
        };
        self.end_outdated(open).await
    }
}
