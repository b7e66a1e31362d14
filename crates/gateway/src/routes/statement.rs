//! The account's statement.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header::{ACCEPT, LINK};
use axum::http::{HeaderMap, Uri};
use axum::response::IntoResponse;
use jiff::tz::TimeZone;
use keyturn_chain::{AccountId, Height};
use keyturn_client::{Light, Statement};
use keyturn_iso20022::{Currency, Directory, Page};
use keyturn_payments::period::{End, Heights, Period, now_ms, time_zone};
use keyturn_serve::extract::{Query, typed};
use serde::Deserialize;
use utoipa::IntoParams;

use super::iso20022::{XML, off_thread};
use crate::refusal::{Answer, Refusal};
use crate::wire::{Line, StatementAnswer};
use crate::{App, paths};

/// An answer takes no further page once it has this many.
const MAX_ENTRIES: usize = 100_000;

#[derive(Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Asked {
    /// The first height, day or time. The default is genesis.
    from: Option<String>,
    /// The last height or day, or a time before which it ends. The default is the newest block.
    to: Option<String>,
    /// One day, such as 2027-01-06.
    date: Option<String>,
    /// Where days start and end, such as Europe/Berlin. The default is UTC.
    time_zone: Option<String>,
    /// If the period has over 100,000 entries, give its first part, and `next`.
    #[serde(default)]
    partial: bool,
    /// The number of this part of a camt.053. The header `Link` of the part before has it.
    page: Option<u32>,
}

/// A verified statement, with the times of its blocks.
struct Read {
    id: AccountId,
    /// What was asked for, which may be more than `part`.
    heights: Heights,
    zone: TimeZone,
    part: Statement,
    /// Of the first and the last block, and of each that has an entry.
    times: BTreeMap<Height, u64>,
}

/// Every entry of the account in a period, proved complete. `Accept: application/xml` gets a camt.053.001.08.
#[utoipa::path(get, path = paths::STATEMENT, tag = "account", params(Asked), responses((status = OK, content((StatementAnswer = "application/json"), (String = XML)))))]
pub async fn statement(
    State(app): State<Arc<App>>,
    Query(asked): Query<Asked>,
    uri: Uri,
    headers: HeaderMap,
) -> Answer {
    if asked.page.is_some_and(|it| !wants_xml(&headers) || !(1..Page::MOST).contains(&it)) {
        return Err(Refusal::malformed("page: only the parts of a camt.053 have numbers, from 1"));
    }
    let period = asked.period().map_err(Refusal::malformed)?;
    let place =
        app.statements.clone().try_acquire_owned().map_err(|_| Refusal::busy("statements"))?;
    let read =
        app.read(Read::of(app.light(), app.teller().account(), period, asked.partial)).await?;
    let currency = app.gateway.messaging.currency_since(app.light(), read.id, read.part.through);
    let currency = if wants_xml(&headers) { Some(currency.await?) } else { None };
    let app = app.clone();
    off_thread(move || {
        // This thread goes on if its caller leaves.
        let _place = place;
        let Some(currency) = &currency else { return Ok(Json(read.answer()).into_response()) };
        let number = asked.page.unwrap_or(1);
        let camt =
            read.camt(currency, &app.gateway.messaging.members.last().roll.directory, number)?;
        let link = read.next().map(|from| [(LINK, link(&uri, from, number + 1))]);
        Ok((link, camt).into_response())
    })
    .await
}

/// Names the request for the rest of the period that `uri` asks for.
fn link(uri: &Uri, from: Height, page: u32) -> String {
    let mut link = format!("<{}?from={from}&page={page}", uri.path());
    for pair in uri.query().unwrap_or_default().split('&') {
        match pair.split_once('=') {
            None | Some(("from" | "page", _)) => {}
            Some(("date", day)) => link += &format!("&to={day}"),
            Some(_) => link += &format!("&{pair}"),
        }
    }
    link + r#">; rel="next""#
}

/// Whether the first type that the caller accepts is XML.
fn wants_xml(headers: &HeaderMap) -> bool {
    let first = headers.get(ACCEPT).and_then(|it| it.to_str().ok()?.split([',', ';']).next());
    first.is_some_and(|it| [XML, "text/xml"].iter().any(|xml| it.trim().eq_ignore_ascii_case(xml)))
}

