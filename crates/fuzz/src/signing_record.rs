//! However a signing record is used and then damaged, it invents no vote, and it says that it is
//! lost if it has forgotten any but those of its last write, which may have been torn.
//!
//! Random bytes would never pass a checksum, so the input is a program: three bytes a step.

use std::fs;

use keyturn_chain::{Ballot, Height, Round, Statement, ValidatorId, Vote};
use keyturn_crypto::Signatures;
use keyturn_protocol::{Log, Record};
use keyturn_store::{Keeper, SigningRecord};

const MAX_STEPS: usize = 64;

fn open(dir: &std::path::Path) -> std::io::Result<(SigningRecord, Vec<Vote>, bool)> {
    let (record, recovered) = SigningRecord::open(
        dir,
        Keeper { network: Default::default(), validator: Some(ValidatorId(0)), signer: None },
    )?;
    let vote = |record| if let Record::Signed(vote) = record { vote } else { panic!("invented") };
    Ok((record, recovered.records.into_iter().map(vote).collect(), recovered.lost))
}

pub fn check(input: &[u8]) {
    let dir = tempfile::tempdir().unwrap();
    SigningRecord::init(dir.path()).unwrap();
    let mut record = open(dir.path()).unwrap().0;
    let (mut written, mut height, mut floor) = (Vec::new(), Height(1), Height(0));
    let mut damage = None;
    for (number, &[step, low, high]) in (0..).zip(input.as_chunks().0.iter().take(MAX_STEPS)) {
        let size = usize::from(u16::from_le_bytes([low, high]));
        match step % 8 {
            0..3 => {
                let statement = Statement { height, round: Round(number), ballot: Ballot::Skip };
                let signatures = Signatures(vec![step; size % 10_000].into());
                written.push(Vote { signer: ValidatorId(0), statement, signatures });
                record
                    .append_and_sync(&[Record::Signed(written[written.len() - 1].clone())])
                    .unwrap();
            }
            3 => height = height.next(),
            4 => {
                floor = height.back(1);
                record.discard_below(floor).unwrap();
            }
            5 => record = open(dir.path()).unwrap().0,
            _ => damage = Some((size, step / 8 + 1)),
        }
    }
    if let Some((at, flip)) = damage {
        let path = SigningRecord::path(dir.path());
        let mut bytes = fs::read(&path).unwrap();
        let at = at % bytes.len();
        bytes[at] ^= flip;
        fs::write(path, bytes).unwrap();
    }
    let Ok((_, found, is_lost)) = open(dir.path()) else {
        return assert!(damage.is_some(), "an intact record does not open");
    };
    assert!(found.iter().all(|vote| written.contains(vote)), "invented");
    assert!(damage.is_some() || !is_lost, "an intact record is lost");
    let durable = &written[..written.len().saturating_sub(damage.iter().count())];
    let mut needed = durable.iter().filter(|vote| vote.statement.height >= floor);
    assert!(is_lost || needed.all(|vote| found.contains(vote)), "forgotten");
    assert_eq!(open(dir.path()).unwrap().2, is_lost, "the mark does not last");
}

pub fn seeds() -> Vec<Vec<u8>> {
    let steps =
        [[0, 64, 0], [3, 0, 0], [1, 0, 20], [3, 0, 0], [4, 0, 0], [5, 0, 0], [2, 9, 0], [6, 9, 32]];
    vec![steps.concat()]
}
