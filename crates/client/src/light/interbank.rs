//! What either party can be shown of the transfers between two banks.

use std::time::Duration;

use futures_util::FutureExt;
use keyturn_api::paths::{self, fill};
use keyturn_api::{EnvelopeQuery, Envelopes, ErrorCode};
use keyturn_chain::{AccountId, Action, Entry, Envelope, Fact, Height, LogFact, Receipt, Transfer};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::Light;
use crate::{Node, Result};

/// How long the other nodes get to show what the first one's log lacks.
const AFTER_AN_ANSWER: Duration = Duration::from_secs(1);

impl Light {
    /// The proof of each of up to 1,024 `facts` that any node shows, in their order. Nothing proves that
    /// the log lacks the others. It fails only if no node answers.
    pub async fn facts(&self, facts: &[Fact]) -> Result<Vec<Option<LogFact>>> {
        let (found, answer) = (Mutex::new(None), Notify::new());
        let read = async |node: Node| {
            let mut shown = Vec::new();
            if let Some(proofs) = node.facts(facts).await? {
                let header = proofs.header.clone();
                shown = proofs.check(facts).map_err(|cause| node.bad_answer(cause))?;
                self.confirm(&node, &header, Duration::ZERO).await?;
            }
            answer.notify_one();
            let mut found = found.lock();
            let found = found.get_or_insert_with(|| vec![None; facts.len()]);
            shown.into_iter().for_each(|(at, proof)| found[at] = Some(proof));
            let lacks = || node.lacks(ErrorCode::NotFound, "its log lacks some of the facts");
            found.iter().all(Option::is_some).then_some(()).ok_or_else(lacks)
        };
        let failure = tokio::select! {
            asked = self.pool().ask(read) => asked.err(),
            () = answer.notified().then(|()| sleep(AFTER_AN_ANSWER)) => None,
        };
        found.lock().take().ok_or_else(|| failure.expect("an answer leaves a list"))
    }

    /// The envelopes that have the messages at `positions` of the block at `height`. The statement of
    /// `account` must have shown those, since a node that lacks one counts as a liar.
    pub async fn envelopes(
        &self,
        account: AccountId,
        height: Height,
        positions: &[u32],
    ) -> Result<Vec<Envelope>> {
        debug_assert!(positions.is_sorted());
        let is_wanted = |(at, _): &&(u32, _)| positions.binary_search(at).is_ok();
        let read = async |node: Node| {
            let mut answer = node.envelopes(account, height).await?;
            answer.proofs.retain(|it| it.envelope.letters.iter().any(|it| is_wanted(&it)));
            answer.check().map_err(|cause| node.bad_answer(cause))?;
            let letters = answer.proofs.iter().flat_map(|it| &it.envelope.letters);
            if answer.header.height != height
                || !answer.proofs.is_sorted_by(|one, next| one.index < next.index)
                || letters.filter(is_wanted).count() != positions.len()
            {
                return Err(node.bad_answer("it leaves out a message that the statement shows"));
            }
            self.confirm(&node, &answer.header, Duration::ZERO).await?;
            Ok(answer.proofs.into_iter().map(|it| it.envelope).collect())
        };
        self.read_known(read).await
    }

    /// The entries of messages that `account` has received at `height`, from the first node that shows one
    /// that `is_wanted`. They have no balances, and nothing proves that they are all.
    ///
    /// It needs only that block. A page of the statement also needs the account's entry before it.
    pub async fn received_at(
        &self,
        account: AccountId,
        height: Height,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>> {
        let read = async |node: Node| {
            let (path, query) =
                (fill(paths::ENVELOPES, account), EnvelopeQuery { height, receipts: true });
            let answer: Envelopes = node.get_long_binary(&path, &query).await?;
            answer.check().map_err(|cause| node.bad_answer(cause))?;
            let mut entries = Vec::new();
            for Receipt { transfer: Transfer { order, .. }, position, outcome, .. } in
                &answer.receipts
            {
                let all = Entry::of_transfer(height, *position, (order.id(), order), *outcome);
                let own = all.filter(|(owner, it)| *owner == account && !it.role.is_senders());
                entries.extend(
                    own.map(|it| it.1).filter(|_| matches!(order.action, Action::Message(_))),
                );
            }
            entries.sort_by_key(|it| it.position);
            entries.dedup();
            if answer.header.height != height || !entries.iter().any(&is_wanted) {
                return Err(node.lacks(ErrorCode::Pruned, "it shows no such message"));
            }
            self.confirm(&node, &answer.header, Duration::ZERO).await.map(|()| entries)
        };
        self.read_known(read).await
    }
}
