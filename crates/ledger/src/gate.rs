//! The gate: every check of a transfer against the state before its block, except of its signatures.

use keyturn_chain::control::{Grant, GrantPath, Holder};
use keyturn_chain::{Action, LogKey, Order, Place, Transfer};
use keyturn_crypto::{Owner, ProtocolVersion, Rule, SignatureError};

use crate::accounts::{AccountKeys, KeysView, View};
use crate::clear::Cleared;
use crate::parallel::{self, ITEMS_A_JOB};
use crate::rules::Rules;
use crate::settle::Form;
use crate::{Admissibility, Refusal, State};

/// The gate takes so little time for a member that fewer are not worth waking another core.
const SHARED_FROM: usize = 4 * ITEMS_A_JOB;

/// An account, and the keys that must have signed its transfer in some state.
#[derive(Debug, Clone)]
pub(crate) struct Sender<K = AccountKeys> {
    pub number: u32,
    pub keys: K,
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
pub(crate) struct Gated<K = AccountKeys> {
    /// That of its sender's account, if there is one.
    pub number: Option<u32>,
    /// Its sender, unless all of it is dropped whatever its signatures are.
    pub sender: Result<Sender<K>, Admissibility>,
    /// Those members that are dropped by themselves, by their places in the transfer, in order.
    members: Vec<(u32, Admissibility)>,
}

/// A transfer for the gate, and how an earlier state has cleared it, if one has.
pub(crate) type Offer<'a> = (&'a Transfer, Option<&'a Cleared>);

impl<K> Gated<K> {
    /// The places of the members that are dropped by themselves.
    #[inline]
    pub fn dropped_places(&self) -> impl Iterator<Item = u32> {
        self.members.iter().map(|(place, _)| *place)
    }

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
    pub(crate) fn gate<'a>(&self, transfers: impl Iterator<Item = &'a Transfer>) -> Vec<Gated> {
        self.gate_offers(&Vec::from_iter(transfers.map(|transfer| (transfer, None))))
    }

