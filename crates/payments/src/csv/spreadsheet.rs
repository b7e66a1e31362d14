//! Which references a file may have. A spreadsheet that opens and saves the file rewrites each cell
//! that it reads as a value, and to the chain the new text is another payment. So no such text is
//! ever paid, whether before that change or after it (journal/payment-files.md).

use std::collections::HashSet;
use std::sync::LazyLock;

use pure_rust_locales::Locale::{self, *};
use pure_rust_locales::locale_match;

use super::table::FORMULA_STARTS;

/// The languages in Latin letters whose months count. All would be too many: one has a month `Pay`.
#[rustfmt::skip]
const LANGUAGES: [Locale; 38] = [
    af_ZA, az_AZ, bs_BA, ca_ES, cs_CZ, cy_GB, da_DK, de_AT, de_DE, en_US, es_ES, et_EE, eu_ES,
    fi_FI, fil_PH, fr_FR, gl_ES, hr_HR, hu_HU, id_ID, is_IS, it_IT, lt_LT, lv_LV, ms_MY, nb_NO,
    nl_NL, pl_PL, pt_PT, ro_RO, sk_SK, sl_SI, sq_AL, sr_RS_latin, sv_SE, sw_KE, tr_TR, vi_VN,
];
/// The signs of currencies that locales write in ASCII letters, and the codes of common ones.
const CURRENCIES: &str = "afl ar b/ br bs cfa den din fbu fcfa fdj fr frw ft gs k km kn kr ksh kz l lei \
    lek leke mk mt mtn naf nfk nu p q r rf rm rp rs s/ sfr tl tsh ush vt \
    aud brl cad chf cny czk dkk eur gbp hkd huf idr inr jpy krw mxn myr nok nzd pln ron rsd rub sek \
    sgd tmt usd zar";
/// Truth values, and what programs write where they have no value.
const NO_NAMES: &str = "true false wahr falsch vrai faux vero verdadero verdadeiro falso waar onwaar \
    sant sann sand falskt falsk usann tosi prawda pravda nepravda igaz hamis \
    n/a n.a na nan null nil none undefined blank empty missing unknown tbd";
/// The most digits of a number that a spreadsheet keeps.
const EXACT_DIGITS: usize = 15;

/// Each start of a month's name that has three letters or more.
static MONTHS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let names = LANGUAGES.into_iter().flat_map(|it| {
        let alone = locale_match!(it => LC_TIME::ALT_MON).unwrap_or_default();
        [locale_match!(it => LC_TIME::MON), locale_match!(it => LC_TIME::ABMON), alone].concat()
    });
    let starts = |name: &'static str| (3..=name.len()).filter_map(|end| name.get(..end));
    // Windows has its own abbreviation of the German March.
    names.chain(["Mrz"]).flat_map(starts).map(str::to_lowercase).collect()
});

/// What a spreadsheet or a program may mean by `text`, unless that is just this text.
pub fn other_meaning(text: &str) -> Option<&'static str> {
    let text = &text.to_ascii_lowercase();
    if is_id(text) || is_short_integer(text) {
        None
    } else if is_placeholder(text) {
        Some("a truth value, or a mark that the reference is missing")
    } else if text.starts_with(FORMULA_STARTS) || text.starts_with(['\'', '"']) {
        Some("a formula or a quotation")
    } else if !text.starts_with('#') && (is_number(text) || is_date(text)) {
        Some("a number or a date")
    } else {
        is_money(text).then_some("a sum of money")
    }
}

/// A UUID, or 32 hex digits. If those are a number by chance, it is saved with `E+`, and refused then.
fn is_id(text: &str) -> bool {
    let is_hex = text.bytes().all(|it| it.is_ascii_hexdigit() || it == b'-');
    let has_groups = |lengths: &[usize]| text.split('-').map(str::len).eq(lengths.iter().copied());
    let is_small = || text.parse().is_ok_and(|number: f64| number < 1e24);
    is_hex && (has_groups(&[8, 4, 4, 4, 12]) || (has_groups(&[32]) && !is_small()))
}

fn is_short_integer(text: &str) -> bool {
    text.len() <= EXACT_DIGITS
        && text.chars().all(is_digit)
        && (text == "0" || !text.starts_with('0'))
}

/// Failed formulas are saved as `#N/A`, `#NV`, `#DIV/0!` or `Err:501`.
fn is_placeholder(text: &str) -> bool {
    let word = text.trim_matches(|it: char| it.is_ascii_punctuation());
    (text.starts_with('#') && (!text.contains(is_digit) || text.ends_with(['!', '?'])))
        || text.starts_with("err:")
        || text == r"\n"
        || (!word.contains(is_digit) && NO_NAMES.split(' ').any(|it| it == word))
}

/// Signs, digits and separators, with at most an exponent.
fn is_number(text: &str) -> bool {
    let has_no_word = |part: &str| words(part).next().is_none();
    match text.split_once('e') {
        Some(parts) => {
            <[_; 2]>::from(parts).iter().all(|it| has_no_word(it) && it.contains(is_digit))
        }
        None => has_no_word(text),
    }
}

/// Whether all its words and numbers can be those of a date or of a time of day.
fn is_date(text: &str) -> bool {
    let (has_clock, starts_with_digit) = (text.contains(':'), text.starts_with(is_digit));
    let fits = |word: &str| match word {
        "am" | "pm" | "de" => has_clock || starts_with_digit,
        "a" | "p" | "m" => starts_with_digit && (has_clock || text.contains(' ')),
        "t" | "z" => starts_with_digit && has_clock,
        _ => MONTHS.contains(word),
    };
    let mut numbers = text.split(|it| !is_digit(it)).filter(|it| !it.is_empty());
    text.contains(is_digit)
        && words(text).all(fits)
        && (has_clock || numbers.all(|it| matches!(it.len(), 1 | 2 | 4)))
}

/// A number with a currency's sign before or after it. `R-1001` is common as a reference, and passes
/// since a debt is saved in another form, such as `-R1001` or `(R1001)`. Swiss francs are not.
fn is_money(text: &str) -> bool {
    let sign = text.trim_matches(|it| is_digit(it) || " .,'+-()".contains(it));
    let after_hyphen = text.strip_prefix(sign).and_then(|rest| rest.strip_prefix('-'));
    let is_prefix = sign != "chf" && after_hyphen.is_some_and(|it| it.chars().all(is_digit));
    text.contains(is_digit)
        && !is_prefix
        && text.matches('-').count() <= 1
        && !text
            .trim_matches(|it| !is_digit(it))
            .contains(|it: char| it == '-' || it.is_alphabetic())
        && ((sign.len() <= 4 && sign.contains('$')) || CURRENCIES.split(' ').any(|it| it == sign))
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty())
}

fn is_digit(letter: char) -> bool {
    letter.is_ascii_digit()
}
