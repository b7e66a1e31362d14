//! A server calls the client inside `tokio::spawn`. The compiler is the test: nothing here runs.
#![expect(dead_code)]

use keyturn_chain::{AccountId, Header, Height, Reference, Subject, Transfer, TransferId};
use keyturn_client::{
    Client, Light, Node, PayOptions, Payment, Record, Result, Search, Teller, Wallet,
    require_unreplaced,
};

fn spawn(work: impl Future<Output = Result<()>> + Send + 'static) {
    tokio::spawn(work);
}

fn reading_accounts(light: Light, id: AccountId) {
    spawn(async move {
        let (account, height) = light.account(id).await?;
        light.account_with_block(id).await?;
        light.said_standing(id).await?;
        light.said_standings(&[id], Default::default(), || ()).await?;
        light.is_said_to_exist(id).await?;
        light.is_said_to_be_frozen(id).await?;
        light.may_be_frozen(id).await?;
        light.supply().await?;
        require_unreplaced(&light, &account.keys).await?;
        let statement = light.statement(id, Height(1), height).await?;
        light.times(&statement.entries).await?;
        light.first_height_at(0, height).await?;
        let cursor = light.cursor_now(id).await?;
        light.incoming(cursor, height).await?;
        light.await_entries(cursor).await;
        light.follow(cursor).next().await?;
        Ok(())
    });
}

fn reading_blocks(light: Light, node: Node) {
    spawn(async move {
        let tip: Header = light.tip().await?;
        light.header(node.status().await?.height).await?;
        light.time(tip.height).await?;
        light.suite_of(&tip).await?;
        light.survey(Some(&tip)).await?;
        light.said_validators().await;
        light.learn_handovers(Vec::new()).await?;
        light.commits(tip.height, true).next().await?;
        light.prove(Subject::Block(tip.into())).await.map(drop)
    });
}

fn looking_up(
    light: Light,
    sender: AccountId,
    reference: Reference,
    id: TransferId,
    record: Record,
) {
    spawn(async move {
        light.receipt(id).await?;
        light.receipt_of(&record).await?;
        light.lookup(sender, reference, Height(1)).await?;
        light.outcomes(sender, &[reference], &Search::since(Height(1))).await.map(drop)
    });
}

fn paying(client: Client, wallet: Wallet, list: Vec<Payment>, signed: Transfer) {
    spawn(async move {
        client.height().await;
        client.light().earlier_attempts(wallet.id, &list, &wallet.search(Height(1))).await?;
        client.submit(signed, None).answer().await;
        Teller::open(&client, wallet).await?.pay(&list, PayOptions::default()).await.map(drop)
    });
}

fn reading_pages_and_the_log(light: Light, id: AccountId, references: Vec<Reference>) {
    spawn(async move {
        light.statement_page(id, Height(1), Height(2)).await?;
        light.log_entries(id, &references, drop).await
    });
}
