//! What a verifier must trust does not include the accelerator.

use std::process::Command;

/// The names of all that `package` links, with every feature on.
fn dependencies(package: &str) -> Vec<String> {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--all-features", "--edges=normal,build", "--prefix=none"])
        .args(["--package", package])
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    tree.lines().filter_map(|line| Some(line.split_once(' ')?.0.to_owned())).collect()
}

#[test]
fn only_a_node_links_the_alpha_library() {
    let links_it =
        |package| dependencies(package).iter().any(|name| name.starts_with("commonware"));
    assert!(links_it("keyturn-node"));
    for verifier in ["keyturn-chain", "keyturn-ledger", "keyturn-client", "keyturn-audit"] {
        assert!(!links_it(verifier), "{verifier}");
    }
}
