//! What waits to be written to one link.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use bytes::{Buf, Bytes};

use super::frame::{Encoded, HEAD_BYTES, Kind, Precedence};
use super::limits::PIECE_BYTES;

/// The most frames that share one write.
const GROUP: usize = 16;
/// About the most plaintext that one write takes, so that a stalled link holds little ciphertext.
const GROUP_BYTES: usize = 2 * (HEAD_BYTES + PIECE_BYTES);

/// Three queues, each in order. One is served only while those before it are empty.
///
/// Long messages leave in pieces, between which other frames can go. The far end puts together one
/// message at a time, so while one is half sent, any other leaves as a single frame.
#[derive(Default)]
pub struct Outbox {
    /// Votes, requests and quick signals that found only transfers waiting.
    votes: Queue,
    in_turn: Queue,
    /// How many messages in `in_turn` no vote may overtake.
    fixed: usize,
    bulk: Queue,
}

#[derive(Default)]
struct Queue {
    /// Each message's encoding, less the pieces that have left.
    items: VecDeque<(Bytes, Precedence)>,
    bytes: usize,
    is_half_sent: bool,
}

impl Outbox {
    /// Takes the message unless its queue already holds `limit` bytes.
    pub fn push(&mut self, message: &Encoded, limit: usize) -> bool {
        let queue = match message.precedence {
            Precedence::Vote | Precedence::QuickSignal | Precedence::Request if self.fixed == 0 => {
                &mut self.votes
            }
            Precedence::Bulk => &mut self.bulk,
            _ => &mut self.in_turn,
        };
        if queue.bytes + queue.items.len() * size_of::<[Bytes; 2]>() >= limit {
            return false;
        }
        queue.bytes += message.bytes.len();
        queue.items.push_back((message.bytes.clone(), message.precedence));
        self.fixed += usize::from(match message.precedence {
            Precedence::Vote => self.fixed > 0,
            other => other.is_fixed(),
        });
        true
    }

    pub fn is_empty(&self) -> bool {
        [&self.votes, &self.in_turn, &self.bulk].iter().all(|queue| queue.items.is_empty())
    }

    /// What a message that keeps its turn would wait for.
    pub fn bytes_in_turn(&self) -> usize {
        self.in_turn.bytes
    }

    pub fn bulk_bytes(&self) -> usize {
        self.bulk.bytes
    }

    /// Hands the next frame to `sink`, and those after it that fit into `room` bytes in all. The
    /// sink must take all that it is given.
    pub fn write_next(&mut self, sink: &mut impl Write, room: usize) -> io::Result<()> {
        let mut frames: [([u8; HEAD_BYTES], Bytes); GROUP] = Default::default();
        let (mut count, mut bytes) = (0, 0);
        while count < GROUP {
            let most =
                if count == 0 { usize::MAX } else { room.min(GROUP_BYTES).saturating_sub(bytes) };
            let Some((kind, body)) = self.pop(most) else { break };
            bytes += HEAD_BYTES + body.len();
            frames[count] = (kind.head(body.len()), body);
            count += 1;
        }
        let slices = frames.each_ref().map(|(head, body)| [IoSlice::new(head), IoSlice::new(body)]);
        let written = sink.write_vectored(slices[..count].as_flattened())?;
        assert_eq!(written, bytes, "the sink takes whole frames");
        Ok(())
    }

    /// The next frame, if it has at most `most` bytes.
    fn pop(&mut self, most: usize) -> Option<(Kind, Bytes)> {
        if !self.votes.items.is_empty() {
            return self.votes.pop(false, most);
        }
        let Some(&(_, precedence)) = self.in_turn.items.front() else {
            return self.bulk.pop(true, most);
        };
        let may_split = precedence == Precedence::Transfers && !self.bulk.is_half_sent;
        let frame = self.in_turn.pop(may_split, most)?;
        self.fixed -= usize::from(precedence.is_fixed());
        Some(frame)
    }
}

impl Queue {
    fn pop(&mut self, may_split: bool, most: usize) -> Option<(Kind, Bytes)> {
        let (rest, precedence) = self.items.front_mut()?;
        let (kind, length) = match precedence {
            Precedence::Signal | Precedence::QuickSignal => (Kind::Signal, rest.len()),
            _ if may_split && rest.len() > PIECE_BYTES => (Kind::Piece, PIECE_BYTES),
            _ if self.is_half_sent => (Kind::LastPiece, rest.len()),
            _ => (Kind::Message, rest.len()),
        };
        if HEAD_BYTES + length > most {
            return None;
        }
        (self.bytes, self.is_half_sent) = (self.bytes - length, kind == Kind::Piece);
        if self.is_half_sent {
            return Some((kind, rest.copy_to_bytes(length)));
        }
        let (body, _) = self.items.pop_front()?;
        if self.items.is_empty() {
            self.items.shrink_to(GROUP);
        }
        Some((kind, body))
    }
}
