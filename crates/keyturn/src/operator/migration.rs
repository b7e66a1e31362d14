//! Every operator's steps to a new suite, for one who holds all the homes.

use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use keyturn_chain::control::view::{GovernanceView, PendingView, Stage};
use keyturn_chain::control::{Change, ProposalId};
use keyturn_chain::{Height, check_ratchet};
use keyturn_crypto::Suite;
use tokio::time::timeout;

use super::{OperatorClient, REFUSED, Terms};
use crate::failure::{Result, WithCode, failure};
use crate::output::progress;

/// How long to wait for one node, when others can do in its place.
const PATIENCE: Duration = Duration::from_secs(3);

/// Registers, proposes and approves, then waits for the activation and returns its height. Nodes
/// may be down, and validators that cannot take a step are left out of it.
pub async fn migrate(
    operator_clients: &[OperatorClient],
    suite: Suite,
    terms: Terms,
) -> Result<Height> {
    let operator_clients = through_live_nodes(operator_clients).await;
    let first = operator_clients.first().context("the network has no validators")?;
    let view = first.view().await?;
    if view.suite == suite {
        let eras = first.link.eras().await?;
        let era = eras.last().filter(|era| era.suite == suite);
        return Ok(era.map_or(view.height.next(), |era| era.from_height));
    }
    check_ratchet(view.suite, suite, &view.retired).code(REFUSED)?;
    for &scheme in suite.schemes() {
        each(&operator_clients, |operator_client| operator_client.register_prepared(scheme))
            .await?;
    }
    let proposal = agree(&operator_clients, suite, terms).await?;
    activation(&operator_clients, proposal).await
}

/// Proposes any other change and approves it, then waits for the activation and returns its height.
pub async fn enact(
    operator_clients: &[OperatorClient],
    change: Change,
    terms: Terms,
) -> Result<Height> {
    let operator_clients = through_live_nodes(operator_clients).await;
    let view = operator_clients.first().context("the network has no validators")?.view().await?;
    let proposal = pass(&operator_clients, &view, change, terms).await?;
    activation(&operator_clients, proposal).await
}

async fn activation(operator_clients: &[OperatorClient], proposal: ProposalId) -> Result<Height> {
    let height = operator_clients[0].link.activation(proposal).await?;
    // So that whoever asks any node next finds the change.
    join_all(operator_clients.iter().map(|each| timeout(PATIENCE, each.link.activation(proposal))))
        .await;
    Ok(height)
}

async fn agree(
    operator_clients: &[OperatorClient],
    suite: Suite,
    terms: Terms,
) -> Result<ProposalId> {
    let view = operator_clients[0].view().await?;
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
        each(operator_clients, |operator_client| operator_client.cancel(pending.proposal)).await?;
    }
    pass(operator_clients, &view, Change::Suite(suite), terms).await
}

async fn pass(
    operator_clients: &[OperatorClient],
    view: &GovernanceView,
    change: Change,
    terms: Terms,
) -> Result<ProposalId> {
    let able = |operator_client: &&OperatorClient| {
        operator_client.author(view).is_ok_and(|author| author.signer.suite() == view.suite)
    };
    let proposer =
        operator_clients.iter().find(able).context("no home holds its scheduled keys")?;
    let proposal = proposer.propose(change, terms).await?.proposal;
    each(operator_clients, |operator_client| operator_client.approve(proposal)).await?;
    Ok(proposal)
}

/// Takes a step for all at once. It fails only if all fail.
async fn each<'a, T, F>(
    operator_clients: &'a [OperatorClient],
    step: impl Fn(&'a OperatorClient) -> F,
) -> Result<()>
where
    F: Future<Output = Result<T>>,
{
    let mut results = join_all(operator_clients.iter().map(step)).await;
    if results.iter().all(Result::is_err) {
        return results.pop().transpose().map(drop);
    }
    for (operator_client, result) in operator_clients.iter().zip(results) {
        if let Err(error) = result {
            progress(format_args!(
                "validator {} is left out: {error:#}",
                operator_client.validator
            ));
        }
    }
    Ok(())
}

/// Whether each operator client's node is up, and reaches the highest view that any of them has now. One
/// that lags may not have seen the last activation.
async fn are_live(operator_clients: &[OperatorClient]) -> Vec<bool> {
    let probes = operator_clients.iter().map(|operator_client| async {
        operator_client.link.node().ready().await.ok()?;
        Some(operator_client.view().await.ok()?.height)
    });
    let heights = join_all(probes.map(|probe| timeout(PATIENCE, probe))).await;
    let heights: Vec<_> = heights.into_iter().map(|height| height.ok().flatten()).collect();
    let highest = heights.iter().copied().max().flatten();
    let waits = operator_clients.iter().zip(heights).map(|(operator_client, height)| async move {
        let arrival =
            operator_client.link.watch(|view| Ok((Some(view.height) >= highest).then_some(())));
        height.is_some()
            && (height == highest || matches!(timeout(PATIENCE, arrival).await, Ok(Ok(()))))
    });
    join_all(waits).await
}

/// The same operator clients, each with the live nodes to stand in for its own.
async fn through_live_nodes(operator_clients: &[OperatorClient]) -> Vec<OperatorClient> {
    let is_live = are_live(operator_clients).await;
    let live: Vec<_> = operator_clients.iter().zip(&is_live).filter(|(_, live)| **live).collect();
    let nodes: Vec<_> =
        live.iter().map(|(operator_client, _)| operator_client.link.node().clone()).collect();
    let relinked = operator_clients.iter().zip(&is_live).enumerate().map(
        |(index, (operator_client, is_live))| {
            let first = if *is_live || live.is_empty() {
                operator_client
            } else {
                live[index % live.len()].0
            };
            OperatorClient { link: first.link.with_stand_ins(&nodes), ..operator_client.clone() }
        },
    );
    relinked.collect()
}
