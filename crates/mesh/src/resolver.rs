//! Looks names up on threads of their own, since one look-up can block for seconds.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, mpsc};

use super::dialer::TargetId;
use crate::PeerAddress;

type LookUp = dyn Fn(&str) -> Vec<SocketAddr> + Send + Sync;
type Answer = (TargetId, Vec<SocketAddr>);

pub struct Resolver {
    look_up: Arc<LookUp>,
    answer: mpsc::Sender<Answer>,
    answers: mpsc::Receiver<Answer>,
}

impl Resolver {
    pub fn system() -> Self {
        Self::new(|name| name.to_socket_addrs().into_iter().flatten().collect())
    }

    pub fn new(look_up: impl Fn(&str) -> Vec<SocketAddr> + Send + Sync + 'static) -> Self {
        let (answer, answers) = mpsc::channel();
        Self { look_up: Arc::new(look_up), answer, answers }
    }

    /// Returns whether an answer will come. Each question has its own thread, so a name whose
    /// server is down delays no other. The caller asks once at a time for each name.
    pub fn ask(&mut self, id: TargetId, address: &PeerAddress) -> bool {
        let (look_up, answer, address) =
            (self.look_up.clone(), self.answer.clone(), address.clone());
        let resolve = move || {
            let mut found = look_up(address.as_str());
            found.sort();
            // The mesh may be gone.
            let _ = answer.send((id, found));
        };
        std::thread::Builder::new().name("resolve".into()).spawn(resolve).is_ok()
    }

    /// An empty list means that the look-up failed.
    pub fn answers(&self) -> impl Iterator<Item = Answer> {
        self.answers.try_iter()
    }
}
