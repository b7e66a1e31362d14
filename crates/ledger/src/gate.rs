//! The gate: every check of a transfer against the state before its block, except of its signatures.

use keyturn_chain::control::{Grant, GrantPath, Holder};
use keyturn_chain::{Action, Height, LogKey, Order, Transfer};
use keyturn_crypto::{Owner, ProtocolVersion, Rule, SignatureError};

use crate::accounts::{AccountKeys, Record};
use crate::parallel::{self, ITEMS_A_JOB};
use crate::rules::{Rules, is_classical};
use crate::{Admissibility, Place, State};

/// Why a transfer is not fit for the open height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the transfer is longer than {0} bytes")]
    TooLarge(usize),
    #[error("the bulk has {0} payments, and may have at most {most}", most = Order::MAX_MEMBERS)]
    TooManyPayments(usize),
    #[error("bulks and claims need protocol version 3, which the network has not activated")]
    NeedsVersion3,
    #[error(
        "joint accounts, long orders and signatures on a digest need protocol version 4, which the \
         network has not activated"
    )]
    NeedsVersion4,
    #[error(
        "the long order is not its sender's next: it has its outcome already, another order has \
         voided it, or the one before it has not settled"
    )]
    OutOfTurn,
    #[error("the sender has no account")]
    UnknownSender,
    #[error("the transfer expired at height {last_valid}, and the next block is {open}")]
    Expired { last_valid: Height, open: Height },
    #[error("the last valid height is {last_valid}, and may be at most {most}")]
    TooFarAhead { last_valid: Height, most: Height },
    #[error("the sender's account is frozen, since it has no post-quantum key")]
    Frozen,
    #[error("the account is not frozen, or no proposal in force grants it these keys")]
    NotGranted,
    /// Only admission refuses this. A block would drop that member and publish it, still signed.
    #[error(
        "a payment of this bulk already has an outcome, at height {outcome}, and the bulk would \
         outlive the hold on its reference: sign the others again without it"
    )]
    OutlivesHold { outcome: Height },
    #[error("the transfer is not signed by the sender's keys: {0}")]
    Signature(SignatureError),
}

/// An account, and the keys that must have signed its transfer in some state.
#[derive(Debug, Clone)]
pub(crate) struct Sender {
    pub number: u32,
    pub keys: AccountKeys,
}

impl Sender {
    /// The reference of the first member of its `transfer`.
    #[inline]
    pub fn first_held(&self, transfer: &Transfer) -> LogKey {
        LogKey { sender: self.number, reference: transfer.order.reference }
    }
}

/// What the gate makes of one transfer.
#[derive(Debug, Clone)]
pub(crate) struct Gated {
    /// Its sender, unless all of it is dropped whatever its signatures are.
    pub sender: Result<Sender, Admissibility>,
    /// Those members whose references are held, by their places in the transfer, in order.
    pub repeats: Vec<(u32, Place)>,
}

impl Gated {
    /// The transfer that holds the reference of the member at `index`.
    #[inline]
    pub fn repeat(&self, index: usize) -> Option<Place> {
        let found = self.repeats.binary_search_by_key(&index, |(at, _)| *at as usize);
        found.ok().map(|at| self.repeats[at].1)
    }
}

impl State {
    pub(crate) fn gate(&self, transfers: &[&Transfer]) -> Vec<Gated> {
        let members: usize = transfers.iter().map(|it| it.order.member_count()).sum();
        let job_len = (ITEMS_A_JOB * transfers.len()).div_ceil(members.max(1));
        parallel::flat_map(transfers, job_len, |some| self.gate_some(some))
    }

