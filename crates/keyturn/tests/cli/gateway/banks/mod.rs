//! Two banks that pay each other's customers. `bank0` pays, and `bank1` answers.

mod booking;
mod checks;
mod clocks;
mod drawn;
mod hostile;
mod moving;
mod returns;
mod searches;
mod transfers;

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use keyturn::localnet::Localnet;
use keyturn_chain::AccountId;
use parking_lot::Mutex;
use serde_json::Value;

use super::iso20022::{message, post, texts};
use super::{Gateway, ok, refused};
use crate::closure::Why;
use crate::support::{BINARY, Sandbox};

const OPENING: u64 = 500_000_000;
const CREATED: &str = "<CreDtTm>2027-01-04T09:00:00Z</CreDtTm>";
const ACCEPT: &str = "<TxSts>ACCP</TxSts>";
const DECLINE: &str = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>";

struct Town {
    sandbox: Sandbox,
    net: Localnet,
}

impl Town {
    /// Its banks have no gateways yet.
    fn new() -> Self {
        Self::with("--closed")
    }

    fn open(_: Why) -> Self {
        Self::with("")
    }

    fn with(options: &str) -> Self {
        let sandbox = Sandbox::new();
        sandbox.ok(&format!("localnet up --dir net --validators 1 --block-ms 100 --epoch-blocks 10 --accounts 100 --banks 2 {options}"));
        let net = Localnet::open(&sandbox.path("net")).unwrap().with_binary(BINARY);
        net.kill_gateways().unwrap();
        Self { sandbox, net }
    }

    /// No hold of its expires in a test, unless `options` say so.
    fn gateway(&self, bank: usize, options: &str) -> Bank {
        let patient = if options.contains("--answer-within") { "" } else { "--answer-within 600" };
        let gateway =
            Gateway::start(&self.sandbox, &format!("--from net/bank{bank} {patient} {options}"));
        Bank { gateway, cursor: Mutex::default() }
    }

    fn both(&self) -> [Bank; 2] {
        [0, 1].map(|bank| self.gateway(bank, "").caught_up())
    }

    fn id(&self, account: &str) -> AccountId {
        self.sandbox.ok(&format!("account show {account}"))["id"].as_str().unwrap().parse().unwrap()
    }

    /// What `bank1` has gained.
    fn paid(&self) -> i64 {
        let balance = self.sandbox.observe("account show net/bank1")["balance"].take();
        balance.as_str().unwrap().parse::<i64>().unwrap() - OPENING as i64
    }
}

/// A gateway, and a place in its inbox.
struct Bank {
    gateway: Gateway,
    cursor: Mutex<String>,
}

impl Bank {
    fn caught_up(self) -> Self {
        self.page("cursor=now");
        self
    }

    fn page(&self, query: &str) -> Vec<Value> {
        let mut page = self.gateway.read(&format!("/v1/iso20022/inbox?{query}"));
        *self.cursor.lock() = page["cursor"].as_str().unwrap().to_owned();
        let messages = std::mem::take(page["messages"].as_array_mut().unwrap());
        messages.iter().filter_map(|it| it["xml"].as_str()).for_each(assert_valid);
        messages
    }

    /// Waits for exactly `N` further messages.
    #[track_caller]
    fn receive<const N: usize>(&self) -> [Value; N] {
        let mut all = Vec::new();
        for _ in 0..6 {
            if all.len() < N {
                let cursor = self.cursor.lock().clone();
                all.extend(self.page(&format!("cursor={cursor}&wait=30")));
            }
        }
        all.try_into().unwrap()
    }

    fn post(&self, xml: &str) -> (u16, Value) {
        post(&self.gateway, xml)
    }

    /// The statuses and reasons of its report.
    #[track_caller]
    fn send(&self, xml: &str) -> String {
        let report = ok(self.post(xml));
        assert_valid(report.as_str().unwrap());
        texts(&report, &["TxSts", "Cd"])
    }

    /// Sends `xml`, and has `other` answer it with `verdict`. It gives the message, and the payer's status.
    #[track_caller]
    fn transfer(&self, xml: &str, other: &Self, verdict: &str) -> (Value, String) {
        std::thread::scope(|scope| {
            let payer = scope.spawn(|| self.send(xml));
            let [message] = other.receive();
            let (said, [end]) = (other.send(&answer(&message["id"], verdict)), other.receive());
            assert_eq!(
                (&end["ends"], texts(&end["xml"], &["TxSts", "Cd"])),
                (&message["id"], said.clone())
            );
            assert_eq!(payer.join().unwrap(), said);
            (message, said)
        })
    }
}

/// Holds it to its schema, if the public schemas lie beside `KEYTURN_VECTORS` and xmllint is there.
#[track_caller]
fn assert_valid(xml: &str) {
    let Some(vectors) = std::env::var_os("KEYTURN_VECTORS") else { return };
    let definition = &xml.split_once("tech:xsd:").unwrap().1[.."pacs.008.001.08".len()];
    let schema = Path::new(&vectors).with_file_name(format!("iso20022/xsd/{definition}.xsd"));
    let mut xmllint = Command::new("xmllint");
    xmllint.args(["--nonet", "--noout", "--schema"]).arg(schema).arg("-");
    let Ok(mut child) = xmllint.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn() else {
        return;
    };
    child.stdin.take().unwrap().write_all(xml.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{}\n{xml}", String::from_utf8_lossy(&output.stderr));
}

/// What a conflict says of the order that has the reference.
#[track_caller]
fn first_outcome(answer: (u16, Value)) -> String {
    refused(409, "conflict", answer)["first"]["outcome"].as_str().unwrap().to_owned()
}

/// Each transaction is the end of a UETR, and an amount.
fn transfers(transactions: &[(u32, &str)]) -> String {
    message(transactions).replace("AAAADEFF", "BANKDE00").replace("BBBBFRPP", "BANKDE01")
}

fn transfer(number: u32) -> String {
    transfers(&[(number, "12.50")])
}

fn uetr(number: u32) -> String {
    format!("<OrgnlUETR>3f2b8c1e-7a45-4d09-9b6e-{number:012}</OrgnlUETR>")
}

fn document(definition: &str, body: &str, inner: &str) -> String {
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}"><{body}>{inner}</{body}></Document>"#
    )
}

fn about(id: &Value) -> String {
    let id = id.as_str().unwrap();
    format!(
        "<OrgnlGrpInf><OrgnlMsgId>{id}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
    )
}

fn answer(id: &Value, rest: &str) -> String {
    let inner = format!(
        "<GrpHdr><MsgId>A</MsgId>{CREATED}</GrpHdr><TxInfAndSts>{}{rest}</TxInfAndSts>",
        about(id)
    );
    document("pacs.002.001.10", "FIToFIPmtStsRpt", &inner)
}

fn enquiry(transaction: &str) -> String {
    let inner = format!("<GrpHdr><MsgId>Q</MsgId>{CREATED}</GrpHdr><TxInf>{transaction}</TxInf>");
    document("pacs.028.001.03", "FIToFIPmtStsReq", &inner)
}

fn agent(role: &str, bic: &str) -> String {
    format!("<{role}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{role}>")
}
