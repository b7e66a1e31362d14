//! Recalls and their answers, which move no money.

use futures_util::future::{Either, join_all, ok};
use keyturn_chain::{AccountId, Order};
use keyturn_client::Record;
use keyturn_iso20022::{Reported, Telling};

use super::letters::final_status;
use super::{Objection, require_no};
use crate::App;
use crate::post::Reader;
use crate::refusal::{Answer, Refusal};

impl App {
    /// Delivers each transaction, unless any account of its assignee has had it. It sends none unless all
    /// can be delivered.
    pub(super) async fn tell_all(
        &self,
        tellings: &[Telling],
        objection: Option<&Objection>,
        reader: &Reader,
    ) -> Answer<String> {
        let (account, directory) = (self.teller().account(), &reader.known.roll.directory);
        // They have one assignee.
        let ever = tellings[0].receivers(directory);
        let references = tellings.iter().flat_map(|it| ever.iter().map(|&to| it.reference(to)));
        let logged = self.logged(references.collect()).await?;
        let mut outcomes = Vec::new();
        for (at, telling) in tellings.iter().enumerate() {
            let earlier =
                ever.iter().find_map(|&to| Some((to, *logged.get(&telling.reference(to))?)));
            outcomes.push(match earlier {
                Some((to, first)) => {
                    Either::Left(ok(self.told(telling, to, first, reader).await?))
                }
                None => {
                    require_no(objection)?;
                    let to = telling.receiver(directory).map_err(Refusal::malformed)?;
                    let (action, plaintext) = telling.order(account, to, &reader.keys.secret);
                    let letter =
                        self.letter((at, telling.reference(to)), action, &plaintext, reader)?;
                    Either::Right(async move {
                        self.told(telling, to, self.first_outcome(&letter).await?, reader).await
                    })
                }
            });
            tokio::task::consume_budget().await;
        }
        let told = join_all(outcomes).await.into_iter().collect::<Answer<Vec<_>>>()?;
        let statuses = Vec::from_iter(told.iter().map(|it| final_status(it.1)));
        Ok(super::report(tellings.iter().zip(&told).zip(&statuses).map(
            |((it, (to, _)), status)| Reported {
                message: it.message(),
                ids: it.ids.clone(),
                reference: Some(it.reference(*to)),
                status,
            },
        )))
    }

    /// Fails unless the order `first` has delivered `telling` to the account `to`.
    async fn told(
        &self,
        telling: &Telling,
        to: AccountId,
        first: Record,
        reader: &Reader,
    ) -> Answer<(AccountId, Record)> {
        let (account, reference) = (self.teller().account(), telling.reference(to));
        let (action, _) = telling.order(account, to, &reader.keys.secret);
        match Order::new(account, reference, first.id.last_valid(), action).id() == first.id {
            true => Ok((to, first)),
            false => Err(self
                .conflict(first, reference, "has delivered another message with its id")
                .await),
        }
    }
}
