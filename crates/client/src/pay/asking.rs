//! Answers a run's questions with what nodes prove, and with the account's index.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use keyturn_chain::{Height, LogProof, Reference};
use tokio::time::{Instant, sleep, timeout};

use super::Payment;
use super::run::{Payers, Question, Reply};
use crate::fate::{Inquiry, Proof};
use crate::log::{Awaited, Sender};
use crate::past::{Currency, Sieve};
use crate::record::Sent;
use crate::{Dating, Light, Result, Search};

const RECEIPTS_AT_ONCE: usize = 16;
/// The longest wait for something that no answer depends on.
pub(super) const PATIENCE: Duration = Duration::from_secs(5);
/// If no block comes in this time beside two block times, the chain may have halted.
const HALT: Duration = Duration::from_secs(1);

pub(super) struct Asking<'a> {
    pub light: &'a Light,
    /// As the run began with it.
    pub sender: &'a Sender,
    pub payments: &'a [Payment],
    pub search: &'a Search,
    pub source: Source<'a>,
}

/// Where the searches of a run look.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    /// In all of the account's earlier orders, and in the log.
    Nodes,
    /// For payments that are signed already. If nodes have pruned the earlier orders, it does with those from
    /// [`Search::since`] on, or with what is known here.
    Signed,
    /// In the account's index first, which all bulks of a teller keep up to date together. An order under another
    /// spelling is found if it had its outcome when the payments were `asked` for.
    Index { asked: Instant, sieve: Option<&'a Sieve> },
}

