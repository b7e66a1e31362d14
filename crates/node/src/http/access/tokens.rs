//! Turns passes into tokens, and tokens into what their bearers may see now.
//!
//! A token is a sealed note of whose keys were proved, so the node keeps nothing. Each use holds those
//! keys against the chain, so a token ends with them.

use std::sync::Arc;

use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_api::{ApiError, ErrorCode, MAX_PASS_SIGNERS, Token};
use keyturn_chain::control::{AccountStatus, Grant, Holder};
use keyturn_chain::pass::{Grounds, Outlook, Overseer, Overseers, Pass, SignedPass};
use keyturn_chain::{Account, AccountId, decode, encode};
use keyturn_crypto::{Hash, Owner};
use keyturn_ledger::State;
use keyturn_mesh::Board;
use keyturn_protocol::executor::{Applied, Shared};
use keyturn_protocol::wiring::admission::look_at;

use super::Sight;

const DAY_MS: u64 = 86_400_000;
/// A token lasts no longer than this, nor than its pass.
const TOKEN_MS: u64 = 3_600_000;
const SEAL_BYTES: usize = 32;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Bearer {
    Overseer(Overseer),
    /// With the fingerprint of the account's keys. A holder counts only while those are not frozen. A
    /// claimant counts only while they are, and while the list of grants has the root that it has shown.
    Account {
        id: AccountId,
        keys: Hash,
        grants: Option<Hash>,
    },
}

pub struct Doorkeeper {
    network: Hash,
    ledger: Shared,
    board: Arc<Board>,
    /// Each process has its own.
    seal: hmac::Key,
}

impl Doorkeeper {
    pub fn new(network: Hash, ledger: Shared, board: Arc<Board>) -> Self {
        let seal = hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>());
        Self { network, ledger, board, seal }
    }

    /// It waits for no ledger.
    pub(super) fn is_closed(&self) -> bool {
        self.board.committee.read().as_ref().is_some_and(|it| it.access().is_closed)
    }

    /// The ledger may be unloaded or old, and the mesh hears of a committee a moment after it.
    fn look<T>(&self, look: impl FnOnce(Overseers<'_>, Option<&State>) -> T) -> T {
        let (linked, ledger) = (self.board.committee.read().clone(), self.ledger.read());
        let committees = ledger.iter().map(|it| it.schedule.newest()).chain(&linked);
        let committee =
            committees.max_by_key(|it| it.number).expect("the mesh names one at its start");
        let outlook = ledger.as_ref().map(outlook);
        look(
            Overseers { committee, outlook: outlook.as_ref() },
            ledger.as_ref().map(|it| &it.state),
        )
    }

    /// What `tokens` permit now, and whether each of them still counts.
    pub(super) fn sight<'a>(
        &self,
        tokens: impl Iterator<Item = &'a str>,
    ) -> Result<(Sight, bool), ApiError> {
        let bearers = Vec::from_iter(tokens.map(|it| self.open(it)));
        let judged = self.look(|overseers, state| {
            let is_overseer =
                |it: &Bearer| matches!(it, Bearer::Overseer(it) if overseers.includes(*it));
            if !overseers.committee.access().is_closed || bearers.iter().flatten().any(is_overseer)
            {
                return Some((Sight::Everything, true));
            }
            let mut own = Vec::new();
            for bearer in bearers.iter().flatten() {
                let (state, &Bearer::Account { id, keys, grants }) = (state?, bearer) else {
                    continue;
                };
                let counts = |it: &Account| {
                    it.keys.fingerprint() == keys && grants_to_claim_by(state, it) == grants
                };
                own.extend(state.account(&id).filter(counts).map(|it| (id, it.standing.asset())));
            }
            let are_all_valid = own.len() == bearers.len();
            Some((Sight::Accounts(own), are_all_valid))
        });
        judged.ok_or_else(unloaded)
    }

    fn open(&self, token: &str) -> Option<Bearer> {
        let bytes = hex::decode(token).ok()?;
        let (note, seal) = bytes.split_last_chunk::<SEAL_BYTES>()?;
        hmac::verify(&self.seal, note, seal).ok()?;
        let (bearer, until_ms): (Bearer, u64) = decode(note).ok()?;
        (now_ms() < until_ms).then_some(bearer)
    }

    /// Checks all of a pass but whether it names this node. That verifies up to three signatures.
    pub fn token_for(&self, signed: &SignedPass) -> Result<Token, ApiError> {
        let (SignedPass { pass, proofs, .. }, now_ms) = (signed, now_ms());
        let refused = |cause: &str| Err(ErrorCode::NotPermitted.because(cause));
        if pass.until_ms <= now_ms {
            return refused("the pass has ended, or its signer's clock is behind this node's");
        } else if pass.until_ms - now_ms > Pass::MAX_DAYS * DAY_MS {
            return refused(&format!("a pass lasts at most {} days", Pass::MAX_DAYS));
        } else if proofs.0.len() > MAX_PASS_SIGNERS {
            return refused(&format!("a pass has at most {MAX_PASS_SIGNERS} signers"));
        }
        let claim = match pass.account {
            Some(id) => look_at(&self.ledger, |at| claim_to(&at.state, id, signed))?,
            None => self.look(|overseers, state| match overseers.find(proofs) {
                Some((overseer, grounds)) => Ok(Some((Ok(Bearer::Overseer(overseer)), grounds))),
                None => state.map(|_| None).ok_or_else(unloaded),
            })?,
        };
        // One answer for all of these, so that a stranger learns of no account.
        let Some((bearer, _)) = claim.filter(|(_, it)| it.verify(&self.network, pass).is_ok())
        else {
            return refused(&match pass.account {
                Some(id) => format!("{id} has no account, or the pass is not signed by its keys"),
                None => "the pass is not signed by the keys of a validator or a reader".to_owned(),
            });
        };
        let until_ms = pass.until_ms.min(now_ms + TOKEN_MS);
        let mut bytes = encode(&(bearer?, until_ms));
        bytes.extend(hmac::sign(&self.seal, &bytes).as_ref());
        Ok(Token { token: hex::encode(bytes), seconds: (until_ms - now_ms) / 1000 })
    }
}

