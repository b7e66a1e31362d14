//! Watches processes from outside.

use std::collections::HashMap;
use std::time::Instant;

use keyturn::failure::Result;
use keyturn::localnet::Localnet;
use keyturn::output::progress;
use keyturn_api::Status;

/// A node whose process has just been started.
pub struct Started<'a> {
    nodes: &'a Localnet,
    index: usize,
    at: Instant,
}

impl<'a> Started<'a> {
    pub fn now(nodes: &'a Localnet, index: usize) -> Result<Self> {
        Self::by(nodes, index, || nodes.start(&[index]).map(drop))
    }

    /// As [`Self::now`], for a node that `start` starts in a way of its own.
    pub fn by(
        nodes: &'a Localnet,
        index: usize,
        start: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        let at = Instant::now();
        start().map(|()| Self { nodes, index, at })
    }

    /// The seconds from its start until its status `is_done`, and that status. `what`
    /// completes "it never ...".
    pub async fn until(
        &self,
        what: &str,
        is_done: impl Fn(&Status) -> bool,
    ) -> Result<(f64, Status)> {
        let status = self.nodes.await_status(self.index, what, is_done).await?;
        let seconds = self.at.elapsed().as_secs_f64();
        progress(format_args!("node {} {what} after {seconds:.1} s", self.index));
        Ok((seconds, status))
    }
}

/// The most memory that a running node has had.
pub async fn peak_rss_mb(nodes: &Localnet, index: usize) -> Result<u64> {
    let reading = Reading::of(&nodes.overseen_nodes()?[index]).await?;
    Ok((reading.get("peak_resident_bytes") / 1e6) as u64)
}

/// A node's metrics by series, without the prefix that all share.
#[derive(Debug, Clone, Default)]
pub struct Reading(HashMap<String, f64>);

impl Reading {
    pub fn client() -> Result<reqwest::Client> {
        Ok(reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?)
    }

    pub async fn take(http: &reqwest::Client, api: &str) -> Result<Self> {
        let response = http.get(format!("{api}/metrics")).send().await?.error_for_status()?;
        Ok(Self::parse(&response.text().await?))
    }

    pub async fn of(node: &keyturn_client::Node) -> Result<Self> {
        Ok(Self::parse(&node.get_text(keyturn_api::paths::METRICS).await?))
    }

    fn parse(text: &str) -> Self {
        let series = |line: &str| {
            let (name, value) = line.strip_prefix("keyturn_")?.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        };
        let lines = text.lines().filter(|line| !line.contains("_bucket{"));
        Self(lines.filter_map(series).collect())
    }

    pub fn get(&self, series: &str) -> f64 {
        self.0.get(series).copied().unwrap_or_default()
    }

    pub fn suite(&self) -> Option<&str> {
        self.0.keys().find_map(|name| name.strip_prefix("suite{suite=\"")?.strip_suffix("\"}"))
    }

    /// Adds what each series grew by from `before` to `after`.
    pub fn add(&mut self, before: &Self, after: &Self) {
        for (series, value) in &after.0 {
            *self.0.entry(series.clone()).or_default() += value - before.get(series);
        }
    }
}
