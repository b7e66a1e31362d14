//! Makes a draft of what has not been paid yet. It needs no key.

use keyturn_api::Encoded;
use keyturn_chain::control::{GrantPath, Grants, Holder};
use keyturn_chain::{Account, AccountId, Order, Reference};
use keyturn_client::{History, Light, Search};
use keyturn_crypto::Owner;

use super::document::{Claim, Document, Form, Line, Rekey};
use super::holders::Approvals;
use super::submit::require_fit;
use crate::{Error, Forecast, Notify, Payroll, Purpose, Result, is_frozen, may_be_frozen};

/// How long the holders of a joint account have to sign, unless the draft says otherwise.
const JOINT_HOURS: u32 = 24;

/// What a draft is to order.
pub struct Request<'a> {
    pub sender: AccountId,
    pub search: &'a Search,
    pub payroll: &'a Payroll,
    pub purpose: Purpose,
    /// A change of keys, in place of payments.
    pub new_keys: Option<NewKeys>,
    pub valid_hours: Option<u32>,
}

pub struct NewKeys {
    pub keys: Owner,
    /// The list from which a frozen account claims them.
    pub grants: Option<Grants>,
    /// The drafter's word on the new holders, where the statement cannot show the former ones.
    pub never_held: bool,
}

pub struct Drafted {
    pub document: Document,
    /// How many rows it leaves out, since they have had their outcome.
    pub earlier: usize,
    /// Whether its signers must ask nodes, since the proof of the account is too long for a draft.
    pub needs_nodes: bool,
}

impl Request<'_> {
    pub async fn draft(&self, light: &Light, notify: Notify<'_>) -> Result<Drafted> {
        let Self { sender, payroll, search, purpose, .. } = *self;
        let is_named = purpose != Purpose::SignNew;
        let forecast = Forecast::ask(light, payroll, sender, search, purpose, notify).await?;
        if let Some(obstacle) = forecast.obstacle(payroll) {
            return Err(obstacle);
        }
        let (earlier, account) = (forecast.ended(), &forecast.account);
        let open = (0..payroll.rows.len()).filter(|&place| forecast.fates[place].is_open());
        let line = |place: usize| Line::of(&payroll.rows[place], &payroll.payments[place]);
        let mut payments = open.map(line).collect::<Result<Vec<_>>>()?;
        let (mut keys, mut rekey, mut claim) = (account.keys.clone(), None, None);
        if let Some(new) = self.new_keys(light, account).await? {
            let reference = Reference(rand::random());
            match self.grant(account, &new)? {
                Some(grant) => (keys, claim) = (new, Some(Claim { reference, grant })),
                None => rekey = Some(Rekey { reference, keys: new, proofs: Approvals::default() }),
            }
        }
        let (long_blocks, frozen) =
            (self.long_blocks(light, &keys), light.frozen_record(sender).await?);
        let (unpaid_through, last_valid) = match long_blocks {
            Some(blocks) => (forecast.height, forecast.height + blocks),
            None => (forecast.through, light.last_valid(forecast.through)),
        };
        if let ([only], false, Some(_)) = (&mut payments[..], is_named, long_blocks) {
            only.reference = History::fresh_reference(frozen).to_string();
        }
        let needs_check = !payments.is_empty();
        let proof = if needs_check { light.proved_state(sender).await? } else { None };
        let needs_nodes = needs_check && proof.is_none();
        let document = Document {
            format: match &payments[..] {
                _ if payroll.is_atomic() => Form::Atomic,
                [Line { act: Some(_), .. }] => Form::Act,
                _ => Form::Version5,
            },
            last_valid,
            payments,
            rekey,
            claim,
            proof: proof.map(Encoded),
            ..Document::empty(light, sender, keys, unpaid_through)
        };
        Ok(Drafted { document, earlier, needs_nodes })
    }

    /// The new keys, if `account` can get them.
    async fn new_keys(&self, light: &Light, account: &Account) -> Result<Option<Owner>> {
        let Some(NewKeys { keys, grants, never_held }) = &self.new_keys else { return Ok(None) };
        require_fit(light, account, keys, grants.is_some()).await?;
        let strength = |owner: &Owner| owner.strength_without(&light.retired());
        if strength(keys) < strength(&account.keys) {
            let cause = "an account is as strong as its weakest holder, and may not get weaker";
            return Err(Error::Rejected(cause.into()));
        }
        light.require_no_former_holder(account, keys, *never_held).await?;
        match grants {
            None if is_frozen(light, account).await? => {
                let remedy = "`account replace --new-keys` starts its recovery";
                Err(Error::Frozen(format!("the account is frozen; {remedy}")))
            }
            Some(_) if !may_be_frozen(light, account).await? => {
                Err(Error::Refused("the account is not frozen, so it needs no grant".into()))
            }
            _ => Ok(Some(keys.clone())),
        }
    }

    /// The path of the grant of `keys` to `account`, if a list is given.
    fn grant(&self, account: &Account, keys: &Owner) -> Result<Option<Encoded<GrantPath>>> {
        let Some(NewKeys { grants: Some(grants), .. }) = &self.new_keys else { return Ok(None) };
        let holder = Holder::Account(account.posting.account);
        let grant = grants.iter().find(|grant| grant.holder == holder);
        let grant =
            grant.ok_or_else(|| Error::BadInput(format!("the list grants {holder} nothing")))?;
        if (grant.old, grant.new) != (account.keys.fingerprint(), keys.fingerprint()) {
            return Err(Error::bad_input("the list's row for this account names other keys"));
        }
        Ok(Some(Encoded(grants.path_of(grant).expect("it is from this list"))))
    }

    /// For how many blocks the orders are valid, if they are long.
    fn long_blocks(&self, light: &Light, owner: &Owner) -> Option<u64> {
        let is_long = owner.sole().is_none() || self.purpose == Purpose::SignNew;
        let hours = self.valid_hours.or(is_long.then_some(JOINT_HOURS))?;
        let blocks = (f64::from(hours) * 3600.0 / light.block_time().as_secs_f64()) as u64;
        Some(blocks.min(longest_life(light)))
    }
}

/// In blocks. One window is left, so that a node that lags a little accepts the orders too.
pub(super) fn longest_life(light: &Light) -> u64 {
    (Order::LONG_WINDOWS - 1) * light.genesis().window_blocks
}
