//! The files in `deploy/`, run by the programs that they are for.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use futures_util::future::join_all;
use keyturn::localnet::{Init, free_ports};
use keyturn_api::{ErrorBody, ErrorCode, paths};
use serde_json::{Value, json};
use tempfile::{NamedTempFile, TempDir};
use tokio::process::Command;

use crate::harness::{Net, hex_of, settings, until};
use crate::programs::{BINARY, nginx};

fn deployed(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(name)
}

/// Runs a line of shell in `dir`, which must succeed. Returns all that it printed.
async fn run(dir: &Path, line: &str) -> String {
    let output = Command::new("sh").args(["-c", line]).current_dir(dir).output().await.unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{line}: {printed}");
    printed
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn every_alert_fires_in_its_story_and_no_other_does() {
    run(&deployed(""), "promtool test rules alerts.test.yml").await;
    let [rules, stories] =
        ["alerts.yml", "alerts.test.yml"].map(|it| fs::read_to_string(deployed(it)).unwrap());
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(stories.contains(&format!("\"{alert}\"")), "{alert} has no story");
    }
}

#[test]
fn every_alert_names_its_entry_in_the_runbook_which_has_no_other() {
    let [rules, runbook] =
        ["alerts.yml", "../docs/runbook.md"].map(|it| fs::read_to_string(deployed(it)).unwrap());
    let [alerts, entries] = [(&rules, "- alert: "), (&runbook, "\n### ")].map(|(text, mark)| {
        Vec::from_iter(text.split(mark).skip(1).map(|rest| rest.split_once('\n').unwrap()))
    });
    let names = |list: &[(&str, _)]| Vec::from_iter(list.iter().map(|(name, _)| name.to_string()));
    assert!(!alerts.is_empty());
    assert_eq!(names(&alerts), names(&entries));
    for ((name, rule), (_, entry)) in alerts.iter().zip(&entries) {
        let link = format!("runbook: docs/runbook.md#{}\n", name.to_lowercase());
        assert!(rule.contains(&link), "{name} lacks the annotation {link}");
        for part in ["Symptom", "Check", "Action", "Risk"] {
            assert!(entry.contains(&format!("- **{part}.** ")), "{name} has no {part}");
        }
    }
}

#[tokio::test]
#[ignore = "needs promtool"]
async fn prometheus_reads_the_metrics_whatever_an_operator_is_called() {
    let (mut weights, dir) = (NamedTempFile::new().unwrap(), TempDir::new().unwrap());
    let row = r#"0,"a\""} 7 #",1"#;
    writeln!(weights, "validator,operator,weight\n{row}").unwrap();
    let net = Net::up(&Init { weights: Some(weights.path().into()), ..settings(1) }).await;
    let metrics = net.metrics(0).await;
    assert!(metrics.contains(r#"operator="a\\\"} 7 #"} 1"#), "{metrics}");
    fs::write(dir.path().join("metrics"), metrics).unwrap();
    run(dir.path(), "promtool check metrics < metrics").await;
}

#[tokio::test]
#[ignore = "needs systemd-analyze"]
async fn systemd_finds_no_fault_in_the_units() {
    for name in ["keyturn.service", "keyturn-signer.service", "keyturn-gateway.service"] {
        let (unit, dir) = (fs::read_to_string(deployed(name)).unwrap(), TempDir::new().unwrap());
        let unit = unit.replace("/usr/local/bin/keyturn", BINARY);
        let unit = unit
            .replace("#LoadCredential", "LoadCredential")
            .replace("#Environment", "Environment");
        fs::write(dir.path().join(name), unit).unwrap();
        let printed = run(dir.path(), &format!("systemd-analyze verify ./{name}")).await;
        assert!(!printed.contains(name), "{printed}");
    }
}

#[tokio::test]
#[ignore = "needs nginx and openssl"]
async fn the_proxy_serves_payments_over_tls_to_known_clients_at_a_limited_rate() {
    let (net, dir) = (Net::up(&settings(1)).await, TempDir::new().unwrap());
    let (dir, port) = (dir.path(), free_ports(1).unwrap());
    run(
        dir,
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node \
        -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE \
        -keyout key.pem -out certificate.pem",
    )
    .await;
    run(dir, "for user in bank flood; do echo $user:$(openssl passwd -apr1 s3cret); done > users")
        .await;
    // The test moves the files and ports, and lowers the rate to one that any machine can exceed.
    let site = fs::read_to_string(deployed("nginx.conf")).unwrap();
    let site = (site.replace("/etc/keyturn/proxy", dir.to_str().unwrap()))
        .replace("listen 443", &format!("listen 127.0.0.1:{port}"))
        .replace("127.0.0.1:7601", net.url(0, "").trim_start_matches("http://"))
        .replace("rate=500r/s", "rate=1r/s");
    let _nginx = nginx(dir, &site, port);

    let certificate =
        reqwest::Certificate::from_pem(&fs::read(dir.join("certificate.pem")).unwrap());
    let http = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([certificate.unwrap()])
        .build()
        .unwrap();
    let url = |path: &str| format!("https://127.0.0.1:{port}{path}");
    let get = |user, path: &str| http.get(url(path)).basic_auth(user, Some("s3cret")).send();
    let stranger =
        until("nginx listens", async || http.get(url(paths::STATUS)).send().await.ok()).await;
    assert_eq!(stranger.status(), 401);
    assert_eq!(get("nobody", paths::STATUS).await.unwrap().status(), 401);
    for path in paths::FOR_OPERATORS.into_iter().chain(["/v1/%6eetwork", "/v1/../metrics"]) {
        assert_eq!(get("bank", path).await.unwrap().status(), 404, "{path}");
    }

    let flood = join_all((0..700).map(|_| get("flood", paths::HEALTH))).await;
    let busy = flood.into_iter().flatten().find(|answer| answer.status() == 429).unwrap();
    assert_eq!(busy.json::<ErrorBody>().await.unwrap().error.code, ErrorCode::Busy);

    // Over the megabyte that nginx takes by default.
    let padded =
        json!({ "transfer": hex_of(&net.pay(0, 1, 1, 1)) }).to_string() + &" ".repeat(2 << 20);
    let paid = http.post(url(paths::TRANSFERS)).basic_auth("bank", Some("s3cret")).body(padded);
    assert_eq!(paid.send().await.unwrap().json::<Value>().await.unwrap()["outcome"], "settled");
    let (keyturn, network) = (BINARY, net.localnet.network_file());
    run(dir, &format!("SSL_CERT_FILE=certificate.pem XDG_STATE_HOME=$PWD {keyturn} transfer --from test:0 --to test:1 \
        --amount 1 --network {} --node https://bank:s3cret@127.0.0.1:{port}", network.display())).await;
}
