//! A signer and a standby, treated as a service manager treats them.

use std::fs;

use keyturn::localnet::free_ports;
use rustix::process::{Pid, Signal, kill_process};

use crate::signer::{Signer, operating, succeed};
use crate::support::Sandbox;

#[test]
fn a_signer_outlasts_a_hangup_and_ends_cleanly_when_it_is_stopped() {
    let (sandbox, port) = (Sandbox::new(), free_ports(1).unwrap());
    sandbox.ok(&format!("signer init --dir signer --address 127.0.0.1:{port}"));
    let mut signer = Signer::start(&sandbox, sandbox.keyturn("signer --dir signer"), port);
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        kill_process(Pid::from_child(&signer.0), signal).unwrap();
    }
    fs::create_dir(sandbox.path("home")).unwrap();
    fs::copy(sandbox.path("signer/node.json"), sandbox.path("home/signer.json")).unwrap();
    let describe = "genesis descriptor --name n --home home --operator o --weight 1 --out o.json";
    succeed(operating(&sandbox, describe));
    kill_process(Pid::from_child(&signer.0), Signal::TERM).unwrap();
    assert_eq!(signer.0.wait().unwrap().code(), Some(0));
}
