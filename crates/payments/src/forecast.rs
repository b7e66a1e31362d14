//! What the chain says of a file before anything is sent. A rejected payment uses up its reference,
//! so whatever a dry run foresees also stops a real run.

use std::collections::{BTreeMap, HashSet};

use itertools::Itertools;
use keyturn_chain::{Account, AccountId, Action, Height, Outcome, Reason, Reference, Role};
use keyturn_client::Error::{Claimed, Misspelt, Redated};
use keyturn_client::{Attempts, Fate, HoldState, Light, Paid, Search, Standing};

use crate::{Error, Notice, Notify, Payroll, Result, duplicates, judge};

/// The most frozen receivers that a caller is told of.
const MAX_WARNINGS: usize = 20;
const SUSPENDED: &str = "the sender is suspended";

pub struct Forecast {
    pub fates: Vec<Fate>,
    /// As [`Attempts::through`].
    pub through: Height,
    /// The sender as of `height`, which is `through` or before.
    pub account: Account,
    pub height: Height,
    /// The rows that would not be paid, by their places, each with its cause.
    pub problems: Vec<(usize, String)>,
    /// The sum of the rows that are still to be paid.
    pub due: u128,
    pub is_frozen: bool,
    /// Those of the problems that are possible duplicates, each with its earlier reference.
    duplicates: BTreeMap<usize, Reference>,
    /// Whether nodes have pruned what the search for those needs.
    is_unchecked: bool,
}

/// What the rows are looked up for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Sign,
    /// They are those of a file, which may have been edited since a run began it.
    SignFile,
    /// Their references have just been drawn.
    SignNew,
    /// They are signed already.
    Submit,
}

impl Purpose {
    /// A draft, or a run that allows duplicates, is of a file too, which a later run may check.
    pub(crate) fn may_be_of_file(self) -> bool {
        matches!(self, Self::Sign | Self::SignFile | Self::Submit)
    }
}

impl Forecast {
    pub async fn ask(
        light: &Light,
        payroll: &Payroll,
        sender: AccountId,
        search: &Search,
        purpose: Purpose,
        notify: Notify<'_>,
    ) -> Result<Self> {
        // The balance comes first, so a row that another run pays meanwhile is never counted twice.
        let (account, height) = light.account(sender).await.map_err(Error::of_sender)?;
        light.require_live().await?;
        let earlier = match purpose {
            Purpose::Sign | Purpose::SignFile => {
                light.attempts_before_signing(sender, &payroll.payments, search).await
            }
            Purpose::SignNew => {
                light.require_fit(&account, &payroll.payments)?;
                Ok(Attempts { fates: vec![Fate::Unshown; payroll.rows.len()], through: height })
            }
            Purpose::Submit => light.known_attempts(sender, &payroll.payments, search).await,
        };
        let Attempts { fates, through } = earlier.map_err(Error::of_search)?;
        assert!(height <= through, "a long order must follow only orders that were searched");
        let open = || payroll.rows.iter().zip(&fates).filter(|(_, fate)| fate.is_open());
        let receivers: HashSet<_> = open().map(|(row, _)| row.to).collect();
        let mut standings = light
            .said_standings(&Vec::from_iter(receivers), account.standing.asset(), || {
                notify(Notice::Progress)
            })
            .await?;
        // An opening is alone in its list.
        let role =
            payroll.payments.first().map_or(Role::Payer, |it| it.order(sender, height).role(0));
        if role == Role::Opener {
            standings.values_mut().for_each(|standing| *standing = Standing::Open);
        }
        let to_frozen = open().filter(|(row, _)| standings[&row.to] == Standing::Frozen);
        to_frozen.take(MAX_WARNINGS).for_each(|(row, _)| notify(Notice::FrozenReceiver(row.to)));
        // The most that the balance falls short of its start. A hold that the sender takes raises it.
        let (mut spent, mut due) = (0, 0);
        for place in fates.iter().positions(Fate::is_open) {
            let (row, payment) = (&payroll.rows[place], &payroll.payments[place]);
            if matches!(payment.action, Action::Accept(_)) && row.to == sender {
                spent -= i128::from(row.amount.0);
            } else if standings[&row.to] != Standing::Unknown
                && payment.order(sender, height).role(0).is_debit()
            {
                spent += i128::from(row.amount.0);
            }
            due = spent.max(0).unsigned_abs().max(due);
            // A payment to oneself needs the money, and leaves it where it is.
            if matches!(payment.action, Action::Pay { .. }) && row.to == sender {
                spent -= i128::from(row.amount.0);
            }
        }
        let (mut duplicates, mut is_unchecked) = (BTreeMap::new(), false);
        if purpose.may_be_of_file() {
            duplicates::note(light, sender, payroll, &fates);
            duplicates::note_place(light, &account.posting, height);
        }
        if purpose == Purpose::SignFile {
            match duplicates::find(light, sender, payroll, (&fates, through), notify).await {
                Err(error) if error.is_pruned() => is_unchecked = true,
                found => duplicates = found?,
            }
        }
        let mut lapsed = BTreeMap::new();
        for (place, fate) in fates.iter().enumerate() {
            if let Fate::Made(record) = fate
                && let Some(end) = light.end_of(record).await?
                && end.outcome != Outcome::Settled
            {
                lapsed.insert(place, HoldState::Ended(end).name());
            }
        }
        let is_suspended = |place: usize| {
            account.standing.suspension().stops_debits()
                && payroll.payments[place].order(sender, height).role(0).is_debit()
        };
        let problem = |place: usize| match &fates[place].paid() {
            Some(_) if lapsed.contains_key(&place) => {
                Some(format!("its hold was made before, and is {}", lapsed[&place]))
            }
            Some(paid @ (Paid::Conflict(_) | Paid::Refused(_))) => judge(paid).1,
            Some(paid) => judge(paid).1.map(|reason| format!("it was rejected before: {reason}")),
            None if duplicates.contains_key(&place) => Some(format!(
                "it may be a duplicate, as its receiver has had its amount since this file was \
                 begun, under the reference {}, and no row names that payment",
                duplicates[&place]
            )),
            None if is_suspended(place) => Some(SUSPENDED.into()),
            None => match (standings[&payroll.rows[place].to], &payroll.payments[place].action) {
                (Standing::Unknown, _) => Some(Reason::UnknownReceiver.to_string()),
                (Standing::Unpayable(reason), Action::Pay { .. } | Action::Hold { .. }) => {
                    Some(reason.to_string())
                }
                _ => None,
            },
        };
        let problems = (0..fates.len()).filter_map(|at| Some((at, problem(at)?))).collect();
        let is_frozen = open().next().is_some() && is_frozen(light, &account).await?;
        Ok(Self {
            fates,
            through,
            account,
            height,
            problems,
            due,
            is_frozen,
            duplicates,
            is_unchecked,
        })
    }

