//! Terms in plain words, with what the chain proves of their holds.

use futures_util::{StreamExt, TryStreamExt, stream};
use keyturn_chain::{AccountKind, AssetTerms, Height, Outcome};
use keyturn_client::{Light, Lookup};
use keyturn_payments::terms::{Part, Terms};
use serde_json::{Value, json};

use crate::commands::account::in_asset;
use crate::failure::{BAD_INPUT, Result, failure};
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
        lasting_hold(&light, terms).await?;
        let assets = light.assets().await?;
        let asset_of = async |id| Result::<_>::Ok(light.account(id).await?.0.standing.asset());
        let each = stream::iter(terms.legs()).map(async |(number, part)| {
            let asset = asset_of(part.from).await?;
            let state = match part.from == terms.settler() {
                _ if asset != asset_of(part.to).await? => Some("wrong_asset"),
                true => None,
                false => Some(hold_state(&light, terms, number, part).await?),
            };
            source.note_progress();
            Result::<_>::Ok(Standing {
                asset: assets.get(asset.index()).and_then(|it| it.terms),
                state,
            })
        });
        let standings: Vec<_> = each.buffered(LEGS_AT_ONCE).try_collect().await?;
        let are_all = |these: &[&str]| {
            standings.iter().filter_map(|it| it.state).all(|it| these.contains(&it))
        };
        let (state, words) = match () {
            // Holds are read at different heights, and a bound one is accepted only with all others.
            () if standings.iter().any(|it| it.state == Some("accepted")) => {
                ("settled", "they have settled")
            }
            () if are_all(&["held"]) => ("ready", "all holds are in place"),
            () if are_all(&["held", "missing"]) => ("waiting", "some holds are missing"),
            () => ("failed", "they cannot settle, so draw them up again under a new name"),
        };
        let (mut fields, text) = describe(terms, &standings);
        fields["state"] = state.into();
        Ok(verified_report(light.checkpoint(), fields, format!("{text}\n{words}"))
            .ok_if(state != "failed"))
    })
}

/// A leg whose hold can never be made again. Only such a one keeps terms from settling twice.
pub async fn lasting_hold(light: &Light, terms: &Terms) -> Result<(u64, Part)> {
    for leg @ (_, part) in terms.holds() {
        if light.account(part.from).await?.0.standing.kind() == AccountKind::Lasting {
            return Ok(leg);
        }
    }
    let cause = "terms need a hold from a lasting account. Dated ones can hold again, so these could settle twice";
    Err(failure(BAD_INPUT, cause))
}

pub async fn have_settled(light: &Light, terms: &Terms) -> Result<bool> {
    let (number, part) = lasting_hold(light, terms).await?;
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
