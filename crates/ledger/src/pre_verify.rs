//! Signature checks of transfers, ahead of their execution.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keyturn_chain::Transfer;
use keyturn_crypto::Hash;

use crate::clear::{Cleared, MemberHashes, Stretch};
use crate::gate::{Gated, Sender};
use crate::lookup::Used;
use crate::settle::Row;
use crate::verify::{Verdict, Verifier};
use crate::{Answer, Batch, Query, State, cost, parallel};

/// A batch with verdicts on none, some or all of its transfers. Execution checks the rest, so its
/// result never depends on whether, or at which height, a batch was pre-verified.
#[derive(Debug, Clone)]
pub struct PreVerified {
    batch: Arc<Batch>,
    stretches: Arc<[Stretch]>,
    /// One for each transfer, once any was looked at.
    known: Arc<Vec<Known>>,
    answer: Option<Answer>,
    /// How many of its first transfers were looked at since [`Self::reopen`].
    seen: usize,
    /// The root of the state that looked at them, if one state looked at all.
    seen_by: Option<Hash>,
    cost_left: Duration,
    waste: Duration,
    useful: Duration,
    /// The positions of those so far that their senders' keys have not signed.
    badly_signed: Vec<usize>,
}

#[derive(Debug, Clone, Default)]
struct Known {
    verdict: Option<Verdict>,
    /// By the last state that has looked at it.
    cleared: Option<Cleared>,
}

/// A stretch of a batch that the state has looked at, within a block.
pub(crate) struct Prepared<'a> {
    batch: &'a Batch,
    stretch: &'a Stretch,
    known: &'a [Known],
    /// Those of its members among all the block's.
    pub places: Range<usize>,
}

impl<'a> Prepared<'a> {
    /// The stretches of a block's `batches`.
    pub fn all_of(batches: &'a [PreVerified]) -> Vec<Self> {
        let mut end = 0;
        let each = batches.iter().flat_map(|it| it.stretches.iter().map(move |one| (it, one)));
        let prepared = |(PreVerified { batch, known, .. }, stretch): (&'a _, &'a Stretch)| {
            end += stretch.members;
            let (known, places) = (&known[stretch.positions.clone()], end - stretch.members..end);
            Self { batch, stretch, known, places }
        };
        each.map(prepared).collect()
    }

    pub fn transfers(&self) -> &'a [Transfer] {
        &self.batch.transfers[self.stretch.positions.clone()]
    }

    /// `None` if all its transfers are dropped.
    pub fn hashes(&self) -> Option<&'a MemberHashes> {
        let is_needed = self.known.iter().any(|it| it.cleared.is_some());
        is_needed.then(|| self.stretch.hashes(&self.batch.transfers))
    }

    /// For each transfer, the leaf of its witness if no member is dropped, where a verdict has that.
    pub fn witness_leaves(&self) -> impl Iterator<Item = Option<Hash>> {
        self.known.iter().map(|it| it.verdict.as_ref()?.witness)
    }

    pub fn row(&self, state: &State) -> Row<'a> {
        let Some(MemberHashes { gists, .. }) = self.hashes() else { return Row::EMPTY };
        let each = self.transfers().iter().zip(self.known);
        let orders = each.map(|(transfer, known)| (&transfer.order, known.cleared.as_ref()));
        state.row(self.places.start, orders, gists)
    }
}

impl PreVerified {
    fn new(batch: Arc<Batch>, stretches: Arc<[Stretch]>) -> Self {
        Self {
            stretches,
            known: Arc::default(),
            answer: None,
            seen: 0,
            seen_by: None,
            cost_left: batch.cost(),
            waste: batch.controls.iter().map(cost::of_control).sum(),
            useful: Duration::ZERO,
            badly_signed: Vec::new(),
            batch,
        }
    }

    pub fn batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    /// The positions of the transfers that are still to be looked at.
    pub fn unseen(&self) -> Range<usize> {
        self.seen..self.batch.transfers.len()
    }

    /// The [cost](cost::of_transfer) of the transfers that are still to be looked at.
    pub fn cost_left(&self) -> Duration {
        self.cost_left
    }

    /// What the batch costs beyond that of valid transfers: its control messages, and those
    /// transfers so far that a block would drop. It is the same on every node with this state.
    pub fn waste(&self) -> Duration {
        self.waste
    }

