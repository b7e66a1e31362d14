//! Following an account's incoming payments.

use std::fs;
use std::process::Stdio;

use serde_json::Value;

use crate::support::{Sandbox, quick, until};

const FOLLOW: &str = "account follow test:0 --cursor cursor --out incoming";

#[test]
fn every_payment_is_listed_once_however_often_the_follower_is_killed() {
    let sandbox = &Sandbox::new();
    sandbox.network(&quick(2));
    let lines = || fs::read_to_string(sandbox.path("incoming")).unwrap_or_default();
    let load = "load --network net/network.json --rate 300 --seconds 1 --accounts 3 --timeout 150";
    for round in 0..3 {
        let (before, mut follower) = (lines().len(), sandbox.keyturn(FOLLOW));
        let mut follower = follower.stdout(Stdio::null()).spawn().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| sandbox.ok(load));
            until("it lists more", || lines().len() > before);
            assert!(sandbox.fails("bad_input", FOLLOW).contains("another process"));
            follower.kill().and_then(|()| follower.wait()).unwrap();
        });
        if round == 0 {
            fs::copy(sandbox.path("cursor"), sandbox.path("old")).unwrap();
        }
    }
    sandbox.ok(&format!("{FOLLOW} --once"));
    let mut statement = sandbox.ok("account statement test:0")["entries"].take();
    let received = statement.as_array_mut().unwrap();
    received.retain(|entry| entry["role"] == "receiver");
    let listed =
        || -> Vec<Value> { lines().lines().map(|it| serde_json::from_str(it).unwrap()).collect() };
    assert_eq!(listed(), *received);

    // A crash between writing lines and saving the cursor, which also tore the last line.
    fs::copy(sandbox.path("old"), sandbox.path("cursor")).unwrap();
    fs::write(sandbox.path("incoming"), &lines()[..lines().len() - 10]).unwrap();
    sandbox.ok(&format!("{FOLLOW} --once"));
    assert_eq!(listed(), *received);
    assert_eq!(sandbox.ok(&format!("{FOLLOW} --once"))["count"], 0);

    sandbox.fails("bad_input", "account follow test:1 --cursor cursor --once --after=");
    fs::remove_file(sandbox.path("cursor")).unwrap();
    assert!(sandbox.fails("bad_input", FOLLOW).contains("would repeat"));
}
