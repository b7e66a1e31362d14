//! The only way in which a run's clients talk to nodes, so that nothing is left out of the record.

use std::time::{Duration, Instant};

use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use keyturn_api::{CommitQuery, Encoded, Submission, SubmissionAnswer, paths};
use keyturn_audit::{Depth, NodeSource, Options};
use keyturn_chain::{Genesis, Height, Transfer};
use keyturn_client::{Error, Node};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::record::{Answer, Entry, Event, Request};

/// Short, so that many a transfer is sent again while its first copy is still on its way.
const PATIENCE: Duration = Duration::from_secs(4);
const HISTORY_PATIENCE: Duration = Duration::from_secs(300);

pub struct Recorder {
    pub genesis: Genesis,
    /// The highest height that any node has shown.
    pub height: watch::Sender<Height>,
    nodes: Vec<Node>,
    start: Instant,
    entries: Mutex<Vec<Entry>>,
}

impl Recorder {
    pub fn new(localnet: &Localnet) -> Result<Self> {
        let nodes = localnet.all().into_iter().map(|index| localnet.node(index));
        Ok(Self {
            genesis: localnet.genesis()?,
            height: watch::Sender::default(),
            nodes: nodes.collect::<Result<_>>()?,
            start: Instant::now(),
            entries: Mutex::default(),
        })
    }

    pub fn nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn now_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    pub fn note(&self, event: Event) {
        self.note_since(self.now_ms(), event);
    }

    pub fn note_since(&self, began_ms: u64, event: Event) {
        let mut entries = self.entries.lock();
        entries.push(Entry { began_ms, ended_ms: self.now_ms(), event });
    }

    pub fn take_entries(&self) -> Vec<Entry> {
        std::mem::take(&mut self.entries.lock())
    }

    pub async fn ask(&self, node: usize, request: Request) -> Answer {
        let is_long = matches!(request, Request::Chain(_) | Request::Audit);
        let (began_ms, patience) =
            (self.now_ms(), if is_long { HISTORY_PATIENCE } else { PATIENCE });
        let answer = match tokio::time::timeout(patience, self.send(node, &request)).await {
            Ok(Ok(answer)) => answer,
            Ok(Err(Error::Api { error, .. })) => Answer::Refused(error),
            Ok(Err(Error::Unreachable { cause, .. })) => Answer::Silence(cause),
            Ok(Err(error)) => Answer::Garbled(error.to_string()),
            Err(elapsed) => Answer::Silence(elapsed.to_string()),
        };
        let shown = answer.height().unwrap_or_default();
        self.note_since(began_ms, Event::Exchange { node, request, answer: answer.clone().into() });
        self.height.send_modify(|highest| *highest = shown.max(*highest));
        answer
    }

    async fn send(&self, node: usize, request: &Request) -> Result<Answer, Error> {
        let node = &self.nodes[node];
        Ok(match request {
            Request::Submit(transfer) | Request::SubmitForged(transfer) => {
                submit(node, transfer).await?
            }
            Request::Lookup(id) => Answer::Found(node.transfer(*id).await?),
            Request::Account(id) => Answer::Account(node.account(*id).await?),
            Request::Status => Answer::Status(node.status().await?),
            Request::Schedule => Answer::Schedule(node.schedule().await?),
            Request::Supply => Answer::Supply(node.supply().await?),
            Request::Evidence(height) => Answer::Evidence(Encoded(node.evidence(*height).await?)),
            Request::Chain(head) => chain(node, *head).await?,
            Request::Audit => {
                let (genesis, url) = (self.genesis.clone(), node.url().to_owned());
                let audit = tokio::task::spawn_blocking(move || audit(&genesis, &url));
                audit.await.expect("an audit does not panic")?
            }
        })
    }
}

/// As a list of one, since only that form of answer brings a conflict's receipt past the client.
async fn submit(node: &Node, transfer: &Encoded<Transfer>) -> Result<Answer, Error> {
    let transfers = Some(vec![hex::encode(keyturn_chain::encode(&transfer.0))]);
    Ok(match node.post(paths::TRANSFERS, &Submission { transfer: None, transfers }).await? {
        SubmissionAnswer::Many { mut results } if results.len() == 1 => {
            Answer::Submitted(results.remove(0))
        }
        other => Answer::Garbled(format!("{other:?}")),
    })
}

async fn chain(node: &Node, head: Height) -> Result<Answer, Error> {
    let query =
        CommitQuery { from: Some(Height(1)), certificates: Some(true), transfers: Some(true) };
    let (mut frames, mut commits) = (node.commits(&query).await?, Vec::new());
    while (commits.len() as u64) < head.0
        && let Some(commit) = frames.next().await?
    {
        commits.push(Encoded(commit));
    }
    Ok(Answer::Chain(commits))
}

fn audit(genesis: &Genesis, url: &str) -> Result<Answer, Error> {
    let source = NodeSource::connect(url, HISTORY_PATIENCE / 3)?;
    let options = Options { depth: Depth::Transfers, ..Options::default() };
    let report = keyturn_audit::audit(genesis, &source, options, &|_| ());
    let failure = report.failure.map(|failure| failure.reason);
    Ok(Answer::Audited { blocks: report.blocks, head_hash: report.head_hash, failure })
}
