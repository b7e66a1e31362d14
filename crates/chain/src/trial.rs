//! Temporary switches, each a letter (journal/one-core.md).

use std::sync::LazyLock;
use std::time::SystemTime;

/// `KEYTURN_TRIAL` is `LETTERS`, or `FIRST_UNIX_SECOND:SECONDS:LETTERS,LETTERS...` for arms in turn.
pub fn is_on(letter: char) -> bool {
    static PLAN: LazyLock<(u64, u64, Vec<String>)> = LazyLock::new(|| {
        let plan = std::env::var("KEYTURN_TRIAL").unwrap_or_default();
        match Vec::from_iter(plan.split(':'))[..] {
            [first, each, arms] => {
                let arms = arms.split(',').map(String::from).collect();
                (first.parse().unwrap(), each.parse().unwrap(), arms)
            }
            _ => (0, 1, vec![plan]),
        }
    });
    let (first, each, arms) = &*PLAN;
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let turn = if arms.len() > 1 { now().saturating_sub(*first) / each } else { 0 };
    arms[turn as usize % arms.len()].contains(letter)
}
