//! The `sent.sqlite` of an earlier Python client, which may be the last copy of some orders. It has
//! no outcomes, so it is only read, and never moved into `sent/` (journal/bug-two-records-in-one-wallet.md).

use std::path::Path;

use borsh::BorshDeserialize;
use keyturn_chain::{AccountId, Format, Height, Outcome, Reference, TransferId, encode};
use keyturn_crypto::Hash;
use sha2::{Digest, Sha256};

use super::{Point, Recent, Record, Sent, Wanted, place, sqlite};
use crate::light::off_thread;
use crate::{Error, Light, Result};

const FILE: &str = "sent.sqlite";
const BUCKETS: usize = 4096;
const SUMMARY: usize = BUCKETS;
const SENT_HASH: usize = BUCKETS + 1;
const RECENT: usize = BUCKETS + 2;
const SUM_BYTES: usize = 16;
const ORDER_BYTES: usize = 56;
const RECEIPT_BYTES: usize = 61;

/// The file has every order of the account from the height `first` to before `end`.
#[derive(BorshDeserialize)]
struct Coverage {
    network: Hash,
    account: AccountId,
    first: Height,
    end: Height,
    entries_hash: Option<Hash>,
    _least_entries: u64,
}

struct PythonRecord {
    coverage: Coverage,
    sent_hash: Option<Hash>,
    orders: Vec<(Reference, TransferId)>,
    /// The later orders whose receipts had come.
    recent: Recent,
}

impl PythonRecord {
    /// `None` unless every bucket has the checksum that the summary gives.
    fn decode(file: &[u8]) -> Option<Self> {
        let rows = sqlite::rows(file)?;
        let sum = |bytes: &[u8]| Sha256::digest(bytes)[..SUM_BYTES].to_vec();
        let checked = |id| {
            let (checksum, content) = rows.get(&id)?.split_at_checked(SUM_BYTES)?;
            (checksum == sum(content)).then_some(content)
        };
        let summary = checked(SUMMARY)?;
        let (coverage, sums): (Coverage, Vec<u8>) = borsh::from_slice(summary).ok()?;
        let mut orders = Vec::new();
        for id in 0..BUCKETS {
            let bucket = rows.get(&id).map_or(&[][..], Vec::as_slice);
            if sums.chunks(SUM_BYTES).nth(id)? != sum(bucket) {
                return None;
            }
            for mut order in bucket.chunks(ORDER_BYTES) {
                orders.push(BorshDeserialize::deserialize(&mut order).ok()?);
            }
        }
        // The sent hash counts only beside its own range, which release 0.2 moves without it.
        let range = &summary[..summary.len() - encode(&sums).len()];
        let beside = [&encode(&Format), range].concat();
        let sent_hash =
            checked(SENT_HASH).and_then(|row| borsh::from_slice(row.strip_prefix(&*beside)?).ok());
        let receipts = checked(RECENT).and_then(|row| row.strip_prefix(&*encode(&Format)));
        let receipts = receipts.unwrap_or_default().chunks(RECEIPT_BYTES);
        Some(Self {
            coverage,
            sent_hash,
            orders,
            recent: receipts.filter_map(decode_receipt).collect(),
        })
    }
}

/// An order with its position in its block.
fn decode_receipt(bytes: &[u8]) -> Option<(Sent, u32)> {
    let (height, position, id, reference, code): (_, _, _, _, u8) =
        borsh::from_slice(bytes).ok()?;
    let outcome = match code.checked_sub(1) {
        None => Outcome::Settled,
        Some(reason) => Outcome::Rejected(borsh::from_slice(&[reason]).ok()?),
    };
    Some((Sent { reference, record: Record { id, height, outcome } }, position))
}

impl Light {
    /// As [`Self::scan`], with the file beside the record `top`, whose own search ended in `pruned`.
    pub(super) async fn scan_with_pythons_record(
        &self,
        sender: AccountId,
        wanted: &Wanted,
        top: &Path,
        to: Height,
        pruned: Error,
    ) -> Result<Vec<Sent>> {
        let path = top.with_file_name(FILE);
        let file = place::read_if_present(&path).inspect_err(|it| self.warn_of_record(&path, it));
        let (Ok(Some(file)), Ok((_, recent))) = (file, self.open_record(top, sender)) else {
            return Err(pruned);
        };
        let Some(old) = off_thread(move || PythonRecord::decode(&file)).await else {
            return Err(pruned);
        };
        let Coverage { network, account, first, end, entries_hash, .. } = old.coverage;
        let is_whole = (network, account) == (self.network(), sender) && first <= Height(1);
        let Some(hash) = old.sent_hash.or(entries_hash).filter(|_| is_whole) else {
            return Err(pruned);
        };
        let point = Point { height: end.back(1), hash };
        // Only Python moves these receipts on, and none may be dropped before it has.
        if !recent.keeps_all_above(point.height) {
            return Err(pruned);
        }
        self.expect_height(point.height);
        let mut found =
            self.scan_after(sender, wanted, point, recent.joined(old.recent), to).await?;
        for (reference, id) in old.orders {
            // An order that is wanted only for its age gives its reference alone.
            let mut record = Record { id, height: Height::GENESIS, outcome: Outcome::Settled };
            if wanted.places(reference).next().is_some() {
                let receipt = self.receipt_of(&record).await;
                record = Record::of(&receipt.map_err(|error| lacks_outcome(error, reference))?);
            }
            found.extend(Some(Sent { reference, record }).filter(|sent| wanted.has(sent)));
        }
        Ok(found)
    }
}

/// Says that `reference` is used, if `error` says that its receipt is pruned.
fn lacks_outcome(mut error: Error, reference: Reference) -> Error {
    if error.is_pruned()
        && let Error::Api { error: said, .. } = &mut error
    {
        said.message += &format!(
            ". By the wallet's {FILE}, the reference {reference} has had an outcome, and only its \
             receipt shows which. Check that in your books, and leave it out"
        );
    }
    error
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_hides_no_order_of_a_file_that_a_release_wrote() {
        let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden");
        for name in ["python-sent-1.sqlite", "release-0.2/bank/sent.sqlite"] {
            let mut file = std::fs::read(golden.join(name)).unwrap();
            let whole = PythonRecord::decode(&file).expect(name).orders;
            assert!(!whole.is_empty(), "{name}");
            for place in (0..file.len()).filter(|it| it % 4096 < 16 || it % 97 == 0) {
                file[place] ^= 1;
                for damaged in [&file, &file[..place]] {
                    assert!(PythonRecord::decode(damaged).is_none_or(|it| it.orders == whole));
                }
                file[place] ^= 1;
            }
        }
    }
}
