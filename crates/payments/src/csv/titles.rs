//! Which rows above a file's header may say when, or in what unit, its rows are to be paid.

/// The commonest currencies, and the word itself, as a title may have them in any letter case.
const WORDS: &str = "currency ccy währung waehrung devise divisa valuta moneda moeda waluta \
    euro dollar pound sterling franc franken yen yuan renminbi rupee rupiah peso krona kronor krone \
    kroner koruna zloty złoty zł forint lira ruble rouble rubel dinar dirham riyal shekel ringgit baht \
    naira shilling cent pence penny \
    aud brl cad chf cny czk dkk eur gbp hkd huf inr jpy krw mxn nok nzd pln sek sgd usd zar";

pub fn has_digit_or_currency(title: &str) -> bool {
    let is_sign =
        |it| matches!(it, '$' | '¢'..='¥' | '฿' | '\u{20a0}'..='\u{20cf}' | '円' | '元' | '￥');
    title.contains(|it: char| it.is_numeric() || is_sign(it))
        || title.split(|it: char| !it.is_alphabetic()).any(is_currency)
}

/// Some codes are also words, such as `ALL` and `TOP`, so the rarer ones count only in capitals.
fn is_currency(word: &str) -> bool {
    let small = word.to_lowercase();
    iso_currency::Currency::from_code(word).is_some()
        || WORDS.split(' ').any(|it| it == small || Some(it) == small.strip_suffix('s'))
}
