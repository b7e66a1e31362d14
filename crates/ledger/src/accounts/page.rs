//! One page of the array of accounts, in the smaller of two layouts if all its accounts fit that.

use std::sync::Arc;

use keyturn_chain::{
    AccountId, AccountKind, Amount, AssetId, EpochCount, Memory, Posting, Profile, Standing,
    Suspension,
};
use keyturn_crypto::{Hash, Suite};

use super::keys::LONE_ED25519;
use super::{AccountKeys, KeysView, LongKeys, Record, View};
use crate::snapshot::{ListReader, SnapshotError};

pub const PAGE_ACCOUNTS: usize = 32;

/// A narrow page widens when it gets an account that has no [`Brief`], and stays so until it is decoded anew.
#[derive(Debug, Clone)]
pub enum Page {
    Narrow(Arc<Narrow>),
    Wide(Arc<[Record; PAGE_ACCOUNTS]>),
}

#[derive(Debug, Clone)]
pub struct Narrow {
    long_keys: Box<[(Suite, Arc<LongKeys>)]>,
    slots: [Slot; PAGE_ACCOUNTS],
}

// With its reference counts a page must fit 3.5 or 7 KiB, or the allocator takes its next size.
const _: () = assert!(size_of::<Narrow>() + 2 * size_of::<usize>() <= 3584);
const _: () = assert!(size_of::<[Record; PAGE_ACCOUNTS]>() + 2 * size_of::<usize>() <= 7168);

#[derive(Debug, Clone, Copy, Default)]
#[repr(C)]
struct Slot {
    id: AccountId,
    brief: Brief,
    entries_hash: Hash,
    /// An Ed25519 key, or the fingerprint of long keys.
    key: [u8; 32],
}

/// The numbers of a lasting account with no sent record, no hold, no suspension and no lock, if none is large.
#[derive(Debug, Clone, Copy, Default)]
#[repr(C)]
struct Brief {
    fields: [u8; 8],
    balance: [u8; 7],
}

/// Some bits of [`Brief::fields`].
#[derive(Clone, Copy)]
struct Field {
    shift: u32,
    bits: u32,
}

impl Field {
    /// The place of its long keys in the page, from 1 on.
    const LONG_KEYS: Self = Self { shift: 0, bits: 6 };
    /// From 1 on, since 0 is for an account with no profile.
    const ASSET: Self = Self::LONG_KEYS.next(6);
    const ENTRIES: Self = Self::ASSET.next(20);
    const EPOCH: Self = Self::ENTRIES.next(20);
    const LOGGED: Self = Self::EPOCH.next(12);

    const fn next(self, bits: u32) -> Self {
        assert!(self.shift + self.bits + bits <= u64::BITS);
        Self { shift: self.shift + self.bits, bits }
    }

    #[inline(always)]
    fn pack(self, value: impl Into<u64>) -> Option<u64> {
        let value = value.into();
        (value >> self.bits == 0).then_some(value << self.shift)
    }
}

impl Brief {
    #[inline(always)]
    fn of(posting: &Posting, standing: &Standing, long_keys: u32) -> Option<Self> {
        let profile = match *standing {
            Standing::Unrecorded => 0,
            Standing::V5(Profile {
                memory: Memory::Lasting { earlier: None },
                logged: EpochCount { epoch, count },
                asset: AssetId(asset),
                suspension: Suspension::None,
                is_locked: false,
                held: Amount(0),
            }) => {
                Field::ASSET.pack(u64::from(asset) + 1)?
                    | Field::EPOCH.pack(epoch)?
                    | Field::LOGGED.pack(count)?
            }
            _ => return None,
        };
        let [balance @ .., 0] = posting.balance.0.to_le_bytes() else { return None };
        let rest = Field::ENTRIES.pack(posting.entries)? | Field::LONG_KEYS.pack(long_keys)?;
        Some(Self { fields: (profile | rest).to_le_bytes(), balance })
    }

