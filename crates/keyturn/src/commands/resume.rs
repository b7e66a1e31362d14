//! `keyturn resume`.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use keyturn_api::{Absence, NetworkStatus, Status, paths};
use keyturn_chain::{Checkpoint, Height};
use keyturn_client::Node;
use keyturn_node::Home;

use super::block_on;
use crate::failure::{BAD_INPUT, Result, WithCode, code_of, failure};
use crate::output::{Report, can_ask, progress};
use crate::timeout::Timeout;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The home of the node that is held back
    #[arg(long, value_name = "H")]
    home: PathBuf,
    /// The chain's last block, as all operators have confirmed it. The node resumes there or not at all
    #[arg(long, value_name = "HEIGHT:HASH", value_parser = parse_block)]
    at: Option<Checkpoint>,
    /// Where that node's API is reached from here [default: the address in its config.toml]
    #[arg(long, value_name = "URL")]
    node: Option<String>,
    #[command(flatten)]
    timeout: Timeout,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let home = Home::new(self.home);
        let config = home.config().code(BAD_INPUT)?;
        if !home.is_running()? {
            return Err(failure(
                "not_running",
                format!("no node runs in {}", home.dir().display()),
            ));
        }
        let node = Node::new(&self.node.unwrap_or_else(|| config.api_url()))?;
        let mut request = None;
        let voting = self.timeout.wait_for("the node to vote", async {
            if node.status().await?.validator != config.validator {
                return Err(failure(
                    BAD_INPUT,
                    "the node that answers is not this home's validator",
                ));
            }
            resume(&home, &node, self.at, &mut request).await
        });
        let status = block_on(voting).map_err(|error| {
            let Some(_open) = request else { return error };
            let fate = match home.remove_resume_request() {
                true => "The request is withdrawn, and will not resume the node",
                false => "The node may have taken the request, so count it as resumed",
            };
            failure(&code_of(&error), format!("{error:#}. {fate}"))
        })?;
        Ok(Report::new(&status, "The node is voting"))
    }
}

/// How long `resume` waits for a node that has just started to look over its archive.
const SURVEY_WAIT: Duration = Duration::from_secs(10);

/// Once enough operators have resumed their nodes, the chain moves and the rest start to vote by
/// themselves. So this waits for a node that is on its way, but decides nothing for it.
async fn resume(
    home: &Home,
    node: &Node,
    at: Option<Checkpoint>,
    request: &mut Option<File>,
) -> Result<Status> {
    let is_held = |reason: &str| reason.starts_with("held back");
    let is_on_its_way = |reason: &str| {
        ["catching up", "restarted", "slow disk"].iter().any(|start| reason.starts_with(start))
    };
    let mut status = node.status().await?;
    let give_up_at = Instant::now() + SURVEY_WAIT;
    let is_unread = |trouble: &str| trouble.starts_with(keyturn_node::ARCHIVE_IS_UNREAD);
    while status.archive_trouble.as_deref().is_some_and(is_unread) && Instant::now() < give_up_at {
        tokio::time::sleep(SURVEY_WAIT / 100).await;
        status = node.status().await?;
    }
    let shown = last_block(&status);
    let was_held = status.reason.as_deref().is_some_and(is_held);
    let require_not_behind = |status: &Status| match status.archive_trouble.clone() {
        Some(it) if it.starts_with(keyturn_node::ARCHIVE_IS_AHEAD) => Err(failure("refused", it)),
        Some(it) if is_unread(&it) => {
            Err(failure("refused", format!("{it}. Run this again once it has looked")))
        }
        _ => Ok(()),
    };
    if was_held {
        require_all_blocks(&status)?;
        require_not_behind(&status)?;
        if let Some(trouble) = &status.archive_trouble {
            progress(format_args!("warning: its archive is in trouble: {trouble}"));
        }
        progress(format_args!("The node is held back, and its last block is {shown}"));
        match at.map(Ok).or_else(ask_for_last_block) {
            Some(at) => require_last_block(&status, at?)?,
            None => require_no_later_block(&settled_network(node).await?)?,
        }
        progress(
            "If this validator has run on another machine or disk, delete the signing.record there \
             before that ever starts again. It could vote in this halt too, and fork the chain",
        );
        *request = Some(home.request_resume(shown)?);
    } else if let Some(reason) = status.reason.as_deref().filter(|it| is_on_its_way(it)) {
        progress(format_args!("The node is not held back but {reason:?}. Waiting until it votes"));
    }
    while let Some(reason) = status.reason.as_deref() {
        if is_held(reason) && !was_held {
            let cause = "the node has only now been held back; to resume it, run this again";
            return Err(failure("refused", cause));
        }
        if is_held(reason) {
            // The node looks over its archive again before it grants the request.
            require_not_behind(&status)?;
            if status.halted {
                require_last_block(&status, shown)?;
            }
        } else if !is_on_its_way(reason) {
            return Err(failure("refused", format!("the node is not held back; it is {reason:?}")));
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
        status = node.status().await?;
    }
    Ok(status)
}

/// Unlike a checkpoint, it may be the genesis: a chain can halt before its first block.
fn parse_block(text: &str) -> std::result::Result<Checkpoint, &'static str> {
    match text.strip_prefix("0:").map(str::parse) {
        Some(Ok(hash)) => Ok(Checkpoint { height: Height::GENESIS, hash }),
        _ => text.parse(),
    }
}

