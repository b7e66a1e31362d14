//! Where a peer listens.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

/// The longest name that DNS allows.
const MAX_HOST_BYTES: usize = 253;

/// `HOST:PORT`, where the host is an IP address or a name.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct PeerAddress(String);

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an address of the form HOST:PORT")]
pub struct AddressError(String);

impl PeerAddress {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_loopback(&self) -> bool {
        let is_loopback = |address: SocketAddr| address.ip().is_loopback();
        self.0.starts_with("localhost:") || self.0.parse().is_ok_and(is_loopback)
    }
}

impl From<SocketAddr> for PeerAddress {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl FromStr for PeerAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let is_letter = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
        let is_named = text.split_once(':').is_some_and(|(host, port)| {
            (1..=MAX_HOST_BYTES).contains(&host.len())
                && host.chars().all(is_letter)
                && port.parse::<u16>().is_ok()
        });
        let is_valid = is_named || text.parse::<SocketAddr>().is_ok();
        if is_valid { Ok(Self(text.to_owned())) } else { Err(AddressError(text.to_owned())) }
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

keyturn_crypto::serde_as_text!(PeerAddress);
