//! `keyturn payment`: paying with keys that are never on a machine with a network, or that several
//! holders keep.

mod check;
mod document;
mod holders;
mod sign;
mod summary;

use std::fmt::Write;
use std::path::PathBuf;

use keyturn_api::Encoded;
use keyturn_chain::control::{GrantPath, Holder};
use keyturn_chain::{Account, Amount, Format, Height, Order, Reference, Transfer};
use keyturn_client::{AccountFile, Client, History, Light, Payments, ReferenceText, Search};
use keyturn_crypto::{Owner, Rule};
use serde_json::json;

use self::document::{Claim, Document, Line, Rekey};
use self::holders::Approvals;
use self::summary::VOIDING;
use super::account::{is_frozen, may_be_frozen, report_change_of_keys};
use super::pay::file::{Expected, Payroll, Row};
use super::pay::forecast::{Forecast, Purpose};
use super::pay::results::Results;
use super::transfer::explain_pruned;
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::operator::grants;
use crate::output::{Report, progress};
use crate::party::Party;
use crate::source::{Source, verified_report};

/// How long the holders of a joint account have to sign, unless the draft says otherwise.
const JOINT_HOURS: u32 = 24;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write the payments that have not been made yet to a file, unsigned. It needs no key
    Draft(Draft),
    /// Say in plain words what such a file orders, and who has signed it. It asks no node
    Show(summary::Show),
    /// Check such a file, and add one holder's signatures. It needs no node
    Sign(sign::Sign),
    /// Send a signed file, and wait for the verified receipts. It is safe to run again
    Submit(Submit),
}

#[derive(Debug, clap::Args)]
pub struct Draft {
    /// CSV with the columns to,amount,reference
    #[arg(required_unless_present_any = ["to", "new_keys"], conflicts_with_all = ["to", "amount", "reference"])]
    file: Option<PathBuf>,
    /// The sender: an account id, an account file, a wallet, or test:N
    #[arg(long, value_name = "ACCOUNT")]
    from: Party,
    /// The receiver of a single payment
    #[arg(long, value_name = "ACCOUNT", requires = "amount")]
    to: Option<Party>,
    /// Its amount
    #[arg(long, requires = "to")]
    amount: Option<Amount>,
    /// Its reference [default: a new one, so that each draft is another payment]
    #[arg(long, value_name = "TEXT", requires = "to")]
    reference: Option<ReferenceText>,
    /// In place of payments, give the account the keys or the holders of this account.json
    #[arg(long, value_name = "FILE", conflicts_with_all = ["file", "to"])]
    new_keys: Option<PathBuf>,
    /// The list of grants, from which a frozen account claims the new keys
    #[arg(long, value_name = "FILE", requires = "new_keys")]
    grant_keys: Option<PathBuf>,
    /// Stay valid this long, or for 512 windows if that is less. Any other order of the account
    /// then voids the draft [default: 24 for several holders, else one window]
    #[arg(long, value_name = "HOURS", value_parser = clap::value_parser!(u32).range(1..))]
    valid_hours: Option<u32>,
    /// Has no effect: all the account's orders are searched
    #[arg(long, value_name = "HEIGHT", default_value = "0", hide = true)]
    since: Height,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    expected: Expected,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
pub struct Submit {
    /// A file from `payment sign`
    file: PathBuf,
    /// Write each payment's outcome to this CSV file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    #[command(flatten)]
    source: Source,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Draft(draft) => draft.run(),
            Self::Show(show) => show.run(),
            Self::Sign(sign) => sign.run(),
            Self::Submit(submit) => submit.run(),
        }
    }
}

impl Draft {
    fn run(self) -> Result<Report> {
        let (mut payroll, mut out) = (Payroll::default(), Destination::new(&self.out)?);
        if let Some(path) = &self.file {
            out = out.apart_from(path)?;
            payroll = Payroll::read(path, self.from.id(&self.source.roots)?)?;
        }
        if let (Some(to), Some(amount)) = (&self.to, self.amount) {
            if amount == Amount(0) {
                return Err(failure(BAD_INPUT, "the amount is zero"));
            }
            let reference = self.reference.clone();
            let reference = reference.unwrap_or_else(|| Reference(rand::random()).into());
            payroll.push(Row {
                line: 1,
                reference,
                to: to.id(&self.source.roots)?,
                amount,
                padded: Vec::new(),
            });
        }
        self.expected.check(&payroll)?;
        self.source.run("the nodes", async |light| self.write(&light, &payroll, &out).await)
    }

