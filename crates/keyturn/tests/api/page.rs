//! The migration page, in a real browser.

use std::io::Write;
use std::path::{Path, PathBuf};

use keyturn::localnet::Init;
use keyturn::operator::{OperatorClient, Terms};
use keyturn_api::paths;
use keyturn_chain::control::Change;
use keyturn_crypto::{Scheme, Suite};
use tempfile::{NamedTempFile, TempDir};
use tokio::process::Command;

use crate::harness::{Net, PATIENCE, settings, until};

const MARKUP: &str = "<img src=x onerror=alert(1)> & Sons";

fn browser() -> Option<PathBuf> {
    let folders: Vec<_> = std::env::split_paths(&std::env::var_os("PATH")?).collect();
    let names = ["chromium", "chromium-browser", "google-chrome"];
    let programs = names.iter().flat_map(|name| folders.iter().map(move |dir| dir.join(name)));
    programs.into_iter().find(|program| program.is_file())
}

/// The page's elements after its script has polled a few times.
async fn render(browser: &Path, url: &str) -> String {
    let profile = TempDir::new().unwrap();
    let mut command = Command::new(browser);
    command.args(["--headless", "--disable-gpu", "--disable-dev-shm-usage", "--no-first-run"]);
    // It has no business anywhere but at the node.
    command.args([
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
    ]);
    command.args(["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]);
    command.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    command.arg(format!("--user-data-dir={}", profile.path().display()));
    command.args(["--virtual-time-budget=3500", "--dump-dom", url]).kill_on_drop(true);
    let output = tokio::time::timeout(PATIENCE, command.output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().split("<style>").next().unwrap().to_owned()
}

#[tokio::test]
async fn the_page_names_whom_to_chase_and_keeps_names_as_text() {
    let Some(browser) = browser() else { return eprintln!("skipped: no Chromium on PATH") };
    let mut weights = NamedTempFile::new().unwrap();
    write!(weights, "validator,operator,weight\n0,North,40\n1,South,40\n2,{MARKUP},20\n").unwrap();
    let net = Net::up(&Init { weights: Some(weights.path().into()), ..settings(3) }).await;
    let operator_client =
        |index| OperatorClient::open(net.localnet.home(index).dir(), None).unwrap();
    for index in [0, 1] {
        operator_client(index).register(Scheme::ML_DSA_65).await.unwrap();
    }
    let proposed =
        operator_client(0).propose(Change::Suite(Suite::HYBRID), Terms::default()).await.unwrap();
    operator_client(1).approve(proposed.proposal).await.unwrap();
    until("a postponement", async || {
        (net.get(0, paths::SCHEDULE).await.ok()["pending"]["state"] == "postponed").then_some(())
    })
    .await;

    let page = render(&browser, &net.url(0, paths::PAGE)).await;
    let (_, chase) = page.split_once("Whom to chase").unwrap_or_else(|| panic!("{page}"));
    let (chase, voters) = chase.split_once("Who is voting").unwrap();
    assert!(chase.contains("&lt;img src=x onerror=alert(1)&gt; &amp; Sons"), "{chase}");
    assert!(!page.contains("<img"));
    assert!(voters.contains("North") && voters.contains("Validator 0, weight 40"), "{voters}");
    for expected in ["Height 0 to now", "Hybrid coming", ">postponed<", "blocks/s", ">Live<"] {
        assert!(page.contains(expected), "the page lacks {expected:?}: {page}");
    }
    assert!(page.contains(&proposed.proposal.to_string()));
}
