//! A real browser, and a stand-in for a node whose answers a test can change between polls.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Json, Router};
use keyturn_api::paths;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::harness::{Net, PATIENCE};

fn browser() -> PathBuf {
    let folders: Vec<_> = std::env::split_paths(&std::env::var_os("PATH").unwrap()).collect();
    let names = ["chromium", "chromium-browser", "google-chrome"];
    let programs = names.iter().flat_map(|name| folders.iter().map(move |dir| dir.join(name)));
    programs.into_iter().find(|program| program.is_file()).expect("Chromium is on PATH")
}

/// The page's elements after its script has polled about five times.
pub async fn render(url: &str) -> String {
    let profile = TempDir::new().unwrap();
    let mut command = Command::new(browser());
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
    command.args(["--virtual-time-budget=5500", "--dump-dom", url]).kill_on_drop(true);
    let output = tokio::time::timeout(PATIENCE, command.output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().split("<style>").next().unwrap().to_owned()
}

/// What `phone.html` measures of the page of the stand-in at `url`.
pub async fn measure_on_a_phone(url: &str) -> Value {
    let page = render(&format!("{url}phone")).await;
    let (_, measured) = page.split_once("<pre id=\"measured\">").unwrap();
    serde_json::from_str(measured.split('<').next().unwrap()).unwrap()
}

/// The markup from the element with this id to the end of its section or paragraph.
pub fn part<'a>(page: &'a str, id: &str) -> &'a str {
    let (_, rest) = page.split_once(&format!("id=\"{id}\"")).unwrap_or_else(|| panic!("{page}"));
    let end =
        if ["health", "node", "rate", "voting"].contains(&id) { "</p>" } else { "</section>" };
    rest.split(end).next().unwrap()
}

/// Serves the page and the answers of `net`'s node 0 as they are now, and returns its URL. `change`
/// gets the number of the poll and the answers by path. A path that it removes fails.
pub async fn stand_in(
    net: &Net,
    change: impl Fn(usize, &mut Value) + Send + Sync + 'static,
) -> String {
    let mut answers = json!({});
    for path in [paths::STATUS, paths::NETWORK, paths::GENESIS, paths::SCHEDULE, paths::SUPPLY] {
        answers[path] = net.get(0, path).await.ok();
    }
    let page = net.http.get(net.url(0, paths::PAGE)).send().await.unwrap().text().await.unwrap();
    let shared = Arc::new((answers, change, AtomicUsize::new(0)));
    let answer = async move |request: Request| {
        let ((answers, change, polls), path) = (&*shared, request.uri().path());
        let mut answers = answers.clone();
        change(polls.fetch_add((path == paths::STATUS).into(), Relaxed), &mut answers);
        match answers.get(path) {
            Some(answer) if answer.get("error").is_some() => {
                (StatusCode::INTERNAL_SERVER_ERROR, Json(answer.clone())).into_response()
            }
            Some(answer) => Json(answer.clone()).into_response(),
            None => StatusCode::BAD_GATEWAY.into_response(),
        }
    };
    let phone = Html(include_str!("phone.html"));
    let routes = Router::new().route(paths::PAGE, get(Html(page))).route("/phone", get(phone));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes.fallback(answer)).into_future());
    url
}
