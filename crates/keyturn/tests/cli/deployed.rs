//! The image and the dashboard, run by the programs that they are for.

use std::fs;
use std::process::Stdio;

use keyturn::commands::block_on;
use keyturn::localnet::{Killed, free_ports};
use serde_json::Value;

use crate::closure::{Why, open};
use crate::gateway::{Gateway, http, ok, orders, send};
use crate::operators::api;
use crate::signer::{Signer, move_key};
use crate::support::{BINARY, Sandbox, quick, until};
use crate::wallets::shell;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn a_signer_serves_every_metric_that_its_alerts_name() {
    let sandbox = Sandbox::new();
    let _net = sandbox.stopped_network(&quick(1));
    let (_signer, address) = Signer::with_metrics(&sandbox);
    let metrics = ok(send(http().get(format!("http://{address}/metrics"))));
    let served = metrics.as_str().unwrap().lines().filter_map(|it| it.split([' ', '{']).next());
    let rules = fs::read_to_string(format!("{ROOT}/deploy/alerts.yml")).unwrap();
    let words = rules.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("keyturn_signer_")));
    assert!(!names.is_empty());
    for name in names {
        assert!(served.clone().any(|it| it == name), "{name} is not served");
    }
}

#[test]
#[ignore = "needs prometheus and promtool"]
fn prometheus_has_a_number_for_each_query_of_the_dashboard() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&open(Why::Scraper, quick(1)));
    let (_signer, signer_address) = Signer::with_metrics(&sandbox);
    move_key(&sandbox);
    block_on(net.up()).unwrap();
    sandbox.ok("account new bank --suite classical");
    sandbox.ok("account open bank --from test:0 --amount 1000");
    let (gateway, order) = (Gateway::start(&sandbox, "--from bank"), orders(&sandbox));
    let deployed = |name| fs::read_to_string(format!("{ROOT}/deploy/{name}")).unwrap();
    let address = |url: &str| url.trim_start_matches("http://").trim_end_matches('/').to_owned();
    let settings = (deployed("prometheus.yml").replace(": 5s", ": 1s"))
        .replace("127.0.0.1:7601", &address(api(&net, 0)))
        .replace("127.0.0.1:7652", &signer_address)
        .replace("127.0.0.1:7650", &address(&gateway.url));
    fs::write(sandbox.path("prometheus.yml"), settings).unwrap();
    fs::write(sandbox.path("alerts.yml"), deployed("alerts.yml")).unwrap();
    let listen = format!("127.0.0.1:{}", free_ports(1).unwrap());
    let mut prometheus = sandbox.command("prometheus");
    prometheus.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
    prometheus.arg(format!("--web.listen-address={listen}")).stderr(Stdio::null());
    let _prometheus = Killed(prometheus.spawn().unwrap());

    let dashboard: Value = serde_json::from_str(&deployed("dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let queries = Vec::from_iter(panels.filter_map(|it| it["targets"].as_array()).flatten());
    assert!(queries.len() > 20);
    let mut payments = 0..;
    for query in queries.iter().map(|it| it["expr"].as_str().unwrap()) {
        let query = query.replace("$node", ".*").replace("$__rate_interval", "5m");
        until(&query, || {
            // A quantile needs payments between two scrapes.
            ok(gateway.pay(&order(&format!("PAY-{}", payments.next().unwrap()), 1)));
            let mut ask = sandbox.command("promtool");
            ask.args(["query", "instant", "--format=json", &format!("http://{listen}"), &query]);
            let answer: Value =
                serde_json::from_slice(&ask.output().unwrap().stdout).unwrap_or_default();
            answer[0]["value"][1].as_str().is_some_and(|it| it.parse().is_ok_and(f64::is_finite))
        });
    }
}

#[test]
#[ignore = "needs umoci and unshare"]
fn the_demo_runs_from_the_unpacked_image() {
    let sandbox = Sandbox::new();
    shell(&sandbox, &format!("KEYTURN_BIN='{BINARY}' '{ROOT}/scripts/image' image"));
    shell(&sandbox, "umoci unpack --rootless --image image:keyturn bundle");
    let bundle: Value =
        serde_json::from_slice(&fs::read(sandbox.path("bundle/config.json")).unwrap()).unwrap();
    let [program, folder] = [&bundle["process"]["args"][0], &bundle["process"]["cwd"]];
    // A runtime would mount these two.
    let enter = format!(
        "cd bundle/rootfs; for it in proc dev; do mkdir $it; mount --rbind /$it $it; done; \
         exec env -i HOME={folder} $(command -v unshare) --root . --wd {folder} \
         {program} demo"
    );
    let printed = shell(&sandbox, &format!("unshare --map-root-user --mount sh -ec '{enter}'"));
    assert!(printed.contains("ml-dsa-65"), "{printed}");
}
