//! Signs with the validator's keys. If they are slow or a signer has them, another thread does that,
//! since the mesh shares its thread with consensus.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread};

use mio::Waker;

use super::Mesh;
use super::identity::Prover;
use super::link::LinkId;
use super::turns::{Source, in_turns};

/// The thread is given only enough to keep it busy, so that the others can still take turns.
const MAX_UNDER_WAY: usize = 2;

type Sequel = Box<dyn FnOnce(&mut Mesh) + Send>;
type Request = Box<dyn FnOnce() -> Sequel + Send>;

/// What a signature is for. Each has at most one request under way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Link(LinkId),
    Address,
}

pub struct SigningQueue {
    requests: Sender<Request>,
    sequels: Receiver<Sequel>,
    waiting: BTreeMap<Purpose, Request>,
    under_way: BTreeSet<Purpose>,
}

impl SigningQueue {
    /// The thread ends once this is dropped.
    pub fn start(waker: Arc<Waker>) -> io::Result<Self> {
        let ((requests, queue), (done, sequels)) = (mpsc::channel::<Request>(), mpsc::channel());
        thread::Builder::new().name("link-proofs".into()).spawn(move || {
            queue.iter().try_for_each(|sign| done.send(sign()).ok().and(waker.wake().ok()))
        })?;
        Ok(Self { requests, sequels, waiting: BTreeMap::new(), under_way: BTreeSet::new() })
    }
}

impl Mesh {
    /// Runs `sign` and then `sequel`, which with quick keys is now. It does neither while another
    /// request of that `purpose` is under way.
    pub(super) fn sign_then<T: Send + 'static>(
        &mut self,
        (prover, purpose): (Prover, Purpose),
        sign: impl FnOnce(&Prover) -> Option<T> + Send + 'static,
        sequel: impl FnOnce(&mut Self, Option<T>) + Send + 'static,
    ) {
        if self.signing.waiting.contains_key(&purpose) || self.signing.under_way.contains(&purpose)
        {
            return;
        }
        if !prover.is_slow() {
            return sequel(self, sign(&prover));
        }
        let request = move || -> Sequel {
            let signed = sign(&prover);
            Box::new(move |mesh| {
                mesh.signing.under_way.remove(&purpose);
                sequel(mesh, signed);
            })
        };
        self.signing.waiting.insert(purpose, Box::new(request));
        self.feed_signer();
    }

    /// Passes requests on, with hosts in turn. Nothing is signed for a link that has closed meanwhile.
    fn feed_signer(&mut self) {
        let (SigningQueue { requests, waiting, under_way, .. }, links) =
            (&mut self.signing, &self.links);
        let (mut own, mut of_links) = (Vec::new(), Vec::new());
        waiting.retain(|&purpose, _| {
            match purpose {
                Purpose::Address => own.push(purpose),
                Purpose::Link(id) => match links.get(&id) {
                    Some(link) => of_links.push((Source::of(link), purpose)),
                    None => return false,
                },
            }
            true
        });
        let room = MAX_UNDER_WAY - under_way.len();
        for purpose in own.into_iter().chain(in_turns(of_links)).take(room) {
            let request = waiting.remove(&purpose).expect("it was just listed");
            requests.send(request).expect("the thread outlives its queue");
            under_way.insert(purpose);
        }
    }

    pub(super) fn take_signatures(&mut self) {
        while let Ok(sequel) = self.signing.sequels.try_recv() {
            sequel(self);
            self.feed_signer();
        }
    }
}
