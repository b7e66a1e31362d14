//! Measures what the mesh costs one node: `mesh_cost [PEERS] [MESSAGE_BYTES] [MESSAGES_A_FLUSH]`.
//!
//! The node links to all its peers, which run on other threads and answer each broadcast with a
//! message of the same size. On loopback a write also pays for the receiver's side of TCP.

use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use keyturn_chain::{Founder, Genesis, Height, ValidatorId, Weight};
use keyturn_crypto::{Keyring, Scheme, SecretKey, Signer};
use keyturn_node::home::PeerAddress;
use keyturn_node::mesh::{Credentials, Encoded, Mesh, News};
use keyturn_protocol::{Consensus, Message, To};
use rustix::time::{ClockId, clock_gettime};

const ROUNDS: usize = 40;
const PEER_THREADS: usize = 4;
const EVERYONE: To = To::Validators { first: None };

fn main() -> anyhow::Result<()> {
    let argument = |place, usual| std::env::args().nth(place).map_or(Ok(usual), |it| it.parse());
    let (peers, bytes, burst) = (argument(1, 149)?, argument(2, 3400)?, argument(3, 1)?);
    let message =
        Message::Consensus(Consensus::Holding { height: Height(0), batches: vec![7; bytes / 8] });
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
        let answer = Encoded::new(&message);
        std::thread::spawn(move || answer_for_ever(some, &answer));
    }

    let (began, mut cpu) = (Instant::now(), thread_time());
    let (mut mesh, mut news) = (start(&signers[0], &addresses)?.0, Vec::new());
    let mut linked = std::collections::BTreeSet::new();
    while linked.len() < peers {
        mesh.poll(Duration::MAX, &mut news)?;
        linked.extend(
            news.drain(..)
                .filter_map(|it| if let News::Linked(peer, _) = it { Some(peer) } else { None }),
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

    let (mut sending, mut receiving) = (Duration::ZERO, Duration::ZERO);
    for _ in 0..ROUNDS {
        (0..burst).for_each(|_| mesh.send(EVERYONE, &Encoded::new(&message)));
        mesh.flush();
        sending += lap(&mut cpu);
        let mut answers = 0;
        while answers < peers * burst {
            answers += news.drain(..).filter(|it| matches!(it, News::Message(..))).count();
            mesh.poll(
                if answers < peers * burst { Duration::MAX } else { Duration::ZERO },
                &mut news,
            )?;
        }
        receiving += lap(&mut cpu);
    }
    let messages = (ROUNDS * peers * burst) as u32;
    println!(
        "a message of {bytes} bytes: {:.1?} to send, {:.1?} to receive",
        sending / messages,
        receiving / messages
    );
    Ok(())
}

fn answer_for_ever(mut meshes: Vec<Mesh>, answer: &Encoded) -> std::io::Result<()> {
    let mut news = Vec::new();
    loop {
        for mesh in &mut meshes {
            mesh.poll(Duration::ZERO, &mut news)?;
            news.drain(..)
                .filter(|it| matches!(it, News::Message(..)))
                .for_each(|_| mesh.send(EVERYONE, answer));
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
