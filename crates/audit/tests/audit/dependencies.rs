//! An auditor reads less code if the audit links none that votes or serves.

use std::process::Command;

#[test]
fn an_audit_links_neither_consensus_nor_the_node() {
    let tree = "tree --offline --package keyturn-audit --edges normal --prefix none";
    let output = Command::new(env!("CARGO")).args(tree.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let listed = String::from_utf8(output.stdout).unwrap();
    let links = |name| listed.lines().any(|line| line.split(' ').next() == Some(name));
    assert!(links("keyturn-chain"), "{listed}");
    for name in ["keyturn-consensus", "keyturn-protocol", "keyturn-node"] {
        assert!(!links(name), "it links {name}");
    }
}