    #[inline(always)]
    fn get(&self, Field { shift, bits }: Field) -> u32 {
        (u64::from_le_bytes(self.fields) >> shift) as u32 & ((1 << bits) - 1)
    }

    #[inline(always)]
    fn balance(&self) -> Amount {
        let [a, b, c, d, e, f, g] = self.balance;
        Amount(u64::from_le_bytes([a, b, c, d, e, f, g, 0]))
    }

    #[inline(always)]
    fn standing(&self) -> Standing {
        let Some(asset) = self.get(Field::ASSET).checked_sub(1) else {
            return Standing::Unrecorded;
        };
        let logged = EpochCount { epoch: self.get(Field::EPOCH), count: self.get(Field::LOGGED) };
        Standing::V5(Profile { logged, ..Profile::new(AccountKind::Lasting, AssetId(asset as _)) })
    }
}

impl Slot {
    #[inline(always)]
    fn of(Record { posting, standing, keys }: &Record, long_keys: u32) -> Option<Self> {
        let brief = Brief::of(posting, standing, long_keys)?;
        let (id, entries_hash) = (posting.account, posting.entries_hash);
        Some(Self { id, brief, entries_hash, key: *keys.identity().1 })
    }

    /// Takes the [`Record`] with which `bytes` start and gives the rest, if that fits and has an Ed25519 key.
    #[inline(always)]
    fn read<'a>(&mut self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (id, rest) = bytes.split_first_chunk()?;
        let ((balance, rest), account) = (rest.split_first_chunk()?, AccountId(*id));
        let ((entries, rest), balance) = (rest.split_first_chunk()?, u64::from_le_bytes(*balance));
        let ((hash, mut rest), entries) = (rest.split_first_chunk()?, u64::from_le_bytes(*entries));
        let (standing, start) = match rest.split_first_chunk() {
            Some((&LONE_ED25519, after)) => {
                rest = after;
                (Standing::Unrecorded, LONE_ED25519)
            }
            _ => Standing::read_before(&mut rest).ok()?,
        };
        let (key, rest) = rest.split_first_chunk().filter(|_| start == LONE_ED25519)?;
        let (balance, entries_hash) = (Amount(balance), Hash(*hash));
        let brief = Brief::of(&Posting { account, balance, entries, entries_hash }, &standing, 0)?;
        *self = Self { id: account, brief, entries_hash, key: *key };
        Some(rest)
    }
}

/// Where an account is. A [`View`] is too long to hand from one iterator to the next.
#[derive(Debug, Clone, Copy)]
pub enum Entry<'a> {
    Narrow(&'a Narrow, usize),
    Whole(&'a Record),
}

impl<'a> Entry<'a> {
    #[inline(always)]
    pub fn view(self) -> View<'a> {
        let (page, slot) = match self {
            Self::Narrow(page, slot) => (page, slot),
            Self::Whole(record) => return record.view(),
        };
        let Slot { id, brief, entries_hash, key } = &page.slots[slot];
        let keys = match (brief.get(Field::LONG_KEYS) as usize).checked_sub(1) {
            Some(at) => KeysView::Long(&page.long_keys[at].0, &page.long_keys[at].1, key),
            None => KeysView::Ed25519(key),
        };
        let (balance, entries) = (brief.balance(), brief.get(Field::ENTRIES).into());
        let posting = Posting { account: *id, balance, entries, entries_hash: *entries_hash };
        View { posting, standing: brief.standing(), keys }
    }
}

