//! Every operator's steps to a new suite, for one who holds all the homes.

use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use keyturn_chain::control::view::{PendingView, Stage};
use keyturn_chain::control::{Change, ProposalId};
use keyturn_chain::{Height, check_ratchet};
use keyturn_crypto::Suite;
use tokio::time::timeout;

use super::{REFUSED, Steward, Terms};
use crate::failure::{Result, WithCode, failure};
use crate::output::progress;

/// How long to wait for one node, when others can do in its place.
const PATIENCE: Duration = Duration::from_secs(3);

/// Registers, proposes and approves, then waits for the activation and returns its height. Nodes
/// may be down, and validators that cannot take a step are left out of it.
pub async fn migrate(stewards: &[Steward], suite: Suite, terms: Terms) -> Result<Height> {
    let stewards = through_live_nodes(stewards).await;
    let first = stewards.first().context("the network has no validators")?;
    let view = first.view().await?;
    if view.suite == suite {
        let eras = first.link.node().schedule().await?.eras;
        let era = eras.last().filter(|era| era.suite == suite);
        return Ok(era.map_or(view.height.next(), |era| era.from_height));
    }
    check_ratchet(view.suite, suite).code(REFUSED)?;
    for &scheme in suite.schemes() {
        each(&stewards, |steward| steward.register(scheme)).await?;
    }
    let proposal = agree(&stewards, suite, terms).await?;
    let height = first.link.activation(proposal).await?;
    // So that whoever asks any node next finds the new suite.
    join_all(stewards.iter().map(|each| timeout(PATIENCE, each.link.activation(proposal)))).await;
    Ok(height)
}

async fn agree(stewards: &[Steward], suite: Suite, terms: Terms) -> Result<ProposalId> {
    let view = stewards[0].view().await?;
    if let Some(PendingView { terms: pending, state, .. }) = &view.pending {
        if pending.suite != suite {
            let action = &pending.action;
            return Err(failure(REFUSED, format_args!("a proposal to {action} is pending")));
        }
        let fits = terms.at.is_none_or(|at| at == pending.activation_height)
            && terms.min_ready.is_none_or(|share| share == pending.min_ready)
            && terms.deadline.is_none_or(|deadline| deadline == pending.deadline);
        if fits || *state == Stage::Locked {
            return Ok(pending.proposal);
        }
        progress("cancelling the pending proposal, which has other terms");
        each(stewards, |steward| steward.cancel(pending.proposal)).await?;
    }
    let able = |steward: &&Steward| {
        steward.author(&view).is_ok_and(|author| author.signer.suite() == view.suite)
    };
    let proposer = stewards.iter().find(able).context("no home holds its scheduled keys")?;
    let proposal = proposer.propose(Change::Suite(suite), terms).await?.proposal;
    each(stewards, |steward| steward.approve(proposal)).await?;
    Ok(proposal)
}

/// Takes a step for all at once. It fails only if all fail.
async fn each<'a, T, F>(stewards: &'a [Steward], step: impl Fn(&'a Steward) -> F) -> Result<()>
where
    F: Future<Output = Result<T>>,
{
    let mut results = join_all(stewards.iter().map(step)).await;
    if results.iter().all(Result::is_err) {
        return results.pop().transpose().map(drop);
    }
    for (steward, result) in stewards.iter().zip(results) {
        if let Err(error) = result {
            progress(format_args!("validator {} is left out: {error:#}", steward.validator));
        }
    }
    Ok(())
}

/// Whether each steward's node is up, and reaches the highest view that any of them has now. One
/// that lags may not have seen the last activation.
async fn are_live(stewards: &[Steward]) -> Vec<bool> {
    let probes = stewards.iter().map(|steward| async {
        steward.link.node().ready().await.ok()?;
        Some(steward.view().await.ok()?.height)
    });
    let heights = join_all(probes.map(|probe| timeout(PATIENCE, probe))).await;
    let heights: Vec<_> = heights.into_iter().map(|height| height.ok().flatten()).collect();
    let highest = heights.iter().copied().max().flatten();
    let waits = stewards.iter().zip(heights).map(|(steward, height)| async move {
        let arrival = steward.link.watch(|view| Ok((Some(view.height) >= highest).then_some(())));
        height.is_some()
            && (height == highest || matches!(timeout(PATIENCE, arrival).await, Ok(Ok(()))))
    });
    join_all(waits).await
}

/// The same stewards, each with the live nodes to stand in for its own.
async fn through_live_nodes(stewards: &[Steward]) -> Vec<Steward> {
    let is_live = are_live(stewards).await;
    let live: Vec<_> = stewards.iter().zip(&is_live).filter(|(_, live)| **live).collect();
    let nodes: Vec<_> = live.iter().map(|(steward, _)| steward.link.node().clone()).collect();
    let relinked = stewards.iter().zip(&is_live).enumerate().map(|(index, (steward, is_live))| {
        let first = if *is_live || live.is_empty() { steward } else { live[index % live.len()].0 };
        Steward { link: first.link.with_stand_ins(&nodes), ..steward.clone() }
    });
    relinked.collect()
}
