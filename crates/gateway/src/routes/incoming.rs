//! The payments that the account receives.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use keyturn_chain::{Height, Role};
use keyturn_client::{Cursor, Error, Incoming};
use keyturn_serve::extract::Query;
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;

use super::polling::{ENOUGH_ENTRIES, ENOUGH_TIME, patience};
use crate::refusal::Answer;
use crate::wire::{IncomingAnswer, Line};
use crate::{App, cursor, paths};

/// A caller that is at most this far behind, and will wait this long, gets a node's pushed pages at once.
const FEW_BLOCKS: u64 = 2;
const LONG_WAIT: Duration = Duration::from_secs(1);

#[derive(Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct After {
    /// From the last answer, or `now` to leave out all payments so far. The default is the account's opening.
    cursor: Option<String>,
    /// If there is no payment yet, wait this many seconds for one. More than 30 count as 30.
    wait: Option<f64>,
    /// Also list the holds for this account, and those that are declined or expire. These move no money.
    #[serde(default)]
    holds: bool,
}

/// The payments that the account has received after the cursor, in their order.
#[utoipa::path(get, path = paths::INCOMING, tag = "account", params(After), responses((status = OK, body = IncomingAnswer)))]
pub async fn incoming(
    State(app): State<Arc<App>>,
    Query(after): Query<After>,
) -> Answer<Json<IncomingAnswer>> {
    let wait = patience(after.wait)?;
    let (light, account, end) = (app.light(), app.teller().account(), Instant::now() + wait);
    let roles = if after.holds { &[Role::Receiver, Role::Creditor][..] } else { &[Role::Receiver] };
    let read = async {
        let start = match after.cursor.as_deref().unwrap_or_default() {
            "" => light.cursor(account, Height::GENESIS),
            "now" => light.cursor_now(account).await?,
            text => cursor::read(text, light.network(), account).ok_or(Error::OtherCursor)?,
        };
        let keeps_up = start.entries_hash.is_some() && start.next + FEW_BLOCKS > light.height();
        let (mut found, mut more) = match keeps_up && wait >= LONG_WAIT {
            true => (Incoming::none_before(start), false),
            false => catch_up(&app, start, roles).await?,
        };
        let mut pushed = light.follow_entries(found.cursor, roles).caught_up();
        while found.payments.is_empty() && !more && Instant::now() < end {
            let Ok(page) = timeout_at(end, pushed.next()).await else { break };
            found = page?;
            more = !found.payments.is_empty() && found.cursor.next <= light.height();
        }
        if found.payments.is_empty() && found.cursor == start && !wait.is_zero() {
            // One node's silence does not show that nothing has come.
            (found, more) = catch_up(&app, start, roles).await?;
        }
        let payments = found.payments.iter().map(|(entry, time)| Line::new(entry, *time)).collect();
        Ok(Json(IncomingAnswer { payments, cursor: cursor::write(&found.cursor), more }))
    };
    app.read(read).await
}

/// The payments after `cursor`, and whether they end before the newest block.
async fn catch_up(app: &App, cursor: Cursor, roles: &[Role]) -> Answer<(Incoming, bool)> {
    let (light, tip) = (app.light(), app.light().tip().await?.height);
    let _turn = app.lists.acquire().await;
    let (mut found, start) = (Incoming::none_before(cursor), Instant::now());
    while found.payments.len() < ENOUGH_ENTRIES
        && start.elapsed() < ENOUGH_TIME
        && let Some(page) = light.entries_after(found.cursor, tip, roles).await?
    {
        found.payments.extend(page.payments);
        found.places.extend(page.places);
        found.cursor = page.cursor;
    }
    let more = found.cursor.next <= tip;
    Ok((found, more))
}
