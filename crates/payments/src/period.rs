//! Dates and times as users give them, and the blocks of a statement's period.

use std::ops::Range;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use keyturn_chain::Height;
pub use keyturn_chain::format_time;
use keyturn_client::Light;

use crate::{Error, Result};

/// A whole day, or one moment.
#[derive(Debug, Clone, Copy)]
pub enum When {
    Day(Date),
    Moment(Timestamp),
}

impl std::str::FromStr for When {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        // The parser would also take a day from a time with no zone, and drop the time.
        let day = text.parse().ok().filter(|_| text.len() == "2027-01-06".len()).map(Self::Day);
        day.or_else(|| text.parse().ok().map(Self::Moment)).ok_or(
            "expected a date such as 2027-01-06, or a time such as 2027-01-06T17:00:00+01:00",
        )
    }
}

impl When {
    /// The milliseconds since 1970 that it covers. A moment covers none, so periods that end and
    /// start at one moment do not overlap.
    pub fn millis(self, zone: &TimeZone) -> Result<Range<u64>> {
        let midnight =
            |day: Date| day.to_zoned_datetime(zone.clone()).map(|start| start.timestamp());
        let ends = match self {
            Self::Day(day) => [Ok(day), day.checked_add(1.day())].map(|day| day.and_then(midnight)),
            Self::Moment(moment) => [Ok(moment), Ok(moment)],
        };
        let [start, end] = ends.map(|time| time.map(|it| it.as_millisecond().max(0) as u64));
        Ok(start.map_err(Error::bad_input)?..end.map_err(Error::bad_input)?)
    }
}

/// One end of a [`Period`].
#[derive(Debug, Clone, Copy)]
pub enum End {
    Height(Height),
    Date(When),
}

/// What a statement is to cover.
#[derive(Debug, Clone)]
pub struct Period {
    pub from: End,
    /// `None` is the newest block.
    pub to: Option<End>,
    /// Where its days start and end.
    pub zone: TimeZone,
}

/// The blocks of a [`Period`].
#[derive(Debug, Clone, Copy)]
pub struct Heights {
    pub from: Height,
    pub to: Height,
    /// False if later blocks may still fall in the period.
    pub is_closed: bool,
}

impl Period {
    pub async fn heights(&self, light: &Light) -> Result<Heights> {
        // A range that ends in the past is as true on a halted chain, so it needs no current tip.
        let tip = match self.to {
            Some(End::Height(to)) if light.time(to).await.is_ok() => light.height().max(to),
            Some(End::Date(last)) => tip_for(light, last.millis(&self.zone)?.end).await?,
            _ => light.present().await?.height,
        };
        let no_block = || Error::bad_input("no block has a time in that period");
        let from = match self.from {
            End::Height(from) => from,
            End::Date(first) => light.first_height_at(first.millis(&self.zone)?.start, tip).await?,
        };
        let starts_at_date = matches!(self.from, End::Date(_));
        let (to, is_closed) = match self.to {
            // With no end given, the period runs on.
            None => (tip, false),
            Some(End::Height(to)) => (to, true),
            Some(End::Date(last)) => {
                let end_ms = last.millis(&self.zone)?.end;
                let after = light.first_height_at(end_ms, tip).await?;
                if after <= from {
                    return Err(no_block());
                }
                // If the blocks' time has run ahead, it can be set back into a period that has not truly ended.
                (after.back(1), after <= tip && end_ms <= now_ms())
            }
        };
        if starts_at_date && from > to {
            return Err(no_block());
        }
        if from > to || to > tip {
            let rule = format!("the range must run upward and end by the newest height, {tip}");
            return Err(Error::BadInput(format!("cannot list heights {from} to {to}: {rule}")));
        }
        Ok(Heights { from, to, is_closed })
    }
}

/// The present height. In a halt, any block will do that shows a period to have ended at `end_ms`.
async fn tip_for(light: &Light, end_ms: u64) -> Result<Height> {
    let error = match light.present().await {
        Err(error) if error.code() == "stalled" || error.code() == "catching_up" => error,
        present => return Ok(present?.height),
    };
    // It verifies the nodes' last block before it calls that stale.
    drop(light.tip().await);
    let last = light.newest().filter(|it| end_ms <= it.time_ms.min(now_ms()));
    Ok(last.ok_or(error)?.height)
}

/// This machine's clock, in milliseconds since 1970.
pub fn now_ms() -> u64 {
    Timestamp::now().as_millisecond().max(0) as u64
}

pub fn time_zone(name: &str) -> Result<TimeZone, String> {
    TimeZone::get(name).map_err(|_| "expected a name such as UTC or Europe/Berlin".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_runs_from_midnight_to_midnight_in_its_zone() {
        let berlin = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let day = "2027-03-28".parse::<When>().unwrap().millis(&berlin).unwrap();
        assert_eq!(format_time(day.start), "2027-03-27T23:00:00.000Z");
        assert_eq!(day.end - day.start, 23 * 3_600_000);
    }

    #[test]
    fn days_meet_without_a_gap_at_the_edges_of_zones_and_need_no_zone_files() {
        let bundled = jiff::tz::TimeZoneDatabase::bundled();
        for (zone, day, minutes) in [
            ("America/Santiago", "2024-09-08", 23 * 60), // It has no midnight.
            ("America/Havana", "2024-11-03", 25 * 60),   // It has two.
            ("Australia/Lord_Howe", "2024-04-07", 24 * 60 + 30),
            ("Pacific/Apia", "2011-12-30", 0),
            ("Pacific/Kiritimati", "2027-01-01", 24 * 60),
        ] {
            let (rules, day) = (bundled.get(zone).unwrap(), day.parse::<Date>().unwrap());
            let [before, own, after] = [-1, 0, 1].map(|n: i32| {
                When::Day(day.checked_add(n.days()).unwrap()).millis(&rules).unwrap()
            });
            assert_eq!((before.end, own.end), (own.start, after.start), "{zone}");
            assert_eq!(own.end - own.start, minutes * 60_000, "{zone}");
        }
    }

    #[test]
    fn an_ambiguous_date_is_refused() {
        for text in ["01/02/2027", "20270106", "2027-01-06T17:00", "2027-02-30"] {
            assert!(text.parse::<When>().is_err(), "{text}");
        }
    }
}
