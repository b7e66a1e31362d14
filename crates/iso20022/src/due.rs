//! The time in which a transaction may be paid.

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
    let today = now.date();
    let days = [header, fields].into_iter().filter_map(|it| it.get("IntrBkSttlmDt")).map(day);
    let Some(days) = days.collect::<Option<Vec<_>>>() else {
        return refuse("IntrBkSttlmDt is no day".to_owned());
    };
    let day = days.into_iter().max().unwrap_or(today);
    if day > today {
        return refuse(format!("it is due on {day}, and today is {today}"));
    }
    let on_day = |path| fields.get(path).map(|clock| format!("{day}T{clock}"));
    let bounds = [
        ("FrTm", on_day("SttlmTmReq/FrTm")),
        ("TillTm", on_day("SttlmTmReq/TillTm")),
        ("RjctTm", on_day("SttlmTmReq/RjctTm")),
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

/// An `xs:date`, whose zone is not counted.
fn day(text: &str) -> Option<civil::Date> {
    let (day, zone) = text.split_at_checked("2027-01-31".len())?;
    day.parse().ok().filter(|_| zone.is_empty() || zone.starts_with(ZONE_STARTS))
}

const ZONE_STARTS: [char; 3] = ['Z', '+', '-'];

/// An `xs:dateTime`, which is in the zone of `now` unless it has its own. Unlike the library's
/// times, it may be 24:00:00, and have over nine decimals.
pub(crate) fn moment(text: &str, now: &ZonedDateTime) -> Option<Timestamp> {
    let (day, rest) = text.split_once('T')?;
    let (clock, zone) = rest.split_at(rest.find(ZONE_STARTS).unwrap_or(rest.len()));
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
