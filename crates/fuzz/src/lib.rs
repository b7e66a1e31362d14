//! What each fuzz target asserts of any input, and the inputs that it starts from.
//!
//! `scripts/fuzz` runs them under libFuzzer. The tests here run only their seeds.

pub mod archives;
pub mod interbank;
pub mod iso20022;
pub mod letters;
pub mod messages;
pub mod passes;
pub mod proof_files;
pub mod requests;
pub mod secrets;
pub mod signing_record;
pub mod tables;

pub struct Target {
    pub name: &'static str,
    pub check: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 11] = [
    Target { name: "archives", check: archives::check, seeds: archives::seeds },
    Target { name: "interbank", check: interbank::check, seeds: interbank::seeds },
    Target { name: "iso20022", check: iso20022::check, seeds: iso20022::seeds },
    Target { name: "letters", check: letters::check, seeds: letters::seeds },
    Target { name: "messages", check: messages::check, seeds: messages::seeds },
    Target { name: "passes", check: passes::check, seeds: passes::seeds },
    Target { name: "proof_files", check: proof_files::check, seeds: proof_files::seeds },
    Target { name: "requests", check: requests::check, seeds: requests::seeds },
    Target { name: "secrets", check: secrets::check, seeds: secrets::seeds },
    Target { name: "signing_record", check: signing_record::check, seeds: signing_record::seeds },
    Target { name: "tables", check: tables::check, seeds: tables::seeds },
];

#[test]
fn every_target_holds_on_its_seeds_and_on_their_halves() {
    for target in TARGETS {
        for seed in (target.seeds)() {
            (target.check)(&seed);
            (target.check)(&seed[..seed.len() / 2]);
        }
    }
}
