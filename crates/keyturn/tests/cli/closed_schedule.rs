//! What the schedule of a closed network says to a caller with no right.

use crate::closure::closed;
use crate::operators::{activation, api};
use crate::support::{Sandbox, quick};

#[test]
fn a_hidden_list_of_openers_is_not_counted() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&closed(quick(1)));
    let id = |name| sandbox.ok(&format!("account new {name}"))["id"].as_str().unwrap().to_owned();
    let openers = ["ann", "bob"].map(id).join(",");
    let proposed = sandbox.ok(&format!("schedule propose --home net/node0 --openers {openers}"));
    activation(&sandbox, &net, proposed["proposal"].as_str().unwrap());
    let shown = |pass: &[&str]| {
        let mut command = sandbox.command(sandbox.program());
        command.args(["schedule", "show", "--node", api(&net, 0)]).args(pass);
        String::from_utf8(command.output().unwrap().stdout).unwrap()
    };
    assert!(shown(&[]).contains("opened by listed accounts"));
    assert!(shown(&["--as", "net/reader"]).contains("opened by 2 listed accounts"));
}
