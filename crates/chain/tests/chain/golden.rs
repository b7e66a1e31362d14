//! The golden chains get their manifests' verdicts. The Python verifier reads the same files.

use std::collections::BTreeMap;
use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};

use keyturn_chain::{
    AccountId, AccountProof, EnvelopeProof, Evidence, Fate, Genesis, Handover, Header, HeaderRun,
    Height, History, LogProof, Outcome, ProofFile, RegisterProof, Schedule, StatementPage, Trust,
    decode,
};
use serde::Deserialize;

type Verdict<T = ()> = Result<T, Box<dyn Error>>;

#[derive(Deserialize)]
struct Manifest {
    cases: Vec<Case>,
}

#[derive(Deserialize)]
struct Case {
    file: String,
    valid: bool,
    problem: Option<String>,
    #[serde(default)]
    handovers: Vec<String>,
    #[serde(flatten)]
    kind: Kind,
    #[serde(flatten)]
    figures: Figures,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Kind {
    Genesis,
    Handover,
    Evidence,
    History,
    Proof { checkpoint: Option<String> },
    Account { account: AccountId },
    Page { account: AccountId, from: Height, to: Height },
    Logged { order: String },
    Envelope,
    Register,
}

/// What a valid account proof, page, log proof or register proves.
#[derive(Debug, Default, PartialEq, Deserialize)]
struct Figures {
    balance: Option<u64>,
    through: Option<Height>,
    opening: Option<u64>,
    closing: Option<u64>,
    entries: Option<usize>,
    fate: Option<String>,
    members: Option<BTreeMap<String, AccountId>>,
}

struct Folder(PathBuf);

impl Folder {
    fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.0.join(name)).expect(name)
    }

    /// Panics if the case's set-up fails, so that only its own file can make it invalid.
    fn verify(&self, case: &Case) -> Verdict<Figures> {
        let data = self.read(&case.file);
        let genesis: Genesis = serde_json::from_slice(&self.read("genesis.json")).unwrap();
        let handovers: Vec<Handover> =
            case.handovers.iter().map(|name| decode(&self.read(name)).unwrap()).collect();
        let mut schedule = Schedule::new(&genesis).unwrap();
        handovers.iter().for_each(|handover| schedule.hand_over(handover).unwrap());

        let mut figures = Figures::default();
        match &case.kind {
            Kind::Genesis => serde_json::from_slice::<Genesis>(&data)?.check()?,
            Kind::Handover => schedule.hand_over(&decode(&data)?)?,
            Kind::Evidence => _ = decode::<Evidence>(&data)?.verify(&schedule)?,
            Kind::History => verify_history(&schedule, &data)?,
            Kind::Proof { checkpoint } => {
                let checkpoint = checkpoint.as_ref().map(|text| text.parse().unwrap());
                ProofFile::from_bytes(&data)?.verify(&mut Trust::new(&genesis, checkpoint)?)?;
            }
            Kind::Account { account } => {
                let (header, proof): (Header, AccountProof) = decode(&data)?;
                proof.check(&header)?;
                if proof.account.posting.account != *account {
                    return Err("it is of another account".into());
                }
                figures.balance = Some(proof.account.posting.balance.0);
            }
            Kind::Page { account, from, to } => {
                let page: StatementPage = decode(&data)?;
                let proved = page.check(account, *from, *to)?;
                figures.through = Some(proved.through);
                figures.opening = Some(proved.opening_balance.0);
                figures.closing = Some(proved.closing_balance.0);
                figures.entries = Some(proved.entries.len());
            }
            Kind::Envelope => {
                let (header, proof): (Header, EnvelopeProof) = decode(&data)?;
                proof.check(&header)?;
            }
            Kind::Register => {
                let (header, proof): (Header, RegisterProof) = decode(&data)?;
                proof.check(&header)?;
                let listed = proof.register.listings().filter(|it| it.is_current);
                figures.members =
                    Some(listed.map(|it| (it.agent.to_string(), it.account)).collect());
            }
            Kind::Logged { order } => {
                let order = decode(&hex::decode(order).unwrap()).unwrap();
                let (header, proof): (Header, LogProof) = decode(&data)?;
                proof.check(&header)?;
                let fate = match proof.fate_of(&order).ok_or("it says nothing of the order")? {
                    Fate::Own(Outcome::Settled) => "settled",
                    Fate::Own(Outcome::Rejected(_)) => "rejected",
                    Fate::Own(Outcome::Held) => "held",
                    Fate::Own(Outcome::Declined) => "declined",
                    Fate::Own(Outcome::Expired) => "expired",
                    Fate::Own(Outcome::Delivered) => "delivered",
                    Fate::Cancelled => "cancelled",
                    Fate::Conflict => "conflict",
                };
                figures.fate = Some(fate.to_owned());
            }
        }
        Ok(figures)
    }
}

fn verify_history(schedule: &Schedule, mut frames: &[u8]) -> Verdict {
    let mut history = History::new(schedule.epochs(), *schedule.network());
    while !frames.is_empty() {
        let frame: Vec<u8> = borsh::BorshDeserialize::deserialize(&mut frames)?;
        history.extend(&decode::<HeaderRun>(&frame)?.verify(schedule)?)?;
    }
    Ok(())
}

fn check_folder(name: &str) {
    let folder =
        Folder(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/chains").join(name));
    let manifest: Manifest = serde_json::from_slice(&folder.read("manifest.json")).unwrap();
    assert!(!manifest.cases.is_empty());
    let differs = |case: &Case| {
        let verdict = folder.verify(case);
        // Such a case has no other fault, and was released before that version was.
        let is_known_now = case.problem.as_deref() == Some("version 3 is unknown");
        let expected = (case.valid || is_known_now).then_some(&case.figures);
        (verdict.as_ref().ok() != expected).then(|| format!("{}: {verdict:?}", case.file))
    };
    let differences: Vec<_> = manifest.cases.iter().filter_map(differs).collect();
    assert!(differences.is_empty(), "{differences:#?}");
}

#[test]
fn cases_written_from_the_specification_get_their_verdicts() {
    check_folder("written");
    check_folder("written-3");
    check_folder("written-4");
    check_folder("written-5");
    check_folder("written-retirement");
}

#[test]
fn cases_recorded_from_a_network_get_their_verdicts() {
    check_folder("recorded");
    check_folder("recorded-3");
    check_folder("recorded-4");
    check_folder("recorded-hash-based");
    check_folder("recorded-6");
    check_folder("recorded-7");
}
