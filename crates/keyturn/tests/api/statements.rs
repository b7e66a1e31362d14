//! Statements and account proofs.

use std::fs;

use keyturn_api::{FollowQuery, StatementRecord, paths};
use keyturn_chain::Height;
use keyturn_client::{Light, Options};

use crate::harness::{BALANCE, Net, settings, until};

/// Pages through a range, checks each proof, and returns both balances and the entries' amounts.
async fn read(net: &Net, account: u64, range: [Height; 2], limit: u32) -> (u64, Vec<u64>, u64) {
    let (id, [from, to]) = (net.accounts.id(account), range);
    let (mut next, mut balances, mut amounts) = (Some(from), Vec::new(), Vec::new());
    while let Some(from) = next {
        let path =
            paths::fill(paths::STATEMENT, id) + &format!("?from={from}&to={to}&limit={limit}");
        let record: StatementRecord = serde_json::from_value(net.get(0, &path).await.ok()).unwrap();
        let proved = record.page.0.check(&id, from, to).unwrap();
        assert_eq!(record.entries, proved.entries.iter().map(Into::into).collect::<Vec<_>>());
        balances.push((record.opening_balance.0, record.closing_balance.0));
        amounts.extend(record.entries.iter().map(|entry| entry.amount.0));
        next = record.next;
    }
    assert!(balances.windows(2).all(|pages| pages[0].1 == pages[1].0));
    (balances[0].0, amounts, balances[balances.len() - 1].1)
}

#[tokio::test]
async fn any_range_in_pages_of_any_size_lists_each_entry_once() {
    let net = Net::up(&settings(1)).await;
    let mut paid = Vec::new();
    for round in 0..4 {
        let amounts = (1..=round + 1).map(|amount| 10 * round + amount);
        let transfers: Vec<_> =
            amounts.map(|amount| net.pay(0, 1, amount, amount.into())).collect();
        let mut receipts = net.settle(0, &transfers).await;
        receipts.sort_by_key(|receipt| (receipt.header.height, receipt.position));
        paid.extend(
            receipts.iter().map(|one| (one.header.height, one.transfer.order.effect().2.0)),
        );
        net.settle(0, &[net.pay(2, 3, 1, round.into())]).await;
    }
    let mut edges: Vec<_> = paid.iter().flat_map(|&(at, _)| [at.back(1), at]).collect();
    edges.extend([Height(0), net.height(0).await]);
    edges.sort();
    edges.dedup();
    let balance_before = |height| -> u64 {
        BALANCE + paid.iter().filter(|(at, _)| *at < height).map(|(_, amount)| amount).sum::<u64>()
    };
    for (index, &from) in edges.iter().enumerate() {
        for (&to, limit) in edges[index..].iter().zip([1, 3, 1000].into_iter().cycle()) {
            let within = paid.iter().filter(|(at, _)| (from..=to).contains(at));
            let amounts = within.map(|(_, amount)| *amount).collect();
            let expected = (balance_before(from), amounts, balance_before(to.next()));
            assert_eq!(read(&net, 1, [from, to], limit).await, expected, "{from} to {to}");
        }
    }
}

#[tokio::test]
async fn an_account_that_nothing_touched_is_proved_so() {
    let net = Net::up(&settings(1)).await;
    let tip = net.height(0).await;
    assert_eq!(read(&net, 7, [Height(0), tip], 10).await, (BALANCE, Vec::new(), BALANCE));
    let account = net.node(0).account(net.accounts.id(7)).await.unwrap();
    account.proof.0.check(&account.header.unwrap().0).unwrap();
    assert_eq!(account.proof.0.account.posting.balance, account.balance);
}

/// Pays account 1 this `amount`, among enough other payments that the block gets a guide.
async fn pay_in_a_crowd(net: &Net, amount: u64) {
    let first = 1000 * u128::from(amount);
    let mut payments = Vec::from_iter((first..first + 256).map(|it| net.order(2, 3, 1, it)));
    payments[100] = net.order(2, 1, amount, amount.into());
    let members = Vec::from_iter(payments.iter().map(|it| it.payment().unwrap()));
    let bulk = keyturn_chain::Order::bulk(payments[0].sender, payments[0].last_valid, &members);
    net.submit(0, &net.sign(2, bulk.unwrap())).await.ok();
}

#[tokio::test]
async fn a_statement_is_whole_though_its_guides_are_damaged_and_they_are_written_again() {
    let net = Net::up(&keyturn::localnet::Init { epoch_blocks: Some(7200), ..settings(1) }).await;
    let path = net.localnet.home(0).data_dir().join("guides/000000000000.guides");
    let length = || fs::metadata(&path).map_or(0, |it| it.len());
    for amount in 1..=3 {
        let before = length();
        pay_in_a_crowd(&net, amount).await;
        until("a guide", async || (length() > before).then_some(())).await;
    }
    let (range, whole) = ([Height(0), net.height(0).await], (BALANCE, vec![1, 2, 3], BALANCE + 6));
    assert_eq!(read(&net, 1, range, 1).await, whole);

    let (file, before) = (fs::OpenOptions::new().write(true).open(&path).unwrap(), length());
    std::os::unix::fs::FileExt::write_all_at(&file, &[0; 1000], 86).unwrap();
    assert_eq!(read(&net, 1, range, 1).await, whole);
    until("a new guide", async || (length() > before).then_some(())).await;
}

