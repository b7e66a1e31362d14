//! A file with more receivers than can be asked about one by one.

use std::fmt::Write;
use std::fs;
use std::sync::Arc;

use keyturn_api::{ErrorCode, Standings};

use crate::closure::{Why, open};
use crate::operators::api;
use crate::relay::{Fault, Relay};
use crate::support::{Sandbox, quick};

const LISTS: &str = "/v1/accounts?";

#[test]
fn receivers_are_looked_up_in_lists_and_old_or_lying_nodes_do_not_change_what_an_honest_one_says() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::Receivers, quick(1)));
    let known = sandbox.ok("account show test:1")["id"].take();
    let mut file = format!("to,amount,reference\n{},7,KNOWN\n", known.as_str().unwrap());
    (0..249).for_each(|row| writeln!(file, "{row:064x},1,R-{row}").unwrap());
    fs::write(sandbox.path("day.csv"), file).unwrap();
    let forecast = |relays: &[&Relay]| {
        let nodes: String = relays.iter().map(|relay| format!(" --node {}", relay.url)).collect();
        let (_, report) = sandbox.run(&format!("pay day.csv --from test:0 --dry-run{nodes}"));
        let rows = report["payments"].as_array().unwrap_or_else(|| panic!("{report}"));
        rows.iter().filter(|row| !row["problem"].is_null()).count()
    };
    let relay = |route, fault| Relay::new(api(&net, 0), route, fault);

    let honest = relay("/no-route", Fault::Swallow);
    assert_eq!(forecast(&[&honest]), 249);
    assert!(honest.requests(&format!("/v1/accounts/{:056}", 0)).is_empty());

    assert_eq!(forecast(&[&relay(LISTS, Fault::Refuse(ErrorCode::NotFound))]), 249);
    let known = known.as_str().unwrap().parse().unwrap();
    let deny = move |bytes: axum::body::Bytes| {
        let mut said: Standings = serde_json::from_slice(&bytes).unwrap();
        said.unknown.push(known);
        serde_json::to_vec(&said).unwrap()
    };
    let liar = relay(LISTS, Fault::Edit(Arc::new(deny)));
    assert_eq!(forecast(&[&liar]), 250);
    assert_eq!(forecast(&[&liar, &liar, &liar, &honest]), 249);
}

#[test]
fn no_node_passes_an_unknown_receiver_off_as_open() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::Receivers, quick(1)));
    let known = sandbox.ok("account show test:1")["id"].as_str().unwrap().to_owned();
    let all_open = Fault::json(|said: &mut Standings| said.unknown.clear());
    let lists = Relay::new(api(&net, 0), LISTS, all_open);
    let other = Fault::Instead(format!("/v1/accounts/{known}"));
    let liar = Relay::new(&lists.url, "/v1/accounts/00000000", other);
    for rows in [1, 130] {
        let mut file = "to,amount,reference\n".to_owned();
        (0..rows).for_each(|row| writeln!(file, "{row:064x},1,R-{row}").unwrap());
        fs::write(sandbox.path("day.csv"), file).unwrap();
        let nodes = format!("{},{}", liar.url, api(&net, 0));
        let (_, report) =
            sandbox.run(&format!("pay day.csv --from test:0 --dry-run --node {nodes}"));
        assert_eq!(report["problems"], rows, "{report}");
    }
}

#[test]
fn nodes_that_agree_on_a_long_list_do_not_speak_for_one_that_is_silent() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&open(Why::Receivers, quick(1)));
    let all_open = Fault::json(|said: &mut Standings| said.unknown.clear());
    let relays =
        [all_open.clone(), all_open, Fault::Hang].map(|it| Relay::new(api(&net, 0), LISTS, it));
    let mut file = "to,amount,reference\n".to_owned();
    (0..130).for_each(|row| writeln!(file, "{row:064x},1,R-{row}").unwrap());
    fs::write(sandbox.path("day.csv"), file).unwrap();
    let nodes = relays.each_ref().map(|relay| relay.url.as_str()).join(",");
    let (_, report) = sandbox.run(&format!("pay day.csv --from test:0 --dry-run --node {nodes}"));
    assert_eq!(report["problems"], 130);
}
