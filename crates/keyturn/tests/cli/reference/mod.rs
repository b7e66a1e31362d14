//! Writes the pages of `docs/reference/` from the code, and fails if those on disk differ.

mod commands;
mod http;
mod json;
mod metrics;
mod settings;

use std::fs;
use std::path::Path;

const REWRITE: &str = "KEYTURN_WRITE_DOCS=1 cargo nextest run --workspace --test cli reference::";

/// Holds `docs/reference/NAME` to `text`, or writes it if `KEYTURN_WRITE_DOCS` is set.
fn hold_page(name: &str, text: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/reference").join(name);
    let text = format!("<!-- Generated from the code. To write it again: {REWRITE} -->\n\n{text}");
    if std::env::var_os("KEYTURN_WRITE_DOCS").is_some() {
        fs::write(&path, &text).unwrap();
    }
    let stored = fs::read_to_string(&path).unwrap();
    let first_change = stored.lines().zip(text.lines()).find(|(old, new)| old != new);
    assert!(
        stored == text,
        "docs/reference/{name} is stale. To write it again, run\n  {REWRITE}\n{first_change:#?}"
    );
}

/// A Markdown table, followed by an empty line.
fn table<const N: usize>(head: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let line = |cells: [String; N]| {
        let cells = cells.map(|cell| cell.replace('\n', " ").replace('|', "\\|"));
        format!("| {} |\n", cells.join(" | "))
    };
    let rows = String::from_iter(rows.into_iter().map(line));
    format!("{}{}|\n{rows}\n", line(head.map(String::from)), "|---".repeat(N))
}

/// `words` as code, with commas between them.
fn listed(words: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    Vec::from_iter(words.into_iter().map(|word| format!("`{}`", word.as_ref()))).join(", ")
}

/// The name and the doc comment of each field or variant of the type that `source` opens with `head`.
fn documented(source: &str, head: &str) -> Vec<(String, String)> {
    let body = source.split_once(head).unwrap().1.split_once("\n}").unwrap().0;
    let (mut members, mut comment) = (Vec::new(), Vec::new());
    for line in body.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#')) {
        if let Some(words) = line.strip_prefix("/// ") {
            comment.push(words);
            continue;
        }
        let name = line.trim_start_matches("pub ").split([':', ',']).next().unwrap();
        assert!(!comment.is_empty(), "{name} needs a doc comment, which the reference shows");
        members.push((name.to_owned(), std::mem::take(&mut comment).join(" ")));
    }
    members
}
