//! The statement, camt.053.001.08.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use jiff::Timestamp;
use jiff::tz::{Offset, TimeZone};
use keyturn_chain::{AccountId, Amount, Entry, Height, Outcome, format_time};
use uuid::Uuid;

use crate::directory::Listed;
use crate::xml::{Xml, uetr};
use crate::{Currency, Directory, Result};

/// A verified range of an account's entries.
pub struct Statement<'a> {
    pub account: AccountId,
    pub currency: &'a Currency,
    pub directory: &'a Directory,
    pub heights: RangeInclusive<Height>,
    /// The times of its first and last block.
    pub period_ms: RangeInclusive<u64>,
    /// Its times are written in this zone, since a reader takes their days for the days of booking.
    pub zone: &'a TimeZone,
    /// False if the period that was asked for has, or may get, later entries.
    pub is_final: bool,
    pub opening_balance: Amount,
    pub entries: &'a [Entry],
    /// The time of each entry's block.
    pub times_ms: &'a BTreeMap<Height, u64>,
}

impl Statement<'_> {
    /// It lists the entries that changed the balance. `id` is random.
    pub fn write(&self, id: u128, now_ms: u64) -> Result<String> {
        let mut xml = Xml::document("camt.053.001.08", "BkToCstmrStmt", id, now_ms);
        let (start, end) = self.period_ms.clone().into_inner();
        xml.within("Stmt", |xml| {
            xml.text("Id", format_args!("{}-{}", self.heights.start(), self.heights.end()));
            xml.text("CreDtTm", format_time(now_ms));
            xml.within("FrToDt", |xml| {
                xml.text("FrDtTm", self.time(start));
                xml.text("ToDtTm", self.time(end));
            });
            self.account(xml, "Acct", self.account);
            let closing = if self.is_final { "CLBD" } else { "ITBD" };
            let mut balance = self.opening_balance;
            self.balance(xml, "OPBD", balance, start)?;
            self.balance(xml, closing, self.entries.last().map_or(balance, |it| it.balance), end)?;
            for entry in self.entries {
                let before = std::mem::replace(&mut balance, entry.balance);
                if before != balance {
                    xml.within("Ntry", |xml| self.entry(xml, entry, before))?;
                }
            }
            Ok(())
        })?;
        Ok(xml.finish())
    }

    fn time(&self, time_ms: u64) -> String {
        let moment = time_ms.try_into().ok().and_then(|it| Timestamp::from_millisecond(it).ok());
        match moment.map(|it| (it, self.zone.to_offset(it))) {
            None | Some((_, Offset::UTC)) => format_time(time_ms),
            Some((moment, offset)) => format!("{:.3}", moment.display_with_offset(offset)),
        }
    }

    /// `Id` has room for half of an account's id, and the proxy has all of it.
    fn account(&self, xml: &mut Xml, path: &str, account: AccountId) {
        xml.within(path, |xml| {
            xml.text("Id/Othr/Id", &account.to_string()[..32]);
            xml.text("Ccy", self.currency.code());
            xml.text("Prxy/Id", account);
        });
    }

    fn balance(&self, xml: &mut Xml, kind: &str, amount: Amount, time_ms: u64) -> Result<()> {
        xml.within("Bal", |xml| {
            xml.text("Tp/CdOrPrtry/Cd", kind);
            xml.amount(self.currency, amount)?;
            xml.text("CdtDbtInd", "CRDT");
            xml.text("Dt/DtTm", self.time(time_ms));
            Ok(())
        })
    }

    fn entry(&self, xml: &mut Xml, entry: &Entry, before: Amount) -> Result<()> {
        let [direction, family, party] = match entry.balance.0 > before.0 {
            true => ["CRDT", "RCDT", "Dbtr"],
            false => ["DBIT", "ICDT", "Cdtr"],
        };
        let time = self.time(self.times_ms[&entry.height]);
        xml.amount(self.currency, Amount(entry.balance.0.abs_diff(before.0)))?;
        xml.text("CdtDbtInd", direction);
        let is_return = matches!(entry.outcome, Outcome::Declined | Outcome::Expired);
        xml.optional("RvslInd", is_return.then_some(true));
        xml.text("Sts/Cd", "BOOK");
        xml.text("BookgDt/DtTm", &time);
        xml.text("ValDt/DtTm", &time);
        // The debit of the same order has the plain id.
        let has_debit = direction == "CRDT" && !is_return && entry.counterparty == self.account;
        xml.order_id(entry.transfer, if has_debit { "-C" } else { "" });
        xml.within("BkTxCd/Domn", |xml| {
            xml.text("Cd", "PMNT");
            xml.within("Fmly", |xml| {
                xml.text("Cd", family);
                xml.text("SubFmlyCd", "OTHR");
            });
        });
        xml.within("NtryDtls/TxDtls", |xml| {
            xml.within("Refs", |xml| {
                xml.optional("UETR", uetr(Uuid::from_bytes(entry.reference.0)));
                xml.text("ClrSysRef", entry.reference);
            });
            self.account(xml, &format!("RltdPties/{party}Acct"), entry.counterparty);
            if let Some(agent) = self.directory.only_agent(&entry.counterparty) {
                let (kind, agent) = match agent {
                    Listed::Bic(id) => ("BICFI", id),
                    Listed::Member(id) => ("ClrSysMmbId/MmbId", id),
                };
                xml.text(&format!("RltdAgts/{party}Agt/FinInstnId/{kind}"), agent);
            }
            let memo = Some(entry.details.memo.as_bytes()).filter(|it| !it.is_empty());
            xml.optional("RmtInf/Ustrd", memo.map(String::from_utf8_lossy));
        });
        Ok(())
    }
}
