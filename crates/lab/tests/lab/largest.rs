//! The largest block and certificate, through a store, a socket and the API.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn::localnet::{Init, Localnet, Owned};
use keyturn_api::{Span, paths};
use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Body, Certificate, Founder, Genesis, Height, Order,
    Reference, Round, Schedule, Statement, ValidatorId, Vote, Weight, encode,
};
use keyturn_crypto::{ProtocolVersion, Scheme, SecretKey, Signer};
use keyturn_ledger::{Batch, Bundle, State, allocation};
use keyturn_node::Config;
use keyturn_protocol::executor::{Executor, Input, Now, Output, Settings};
use keyturn_protocol::{Done, Task};
use keyturn_store::{ChainStore, write_genesis_accounts};
use rayon::prelude::*;

const VALIDATORS: u8 = 150;
const FIRST: Height = Height(1);

fn widest_signer(seed: u8) -> Signer {
    Signer::new(
        Scheme::known().take(3).map(|entry| SecretKey::from_seed(entry.scheme, &[seed; 32])),
    )
    .unwrap()
}

/// As many payments as the limit allows.
fn full_batch(genesis: &Genesis, payer: &Signer) -> Batch {
    let (network, account) = (genesis.hash(), AccountId::of(&payer.keys()));
    let payment = |number: usize| {
        let action = Action::Pay { receiver: account, amount: Amount(1) };
        let reference = Reference((number as u128).to_le_bytes());
        Order::new(account, reference, FIRST, action).sign(&network, payer)
    };
    let count = (genesis.max_block_bytes as usize - 32) / encode(&payment(0)).len();
    let transfers = (0..count).into_par_iter().map(payment).collect();
    Batch::new(ValidatorId(0), FIRST, Bundle { controls: Vec::new(), transfers })
}

fn perform(executor: &mut Executor, task: Task) -> Vec<Output> {
    let (now, mut outputs) = (Now { monotonic: Duration::ZERO, wall_ms: 0 }, Vec::new());
    let mut inputs = vec![Input::Task(task)];
    while !inputs.is_empty() || executor.is_working() {
        let result =
            executor.handle(now, std::mem::take(&mut inputs), &mut |output| match output {
                Output::Verify(slice) => inputs.push(Input::Verified(slice.run())),
                Output::Store(syncing) => syncing.run(&mut drop),
                other => outputs.push(other),
            });
        result.unwrap();
    }
    outputs
}

/// Commits `batch` as the first block, with the signatures of all.
fn commit(genesis: &Genesis, store: ChainStore, batch: Batch, signers: &[Signer]) {
    let mut executor = Executor::new(genesis, Settings::default(), store).unwrap();
    let (round, batches) = (Round(0), vec![Arc::new(batch)]);
    // An executor opens its first height only after a first round of work.
    perform(&mut executor, Task::PreVerify(batches[0].clone(), ValidatorId(0)));
    let build = Task::Build {
        height: FIRST,
        round,
        dating: keyturn_protocol::Dating::Clock(0),
        candidates: batches.clone(),
    };
    let Output::Done(Done::Built(block)) = perform(&mut executor, build).remove(1) else {
        panic!("the executor drafts and then builds the block");
    };
    let statement = Statement { height: FIRST, round, ballot: Ballot::Commit(block.header.hash()) };
    let (network, committee) = (genesis.hash(), genesis.committee().hash());
    let entry = |(id, signer)| {
        (
            ValidatorId(id),
            Vote::sign(&network, committee, statement, ValidatorId(id), signer).signatures,
        )
    };
    let certificate = Certificate { statement, signers: (0..).zip(signers).map(entry).collect() };
    let certificate = Arc::new(Schedule::new(genesis).unwrap().verify(certificate).unwrap());
    perform(&mut executor, Task::Commit { block, batches, certificate, votes: None });
}

#[tokio::test]
async fn a_full_block_with_150_signers_of_the_widest_suite_is_stored_synced_and_served() {
    let signers: Vec<_> = (0..VALIDATORS).map(widest_signer).collect();
    let founder = |signer| Founder::sign("largest", "one".to_owned(), Weight(1), signer);
    let payer = Signer::from(SecretKey::from_seed(Scheme::ED25519, &[VALIDATORS; 32]));
    let funds = [(payer.keys(), Amount(1))];
    let (founders, accounts) =
        (signers.iter().map(founder).collect(), allocation(funds.clone()).unwrap());
    let genesis = Genesis {
        // Its bodies are the largest, since version 3 limits a block's outcomes.
        version: ProtocolVersion(2),
        suite: signers[0].suite(),
        ..Genesis::new("largest".to_owned(), 0, founders, accounts)
    };

    // A validator that holds the block, and a follower with an empty disk.
    let dir = tempfile::tempdir().unwrap();
    let nodes =
        Localnet::init(dir.path(), &Init { validators: Some(2), ..Init::default() }).unwrap();
    let binary = std::path::Path::new(env!("CARGO_BIN_EXE_keyturn-lab")).with_file_name("keyturn");
    let nodes = Owned(nodes.with_binary(binary));
    let (validator, follower) = (nodes.home(0), nodes.home(1));
    for key in signers[0].secrets() {
        validator.keys().unwrap().add(key.clone()).unwrap();
    }
    follower.write_config(&Config { validator: None, ..follower.config().unwrap() }).unwrap();
    for home in [&validator, &follower] {
        std::fs::remove_dir_all(home.data_dir()).unwrap();
        home.write_genesis(&genesis).unwrap();
    }
    let (data, state) = (validator.data_dir(), State::genesis(&genesis, funds).unwrap());
    write_genesis_accounts(&data, &genesis, state.freeze().into_parts()).unwrap();
    let batch = full_batch(&genesis, &payer);
    let payments = batch.transfers.len();
    commit(&genesis, ChainStore::open(&data, &genesis).unwrap(), batch, &signers);
    nodes.start(&[0, 1]).unwrap();

    let (node, deadline) = (nodes.node(1).unwrap(), Instant::now() + Duration::from_secs(180));
    let mut bodies = loop {
        match node.get_frames::<Body>(paths::BODIES, &Span { from: 1, to: 1 }).await {
            Ok(bodies) => break bodies,
            Err(error) => assert!(Instant::now() < deadline, "{error}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    let evidence = node.evidence(FIRST).await.unwrap();
    evidence.verify(&Schedule::new(&genesis).unwrap()).unwrap();
    assert_eq!(evidence.certificate.signers.len(), usize::from(VALIDATORS));

    let body = bodies.next().await.unwrap().unwrap();
    body.contents().check(&evidence.header).unwrap();
    assert_eq!(body.transfers.len(), payments);
}
