//! Verifies transfers' signatures, each once a node.

use std::sync::OnceLock;
use std::time::Duration;

use hashbrown::HashMap;
use keyturn_chain::{Action, Rekeying, Transfer, Witness, merkle};
use keyturn_crypto::{Checks, Hash, Scheme, SignatureError};
use rayon::ThreadPool;

use crate::accounts::{AccountKeys, Loaded};
use crate::gate::Sender;
use crate::remembered::{Remembered, Signed};
use crate::{cost, parallel};

/// Larger runs are hardly faster, and one bad signature makes its whole run be checked twice.
const TRANSFERS_A_RUN: usize = 8192;
/// The least work that is worth handing to another core.
const LEAST_SHARE: Duration = Duration::from_millis(2);

static POOL: OnceLock<ThreadPool> = OnceLock::new();

/// From now on, this process shares admission's checks of signatures among the threads of `pool`. A
/// pool takes new work only once it has begun all that it has, so in rayon's own, each step of a block's
/// execution would wait for them (journal/payment-cost.md). Only the first call counts.
pub fn verify_in(pool: ThreadPool) {
    POOL.get_or_init(|| pool);
}

/// What a transfer's signatures are worth under `keys`. It says nothing of the state, so it stands
/// wherever those are the keys that must have signed.
#[derive(Debug, Clone)]
pub(crate) struct Verdict {
    pub keys: AccountKeys,
    pub signed: Result<(), SignatureError>,
    /// Whether the new keys' proof is valid, if the transfer has one.
    pub proved: bool,
    /// The leaf of its witness, for the usual case that no member is dropped. An audit has none.
    pub witness: Option<Hash>,
}

impl Verdict {
    #[inline]
    pub fn valid(sender: &Sender, witness: Option<Hash>) -> Self {
        Self { keys: sender.keys.clone(), signed: Ok(()), proved: true, witness }
    }

    /// Whether `sender` has the keys that it is about.
    #[inline]
    pub fn stands_for(&self, sender: &Sender) -> bool {
        self.keys == sender.keys
    }

    /// As [`State::clear`](crate::State::clear) takes it.
    #[inline]
    pub fn proved_if_signed(&self) -> Option<bool> {
        self.signed.ok().map(|()| self.proved)
    }
}

/// A transfer to verify, or with no sender one to pass over.
pub(crate) type Job<'a, 's> = (&'a Transfer, Option<&'s Sender>);

/// Admission, forwarded bundles, batches and execution share one.
#[derive(Debug)]
pub(crate) struct Verifier {
    network: Hash,
    /// An audit has none, and uses only the stable libraries.
    remembered: Option<Remembered>,
}

impl Verifier {
    /// It uses the process's accelerator, if there is one.
    pub fn for_node(network: Hash) -> Self {
        Self { network, remembered: Some(Remembered::default()) }
    }

    pub fn for_audit(network: Hash) -> Self {
        Self { network, remembered: None }
    }

    /// A verdict for each transfer that comes with a sender. A node remembers those of post-quantum
    /// senders: a resend may bring a copy in another lane, and to verify that costs a hundred times
    /// what remembering does. An Ed25519 signature is too cheap for it to pay.
    ///
    /// Many thousand transfers are shared among rayon's threads.
    pub fn verify<'a, 's>(&self, jobs: impl Iterator<Item = Job<'a, 's>>) -> Vec<Option<Verdict>> {
        self.verify_all(jobs.collect(), |jobs| run_len(jobs, 1), has_long_keys)
    }

    /// As [`Self::verify`], but all on the calling thread.
    pub fn verify_here<'a, 's>(
        &self,
        jobs: impl Iterator<Item = Job<'a, 's>>,
    ) -> Vec<Option<Verdict>> {
        self.verify_all(jobs.collect(), |jobs| jobs.len(), has_long_keys)
    }

    /// As [`Self::verify`], for transfers that this node will soon see again in a batch. Even a few
    /// milliseconds of work are shared, among up to `cores` threads.
    pub fn verify_and_remember<'a, 's>(
        &self,
        jobs: impl Iterator<Item = Job<'a, 's>>,
        cores: usize,
    ) -> Vec<Option<Verdict>> {
        self.verify_all(jobs.collect(), |jobs| run_len(jobs, cores), |_| true)
    }

    fn verify_all(
        &self,
        mut jobs: Vec<Job<'_, '_>>,
        run_len: impl FnOnce(&[Job<'_, '_>]) -> usize,
        remembers: fn(&Sender) -> bool,
    ) -> Vec<Option<Verdict>> {
        let copies = take_copies(&mut jobs);
        let run_len = run_len(&jobs);
        let verify_run = |run: &[Job<'_, '_>]| {
            let each = run.iter().filter_map(|&(transfer, sender)| Some((transfer, sender?)));
            let mut verdicts = match &self.remembered {
                Some(remembered) => self.recall_or_check(each, remembered, remembers),
                None => self.check(each),
            }
            .into_iter();
            run.iter().map(|(_, sender)| sender.and_then(|_| verdicts.next())).collect()
        };
        let verify = || parallel::flat_map(&jobs, run_len, verify_run);
        let pool = POOL.get().filter(|_| jobs.len() > run_len);
        let mut verdicts = pool.map_or_else(verify, |pool| pool.install(verify));
        copies.into_iter().for_each(|(copy, first)| verdicts[copy] = verdicts[first].clone());
        verdicts
    }

