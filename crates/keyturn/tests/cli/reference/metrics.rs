//! The metrics, from a running node, signer and gateway.

use std::collections::{BTreeMap, BTreeSet};

use super::{hold_page, listed, table};
use crate::closure::{observed, scrape};
use crate::gateway::{Gateway, http, ok, send};
use crate::signer::Signer;
use crate::support::{quick, until};
use crate::wallets::with_bank;

const INTRODUCTION: &str = "\
# Metrics

Nodes, signers and gateways serve these metrics at `/metrics`, in Prometheus's text format. A node that has an `admin` address serves them only there.
A signer serves them only at [its `--metrics` address](../signer.md#watch-a-signer). [The runbook](../runbook.md) covers the alerts that read them.

";

fn described(scrape: &str) -> String {
    let comments = |tag: &'static str| {
        scrape.lines().filter_map(move |line| line.strip_prefix(tag)?.split_once(' '))
    };
    let kinds = BTreeMap::from_iter(comments("# TYPE "));
    let labels = |name: &str| {
        let series = scrape.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix('{'));
        let pairs = series.flat_map(|rest| rest.split(','));
        BTreeSet::from_iter(pairs.filter_map(|pair| Some(pair.split_once('=')?.0)))
    };
    let rows = BTreeMap::from_iter(comments("# HELP ")).into_iter().map(|(name, help)| {
        let help = help.trim_end_matches('.').to_owned();
        [listed([name]), kinds[name].to_owned(), listed(labels(name)), help]
    });
    table(["Metric", "Type", "Labels", "Meaning"], rows)
}

#[test]
fn the_page_has_every_metric_of_a_node_a_signer_and_a_gateway() {
    let (sandbox, net) = with_bank(&quick(4));
    let gateway = Gateway::start(&sandbox, "--from bank --read-token-file reader");
    // Two metrics show only while a validator is missing and an account has paid lately.
    net.kill(&[3]).unwrap();
    let mut node = String::new();
    until("a missing validator and a sender to show", || {
        sandbox.ok("transfer --from test:0 --to test:1 --amount 1");
        node = scrape(&observed(&net, 0)).unwrap();
        node.contains("keyturn_validator_missing{") && node.contains("sender_payments{")
    });
    let (_signer, address) = Signer::with_metrics(&sandbox);
    let signer = ok(send(http().get(format!("http://{address}/metrics"))));
    let gateway = gateway.scrape(&sandbox);
    let [node, signer, gateway] =
        [&node, signer.as_str().unwrap(), gateway.as_str().unwrap()].map(described);
    let parts = format!("## A node\n\n{node}## A signer\n\n{signer}## A gateway\n\n{gateway}");
    hold_page("metrics.md", &format!("{INTRODUCTION}{parts}"));
}
