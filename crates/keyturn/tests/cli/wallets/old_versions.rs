//! This release pays only from protocol version 6 on.

use super::{balance, with_old_bank};
use crate::gateway::{Gateway, ok, orders, refused};
use crate::operators::api;
use crate::paying::write_payments;
use crate::relay::{Fault, Relay};
use crate::support::{at_version, quick, until};

const DRAFT: &str = "payment draft --from bank --to test:1 --amount 1 --reference rent --out";

#[test]
#[ignore = "needs release 0.4.1, in KEYTURN_RELEASE_0_4"]
fn nothing_is_signed_or_sent_until_the_version_is_raised_and_all_can_be_read() {
    for (version, offline) in [(4, "voided"), (5, "old_version")] {
        let (sandbox, net) = with_old_bank(&at_version(version, quick(1)));
        let paid = sandbox.ok("transfer --from bank --to test:1 --amount 1 --reference tax");
        sandbox.ok(&format!("{DRAFT} draft --valid-hours 1"));
        sandbox.ok("payment sign draft --from bank --out signed");
        sandbox.ok("account new till");
        write_payments(&sandbox, 2);
        sandbox.upgrade_commands();

        let watch = Relay::new(api(&net, 0), "none", Fault::Hang);
        for command in [
            "transfer --from bank --to test:1 --amount 1 --reference fee",
            "transfer --from bank --to test:1 --amount 1 --again",
            "pay day.csv --from bank",
            "account open till --from bank --amount 1",
            "account rekey bank --without-backup --suite hybrid",
            &format!("{DRAFT} new"),
            "payment sign draft --from bank --out new",
            "payment submit signed",
        ] {
            let said = sandbox.fails("old_version", &format!("{command} --node {}", watch.url));
            assert!(said.contains("0.4.1"), "{said}");
        }
        sandbox.fails("old_version", "load --rate 5 --seconds 1");
        sandbox.fails(offline, "payment sign draft --from bank --offline --out new");
        let gateway = Gateway::start(&sandbox, &format!("--from bank --node {}", watch.url));
        let fee = orders(&sandbox)("fee", 1);
        refused(503, "old_version", gateway.pay(&fee));
        until("it is not ready", || gateway.get("/readyz").0 == 503);
        assert_eq!(gateway.read("/v1/payments/tax")["id"], paid["id"]);
        assert_eq!(sandbox.ok("receipt get --from bank --reference tax")["id"], paid["id"]);
        assert!(watch.requests("/v1/transfers?").is_empty() && !sandbox.path("new").exists());

        sandbox.raise(&net, 6);
        assert_eq!(ok(gateway.pay(&orders(&sandbox)("tax", 1)))["id"], paid["id"]);
        ok(gateway.pay(&fee));
        assert_eq!(balance(&sandbox), 998);
    }
}
