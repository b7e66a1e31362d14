//! Every file of a wallet or a client is damaged in turn, or replaced by an older copy.

use std::fs;

use super::{balance, shell, with_bank};
use crate::paying::{short_window, write_payments};
use crate::support::wait_blocks;

const PAY: &str = "transfer --from bank --to test:1 --amount 1 --reference";
const FOLLOW: &str = "account follow bank --cursor client/cursor --out client/in --once";
const KEPT: &str = "bank client state-home";
const REMEDIES: [&str; 4] = ["estore", "Remove it", "Put back", "Put that file back"];

/// A flipped bit at its start, middle and end, its first half, and the older copy.
fn damaged(bytes: &[u8], older: Option<Vec<u8>>) -> Vec<Vec<u8>> {
    let flipped = [0, bytes.len() / 2, bytes.len() - 1].map(|place| {
        let mut flipped = bytes.to_vec();
        flipped[place] ^= 1;
        flipped
    });
    let others = [Some(bytes[..bytes.len() / 2].to_vec()), older.filter(|older| older != bytes)];
    flipped.into_iter().chain(others.into_iter().flatten()).collect()
}

#[test]
fn each_use_mends_damage_or_names_the_file_and_nothing_is_paid_or_listed_twice() {
    let (sandbox, net) = with_bank(&short_window(1));
    write_payments(&sandbox, 5);
    sandbox.ok("localnet migrate --dir net --suite hybrid");
    shell(&sandbox, "mkdir client older whole");
    sandbox.ok("pay day.csv --from bank");
    sandbox.ok(&format!("{PAY} first"));
    shell(&sandbox, &format!("keyturn {FOLLOW}; cp -a {KEPT} older"));
    sandbox.ok("transfer --from test:0 --to bank --amount 7");
    sandbox.ok("localnet migrate --dir net --suite lattice");
    let last = sandbox.ok(&format!("{PAY} last"));
    shell(&sandbox, &format!("keyturn {FOLLOW}; cp -a {KEPT} whole"));
    let lines = fs::read(sandbox.path("client/in")).unwrap();
    wait_blocks(&net, 0, 45);
    let retry = format!("{PAY} last");

    let files = shell(&sandbox, &format!("find {KEPT} -type f -size +0 ! -name in"));
    for kind in ["account.json", ".key", "anchor", "cursor"] {
        assert!(files.contains(kind), "{files}");
    }
    for file in files.lines() {
        let whole = fs::read(sandbox.path(&format!("whole/{file}"))).unwrap();
        let older = fs::read(sandbox.path(&format!("older/{file}"))).ok();
        for (case, bytes) in damaged(&whole, older).into_iter().enumerate() {
            shell(&sandbox, &format!("rm -r {KEPT}; cp -a whole/* ."));
            fs::write(sandbox.path(file), bytes).unwrap();
            let is_follower = file.starts_with("client");
            let (status, json) = sandbox.run(if is_follower { FOLLOW } else { &retry });
            let (message, name) = (json["error"].to_string(), file.rsplit('/').next().unwrap());
            let is_mended = status == 0 && (is_follower || json["id"] == last["id"]);
            let is_named = message.contains(name) && REMEDIES.iter().any(|it| message.contains(it));
            assert!(is_mended || is_named, "{file}, case {case}: {json}");
            assert_eq!(fs::read(sandbox.path("client/in")).unwrap(), lines, "{file}, case {case}");
            let lost = files.lines().find(|it| !sandbox.path(it).exists());
            assert_eq!(lost, None, "{file}, case {case}");
        }
    }
    shell(&sandbox, &format!("rm -r {KEPT}; cp -a whole/* ."));
    assert_eq!(balance(&sandbox), 1000);
}
