//! What admission needs of the ledger, the replica and the stored chain.

use std::time::Duration;

use keyturn_api::{ApiError, ErrorCode, FactProofs, LogInclusion, LogProofs, STRANDED};
use keyturn_chain::merkle::Frontier;
use keyturn_chain::{AccountId, Fact, Header, LogEntry, LogKey, Reference};
use keyturn_ledger::{Admissibility, Bundle};
use keyturn_mempool::admission::{
    Admission, Census, Check, Lookups, Output, Reply, RequestId, Ticket, catching_up,
};
use keyturn_storage::ReferenceLog;

use crate::executor::{Applied, Shared};
use crate::{Input, Standing, Status};

/// How often to call [`Admission::tick`], which is how closely admission keeps its deadlines.
pub const TICK: Duration = Duration::from_secs(1);
/// The most signatures in one check for each core, which is how long the first of them waits to be offered.
pub const CHECKED_AT_ONCE: usize = 512;

/// Looks at the ledger. The executor cannot commit meanwhile, so `look` must be quick.
pub fn look_at<T>(ledger: &Shared, look: impl FnOnce(&Applied) -> T) -> Result<T, ApiError> {
    let loading = || ErrorCode::CatchingUp.because("catching up: the ledger is not loaded yet");
    ledger.read().as_ref().map(look).ok_or_else(loading)
}

/// For [`Admission::commit`].
pub fn census(ledger: &Shared) -> Option<Census> {
    look_at(ledger, |applied| Census::of(&applied.state)).ok()
}

/// For [`Admission::checked`]. The ledger is free again while the references are looked up, and while
/// the signatures are verified, on up to `cores` threads.
pub fn judge(
    (ledger, log): (&Shared, &dyn ReferenceLog),
    check: &Check,
    cores: usize,
) -> Result<Vec<Admissibility>, ApiError> {
    let mut admitting = look_at(ledger, |applied| applied.state.admit_many(&check.transfers))?;
    if let Some(query) = admitting.query() {
        admitting.take_answer(log.answer(query).ok_or_else(lacks_references)?);
    }
    Ok(admitting.on_cores(cores).verify_members(&check.transfers))
}

/// What a node says while it cannot tell which lasting references are used.
pub fn lacks_references() -> ApiError {
    ErrorCode::CatchingUp
        .because("catching up: the node is fetching or indexing the log of references")
}

/// Proves those of a sender's `references` that the ledger's log has, each by its place among them.
/// `None` means that it has none.
pub fn prove_uses(
    (ledger, log): (&Shared, &dyn ReferenceLog),
    sender: &AccountId,
    references: &[Reference],
) -> Result<Option<LogProofs>, ApiError> {
    let known = look_at(ledger, |Applied { state, header, .. }| {
        Some((header.clone()?, state.prove_account(sender)?, state.log()?.frontier.clone()))
    })?;
    let Some((header, sender, tree)) = known else { return Ok(None) };
    let keys = references.iter().map(|&reference| LogKey { sender: sender.position, reference });
    let inclusions = include(log, (&header, &tree), (0..).zip(keys).collect(), |_, _| true)?;
    Ok((!inclusions.is_empty()).then_some(LogProofs { header, sender, inclusions }))
}

/// As [`prove_uses`], for those of `facts` that the log records. It shows no entry that fits none.
pub fn prove_facts(
    (ledger, log): (&Shared, &dyn ReferenceLog),
    facts: &[Fact],
) -> Result<Option<FactProofs>, ApiError> {
    let known = look_at(ledger, |Applied { state, header, .. }| {
        let keys = (0..).zip(facts).filter_map(|(at, fact)| Some((at, state.key_of_fact(fact)?)));
        Some((header.clone()?, *state.summary(), state.log()?.frontier.clone(), keys.collect()))
    })?;
    let Some((header, state, tree, keys)) = known else { return Ok(None) };
    let fits = |at: u32, entry: &LogEntry| facts[at as usize].as_in(entry).is_some();
    let inclusions = include(log, (&header, &tree), keys, fits)?;
    Ok((!inclusions.is_empty()).then_some(FactProofs { header, state, inclusions }))
}

