//! A verified stream of commits, with no gap.

use std::time::Duration;

use keyturn_api::{Commit, CommitQuery};
use keyturn_chain::{Body, Distrust, Header, Height, Rejection};
use keyturn_crypto::Hash;
use tokio::time::timeout;

use super::Light;
use crate::{Error, Frames, Node, Result};

/// A stream that is silent for this many block times, and a second, is opened again elsewhere.
const SILENT_BLOCKS: u32 = 4;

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
}

impl Light {
    /// The blocks from `from` on, with their bodies if `bodies`.
    pub fn commits(&self, from: Height, bodies: bool) -> Commits {
        Commits { light: self.clone(), next: from.max(Height(1)), parent: None, bodies, open: None }
    }
}

impl Commits {
    /// Waits for the next block. After an error, which means that no node could give it, it may be
    /// called again. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Result<(Header, Option<Body>)> {
        let silence = SILENT_BLOCKS * self.light.block_time() + Duration::from_secs(1);
        let mut block = None;
        if let Some((node, mut frames)) = self.open.take() {
            match timeout(silence, self.read(&node, &mut frames)).await {
                Ok(Ok(read)) => block = Some((read, node, frames)),
                Ok(Err(fork @ Error::Distrust(Distrust::Conflict { .. }))) => return Err(fork),
                Ok(Err(_)) | Err(_) => {}
            }
        }
        let ((header, body), node, frames) = match block {
            Some(block) => block,
            None => self.light.read(async |node| self.reopen(node).await).await?,
        };
        self.open = Some((node, frames));
        (self.next, self.parent) = (header.height.next(), Some(header.hash()));
        Ok((header, body))
    }

    async fn reopen(&self, node: Node) -> Result<((Header, Option<Body>), Node, Frames<Commit>)> {
        let query =
            CommitQuery { from: Some(self.next), certificates: None, transfers: Some(self.bodies) };
        let mut frames = node.commits(&query).await?;
        Ok((self.read(&node, &mut frames).await?, node, frames))
    }

    async fn read(
        &self,
        node: &Node,
        frames: &mut Frames<Commit>,
    ) -> Result<(Header, Option<Body>)> {
        let commit = frames.next().await?.ok_or_else(|| node.unreachable("its stream ended"))?;
        let (header, body) = self.light.accept_commit(node, commit).await?;
        if header.height != self.next || self.parent.is_some_and(|parent| parent != header.parent) {
            return Err(node.bad_answer(Rejection::BrokenChain(header.height)));
        }
        match &body {
            Some(body) => body.contents().check(&header).map_err(|error| node.bad_answer(error))?,
            None if self.bodies => return Err(node.bad_answer("a block has no body")),
            None => {}
        }
        Ok((header, body))
    }
}
