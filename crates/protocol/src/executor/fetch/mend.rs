//! Fetches again the sealed epochs and handovers that were found damaged on this node's disk.

use keyturn_chain::{Handover, HeaderRun, Height};
use keyturn_storage::{Damage, Mending};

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

pub(super) fn on_run(chain: &mut Chain, run: Option<&HeaderRun>) -> Result<Worth, Failure> {
    let (Some(Damage::Epoch(epoch)), Some(run)) = (chain.storage.damage(), run) else {
        return Ok(Worth::Empty);
    };
    let first = chain.epochs().first_header(epoch);
    require_whole(chain.epochs(), epoch, run)?;
    let Some(committee) = chain.storage.committee_at(first)? else { return Ok(Worth::Stale) };
    let schedule = chain.schedule().starting_with(&committee)?;
    chain.storage.mend_epoch_from(run, &schedule)??;
    tracing::info!(epoch, "mended a damaged epoch");
    Ok(Worth::Useful)
}

pub(super) fn on_handover(chain: &mut Chain, sent: Option<Handover>) -> Result<Worth, Failure> {
    let (Some(Damage::Handover { number, first_height, .. }), Some(sent)) =
        (chain.storage.damage(), sent)
    else {
        return Ok(Worth::Empty);
    };
    if chain.storage.mend_handover_from(sent.committee, first_height)??.is_none() {
        return Ok(Worth::Empty);
    }
    tracing::info!(number, "mended a damaged handover");
    Ok(Worth::Useful)
}
