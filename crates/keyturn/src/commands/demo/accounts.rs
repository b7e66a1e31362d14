//! The demo's last act: accounts move to post-quantum keys, and those that stay behind are frozen.

use anyhow::{bail, ensure};
use futures_util::future::try_join_all;
use keyturn_api::ErrorCode;
use keyturn_chain::control::{AccountStatus, Change, Parameter};
use keyturn_chain::{Action, Amount, Order, Outcome, Reference, Rekeying};
use keyturn_client::{Answer, Client, Light, Options};
use keyturn_crypto::{Scheme, Signer, Suite};
use serde::Serialize;

use crate::failure::Result;
use crate::localnet::Localnet;
use crate::operator::Terms;
use crate::output::progress;
use crate::test_accounts::TestAccounts;

/// How the accounts stand in the end, by a node's count.
#[derive(Serialize)]
pub struct Accounts {
    pub lattice: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hash_based: Option<u64>,
    pub frozen: u64,
}

pub async fn move_and_freeze(localnet: &Localnet, to_hashes: bool) -> Result<Accounts> {
    let accounts = TestAccounts::read(&localnet.dir)?;
    let options = Options { anchors: None, ..Options::default() };
    let light = Light::with_options(localnet.genesis()?, None, &localnet.network.apis(), options)?;
    let (network, client) = (light.network(), Client::start(light));
    let send = async |index, keys: Signer, reference, action| {
        let last_valid = client.light().last_valid(client.height().await);
        let order = Order::new(accounts.id(index), reference, last_valid, action);
        client.submit(order.sign(&network, &keys), None).answer().await
    };
    let (suite, kind, moving) = if to_hashes {
        // Each proof takes a quarter of a second, and this one process plays all the owners.
        (Suite::single(Scheme::SLH_DSA_128S), "hash-based", 10)
    } else {
        (Suite::LATTICE, "lattice", accounts.count * 9 / 10)
    };
    let renewed = |index| accounts.signer_of_suite(index, suite);

    progress(format_args!("The owners of {moving} accounts move them to {kind} keys"));
    let rekey = async |index| {
        let (new, reference) = (renewed(index), Reference(rand::random()));
        let keys = new.keys().into();
        let proof =
            new.sign(&network, &Rekeying { account: accounts.id(index), reference, keys: &keys });
        settled(send(index, accounts.signer(index), reference, Action::Rekey { keys, proof }).await)
    };
    try_join_all((0..moving).map(rekey)).await?;

    progress("The operators agree to freeze the rest");
    let freeze = Change::Parameters(vec![Parameter::ClassicalAccounts(AccountStatus::Frozen)]);
    let from = localnet.enact(freeze, Terms::default()).await?;
    let pay = |to| Action::Pay { receiver: accounts.id(to), amount: Amount(1) };
    settled(send(0, renewed(0), Reference(rand::random()), pay(moving)).await)?;
    let forged = send(moving, accounts.signer(moving), Reference(rand::random()), pay(0)).await;
    let is_frozen =
        matches!(&forged, Answer::Refused(why) if why.api_code() == Some(ErrorCode::Frozen));
    ensure!(is_frozen, "a classical account is not frozen: {forged:?}");
    progress(format_args!(
        "From height {from}, a {kind} key pays and an Ed25519 key moves nothing"
    ));

    let supply = localnet.node(0)?.supply().await?;
    let count = |suite| {
        supply.suites.iter().find(|held| held.suite == suite).map_or(0, |held| held.accounts)
    };
    Ok(Accounts {
        lattice: count(Suite::LATTICE),
        hash_based: to_hashes.then(|| count(suite)),
        frozen: count(Suite::CLASSICAL),
    })
}

fn settled(answer: Answer) -> Result<()> {
    match answer {
        Answer::Committed(receipt) if receipt.outcome == Outcome::Settled => Ok(()),
        Answer::Refused(error) => Err(error.into()),
        other => bail!("a transfer did not settle: {other:?}"),
    }
}