    /// The [cost](cost::of_transfer) of those transfers so far that would get an outcome.
    pub fn useful(&self) -> Duration {
        self.useful
    }

    /// The transfers so far that their senders' keys have not signed.
    pub fn badly_signed(&self) -> impl ExactSizeIterator<Item = &Transfer> {
        self.badly_signed.iter().map(|&position| &self.batch.transfers[position])
    }

    /// Starts again for a new state, in which senders may have other keys. Verdicts that still
    /// stand are not reached twice.
    pub fn reopen(&mut self) {
        let fresh = Self::new(self.batch.clone(), self.stretches.clone());
        *self = Self { known: self.known.clone(), answer: self.answer.take(), ..fresh };
    }

    /// What the index of the log must answer before `state` can execute the batch.
    pub fn query(&self, state: &State) -> Option<Query> {
        let asking = if self.batch.lasting() > 0 { &self.batch.transfers[..] } else { &[] };
        let mut query = state.open_query(asking, self.answer.as_ref())?;
        query.batch = Some(self.batch.hash());
        Some(query)
    }

    /// If the answer shows new repeats, the batch is [reopened](Self::reopen).
    ///
    /// # Panics
    /// Unless `answer` is to a [query](Self::query) about this batch.
    pub fn take_answer(&mut self, answer: Answer) {
        assert_eq!(answer.batch, Some(self.batch.hash()), "an answer is about one batch");
        if answer.used != self.used() {
            self.reopen();
        }
        self.answer = Some(answer);
    }

    fn used(&self) -> Used {
        Used::of(self.answer.as_ref())
    }

    /// The first of `positions`, until their transfers have used up `budget`.
    fn first_of(&self, positions: Range<usize>, budget: &mut Duration) -> Range<usize> {
        let fits = |transfer: &&Transfer| {
            let left = budget.saturating_sub(cost::of_transfer(transfer));
            !std::mem::replace(budget, left).is_zero()
        };
        let start = positions.start;
        start..start + self.batch.transfers[positions].iter().take_while(fits).count()
    }

    /// Whether the transfer at `position` has a verdict under `sender`'s keys.
    fn knows(&self, position: usize, sender: &Sender) -> bool {
        let verdict = self.known.get(position).and_then(|it| it.verdict.as_ref());
        verdict.is_some_and(|verdict| verdict.stands_for(sender))
    }

    /// Keeps the new verdicts on the transfers from `first` on. They stand in any state.
    fn learn(&mut self, first: usize, fresh: impl Iterator<Item = Option<Verdict>>) {
        let known = Arc::make_mut(&mut self.known);
        known.resize_with(self.batch.transfers.len(), Known::default);
        for (fresh, known) in fresh.zip(&mut known[first..]).filter(|(it, _)| it.is_some()) {
            known.verdict = fresh;
        }
    }

    /// Counts the next transfers as looked at, with what the gate of `state`, whose root is `root`, made of each.
    fn count(&mut self, (state, root): (&State, Hash), gated: &[Gated]) {
        self.seen_by = (self.seen == 0 || self.seen_by == Some(root)).then_some(root);
        let known = &mut Arc::make_mut(&mut self.known)[self.seen..];
        for (gated, Known { verdict, cleared }) in gated.iter().zip(known) {
            let transfer = &self.batch.transfers[self.seen];
            let cost = cost::of_transfer(transfer);
            if gated.sender.is_err() {
                self.waste += cost::of_dropping(transfer);
            } else if verdict.as_ref().is_some_and(|verdict| verdict.signed.is_err()) {
                self.waste += cost::of_forgery(transfer);
                self.badly_signed.push(self.seen);
            } else {
                self.useful += cost;
            }
            *cleared = state.clear(gated, verdict.as_ref().and_then(Verdict::proved_if_signed));
            self.cost_left -= cost;
            self.seen += 1;
        }
    }
}

/// Signatures that wait to be verified. That needs no state, so any thread may do it.
#[derive(Debug)]
pub struct Verifying {
    verifier: Arc<Verifier>,
    /// That of the state whose gate they have passed.
    root: Hash,
    parts: Vec<Part>,
    /// For each transfer of each part: what the gate made of it, and whether it still needs a verdict.
    gated: Vec<Gated>,
    is_unknown: Vec<bool>,
}

