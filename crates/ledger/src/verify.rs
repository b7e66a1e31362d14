//! Verifies transfers' signatures, each once a node.

use std::sync::{Mutex, MutexGuard, PoisonError};

use hashbrown::HashMap;
use keyturn_chain::{Action, Rekeying, Transfer};
use keyturn_crypto::{Checks, Domain, Hash, SignatureError};

use crate::accounts::AccountKeys;
use crate::gate::Sender;
use crate::parallel;
use crate::references::Held;

/// Larger runs are hardly faster, and one bad signature makes its whole run be checked twice.
const TRANSFERS_A_RUN: usize = 8192;
/// A node remembers the last this many transfers that it admitted, or up to twice as many. They
/// return in a batch within a few blocks.
const REMEMBERED: usize = 32_768;

/// What a transfer's signatures are worth under `keys`. It says nothing of the state, so it stands
/// wherever those are the keys that must have signed.
#[derive(Debug, Clone)]
pub(crate) struct Verdict {
    pub keys: AccountKeys,
    pub signed: Result<(), SignatureError>,
    /// Whether the new keys' proof is valid, if the transfer has one.
    pub proved: bool,
    /// The leaf of its witness, for the usual case that no member is dropped. Only
    /// [pre-verifying](crate::State::pre_verify) sets it, where the time is not on a block's
    /// critical path.
    pub witness: Option<Hash>,
}

impl Verdict {
    /// Whether `sender` has the keys that it is about.
    #[inline]
    pub fn stands_for(&self, sender: &Sender) -> bool {
        self.keys == sender.keys
    }

    /// As [`Judged::proved`](crate::clear::Judged::proved).
    #[inline]
    pub fn proved_if_signed(&self) -> Option<bool> {
        self.signed.ok().map(|()| self.proved)
    }
}

/// A transfer to verify, or with no sender one to pass over.
pub(crate) type Job<'a, 's> = (&'a Transfer, Option<&'s Sender>);

/// Admission, forwarded bundles, batches and execution share one, which remembers what the first
/// two have found valid.
#[derive(Debug)]
pub(crate) struct Verifier {
    network: Hash,
    new_checks: for<'a> fn(&'a ()) -> Checks<'a>,
    admitted: Mutex<Admitted>,
}

/// The [`seal`] of each valid transfer, by its sender and first reference. That key makes a miss
/// cheap, as most look-ups are: other nodes have admitted most of a block.
#[derive(Debug, Default)]
struct Admitted {
    newer: HashMap<Held, Hash>,
    older: HashMap<Held, Hash>,
}

impl Admitted {
    fn get(&self, held: &Held) -> Option<Hash> {
        self.newer.get(held).or_else(|| self.older.get(held)).copied()
    }

    fn insert(&mut self, held: Held, seal: Hash) {
        if self.newer.len() == REMEMBERED {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(held, seal);
    }
}

fn held(transfer: &Transfer, sender: &Sender) -> Held {
    Held { sender: sender.number, reference: transfer.order.reference }
}

/// A hash of all that a verdict rests on.
fn seals<'a, 's>(each: impl Iterator<Item = (&'a Transfer, &'s Sender)>) -> Vec<Hash> {
    let each = each.map(|(transfer, sender)| (sender.keys.identity(), transfer));
    Hash::of_each(Domain::new("keyturn/1/verified"), each)
}

impl Verifier {
    /// It uses the process's accelerator, if there is one.
    pub fn for_node(network: Hash) -> Self {
        Self { network, new_checks: |()| Checks::accelerated(), admitted: Mutex::default() }
    }

    /// It uses only the stable libraries.
    pub fn for_audit(network: Hash) -> Self {
        Self { new_checks: |()| Checks::default(), ..Self::for_node(network) }
    }

