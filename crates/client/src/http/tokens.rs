//! Gets and renews one node's tokens, once that node has asked for one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use keyturn_api::{ErrorCode, Status, Token, TokenRequest, paths};
use keyturn_chain::AccountId;
use keyturn_crypto::Hash;
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder};
use tokio::time::Instant;

use super::{Node, NodeName};
use crate::light::off_thread;
use crate::{Error, Passes, Passholder, Result};

/// How long a client's own pass lasts. It is renewed after half of that, so clocks may differ by minutes.
const PASS_TIME: Duration = Duration::from_secs(15 * 60);
/// A failure answers all who ask within this time.
const FAILURE_TIME: Duration = Duration::from_millis(250);
/// Nothing waits for a token that is fetched ahead, so it is not tried again any sooner.
const AHEAD_PAUSE: Duration = Duration::from_secs(10);

pub(super) struct Tokens {
    pub passes: Passes,
    /// The genesis hash. Without it, the node's word will do, since a pass serves at no other.
    network: Option<Hash>,
    slots: Mutex<HashMap<Option<AccountId>, Arc<Slot>>>,
}

#[derive(Default)]
struct Slot {
    /// Held during a fetch, so that a crowd of requests makes one.
    turn: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// With the time at which it ends.
    token: Option<(String, Instant)>,
    failure: Option<(Error, Instant)>,
    fetch_ahead_at: Option<Instant>,
}

impl Tokens {
    pub fn new(passes: Passes, network: Option<Hash>) -> Self {
        Self { passes, network, slots: Mutex::default() }
    }

    fn slots_for(&self, about: &[AccountId], may_guess: bool) -> Vec<(Passholder, Arc<Slot>)> {
        let (holders, mut slots) = (self.passes.for_request(about, may_guess), self.slots.lock());
        let with_slot = |it: Passholder| {
            let slot = slots.entry(it.account).or_default().clone();
            (it, slot)
        };
        holders.into_iter().map(with_slot).collect()
    }

    /// An open network costs no more than this.
    pub fn may_be_needed(&self) -> bool {
        self.passes.is_closed() || !self.slots.lock().is_empty()
    }
}

impl Slot {
    fn token(&self) -> Option<String> {
        let token = self.state.lock().token.clone();
        token.filter(|(_, ends)| Instant::now() < *ends).map(|(token, _)| token)
    }
}

impl Node {
    /// The tokens that it has for a request about these accounts. Those that are due are fetched ahead, and
    /// if the request `sends_orders` also those that it lacks, since a later one may be a repeat.
    pub(super) async fn tokens_at_hand(
        &self,
        about: &[AccountId],
        sends_orders: bool,
    ) -> Vec<String> {
        if !self.0.tokens.may_be_needed() {
            return Vec::new();
        }
        let slots = self.0.tokens.slots_for(about, !sends_orders);
        let has_any = slots.iter().any(|(_, slot)| slot.token().is_some());
        let mut tokens = Vec::new();
        for (holder, slot) in slots {
            let is_untried = slot.state.lock().failure.is_none();
            match slot.token() {
                // With only some, the node would leave out in silence what concerns the others.
                None if has_any && is_untried && !sends_orders => {
                    tokens.extend(self.token(holder, slot, Vec::new()).await);
                }
                None if !sends_orders => {}
                token => {
                    self.fetch_ahead(holder, slot, &token);
                    tokens.extend(token);
                }
            }
        }
        tokens
    }

    fn fetch_ahead(&self, holder: Passholder, slot: Arc<Slot>, old: &Option<String>) {
        let (now, mut state) = (Instant::now(), slot.state.lock());
        if state.fetch_ahead_at.is_none_or(|due| due <= now) {
            state.fetch_ahead_at = Some(now + AHEAD_PAUSE);
            tokio::spawn(self.token(holder, slot.clone(), Vec::from_iter(old.clone())));
        }
    }

    /// Tokens in place of those that the node has `refused`. It is empty if nobody has a pass to give.
    pub(super) async fn new_tokens(
        &self,
        about: &[AccountId],
        refused: &[String],
    ) -> Result<Vec<String>> {
        let fetch = |(holder, slot): (_, Arc<Slot>)| {
            slot.state.lock().token.take_if(|(token, _)| refused.contains(token));
            self.token(holder, slot, Vec::new())
        };
        let fetched = join_all(self.0.tokens.slots_for(about, true).into_iter().map(fetch)).await;
        let tokens = Vec::from_iter(fetched.iter().flatten().cloned());
        let passes = &self.0.tokens.passes;
        let is_guess =
            !(passes.has(None) || about.is_empty() || about.iter().any(|it| passes.has(Some(*it))));
        match fetched.into_iter().find_map(Result::err) {
            Some(Error::Api { error, .. }) if is_guess && error.code == ErrorCode::NotPermitted => {
                Ok(tokens)
            }
            Some(error) if tokens.is_empty() || error.is_transient() => Err(error),
            _ => Ok(tokens),
        }
    }

