//! `keyturn pay --dry-run`. A rejected payment uses up its reference, so rows that would be rejected
//! are worth finding first.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_chain::{AccountId, Amount, Height, Reason};
use keyturn_client::{Light, Paid};
use serde_json::{Value, json};

use super::file::Payroll;
use super::results::{LISTED_ROWS, judge};
use crate::commands::transfer::explain_pruned;
use crate::failure::Result;
use crate::output::{List, Report};
use crate::party::{Party, about_sender};
use crate::source::Source;

/// Enough to hide the round trips to a far node, and few enough for a proxy's connections.
const RECEIVERS_AT_ONCE: usize = 128;

/// The file, and what the chain says of it if nodes were named.
struct Forecast(Payroll, Option<Chain>);

struct Chain {
    balance: Amount,
    earlier: Vec<Option<Paid>>,
    unknown_receivers: HashSet<AccountId>,
}

pub(super) fn run(
    payroll: Payroll,
    from: &Party,
    since: Height,
    source: &Source,
) -> Result<Report> {
    let ask = async |light| Chain::ask(&light, &payroll, from, since, source).await;
    let chain = source.has_nodes().then(|| source.run("the nodes", ask)).transpose()?;
    let forecast = Forecast(payroll, chain);
    let (rows, total) = (&forecast.0.rows, forecast.0.total);
    let mut fields = json!({"rows": rows.len(), "total": total.to_string(), "checked": false});
    let mut text = format!("{} payments, {total} in all; nothing was sent\n", rows.len());
    let Some(chain) = &forecast.1 else {
        text += "no node was named, so receivers, references and the balance are not checked";
        return Ok(Report::new(&fields, text).with_list(forecast));
    };
    let problems = || (0..rows.len()).filter_map(|at| Some((&rows[at], forecast.problem(at)?)));
    let is_due = |&at: &usize| chain.earlier[at].is_none() && forecast.problem(at).is_none();
    let due: u128 = (0..rows.len()).filter(is_due).map(|at| u128::from(rows[at].amount.0)).sum();
    let earlier = chain.earlier.iter().filter(|paid| matches!(paid, Some(Paid::Before(_)))).count();
    let (balance, failing) = (chain.balance, problems().count());
    let shortfall = due.saturating_sub(balance.0.into());
    text +=
        &format!("{earlier} have their outcome already; {due} is due, of a balance of {balance}");
    if shortfall > 0 {
        text += &format!("\nthe balance is {shortfall} short, so some rows would be rejected");
    }
    if failing > 0 {
        text += &format!("\n{failing} would not be paid:");
    }
    for (row, problem) in problems().take(LISTED_ROWS) {
        text += &format!("\nline {}: {problem}", row.line);
    }
    let checked = json!({
        "checked": true, "earlier": earlier, "problems": failing,
        "due": due.to_string(), "balance": balance, "shortfall": shortfall.to_string(),
    });
    checked
        .as_object()
        .into_iter()
        .flatten()
        .for_each(|(name, value)| fields[name] = value.clone());
    Ok(Report::new(&fields, text).with_list(forecast).ok_if(failing == 0 && shortfall == 0))
}

impl Chain {
    async fn ask(
        light: &Light,
        payroll: &Payroll,
        from: &Party,
        since: Height,
        source: &Source,
    ) -> Result<Self> {
        let (sender, search) = (from.id(&source.roots)?, from.search(since)?);
        let balance = light.account(sender).await.map_err(about_sender)?.0.posting.balance;
        let earlier = light.earlier_attempts(sender, payroll.payments(&search)).await;
        let earlier = earlier.map_err(explain_pruned)?.0;
        let open = payroll.rows.iter().zip(&earlier).filter(|(_, paid)| paid.is_none());
        let receivers: HashSet<_> = open.map(|(row, _)| row.to).collect();
        let unknown = stream::iter(receivers).map(async |id| {
            let exists = light.is_said_to_exist(id).await?;
            source.note_progress();
            Ok::<_, keyturn_client::Error>((!exists).then_some(id))
        });
        let unknown = unknown.buffer_unordered(RECEIVERS_AT_ONCE).try_filter_map(async |id| Ok(id));
        Ok(Self { balance, earlier, unknown_receivers: unknown.try_collect().await? })
    }
}

impl Forecast {
    fn problem(&self, place: usize) -> Option<String> {
        let chain = self.1.as_ref()?;
        match &chain.earlier[place] {
            Some(paid @ Paid::Conflict(_)) => judge(paid).1,
            Some(paid) => judge(paid).1.map(|reason| format!("it was rejected before: {reason}")),
            None => (chain.unknown_receivers.contains(&self.0.rows[place].to))
                .then(|| Reason::UnknownReceiver.to_string()),
        }
    }
}

impl List for Forecast {
    fn name(&self) -> &'static str {
        "payments"
    }

    fn items(&self) -> Box<dyn Iterator<Item = Value> + '_> {
        Box::new(self.0.rows.iter().zip(&self.0.payments).zip(0..).map(
            |((row, payment), place)| {
                let mut item =
                    json!({"to": row.to, "amount": row.amount, "reference": payment.reference});
                if let Some(problem) = self.problem(place) {
                    (item["line"], item["problem"]) = (row.line.into(), problem.into());
                }
                item
            },
        ))
    }
}
