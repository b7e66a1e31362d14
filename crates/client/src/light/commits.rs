//! A verified stream of commits, with no gap.

use std::collections::VecDeque;
use std::time::Duration;

use keyturn_api::{Commit, CommitQuery};
use keyturn_chain::{Body, Header, Height, Rejection};
use keyturn_crypto::Hash;
use tokio::time::timeout;

use super::Light;
use crate::{Frames, Node, Result};

/// A stream that is silent for this many block times, and a second, is opened again elsewhere.
const SILENT_BLOCKS: u32 = 4;
/// Blocks of past committees are read in runs that one hash path proves. A run ends at this many
/// blocks, or transfers.
const RUN_BLOCKS: usize = 256;
const RUN_TRANSFERS: usize = 100_000;

type Block = (Header, Option<Body>);

/// Every block from some height on, in order, through any number of node failures.
///
/// To resume after a crash, store the last height that was handled and start one later.
#[derive(Debug)]
pub struct Commits {
    light: Light,
    next: Height,
    parent: Option<Hash>,
    bodies: bool,
    open: Option<(Node, Frames<Commit>)>,
    /// Blocks before `next` that are verified, and not handed out yet.
    ready: VecDeque<Block>,
}

impl Light {
    /// The blocks from `from` on, with their bodies if `bodies`.
    pub fn commits(&self, from: Height, bodies: bool) -> Commits {
        let (light, next) = (self.clone(), from.max(Height(1)));
        Commits { light, next, parent: None, bodies, open: None, ready: VecDeque::new() }
    }
}

impl Commits {
    /// Waits for the next block. After an error, which means that no node could give it, it may be
    /// called again. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Result<(Header, Option<Body>)> {
        if self.ready.is_empty() {
            self.ready = self.read_run().await?.into();
            let (last, _) = self.ready.back().expect("a run has a block");
            (self.next, self.parent) = (last.height.next(), Some(last.hash()));
        }
        Ok(self.ready.pop_front().expect("a run has a block"))
    }

    async fn read_run(&mut self) -> Result<Vec<Block>> {
        let silence = SILENT_BLOCKS * self.light.block_time() + Duration::from_secs(1);
        let mut read = None;
        if let Some((node, mut frames)) = self.open.take() {
            match self.read(&node, &mut frames, silence).await {
                Ok(run) => read = Some((run, node, frames)),
                Err(error) if error.is_conflict() => return Err(error),
                Err(_) => {}
            }
        }
        let (run, node, frames) = match read {
            Some(read) => read,
            None => self.light.read(async |node| self.reopen(node).await).await?,
        };
        // A stream that was opened without certificates ends with the past committees.
        let end = run.last().expect("a run has a block").0.height;
        let is_spent = self.light.is_past(end) && !self.light.is_past(end.next());
        self.open = (!is_spent).then_some((node, frames));
        Ok(run)
    }

    async fn reopen(&self, node: Node) -> Result<(Vec<Block>, Node, Frames<Commit>)> {
        let certificates = Some(!self.light.is_past(self.next));
        let query =
            CommitQuery { from: Some(self.next), certificates, transfers: Some(self.bodies) };
        let mut frames = node.commits(&query).await?;
        // If it stays silent, the next node is asked beside it.
        Ok((self.read(&node, &mut frames, Duration::MAX).await?, node, frames))
    }

    async fn read(
        &self,
        node: &Node,
        frames: &mut Frames<Commit>,
        silence: Duration,
    ) -> Result<Vec<Block>> {
        let (mut run, mut transfers) = (Vec::new(), 0);
        let (mut height, mut parent) = (self.next, self.parent);
        loop {
            let frame = timeout(silence, frames.next()).await;
            let frame = frame.map_err(|_| node.unreachable("its stream is silent"))?;
            let commit = frame?.ok_or_else(|| node.unreachable("its stream ended"))?;
            let header = &commit.header;
            if header.height != height || parent.is_some_and(|parent| parent != header.parent) {
                return Err(node.bad_answer(Rejection::BrokenChain(header.height)));
            }
            match &commit.body {
                Some(body) => {
                    body.contents().check(header).map_err(|cause| node.bad_answer(cause))?
                }
                None if self.bodies => return Err(node.bad_answer("a block has no body")),
                None => {}
            }
            (height, parent) = (height.next(), Some(header.hash()));
            transfers += commit.body.as_ref().map_or(0, |body| body.transfers.len());
            let has_room = run.len() + 1 < RUN_BLOCKS && transfers < RUN_TRANSFERS;
            if has_room && self.light.is_past(height) {
                run.push((commit.header, commit.body));
            } else {
                run.push(self.light.accept_commit(node, commit).await?);
                return Ok(run);
            }
        }
    }
}