    pub fn shortfall(&self) -> u128 {
        self.due.saturating_sub(self.account.posting.balance.0.into())
    }

    pub fn problem(&self, place: usize) -> Option<&str> {
        let found = self.problems.binary_search_by_key(&place, |problem| problem.0).ok();
        found.map(|at| self.problems[at].1.as_str())
    }

    /// How many rows have had their outcome.
    pub fn ended(&self) -> usize {
        self.fates.iter().filter(|fate| matches!(fate, Fate::Made(_))).count()
    }

    /// Whether a row may have been paid under another name.
    pub(crate) fn doubts_names(&self) -> bool {
        let is_redated = |it: &Fate| matches!(it, Fate::Hidden(Redated { .. }));
        self.is_unchecked || !self.duplicates.is_empty() || self.fates.iter().any(is_redated)
    }

    /// Whether any row is still to be sent.
    pub fn has_open(&self) -> bool {
        self.fates.iter().any(Fate::is_open)
    }

    /// Why the file must not be sent, with the remedy.
    pub fn obstacle(&self, payroll: &Payroll) -> Option<Error> {
        if self.is_frozen {
            let remedy = "`account replace` starts its recovery";
            return Some(Error::Frozen(format!("the sender's account is frozen; {remedy}")));
        }
        if payroll.is_atomic() && self.has_open() && self.ended() > 0 {
            let cause = "rows have had their outcome, so the others cannot settle with them";
            return Some(Error::Conflict(format!("{} {cause}", self.ended())));
        }
        if let Some((place, problem)) = self.problems.first() {
            let correct = match payroll.is_atomic() && self.ended() > 0 {
                true => "a new attempt needs new references for all rows",
                false => "correct those rows, or leave them out",
            };
            let (kind, remedy): (fn(String) -> Error, _) = match self.fates[*place] {
                Fate::Taken(_) => (
                    Error::Conflict,
                    "leave those rows out, since a new reference makes a new payment",
                ),
                Fate::TooOld(_) => (Error::TooOld, correct),
                Fate::Hidden(Redated { .. }) => (Error::Reused, correct),
                Fate::Hidden(Misspelt { .. }) => (Error::BadInput, correct),
                Fate::Hidden(Claimed) => (Error::Conflict, "leave those rows out"),
                Fate::Hidden(_) => (Error::Pruned, "name a node that keeps all bodies"),
                _ if self.duplicates.contains_key(place) => (
                    Error::Duplicate,
                    "put back the earlier references, or give --allow-duplicates for new payments",
                ),
                _ if problem == SUSPENDED => {
                    (Error::Rejected, "its issuer must reinstate it first")
                }
                _ => (Error::Rejected, correct),
            };
            let (count, line) = (self.problems.len(), payroll.rows[*place].line);
            let cause = format!("{count} would not be paid, first line {line}: {problem}");
            return Some(kind(format!("{cause}; {remedy}")));
        }
        if self.is_unchecked {
            let cause = "the file is partly paid, and nodes have pruned what would show a row whose \
                         reference was edited since; name a node that keeps all bodies, or give \
                         --allow-duplicates if none was";
            return Some(Error::Pruned(cause.into()));
        }
        let (shortfall, due) = (self.shortfall(), self.due);
        let cause = format!("the balance is {shortfall} short of the {due} that is due");
        (shortfall > 0).then(|| Error::Rejected(format!("{cause}; fund the account first")))
    }
}

/// A freeze catches only classical and retired keys, which are proved. That one is in force is the nodes' word.
pub async fn is_frozen(light: &Light, account: &Account) -> Result<bool> {
    let id = account.posting.account;
    Ok(account.standing.is_locked()
        || (can_freeze(light, account) && light.is_said_to_be_frozen(id).await?))
}

/// As [`is_frozen`], for a command that needs the account to be frozen.
pub async fn may_be_frozen(light: &Light, account: &Account) -> Result<bool> {
    let id = account.posting.account;
    Ok(account.standing.is_locked()
        || (can_freeze(light, account) && light.may_be_frozen(id).await?))
}

/// Whether a holder of `account` has only classical and retired keys.
pub fn can_freeze(light: &Light, account: &Account) -> bool {
    account.keys.strength_without(&light.retired()) == 0
}
