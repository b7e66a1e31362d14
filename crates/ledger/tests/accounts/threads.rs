//! Large blocks give the same bytes on any number of threads.

use keyturn_chain::{Action, Amount, Outcome, Payment, Reason, Transfer};
use keyturn_crypto::Hash;

use crate::bank::{Bank, funded, id, open, reference, signer};

const ACCOUNTS: u32 = 5000;
/// The hash of the last header, as release 0.2 computes it.
const TIP: &str = "34c3d649ecb824cb66d8df747bf36fd5d2b942d5b2b9d3521949fa02a4af0b40";

/// Bulks between a few busy accounts and many quiet ones, among all that breaks their even flow:
/// repeats, overdrafts, unknown receivers, rekeys, and accounts that are paid as soon as they open.
fn mixed_block(bank: &Bank, block: u32) -> Vec<Transfer> {
    let draw = |number: u32, salt: u8| {
        let Hash(bytes) = Hash::prefixed(salt, &(block, number));
        let any = u32::from_le_bytes(*bytes.first_chunk().unwrap());
        any % [3, 60, ACCOUNTS + 200, ACCOUNTS][usize::from(bytes[4] % 4)]
    };
    let ids = Vec::from_iter((0..ACCOUNTS + 200).map(id));
    let transfer = |at: u32| {
        let (sender, first) = (draw(at, 0), 20_000 * block + 16 * at);
        let payment = |number| {
            Payment::new(
                reference(number - number % 50 / 49),
                ids[draw(number, 1) as usize],
                Amount((number % 7).into()),
            )
        };
        let single = |action: Action| bank.transfer(sender, first, action);
        match at % 20 {
            0 => single(open(&signer(ACCOUNTS + 50 * block + at / 20), 1)),
            1 if sender >= 60 => single(bank.rekey(sender, first, &signer(100_000 + first))),
            _ => bank.bulk(sender, &Vec::from_iter((first..first + 16).map(payment))),
        }
    };
    let mut transfers: Vec<_> = (0..700).map(transfer).collect();
    transfers.extend_from_within(100..110);
    transfers
}

#[test]
fn large_mixed_blocks_have_the_headers_of_release_0_2_on_any_number_of_threads() {
    let first = Bank::of_version_3(funded(ACCOUNTS));
    for threads in [1, 2, 3, 7] {
        let (mut bank, mut outcomes) = (first.clone(), Vec::new());
        rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
            for block in 0..3 {
                outcomes.extend(bank.commit(&mixed_block(&bank, block)));
                bank.last_body().contents().check(bank.tip().unwrap()).unwrap();
            }
            // These release the references again.
            bank.idle(10);
        });
        let count = |outcome| outcomes.iter().filter(|it| **it == outcome).count();
        let reasons = [Reason::InsufficientFunds, Reason::UnknownReceiver, Reason::ZeroAmount];
        assert!(count(Outcome::Settled) > 15_000);
        assert!(reasons.into_iter().all(|reason| count(Outcome::Rejected(reason)) > 50));
        assert_eq!(bank.tip().unwrap().hash().to_string(), TIP, "on {threads} threads");
    }
}
