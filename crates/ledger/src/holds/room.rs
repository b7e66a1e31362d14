//! Who may have another of the limited number of open holds (journal/version-6.md).

use keyturn_chain::{AccountId, Hold};

/// The most holds that are open at once. As many more can be interbank.
const MAX_OPEN: u32 = 1 << 20;
const QUARTER: u32 = MAX_OPEN / 4;

/// Some of the open holds, whose number the rules for room ask for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Group {
    /// Those that are not interbank: all, or one sender's.
    Ordinary(Option<AccountId>),
    Interbank(Option<AccountId>),
    /// The interbank ones of a sender for a receiver.
    Pair(AccountId, AccountId),
}

impl Group {
    /// Those in which `hold` counts.
    pub fn of(hold: &Hold) -> impl Iterator<Item = Self> + use<> {
        let (sender, receiver) = (hold.pledge.sender, hold.pledge.receiver);
        let kind = if hold.is_interbank { Self::Interbank } else { Self::Ordinary };
        let pair = hold.is_interbank.then_some(Self::Pair(sender, receiver));
        [kind(None), kind(Some(sender))].into_iter().chain(pair)
    }
}

/// The part of the holds that one account may draw on.
#[derive(Debug, Clone, Copy)]
pub enum Room {
    /// All are for whoever comes first.
    Common,
    /// Half are common, and a quarter is for accounts that have none. The rest is kept in quotas for
    /// the accounts of genesis, of which nobody can make more.
    Reserved { quota: u32 },
    /// The room that members have for each other. It goes by pairs, so that a silent `receiver` uses up
    /// only the room for itself.
    Interbank { receiver: AccountId },
}

impl Room {
    pub fn reserved(number: u32, genesis_accounts: u32) -> Self {
        let quota = if number < genesis_accounts { (QUARTER / genesis_accounts).max(1) } else { 0 };
        Self::Reserved { quota }
    }

    /// Whether `sender` gets another hold, given the `count` of each group. It draws on the common room
    /// only while several times its own is left, so those with many leave room for those with few.
    pub fn takes(self, sender: AccountId, count: impl Fn(Group) -> u32) -> bool {
        let kind =
            if matches!(self, Self::Interbank { .. }) { Group::Interbank } else { Group::Ordinary };
        let (own, all) = (count(kind(Some(sender))), count(kind(None)));
        match self {
            Self::Interbank { receiver } => {
                3 * count(Group::Pair(sender, receiver)) + own + all < MAX_OPEN
            }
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

    impl Room {
        fn allows(self, own: u32, all: u32) -> bool {
            self.takes(
                AccountId::default(),
                |it| if it == Group::Ordinary(None) { all } else { own },
            )
        }
    }

    #[test]
    fn the_holds_of_all_banks_for_a_silent_one_leave_each_of_them_room_for_the_others() {
        let bank = |number: u32| AccountId([number as u8; 32]);
        let mut counts = std::collections::HashMap::<Group, u32>::new();
        let mut hold = |sender, receiver| {
            let count = |group| counts.get(&group).copied().unwrap_or(0);
            let is_taken = Room::Interbank { receiver }.takes(sender, count);
            for group in [
                Group::Interbank(None),
                Group::Interbank(Some(sender)),
                Group::Pair(sender, receiver),
            ] {
                *counts.entry(group).or_default() += u32::from(is_taken);
            }
            is_taken
        };
        while (1..BANKS).filter(|payer| hold(bank(*payer), bank(0))).count() > 0 {}
        assert!((0..14_000).all(|_| hold(bank(1), bank(2))));
    }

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
    fn only_from_version_6_a_few_accounts_leave_others_a_hold() {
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
