//! Terms in plain words, with what the chain proves of their holds.

use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_chain::{AssetTerms, Height, Outcome};
use keyturn_client::{Light, Lookup};
use keyturn_payments::terms::{Part, Terms};
use serde_json::{Value, json};

use crate::commands::account::in_asset;
use crate::failure::Result;
use crate::output::Report;
use crate::source::{Source, verified_report};

const LEGS_AT_ONCE: usize = 16;

/// What the chain says of a leg.
struct Standing {
    asset: Option<AssetTerms>,
    /// `None` for a payment of the settler's that nothing speaks against.
    state: Option<&'static str>,
}

pub fn unchecked(terms: &Terms) -> Report {
    let (fields, text) = describe(terms, &[]);
    Report::new(&fields, text)
}

pub fn check(terms: &Terms, source: &Source) -> Result<Report> {
    if !source.has_nodes() {
        return Ok(unchecked(terms));
    }
    source.run("the holds", async |light| {
        let assets = light.assets().await?;
        let standing = async |id| Result::<_>::Ok(light.account(id).await?.0.standing);
        let each = stream::iter(terms.legs()).map(async |(number, part)| {
            let (from, to) = tokio::try_join!(standing(part.from), standing(part.to))?;
            let asset = from.asset();
            let state = match part.from == terms.settler() {
                _ if asset != to.asset() => Some("wrong_asset"),
                true => None,
                false => Some(hold_state(&light, terms, number, part).await?),
            };
            let is_stopped = from.suspension().stops_debits() || to.suspension().stops_credits();
            let state = match state {
                None | Some("held" | "missing") if is_stopped => Some("suspended"),
                other => other,
            };
            source.note_progress();
            Result::<_>::Ok(Standing {
                asset: assets.get(asset.index()).and_then(|it| it.terms),
                state,
            })
        });
        let mut standings: Vec<_> = each.buffered(LEGS_AT_ONCE).try_collect().await?;
        let funds = light.account(terms.settler()).await?.0.posting.balance;
        if let Some(at) = terms.first_unfunded(funds) {
            standings[at].state.get_or_insert("unfunded");
        }
        let are_all = |these: &[&str]| {
            standings.iter().filter_map(|it| it.state).all(|it| these.contains(&it))
        };
        let (state, words) = match () {
            // Holds are read at different heights, and a bound one is accepted only with all others.
            () if standings.iter().any(|it| it.state == Some("accepted")) => {
                ("settled", "they have settled")
            }
            () if are_all(&["held"]) => ("ready", "they can settle"),
            () if are_all(&["held", "missing"]) => ("waiting", "some holds are missing"),
            () if are_all(&["held", "missing", "suspended", "unfunded"]) => (
                "blocked",
                "they cannot settle while a party is suspended, or the settler lacks money",
            ),
            () => ("failed", "they cannot settle, so draw them up again under a new name"),
        };
        let (mut fields, text) = describe(terms, &standings);
        fields["state"] = state.into();
        Ok(verified_report(light.checkpoint(), fields, format!("{text}\n{words}"))
            .ok_if(!["blocked", "failed"].contains(&state)))
    })
}

pub async fn have_settled(light: &Light, terms: &Terms) -> Result<bool> {
    let (number, part) = terms.holds().next().expect("terms have a hold");
    Ok(hold_state(light, terms, number, part).await? == "accepted")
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

fn describe(terms: &Terms, standings: &[Standing]) -> (Value, String) {
    let (name, settler, digest) = (terms.name(), terms.settler(), terms.digest());
    let (mut legs, mut text) =
        (Vec::new(), format!("terms    {name}\nsettler  {settler}\ndigest   {digest}"));
    for (number, Part { from, to, amount }) in terms.legs() {
        let standing = standings.get(legs.len());
        let (asset, state) = (standing.and_then(|it| it.asset), standing.and_then(|it| it.state));
        text += &format!("\n{number:>3}  {from} pays {to} {}", in_asset(amount, asset));
        text.extend(state.map(|state| format!(": {state}")));
        legs.push(json!({
            "leg": number, "from": from, "to": to, "amount": amount, "asset": asset.map(|it| it.code),
            "state": state,
        }));
    }
    (json!({"name": name, "settler": settler, "digest": digest, "legs": legs}), text)
}