impl Narrow {
    /// Gives the record back if it does not fit.
    #[inline]
    #[expect(clippy::result_large_err, reason = "it is inlined")]
    fn set(&mut self, slot: usize, record: Record) -> Result<(), Record> {
        let held = self.slots[slot].brief.get(Field::LONG_KEYS);
        let place = match (&record.keys, held) {
            (AccountKeys::Long(..), 0) => self.long_keys.len() as u32 + 1,
            // Its old keys would stay behind.
            (AccountKeys::Ed25519(_), 1..) => return Err(record),
            _ => held,
        };
        let Some(new) = Slot::of(&record, place) else { return Err(record) };
        self.slots[slot] = new;
        if let AccountKeys::Long(suite, long, _) = record.keys {
            match self.long_keys.get_mut(place as usize - 1) {
                Some(old) => *old = (suite, long),
                None => {
                    let mut all = std::mem::take(&mut self.long_keys).into_vec();
                    all.reserve_exact(1);
                    all.push((suite, long));
                    self.long_keys = all.into();
                }
            }
        }
        Ok(())
    }
}

impl Page {
    pub fn vacant() -> Self {
        let slots = [Slot::default(); PAGE_ACCOUNTS];
        Self::Narrow(Arc::new(Narrow { long_keys: Box::default(), slots }))
    }

    /// The page of the next `count` records of `list`.
    pub fn decode(count: usize, list: &mut ListReader<'_>) -> Result<Self, SnapshotError> {
        let (mut slots, mut long_keys) = ([Slot::default(); PAGE_ACCOUNTS], Vec::new());
        let narrow = |long_keys: Vec<_>, slots: &[Slot; PAGE_ACCOUNTS]| {
            Self::Narrow(Arc::new(Narrow { long_keys: long_keys.into(), slots: *slots }))
        };
        for at in 0..count {
            if list.next_by(|bytes| slots[at].read(bytes)) {
                continue;
            }
            let record: Record = list.next()?;
            let place = record.keys.view().long().map_or(0, |_| long_keys.len() as u32 + 1);
            let Some(slot) = Slot::of(&record, place) else {
                let mut page = narrow(long_keys, &slots);
                page.widen(at, record);
                for at in at + 1..count {
                    page.set(at, list.next()?);
                }
                return Ok(page);
            };
            slots[at] = slot;
            if let AccountKeys::Long(suite, long, _) = record.keys {
                long_keys.push((suite, long));
            }
        }
        Ok(narrow(long_keys, &slots))
    }

