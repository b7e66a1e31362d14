//! The gate: every check of a transfer against the state before its block, except of its signatures.

use keyturn_chain::control::{Grant, GrantPath, Holder};
use keyturn_chain::{Action, LogKey, Order, Place, Transfer};
use keyturn_crypto::{Owner, ProtocolVersion, Rule, SignatureError};

use crate::accounts::{AccountKeys, View};
use crate::parallel::{self, ITEMS_A_JOB};
use crate::rules::Rules;
use crate::settle::Form;
use crate::{Admissibility, Refusal, State};

/// An account, and the keys that must have signed its transfer in some state.
#[derive(Debug, Clone)]
pub(crate) struct Sender {
    pub number: u32,
    pub keys: AccountKeys,
    /// How many more entries it may add to the log in this epoch.
    pub log_room: u32,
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
    /// That of its sender's account, if there is one.
    pub number: Option<u32>,
    /// Its sender, unless all of it is dropped whatever its signatures are.
    pub sender: Result<Sender, Admissibility>,
    /// Those members that are dropped by themselves, by their places in the transfer, in order.
    members: Vec<(u32, Admissibility)>,
}

impl Gated {
    /// Why the member at `index` is dropped by itself.
    #[inline]
    pub fn dropped(&self, index: usize) -> Option<Admissibility> {
        let found = self.members.binary_search_by_key(&index, |(at, _)| *at as usize);
        found.ok().map(|at| self.members[at].1)
    }

    /// The index of each member whose reference is used, with the transfer that has used it.
    pub fn repeats(&self) -> impl Iterator<Item = (usize, Place)> {
        self.members.iter().filter_map(|(index, why)| match why {
            Admissibility::Repeat(place) => Some((*index as usize, *place)),
            _ => None,
        })
    }

    /// Sets which members of `order` are dropped. If all are, so is the whole: as a repeat only if each
    /// of them is one. An atomic bulk is dropped with any member.
    #[inline]
    pub fn drop_members(&mut self, members: Vec<(u32, Admissibility)>, order: &Order) {
        if members.len() == order.member_count() {
            let refused = members.iter().find(|(_, why)| matches!(why, Admissibility::Refused(_)));
            self.sender = Err(refused.unwrap_or(&members[0]).1);
        } else if !members.is_empty() && order.is_atomic() && self.sender.is_ok() {
            self.sender = Err(Admissibility::Refused(Refusal::BrokenBulk));
        }
        self.members = members;
    }
}

impl State {
    pub(crate) fn gate(&self, transfers: &[&Transfer]) -> Vec<Gated> {
        self.gate_as(Form::Signed, transfers)
    }

    pub(crate) fn gate_as(&self, form: Form<'_>, transfers: &[&Transfer]) -> Vec<Gated> {
        let members: usize = transfers.iter().map(|it| it.order.member_count()).sum();
        let job_len = (ITEMS_A_JOB * transfers.len()).div_ceil(members.max(1));
        parallel::flat_map(transfers, job_len, |some| self.gate_some(form, some))
    }

