use keyturn_chain::Action;
use keyturn_iso20022::Directory;

use crate::planning::instructing;
use crate::{Bank, account, pay};

#[derive(Debug, PartialEq)]
enum Fate {
    Paid(u8),
    Rejected,
    Refused,
}

fn fate(bank: &Bank, bic: &str, system: &str, id: &str) -> Fate {
    let member = format!("<ClrSysId>{system}</ClrSysId><MmbId>{id}</MmbId>");
    let agent = format!("<BICFI>{bic}</BICFI><ClrSysMmbId>{member}</ClrSysMmbId>");
    match bank.plan(&instructing(&agent, "<Dbtr>")).map(|mut plan| plan.remove(0).action) {
        Ok(Action::Cancel) => Fate::Rejected,
        Ok(action) => Fate::Paid((1..9).find(|&to| action == pay(to, 1250)).unwrap()),
        Err(_) => Fate::Refused,
    }
}

#[test]
fn a_member_id_is_paid_or_rejected_only_where_its_clearing_system_is_known() {
    let mut bank = Bank::new("EUR", &["BIRCGB22", "37040044"]);
    for (id, system, to) in
        [("062000", None, 1), ("400515", Some("gbdsc"), 3), ("400515", Some("Own"), 4)]
    {
        bank.directory.insert(id, system, account(to)).unwrap();
    }
    for (bic, system, id, expected) in [
        ("", "", "062000", Fate::Paid(1)),
        ("BIRCGB22", "<Cd>GBDSC</Cd>", "062000", Fate::Paid(1)),
        ("BIRCGB22LON", "<Cd>GBDSC</Cd>", "062000", Fate::Paid(1)),
        ("", "<Cd>GBDSC</Cd>", "062000", Fate::Refused),
        ("", "<Prtry>GBX</Prtry>", "062000", Fate::Refused),
        ("", "<Cd>AUBSB</Cd>", "062000", Fate::Refused),
        ("CEDAAU2S", "", "062000", Fate::Refused),
        ("COBADEFF", "<Cd>DEBLZ</Cd>", "37040044", Fate::Refused),
        ("", "<Prtry>FEDNOW</Prtry>", "37040044", Fate::Refused),
        ("", "<Cd>GBDSC</Cd>", "400515", Fate::Paid(3)),
        ("", "<Prtry>own</Prtry>", "400515", Fate::Paid(4)),
        ("", "<Cd>DEBLZ</Cd>", "400515", Fate::Rejected),
        ("", "", "400515", Fate::Rejected),
        ("", "<Cd>GBDSC</Cd>", "400516", Fate::Rejected),
    ] {
        assert_eq!(fate(&bank, bic, system, id), expected, "{bic} {system} {id}");
    }
}

#[test]
fn a_bank_whose_row_may_have_lost_its_zeros_is_not_rejected() {
    let mut bank = Bank::new("EUR", &["21040078"]);
    bank.directory.insert("230", Some("CHIPS"), account(2)).unwrap();
    for (system, id, expected) in [
        ("", "021040078", Fate::Refused),
        ("<Cd>USABA</Cd>", "021040078", Fate::Refused),
        ("<Prtry>CHIPS</Prtry>", "0230", Fate::Refused),
        ("<Cd>HKNCC</Cd>", "0230", Fate::Rejected),
    ] {
        assert_eq!(fate(&bank, "", system, id), expected, "{system} {id}");
    }
}

#[test]
fn a_member_id_that_a_spreadsheet_has_rewritten_is_refused() {
    let takes = |id, system| Directory::default().insert(id, system, account(1)).is_ok();
    for id in ["2.10401E+07", "2,1e+07", "1E+11", "21040078.0", "21,040,078", "20/01/2000", "#REF!"]
    {
        assert!(!takes(id, None), "{id}");
    }
    for (id, system) in [("21040078", "USABA"), ("62000", "aubsb"), ("20-Jan-00", "GBDSC")] {
        assert!(!takes(id, Some(system)), "{id}");
    }
    for (id, system) in [("021040078", Some("USABA")), ("0230", None), ("7", Some("Own"))] {
        assert!(takes(id, system), "{id}");
    }
    assert!(["SBIN0001234", "12E34", "A-1", "1234DEFF"].iter().all(|id| takes(id, None)));
}
