//! Which of a node's parts gets each effect, and in which order.
//!
//! The node and both simulators route everything through here. Each function takes what one part
//! has put out, and calls `post` with [`Mail`] for the others. A shell only carries that mail: it
//! decides on which thread a part runs and when, and owns the clock, the sockets and the disks.

pub mod admission;
mod takeover;

use std::io;
use std::sync::Arc;

use keyturn_chain::ValidatorId;
use keyturn_crypto::Keyring;
use keyturn_storage::{BatchLog, ChainReader};

pub use self::takeover::Waited;
use crate::executor::{self, Committed, Job, Output, Slice, Syncing};
use crate::{
    BatchWrite, Check, Consensus, Event, Gated, Input, Message, Outgoing, Peer, Ready, Released,
    To, sync,
};

/// Work for one part of a node. Each part must get its mail in the order in which it was posted.
#[derive(Debug)]
pub enum Mail {
    /// Messages to write to the links.
    Send(Vec<Outgoing>),
    Links(LinkNotice),
    Replica(Input),
    /// For [`Gated::persist`], and then [`route_released`]. Requests that queue up may be merged.
    Log(Gated),
    /// For [`write_batches`].
    Batches(BatchWrite),
    /// For [`run_checks`].
    Checks(Vec<Check>),
    /// For the executor, whose outputs go to [`route_output`].
    Executor(executor::Input),
    /// For [`run_verifier`].
    Verifier(Slice),
    /// For [`run_store`].
    Store(Syncing),
    /// For [`answer`].
    Serve(Peer, sync::Request),
    Upkeep(Chore),
    /// A durable block, for admission and the clients that follow the chain.
    Admission(Arc<Committed>),
    /// For logs and metrics.
    Event(Event),
}

/// What the links have to know, besides the messages to send.
#[derive(Debug)]
pub enum LinkNotice {
    /// A relay has brought an item of this validator, so its silent link needs no ping yet.
    HeardOf(ValidatorId),
    /// Close the links of a peer that has sent what no honest node sends. It may come back.
    Disconnect(Peer, &'static str),
    /// Read this validator's links slowly for a while.
    Throttle(ValidatorId),
    /// The keys with which this node proves who it is.
    Keys(Keyring),
}

/// Work of low priority on the chain's disk. After its chores, upkeep indexes and prunes.
#[derive(Debug)]
pub enum Chore {
    Snapshot(Job),
    /// A block has committed, so there may be more to index or prune.
    Maintain,
}

impl Chore {
    pub fn into_job(self) -> Option<Job> {
        match self {
            Self::Snapshot(job) => Some(job),
            Self::Maintain => None,
        }
    }
}

/// The validators of which `message` from `peer` is a sign of life. Anyone can be a guest, so a guest's
/// word must keep no validator's link open.
pub fn heard_of(peer: Peer, message: &Message) -> impl Iterator<Item = ValidatorId> {
    let items = match (peer, message) {
        (Peer::Validator(_), Message::Consensus(Consensus::Relayed(items))) => &items[..],
        _ => &[],
    };
    items.iter().map(|item| item.origin())
}

/// Routes a message that has come from `peer`.
pub fn route_message(peer: Peer, message: Message, mut post: impl FnMut(Mail)) {
    heard_of(peer, &message).for_each(|origin| post(Mail::Links(LinkNotice::HeardOf(origin))));
    match message {
        Message::Consensus(message) => post(Mail::Replica(Input::Message(peer, message))),
        Message::Request(request) => post(Mail::Serve(peer, request)),
        Message::Response(response) => {
            post(Mail::Executor(executor::Input::Response(peer, response)));
        }
    }
}

/// Routes what the replica asks for. Messages go first, since on one core each part that is woken
/// before them would delay them.
pub fn route_ready(ready: Ready, mut post: impl FnMut(Mail)) {
    let Ready { gated, batches, outbox, checks, tasks, events } = ready;
    if !outbox.is_empty() {
        post(Mail::Send(outbox));
    }
    if let Some(gated) = gated {
        post(Mail::Log(gated));
    }
    batches.into_iter().map(Mail::Batches).for_each(&mut post);
    if !checks.is_empty() {
        post(Mail::Checks(checks));
    }
    tasks.into_iter().for_each(|task| post(Mail::Executor(executor::Input::Task(task))));
    for event in events {
        let sanction = match event {
            Event::Misbehaved(peer, cause) => Some(LinkNotice::Disconnect(peer, cause)),
            Event::Wasteful(validator) => Some(LinkNotice::Throttle(validator)),
            _ => None,
        };
        post(Mail::Event(event));
        sanction.into_iter().for_each(|notice| post(Mail::Links(notice)));
    }
}

/// Routes what a synced write lets go. A vote leaves for the peers before this node counts it.
pub fn route_released(Released { outbox, inputs }: Released, mut post: impl FnMut(Mail)) {
    if !outbox.is_empty() {
        post(Mail::Send(outbox));
    }
    inputs.into_iter().map(Mail::Replica).for_each(post);
}

/// Routes an output of the executor.
pub fn route_output(output: Output, mut post: impl FnMut(Mail)) {
    match output {
        Output::Done(done) => post(Mail::Replica(Input::Done(done))),
        Output::Send(peer, request) => {
            let message = Message::Request(request);
            post(Mail::Send(vec![Outgoing { to: To::One(peer), message }]));
        }
        Output::Committed(block) => {
            post(Mail::Admission(block));
            post(Mail::Upkeep(Chore::Maintain));
        }
        Output::Verify(slice) => post(Mail::Verifier(slice)),
        Output::Store(syncing) => post(Mail::Store(syncing)),
        Output::Job(job) => post(Mail::Upkeep(Chore::Snapshot(job))),
    }
}

/// Gives a changed set of keys to each part that signs.
/// The node reports ready only with those of its keys that are `pledged`.
pub fn route_keys(keyring: Keyring, pledged: Keyring, mut post: impl FnMut(Mail)) {
    post(Mail::Links(LinkNotice::Keys(keyring.clone())));
    post(Mail::Replica(Input::Keys(keyring)));
    post(Mail::Executor(executor::Input::Keys(pledged)));
}

pub fn run_checks(checks: Vec<Check>, post: impl FnMut(Mail)) {
    Check::run_all(checks).into_iter().map(Mail::Replica).for_each(post);
}

pub fn write_batches(
    write: BatchWrite,
    log: &mut impl BatchLog,
    mut post: impl FnMut(Mail),
) -> io::Result<()> {
    write.persist(log).map(|written| post(Mail::Replica(Input::Written(written))))
}

pub fn run_verifier(slice: Slice, mut post: impl FnMut(Mail)) {
    post(Mail::Executor(executor::Input::Verified(slice.run())));
}

/// The executor learns of any failure.
pub fn run_store(syncing: &Syncing, mut post: impl FnMut(Mail)) {
    syncing.run(&mut |output| route_output(output, &mut post));
    post(Mail::Executor(executor::Input::Stored));
}

/// The answer to a peer's request. The shell sends it, since it limits the rate of answers.
pub fn answer(
    chain: &impl ChainReader,
    peer: Peer,
    request: sync::Request,
) -> io::Result<Outgoing> {
    let message = Message::Response(sync::serve(chain, request)?);
    Ok(Outgoing { to: To::One(peer), message })
}
