//! A joint proof that release 0.2 made is read, checked and written as that release did.

use keyturn_api::JointProgress;
use keyturn_api::frames::{FrameReader, frame};
use keyturn_chain::{Outcome, Transfer, decode};

const REQUEST: &[u8] = include_bytes!("../../../golden/joint-proof-0.2/request.transfers");
const ANSWER: &[u8] = include_bytes!("../../../golden/joint-proof-0.2/answer.frames");

#[test]
fn a_joint_proof_of_release_0_2_gives_a_receipt_for_each_payment() {
    let mut reader = FrameReader::default();
    reader.push(ANSWER);
    let progress: JointProgress = reader.pop().unwrap().unwrap();
    assert_eq!(frame(&progress), ANSWER);
    let JointProgress::Joint(joint) = progress else { panic!("another kind of frame") };
    assert_eq!((joint.contents.transfers.size, joint.siblings.len()), (11, 3));

    let [bulk]: [Transfer; 1] = decode::<Vec<_>>(REQUEST).unwrap().try_into().unwrap();
    let receipts = joint.check(bulk.order.members().map(Transfer::bare).collect()).unwrap();
    let places = receipts.iter().map(|(index, it)| (*index, it.position, it.outcome));
    assert!(places.eq((0..5).map(|index| (index, index + 3, Outcome::Settled))), "{receipts:?}");
    receipts.iter().for_each(|(_, receipt)| receipt.check_inclusion().unwrap());
}
