//! The statement, camt.053.001.08.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use jiff::Timestamp;
use jiff::tz::{Offset, TimeZone};
use keyturn_chain::{AccountId, Amount, Entry, Height, Outcome, Role, format_time};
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
    /// `None` if it is all that was asked for.
    pub page: Option<Page>,
    pub opening_balance: Amount,
    pub entries: &'a [Entry],
    /// The time of each entry's block.
    pub times_ms: &'a BTreeMap<Height, u64>,
}

/// A statement's place among those that together cover a period.
#[derive(Debug, Clone, Copy)]
pub struct Page {
    /// From 1 to [`Self::MOST`].
    pub number: u32,
    pub is_last: bool,
}

impl Page {
    /// The schema has five digits for it.
    pub const MOST: u32 = 99_999;
}

/// What an `Ntry` shows of an entry. A hold takes money from the balance before anybody is paid, and
/// no statement proves how much was held when it began. So held money that crosses the start or the end
/// of a statement is booked as a movement of its own (journal/bugs/camt-booked-an-open-hold.md).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Movement {
    Payment,
    Reservation,
    Release,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Booking {
    Booked,
    /// It will be booked if its hold is accepted.
    Pending,
}

impl Statement<'_> {
    /// `id` is random.
    pub fn write(&self, id: u128, now_ms: u64) -> Result<String> {
        self.write_as(&format!("{}-{}", self.heights.start(), self.heights.end()), id, now_ms)
    }

    /// As [`Self::write`], for one that has only some entries of its heights, and so needs another `name`.
    pub fn write_as(&self, name: &str, id: u128, now_ms: u64) -> Result<String> {
        let mut xml = Xml::document("camt.053.001.08", "BkToCstmrStmt", id, now_ms);
        let (start, end) = self.period_ms.clone().into_inner();
        xml.within("Stmt", |xml| {
            xml.text("Id", name);
            if let Some(Page { number, is_last }) = self.page {
                xml.within("StmtPgntn", |xml| {
                    xml.text("PgNb", number);
                    xml.text("LastPgInd", is_last);
                });
            }
            xml.text("CreDtTm", format_time(now_ms));
            xml.within("FrToDt", |xml| {
                xml.text("FrDtTm", self.time(start));
                xml.text("ToDtTm", self.time(end));
            });
            self.account(xml, "Acct", self.account);
            let closing = if self.is_final { "CLBD" } else { "ITBD" };
            let opening = self.opening_balance;
            self.balance(xml, "OPBD", opening, start)?;
            self.balance(xml, closing, self.entries.last().map_or(opening, |it| it.balance), end)?;
            let paired = self.paired_holds();
            for (place, entry) in self.entries.iter().enumerate() {
                for &shown in movements(entry, paired.contains(&place)) {
                    xml.within("Ntry", |xml| self.entry(xml, entry, shown))?;
                }
            }
            Ok(())
        })?;
        Ok(xml.finish())
    }

    /// The places of both entries of each hold that begins and ends in this statement.
    fn paired_holds(&self) -> HashSet<usize> {
        let (mut open, mut paired) = (HashMap::new(), HashSet::new());
        for (place, entry) in self.entries.iter().enumerate() {
            match (entry.role, entry.outcome) {
                (Role::Reserver, Outcome::Held) => _ = open.insert(entry.reference, place),
                (Role::Debtor, _) => {
                    paired.extend(open.remove(&entry.reference).iter().flat_map(|&it| [it, place]));
                }
                _ => {}
            }
        }
        paired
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

    fn entry(&self, xml: &mut Xml, entry: &Entry, shown: (Movement, Booking)) -> Result<()> {
        let (movement, booking) = shown;
        let (is_credit, suffix) = match movement {
            Movement::Reservation => (false, "-H"),
            Movement::Release => (true, "-R"),
            Movement::Payment if entry.change() <= 0 => (false, ""),
            // The debit of the same order has the plain id.
            Movement::Payment => (true, if entry.counterparty == self.account { "-C" } else { "" }),
        };
        xml.amount(self.currency, entry.amount)?;
        xml.text("CdtDbtInd", if is_credit { "CRDT" } else { "DBIT" });
        xml.optional("RvslInd", (movement == Movement::Release).then_some(true));
        if booking == Booking::Booked {
            let time = self.time(self.times_ms[&entry.height]);
            xml.text("Sts/Cd", "BOOK");
            xml.text("BookgDt/DtTm", &time);
            xml.text("ValDt/DtTm", &time);
        } else {
            xml.text("Sts/Cd", "PDNG");
        }
        xml.order_id(entry.transfer, suffix);
        if movement == Movement::Payment {
            self.payment(xml, entry, is_credit);
        } else {
            // With no reference and no party, nothing takes it for the payment.
            xml.text("BkTxCd/Prtry/Cd", "HOLD");
            xml.text("AddtlNtryInf", format_args!("Money held for {}", entry.reference));
        }
        Ok(())
    }

    fn payment(&self, xml: &mut Xml, entry: &Entry, is_credit: bool) {
        let [family, party] = if is_credit { ["RCDT", "Dbtr"] } else { ["ICDT", "Cdtr"] };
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
    }
}

/// The booked ones of all entries add up to the change of the balance, and the pending ones to nothing.
fn movements(entry: &Entry, is_paired: bool) -> &'static [(Movement, Booking)] {
    use Booking::*;
    use Movement::*;
    match (entry.role, entry.outcome, is_paired) {
        (Role::Reserver, Outcome::Held, false) => {
            &[(Reservation, Booked), (Release, Pending), (Payment, Pending)]
        }
        (Role::Debtor, Outcome::Settled, true) => &[(Payment, Booked)],
        (Role::Debtor, Outcome::Settled, false) => &[(Release, Booked), (Payment, Booked)],
        (Role::Debtor, _, false) => &[(Release, Booked)],
        _ if is_paired || entry.change() == 0 => &[],
        _ => &[(Payment, Booked)],
    }
}
