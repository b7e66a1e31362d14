//! Holds all that nodes sign, send, commit and store against the promises.
//!
//! It counts weights, splits signatures and keeps balances by itself, so that a bug in the product
//! cannot excuse itself.

mod acceptance;
mod certificate;
mod clearing;
mod conduct;
mod findings;
mod handover;
mod holders;
mod inclusion;
mod interbank;
mod lives;
mod money;
mod references;
mod schemes;
mod seats;
mod waste;
mod weights;

use std::collections::BTreeSet;
use std::sync::Arc;

use keyturn_chain::control::Control;
use keyturn_chain::{
    AccountId, Amount, Body, Certificate, Committee, Genesis, Header, Height, Schedule,
};
use keyturn_crypto::{Hash, Keys};
use keyturn_ledger::{MemoryIndex, State};
use keyturn_protocol::{Event, Tip};
use keyturn_storage::{ChainReader, MemoryChain, Proofs};

use self::conduct::Conduct;
pub(crate) use self::findings::require;
pub use self::findings::{Finding, Promise, Verdict};
use self::handover::Mandates;
pub use self::inclusion::{Accepted, Inclusion};
use self::lives::{check_lives, check_sent_records};
pub use self::money::Books;
use self::references::References;
pub use self::schemes::Worth;
pub use self::seats::{SeatBook, Signatory};
pub use self::weights::{is_quorum, is_under_a_third, weight_where};

/// What replicas have reported, summed over all of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    pub equivocations: u64,
    pub timeouts: u64,
    pub pulled_batches: u64,
    /// How often a node has found that a validator sends garbage.
    pub throttles: u64,
}

pub struct Judge {
    first_schedule: Schedule,
    /// The block of height `h` is at `h - 1`.
    blocks: Vec<(Header, Arc<Body>)>,
    /// The hash of height `h` is at `h`.
    hashes: Vec<Hash>,
    committees: Vec<Arc<Committee>>,
    /// A ledger that has only ever replayed committed blocks, with all their signatures checked.
    pub state: State,
    index: MemoryIndex,
    pub books: Books,
    pub seats: SeatBook,
    pub references: References,
    pub counts: Counts,
    /// How many signed messages the replicas have had verified.
    pub checks: usize,
    /// It is set while the conditions of P7 hold.
    pub inclusion: Option<Inclusion>,
    /// What the trial of a seed has shown.
    pub tried: Inclusion,
    mandates: Mandates,
    conduct: Conduct,
    waste: waste::Waste,
    forged_controls: BTreeSet<Hash>,
}

impl Counts {
    pub fn note(&mut self, event: &Event) {
        match event {
            Event::Equivocation(_) => self.equivocations += 1,
            Event::Skipped { timed_out: true, .. } => self.timeouts += 1,
            Event::Wasteful(_) => self.throttles += 1,
            Event::Pulled(batches) => self.pulled_batches += *batches as u64,
            _ => {}
        }
    }
}

impl Judge {
    /// `state` is that of `genesis`, whose accounts are `funds`.
    pub fn new(
        genesis: &Genesis,
        state: State,
        funds: impl Iterator<Item = (Keys, Amount)>,
    ) -> Self {
        let funds = Vec::from_iter(funds);
        Self {
            first_schedule: Schedule::new(genesis).expect("the setup makes a valid genesis"),
            blocks: Vec::new(),
            hashes: vec![genesis.hash()],
            committees: vec![Arc::new(genesis.committee())],
            state,
            index: MemoryIndex::default(),
            references: References::new(genesis, funds.iter().map(|(keys, _)| AccountId::of(keys))),
            books: Books::new(funds.into_iter(), genesis.window_blocks),
            seats: SeatBook::default(),
            counts: Counts::default(),
            checks: 0,
            inclusion: None,
            tried: Inclusion::default(),
            mandates: Mandates::new(genesis),
            conduct: Conduct::default(),
            waste: waste::Waste::default(),
            forged_controls: BTreeSet::new(),
        }
    }

    pub fn note_forged_control(&mut self, control: &Control) {
        self.forged_controls.insert(control.id());
    }

