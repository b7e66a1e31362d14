//! Runs the commands of the guides as they are written.

use std::path::Path;

use keyturn::localnet::free_ports;

use crate::scratch::end_of;
use crate::support::Sandbox;

/// Runs the `sh` blocks of `docs/PAGE` as one script in an empty directory, which it returns with
/// the script's output. The first command that fails ends it.
pub fn run_page(page: &str) -> (Sandbox, String) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(page);
    let text = std::fs::read_to_string(path).unwrap();
    let blocks = text.split("\n```sh\n").skip(1).map(|rest| rest.split_once("\n```").unwrap().0);
    let lines =
        Vec::from_iter(["trap 'jobs -p | xargs -r kill || true' EXIT"].into_iter().chain(blocks));
    let (script, sandbox) = (with_free_ports(&lines.join("\n")), Sandbox::new());
    // Files, not pipes: a node that the script starts would hold a pipe open.
    let [out, log] = ["script.out", "script.err"].map(|name| sandbox.path(name));
    let [stdout, stderr] = [&out, &log].map(|path| std::fs::File::create(path).unwrap());
    // A page may poll for something, which must not go on for ever if it never comes.
    let mut bash = sandbox.command("timeout");
    bash.args(["600", "bash"]);
    let status =
        bash.args(["-euxo", "pipefail", "-c", &script]).stdout(stdout).stderr(stderr).status();
    let [out, log] = [out, log].map(|path| std::fs::read_to_string(path).unwrap());
    // The cause comes first, since a long report may be cut short.
    let status = status.unwrap();
    assert!(status.success(), "{page} ended with {status}:\n{}\n{}", end_of(&log), end_of(&out));
    (sandbox, out)
}

/// The one change to a page: its ports, from 7600 on, move to ones that are free.
fn with_free_ports(script: &str) -> String {
    const PORTS: u16 = 60;
    let base = free_ports(PORTS).unwrap();
    let moved = |word: &str| {
        let digits = word.trim_end_matches(|letter: char| !letter.is_ascii_alphanumeric());
        match digits.parse::<u16>().ok().and_then(|port| port.checked_sub(7600)) {
            Some(offset @ ..PORTS) => word.replace(digits, &(base + offset).to_string()),
            _ => word.to_owned(),
        }
    };
    script.split_inclusive(|letter: char| !letter.is_ascii_alphanumeric()).map(moved).collect()
}

#[test]
fn the_readme_makes_a_payment_whose_receipt_outlasts_a_migration() {
    let (_sandbox, output) = run_page("../README.md");
    let (before, after) = output.split_once("ed25519+ml-dsa-65 is in force").unwrap();
    for part in [before, after] {
        assert!(part.contains("verified by a certificate under ed25519\n"), "{output}");
    }
}

#[test]
fn four_operators_get_from_the_ceremony_to_erased_classical_keys() {
    let (sandbox, output) = run_page("operating.md");
    for (home, expected) in [("alder", 1), ("birch", 1), ("cedar", 1), ("dune", 0), ("elm", 1)] {
        let files = std::fs::read_dir(sandbox.path(home).join("keys")).unwrap();
        let names: Vec<_> = files.map(|file| file.unwrap().file_name()).collect();
        let lattice = names.iter().filter(|name| name.to_string_lossy().starts_with("ml-dsa-65"));
        assert_eq!((names.len(), lattice.count()), (expected, expected), "{home}: {names:?}");
    }
    for words in [
        "no file holds this ml-dsa-65 key, so the node cannot vote unless the key is still in memory",
        "waits for   birch, cedar, dune",
        "elm is the home of validator 4",
        "is validator 5, and votes",
        "remove validator 3; give validator 4 weight 12",
        "is validator 4, and votes",
        "Weight 32 of 52 votes, and it takes 35: 3 short",
    ] {
        assert!(output.contains(words), "{words:?} is not in:\n{output}");
    }
}

