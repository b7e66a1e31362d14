//! Takes incoming connections, at a bounded rate.

use std::io::ErrorKind;

use super::Mesh;
use super::fault::Fault;

impl Mesh {
    pub(super) fn accept(&mut self) {
        while self.has_callers && !self.is_loading && self.accepts_left > 0 {
            match self.listener.accept() {
                Ok((socket, remote)) => {
                    self.accepts_left -= 1;
                    self.open(socket, remote, None);
                    self.shed_handshakes();
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.has_callers = false,
                Err(error) => {
                    tracing::debug!(%error, "cannot accept a connection");
                    self.accepts_left = 0;
                }
            }
        }
    }

    /// Callers that say nothing make room for newer ones.
    fn shed_handshakes(&mut self) {
        let callers = self.links.iter().rev();
        let callers = callers.filter(|(_, link)| link.dialed.is_none() && link.peer().is_none());
        let oldest: Vec<_> = callers.skip(self.descriptors.handshakes).map(|(id, _)| *id).collect();
        oldest.into_iter().for_each(|id| self.close(id, Fault::Full("handshake")));
    }
}