    /// The highest height that any node has committed.
    pub fn height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }

    /// The hash of each height from genesis on.
    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    /// The genesis hash, which every signature binds.
    pub fn network(&self) -> &Hash {
        &self.hashes[0]
    }

    pub fn block(&self, height: Height) -> Option<&(Header, Arc<Body>)> {
        self.blocks.get(height.0.checked_sub(1)? as usize)
    }

    /// The committee that the last cut-off has fixed, or made the candidate, or else the present one.
    pub fn coming(&self) -> &Arc<Committee> {
        let governance = self.state.governance();
        governance.candidate().unwrap_or(governance.upcoming())
    }

    /// The committee of the open height.
    pub fn committee(&self) -> &Arc<Committee> {
        self.committee_at(self.height().next())
    }

    pub fn committee_at(&self, height: Height) -> &Arc<Committee> {
        let begun = self.committees.iter().rfind(|committee| committee.first_height <= height);
        begun.expect("the first committee begins at genesis")
    }

    /// A node takes this block as committed.
    pub fn committed(
        &mut self,
        header: &Header,
        body: &Arc<Body>,
        certificate: Option<&Certificate>,
    ) -> Verdict {
        let (height, hash) = (header.height, header.hash());
        match certificate {
            Some(certificate) => self.check_certificate(certificate, height, hash),
            None => require!(
                self.block(height).is_some(),
                Agreement,
                "block {height} has no certificate"
            ),
        }?;
        self.enter(header, body)
    }

    /// As [`Self::committed`], for a caller that checks the block's evidence by itself.
    pub fn enter(&mut self, header: &Header, body: &Arc<Body>) -> Verdict {
        let (height, hash) = (header.height, header.hash());
        if let Some((_, known)) = self.block(height) {
            self.agrees(height, hash)?;
            return require!(is_copy_of(known, body), Replay, "block {height} has two bodies");
        }
        let follows = height == self.height().next() && self.hashes.last() == Some(&header.parent);
        require!(follows, Agreement, "block {height} does not follow the committed chain")?;
        self.blocks.push((header.clone(), body.clone()));
        self.hashes.push(hash);
        let forged = body.controls.iter().find(|(it, _)| self.forged_controls.contains(&it.id()));
        require!(forged.is_none(), Migration, "block {height} holds the forged {forged:?}")?;
        let signed = body.signed_transfers();
        require!(signed.is_some(), Replay, "the witnesses of block {height} do not fit it")?;
        let signed = signed.unwrap_or_default();
        signed.iter().try_for_each(|transfer| self.check_holders(height, transfer))?;
        check_lives(height, self.books.window_blocks, &signed)?;
        self.books.enter(&self.state, body, &signed)?;
        self.references.enter(&self.state, &self.books, body, &signed)?;
        let leader = self.state.leaders().of(header.round);
        self.replay(header, body)?;
        self.check_inclusion(leader)
    }

    fn replay(&mut self, header: &Header, body: &Arc<Body>) -> Verdict {
        let audited = self.state.prepare_audit(body.clone()).verify();
        let execution = self.index.audit(&self.state, header, audited).map_err(|mismatch| {
            let what = format!("a replay refuses block {}: {mismatch}", header.height);
            Finding::Violation(Promise::Replay, what)
        })?;
        self.index.add(header.height, &execution.logged);
        self.state.apply(execution);
        let (old, new) = (self.committee_at(header.height).clone(), self.state.committee().clone());
        self.mandates.enter(header, body, &old, &new, (self.state.governance(), &self.books))?;
        self.seats.enter(header.height, body)?;
        if self.first_schedule.epochs().is_last(header.height) {
            let has_accepted = self.mandates.accepted_from == Some(header.height.next());
            self.seats.end_epoch(&old, has_accepted.then_some(&new));
        }
        self.seats.agree_with(self.state.governance())?;
        if old != new {
            self.committees.push(new);
        }
        check_sent_records(&self.state, body)?;
        self.references.agree_with(&self.state)?;
        self.books.agree_with(&self.state)
    }

    pub fn agrees(&self, height: Height, hash: Hash) -> Verdict {
        let known = self.hashes.get(height.0 as usize);
        require!(known == Some(&hash), Agreement, "height {height} is both {hash} and {known:?}")
    }

    /// A node opens the height after `tip`.
    pub fn advanced(&self, tip: &Tip) -> Verdict {
        self.agrees(tip.height, tip.hash)?;
        let open = tip.height.next();
        let (its, right) = (tip.schedule.committee_at(open), self.committee_at(open));
        require!(its == right, Activation, "a node has committee {} at height {open}", its.number)
    }

    /// A disk holds this chain. It may end in blocks that its process did not live to announce.
    /// Returns the first of those, which the judge then knows.
    pub fn stored(&mut self, chain: &MemoryChain) -> Result<Option<(Header, Arc<Body>)>, Finding> {
        let height = self.height().next();
        let held = (chain.header(height), chain.body(height), chain.certificate(height));
        let (Ok(Some(header)), Ok(Some(body)), Ok(certificate)) = held else { return Ok(None) };
        let body = Arc::new(body);
        self.committed(&header, &body, certificate.as_ref())?;
        Ok(Some((header, body)))
    }

    /// Audits a disk from genesis, as a newcomer would: it must prove the one chain, and hold no
    /// other bodies.
    pub fn audit(&self, chain: &MemoryChain) -> Verdict {
        let refused = |error: String| Finding::Violation(Promise::Replay, error);
        let mut schedule = self.first_schedule.clone();
        for handover in chain.handovers(1) {
            let handover = handover.map_err(|error| refused(error.to_string()))?;
            schedule.hand_over(&handover).map_err(|error| refused(error.to_string()))?;
        }
        let tip = chain.extent().headers.min(self.height());
        for epoch in 0..=schedule.epochs().of(tip) {
            let run = chain.header_run(epoch).ok().flatten();
            let run = run.ok_or_else(|| refused(format!("a disk lacks epoch {epoch}")))?;
            let checked = run.verify(&schedule).map_err(|error| refused(error.to_string()))?;
            self.agrees(checked.last().height, checked.last().hash())?;
            self.check_certificate(&run.certificate, checked.last().height, checked.last().hash())?;
        }
        (1..=tip.0).map(Height).try_for_each(|height| {
            let held = chain.body(height).map_err(|error| refused(error.to_string()))?;
            let right = self.block(height).map(|(_, right)| &**right);
            let is_right =
                held.is_none_or(|held| right.is_some_and(|right| is_copy_of(right, &held)));
            require!(is_right, Durability, "a disk holds another body of block {height}")
        })
    }
}

/// Whether `copy` is the `right` body, with its signatures or with only their tree.
fn is_copy_of(right: &Body, copy: &Body) -> bool {
    let unsigned =
        |tree| Body { witnesses: keyturn_chain::Witnesses::Pruned(tree), ..right.clone() };
    right == copy || right.witnesses.tree().is_some_and(|tree| unsigned(tree) == *copy)
}
