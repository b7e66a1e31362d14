//! The orders that change a register, and the lock.

use keyturn_chain::{AccountId, Amendment, AssetId, Outcome, Publication, Reason, Role};

use super::members::Member;
use super::settlement::{Decision, Settlement, require};
use crate::registers::Book;

impl Settlement<'_> {
    pub fn amend(&mut self, member: &Member<'_>, amendment: &Amendment) -> Decision {
        let asset = self.issued_by(member)?;
        match amendment {
            Amendment::Add { agent, account, may_move } => {
                self.account_in(asset, account)?;
                self.book(asset).add(agent, *account, *may_move)?;
            }
            Amendment::Remove(agent) => self.book(asset).remove(agent)?,
            Amendment::Forget(agent) => self.book(asset).forget(agent)?,
            Amendment::Start => self.book(asset).is_on = true,
        }
        self.note(member.sender, Role::Registrar);
        Ok(Outcome::Settled)
    }

    pub fn publish(&mut self, member: &Member<'_>, publication: &Publication) -> Decision {
        // The gate has let it pass if the lock came earlier in this very block.
        require(!self.touched.record_mut(member.sender).standing.is_locked(), Reason::Locked)?;
        self.book(self.touched.tally(member.sender).asset)
            .publish(member.whole.sender, publication)?;
        self.note(member.sender, Role::Publisher);
        Ok(Outcome::Settled)
    }

    pub fn lock(&mut self, member: &Member<'_>, account: &AccountId, is_locked: bool) -> Decision {
        let slot = self.account_in(self.issued_by(member)?, account)?;
        self.touched.record_mut(slot).start_profile().is_locked = is_locked;
        if is_locked {
            self.shut_mailbox(slot);
        }
        self.note(member.sender, Role::Locker);
        self.note(slot, Role::of_lock(is_locked));
        Ok(Outcome::Settled)
    }

    /// Whoever had the account's keys may have its message key too.
    pub fn shut_mailbox(&mut self, slot: u32) {
        let (asset, account) = (self.touched.tally(slot).asset, *self.touched.id(slot));
        let book = self.books.get(&asset).or_else(|| self.state.registers.book(asset));
        if book.is_some_and(|book| book.message_key(&account).is_some()) {
            self.book(asset).shut(account);
        }
    }

    /// The register of `asset` as the block's transfers so far leave it.
    fn book(&mut self, asset: AssetId) -> &mut Book {
        let before = || self.state.registers.book(asset).cloned().unwrap_or_default();
        self.books.entry(asset).or_insert_with(before)
    }
}