    fn gate_some(&self, transfers: &[&Transfer]) -> Vec<Gated> {
        let rules = Rules::of(&self.governance);
        let numbers = self.accounts.numbers(transfers.iter().map(|it| &it.order.sender));
        let mut held = Vec::with_capacity(transfers.len());
        for (transfer, number) in transfers.iter().zip(&numbers) {
            let Some(sender) = *number else { continue };
            held.extend(transfer.order.references().map(|reference| LogKey { sender, reference }));
        }
        let mut places = self.references.find_each(&held);
        let judge = |(transfer, number): (&&Transfer, Option<u32>)| {
            let Some(number) = number else {
                let sender = Err(Admissibility::Refused(Refusal::UnknownSender));
                return Gated { sender, repeats: Vec::new() };
            };
            let members = transfer.order.member_count();
            let places = (0..members as u32).zip(&mut places);
            let repeats: Vec<_> = places.filter_map(|(at, place)| Some((at, place?))).collect();
            let sender = if repeats.len() == members {
                Err(Admissibility::Repeat(repeats[0].1))
            } else {
                let keys = self.signer(&rules, transfer, self.accounts.record(number));
                keys.map(|keys| Sender { number, keys }).map_err(Admissibility::Refused)
            };
            Gated { sender, repeats }
        };
        transfers.iter().zip(numbers).map(judge).collect()
    }

    /// The keys that must have signed a transfer of `account`.
    #[inline]
    fn signer(
        &self,
        rules: &Rules<'_>,
        transfer: &Transfer,
        account: &Record,
    ) -> Result<AccountKeys, Refusal> {
        let (order, suite) = (&transfer.order, account.keys.suite());
        let open = self.height().next();
        let (last_valid, most) = (order.last_valid, open + order.life_blocks(self.window_blocks));
        let (since, max_bytes) = (order.since(), Transfer::max_bytes(rules.version));
        let keys = if last_valid < open {
            Err(Refusal::Expired { last_valid, open })
        } else if last_valid > most {
            Err(Refusal::TooFarAhead { last_valid, most })
        } else if since > rules.version {
            Err(if since == ProtocolVersion::V3 {
                Refusal::NeedsVersion3
            } else {
                Refusal::NeedsVersion4
            })
        } else if order.member_count() > Order::MAX_MEMBERS {
            Err(Refusal::TooManyPayments(order.member_count()))
        } else if is_longer_than(transfer, max_bytes) {
            Err(Refusal::TooLarge(max_bytes))
        } else if order.after().is_some_and(|after| *after != account.sent().hash) {
            Err(Refusal::OutOfTurn)
        } else if let Action::Claim { keys, grant } = &order.action {
            self.granted(rules, account, keys, grant).ok_or(Refusal::NotGranted)
        } else if rules.freezes(suite) {
            Err(Refusal::Frozen)
        } else if !suite.usable_in(rules.version) {
            // Only genesis can hold such keys, and only some binaries could check them.
            Err(Refusal::Signature(SignatureError::NoKeys))
        } else {
            Ok(account.keys.clone())
        }?;
        // A verdict on signatures holds in every version, so their form is checked here.
        if !rules.has(Rule::SignedDigests) && transfer.signatures.are_on_digest(keys.suite()) {
            return Err(Refusal::NeedsVersion4);
        }
        Ok(keys)
    }

    /// `keys`, if `account` may claim them.
    fn granted(
        &self,
        rules: &Rules<'_>,
        account: &Record,
        keys: &Owner,
        path: &GrantPath,
    ) -> Option<AccountKeys> {
        let claimed = rules.freezes(account.keys.suite()).then(|| rules.accept(keys))??;
        let holder = Holder::Account(account.posting.account);
        let grant = Grant { holder, old: account.keys.fingerprint(), new: claimed.fingerprint() };
        let may_claim = !is_classical(claimed.suite()) && self.governance.has_granted(&grant, path);
        may_claim.then_some(claimed)
    }
}

#[inline]
fn is_longer_than(transfer: &Transfer, max_bytes: usize) -> bool {
    // The longest bulk's order is under half of the limit.
    let is_surely_small = matches!(transfer.order.action, Action::Pay { .. } | Action::Bulk { .. })
        && transfer.signatures.0.len() < max_bytes / 2;
    !is_surely_small && !borsh::object_length(transfer).is_ok_and(|len| len <= max_bytes)
}
