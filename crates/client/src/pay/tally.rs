//! What the account's orders and the receipts say of each payment of a run.
//!
//! Before protocol version 5, the chain forgets a reference after a window. So a payment is signed only
//! once a [`Tally`] has seen that none of the account's orders of those versions has its reference, and
//! nothing that a caller passes can shorten that search (journal/one-search-before-signing.md).

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use keyturn_api::ErrorCode;
use keyturn_chain::{
    AccountId, Action, Checkpoint, Header, Height, Life, Order, Outcome, Reference,
};
use keyturn_crypto::Hash;
use rayon::prelude::*;
use tokio::time::Instant;

use super::{Paid, Payment};
use crate::fate::Proof;
use crate::log::Sender;
use crate::past::kept::{Keeper, afters};
use crate::past::{Extent, Sieve, Wanted};
use crate::record::Sent;
use crate::{Absence, Error, Fate, Light, Record, Result, Search};

/// Between the columns of this many payments, an interrupt or a timeout is noticed.
const COLUMNS_AT_ONCE: usize = 1 << 14;

/// What is known of each payment.
pub(super) struct Tally<'a> {
    pub light: &'a Light,
    pub sender: AccountId,
    /// The sender as last proved. `None` before protocol version 5.
    pub state: Option<Sender>,
    pub payments: &'a [Payment],
    pub search: &'a Search,
    /// Other references that a payment may have been made under, each with its place.
    pub former: Vec<(Reference, u32)>,
    pub wanted: Wanted,
    /// The account's references that the payments' columns have been compared with. `None` if none need be.
    compared: Option<HashSet<Reference>>,
    pub results: Vec<Option<Paid>>,
    past: Past,
    keeper: Option<Keeper<'a>>,
    /// By place, the proofs that a payment has had no outcome under protocol version 5.
    pub unlogged: HashMap<usize, Absence>,
    /// Whether the caller has just looked the payments up, under their former spellings too.
    pub is_looked_up: bool,
    /// Whether the caller has checked the payments against the sender's kind.
    pub is_fit: bool,
    pub grouping: Grouping,
    /// Whether the payments are of several callers, so that one must not fail the others.
    pub is_shared: bool,
    was_sent: Vec<bool>,
    /// The places with an outcome under a former reference, which does not hold their own.
    pub under_former: HashSet<usize>,
    /// The last valid heights of what this run has sent, which tell its attempts from others.
    sent_until: HashSet<Height>,
    /// An outcome up to this height, or with none, is not this run's, though no search had found it.
    pub unsearched_through: Option<Height>,
}

/// How payments share a signature.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Grouping {
    Bulks,
    /// Those that are signed together make one atomic bulk. Each must fit in one.
    Joined,
    /// Every attempt is one atomic bulk of them all.
    Whole,
}

/// A verified height up to which no payment that a [`Tally`] has open had an outcome that the chain
/// can forget. Only a search makes one.
#[derive(Debug, Clone, Copy)]
pub(super) struct Unused {
    through: Height,
}

impl Unused {
    pub fn through(self) -> Height {
        self.through
    }
}

/// How much of the orders from before protocol version 5 a search has covered, up to some height.
#[derive(Clone, Copy)]
enum Past {
    Unread,
    /// Only the heights at which the signatures at hand were valid.
    Lives(Height),
    Whole(Height),
}

impl<'a> Tally<'a> {
    /// For payments that are looked for under all their former spellings.
    pub fn of_list(
        light: &'a Light,
        sender: AccountId,
        payments: &'a [Payment],
        search: &'a Search,
    ) -> Self {
        let each = payments.iter().zip(0..);
        let former = each.flat_map(|(it, at)| it.name.former().into_iter().map(move |it| (it, at)));
        let has_texts = payments.iter().any(|it| it.name.text().is_some());
        Self {
            compared: (has_texts && light.may_have_columns()).then(HashSet::new),
            ..Self::new(light, sender, (payments, former.collect()), search)
        }
    }

