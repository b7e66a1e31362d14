//! Seeded histories, in which every answer about a payment is the ledger's, or says that it is unknown.
//! `HISTORY_SEED` picks another history than those below.

mod answers;
mod story;
mod views;

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::Value;

use self::answers::{Claim, Question};
use self::story::{SENDERS, Story};

/// The roles of entries that are not of the account's own orders.
const PASSIVE: [&str; 5] = ["receiver", "suspended", "reinstated", "debtor", "creditor"];
const ROLES: usize = 14;

fn check(seed: u64) {
    let seed = std::env::var("HISTORY_SEED").map_or(seed, |it| it.parse::<u64>().unwrap() + seed);
    let mut random = StdRng::seed_from_u64(seed);
    let mut story = Story::begin();
    let stale = views::stale(&story);
    story.play(&mut random);
    let views = views::all(&story, stale, &mut random);

    let mut asked = Vec::new();
    for view in &views {
        for payment in story.payments.sample(&mut random, 6) {
            let questions = Question::ALL.sample(&mut random, 2);
            asked.extend(questions.map(|question| (view, payment, *question)));
        }
    }
    asked.shuffle(&mut random);
    let mut claims = Vec::new();
    for (view, sender) in views.iter().flat_map(|view| SENDERS.map(|sender| (view, sender))) {
        let mut rows = answers::of_the_receiver(&story, view, sender);
        rows.extend(answers::of_a_stopped_file(&story, view, sender));
        claims.extend(rows.into_iter().map(|(payment, claim, said)| (view, payment, claim, said)));
    }
    for (view, payment, question) in asked {
        let (claim, said) = question.ask(&story, view, payment);
        claims.push((view, payment, claim, said));
    }

    let statements = SENDERS.map(|it| (it, story.sandbox.ok(&format!("account statement {it}"))));
    let entries = |sender| {
        let statement = &statements.iter().find(|it| it.0 == sender).unwrap().1;
        statement["entries"].as_array().unwrap()
    };
    let role = |entry: &Value| entry["role"].as_str().unwrap().to_owned();
    let roles = BTreeSet::from_iter(SENDERS.into_iter().flat_map(entries).map(role));
    assert_eq!(roles.len(), ROLES, "{roles:?}");
    let mut wrong = Vec::new();
    for (view, payment, claim, said) in &claims {
        let is_own = |it: &&Value| !PASSIVE.contains(&role(it).as_str());
        let order = entries(payment.sender).iter().filter(is_own).find(|it| payment.names(it));
        let is_paid = order.is_some_and(|it| it["outcome"] == "settled");
        let is_true = match claim {
            Claim::Settled => is_paid,
            Claim::Outcome { id } => order.is_some_and(|it| it["transfer"] == *id),
            Claim::Taken => order.is_some_and(|it| role(it) == "canceller"),
            Claim::Unpaid { through } => {
                order.is_none_or(|it| it["height"].as_u64() > Some(*through))
            }
            Claim::Unreceived { through } => {
                !is_paid || order.is_some_and(|it| it["height"].as_u64() > Some(*through))
            }
            Claim::Never => !is_paid,
            Claim::Reused => payment.created.is_some(),
            Claim::Unknown => !view.has_honest_node,
        };
        wrong
            .extend((!is_true).then(|| format!("{}: {payment:?} is {order:?}: {said}", view.name)));
    }
    assert!(wrong.is_empty(), "seed {seed}: {wrong:#?}");
    let kinds = claims.iter().map(|it| std::mem::discriminant(&it.2));
    assert!(
        std::collections::HashSet::<_>::from_iter(kinds).len() >= 6,
        "the answers lack variety"
    );
}

#[test]
fn every_answer_in_the_first_history_is_the_ledgers_or_unknown() {
    check(1);
}

#[test]
fn every_answer_in_the_second_history_is_the_ledgers_or_unknown() {
    check(2);
}
