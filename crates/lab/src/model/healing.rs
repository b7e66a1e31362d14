//! The check for dead ends: once the faults end, a fair schedule gets the chain going again.
//!
//! From then on nothing is lost, leaders are honest, and the fourth validator is silent. What was
//! sent before may never arrive, so only the votes and certificates that nodes still hold count.

use hashbrown::HashSet;
use keyturn_chain::ValidatorId;

use super::event::Event;
use super::network::{Evidence, Local, Network, State, canonical, certifiable};
use super::node::Verdict;
use super::scenario::Faults;
use super::statements::{Id, MAX_ROUND, Statements};
use super::world::Reply;

/// Healing must be over within this many heights of the first.
const HEIGHTS_TO_HEAL: u64 = 10;

/// The states that are known to heal.
#[derive(Default)]
pub struct Healing(HashSet<State>);

impl Healing {
    pub fn check(&mut self, network: &mut Network, mut state: State) -> Verdict {
        // Operators who resume two of four, or one beside a liar, go beyond the fault bound.
        let has_forgotten = |it: &&Local| it.node.fate.is_some() && !it.node.has_kept_its_votes();
        let is_beyond = match network.scenario.faults {
            Faults::LoneQuorum => false,
            Faults::LiarInStall => network.locals(state).iter().any(has_forgotten),
            _ => network.lost_disks(state) > 1,
        };
        if is_beyond {
            return Ok(());
        }
        // A state goes in before it has healed. If it does not heal, the whole search ends.
        let mut path = Vec::new();
        while !is_healed(network, state) && self.0.insert(canonical(state)) {
            path.push(canonical(state));
            let next =
                next_state(network, state).map_err(|what| format!("while healing, {what}"))?;
            let limit = network.scenario.first_height() + HEIGHTS_TO_HEAL;
            let is_going = |it: &&Local| it.height < limit && it.round < MAX_ROUND;
            state = next
                .filter(|next| !path.contains(&canonical(*next)))
                .filter(|next| network.locals(*next).iter().all(is_going))
                .ok_or_else(|| format!("a dead end: {}", describe(network, state)))?;
        }
        Ok(())
    }
}

/// All three vote, with no mark of a lost record, beyond every height that the faults touched.
fn is_healed(network: &Network, state: State) -> bool {
    let last = network.scenario.last_height();
    let is_well = |it: &&Local| it.is_voting && !it.node.disk.lost && it.height > last;
    network.locals(state).iter().all(is_well)
}

fn describe(network: &Network, state: State) -> String {
    let each = network.locals(state).map(|Local { node, height, round, .. }| {
        let mark = if node.disk.lost { ", marked lost" } else { "" };
        format!(
            "{height}/{round} {}{mark}, signed {:?}",
            node.core.standing(),
            node.disk.votes.since(*height)
        )
    });
    each.join("; ")
}

/// Takes the first step that changes anything: laggards come first, and messages before timeouts.
fn next_state(network: &mut Network, state: State) -> Verdict<Option<State>> {
    let mut places = [0, 1, 2];
    places.sort_by_key(|place| network.local(state[*place]).height);
    for events in [answers, deliveries] {
        for place in places {
            for event in events(network, state, place) {
                if let Some(next) = happen(network, state, place..place + 1, event)? {
                    return Ok(Some(next));
                }
            }
        }
    }
    let all_vote = network.locals(state).iter().all(|it| it.is_voting);
    let stall = (!all_vote && !fourth_helps(network)).then_some(Event::Stall);
    let resume = stall.into_iter().flat_map(|stall| [stall, Event::Overrule]);
    for event in
        resume.chain(proposal(network, state)).chain([Event::GiveUp, Event::Stall, Event::Overrule])
    {
        if let Some(next) = happen(network, state, 0..state.len(), event)? {
            return Ok(Some(next));
        }
    }
    Ok(None)
}

fn happen(
    network: &mut Network,
    state: State,
    places: std::ops::Range<usize>,
    event: Event,
) -> Verdict<Option<State>> {
    let mut next = state;
    for place in places {
        if event != Event::GiveUp || network.locals(state)[place].is_voting {
            let local = network.outcomes(state[place], event)?[0];
            next = network.with(next, place, local);
        }
    }
    Ok((next != state).then_some(next))
}

/// A validator that is resumed with a lost record counts as faulty, so beside it progress is promised
/// only if the fourth does its part. With a fourth that does not lie, it is checked anyway.
fn fourth_helps(network: &Network) -> bool {
    network.scenario.chain_moves()
}

fn deliveries(network: &Network, state: State, place: usize) -> Vec<Event> {
    let locals = network.locals(state);
    let Local { node, height, .. } = locals[place];
    let repeated = locals.map(|it| match it.is_voting && it.height == *height {
        true => it.node.disk.votes,
        false => Statements::default(),
    });
    // A fourth that helps has kept all that it has seen.
    let formed = match fourth_helps(network) {
        true => certifiable(locals.map(|it| it.node.sent), true) | network.granted,
        false => certifiable(repeated, false),
    };
    if formed.at(*height).any(|id| id.is_commit()) || locals.iter().any(|it| it.height > *height) {
        return vec![Event::Commit];
    }
    let known = locals.iter().fold(formed, |known, it| known | it.node.held);
    let certificates = (known - node.held).at(*height).map(Event::Certificate);
    let again =
        node.core.blocks_to_prepare_again().into_iter().map(|(_, block)| Event::Valid(block.0[0]));
    // Rule 8 takes two prepare votes of the four, and a commit vote of their round.
    let [a, b, c] = repeated;
    let has_commit =
        |id: &Id| (a | b | c).at(*height).any(|it| it.is_commit() && it.round() == id.round());
    let is_open = |id: &Id| !known.at(*height).any(|it| it.round() == id.round());
    let evidence = Evidence::of(repeated, false);
    let vouched = evidence.vouched.at(*height).filter(|id| id.is_prepare());
    let echoes = vouched.filter(has_commit).filter(is_open).map(Event::Echo);
    let unrivalled = (evidence.unrivalled - node.unrivalled).at(*height);
    let unrivalled = unrivalled.filter(has_commit).filter(is_open).map(Event::Unrivalled);
    certificates.chain(again).chain(echoes).chain(unrivalled).collect()
}

fn answers(network: &Network, state: State, place: usize) -> Vec<Event> {
    let Local { node, height, .. } = network.locals(state)[place];
    let fourth = Reply::lie(*height);
    let replies = network.replies(state, place).chain(fourth_helps(network).then_some(fourth));
    let is_awaited = |reply: &Reply| node.core.awaits(ValidatorId(reply.from.into()));
    replies.filter(|_| node.lost_disks > 0).filter(is_awaited).map(Event::Answer).collect()
}

/// What an honest leader proposes, in a round in which all voters are and none has signed.
fn proposal(network: &Network, state: State) -> Option<Event> {
    let voters: Vec<_> = network.locals(state).into_iter().filter(|it| it.is_voting).collect();
    let Local { node, height, round, .. } = voters.first()?;
    let has_signed =
        |it: &&Local| it.node.disk.votes.at(*height).any(|id| id.statement().round == *round);
    if voters.iter().any(|it| (it.height, it.round) != (*height, *round) || has_signed(it)) {
        return None;
    }
    let again = node.core.earlier_proposals().first().map(|it| (it.block.0[0], it.prepared));
    let (block, prepared) = again.unwrap_or_default();
    Some(Event::Proposal { block, prepared })
}