    async fn write(&self, light: &Light, payroll: &Payroll, out: &Destination) -> Result<Report> {
        let (sender, search) = (self.from.id(&self.source.roots)?, self.from.search(self.since)?);
        let is_named = self.file.is_some() || self.reference.is_some();
        let purpose = if is_named { Purpose::Sign } else { Purpose::SignNew };
        let forecast =
            Forecast::ask(light, payroll, sender, &search, purpose, &self.source).await?;
        if let Some((code, cause)) = forecast.obstacle(payroll) {
            return Err(failure(code, cause));
        }
        let (earlier, account) = (forecast.ended(), &forecast.account);
        let open = payroll.rows.iter().zip(&forecast.earlier).filter(|(_, paid)| paid.is_none());
        let mut payments: Vec<_> = open.map(|(row, _)| Line::of(row)).collect();
        let (mut keys, mut rekey, mut claim) = (account.keys.clone(), None, None);
        if let Some(new) = self.new_keys(light, account).await? {
            let reference = Reference(rand::random());
            match self.grant(account, &new)? {
                Some(grant) => (keys, claim) = (new, Some(Claim { reference, grant })),
                None => rekey = Some(Rekey { reference, keys: new, proofs: Approvals::default() }),
            }
        }
        let long_blocks = self.long_blocks(light, &keys, is_named)?;
        let after = long_blocks.map(|_| account.sent().hash);
        let (unpaid_through, last_valid) = match long_blocks {
            Some(blocks) => (forecast.height, forecast.height + blocks),
            None => (forecast.through, light.last_valid(forecast.through)),
        };
        let (mut history, mut proof) = (None, None);
        match (after, &mut payments[..]) {
            (_, []) => {}
            (Some(after), [only]) if !is_named => {
                only.reference = History::fresh_reference(after).to_string();
            }
            _ => {
                (history, proof) = match after {
                    Some(_) => (light.history(account, forecast.height).await?, None),
                    None => light.proved_history(sender).await?.unzip(),
                };
                if history.is_none() {
                    progress(
                        "warning: the account's history is pruned or too long for a draft, so \
                         its signers must name nodes",
                    );
                }
            }
        }
        let rows = payments.len();
        let total: u128 = payments.iter().map(|line| u128::from(line.amount.0)).sum();
        let document = Document {
            format: Format,
            network: light.network(),
            sender,
            since: Height::GENESIS,
            unpaid_through,
            last_valid,
            after,
            bulk_size: light.bulk_size(),
            payments,
            rekey,
            claim,
            approvals: Approvals::default(),
            keys,
            signatures: Vec::new(),
            history: history.map(Encoded),
            proof: proof.map(Encoded),
        };
        out.write_json(&document)?;
        let seconds = light.block_time().mul_f64(last_valid.since(light.height()) as f64).as_secs();
        let fields = json!({
            "rows": rows, "total": total.to_string(), "earlier": earlier,
            "last_valid": last_valid, "seconds_left": seconds, "long": long_blocks.is_some(),
        });
        let out = self.out.display();
        let mut text = match self.new_keys {
            Some(_) => format!("the change of keys is in {out}; the new holders sign first\n"),
            None => format!(
                "{rows} payments, {total} in all, are in {out}; {earlier} were settled before\n"
            ),
        };
        if document.is_empty() {
            text += "nothing is left to sign";
        } else {
            let span = summary::span(seconds);
            write!(text, "sign and submit them by height {last_valid}, in about {span}")?;
            text.extend(long_blocks.map(|_| VOIDING));
        }
        Ok(verified_report(light.checkpoint(), fields, text))
    }

