//! The gateway's directory of banks.

use super::iso20022::{message, post, start, statuses};
use super::{Gateway, refused};
use crate::support::quick;
use crate::wallets::with_bank;

#[test]
fn a_transaction_that_the_directory_leaves_open_is_paid_once_that_is_mended() {
    let (sandbox, _net) = with_bank(&quick(1));
    let member = "<ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021040078</MmbId>";
    let agent = format!("<ClrSysMmbId>{member}</ClrSysMmbId>");
    let text = message(&[(1, "1.25")]).replace("<BICFI>BBBBFRPP</BICFI>", &agent);
    let unclear = ["021040078", "21040078"].map(|id| start(&sandbox, id, "test:1"));
    for gateway in &unclear {
        refused(400, "malformed", post(gateway, &text));
    }
    let id = sandbox.ok("account show test:1")["id"].take();
    let rows = format!("agent,account,clearing_system\n021040078,{id},USABA\n");
    std::fs::write(sandbox.path("agents.csv"), rows).unwrap();
    let mended = Gateway::start(&sandbox, "--from bank --currency EUR --directory agents.csv");
    for gateway in [&mended].into_iter().chain(&unclear) {
        assert_eq!(statuses(gateway, &text), "ACSC");
    }
}
