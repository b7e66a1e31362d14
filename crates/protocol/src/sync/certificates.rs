//! Fetches, for an archive, the own certificates that the senders of bodies did not have.

use std::collections::BTreeMap;
use std::io;

use keyturn_chain::{Certificate, Height};

use super::Ask;
use super::peers::{Peers, Worth};
use crate::keeper::{Chain, Failure};

/// A peer has none for blocks that it synced itself, so several are asked, and then no more.
const TRIES: u8 = 8;
/// Beyond this many, the oldest are given up, which peers are the most likely to have pruned.
const MAX_LACKING: usize = 1 << 16;
const WINDOW: usize = 2;

/// The heights that lack one, each with the tries that are left.
#[derive(Debug, Default)]
pub(super) struct Certificates(BTreeMap<Height, u8>);

impl Certificates {
    pub fn note(&mut self, height: Height) {
        self.0.insert(height, TRIES);
        if self.0.len() > MAX_LACKING {
            self.0.pop_first();
        }
    }

    pub fn plan(&mut self, chain: &Chain, peers: &mut Peers) -> io::Result<()> {
        let newest: Vec<_> = self.0.keys().rev().take(WINDOW).copied().collect();
        for (height, ask) in newest.into_iter().map(|at| (at, Ask::Certificate { height: at })) {
            let tries = self.0.entry(height).or_default();
            if peers.is_pending(&ask) {
                continue;
            }
            // It may have come with its header.
            let is_held = *tries == TRIES && chain.storage.certificate(height)?.is_some();
            if is_held || *tries == 0 || !peers.anyone_suits(&ask, height) {
                self.0.remove(&height);
                peers.wake_by(peers.now());
            } else if peers.ask(ask, height) {
                *tries -= 1;
            }
        }
        Ok(())
    }

    pub fn on_certificate(
        &mut self,
        chain: &mut Chain,
        height: Height,
        certificate: Certificate,
    ) -> Result<Worth, Failure> {
        if !self.0.contains_key(&height) {
            return Ok(Worth::Stale);
        }
        chain.own_certificate(&chain.header(height)?, Some(certificate))?;
        self.0.remove(&height);
        Ok(Worth::Useful)
    }
}
