//! Adds what one run sends and hears to the record.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use keyturn_chain::{AccountId, Order, Receipt, TransferId};
use keyturn_crypto::Rule;

use super::{Folder, RECEIPTS, UNANSWERED, Unanswered, keep_after};
use crate::Light;
use crate::record::{Record, Sent};

/// It writes each block's receipts together, and the last ones when it is dropped.
pub(crate) struct Keeper<'a> {
    light: &'a Light,
    tops: Vec<PathBuf>,
    unwritten: Vec<(Sent, u32)>,
    /// The files of the orders that it has sent, and those payments whose receipts are not written.
    notes: Vec<PathBuf>,
    open: HashSet<TransferId>,
}

impl<'a> Keeper<'a> {
    pub fn new(light: &'a Light, sender: AccountId, wallet: Option<&Path>) -> Self {
        let (unwritten, notes, open) = Default::default();
        Self { light, tops: light.record_dirs(sender, wallet), unwritten, notes, open }
    }

    /// Call it before `order` leaves.
    pub fn note_sending(&mut self, order: &Order) {
        let light = self.light;
        // Before that, no hash could confirm a guess.
        if !light.version().has(Rule::SentRecords) {
            return;
        }
        let note = Unanswered::new(order, light.height());
        self.notes.extend(light.write_record(&self.tops, |top| {
            keep_after(top, order)?;
            Folder::within(top, light.network()).add(UNANSWERED, order.last_valid, &note)
        }));
        self.open.extend(order.members().map(|member| member.id()));
    }

    pub fn note_receipt(&mut self, receipt: &Receipt) {
        if self.unwritten.last().is_some_and(|it| it.0.record.height < receipt.header.height) {
            self.write();
        }
        let (reference, record) = (receipt.transfer.order.reference, Record::of(receipt));
        self.unwritten.push((Sent { reference, record }, receipt.position));
    }

    fn write(&mut self) {
        let (light, receipts) = (self.light, std::mem::take(&mut self.unwritten));
        let Some(height) = receipts.iter().map(|it| it.0.record.height).max() else { return };
        let add =
            |top: &Path| Folder::within(top, light.network()).add(RECEIPTS, height, &receipts);
        if light.write_record(&self.tops, add).is_some() {
            receipts.iter().for_each(|(sent, _)| _ = self.open.remove(&sent.record.id));
        }
    }
}

impl Drop for Keeper<'_> {
    fn drop(&mut self) {
        self.write();
        if self.open.is_empty() {
            self.notes.iter().for_each(|note| _ = fs::remove_file(note));
        }
    }
}
