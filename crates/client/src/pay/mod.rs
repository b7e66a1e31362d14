//! Paying exactly once, however long ago an earlier attempt was.
//!
//! [`run`] has the rules. A [`Teller`] makes a run for each list or bulk, [`shell`] signs and sends for it,
//! and [`asking`] answers its questions.

mod asking;
mod earlier;
mod fit;
mod flow;
mod name;
mod packing;
mod payment;
mod run;
mod shell;
mod signed;
mod teller;
mod turn;

use keyturn_chain::{AccountId, Height, Transfer};

use self::asking::{Asking, Source};
pub(crate) use self::fit::ONLY_DATED;
pub use self::name::Name;
pub use self::payment::{Form, Letter, Payment};
use self::run::{Goal, Run};
pub use self::teller::{Counts, Teller};
use crate::fate::Proof;
use crate::{Error, Fate, Light, Record, Result, Search};

/// Gets each payment's place and result as that ends.
pub type OnResult<'a> = &'a mut (dyn FnMut(usize, &Paid) + Send);

/// How [`Teller::pay`] sends its payments.
#[derive(Default)]
pub struct PayOptions<'a> {
    pub together: Together,
    pub on_result: Option<OnResult<'a>>,
    /// Unless bulks are shared, this takes the place of the search with the teller's own wallet.
    pub search: Option<&'a Search>,
    /// For a list that is sent alone, what [`Light::attempts_before_signing`] has just found. The payments
    /// that have a result there, by [`Fate::paid`], keep it and are not sent.
    pub known: Option<Vec<Option<Paid>>>,
}

impl From<Together> for PayOptions<'_> {
    fn from(together: Together) -> Self {
        Self { together, ..Self::default() }
    }
}

/// What the payments of one call share a signature with.
#[derive(Debug, Clone, Default)]
pub enum Together {
    /// With those of other calls that come at about the same time. Of calls that wait for the same payment,
    /// at most one gets [`Paid::Now`]. A payment gets [`Error::Busy`] while 32,768 others are waiting.
    #[default]
    Shared,
    /// Only with each other, for a list of any length or a program that pays and ends. Dropping the future
    /// sends nothing more.
    Alone,
    /// They are one atomic bulk, of up to 256 of `Pay` and `Accept`.
    Whole,
    /// They are the members of these transfers, in order, which were signed elsewhere. One that expires is
    /// refused. A bulk that would repeat an earlier payment is not sent.
    Signed(Vec<Transfer>),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Paid {
    /// An order that this run sent has had this outcome since the run began. Another program may
    /// have sent the same order and get the same answer, so book payments by their references.
    Now(Record),
    /// An earlier attempt made it.
    Before(Record),
    /// This other payment has its reference, so it was not made.
    Conflict(Record),
    /// It has no outcome, and may still get one unless [`Error::is_proved_end`].
    Refused(Error),
}

/// What earlier attempts have made of some payments.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attempts {
    pub fates: Vec<Fate>,
    /// The height for [`Light::last_valid`]. It is no proof that any payment is unpaid.
    pub through: Height,
}

impl Light {
    /// What has become of each of `payments` since the account was opened, and the height up to which
    /// that is proved. A program that signs by itself takes [`Self::last_valid`] of that height.
    pub async fn earlier_attempts(
        &self,
        sender: AccountId,
        payments: &[Payment],
        search: &Search,
    ) -> Result<(Vec<Option<Paid>>, Height)> {
        let Attempts { fates, through } =
            self.attempts(sender, payments, search, Proof::AtAnyCost, false).await?;
        if fates.contains(&Fate::Unshown) {
            return Err(Error::NoStatement);
        }
        let through = fates.iter().filter_map(Fate::unpaid_through).fold(through, Height::min);
        Ok((fates.iter().map(Fate::paid).collect(), through))
    }

    /// As [`Self::earlier_attempts`], with only as much proof as makes the other payments safe to sign.
    /// That needs no statement.
    pub async fn attempts_before_signing(
        &self,
        sender: AccountId,
        payments: &[Payment],
        search: &Search,
    ) -> Result<Attempts> {
        self.attempts(sender, payments, search, Proof::IfCheap, false).await
    }

    /// As [`Self::earlier_attempts`], for payments that are signed already. If nodes have pruned, it
    /// searches only from [`Search::since`], or gives only what is known here. So it does not show that a
    /// payment is safe to sign.
    pub async fn known_attempts(
        &self,
        sender: AccountId,
        payments: &[Payment],
        search: &Search,
    ) -> Result<Attempts> {
        self.attempts(sender, payments, search, Proof::IfCheap, true).await
    }

    async fn attempts(
        &self,
        sender: AccountId,
        payments: &[Payment],
        search: &Search,
        proof: Proof,
        is_signed: bool,
    ) -> Result<Attempts> {
        let recent =
            self.end_of_search(if is_signed { Height::GENESIS } else { search.since }).await?;
        let sender = &self.live_sender(sender).await?;
        if !is_signed {
            self.require_fit_for(sender, payments).await?;
        }
        let through = recent.max(sender.height);
        let setup = self.setup(Goal::LookUp { proof, is_signed }, 0, through);
        let mut run = Run::new(setup, sender.clone(), payments, None);
        let source = if is_signed { Source::Signed } else { Source::Nodes };
        Asking { light: self, sender, payments, search, source }.look_up(&mut run).await?;
        Ok(Attempts { fates: run.fates(), through })
    }
}
