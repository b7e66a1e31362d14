//! Tells a peer that lies from one that holds another certified history.
//!
//! Headers that do not fit the chain prove nothing by themselves. So their sender is asked for its
//! own copy of the open epoch, under a certificate. Only that epoch's committee counts: it is the
//! anchor's, and whoever holds older keys could otherwise stop every node.

use keyturn_chain::merkle::{self, Levels};
use keyturn_chain::{
    Ancestry, Checkpoint, Evidence, Header, HeaderRun, Height, ProofFile, Rejection, Subject,
};
use keyturn_storage::Proofs;

use super::peers::Peers;
use crate::Peer;
use crate::executor::{Chain, Failure, Stop};
use crate::sync::{Ask, Reply, Stretch};

/// Asks a peer whose headers were refused for all that could prove a fork. One of the three does,
/// whether the peer has ended the epoch or not, and wherever the two histories part.
pub(super) fn probe(chain: &Chain, peers: &mut Peers, peer: Peer) {
    let (epoch, committees) = (chain.open_epoch(), chain.schedule().newest().number + 1);
    let after = chain.epochs().first_header(epoch).back(1);
    if chain.is_usable() {
        peers.probe(peer, Ask::Runs { first: epoch, count: 1 });
        peers.probe(peer, Ask::Next { after, committees, bodies: 0 });
        peers.probe(peer, Ask::Handovers { first: committees });
    }
}

/// Stops the node if the answer to a probe proves a fork.
pub(super) fn on_probe(chain: &mut Chain, reply: Reply) -> Result<(), Stop> {
    if !chain.is_usable() {
        return Ok(());
    }
    let rival = match reply {
        Reply::Runs(runs) => runs.first().and_then(|run| evidence_from(chain, run)),
        Reply::Next { stretches, .. } => {
            let (start, epoch) = (chain.open_start()?, chain.open_epoch());
            let run = |Stretch { headers, next_committee, certificate, .. }| {
                let (parent, earlier_epochs) = (start.parent, start.earlier_epochs);
                HeaderRun { epoch, parent, earlier_epochs, headers, next_committee, certificate }
            };
            stretches.into_iter().next().and_then(|first| evidence_from(chain, &run(first)))
        }
        Reply::Handovers { handovers, tip } => {
            let first = handovers.into_iter().next().map(|first| (first.header, first.seal));
            let certified = first.or(tip.map(|tip| *tip));
            certified.map(|(header, certificate)| Evidence { header, via: None, certificate })
        }
        _ => None,
    };
    // A lie needs no further step here, since only a banned peer is probed.
    Failure::lie(rival.map_or(Ok(()), |rival| judge(chain, rival))).map(drop)
}

/// The run's header that lies nearest to the chain's tip, under the run's certificate.
fn evidence_from(chain: &Chain, run: &HeaderRun) -> Option<Evidence> {
    let (epochs, mut headers) = (chain.epochs(), Vec::new());
    if run.epoch != chain.open_epoch() || run.headers.len() as u64 > epochs.0 {
        return None;
    }
    let committee = chain.schedule().committee_at(chain.height().next()).hash();
    run.expand(epochs, committee, |header, _| headers.push(header));
    let last = headers.pop()?;
    let certificate = run.certificate.clone();
    let nearest =
        headers.iter().rfind(|header| header.height <= chain.height()).or(headers.first());
    let Some(header) = nearest.filter(|_| last.height > chain.height()).cloned() else {
        return Some(Evidence { header: last, via: None, certificate });
    };
    let genesis = (run.epoch == 0).then_some(run.parent);
    let leaves = merkle::leaves(genesis.into_iter().chain(headers.iter().map(Header::hash)));
    let in_epoch = Levels::new(leaves).path(epochs.offset(header.height) as usize);
    let via = Some(Ancestry { descendant: last, in_epoch, across_epochs: Vec::new() });
    Some(Evidence { header, via, certificate })
}

/// Stops the node if the open epoch's committee has certified a block that contradicts the chain.
/// Anything else that it is given is no evidence at all.
pub(super) fn judge(chain: &mut Chain, rival: Evidence) -> Result<(), Failure> {
    let committee = chain.schedule().committee_at(chain.height().next()).clone();
    let Header { height, parent, earlier_epochs, .. } = rival.header;
    let counts = chain.is_usable() && rival.header.committee == committee.hash();
    let contradicts = counts && {
        let own = chain.cursor_after(chain.height())?;
        match chain.storage.header(height)? {
            Some(header) => header != rival.header,
            None if height == own.next_height() && parent != own.parent() => true,
            None => {
                chain.epochs().of(height) == chain.open_epoch()
                    && earlier_epochs != own.earlier_epochs()
            }
        }
    };
    if !contradicts {
        return Err(Rejection::BrokenChain(height).into());
    }
    rival.verify(chain.schedule())?;
    let offered = Checkpoint::of(&rival.header);
    let own = chain.storage.evidence(height.min(chain.height()))?;
    let mut files = Vec::new();
    for (side, evidence) in [("theirs", Some(rival)), ("ours", own)] {
        if let Some(evidence) = evidence {
            files.push(keep(chain, height, side, evidence)?);
        }
    }
    let (committee, evidence) = (committee.number, files.join(" and "));
    Err(Stop::Fork { committee, offered, evidence }.into())
}

/// Writes a proof file that starts at its block's own committee, and says where.
fn keep(chain: &mut Chain, height: Height, side: &str, evidence: Evidence) -> Result<String, Stop> {
    chain.cover(evidence.header.height)?;
    let number = chain.schedule().committee_at(evidence.header.height).number;
    let handover = chain.storage.handover(number)?;
    let (header, support) = evidence.into_support();
    let file = ProofFile {
        network: *chain.schedule().network(),
        subject: Subject::Block(header.into()),
        support,
        checkpoint_header: handover.as_ref().map(|handover| handover.header.clone()),
        handovers: handover.into_iter().collect(),
    };
    Ok(chain.storage.keep_evidence(&format!("conflict-{height}-{side}.proof"), &file.to_bytes())?)
}