    pub fn new(
        light: &'a Light,
        sender: AccountId,
        (payments, former): (&'a [Payment], Vec<(Reference, u32)>),
        search: &'a Search,
    ) -> Self {
        let (own, count) = (payments.iter().map(Payment::reference).zip(0..), payments.len());
        Self {
            light,
            sender,
            state: None,
            payments,
            search,
            wanted: Wanted::new(own.chain(former.iter().copied())),
            former,
            compared: None,
            results: vec![None; count],
            past: Past::Unread,
            keeper: None,
            unlogged: HashMap::new(),
            is_looked_up: false,
            is_fit: false,
            grouping: Grouping::Bulks,
            is_shared: false,
            was_sent: vec![false; count],
            under_former: HashSet::new(),
            sent_until: HashSet::new(),
            unsearched_through: None,
        }
    }

    fn wallet(&self) -> Option<&'a Path> {
        self.search.wallet.as_deref()
    }

    /// What keeps the sender's record. From protocol version 5 none is needed.
    pub fn keeper(&mut self) -> Option<&mut Keeper<'a>> {
        let (light, sender, wallet) = (self.light, self.sender, self.wallet());
        let new = || Keeper::new(light, sender, wallet);
        self.state.is_none().then(|| self.keeper.get_or_insert_with(new))
    }

    pub fn finish(self) -> Vec<Paid> {
        let acknowledged = self.results.iter().filter_map(|paid| match paid {
            Some(Paid::Now(record) | Paid::Before(record)) => record.proved_height(),
            _ => None,
        });
        acknowledged.max().inspect(|&height| self.light.note_acknowledged(height));
        self.results.into_iter().map(|paid| paid.expect("each has ended")).collect()
    }

    pub fn is_open(&self, place: usize) -> bool {
        self.results[place].is_none()
    }

    pub fn open_places(&self) -> impl Iterator<Item = usize> {
        (0..self.results.len()).filter(|&place| self.is_open(place))
    }

    pub fn created(&self, place: usize) -> Option<u64> {
        self.payments[place].details.created
    }

    /// The proof that the payment at `place` is in nothing that was searched.
    fn absence(&self, place: usize, before_log: Option<Height>) -> Option<Absence> {
        match (&self.state, self.created(place)) {
            (None, _) => before_log.map(Absence::before_log),
            (Some(_), None) => before_log.and(self.unlogged.get(&place).copied()),
            (Some(_), Some(_)) => self.unlogged.get(&place).copied(),
        }
    }

    /// Whether it is proved that the signature at hand has given the payment no outcome up to `height`.
    pub fn is_unspent(&self, place: usize, height: Height) -> bool {
        let before_log = match self.past {
            Past::Unread => None,
            Past::Lives(through) | Past::Whole(through) => Some(through),
        };
        self.absence(place, before_log).is_some_and(|absence| absence.through() >= height)
    }

    /// What the searches have shown of each payment. Nothing must have been sent.
    pub fn fates(&self) -> Vec<Fate> {
        let before_log = if let Past::Whole(through) = self.past { Some(through) } else { None };
        let fate =
            |(place, paid): (usize, &Option<Paid>)| match (paid, self.absence(place, before_log)) {
                (Some(Paid::Now(record) | Paid::Before(record)), _) => Fate::Made(*record),
                (Some(Paid::Conflict(record)), _) => Fate::Taken(*record),
                (Some(Paid::Refused(Error::TooOld)), Some(absence)) => Fate::TooOld(absence),
                (Some(Paid::Refused(cause)), _) => Fate::Hidden(cause.clone()),
                (None, Some(absence)) => Fate::Unpaid(absence),
                (None, None) => Fate::Unshown,
            };
        self.results.iter().enumerate().map(fate).collect()
    }

    /// Forgets the results that `is_void` picks.
    pub fn reopen(&mut self, is_void: impl Fn(&Paid) -> bool) {
        self.results.iter_mut().for_each(|paid| drop(paid.take_if(|it| is_void(it))));
    }

    /// The references of the payments that have no outcome.
    pub fn open_references(&self) -> impl Iterator<Item = Reference> {
        self.open_places().map(|place| self.payments[place].reference())
    }

    pub fn note_sending(&mut self, place: usize, last_valid: Height) {
        self.was_sent[place] = true;
        self.sent_until.insert(last_valid);
    }

    /// If the verified `header` is among blocks that were heard of `before` this run sent anything, no
    /// outcome up to there is its own.
    pub fn note_if_among(&mut self, before: &[Checkpoint], header: &Header) {
        if before.iter().any(|it| it.height == header.height && it.hash == header.hash()) {
            self.unsearched_through = self.unsearched_through.max(Some(header.height));
        }
    }

    /// A reference that has just been drawn needs no search.
    pub async fn skip_search(&mut self, through: Height) -> Result<Unused> {
        self.learn_state().await?;
        self.require_fit().await?;
        Ok(Unused { through })
    }

    /// As [`Self::search_all`], if `sieve` shows that the sender's earlier orders have no wanted
    /// reference.
    pub fn sift(&mut self, sieve: &Sieve) -> Option<Unused> {
        let through = self.state.as_ref()?.height.max(self.light.height());
        self.unsearched_through = Some(through);
        self.wanted.references().all(|it| !sieve.may_have(it)).then_some(Unused { through })
    }

    /// Searches all the account's orders through the verified `height`, or through the tip.
    pub async fn search_all(
        &mut self,
        height: Option<Height>,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<Unused> {
        let light = self.light;
        let since = self.search.since;
        let mut through = match height.filter(|height| since <= height.next()) {
            Some(height) => height,
            None => light.end_of_search(since).await?,
        };
        if self.state.is_none() {
            self.learn_state().await?;
        }
        if !self.is_fit {
            self.require_fit().await?;
        }
        if let Some(state) = &self.state {
            through = through.max(state.height);
            self.unsearched_through = Some(through);
        }
        let mut unused = Unused { through };
        let mut started = Instant::now();
        match self.search(Extent::Whole(self.wallet()), through, on_result).await {
            // Nothing is left to sign, so nothing need be shown to be unused.
            Err(error) if error.is_pruned() && self.are_all_logged(on_result).await => {
                return Ok(unused);
            }
            searched => searched?,
        }
        self.past = Past::Whole(through);
        self.end_below_floor(on_result).await?;
        // A first reading of a long statement can outlast the window, and is then continued.
        let longest = light.block_time().mul_f64(light.genesis().window_blocks as f64 / 4.0);
        let mut last_took = Duration::MAX;
        while started.elapsed() >= longest && started.elapsed() < last_took / 2 {
            (last_took, started) = (started.elapsed(), Instant::now());
            let to = light.end_of_search(Height::GENESIS).await?;
            unused = self.search_on(unused, to, on_result).await?;
        }
        Ok(unused)
    }

    /// Goes on through the verified height `to`.
    pub async fn search_on(
        &mut self,
        unused: Unused,
        to: Height,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<Unused> {
        if !self.is_logged(unused.through) {
            match self.search(Extent::Since(unused.through.next(), None), to, on_result).await {
                // A page of the statement also needs the block of the entry before it.
                Err(error) if error.is_pruned() => {
                    self.search(Extent::Whole(self.wallet()), to, on_result).await?;
                }
                searched => searched?,
            }
        }
        if self.state.is_none() || self.is_dated() {
            self.learn_state().await?;
            self.end_below_floor(on_result).await?;
        }
        let through = to.max(unused.through);
        if let Past::Whole(searched) = &mut self.past {
            *searched = through;
        }
        Ok(Unused { through })
    }

    /// Searches for payments that are signed already, through the verified height `to`. It does with
    /// less than [`Self::search_all`] if nodes have pruned and the caller says where their lives
    /// start. [`Self::is_unspent`] then says what it has proved.
    pub async fn search_signed(
        &mut self,
        to: Height,
        proof: Proof,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        self.learn_state().await?;
        self.past = self.search_signed_before_log(to, on_result).await?;
        self.look_up_logged(proof, on_result).await?;
        Box::pin(self.look_up_namesakes(on_result)).await
    }

    async fn search_signed_before_log(
        &mut self,
        to: Height,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<Past> {
        let Search { since, after, .. } = *self.search;
        match self.search(Extent::Whole(self.wallet()), to, on_result).await {
            Err(error) if error.is_pruned() && (since > Height::GENESIS || after.is_some()) => {}
            searched => return searched.map(|()| Past::Whole(to)),
        }
        self.judge_all(self.light.recorded_orders(self.sender, &self.wanted), on_result).await?;
        match self.search(Extent::Since(since, after), to, on_result).await {
            Err(error) if error.is_pruned() => Ok(Past::Unread),
            searched => searched.map(|()| Past::Lives(to)),
        }
    }

    /// Whether each payment has its outcome in the log.
    async fn are_all_logged(&mut self, on_result: &mut impl FnMut(usize, &Paid)) -> bool {
        self.look_up_logged(Proof::Unneeded, on_result).await.is_ok()
            && !self.results.contains(&None)
    }

    async fn search(
        &mut self,
        extent: Extent<'_>,
        to: Height,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        if let Some(mut compared) = self.compared.take() {
            let early = self.light.early_references_in(self.sender, extent).await;
            let mut used = early.inspect_err(|_| self.compared = Some(compared.clone()))?;
            // A run's own orders would otherwise have every text hashed again.
            let own = self.payments.iter().zip(&self.was_sent).filter(|(_, was_sent)| **was_sent);
            own.for_each(|(payment, _)| _ = used.remove(&payment.reference()));
            used.retain(|&reference| compared.insert(reference));
            self.want_columns_among(&used).await;
            self.compared = (to < self.light.end_of_early_orders()).then_some(compared);
        }
        let found =
            self.light.search(self.sender, self.state.as_ref(), &self.wanted, extent, to).await?;
        self.judge_all(found, on_result).await
    }

    /// A text has hundreds of spellings with the spaces of a column, so only those that are `used` are kept
    /// (journal/bugs/results-dropped-a-padding.md).
    async fn want_columns_among(&mut self, used: &HashSet<Reference>) {
        let (open, payments) = (Vec::from_iter(self.open_places()), self.payments);
        let mut found = Vec::new();
        for some in open.chunks(COLUMNS_AT_ONCE).take_while(|_| !used.is_empty()) {
            found.par_extend(some.par_iter().flat_map_iter(|&place| {
                let columns =
                    payments[place].name.text().into_iter().flat_map(|it| it.in_columns());
                columns.filter(|it| used.contains(it)).map(move |it| (it, place as u32))
            }));
            tokio::task::yield_now().await;
        }
        self.wanted.extend(found);
    }

    pub async fn judge_all(
        &mut self,
        mut found: Vec<Sent>,
        on_result: &mut impl FnMut(usize, &Paid),
    ) -> Result<()> {
        // In this order, look-ups among millions of references stay in the processor's cache.
        found.sort_unstable_by_key(|sent| sent.reference);
        let places = |sent: Sent| self.wanted.places(sent.reference).map(move |at| (at, sent));
        let mut found: Vec<_> = found.into_iter().flat_map(places).collect();
        found.sort_unstable_by_key(|&(place, sent)| (place, sent.record.height, sent.record.id));
        let claims = found.extract_if(.., |(place, sent)| {
            let is_own = sent.reference == self.payments[*place].reference();
            if is_own { self.is_claimed_by(*place, sent) } else { sent.is_claim(self.sender) }
        });
        let is_own =
            |(place, sent): &(usize, Sent)| sent.reference == self.payments[*place].reference();
        let claimed = Vec::from_iter(claims.filter(is_own).map(|it| it.0));
        // An id covers a long order's `after`, which all of one sender's share in a block.
        let (mut afters, mut kept_after) = (HashMap::new(), None);
        'payments: for outcomes in found.chunk_by(|one, next| one.0 == next.0) {
            let (place, mut judged) = (outcomes[0].0, Vec::new());
            for (_, sent @ Sent { record, .. }) in outcomes {
                let may_have_after = record.id.is_long() && !self.is_logged(record.height);
                let known = afters.get(&record.height).filter(|_| record.id.is_long());
                let mut paid = self.judge(place, sent, known.cloned().flatten());
                if may_have_after && matches!(paid, Paid::Conflict(_)) {
                    let is_own = |it: &Hash| {
                        !matches!(self.judge(place, sent, Some(Arc::new(*it))), Paid::Conflict(_))
                    };
                    let kept = || self.kept_afters(record.id.last_valid()).find(is_own);
                    kept_after = kept_after.filter(is_own).or_else(kept);
                    paid = self.judge(place, sent, kept_after.map(Arc::new));
                }
                // A record may lack a height, so only its own receipt shows a long order to differ.
                if may_have_after && matches!(paid, Paid::Conflict(_)) {
                    let receipt = self.light.receipt_of(record).await;
                    let after = match receipt.map_err(|it| used_by_long_order(it, place, sent)) {
                        Err(error) if self.is_shared => {
                            self.note(place, Paid::Refused(error), on_result);
                            continue 'payments;
                        }
                        receipt => receipt?.transfer.order.after().map(|after| Arc::new(*after)),
                    };
                    paid = self.judge(place, sent, after.clone());
                    afters.insert(record.height, after);
                }
                let payment = &self.payments[place];
                if let (Paid::Conflict(_), Action::Hold { .. }) = (&paid, &payment.action) {
                    paid = match self.light.receipt_of(record).await {
                        Ok(receipt) if payment.is_made_by(&receipt.transfer.order) => {
                            Paid::Before(*record)
                        }
                        Err(error) if record.outcome == Outcome::Held => Paid::Refused(error),
                        _ => paid,
                    };
                }
                let is_former = sent.reference != self.payments[place].reference();
                if is_former {
                    self.under_former.insert(place);
                    if payment.name.as_transaction().is_some() {
                        paid = Paid::Refused(Error::Respelt {
                            reference: sent.reference,
                            first: *record,
                        });
                    }
                }
                judged.push((paid, !is_former && self.is_logged(record.height)));
            }
            // A tie goes to the outcome with which the chain itself answers a repeat.
            let best =
                judged.into_iter().rev().max_by_key(|(paid, is_kept)| (paid.weight(), *is_kept));
            self.note(place, best.expect("it has one").0, on_result);
        }
        Box::pin(self.follow_claims(claimed, on_result)).await
    }

    /// The hashes that a long order with `last_valid` is known here to have followed.
    fn kept_afters(&self, last_valid: Height) -> impl Iterator<Item = Hash> {
        let drafted = self.search.after.map(|it| it.hash);
        let records = self.light.record_dirs(self.sender, self.wallet()).into_iter();
        drafted.into_iter().chain(records.flat_map(move |it| afters(&it, last_valid)))
    }

    /// Whether a transfer under one of this payment's references is the payment or another.
    pub fn judge(
        &self,
        place: usize,
        &Sent { reference, record }: &Sent,
        after: Option<Arc<Hash>>,
    ) -> Paid {
        let life = if record.id.is_long() { Life::Long } else { Life::Window };
        let life = after.map_or(life, Life::After);
        let mut forms = self.payments[place].forms(self.sender, record.id.last_valid());
        match forms.any(|own| Order { reference, life: life.clone(), ..own }.id() == record.id) {
            true => self.own(place, record),
            false => Paid::Conflict(record),
        }
    }

    /// The outcome `record` of the payment at `place`. A node answers a repeat with the first receipt,
    /// so this run made the payment only if that is of its own attempt.
    pub fn own(&self, place: usize, record: Record) -> Paid {
        let is_own = self.was_sent[place] && self.sent_until.contains(&record.id.last_valid());
        match is_own && self.unsearched_through.is_none_or(|height| height < record.height) {
            true => Paid::Now(record),
            false => Paid::Before(record),
        }
    }

    pub fn note(&mut self, place: usize, paid: Paid, on_result: &mut impl FnMut(usize, &Paid)) {
        let known = &mut self.results[place];
        if known.is_none() {
            on_result(place, &paid);
        }
        if known.as_ref().is_none_or(|known| known.weight() < paid.weight()) {
            *known = Some(paid);
        }
    }
}

/// Names the payment that cannot be told from a rival, if `error` says that its receipt is pruned.
fn used_by_long_order(mut error: Error, place: usize, sent: &Sent) -> Error {
    if let Error::Api { error: said, .. } = &mut error
        && said.code == ErrorCode::Pruned
    {
        said.message += &format!(
            ". The reference of payment {}, {}, has had an outcome, and only its receipt shows \
             whether that was this payment. Check that in your books, and leave it out",
            place + 1,
            sent.reference
        );
    }
    error
}

impl Paid {
    /// Of a reference's several outcomes, the one that counts most: money that moved must not be
    /// reported as unpaid.
    fn weight(&self) -> u8 {
        match self {
            Self::Now(record) | Self::Before(record) if !record.outcome.is_rejected() => 3,
            Self::Now(_) | Self::Before(_) => 2,
            Self::Conflict(_) => 1,
            Self::Refused(_) => 0,
        }
    }
}
