//! `keyturn hold`.

use std::sync::Arc;

use keyturn_api::DetailsRecord;
use keyturn_chain::{AccountKind, Action, Hold, Outcome, Pledge, TransferId};
use keyturn_client::{HoldState, Light};
use keyturn_payments::Created;
use serde_json::json;

use super::account::in_asset;
use super::payment::Acting;
use super::receipt::{detail_lines, report_receipt};
use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, failure};
use crate::output::Report;
use crate::party::Party;
use crate::source::{Source, verified_report};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Take the money that is held for an account. It is safe to run again
    Accept(End),
    /// Give that money back to its sender. It is safe to run again
    Decline(End),
    /// Show whether a hold is open, accepted, declined or expired, with that proved
    Show {
        /// The `id` that `transfer --hold` gave
        id: TransferId,
        #[command(flatten)]
        source: Source,
    },
}

// The ledger drops the end of a hold that has a memo.
#[derive(Debug, clap::Args)]
#[command(mut_arg("memo", |it| it.hide(true)))]
pub struct End {
    /// The `id` that `transfer --hold` gave
    id: TransferId,
    /// The hold's receiver: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    #[command(flatten)]
    acting: Acting,
    #[command(flatten)]
    source: Source,
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Accept(end) => end.run(Action::Accept, Outcome::Settled),
            Self::Decline(end) => end.run(Action::Decline, Outcome::Declined),
            Self::Show { id, source } => {
                source.run("the hold", async |light| show(&light, id).await)
            }
        }
    }
}

impl End {
    fn run(mut self, action: fn(Arc<Pledge>) -> Action, wanted: Outcome) -> Result<Report> {
        let (id, source, from) = (self.id, &self.source, self.from.id(&self.source.roots)?);
        let ((hold, mut state), (account, header)) = source.run("the hold", async |light| {
            Ok(tokio::try_join!(light.hold(id), light.account_with_block(from))?)
        })?;
        if hold.pledge.receiver != from {
            return Err(failure(
                BAD_INPUT,
                format_args!("the hold is for {}", hold.pledge.receiver),
            ));
        }
        let mut is_earlier = true;
        if let HoldState::Open { .. } = state {
            if account.standing.kind() == AccountKind::Dated {
                // A hold ends only once, so here a new time cannot make a second payment.
                self.acting.sending.details.created.get_or_insert(Created(header.time_ms));
            }
            let sent = self.acting.run(source, &self.from, action(hold.pledge.into()))?;
            if self.acting.is_draft() {
                return Ok(sent);
            } else if sent.is_ok() {
                let name = if wanted == Outcome::Settled { "accepted" } else { "declined" };
                return Ok(sent.with_field("state", name));
            }
            (_, state) = source.run("the hold", async |light| Ok(light.hold(id).await?))?;
            if let HoldState::Open { .. } = state {
                return Ok(sent.with_field("state", state.name()));
            }
            is_earlier = false;
        }
        let HoldState::Ended(end) = &state else { unreachable!("an open one is reported above") };
        let out = Destination::optional(self.acting.sending.receipt.as_deref())?;
        let report = source.run("the receipt", async |light| {
            report_receipt(&light, light.receipt(end.transfer).await?, out.as_ref()).await
        })?;
        let report = report.headed(&format!("the hold is {} already", state.name()));
        Ok(report
            .with_field("state", state.name())
            .with_field("earlier", is_earlier)
            .ok_if(end.outcome == wanted))
    }
}

async fn show(light: &Light, id: TransferId) -> Result<Report> {
    let (Hold { pledge, until, terms, .. }, state) = light.hold(id).await?;
    let Pledge { sender, reference, receiver, amount, details } = pledge;
    let asset = light.account(light.own_party(sender, receiver)).await?.0.standing.asset();
    let asset = light.asset_terms(asset).await?;
    let (height, end) = match &state {
        HoldState::Open { through } => (*through, None),
        HoldState::Ended(end) => (end.height, Some(end.transfer)),
    };
    let DetailsRecord { memo, created, .. } = (&details).into();
    let fields = json!({
        "id": id, "state": state.name(), "height": height, "sender": sender, "receiver": receiver,
        "amount": amount, "asset": asset.map(|it| it.code), "reference": reference, "until": until,
        "terms": terms, "end": end, "memo": memo, "created": created,
    });
    let mut text = format!(
        "{} at height {height}\nfrom       {sender}\nto         {receiver}\namount     {}\n\
         reference  {reference}\nuntil      height {until}",
        state.name(),
        in_asset(amount, asset)
    );
    text += &detail_lines(&details);
    text.extend(terms.map(|terms| format!("\nbound to   {terms}")));
    text.extend(end.map(|end| format!("\nended by   {end}")));
    Ok(verified_report(light.checkpoint_status(), fields, text))
}
