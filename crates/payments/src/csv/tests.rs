use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::Reader;
use crate::{Expected, Payroll};

/// It is the morning of 9 March 2027 in Sydney, and still 8 March in UTC.
fn reader() -> Reader {
    Reader {
        sender: "cd".repeat(32).parse().unwrap(),
        ignored: Vec::new(),
        ignores_titles: false,
        has_public_memos: true,
        expected: Expected::default(),
        now: "2027-03-09T08:00+11:00[+11:00]".parse().unwrap(),
    }
}

/// The total of a file in which `@` stands for an account's id, or why it is refused.
fn total(reader: &Reader, text: &str) -> Result<u128, String> {
    let read = reader.parse(text.replace('@', &"ab".repeat(32)).as_bytes());
    read.map(|payroll| payroll.total).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_refused(text: &str, cause: &str) {
    let message = total(&reader(), text).expect_err(text);
    assert!(message.contains(cause), "{text:?}: {message}");
}

fn with(column: &str, cell: &str) -> String {
    format!("reference,to,amount,{column}\nA,@,5,\"{cell}\"\n")
}

#[test]
fn a_column_that_is_not_understood_stops_the_file_until_it_is_ignored() {
    for (column, cell, name) in [
        ("Status", "Cancelled", "status"),
        ("On Hold", "", "on_hold"),
        ("Währung", "JPY", "währung"),
        ("Dr/Cr", "DR", "dr/cr"),
        ("time", "2031-01-01", "time"),
        ("from", "@", "from"),
        ("Value Date", "2031-01-01", "value_date"),
    ] {
        assert_refused(&with(column, cell), &format!("--ignore-column '{name}'"));
        for given in [column, name] {
            let reader = Reader { ignored: vec![given.to_owned()], ..reader() };
            assert_eq!(total(&reader, &with(column, cell)), Ok(5));
        }
    }
    assert_refused(&with("it's $(x)", ""), r"--ignore-column 'it'\''s_$(x)'");
    assert_refused("reference,reference_hex,to,amount,outcome\nA,,@,5,skip\n", "no run reports");
    let reader = Reader { ignored: vec!["reference_hex".to_owned()], ..reader() };
    assert!(total(&reader, &with("reference_hex", "")).unwrap_err().contains("cannot be ignored"));
}

#[test]
fn a_date_passes_only_if_every_reading_of_it_has_come() {
    let past = "2027-03-09|20201215|15 Dec 2020|December 15, 2020|15-DEC-20|12/15/2020 0:00|1.2.2027|\
                04.01.2027|4. 1. 2027|09.03.2027 07:59|28.01.15|04.01.27|2020.01.02|\
                15.01.26|2027-03-09 07:59:00|2020-12-31T10:00:00-05:00|1/2/2020 1:00:00 PM|2020/1/2|";
    for day in past.split('|') {
        assert_eq!(total(&reader(), &with("Due Date", day)), Ok(5), "{day}");
    }
    let ahead = "2027-03-10|15 Jan 2028|15.01.28|01.04.2027|28-01-15|4.1/2027|2027.04.01|31.12.99|1/4/2027|4/1/2027|20280115|\
                 2027-03-09 08:01|9 Mar 2027 7:00 PM|2027-03-09T00:00Z";
    ahead.split('|').for_each(|day| assert_refused(&with("date", day), "every row is paid now"));
    let unread =
        "soon|46400|15 Okt 2020|01012028|280115|Jan 2020|15 Jan|2020-02-30|2020-01-01 or later";
    unread.split('|').for_each(|day| assert_refused(&with("due", day), "cannot be read as a day"));
}

#[test]
fn a_title_with_a_digit_or_a_currency_stops_the_file_until_it_is_ignored() {
    let sure = Reader { ignores_titles: true, ..reader() };
    for title in [
        "Execution date,2099-12-31,",
        "Currency: JPY",
        "in Euros",
        "Beträge in €",
        "ALL",
        "usd",
        "٢٠٩٩",
    ] {
        let text = format!("Payroll,,\n{title}\nto,amount,reference\n@,5,A\n");
        assert_refused(&text, &format!("line 2: \"{title}\" stands above the header"));
        assert_eq!(total(&sure, &text), Ok(5));
    }
    for title in ["sep=;\n;;", "Payroll;;", "Wages of all staff\nPrepared by Ann\n", "Löhne März"]
    {
        assert_eq!(total(&reader(), &format!("{title}\nto;amount;reference\n@;5;A\n")), Ok(5));
    }
}

#[test]
fn a_comment_mark_stops_the_file() {
    for mark in ["#", " # ", "//", "--", "*", ";", "%", "!"] {
        assert_refused(&format!("reference,to,amount\n{mark}A,@,5\n"), "may mark a comment");
        assert_refused(&format!("name,reference,to,amount\n{mark}Ann,A,@,5\n"), "a comment");
    }
    assert_eq!(total(&reader(), "to,amount,reference\n@,5,#1001\n"), Ok(5));
}

#[test]
fn a_number_beside_the_amount_needs_the_expected_total() {
    let sure = |total| Reader { expected: Expected { rows: None, total: Some(total) }, ..reader() };
    for text in [
        "reference,to,amount,note\nA,@,2,50\nB,@,3,25\n",
        "reference,to,amount,note\nA,@,5,50 €\n",
        "to,amount,reference,note\n@,5,200,1001\n",
        "to,amount,reference\n@,5,50\n",
        "to,amount,reference\n@,5,200\n",
        "to,amount,reference\n@,5,2001\n",
        "to,amount,reference\n@,5,12345678 BTC\n",
        "to,amount,reference,note\n@,5,1001,rent\n",
        "to,amount,reference\n@,5,5 Euro\n",
        "reference,to,amount,memo\nA,@,5,50\n",
        "to,name,amount,reference\n@,52,5,A\n",
        "reference,to,amount,note\nA,@,5,75 Euro\n",
        "to;reference;amount;note\n@;A 1;5;7000\n",
    ] {
        assert_refused(text, "--expect-total");
        assert_eq!(total(&sure(5), text), Ok(5));
        assert!(total(&sure(575), text).is_err());
    }
    for text in [
        "to;amount;reference\n@;5;50\n",
        "reference,to,amount\n50,@,5\n",
        "to,amount,reference\n@,5,07070707070707070707070707070707\n",
        "reference,to,amount,note\nA,@,5,2027-01 rent\n",
        "reference;to;amount;note\nA;@;5;50\n",
        "to;name;amount;reference;note\n@;Smith, Jan;5;A;\n",
    ] {
        assert_eq!(total(&reader(), text), Ok(5), "{text}");
    }
}

#[test]
fn a_reference_passes_only_if_it_means_nothing_but_its_text() {
    let file = |cell: &str| format!("to,reference,amount\n@,\"{}\",5\n", cell.replace('"', "\"\""));
    let kept = "0|123|123456789012345|07070707070707070707070707070707|RENT|March|R|0a|E100|T-100|\
                12345678-1234-4234-8234-123456789012|INV-0012|inv 7|row-17|ref-1|PAY-27|FEE-1|R-1|\
                PAY-OKT-27|OUT-001|SIZE+1|#A7|AM-7|INV1001|1R2|R1-2|P-1-2|Invoice 2027/03|NA-1";
    kept.split('|').for_each(|it| assert_eq!(total(&reader(), &file(it)), Ok(5), "{it}"));
    for (texts, meaning) in [
        (
            "00123|1234567890123456|1.10|1,2E+15|1234e05|00000000000000000000000000000005|5%",
            "a number",
        ),
        (
            "2027-01-06|1/2|10:30 am|2027-01-06T10:30:00.123456Z|MAR-27|OKT-27|Okt 27|27. Mrz",
            "a date",
        ),
        ("sept.-27|ene-2027|OTT-27|1 lipca|27 de octubre|Thg10-27|tammi.27|MRT27", "a date"),
        ("R1001|1 003 kr.|R$ 5|S/7|CHF 1'000.00|chf-100|(R100)|R-100.00|R -100|100 kr-", "money"),
        ("=\"PAY-1\"|+A1|-R100|'PAY-2|\"A\"", "a formula or a quotation"),
        (
            "#N/A|#NV|#NAME?|#DIV/0!|#####|Err:501|true|FALSCH|NULL|(null)|<NA>|NaN|n/a|\\N",
            "missing",
        ),
    ] {
        texts.split('|').for_each(|it| assert_refused(&file(it), meaning));
    }
    assert_refused("to,amount,reference,note\n@,5,A;B,\n", "may split");
    assert_refused("to;amount;name;reference;note\n@;5;Lee, Ann;A;\n", "may split");
}

#[test]
fn a_reference_that_a_spreadsheet_could_split_needs_its_hex() {
    assert_refused("to,amount,reference\n@,5,A\tB\n", "may hold only");
    for (own, others) in [(",", ";"), (";", ","), ("\t", ",;")] {
        for text in others.chars().flat_map(|it| [format!("A{it}B"), format!("A{it}")]) {
            let file = |shape: &str| shape.replace(' ', own).replace('*', &text);
            assert_refused(&file("to amount reference\n@ 5 *\n"), "two cells");
            assert_refused(&file("reference to amount\n\"*\" @ 5\n"), "two cells");
            let hex = text.parse::<keyturn_client::ReferenceText>().unwrap().reference();
            let named = file(&format!("to amount reference reference_hex\n@ 5 * {hex}\n"));
            assert_eq!(total(&reader(), &named), Ok(5));
        }
    }
    assert_eq!(total(&reader(), "to,amount,reference\n@,5,\"A,B\"\n"), Ok(5));
}

#[test]
fn a_filled_column_with_no_name_cannot_be_ignored() {
    for ignored in [vec![], vec![String::new()]] {
        let reader = Reader { ignored, ..reader() };
        let cause = total(&reader, "to,amount,reference,\n@,5,INV-1,INV-2\n").unwrap_err();
        assert!(cause.contains("paid twice") && !cause.contains("--ignore-column"), "{cause}");
        assert_eq!(total(&reader, "to,amount,reference,\n@,5,INV-1,\n"), Ok(5));
    }
}

#[test]
fn a_memo_and_a_creation_time_are_read_whole_or_refused() {
    assert_refused(&with("memo", &"x".repeat(141)), "at most 140");
    assert_refused(&with("created", "2027-01-06 17:00"), "with its zone");
    assert_refused("reference,to,amount,memo\nA,@,5,ren", "may be cut short");
    assert_refused("reference,to,amount,created\nA,@,5,2027-01-06T17:00+05", "may be cut short");
    let unasked = Reader { has_public_memos: false, ..reader() };
    assert!(total(&unasked, &with("memo", "private")).unwrap_err().contains("--public-memos"));
    let reader = Reader { ignored: vec!["Memo".to_owned()], ..unasked };
    let file = with("memo", "private").replace('@', &"ab".repeat(32));
    assert!(reader.parse(file.as_bytes()).unwrap().payments[0].details.is_none());
}

#[test]
fn a_total_must_be_right_and_last() {
    let file = |end: &str| format!("reference,to,amount,name\nA,@,5,\nB,@,7,\n{end}\n");
    for end in ["Total,,12,", ",,12,", ",SUM:,12,", ",,12,Grand Total"] {
        assert_eq!(total(&reader(), &file(end)), Ok(12));
    }
    assert_refused(&file("Total,,13,"), "the rows add up to 12");
    assert_refused(&file("Total,,12,\nC,@,1,"), "after the total");
    assert_refused(&file("C,,12,"), "to is empty");
    assert_refused(&file(",,12,Ann"), "to is empty");
}

#[test]
fn bytes_that_are_not_utf_8_pass_only_in_text_that_is_not_read() {
    let file =
        |row: &[u8]| [b"to,amount,reference,name\n", "ab".repeat(32).as_bytes(), row].concat();
    assert!(reader().parse(&file(b",5,A,Caf\xe9\n")).is_ok());
    assert!(reader().parse(&file(b",5,Caf\xe9,A\n")).is_err());
}

/// A file's text as some program saves it, and each row's reference and amount.
fn random_file(rng: &mut StdRng) -> (String, Vec<(String, u64)>) {
    let mut order = [0, 1, 2, 3, 4];
    order.shuffle(rng);
    let mut writer = csv::WriterBuilder::new()
        .delimiter(*b",;\t".choose(rng).unwrap())
        .terminator(*[csv::Terminator::CRLF, csv::Terminator::Any(b'\n')].choose(rng).unwrap())
        .quote_style(*[csv::QuoteStyle::Always, csv::QuoteStyle::Necessary].choose(rng).unwrap())
        .from_writer(Vec::from(*["", "Payroll\n\n"].choose(rng).unwrap()));
    let mut write = |cells: [&str; 5]| writer.write_record(order.map(|at| cells[at])).unwrap();
    write(["Reference", "TO", "amount", "Name", "Value Date"]);
    let rows =
        Vec::from_iter((0..4).map(|row| (format!("PAY-{row}0"), rng.random_range(1..99_999))));
    for (reference, amount) in &rows {
        let name = ["Lee, Ann", "Café; Bar", "5\" pipe", "two\nlines", ""].choose(rng).unwrap();
        write([reference, &"ab".repeat(32), &u64::to_string(amount), name, "2020-01-15"]);
        if rng.random() {
            write([""; 5]);
        }
    }
    (String::from_utf8(writer.into_inner().unwrap()).unwrap(), rows)
}

fn rows_of(payroll: Payroll) -> Vec<(String, u64)> {
    payroll.rows.iter().map(|row| (row.reference.as_str().to_owned(), row.amount.0)).collect()
}

#[test]
fn a_file_gives_the_same_rows_however_it_is_saved_and_no_other_rows_wherever_it_is_cut() {
    for seed in 0..100 {
        let ((text, rows), reader) = (
            random_file(&mut StdRng::seed_from_u64(seed)),
            Reader { ignores_titles: true, ..reader() },
        );
        let marked = format!("\u{feff}{text}");
        let wide = |unit: fn(u16) -> [u8; 2]| Vec::from_iter(marked.encode_utf16().flat_map(unit));
        for bytes in
            [text.as_bytes(), marked.as_bytes(), &wide(u16::to_le_bytes), &wide(u16::to_be_bytes)]
        {
            assert_eq!(reader.parse(bytes).map(rows_of), Ok(rows.clone()), "seed {seed}");
        }
        for end in 0..text.len() {
            let read = reader.parse(&text.as_bytes()[..end]).map(rows_of).unwrap_or_default();
            assert!(rows.starts_with(&read), "seed {seed}, cut at {end}: {read:?}");
        }
    }
}
