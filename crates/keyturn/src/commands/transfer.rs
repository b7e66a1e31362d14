//! `keyturn transfer`.

use std::time::Duration;

use keyturn_chain::{Action, Amount};
use keyturn_client::Light;
use keyturn_crypto::Hash;

use super::payment::Acting;
use crate::failure::Result;
use crate::output::Report;
use crate::party::Party;
use crate::source::Source;
use crate::timeout::seconds;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The sender: a wallet, or test:N
    #[arg(long, value_name = "WALLET")]
    from: Party,
    /// The receiver: an account id, a wallet, an account file, or test:N
    #[arg(long, value_name = "ACCOUNT")]
    to: Party,
    /// A whole number of the smallest unit
    #[arg(long)]
    amount: Amount,
    /// Only reserve the money. It comes back unless the receiver accepts it within this time
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    hold: Option<Duration>,
    /// Bind the hold to the terms with this digest, so that it settles only together with all of those
    #[arg(long, value_name = "DIGEST", requires = "hold")]
    terms: Option<Hash>,
    #[command(flatten)]
    acting: Acting,
    #[command(flatten)]
    source: Source,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let (receiver, amount) = (self.to.id_alone(&self.source.roots)?, self.amount);
        let action = match self.hold {
            None => Action::Pay { receiver, amount },
            Some(time) => {
                let blocks =
                    self.source.run("the nodes", async |light| hold_blocks(&light, time).await)?;
                Action::Hold { receiver, amount, blocks, terms: self.terms.map(Into::into) }
            }
        };
        self.acting.run(&self.source, &self.from, action)
    }
}

/// The blocks of a hold that lasts for at least `time`.
pub async fn hold_blocks(light: &Light, time: Duration) -> Result<u32> {
    light.tip().await?;
    Ok(keyturn_payments::hold_blocks(light, time)?)
}
