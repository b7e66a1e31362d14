//! The report of `keyturn pay --dry-run`.

use keyturn_payments::{Forecast, Payroll};
use serde_json::{Value, json};

use crate::output::{List, Report};
use crate::paying::LISTED_ROWS;

/// The file, and its forecast if nodes were named.
struct DryRun(Payroll, Option<Forecast>);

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
    text.extend(obstacle.iter().map(|cause| format!("\n{cause}")));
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
                    json!({"to": row.to, "amount": row.amount, "reference": payment.reference()});
                if let Some(problem) = self.1.as_ref().and_then(|it| it.problem(place)) {
                    (item["line"], item["problem"]) = (row.line.into(), problem.into());
                }
                item
            },
        ))
    }
}
