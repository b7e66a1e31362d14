//! Credit transfers: a pacs.008 for each row, and a bank behind each gateway that accepts all it gets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn_chain::{AccountId, Agent, Amount, Reference, format_time};
use keyturn_client::Light;
use keyturn_gateway::paths;
use keyturn_gateway::wire::{AccountAnswer, InboxAnswer};
use keyturn_iso20022::Currency;
use parking_lot::Mutex;
use reqwest::Method;
use tokio::time::sleep;
use uuid::Uuid;

use super::endpoint::{Connected, Miss};
use super::{Callers, RETRY_PAUSE};
use crate::failure::{BAD_INPUT, Result, failure};
use crate::load::Fate;
use crate::period::now_ms;

/// Banks go on answering until they have got nothing for this long, since other runs may still pay them.
const LINGER: Duration = Duration::from_secs(3);
const XMLNS: &str = "urn:iso:std:iso:20022:tech:xsd";

/// Whom a load's credit transfers pay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Payees {
    /// The accounts of its own gateways.
    Own,
    /// All banks of the register that have a message key. Other runs must answer for the rest.
    All,
}

pub(super) struct Banks {
    /// Each with one of its agents, as a message names that.
    all: Vec<(AccountId, String)>,
    payees: Payees,
    currency: Currency,
    last_message: Mutex<Instant>,
}

impl Banks {
    pub async fn read(light: &Light, gateways: &[Connected], payees: Payees) -> Result<Self> {
        let first @ AccountAnswer { asset, decimals, .. } = &gateways[0].account;
        let register = light.register(light.account(first.id).await?.0.standing.asset()).await?;
        let is_own = |id: &AccountId| gateways.iter().any(|it| it.account.id == *id);
        let mut all = Vec::<(AccountId, String)>::new();
        for it in register.listings().filter(|it| it.is_current && register.is_on) {
            let has_key = register.mailbox(&it.account).is_some_and(|it| it.key.is_some());
            let is_new = all.iter().all(|(known, _)| *known != it.account);
            if has_key && is_new && (payees == Payees::All || is_own(&it.account)) {
                all.push((it.account, institution(&it.agent)));
            }
        }
        let is_listed = |it: &Connected| all.iter().any(|(id, _)| *id == it.account.id);
        let Some(code) = asset.filter(|_| all.len() > 1 && gateways.iter().all(is_listed)) else {
            let cause = "credit transfers need two banks or more, and a register that is on and has an \
                         agent and a message key for each gateway's account";
            return Err(failure(BAD_INPUT, cause));
        };
        let currency = Currency::new(code.as_str(), *decimals)?;
        Ok(Self { all, payees, currency, last_message: Instant::now().into() })
    }

    /// The bank that `sender` pays for a row whose drawn receiver is `index`, and the message.
    pub fn transfer(
        &self,
        sender: AccountId,
        index: u64,
        reference: Reference,
        amount: Amount,
    ) -> (AccountId, String) {
        let own = self.all.iter().position(|it| it.0 == sender).expect("it is listed");
        let other = (index % (self.all.len() as u64 - 1)) as usize;
        let (to, creditor) = &self.all[other + usize::from(other >= own)];
        let (uetr, debtor, now) =
            (Uuid::from_bytes(reference.0), &self.all[own].1, format_time(now_ms()));
        let (code, sum) =
            (self.currency.code(), self.currency.format(amount).expect("it is small"));
        let [payer, payee] =
            [0, 8].map(|at| u32::from_le_bytes([0, 1, 2, 3].map(|it| reference.0[at + it])));
        let xml = format!(
            r#"<Document xmlns="{XMLNS}:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>{reference}</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>INV-{payee}</EndToEndId><UETR>{uetr}</UETR></PmtId><IntrBkSttlmAmt Ccy="{code}">{sum}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Payer {payer}</Nm></Dbtr><DbtrAcct><Id><IBAN>DE00{payer:018}</IBAN></Id></DbtrAcct><DbtrAgt>{debtor}</DbtrAgt><CdtrAgt>{creditor}</CdtrAgt><Cdtr><Nm>Payee {payee}</Nm></Cdtr><CdtrAcct><Id><IBAN>DE00{payee:018}</IBAN></Id></CdtrAcct><RmtInf><Ustrd>Invoice {payee} of customer {payer}</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"#
        );
        (*to, xml)
    }

