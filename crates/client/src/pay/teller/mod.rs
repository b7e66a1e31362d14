//! Many callers' single payments from one account, gathered into bulks (journal/gathering-payments.md).
//!
//! Each bulk is paid as a list is by [`Client::pay_all`]. Nothing here is needed to pay only once.

mod calls;
mod desk;
mod pace;

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use itertools::Itertools;
use keyturn_api::ErrorCode;
use keyturn_chain::{
    AccountId, AccountKind, Action, Details, Hold, Memo, Outcome, Reason, Reference,
};
use keyturn_names::Claim;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

pub use self::calls::Counts;
use self::calls::{Job, Naming};
use self::desk::{Desk, Names};
use crate::payer::Signatories;
use crate::{Client, Drawn, Light, Paid, Payer, Payment, ReferenceText, Result, Wallet};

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

/// What an ISO 20022 transaction orders. It has no `created`, in a dated account too.
#[derive(Debug, Clone)]
pub struct Transaction<'a> {
    /// Its name, in the right spelling.
    pub text: &'a ReferenceText,
    /// The references of that name's other spellings, but for one that it has claimed.
    pub spellings: &'a [Reference],
    pub action: Action,
    pub memo: Memo,
    /// In milliseconds since 1970.
    pub deadline: Option<u64>,
    /// When its message came. An order under another spelling is found if it had its outcome by then.
    pub came: Instant,
}

/// The tellers that calls of [`Client::pay`] share while any of them waits.
#[derive(Debug, Default)]
pub(crate) struct Tellers(Mutex<HashMap<AccountId, (Signatories, Weak<Running>)>>);

impl Teller {
    /// It fails unless the wallet can pay. After a change of the account's keys, it reads the
    /// wallet's keys again.
    pub async fn open(client: &Client, wallet: Wallet) -> Result<Self> {
        let payer = wallet.payer(client.light()).await?;
        Self::start(client, payer, Some(wallet)).ready().await
    }

    /// As [`Self::open`], for keys that are in no wallet.
    pub async fn of_payer(client: &Client, payer: Payer) -> Result<Self> {
        Self::start(client, payer, None).ready().await
    }

    fn start(client: &Client, payer: Payer, wallet: Option<Wallet>) -> Self {
        client.insure_transfers();
        let (desk, mut task) = (Arc::new(Desk::new(client.clone(), payer, wallet)), JoinSet::new());
        task.spawn(desk.clone().gather());
        task.spawn(desk.clone().hand_over());
        Self(Arc::new(Running { desk, _task: task }))
    }

    async fn ready(self) -> Result<Self> {
        self.0.desk.sender().await.map(|_| self)
    }

    /// Makes `payment` take effect at most once, and waits for as long as that takes. Of calls that
    /// wait for the same payment, at most one gets [`Paid::Now`].
    ///
    /// # Errors
    /// [`Error::Busy`](crate::Error::Busy) if 32,768 calls are waiting. After any error, or if the
    /// future is dropped, the payment is in doubt, and the same call finishes it.
    pub async fn pay(&self, payment: Payment) -> Result<Paid> {
        self.call(Job::new(payment)).await
    }

    /// As [`Self::pay`], for a payment that its reference alone names, in a dated account too. The
    /// chain then keeps that reference for ever.
    pub async fn pay_lasting(
        &self,
        reference: Reference,
        action: Action,
        memo: Memo,
    ) -> Result<Paid> {
        let payment = Payment { reference, action, details: Details { created: None, memo } };
        self.call(Job { is_lasting: true, ..Job::new(payment) }).await
    }

    /// Makes the claim that must come before a [transaction](Self::pay_transaction).
    pub async fn claim(&self, Claim { reference, memo }: Claim) -> Result<Paid> {
        let (action, details) = (Claim::action(self.account()), Details { created: None, memo });
        let job = Job::new(Payment { reference, action, details });
        self.call(Job { is_lasting: true, is_claim: true, ..job }).await
    }

    /// As [`Self::pay_lasting`]. Nothing is sent after the deadline, and each order expires by then unless
    /// blocks come late. It is then refused with [`Late`](crate::Error::Late). An order under another
    /// spelling has it refused with [`Respelt`](crate::Error::Respelt).
    pub async fn pay_transaction(&self, transaction: Transaction<'_>) -> Result<Paid> {
        let Transaction { text, spellings, action, memo, deadline, came } = transaction;
        let details = Details { created: None, memo };
        let job = Job::new(Payment { reference: text.reference(), action, details });
        let name = self.naming(text, spellings.to_vec());
        let name = Naming { text: None, asked: Some(came), is_transaction: true, ..name };
        self.call(Job { name, is_lasting: true, deadline, ..job }).await
    }

    /// As [`Self::pay`], for a payment whose reference is that of `text`. It also finds a payment under a
    /// [former spelling](Light::former), and refuses an unpaid one whose text is misspelt.
    pub async fn pay_as(&self, payment: Payment, text: &ReferenceText) -> Result<Paid> {
        let name = self.naming(text, text.other_spellings());
        self.call(Job { name, ..Job::new(payment) }).await
    }

    /// Sends `payments` as one atomic bulk of their own, unless they have had their outcome. They must
    /// be up to 256 of `Pay` and `Accept`. After any error, the same call finishes it.
    pub async fn pay_atomically(&self, payments: &[Payment]) -> Result<Vec<Paid>> {
        self.pay_atomically_as(payments, &[]).await
    }

    /// As [`Self::pay_atomically`], for payments whose references are those of `texts`. See [`Self::pay_as`].
    pub async fn pay_atomically_as(
        &self,
        payments: &[Payment],
        texts: &[&ReferenceText],
    ) -> Result<Vec<Paid>> {
        let names = texts.iter().map(|text| self.naming(text, text.other_spellings()));
        self.0.desk.pay_atomically(payments, Names::of(names)).await
    }

    fn naming(&self, text: &ReferenceText, spellings: Vec<Reference>) -> Naming {
        let quoted = self.light().quoted(text);
        let mut former = Vec::from_iter(spellings.iter().copied().chain(quoted));
        if self.0.desk.may_have_earlier_orders() {
            former = former.into_iter().chain(self.light().former(text)).unique().collect();
        }
        let text = text.is_special().then(|| text.clone());
        Naming {
            former,
            spellings,
            quoted,
            asked: Some(Instant::now()),
            text,
            is_transaction: false,
        }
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
        let mut payment = Payment::new(Drawn::random().reference(), action);
        if Box::pin(self.kind()).await? == Some(AccountKind::Dated) {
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

    /// `None` before protocol version 5.
    pub async fn kind(&self) -> Result<Option<AccountKind>> {
        Ok(self.0.desk.sender().await?.map(|it| it.account.standing.kind()))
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

impl Tellers {
    pub fn of(&self, client: &Client, payer: &Payer) -> Teller {
        let (keys, mut tellers) = (payer.signatories(), self.0.lock());
        let same = tellers.get(&payer.account).filter(|(held, _)| *held == keys);
        if let Some(running) = same.and_then(|(_, teller)| teller.upgrade()) {
            return Teller(running);
        }
        if tellers.len() == tellers.capacity() {
            tellers.retain(|_, (_, teller)| teller.strong_count() > 0);
        }
        let teller = Teller::start(client, payer.clone(), None);
        tellers.insert(payer.account, (keys, Arc::downgrade(&teller.0)));
        teller
    }
}