    /// The keys of `--new-keys`, if `account` can get them.
    async fn new_keys(&self, light: &Light, account: &Account) -> Result<Option<Owner>> {
        let Some(path) = &self.new_keys else { return Ok(None) };
        let keys = AccountFile::read_for_new_use(path)?.keys;
        keyturn_client::require_unreplaced(light, &keys).await?;
        if keys.sole().is_none() {
            require(light, Rule::JointAccounts, "an account of several holders")?;
        }
        let strength = |owner: &Owner| owner.suite().map(|suite| suite.strength());
        if strength(&keys) < strength(&account.keys) {
            let cause = "an account is as strong as its weakest holder, and may not get weaker";
            return Err(failure("rejected", cause));
        }
        match self.grant_keys {
            None if is_frozen(light, account).await? => {
                let remedy = "`account replace --new-keys` starts its recovery";
                Err(failure("frozen", format!("the account is frozen; {remedy}")))
            }
            Some(_) if !may_be_frozen(light, account).await? => {
                Err(failure("refused", "the account is not frozen, so it needs no grant"))
            }
            _ => Ok(Some(keys)),
        }
    }

    /// The path of the grant of `keys` to `account`, if a list is given.
    fn grant(&self, account: &Account, keys: &Owner) -> Result<Option<Encoded<GrantPath>>> {
        let Some(list) = &self.grant_keys else { return Ok(None) };
        let holder = Holder::Account(account.posting.account);
        let (grant, path) = grants::find(&grants::read(list)?, holder)?;
        if (grant.old, grant.new) != (account.keys.fingerprint(), keys.fingerprint()) {
            return Err(failure(BAD_INPUT, "the list's row for this account names other keys"));
        }
        Ok(Some(Encoded(path)))
    }

    /// For how many blocks the orders are valid, if they are long.
    fn long_blocks(&self, light: &Light, owner: &Owner, is_named: bool) -> Result<Option<u64>> {
        let is_long =
            owner.sole().is_none() || (!is_named && light.version().has(Rule::LongOrders));
        let Some(hours) = self.valid_hours.or(is_long.then_some(JOINT_HOURS)) else {
            return Ok(None);
        };
        require(light, Rule::LongOrders, "--valid-hours")?;
        let blocks = (f64::from(hours) * 3600.0 / light.block_time().as_secs_f64()) as u64;
        // One window is left, so that a node that lags a little accepts them too.
        Ok(Some(blocks.min((Order::LONG_WINDOWS - 1) * light.genesis().window_blocks)))
    }
}

fn require(light: &Light, rule: Rule, what: &str) -> Result<()> {
    let cause = format!("{what} needs protocol version {}, which is not in force", rule.since());
    if light.version().has(rule) { Ok(()) } else { Err(failure("refused", cause)) }
}

/// A holder may have replaced its keys since it signed. A change that is past gives them nothing new.
async fn check_new_holders(light: &Light, document: &Document) -> Result<()> {
    let Some(new) = document.new_keys() else { return Ok(()) };
    let present = light.account(document.sender).await?.0.keys;
    if present != *new && (document.claim.is_some() || present == document.keys) {
        keyturn_client::require_unreplaced(light, new).await?;
    }
    Ok(())
}

impl Submit {
    fn run(self) -> Result<Report> {
        let (document, payroll) = Document::read(&self.file)?;
        let genesis = self.source.roots.genesis()?;
        document.require_network(genesis.hash())?;
        let transfers = document.transfers(&payroll)?;
        // Where nodes have pruned, a search of the orders' lives will do, unless the drafter's own
        // search was short. No signature covers `unpaid_through`, so it may only lengthen that.
        let first_valid = |it: &Transfer| it.order.id().first_valid(genesis.window_blocks);
        let since =
            transfers.iter().map(first_valid).fold(document.unpaid_through.next(), Height::min);
        let search = match document.since {
            Height::GENESIS => {
                Search { after: document.start(), ..Search::since(since.max(Height(1))) }
            }
            _ => Search::default(),
        };
        if let Some(change) = document.change_of_keys()? {
            let payments = Payments {
                list: std::slice::from_ref(&change),
                former: &[],
                search: Some(&search),
            };
            return self.source.run("a receipt", async |light| {
                check_new_holders(&light, &document).await?;
                let client = Client::start_briefly(light.clone());
                let paid = client.pay_signed(transfers, payments, |_, _| ()).await;
                let paid = paid.map_err(explain_pruned)?.remove(0);
                report_change_of_keys(&light, document.sender, &change.action, paid).await
            });
        }
        let results = Results::new(document.sender, &self.file, self.results.as_deref())?;
        let results = results.of_signed(&transfers);
        results.run(payroll, &search, None, &self.source, async |client, _, payroll, note| {
            client
                .pay_signed(transfers, payroll.payments(&search), note)
                .await
                .map_err(explain_pruned)
        })
    }
}
