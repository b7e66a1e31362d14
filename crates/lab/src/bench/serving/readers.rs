//! Clients that read.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keyturn::failure::Result;
use keyturn_api::StatementQuery;
use keyturn_chain::Height;
use keyturn_client::Node;
use tokio::task::JoinSet;

use super::Served;

const READ_ACCOUNTS: u64 = 100;

pub struct Readers {
    started: Instant,
    answers: Arc<AtomicU64>,
    _tasks: JoinSet<()>,
}

/// Has `count` clients ask for busy accounts' statements or balances, each again as soon as it is answered.
pub fn start(served: &Served, count: u64, statements: bool) -> Result<Readers> {
    let answers = Arc::<AtomicU64>::default();
    let reader = |(number, node): (u64, Node)| {
        let (id, answers) = (served.accounts.id(number % READ_ACCOUNTS), answers.clone());
        async move {
            loop {
                let answer = match statements {
                    true => node.statement_page(id, &StatementQuery::default()).await.map(drop),
                    false => node.account(id).await.map(drop),
                };
                answers.fetch_add(answer.is_ok().into(), Relaxed);
            }
        }
    };
    let _tasks = (0..).zip(served.clients(count)?).map(reader).collect();
    Ok(Readers { started: Instant::now(), answers, _tasks })
}

impl Readers {
    /// The answers a second.
    pub fn finish(self) -> u64 {
        (self.answers.load(Relaxed) as f64 / self.started.elapsed().as_secs_f64()) as u64
    }
}

/// The microseconds that the statements of the first `payers` take for each entry, from the height `from` on.
pub async fn entry_us(served: &Served, from: Height, payers: u64) -> Result<u64> {
    let (node, to) = (Node::new(&served.url)?, served.light.tip().await?.height);
    let query = StatementQuery { from: Some(from), to: Some(to), ..Default::default() };
    let (mut took, mut entries) = (Duration::ZERO, 0);
    for id in (0..payers).map(|number| served.accounts.id(served.first_payer + number)) {
        let asked = Instant::now();
        let page = node.statement_page(id, &query).await?;
        took += asked.elapsed();
        entries += page.check(&id, from, to)?.entries.len() as u64;
    }
    Ok(took.as_micros() as u64 / entries.max(1))
}
