//! Measures the leader rotation under waves of failures, and what governance costs a block.
//!
//! Run it with `cargo run --release -p keyturn-ledger --example governance`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use keyturn_chain::control::{Author, Change, Control, Proposal, Request};
use keyturn_chain::{Founder, Genesis, Height, Round, ValidatorId, Weight};
use keyturn_crypto::{Keyring, ProtocolVersion, Scheme, SecretKey, Suite};
use keyturn_governance::{Governance, Reporter};
use keyturn_ledger::allocation;

const OPERATORS: u32 = 40;
const DOWN_OPERATORS: u32 = 12;
const WAVES: u32 = 100;
const WAVE_BLOCKS: u32 = 80;

fn network(validators: u32, operators: u32) -> (Genesis, Vec<SecretKey>) {
    let keys: Vec<_> = (0..validators).map(|_| SecretKey::generate(Scheme::ED25519)).collect();
    let founders = (0..).zip(&keys).map(|(id, key): (u32, _)| {
        let (operator, weight) = (format!("op{}", id % operators), Weight(1 + u64::from(id % 7)));
        Founder::sign("bench", operator, weight, &key.clone().into())
    });
    let accounts = allocation([]).expect("no account is bad");
    let genesis = Genesis::new("bench".to_owned(), 0, founders.collect(), accounts);
    (Genesis { epoch_blocks: 40, ..genesis }, keys)
}

/// `named` operators are declared in genesis, but validators always fail in 40 groups.
fn waves(label: &str, named: u32, benches: bool) {
    let mut governance = Governance::new(&network(150, named).0);
    let mut failed = Vec::new();
    for wave in (0..WAVES * WAVE_BLOCKS).map(|block| block / WAVE_BLOCKS) {
        let leaders = governance.leaders();
        let is_up = |id: u32| (id + DOWN_OPERATORS * wave) % OPERATORS >= DOWN_OPERATORS;
        let round = (0..).find(|&round| is_up(leaders.of(Round(round)).0)).expect("most are up");
        governance.run(Round(if benches { round } else { 0 }), []);
        failed.push(round);
    }
    let (all, most) = (failed.iter().sum::<u32>(), failed.iter().max().unwrap_or(&0));
    println!(
        "{label}: {:.1} dead leaders a wave, at most {most} a height",
        f64::from(all) / f64::from(WAVES)
    );
}

fn idle_block(validators: u32) {
    const BLOCKS: u32 = 4_000;
    let (mut governance, started) =
        (Governance::new(&network(validators, OPERATORS).0), Instant::now());
    for _ in 0..BLOCKS {
        timed(&mut governance, &[]);
        black_box(governance.leaders());
    }
    println!(
        "{validators} validators, no control messages: {:.0?} a block",
        started.elapsed() / BLOCKS
    );
}

/// Runs a block as the ledger does: on a copy, which it then hashes.
fn timed(governance: &mut Governance, controls: &[Control]) -> Duration {
    let (started, mut next) = (Instant::now(), governance.clone());
    assert_eq!(next.run(Round(0), controls).len(), controls.len());
    black_box(next.digest());
    *governance = next;
    started.elapsed()
}

fn migration() {
    let (genesis, keys) = network(150, OPERATORS);
    let (mut governance, network) = (Governance::new(&genesis), genesis.hash());
    let keyring = |key| Keyring(vec![key, SecretKey::generate(Scheme::ML_DSA_65)]);
    let nodes: Vec<_> = (0..).map(ValidatorId).zip(keys.into_iter().map(keyring)).collect();
    let author = |governance: &Governance, (validator, keyring): &(ValidatorId, Keyring)| Author {
        network,
        validator: *validator,
        sequence: governance.sequence(*validator),
        suite: Suite::CLASSICAL,
        signer: keyring.0[0].clone().into(),
    };
    let controls: Vec<_> =
        nodes.iter().map(|n| author(&governance, n).register(&n.1.0[1])).collect();
    println!("150 registrations in one block: {:.1?}", timed(&mut governance, &controls));

    let proposal = Proposal::new(Change::Suite(Suite::HYBRID), Height(40), genesis.epochs());
    let proposing = author(&governance, &nodes[0]).sign(Request::Propose(proposal));
    let approval = Request::Approve(proposing.proposal().expect("it opens a proposal"));
    timed(&mut governance, &[proposing]);
    let controls: Vec<_> =
        nodes.iter().map(|n| author(&governance, n).sign(approval.clone())).collect();
    println!("150 approvals in one block: {:.1?}", timed(&mut governance, &controls));

    let (before, mut all, mut slowest) = (governance.clone(), Vec::new(), Duration::ZERO);
    while governance.height() < Height(40) {
        let reports = nodes.iter().filter_map(|(id, keyring)| {
            Reporter::default().report(&governance, *id, keyring, ProtocolVersion::FIRST)
        });
        let reports: Vec<_> = reports.collect();
        slowest = slowest.max(timed(&mut governance, &reports));
        all.extend(reports);
    }
    let at_once = timed(&mut before.clone(), &all);
    println!(
        "{} reports: {at_once:.1?} in one block, at most {slowest:.1?} when spread",
        all.len()
    );
}

fn main() {
    waves("no bench", OPERATORS, false);
    waves("bench by validator", 150, true);
    waves("bench by operator", OPERATORS, true);
    [150, 500].into_iter().for_each(idle_block);
    migration();
}
