//! A running network, and a plain HTTP client for it.

use std::time::{Duration, Instant};

use keyturn::localnet::{Init, Owned};
use keyturn::operator::Terms;
use keyturn::test_accounts::TestAccounts;
use keyturn_api::{ApiError, Progress, Receipts, paths};
use keyturn_chain::control::{Author, Change, Control};
use keyturn_chain::{
    Action, Amount, Genesis, Height, Order, Receipt, Reference, Schedule, Transfer, ValidatorId,
    encode,
};
use keyturn_client::{Frames, Node};
use keyturn_crypto::{ProtocolVersion, Suite};
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};
use tokio::sync::OnceCell;

use crate::programs::{BINARY, stopped_network};
use crate::scratch::Scratch;

pub const BALANCE: u64 = 1_000_000;
pub const ACCOUNTS: u64 = 20;
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Net {
    pub localnet: Owned,
    pub genesis: Genesis,
    pub accounts: TestAccounts,
    pub http: Client,
    description: OnceCell<Value>,
    _dir: Scratch,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub body: Value,
}

pub fn settings(validators: usize) -> Init {
    Init {
        validators: Some(validators),
        block_ms: Some(100),
        epoch_blocks: Some(10),
        accounts: Some(ACCOUNTS),
        balance: Some(Amount(BALANCE)),
        ..Init::default()
    }
}

/// One validator, on the last protocol version that forgets references. Release 0.4.1 runs it until
/// [`Net::upgrade`].
pub fn version_4() -> Init {
    Init { protocol_version: Some(ProtocolVersion::V4), ..settings(1) }
}

pub fn height_of(answer: &Value) -> Height {
    Height(answer["height"].as_u64().unwrap())
}

pub fn hex_of(transfer: &Transfer) -> String {
    hex::encode(encode(transfer))
}

/// Polls `look` until it gives something.
pub async fn until<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(25)).await;
    }
}

/// Reads a binary answer to its end, and returns the receipts in the order of `sent`.
pub async fn receipts(frames: Frames<Progress>, sent: &[Transfer]) -> Vec<Receipt> {
    results(frames, sent).await.into_iter().map(|result| result.expect("refused")).collect()
}

/// The same for an answer in which some transfers may fail.
async fn results(
    mut frames: Frames<Progress>,
    sent: &[Transfer],
) -> Vec<Result<Receipt, ApiError>> {
    let mut results = vec![None; sent.len()];
    let mut note = |at: u32, result| {
        assert!(results[at as usize].replace(result).is_none(), "two results for {at}");
    };
    while let Some(progress) = frames.next().await.unwrap() {
        match progress {
            Progress::Failed(errors) => errors.into_iter().for_each(|(at, why)| note(at, Err(why))),
            Progress::Committed(block) => {
                let Receipts { header, contents, inclusions } = *block;
                for (at, inclusion) in inclusions {
                    let receipt = inclusion.receipt(&sent[at as usize], &header, &contents);
                    receipt.check_inclusion().unwrap();
                    note(at, Ok(receipt));
                }
            }
            Progress::Logged(_) => panic!("the node has no receipt: {progress:?}"),
        }
    }
    results.into_iter().map(|result| result.expect("a result for each")).collect()
}

impl Net {
    pub fn stopped(init: &Init) -> Self {
        let dir = Scratch::new();
        let localnet = stopped_network(dir.path(), init, false);
        Self {
            genesis: localnet.genesis().unwrap(),
            accounts: TestAccounts::read(dir.path()).unwrap(),
            localnet: Owned(localnet),
            http: Client::builder().no_proxy().timeout(PATIENCE).build().unwrap(),
            description: OnceCell::new(),
            _dir: dir,
        }
    }

    pub async fn up(init: &Init) -> Self {
        let net = Self::stopped(init);
        net.localnet.up().await.unwrap();
        net
    }

    /// Raises the version to 6, and has this build take over.
    pub async fn upgrade(&mut self) {
        let raise = Change::Version(ProtocolVersion::OLDEST_LIVE);
        self.reach(0, self.localnet.enact(raise, Terms::default()).await.unwrap() + 3).await;
        self.localnet.0.restart_with(BINARY).await.unwrap();
        // Neither the release's connections nor its description of the API hold any more.
        self.http = Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
        self.description = OnceCell::new();
    }

    pub fn node(&self, index: usize) -> Node {
        self.localnet.node(index).unwrap()
    }

    pub fn url(&self, index: usize, path: &str) -> String {
        format!("{}{path}", self.localnet.network.validators[index].api)
    }

    pub async fn height(&self, index: usize) -> Height {
        self.node(index).status().await.unwrap().height
    }

    pub async fn reach(&self, index: usize, height: Height) {
        self.localnet.await_height(index, height).await.unwrap();
    }

    /// The schedule that genesis and node 0's handovers prove.
    pub async fn schedule(&self) -> Schedule {
        let mut schedule = Schedule::new(&self.genesis).unwrap();
        for handover in self.node(0).handovers(0).await.unwrap().0 {
            schedule.hand_over(&handover).unwrap();
        }
        schedule
    }

    /// An order that is valid for the rest of any test that keeps the default window.
    pub fn order(&self, from: u64, to: u64, amount: u64, reference: u128) -> Order {
        Order::new(
            self.accounts.id(from),
            Reference(reference.to_be_bytes()),
            Height(self.genesis.window_blocks),
            Action::Pay { receiver: self.accounts.id(to), amount: Amount(amount) },
        )
    }

