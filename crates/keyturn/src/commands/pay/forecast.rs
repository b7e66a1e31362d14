//! What the chain says of a file before anything is sent. A rejected payment uses up its reference,
//! so whatever `--dry-run` foresees also stops a real run.

use std::collections::HashSet;

use keyturn_chain::{Account, AccountId, Height, Reason};
use keyturn_client::{Light, Paid, Search, Standing};
use serde_json::{Value, json};

use super::file::Payroll;
use super::results::{LISTED_ROWS, judge};
use crate::commands::account::is_frozen;
use crate::commands::transfer::{explain_pruned, warn_of_frozen};
use crate::failure::Result;
use crate::output::{List, Report};
use crate::party::about_sender;
use crate::source::Source;

pub struct Forecast {
    /// Each row's outcome up to the height `through`, if it has one.
    pub earlier: Vec<Option<Paid>>,
    pub through: Height,
    /// False if a row may also have had its outcome in a block that nodes have pruned.
    pub is_whole: bool,
    /// The sender as of `height`, which is `through` or before.
    pub account: Account,
    pub height: Height,
    /// The rows that would not be paid, by their places, each with its cause.
    pub problems: Vec<(usize, String)>,
    due: u128,
    is_frozen: bool,
}

/// What the rows are looked up for.
#[derive(Clone, Copy)]
pub enum Purpose {
    Sign,
    /// Their references have just been drawn.
    SignNew,
    /// They are signed already.
    Submit,
}

/// The file, and its forecast if nodes were named.
struct DryRun(Payroll, Option<Forecast>);

impl Forecast {
    pub async fn ask(
        light: &Light,
        payroll: &Payroll,
        sender: AccountId,
        search: &Search,
        purpose: Purpose,
        source: &Source,
    ) -> Result<Self> {
        light.recall_record(sender, search);
        // The balance comes first, so a row that another run pays meanwhile is never counted twice.
        let (account, height) = light.account(sender).await.map_err(about_sender)?;
        let earlier = match purpose {
            Purpose::Sign => {
                let found = payroll.earlier_attempts(light, sender, search).await;
                found.map(|(earlier, through)| (earlier, through, true))
            }
            Purpose::SignNew => Ok((vec![None; payroll.rows.len()], height, true)),
            Purpose::Submit => payroll.known_attempts(light, sender, search).await,
        };
        let (earlier, through, is_whole) = earlier.map_err(explain_pruned)?;
        assert!(height <= through, "a long order must follow only orders that were searched");
        let open = || payroll.rows.iter().zip(&earlier).filter(|(_, paid)| paid.is_none());
        let receivers: HashSet<_> = open().map(|(row, _)| row.to).collect();
        let standings =
            light.said_standings(&Vec::from_iter(receivers), || source.note_progress()).await?;
        let to_frozen = open().filter(|(row, _)| standings[&row.to] == Standing::Frozen);
        to_frozen.take(LISTED_ROWS).for_each(|(row, _)| warn_of_frozen(row.to));
        let payable = open().filter(|(row, _)| standings[&row.to] != Standing::Unknown);
        let due = payable.map(|(row, _)| u128::from(row.amount.0)).sum();
        let problem = |place: usize| match &earlier[place] {
            Some(paid @ Paid::Conflict(_)) => judge(paid).1,
            Some(paid) => judge(paid).1.map(|reason| format!("it was rejected before: {reason}")),
            None => (standings[&payroll.rows[place].to] == Standing::Unknown)
                .then(|| Reason::UnknownReceiver.to_string()),
        };
        let problems = (0..earlier.len()).filter_map(|at| Some((at, problem(at)?))).collect();
        let is_frozen = open().next().is_some() && is_frozen(light, &account).await?;
        Ok(Self { earlier, through, is_whole, account, height, problems, due, is_frozen })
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
        self.earlier.iter().filter(|paid| matches!(paid, Some(Paid::Before(_)))).count()
    }

    /// Why the file must not be sent, as an error's code and a sentence with the remedy.
    pub fn obstacle(&self, payroll: &Payroll) -> Option<(&'static str, String)> {
        if self.is_frozen {
            let remedy = "`account replace` starts its recovery";
            return Some(("frozen", format!("the sender's account is frozen; {remedy}")));
        }
        if let Some((place, problem)) = self.problems.first() {
            let code = self.earlier[*place].as_ref().map_or("rejected", |paid| judge(paid).0);
            let (count, line) = (self.problems.len(), payroll.rows[*place].line);
            let cause = format!("{count} would not be paid, first line {line}: {problem}");
            return Some((code, format!("{cause}; correct those rows, or leave them out")));
        }
        let (shortfall, due) = (self.shortfall(), self.due);
        let cause = format!("the balance is {shortfall} short of the {due} that is due");
        (shortfall > 0).then(|| ("rejected", format!("{cause}; fund the account first")))
    }
}

pub(super) fn dry_run(payroll: Payroll, forecast: Option<Forecast>) -> Report {
    let (rows, total) = (&payroll.rows, payroll.total);
    let mut text = format!("{} payments, {total} in all; nothing was sent\n", rows.len());
    let Some(known) = &forecast else {
        text += "no node was named, so receivers, references and the balance are not checked";
        let fields = json!({"rows": rows.len(), "total": total.to_string(), "checked": false});
        return Report::new(&fields, text).with_list(DryRun(payroll, None));
    };
    let (earlier, Forecast { due, problems, .. }) = (known.ended(), known);
    let balance = known.account.posting.balance;
    text +=
        &format!("{earlier} have their outcome already; {due} is due, of a balance of {balance}");
    let obstacle = known.obstacle(&payroll);
    text.extend(obstacle.iter().map(|(_, cause)| format!("\n{cause}")));
    for (place, problem) in problems.iter().take(LISTED_ROWS) {
        text += &format!("\nline {}: {problem}", rows[*place].line);
    }
    let fields = json!({
        "rows": rows.len(), "total": total.to_string(), "checked": true, "earlier": earlier,
        "problems": problems.len(), "due": due.to_string(), "balance": balance,
        "shortfall": known.shortfall().to_string(), "frozen": known.is_frozen,
    });
    Report::new(&fields, text).with_list(DryRun(payroll, forecast)).ok_if(obstacle.is_none())
}

impl List for DryRun {
    fn name(&self) -> &'static str {
        "payments"
    }

    fn items(&self) -> Box<dyn Iterator<Item = Value> + '_> {
        Box::new(self.0.rows.iter().zip(&self.0.payments).zip(0..).map(
            |((row, payment), place)| {
                let mut item =
                    json!({"to": row.to, "amount": row.amount, "reference": payment.reference});
                if let Some(problem) = self.1.as_ref().and_then(|it| it.problem(place)) {
                    (item["line"], item["problem"]) = (row.line.into(), problem.into());
                }
                item
            },
        ))
    }
}
