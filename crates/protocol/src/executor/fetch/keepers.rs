//! Gets the word of a node's keepers, on which it prunes bodies and certificates (journal/keepers-word.md).
//!
//! A promise names only heights. So it counts once the same peer has also shown the seal of its last
//! epoch, and that is of this node's block. The mesh empties the promises of all other peers.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use keyturn_chain::{Certificate, Height};
use keyturn_storage::Stock;

use super::peers::Peers;
use crate::Peer;
use crate::executor::Chain;
use crate::sync::Ask;

/// One answer about a peer's stock leads to at most three promises. Those of two answers are kept.
const MAX_PROMISES: usize = 6;

/// What one linked peer has promised.
#[derive(Debug, Default)]
pub(super) struct Word {
    /// Each with the height whose seal it waits for.
    unnamed: VecDeque<(Height, Promise)>,
    /// The bodies that it has promised of this node's history, and when it was asked for them.
    bodies: VecDeque<(Stock, Duration)>,
    /// The epoch below which it needs no certificate from this node.
    certified_below: u64,
    has_other_history: bool,
}

#[derive(Debug)]
enum Promise {
    Bodies {
        kept: Stock,
        asked_at: Duration,
    },
    /// It needs no certificate from this node of the epochs below this.
    Certificates {
        below: u64,
    },
}

impl Word {
    pub fn awaits_seal(&self, height: Height) -> bool {
        self.unnamed.iter().any(|(awaited, _)| *awaited == height)
    }
}

fn push<T>(list: &mut VecDeque<T>, item: T) {
    list.push_front(item);
    list.truncate(MAX_PROMISES);
}

/// Asks `peer` about all that waits for a keeper. It has just said what it has `kept` for good.
pub(super) fn ask(chain: &Chain, peers: &mut Peers, peer: Peer, kept: &Stock) {
    super::stocks::ask_for_promise(peers, peer, &chain.storage.prunable_beside(kept));
    if let Some(first) = chain.storage.first_due_certificate() {
        peers.ask_aside(peer, Ask::Promise { first: first.0, count: 0 });
    }
}

/// Takes the answer to [`Ask::Promise`].
pub(super) fn on_promise(
    (chain, peers): (&Chain, &mut Peers),
    (peer, asked_at): (Peer, Duration),
    (first, count): (u64, u8),
    kept: Stock,
) {
    let epochs = chain.epochs();
    let (end, promise) = if count == 0 {
        let spared = &kept.bodies | &chain.storage.missing_certificates();
        let end = spared.get(&first).map_or(first, |run| run.end);
        let below = epochs.of(Height(end)).min(chain.open_epoch());
        ((below > epochs.of(Height(first))).then_some(below), Promise::Certificates { below })
    } else {
        let last = kept.bodies.last().map(|run| epochs.of(Height(run.end - 1)));
        let end = last.filter(|&last| last < chain.open_epoch()).map(|last| last + 1);
        (end, Promise::Bodies { kept, asked_at })
    };
    if let Some((end, word)) = end.zip(peers.word_of(peer)) {
        let height = epochs.last(end - 1);
        push(&mut word.unnamed, (height, promise));
        peers.ask_of(peer, Ask::Certificate { height });
    }
}

/// Takes the `seal` that promises of `peer` [wait for](Word::awaits_seal).
pub(super) fn on_seal(
    (chain, peers): (&mut Chain, &mut Peers),
    (peer, height): (Peer, Height),
    seal: &Certificate,
) -> io::Result<()> {
    let own = chain.storage.certificate(height)?;
    let Some((own, word)) = own.zip(peers.word_of(peer)) else { return Ok(()) };
    let (named, others): (VecDeque<_>, _) = word.unnamed.drain(..).partition(|it| it.0 == height);
    word.unnamed = others;
    if own.statement.ballot != seal.statement.ballot {
        if !std::mem::replace(&mut word.has_other_history, true) {
            tracing::warn!(?peer, %height, "a keeper has another block, so its word does not count");
        }
        return Ok(());
    }
    for (_, promise) in named.into_iter().rev() {
        match promise {
            Promise::Bodies { kept, asked_at } => {
                release_bodies(chain, peers, peer, (kept, asked_at))
            }
            Promise::Certificates { below } => release_certificates(chain, peers, peer, below),
        }
    }
    Ok(())
}

fn release_bodies(chain: &mut Chain, peers: &mut Peers, peer: Peer, new: (Stock, Duration)) {
    let (kept, asked_at) = &new;
    if !chain.storage.needs_two_keepers() {
        return chain.storage.note_promised(kept, peers.now() - *asked_at);
    }
    let others = peers.sources().filter(|(other, _)| *other != peer);
    for (also_kept, also_asked_at) in others.flat_map(|(_, source)| &source.word.bodies) {
        let age = peers.now() - *asked_at.min(also_asked_at);
        chain.storage.note_promised(&kept.shared_with(also_kept), age);
    }
    peers.word_of(peer).into_iter().for_each(|word| push(&mut word.bodies, new.clone()));
}

/// Any of the keepers may be the only one that keeps certificates, so all of them must answer.
fn release_certificates(chain: &mut Chain, peers: &mut Peers, peer: Peer, below: u64) {
    peers.word_of(peer).into_iter().for_each(|word| word.certified_below = below);
    let mut all = Vec::from_iter(peers.sources().map(|(_, source)| source.word.certified_below));
    all.sort_unstable();
    if let Some(below) = all.into_iter().nth_back(chain.storage.keepers().saturating_sub(1)) {
        chain.storage.release_certificates(below);
    }
}
