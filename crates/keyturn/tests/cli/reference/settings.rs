//! The keys of `config.toml`, from the doc comments and the defaults of `Config`.

use keyturn_node::Config;
use serde_json::Value;

use super::{documented, hold_page, table};

const SOURCE: &str = include_str!("../../../../node/src/home/config.rs");

const INTRODUCTION: &str = "\
# Settings

These are the keys of `config.toml` in a node's home. Every key may be left out, and an unknown one is an error.
[Running a node](../node.md#configuration) has an example, and says when a change takes effect.

";

/// A comment may end with `[default: …]`, for a default that depends on something else.
fn rows(head: &str, defaults: &Value) -> impl Iterator<Item = [String; 3]> {
    let is_value = |(name, _): &(String, _)| !defaults[name].is_object();
    documented(SOURCE, head).into_iter().filter(is_value).map(|(name, comment)| {
        let (meaning, default) = match (comment.split_once(" [default: "), &defaults[&name]) {
            (Some((meaning, default)), _) => (meaning, default.trim_end_matches(']').to_owned()),
            (None, Value::Null) => (&*comment, "none".to_owned()),
            (None, value) => (&*comment, format!("`{value}`")),
        };
        [format!("`{name}`"), default, with_links(meaning)]
    })
}

/// Turns each `(docs/PAGE)` or `(journal/PAGE)` into a link.
fn with_links(comment: &str) -> String {
    let link = |word: &str| match word.strip_prefix('(').and_then(|it| it.split_once(')')) {
        Some((path, rest)) if path.starts_with("docs/") => format!("([more](../../{path})){rest}"),
        Some((path, rest)) if path.contains(".md") => format!("([why](../../{path})){rest}"),
        _ => word.to_owned(),
    };
    Vec::from_iter(comment.split(' ').map(link)).join(" ")
}

#[test]
fn the_page_has_every_setting_with_its_default() {
    let (head, config) = (["Key", "Default", "Meaning"], Config::default());
    let mut defaults = serde_json::to_value(&config).unwrap();
    // A written file leaves these out while they have their defaults.
    defaults["discover"] = config.discover.into();
    defaults["retention"]["archive_is_replicated"] = config.retention.archive_is_replicated.into();
    defaults["retention"]["discard_last_copy"] = config.retention.discard_last_copy.into();
    let page = INTRODUCTION.to_owned()
        + &table(head, rows("pub struct Config {", &defaults))
        + "## `[retention]`\n\n[History](../history.md#retention) explains how a node prunes.\n\n"
        + &table(head, rows("pub struct Retention {", &defaults["retention"]));
    hold_page("settings.md", &page);
}
