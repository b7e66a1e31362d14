//! Whether a suite would pass the gate today, before anyone proposes it.

use std::fmt::Write;
use std::time::{Duration, Instant};

use keyturn_api::ValidatorSummary;
use keyturn_chain::control::view::{GovernanceView, KeyState, NotReady};
use keyturn_chain::control::{Refusal, Share};
use keyturn_chain::{Weight, check_ratchet};
use keyturn_crypto::Suite;
use serde_json::json;

use super::show::{share, write_not_ready};
use crate::failure::{BAD_INPUT, Result, WithCode, failure};
use crate::operator::obstacles;
use crate::operator::{NodeAccess, REFUSED, proposals};
use crate::output::Report;

/// How long a node may take to find a new key file, and to tell its peers.
const KEY_PATIENCE: Duration = Duration::from_secs(5);

/// Readiness is reported only for an approved proposal. So a node is taken to be ready if it votes,
/// and does not say that it cannot use a registered key.
pub async fn report(link: &NodeAccess, suite: Suite, min_ready: Share) -> Result<Report> {
    // A node that is cut off has an old schedule, and sees nobody vote.
    link.present_view().await?;
    let (node, started) = (link.node(), Instant::now());
    let (schedule, committee) = loop {
        let (schedule, committee) = tokio::try_join!(node.schedule(), node.validators())?;
        if started.elapsed() > KEY_PATIENCE
            || !committee.validators.iter().any(|it| it.unusable_key)
        {
            break (schedule, committee);
        }
        tokio::time::sleep(KEY_PATIENCE / 20).await;
    };
    let view = schedule.governance;
    for (holds, refusal) in [
        (suite.usable_in(view.version), Refusal::OutsideVersion),
        (suite.can_vote(), Refusal::SlowScheme),
        (suite != view.suite, Refusal::NoChange),
        (min_ready >= Share::LEAST_READY, Refusal::MinReady),
    ] {
        holds.then_some(()).ok_or_else(|| failure(REFUSED, refusal))?;
    }
    check_ratchet(view.suite, suite, &view.retired).code(REFUSED)?;
    if let Some(first) = view.coming().find(|it| it.suite != suite && it.voids_others) {
        return Err(failure(REFUSED, obstacles::doom(&first.action)));
    }
    if let Some(first) = view.pending.as_ref().map(|pending| &pending.terms)
        && let Some(why) = &first.obstacle
    {
        let cause =
            format!("it would wait behind {}, which cannot activate: {why}", first.proposal);
        return Err(failure(REFUSED, cause));
    }

    if committee.validators.iter().any(|member| member.unknown) {
        let cause = "this node cannot see which validators vote: ask a validator's node";
        return Err(failure(BAD_INPUT, cause));
    }

    let adds_scheme = suite.schemes().iter().any(|&scheme| !view.suite.contains(scheme));
    let replaced = proposals::replaced_next(&view);
    let late = |member: &ValidatorSummary| {
        let (validator, operator, weight) =
            (member.validator, member.operator.clone(), member.weight);
        let reason = match adds_scheme && replaced.contains(&validator) {
            true => "the pending proposal replaces its keys, so it must register again".to_owned(),
            false => obstacle(&view, suite, member)?,
        };
        Some(NotReady { validator, operator, weight, reason, done: false })
    };
    let not_ready: Vec<_> = committee.validators.iter().filter_map(late).collect();
    let total: Weight = committee.validators.iter().map(|member| member.weight).sum();
    let ready = Weight(total.0 - not_ready.iter().map(|late| late.weight.0).sum::<u64>());
    let needed = min_ready.gate(total);
    let would_pass = ready >= needed;

    let verdict = if would_pass { "would pass" } else { "would be postponed" };
    let mut text = format!("Today a change to {suite} {verdict}\n");
    writeln!(text, "  ready       {}; it takes {}", share(ready, total), share(needed, total))?;
    write_not_ready(&mut text, &not_ready)?;
    let fields = json!({
        "suite": suite, "would_pass": would_pass, "total_weight": total, "ready_weight": ready,
        "needed_weight": needed, "not_ready": not_ready,
    });
    Ok(Report::new(&fields, text).ok_if(would_pass))
}

fn obstacle(view: &GovernanceView, suite: Suite, member: &ValidatorSummary) -> Option<String> {
    let keys = view.validator(member.validator).map_or(&[][..], |own| &own.keys);
    let has =
        |scheme| keys.iter().any(|key| key.scheme == scheme && key.state != KeyState::Proposed);
    match suite.schemes().iter().find(|&&scheme| !has(scheme)) {
        Some(scheme) => Some(format!("no {scheme} key is registered")),
        None if !member.voting => Some("its node is not voting".to_owned()),
        None => member
            .unusable_key
            .then(|| "its node cannot use a registered key, or write its home".to_owned()),
    }
}
