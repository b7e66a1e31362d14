//! The CSV library reads any use of quotes without complaint. These uses lose rows or digits.

use super::{MAX_LINE_BYTES, at_line, line_of};
use crate::Result;

/// Checks that each quoted value is closed, and closed by a quote that was meant to close it.
pub(super) fn check(text: &str, delimiter: u8) -> Result<()> {
    let (bytes, mut from) = (text.as_bytes(), 0);
    let is_border = |byte: u8| byte == delimiter || byte == b'\n';
    while let Some(open) = text[from..].find('"').map(|found| from + found) {
        from = open + 1;
        // Inside a value, as in `5" pipe`, a quote is a letter like any other.
        if open > 0 && !is_border(bytes[open - 1]) {
            continue;
        }
        let refuse = |cause: &str| Err(at_line(line_of(text, open), cause));
        let Some(close) = closing_quote(text, from) else {
            return refuse("a quote is opened and never closed; the file may be cut short");
        };
        if close - open > MAX_LINE_BYTES {
            return refuse("a quoted value is longer than 1 MiB");
        }
        from = close + 1;
        let after = bytes[from..].iter().find(|&&byte| byte != b' ').filter(|&&b| !is_border(b));
        let spans_cells = bytes[open..close].iter().any(|&byte| is_border(byte));
        if after.is_some_and(|byte| spans_cells || byte.is_ascii_digit()) {
            return refuse("a quote is opened, and the next one is not at the end of a value");
        }
    }
    Ok(())
}

/// The first quote from the byte `from` on that is not doubled.
fn closing_quote(text: &str, mut from: usize) -> Option<usize> {
    loop {
        let quote = from + text[from..].find('"')?;
        if !text[quote + 1..].starts_with('"') {
            return Some(quote);
        }
        from = quote + 2;
    }
}