/// For a node whose headers are ahead of its state.
pub(super) fn lacked_blocks(Status { height, headers, .. }: &Status) -> String {
    format!(
        "The node has verified that blocks up to {headers} are committed, and holds them only up to \
         {height}, so it cannot be resumed. Let it fetch them from a peer, or restore them. If they \
         are gone for good, see `keyturn node --give-up-above`"
    )
}

fn require_all_blocks(status: &Status) -> Result<()> {
    match status.headers > status.height {
        true => Err(failure("refused", lacked_blocks(status))),
        false => Ok(()),
    }
}

fn last_block(status: &Status) -> Checkpoint {
    Checkpoint { height: status.height, hash: status.hash }
}

fn require_last_block(status: &Status, expected: Checkpoint) -> Result<()> {
    let last = last_block(status);
    if last == expected {
        return Ok(());
    }
    let cause = format!("the node's last block is {last} and not {expected}, so it is not resumed");
    Err(failure("refused", cause))
}

/// The network's status, once the validators that catch up have had some time to end that.
async fn settled_network(node: &Node) -> Result<NetworkStatus> {
    let give_up_at = Instant::now() + SURVEY_WAIT;
    loop {
        let network: NetworkStatus = node.get(paths::NETWORK, &()).await?;
        let is_settled = network.missing.iter().all(|it| it.reason != Absence::Behind);
        if is_settled || require_no_later_block(&network).is_ok() || Instant::now() >= give_up_at {
            return Ok(network);
        }
        tokio::time::sleep(SURVEY_WAIT / 100).await;
    }
}

/// Every quorum includes one of any validators that weigh over a third. So if that many vote here, no
/// block can be replaced that the others have committed. A node that does not vote shows nothing, since
/// it may be a machine that its validator has left. Nor does being alone, since others may have joined.
fn require_no_later_block(network: &NetworkStatus) -> Result<()> {
    if 3 * network.voting_weight.0 > network.total_weight.0 {
        return Ok(());
    }
    let cause = "too few validators vote here to rule out later blocks, so the node is not resumed. \
                 Start any that are down, or name the chain's last block with --at, as all operators confirm it";
    Err(failure("refused", cause))
}

/// A person at a terminal says where the chain stands. `None` in a script.
fn ask_for_last_block() -> Option<Result<Checkpoint>> {
    progress(
        "If any node or archive holds a later block, resuming replaces that block and its payments",
    );
    can_ask().then(|| {
        progress(
            "Enter the highest block that the other operators have confirmed, as HEIGHT:HASH:",
        );
        let line = io::stdin().lines().next().transpose()?.unwrap_or_default();
        parse_block(line.trim()).map_err(|cause| failure(BAD_INPUT, cause))
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_validator_that_votes_counts_as_heard() {
        let passes_beside = |reason: Absence| {
            let network = serde_json::from_value(json!({
                "height": 9, "halted": true, "quiet_ms": 9000, "cut_off": false, "follower": false,
                "total_weight": 4, "needed_weight": 3, "voting_weight": 1, "unknown_weight": 0,
                "missing": [{"validator": 3, "operator": "", "weight": 3, "reason": reason}],
                "unknown": [], "stranded": false, "time_is_behind": false,
            }));
            require_no_later_block(&network.unwrap()).is_ok()
        };
        use Absence::*;
        for reason in [HeldBack, NoKey, OldBuild, Behind, NoLink] {
            assert!(!passes_beside(reason), "{reason:?}");
        }
    }
}
