//! A node's base URL, in the one spelling by which a pass names it.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use reqwest::Url;

use crate::{Error, Result};

/// It has no user name or password.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NodeName(Url);

impl NodeName {
    /// The name in `url`, and `url` with its user name and password.
    pub(super) fn split(url: &str) -> Result<(Self, String)> {
        let parsed = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        // An `@` in the path is the end of a password that holds a `/`.
        let is_base = |url: &Url| {
            url.query().is_none() && url.fragment().is_none() && !url.path().contains('@')
        };
        let mut parsed =
            parsed.filter(is_base).ok_or_else(|| Error::BadUrl(super::censored(url)))?;
        let whole = parsed.as_str().trim_end_matches('/').to_owned();
        parsed.set_password(None).and(parsed.set_username("")).expect("the URL has a host");
        let path = parsed.path().trim_end_matches('/').to_owned();
        parsed.set_path(&path);
        Ok((Self(parsed), whole))
    }

    pub fn as_str(&self) -> &str {
        self.0.as_str().trim_end_matches('/')
    }

    pub(super) fn url(&self) -> &Url {
        &self.0
    }

    /// A name or an address, with no brackets.
    pub fn host(&self) -> &str {
        self.0.host_str().unwrap_or_default().trim_matches(['[', ']'])
    }

    pub fn port(&self) -> u16 {
        self.0.port_or_known_default().expect("both schemes have one")
    }

    pub fn is_loopback(&self) -> bool {
        let address = self.host().parse::<IpAddr>();
        address.map_or(self.host() == "localhost", |it| it.to_canonical().is_loopback())
    }

    /// Whether nobody on the way can read what is sent there.
    pub fn is_private(&self) -> bool {
        self.0.scheme() == "https" || self.is_loopback()
    }
}

impl FromStr for NodeName {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self> {
        Self::split(url).map(|(name, _)| name)
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_tls_and_loopback_are_private() {
        let is_private = |url: &str| url.parse::<NodeName>().unwrap().is_private();
        let private =
            ["https://a.example", "http://127.0.0.9:1", "http://[::1]:1", "http://LocalHost:1"];
        let clear = [
            "http://192.0.2.1",
            "http://localhost.example",
            "http://127.0.0.1.example",
            "http://127.0.0.1@a.example",
            "http://0.0.0.0:1",
        ];
        assert_eq!(private.map(is_private), [true; 4]);
        assert_eq!(clear.map(is_private), [false; 5]);
    }
}
