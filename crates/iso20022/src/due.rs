//! The time in which a transaction may be paid.

use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use jiff::{Timestamp, ZonedDateTime, civil};

use crate::report::{Code, Fault};
use crate::scan::Fields;

/// When a transaction becomes too late, and its fault from then on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Deadline {
    pub time: Timestamp,
    pub fault: Fault,
}

/// Fails unless it may be paid `now`.
pub(crate) fn require(
    now: &ZonedDateTime,
    header: &Fields,
    fields: &Fields,
) -> Result<Option<Deadline>, Fault> {
    let refuse = |cause: String| Err(Code::WrongDate.because(cause));
    let days = [header, fields].into_iter().filter_map(|it| it.get("IntrBkSttlmDt")).map(Day::of);
    let Some(days) = days.collect::<Option<Vec<_>>>() else {
        return refuse("IntrBkSttlmDt is no day".to_owned());
    };
    let day = days.into_iter().max_by_key(|it| (it.date, it.zone));
    let clocks = ["FrTm", "TillTm", "RjctTm"].map(|it| fields.get(&format!("SttlmTmReq/{it}")));
    if let Some(Day { date, zone }) = day {
        // With no offset of its own, it has begun once it has here or where its times are.
        let others = clocks.iter().flatten().map(|it| split_zone(it).1).filter(|_| zone.is_empty());
        if !others.chain([zone]).filter_map(|zone| today(zone, now)).any(|today| date <= today) {
            return refuse(format!("it is due on {date}{zone}, which has not begun"));
        }
    }
    let [from, till, reject] = clocks.map(|text| {
        let (clock, zone) = split_zone(text?);
        let zone = day.filter(|_| zone.is_empty()).map_or(zone, |day| day.zone);
        let date = day.map(|day| day.date).or(today(zone, now)).unwrap_or(now.date());
        Some(format!("{date}T{clock}{zone}"))
    });
    let bounds = [
        ("FrTm", from),
        ("TillTm", till),
        ("RjctTm", reject),
        ("XpryDtTm", header.get("XpryDtTm").map(str::to_owned)),
        ("XpryDtTm", fields.get("AddtlDtTm/XpryDtTm").map(str::to_owned)),
    ];
    let mut deadlines = Vec::new();
    for (name, text) in bounds {
        let Some(text) = text else { continue };
        let Some(time) = moment(&text, now) else { return refuse(format!("{name} is no time")) };
        if name != "FrTm" {
            let fault = Code::TooLate.because(format_args!("its {name}, {text}, has passed"));
            deadlines.push(Deadline { time, fault });
        } else if time > now.timestamp() {
            return refuse(format!("it is not due before {text}"));
        }
    }
    match deadlines.into_iter().min_by_key(|it| it.time) {
        Some(first) if first.time <= now.timestamp() => Err(first.fault),
        first => Ok(first),
    }
}

/// An `xs:date`.
#[derive(Clone, Copy)]
struct Day<'a> {
    date: civil::Date,
    /// Its offset as it is written, if it has one.
    zone: &'a str,
}

impl<'a> Day<'a> {
    fn of(text: &'a str) -> Option<Self> {
        let (date, zone) = text.split_at_checked("2027-01-31".len())?;
        let is_zone = zone.is_empty() || offset(zone).is_some();
        is_zone.then_some(Self { date: date.parse().ok()?, zone })
    }
}

fn split_zone(time: &str) -> (&str, &str) {
    time.split_at(time.find(['Z', '+', '-']).unwrap_or(time.len()))
}

fn offset(zone: &str) -> Option<Offset> {
    let text = format!("2000-01-01T00:00{zone}");
    Pieces::parse(&text).ok()?.to_numeric_offset()
}

/// The date at an offset, or with none in the zone of `now`.
fn today(zone: &str, now: &ZonedDateTime) -> Option<civil::Date> {
    match zone {
        "" => Some(now.date()),
        _ => Some(offset(zone)?.to_datetime(now.timestamp()).date()),
    }
}

/// An `xs:dateTime`, which is in the zone of `now` unless it has its own. Unlike the library's
/// times, it may be 24:00:00, and have over nine decimals.
pub(crate) fn moment(text: &str, now: &ZonedDateTime) -> Option<Timestamp> {
    let (day, rest) = text.split_once('T')?;
    let (clock, zone) = split_zone(rest);
    let day = day.parse::<civil::Date>().ok()?;
    let text = match clock.strip_prefix("24:00:00").map(|it| it.trim_matches(['.', '0'])) {
        Some("") => format!("{}T00:00:00{zone}", day.tomorrow().ok()?),
        _ => format!("{day}T{clock:.0$}{zone}", "23:59:59.999999999".len()),
    };
    match zone {
        "" => now.time_zone().to_timestamp(text.parse().ok()?).ok(),
        _ => text.parse().ok(),
    }
}
