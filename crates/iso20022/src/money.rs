//! Decimal amounts, which are never rounded.

use std::fmt;

use keyturn_chain::Amount;

use crate::{Error, Result};

/// The most decimals that a control sum may have.
const SCALE: u32 = 17;
/// The limits of an amount in the schemas.
const MAX_DECIMALS: u8 = 5;
const MAX_DIGITS: u32 = 18;

/// What an account's amounts stand for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Currency {
    code: String,
    decimals: u8,
}

impl Currency {
    /// With no `decimals`, the smallest unit is the one that ISO 4217 gives.
    pub fn new(code: &str, decimals: Option<u8>) -> Result<Self> {
        if code.len() != 3 || !code.bytes().all(|it| it.is_ascii_uppercase()) {
            return Err(Error::new(format_args!(
                "the currency {code:?} is not three capital letters"
            )));
        }
        let listed = || iso_currency::Currency::from_code(code)?.exponent()?.try_into().ok();
        match decimals.or_else(listed) {
            Some(decimals @ ..=MAX_DECIMALS) => Ok(Self { code: code.to_owned(), decimals }),
            Some(_) => {
                Err(Error::new(format_args!("ISO 20022 takes only {MAX_DECIMALS} decimals")))
            }
            None => Err(Error::new(format_args!("ISO 4217 gives {code} no smallest unit"))),
        }
    }

    pub fn code(&self) -> &str {
        &self.code
    }

    pub fn decimals(&self) -> u8 {
        self.decimals
    }

    fn unit(&self) -> u128 {
        10u128.pow(SCALE - u32::from(self.decimals))
    }

    /// `None` if `sum` has a part of the smallest unit.
    pub(crate) fn units(&self, sum: Decimal) -> Option<u128> {
        sum.0.is_multiple_of(self.unit()).then(|| sum.0 / self.unit())
    }

    /// With all its decimals. It fails if the schemas do not take so many digits.
    pub fn format(&self, Amount(units): Amount) -> Result<String> {
        if units >= 10u64.pow(MAX_DIGITS) {
            return Err(Error::new(format_args!(
                "ISO 20022 takes only amounts of {MAX_DIGITS} digits"
            )));
        }
        let (one, width) = (10u64.pow(self.decimals.into()), self.decimals.into());
        Ok(if width == 0 {
            units.to_string()
        } else {
            format!("{}.{:0width$}", units / one, units % one)
        })
    }
}

/// A number that is not negative, in units of its last possible decimal.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Decimal(u128);

impl Decimal {
    /// Reads an `xs:decimal`, which has no exponent and no separator but one point.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.strip_prefix('+').unwrap_or(text);
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let mut digits = whole.bytes().chain(fraction.bytes()).peekable();
        (digits.peek().is_some() && digits.all(|it| it.is_ascii_digit())).then_some(())?;
        let (fraction, width) = (fraction.trim_end_matches('0'), SCALE as usize);
        (fraction.len() <= width).then_some(())?;
        format!("{whole}{fraction:0<width$}").parse().ok().map(Self)
    }

    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }
}

/// The shortest form, so that equal numbers have one text.
impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (one, width) = (10u128.pow(SCALE), SCALE as usize);
        let text = format!("{}.{:0width$}", self.0 / one, self.0 % one);
        f.write_str(text.trim_end_matches('0').trim_end_matches('.'))
    }
}
