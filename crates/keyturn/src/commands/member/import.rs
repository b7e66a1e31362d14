//! `keyturn member import`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use keyturn_chain::{AccountId, Action, Agent, Amendment, Item, Order, Outcome, Reference};
use keyturn_client::{Answer, Client, Light, Payer};
use keyturn_iso20022::Directory;
use keyturn_payments::csv::table::{self, Columns};
use serde_json::json;

use super::register::{Moving, register_of};
use crate::commands::interruptible;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::Report;
use crate::party::Party;
use crate::source::{Source, verified_report};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A gateway's directory: CSV with the columns agent and account, and clearing_system for a
    /// member id
    file: PathBuf,
    /// The asset's issuer: a wallet, or test:N
    #[arg(long, value_name = "ISSUER")]
    from: Party,
    #[command(flatten)]
    moving: Moving,
    #[command(flatten)]
    source: Source,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let rows = read(&self.file)?;
        self.source
            .run("the register", async |light| interruptible(self.import(&light, &rows)).await)
    }

    async fn import(&self, light: &Light, rows: &BTreeMap<Agent, AccountId>) -> Result<Report> {
        let register = register_of(light, self.from.id(&self.source.roots)?).await?;
        let new = Vec::from_iter(
            rows.iter().filter(|(agent, account)| register.account_of(agent) != Some(**account)),
        );
        let amendment = |(agent, account): &(&Agent, &AccountId)| {
            self.moving.amendment(&register, (*agent).clone(), **account)
        };
        let amendments: Vec<_> = new.iter().map(amendment).collect::<Result<_>>()?;
        let (payer, client) = (
            self.from.payer(&self.source.roots, light).await?,
            Client::start_briefly(light.clone()),
        );
        let mut outcomes = Vec::new();
        for some in amendments.chunks(Order::MAX_MEMBERS) {
            outcomes.extend(send(&client, &payer, some).await?);
            self.source.note_progress();
        }
        let rejected =
            Vec::from_iter(new.iter().zip(outcomes).filter_map(|((agent, _), outcome)| {
                if let Outcome::Rejected(reason) = outcome { Some((agent, reason)) } else { None }
            }));
        let (added, kept) = (new.len() - rejected.len(), rows.len() - new.len());
        let mut text = format!("{added} agents were added, and {kept} were listed before");
        text.extend(
            rejected.iter().map(|(agent, reason)| format!("\n{agent} was rejected: {reason}")),
        );
        let each = Vec::from_iter(
            rejected.iter().map(|(agent, reason)| json!({"agent": agent, "reason": reason})),
        );
        let fields = json!({"added": added, "unchanged": kept, "rejected": each});
        Ok(verified_report(light.checkpoint_status(), fields, text).ok_if(rejected.is_empty()))
    }
}

/// An amendment that is made twice changes nothing, so each run draws new references.
async fn send(client: &Client, payer: &Payer, amendments: &[Amendment]) -> Result<Vec<Outcome>> {
    let light = client.light();
    let last_valid = light.last_valid(light.present().await?.height);
    let item = |amendment: &Amendment| {
        let action = Action::Amend(amendment.clone().into());
        Item::from(Order::new(payer.account, Reference(rand::random()), last_valid, action))
    };
    let order =
        Order::dispatch(payer.account, last_valid, amendments.iter().map(item), Vec::new())?;
    let signed = payer.sign(light.genesis().hash(), vec![order]).await?.remove(0);
    let mut outcomes = Vec::new();
    for mut pending in client.submit_bulk(signed, None) {
        let unknown = "some agents may be listed, so run this again";
        outcomes.push(match pending.answer().await {
            Answer::Committed(receipt) => receipt.outcome,
            Answer::Refused(error) => return Err(anyhow::Error::from(error).context(unknown)),
            Answer::Conflict(_) | Answer::Logged(_) => return Err(failure("undecided", unknown)),
        });
    }
    Ok(outcomes)
}

fn read(path: &Path) -> Result<BTreeMap<Agent, AccountId>> {
    let (mut rows, mut directory) = (BTreeMap::new(), Directory::default());
    table::read(path, Columns { required: &["agent", "account"], quantity: None }, |row| {
        row.require_only(&["agent", "account", "clearing_system", "name", "comment"])?;
        let (id, system) =
            (row.get::<String>("agent")?, row.optional::<String>("clearing_system")?);
        let agent: Agent = match &system {
            Some(system) if system.contains(':') => {
                return Err(row.error("a clearing system has no colon"));
            }
            Some(system) => format!("{system}:{id}").parse().map_err(|cause| row.error(cause))?,
            None => id.parse().map_err(|_| {
                row.error(format_args!("{id:?} is no BIC, so it needs a clearing_system"))
            })?,
        };
        let account = row.get("account")?;
        // A gateway's own checks find ids that a spreadsheet has spoiled.
        directory.insert(&id, system.as_deref(), account).map_err(|cause| row.error(cause))?;
        if *rows.entry(agent.clone()).or_insert(account) != account {
            return Err(row.error(format_args!("{agent} has another account already")));
        }
        Ok(())
    })?;
    if rows.is_empty() {
        return Err(failure(BAD_INPUT, format_args!("{} lists no agent", path.display())));
    }
    Ok(rows)
}
