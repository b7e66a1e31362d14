//! Signs with the validator's keys. If they are slow or a signer has them, another thread does that,
//! since the mesh shares its thread with consensus.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread};

use mio::Waker;

use super::Mesh;
use super::identity::Prover;
use super::link::LinkId;

/// Beyond this a request fails at once, as it does when the signer is gone.
const MAX_WAITING: usize = 512;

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
    waiting: BTreeSet<Purpose>,
}

impl SigningQueue {
    /// The thread ends once this is dropped.
    pub fn start(waker: Arc<Waker>) -> io::Result<Self> {
        let ((requests, queue), (done, sequels)) = (mpsc::channel::<Request>(), mpsc::channel());
        thread::Builder::new().name("link-proofs".into()).spawn(move || {
            queue.iter().try_for_each(|sign| done.send(sign()).ok().and(waker.wake().ok()))
        })?;
        Ok(Self { requests, sequels, waiting: BTreeSet::new() })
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
        if self.signing.waiting.contains(&purpose) {
            return;
        }
        if !prover.is_slow() {
            return sequel(self, sign(&prover));
        }
        if self.signing.waiting.len() >= MAX_WAITING {
            return sequel(self, None);
        }
        self.signing.waiting.insert(purpose);
        let request = move || -> Sequel {
            let signed = sign(&prover);
            Box::new(move |mesh| {
                mesh.signing.waiting.remove(&purpose);
                sequel(mesh, signed);
            })
        };
        self.signing.requests.send(Box::new(request)).expect("the thread outlives its queue");
    }

    pub(super) fn take_signatures(&mut self) {
        while let Ok(sequel) = self.signing.sequels.try_recv() {
            sequel(self);
        }
    }
}
