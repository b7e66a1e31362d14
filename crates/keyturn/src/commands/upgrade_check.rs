//! `keyturn upgrade-check`.

use futures_util::future::try_join_all;
use keyturn_api::Status;
use keyturn_chain::{Genesis, Height};
use keyturn_client::Node;
use keyturn_crypto::ProtocolVersion;
use serde::Serialize;
use serde_json::json;

use super::asked::Asked;
use super::block_on;
use crate::failure::Result;
use crate::output::Report;
use crate::setting::Setting;
use crate::timeout::Timeout;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The base URL of each node that you mean to upgrade
    #[arg(long = "node", value_name = "URL", env = "KEYTURN_NODES", value_delimiter = ',')]
    #[arg(hide_env_values = true)]
    nodes: Vec<Setting<String>>,
    #[command(flatten)]
    asked: Asked,
    #[command(flatten)]
    timeout: Timeout,
}

#[derive(Serialize)]
struct Checked {
    url: String,
    /// Null if the node may be upgraded.
    obstacle: Option<Obstacle>,
    advice: String,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Obstacle {
    Behind,
    OldVersion,
    RecentRaise,
    VacantSeat,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let urls = self.asked.urls(&self.nodes)?;
        let checks = try_join_all(urls.iter().map(|url| check(url)));
        let nodes = block_on(self.timeout.wait_for("every node's answer", checks))?;
        let is_ready = nodes.iter().all(|it| it.obstacle.is_none());
        let lines = Vec::from_iter(nodes.iter().map(|it| format!("{}: {}", it.url, it.advice)));
        let fields = json!({"ready": is_ready, "nodes": nodes});
        Ok(Report::new(&fields, lines.join("\n")).ok_if(is_ready))
    }
}

async fn check(url: &str) -> Result<Checked> {
    let node = Node::new(url)?;
    let (genesis, status) = (node.genesis().await?, node.status().await?);
    let obstacle = obstacle(&node, &genesis, &status).await?;
    let least = ProtocolVersion::OLDEST_LIVE;
    let advice = match obstacle {
        None => "ready for this release".to_owned(),
        Some(Obstacle::Behind) => "it is behind; ask again once it has caught up".to_owned(),
        Some(Obstacle::OldVersion) => {
            format!("first raise the protocol version to {least}, with release 0.4.1")
        }
        Some(Obstacle::RecentRaise) => {
            let blocks = settling_blocks(&genesis);
            format!("wait until {blocks} blocks have committed under protocol version {least}")
        }
        Some(Obstacle::VacantSeat) => {
            "its validator has never claimed its seat; wait until the node has voted".to_owned()
        }
    };
    Ok(Checked { url: node.url().to_owned(), obstacle, advice })
}

/// After a window no order of an earlier version is valid. After an epoch, a seal or an archive leads
/// back only to a block that this release can go on from.
fn settling_blocks(genesis: &Genesis) -> u64 {
    genesis.window_blocks.max(genesis.epoch_blocks) + 1
}

async fn obstacle(node: &Node, genesis: &Genesis, status: &Status) -> Result<Option<Obstacle>> {
    let is_live_after = async |height: Height| {
        anyhow::Ok(match height {
            _ if genesis.version.is_live() => true,
            Height::GENESIS => false,
            _ => node.next_committee(height).await?.committee.0.version.is_live(),
        })
    };
    Ok(if !status.caught_up {
        Some(Obstacle::Behind)
    } else if !is_live_after(status.height).await? {
        Some(Obstacle::OldVersion)
    } else if !is_live_after(status.height.back(settling_blocks(genesis))).await? {
        Some(Obstacle::RecentRaise)
    } else {
        (status.validator.is_some() && status.seat.is_none()).then_some(Obstacle::VacantSeat)
    })
}