    fn gate_some(&self, form: Form<'_>, transfers: &[&Transfer]) -> Vec<Gated> {
        let rules = Rules::of(self);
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
                return Gated { number, sender, members: Vec::new() };
            };
            let (order, account) = (&transfer.order, self.accounts.record(number));
            let log_room = rules.log_room(&account);
            let sender = self.signer((&rules, form), transfer, &account);
            let sender = sender.map(|keys| Sender { number, keys, log_room });
            let members = (0..).zip(order.names()).zip(&mut places);
            let dropped = members.filter_map(|((at, (_, created)), place)| {
                let refused = || {
                    rules
                        .check_member((order, at as usize), created, (&account.standing, log_room))
                        .err()
                };
                let refused = || sender.is_ok().then(refused)?.map(Admissibility::Refused);
                Some((at, place.map(Admissibility::Repeat).or_else(refused)?))
            });
            let (dropped, sender) = (dropped.collect(), sender.map_err(Admissibility::Refused));
            let mut gated = Gated { number: Some(number), sender, members: Vec::new() };
            gated.drop_members(dropped, order);
            gated
        };
        transfers.iter().zip(numbers).map(judge).collect()
    }

    /// The keys that must have signed a transfer of `account`.
    #[inline]
    fn signer(
        &self,
        (rules, form): (&Rules<'_>, Form<'_>),
        transfer: &Transfer,
        account: &View<'_>,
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
            Err(match since {
                ProtocolVersion::V3 => Refusal::NeedsVersion3,
                ProtocolVersion::V4 => Refusal::NeedsVersion4,
                ProtocolVersion::V5 => Refusal::NeedsVersion5,
                _ => Refusal::NeedsVersion7,
            })
        } else if order.after().is_some() && rules.has(Rule::LastingReferences) {
            Err(Refusal::AfterRetired)
        } else if order.member_count() > Order::MAX_MEMBERS {
            Err(Refusal::TooManyPayments(order.member_count()))
        } else if is_longer_than(transfer, max_bytes) {
            Err(Refusal::TooLarge(max_bytes))
        } else if order.is_atomic() && order.repeats_itself() {
            Err(Refusal::RepeatsItself)
        } else if order.has_memo_on_an_end() {
            Err(Refusal::MemoOnAnEnd)
        } else if let Some(refusal) = flaw_of_version_7(order, form) {
            Err(refusal)
        } else if order.after().is_some_and(|after| *after != account.sent().hash) {
            Err(Refusal::OutOfTurn)
        } else if let Action::Claim { keys, grant } = &order.action {
            self.granted(rules, account, keys, grant).ok_or(Refusal::NotGranted)
        } else if rules.freezes(account) {
            Err(if account.standing.is_locked() { Refusal::Locked } else { Refusal::Frozen })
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
        account: &View<'_>,
        keys: &Owner,
        path: &GrantPath,
    ) -> Option<AccountKeys> {
        let claimed = rules.freezes(account).then(|| rules.accept(keys))??;
        let holder = Holder::Account(account.posting.account);
        let grant = Grant { holder, old: account.keys.fingerprint(), new: claimed.fingerprint() };
        let may_claim = rules.strength(&claimed) > 0 && self.governance.has_granted(&grant, path);
        may_claim.then_some(claimed)
    }
}

/// Why a message, an end or a dispatch is dropped whole, whatever the state.
#[inline]
fn flaw_of_version_7(order: &Order, form: Form<'_>) -> Option<Refusal> {
    let is_bad_end = |index| {
        matches!(order.action_at(index), Action::End(_))
            && (order.life.is_long() || !order.label(index).1.is_none())
    };
    match &order.action {
        Action::Message(_) if !form.is_listed() => Some(Refusal::UnsealedMessage),
        Action::Dispatch(dispatch) if !dispatch.is_within_bounds() => Some(Refusal::MessageLength),
        Action::Dispatch(_) | Action::End(_) => {
            (0..order.member_count()).any(is_bad_end).then_some(Refusal::BadEnd)
        }
        _ => None,
    }
}

#[inline]
fn is_longer_than(transfer: &Transfer, max_bytes: usize) -> bool {
    /// More than a member without keys takes with the longest details, even with all that its order adds.
    const PAYMENT_BYTES: usize = 320;
    let most = transfer.order.member_count() * PAYMENT_BYTES + transfer.signatures.0.len() + 8;
    let has_long_fields = matches!(transfer.order.action, Action::Dispatch(_) | Action::Publish(_));
    let is_surely_small =
        transfer.order.action.keys().is_none() && !has_long_fields && most <= max_bytes;
    !is_surely_small && !borsh::object_length(transfer).is_ok_and(|len| len <= max_bytes)
}
