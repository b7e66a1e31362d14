//! Proof files. What one holds depends on the checkpoint alone, never on a remembered anchor.

use std::ops::RangeInclusive;

use keyturn_api::ErrorCode;
use keyturn_chain::{
    Checkpoint, Distrust, Handover, Header, Height, ProofFile, Subject, Support, Trust,
};
use keyturn_files::files;

use super::committees::handovers_after;
use super::{Light, Notice, off_thread};
use crate::{Error, Node, Result};

/// With 150 hybrid validators, this many take 64 MB.
const MANY_HANDOVERS: usize = 100;
/// Leaves room for the rest of a file within what a verifier reads.
const MAX_HANDOVER_BYTES: u64 = files::MAX_BYTES - (16 << 20);

/// Where a file's handovers begin.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Start {
    Genesis,
    Checkpoint,
}

impl Light {
    /// A file that proves `subject` offline. At or below the checkpoint that is by hashes alone.
    /// Above it, the file has the handovers from the checkpoint's committee on, or with no
    /// checkpoint those since genesis.
    pub async fn prove(&self, subject: Subject) -> Result<ProofFile> {
        self.prove_from(Start::Checkpoint, self.checkpoint(), subject).await
    }

    /// As [`Self::prove`], for a verifier who may have an earlier checkpoint, or none. The file has the
    /// handovers since genesis, unless those are many. `published` is the checkpoint that verifiers have
    /// now, which takes the place of an earlier one of its own.
    pub async fn prove_to_anyone(
        &self,
        subject: Subject,
        published: Option<Checkpoint>,
    ) -> Result<ProofFile> {
        let checkpoint = published.into_iter().chain(self.checkpoint()).max_by_key(|it| it.height);
        let are_few = (self.schedule().newest().number as usize) < MANY_HANDOVERS;
        let start = if are_few { Start::Genesis } else { Start::Checkpoint };
        match self.prove_from(start, checkpoint, subject.clone()).await {
            Err(error) if error == Error::ProofTooLong || error.is_absent() => {
                self.prove_from(Start::Checkpoint, checkpoint, subject).await
            }
            proved => proved,
        }
    }

    async fn prove_from(
        &self,
        start: Start,
        checkpoint: Option<Checkpoint>,
        subject: Subject,
    ) -> Result<ProofFile> {
        subject.check()?;
        let height = subject.header().height;
        if self.header(height).await? != *subject.header() {
            return Err(Distrust::OtherBlock(height).into());
        }
        let checkpoint_header = match checkpoint {
            Some(checkpoint) => Some(self.header(checkpoint.height).await?),
            None => None,
        };
        if let Some(other) =
            checkpoint_header.as_ref().filter(|it| Some(Checkpoint::of(it)) != checkpoint)
        {
            return Err(Distrust::OtherBlock(other.height).into());
        }
        let (subject, checkpoint_header) = (&subject, checkpoint_header.as_ref());
        self.read_known(async |node| {
            let file =
                self.unverified_file(&node, start, subject.clone(), checkpoint_header).await?;
            let mut trust = Trust::new(self.genesis(), checkpoint)?;
            let checked = off_thread(move || file.verify(&mut trust).map(|_| file)).await;
            checked.map_err(|distrust| {
                self.0.handovers.lock().clear();
                node.bad_answer(distrust)
            })
        })
        .await
    }

    async fn unverified_file(
        &self,
        node: &Node,
        start: Start,
        subject: Subject,
        checkpoint: Option<&Header>,
    ) -> Result<ProofFile> {
        let (network, height) = (self.network(), subject.header().height);
        let (support, handovers, checkpoint_header) = match checkpoint {
            Some(checkpoint) if height == checkpoint.height => {
                (Support::Checkpoint(None), vec![], None)
            }
            Some(checkpoint) if height < checkpoint.height => {
                let path = node.ancestry(height, checkpoint.height).await?.ancestry.0;
                (Support::Checkpoint(Some(path)), vec![], None)
            }
            _ => {
                let held = self.0.last_support.lock().clone();
                let support = match held.filter(|(block, _)| *block == subject.header().hash()) {
                    Some((_, support)) => support,
                    None => node.evidence(height).await?.into_support().1,
                };
                let first = match checkpoint.filter(|_| start == Start::Checkpoint) {
                    Some(checkpoint) => self.committee_after(node, checkpoint.height).await?,
                    None => 0,
                };
                let last = self.committee_after(node, height.back(1)).await?;
                let handovers = self.handovers_from(node, first.max(1)..=last, height).await?;
                (support, handovers, checkpoint.cloned())
            }
        };
        let file = ProofFile { network, subject, support, handovers, checkpoint_header };
        Ok(if start == Start::Checkpoint { file.shortened() } else { file })
    }

    /// The number of the committee of the block after `height`. If `node` cannot say, it is a bound
    /// that takes in more handovers.
    async fn committee_after(&self, node: &Node, height: Height) -> Result<u32> {
        let schedule = self.schedule();
        if schedule.covers(height.next()) {
            return Ok(schedule.committee_at(height.next()).number);
        }
        let is_checkpoint = self.checkpoint().is_some_and(|it| it.height == height);
        match node.next_committee(height).await {
            Ok(next) => Ok(next.committee.0.number.min(schedule.first().number)),
            Err(error) if error.api_code() == Some(ErrorCode::NotFound) => {
                Ok(if is_checkpoint { 0 } else { schedule.first().number })
            }
            Err(error) => Err(error),
        }
    }

    /// The unverified handovers to the committees `numbers` that come before the block at `height`.
    async fn handovers_from(
        &self,
        node: &Node,
        numbers: RangeInclusive<u32>,
        height: Height,
    ) -> Result<Vec<Handover>> {
        let download = self.pool().downloads.begin(node).await;
        let mut handovers: Vec<Handover> = Vec::new();
        let (mut wanted, mut bytes) = (numbers.clone(), 0);
        if let count @ MANY_HANDOVERS.. = wanted.clone().count() {
            let cause = format!("this file needs {count} changes of committee");
            self.notify(Notice::Warning(format!("{cause}; a recent checkpoint keeps it small")));
        }
        while let Some(number) = wanted.clone().next() {
            let kept = self.0.handovers.lock().get(&number).cloned();
            let page = match (kept, handovers.last()) {
                (Some(kept), _) => vec![kept],
                (None, Some(last)) => handovers_after(node, &last.committee).await?.0,
                (None, None) => node.handovers(number - 1).await?.0,
            };
            if page.is_empty() {
                return Err(super::behind(node, height));
            }
            let held = handovers.len();
            handovers.extend(page.into_iter().zip(&mut wanted).map(|(handover, _)| handover));
            bytes += borsh::object_length(&handovers[held..]).expect("it has an encoding") as u64;
            if bytes > MAX_HANDOVER_BYTES {
                return Err(Error::ProofTooLong);
            }
            let done = numbers.start() + handovers.len() as u32 - 1;
            self.notify(Notice::Committees { done, newest: *numbers.end() });
            if !wanted.is_empty() {
                download.note_progress(handovers.len() - held).await;
            }
        }
        handovers.retain(|next| next.header.height < height);
        Ok(handovers)
    }
}