    #[inline(always)]
    pub fn entry(&self, slot: usize) -> Entry<'_> {
        match self {
            Self::Narrow(page) => Entry::Narrow(page, slot),
            Self::Wide(page) => Entry::Whole(&page[slot]),
        }
    }

    #[inline(always)]
    pub fn id(&self, slot: usize) -> &AccountId {
        match self {
            Self::Narrow(page) => &page.slots[slot].id,
            Self::Wide(page) => &page[slot].posting.account,
        }
    }

    pub fn has_long_keys(&self) -> bool {
        match self {
            Self::Narrow(page) => !page.long_keys.is_empty(),
            Self::Wide(page) => page.iter().any(|it| it.keys.view().long().is_some()),
        }
    }

    /// Brings an account into the cache. No branch waits for it, so the misses of a loop overlap.
    #[inline]
    pub fn warm(&self, slot: usize) {
        match self {
            Self::Narrow(page) => {
                let Slot { id, entries_hash, key, .. } = &page.slots[slot];
                let bytes = (id.0[0], entries_hash.0[8], key[31]);
                std::hint::black_box((bytes, page.long_keys.len()));
            }
            Self::Wide(page) => {
                let Record { posting, standing, keys } = &page[slot];
                let bytes = (posting.account.0[0], posting.entries_hash.0[0], posting.entries);
                std::hint::black_box((bytes, *standing, std::mem::discriminant(keys)));
            }
        }
    }

    #[inline]
    pub fn is_shared(&self) -> bool {
        match self {
            Self::Narrow(page) => Arc::strong_count(page) > 1,
            Self::Wide(page) => Arc::strong_count(page) > 1,
        }
    }

    /// Copies the page first, if it is shared.
    #[inline]
    pub fn set(&mut self, slot: usize, record: Record) {
        match self {
            Self::Wide(page) => Arc::make_mut(page)[slot] = record,
            Self::Narrow(page) => {
                if let Err(record) = Arc::make_mut(page).set(slot, record) {
                    self.widen(slot, record);
                }
            }
        }
    }

    #[cold]
    #[inline(never)]
    fn widen(&mut self, slot: usize, record: Record) {
        let mut records = std::array::from_fn(|slot| self.entry(slot).view().to_record());
        records[slot] = record;
        *self = Self::Wide(Arc::new(records));
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::Sent;
    use keyturn_crypto::{PublicKey, Scheme};

    use super::*;

    fn lattice(byte: u8) -> AccountKeys {
        let key = PublicKey { scheme: Scheme::ML_DSA_65, bytes: vec![byte; 1952] };
        AccountKeys::new(&key.into()).unwrap()
    }

    /// Each of its numbers is the largest that a narrow page takes.
    fn largest(keys: AccountKeys) -> Record {
        let (account, entries_hash) = (AccountId([1; 32]), Hash([2; 32]));
        let (balance, entries) = (Amount((1 << 56) - 1), (1 << 20) - 1);
        let logged = EpochCount { epoch: (1 << 20) - 1, count: 4095 };
        let profile = Profile { logged, ..Profile::new(AccountKind::Lasting, AssetId(62)) };
        let posting = Posting { account, balance, entries, entries_hash };
        Record { posting, standing: Standing::V5(profile), keys }
    }

    #[test]
    fn a_page_gives_back_every_record_and_widens_only_for_those_that_need_it() {
        let changes: [fn(&mut Record); 12] = [
            |it| it.posting.balance.0 += 1,
            |it| it.posting.entries += 1,
            |it| it.start_profile().logged.epoch += 1,
            |it| it.start_profile().logged.count += 1,
            |it| it.start_profile().asset.0 += 1,
            |it| it.start_profile().held = Amount(1),
            |it| it.start_profile().is_locked = true,
            |it| it.start_profile().suspension = Suspension::Credits,
            |it| it.start_profile().memory = Memory::Lasting { earlier: Some(Sent::default()) },
            |it| *it.start_profile() = Profile::new(AccountKind::Dated, AssetId::FIRST),
            |it| it.standing = Standing::V4(Sent::default()),
            |it| (it.keys, it.posting.entries) = (lattice(9), u64::MAX),
        ];
        let plain = |keys| Record::new(AccountId([3; 32]), keys, Amount(0));
        let inline = || AccountKeys::Ed25519([4; 32]);
        for change in changes {
            let mut wide = largest(inline());
            change(&mut wide);
            let narrow =
                [largest(lattice(5)), plain(inline()), plain(lattice(6)), largest(inline())];
            let records = Vec::from_iter(narrow.into_iter().chain([wide, plain(lattice(7))]));
            let mut grown = Page::vacant();
            for (slot, record) in records.iter().enumerate() {
                grown.set(slot, record.clone());
                let bytes = keyturn_chain::encode(&records[..=slot]);
                let mut list = ListReader::new(&bytes, None).unwrap();
                for page in [&grown, &Page::decode(slot + 1, &mut list).unwrap()] {
                    let held =
                        Vec::from_iter((0..=slot).map(|at| page.entry(at).view().to_record()));
                    assert_eq!(held, records[..=slot]);
                    assert_eq!(matches!(page, Page::Wide(_)), slot >= 4);
                }
            }
        }
    }

    #[test]
    fn a_page_keeps_no_keys_that_were_replaced() {
        for new in [lattice(99), AccountKeys::Ed25519([4; 32])] {
            let (mut page, old) = (Page::vacant(), Vec::from_iter((0..32).map(lattice)));
            (0..32).rev().for_each(|slot| page.set(slot, largest(old[slot].clone())));
            page.set(7, largest(new.clone()));
            for (slot, keys) in old.iter().enumerate() {
                let owners = Arc::strong_count(keys.view().long().unwrap());
                let expected = if slot == 7 { (&new, 1) } else { (keys, 2) };
                assert_eq!((&page.entry(slot).view().keys.to_keys(), owners), expected);
            }
        }
    }
}
