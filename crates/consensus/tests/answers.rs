//! What is signed in an answer, for askers of this release and of release 0.2.

use std::sync::Arc;

use keyturn_chain::{
    Allocation, Amount, Ballot, Founder, Genesis, Height, Round, Schedule, Statement, ValidatorId,
    Vote, Weight,
};
use keyturn_consensus::{Inquiry, Report};
use keyturn_crypto::{
    Custodian, Hash, PublicKey, Scheme, SecretKey, Signer, Unsigned, try_signing,
};

fn key() -> SecretKey {
    SecretKey::from_seed(Scheme::ED25519, &[1; 32])
}

/// A token that signs only short messages.
struct Limited;

impl Custodian for Limited {
    fn sign(&self, _: &[&PublicKey], message: &[u8]) -> Result<Vec<u8>, Unsigned> {
        if message.len() > 200 {
            return Err(Unsigned(format!("{} bytes", message.len())));
        }
        Ok(Signer::from(key()).sign_encoded(message)?.0.to_vec())
    }
}

fn longest_report(nonce: [u8; 16]) -> (Schedule, Report) {
    let founder = Founder::sign("test", "operator".to_owned(), Weight(1), &key().into());
    let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
    let schedule = Schedule::new(&Genesis::new("test".into(), 0, vec![founder], accounts)).unwrap();
    let (signer, open_height, committee) = (ValidatorId(0), Height(5), schedule.newest().hash());
    let skip = Statement { height: open_height, round: Round(0), ballot: Ballot::Skip };
    let vote = Vote::sign(schedule.network(), committee, skip, signer, &key().into());
    let inquiry = Inquiry { nonce, attempt: 0, about: Some(signer) };
    let (voting, record_lost, shown) = (true, false, vec![vote; Report::MAX_SHOWN]);
    (schedule, Report { inquiry, signer, open_height, committee, voting, record_lost, shown })
}

#[test]
fn a_token_signs_the_longest_answer_in_a_few_bytes_that_bind_all_of_it() {
    let (schedule, report) = longest_report(Inquiry::nonce_from([7; 16]));
    let token = SecretKey::in_custody(key().public().clone(), Arc::new(Limited)).into();
    let answer = try_signing(|| report.sign(schedule.network(), &token)).unwrap();
    let changes: [fn(&mut Report); 7] = [
        |report| report.shown.truncate(1),
        |report| report.shown.clear(),
        |report| report.voting = false,
        |report| report.record_lost = true,
        |report| report.open_height = Height(4),
        |report| report.inquiry.attempt += 1,
        |report| report.inquiry.nonce[15] = 0,
    ];
    for change in changes {
        let mut changed = answer.clone();
        change(&mut changed.report);
        assert!(changed.verify(&schedule).is_err());
    }
    answer.verify(&schedule).unwrap();
}
