//! Proving that a header is committed: by a hash path if a later one is trusted, and otherwise by a
//! certificate of the newest committee.

use std::sync::{Arc, Weak};
use std::time::Duration;

use keyturn_api::{Commit, ErrorCode};
use keyturn_chain::{Body, Evidence, Header, Height, Trust, Verified};
use tokio::time::timeout;

use super::{Light, off_thread};
use crate::{Error, Node, Result};

const LAG_BLOCKS: u64 = 2;

impl Light {
    /// The header of the block at `height`, which must be above 0.
    pub async fn header(&self, height: Height) -> Result<Header> {
        let read = async |node| self.header_from(&node, height).await;
        if height <= self.height() { self.read_known(read).await } else { self.read(read).await }
    }

    pub(super) async fn header_from(&self, node: &Node, height: Height) -> Result<Header> {
        self.start(node).await?;
        // An anchor from a node of release 0.1 lies below the checkpoint, so no path leads to it.
        if !self.is_below_top(height) && self.is_past(height) {
            self.by_certificate(node, node.status().await?.height).await?;
        }
        if self.is_below_top(height) {
            return self.by_path(node, height).await;
        }
        self.by_certificate(node, height).await
    }

    /// The header that `node` has at `height`, if its certificate is valid.
    pub(super) async fn by_certificate(&self, node: &Node, height: Height) -> Result<Header> {
        let evidence = node.evidence(height).await?;
        if evidence.header.height != height {
            let other = evidence.header.height;
            return Err(node.bad_answer(format_args!("block {other} for {height}")));
        }
        self.accept_evidence(node, evidence).await
    }

    /// Checks that `header`, which `node` gave, is committed. It first waits up to `grace` for the
    /// commit stream to bring the certificate.
    pub(crate) async fn confirm(
        &self,
        node: &Node,
        header: &Header,
        grace: Duration,
    ) -> Result<()> {
        if !self.knows(header) && timeout(grace, self.known(header)).await.is_err() {
            let is_true = tokio::select! {
                () = self.known(header) => true,
                fetched = self.fetch_once(header) => fetched?,
            };
            if !is_true {
                return Err(forged(node, header));
            }
        }
        self.no_conflict()
    }

    /// Checks a frame of `node`'s commit stream, unless its header is trusted already. The body is
    /// left unchecked.
    pub(crate) async fn accept_commit(
        &self,
        node: &Node,
        Commit { header, evidence, body }: Commit,
    ) -> Result<(Header, Option<Body>)> {
        match evidence.filter(|evidence| evidence.header == header) {
            Some(evidence) => self.accept_evidence(node, evidence).await.map(|_| ())?,
            None => self.confirm(node, &header, Duration::ZERO).await?,
        }
        Ok((header, body))
    }

    /// Whether a later committee than that of `height` is trusted. The keys of its own may be
    /// broken by now, so its certificates prove nothing.
    pub(super) fn is_past(&self, height: Height) -> bool {
        let trust = self.0.trust.read();
        trust.needs_path(height) || height < trust.schedule().newest().first_height
    }

    pub(super) fn is_below_top(&self, height: Height) -> bool {
        self.0.trust.read().top().is_some_and(|top| height <= top.height)
    }

    pub(super) async fn start(&self, node: &Node) -> Result<()> {
        if self.lacks_start() {
            let _turn = self.pool().downloads.begin(node).await;
            self.start_at_checkpoint(node).await?;
        }
        Ok(())
    }

    async fn accept_evidence(&self, node: &Node, evidence: Evidence) -> Result<Header> {
        let (header, support) = evidence.into_support();
        self.start(node).await?;
        if !self.is_past(header.height) {
            self.follow_committees(node, header.committee).await?;
            self.require_checkpoint_below(node, &header).await?;
        }
        let turn = self.0.verifying.lock().await;
        if self.knows(&header) {
            return self.no_conflict().map(|()| header);
        }
        if self.is_past(header.height) {
            drop(turn);
            let proved = self.pool().ask(async |any| self.by_path(&any, header.height).await);
            return if proved.await? == header { Ok(header) } else { Err(forged(node, &header)) };
        }
        let trust = self.0.trust.read().top_only();
        if !trust.holds(header.committee) {
            let cause = "no change of committee leads to its block";
            // Behind a balancer, the handovers may have come from a node that is a moment behind.
            return Err(match self.genesis().epochs().offset(header.height) < LAG_BLOCKS {
                true => node.lacks(ErrorCode::CatchingUp, cause),
                false => node.bad_answer(cause),
            });
        }
        let (verified, support) =
            off_thread(move || (trust.verify(&header, &support), support)).await;
        let verified = verified.map_err(|distrust| node.bad_answer(distrust))?;
        self.note_checkpoint_shown();
        *self.0.last_support.lock() = Some((verified.hash(), support));
        self.remember(&verified).map(|()| verified.into_inner())
    }

    pub(super) async fn by_path(&self, node: &Node, height: Height) -> Result<Header> {
        let trust = self.0.trust.read().top_only();
        let header = Self::ancestor_from(&trust, node, height).await?;
        self.remember(&header).map(|()| header.into_inner())
    }

    /// The header at `height`, which is not above the top of `trust`.
    pub(super) async fn ancestor_from(
        trust: &Trust,
        node: &Node,
        height: Height,
    ) -> Result<Verified<Header>> {
        let top = trust.top().expect("a later header is trusted");
        if height == top.height {
            return Ok(trust.verify_ancestor(top, None)?);
        }
        let record = node.ancestry(height, top.height).await.map_err(Error::if_absent_behind)?;
        if record.header.0.height != height {
            return Err(node.bad_answer("its hash path is of another block"));
        }
        let verified = trust.verify_ancestor(&record.header.0, Some(&record.ancestry.0));
        verified.map_err(|distrust| node.bad_answer(distrust))
    }

    fn knows(&self, header: &Header) -> bool {
        self.0.trust.read().knows(header)
    }

    async fn known(&self, header: &Header) {
        let mut heights = self.heights();
        while !self.knows(header) {
            heights.changed().await.expect("the light client owns the sender");
        }
    }

    /// Whether `header` is the one at its height.
    async fn fetch_once(&self, header: &Header) -> Result<bool> {
        let turn = {
            let mut fetching = self.0.fetching.lock();
            fetching.retain(|_, turn| turn.strong_count() > 0);
            let turn = fetching.get(&header.height).and_then(Weak::upgrade).unwrap_or_default();
            fetching.insert(header.height, Arc::downgrade(&turn));
            turn
        };
        let _turn = turn.lock().await;
        if self.knows(header) {
            return Ok(true);
        }
        Ok(self.claimed_header(header.height).await? == *header)
    }

    /// The header at a height that some node says it has. However many others lack it, that one is
    /// asked too (journal/bugs/balance-before-a-receipt.md).
    pub(super) async fn claimed_header(&self, height: Height) -> Result<Header> {
        let read =
            async |node| self.header_from(&node, height).await.map_err(Error::if_absent_behind);
        self.pool().ask(read).await
    }
}

fn forged(node: &Node, header: &Header) -> Error {
    node.bad_answer(format_args!("its block {} is forged", header.height))
}
