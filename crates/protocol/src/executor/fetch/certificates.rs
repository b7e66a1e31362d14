//! Fetches, for an archive, the own certificates that the senders of bodies did not have, and
//! those that a crash took.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyturn_chain::{Certificate, Height};
use keyturn_storage::{Proofs, without};
use rangemap::RangeSet;

use super::backfill::Backfill;
use super::peers::{Peers, Source, Worth};
use super::stocks;
use crate::Peer;
use crate::executor::{Chain, Failure};
use crate::sync::Ask;

/// How many peers are asked for a certificate before a pause. A peer has no certificates of the
/// blocks that it synced itself.
const TRIES: usize = 8;
/// The most missing certificates that are sought. The oldest are given up first, since peers are
/// the most likely to have pruned those.
const MAX_LACKING: usize = 1 << 16;
const WINDOW: usize = 2;
/// How many missing heights are taken up at a time.
const GAP_BLOCKS: u64 = 256;
/// The pause before peers are asked again for one that none of those asked had. It is that much
/// longer for each [`GAP_BLOCKS`] of those, up to the most.
const RETRY: Duration = Duration::from_secs(5);
const MAX_RETRY: Duration = Duration::from_secs(3600);

#[derive(Debug, Default)]
pub(super) struct Certificates {
    /// The heights that may lack one, each with the peers that were asked for it.
    tries: BTreeMap<Height, Vec<Peer>>,
    /// The missing heights that have been taken up in this pass, and when the last were.
    sought: RangeSet<u64>,
    sought_at: Duration,
    /// The peers that were linked when the pass began.
    sought_among: BTreeSet<Peer>,
}

impl Certificates {
    pub fn note(&mut self, height: Height) {
        self.tries.insert(height, Vec::new());
        if self.tries.len() > MAX_LACKING {
            self.tries.pop_first();
        }
    }

    /// Notes the highest missing ones that this pass has not sought, unless they will come with
    /// their bodies. A pass goes down through all gaps. The next waits for a pause, or a new peer.
    fn note_gap(&mut self, chain: &Chain, backfill: &Backfill, peers: &mut Peers) {
        let missing = chain.storage.missing_certificates();
        // A guest that linked while it was loading has claimed no block, and only an answer corrects that.
        let is_unknown = |(peer, it): (Peer, &Source)| {
            matches!(peer, Peer::Guest(_)) && it.claim == Height::GENESIS
        };
        if !missing.is_empty() && peers.sources().any(is_unknown) {
            stocks::refresh(peers);
        }
        self.sought = &self.sought & &missing;
        let next = |sought: &RangeSet<u64>| {
            let unsought = without(missing.clone(), sought.iter().chain([&backfill.heights()]));
            let run = unsought.last()?;
            let height = Height(run.end - 1);
            let heights = run.start.max(run.end.saturating_sub(GAP_BLOCKS))..run.end;
            peers.anyone_suits(&Ask::Certificate { height }, height).then_some(heights)
        };
        let mut heights = next(&self.sought);
        if heights.is_none() && !self.sought.is_empty() && self.is_pass_due(peers) {
            self.sought.clear();
            heights = next(&self.sought);
        }
        let Some(heights) = heights else { return };
        if self.sought.is_empty() {
            self.sought_among = peers.sources().map(|(peer, _)| peer).collect();
        }
        heights.clone().for_each(|height| self.note(Height(height)));
        self.sought.insert(heights);
        self.sought_at = peers.now();
    }

    fn is_pass_due(&self, peers: &Peers) -> bool {
        let lots =
            self.sought.iter().map(|run| run.end - run.start).sum::<u64>().div_ceil(GAP_BLOCKS);
        let pause = MAX_RETRY.min(RETRY * u32::try_from(lots).unwrap_or(u32::MAX));
        peers.now() >= self.sought_at + pause
            || peers.sources().any(|(peer, _)| !self.sought_among.contains(&peer))
    }

    pub fn plan(&mut self, chain: &Chain, backfill: &Backfill, peers: &mut Peers) {
        if self.tries.is_empty() {
            self.note_gap(chain, backfill, peers);
        }
        let newest: Vec<_> = self.tries.keys().rev().take(WINDOW).copied().collect();
        for (height, ask) in newest.into_iter().map(|at| (at, Ask::Certificate { height: at })) {
            let asked = self.tries.entry(height).or_default();
            if peers.is_pending(&ask) {
                continue;
            }
            // The certificate may have come with its header meanwhile.
            let is_held =
                asked.is_empty() && !matches!(chain.storage.certificate(height), Ok(None));
            let is_new = |peer| !asked.contains(&peer);
            let has_hope = peers.sources().any(|(peer, it)| is_new(peer) && it.suits(&ask, height));
            if is_held || asked.len() == TRIES || !has_hope {
                self.tries.remove(&height);
                peers.wake_by(peers.now());
            } else if let Some(peer) = peers.ask_among(ask, height, is_new) {
                asked.push(peer);
            }
        }
    }

    pub fn on_certificate(
        &mut self,
        chain: &mut Chain,
        height: Height,
        certificate: Certificate,
    ) -> Result<Worth, Failure> {
        if !self.tries.contains_key(&height) || height < chain.storage.headers_from() {
            return Ok(Worth::Stale);
        }
        chain.own_certificate(&chain.header(height)?, Some(certificate))?;
        self.tries.remove(&height);
        Ok(Worth::Useful)
    }
}
