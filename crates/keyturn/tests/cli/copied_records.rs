//! Signing records that are copied, put back or moved.

use std::fs;

use keyturn::localnet::Localnet;

use crate::full_disk::with_own_mounts;
use crate::signer::succeed;
use crate::support::{
    Sandbox, height, quick, reason, resume, start_until_voting, until, wait_blocks,
};

fn shell(sandbox: &Sandbox, script: &str) {
    let mut command = sandbox.command("sh");
    command.args(["-ec", script]);
    succeed(command);
}

/// Puts a copy in place of the node's home, which becomes `oldN`.
fn replace_by_copy(sandbox: &Sandbox, node: usize) {
    shell(sandbox, &format!("mv net/node{node} old{node}; cp -a old{node} net/node{node}"));
}

fn await_held_back(net: &Localnet, node: usize) {
    until("it is held back", || {
        reason(net, node).expect("it must not vote").starts_with("held back")
    });
}

#[test]
fn homes_that_were_copied_before_the_launch_vote_once_they_are_declared_unused() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(4));
    for node in net.all() {
        replace_by_copy(&sandbox, node);
        sandbox.ok(&format!("record declare-unused --home net/node{node}"));
    }
    start_until_voting(&net);
    wait_blocks(&net, 0, 3);
}

#[test]
fn a_backup_from_before_the_launch_begins_no_second_chain_unless_it_is_resumed() {
    let sandbox = Sandbox::new();
    let net = sandbox.stopped_network(&quick(1));
    replace_by_copy(&sandbox, 0);
    net.start(&[0]).unwrap();
    await_held_back(&net, 0);
    assert_eq!(height(&net, 0), 0);
    sandbox.ok(&resume(&net, 0));
    wait_blocks(&net, 0, 3);
}

#[test]
fn a_backup_that_is_written_in_place_is_held_back_and_a_change_of_owner_is_not() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    net.kill(&[0]).unwrap();
    shell(&sandbox, "chown -R $(id -u) net/node0; find net/node0 -exec touch {} +");
    start_until_voting(&net);

    net.pause(&[0]).unwrap();
    shell(&sandbox, "cp -a net/node0/. backup");
    net.resume(&[0]).unwrap();
    wait_blocks(&net, 0, 3);
    net.kill(&[0]).unwrap();
    shell(&sandbox, "find net/node0 -type f ! -name 'signing.*' -delete; cp -a backup/. net/node0");
    net.start(&[0]).unwrap();
    await_held_back(&net, 0);
}

#[test]
fn a_needed_validator_whose_record_is_sent_votes_by_itself_and_its_old_home_does_not() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    net.down().unwrap();
    replace_by_copy(&sandbox, 0);
    let expected = sandbox.ok("record expect --home net/node0");
    let send = format!("record send --home old0 --to {}", expected["code"].as_str().unwrap());
    sandbox.fails("usage", &format!("{send}0 --out sent"));
    sandbox.fails("bad_input", &format!("{send} --out old0/config.toml/sent"));
    sandbox.ok(&format!("{send} --out mislaid"));
    sandbox.fails("bad_input", &format!("{send} --out mislaid"));
    sandbox.ok(&format!("{send} --out sent"));
    sandbox.fails("refused", "record receive --home old0 sent");
    sandbox.ok("record receive --home net/node0 sent");
    start_until_voting(&net);
    wait_blocks(&net, 0, 3);
    sandbox.fails("bad_input", "record expect --home net/node0");

    net.down().unwrap();
    shell(&sandbox, "mv net/node0 new0; mv old0 net/node0");
    net.start(&[0]).unwrap();
    await_held_back(&net, 0);
}

#[test]
#[ignore = "needs strace, and the right to trace a process"]
fn a_receive_that_fails_at_any_sync_can_be_repeated() {
    let sandbox = Sandbox::new();
    let net = sandbox.network(&quick(1));
    net.down().unwrap();
    let receive = "record receive --home net/node0 sent";
    for (call, nth) in
        ["fsync", "fdatasync"].into_iter().flat_map(|it| (1..4).map(move |n| (it, n)))
    {
        replace_by_copy(&sandbox, 0);
        let code = &sandbox.ok("record expect --home net/node0")["code"];
        sandbox.ok(&format!("record send --home old0 --to {} --out sent", code.as_str().unwrap()));
        let fault = format!("strace -fo trace -e inject={call}:error=EIO:when={nth}");
        shell(&sandbox, &format!("! {fault} keyturn {receive}"));
        sandbox.ok(receive);
        shell(&sandbox, "rm -r old0 sent");
    }
    start_until_voting(&net);
}

