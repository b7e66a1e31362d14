//! Holds through one gateway, each accepted through another as soon as its caller has the answer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use keyturn::load::Endpoint;
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// Holds that are due sooner are not timed.
const WARM_UP: Duration = Duration::from_secs(3);
const START_TRIES: usize = 100;

/// From a hold's being due until its acceptance is answered.
#[derive(Serialize)]
pub struct Waits {
    accepted: usize,
    p50_ms: u128,
    p99_ms: u128,
    max_ms: u128,
}

struct Bank(Endpoint, reqwest::Client);

impl Bank {
    async fn call(&self, method: Method, path: &str, body: String) -> Result<Value> {
        let request = self.1.request(method, self.0.url.join(path)?).bearer_auth(&self.0.token);
        let answer: Value = request.body(body).send().await?.json().await?;
        ensure!(answer["error"].is_null(), "{path}: {answer}");
        Ok(answer)
    }

    async fn account(&self) -> Result<Value> {
        let read = || self.call(Method::GET, "/v1/account", String::new());
        for _ in 0..START_TRIES {
            match read().await {
                Ok(account) => return Ok(account),
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
        read().await
    }

    async fn balance(&self) -> Result<u64> {
        Ok(self.account().await?["balance"].as_str().unwrap_or_default().parse()?)
    }
}

/// Fails unless every hold is accepted, and both verified balances then show that.
pub async fn measure(gateways: &[Endpoint], rate: f64, seconds: u64) -> Result<Waits> {
    let bank = |at: usize| gateways[at].client().map(|it| Arc::new(Bank(gateways[at].clone(), it)));
    let (payer, payee) = (bank(0)?, bank(1)?);
    let before = (payer.balance().await?, payee.balance().await?);
    let (from, to) = (payer.account().await?, payee.account().await?["id"].take());
    let (start, mut pairs, mut sum) = (Instant::now(), JoinSet::new(), 0);
    let dues = (0..).map(|number| Duration::from_secs_f64(f64::from(number) / rate));
    for due in dues.take_while(|&due| due < WARM_UP + Duration::from_secs(seconds)) {
        sleep_until(start + due).await;
        let (amount, name) = (rand::random_range(1..=100), rand::random::<u128>());
        let created = from["time"].as_u64().filter(|_| from["kind"] == "dated");
        let created = created.map(|time| time + due.as_millis() as u64);
        let hold = json!({"reference": format!("{name:032x}"), "to": to, "amount": amount, "hold": 20, "created": created});
        let (payer, payee) = (payer.clone(), payee.clone());
        sum += amount;
        pairs.spawn(async move {
            let held = payer.call(Method::POST, "/v1/payments", hold.to_string()).await?;
            let path = format!("/v1/holds/{}/accept", held["id"].as_str().unwrap_or_default());
            payee.call(Method::POST, &path, String::new()).await?;
            anyhow::Ok((due >= WARM_UP).then(|| start.elapsed() - due))
        });
    }
    let waits = pairs.join_all().await.into_iter().filter_map(Result::transpose);
    let mut waits = waits.collect::<Result<Vec<_>>>()?;
    let after = (payer.balance().await?, payee.balance().await?);
    ensure!(after == (before.0 - sum, before.1 + sum), "{sum} took {before:?} to {after:?}");
    waits.sort_unstable();
    let ms = |percent: usize| waits[(waits.len() * percent).div_ceil(100) - 1].as_millis();
    Ok(Waits { accepted: waits.len(), p50_ms: ms(50), p99_ms: ms(99), max_ms: ms(100) })
}