    pub fn sign(&self, account: u64, order: Order) -> Transfer {
        order.sign(&self.genesis.hash(), &self.accounts.signer(account))
    }

    pub fn pay(&self, from: u64, to: u64, amount: u64, reference: u128) -> Transfer {
        self.sign(from, self.order(from, to, amount, reference))
    }

    pub async fn settle(&self, index: usize, transfers: &[Transfer]) -> Vec<Receipt> {
        let frames = self.node(index).submit(&transfers.iter().collect::<Vec<_>>()).await;
        receipts(frames.unwrap(), transfers).await
    }

    /// Sends all at once, though they may be more than a block holds, and again while the node is busy.
    pub async fn settle_many(&self, index: usize, transfers: &[Transfer]) {
        use keyturn_api::ErrorCode::Busy;
        let is_taken = async |request: &[Transfer]| {
            let frames = self.node(index).submit(&Vec::from_iter(request)).await;
            let frames = frames.inspect_err(|error| assert_eq!(error.api_code(), Some(Busy)));
            let (mut frames, mut is_whole) = (frames.ok()?, true);
            while let Some(progress) = frames.next().await.unwrap() {
                if let Progress::Failed(errors) = progress {
                    errors.iter().for_each(|(_, error)| assert_eq!(error.code, Busy));
                    is_whole = false;
                }
            }
            is_whole.then_some(())
        };
        let settle = async |request| until("room", async || is_taken(request).await).await;
        let requests = transfers.chunks(keyturn_api::limits::MAX_TRANSFERS);
        futures_util::future::join_all(requests.map(settle)).await;
    }

    pub async fn balance(&self, index: usize, account: u64) -> u64 {
        self.node(index).account(self.accounts.id(account)).await.unwrap().balance.0
    }

    pub async fn metrics(&self, index: usize) -> String {
        self.http.get(self.url(index, paths::METRICS)).send().await.unwrap().text().await.unwrap()
    }

    pub async fn metric(&self, index: usize, name: &str) -> f64 {
        let text = self.metrics(index).await;
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no metric {name}")).parse().unwrap()
    }

    pub async fn get(&self, index: usize, path: &str) -> Reply {
        self.call(self.http.get(self.url(index, path))).await
    }

    pub async fn post(&self, index: usize, path: &str, body: Value) -> Reply {
        self.call(self.http.post(self.url(index, path)).json(&body)).await
    }

    pub async fn submit(&self, index: usize, transfer: &Transfer) -> Reply {
        self.post(index, paths::TRANSFERS, json!({ "transfer": hex_of(transfer) })).await
    }

    /// Validator 0, before its first control message.
    pub fn author(&self) -> Author {
        let keyring = self.localnet.home(0).keys().unwrap().keyring().unwrap();
        Author {
            network: self.genesis.hash(),
            validator: ValidatorId(0),
            sequence: 0,
            suite: Suite::CLASSICAL,
            signer: keyring.signer(&self.genesis.validators[0].keys).unwrap(),
        }
    }

    pub async fn control(&self, control: &Control) -> Reply {
        self.post(0, paths::CONTROLS, json!({ "control": hex::encode(encode(control)) })).await
    }

    /// Sends a request whose answer is JSON, and checks that against the description.
    pub async fn call(&self, request: RequestBuilder) -> Reply {
        let (http, request) = request.build_split();
        let request = request.unwrap();
        let (method, url) = (request.method().as_str().to_lowercase(), request.url().clone());
        let response = http.execute(request).await.unwrap();
        assert_eq!(response.headers()["content-type"], "application/json", "{url}");
        let (status, body) = (response.status().as_u16(), response.json().await.unwrap());
        let schema = match status {
            200 => self.schema(&method, url.path(), "application/json").await,
            _ => json!({ "$ref": "#/components/schemas/ErrorBody" }),
        };
        self.validate(schema, &body).await;
        Reply { status, body }
    }

    pub async fn description(&self) -> &Value {
        let fetch = async || self.http.get(self.url(0, paths::OPENAPI)).send().await?.json().await;
        self.description.get_or_try_init(fetch).await.unwrap()
    }

    pub async fn schema(&self, method: &str, path: &str, media_type: &str) -> Value {
        let routes = self.description().await["paths"].as_object().unwrap();
        let (_, route) =
            routes.iter().find(|(route, _)| fits(route, path)).expect("a described path");
        route[method]["responses"]["200"]["content"][media_type]["schema"].clone()
    }

    pub async fn validate(&self, mut schema: Value, body: &Value) {
        assert!(schema.is_object(), "the description has no schema for {body}");
        schema["components"] = self.description().await["components"].clone();
        let validator = jsonschema::validator_for(&schema).unwrap();
        validator.validate(body).unwrap_or_else(|error| panic!("{error}"));
    }
}

/// Whether `path` is `route` with its parameters filled in.
pub fn fits(route: &str, path: &str) -> bool {
    let (route, path): (Vec<_>, Vec<_>) = (route.split('/').collect(), path.split('/').collect());
    route.len() == path.len() && route.iter().zip(path).all(|(a, b)| a.starts_with('{') || *a == b)
}

impl Reply {
    #[track_caller]
    pub fn ok(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.body
    }

    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str) {
        let found = (self.status, self.body["error"]["code"].as_str());
        assert_eq!(found, (status, Some(code)), "{}", self.body);
    }
}
