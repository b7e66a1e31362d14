//! Whether an account has received anything under a reference.

use keyturn_chain::{AccountId, Height, Reference};

use crate::past::is_received;
use crate::{Light, Result};

impl Light {
    /// Whether an entry of `account` from the height `since` on, which is none of its own orders, has
    /// `reference`. It says no for the entries that nodes have pruned.
    pub async fn has_received(
        &self,
        account: AccountId,
        (reference, created): (Reference, Option<u64>),
        since: Height,
    ) -> Result<bool> {
        let indexed = self.received_up_to(account, reference, created.is_some()).await;
        let Some((mark, has)) = indexed else {
            return self.shows_received(account, reference, since..=self.height(), None).await;
        };
        let later = mark.through.next()..=self.height();
        if has || self.shows_received(account, reference, later, Some(mark.hash)).await? {
            return Ok(true);
        }
        if created.is_none() {
            return Ok(false);
        }
        // A dated account's index begins with its first order.
        let skipped = self.sender(account).await?.and_then(|it| {
            let has_ordered = it.may_have_ordered(self.genesis(), Height::GENESIS, mark.through);
            if has_ordered {
                it.first_order(self.genesis(), Height::GENESIS)
            } else {
                Some(mark.through)
            }
        });
        let Some(last) = skipped else { return Ok(false) };
        self.shows_received(account, reference, since..=last, None).await
    }

    /// A height below which this process's index proves that `account` has received nothing under any of
    /// `references`.
    pub async fn unreceived_below(&self, account: AccountId, references: &[Reference]) -> Height {
        let mut heights = Vec::new();
        for &reference in references {
            match self.received_up_to(account, reference, false).await {
                Some((mark, false)) => heights.push(mark.through.next()),
                _ => return Height::GENESIS,
            }
        }
        heights.into_iter().min().unwrap_or_default()
    }

    /// `known` is the hash of the account's entries before `heights`.
    async fn shows_received(
        &self,
        account: AccountId,
        reference: Reference,
        heights: std::ops::RangeInclusive<Height>,
        mut known: Option<keyturn_crypto::Hash>,
    ) -> Result<bool> {
        let (mut from, to) = heights.into_inner();
        while from <= to {
            let page = match self.statement_page_after(known, account, from, to).await {
                Err(error) if error.is_pruned() => break,
                page => page?,
            };
            if page.entries.iter().any(|it| it.reference == reference && is_received(it)) {
                return Ok(true);
            }
            (from, known) = (page.through.next(), Some(page.closing_hash));
        }
        Ok(false)
    }
}
