//! Takes incoming connections, and gives handshakes their turns.
//!
//! The kernel's queue is first come, first served, so it is emptied at once. Only what is costly is
//! rationed, and that by host (journal/bugs/idle-calls-kept-validators-apart.md).

use std::cmp::Reverse;
use std::io::ErrorKind;
use std::net::SocketAddr;

use mio::net::TcpListener;

use super::Mesh;
use super::fault::Fault;
use super::identity::Side;
use super::limits::COSTLY_STEPS_A_TURN;
use super::link::{LinkId, Opening};
use super::turns::{Source, in_turns};

/// What is known of the kernel's queue of connections.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Backlog {
    Empty,
    Waiting,
    /// Taking one has failed, and is tried again at the next tick.
    Stuck,
}

/// Where calls come in.
pub struct Door {
    pub listener: TcpListener,
    pub address: SocketAddr,
    pub backlog: Backlog,
    pub greetings_left: usize,
}

impl Mesh {
    pub(super) fn can_accept(&self) -> bool {
        self.door.backlog == Backlog::Waiting && !self.is_loading
    }

    /// Takes at most an eighth of the room for handshakes, which is kept free for that.
    pub(super) fn accept(&mut self) {
        let (most, before) = (self.descriptors.handshakes.div_ceil(8), self.last_link);
        while self.can_accept() && self.last_link - before < most {
            match self.door.listener.accept() {
                Ok((socket, remote)) => self.open(socket, remote, Opening::Accepted),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.door.backlog = Backlog::Empty
                }
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => break,
                Err(error) => {
                    tracing::debug!(%error, "cannot accept a connection");
                    self.door.backlog = Backlog::Stuck;
                }
            }
        }
        if self.last_link > before {
            self.shed_handshakes(self.descriptors.handshakes + 1 - most);
        }
    }

    /// The hosts with the most calls lose some: first those that have had no answer, and of those the oldest.
    fn shed_handshakes(&mut self, room: usize) {
        let is_call = |link: &super::Link| link.side == Side::Acceptor && link.peer().is_none();
        let mut calls = Vec::from_iter(self.links.iter().filter(|(_, link)| is_call(link)));
        if calls.len() <= room {
            return;
        }
        calls.sort_by_key(|&(id, link)| (link.first_write.is_none(), Reverse(*id)));
        let calls = in_turns(calls.into_iter().map(|(id, link)| (Source::of(link), *id)));
        calls.into_iter().skip(room).for_each(|id| self.close(id, Fault::Full("handshake")));
    }

    /// Reads a few of the links with `ids`, whose peers have not said hello. The others wait for a
    /// later turn, or for the tick that brings more greetings.
    pub(super) fn read_handshakes(&mut self, ids: Vec<LinkId>) {
        let sourced = ids.into_iter().filter_map(|id| Some((Source::of(self.links.get(&id)?), id)));
        let mut steps_left = COSTLY_STEPS_A_TURN;
        for id in in_turns(sourced) {
            let Some(link) = self.links.get_mut(&id) else { continue };
            if link.awaits_greeting && link.channel.has_hung_up() {
                // It was given up while it waited, or only took up room.
                self.close(id, Fault::Closed);
            } else if link.awaits_greeting && self.door.greetings_left == 0 {
                continue;
            } else if steps_left == 0 {
                self.due.read.insert(id);
            } else {
                self.door.greetings_left -= usize::from(std::mem::take(&mut link.awaits_greeting));
                steps_left -= 1;
                self.step(id, Self::receive);
            }
        }
    }
}
