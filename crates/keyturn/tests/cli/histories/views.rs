//! The sets of nodes that questions are put through.

use keyturn_api::ErrorCode;
use rand::RngExt;
use rand::rngs::StdRng;

use super::story::{SENDERS, Story};
use crate::current_state::frozen;
use crate::gateway::Gateway;
use crate::operators::api;
use crate::relay::{Fault, LOG, Relay};
use crate::support::height;

pub struct View {
    pub name: &'static str,
    /// The option that names its nodes.
    pub nodes: String,
    /// With one that has all history, no answer may be unknown.
    pub has_honest_node: bool,
    gateways: [Gateway; 2],
    pub shop: Gateway,
    _relays: Vec<Relay>,
}

impl View {
    /// The node that is seen is the last of `relays`.
    fn new(story: &Story, name: &'static str, relays: Vec<Relay>, honest: Option<Relay>) -> Self {
        let urls =
            Vec::from_iter(relays.last().into_iter().chain(&honest).map(|it| it.url.clone()));
        let nodes = format!("--node {}", urls.join(","));
        let gateways =
            SENDERS.map(|it| Gateway::start(&story.sandbox, &format!("--from {it} {nodes}")));
        let shop = Gateway::start(&story.sandbox, &format!("--from test:1 {nodes}"));
        let has_honest_node = honest.is_some();
        Self {
            name,
            nodes,
            has_honest_node,
            gateways,
            shop,
            _relays: relays.into_iter().chain(honest).collect(),
        }
    }

    pub fn gateway(&self, sender: &str) -> &Gateway {
        &self.gateways[SENDERS.iter().position(|it| *it == sender).unwrap()]
    }
}

/// A node with all of `faults`.
fn spoiled(story: &Story, faults: Vec<(&'static str, Fault)>) -> Vec<Relay> {
    let mut relays = Vec::<Relay>::new();
    for (route, fault) in faults {
        let upstream = relays.last().map_or(api(&story.net, 0), |it| &it.url);
        relays.push(Relay::new(upstream, route, fault));
    }
    relays
}

/// A node that goes on proving the senders' present states, and hides its log.
pub fn stale(story: &Story) -> Vec<Relay> {
    let show = |sender, nodes: &str| story.sandbox.ok(&format!("account show {sender} {nodes}"));
    let route = |sender| &*format!("{}$", show(sender, "")["id"].as_str().unwrap()).leak();
    let mut faults = Vec::from(SENDERS.map(|sender| (route(sender), frozen())));
    faults.push((LOG, Fault::empty_log()));
    let relays = spoiled(story, faults);
    for sender in SENDERS {
        show(sender, &format!("--node {}", relays.last().unwrap().url));
    }
    relays
}

pub fn all(story: &Story, stale: Vec<Relay>, random: &mut StdRng) -> Vec<View> {
    let small_pages = || ("statement", Fault::Query("limit=2"));
    let honest = || spoiled(story, vec![small_pages()]).pop();
    let cut = random.random_range(1..height(&story.net, 0));
    let pruned = vec![small_pages(), ("statement", Fault::PrunedBelow(cut))];
    let hiding = || {
        let gone = ("statement|/references/", Fault::Refuse(ErrorCode::Pruned));
        spoiled(story, vec![gone, (LOG, Fault::empty_log())])
    };
    let code = if random.random() { ErrorCode::TooOld } else { ErrorCode::Conflict };
    let refusing = || spoiled(story, vec![("statement|/references", Fault::Refuse(code))]);
    vec![
        View::new(story, "a stale node beside an honest one", stale, honest()),
        View::new(story, "a liar beside an honest node", refusing(), honest()),
        View::new(story, "a node that prunes", spoiled(story, pruned), None),
        View::new(story, "a node that hides all history", hiding(), None),
        View::new(story, "a liar alone", refusing(), None),
    ]
}