    /// Returns once no other run seems to pay these banks any more.
    pub async fn await_quiet(&self) {
        while self.payees == Payees::All && self.last_message.lock().elapsed() < LINGER {
            sleep(RETRY_PAUSE).await;
        }
    }
}

fn institution(agent: &Agent) -> String {
    let text = |it: &str| it.replace('&', "&amp;").replace('<', "&lt;");
    match agent.member_id().map(|(system, id)| (text(system), text(id))) {
        None => format!("<FinInstnId><BICFI>{agent}</BICFI></FinInstnId>"),
        Some((system, id)) => format!(
            "<FinInstnId><ClrSysMmbId><ClrSysId><Prtry>{system}</Prtry></ClrSysId><MmbId>{id}</MmbId></ClrSysMmbId></FinInstnId>"
        ),
    }
}

/// What a gateway's pacs.002 says of its one transaction.
pub(super) fn fate(report: &[u8]) -> Option<Fate> {
    let (_, status) = str::from_utf8(report).ok()?.split_once("<TxSts>")?;
    match status.get(..4)? {
        "ACSC" => Some(Fate::Settled),
        "RJCT" => Some(Fate::Rejected),
        _ => None,
    }
}

impl Callers {
    /// Sends one request to the copies of the gateway `entry` in turn, until one answers it.
    async fn ask_copies(
        &self,
        entry: usize,
        method: Method,
        path: &str,
        body: &str,
    ) -> Result<Vec<u8>, String> {
        loop {
            for copy in self.copies(entry) {
                match copy.call(method.clone(), path, body).await {
                    Ok(answer) => return Ok(answer),
                    Err(Miss::Refused(cause)) => return Err(cause),
                    Err(Miss::Busy | Miss::Unknown) => {}
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(super) async fn inbox(
        &self,
        entry: usize,
        cursor: &str,
        wait: u32,
    ) -> Result<InboxAnswer, String> {
        let path = format!("{}?cursor={cursor}&wait={wait}", paths::INBOX);
        let answer = self.ask_copies(entry, Method::GET, &path, "").await?;
        serde_json::from_slice(&answer).map_err(|cause| cause.to_string())
    }

    /// Accepts each credit transfer after `cursor` with a pacs.002 of its own. It ends only with a refusal.
    pub(super) async fn accept_all(self: Arc<Self>, entry: usize, mut cursor: String) -> String {
        let banks = self.banks.as_ref().expect("it makes credit transfers");
        let mut answers = tokio::task::JoinSet::new();
        loop {
            let page = match self.inbox(entry, &cursor, 10).await {
                Ok(page) => page,
                Err(cause) => return cause,
            };
            cursor = page.cursor;
            for message in page.messages.into_iter().filter(|it| it.kind == "pacs.008") {
                *banks.last_message.lock() = Instant::now();
                let (id, now, this) = (message.id, format_time(now_ms()), self.clone());
                let xml = format!(
                    r#"<Document xmlns="{XMLNS}:pacs.002.001.10"><FIToFIPmtStsRpt><GrpHdr><MsgId>{id}</MsgId><CreDtTm>{now}</CreDtTm></GrpHdr><OrgnlGrpInfAndSts><OrgnlMsgId>{id}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInfAndSts><TxInfAndSts><TxSts>ACCP</TxSts></TxInfAndSts></FIToFIPmtStsRpt></Document>"#
                );
                answers.spawn(async move {
                    this.ask_copies(entry, Method::POST, paths::ISO_20022, &xml).await
                });
            }
            while let Some(answer) = answers.try_join_next() {
                if let Ok(Err(cause)) = answer {
                    return cause;
                }
            }
        }
    }
}
