//! Measures what the mesh costs one node: `mesh_cost [PEERS] [VOTE_BYTES]`.
//!
//! The node links to all its peers, which run on other threads and answer each of its votes with
//! one of theirs. On loopback a write also pays for the receiver's side of TCP.

use std::net::{Ipv4Addr, TcpListener};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn_chain::{
    AccountId, Action, Amount, Ballot, Founder, Genesis, Height, Order, Reference, Round,
    Statement, Transfer, ValidatorId, Vote, Weight,
};
use keyturn_crypto::{Keyring, Scheme, SecretKey, Signatures, Signer};
use keyturn_ledger::Bundle;
use keyturn_mesh::PeerAddress;
use keyturn_mesh::{Credentials, Encoded, Mesh, News};
use keyturn_protocol::{Consensus, Message, To};
use rustix::time::{ClockId, clock_gettime};

const ROUNDS: usize = 40;
const PEER_THREADS: usize = 4;
const EVERYONE: To = To::Validators { first: None };

fn main() -> anyhow::Result<()> {
    let argument = |place, usual| std::env::args().nth(place).map_or(Ok(usual), |it| it.parse());
    let (peers, bytes) = (argument(1, 149)?, argument(2, 3400)?);
    let (vote, batch) = (vote_of(bytes), Encoded::new(&batch_of(10 * bytes)));
    let keys = |_| Signer::new([Scheme::ED25519, Scheme::ML_DSA_65].map(SecretKey::generate));
    let signers = (0..=peers).map(keys).collect::<Result<Vec<_>, _>>()?;
    let founders =
        signers.iter().map(|signer| Founder::sign("mesh", "one".into(), Weight(1), signer));
    let genesis =
        Genesis::new("mesh".into(), 0, founders.collect(), keyturn_ledger::allocation([])?);
    let genesis = Arc::new(Genesis { suite: signers[0].suite(), ..genesis });
    let committee = genesis.committee();
    let start = |signer: &Signer, dials: &[PeerAddress]| {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let id: Option<ValidatorId> =
            committee.members.iter().find(|it| it.keys == signer.keys()).map(|it| it.id);
        let credentials = Credentials::new(&genesis, id, Keyring(signer.secrets().to_vec()));
        let address = PeerAddress::from(listener.local_addr()?);
        Mesh::new(listener, dials, genesis.clone(), credentials, Arc::default())
            .map(|it| (it, address))
    };
    let others = signers[1..].iter().map(|signer| start(signer, &[]));
    let (mut others, addresses): (Vec<_>, Vec<_>) = others.collect::<Result<_, _>>()?;
    while !others.is_empty() {
        let some = others.split_off(others.len().saturating_sub(peers.div_ceil(PEER_THREADS)));
        let answer = Encoded::new(&vote);
        std::thread::spawn(move || answer_for_ever(some, &answer));
    }

    let (began, mut cpu) = (Instant::now(), thread_time());
    let (mut mesh, mut news) = (start(&signers[0], &addresses)?.0, Vec::new());
    let mut linked = std::collections::BTreeSet::new();
    while linked.len() < peers {
        mesh.poll(Duration::MAX, &mut news)?;
        linked.extend(
            news.drain(..)
                .filter_map(|it| if let News::Linked(peer, ..) = it { Some(peer) } else { None }),
        );
    }
    println!("{peers} links in {:.0?}, with {:.0?} of CPU", began.elapsed(), lap(&mut cpu));
    for seconds in [5, 2] {
        let began = Instant::now();
        lap(&mut cpu);
        while began.elapsed().as_secs() < seconds {
            mesh.poll(Duration::MAX, &mut news)?;
        }
    }
    println!("idle: {:.2?} a second", lap(&mut cpu) / 2);

    let await_answers = |mesh: &mut Mesh| {
        let mut news = Vec::new();
        while news.iter().filter(|it| is_vote(it)).count() < peers {
            mesh.poll(Duration::MAX, &mut news)?;
        }
        std::io::Result::Ok(())
    };
    let (mut sending, mut receiving) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..ROUNDS {
        mesh.send(EVERYONE, &Encoded::new(&vote));
        mesh.flush();
        sending += lap(&mut cpu);
        await_answers(&mut mesh)?;
        receiving += lap(&mut cpu);
    }
    let [sending, receiving] = [sending, receiving].map(|it| it / (ROUNDS * peers) as u32);
    println!("a vote of {bytes} bytes: {sending:.1?} to send, {receiving:.1?} to receive");

    mesh.set_uplink(NonZeroU32::new(1000));
    let mut quickest = Duration::MAX;
    for _ in 0..ROUNDS {
        mesh.send(EVERYONE, &batch);
        mesh.flush();
        let began = Instant::now();
        mesh.send(EVERYONE, &Encoded::new(&vote));
        await_answers(&mut mesh)?;
        quickest = quickest.min(began.elapsed());
        while !mesh.is_flushed() {
            mesh.poll(Duration::from_millis(1), &mut news)?;
        }
    }
    println!("just after a batch of ten times that, at 1 Gbit/s: all answer in {quickest:.0?}");
    Ok(())
}

fn vote_of(bytes: usize) -> Message {
    let statement = Statement { height: Height(1), round: Round(0), ballot: Ballot::Skip };
    let (signer, signatures) = (ValidatorId(0), Signatures(vec![7; bytes].into()));
    Message::Consensus(Consensus::Vote(Vote { statement, signer, signatures }))
}

fn batch_of(bytes: usize) -> Message {
    let (sender, reference) = (AccountId([1; 32]), Reference([2; 16]));
    let action = Action::Pay { receiver: sender, amount: Amount(1) };
    let order = Order::new(sender, reference, Height(1), action);
    let transfers = vec![Transfer { order, signatures: Signatures(vec![7; bytes].into()) }];
    Message::Consensus(Consensus::Forward(Bundle { controls: Vec::new(), transfers }))
}

fn is_vote(news: &News) -> bool {
    matches!(news, News::Message(_, Message::Consensus(Consensus::Vote(_)), _))
}

fn answer_for_ever(mut meshes: Vec<Mesh>, answer: &Encoded) -> std::io::Result<()> {
    let mut news = Vec::new();
    loop {
        for mesh in &mut meshes {
            mesh.poll(Duration::ZERO, &mut news)?;
            news.drain(..).filter(is_vote).for_each(|_| mesh.send(EVERYONE, answer));
            mesh.flush();
        }
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// This thread's processor time since the last lap.
fn lap(last: &mut Duration) -> Duration {
    let before = std::mem::replace(last, thread_time());
    *last - before
}
