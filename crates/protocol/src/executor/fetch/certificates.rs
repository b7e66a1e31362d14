//! Fetches, for an archive, the own certificates that the senders of bodies did not have, and
//! those that a crash took.

use std::collections::BTreeMap;
use std::time::Duration;

use keyturn_chain::{Certificate, Height};
use keyturn_storage::Proofs;

use super::backfill::Backfill;
use super::peers::{Peers, Worth};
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
/// How many heights are looked into at the top of a gap.
const GAP_BLOCKS: u64 = 256;
/// The pause before peers are asked again for one that none of those asked had.
const RETRY: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Certificates {
    /// The heights that may lack one, each with the peers that were asked for it.
    tries: BTreeMap<Height, Vec<Peer>>,
    /// The top of the gap that was last looked into, and when.
    last_gap: Option<(Height, Duration)>,
}

impl Certificates {
    pub fn note(&mut self, height: Height) {
        self.tries.insert(height, Vec::new());
        if self.tries.len() > MAX_LACKING {
            self.tries.pop_first();
        }
    }

    /// Notes the highest gap, unless its certificates will come with their bodies.
    fn note_gap(&mut self, chain: &Chain, backfill: &Backfill, peers: &Peers) {
        let Some(top) = chain.storage.certificate_gap() else { return };
        let lowest = match self.last_gap.filter(|&(last, _)| last == top) {
            Some((_, since)) if peers.now() < since + RETRY => return,
            Some(_) => top,
            None => top.back(GAP_BLOCKS - 1),
        };
        if !backfill.wants(top) && peers.anyone_suits(&Ask::Certificate { height: top }, top) {
            let lowest = lowest.max(chain.storage.headers_from()).max(Height(1));
            let heights = (lowest.0..=top.0).map(Height).filter(|it| !backfill.wants(*it));
            heights.for_each(|height| self.note(height));
            self.last_gap = Some((top, peers.now()));
        }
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
