//! Many callers' single payments from one account, gathered into bulks (journal/gathering-payments.md).

mod calls;
mod desk;
mod pace;

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keyturn_api::ErrorCode;
use keyturn_chain::{AccountId, AccountKind, Action, Hold, Outcome, Reason};
use keyturn_crypto::Rule;
use tokio::task::JoinSet;

pub use self::calls::Counts;
use self::calls::Job;
use self::desk::Desk;
use crate::{
    Client, Error, Light, Name, Paid, PayOptions, Payer, Payment, Result, Together, Wallet,
};

/// Pays from one account for as long as it lives. Payments that come at about the same time share a
/// signature and a certificate. Its clones are one teller, and any number of others may serve the
/// same account, on any machine.
#[derive(Debug, Clone)]
pub struct Teller(Arc<Running>);

#[derive(Debug)]
struct Running {
    desk: Arc<Desk>,
    _task: JoinSet<()>,
}

impl Teller {
    /// It fails unless the wallet can pay. After a change of the account's keys, it reads the
    /// wallet's keys again. On a network before protocol version 6, it pays once that is raised.
    pub async fn open(client: &Client, wallet: Wallet) -> Result<Self> {
        let payer = wallet.payer(client.light()).await?;
        let teller = Self::start(client, payer.account, Some(payer), Some(wallet));
        match teller.0.desk.sender().await {
            Ok(_) | Err(Error::OldVersion(_)) => Ok(teller),
            Err(error) => Err(error),
        }
    }

    /// For keys that are at hand. It asks nothing before its first payment.
    pub fn of_payer(client: &Client, payer: Payer) -> Self {
        Self::start(client, payer.account, Some(payer), None)
    }

    /// For payments that are [signed elsewhere](Together::Signed).
    pub fn without_keys(client: &Client, account: AccountId) -> Self {
        Self::start(client, account, None, None)
    }

    fn start(
        client: &Client,
        account: AccountId,
        payer: Option<Payer>,
        wallet: Option<Wallet>,
    ) -> Self {
        client.insure_transfers();
        let desk = Arc::new(Desk::new(client.clone(), account, payer, wallet));
        let mut task = JoinSet::new();
        task.spawn(desk.clone().gather());
        task.spawn(desk.clone().hand_over());
        Self(Arc::new(Running { desk, _task: task }))
    }

    /// Makes each of `payments`, whose references differ, take effect at most once, and returns what became
    /// of each. It waits for as long as that takes, and signs again what expires with no outcome.
    ///
    /// The chain refuses a repeat, and proves its first outcome. It does not know a name's other spellings,
    /// or the account's orders from before protocol version 5, so those are searched first.
    ///
    /// # Errors
    /// After any error, or if the future is dropped, each payment that has had no result is in doubt. The
    /// same call finishes it.
    pub async fn pay(&self, payments: &[Payment], options: PayOptions<'_>) -> Result<Vec<Paid>> {
        let (PayOptions { together, mut on_result, search, known }, desk) = (options, &self.0.desk);
        let on_result =
            |place, paid: &Paid| on_result.iter_mut().for_each(|on_result| on_result(place, paid));
        let needs_7 = |it: &Payment| matches!(it.action, Action::Message(_) | Action::End(_));
        if payments.iter().any(needs_7) && !self.light().version().has(Rule::CreditTransfers) {
            return Err(Error::Unfit("a message or an end needs protocol version 7"));
        }
        let is_transaction = |it: &Payment| it.name.as_transaction().is_some();
        match together {
            Together::Shared => self.share(payments, on_result).await,
            _ if payments.iter().any(is_transaction) => {
                Err(Error::Unfit("a transaction shares its bulk with other calls"))
            }
            Together::Alone => {
                Box::pin(desk.pay_alone(payments, search.unwrap_or(&desk.search), known, on_result))
                    .await
            }
            Together::Whole => {
                Box::pin(desk.pay_atomically(payments, search.unwrap_or(&desk.search), on_result))
                    .await
            }
            Together::Signed(transfers) => {
                Box::pin(desk.client.pay_signed(transfers, payments, search, on_result)).await
            }
        }
    }

    /// Fails if the network's version or the account's kind does not take one of `payments`. Paying checks
    /// that too.
    pub async fn require_fit(&self, payments: &[Payment]) -> Result<()> {
        let sender = self.light().live_sender(self.account()).await?;
        self.light().require_fit_for(&sender, payments).await
    }

    /// The call fails only if each of its payments does.
    async fn share(
        &self,
        payments: &[Payment],
        mut on_result: impl FnMut(usize, &Paid),
    ) -> Result<Vec<Paid>> {
        let mut calls = FuturesUnordered::new();
        for (place, payment) in payments.iter().enumerate() {
            calls.push(async move { (place, self.call(Job::new(payment.clone())).await) });
        }
        let (mut results, mut failures) = (vec![None; payments.len()], 0);
        while let Some((place, paid)) = calls.next().await {
            failures += usize::from(paid.is_err());
            let paid =
                if failures == payments.len() { paid? } else { paid.unwrap_or_else(Paid::Refused) };
            on_result(place, results[place].insert(paid));
        }
        Ok(results.into_iter().flatten().collect())
    }

    /// Tries to accept `hold`, which is for this account. Acceptances that come at about the same time
    /// share one atomic bulk. If another makes that fail, this one is sent again alone.
    pub async fn accept(&self, hold: &Hold) -> Result<Paid> {
        let accept = Action::Accept(hold.pledge.clone().into());
        match self.end(accept.clone(), hold.terms.is_none()).await? {
            Paid::Now(record) | Paid::Before(record)
                if record.outcome == Outcome::Rejected(Reason::BulkFailed) =>
            {
                self.end(accept, false).await
            }
            // A block, or the account's share of the log, may have no room for so many at once.
            Paid::Refused(error)
                if matches!(
                    error.api_code(),
                    Some(ErrorCode::TooLarge | ErrorCode::LastingLimit)
                ) =>
            {
                self.end(accept, false).await
            }
            paid => Ok(paid),
        }
    }

    /// Tries to give `hold`, which is for this account, back to its sender.
    pub async fn decline(&self, hold: &Hold) -> Result<Paid> {
        self.end(Action::Decline(hold.pledge.clone().into()), false).await
    }

    /// A hold ends only once, so each attempt may have a name of its own.
    async fn end(&self, action: Action, may_join: bool) -> Result<Paid> {
        let mut payment = Payment::new(Name::drawn(), action);
        if Box::pin(self.kind()).await? == AccountKind::Dated {
            payment.details.created = self.light().newest().map(|it| it.time_ms);
        }
        self.call(Job { may_join, ..Job::new(payment) }).await
    }

    async fn call(&self, job: Job) -> Result<Paid> {
        self.0.desk.take(job)?.await.expect("every call that waits is answered")
    }

    pub fn account(&self) -> AccountId {
        self.0.desk.account
    }

    pub async fn kind(&self) -> Result<AccountKind> {
        Ok(self.0.desk.sender().await?.account.standing.kind())
    }

    pub fn light(&self) -> &Light {
        self.0.desk.light()
    }

    pub fn counts(&self) -> Counts {
        self.0.desk.counts()
    }

    /// The client that it sends through.
    pub fn client(&self) -> &Client {
        &self.0.desk.client
    }
}
