//! The day on which a row is to be paid.

use jiff::fmt::strtime;
use jiff::tz::TimeZone;
use jiff::{Timestamp, civil};

/// A day's forms, once its separators are spaces.
const DAYS: [&str; 15] = [
    "%Y %m %d", "%d %m %Y", "%m %d %Y", "%y %m %d", "%d %m %y", "%m %d %y", "%Y %b %d", "%d %b %Y",
    "%b %d %Y", "%d %b %y", "%b %d %y", "%d %B %Y", "%B %d %Y", "%d %B %y", "%B %d %y",
];
const CLOCKS: [&str; 4] = ["%H:%M", "%H:%M:%S%.f", "%I:%M %p", "%I:%M:%S %p"];

/// The latest moment at which `cell` can be read to begin, since countries differ on the order of
/// day, month and year. Those that write dots never put the month first. A cell with no offset is in `zone`.
pub fn latest_start(cell: &str, zone: &TimeZone) -> Option<Timestamp> {
    if let Ok(exact) = cell.parse() {
        return Some(exact);
    }
    let start =
        cell.parse().ok().filter(|iso: &civil::DateTime| is_whole(iso.year())).or_else(|| {
            let clock_at =
                cell.find(':').map_or(Some(cell.len()), |colon| cell[..colon].rfind(' '))?;
            let (day, clock) = cell.split_at(clock_at);
            Some(latest_day(day)?.to_datetime(time_of_day(clock.trim())?))
        })?;
    zone.to_timestamp(start).ok()
}

fn latest_day(text: &str) -> Option<civil::Date> {
    let parts = Vec::from_iter(text.split([' ', '-', '/', '.', ',']).filter(|it| !it.is_empty()));
    let has_dots = parts.join(".") == text.replace(' ', "").trim_end_matches(['.', ',']);
    let fits = |form: &&str| {
        !has_dots || form.starts_with("%d") || !form.contains("%m") || form.starts_with("%Y")
    };
    let text = (parts.len() == 3).then(|| parts.join(" "))?;
    let read = |form: &str| {
        let day = civil::Date::strptime(form, &text).ok()?;
        match form.contains("%y") {
            true => day.with().year(2000 + day.year() % 100).build().ok(),
            false => is_whole(day.year()).then_some(day),
        }
    };
    DAYS.into_iter().filter(fits).filter_map(read).max()
}

fn time_of_day(text: &str) -> Option<civil::Time> {
    match text {
        "" => Some(civil::Time::midnight()),
        _ => CLOCKS.iter().find_map(|form| strtime::parse(form, text).ok()?.to_time().ok()),
    }
}

/// An earlier year comes from reading a day or a month as one.
fn is_whole(year: i16) -> bool {
    year >= 1970
}
