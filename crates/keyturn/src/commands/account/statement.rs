//! `keyturn account statement`.

use std::fmt::Write;
use std::path::PathBuf;

use keyturn_api::EntryRecord;
use keyturn_chain::{Entry, Height, Outcome};
use keyturn_client::Statement;
use serde_json::json;

use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::Report;
use crate::source::{Source, verified_report};
use crate::table;
use crate::wallet::Party;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// An account id, a wallet, an account file, or test:N
    account: Party,
    /// The first height
    #[arg(long, value_name = "HEIGHT", default_value = "0")]
    from: Height,
    /// The last height [default: the newest]
    #[arg(long, value_name = "HEIGHT")]
    to: Option<Height>,
    /// Write the entries to this CSV file, and print only the totals
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    #[command(flatten)]
    source: Source,
}

const COLUMNS: [&str; 9] = [
    "height",
    "transfer",
    "reference",
    "role",
    "counterparty",
    "amount",
    "outcome",
    "reason",
    "balance",
];

impl Args {
    pub fn run(self) -> Result<Report> {
        let id = self.account.id(&self.source.roots)?;
        let (statement, checkpoint) = self.source.run("the statement", async |light| {
            let tip = light.tip().await?.height;
            let (from, to) = (self.from, self.to.unwrap_or(tip));
            if from > to || to > tip {
                let rule = format!("the range must run upward and end by the newest height, {tip}");
                return Err(failure(
                    BAD_INPUT,
                    format!("cannot list heights {from} to {to}: {rule}"),
                ));
            }
            Ok((light.statement(id, from, to).await?, light.checkpoint()))
        })?;
        let Statement { from, through, opening_balance, entries, closing_balance } = statement;
        let changes = || entries.iter().map(Entry::change);
        let credits: i128 = changes().filter(|&change| change > 0).sum();
        let debits: i128 = -changes().filter(|&change| change < 0).sum::<i128>();
        let mut fields = json!({
            "id": id, "from": from, "through": through, "count": entries.len(),
            "opening_balance": opening_balance, "closing_balance": closing_balance,
            "credits": credits.to_string(), "debits": debits.to_string(),
        });
        let mut text = format!("account {id}, heights {from} through {through}\n");
        let records = entries.iter().map(|entry| json!(EntryRecord::from(entry)));
        if let Some(path) = &self.csv {
            let mut file = table::Writer::create(path, &COLUMNS)?;
            records.into_iter().try_for_each(|row| file.write(&row))?;
            file.finish()?;
        } else {
            fields["entries"] = records.collect();
            entries.iter().try_for_each(|entry| write_line(&mut text, entry))?;
        }
        writeln!(
            text,
            "opening {opening_balance} + credits {credits} - debits {debits} = closing {closing_balance}"
        )?;
        write!(text, "{} entries, proved complete", entries.len())?;
        Ok(verified_report(checkpoint, fields, text))
    }
}

fn write_line(text: &mut String, entry: &Entry) -> std::fmt::Result {
    let Entry { height, reference, counterparty, balance, .. } = entry;
    let change = entry.change();
    write!(text, "{height:>10}  {reference}  {counterparty:.16}  {change:>+14}  {balance:>16}")?;
    match entry.outcome {
        Outcome::Settled => writeln!(text),
        Outcome::Rejected(reason) => writeln!(text, "  rejected: {reason}"),
    }
}