impl Asked {
    fn period(&self) -> Result<Period, String> {
        let end = |name: &str, text: &Option<String>| {
            let read = |text: &str| text.parse().map(End::Height).or(text.parse().map(End::Date));
            text.as_deref().map(read).transpose().map_err(|it| format!("{name}: {it}, or a height"))
        };
        let (from, to) = match &self.date {
            None => (end("from", &self.from)?, end("to", &self.to)?),
            Some(_) if self.from.is_some() || self.to.is_some() => {
                return Err("give date, or else from and to".to_owned());
            }
            Some(date) => {
                let day = End::Date(date.parse().map_err(|cause| format!("date: {cause}"))?);
                (Some(day), Some(day))
            }
        };
        let zone = self.time_zone.as_deref().map_or(Ok(TimeZone::UTC), time_zone);
        let zone = zone.map_err(|cause| format!("time_zone: {cause}"))?;
        Ok(Period { from: from.unwrap_or(End::Height(Height::GENESIS)), to, zone })
    }
}

impl Read {
    async fn of(
        light: &Light,
        id: AccountId,
        period: Period,
        may_be_partial: bool,
    ) -> Answer<Self> {
        let heights @ Heights { from, to, .. } = period.heights(light).await?;
        let part = light.statement_until(MAX_ENTRIES, id, from, to).await?;
        if part.through < to && !may_be_partial {
            let remedy = "ask for a shorter one, or give partial=true";
            let cause = format!("the period has over {MAX_ENTRIES} entries; {remedy}");
            return Err(Refusal::new(413, "too_large", cause));
        }
        let of_entries = light.times(&part.entries).await?;
        let mut times =
            BTreeMap::from_iter(part.entries.iter().map(|it| it.height).zip(of_entries));
        for height in [from, part.through] {
            times.insert(height, light.time(height).await?);
        }
        Ok(Self { id, heights, zone: period.zone, part, times })
    }

    /// Where the rest of the period starts.
    fn next(&self) -> Option<Height> {
        (self.part.through < self.heights.to).then(|| self.part.through.next())
    }

    fn camt(&self, currency: &Currency, directory: &Directory, number: u32) -> Answer {
        let is_last = self.next().is_none();
        let Statement { from, through, opening_balance, ref entries, .. } = self.part;
        let statement = keyturn_iso20022::Statement {
            account: self.id,
            currency,
            directory,
            heights: from..=through,
            period_ms: self.times[&from]..=self.times[&through],
            zone: &self.zone,
            is_final: self.heights.is_closed && is_last,
            page: (number > 1 || !is_last).then_some(Page { number, is_last }),
            opening_balance,
            entries,
            times_ms: &self.times,
        };
        let xml = statement.write(rand::random(), now_ms());
        Ok(typed(XML, xml.map_err(|cause| Refusal::new(406, "too_large", cause))?))
    }

    fn answer(&self) -> StatementAnswer {
        let Statement { from, through, opening_balance, closing_balance, ref entries, .. } =
            self.part;
        let changes = || entries.iter().map(|entry| entry.change());
        let next = self.next();
        StatementAnswer {
            id: self.id,
            from,
            through,
            from_time: self.times[&from],
            time: self.times[&through],
            closed: self.heights.is_closed && next.is_none(),
            next,
            count: entries.len(),
            opening_balance,
            credits: changes().map(|it| it.max(0)).sum::<i128>().to_string(),
            debits: changes().map(|it| -it.min(0)).sum::<i128>().to_string(),
            closing_balance,
            entries: entries.iter().map(|it| Line::new(it, self.times[&it.height])).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_page_keeps_the_periods_end_and_zone() {
        let uri = "/v1/statement?date=2027-01-06&time_zone=Etc%2FGMT%2B1&partial=true&page=2";
        let rest = "from=9&page=3&to=2027-01-06&time_zone=Etc%2FGMT%2B1&partial=true";
        let expected = format!(r#"</v1/statement?{rest}>; rel="next""#);
        assert_eq!(link(&uri.parse().unwrap(), Height(9), 3), expected);
    }
}