impl Asking<'_> {
    pub async fn answer(&self, question: Question) -> Result<Reply> {
        let (light, id) = (self.light, self.sender.id());
        Ok(match question {
            Question::Sender => Reply::Sender(light.live_sender(id).await?),
            Question::Earlier(places, more) => Box::pin(self.earlier(&places, more)).await?,
            Question::Log(references) => {
                Reply::Entries(self.logged(&references, Awaited::All).await?)
            }
            Question::Spellings { others, own, payers } => Reply::Entries(match self.source {
                Source::Index { asked, .. } => {
                    Box::pin(self.indexed(others, &own, payers, asked)).await?
                }
                Source::Nodes | Source::Signed => self.logged(&others, Awaited::All).await?,
            }),
            Question::Names(places) => Box::pin(self.rare_spellings(&places)).await?,
            Question::Fates { sought, wanted, proof, is_new } => {
                // First, so that the mark is not above the state.
                let is_lasting = sought.iter().all(|it| it.dating == Dating::Lasting);
                let unused = match is_new.is_some() && is_lasting && proof == Proof::AtAnyCost {
                    true => light.unused_up_to(id, &Vec::from_iter(wanted.references())).await,
                    false => None,
                };
                if is_new == Some(true) {
                    light.account(id).await?;
                }
                let sender = match is_new {
                    Some(_) => light.live_sender(id).await?,
                    None => self.sender.clone(),
                };
                let inquiry =
                    Inquiry::new(light, &sender, &wanted, sought).starting(Height::GENESIS, unused);
                let findings = Box::pin(inquiry.run(proof)).await?;
                Reply::Fates(sender, findings)
            }
            Question::Uses { names, is_present } => {
                let currency = if is_present { Currency::present() } else { Currency::Recent };
                Reply::Uses(Box::pin(light.used_names(id).uses(&names, currency)).await?)
            }
            Question::Orders(records) => {
                let order =
                    async |record| Ok(Box::pin(light.receipt_of(&record)).await?.transfer.order);
                Reply::Orders(
                    stream::iter(records).map(order).buffered(RECEIPTS_AT_ONCE).collect().await,
                )
            }
            Question::Holders(references) => {
                let created = async |reference| {
                    let holder =
                        timeout(PATIENCE, light.holder(id, reference)).await.ok()?.ok()??;
                    Some(Dating::of(holder.transfer.order.details.created))
                };
                Reply::Holders(join_all(Vec::from_iter(references.into_iter().map(created))).await)
            }
            Question::Pause => {
                sleep(light.block_time()).await;
                Reply::Paused
            }
        })
    }

    async fn logged(&self, references: &[Reference], awaited: Awaited) -> Result<Vec<Sent>> {
        let mut found = Vec::new();
        let keep = |it: LogProof| found.push(Sent::logged(&it.entry));
        Box::pin(self.light.log_entries_from(awaited, self.sender.id(), references, keep)).await?;
        Ok(found)
    }

    /// As [`Question::Names`].
    async fn rare_spellings(&self, places: &[usize]) -> Result<Reply> {
        let payments = || places.iter().map(|&place| &self.payments[place]);
        let texts = payments().map(|it| it.name.any_text().expect("it has a BIC").clone());
        let (texts, wallet) = (texts.collect(), self.search.wallet.as_deref());
        let read = |asked| Box::pin(self.light.used_spellings(self.sender, texts, asked, wallet));
        Ok(match self.source {
            Source::Index { asked, .. } if payments().all(|it| it.details.created.is_none()) => {
                let own = Vec::from_iter(payments().map(Payment::reference));
                match self.unless_halted(read(Some(asked)), &own).await {
                    (Some(used), _) => Reply::Names(used?),
                    (None, repeats) => Reply::Entries(repeats),
                }
            }
            Source::Index { asked, .. } => Reply::Names(read(Some(asked)).await?),
            Source::Nodes | Source::Signed => Reply::Names(read(None).await?),
        })
    }

    /// As [`Question::Spellings`]. The log is asked only for what the index has, or if there is none.
    async fn indexed(
        &self,
        mut others: Vec<Reference>,
        own: &[Reference],
        payers: Payers,
        asked: Instant,
    ) -> Result<Vec<Sent>> {
        let light = self.light;
        let currency = match payers {
            Payers::Before(version) if let Some(end) = light.end_of_orders_before(version) => {
                Currency::Through(end)
            }
            _ => Currency::At(asked),
        };
        let index = light.index_of(self.sender);
        let (used, repeats) = self.unless_halted(index.lasting_among(&others, currency), own).await;
        let awaited = match used {
            None => return Ok(repeats),
            Some(Ok(Some(used))) => {
                others.retain(|it| used.contains(it));
                Awaited::All
            }
            Some(Ok(None)) if self.lacks_all(&others, currency).await => return Ok(repeats),
            Some(Ok(None) | Err(_)) => Awaited::Half,
        };
        Ok([repeats, self.logged(&others, awaited).await?].concat())
    }

    /// Waits for `read`, which needs a present state. If that fails or the chain seems to have halted, it also
    /// gives the log's entries under `own`, and does without `read` if each of those has one.
    async fn unless_halted<T>(
        &self,
        read: impl Future<Output = Result<T>>,
        own: &[Reference],
    ) -> (Option<Result<T>>, Vec<Sent>) {
        let (light, height) = (self.light, self.light.height());
        let (mut read, mut repeats) = (pin!(read), Vec::new());
        let mut result = timeout(HALT + 2 * light.block_time(), &mut read).await.ok();
        if result.as_ref().map_or(light.height() == height, Result::is_err) {
            tokio::select! {
                Ok(found) = self.logged(own, Awaited::Half) => repeats = found,
                late = &mut read, if result.is_none() => result = Some(late),
                else => {}
            }
        }
        match result {
            _ if repeats.len() == own.len() => (None, repeats),
            Some(result) => (Some(result), repeats),
            None => (Some(read.await), repeats),
        }
    }

    /// Whether the state at hand, or an index that another process keeps, shows `references` unused.
    async fn lacks_all(&self, references: &[Reference], currency: Currency) -> bool {
        let (state, Currency::Through(end)) = (self.sender, currency) else { return false };
        let stored = self.light.unused_up_to(state.id(), references).await;
        let last = state.account.posting.entries_hash;
        stored.is_some_and(|it| it.through >= end)
            || (state.height >= end
                && (!state.has_logged() || stored.is_some_and(|it| it.hash == last)))
    }
}
