use serde_json::{Value, json};

use crate::release::release;
use crate::support::Sandbox;

#[test]
fn the_demo_settles_through_three_eras_and_cleans_up() {
    assert_eq!(demo(&[])["upgraded"], json!([]));
}

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn the_demo_runs_with_half_of_the_validators_on_an_older_build() {
    let story = demo(&["--mixed", "--keyturn", release()]);
    assert_eq!(story["upgraded"], json!([0, 2]));
}

#[test]
fn the_demo_can_leave_lattices_behind() {
    assert_eq!(demo(&["--five-eras"])["eras"][4]["suite"], "slh-dsa-sha2-128f");
}

fn demo(options: &[&str]) -> Value {
    let sandbox = Sandbox::new();
    let (eras, accounts) = match options {
        ["--five-eras"] => (5, json!({"lattice": 0, "hash_based": 10, "frozen": 990})),
        _ => (3, json!({"lattice": 900, "frozen": 100})),
    };
    let mut demo = sandbox.keyturn(&format!("demo --timeout {}", 60 * eras));
    let output = demo.args(options).env("TMPDIR", sandbox.path("")).output().unwrap();
    let shown = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{shown}");

    let story: Value = serde_json::from_slice(&output.stdout).unwrap();
    let suites: Vec<_> =
        story["eras"].as_array().unwrap().iter().map(|era| &era["suite"]).collect();
    assert_eq!(suites.len(), eras);
    assert_eq!(suites[..3], ["ed25519", "ed25519+ml-dsa-65", "ml-dsa-65"]);
    assert_eq!((&story["lost"], &story["audit"]["ok"]), (&json!(0), &json!(true)));
    assert_eq!(story["audit"]["eras"].as_array().unwrap().len(), suites.len());
    for (index, era) in story["eras"].as_array().unwrap().iter().enumerate() {
        let audited = &story["audit"]["eras"][index];
        assert_eq!(
            [&audited["suite"], &audited["from_height"]],
            [&era["suite"], &era["from_height"]]
        );
    }
    assert_eq!(story["accounts"], accounts);
    assert!(story["acknowledged"].as_u64() > Some(0));
    assert_eq!(shown.matches("a certificate of").count(), eras, "{shown}");
    assert_eq!(sandbox.path("").read_dir().unwrap().count(), 0);
    story
}
