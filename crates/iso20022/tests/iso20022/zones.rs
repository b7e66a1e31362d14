//! The bank's gateway is at +11:00 on 5 January 2027 at 08:00, which is 21:00 on the day before in UTC.

use crate::{Bank, edited};

fn code(dates: &str) -> &'static str {
    Bank::usual().codes(&edited("<IntrBkSttlmDt>2025-01-04</IntrBkSttlmDt>", dates))[0]
}

#[test]
fn a_time_with_no_date_is_of_today_in_its_own_offset() {
    for (name, time, expected) in [
        ("FrTm", "15:30:00-05:00", "ACSC"),
        ("FrTm", "16:30:00-05:00", "DT01"),
        ("RjctTm", "20:30:00Z", "TM01"),
        ("RjctTm", "21:30:00Z", "ACSC"),
        ("RjctTm", "08:30:00", "ACSC"),
    ] {
        let times = format!("<SttlmTmReq><{name}>{time}</{name}></SttlmTmReq>");
        assert_eq!(code(&times), expected, "{times}");
    }
}

#[test]
fn a_date_begins_in_its_own_offset_which_its_times_take() {
    for (date, times, expected) in [
        ("2027-01-05-05:00", "", "DT01"),
        ("2027-01-05Z", "", "DT01"),
        ("2027-01-05+03:00", "", "ACSC"),
        ("2027-01-05", "", "ACSC"),
        ("2027-01-05+0x", "", "DT01"),
        ("2027-01-04-05:00", "<SttlmTmReq><RjctTm>16:30:00</RjctTm></SttlmTmReq>", "ACSC"),
        ("2027-01-04-05:00", "<SttlmTmReq><RjctTm>15:30:00</RjctTm></SttlmTmReq>", "TM01"),
    ] {
        assert_eq!(
            code(&format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>{times}")),
            expected,
            "{date}"
        );
    }
}