    /// A verdict for each transfer that comes with a sender.
    pub fn verify<'a, 's>(&self, jobs: impl Iterator<Item = Job<'a, 's>>) -> Vec<Option<Verdict>> {
        let mut jobs: Vec<_> = jobs.collect();
        let copies = take_copies(&mut jobs);
        let run_len = parallel::even_chunks(jobs.len(), TRANSFERS_A_RUN);
        let mut verdicts = parallel::flat_map(&jobs, run_len, |run| self.verify_run(run));
        copies.into_iter().for_each(|(copy, first)| verdicts[copy] = verdicts[first].clone());
        verdicts
    }

    /// As [`Self::verify`], for transfers that this node will soon see again in a batch.
    pub fn verify_and_remember<'a, 's>(
        &self,
        jobs: impl Iterator<Item = Job<'a, 's>> + Clone,
    ) -> Vec<Option<Verdict>> {
        let verdicts = self.verify(jobs.clone());
        let valid = jobs.zip(&verdicts).filter_map(|((transfer, sender), verdict)| {
            verdict.as_ref().filter(|verdict| verdict.signed.is_ok() && verdict.proved)?;
            Some((transfer, sender?))
        });
        let (seals, mut admitted) = (seals(valid.clone()), self.admitted());
        for ((transfer, sender), seal) in valid.zip(seals) {
            admitted.insert(held(transfer, sender), seal);
        }
        drop(admitted);
        verdicts
    }

    fn admitted(&self) -> MutexGuard<'_, Admitted> {
        self.admitted.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether each was admitted with these very bytes and keys.
    fn recall(&self, each: &[(&Transfer, &Sender)]) -> Vec<bool> {
        let admitted = self.admitted();
        let found = each.iter().map(|(transfer, sender)| admitted.get(&held(transfer, sender)));
        let found: Vec<_> = found.collect();
        drop(admitted);
        let candidates = each.iter().zip(&found).filter_map(|(one, seal)| seal.map(|_| *one));
        let mut actual = seals(candidates).into_iter();
        found.into_iter().map(|seal| seal.is_some() && seal == actual.next()).collect()
    }

    fn verify_run(&self, jobs: &[Job<'_, '_>]) -> Vec<Option<Verdict>> {
        let each = jobs.iter().filter_map(|&(transfer, sender)| Some((transfer, sender?)));
        let each: Vec<_> = each.collect();
        let known = self.recall(&each);
        let unknown = each.iter().zip(&known).filter(|(_, is_known)| !**is_known);
        let unknown: Vec<_> =
            unknown.map(|((sent, sender), _)| (*sent, sender.keys.load())).collect();
        let mut checks = (self.new_checks)(&());
        for (Transfer { order, signatures }, keys) in &unknown {
            checks.push(keys.parts(), &self.network, order, signatures);
            if let Action::Rekey { keys, proof } = &order.action {
                let rekeying = Rekeying { account: order.sender, reference: order.reference, keys };
                checks.push(keys.parts(), &self.network, &rekeying, proof);
            }
        }
        let mut results = checks.run().into_iter();
        let mut next = || results.next().expect("one result for each queued check");
        let mut verdicts = each.iter().zip(known).map(|((sent, sender), is_known)| {
            let has_proof = matches!(sent.order.action, Action::Rekey { .. });
            let signed = if is_known { Ok(()) } else { next() };
            let proved = is_known || !has_proof || next().is_ok();
            Verdict { keys: sender.keys.clone(), signed, proved, witness: None }
        });
        jobs.iter().map(|(_, sender)| sender.and_then(|_| verdicts.next())).collect()
    }
}

/// Takes the sender from each transfer that an earlier one equals, and gives the places of both. A
/// storm of resends puts one transfer in many lanes.
fn take_copies(jobs: &mut [Job<'_, '_>]) -> Vec<(usize, usize)> {
    let (mut firsts, mut copies) = (HashMap::with_capacity(jobs.len()), Vec::new());
    for (at, (transfer, sender)) in jobs.iter_mut().enumerate() {
        let Some(key) = sender.map(|sender| held(transfer, sender)) else { continue };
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
