//! A table gives a clear error, or rows that stand on their own lines whatever those end with.

use keyturn_payments::csv::table::{self, Columns};

/// Each row's line and amount.
fn read(text: &str) -> Option<Vec<(u64, u64)>> {
    let columns = Columns { required: &["to", "amount"], quantity: Some("amount") };
    let rows = table::from_text(text, columns, |row| Ok((row.line, row.get("amount")?)));
    rows.inspect_err(|error| assert_eq!(error.code(), "bad_input", "{error:#}")).ok()
}

pub fn check(input: &[u8]) {
    // A file that is not UTF-8 is refused as it is read, so the bytes are mended and not wasted.
    let text = String::from_utf8_lossy(input);
    let rows = read(&text);
    if text.contains('\r') {
        return;
    }
    assert_eq!(read(&text.replace('\n', "\r\n")), rows, "line ends matter");
    let (rows, lines) = (rows.unwrap_or_default(), Vec::from_iter(text.lines()));
    assert!(rows.is_sorted_by(|a, b| a.0 < b.0), "two rows share a line");
    for (line, amount) in rows {
        let from_there = lines[line as usize - 1..].concat().replace('"', "");
        assert!(from_there.contains(&amount.to_string()), "{amount} is not on line {line}");
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let tables = [
        "to,amount,reference\ntest:1,10,a\ntest:2,200,\"b, \"\"c\"\"\"\n",
        "Payroll\n\nTo;Amount\ntest:1;10\n;\ntest:2; 7 \n",
        "amount\tto\r\n5\ttest:1\r\n",
    ];
    tables.map(Vec::from).into()
}
