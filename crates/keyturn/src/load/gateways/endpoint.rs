//! One gateway, as a load calls it.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use keyturn_gateway::wire::AccountAnswer;
use keyturn_gateway::{Token, paths};
use reqwest::{Method, StatusCode, Url};

use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::localnet::Banks;

/// Each carries 8,192 open requests, so together they can fill a gateway.
const CONNECTIONS: usize = 8;
const CONNECT_PAUSE: Duration = Duration::from_millis(100);
/// Longer than a gateway waits for an outcome.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Debug, Clone, Default, clap::Args)]
pub struct Endpoints {
    /// Send each payment as one request to a gateway, which pays it from its own account. Repeat it
    /// for several. Those of one account stand in for each other
    #[arg(long = "gateway", value_name = "URL", requires = "token_file")]
    urls: Vec<Url>,
    /// The gateways' token. Give one file for all, or one for each
    #[arg(long, value_name = "FILE", requires = "urls")]
    token_file: Vec<PathBuf>,
    /// Call gateways over HTTP/1.1, with a connection for each waiting payment [default: HTTP/2]
    #[arg(long)]
    pub http1: bool,
}

#[derive(Clone)]
pub struct Endpoint {
    pub url: Url,
    pub token: String,
    pub is_http1: bool,
}

pub(super) struct Connected {
    pub account: AccountAnswer,
    url: Url,
    token: String,
    connections: Vec<reqwest::Client>,
}

/// Why a request gave no outcome.
pub(super) enum Miss {
    Busy,
    Unknown,
    Refused(String),
}

impl Endpoints {
    /// As [`Self::read`]. If there are none, it takes those of the banks of the test network in `dir`.
    pub fn read_or_banks(&self, dir: &Path) -> Result<Vec<Endpoint>> {
        if !self.urls.is_empty() {
            return self.read();
        }
        let none = || failure(USAGE, "--credit-transfers needs --gateway, or a network with banks");
        let Banks { token_file, banks } = Banks::read(dir)?.ok_or_else(none)?;
        let urls = banks.iter().map(|it| it.gateway.parse()).collect::<Result<_, _>>()?;
        Self { urls, token_file: vec![token_file], ..*self }.read()
    }

    pub fn read(&self) -> Result<Vec<Endpoint>> {
        if ![1, self.urls.len()].contains(&self.token_file.len()) {
            return Err(failure(USAGE, "give --token-file once, or once for each --gateway"));
        }
        let endpoint = |(url, file): (&Url, &PathBuf)| {
            let token = Token::text_in(file).code(BAD_INPUT)?;
            Ok(Endpoint { url: url.clone(), token, is_http1: self.http1 })
        };
        self.urls.iter().zip(self.token_file.iter().cycle()).map(endpoint).collect()
    }
}

impl Endpoint {
    /// Learns its account. One that is still starting gets `patience`.
    pub(super) async fn connect(self, patience: Duration) -> Result<Connected> {
        let connections = (0..CONNECTIONS).map(|_| self.client()).collect::<Result<Vec<_>, _>>()?;
        let (url, start) = (self.url.join(paths::ACCOUNT)?, Instant::now());
        let ask = async || {
            let sent = connections[0].get(url.clone()).bearer_auth(&self.token).send().await;
            sent?.error_for_status()?.json().await
        };
        let account = loop {
            match ask().await {
                Err(error) if error.is_connect() && start.elapsed() < patience => {}
                answer => {
                    break answer
                        .context("cannot ask a gateway for its account")
                        .code("unreachable")?;
                }
            }
            tokio::time::sleep(CONNECT_PAUSE).await;
        };
        Ok(Connected { account, url, token: self.token, connections })
    }

    pub fn client(&self) -> reqwest::Result<reqwest::Client> {
        let builder = reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT);
        let builder =
            if self.url.scheme() == "https" { builder } else { builder.tls_certs_only([]) };
        if self.is_http1 { builder.http1_only() } else { builder.http2_prior_knowledge() }.build()
    }
}

impl Connected {
    /// The body of an answer of 200.
    pub async fn call(&self, method: Method, path: &str, body: &str) -> Result<Vec<u8>, Miss> {
        let url = self.url.join(path).map_err(|cause| Miss::Refused(cause.to_string()))?;
        let request = self.connections[rand::random_range(0..CONNECTIONS)].request(method, url);
        let sent = request.bearer_auth(&self.token).body(body.to_owned()).send();
        let response = sent.await.or(Err(Miss::Unknown))?;
        let (status, body) = (response.status(), response.bytes().await.or(Err(Miss::Unknown))?);
        match status {
            StatusCode::OK => Ok(body.into()),
            StatusCode::TOO_MANY_REQUESTS => Err(Miss::Busy),
            _ if status.is_server_error() => Err(Miss::Unknown),
            _ => Err(self.refusal(status, &body)),
        }
    }

    pub fn refusal(&self, status: StatusCode, body: &[u8]) -> Miss {
        Miss::Refused(format!(
            "{} answered {status}: {:.400}",
            self.url,
            String::from_utf8_lossy(body)
        ))
    }
}
