//! Payments that are given no reference.

use super::{balance, with_bank};
use crate::support::{at_version, quick};

const TRANSFER: &str = "transfer --from bank --to test:1 --amount 1";

#[test]
fn a_payment_with_no_reference_is_refused_unless_each_run_is_to_pay() {
    for version in [6, 7] {
        let (sandbox, _net) = with_bank(&at_version(version, quick(1)));
        let id = sandbox.ok("account show bank")["id"].as_str().unwrap().to_owned();
        let drafts = [
            format!("{TRANSFER} --draft draft"),
            format!("payment draft --from {id} --to test:1 --amount 1 --out draft --as bank"),
        ];
        let hold = [format!("{TRANSFER} --hold 60")];
        for command in drafts.iter().chain(&hold).map(String::as_str).chain([TRANSFER]) {
            let said = sandbox.fails("usage", command);
            assert!(said.contains("needs a --reference"), "{said}");
        }
        assert_eq!(balance(&sandbox), 1000);
        for draft in &drafts {
            sandbox.ok(&format!("{draft} --again"));
            sandbox.ok("payment sign draft --from bank --out draft");
            (0..2).for_each(|_| assert_eq!(sandbox.ok("payment submit draft")["settled"], 1));
            sandbox.ok(&format!("{TRANSFER} --again"));
        }
        assert_eq!(balance(&sandbox), 996);
    }
}
