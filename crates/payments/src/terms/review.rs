//! What the chain proves of terms and their holds.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_chain::{AssetTerms, Reference};
use keyturn_client::Light;
use serde_json::{Value, json};

use super::attempts::Fate;
use super::{LEGS_AT_ONCE, Part, Terms};
use crate::{Result, is_frozen};

/// The default is that of terms which no node was asked about.
#[derive(Debug, Default)]
pub struct Review {
    pub legs: Vec<LegReview>,
    /// Whether other terms have settled under their name.
    is_taken: bool,
    /// Whether their settler's account is frozen.
    is_frozen: bool,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct LegReview {
    pub asset: Option<AssetTerms>,
    /// `None` for a payment of the settler's that nothing speaks against.
    pub state: Option<&'static str>,
    /// What its payer's and its receiver's statements show. A payment of the settler's has none
    /// until it has settled.
    pub reference: Option<Reference>,
}

impl Review {
    /// Calls `on_leg` whenever it has learnt of one.
    pub async fn ask(light: &Light, terms: &Terms, on_leg: impl Fn()) -> Result<Self> {
        let (assets, fate) = (light.assets().await?, terms.fate(light).await?);
        let standing = |id| async move { Result::<_>::Ok(light.account(id).await?.0.standing) };
        let holds = match fate {
            Fate::Open { next } => terms.hold_states(light, Some(next), &on_leg).await?,
            Fate::Taken => terms.hold_states(light, None, &on_leg).await?,
            Fate::Settled { .. } => BTreeMap::new(),
        };
        // A bound hold is accepted only with all others, under whatever references that was.
        let is_settled = holds.values().any(|state| *state == "accepted");
        let is_open = matches!(fate, Fate::Open { .. }) && !is_settled;
        let is_taken = fate == Fate::Taken && !is_settled;
        let (assets, holds, on_leg, standing) = (&assets, &holds, &on_leg, &standing);
        let each = Vec::from_iter(terms.legs().map(|(number, part)| async move {
            let (from, to) = tokio::try_join!(standing(part.from), standing(part.to))?;
            let asset = from.asset();
            let state = match part.from == terms.settler() {
                false if is_taken && holds[&number] == "held" => Some("held"),
                _ if is_taken => Some("conflict"),
                _ if asset != to.asset() => Some("wrong_asset"),
                true => None,
                false if is_open => Some(holds[&number]),
                false => Some("accepted"),
            };
            // No hold of a locked account can be accepted.
            let is_locked = from.is_locked() && part.from != terms.settler();
            let is_stopped =
                is_locked || from.suspension().stops_debits() || to.suspension().stops_credits();
            let state = match state {
                None | Some("held" | "missing") if is_open && is_stopped => Some("suspended"),
                other => other,
            };
            on_leg();
            let asset = assets.get(asset.index()).and_then(|it| it.terms);
            let reference = match fate {
                _ if part.from != terms.settler() => Some(terms.hold_reference(number)),
                Fate::Settled { attempt } => {
                    Some(terms.member_reference(terms.legs.len() + 1 - number as usize, attempt))
                }
                _ => None,
            };
            Result::<_>::Ok(LegReview {
                asset,
                state,
                reference: reference.map(|it| it.reference()),
            })
        }));
        let mut legs: Vec<_> = stream::iter(each).buffered(LEGS_AT_ONCE).try_collect().await?;
        let settler = light.account(terms.settler()).await?.0;
        let is_frozen = is_open && is_frozen(light, &settler).await?;
        if let Some(at) = terms.first_unfunded(settler.posting.balance).filter(|_| is_open) {
            legs[at].state.get_or_insert("unfunded");
        }
        Ok(Self { legs, is_taken, is_frozen })
    }

    /// The state of the whole in a word, and in a sentence.
    pub fn state(&self) -> (&'static str, &'static str) {
        let states = || self.legs.iter().filter_map(|it| it.state);
        let are_all = |these: &[&str]| states().all(|it| these.contains(&it));
        match () {
            () if self.is_taken => ("conflict", Fate::TAKEN),
            // Holds are read at different heights, and a bound one is accepted only with all others.
            () if states().any(|it| it == "accepted") => ("settled", "they have settled"),
            () if self.is_frozen && are_all(&["held", "missing", "suspended", "unfunded"]) => {
                ("blocked", "they cannot settle while the settler's account is frozen")
            }
            () if are_all(&["held"]) => ("ready", "they can settle"),
            () if are_all(&["held", "missing"]) => ("waiting", "some holds are missing"),
            () if are_all(&["held", "missing", "suspended", "unfunded"]) => (
                "blocked",
                "they cannot settle while a party is suspended or locked, or the settler lacks money",
            ),
            () if are_all(&["held", "missing", "suspended", "unfunded", "unproved"]) => (
                "unproved",
                "no node shows that they have settled, or that all holds are in place, but the proof is \
                 pruned. It is safe to hold and to settle. Ask a node that keeps all history before \
                 you draw them up again",
            ),
            () if are_all(&["held", "missing", "suspended", "unfunded", "unproved", "unbound"]) => {
                (
                    "unbound",
                    "a hold is not bound to them, so its receiver can also accept it alone. Decline it if \
                 it is open, or else read its payer's statement before you draw them up again",
                )
            }
            () if states().any(|it| it == "unbound") => (
                "failed",
                "they cannot settle, but a leg that is `unbound` may be paid, since its receiver can \
                 accept it alone. Read its payer's statement before you draw them up again",
            ),
            () if states().any(|it| it == "ended") => (
                "failed",
                "they cannot settle, and nodes have pruned how a hold has ended. Unless its receiver \
                 has accepted it as an ordinary hold, draw them up again under a new name",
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
            json!({
                "leg": leg, "from": from, "to": to, "amount": amount, "asset": asset, "state": state,
                "reference": it.reference,
            })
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
