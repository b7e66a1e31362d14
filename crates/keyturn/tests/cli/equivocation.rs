//! A validator that signs two conflicting statements.

use keyturn::commands::block_on;
use keyturn_api::{Equivocations, paths};
use keyturn_chain::{Ballot, Height, Round, Schedule, Statement, ValidatorId, Vote};
use keyturn_crypto::Hash;
use keyturn_mesh::Encoded;
use keyturn_protocol::{Consensus, Message, To};

use crate::peer::TestPeer;
use crate::support::{Sandbox, height, quick, until};

#[test]
fn an_equivocation_is_reported_with_both_signed_votes() {
    let sandbox = Sandbox::new();
    let net = sandbox.voting_network(&quick(4));
    let report = || -> Equivocations {
        block_on(async { Ok(net.node(0)?.get(paths::EQUIVOCATIONS, &()).await?) }).unwrap()
    };
    // With no quorum the open height stays, so that the votes are not late.
    net.stop(&[2, 3]).unwrap();
    assert_eq!(report(), Equivocations { count: 0, equivocations: Vec::new() });

    let (schedule, liar) = (Schedule::new(&net.genesis().unwrap()).unwrap(), ValidatorId(3));
    let signer = net.home(3).keys().unwrap().list().unwrap().remove(0).secret.into();
    let mut peer = TestPeer::new(&net, Some(3), &[0]);
    let to = To::One(peer.linked());
    until("node 0 reports it", || {
        let (height, committee) = (Height(height(&net, 0) + 1), schedule.newest().hash());
        for block in [Hash([1; 32]), Hash([2; 32])] {
            let statement = Statement { height, round: Round(0), ballot: Ballot::Prepare(block) };
            let vote = Vote::sign(schedule.network(), committee, statement, liar, &signer);
            peer.mesh.send(to, &Encoded::new(&Message::Consensus(Consensus::Vote(vote))));
        }
        peer.poll();
        !report().equivocations.is_empty()
    });

    let Equivocations { count, equivocations } = report();
    let [evidence] = &equivocations[..] else { panic!("others are accused: {equivocations:?}") };
    let votes = evidence.votes.clone().map(|vote| vote.0);
    assert!(count >= 1 && votes[0].statement.conflicts_with(&votes[1].statement));
    for vote in schedule.verify_votes(votes.into()) {
        let Vote { signer, statement, .. } = vote.unwrap().into_inner();
        assert_eq!((signer, evidence.validator), (liar, liar));
        assert_eq!((statement.height, statement.round), (evidence.height, evidence.round));
    }

    let kept = net.home(0).dir().join(format!("{}.equivocations/3.json", schedule.network()));
    until("the proof is on disk", || kept.exists());
    net.kill(&[0]).unwrap();
    std::fs::remove_dir_all(net.home(0).data_dir()).unwrap();
    net.start(&[0]).unwrap();
    until("it listens", || block_on(async { Ok(net.node(0)?.status().await?) }).is_ok());
    assert_eq!(report().equivocations, equivocations);
}
