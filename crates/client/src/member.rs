//! The file in a wallet that holds its bank's secret and message keys.

use std::path::PathBuf;

use keyturn_crypto::{MemberSecret, PemError};
use keyturn_files::{DirectoryLock, FileError, files, passphrase_from_environment, read_private};

use crate::{Result, Wallet};

const FILE_NAME: &str = "member.secret";

impl Wallet {
    pub fn member_secret_file(&self) -> PathBuf {
        self.directory().join(FILE_NAME)
    }

    /// `None` if the wallet has no such file.
    pub fn member_secret(&self) -> Result<Option<MemberSecret>> {
        let path = &self.member_secret_file();
        // A link whose target is gone is a file that cannot be read, and no reason to make another.
        if path.symlink_metadata().is_err_and(|it| it.kind() == std::io::ErrorKind::NotFound) {
            return Ok(None);
        }
        let (bytes, passphrase) = (read_private(path)?, passphrase_from_environment(path)?);
        let secret = MemberSecret::from_file(&bytes, passphrase.as_ref().map(|it| it.as_str()));
        Ok(Some(secret.map_err(FileError::at(path))?))
    }

    /// Makes the file, under the passphrase of the wallet's key files. It never replaces one.
    pub fn create_member_secret(&self) -> Result<MemberSecret> {
        let (path, directory) = (&self.member_secret_file(), self.directory());
        // With a token the passphrase is its PIN, which may be changed with no thought of this file.
        let is_in_token = directory.join("token.json").exists();
        if !is_in_token && directory.join("keys").exists() {
            self.require_no_stray_passphrase()?;
            self.keyring()?;
        }
        let passphrase = passphrase_from_environment(path)?.filter(|_| !is_in_token);
        let text = MemberSecret::generate().to_file(passphrase.as_ref().map(|it| it.as_str()));
        files::create_private(path, text.as_bytes()).map_err(FileError::at(path))?;
        self.member_secret()?.ok_or_else(|| FileError::at(path)("it is gone").into())
    }

    /// Adds a message key to the file, which stays under its passphrase or in the clear.
    pub fn rotate_message_key(&self) -> Result<MemberSecret> {
        let path = &self.member_secret_file();
        // Of two runs at once, one would drop the key that the other goes on to publish.
        let _lock = DirectoryLock::lock(self.directory()).map_err(FileError::at(path))?;
        let secret =
            self.member_secret()?.ok_or_else(|| FileError::at(path)("it is gone"))?.rotated();
        let is_clear = MemberSecret::from_file(&read_private(path)?, None).is_ok();
        let passphrase = passphrase_from_environment(path)?.filter(|_| !is_clear);
        let text = secret.to_file(passphrase.as_ref().map(|it| it.as_str()));
        let replace = || files::replace_private(&path.canonicalize()?, text.as_bytes());
        Ok(replace().map(|()| secret).map_err(FileError::at(path))?)
    }

    /// Puts the file under the environment's passphrase, and says whether it was in the clear.
    pub fn encrypt_member_secret(&self) -> Result<bool> {
        let path = &self.member_secret_file();
        let (Some(secret), Some(passphrase)) =
            (self.member_secret()?, passphrase_from_environment(path)?)
        else {
            return Ok(false);
        };
        let clear = MemberSecret::from_file(&read_private(path)?, None);
        if clear.is_err_and(|it| it == PemError::NeedsPassphrase) {
            return Ok(false);
        }
        let text = secret.to_file(Some(&passphrase));
        let replace = || files::replace_private(&path.canonicalize()?, text.as_bytes());
        Ok(replace().map(|()| true).map_err(FileError::at(path))?)
    }
}
