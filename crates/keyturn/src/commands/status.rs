//! `keyturn status`.

use std::fmt::{self, Write};

use keyturn_api::{Absence, HistoryGap, HistoryKind, Missing, NetworkStatus, Slow, Status, paths};
use keyturn_client::Node;
use serde::Serialize;

use super::asked::Asked;
use super::block_on;
use crate::failure::Result;
use crate::output::Report;
use crate::setting::Setting;
use crate::timeout::Timeout;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A node's base URL. Of several, the first that answers is shown
    #[arg(long = "node", value_name = "URL", env = "KEYTURN_NODES", value_delimiter = ',')]
    #[arg(hide_env_values = true)]
    nodes: Vec<Setting<String>>,
    #[command(flatten)]
    asked: Asked,
    #[command(flatten)]
    timeout: Timeout,
}

#[derive(Serialize)]
struct Seen {
    url: String,
    /// A node may give this only to its operator.
    #[serde(flatten)]
    network: Option<NetworkStatus>,
    node: Status,
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let urls = self.asked.urls(&self.nodes)?;
        let ask = async |url: &String| {
            let node = Node::new(url)?;
            node.status().await?;
            // This waits at a node that has just started, so the status is read again.
            let network =
                node.get(paths::NETWORK, &()).await.ok().map(NetworkStatus::with_spare_weight);
            Ok(Seen { url: node.url().to_owned(), network, node: node.status().await? })
        };
        // A frozen node must not keep the operator from the next one.
        let first = futures_util::future::select_ok(urls.iter().map(|url| Box::pin(ask(url))));
        let seen = block_on(
            self.timeout.wait_for("a node's answer", async { first.await.map(|(seen, _)| seen) }),
        )?;
        let mut text = String::new();
        seen.write(&mut text)?;
        Ok(Report::new(&seen, text))
    }
}

impl Seen {
    fn write(&self, out: &mut String) -> fmt::Result {
        let Some(network) = &self.network else {
            let state = match (self.node.halted, self.node.caught_up) {
                (true, _) => "Halted or cut off",
                (false, true) => "Committing blocks,",
                (false, false) => "Behind or halted",
            };
            writeln!(out, "{state} at height {}", self.node.height)?;
            writeln!(out, "This address does not tell who is missing: ask the node's operator")?;
            return self.write_node(out);
        };
        self.write_chain(network, out)?;
        write_weight(network, out)?;
        self.write_node(out)?;
        write_missing(network, out)?;
        write_slowest(network, out)
    }

    fn write_chain(&self, network: &NetworkStatus, out: &mut String) -> fmt::Result {
        let (height, quiet) = (network.height, span(network.quiet_ms / 1000));
        match (network.halted, self.node.caught_up) {
            (true, _) if network.cut_off => {
                writeln!(out, "Halted or cut off at height {height}: no block for {quiet}")?
            }
            (true, _) => writeln!(out, "Halted at height {height}: no block for {quiet}")?,
            (false, true) => writeln!(out, "Committing blocks, at height {height}")?,
            (false, false) if network.follower && self.node.headers == height => {
                writeln!(out, "Behind or halted at height {height}: no block for {quiet}")?
            }
            (false, false) => writeln!(out, "This node is behind, at height {height}")?,
        }
        if network.time_is_behind {
            writeln!(out, "Payments wait until the blocks' time has caught up with the clocks")?;
        }
        Ok(())
    }

