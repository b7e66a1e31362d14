//! A directory is a wallet, a home or a signer's, and no command takes it for another or spoils it.

use std::fs;

use rustix::fs::{XattrFlags, getxattr, setxattr};

use crate::support::{Sandbox, quick};

const DESCRIBE: &str = "genesis descriptor --name test --operator alder --weight 1 --out out.json";
const SIGNER: &str = "signer init --address 127.0.0.1:7650 --dir";

/// Every file below the sandbox's `dir`, with its checksum.
fn contents(sandbox: &Sandbox, dir: &str) -> Vec<u8> {
    let list = [dir, "-type", "f", "-exec", "cksum", "{}", "+"];
    sandbox.command("find").args(list).output().unwrap().stdout
}

#[test]
fn no_directory_gets_a_second_purpose() {
    let sandbox = Sandbox::new();
    sandbox.stopped_network(&quick(1));
    sandbox.ok("account new all/wallet");
    sandbox.ok(&format!("{DESCRIBE} --home all/home"));
    sandbox.ok(&format!("{SIGNER} all/signer"));
    let before = contents(&sandbox, "all");
    let as_home = [
        &format!("{DESCRIBE} --home"),
        "init --genesis net/genesis.json --home",
        "key import net/node0/keys/ed25519.0.key --home",
    ];
    let homes = as_home.iter().flat_map(|it| [(*it, "all/wallet"), (*it, "all/signer")]);
    let others = [
        ("account new", "all/home"),
        ("account new", "all/signer"),
        ("account new", "net/node0"),
        (SIGNER, "all/wallet"),
        (SIGNER, "net/node0"),
    ];
    for (command, dir) in homes.chain(others) {
        let (status, json) = sandbox.run(&format!("{command} {dir}"));
        assert!(status == 1 && json["error"].to_string().contains(dir), "{command} {dir}: {json}");
    }
    assert_eq!(contents(&sandbox, "all"), before);
}

#[test]
fn no_key_is_erased_in_a_home_that_is_also_a_wallet() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    sandbox.ok("key rotate --home net/node0 --scheme ed25519 --wait");
    sandbox.ok("account new wallet");
    fs::copy(sandbox.path("wallet/account.json"), sandbox.path("net/node0/account.json")).unwrap();
    let refusal = sandbox.fails("bad_input", "key retire --home net/node0 --scheme ed25519");
    assert!(refusal.contains("also a wallet"), "{refusal}");
}

#[test]
fn a_signer_that_lacks_its_credentials_is_not_made_anew() {
    let sandbox = Sandbox::new();
    sandbox.ok(&format!("{SIGNER} signer"));
    for file in ["signer/node.json", "signer/operator.json"] {
        fs::remove_file(sandbox.path(file)).unwrap();
    }
    let before = contents(&sandbox, "signer");
    for token in ["", "--pkcs11 absent.so --token test"] {
        let refusal = sandbox.fails("bad_input", &format!("{SIGNER} signer {token}"));
        assert!(refusal.contains("a signer's already"), "{refusal}");
    }
    assert_eq!(contents(&sandbox, "signer"), before);
}

#[test]
fn no_output_takes_a_name_that_a_signer_or_a_node_needs() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    sandbox.ok(&format!("{SIGNER} signer"));
    for path in [
        "signer/signing.record",
        "signer/signing.copy",
        "signer/signing.mark",
        "signer/fingerprints.json",
        "signer/pin-refused",
        "net/node0/stopped.json",
        "net/node0/conflict-7.proof",
    ] {
        sandbox.fails("bad_input", &format!("checkpoint take --min-nodes 1 --out {path}"));
    }
    sandbox.ok("checkpoint take --min-nodes 1 --out net/node0/checkpoint");
}

#[test]
fn an_output_keeps_its_access_control_list() {
    const LIST: &str = "system.posix_acl_access";
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    // The owner writes, and the user 65001 reads. The group and all others are shut out.
    let entries = [(1_u16, 6_u16, !0_u32), (2, 4, 65001), (4, 0, !0), (16, 4, !0), (32, 0, !0)];
    let mut list = 2_u32.to_le_bytes().to_vec();
    for (tag, rights, id) in entries {
        list.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    let (path, mut kept) = (sandbox.path("out"), [0; 64]);
    fs::write(&path, "").unwrap();
    setxattr(&path, LIST, &list, XattrFlags::empty()).unwrap();
    sandbox.ok("checkpoint take --min-nodes 1 --out out");
    let length = getxattr(&path, LIST, &mut kept[..]).unwrap();
    assert_eq!(kept[..length], list);
}

#[test]
fn no_output_replaces_the_record_of_a_wallet_that_has_no_keys() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    for wallet in ["ann", "bob", "joint --threshold 2 --holder ann bob"] {
        sandbox.ok(&format!("account new {wallet}"));
    }
    let take = "checkpoint take --min-nodes 1 --out";
    sandbox.fails("bad_input", &format!("{take} joint/sent.sqlite"));
    fs::create_dir(sandbox.path("joint/sent")).unwrap();
    sandbox.fails("bad_input", &format!("{take} joint/sent/manifest"));
}
