//! What the statement shows of files that have left no copy here.

use keyturn_chain::{AccountId, Height, Outcome, Reference, Role};
use keyturn_client::Light;

use super::compare::{Earlier, Item};
use crate::Result;

/// Payments that are further apart than this many blocks are taken to be of different runs.
const GAP_BLOCKS: u64 = 20;
/// A busy account has more entries than a run can wait for.
const MAX_ENTRIES: usize = 200_000;
const FIRST_SPAN_BLOCKS: u64 = 256;

/// Some of an account's settled payments.
pub struct Excerpt<'a> {
    light: &'a Light,
    sender: AccountId,
    tip: Height,
    paid: Vec<(Height, Item)>,
    entries: usize,
    /// False once a part was pruned, or too long.
    pub is_whole: bool,
}

impl<'a> Excerpt<'a> {
    pub fn new(light: &'a Light, sender: AccountId, tip: Height) -> Self {
        Self { light, sender, tip, paid: Vec::new(), entries: 0, is_whole: true }
    }

    /// Reads the blocks after `first`. The newest come first, since it may not get all.
    pub async fn read_after(&mut self, first: Height) -> Result<()> {
        let (mut to, mut span) = (self.tip, FIRST_SPAN_BLOCKS);
        while to > first && self.is_whole {
            let before = to.back(span).max(first);
            self.read(before.next(), to).await?;
            (to, span) = (before, 4 * span);
        }
        Ok(())
    }

    /// Reads the blocks near `heights`, which are in order.
    pub async fn read_around(&mut self, heights: &[Height]) -> Result<()> {
        let groups =
            Vec::from_iter(heights.chunk_by(|one, next| next.since(*one) <= 2 * GAP_BLOCKS));
        for near in groups {
            let (first, last) = (near[0].back(GAP_BLOCKS), near[near.len() - 1] + GAP_BLOCKS);
            self.read(first, last.min(self.tip)).await?;
        }
        Ok(())
    }

    async fn read(&mut self, mut from: Height, to: Height) -> Result<()> {
        while from <= to && self.entries < MAX_ENTRIES {
            let page = match self.light.statement_page(self.sender, from, to).await {
                Err(error) if error.is_pruned() => break,
                page => page?,
            };
            let sent = page.entries.iter().filter(|it| it.role != Role::Receiver);
            self.paid.extend(sent.filter(|it| it.outcome == Outcome::Settled).map(|it| {
                (
                    it.height,
                    Item { reference: it.reference, to: it.counterparty, amount: it.amount },
                )
            }));
            self.entries += page.entries.len();
            from = page.through.next();
        }
        self.is_whole &= from > to;
        Ok(())
    }

    pub fn references(&self) -> impl Iterator<Item = Reference> {
        self.paid.iter().map(|it| it.1.reference)
    }

    pub fn retain(&mut self, keeps: impl Fn(&Item) -> bool) {
        self.paid.retain(|it| keeps(&it.1));
    }

    /// Its stretches of payments, each with its age in seconds at the usual pace of blocks.
    pub fn stretches(mut self) -> Vec<(u64, Earlier)> {
        self.paid.sort_by_key(|it| it.0);
        let stretch = |paid: &[(Height, Item)]| {
            let blocks = self.tip.since(paid[paid.len() - 1].0);
            let age = self.light.block_time().mul_f64(blocks as f64);
            (age.as_secs(), Earlier::Stretch(paid.iter().map(|it| it.1).collect()))
        };
        self.paid.chunk_by(|one, next| next.0.since(one.0) <= GAP_BLOCKS).map(stretch).collect()
    }
}
