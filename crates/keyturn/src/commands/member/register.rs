//! The commands that read and change an asset's register.

use std::fmt::Write;

use keyturn_api::MemberRecord;
use keyturn_chain::{AccountId, Action, Agent, Amendment, AssetCode, AssetId, Register};
use keyturn_client::Light;
use keyturn_payments::Error;
use serde_json::json;

use crate::commands::payment::Acting;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::Report;
use crate::party::Party;
use crate::source::{Source, verified_report};

#[derive(Debug, clap::Args)]
pub struct Amending {
    /// The asset's issuer: a wallet, or test:N
    #[arg(long, value_name = "ISSUER")]
    from: Party,
    #[command(flatten)]
    acting: Acting,
    #[command(flatten)]
    source: Source,
}

#[derive(Debug, clap::Args)]
pub struct Add {
    /// The bank's account: an id, a wallet, an account file, or test:N
    account: Party,
    /// A BIC, or a clearing system and a member id, such as USABA:021040078
    #[arg(long)]
    agent: Agent,
    #[command(flatten)]
    moving: Moving,
    #[command(flatten)]
    amending: Amending,
}

#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Moving {
    /// Let an agent go to another account than it has had. Its references stay behind, so a
    /// transaction that it sends again is paid again
    #[arg(long = "move")]
    pub is_allowed: bool,
}

#[derive(Debug, clap::Args)]
pub struct Named {
    /// A BIC, or SYSTEM:ID
    #[arg(value_name = "AGENT", required_unless_present = "agent", conflicts_with = "agent")]
    named: Option<Agent>,
    /// The same, as `member add` takes it
    #[arg(long)]
    agent: Option<Agent>,
    #[command(flatten)]
    amending: Amending,
}

#[derive(Debug, clap::Args)]
pub struct List {
    /// The asset's code [default: the network's first asset]
    #[arg(long, value_name = "CODE")]
    asset: Option<AssetCode>,
    #[command(flatten)]
    source: Source,
}

/// The register of the asset of `account`.
pub async fn register_of(light: &Light, account: AccountId) -> Result<Register> {
    let (account, _) = light.account(account).await.map_err(Error::of_sender)?;
    Ok(light.register(account.standing.asset()).await?)
}

impl Moving {
    /// The chain would reject a move too, but could not say from where.
    pub fn amendment(
        self,
        register: &Register,
        agent: Agent,
        account: AccountId,
    ) -> Result<Amendment> {
        let is_listed = register.account_of(&agent) == Some(account);
        let other = register.listings_of(&agent).find(|it| it.account != account && !is_listed);
        if let Some(other) = other.filter(|_| !self.is_allowed) {
            let cause = format!(
                "{agent} has had the account {}. Its references stay there, so a transaction that it \
                 sends again would be paid again. If it will send none again, give --move",
                other.account
            );
            return Err(failure("refused", cause));
        }
        Ok(Amendment::Add { agent, account, may_move: self.is_allowed })
    }
}

impl Amending {
    pub fn run(&self, amendment: impl FnOnce(&Register) -> Result<Amendment>) -> Result<Report> {
        let issuer = self.from.id(&self.source.roots)?;
        let register =
            self.source.run("the register", async |it| register_of(&it, issuer).await)?;
        self.acting.run(&self.source, &self.from, Action::Amend(amendment(&register)?.into()))
    }
}

impl Add {
    pub fn run(self) -> Result<Report> {
        let account = self.account.id_alone(&self.amending.source.roots)?;
        self.amending.run(|register| self.moving.amendment(register, self.agent, account))
    }
}

impl Named {
    pub fn run(self, amendment: fn(Agent) -> Amendment) -> Result<Report> {
        let agent = self.named.or(self.agent).expect("clap requires one");
        self.amending.run(|_| Ok(amendment(agent)))
    }
}

impl List {
    pub fn run(self) -> Result<Report> {
        self.source.run("the register", async |light| {
            let asset = match self.asset {
                None => AssetId::FIRST,
                Some(code) => {
                    let assets = (0..).map(AssetId).zip(light.assets().await?);
                    let mut named =
                        assets.filter(|(_, it)| it.terms.is_some_and(|it| it.code == code));
                    let unknown =
                        || failure(BAD_INPUT, format_args!("no asset has the code {code}"));
                    named.next().ok_or_else(unknown)?.0
                }
            };
            let register = light.register(asset).await?;
            let members = MemberRecord::all(&register);
            let former = register.listings().filter(|it| !it.is_current);
            let former =
                Vec::from_iter(former.map(|it| json!({"agent": it.agent, "account": it.account})));
            let mut text = format!("{:<20} {:<64}  message key\n", "agent", "account");
            for MemberRecord { agent, account, message_key } in &members {
                let none =
                    if register.mailbox(account).is_some() { "shut by a lock" } else { "none" };
                let key = message_key.map_or(none.to_owned(), |key| format!("{key:.16}"));
                writeln!(text, "{agent:<20} {account}  {key}")?;
            }
            text += match register.is_on {
                true => "The register is on",
                false => "The register counts only once its issuer has run `member start`",
            };
            let fields = json!({"started": register.is_on, "members": members, "former": former});
            Ok(verified_report(light.checkpoint_status(), fields, text))
        })
    }
}
