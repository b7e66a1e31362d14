//! A validator's files pass between this build and release 0.4.1.

use std::fs;

use keyturn::commands::block_on;
use keyturn::localnet::Localnet;
use keyturn_store::SigningRecord;

use crate::operators::Traffic;
use crate::support::{Sandbox, at_version, quick, wait_blocks};

/// No other validator runs meanwhile, so they sign again only if their records count as intact.
fn start_all(net: &Localnet) {
    net.start(&net.all()).unwrap();
    block_on(net.wait_until_voting(&net.all())).unwrap();
    wait_blocks(net, 0, 8);
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn release_0_4_goes_on_from_a_clean_stop_and_refuses_what_a_crash_has_left() {
    let (sandbox, release) = (Sandbox::new(), crate::release::release());
    let new = sandbox.network(&at_version(6, quick(4)));
    let (old, traffic) = (new.clone().with_binary(release), Traffic::start(&new));
    let data = new.home(0).data_dir();
    wait_blocks(&new, 0, 8);
    new.kill(&new.all()).unwrap();

    let record = fs::read(SigningRecord::path(&data)).unwrap();
    for words in ["node --home net/node0", "record declare-unused --home net/node0"] {
        let output = sandbox.command(release).args(words.split(' ')).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let is_refused = said.contains("signing.record: format version 2 is unknown");
        assert!(!output.status.success() && is_refused, "{said}");
    }
    assert!(fs::read(SigningRecord::path(&data)).unwrap() == record);

    start_all(&new);
    new.stop(&new.all()).unwrap();
    assert!(!data.join("signing.batches").exists());
    start_all(&old);
    old.kill(&old.all()).unwrap();
    start_all(&new);
    traffic.finish();
}
