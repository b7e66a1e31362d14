//! Times ML-DSA-65 with and without the accelerator, in turn, for senders that are drawn by a Zipf law and for ever new ones.

use std::time::Instant;

use keyturn_crypto::Scheme;
use keyturn_crypto::registry::Claim;
use rand::RngExt;

const ROUNDS: usize = 15;
const SIGNATURES: usize = 1000;
const ACCOUNTS: f64 = 100_000.0;

fn main() {
    let (stable, mut rng) = (Scheme::ML_DSA_65.algorithm().unwrap(), rand::rng());
    for (name, is_zipf) in [("100,000 senders by Zipf's law", true), ("new senders", false)] {
        let mut ratios = Vec::new();
        for _ in 0..ROUNDS {
            let signed = Vec::from_iter((0..SIGNATURES).map(|_| {
                let sender =
                    if is_zipf { ACCOUNTS.powf(rng.random()) as u64 } else { rng.random() };
                let (key, private) = stable.expand(&sender.to_le_bytes().repeat(4));
                let message = Vec::from_iter((0..160).map(|_| rng.random()));
                [key, private.sign(&message), message]
            }));
            let time = |verify: &dyn Fn(Claim<'_>) -> bool| {
                let start = Instant::now();
                for [key, signature, message] in &signed {
                    assert!(verify(Claim { key, message, signature }));
                }
                start.elapsed().as_secs_f64() * 1e6 / SIGNATURES as f64
            };
            let plain = time(&|claim| stable.verify(claim));
            let quick = time(&|claim| keyturn_accelerator::verify_ml_dsa(claim) == Some(true));
            ratios.push((quick / plain, plain, quick));
        }
        ratios.sort_by(|a, b| a.0.total_cmp(&b.0));
        let ((ratio, plain, quick), least, most) =
            (ratios[ROUNDS / 2], ratios[0].0, ratios[ROUNDS - 1].0);
        println!(
            "{name}: {quick:.1} µs against {plain:.1}, or {ratio:.2} ({least:.2} to {most:.2})"
        );
    }
}