    fn write_node(&self, out: &mut String) -> fmt::Result {
        let is_stranded = self.network.as_ref().is_some_and(|it| it.stranded);
        let is_halted = self.network.as_ref().map_or(self.node.halted, |it| it.halted);
        let url = &self.url;
        match (self.node.validator, &self.node.reason) {
            (None, Some(why)) if is_stranded => writeln!(out, "{url} is a follower: {why}")?,
            (None, _) => writeln!(out, "{url} is a follower. Only a validator has links to all.")?,
            (Some(id), None) => writeln!(out, "{url} is validator {id}, and votes")?,
            (Some(id), Some(why)) if self.node.standby => {
                writeln!(out, "{url} is a standby of validator {id}: {why}")?
            }
            (Some(id), Some(why)) => {
                writeln!(out, "{url} is validator {id}, and does not vote: {why}")?
            }
        }
        if is_halted && self.node.headers > self.node.height {
            writeln!(out, "{}", super::resume::lacked_blocks(&self.node))?;
        } else if is_halted {
            writeln!(out, "Its last block is {}:{}", self.node.height, self.node.hash)?;
        }
        for HistoryGap { kind, from, to, .. } in &self.node.history_gaps {
            let kind = match kind {
                HistoryKind::Headers => "headers",
                HistoryKind::Bodies => "bodies or signatures",
                HistoryKind::Certificates => "certificates",
                HistoryKind::GenesisAccounts => "genesis accounts",
            };
            writeln!(
                out,
                "It lacks history, so keep every other copy: {kind} from {from} to {to}"
            )?;
        }
        if let Some(archived) = self.node.archived {
            writeln!(out, "Its archive reaches height {archived}")?;
            self.node
                .archive_trouble
                .iter()
                .try_for_each(|why| writeln!(out, "  Trouble: {why}"))?;
        }
        Ok(())
    }
}

fn write_weight(network: &NetworkStatus, out: &mut String) -> fmt::Result {
    let NetworkStatus { total_weight, needed_weight, voting_weight, unknown_weight, .. } = *network;
    let starting = network.missing.iter().filter(|it| it.reason == Absence::Restarting);
    let starting: u64 = starting.map(|it| it.weight.0).sum();
    let short = needed_weight.0.saturating_sub(voting_weight.0 + starting);
    let margin = match voting_weight.0.checked_sub(needed_weight.0) {
        _ if unknown_weight.0 > 0 => format!("this node cannot see a further {unknown_weight}"),
        Some(0) => "none to spare".to_owned(),
        Some(spare) => format!("{spare} to spare"),
        None if starting == 0 => format!("{short} short"),
        None if short == 0 => format!("{starting} more are starting"),
        None => format!("{starting} more start with a quorum, which is {short} short"),
    };
    writeln!(
        out,
        "Weight {voting_weight} of {total_weight} votes, and it takes {needed_weight}: {margin}"
    )
}

fn write_missing(network: &NetworkStatus, out: &mut String) -> fmt::Result {
    if network.cut_off {
        writeln!(
            out,
            "It hears so few that the others may be committing without it. Ask another node too."
        )?;
    }
    if network.halted && network.voting_weight >= network.needed_weight {
        writeln!(
            out,
            "A quorum votes. If the halt lasts, the block that it has voted on may be only on a node \
             that is down, as after standbys have taken over. Start such nodes, and keep their disks."
        )?;
    }
    if !network.missing.is_empty() {
        writeln!(out, "\nMissing")?;
    }
    network.missing.iter().try_for_each(|Missing { validator, operator, weight, reason }| {
        writeln!(
            out,
            "  validator {validator} of {operator}, weight {weight}: {}",
            reason.explain()
        )
    })
}

fn write_slowest(network: &NetworkStatus, out: &mut String) -> fmt::Result {
    if !network.slowest.is_empty() {
        writeln!(out, "\nSlowest")?;
    }
    for Slow { validator, operator, weight, late_ms, worst_ms } in &network.slowest {
        write!(out, "  validator {validator} of {operator}, weight {weight}: ")?;
        let need = if *weight > network.spare_weight { ". Blocks wait for it" } else { "" };
        writeln!(out, "{late_ms} ms late, and up to {worst_ms}{need}")?;
    }
    Ok(())
}

fn span(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7200 => format!("{} min {} s", seconds / 60, seconds % 60),
        _ => format!("{} h {} min", seconds / 3600, seconds % 3600 / 60),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_halt_in_which_a_quorum_votes_says_to_start_the_nodes_that_are_down() {
        for (halted, voting, says_it) in [(true, 3, true), (true, 2, false), (false, 4, false)] {
            let network = serde_json::from_value(json!({
                "height": 9, "halted": halted, "quiet_ms": 9000, "cut_off": false, "follower": false,
                "total_weight": 4, "needed_weight": 3, "voting_weight": voting, "unknown_weight": 0,
                "missing": [], "unknown": [], "stranded": false, "time_is_behind": false,
            }));
            let mut out = String::new();
            write_missing(&network.unwrap(), &mut out).unwrap();
            assert_eq!(out.contains("keep their disks"), says_it, "{out}");
        }
    }
}
