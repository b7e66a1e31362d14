//! One page of the array of accounts, in the smaller of two layouts if all its accounts fit that.

use std::sync::Arc;

use keyturn_chain::{
    AccountKind, Amount, AssetId, EpochCount, Memory, Posting, Profile, Standing, Suspension,
};

use super::{AccountKeys, Record, View};

pub const PAGE_ACCOUNTS: usize = 32;

/// A narrow page widens when it gets a standing that is not [`Brief`], and stays so until it is decoded anew.
#[derive(Debug, Clone)]
pub enum Page {
    Narrow(Arc<Narrow>),
    Wide(Arc<[Record; PAGE_ACCOUNTS]>),
}

#[derive(Debug, Clone)]
pub struct Narrow {
    standings: [Brief; PAGE_ACCOUNTS],
    accounts: [(Posting, AccountKeys); PAGE_ACCOUNTS],
}

// With its reference counts a page must fit 4 or 7 KiB, or the allocator adds another.
const _: () = assert!(size_of::<Narrow>() + 2 * size_of::<usize>() <= 4096);
const _: () = assert!(size_of::<[Record; PAGE_ACCOUNTS]>() + 2 * size_of::<usize>() <= 7168);

/// The standing of a lasting account with no sent record, no hold, no suspension and no lock.
#[derive(Debug, Clone, Copy)]
#[repr(C, packed)]
struct Brief {
    epoch: u32,
    logged: u16,
    asset: u8,
}

impl Brief {
    const UNRECORDED: Self = Self { epoch: 0, logged: 0, asset: u8::MAX };

    #[inline]
    fn of(standing: &Standing) -> Option<Self> {
        match *standing {
            Standing::Unrecorded => Some(Self::UNRECORDED),
            Standing::V5(Profile {
                memory: Memory::Lasting { earlier: None },
                logged: EpochCount { epoch, count },
                asset: AssetId(asset @ ..255),
                suspension: Suspension::None,
                is_locked: false,
                held: Amount(0),
            }) => Some(Self { epoch, logged: count.try_into().ok()?, asset: asset as u8 }),
            _ => None,
        }
    }

    #[inline]
    fn standing(self) -> Standing {
        if self.asset == Self::UNRECORDED.asset {
            return Standing::Unrecorded;
        }
        let logged = EpochCount { epoch: self.epoch, count: self.logged.into() };
        Standing::V5(Profile {
            logged,
            ..Profile::new(AccountKind::Lasting, AssetId(self.asset.into()))
        })
    }
}

impl Page {
    pub fn vacant() -> Self {
        let Record { posting, keys, .. } = Record::vacant();
        let accounts = std::array::from_fn(|_| (posting, keys.clone()));
        Self::Narrow(Arc::new(Narrow { standings: [Brief::UNRECORDED; PAGE_ACCOUNTS], accounts }))
    }

    #[inline(always)]
    pub fn get(&self, slot: usize) -> View<'_> {
        match self {
            Self::Narrow(page) => {
                let (posting, keys) = &page.accounts[slot];
                View { posting, standing: page.standings[slot].standing(), keys }
            }
            Self::Wide(page) => page[slot].view(),
        }
    }

    /// Brings an account into the cache. No branch waits for it, so the misses of a loop overlap.
    #[inline]
    pub fn warm(&self, slot: usize) {
        let (posting, keys) = match self {
            Self::Narrow(page) => {
                std::hint::black_box(page.standings[slot].asset);
                (&page.accounts[slot].0, &page.accounts[slot].1)
            }
            Self::Wide(page) => {
                std::hint::black_box(page[slot].standing);
                (&page[slot].posting, &page[slot].keys)
            }
        };
        std::hint::black_box((
            posting.account.0[0],
            posting.entries_hash.0[0],
            posting.entries,
            std::mem::discriminant(keys),
        ));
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
        match (&mut *self, Brief::of(&record.standing)) {
            (Self::Wide(page), _) => Arc::make_mut(page)[slot] = record,
            (Self::Narrow(page), Some(brief)) => {
                let page = Arc::make_mut(page);
                (page.standings[slot], page.accounts[slot]) =
                    (brief, (record.posting, record.keys));
            }
            (Self::Narrow(_), None) => self.widen(slot, record),
        }
    }

    #[cold]
    #[inline(never)]
    fn widen(&mut self, slot: usize, record: Record) {
        let mut records = std::array::from_fn(|slot| self.get(slot).to_record());
        records[slot] = record;
        *self = Self::Wide(Arc::new(records));
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::Sent;

    use super::*;

    #[test]
    fn a_page_gives_back_every_standing_and_widens_only_for_those_that_need_it() {
        let plain = Profile::new(AccountKind::Lasting, AssetId(254));
        let logged = |count| Profile { logged: EpochCount { epoch: u32::MAX, count }, ..plain };
        let narrow = [Standing::V5(plain), Standing::Unrecorded, Standing::V5(logged(65_535))];
        let wide = [
            logged(65_536),
            Profile { asset: AssetId(255), ..plain },
            Profile { held: Amount(1), ..plain },
            Profile { is_locked: true, ..plain },
            Profile { suspension: Suspension::Credits, ..plain },
            Profile { memory: Memory::Lasting { earlier: Some(Sent::default()) }, ..plain },
            Profile::new(AccountKind::Dated, AssetId::FIRST),
        ];
        for last in wide.map(Standing::V5).into_iter().chain([Standing::V4(Sent::default())]) {
            let (mut page, mut records) = (Page::vacant(), Vec::new());
            for (slot, standing) in narrow.into_iter().chain([last]).enumerate() {
                records.push(Record {
                    standing,
                    keys: AccountKeys::Ed25519([slot as u8; 32]),
                    ..Record::vacant()
                });
                page.set(slot, records[slot].clone());
                assert_eq!(Vec::from_iter((0..=slot).map(|at| page.get(at).to_record())), records);
                assert_eq!(matches!(page, Page::Wide(_)), slot == narrow.len());
            }
        }
    }
}
