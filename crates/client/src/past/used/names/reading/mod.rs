//! Reads an account's statement into its index, around what nodes have pruned.

mod listed;
mod rewinding;

use keyturn_chain::{AccountKind, Entry, Height};
use tokio::time::{Instant, sleep};

use super::{Currency, Known, UsedNames, fingerprints};
use crate::log::Sender;
use crate::past::used::{Bookmark, LASTING_OF_0_4, MAX_UNSTORED, Stored};
use crate::{Error, Notice, Result, Statement};

/// The lowest height above `pruned` and up to `last` at which `read` works, with what it gives. A hole
/// would outlast whatever keeps a node from answering now, so each must say that it has pruned the height before.
async fn first_kept<T, F: Future<Output = Result<T>>>(
    mut pruned: Height,
    last: Height,
    read: impl Fn(Height) -> F,
) -> Result<Option<(Height, T)>> {
    let (mut kept, mut first) = (last.next(), None);
    while pruned.next() < kept {
        let middle = Height(pruned.0.midpoint(kept.0));
        match read(middle).await {
            Err(error) if error.is_gone() => pruned = middle,
            found => (kept, first) = (middle, Some((middle, found?))),
        }
    }
    Ok(first)
}

impl UsedNames {
    pub(super) async fn read_on(&self, currency: Currency) -> Result<Height> {
        let began = Instant::now();
        let sender = self.state(currency).await?;
        self.read_to(&sender, sender.height, began).await
    }

    async fn state(&self, currency: Currency) -> Result<Sender> {
        let (proof, header) = match currency {
            Currency::Recent => self.light.account_proof(self.account).await?,
            _ => self.light.quick_account(self.account).await?,
        };
        let log_since = proof.state.log.map(|it| it.since).unwrap_or_default();
        Ok(Sender { account: proof.account, height: header.height, log_since })
    }

    /// Reads through the verified height `tip`, which was not below the newest block at `current_at`.
    pub(super) async fn read_to(
        &self,
        sender: &Sender,
        tip: Height,
        current_at: Instant,
    ) -> Result<Height> {
        let is_dated = self.shared.kind == AccountKind::Dated;
        let later = Box::pin(self.state_past_the_mark(sender)).await?;
        let sender = later.as_ref().unwrap_or(sender);
        let (proved, tip) = (Bookmark::of(sender), tip.max(sender.height));
        loop {
            let (mark, was_built) = {
                let mut known = self.shared.known.lock();
                let is_unchanged = match known.mark {
                    Some(mark) => mark.through < proved.through && mark.hash == proved.hash,
                    None if is_dated => {
                        !sender.may_have_ordered(self.light.genesis(), Height::GENESIS, tip)
                    }
                    None => sender.account.posting.entries == 0,
                };
                if is_unchanged {
                    known.mark = Some(proved);
                }
                if known.mark.is_some_and(|it| it.through >= tip) {
                    known.current_at = known.current_at.max(Some(current_at));
                    known.was_built = true;
                    return Ok(tip);
                }
                (known.mark, known.was_built)
            };
            let start = Instant::now();
            match is_dated {
                true => self.read_dated_page(sender, mark, proved).await?,
                false => self.read_lasting_page(sender, mark, proved, tip).await?,
            }
            if !was_built || self.shared.known.lock().recent.len() >= MAX_UNSTORED {
                self.store_if_due().await;
            }
            if !was_built && !is_dated {
                // No payment waits for this, so those come first, here and at the node.
                sleep(start.elapsed() / 2).await;
            }
        }
    }

    /// It has no holes, since only its silence proves that a reference is unused.
    async fn read_lasting_page(
        &self,
        sender: &Sender,
        mark: Option<Bookmark>,
        proved: Bookmark,
        tip: Height,
    ) -> Result<()> {
        let from = mark.map_or(sender.log_since, |it| it.through.next());
        let hash = mark.map(|it| it.hash);
        let page = self.light.statement_page_after(hash, self.account, from, tip).await;
        if self.is_of_another_history(mark, &page).await {
            return self.read_again(tip).await;
        }
        match page {
            // Only what it has received is lost.
            Err(error)
                if error.is_pruned() && from <= proved.through && sender.has_been_silent() =>
            {
                self.take_in(mark, None, proved)
            }
            Err(error) if error.is_pruned() => {
                let old = self.light.index(LASTING_OF_0_4, self.account);
                let old =
                    old.and_then(|it| Stored::open(&it).ok()).filter(|it| it.mark.through >= from);
                let mut known = self.shared.known.lock();
                let Some(old) = old else {
                    known.current_at = None;
                    return Err(error);
                };
                *known = Known { mark: Some(old.mark), stored: Some(old), ..Known::default() };
            }
            page => self.take_in(mark, Some(page?), proved),
        }
        Ok(())
    }

