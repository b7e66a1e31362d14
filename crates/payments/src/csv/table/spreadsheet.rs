//! Which texts a spreadsheet changes when it opens a CSV file and saves it.

/// A spreadsheet runs text that starts with one of these.
pub(super) const FORMULA_STARTS: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];
/// The most digits of a number that a spreadsheet keeps.
const EXACT_DIGITS: usize = 15;
const HEX_DIGITS: usize = 32;
const UUID_LENGTH: usize = 36;
const MONTHS: &str =
    "january february march april may june july august september october november december";
/// The signs of currencies that locales write in ASCII letters, and the codes of common ones.
const CURRENCIES: &str = "afl ar b/ br bs cfa den din fbu fcfa fdj fr frw ft gs k km kn kr ksh kz l lei \
    lek leke mk mt mtn naf nfk nu p q r rf rm rp rs s/ sfr tl tsh ush vt \
    aud brl cad chf cny czk dkk eur gbp hkd huf idr inr jpy krw mxn myr nok nzd pln ron rsd rub sek \
    sgd tmt usd zar";
const TRUTH_VALUES: &str = "true false wahr falsch vrai faux vero verdadero verdadeiro falso waar \
    onwaar sant sann sand falskt falsk usann tosi prawda pravda nepravda igaz hamis";
/// A number from here on is saved with `E+`.
const LONG_NUMBER: f64 = 1e24;

/// Whether a spreadsheet saves this text either as the same payment, or in a form that fails this test.
pub fn outlasts_a_spreadsheet(text: &str) -> bool {
    // Hex can be a number by chance.
    let is_hex = text.len() == HEX_DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit());
    let is_short_number = || text.parse().is_ok_and(|number: f64| number < LONG_NUMBER);
    if is_hex && !text.starts_with("00000000") && !is_short_number() {
        return true;
    }
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        return text == "0" || (text.len() <= EXACT_DIGITS && !text.starts_with('0'));
    }
    // A leading quote marks text, and is dropped.
    if text.starts_with(FORMULA_STARTS) || text.starts_with('\'') {
        return false;
    }
    if text.starts_with('"') && !is_found_without_its_quotes(text) {
        return false;
    }
    // A UUID may be all digits by chance, and no spreadsheet reads five groups as a date.
    if text.len() == UUID_LENGTH && text.split('-').count() == 5 {
        return true;
    }
    let text = text.to_ascii_lowercase();
    let is_value = is_number(&text) || is_money(&text) || is_signed_money(&text) || is_date(&text);
    !(TRUTH_VALUES.split(' ').any(|it| it == text) || is_error(&text) || is_value)
}

/// Whether a spreadsheet only takes off its quotes. The search for earlier payments puts them back.
fn is_found_without_its_quotes(text: &str) -> bool {
    text[1..].strip_suffix('"').map(str::trim).is_some_and(|inner| {
        let has_stray_quote = inner.starts_with('"') || inner.replace("\"\"", "").contains('"');
        !has_stray_quote && outlasts_a_spreadsheet(inner)
    })
}

/// What a formula that failed is saved as, such as `#NAME?` or `Err:501`.
fn is_error(text: &str) -> bool {
    text == "#n/a"
        || text.starts_with("err:")
        || (text.starts_with('#') && text.ends_with(['!', '?']))
}

/// Digits with signs and separators, and at most an exponent.
fn is_number(text: &str) -> bool {
    let is_numeric = |part: &str| !part.contains(char::is_alphabetic);
    let has_digit = |part: &str| part.contains(|letter: char| letter.is_ascii_digit());
    match text.split_once('e') {
        Some((mantissa, exponent)) => {
            [mantissa, exponent].into_iter().all(|part| is_numeric(part) && has_digit(part))
        }
        None => is_numeric(text),
    }
}

/// A number with a currency's sign before or after it, which may be saved as the bare number.
fn is_money(text: &str) -> bool {
    let sign = text.trim_matches(|it: char| it.is_ascii_digit() || " .,'".contains(it));
    let is_dollar = sign.len() <= 4 && sign.contains('$');
    let is_digit = |letter: char| letter.is_ascii_digit();
    text.starts_with(is_digit) != text.ends_with(is_digit)
        && (is_dollar || CURRENCIES.split(' ').any(|currency| currency == sign))
}

/// A sum of money in brackets, or with a plus or a minus before or after its digits. The form `R-1001`
/// is common as a reference, and passes because it is saved in one of the others.
fn is_signed_money(text: &str) -> bool {
    let is_digit = |letter: char| letter.is_ascii_digit();
    let (Some(first), Some(last)) = (text.find(is_digit), text.rfind(is_digit)) else {
        return false;
    };
    let (before, digits, after) = (&text[..first], &text[first..=last], &text[last + 1..]);
    let is_prefix = before.strip_suffix('-').is_some_and(|it| it.chars().all(char::is_alphabetic));
    let is_plain = is_prefix && digits.chars().all(is_digit) && after.is_empty();
    let unsigned = |part: &str| part.replace(['+', '-', '(', ')'], "");
    // Where the currency comes last, a minus is saved first.
    !is_plain && first > 0 && is_money(&(unsigned(before) + digits + &unsigned(after)))
}

/// Whether its only words are those of a date or of a time of day.
fn is_date(text: &str) -> bool {
    let has_clock = text.contains(':');
    let starts_with_digit = text.starts_with(|letter: char| letter.is_ascii_digit());
    let mut words = text.split(|letter: char| !letter.is_alphabetic()).filter(|it| !it.is_empty());
    words.all(|word| match word {
        "am" | "pm" => has_clock || starts_with_digit,
        "a" | "p" => starts_with_digit && (has_clock || text.contains(' ')),
        "t" | "z" => starts_with_digit && has_clock,
        _ => word.len() >= 3 && MONTHS.split(' ').any(|month| month.starts_with(word)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_that_a_spreadsheet_changes_are_told_from_those_that_it_keeps() {
        let (hex, counter) = ("07".repeat(16), format!("{:032x}", 5));
        let numbers = ["0", "123", "123456789012345", &hex, "12345678-1234-4234-8234-123456789012"];
        let words = ["INV-0012", "SIZE+1", "PAY-MAR-27", "0a", "E100", "T-100", "#A7", "AM-7"];
        for kept in numbers.into_iter().chain(words).chain(["R-1", "INV1001", "R", "1R2"]) {
            assert!(outlasts_a_spreadsheet(kept), "{kept}");
        }
        let numbers = ["00123", "1234567890123456", "1.10", "+5", "1,2E+15", "1234e05", "1E-5"];
        let dates = ["2027-01-06", "1/2", "10:30", "MAR-27", "10:30 am", "2027-01-06T10:30:00"];
        let others = ["=\"PAY-1\"", "+A1", "'PAY-2", "true", "FALSE", "#NAME?", "#N/A", &counter];
        let money = ["R1001", "RM1002", "1003kr", "1 003 kr.", "R$ 5", "S/7", "CHF 1'000.00"];
        for changed in numbers.into_iter().chain(money).chain(dates).chain(others) {
            assert!(!outlasts_a_spreadsheet(changed), "{changed}");
        }
    }
}
