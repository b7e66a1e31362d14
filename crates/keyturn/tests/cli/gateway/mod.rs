//! The gateway, as a bank's systems call it.

mod accepted;
mod access;
mod atomic;
mod banks;
mod clearing;
mod copies;
mod directory;
mod flooding;
mod given_up;
mod hold_ends;
mod holds;
mod iso20022;
mod joint;
mod keys;
mod names;
mod requests;
mod resends;
mod running;
mod spellings;
mod statements;
mod unpaid;

use std::process::{Command, Stdio};

use keyturn::localnet::{Killed, free_ports};
use keyturn_gateway::Token;
use reqwest::{Method, RequestBuilder};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::programs::serving;
use crate::support::{Sandbox, ask};

/// A running gateway, which is killed when this is dropped.
pub struct Gateway {
    pub url: String,
    process: Killed,
    token: String,
}

impl Gateway {
    /// `options` must name the account.
    pub fn start(sandbox: &Sandbox, options: &str) -> Self {
        Self::run(sandbox, sandbox.keyturn(&format!("gateway {options}")), free_ports(1).unwrap())
    }

    pub fn run(sandbox: &Sandbox, mut command: Command, port: u16) -> Self {
        let address = format!("127.0.0.1:{port}");
        command.args(["--listen", &address, "--token-file", "token"]).stdout(Stdio::null());
        let (url, process) = (format!("http://{address}"), serving(&mut command, port));
        Self { url, process, token: Token::text_in(&sandbox.path("token")).unwrap() }
    }

    /// Ends it as an operator would.
    pub fn stop(mut self) {
        self.process.signal(Signal::TERM).unwrap();
        assert!(self.process.wait().unwrap().success());
    }

    /// A request with the token, on a connection of its own.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        http().request(method, format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    pub fn get(&self, path: &str) -> (u16, Value) {
        send(self.request(Method::GET, path))
    }

    #[track_caller]
    pub fn read(&self, path: &str) -> Value {
        ok(self.get(path))
    }

    pub fn pay(&self, body: &Value) -> (u16, Value) {
        send(self.request(Method::POST, "/v1/payments").json(body))
    }

    /// All metrics, by the token in the file `reader`.
    pub fn scrape(&self, sandbox: &Sandbox) -> Value {
        let reader = Token::text_in(&sandbox.path("reader")).unwrap();
        ok(send(http().get(format!("{}/metrics", self.url)).bearer_auth(reader)))
    }

    pub fn metric(&self, series: &str) -> u64 {
        let (text, name) = (self.read("/metrics"), format!("keyturn_gateway_{series} "));
        text.as_str()
            .unwrap()
            .lines()
            .find_map(|it| it.strip_prefix(&name))
            .unwrap()
            .parse()
            .unwrap()
    }

    /// Fetches the receipt at `path` into the file `proof`.
    fn save_receipt(&self, sandbox: &Sandbox, path: &str) {
        let request = self.request(Method::GET, path);
        let bytes = ask(async { Ok(request.send().await?.error_for_status()?.bytes().await?) });
        std::fs::write(sandbox.path("proof"), bytes.unwrap()).unwrap();
    }
}

pub fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

/// The status and the body, which is a string unless it is JSON. No answer is status 0.
pub fn send(request: RequestBuilder) -> (u16, Value) {
    let answer = ask(async {
        let response = request.send().await?;
        let (status, text) = (response.status().as_u16(), response.text().await?);
        Ok((status, serde_json::from_str(&text).unwrap_or_else(|_| text.into())))
    });
    answer.unwrap_or_else(|error| (0, format!("{error:#}").into()))
}

#[track_caller]
pub fn ok((status, body): (u16, Value)) -> Value {
    assert_eq!(status, 200, "{body}");
    body
}

#[track_caller]
pub fn refused(status: u16, code: &str, answer: (u16, Value)) -> Value {
    assert_eq!(
        (answer.0, answer.1["error"]["code"].as_str()),
        (status, Some(code)),
        "{}",
        answer.1
    );
    answer.1
}

/// Makes requests to pay `test:1`.
pub fn orders(sandbox: &Sandbox) -> impl Fn(&str, u64) -> Value + use<> {
    let shop = sandbox.ok("account show test:1")["id"].take();
    move |reference, amount| json!({"reference": reference, "to": shop, "amount": amount})
}

/// `answer` as a repeat gets it.
fn earlier(answer: &Value) -> Value {
    with(answer, "earlier", true)
}

fn with(object: &Value, field: &str, value: impl Into<Value>) -> Value {
    let mut object = object.clone();
    object[field] = value.into();
    object
}