    async fn read_dated_page(
        &self,
        sender: &Sender,
        mark: Option<Bookmark>,
        end: Bookmark,
    ) -> Result<()> {
        let (from, tip) = (mark.map_or(Height::GENESIS, |it| it.through.next()), end.through);
        let hash = mark.map(|it| it.hash);
        if mark.is_none() && self.jump_to_first_order(sender, mark).await? {
            return Ok(());
        }
        let page = self.light.statement_page_after(hash, self.account, from, tip).await;
        if self.is_of_another_history(mark, &page).await {
            return self.read_again(tip).await;
        }
        let is_pruned = mark.is_some() && page.as_ref().is_err_and(Error::is_pruned);
        if is_pruned && self.jump_to_first_order(sender, mark).await? {
            return Ok(());
        }
        match page {
            Err(error) if error.is_gone() => {
                let read = |from| self.light.statement_page(self.account, from, tip);
                let page = first_kept(from, tip, read).await?.map(|(_, page)| page);
                let last = page.as_ref().map_or(tip, |it| it.from.back(1));
                self.read_blocks(sender, from, last).await?;
                self.take_in(mark, page, end);
            }
            page => self.take_in(mark, Some(page?), end),
        }
        Ok(())
    }

    /// Goes on from the block of the first order after `mark`, if the floor shows which that is and a node
    /// has it. The entries before it then do not matter, whoever has pruned them.
    async fn jump_to_first_order(&self, sender: &Sender, mark: Option<Bookmark>) -> Result<bool> {
        let from = mark.map_or(Height::GENESIS, |it| it.through.next());
        let first = sender.first_order(self.light.genesis(), from);
        let Some(through) = first.filter(|_| self.light.sees_everything()) else {
            return Ok(false);
        };
        let body = match self.light.commits(through, true).next().await {
            Err(error) if error.is_pruned() => return Ok(false),
            block => block?.1.expect("it was asked for"),
        };
        let Some((_, posting)) = body.posting(&self.account) else { return Ok(false) };
        let entries = Entry::of_account(&self.account, through, &body);
        self.shared.known.lock().recent.extend(fingerprints(self.shared.kind, &entries));
        self.take_in(mark, None, Bookmark { through, hash: posting.entries_hash });
        Ok(true)
    }

    /// Takes in the orders of these blocks. A page of the statement needs the account's entries before
    /// it, so none shows the first ones after a pruned entry.
    async fn read_blocks(&self, sender: &Sender, from: Height, last: Height) -> Result<()> {
        let may_have_ordered = |from, to| sender.may_have_ordered(self.light.genesis(), from, to);
        if !may_have_ordered(from, last) {
            return Ok(());
        }
        // A receipt shows an order, but not that its block has no other. So this stays a hole.
        if !self.light.sees_everything() {
            self.skip_through(last)?;
            return Box::pin(self.read_listed(from, last)).await;
        }
        let read = |height| async move { self.light.commits(height, true).next().await.map(drop) };
        let mut next = first_kept(from.back(1), last, read).await?.map_or(last.next(), |it| it.0);
        if next > from.max(Height(1)) && may_have_ordered(from, next.back(1)) {
            self.skip_through(next.back(1))?;
        }
        let mut blocks = self.light.commits(next, true);
        while next <= last && may_have_ordered(next, last) {
            let body = blocks.next().await?.1.expect("it was asked for");
            let entries = Entry::of_account(&self.account, next, &body);
            self.shared.known.lock().recent.extend(fingerprints(self.shared.kind, &entries));
            self.light.notify(Notice::Statement { through: next, to: sender.height });
            next = next.next();
        }
        Ok(())
    }

    /// Fails unless the user does without the blocks up to `through`, which every node has pruned.
    fn skip_through(&self, through: Height) -> Result<()> {
        let mut known = self.shared.known.lock();
        if known.was_built || !self.light.options().allow_pruned_references {
            known.current_at = None;
            return Err(Error::Unindexed { through });
        }
        drop(known);
        let lack =
            format!("the index lacks the references up to height {through}, which are pruned");
        self.light.notify(Notice::Warning(lack));
        Ok(())
    }

    /// Moves on from the mark `before`, to the end of `page` or else to `end`.
    fn take_in(&self, before: Option<Bookmark>, page: Option<Statement>, end: Bookmark) {
        if let Some(page) = &page {
            self.shared.plain.take_in(&self.light, page);
            let heights = self.shared.heights.lock().upgrade();
            heights.inspect(|it| _ = it.take_in(page));
        }
        let new =
            Vec::from_iter(page.iter().flat_map(|it| fingerprints(self.shared.kind, &it.entries)));
        let reached =
            page.map_or(end, |it| Bookmark { through: it.through, hash: it.closing_hash });
        let mut known = self.shared.known.lock();
        // A search may have found damage meanwhile, and have had it start anew.
        if known.mark == before {
            known.recent.extend(new);
            known.mark = Some(reached);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use keyturn_api::ErrorCode::Pruned;

    use super::*;

    #[tokio::test]
    async fn no_block_is_skipped_while_a_node_that_may_have_it_is_away() {
        let pruned = Error::Gone { node: "one".to_owned(), error: Pruned.because("gone") };
        let below_7 = |error: Error| {
            move |height| ready(if height < Height(7) { Err(error.clone()) } else { Ok(()) })
        };
        let first = first_kept(Height(0), Height(20), below_7(pruned.clone())).await;
        assert_eq!(first, Ok(Some((Height(7), ()))));
        let mixed =
            Error::Mixed { wrong: pruned.into(), transient: Error::Busy.into(), is_lone: false };
        assert!(first_kept(Height(0), Height(20), below_7(mixed)).await.is_err());
    }
}
