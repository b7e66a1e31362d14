//! A stored mark may be of blocks that operators have given up since. The index would then miss whatever the
//! new blocks hold up to that height (journal/bugs/given-up-blocks-blinded-an-index.md).

use std::time::Duration;

use keyturn_chain::{AccountKind, Height};
use keyturn_crypto::Hash;
use keyturn_files::FileError;
use tokio::time::sleep;

use crate::light::off_thread;
use crate::log::Sender;
use crate::past::used::{Bookmark, Currency, UsedNames};
use crate::{Error, Result, Statement};

impl UsedNames {
    /// A stored mark that `sender` neither proves nor lies beyond.
    fn mark_ahead_of(&self, sender: &Sender) -> Option<Bookmark> {
        let known = self.shared.known.lock();
        let is_ahead = |it: &Bookmark| it.through >= sender.height && *it != Bookmark::of(sender);
        known.mark.filter(|it| !known.was_built && is_ahead(it))
    }

    /// A newer state, if the mark is ahead of `sender`. It sets back a mark that is ahead of that too.
    pub(super) async fn state_past_the_mark(&self, sender: &Sender) -> Result<Option<Sender>> {
        let mut later = None;
        // Another process may have stored it a moment ago.
        for pause in [Duration::ZERO, 2 * self.light.block_time()] {
            if self.mark_ahead_of(later.as_ref().unwrap_or(sender)).is_none() {
                return Ok(later);
            }
            sleep(pause).await;
            later = Some(self.state(Currency::Recent).await?);
        }
        let proved = later.as_ref().unwrap_or(sender);
        match self.mark_ahead_of(proved) {
            Some(mark) if mark.hash == Bookmark::of(proved).hash => {
                self.rewind(Bookmark::of(proved)).await?;
            }
            Some(_) => self.read_again(proved.height).await?,
            None => {}
        }
        Ok(later)
    }

    /// Whether it is proved that the account had another hash at `mark`, after which `page` was asked for. A
    /// node says `pruned` of a page that does not go on from the hash that it is given.
    pub(super) async fn is_of_another_history(
        &self,
        mark: Option<Bookmark>,
        page: &Result<Statement>,
    ) -> bool {
        let Some(Bookmark { through, hash }) = mark else { return false };
        match page {
            Ok(page) => page.opening_hash != hash,
            Err(error) if error.is_pruned() => {
                let page = self.light.statement_page(self.account, through.next(), through.next());
                Box::pin(page).await.is_ok_and(|it| it.opening_hash != hash)
            }
            Err(_) => false,
        }
    }

    /// Has the whole statement read again, since nothing tells where the histories part. A dated account's
    /// index keeps all its references. If nodes have pruned the start, it stays as it is, and this fails.
    pub(super) async fn read_again(&self, tip: Height) -> Result<()> {
        let is_dated = self.shared.kind == AccountKind::Dated;
        let start = self.light.statement_page(self.account, Height::GENESIS, Height(1));
        match Box::pin(start).await {
            Ok(_) => {}
            Err(error) if !error.is_gone() || !is_dated => return Err(error),
            Err(_) if self.light.options().allow_pruned_references => {}
            Err(_) => return Err(Error::Unindexed { through: tip }),
        }
        if !is_dated {
            self.start_anew();
            return Ok(());
        }
        self.rewind(Bookmark { through: Height::GENESIS, hash: Hash::default() }).await
    }

    async fn rewind(&self, to: Bookmark) -> Result<()> {
        let _turn = self.shared.storing.lock().await;
        let from = self.shared.known.lock().stored.as_ref().map(|it| it.mark);
        let mut stored = None;
        if let (Some(index), Some(from)) = (self.index.clone(), from) {
            let rewind = move || index.rewind(from, to).map_err(FileError::at(&index.0));
            stored = Some(off_thread(rewind).await?);
        }
        let mut known = self.shared.known.lock();
        let mark = stored.as_ref().map_or(to, |it| it.mark);
        (known.mark, known.stored, known.current_at) = (Some(mark), stored, None);
        Ok(())
    }
}
