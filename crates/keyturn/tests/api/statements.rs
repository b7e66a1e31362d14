//! Statements and account proofs.

use keyturn_api::{StatementRecord, paths};
use keyturn_chain::Height;

use crate::harness::{BALANCE, Net, settings};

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
