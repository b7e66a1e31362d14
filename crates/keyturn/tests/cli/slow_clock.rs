//! A client whose clock is behind the blocks' time cannot tell their age.

use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;

use crate::closure::closed;
use crate::current_state::frozen;
use crate::dates::shift_clock;
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick};

#[test]
fn a_slow_clock_waits_for_a_slow_node_as_it_would_beside_an_old_state() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    let entries = |nodes: &str| {
        let mut command = sandbox.keyturn(&format!("account show test:1 --node {nodes}"));
        shift_clock(&mut command, "-5m");
        let shown: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
        shown["entries"].as_u64().unwrap_or_else(|| panic!("{shown}"))
    };
    let liar = Relay::new(api(&net, 0), "/accounts/", frozen());
    assert_eq!(entries(&liar.url), 0);
    sandbox.ok("transfer --from test:0 --to test:1 --amount 1");
    sandbox.forget_anchors();
    // That is longer than other nodes get beside a recent state.
    let delay = Fault::Edit(Arc::new(|answer| {
        std::thread::sleep(Duration::from_millis(1300));
        answer.to_vec()
    }));
    let honest = Relay::new(api(&net, 0), "/accounts/", delay);
    assert_eq!(entries(&format!("{},{}", liar.url, honest.url)), 1);
}