    fn recall_or_check<'a>(
        &self,
        each: impl Iterator<Item = (&'a Transfer, &'a Sender)> + Clone,
        remembered: &Remembered,
        remembers: fn(&Sender) -> bool,
    ) -> Vec<Verdict> {
        let witnesses = merkle::leaves(each.clone().map(|(sent, _)| Witness::of(sent, Vec::new())));
        let signed = |((transfer, sender), witness)| Signed { transfer, sender, witness };
        let each: Vec<_> = each.zip(witnesses).map(signed).collect();
        let known = remembered.has_each(&each);
        let unknown = each.iter().zip(&known).filter(|(_, is_known)| !**is_known);
        let fresh = self.check(unknown.clone().map(|(it, _)| (it.transfer, it.sender)));
        remembered.add(unknown.zip(&fresh).filter_map(|((signed, _), verdict)| {
            (remembers(signed.sender) && verdict.proved_if_signed() == Some(true)).then_some(signed)
        }));
        let mut fresh = fresh.into_iter();
        let verdict = |(&Signed { sender, witness, .. }, is_known): (&Signed<'_>, bool)| {
            let witness = Some(witness);
            if is_known {
                return Verdict::valid(sender, witness);
            }
            Verdict { witness, ..fresh.next().expect("a verdict for each that was not known") }
        };
        each.iter().zip(known).map(verdict).collect()
    }

    fn check<'a>(&self, each: impl Iterator<Item = (&'a Transfer, &'a Sender)>) -> Vec<Verdict> {
        let each: Vec<_> = each
            .map(|(sent, sender)| (sent, sender, sender.keys.load_for(&sent.signatures)))
            .collect();
        let mut checks =
            if self.remembered.is_some() { Checks::accelerated() } else { Checks::default() };
        for (Transfer { order, signatures }, _, keys) in &each {
            match keys {
                Loaded::Ed25519(key) => {
                    let key = std::iter::once((Scheme::ED25519, key.as_slice()));
                    checks.push(key, &self.network, order, signatures);
                }
                Loaded::Whole(owner) => checks.push_owner(owner, &self.network, order, signatures),
            }
            if let Action::Rekey { keys, proof } = &order.action {
                let rekeying = Rekeying { account: order.sender, reference: order.reference, keys };
                match keys.sole() {
                    Some(keys) => checks.push(keys.parts(), &self.network, &rekeying, proof),
                    None => checks.push_owner(keys, &self.network, &rekeying, proof),
                }
            }
        }
        let mut results = checks.run().into_iter();
        let mut next = || results.next().expect("one result for each queued check");
        let verdict = |(sent, sender, _): &(&Transfer, &Sender, _)| {
            let has_proof = matches!(sent.order.action, Action::Rekey { .. });
            let (signed, proved) = (next(), !has_proof || next().is_ok());
            Verdict { keys: sender.keys.clone(), signed, proved, witness: None }
        };
        each.iter().map(verdict).collect()
    }
}

fn has_long_keys(sender: &Sender) -> bool {
    matches!(sender.keys, AccountKeys::Long(..))
}

/// How many of `jobs` to verify together. Ed25519 signatures are cheaper in long runs, so each core
/// gets one. Others gain nothing from company, and short runs let a core that is free take over
/// from one that another thread has interrupted.
fn run_len(jobs: &[Job<'_, '_>], cores: usize) -> usize {
    if cores == 1 {
        return parallel::even_chunks(jobs.len(), TRANSFERS_A_RUN);
    }
    let shares = |counts: fn(&Sender) -> bool| {
        let counted = jobs.iter().filter(|(_, sender)| sender.is_some_and(counts));
        let work: Duration = counted.map(|(transfer, _)| cost::of_transfer(transfer)).sum();
        work.div_duration_f64(LEAST_SHARE) as usize
    };
    let runs = shares(|_| true).clamp(1, cores).max(shares(has_long_keys));
    jobs.len().div_ceil(runs).min(TRANSFERS_A_RUN)
}

/// Takes the sender from each transfer that an earlier one equals, and gives the places of both. A
/// storm of resends puts one transfer in many lanes.
fn take_copies(jobs: &mut [Job<'_, '_>]) -> Vec<(usize, usize)> {
    let (mut firsts, mut copies) = (HashMap::with_capacity(jobs.len()), Vec::new());
    for (at, (transfer, sender)) in jobs.iter_mut().enumerate() {
        let Some(key) = sender.map(|sender| sender.first_held(transfer)) else { continue };
        // Some bytes of the signature tell most attempts at one payment apart.
        let start = transfer.signatures.0.first_chunk().map(|start| u64::from_le_bytes(*start));
        let &mut (first, original) = firsts.entry((key, start)).or_insert((at, *transfer));
        if first != at && original == *transfer {
            *sender = None;
            copies.push((at, first));
        }
    }
    copies
}
