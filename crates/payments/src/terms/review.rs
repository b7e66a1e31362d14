//! What the chain proves of terms and their holds.

use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_chain::{AssetTerms, Height, Outcome};
use keyturn_client::{Light, Lookup, Result};
use serde_json::{Value, json};

use super::{Part, Terms};

const LEGS_AT_ONCE: usize = 16;

/// The default is that of terms which no node was asked about.
#[derive(Debug, Default)]
pub struct Review {
    pub legs: Vec<LegReview>,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct LegReview {
    pub asset: Option<AssetTerms>,
    /// `None` for a payment of the settler's that nothing speaks against.
    pub state: Option<&'static str>,
}

impl Review {
    /// Calls `on_leg` whenever it has learnt of one.
    pub async fn ask(light: &Light, terms: &Terms, on_leg: impl Fn()) -> Result<Self> {
        let assets = light.assets().await?;
        let standing = |id| async move { Result::<_>::Ok(light.account(id).await?.0.standing) };
        let (assets, on_leg, standing) = (&assets, &on_leg, &standing);
        let each = Vec::from_iter(terms.legs().map(|(number, part)| async move {
            let (from, to) = tokio::try_join!(standing(part.from), standing(part.to))?;
            let asset = from.asset();
            let state = match part.from == terms.settler() {
                _ if asset != to.asset() => Some("wrong_asset"),
                true => None,
                false => Some(hold_state(light, terms, number, part).await?),
            };
            let is_stopped = from.suspension().stops_debits() || to.suspension().stops_credits();
            let state = match state {
                None | Some("held" | "missing") if is_stopped => Some("suspended"),
                other => other,
            };
            on_leg();
            let asset = assets.get(asset.index()).and_then(|it| it.terms);
            Result::<_>::Ok(LegReview { asset, state })
        }));
        let mut legs: Vec<_> = stream::iter(each).buffered(LEGS_AT_ONCE).try_collect().await?;
        let funds = light.account(terms.settler()).await?.0.posting.balance;
        if let Some(at) = terms.first_unfunded(funds) {
            legs[at].state.get_or_insert("unfunded");
        }
        Ok(Self { legs })
    }

    /// The state of the whole in a word, and in a sentence.
    pub fn state(&self) -> (&'static str, &'static str) {
        let states = || self.legs.iter().filter_map(|it| it.state);
        let are_all = |these: &[&str]| states().all(|it| these.contains(&it));
        match () {
            // Holds are read at different heights, and a bound one is accepted only with all others.
            () if states().any(|it| it == "accepted") => ("settled", "they have settled"),
            () if are_all(&["held"]) => ("ready", "they can settle"),
            () if are_all(&["held", "missing"]) => ("waiting", "some holds are missing"),
            () if are_all(&["held", "missing", "suspended", "unfunded"]) => (
                "blocked",
                "they cannot settle while a party is suspended, or the settler lacks money",
            ),
            () => ("failed", "they cannot settle, so draw them up again under a new name"),
        }
    }

    /// Each leg of `terms` after its number, with what is known of it.
    pub fn of(&self, terms: &Terms) -> impl Iterator<Item = ((u64, Part), LegReview)> {
        terms.legs().zip(self.legs.iter().copied().chain(std::iter::repeat(LegReview::default())))
    }

    pub fn fields(&self, terms: &Terms) -> Value {
        let legs = self.of(terms).map(|((leg, Part { from, to, amount }), it)| {
            let (asset, state) = (it.asset.map(|it| it.code), it.state);
            json!({"leg": leg, "from": from, "to": to, "amount": amount, "asset": asset, "state": state})
        });
        let mut fields = json!({
            "name": terms.name(), "settler": terms.settler(), "digest": terms.digest(),
            "legs": Vec::from_iter(legs),
        });
        if !self.legs.is_empty() {
            fields["state"] = self.state().0.into();
        }
        fields
    }
}

impl Terms {
    pub async fn have_settled(&self, light: &Light) -> Result<bool> {
        let (number, part) = self.holds().next().expect("terms have a hold");
        Ok(hold_state(light, self, number, part).await? == "accepted")
    }
}

async fn hold_state(light: &Light, terms: &Terms, number: u64, part: Part) -> Result<&'static str> {
    let pledge = terms.pledge(number, part);
    let (id, outcome) = match light.lookup(part.from, pledge.reference, Height::GENESIS).await? {
        Lookup::Found(receipt) => (receipt.transfer.order.id(), receipt.outcome),
        Lookup::Logged(it) => (it.proof.entry.transfer, it.proof.entry.outcome),
        Lookup::Absent { .. } => return Ok("missing"),
    };
    if outcome != Outcome::Held {
        return Ok(if outcome.is_rejected() { "rejected" } else { "conflict" });
    }
    let (hold, state) = light.hold(id).await?;
    Ok(if (hold.pledge, hold.terms) == (pledge, Some(terms.digest())) {
        state.name()
    } else {
        "conflict"
    })
}
