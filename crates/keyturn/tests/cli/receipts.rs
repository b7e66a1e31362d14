//! A merchant's script that goes by the exit status takes only its own payment for paid.

use crate::support::{Sandbox, quick};

#[test]
fn the_receipt_of_a_rejected_payment_fails_unless_that_is_allowed() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    sandbox.speak_for("poor");
    sandbox.ok("account new poor --suite classical");
    sandbox.ok("account open poor --from test:0 --amount 5");
    let (_, rejected) =
        sandbox.run("transfer --from poor --to test:1 --amount 900 --reference X --receipt proof");
    let by_id = format!("receipt get {}", rejected["id"].as_str().unwrap());
    for command in
        ["receipt verify proof --reference X", "receipt get --from poor --reference X", &by_id]
    {
        let (status, report) = sandbox.run(command);
        assert_eq!((status, report["outcome"].as_str()), (1, Some("rejected")), "{command}");
        assert_ne!(report["ok"], true);
        assert_eq!(sandbox.ok(&format!("{command} --allow-rejected"))["outcome"], "rejected");
    }
}

#[test]
fn a_receipt_with_the_right_reference_fails_for_another_receiver_amount_or_sender() {
    let sandbox = Sandbox::new();
    sandbox.network(&quick(1));
    sandbox.ok("transfer --from test:0 --to test:2 --amount 1 --reference X --receipt proof");
    for command in ["receipt verify proof", "receipt get"] {
        let check = |terms| format!("{command} --from test:0 --reference X {terms}");
        sandbox.ok(&check("--to test:2 --amount 1"));
        assert!(sandbox.fails("invalid", &check("--to test:1 --amount 1")).contains("receiver"));
        assert!(sandbox.fails("invalid", &check("--to test:2 --amount 900")).contains("amount"));
    }
    assert!(sandbox.fails("invalid", "receipt verify proof --from test:3").contains("sender"));

    sandbox.ok("account new bank --suite classical");
    sandbox.ok("account open bank --from test:0 --amount 5 --receipt opening");
    sandbox.ok("receipt verify opening --to bank --amount 5");
    let rekey = sandbox.ok("account rekey bank --without-backup --suite classical");
    sandbox.fails("invalid", &format!("receipt get {} --to bank", rekey["id"].as_str().unwrap()));
}
