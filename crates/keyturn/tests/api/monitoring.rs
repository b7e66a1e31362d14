//! Metrics, and the alert rules that read them.

use keyturn_api::paths;

use crate::harness::{Net, settings, until};

const RULES: &str = include_str!("../../../../deploy/alerts.yml");

#[tokio::test]
async fn every_metric_that_an_alert_names_is_served() {
    let net = Net::up(&settings(4)).await;
    net.localnet.kill(&[3]).unwrap();
    let with_one_missing = async || Some(net.metrics(0).await).filter(|it| it.contains("no_link"));
    let metrics = until("a validator to be missing", with_one_missing).await;
    // Tests of the signer and the gateway hold the rules of their groups against their own metrics.
    let (rules, _) = RULES.split_once("- name: keyturn-gateway").unwrap();
    let words = rules.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let is_nodes = |it: &&str| it.starts_with("keyturn_") && !it.starts_with("keyturn_signer_");
    let names: Vec<_> = words.filter(is_nodes).collect();
    assert!(names.len() > 10);
    for name in names {
        let is_served = metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name));
        assert!(is_served, "{name} is not served");
    }
}

#[tokio::test]
async fn metrics_and_the_list_of_voters_show_a_dead_validator() {
    let net = Net::up(&settings(4)).await;
    net.settle(0, &[net.pay(0, 1, 1, 1), net.pay(0, 1, 1, 2)]).await;
    assert_eq!(net.metric(0, "keyturn_transfers_total").await, 2.0);
    assert!(net.metric(0, "keyturn_p2p_sent_bytes_total").await > 0.0);
    net.localnet.kill(&[3]).unwrap();
    let voters = until("the dead validator to fall silent", async || {
        let voters = net.get(0, paths::VALIDATORS).await.ok();
        let voting = voters["validators"].as_array()?.iter().map(|one| one["voting"] == true);
        voting.eq([true, true, true, false]).then_some(voters)
    })
    .await;
    assert_eq!(net.metric(0, "keyturn_voting_weight").await, voters["voting_weight"]);
    assert_eq!(net.metric(0, "keyturn_p2p_validators").await, 2.0);
}