pub fn outlook(Applied { state, .. }: &Applied) -> Outlook {
    let governance = state.governance();
    Outlook::new(state.committee(), governance.approved_seats(), governance.statuses())
}

pub fn is_frozen(state: &State, account: &Account) -> bool {
    state.governance().statuses().of(account.keys.suites()) == AccountStatus::Frozen
        || account.standing.is_locked()
}

/// The root of the grants in force, if `account` is frozen.
fn grants_to_claim_by(state: &State, account: &Account) -> Option<Hash> {
    is_frozen(state, account).then(|| state.governance().grants().root)
}

/// What a pass gets for the account `id` if the signatures of the grounds are right. Any one holder of a
/// joint account will do, since each must see what it is asked to sign.
fn claim_to<'a>(
    state: &State,
    id: AccountId,
    SignedPass { proofs, grant, .. }: &'a SignedPass,
) -> Option<(Result<Bearer, ApiError>, Grounds<'a>)> {
    let account = state.account(&id)?;
    let (keys, is_frozen) = (account.keys.fingerprint(), is_frozen(state, &account));
    let bearer = Bearer::Account { id, keys, grants: grants_to_claim_by(state, &account) };
    let by_a_holder = |owner: &Owner| owner.holders().iter().find_map(|it| proofs.of(it));
    let is_granted = |(new, path): &&(Owner, _)| {
        let granted = Grant { holder: Holder::Account(id), old: keys, new: new.fingerprint() };
        is_frozen && state.governance().has_granted(&granted, path)
    };
    match grant.as_ref().filter(is_granted) {
        Some((new, _)) => Some((Ok(bearer), by_a_holder(new)?)),
        None if is_frozen => Some((Err(ApiError::of_frozen(keys)), by_a_holder(&account.keys)?)),
        None => Some((Ok(bearer), by_a_holder(&account.keys)?)),
    }
}

fn unloaded() -> ApiError {
    ErrorCode::CatchingUp.because("catching up: the ledger is not loaded yet")
}

fn now_ms() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