/// The entries under `keys` that are `wanted`, in the log as the block of `header` left it. Each key
/// and each entry comes with its place in a request.
fn include(
    log: &dyn ReferenceLog,
    (header, tree): (&Header, &Frontier),
    keys: Vec<(u32, LogKey)>,
    wanted: impl Fn(u32, &LogEntry) -> bool,
) -> Result<Vec<(u32, LogInclusion)>, ApiError> {
    let (places, keys): (Vec<_>, Vec<_>) = keys.into_iter().unzip();
    let uses = log.find(&keys).ok().filter(|it| it.through >= header.height);
    let mut inclusions = Vec::new();
    for (at, found) in places.into_iter().zip(uses.ok_or_else(lacks_references)?.entries) {
        let found = found.filter(|(index, entry)| *index < tree.size() && wanted(at, entry));
        let Some((index, entry)) = found else { continue };
        let path = log.path(index, tree).map_err(|_| lacks_references())?;
        inclusions.push((at, LogInclusion { entry, index, path }));
    }
    Ok(inclusions)
}

/// What a shell carries for admission: to a request's client, or to the replica.
#[derive(Debug)]
pub enum Dispatch {
    Reply(RequestId, Reply),
    /// Every payment of the request has had its result.
    Finished(RequestId),
    Replica(Input),
    /// See [`Output::Confirm`].
    Confirm(Vec<Ticket>),
}

/// Routes admission's outputs. Call it after every call of admission, and do the look-ups that it returns.
pub fn route(admission: &mut Admission, mut post: impl FnMut(Dispatch)) -> Lookups {
    let mut lookups = Lookups::default();
    for output in admission.take_outputs() {
        match output {
            Output::Reply(request, reply) => post(Dispatch::Reply(request, reply)),
            Output::Finished(request) => post(Dispatch::Finished(request)),
            Output::Offer { transfers, again } => {
                let bundle = Bundle { controls: Vec::new(), transfers };
                post(Dispatch::Replica(Input::Offer { bundle, again }));
            }
            Output::Withdraw(names) => post(Dispatch::Replica(Input::Withdraw(names))),
            Output::Confirm(tickets) => post(Dispatch::Confirm(tickets)),
            Output::Repeat(member, place) => lookups.repeat(member, place),
            Output::Search(member, order, denial) => lookups.search(member, order, denial),
        }
    }
    lookups
}

/// Tells admission of the replica's status. Call it whenever that changes.
pub fn set_status(admission: &mut Admission, status: &Status) {
    admission.set_condition(status.backlogged, unfitness(status));
    admission.set_credit(status.credit);
}

/// A node that is behind could give an old balance, or miss a repeat.
pub fn require_caught_up(status: &Status) -> Result<(), ApiError> {
    match status.standing {
        Standing::Stopping => Err(ErrorCode::CatchingUp.because("the node is stopping")),
        _ if status.caught_up => Ok(()),
        _ if status.stranded => Err(ErrorCode::CatchingUp.because(STRANDED)),
        _ => Err(catching_up()),
    }
}

/// A node that is cut off cannot tell whether the chain has gone on without it.
pub fn require_in_touch(status: &Status) -> Result<(), ApiError> {
    let cause = "the node is cut off from its peers, so the chain may have gone on without it";
    match (status.cut_off, status.stranded) {
        (true, _) => Err(ErrorCode::Stalled.because(cause)),
        (_, true) => Err(ErrorCode::Stalled.because(STRANDED)),
        _ => Ok(()),
    }
}

fn unfitness(status: &Status) -> Option<ApiError> {
    let cause =
        "the node takes payments from protocol version 6 on, and its chain is on an earlier one";
    let too_early = || (!status.is_live).then(|| ErrorCode::CatchingUp.because(cause));
    require_caught_up(status).and_then(|()| require_in_touch(status)).err().or_else(too_early)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_cut_off_is_unfit_and_one_in_a_plain_halt_is_not() {
        let halted = Status {
            standing: Standing::Voting,
            caught_up: true,
            claimed: Default::default(),
            follows: false,
            stranded: false,
            stalled: true,
            cut_off: false,
            attendance: Default::default(),
            backlogged: false,
            credit: Default::default(),
            is_live: true,
            record_lost: false,
            seat_id: None,
            occupant: None,
            past_votes: Default::default(),
            open_height: Default::default(),
            round: Default::default(),
        };
        assert!(unfitness(&halted).is_none());
        let refusal = unfitness(&Status { cut_off: true, ..halted });
        assert_eq!(refusal.map(|error| error.code), Some(ErrorCode::Stalled));
    }
}
