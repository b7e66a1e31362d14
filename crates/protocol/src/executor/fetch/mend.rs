//! Fetches again the sealed epochs and handovers that were found damaged on this node's disk.

use keyturn_chain::{Handover, HeaderRun, Height, Rejection};
use keyturn_storage::Damage;

use super::peers::{Peers, Worth};
use super::queues::require_whole;
use crate::executor::{Chain, Failure};
use crate::sync::Ask;

/// The request for what is damaged.
pub(super) fn request(chain: &Chain) -> Option<Ask> {
    wanted(chain).map(|(ask, _)| ask)
}

/// Asks any peer whose chain reaches past the damage. To ask only peers at this node's own height
/// would leave few, since the executor hears late of the heights of peers that keep in step.
pub(super) fn plan(chain: &Chain, peers: &mut Peers) {
    if let Some((ask, height)) = wanted(chain) {
        peers.ask_once(ask, height);
    }
}

/// The request, and the height that a peer needs to answer it.
fn wanted(chain: &Chain) -> Option<(Ask, Height)> {
    Some(match chain.storage.damage()? {
        Damage::Epoch(first) => (Ask::Runs { first, count: 1 }, chain.epochs().last(first)),
        Damage::Handover { number, first_height, .. } => {
            (Ask::Handovers { first: number }, first_height.back(1))
        }
    })
}

/// The store still has the epoch's root in memory, which fixes every header of it.
pub(super) fn on_run(chain: &mut Chain, run: Option<&HeaderRun>) -> Result<Worth, Failure> {
    let (Some(Damage::Epoch(epoch)), Some(run)) = (chain.storage.damage(), run) else {
        return Ok(Worth::Empty);
    };
    let (tree, first) = (chain.storage.epoch_tree(), chain.epochs().first_header(epoch));
    require_whole(chain.epochs(), epoch, run)?;
    let Some(committee) = chain.storage.committee_at(first)? else { return Ok(Worth::Stale) };
    let root = run.verify(&chain.schedule().starting_with(&committee)?)?.end().root();
    if epoch.checked_sub(tree.first).and_then(|at| tree.roots.get(at as usize)) != Some(&root) {
        return Err(Rejection::BrokenChain(first).into());
    }
    chain.storage.mend_epoch(run, root)?;
    tracing::info!(epoch, "mended a damaged epoch");
    Ok(Worth::Useful)
}

/// Only the committee is taken from the peer. The header and the seal are stored with their epoch.
pub(super) fn on_handover(chain: &mut Chain, sent: Option<Handover>) -> Result<Worth, Failure> {
    let (Some(Damage::Handover { number, first_height, committee: hash }), Some(sent)) =
        (chain.storage.damage(), sent)
    else {
        return Ok(Worth::Empty);
    };
    let (committee, last) = (sent.committee, first_height.back(1));
    if committee.hash() != hash {
        return Err(Rejection::WrongCommittee(first_height).into());
    }
    let own = chain.storage.header(last)?.zip(chain.storage.certificate(last)?);
    let Some((header, seal)) = own else { return Ok(Worth::Empty) };
    chain.storage.mend_handover(&Handover { header, seal, committee })?;
    tracing::info!(number, "mended a damaged handover");
    Ok(Worth::Useful)
}
