//! The page of the fields that commands print with `--json`, from a run of each.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use serde_json::Value;

use super::{hold_page, listed, table};
use crate::closure::{Why, open};
use crate::operators::{activation, pass};
use crate::support::{Sandbox, quick};

const HEAD: &str = "# JSON fields

The commands for accounts and payments print these fields with `--json`. [The command line](../cli.md#results-in-json) explains those that need care.
Fields in brackets belong to an object, or to each item of a list.

- A result that is verified also has `anchored` and `checkpoint`.
- Any other command that sends one order prints the fields of `transfer`, or with `--draft` those of `payment show`.
- A payment has `memo` and `created` only if it was given them. An earlier one can lack its block's fields if that is pruned.
- `pay` has `paid_now`, which is 0, only if this run has paid nothing.
- Each line of `account follow` has the fields of a statement's `entries`, and a printed line also has a `cursor`.

";

/// A row's name, and a command whose fields it lists. `HOLD` stands for the id of the last hold.
const STEPS: &[(&str, &str)] = &[
    ("`transfer`", "transfer --from bank --to test:1 --amount 5 --reference A"),
    (
        "`transfer --receipt`",
        "transfer --from bank --to test:1 --amount 5 --reference A --receipt a",
    ),
    ("`receipt get` by reference", "receipt get --from bank --reference A"),
    ("`receipt verify`", "receipt verify a --reference A"),
    ("`pay --dry-run`", "pay rows.csv --from bank --dry-run"),
    ("`pay`, `payment submit`", "pay rows.csv --from bank"),
    ("`pay`, `payment submit`", "pay changed.csv --from bank"),
    (
        "`payment draft`",
        "payment draft --from bank --to test:1 --amount 5 --reference B --out draft",
    ),
    ("`payment show`, `payment sign`", "payment show draft"),
    ("`payment show`, `payment sign`", "payment sign draft --from bank --out draft"),
    ("`payment cancel`", "payment cancel draft --out cancel"),
    ("`pay`, `payment submit`", "payment submit draft"),
    ("`payment show`, `payment sign`", "payment sign cancel --from bank --out cancel"),
    ("`payment submit` of a cancellation", "payment submit cancel"),
    ("`transfer`", HOLD),
    ("`hold show`", "hold show HOLD"),
    ("`hold accept`, `hold decline`", "hold accept HOLD --from test:1"),
    ("A repeat of a hold that has ended", HOLD),
    ("`terms draw`", "terms draw legs.csv --name T --settler test:0 --out terms"),
    ("`transfer`", "terms hold terms --from bank --seconds 3600"),
    ("`terms check`", "terms check terms"),
    ("`terms settle`", "terms settle terms --from test:0"),
    ("`account new`", "account new ann"),
    ("`account new --threshold`", "account new joint --threshold 2 --holder ann bank"),
    ("`account show`", "account show bank"),
    ("`account statement`", "account statement bank"),
    ("`account follow --once`", "account follow test:1 --cursor cursor --out lines --once"),
    ("`account supply`", "account supply"),
    ("`account rekey --prepare`", "account rekey bank --suite hybrid --prepare"),
    ("`member key`", "member key --from bank"),
    ("`member import`", "member import agents.csv --from test:0"),
    ("`member list`", "member list"),
    ("`checkpoint take`", "checkpoint take --out checkpoint"),
    ("`checkpoint prove`", "checkpoint prove --receipt a --checkpoint checkpoint --out proof"),
    ("`checkpoint verify`", "checkpoint verify proof --checkpoint checkpoint"),
    ("`light`", "light --state light"),
    ("`load`", "load --rate 1 --seconds 1"),
];
const HOLD: &str = "transfer --from bank --to test:1 --amount 5 --reference H --hold 3600";

/// Each field, with those of its object or of its list's items.
type Fields = BTreeMap<String, BTreeSet<String>>;

fn note(fields: &mut Fields, printed: &Value) {
    assert_eq!(printed.get("error"), None);
    for (name, value) in printed.as_object().unwrap() {
        let inner = value.get(0).unwrap_or(value).as_object().into_iter().flat_map(|it| it.keys());
        fields.entry(name.clone()).or_default().extend(inner.cloned());
    }
    if fields.remove("anchored").is_some() {
        fields.remove("checkpoint");
    }
}

/// It leaves out the fields of `transfer`, if it has nearly all of them and is not that.
fn cell(fields: &Fields, transfer: &Fields) -> String {
    let lacking = Vec::from_iter(transfer.keys().filter(|it| !fields.contains_key(*it)));
    let is_like = fields != transfer && lacking.len() <= 1;
    let own = fields.iter().filter(|(name, _)| !(is_like && transfer.contains_key(*name)));
    let shown = |(name, inner): (&String, &BTreeSet<String>)| match inner.is_empty() {
        true => listed([name]),
        false => format!("`{name}` ({})", listed(inner)),
    };
    let own = Vec::from_iter(own.map(shown)).join(", ");
    match (is_like, lacking.is_empty()) {
        (false, _) => own,
        (true, true) => format!("Those of `transfer`, and {own}"),
        (true, false) => format!("Those of `transfer` but {}, and {own}", listed(lacking)),
    }
}

#[test]
fn the_page_of_json_fields_is_current() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::TermsCheck, quick(2)));
    activation(&sandbox, &net, &pass(&sandbox, 0..2, "--asset EUR --decimals 2 --issuer test:0"));
    let bank = sandbox.ok("account new bank")["id"].take();
    let other = sandbox.ok("account show test:0")["id"].take();
    sandbox.ok("account open bank --from test:0 --amount 1000");
    for (name, text) in [
        ("rows.csv", format!("reference,to,amount\nR,{other},5\n")),
        ("changed.csv", format!("reference,to,amount\nR,{other},6\n")),
        ("legs.csv", format!("from,to,amount\n{bank},{other},5\n")),
        ("agents.csv", format!("agent,account\nBANKDEFF,{bank}\n")),
    ] {
        fs::write(sandbox.path(name), text).unwrap();
    }
    let (mut rows, mut hold) = (Vec::<(&str, Fields)>::new(), String::new());
    for &(name, command) in STEPS {
        let (_, printed) = sandbox.run(&command.replace("HOLD", &hold));
        if command == HOLD {
            hold = printed["id"].as_str().unwrap().to_owned();
        }
        if rows.iter().all(|it| it.0 != name) {
            rows.push((name, Fields::new()));
        }
        note(&mut rows.iter_mut().find(|it| it.0 == name).unwrap().1, &printed);
    }
    let cells = rows.iter().map(|(name, fields)| [name.to_string(), cell(fields, &rows[0].1)]);
    hold_page("json.md", &format!("{HEAD}{}", table(["Command", "Fields"], cells)));
}
