//! The secrets that callers show.

use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use keyturn_crypto::Hash;
use keyturn_files::files;

/// Nothing limits how often a caller may guess.
const LEAST_LETTERS: usize = 16;

/// What a caller may do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Right {
    Read,
    Spend,
}

pub struct Tokens {
    spending: Token,
    reading: Option<Token>,
}

impl Tokens {
    /// As [`Token::open`].
    pub fn open(spending: &Path, reading: Option<&Path>) -> Result<Self> {
        let (spending, reading) = (Token::open(spending)?, reading.map(Token::open).transpose()?);
        let differ = reading.as_ref().is_none_or(|it| it.0 != spending.0);
        ensure!(differ, "the token that only reads must differ from the one that spends");
        Ok(Self { spending, reading })
    }

    /// What the header `Authorization` gives.
    pub(crate) fn right_in(&self, header: &str) -> Option<Right> {
        if self.spending.is_in(header) {
            return Some(Right::Spend);
        }
        self.reading.as_ref()?.is_in(header).then_some(Right::Read)
    }
}

/// The token's hash, so that a comparison does not show even its length.
pub struct Token(Hash);

impl Token {
    /// Reads the token in `path`, or writes a random one there if the file is missing.
    pub fn open(path: &Path) -> Result<Self> {
        if !path.exists() {
            let line = hex::encode(rand::random::<[u8; 32]>()) + "\n";
            match files::create_private(path, line.as_bytes()) {
                // Another copy has started at the same moment.
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                made => made.with_context(|| format!("cannot write {}", path.display()))?,
            }
        }
        let (token, name) = (Self::text_in(path)?, path.display());
        let is_private = path.metadata()?.permissions().mode() & 0o006 == 0;
        ensure!(is_private, "every user can open {name}. Run chmod o-rw on it");
        Ok(Self(Hash::raw(token.as_bytes())))
    }

    /// The token in `path`, for a caller to show.
    pub fn text_in(path: &Path) -> Result<String> {
        let token = files::read_text(path)?.trim().to_owned();
        ensure!(
            token.len() >= LEAST_LETTERS && token.bytes().all(|it| it.is_ascii_graphic()),
            "{} must hold one token of at least {LEAST_LETTERS} ASCII letters, digits or signs",
            path.display()
        );
        Ok(token)
    }

    /// Whether the header `Authorization` shows it.
    fn is_in(&self, header: &str) -> bool {
        header.split_once(' ').is_some_and(|(scheme, shown)| {
            let shown = Hash::raw(shown.trim().as_bytes());
            scheme.eq_ignore_ascii_case("bearer")
                && verify_slices_are_equal(&shown.0, &self.0.0).is_ok()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};

    use super::*;

    #[test]
    fn a_missing_file_gets_a_private_token_and_a_short_or_public_one_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("token");
        Token::open(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let (text, token) = (Token::text_in(&path).unwrap(), Token::open(&path).unwrap());
        assert!(token.is_in(&format!("Bearer {text}")) && token.is_in(&format!("bearer {text}")));
        for wrong in ["", "Bearer ", &text, &format!("Basic {text}"), &format!("Bearer {text:.63}")]
        {
            assert!(!token.is_in(wrong), "{wrong}");
        }
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        assert!(Token::open(&path).is_err());
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        assert!(Token::open(&path).is_ok());
        for short in ["", "\n", "secret"] {
            fs::write(&path, short).unwrap();
            assert!(Token::open(&path).is_err());
        }
    }
}