/// Some transfers of a batch.
#[derive(Debug)]
struct Part {
    batch: Arc<Batch>,
    stretches: Arc<[Stretch]>,
    positions: Range<usize>,
    /// The repeats that the index had shown by then.
    used: Used,
}

/// What a [`Verifying`] has found, for [`State::take_verdicts`].
#[derive(Debug)]
pub struct Verdicts(Verifying, Vec<Option<Verdict>>);

impl Verifying {
    /// Whether every signature has a verdict already, so that [`Self::run`] takes no time.
    pub fn is_known(&self) -> bool {
        !self.is_unknown.contains(&true)
    }

    /// Shares the work among rayon's threads, if it is much.
    pub fn run(self) -> Verdicts {
        let verdicts = self.verifier.verify(transfers_of(&self.parts).zip(self.unknown()));
        let signed = self.signed_stretches(&verdicts);
        let members = signed.iter().map(|(stretch, _)| stretch.members).sum();
        parallel::for_each(members, signed, |(stretch, all)| _ = stretch.hashes(all));
        Verdicts(self, verdicts)
    }

    /// Does all the work on the calling thread.
    pub fn run_here(self) -> Verdicts {
        let verdicts = self.verifier.verify_here(transfers_of(&self.parts).zip(self.unknown()));
        self.signed_stretches(&verdicts).into_iter().for_each(|(it, all)| _ = it.hashes(all));
        Verdicts(self, verdicts)
    }

    /// The stretches in which `verdicts` find a valid signature, each with all transfers of its batch.
    /// Their hashes are made now, so that no vote waits for that.
    fn signed_stretches(&self, mut verdicts: &[Option<Verdict>]) -> Vec<(&Stretch, &[Transfer])> {
        let mut signed = Vec::<(&Stretch, &[Transfer])>::new();
        for Part { batch, stretches, positions, .. } in &self.parts {
            let own = verdicts.split_off(..positions.len()).expect("each has a place");
            let mut next = 0;
            for (at, verdict) in positions.clone().zip(own) {
                if at >= next && verdict.as_ref().is_some_and(|it| it.signed.is_ok()) {
                    let stretch =
                        &stretches[stretches.partition_point(|it| it.positions.end <= at)];
                    signed.push((stretch, &batch.transfers));
                    next = stretch.positions.end;
                }
            }
        }
        signed
    }

    /// The [cost](cost::of_transfer) of its transfers.
    pub fn cost(&self) -> Duration {
        transfers_of(&self.parts).map(cost::of_transfer).sum()
    }

    /// Calls every signature valid, with no check.
    pub(crate) fn trust(self) -> Verdicts {
        let verdicts = self.unknown().map(|sender| Some(Verdict::valid(sender?, None))).collect();
        Verdicts(self, verdicts)
    }

    /// The hash of each batch that they are of, with the positions of their transfers.
    pub fn parts(&self) -> impl Iterator<Item = (Hash, Range<usize>)> {
        self.parts.iter().map(|part| (part.batch.hash(), part.positions.clone()))
    }

    /// The sender of each transfer, if that needs a verdict.
    fn unknown(&self) -> impl Iterator<Item = Option<&Sender>> {
        let each = self.gated.iter().zip(&self.is_unknown);
        each.map(|(it, is_unknown)| it.sender.as_ref().ok().filter(|_| *is_unknown))
    }
}

fn transfers_of(parts: &[Part]) -> impl Iterator<Item = &Transfer> {
    parts.iter().flat_map(|part| &part.batch.transfers[part.positions.clone()])
}

impl From<Arc<Batch>> for PreVerified {
    fn from(batch: Arc<Batch>) -> Self {
        let stretches = Stretch::all_of(&batch.transfers).into();
        Self::new(batch, stretches)
    }
}

impl State {
    /// Verifies all the transfers of `batches`.
    pub fn pre_verify(&self, batches: &[Arc<Batch>]) -> Vec<PreVerified> {
        let mut all: Vec<PreVerified> = batches.iter().map(|batch| batch.clone().into()).collect();
        self.pre_verify_next(all.iter_mut(), Duration::MAX);
        all
    }

