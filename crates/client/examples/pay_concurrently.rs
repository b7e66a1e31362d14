//! Makes single payments of 1 at a steady rate, each in a task of its own, and prints their waits.
//!
//! Usage: `pay_concurrently GENESIS WALLET RECEIVER RATE SECONDS NODE...`

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use keyturn_chain::{Action, Amount, Outcome, Reference};
use keyturn_client::{Client, Light, Paid, PayOptions, Payment, Teller, Wallet};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

const PATIENCE: Duration = Duration::from_secs(10);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [genesis, wallet, receiver, rate, seconds, nodes @ ..] = &arguments[..] else {
        return Err("give GENESIS WALLET RECEIVER RATE SECONDS NODE...".into());
    };
    let (receiver, rate, seconds): (_, u32, u32) =
        (receiver.parse()?, rate.parse()?, seconds.parse()?);
    let client = Client::start(Light::open(Path::new(genesis), nodes)?);
    let teller = Teller::open(&client, Wallet::open(Path::new(wallet))?).await?;

    let (start, mut calls) = (Instant::now(), JoinSet::new());
    for number in 0..rate * seconds {
        let (due, teller) = (start + Duration::from_secs(1) * number / rate, teller.clone());
        sleep_until(due).await;
        calls.spawn(async move {
            let action = Action::Pay { receiver, amount: Amount(1) };
            let payment = [Payment::new(Reference(rand::random()), action)];
            let paid =
                timeout(PATIENCE, teller.pay(&payment, PayOptions::default())).await.ok()?.ok()?;
            matches!(paid[0], Paid::Now(it) if it.outcome == Outcome::Settled)
                .then(|| due.elapsed())
        });
    }
    let mut waits = Vec::from_iter(calls.join_all().await.into_iter().flatten());
    waits.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| waits.get(waits.len() * percent / 100).copied());
    let [p50, p99] = [p50, p99].map(|wait| wait.unwrap_or(PATIENCE).as_millis());
    println!("{} of {} settled: p50 {p50} ms, p99 {p99} ms", waits.len(), rate * seconds);
    Ok(())
}