#[test]
fn an_auditor_gets_from_the_genesis_to_a_joined_report() {
    let (_sandbox, output) = run_page("auditing.md");
    for (words, count) in [
        ("Audit passed at depth all.", 1),
        ("missing data: the body of block 1", 1),
        ("exit status 1", 1),
        // The repaired archive, and its two parts joined.
        ("Audit passed at depth transfers.", 2),
        ("\nAnchored: ", 3),
        ("verified by hashes alone", 1),
        ("credits 250 - debits 0 = closing 1000000250", 1),
    ] {
        assert_eq!(output.matches(words).count(), count, "{words} in:\n{output}");
    }
}

#[test]
fn a_bank_gets_from_a_new_account_to_a_reconciled_day() {
    let (_sandbox, output) = run_page("integrating.md");
    for line in [
        "3 of 3 payments are settled; 3 had their outcome before this run",
        "opening 1000000 + credits 40000 - debits 19450 = closing 1020550",
        "reconciled",
        "verified by hashes alone",
    ] {
        assert!(output.lines().any(|printed| printed == line), "{line:?} is not in:\n{output}");
    }
}

#[test]
fn an_issuer_lists_its_banks_and_one_recovers_from_a_stolen_wallet() {
    let (_sandbox, output) = run_page("members.md");
    for words in [
        "ALDRDEFFXXX",
        "USABA:021040078",
        "The register is on",
        "locks      ",
        "has a new message key",
    ] {
        assert!(output.contains(words), "{words} is not in {output}");
    }
}

#[test]
fn a_clearing_house_gets_from_a_new_asset_to_its_redemption() {
    let (_sandbox, output) = run_page("clearing.md");
    for words in [
        "balance  100000 (1000.00 EUR)",
        r#""outcome":"held""#,
        "2000: missing",
        "\n0 of 40 payments are settled",
        "\nnot settled\n",
        "\nnot paid\n",
        "40 of 40 payments are settled",
        "11000 (110.00 USD): accepted",
        "= closing 0 (0.00 EUR)",
        "A supply of 0 (0.00 EUR) is proved",
        "Supply: 0 of EUR",
    ] {
        assert!(output.contains(words), "{words:?} is not in:\n{output}");
    }
}

#[test]
#[ignore = "needs curl"]
fn a_bank_pays_once_through_two_gateways_and_hears_of_a_payment_with_curl() {
    let (_sandbox, output) = run_page("banks.md");
    for (words, count) in [
        (r#""earlier":false"#, 0),
        (r#""earlier":true"#, 2),
        (r#""code":"unpaid""#, 1),
        ("verified by a certificate", 1),
        (r#"{"payments":[{"#, 1),
        (r#""balance":"998200","held":"0""#, 1),
        (r#""closing_balance":"998200""#, 1),
        // Both banks' answers and the inbox's, and then the return's.
        ("<TxSts>ACSC</TxSts>", 4),
        ("<Cd>AC04</Cd>", 3),
        ("<Cd>AB05</Cd>", 1),
        ("<TxSts>ACTC</TxSts>", 1),
        ("<TxSts>PDNG</TxSts>", 1),
        (r#""kind":"camt.056""#, 1),
        (r#""kind":"pacs.004""#, 1),
        ("pacs.008, settled in block", 1),
        (r#""error""#, 1),
    ] {
        assert_eq!(output.matches(words).count(), count, "{words} in:\n{output}");
    }
}

#[test]
fn operators_and_owners_leave_a_weakened_scheme() {
    let (sandbox, output) = run_page("weakened-scheme.md");
    for line in ["ml-dsa-65, open: 1 account, which holds 1000 ", "ml-dsa-65, frozen: 0 accounts"] {
        assert!(output.contains(line), "{line:?} is not in:\n{output}");
    }
    let file = std::fs::read(sandbox.path("net/node0/genesis.checkpoint")).unwrap();
    let named = keyturn_chain::ProofFile::from_bytes(&file).unwrap().subject.header().height.next();
    assert!(
        output.contains(&format!("from height {named}: ml-dsa-65+slh-dsa")),
        "{named}:\n{output}"
    );
}
