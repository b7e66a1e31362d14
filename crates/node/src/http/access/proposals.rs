//! The schedule of a closed network, without the accounts that its rules and proposals name.

use std::collections::BTreeSet;

use keyturn_api::{HIDDEN_ACCOUNT, ScheduleReport};
use keyturn_chain::{AccountId, Hold};
use serde_json::Value;

const ID_LETTERS: usize = 64;

/// `report` as JSON, in which no text has the id of one of these `accounts`.
pub fn without(accounts: &BTreeSet<AccountId>, mut report: ScheduleReport) -> Value {
    let view = &mut report.governance;
    for live in view.all_live_mut().filter(|it| hiding(accounts, &it.action) != it.action) {
        live.encoded.clear();
    }
    // That there is a list stays known.
    let openers = view.parameters.as_mut().and_then(|it| it.accounts.openers.as_mut());
    openers.filter(|it| !it.is_empty()).into_iter().for_each(|it| *it = [Hold::CHAIN].into());
    let mut json = serde_json::to_value(report).expect("it is JSON");
    hide_in(accounts, &mut json);
    json
}

fn hide_in(accounts: &BTreeSet<AccountId>, json: &mut Value) {
    match json {
        Value::String(text) if text.contains(' ') => *text = hiding(accounts, text),
        Value::Array(items) => items.iter_mut().for_each(|it| hide_in(accounts, it)),
        Value::Object(fields) => fields.values_mut().for_each(|it| hide_in(accounts, it)),
        _ => {}
    }
}

fn hiding(accounts: &BTreeSet<AccountId>, text: &str) -> String {
    let hide = |word: &str| match word.split_at_checked(ID_LETTERS) {
        Some((id, rest)) if id.parse().is_ok_and(|id| accounts.contains(&id)) => {
            format!("{HIDDEN_ACCOUNT}{rest}")
        }
        _ => word.to_owned(),
    };
    text.split_inclusive(' ').map(hide).collect()
}
