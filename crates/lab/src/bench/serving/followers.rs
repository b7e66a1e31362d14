//! Clients that follow accounts. Each lag counts from when another validator showed the block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use keyturn::failure::Result;
use keyturn_api::{CommitQuery, ErrorCode, FollowQuery, StatementQuery};
use keyturn_chain::{AccountId, Height, StatementPage};
use keyturn_client::Node;
use keyturn_crypto::Hash;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{Served, Waits};

/// The followers begin one after another within this time. Twice that is not measured.
const RAMP: Duration = Duration::from_secs(3);
/// A follower that is not told by this long after the phase has failed.
const PATIENCE: Duration = Duration::from_secs(2);

/// When the other validator showed a block, its hash, and the accounts that it touched.
type Blocks = BTreeMap<Height, (Instant, Hash, Vec<AccountId>)>;

#[derive(Default)]
struct Record {
    blocks: Mutex<Blocks>,
    /// When each account's follower had the entries of each height.
    told: Mutex<BTreeMap<(AccountId, Height), Instant>>,
    /// The headers that the pages led to.
    anchors: Mutex<Vec<(Height, Hash)>>,
}

pub struct Followers {
    record: Arc<Record>,
    accounts: Vec<AccountId>,
    since: Instant,
    tasks: JoinSet<Result<()>>,
}

pub async fn start(served: &Served, witness: Node, count: u64) -> Result<Followers> {
    let (record, block_time) = (Arc::<Record>::default(), served.light.block_time());
    let mut accounts = Vec::from_iter((0..count).map(|number| served.accounts.id(number)));
    accounts.sort();
    let follower = |(&account, node)| {
        let (witness, record) = (witness.clone(), record.clone());
        async move {
            sleep(RAMP.mul_f64(rand::random())).await;
            let now = witness.account(account).await?;
            let (next, hash) = (now.height.next(), now.proof.0.account.posting.entries_hash);
            Follower { node, account, next, hash, record }.run(block_time).await
        }
    };
    let mut tasks = JoinSet::from_iter(accounts.iter().zip(served.clients(count)?).map(follower));
    tasks.spawn(watch(witness, record.clone()));
    sleep(2 * RAMP).await;
    Ok(Followers { record, accounts, since: Instant::now(), tasks })
}

async fn watch(witness: Node, record: Arc<Record>) -> Result<()> {
    let from = Some(witness.status().await?.height);
    let query = |bodies| CommitQuery { from, certificates: Some(false), transfers: Some(bodies) };
    let (mut headers, mut bodies) =
        (witness.commits(&query(false)).await?, witness.commits(&query(true)).await?);
    while let Some(commit) = headers.next().await? {
        let shown = Instant::now();
        let postings = bodies.next().await?.and_then(|it| it.body).unwrap_or_default().postings;
        let touched = postings.iter().map(|posting| posting.account).collect();
        record.blocks.lock().insert(commit.header.height, (shown, commit.header.hash(), touched));
    }
    Ok(())
}

impl Followers {
    /// The lag for each block and each followed account that it touched.
    pub async fn finish(mut self) -> Result<Waits> {
        let measured = self.since..Instant::now();
        sleep(PATIENCE).await;
        while let Some(ended) = self.tasks.try_join_next() {
            ended??;
        }
        self.tasks.shutdown().await;
        let (blocks, told) = (self.record.blocks.lock(), self.record.told.lock());
        for (height, hash) in self.record.anchors.lock().iter() {
            ensure!(blocks.get(height).is_none_or(|it| it.1 == *hash), "a page's header is wrong");
        }
        let mut lags = Vec::new();
        for (&height, (shown, _, touched)) in blocks.iter().filter(|it| measured.contains(&it.1.0))
        {
            let followed = touched.iter().filter(|it| self.accounts.binary_search(it).is_ok());
            lags.extend(followed.map(|&it| Some(*told.get(&(it, height))? - *shown)));
        }
        Ok(Waits::of(lags))
    }
}

struct Follower {
    node: Node,
    account: AccountId,
    next: Height,
    hash: Hash,
    record: Arc<Record>,
}

impl Follower {
    /// Ends only on a wrong page.
    async fn run(mut self, block_time: Duration) -> Result<()> {
        loop {
            let query = FollowQuery { from: Some(self.next), hash_before: Some(self.hash) };
            match self.node.follow(self.account, &query).await {
                Ok(mut frames) => {
                    while let Ok(Some(frame)) = frames.next().await {
                        frame.map_or(Ok(()), |page| self.take(&page))?;
                    }
                }
                Err(error) if error.api_code() == Some(ErrorCode::NotFound) => {
                    return self.poll(block_time).await;
                }
                Err(_) => {}
            }
            sleep(block_time).await;
        }
    }

    /// Release 0.3 has no stream, and its client asks once a block.
    async fn poll(mut self, block_time: Duration) -> Result<()> {
        loop {
            sleep(block_time).await;
            let (from, hash_before) = (Some(self.next), Some(self.hash));
            let query = StatementQuery { from, hash_before, ..Default::default() };
            if let Ok(now) = self.node.account(self.account).await
                && now.proof.0.account.posting.entries_hash != self.hash
                && let Ok(page) = self.node.statement_page(self.account, &query).await
            {
                self.take(&page)?;
            }
        }
    }

    fn take(&mut self, page: &StatementPage) -> Result<()> {
        let (height, now) = (page.header.height, Instant::now());
        let proved = page.check_after(Some(self.hash), &self.account, self.next, height)?;
        self.record
            .told
            .lock()
            .extend(proved.entries.iter().map(|it| ((self.account, it.height), now)));
        self.record.anchors.lock().push((height, page.header.hash()));
        (self.next, self.hash) = (height.next(), page.anchor.posting().entries_hash);
        Ok(())
    }
}
