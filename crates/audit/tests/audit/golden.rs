//! What an earlier build wrote can still be divided into ranges, and their reports joined.

use keyturn_audit::{Part, Report, Stretch, join};
use keyturn_chain::{Genesis, Height, Rejection};

const GENESIS: &str = include_str!("../../../../golden/release-0.2/genesis.json");
const PARTS: [&str; 2] = [
    include_str!("../../../../golden/audit-ranges-0.3/1.json"),
    include_str!("../../../../golden/audit-ranges-0.3/2.json"),
];
const HEAD: &str = "7d74bd1e749e32452ca4949004e6ff10140571945ca645f3e06e8ec190dc6445";

#[test]
fn a_history_is_divided_by_heights_as_release_0_3_divided_one_with_no_tables() {
    for (part, from, to) in [("1/2", 1, 41), ("2/2", 42, 83)] {
        let stretch = part.parse::<Part>().unwrap().of(Height(83));
        assert_eq!(stretch, Stretch { from: Height(from), to: Some(Height(to)) });
    }
}

#[test]
fn the_reports_of_release_0_3_are_joined() {
    let genesis: Genesis = serde_json::from_str(GENESIS).unwrap();
    let reports = PARTS.map(|text| serde_json::from_str(text).unwrap());
    let whole = join(&genesis, reports.into(), Height(83)).unwrap();
    assert!(whole.ok, "{whole}");
    assert_eq!(whole.head_hash.to_string(), HEAD);
}

#[test]
fn a_report_of_a_later_format_is_refused_by_name() {
    let later = PARTS[0].replace("\"format\": 1", "\"format\": 2");
    let error = serde_json::from_str::<Report>(&later).unwrap_err().to_string();
    assert!(error.contains(&Rejection::UnknownFormat(2).to_string()), "{error}");
}