    pub(crate) fn gate_offers(&self, offers: &[Offer<'_>]) -> Vec<Gated> {
        let members: usize = offers.iter().map(|(it, _)| it.order.member_count()).sum();
        let job_len = (SHARED_FROM * offers.len()).div_ceil(members.max(1));
        parallel::flat_map(offers, job_len, |some| {
            self.gate_some(Form::Signed, some, |keys| keys.to_keys())
        })
    }

    /// It does all on this thread. Of each sender's keys, the result has what `keep` gives.
    pub(crate) fn gate_some<K>(
        &self,
        form: Form<'_>,
        offers: &[Offer<'_>],
        keep: impl Fn(KeysView<'_>) -> K,
    ) -> Vec<Gated<K>> {
        let rules = Rules::of(self);
        // A body lists the members of a bulk one by one.
        let runs = Vec::from_iter(offers.chunk_by(|a, b| a.0.order.sender == b.0.order.sender));
        let numbers = self.accounts.numbers(runs.iter().map(|run| &run[0].0.order.sender));
        let mut repeats = self.repeats(runs.iter().copied().zip(&numbers)).into_iter().peekable();
        let mut all = Vec::with_capacity(offers.len());
        for (run, number) in runs.into_iter().zip(numbers) {
            let Some(number) = number else {
                let unknown = || Err(Admissibility::Refused(Refusal::UnknownSender));
                all.extend(run.iter().map(|_| Gated {
                    number,
                    sender: unknown(),
                    members: vec![],
                }));
                continue;
            };
            let account = self.accounts.record(number);
            let log_room = rules.log_room(&account);
            for (transfer, _) in run {
                let (order, position) = (&transfer.order, all.len() as u32);
                let claimed = self.signer((&rules, form), transfer, &account);
                let mut dropped = Vec::new();
                for (at, (_, created)) in (0..).zip(order.names()) {
                    if let Some((_, place)) = repeats.next_if(|it| it.0 == (position, at)) {
                        dropped.push((at, Admissibility::Repeat(place)));
                    } else if claimed.is_ok() {
                        let sender = (&account.standing, log_room);
                        let checked = rules.check_member((order, at as usize), created, sender);
                        dropped.extend(checked.err().map(|it| (at, Admissibility::Refused(it))));
                    }
                }
                let sender = claimed.map(|claimed| {
                    let keys = keep(claimed.as_ref().map_or(account.keys, AccountKeys::view));
                    Sender { number, keys, log_room }
                });
                let sender = sender.map_err(Admissibility::Refused);
                let mut gated = Gated { number: Some(number), sender, members: Vec::new() };
                gated.drop_members(dropped, order);
                all.push(gated);
            }
        }
        all
    }

    /// As [`Self::gate`], but it looks at no reference, and drops no member by itself.
    pub(crate) fn gate_by_keys<'a>(
        &self,
        transfers: impl Iterator<Item = &'a Transfer>,
    ) -> Vec<Gated> {
        let (rules, transfers) = (Rules::of(self), Vec::from_iter(transfers));
        let numbers = self.accounts.numbers(transfers.iter().map(|it| &it.order.sender));
        let sender = |transfer, number| {
            let account = self.accounts.record(number);
            let claimed = self.signer((&rules, Form::Signed), transfer, &account)?;
            let keys = claimed.unwrap_or_else(|| account.keys.to_keys());
            Ok(Sender { number, keys, log_room: rules.log_room(&account) })
        };
        let gate = |(transfer, number): (_, Option<u32>)| {
            let sender = number.ok_or(Refusal::UnknownSender).and_then(|it| sender(transfer, it));
            Gated { number, sender: sender.map_err(Admissibility::Refused), members: Vec::new() }
        };
        transfers.into_iter().zip(numbers).map(gate).collect()
    }

    /// The members whose references are held, each by the position of its transfer and its place there.
    /// The transfers come in `runs`, with the number of their sender.
    fn repeats<'a>(
        &self,
        runs: impl Iterator<Item = (&'a [Offer<'a>], &'a Option<u32>)>,
    ) -> Vec<((u32, u32), Place)> {
        let each = runs.flat_map(|(run, number)| run.iter().map(move |offer| (offer, number)));
        let mut open = Vec::with_capacity(ITEMS_A_JOB);
        for (position, ((transfer, before), number)) in (0..).zip(each) {
            let Some(sender) = *number else { continue };
            let whole = before.filter(|it| it.sender == sender && it.dropped.is_empty());
            let free_at = whole.map(|it| it.stamp);
            for (at, reference) in (0..).zip(transfer.order.references()) {
                let held = LogKey { sender, reference };
                if self.references.may_hold(&held, free_at) {
                    open.push(((position, at), held));
                }
            }
        }
        self.references.find_each(&open)
    }

    /// The keys that must have signed a transfer of `account`, if they are not its own.
    #[inline]
    fn signer(
        &self,
        (rules, form): (&Rules<'_>, Form<'_>),
        transfer: &Transfer,
        account: &View<'_>,
    ) -> Result<Option<AccountKeys>, Refusal> {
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
            self.granted(rules, account, keys, grant).map(Some).ok_or(Refusal::NotGranted)
        } else if rules.freezes(account) {
            Err(if account.standing.is_locked() { Refusal::Locked } else { Refusal::Frozen })
        } else if !suite.usable_in(rules.version) {
            // Only genesis can hold such keys, and only some binaries could check them.
            Err(Refusal::Signature(SignatureError::NoKeys))
        } else {
            Ok(None)
        }?;
        // A verdict on signatures holds in every version, so their form is checked here.
        let suite = keys.as_ref().map_or(suite, AccountKeys::suite);
        if !rules.has(Rule::SignedDigests) && transfer.signatures.are_on_digest(suite) {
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
