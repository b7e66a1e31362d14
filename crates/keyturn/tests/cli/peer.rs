//! A peer that a test steers by hand, on the product's own mesh.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use keyturn::localnet::Localnet;
use keyturn_chain::ValidatorId;
use keyturn_mesh::{Credentials, Mesh, News};
use keyturn_protocol::{Message, Peer};

use crate::support::until;

pub struct TestPeer {
    pub mesh: Mesh,
    pub peers: BTreeSet<Peer>,
}

impl TestPeer {
    /// Dials the validators `dials` of a classical network, as the validator `index` or a guest.
    pub fn new(net: &Localnet, index: Option<usize>, dials: &[usize]) -> Self {
        let keyring = index.map(|index| net.home(index).keys().unwrap().keyring().unwrap());
        let (genesis, id) = (net.genesis().unwrap(), index.map(|index| ValidatorId(index as u32)));
        let credentials = Credentials::new(&genesis, id, keyring.unwrap_or_default());
        let address = |&index: &usize| net.network.validators[index].p2p.parse().unwrap();
        let dials: Vec<_> = dials.iter().map(address).collect();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let mesh =
            Mesh::new(listener, &dials, genesis.into(), credentials, Arc::default()).unwrap();
        Self { mesh, peers: BTreeSet::new() }
    }

    /// Reads and writes what it can, and returns the messages that came.
    pub fn poll(&mut self) -> Vec<(Peer, Message)> {
        let (mut news, mut messages) = (Vec::new(), Vec::new());
        self.mesh.poll(Duration::ZERO, &mut news).unwrap();
        for news in news {
            match news {
                News::Linked(peer, ..) => drop(self.peers.insert(peer)),
                News::Unlinked(peer) => drop(self.peers.remove(&peer)),
                News::Message(peer, message, _) => messages.push((peer, message)),
                News::Height(_) | News::Arriving(_) | News::Votes(_) => {}
            }
        }
        messages
    }

    /// Waits until a peer has spoken, and so knows this one, and returns it.
    pub fn linked(&mut self) -> Peer {
        let mut speaker = None;
        until("a peer speaks", || {
            speaker = self.poll().first().map(|(peer, _)| *peer);
            speaker.is_some()
        });
        speaker.unwrap()
    }
}
