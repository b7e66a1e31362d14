//! Accounts that pay on connections of their own, each payment when it is due.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use keyturn::failure::Result;
use keyturn_api::Progress;
use keyturn_chain::{Action, Amount, Header, Height, Order, Reference, Transfer};
use keyturn_client::Node;
use tokio::sync::OnceCell;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{Served, Waits};

/// The payers begin one after another within this time, which is not measured.
const RAMP: Duration = Duration::from_secs(4);
/// A payment that takes longer has failed.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub enum Steps {
    Pay,
    /// As the command line does, it first reads its account.
    ReadAndPay,
}

struct Payers {
    served: Arc<Served>,
    steps: Steps,
    first: Height,
    /// The verified header of each height from `first` on.
    headers: Vec<OnceCell<Header>>,
}

/// The waits from due to verified receipt, for `count` payers who pay `rate` times a second together.
pub async fn run(served: &Arc<Served>, count: u64, rate: u64, steps: Steps) -> Result<Waits> {
    let (first, window) = (served.light.tip().await?.height, served.light.genesis().window_blocks);
    let headers = vec![OnceCell::new(); window as usize];
    let all = Arc::new(Payers { served: served.clone(), steps, first, headers });
    let (clients, period) = (served.clients(count)?, Duration::from_secs(count) / rate as u32);
    let (start, network) = (Instant::now(), served.light.network());
    let payer = |(number, node): (u64, Node)| {
        let (all, measured) = (all.clone(), start + RAMP..start + RAMP + served.time);
        async move {
            let Served { accounts, first_payer, .. } = &*all.served;
            let signer = accounts.signer(first_payer + number);
            let [sender, receiver] =
                [0, 1].map(|it| accounts.id(first_payer + (number + it) % count));
            let offset = period.mul_f64(number as f64 / count as f64);
            let (begins, mut payments) = (start + RAMP.mul_f64(rand::random()), JoinSet::new());
            let dues = (0..).map(|turn| start + offset + period * turn);
            for due in dues.skip_while(|due| *due < begins).take_while(|due| *due < measured.end) {
                sleep_until(due).await;
                let (action, last_valid) =
                    (Action::Pay { receiver, amount: Amount(1) }, first + (window - 1));
                let order = Order::new(sender, Reference(rand::random()), last_valid, action);
                let (all, node, transfer) =
                    (all.clone(), node.clone(), order.sign(&network, &signer));
                payments.spawn(async move {
                    let paid = timeout_at(due + PATIENCE, all.pay(&node, &transfer)).await;
                    anyhow::Ok((due, paid.unwrap_or(Ok(false))?.then(|| due.elapsed())))
                });
            }
            let mut waits = payments.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
            waits.retain(|(due, _)| measured.contains(due));
            // Its connection stays until all have ended.
            anyhow::Ok((waits, node))
        }
    };
    let ended = JoinSet::from_iter((0..).zip(clients).map(payer)).join_all().await;
    let ended = ended.into_iter().collect::<Result<Vec<_>>>()?;
    Ok(Waits::of(ended.into_iter().flat_map(|(waits, _)| waits).map(|(_, wait)| wait)))
}

impl Payers {
    /// Whether a receipt came. A wrong one is an error.
    async fn pay(&self, node: &Node, transfer: &Transfer) -> Result<bool> {
        let submit = async {
            if self.steps == Steps::ReadAndPay {
                node.account(transfer.order.sender).await?;
            }
            let mut frames = node.submit(&[transfer]).await?;
            let result = frames.next().await?;
            frames.next().await.map(|_| result)
        };
        let Ok(Some(Progress::Committed(mut receipts))) = submit.await else { return Ok(false) };
        let (_, inclusion) = receipts.inclusions.remove(0);
        let receipt = inclusion.receipt(transfer, &receipts.header, &receipts.contents);
        receipt.check_inclusion()?;
        let height = receipt.header.height;
        let known = &self.headers[height.since(self.first) as usize];
        let Ok(header) = known.get_or_try_init(|| self.served.light.header(height)).await else {
            return Ok(false);
        };
        ensure!(
            *header == receipt.header && receipt.transfer.order == transfer.order,
            "a receipt is wrong"
        );
        Ok(true)
    }
}
