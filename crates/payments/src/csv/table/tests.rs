use super::*;

/// The amounts of a file of payments in which `@` stands for an account's id.
fn amounts(text: &str) -> Result<Vec<u64>> {
    let columns = Columns { required: &["to", "amount", "reference"], quantity: Some("amount") };
    from_bytes(text.replace('@', &"ab".repeat(32)).as_bytes(), columns, |row| {
        row.require_unsplit("amount")?;
        row.get::<String>("reference")?;
        row.get("amount")
    })
}

#[test]
fn every_way_of_saving_gives_the_same_rows() {
    for text in [
        "to,amount,reference\n@,52,A\n@,4750,B\n",
        "To;AMOUNT;Reference\r\n@;52;A\r\n;;\r\n\r\n@;4750;B",
        "to\tamount\treference\r@\t 52 \tA\r@\t4750\tB\r",
        "Payroll,March,2027\n\namount,note,to,reference\n\"52\",\"a,\nb\",@,A\n4750,,@,B\n",
        "note,to,amount,reference\n\"12, High St,\n7, Leeds, UK, EU\",@,52,A\n5\" pipe,@,4750,B\n",
        "reference,to,amount,note\nA,@,52,\nB,@,4750,\"Rent\" for \"\"May\"\"\n",
        "reference,to,amount,note\nA,@,52,\"say \"\"hi\"\", twice\"\nB,@,4750,\n",
        "reference,to,amount,note,\nA,@,52,x,\nB,@,4750,y,",
        "reference;to;amount;branch\nA;@;52;100\nB;@;4750;200\n",
    ] {
        assert_eq!(amounts(text).expect(text), [52, 4750], "{text:?}");
    }
}

#[track_caller]
fn assert_refused(cases: &[(&str, &str)]) {
    for (text, cause) in cases {
        let message = amounts(text).expect_err(text).to_string();
        assert!(message.contains(cause), "{text:?}: {message}");
    }
}

#[test]
fn an_ambiguous_file_is_refused_with_the_cause() {
    assert_refused(&[
        ("to,amount,reference\r\n\r\n@,2.5,A\r\n", "line 3: amount is \"2.5\""),
        ("to,reference,amount\n@,A,\n", "line 2: amount is empty"),
        ("to,sum,reference\n@,2,A\n", "missing: amount"),
        ("to,amount,Amount,reference\n@,2,3,A\n", "two columns are named \"amount\""),
        ("to,amount,reference\n@,2,A\n@,3\0\0\0", "line 3: it holds a zero byte"),
        (&"x".repeat(2 * MAX_LINE_BYTES), "line 1: it is longer than 1 MiB"),
    ]);
}

#[test]
fn no_row_is_swallowed_or_passed_over() {
    let swallows = "line 2: a quote is opened that swallows line 3";
    assert_refused(&[
        (
            "reference,to,amount,note\nA,@,52,\"rent\nB,@,47,April\n",
            "line 2: a quote is opened and",
        ),
        ("reference,to,amount,note\nA,@,52,\"rent\nB,@,47,April\"\nC,@,1,\n", swallows),
        ("reference,note,to,amount\nA,\"rent,@,52\nB,pipe 5\",@,47\n", swallows),
        ("reference,to,amount,note\nA,@,52,\"rent\nB,@,47,\"April\"\n", "line 2: a quote is"),
        ("reference,to,amount,\"note\nA,@,52,x\"\nB,@,47,\n", "swallows line 2"),
        ("\"Payroll\nreference,to,amount\nA,@,52\n", "line 1: a quote is opened and never"),
        ("A,@,52\nreference,to,amount\nB,@,47\n", "line 1: this reads as a data row"),
        ("reference,to,amount,noteA,@,52,x\nB,@,47,y\n", "line 1: a data row stands on the"),
        ("to,amount,reference,note@,52,A,x\n@,47,B,y\n", "line 1: a data row stands on the"),
        ("reference,to,amount,note\u{85}A,@,52,x\u{85}", "line 1: a data row stands on the"),
        ("Payroll\n@,\"5,200\",A\nreference,to,amount\n", "line 2: this reads as a data row"),
    ]);
}

#[test]
fn no_digit_is_cut_off_or_shifted() {
    assert_refused(&[
        (
            "\"reference\",\"to\",\"amount\"\n\"A\",\"@\",\"70",
            "line 2: a quote is opened and never",
        ),
        ("reference,to,amount\nA,@,\"70\"0\n", "line 2: a quote is opened, and the next"),
        ("reference,to,amount,note\nA,@,52,x\nB,@,47", "line 3: 3 values for 4 columns"),
        ("reference,to,amount\nA,@,5,200\n", "line 2: 4 values for 3 columns"),
        ("reference,to,amount,note\nA,@,5,200\n", "line 2: \"5,200\" may be one number"),
        ("reference,to,amount,note\nA,@,5,200,\n", "line 2: 5 values for 4 columns"),
        ("reference,to,amount,\nA,@,5,200.00\nB,@,7,\n", "\"5,200.00\" may be one number"),
        ("reference,to,amount,note\nA,@,7,x\nB,@,52,00\n", "line 3: \"52,00\" may be one number"),
        ("to,amount,reference,note\n@,7,A,x\n@,5,200,B\n", "line 3: \"5,200\" may be one number"),
        ("reference,to,flat,amount,note\nA,@,1,7,\nB,@,C,12,5200,\n", "line 3: 6 values for 5"),
        ("reference,to,team,amount,branch\nB,@,52,4001\n", "line 2: 4 values for 5"),
        ("to,amount,name,reference,note\n@,5, \"Lee, Ann\", A\n", "a space stands before"),
    ]);
}

#[test]
fn a_table_without_ids_loses_no_row_either() {
    let columns =
        Columns { required: &["validator", "operator", "weight"], quantity: Some("weight") };
    let count =
        |text: &str| from_bytes(text.as_bytes(), columns, |_| Ok(())).map(|rows| rows.len());
    assert_eq!(count("Weights, 2027\nvalidator,operator,weight\n0,alder,5\n").unwrap(), 1);
    assert_eq!(count("validator,operator,weight,2026\n0,alder,5,4\n").unwrap(), 1);
    assert!(count("validator,operator,weight,note0,alder,5,x\n1,birch,5,y\n").is_err());
    assert!(count("0,alder,5\nvalidator,operator,weight\n1,birch,5\n").is_err());
    assert!(count("validator,operator,weight\n0,\"alder,5\n1,birch\",5\n").is_err());
}

fn from_bytes<T>(bytes: &[u8], columns: Columns, parse: fn(&Row) -> Result<T>) -> Result<Vec<T>> {
    Table::new(&decode(bytes)?, columns)?.rows(parse)
}
