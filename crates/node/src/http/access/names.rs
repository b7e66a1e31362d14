//! The URLs by which a pass may name this node.
//!
//! Whoever gets a pass could take it to another node, and say there whatever host it likes. So a node
//! goes by its own settings, and by nothing in the request.

use std::net::{IpAddr, SocketAddr};

use anyhow::Result;
use keyturn_api::{ApiError, ErrorCode};
use keyturn_client::NodeName;
use keyturn_serve::tls::Certificate;

use crate::Config;

pub struct Names {
    /// If there are any, `api` is no name: a proxy may bring anyone's requests there.
    urls: Vec<NodeName>,
    api: SocketAddr,
    certificate: Option<Certificate>,
    admin: Option<SocketAddr>,
}

impl Names {
    pub fn new(config: &Config, certificate: Option<Certificate>) -> Result<Self> {
        let urls = config.api_urls.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
        Ok(Self { urls, api: config.api, certificate, admin: config.admin })
    }

    /// Passes if one of `named` is this node, for a request from `caller`.
    pub fn require_among(
        &self,
        named: &[String],
        (caller, is_on_admin): (IpAddr, bool),
    ) -> Result<(), ApiError> {
        let is_own = |name: NodeName| {
            // Every machine has a loopback address, so that names only the caller's own.
            let is_at = |own: SocketAddr| match name.is_loopback() {
                true => own.port() == name.port() && caller.to_canonical().is_loopback(),
                false => own.port() == name.port() && name.host().parse() == Ok(own.ip()),
            };
            let is_certified = |it: &Certificate| match name.is_loopback() {
                true => is_at(self.api),
                false => name.port() == self.api.port() && it.is_for(name.host()),
            };
            let is_api = || self.certificate.as_ref().map_or_else(|| is_at(self.api), is_certified);
            self.urls.contains(&name)
                || (self.urls.is_empty() && is_api())
                || self.admin.is_some_and(|admin| is_on_admin && is_at(admin))
        };
        if named.iter().filter_map(|it| it.parse().ok()).any(is_own) {
            return Ok(());
        }
        Err(ErrorCode::NotPermitted.because(
            "the pass does not name this node. If a proxy stands before the node, its operator \
             must list the proxy's URL in the setting `api_urls`",
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEAR: [u8; 4] = [127, 0, 0, 1];
    const FAR: [u8; 4] = [192, 0, 2, 9];

    fn takes(config: &Config, url: &str, caller: [u8; 4], is_on_admin: bool) -> bool {
        let names = Names::new(config, None).unwrap();
        names.require_among(&[url.to_owned()], (caller.into(), is_on_admin)).is_ok()
    }

    #[test]
    fn a_pass_for_a_node_on_the_signers_own_machine_serves_at_no_other() {
        let config = Config { api: ([0, 0, 0, 0], 7601).into(), ..Config::default() };
        assert!(takes(&config, "http://127.0.0.1:7601", NEAR, false));
        assert!(takes(&config, "http://localhost:7601", NEAR, false));
        assert!(!takes(&config, "http://127.0.0.1:7603", NEAR, false));
        assert!(!takes(&config, "http://127.0.0.1:7601", FAR, false));
        assert!(!takes(&config, "https://other.example:7601", FAR, false));
    }

    #[test]
    fn behind_a_proxy_only_the_listed_urls_name_it() {
        let config = Config {
            api_urls: vec!["https://Node.example:443/api/".to_owned()],
            admin: Some((NEAR, 7602).into()),
            ..Config::default()
        };
        assert!(takes(&config, "https://node.example/api", NEAR, false));
        assert!(!takes(&config, "https://node.example", NEAR, false));
        assert!(!takes(&config, "http://127.0.0.1:7601", NEAR, false));
        assert!(!takes(&config, "http://127.0.0.1:7602", NEAR, false));
        assert!(takes(&config, "http://127.0.0.1:7602", NEAR, true));
    }
}
