//! Who may have another of the limited number of open holds (journal/version-6.md).

/// The most holds that are open at once.
const MAX_OPEN: u32 = 1 << 20;
const QUARTER: u32 = MAX_OPEN / 4;

/// The part of the holds that one account may draw on.
#[derive(Debug, Clone, Copy)]
pub enum Room {
    /// All are for whoever comes first.
    Common,
    /// Half are common, and a quarter is for accounts that have none. The rest is kept in quotas for
    /// the accounts of genesis, of which nobody can make more.
    Reserved { quota: u32 },
}

impl Room {
    pub fn reserved(number: u32, genesis_accounts: u32) -> Self {
        let quota = if number < genesis_accounts { (QUARTER / genesis_accounts).max(1) } else { 0 };
        Self::Reserved { quota }
    }

    /// Whether an account with its `own` holds gets another while `all` are open. It draws on the common
    /// room only while several times its own is left, so those with many leave room for those with few.
    pub fn allows(self, own: u32, all: u32) -> bool {
        match self {
            Self::Common => 8 * own + all < MAX_OPEN,
            Self::Reserved { quota } => {
                3 * own + all < 2 * QUARTER
                    || (own == 0 && all < 3 * QUARTER)
                    || (own < quota && all < MAX_OPEN)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const BANKS: u32 = 40;

    /// Each of the `accounts` in turn takes all the holds that it may. Returns the fewest that one got.
    fn fill(all: &mut u32, accounts: Range<u32>) -> u32 {
        let take = |number| {
            let room = Room::reserved(number, BANKS);
            let taken = (0..).find(|&own| !room.allows(own, *all + own)).unwrap();
            *all += taken;
            taken
        };
        accounts.map(take).min().unwrap()
    }

    #[test]
    fn every_account_of_genesis_keeps_its_quota_whatever_all_others_hold() {
        let mut all = 0;
        assert_eq!(fill(&mut all, BANKS..BANKS + 1), 131_072);
        assert_eq!(fill(&mut all, BANKS + 1..QUARTER), 1);
        fill(&mut all, QUARTER..MAX_OPEN);
        assert_eq!(fill(&mut all, 0..BANKS), QUARTER / BANKS);
        assert!(all <= MAX_OPEN);
    }

    fn leaves_a_hold_after_130_accounts(room: Room) {
        let taken = |all| (0..).find(|&own| !room.allows(own, all + own)).unwrap();
        let all = (0..130).fold(0, |all, _| all + taken(all));
        assert!(room.allows(0, all), "they have taken all");
    }

    #[test]
    fn a_few_accounts_leave_others_a_hold() {
        leaves_a_hold_after_130_accounts(Room::reserved(BANKS, BANKS));
    }

    #[test]
    #[should_panic(expected = "they have taken all")]
    fn known_limit_before_version_6_a_few_accounts_leave_others_a_hold() {
        leaves_a_hold_after_130_accounts(Room::Common);
    }

    #[test]
    #[should_panic(expected = "a crowd of accounts shuts it out")]
    fn known_limit_an_account_that_is_not_in_genesis_can_hold_whatever_others_hold() {
        let mut all = 0;
        fill(&mut all, BANKS + 1..MAX_OPEN);
        assert!(fill(&mut all, BANKS..BANKS + 1) > 0, "a crowd of accounts shuts it out");
    }
}
