use serde_json::json;

use crate::support::Sandbox;

#[test]
fn the_demo_settles_through_three_eras_and_cleans_up() {
    let sandbox = Sandbox::new();
    let output = sandbox.keyturn("demo --timeout 180").env("TMPDIR", sandbox.path("")).output();
    let output = output.unwrap();
    let shown = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{shown}");

    let story: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let suites: Vec<_> =
        story["eras"].as_array().unwrap().iter().map(|era| &era["suite"]).collect();
    assert_eq!(suites, ["ed25519", "ed25519+ml-dsa-65", "ml-dsa-65"]);
    assert_eq!((&story["lost"], &story["audit"]["ok"]), (&json!(0), &json!(true)));
    assert_eq!(story["audit"]["eras"].as_array().unwrap().len(), suites.len());
    for (index, era) in story["eras"].as_array().unwrap().iter().enumerate() {
        let audited = &story["audit"]["eras"][index];
        assert_eq!(
            [&audited["suite"], &audited["from_height"]],
            [&era["suite"], &era["from_height"]]
        );
    }
    assert_eq!(story["accounts"], json!({"lattice": 900, "frozen": 100}));
    assert!(story["acknowledged"].as_u64() > Some(0));
    assert_eq!(shown.matches("a certificate of").count(), 3, "{shown}");
    assert_eq!(sandbox.path("").read_dir().unwrap().count(), 0);
}
