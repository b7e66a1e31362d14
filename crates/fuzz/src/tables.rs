//! A file of payments gives a clear error, or rows that stand on their own lines, whatever those end
//! with and however the text is encoded.

use keyturn_payments::Expected;
use keyturn_payments::csv::Reader;

/// Each row's line and amount.
fn read(bytes: &[u8]) -> Option<Vec<(u64, u64)>> {
    let reader = Reader {
        sender: id().parse().expect("it is an id"),
        ignored: vec!["branch".to_owned()],
        ignores_titles: true,
        has_public_memos: true,
        expected: Expected::default(),
        now: "2027-01-01T00:00Z[UTC]".parse().expect("it is a time"),
    };
    let read = reader.parse(bytes).inspect_err(|it| assert_eq!(it.code(), "bad_input", "{it}"));
    Some(read.ok()?.rows.iter().map(|row| (row.line, row.amount.0)).collect())
}

fn id() -> String {
    "ab".repeat(32)
}

pub fn check(input: &[u8]) {
    read(input);
    // No mutation keeps 64 hex digits whole for long, so `@` stands for an id.
    let text = String::from_utf8_lossy(input).replace('@', &id());
    let rows = read(text.as_bytes());
    if text.contains(['\r', '\u{feff}']) {
        return;
    }
    assert_eq!(read(text.replace('\n', "\r\n").as_bytes()), rows, "line ends matter");
    let wide = [0xfeff].into_iter().chain(text.encode_utf16()).flat_map(u16::to_le_bytes);
    assert_eq!(read(&Vec::from_iter(wide)), rows, "the encoding matters");
    let (rows, lines) = (rows.unwrap_or_default(), Vec::from_iter(text.lines()));
    assert!(rows.is_sorted_by(|a, b| a.0 < b.0), "two rows share a line");
    for (line, amount) in rows {
        let from_there = lines[line as usize - 1..].concat().replace('"', "");
        assert!(from_there.contains(&amount.to_string()), "{amount} is not on line {line}");
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let tables = [
        "to,amount,reference,due\n@,10,a,15 Dec 2020\n@,200,\"b, \"\"c\"\"\",1/2/20 0:00\n",
        "Payroll\n\nReference;To;Amount;Branch\na;@;10;4\n;\nb;@; 7 ;\nTotal;;17;\n",
        "amount\tto\treference\tfrom\r\n5\t@\ta\t@\r\n",
    ];
    tables.map(Vec::from).into()
}
