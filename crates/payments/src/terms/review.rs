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
                false => Some(leg_hold(light, terms, number, part).await?.state()),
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
            () if are_all(&["held", "missing", "suspended", "unfunded", "unbound"]) => (
                "unbound",
                "a hold is not bound to them, so they may settle or have settled. Decline it if it \
                 is open, or else read the settler's statement before you draw them up again",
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

/// Whether terms have settled, by any attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Settled,
    Unsettled,
    /// A hold under their name is for other terms, so they can never settle.
    Displaced,
    /// All their holds are accepted, but none was bound, so each may have been accepted alone.
    Untold,
}

impl Fate {
    pub const DISPLACED: &str =
        "a hold under this name is for other terms, which may have settled; check those";
    pub const UNTOLD: &str = "all their holds are accepted, but none was bound to them, so only the \
                              settler's statement shows whether they have settled";
}

/// What a payer has made of the reference of a leg's hold.
enum LegHold {
    /// With its state. A settler can also accept an ordinary hold, which is not bound.
    Made {
        state: &'static str,
        is_bound: bool,
    },
    Missing,
    Rejected,
    OtherOrder,
    OtherTerms,
}

impl LegHold {
    fn state(&self) -> &'static str {
        match self {
            Self::Made { state: "held" | "accepted", is_bound: false } => "unbound",
            Self::Made { state, .. } => state,
            Self::Missing => "missing",
            Self::Rejected => "rejected",
            Self::OtherOrder | Self::OtherTerms => "conflict",
        }
    }
}

impl Terms {
    pub async fn fate(&self, light: &Light) -> Result<Fate> {
        for (number, part) in self.holds() {
            return Ok(match leg_hold(light, self, number, part).await? {
                LegHold::Made { state: "accepted", is_bound: false } => continue,
                LegHold::Made { state: "accepted", is_bound: true } => Fate::Settled,
                LegHold::OtherTerms => Fate::Displaced,
                _ => Fate::Unsettled,
            });
        }
        Ok(Fate::Untold)
    }
}

async fn leg_hold(light: &Light, terms: &Terms, number: u64, part: Part) -> Result<LegHold> {
    let pledge = terms.pledge(number, part);
    let (id, outcome) = match light.lookup(part.from, pledge.reference, Height::GENESIS).await? {
        Lookup::Found(receipt) => (receipt.transfer.order.id(), receipt.outcome),
        Lookup::Logged(it) => (it.proof.entry.transfer, it.proof.entry.outcome),
        Lookup::Absent { .. } => return Ok(LegHold::Missing),
    };
    if outcome != Outcome::Held {
        return Ok(if outcome.is_rejected() { LegHold::Rejected } else { LegHold::OtherOrder });
    }
    let (hold, state) = light.hold(id).await?;
    Ok(match hold.terms {
        Some(digest) if digest != terms.digest() => LegHold::OtherTerms,
        _ if hold.pledge != pledge => LegHold::OtherOrder,
        bound => LegHold::Made { state: state.name(), is_bound: bound.is_some() },
    })
}