#[tokio::test]
async fn a_stream_of_pages_has_each_entry_once_and_proves_that_a_quiet_account_has_none() {
    let (net, mut amounts) = (Net::up(&settings(1)).await, Vec::new());
    let (id, mut from, mut known) = (net.accounts.id(1), Height(0), None);
    pay_in_a_crowd(&net, 1).await;
    let mut frames = net.node(0).follow(id, &FollowQuery::default()).await.unwrap();
    for amount in 2..=4 {
        pay_in_a_crowd(&net, amount).await;
    }
    net.settle(0, &[net.pay(1, 1, 5, 5)]).await;
    let (mut is_quiet, mut is_alive) = (false, false);
    while !(amounts.len() >= 6 && is_quiet && is_alive) {
        let Some(page) = frames.next().await.unwrap().unwrap() else {
            is_alive = true;
            continue;
        };
        let proved = page.check_after(known, &id, from, page.header.height).unwrap();
        amounts.extend(proved.entries.iter().map(|entry| entry.amount.0));
        (from, known) = (proved.through.next(), Some(page.anchor.posting().entries_hash));
        is_quiet = page.entries.is_empty();
    }
    assert_eq!(amounts, [1, 2, 3, 4, 5, 5]);

    let sender = format!("keyturn_busiest_sender_payments{{account=\"{}\"}}", net.accounts.id(2));
    pay_in_a_crowd(&net, 6).await;
    assert!(net.metric(0, &sender).await >= 256.0);
    drop(frames);
    let is_forgotten = async || net.metric(0, "keyturn_followed_accounts").await == 0.0;
    until("the follower to be forgotten", async || is_forgotten().await.then_some(())).await;
}

#[tokio::test]
async fn a_client_follows_an_account_through_the_loss_of_the_node_that_pushes() {
    let net = Net::up(&settings(4)).await;
    let (urls, options) =
        (net.localnet.network.apis(), Options { anchors: None, ..Options::default() });
    let light = Light::with_options(net.genesis.clone(), None, &urls[1..], options).unwrap();
    let mut following = light.follow(light.cursor(net.accounts.id(1), Height(0)));
    let (told, mut amounts) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        loop {
            let payments = following.next().await.into_iter().flat_map(|it| it.payments);
            payments.for_each(|(entry, _)| told.send(entry.amount.0).unwrap());
        }
    });
    for amount in [1, 3] {
        let pusher = until("a stream", async || {
            for index in 1..4 {
                if net.metric(index, "keyturn_followed_accounts").await > 0.0 {
                    return Some(index);
                }
            }
            None
        })
        .await;
        pay_in_a_crowd(&net, amount).await;
        assert_eq!(amounts.recv().await, Some(amount));
        net.localnet.pause(&[pusher]).unwrap();
        pay_in_a_crowd(&net, amount + 1).await;
        assert_eq!(amounts.recv().await, Some(amount + 1));
        net.localnet.resume(&[pusher]).unwrap();
        net.reach(pusher, net.height(0).await + 10).await;
    }
}

#[tokio::test]
async fn a_long_page_is_written_as_it_is_read_and_is_the_same_json() {
    let net = Net::up(&settings(1)).await;
    let lead_in = net.submit(0, &net.pay(0, 1, 1, 5000)).await.ok()["height"].as_u64().unwrap();
    let transfers: Vec<_> = (0..2048).map(|reference| net.pay(0, 0, 1, reference)).collect();
    net.settle_many(0, &transfers).await;
    let (id, from) = (transfers[0].order.sender.to_string(), lead_in + 1);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for route in [paths::STATEMENT, paths::FOLLOW] {
        let url = format!("{}?from={from}", net.url(0, &route.replace("{id}", &id)));
        let (mut answer, mut json) = (client.get(url).send().await.unwrap(), Vec::new());
        assert_eq!(answer.content_length(), None, "it was made whole");
        while !json.contains(&b'\n')
            && let Some(part) = answer.chunk().await.unwrap()
        {
            json.extend(part);
        }
        let json = json.split(|byte| *byte == b'\n').next().unwrap();
        let record: StatementRecord = serde_json::from_slice(json).unwrap();
        let (page, sender) = (&record.page.0, &transfers[0].order.sender);
        let proved = page.check_after(None, sender, record.from, record.through).unwrap();
        assert!(proved.entries.len() > 1000 && page.entries.len() > proved.entries.len());
        assert_eq!(record.entries, Vec::from_iter(proved.entries.iter().map(Into::into)));
        assert!(serde_json::to_vec(&record).unwrap() == json);
    }
}