    /// For a route that shows more with a validator's or a reader's token, and asks for none.
    pub(crate) async fn gets_overseers_token(&self) -> bool {
        let slots = self.0.tokens.slots_for(&[], false);
        let Some((_, slot)) = slots.iter().find(|(it, _)| it.account.is_none()) else {
            return false;
        };
        self.new_tokens(&[], slot.token().as_slice()).await.is_ok_and(|it| !it.is_empty())
    }

    /// The holder's token, which is fetched unless it has one that is not among the `old`.
    fn token(
        &self,
        holder: Passholder,
        slot: Arc<Slot>,
        old: Vec<String>,
    ) -> BoxFuture<'static, Result<String>> {
        let node = self.clone();
        let fetch = async move {
            let _turn = slot.turn.lock().await;
            if let Some(token) = slot.token().filter(|it| !old.contains(it)) {
                return Ok(token);
            }
            let failure = slot.state.lock().failure.clone();
            if let Some((error, _)) = failure.filter(|(_, at)| at.elapsed() < FAILURE_TIME) {
                return Err(error);
            }
            let (asked, fetched) = (Instant::now(), node.fetch_token(&holder).await);
            let state = &mut *slot.state.lock();
            state.failure = fetched.as_ref().err().map(|it| (it.clone(), Instant::now()));
            let Token { token, seconds } = fetched?;
            let lasts = Duration::from_secs(seconds).min(8 * PASS_TIME);
            state.token = Some((token.clone(), asked + lasts));
            state.fetch_ahead_at = Some(asked + (lasts / 2).max(AHEAD_PAUSE));
            if !node.0.tokens.passes.has(holder.account) {
                node.0.tokens.passes.insert(holder);
            }
            Ok(token)
        };
        fetch.boxed()
    }

    /// A token of `holder` for this node, for a caller that sends its own requests.
    pub async fn fetch_token(&self, holder: &Passholder) -> Result<Token> {
        if !self.0.name.is_private() {
            return Err(Error::PassInTheClear(self.url().to_owned()));
        }
        let network = match self.0.tokens.network {
            Some(network) => network,
            None => {
                let status = self.exchange(Method::GET, paths::STATUS, &|it| it, &[]).await?;
                self.json::<Status>(self.accepted(Method::GET, status).await?).await?.network
            }
        };
        let is_denial = |error: &Error| error.api_code() == Some(ErrorCode::NotPermitted);
        let pass = self.pass_of(holder, network).await?;
        let refusal = match self.token_for(&pass).await {
            Err(refusal) if is_denial(&refusal) => refusal,
            answer => return answer,
        };
        let own = holder.clone();
        for other in off_thread(move || own.alternatives(&pass)).await {
            // Old keys that cannot sign must not stop the search for those that count.
            let Ok(pass) = self.pass_of(&other, network).await else { continue };
            match self.token_for(&pass).await {
                Err(refusal) if is_denial(&refusal) => {}
                answer => return answer.inspect(|_| holder.settle_on(&other)),
            }
        }
        Err(refusal)
    }

    async fn pass_of(&self, holder: &Passholder, network: Hash) -> Result<TokenRequest> {
        let (holder, nodes) = (holder.clone(), vec![self.url().to_owned()]);
        let until = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + PASS_TIME).as_millis();
        off_thread(move || holder.sign(&network, nodes, until as u64)).await
    }

    async fn token_for(&self, pass: &TokenRequest) -> Result<Token> {
        // Any other server could take a pass from a file to the nodes that it names.
        let own = &self.0.name;
        let is_own = |it: NodeName| {
            it == *own || (it.is_loopback() && own.is_loopback() && it.port() == own.port())
        };
        if !pass.pass.0.pass.nodes.iter().filter_map(|it| it.parse().ok()).any(is_own) {
            let cause = "the pass does not name this node, and so was not sent to it";
            return Err(self.lacks(ErrorCode::NotPermitted, cause));
        }
        let fill = |request: RequestBuilder| request.json(pass);
        let response = self.exchange(Method::POST, paths::TOKENS, &fill, &[]).await?;
        self.sendable(self.json(self.accepted(Method::POST, response).await?).await?)
    }

    fn sendable(&self, token: Token) -> Result<Token> {
        const MOST_LETTERS: usize = 1000;
        let Token { token: text, .. } = &token;
        let fits = text.len() <= MOST_LETTERS && text.bytes().all(|it| it.is_ascii_alphanumeric());
        fits.then_some(token).ok_or_else(|| self.bad_answer("its token fits no header"))
    }
}

/// The account that a route is about.
pub(super) fn account_in(path: &str) -> Option<AccountId> {
    let (before, _) = paths::ACCOUNT.split_once('{')?;
    path.strip_prefix(before)?.split('/').next()?.parse().ok()
}