/// A real power cut would need a block device, and so root. This only changes what the kernel says of the disk.
#[test]
#[ignore = "needs strace, and the right to trace a process"]
fn a_mark_is_synced_before_it_gets_its_name_only_where_a_power_cut_can_show_old_blocks() {
    const MOUNT: &str = "mount -t tmpfs none /sys/dev/block && mount -t tmpfs none /proc/fs";
    for (mode, is_needed) in [("writeback", true), ("ordered", false)] {
        let sandbox = Sandbox::new();
        if !with_own_mounts(&sandbox, MOUNT).status().is_ok_and(|status| status.success()) {
            return eprintln!("skipped: this system does not let a test mount a disk");
        }
        sandbox.stopped_network(&quick(1));
        let device = rustix::fs::stat(sandbox.path("net")).unwrap().st_dev;
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let script = format!(
            "{MOUNT} && ln -s ../../devices/disk /sys/dev/block/{major}:{minor} &&
            mkdir -p /proc/fs/ext4/disk && printf 'rw\\ndata={mode}\\n' > /proc/fs/ext4/disk/options &&
            strace -fyo trace -e trace=fdatasync keyturn record declare-unused --home net/node0"
        );
        succeed(with_own_mounts(&sandbox, &script));
        let trace = fs::read_to_string(sandbox.path("trace")).unwrap();
        assert_eq!(trace.contains("signing.mark.draft"), is_needed, "{mode}: {trace}");
    }
}

#[test]
fn a_disk_that_cannot_tell_copies_is_refused_and_a_record_that_leaves_it_is_a_copy() {
    const MOUNT: &str = "mkdir -p blind && mount -t ramfs none blind";
    let sandbox = Sandbox::new();
    if !with_own_mounts(&sandbox, MOUNT).status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this system does not let a test mount a disk");
    }
    let net = sandbox.stopped_network(&quick(1));
    let script = format!(
        "{MOUNT} && mv net/node0 blind && keyturn record declare-unused --home blind/node0 &&
        keyturn signer init --dir blind/signer --address 127.0.0.1:1 &&
        ! timeout 60 keyturn node --home blind/node0 2> node.log &&
        ! timeout 60 keyturn signer --dir blind/signer --listen 127.0.0.1:0 2> signer.log &&
        KEYTURN_TRUST_FILE_SYSTEM=1 keyturn record expect --home blind/node0 &&
        mv blind/node0 net"
    );
    succeed(with_own_mounts(&sandbox, &script));
    for log in ["node.log", "signer.log"] {
        let said = fs::read_to_string(sandbox.path(log)).unwrap();
        assert!(said.contains("cannot tell a file from its copy"), "{said}");
    }
    net.start(&[0]).unwrap();
    await_held_back(&net, 0);
}

#[test]
fn a_directory_on_version_6_stops_earlier_releases_before_they_rewrite_the_record() {
    assert_eq!([5, 6].map(fence_in), [2, 3]);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_raise_to_version_6_lifts_the_fence_and_damage_does_not_lower_it() {
    let sandbox = Sandbox::of_release();
    let net = sandbox.upgrade(&sandbox.network(&crate::support::at_version(5, quick(1))));
    net.stop(&[0]).unwrap();
    let fence = net.home(0).data_dir().join(FENCE);
    let raised = fs::read(&fence).unwrap();
    assert_eq!(raised[12], 3);
    fs::write(&fence, "damaged").unwrap();
    start_until_voting(&net);
    assert_eq!(fs::read(&fence).unwrap(), raised);
}

const FENCE: &str = "sealed/999999999999.sealed";

/// The format version of a data directory whose network was founded on this protocol `version`.
fn fence_in(version: u16) -> u8 {
    let sandbox = Sandbox::new();
    let (genesis, data) =
        (sandbox.stopped_network(&quick(1)).genesis().unwrap(), sandbox.path("data"));
    let version = keyturn_crypto::ProtocolVersion(version);
    keyturn_store::ChainStore::open(&data, &keyturn_chain::Genesis { version, ..genesis }).unwrap();
    fs::read(data.join(FENCE)).unwrap()[12]
}
