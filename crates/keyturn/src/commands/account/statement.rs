//! `keyturn account statement`.

use std::io::{self, Write};
use std::path::PathBuf;

use jiff::tz::TimeZone;
use keyturn_api::EntryRecord;
use keyturn_chain::{AccountId, Entry, Height, Outcome, Role};
use keyturn_client::Light;
use keyturn_payments::csv::table;
use serde_json::{Value, json};

use crate::commands::receipt::describe_details;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::{List, Report};
use crate::party::Party;
use crate::period::{End, Heights, Period, When, format_time, time_zone};
use crate::source::{Source, verified_report};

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
    /// One day, such as 2027-01-06
    #[arg(long, conflicts_with_all = ["from", "to", "from_date", "to_date"])]
    date: Option<When>,
    /// The first day, or a time such as 2027-01-06T17:00:00+01:00
    #[arg(long, value_name = "DATE", conflicts_with = "from")]
    from_date: Option<When>,
    /// The last day, or a time before which the statement ends
    #[arg(long, value_name = "DATE", conflicts_with = "to")]
    to_date: Option<When>,
    /// Where those days start and end, such as Europe/Berlin [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = time_zone)]
    time_zone: Option<TimeZone>,
    /// Write the entries to this CSV file, and print only the totals
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    #[command(flatten)]
    source: Source,
}

const COLUMNS: &[&str] = &[
    "height",
    "transfer",
    "reference",
    "role",
    "counterparty",
    "amount",
    "outcome",
    "reason",
    "balance",
    "time",
    "memo",
    "created",
];

/// Entries, each with its block's time.
struct Entries(Vec<(Entry, u64)>);

impl Args {
    pub fn run(self) -> Result<Report> {
        let id = self.account.id(&self.source.roots)?;
        if let Some(to) = self.to.filter(|&to| to < self.from) {
            return Err(failure(BAD_INPUT, format!("--from {} is above --to {to}", self.from)));
        }
        let csv = Destination::optional(self.csv.as_deref())?;
        self.source.run("the statement", async |light| self.read(&light, id, csv).await)
    }

    fn period(&self) -> Period {
        Period {
            from: self.date.or(self.from_date).map_or(End::Height(self.from), End::Date),
            to: self.date.or(self.to_date).map(End::Date).or(self.to.map(End::Height)),
            zone: self.time_zone.clone().unwrap_or(TimeZone::UTC),
        }
    }

    async fn read(&self, light: &Light, id: AccountId, csv: Option<Destination>) -> Result<Report> {
        let Heights { from, to, is_closed } = self.period().heights(light).await?;
        let mut csv = match csv {
            Some(to) => Some((table::Writer::new(to.start()?, COLUMNS)?, to)),
            None => None,
        };
        let (mut kept, mut count, mut credits, mut debits) = (Vec::new(), 0, 0, 0);
        let mut page = light.statement_page(id, from, to).await?;
        let opening = page.opening_balance;
        loop {
            let next = async {
                match page.through < to {
                    true => light.statement_page(id, page.through.next(), to).await.map(Some),
                    false => Ok(None),
                }
            };
            let (times, next) = tokio::try_join!(light.times(&page.entries), next)?;
            for (entry, time) in page.entries.iter().zip(times) {
                count += 1;
                credits += entry.change().max(0);
                debits -= entry.change().min(0);
                match &mut csv {
                    Some((csv, to)) => {
                        to.blame(csv.write(&describe_entry(entry, format_time(time).into())))?
                    }
                    None => kept.push((entry.clone(), time)),
                }
            }
            let Some(next) = next else { break };
            page = next;
        }
        csv.map(|(csv, to)| to.blame(csv.finish())?.finish()).transpose()?;
        let (closing, from_time, time) =
            (page.closing_balance, light.time(from).await?, light.time(to).await?);
        let terms = light.terms_since(id, to).await?;
        let fields = json!({
            "asset": terms.map(|it| it.code), "decimals": terms.map(|it| it.decimals),
            "id": id, "from": from, "through": to, "from_time": from_time, "time": time,
            "closed": is_closed, "count": count,
            "opening_balance": opening, "closing_balance": closing,
            "credits": credits.to_string(), "debits": debits.to_string(),
        });
        let (first, last) = (format_time(from_time), format_time(time));
        let text = format!(
            "account {id}, heights {from} through {to}\nfrom {first} through {last}{}\n\
             opening {opening} + credits {credits} - debits {debits} = closing {}\n\
             {count} entries, proved complete",
            if is_closed { "" } else { "; the period is not over" },
            super::in_asset(closing, terms)
        );
        let report = verified_report(light.checkpoint_status(), fields, text);
        Ok(if self.csv.is_some() { report } else { report.with_list(Entries(kept)) })
    }
}

impl List for Entries {
    fn name(&self) -> &'static str {
        "entries"
    }

    fn items(&self) -> Box<dyn Iterator<Item = Value> + '_> {
        Box::new(self.0.iter().map(|(entry, time)| describe_entry(entry, (*time).into())))
    }

    fn write_text(&self, to: &mut dyn Write) -> io::Result<()> {
        self.0.iter().try_for_each(|(entry, time)| write_line(to, entry, *time))
    }
}

pub(super) fn describe_entry(entry: &Entry, time: Value) -> Value {
    let mut fields = json!(EntryRecord::from(entry));
    fields["time"] = time;
    fields
}

fn write_line(to: &mut dyn Write, entry: &Entry, time: u64) -> io::Result<()> {
    let Entry { height, reference, counterparty, balance, .. } = entry;
    let (change, time) = (entry.change(), format_time(time));
    write!(
        to,
        "{height:>10}  {time}  {reference}  {counterparty:.16}  {change:>+14}  {balance:>16}"
    )?;
    describe_details(&entry.details)
        .try_for_each(|(name, value)| write!(to, "  {name} {value}"))?;
    if !matches!(entry.role, Role::Payer | Role::Opener | Role::Receiver) {
        write!(to, "  as {}", json!(entry.role).as_str().unwrap_or_default())?;
    }
    match entry.outcome {
        Outcome::Settled => writeln!(to),
        Outcome::Held => writeln!(to, "  held"),
        Outcome::Declined => writeln!(to, "  declined"),
        Outcome::Expired => writeln!(to, "  expired"),
        Outcome::Delivered => writeln!(to, "  delivered"),
        Outcome::Rejected(reason) => writeln!(to, "  rejected: {reason}"),
    }
}