    /// `batches` with all their transfers looked at by this very state, as execution needs them.
    pub(crate) fn finish_pre_verifying(
        &self,
        batches: &[PreVerified],
        judge: fn(Verifying) -> Verdicts,
    ) -> Vec<PreVerified> {
        let (mut batches, root) = (batches.to_vec(), Some(self.root()));
        batches.iter_mut().filter(|batch| batch.seen_by != root).for_each(PreVerified::reopen);
        self.judge_next(&mut batches, Duration::MAX, judge);
        batches
    }

    /// Verifies the next transfers of `batches`, in order, until they have used up `budget`. They
    /// are verified together: the more at once, the cheaper each.
    pub fn pre_verify_next<'a>(
        &self,
        batches: impl IntoIterator<Item = &'a mut PreVerified>,
        budget: Duration,
    ) {
        self.judge_next(batches, budget, Verifying::run);
    }

    fn judge_next<'a>(
        &self,
        batches: impl IntoIterator<Item = &'a mut PreVerified>,
        budget: Duration,
        judge: fn(Verifying) -> Verdicts,
    ) {
        let mut batches = Vec::from_iter(batches);
        batches.retain(|it| it.seen < it.batch.transfers.len());
        let unseen = batches.iter().map(|it| (&**it, it.unseen()));
        if let Some(verifying) = self.start_verifying(unseen, budget) {
            self.take_verdicts(judge(verifying), batches.into_iter().map(Some));
        }
    }

    /// Has the transfers at the given positions of `batches` pass the gate, in order, until they have
    /// used up `budget`.
    pub fn start_verifying<'a>(
        &self,
        batches: impl IntoIterator<Item = (&'a PreVerified, Range<usize>)>,
        mut budget: Duration,
    ) -> Option<Verifying> {
        let taken =
            batches.into_iter().map(|(batch, all)| (batch, batch.first_of(all, &mut budget)));
        let taken = Vec::from_iter(taken.filter(|(_, positions)| !positions.is_empty()));
        let parts = Vec::from_iter(taken.iter().map(|(it, positions)| Part {
            batch: it.batch.clone(),
            stretches: it.stretches.clone(),
            positions: positions.clone(),
            used: it.used(),
        }));
        let places = taken.iter().flat_map(|(batch, all)| all.clone().map(move |at| (*batch, at)));
        let offers = Vec::from_iter(places.clone().map(|(it, at)| {
            (&it.batch.transfers[at], it.known.get(at).and_then(|it| it.cleared.as_ref()))
        }));
        let mut gated = self.gate_offers(&offers);
        let mut rest = &mut gated[..];
        for Part { batch, positions, used, .. } in &parts {
            let own = rest.split_off_mut(..positions.len()).expect("each transfer was gated");
            used.mark(&batch.transfers[positions.clone()], own);
        }
        let is_unknown = places.zip(&gated).map(|((batch, at), gated)| {
            gated.sender.as_ref().is_ok_and(|sender| !batch.knows(at, sender))
        });
        let (verifier, root, is_unknown) =
            (self.verifier.clone(), self.root(), is_unknown.collect());
        (!parts.is_empty()).then_some(Verifying { verifier, root, parts, gated, is_unknown })
    }

    /// Gives the verdicts to their `batches`, which come in the order of [`Verdicts::batches`]. If the
    /// state has moved on meanwhile, repeats were found, or earlier transfers are still to be looked at,
    /// their transfers will pass the gate anew.
    pub fn take_verdicts<'a>(
        &self,
        Verdicts(Verifying { root, parts, gated, .. }, verdicts): Verdicts,
        batches: impl Iterator<Item = Option<&'a mut PreVerified>>,
    ) {
        let (mut verdicts, mut gated) = (verdicts.into_iter(), &gated[..]);
        let is_current = root == self.root();
        for (Part { positions, used, .. }, known) in parts.iter().zip(batches) {
            let own = gated.split_off(..positions.len()).expect("each transfer was gated");
            let fresh = verdicts.by_ref().take(positions.len());
            let Some(known) = known else {
                fresh.for_each(drop);
                continue;
            };
            known.learn(positions.start, fresh);
            if is_current && known.seen == positions.start && known.used() == *used {
                known.count((self, root), own);
            }
        }
    }
}

impl Verdicts {
    /// The hashes of the batches that they are on.
    pub fn batches(&self) -> impl Iterator<Item = Hash> {
        self.0.parts().map(|(batch, _)| batch)
    }
}
